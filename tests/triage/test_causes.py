"""One finding per cause, on real builds with seeded bugs."""

from random import Random

import pytest
from msgspec import structs

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.fuzzer.search import Search
from forkhunt.model.behavior import Behavior
from forkhunt.model.scenario import Crash, Match, Scenario, Submit
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.triggers import Trigger, describe_scenario, match_trigger
from forkhunt.model.work import ExploreRequest, RecheckRequest, SearchOptions
from forkhunt.protocols.nerova.inputs.genesis import Account, Genesis
from forkhunt.protocols.nerova.inputs.transaction_types import Step, Transaction
from forkhunt.protocols.nerova.plugin import Nerova
from forkhunt.triage import duplicates
from forkhunt.triage.analysis import _add_hit_rate
from forkhunt.triage.attribution import derive_plain_fork_cause
from forkhunt.triage.unit_result import UnitResultBuilder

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
        encoded = [encode_scenario(load_witness(name))]
        result = engine.run_scenarios(encoded, causes)
        assert ([found.signature for found in result.duplicates], result.candidates) == (
            [cause.signature],
            (),
        )
        assert engine.run_scenarios(encoded, [other for other in causes if other != cause]).candidates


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
    patches = sorted((CLIENTS_DIRECTORY.parent / "benchmarks" / "patches").glob("*.patch"))
    engine = load_engine(build_clients(patches=patches))
    # The simplest transaction has the frequent bug's trigger, client and symptom.
    frequent = engine.analyze(find_candidates(engine, create_submissions(Transaction()))[0], ()).cause
    scenario = structs.replace(
        create_submissions(Transaction(steps=(Step("close", "0x01"),))),
        genesis=Genesis(accounts=(Account("account:0", 7 << 61),)),
    )

    rare = engine.analyze(find_candidates(engine, scenario, [frequent])[0], [frequent]).cause

    assert (rare.clients, rare.behavior) == (frequent.clients, frequent.behavior)
    assert rare.signature != frequent.signature


def test_steering_avoids_known_triggers(build_clients, load_engine):
    engine = load_engine(build_clients(["expiry-signed"]))
    request = ExploreRequest(1, 10**9, scenario_limit=400, candidate_limit=400, options=SMALL)
    hit_count = len(engine.explore(request).candidates)
    steered = engine.explore(
        structs.replace(request, known=(analyze_witness(engine, "expiry-signed").cause,))
    )
    assert len(steered.candidates) + sum(found.hit_count for found in steered.duplicates) < hit_count / 3


def test_scenario_runs_again_without_the_known_trigger_that_fired(engine, monkeypatch):
    # A cause that needs a coincidence is not steered away from before its first hit.
    known = (structs.replace(analyze_witness(engine, "expiry-signed").cause, hit_rate=0.5),)
    scenario = create_submissions(Transaction(expiry="max"), Transaction(), Transaction(expiry="max"))
    run_scenario, executed = Search.run_scenario, []

    def record_scenario(search, chosen):
        executed.append(chosen)
        return run_scenario(search, chosen)

    monkeypatch.setattr(Search, "choose_scenario", lambda _: scenario)
    monkeypatch.setattr(Search, "run_scenario", record_scenario)
    monkeypatch.setattr("forkhunt.fuzzer.steering._RETRY_PROBABILITY", 1.0)
    result = engine.explore(ExploreRequest(1, 10**9, scenario_limit=3, options=SMALL, known=known))

    assert [chosen.rules for chosen in executed] == [scenario.rules, scenario.rules[1:], scenario.rules[1:2]]
    assert [duplicate.hit_count for duplicate in result.duplicates] == [2]


def test_fork_with_only_known_deviations_is_an_ambiguous_duplicate(engine, monkeypatch):
    cause, scenario = analyze_witness(engine, "lock-round-zero").cause, load_witness("lock-round-zero")
    divergence = engine.simulator.run(scenario).divergences[0]

    def explain_fork(known, seen_signatures=()):
        found = duplicates.match_known_cause(engine.simulator, scenario, divergence, known, seen_signatures)
        return found.cause, found.is_ambiguous

    assert explain_fork([cause]) == (cause, False)
    assert explain_fork([cause], {cause.signature}) == (cause, True)
    # Substitution fails if the substitute has a bug of its own.
    monkeypatch.setattr(duplicates, "is_causal", lambda *_: False)
    assert explain_fork([cause]) == (cause, True)
    assert (
        explain_fork([structs.replace(cause, behavior=Behavior("different_message", "precommit"))])[0] is None
    )


def test_promoted_hit_is_no_longer_a_duplicate(engine):
    cause = structs.replace(analyze_witness(engine, "expiry-signed").cause, hit_rate=0.5)
    builder = UnitResultBuilder(engine.simulator, [cause])
    for seed in range(2):
        scenario = create_submissions(Transaction(expiry="max"), seed=seed)
        builder.add_run(scenario, engine.simulator.run(scenario), is_unique=True)

    for expected_counts in ([1], []):
        builder.promote_ambiguous_hit(Random(1), is_fork=False)
        assert [duplicate.hit_count for duplicate in builder.list_duplicates()] == expected_counts
        assert not any(duplicate.sample in builder.candidates for duplicate in builder.list_duplicates())
    assert len(builder.candidates) == 2


def test_full_unit_promotes_an_ambiguous_duplicate(engine, monkeypatch):
    cause = structs.replace(analyze_witness(engine, "expiry-signed").cause, hit_rate=0.5)
    monkeypatch.setattr(Search, "choose_scenario", lambda _: create_submissions(Transaction(expiry="max")))
    # One run spends the budget.
    result = engine.explore(ExploreRequest(1, 1, options=SMALL, known=(cause,)))
    assert (len(result.candidates), result.duplicates) == (1, ())


def test_more_general_trigger_joins_the_known_cause(engine):
    cause = analyze_witness(engine, "expiry-signed").cause
    trigger = Trigger(("block reward",), cause.trigger.rules)
    special_case = structs.replace(cause, signature="earlier", summary="earlier summary", trigger=trigger)
    analysis = analyze_witness(engine, "expiry-signed", [special_case])
    assert analysis.cause == structs.replace(special_case, trigger=cause.trigger)
    assert analysis.has_new_trigger


def test_trigger_is_widened_to_match_the_hit_that_it_missed(engine, monkeypatch):
    describe_payloads = Nerova.describe_payloads

    def add_feature_of_minimal_payloads(protocol, scenario):
        features = describe_payloads(protocol, scenario)
        by_rule = {
            index: codes if scenario.rules[index].transaction.memo_size else codes | {"empty memo"}
            for index, codes in features.by_rule.items()
        }
        return features._replace(by_rule=by_rule)

    monkeypatch.setattr(Nerova, "describe_payloads", add_feature_of_minimal_payloads)
    scenario = create_submissions(Transaction(expiry="max", memo_size=3))
    features = describe_scenario(engine.simulator.protocol, scenario)
    (candidate,) = find_candidates(engine, scenario)
    cause = engine.analyze(candidate, ()).cause
    assert match_trigger(cause.trigger, features) is None

    analysis = engine.analyze(candidate, [cause])

    assert (analysis.cause.signature, analysis.has_new_trigger) == (cause.signature, True)
    assert match_trigger(analysis.cause.trigger, features) == [0]


def test_trigger_with_a_crash_is_never_sufficient(engine):
    cause = analyze_witness(engine, "expiry-signed").cause
    scenario = create_submissions(Transaction(expiry="max"), node_count=4)
    scenario = structs.replace(scenario, rules=(*scenario.rules, Crash(at=Match(5), nodes=(0,))))
    with_crash = structs.replace(cause, trigger=Trigger(rules=(("crash",), *cause.trigger.rules)))

    assert _add_hit_rate(engine.simulator, scenario, cause).is_sufficient
    assert not _add_hit_rate(engine.simulator, scenario, with_crash).is_sufficient


def test_recheck_tells_a_fix_from_a_bug_that_remains(engine, load_engine, clean_builds):
    analysis = analyze_witness(engine, "memo-size-cap")
    request = RecheckRequest(analysis.cause, (analysis.minimized,), 1, 200_000)
    assert engine.recheck(request, engine.simulator.builds).reproduction.height == analysis.minimized.height
    fixed = load_engine(clean_builds).recheck(request, engine.simulator.builds)
    assert (fixed.reproduction, fixed.candidates, fixed.inconclusive_reasons) == (None, (), ())
    assert fixed.statistics.scenario_count > 10


def test_candidate_that_does_not_reproduce_is_a_nondeterminism_report(engine):
    candidate = structs.replace(
        find_candidates(engine, load_witness("expiry-signed"))[0], trace_digest="0" * 16
    )
    analysis = engine.analyze(candidate, ())
    assert (analysis.cause, analysis.report.kind) == (None, "nondeterminism")
    assert engine.confirm(candidate, 2).reproduced_count == 0
