"""A daemon's finding is fixed only if the new build got the same faults, and reported the same values."""

import subprocess
from pathlib import Path

import pytest
from msgspec import structs

from forkhunt.engine.local import create_engine
from forkhunt.files.loading import load_campaign
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Crash, Match, Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import RecheckRequest

SOURCES = Path(__file__).with_name("fixes")
DESCRIPTIONS = {
    "torn_state": """\
directories = ["/data"]
log.finalized = 'finalized height=(?P<height>\\d+) value=(?P<value>\\w+)'
""",
    "results_server": """\
query = { port = 8080, path = "/v/$height", field = "result", skip = "pruned", \
results = { port = 8080, path = "/r/$height", field = "result" } }
""",
}
CAMPAIGN = """\
version = 1
protocol = "daemon"
[builds]
old = { path = "old", runtime = "native" }
new = { path = "new", runtime = "native" }
[daemon]
"""
PLAIN = Scenario(
    version=1, protocol="daemon", heights=7, clients=("new", "old"), stakes=(1, 1), crash_model="ext4"
)


@pytest.fixture
def load_daemons(tmp_path_factory):
    def compile_pair(source, old_macros, new_macros):
        directory = tmp_path_factory.mktemp(source)
        for name, macros in ("old", f"RELEASE=1 {old_macros}"), ("new", new_macros):
            options = [f"-D{macro}" for macro in macros.split()]
            command = [
                "gcc",
                "-O1",
                "-w",
                "-static",
                *options,
                SOURCES / f"{source}.c",
                "-o",
                directory / name,
            ]
            subprocess.run(command, check=True)
        (directory / "campaign.toml").write_text(CAMPAIGN + DESCRIPTIONS[source])
        return create_engine("daemon", load_campaign(directory / "campaign.toml")[1])

    return compile_pair


def recheck_first_hit(old, new, scenarios, clients=("new",)):
    hit = next(item for item in scenarios if old.simulator.run(item).divergences)
    forms = old.run_scenarios([encode_scenario(hit)], ()).candidates
    return new.recheck(RecheckRequest(Cause("", "", clients), forms, 1, 0), old.simulator.builds)


@pytest.mark.parametrize(("macros", "is_fixed"), [("", False), ("CHECK_STATE", True)], ids=["moved", "fixed"])
def test_faulty_write_at_another_height_is_no_fix(load_daemons, macros, is_fixed):
    old, new = (
        load_daemons("torn_state", "STATE_HEIGHT=4 CHECK_STATE", item)
        for item in ("RELEASE=2 STATE_HEIGHT=4", f"RELEASE=3 STATE_HEIGHT=5 {macros}")
    )
    crash = Crash(at=Match(4, type="write", path="/data/state"), nodes=(0,), disk="tear")
    result = recheck_first_hit(
        old, new, (structs.replace(PLAIN, seed=seed, rules=(crash,)) for seed in range(100, 200))
    )
    assert (not (result.reproduction or result.candidates or result.inconclusive_reasons)) == is_fixed


@pytest.mark.parametrize(
    ("macros", "reason_count"), [("WRONG_RESULTS=2 DISCARD_RESULTS", 1), ("", 0)], ids=["pruned", "fixed"]
)
def test_pruned_results_are_no_fix(load_daemons, macros, reason_count):
    old, new = (
        load_daemons("results_server", "", item)
        for item in ("RELEASE=2 WRONG_RESULTS=2", f"RELEASE=3 {macros}")
    )
    reasons = recheck_first_hit(old, new, [PLAIN]).inconclusive_reasons
    assert ["report that value" in reason for reason in reasons] == [True] * reason_count


@pytest.mark.parametrize("error", [1, 2, 3])
def test_difference_between_two_builds_names_both(load_daemons, error):
    engine = load_daemons("results_server", "", f"RELEASE=2 WRONG_RESULTS={error}")
    [candidate] = engine.run_scenarios([encode_scenario(PLAIN)], ()).candidates
    assert engine.analyze(candidate, ()).cause.clients == ("new", "old")


@pytest.mark.parametrize("is_fixed", [True, False], ids=["fixed", "correct_build_removed"])
def test_finding_that_names_both_builds_needs_a_successor_of_each(load_daemons, is_fixed):
    faulty = "WRONG_RESULTS=1 HAS_NEW_FEATURE"
    old = load_daemons("results_server", "", f"RELEASE=2 {faulty}")
    macros = ("", "RELEASE=3 HAS_NEW_FEATURE") if is_fixed else (faulty, f"RELEASE=3 {faulty}")
    result = recheck_first_hit(old, load_daemons("results_server", *macros), [PLAIN], ("new", "old"))
    assert ["removed instead" in reason for reason in result.inconclusive_reasons] == [True] * (not is_fixed)


def test_build_that_resembles_both_suspects_equally_is_no_successor_of_the_removed_one(
    load_daemons, monkeypatch
):
    """Packed releases of an interpreted daemon differ in too few fragments for the estimate."""
    monkeypatch.setattr("forkhunt.triage.lineage._estimate_similarity", lambda *_: 1.0)
    old = load_daemons("results_server", "", "RELEASE=2 WRONG_RESULTS=1")
    rebuilt = load_daemons("results_server", "", "RELEASE=3 WRONG_RESULTS=1").simulator.builds["new"]
    new = create_engine("daemon", {"old": old.simulator.builds["new"], "new": rebuilt})
    [reason] = recheck_first_hit(old, new, [PLAIN], ("new", "old")).inconclusive_reasons
    assert "removed instead" in reason


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals the removal of the correct build")
def test_revert_of_one_of_two_disagreeing_builds_is_fixed(load_daemons):
    old = load_daemons("results_server", "", "RELEASE=2 WRONG_RESULTS=1 HAS_NEW_FEATURE")
    new = load_daemons("results_server", "", "RELEASE=3")
    assert not recheck_first_hit(old, new, [PLAIN], ("new", "old")).inconclusive_reasons
