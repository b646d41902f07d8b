"""`msync` and synchronous writes make only the pages of their range durable."""

import pytest
from described_programs import DescribedRun, format_crash
from msgspec import structs
from program_builds import PROGRAMS

from forkhunt.cli.main import run_command

NOTHING = {"near": "o", "neighbor": "o", "far": "o", "tail": "-", "size": "131072", "renamed": "0"}
NEAR_PAGE = {"near": "N", "neighbor": "N"}


def run_daemon(directory, mode, disk="lose"):
    return DescribedRun(directory, mode, format_crash(disk), source=PROGRAMS / "range_sync.c")


@pytest.mark.parametrize(
    ("mode", "expected_changes"),
    [
        ("msync", NEAR_PAGE),
        ("msync_offset", {"far": "N"}),
        ("msync_all", {"neighbor": "N", "far": "N"}),
        ("o_dsync", NEAR_PAGE),
        ("rwf_dsync", NEAR_PAGE),
        # These also wait for the new timestamps, and so commit the journal.
        ("o_sync", NEAR_PAGE | {"renamed": "1"}),
        ("rwf_sync", NEAR_PAGE | {"renamed": "1"}),
        # A new block commits the journal. The size on disk ends with the synced page.
        ("append", {"tail": "N", "size": "135169", "renamed": "1"}),
        ("append_later", {"size": "135168", "renamed": "1"}),
        ("then_fdatasync", NEAR_PAGE | {"far": "N"}),
        ("msync_async", {}),
        ("msync_empty", {}),
        ("msync_unaligned", {}),
        ("msync_both_flags", {}),
        ("msync_private", {}),
        ("msync_read_only", {}),
        ("o_dsync_empty", {}),
        ("sync_file_range", {}),
    ],
)
def test_power_loss_keeps_only_the_synced_range(tmp_path, mode, expected_changes):
    [line] = [line for line in run_daemon(tmp_path, mode).logs[0] if line.startswith("recovered")]
    assert dict(field.split("=") for field in line.split()[1:]) == NOTHING | expected_changes


def test_torn_disk_always_has_the_synced_page_and_sometimes_the_other(tmp_path):
    run, logs = run_daemon(tmp_path, "o_dsync", "tear"), []
    for seed in range(12):
        run.simulator.run(
            structs.replace(run.scenario, seed=seed), on_step=lambda step: logs.append(step.log)
        )
    states = {tuple(log.split()[1:4]) for log in logs if log.startswith(b"recovered")}
    assert states == {(b"near=N", b"neighbor=N", b"far=" + byte) for byte in (b"o", b"N")}


def test_trace_names_the_range(tmp_path):
    run, bundle = run_daemon(tmp_path, "o_dsync", "keep"), str(tmp_path / "bundle")
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    assert run_command(["replay", bundle, "--trace", str(trace := tmp_path / "trace.jsonl")]) == 0
    assert "range_sync /data/log: 1 bytes at 0" in trace.read_text()
