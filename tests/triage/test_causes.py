"""One finding per cause, on real builds with seeded bugs."""

import pytest
from fix_harness import verify_finding
from msgspec import structs

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.model.behavior import Behavior
from forkhunt.model.scenario import Match, Scenario, Submit
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import SearchOptions
from forkhunt.protocols.nerova.inputs.genesis import Account, NerovaGenesis
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.simulator.result import Hit
from forkhunt.triage.attribution.black_box import derive_plain_fork_cause
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.duplicates import DuplicateFinder

pytestmark = pytest.mark.slow


BUGS = [
    "expiry-signed",
    "memo-size-cap",
    "lock-round-zero",
    "catch-up-tip-unchecked",
    "transaction-trailing-bytes",
]
MALFORMED = Behavior("different_value", "result MALFORMED", "result OK")
SMALL = SearchOptions(node_counts=(7,), node_count_weights=(1,), heights=5)


@pytest.fixture(scope="module")
def engine(build_clients, load_engine):
    return load_engine(build_clients(BUGS))


def load_witness(name):
    return load_scenario(CLIENTS_DIRECTORY / "bugs" / name / "witness.toml")


def find_candidates(engine, scenario, known=()):
    return engine.run_scenarios([encode_scenario(scenario)], known).candidates


def match_scenario(engine, scenario, known):
    result = engine.simulator.run(scenario)
    hit = Hit(scenario, result, result.divergences[0])
    return DuplicateFinder(engine.simulator, known).match_hit(engine.simulator, hit)


def analyze_witness(engine, name, known=()):
    return engine.analyze(find_candidates(engine, load_witness(name))[0], known)


def create_submissions(*transactions, node_count=16, seed=0):
    rules = tuple(
        Submit(at=Match(height, type="finalize", senders=(0,)), transaction=transaction)
        for height, transaction in enumerate(transactions, 1)
    )
    clients = tuple(("go", "rust", "c")[node % 3] for node in range(node_count))
    stakes = tuple(range(10, 10 + node_count))
    return Scenario(
        version=1, protocol="nerova", seed=seed, heights=6, clients=clients, stakes=stakes, rules=rules
    )


@pytest.mark.parametrize(
    ("name", "client", "behavior"),
    [
        ("expiry-signed", "c", Behavior("different_value", "result EXPIRED", "result OK")),
        ("memo-size-cap", "rust", MALFORMED),
        ("lock-round-zero", "go", Behavior("unjustified_message", "prevote for a block while locked")),
        ("catch-up-tip-unchecked", "go", Behavior("unjustified_value", "blocks")),
    ],
)
def test_cause_names_the_client_and_its_deviation(engine, name, client, behavior):
    candidate = find_candidates(engine, load_witness(name))[0]
    analysis = engine.analyze(candidate, ())
    assert (analysis.cause.clients, analysis.cause.behavior) == ((client,), behavior)
    assert analysis.minimized.height == candidate.height
    assert engine.confirm(analysis.minimized, 3).reproduced_count == 3


def test_fork_without_a_deviation_names_the_client_that_forks_alone(engine):
    assert derive_plain_fork_cause(engine.simulator, load_witness("lock-round-zero")).clients == ("go",)


def test_signature_omits_height_seed_nodes_and_values(engine):
    scenarios = [
        create_submissions(Transaction(expiry="max")),
        create_submissions(
            Transaction(), Transaction(expiry="2^63", fee=7, memo_size=3), node_count=24, seed=5
        ),
    ]
    signatures = {
        engine.analyze(find_candidates(engine, scenario)[0], ()).cause.signature for scenario in scenarios
    }
    assert len(signatures) == 1


def test_known_cause_absorbs_its_hits_only(engine):
    names = BUGS[:4]
    causes = [analyze_witness(engine, name).cause for name in names]
    assert len({cause.signature for cause in causes}) == len(names)
    for name, cause in zip(names, causes, strict=True):
        scenario = load_witness(name)
        assert match_scenario(engine, scenario, causes).cause == cause
        assert match_scenario(engine, scenario, [other for other in causes if other != cause]) is None


def test_same_client_and_symptom_is_not_a_duplicate_without_evidence(engine):
    expiry = analyze_witness(engine, "expiry-signed").cause
    # It claims the symptom of the memo bug, and its trigger is present, but that is not what diverges.
    mismatched_cause = structs.replace(expiry, clients=("rust",), behavior=MALFORMED)
    scenario = create_submissions(Transaction(memo_size=256), Transaction(expiry="max"))
    result = engine.run_scenarios([encode_scenario(scenario)], [mismatched_cause])
    assert result.duplicates == ()
    assert ("rust",) in result.candidates[0].clients


def test_second_bug_behind_a_known_one_is_reported(engine):
    known = [analyze_witness(engine, "expiry-signed").cause]
    scenario = create_submissions(Transaction(expiry="max"), Transaction(memo_size=256))
    result = engine.run_scenarios([encode_scenario(scenario)], known)
    assert [duplicate.sample.height for duplicate in result.duplicates] == [2]
    assert [engine.analyze(candidate, known).cause.clients for candidate in result.candidates] == [("rust",)]


def test_minimization_does_not_turn_a_rare_bug_into_a_frequent_one(build_clients, load_engine):
    patches = [
        CLIENTS_DIRECTORY.parent / "benchmarks" / "patches" / f"{name}.patch" for name in ("frequent", "rare")
    ]
    engine = load_engine(build_clients(patches=patches))
    # The simplest transaction has the frequent bug's trigger, client and symptom.
    frequent = engine.analyze(find_candidates(engine, create_submissions(Transaction()))[0], ()).cause
    scenario = structs.replace(
        create_submissions(Transaction(steps=(BatchStep("close", "0x01"),))),
        genesis=NerovaGenesis(accounts=(Account("account:0", 7 << 61),)),
    )

    rare = engine.analyze(find_candidates(engine, scenario, [frequent])[0], [frequent]).cause

    assert (rare.clients, rare.behavior) == (frequent.clients, frequent.behavior)
    assert rare.signature != frequent.signature


def test_recheck_tells_a_fix_from_a_bug_that_remains(engine, load_engine, clean_builds):
    analysis = analyze_witness(engine, "memo-size-cap")
    remaining, fixed = (
        verify_finding(engine, item, analysis.cause, analysis.minimized)
        for item in (engine, load_engine(clean_builds))
    )
    assert remaining.reproduction.height == analysis.minimized.height
    assert (fixed.status, fixed.result.candidates) == ("fixed", ())
    assert fixed.result.statistics.scenario_count > 10


def test_candidate_that_does_not_reproduce_is_a_nondeterminism_report(engine):
    candidate = structs.replace(
        find_candidates(engine, load_witness("expiry-signed"))[0], trace_digest="0" * 16
    )
    analysis = engine.analyze(candidate, ())
    assert (analysis.cause, analysis.report.kind) == (None, "nondeterminism")
    assert engine.confirm(candidate, 2).reproduced_count == 0


def test_build_that_has_already_diverged_is_no_reference(engine):
    scenario = create_submissions(Transaction(expiry="max"), Transaction(memo_size=256))
    simulator, result = engine.simulator, engine.simulator.run(scenario)
    inspector = get_inspectors(simulator)["c"]
    hit = Hit(scenario, result, result.divergences[1])
    traces = inspector.record_traces(simulator, scenario)
    differences = next(inspector.iterate_differences(simulator, hit, traces, ()))
    assert {(item.client, item.references) for item in differences} == {("rust", ("go",)), ("go", ("rust",))}
