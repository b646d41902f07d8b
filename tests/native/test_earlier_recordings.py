"""The faults of an earlier runtime are repeated only on the builds of its recording."""

import json

import pytest
from fix_harness import verify_finding
from program_builds import PROGRAMS

from forkhunt.cli.main import run_command
from forkhunt.engine.local import create_engine
from forkhunt.files.build_settings import split_build
from forkhunt.files.bundle import read_bundle
from forkhunt.files.loading import load_campaign
from forkhunt.model.revision import Revision
from forkhunt.triage.replay.inputs.encoding import decode_inputs
from forkhunt.triage.replay.inputs.revisions import read_revision

pytestmark = pytest.mark.slow


BUNDLE_PATH = PROGRAMS.parent / "untyped-values.bundle"


def write_release(directory, results):
    """Return a campaign with the bundle's executable, whose builds answer with `results`, by name."""
    build = read_bundle(BUNDLE_PATH).builds["number"]
    (directory / "daemon").write_bytes(split_build(build)[0])
    lines = ["version = 1", 'protocol = "daemon"']
    for name, result in results.items():
        query = f"""{{ command = ["/client", "$height", '{{"result": {result}}}'], field = "result" }}"""
        settings = f'daemon.query = {query}, daemon.environment.NAME = "{name}"'
        lines.append(f'builds.{name} = {{ path = "daemon", runtime = "native", {settings} }}')
    (path := directory / "campaign.toml").write_text("\n".join(lines))
    return path


def test_recheck_of_an_unfixed_release_gives_a_reproduction_that_replays(tmp_path):
    bundle = read_bundle(BUNDLE_PATH)
    cause = create_engine("daemon", bundle.builds).analyze(bundle.original, ()).cause
    path = write_release(tmp_path, {"string": "1", "number": "1", "other": "2"})
    engine = create_engine("daemon", load_campaign(path)[1])
    old = create_engine("daemon", bundle.builds)
    reproduction = verify_finding(old, engine, cause, bundle.original).reproduction
    assert engine.confirm(reproduction, 2).reproduced_count == 2


def test_replay_on_other_builds_compares_types(tmp_path, capsys):
    path = write_release(tmp_path, {"string": '"1"', "number": "1", "other": "1"})
    run_command(["replay", str(BUNDLE_PATH), "--builds", str(path)])
    assert "'1 as a string'" in capsys.readouterr().out


def test_finding_whose_upgrade_lacked_an_initial_file_still_replays():
    # Commit ab81701 saved this fork, after an upgrade that did not get the new release's /data/config.
    assert run_command(["replay", str(PROGRAMS.parent / "hidden-initial-file.bundle")]) == 0


def test_finding_whose_second_truncation_committed_the_journal_still_replays():
    # Commit 7df98ba saved this fork, in which a directory survives that the power loss would now remove.
    assert run_command(["replay", str(PROGRAMS.parent / "repeated-truncation.bundle")]) == 0


def test_report_whose_key_is_from_the_end_of_a_long_crash_dump_still_replays():
    # Commit 7df98ba saved this failure. Its key has a frame in panic.go, since the fatal line was cut off.
    assert run_command(["replay", str(PROGRAMS.parent / "long-dump.bundle")]) == 0


@pytest.mark.parametrize(
    ("name", "revision"),
    [
        ("refused-remap", Revision.INITIAL),
        ("untyped-values", Revision.NORMALIZED_NUMBERS),
        ("extended-sync", Revision.NORMALIZED_NUMBERS),
        ("hidden-initial-file", Revision.LOST_HEIGHTS),
        ("whole-file-sync", Revision.MERGED_INITIAL_FILES),
    ],
)
def test_flags_of_earlier_recordings_give_their_revision(name, revision):
    original = read_bundle(PROGRAMS.parent / f"{name}.bundle").original
    assert read_revision(decode_inputs(original.inputs), original.simulator_version) == revision


def test_finding_of_simulator_version_2_keeps_its_trace_digest(tmp_path, capsys):
    # Commit 7df98ba saved this fork, in which a write with O_DSYNC also made a distant page durable.
    stored, minimized = PROGRAMS.parent / "whole-file-sync.bundle", tmp_path / "bundle"
    assert run_command(["minimize", str(stored), "--output", str(minimized)]) == 0
    for path in stored, minimized:
        for options in [], ["--minimized"]:
            capsys.readouterr()
            assert run_command(["replay", str(path), "--json", *options]) == 0
            assert json.loads(capsys.readouterr().out)["trace_digest"].startswith("b2bf41ed47337612")
