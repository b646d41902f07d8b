"""A sync covers the changes from before its start, and not those that another thread makes during it."""

import pytest
from described_programs import DescribedRun, format_crash
from program_builds import PROGRAMS

from forkhunt.cli.main import run_command


@pytest.fixture
def recover_content(tmp_path, monkeypatch):
    monkeypatch.setattr("forkhunt.runtimes.native.system_calls._SYNC_LATENCIES_NS", (100_000,))

    def run_daemon(mode, scenario):
        logs = DescribedRun(tmp_path, mode, scenario, source=PROGRAMS / "sync_overlap.c").logs[0]
        assert "overlapped 1" in logs
        return next(line for line in logs if line.startswith("recovered")).removeprefix("recovered ")

    return run_daemon


@pytest.mark.parametrize("mode", ["fsync", "fdatasync", "directory", "syncfs", "sync"])
def test_change_during_a_sync_is_lost(recover_content, mode):
    assert recover_content(mode, format_crash()) == "a"
    assert recover_content(mode, format_crash("cache")) == "ab"


def test_change_survives_with_its_own_overlapping_sync(recover_content):
    assert recover_content("twice", format_crash()) == "ab"


@pytest.mark.parametrize("mode", ["fsync", "fdatasync", "directory", "syncfs", "sync"])
def test_change_during_a_sync_is_lost_in_the_weak_model(recover_content, mode):
    assert recover_content(mode, f'crash_model = "weak"\n{format_crash()}') == "a"
    assert recover_content(mode, f'crash_model = "weak"\n{format_crash("cache")}') == "ab"


def test_change_survives_with_its_own_overlapping_sync_in_the_weak_model(recover_content):
    assert recover_content("twice", f'crash_model = "weak"\n{format_crash()}') == "ab"


def test_finding_whose_sync_covered_a_later_write_still_replays(tmp_path):
    # Commit 091e11e saved this divergence, in which a node recovers a write that overlapped its sync.
    stored, minimized = str(PROGRAMS.parent / "extended-sync.bundle"), str(tmp_path / "bundle")
    assert run_command(["replay", stored]) == 0
    assert run_command(["minimize", stored, "--output", minimized]) == 0
    assert [run_command(["replay", minimized, *options]) for options in ([], ["--minimized"])] == [0, 0]
