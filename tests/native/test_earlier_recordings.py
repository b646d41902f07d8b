"""The faults of an earlier runtime are repeated only on the builds of its recording."""

from program_builds import PROGRAMS

from forkhunt.cli.main import run_command
from forkhunt.engine.local import create_engine
from forkhunt.files.build_settings import split_build
from forkhunt.files.bundle import read_bundle
from forkhunt.files.loading import load_campaign
from forkhunt.model.work import RecheckRequest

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
    request = RecheckRequest(cause, (bundle.original,), seed=0, event_budget=1)
    reproduction = engine.recheck(request, bundle.builds).reproduction
    assert engine.confirm(reproduction, 2).reproduced_count == 2


def test_replay_on_other_builds_compares_types(tmp_path, capsys):
    path = write_release(tmp_path, {"string": '"1"', "number": "1", "other": "1"})
    run_command(["replay", str(BUNDLE_PATH), "--builds", str(path)])
    assert "'1 as a string'" in capsys.readouterr().out


def test_finding_whose_upgrade_lacked_an_initial_file_still_replays():
    # Commit ab81701 saved this fork, after an upgrade that did not get the new release's /data/config.
    assert run_command(["replay", str(PROGRAMS.parent / "hidden-initial-file.bundle")]) == 0
