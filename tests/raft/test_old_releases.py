"""Published bugs of the raft crate show in the releases that have them, and not in those that fix them."""

from pathlib import Path

import pytest
from fix_harness import verify_finding, verify_report
from msgspec import structs

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.model.finding import Cause, Report
from forkhunt.model.scenario import Crash, Match, Scenario, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import ExploreRequest, SearchOptions
from forkhunt.observers.deviations import observe_deviations, run_with_shadows
from forkhunt.protocols.raft.commands import Change
from forkhunt.protocols.raft.genesis import RaftGenesis

pytestmark = pytest.mark.slow


RELEASES = CLIENTS_DIRECTORY / "raft" / "releases"


@pytest.fixture
def load_release(build_clients, load_engine):
    def load_patched(*names):
        patches = [RELEASES / f"{name}.patch" for name in names]
        return load_engine(build_clients(protocol="raft", patches=patches))

    return load_patched


def test_search_finds_the_missing_sync_that_0_6_0_fixes(load_release):
    engine = load_release("raft-0.4.2")
    options = SearchOptions(node_counts=(4,), node_count_weights=(1,))
    request = ExploreRequest(
        seed=1, event_budget=10**9, scenario_limit=3000, candidate_limit=1, options=options
    )
    candidate = engine.explore(request).candidates[0]
    analysis = engine.analyze(candidate, ())

    assert analysis.cause.clients == ("rust",)
    broken_rule = analysis.cause.broken_rule
    assert (broken_rule.rule, broken_rule.variant) == ("durability", "after a restart")
    # The fork disappears when the adapter ignores the library's must_sync flag.
    synced = load_release("raft-0.4.2", "always-sync").simulator
    assert synced.run(decode_scenario(analysis.minimized.scenario, synced.protocol)).divergences == ()
    assert verify_finding(engine, engine, analysis.cause, analysis.minimized).reproduction is not None
    fixed = verify_finding(engine, load_release("raft-0.6.0"), analysis.cause, analysis.minimized)
    assert (fixed.status, fixed.result.candidates) == ("fixed", ())


def test_follower_of_a_leader_that_lost_committed_entries_breaks_no_rule(load_release):
    scenario = load_scenario(Path(__file__).with_name("leader-without-committed-entries.toml"))
    result = load_release("raft-0.4.0").simulator.run(scenario)
    assert result.divergences
    assert {violation.client for violation in result.violations} == {"rust"}


def test_fix_has_evidence_although_the_next_release_writes_at_other_heights(load_release):
    old, new = load_release("raft-0.4.2"), load_release("raft-0.6.0")
    scenario = Scenario(
        version=1,
        protocol="raft",
        seed=2850140883595127190,
        clients=("rust", "go", "rust"),
        stakes=(1, 1, 1),
        genesis=RaftGenesis(first_candidate=2),
        rules=(
            Crash(at=Match(4, type="write"), nodes=(2,), down_ms=1, disk="keep"),
            Crash(at=Match(5, type="write"), nodes=(2,), down_ms=1),
        ),
    )
    assert new.simulator.run(scenario).fired_rules == {0}
    form = old.run_scenarios([encode_scenario(scenario)], ()).candidates[0]
    # This reason follows only evidence. The release has rewritten `Raft::new`, whose conditions look alike.
    result = verify_finding(old, new, Cause("", "", ("rust",), is_fork=True), form)
    result.assert_needs_one_closure("untested_trigger")


@pytest.mark.parametrize(("release", "is_diverging"), [("raft-0.4.0", True), ("raft-0.4.2", False)])
def test_transfer_with_unapplied_changes_forks_before_0_4_2(load_release, release, is_diverging):
    result = load_release(release).simulator.run(load_scenario(RELEASES / "transfer.toml"))

    assert bool(result.divergences) == is_diverging
    assert is_diverging or result.ending == "finished"


@pytest.mark.parametrize(
    ("patches", "is_diverging"), [(("raft-0.4.2", "always-sync"), True), (("raft-0.6.0",), False)]
)
def test_follower_that_applies_a_removal_again_forks_before_0_6_0(load_release, patches, is_diverging):
    result = load_release(*patches).simulator.run(load_scenario(RELEASES / "replayed-removal.toml"))

    assert bool(result.divergences) == is_diverging
    assert (result.ending, len(result.fired_rules)) == ("finished", 7)


def test_node_that_follows_both_branches_of_a_fork_is_not_reported(load_release):
    engine = load_release("raft-0.4.2")
    scenario = Scenario(
        version=1,
        protocol="raft",
        seed=3595739911039696360,
        heights=8,
        clients=("rust", "rust", "rust", "go", "rust"),
        stakes=(1,) * 5,
        genesis=RaftGenesis(
            voters=(0, 3), spares=(4,), first_candidate=3, snapshot_interval=1, window=2, max_inflight=1
        ),
        rules=(
            Submit(at=Match(5, type="finalize"), node=3, transaction=Change(4, "voter")),
            Crash(at=Match(8, type="finalize"), nodes=(0, 3), down_ms=800),
        ),
    )
    assert "go" in [contradiction.client for contradiction in engine.simulator.run(scenario).contradictions]

    result = engine.run_scenarios([encode_scenario(scenario)], ())
    assert len(result.candidates) == 1
    assert [(report.kind, report.client) for report in result.reports] == [("violation", "rust")]


def test_releases_that_sync_differently_do_not_deviate_after_a_power_loss(build_clients, load_engine):
    directory = build_clients(protocol="raft", patches=[RELEASES / "always-sync.patch"], keeps_unpatched=True)
    crash = Crash(at=Match(time_ms=700), nodes=(0, 1, 2))
    scenario = Scenario(version=1, protocol="raft", clients=("rust",) * 3, stakes=(1,) * 3, rules=(crash,))
    simulator = load_engine(directory).simulator
    shadows = dict.fromkeys(crash.nodes, ("rust-unpatched",))
    assert simulator.run(scenario, shadows=shadows, observers=[observe_deviations]).deviations
    assert run_with_shadows(simulator, scenario).deviations == ()


def test_stored_contradiction_after_a_fork_needs_one_closure(load_release):
    """The first release of forkhunt stored such a report beside the finding."""
    old, fixed = load_release("raft-0.4.0").simulator, load_release()
    scenario = load_scenario(Path(__file__).with_name("contradiction-after-a-fork.toml"))
    result = old.run(scenario)
    assert result.contradictions[0].height >= result.divergences[0].height
    report = Report("self_contradiction", "rust", "rust", "", encode_scenario(scenario), simulator_version=1)
    report = structs.replace(report, minimized_scenario=report.scenario)
    verify_report(report, old.builds, fixed.simulator.builds, "raft").assert_needs_one_closure(
        "weak_evidence"
    )
