"""A bug keeps its own cause beside other bugs of the same client."""

from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec import structs
from test_causes import analyze_witness, create_submissions, find_candidates, load_witness, match_scenario

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.engine.local import create_engine
from forkhunt.files.loading import load_scenario
from forkhunt.model.evidence import BrokenRule
from forkhunt.model.finding import Cause
from forkhunt.model.grouping import can_represent, compare_causes
from forkhunt.model.work import Analysis
from forkhunt.protocols.nerova.inputs.genesis import NerovaGenesis
from forkhunt.protocols.nerova.inputs.transaction_types import Transaction
from forkhunt.simulator.result import Hit
from forkhunt.triage.attribution import black_box
from forkhunt.triage.attribution.behaviors import list_needed_violations, measure_isolation
from forkhunt.triage.attribution.black_box import BlackBoxAttribution, reduce_broken_rule
from forkhunt.triage.attribution.releases import ReleaseAttribution
from forkhunt.triage.attribution.selection import create_attribution
from forkhunt.triage.causes import inspector
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.causes.interventions import SearchResult
from forkhunt.triage.causes.masks import MaskedRunner, Verification

pytestmark = pytest.mark.slow


SET_A = CLIENTS_DIRECTORY.parent / "benchmarks" / "bug_sets" / "a"
GO_FORKS = "lock-round-zero", "catch-up-tip-unchecked"


@pytest.fixture(scope="module")
def engine(build_clients, load_engine):
    patches = [
        SET_A / name / "bug.patch" for name in ("fee-pool-wraps", "lock-record-written-after-precommit")
    ]
    return load_engine(build_clients([*GO_FORKS, "expiry-signed", "held-out-14"], patches=patches))


def run_witness(engine, name):
    scenario = load_witness(name)
    result = engine.simulator.run(scenario)
    return Hit(scenario, result, result.divergences[0])


def test_second_bug_in_the_function_and_block_of_a_known_one_is_another_cause(engine):
    known = analyze_witness(engine, "expiry-signed").cause
    scenario = create_submissions(Transaction(expiry="max", fee=0), Transaction("account:1", fee=9))
    first, second = scenario.rules
    rules = first, structs.replace(second, at=first.at)
    scenario = structs.replace(scenario, rules=rules, genesis=NerovaGenesis(block_reward=(1 << 64) - 1))
    cause = engine.analyze(find_candidates(engine, scenario, [known])[0], [known]).cause
    assert cause.locations[0].function == known.locations[0].function
    assert compare_causes(cause, known) == "different"


def test_candidate_that_a_cause_has_explained_meanwhile_is_not_minimized(engine):
    candidate = find_candidates(engine, load_witness("expiry-signed"))[0]
    cause = engine.analyze(candidate, ()).cause
    assert engine.analyze(candidate, [cause]) == Analysis(cause)
    sampled = engine.analyze(structs.replace(candidate, inputs=b""), [cause])
    assert (sampled.original, sampled.minimized.atom_count) == (candidate, 1)


def test_harmless_order_of_writes_does_not_hide_a_wrong_snapshot(engine):
    cause = analyze_witness(engine, "held-out-14").cause
    assert "ledger_write_snapshot" in [location.function for location in cause.locations[:3]]


def test_fork_is_minimized_to_its_client_and_verifies_only_its_own_evidence(engine):
    analysis, other = (analyze_witness(engine, name) for name in GO_FORKS)
    assert set(analysis.minimized.clients) == {("go",)}
    assert 0 < analysis.cause.stake_share < 0.5
    runner = MaskedRunner(get_inspectors(engine.simulator)["go"], engine.simulator)
    hit = run_witness(engine, GO_FORKS[0])
    assert runner.verify_evidence(hit, analysis.cause.evidence) == Verification.SUFFICIENT
    assert runner.verify_evidence(hit, other.cause.evidence) == Verification.NONE
    assert runner.is_only_difference(hit, analysis.cause.evidence.get_mask())
    assert not runner.is_only_difference(hit, other.cause.evidence.get_mask())


def test_broken_rules_separate_forks_without_looking_into_the_builds(engine):
    attribution, hits = BlackBoxAttribution(), [run_witness(engine, name) for name in GO_FORKS]
    first, second = (attribution.classify_hit(engine.simulator, hit).unexplained for hit in hits)
    assert first.keys().isdisjoint(second)
    causes = [attribution.diagnose_hit(engine.simulator, hit, None) for hit in hits]
    assert [cause.clients for cause in causes] == [("go",), ("go",)]
    assert compare_causes(*causes) == "different"


def test_changed_function_is_first_between_two_releases(build_clients, load_engine, clean_simulator):
    patched = load_engine(build_clients(["held-out-06"])).simulator.builds["c"]
    engine = create_engine("nerova", {"c": patched, "old": clean_simulator.builds["c"]})
    scenario = load_witness("held-out-06")
    scenario = structs.replace(
        scenario, clients=tuple("c" if name == "c" else "old" for name in scenario.clients)
    )
    cause = engine.analyze(find_candidates(engine, scenario)[0], ()).cause
    assert cause.locations[0].function == "clear_round"
    assert cause.broken_rule.mechanisms


def test_plain_hit_is_analyzed_while_its_finding_has_only_a_form_with_several_faults(engine):
    scenario, cause = load_witness(GO_FORKS[0]), analyze_witness(engine, GO_FORKS[0]).cause
    assert not match_scenario(engine, scenario, [cause]).is_ambiguous
    for fault_count in (2, None):
        assert match_scenario(engine, scenario, [structs.replace(cause, fault_count=fault_count)]) is None


@pytest.mark.parametrize(("name", "expected_count"), [("expiry-signed", 2), ("lock-round-zero", 1)])
def test_best_form_has_two_clients_in_execution_and_one_in_a_fork(engine, name, expected_count):
    hit, names = run_witness(engine, name), engine.simulator.client_names

    def measure_rank(client_count):
        scenario = structs.replace(hit.scenario, clients=names[:client_count])
        return measure_isolation(engine.simulator, hit._replace(scenario=scenario))

    assert max((1, 2, 3), key=measure_rank) == expected_count


def test_form_without_interventions_joins_the_one_with_the_same_features(build_clients, load_engine):
    engine = load_engine(build_clients(patches=[SET_A.parents[1] / "patches" / "frequent.patch"]))
    first, second = (
        find_candidates(engine, create_submissions(Transaction(), seed=seed))[0] for seed in (0, 1)
    )
    cause = engine.analyze(first, ()).cause
    cause = structs.replace(cause, locations=cause.locations[::-1])
    analysis = engine.analyze(second, [cause])
    assert (analysis.cause.locations, analysis.minimized.atom_count) == (cause.locations, 1)


def test_bug_without_interventions_does_not_hide_a_repair_in_the_same_code(engine, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(inspector, "find_interventions", Mock(return_value=SearchResult([], [])))
        unrepaired = analyze_witness(engine, "expiry-signed").cause
    assert unrepaired.evidence.features
    assert analyze_witness(engine, "expiry-signed", [unrepaired]).cause.is_exact


def test_search_is_not_repeated_for_a_form_that_a_known_repair_explains(engine, monkeypatch):
    candidate = find_candidates(engine, load_witness("expiry-signed"))[0]
    cause = engine.analyze(candidate, ()).cause
    search = Mock(wraps=inspector.find_interventions)
    monkeypatch.setattr(inspector, "find_interventions", search)
    sampled = engine.analyze(structs.replace(candidate, inputs=b""), [cause]).cause
    assert (sampled.signature, sampled.is_isolated, search.call_count) == (cause.signature, True, 0)


def test_repair_of_one_file_must_keep_the_other_files(build_clients, load_engine):
    """Without any snapshot, both bugs disappear."""
    names = "applied-height-before-snapshot", "held-out-14"
    engine = load_engine(build_clients(names))
    known = analyze_witness(engine, names[0]).cause
    assert compare_causes(analyze_witness(engine, names[1], [known]).cause, known) != "same"


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("quorum-two-f-plus-one", "too few votes"),
        ("vote-bitmap-32-bits", "repeated votes"),
        ("held-out-15", "votes without weight"),
        ("votes-use-previous-powers", "too few votes with changed weights"),
    ],
)
def test_wrong_tallies_of_valid_votes_have_different_mechanisms(build_clients, load_engine, name, expected):
    engine = load_engine(build_clients([name]))
    hit = run_witness(engine, name)
    violation = list_needed_violations(engine.simulator, hit)[0]
    assert reduce_broken_rule(engine.simulator, hit.scenario, violation).mechanisms[0] == expected


def test_form_without_proven_evidence_is_listed_under_the_finding_whose_repair_removes_it(
    build_clients, load_engine
):
    simulator = load_engine(build_clients(["flush-recaches-closed-account", "held-out-08"])).simulator

    def diagnose_scenario(scenario, *known_causes):
        result = simulator.run(scenario)
        hit = Hit(scenario, result, result.divergences[0])
        return create_attribution(simulator, known_causes).diagnose_hit(simulator, hit, "c")

    plain, indirect = (
        load_scenario(Path(__file__).with_name("scenarios") / f"recached-account-{name}.toml")
        for name in ("plain", "indirect")
    )
    known = diagnose_scenario(plain)
    assert not can_represent(known, diagnose_scenario(indirect))
    dependent = diagnose_scenario(indirect, known)
    assert can_represent(known, dependent)
    assert dependent.isolation < diagnose_scenario(indirect).isolation
    assert not can_represent(known, diagnose_scenario(load_witness("held-out-08"), known))


def test_hit_with_more_conditions_than_a_known_rule_of_its_client_has_that_class(engine, monkeypatch):
    hit = run_witness(engine, GO_FORKS[0])

    def classify_rule(context, known_client):
        monkeypatch.setattr(black_box, "reduce_broken_rule", lambda *_: BrokenRule("lock", "", context))
        known = Cause("", "", (known_client,), is_fork=True, broken_rule=BrokenRule("lock", "", ("a",)))
        return BlackBoxAttribution([known]).classify_hit(engine.simulator, hit).unexplained

    assert classify_rule(("a", "b"), "go") == classify_rule(("a",), "go")
    assert classify_rule(("b",), "go") != classify_rule(("a",), "go")
    assert classify_rule(("a", "b"), "c") != classify_rule(("a",), "c")


def test_fork_with_two_violations_is_blamed_on_the_bug_that_is_known_to_fork_alone(engine):
    simulator, hit = engine.simulator, run_witness(engine, GO_FORKS[0])
    violation = hit.result.violations[0]

    def diagnose_violations(violations, *known_causes):
        changed = hit._replace(result=hit.result._replace(violations=violations))
        return BlackBoxAttribution(known_causes).diagnose_hit(simulator, changed, "c")

    both = structs.replace(violation, client="c"), violation
    cause = diagnose_violations((violation,))
    alone = structs.replace(cause, isolation=(0, -1, *cause.isolation[2:]))
    with_second_violation = structs.replace(cause, isolation=(0, -2, *cause.isolation[2:]))
    assert diagnose_violations(both, alone).clients == ("go",)
    assert diagnose_violations(both, with_second_violation).clients == ("c",)


def test_broken_rule_is_located_by_the_comparable_builds(engine):
    cause = ReleaseAttribution().diagnose_hit(engine.simulator, run_witness(engine, GO_FORKS[0]), None)
    assert (cause.broken_rule.rule, cause.evidence) == ("lock", None)
    assert cause.locations[0].function == "Node.choosePrevote"


def test_form_that_diverges_despite_the_exact_repair_of_a_finding_is_another_cause(engine, monkeypatch):
    known = analyze_witness(engine, "expiry-signed").cause
    monkeypatch.setattr(MaskedRunner, "repeat_hit", lambda _, hit, interventions: hit)
    attribution = create_attribution(engine.simulator, [known])
    cause = attribution.diagnose_hit(engine.simulator, run_witness(engine, "expiry-signed"), "c")
    assert cause.signature != known.signature
    assert not can_represent(known, cause)


def test_cause_without_an_intervention_matches_the_hits_that_execute_its_code(build_clients, load_engine):
    engine = load_engine(build_clients(patches=[SET_A.parents[1] / "patches" / "frequent.patch"]))
    cause = engine.analyze(find_candidates(engine, create_submissions(Transaction()))[0], ()).cause
    assert cause.evidence.interventions == ()
    scenario = create_submissions(Transaction(fee=3), seed=1)
    result = engine.simulator.run(scenario)
    hit = Hit(scenario, result, result.divergences[0])
    assert create_attribution(engine.simulator, [cause]).classify_hit(engine.simulator, hit).cause == cause
