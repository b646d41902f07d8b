"""What `explain`, traces and `--export-disk` show of a daemon's crashes."""

import json
import subprocess
import sys

import pytest
from described_programs import DescribedRun, format_crash
from ext4_harness import ModelDisk
from probe_harness import LineDaemon

from forkhunt.explain.crashes import explain_crashes, format_discards
from forkhunt.runtimes.native.ext4.operations import VOLUME_FILE
from forkhunt.runtimes.native.ext4.tree import encode_tree
from forkhunt.simulator.run import TracedCrash
from forkhunt.simulator.trace import NodeStart

pytestmark = pytest.mark.slow


WEAK = 'crash_model = "weak"\n'


def run_command(*arguments):
    command = [sys.executable, "-m", "forkhunt", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


@pytest.mark.parametrize("model", ["", WEAK])
def test_explanation_has_the_discards_and_the_later_warnings(tmp_path, model):
    run = DescribedRun(tmp_path, "fdatasync /data/log", format_crash() + model)
    assert explain_crashes(run.simulator, run.scenario, run.result, 0) == [
        "node 0 (a): power loss at 1000 ms, restart at 1100 ms",
        "  rename of /data/a to /data/b undone",
        "  writes to /data/log lost: 3 bytes instead of 11",
        "  log at 1100 ms: WARN renamed: No such file or directory at 1 s",
    ]


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ([("create", "b"), ("remove", "a")], ["creation of /b undone", "removal of /a undone"]),
        ([("create", "b"), ("rename", "b", "a")], ["replacement of /a undone"]),
        ([("write", "a", 0, b"xy")], ["writes to /a lost: 2 bytes are old or zero"]),
        ([], []),
    ],
)
def test_discards_compare_the_trees_before_and_after_a_crash(commands, expected):
    disk = ModelDisk()
    disk.run_commands(("create", "a"), ("write", "a", 0, b"123"), ("fsync", "a"), *commands)
    loss = disk.lose_power()
    before, after = (
        {VOLUME_FILE: encode_tree(tree)} for tree in (loss.cached_tree, loss.get_expected_tree())
    )
    assert format_discards(NodeStart(after, TracedCrash(0, "lose", before), LineDaemon(), 0, b"")) == expected


def test_trace_names_files_by_path(tmp_path):
    run = DescribedRun(tmp_path, "fdatasync /data/log", format_crash())
    output = run_command("simulate", run.campaign_path, run.scenario_path, "--trace", "-").stdout
    steps = list(map(json.loads, output.splitlines()))
    texts = [record.get("text") for record in steps[0]["outputs"]]
    assert {"rename /data/a to /data/b", "write /data/log: 8 bytes at 3", "fdatasync /data/log"} < set(texts)
    discards = [step["discarded"][0] for step in steps if "discarded" in step]
    assert discards == ["rename of /data/a to /data/b undone"]


def test_export_has_the_files_at_each_restart_and_at_the_end(tmp_path):
    run = DescribedRun(tmp_path, "fdatasync /data/log", format_crash())
    for node in 0, 1:
        arguments = (
            "simulate",
            run.campaign_path,
            run.scenario_path,
            "--export-disk",
            node,
            tmp_path / str(node),
        )
        assert run_command(*arguments).returncode == 0
    files = {str(path.relative_to(tmp_path)): path.read_text() for path in tmp_path.glob("*/*/data/*")}
    assert files == {
        "0/restart-1/data/a": "",
        "0/restart-1/data/log": "new",
        "0/end/data/a": "",
        "0/end/data/log": "new",
        "1/end/data/b": "",
        "1/end/data/log": "newunsynced",
    }
    assert "is not an empty directory" in run_command(*arguments).stderr


def test_finding_says_that_it_needs_the_weak_model(tmp_path):
    run, bundle = DescribedRun(tmp_path, "move", format_crash() + WEAK), tmp_path / "bundle"
    run_command("simulate", run.campaign_path, run.scenario_path, "--output", bundle)
    assert 'This needs crash_model = "weak"' in run_command("explain", bundle).stdout
    assert (
        "Reproduced in 1 of 1" in run_command("replay", bundle, "--export-disk", 0, tmp_path / "disk").stdout
    )
    assert [path.name for path in (tmp_path / "disk/restart-1/data").rglob("*")] == ["new"]
