"""Evidence from inside real builds: traces, interventions and the functions that they name."""

from random import Random

import pytest
from fix_harness import verify_finding
from msgspec import structs
from test_causes import analyze_witness, create_submissions, find_candidates, load_witness, match_scenario

from forkhunt.explain.wording import MAX_DETAIL_LENGTH, format_summary
from forkhunt.fuzzer.steering import choose_retry
from forkhunt.model.grouping import compare_causes
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import Analysis
from forkhunt.observers.input_traces.recording import TraceRecorder
from forkhunt.protocols.nerova.inputs.transaction_types import Transaction
from forkhunt.simulator.result import Hit
from forkhunt.triage import tuning
from forkhunt.triage.attribution.selection import create_attribution
from forkhunt.triage.causes import inspector
from forkhunt.triage.duplicates import HitCollector
from forkhunt.triage.unit_result import UnitResultBuilder

pytestmark = pytest.mark.slow


BUGS = ["expiry-signed", "transaction-trailing-bytes", "lock-round-zero", "held-out-06", "held-out-14"]


@pytest.fixture(scope="module")
def engine(build_clients, load_engine):
    return load_engine(build_clients(BUGS))


def test_recording_changes_no_run_and_gives_each_start_a_trace(clean_simulator):
    scenario = load_witness("lock-lost-on-restart")
    result, traces = TraceRecorder().record_run(clean_simulator, scenario)
    assert result == clean_simulator.run(scenario)
    assert {trace.node for trace in traces if not trace.is_restart} == set(range(len(scenario.clients)))
    assert any(trace.is_restart for trace in traces)


@pytest.mark.parametrize(
    ("name", "client", "function", "file"),
    [
        ("expiry-signed", "c", "execute_transaction", "transaction.c"),
        ("lock-round-zero", "go", "Node.choosePrevote", "consensus.go"),
    ],
)
def test_exact_intervention_names_the_patched_function(engine, name, client, function, file):
    cause = analyze_witness(engine, name).cause
    first = cause.locations[0]
    assert (first.client, first.function, first.confidence) == (client, function, "high")
    assert "high" not in [item.confidence for item in cause.locations[1:] if not item.is_reference]
    assert first.file.endswith(file)
    assert first.line > 0
    assert cause.summary.startswith(f"{client}: ")
    assert cause.summary.endswith(f"({function})")
    assert (cause.stake_share is not None) == cause.is_fork


def test_missing_check_names_a_reference_and_the_suspect(engine):
    locations = analyze_witness(engine, "transaction-trailing-bytes").cause.locations[:3]
    assert ("c", "decode_transaction") in [(location.client, location.function) for location in locations]
    assert [
        location.confidence for location in locations if location.is_reference and location.client != "c"
    ] == ["high"]


def test_wrong_write_is_blamed_on_the_build_that_wrote_it(engine):
    cause = analyze_witness(engine, "held-out-14").cause
    assert (cause.clients, cause.evidence.kind) == (("c",), "storage")
    assert "ledger_write_snapshot" in [location.function for location in cause.locations[:3]]


def test_summary_shortens_only_its_detail(engine):
    cause = analyze_witness(engine, "expiry-signed").cause
    long_location = structs.replace(cause.locations[0], function="f" * 300)
    summary = format_summary(structs.replace(cause, clients=("c" * 64,), locations=(long_location,)))
    statement = format_summary(cause).partition(": ")[2].rpartition(" (")[0]
    assert summary == f"{'c' * 64}: {statement} ({'f' * (MAX_DETAIL_LENGTH - 3)}...)"


def test_two_known_bugs_in_one_block_are_a_duplicate(build_clients, load_engine):
    engine = load_engine(build_clients(["memo-size-cap", "expiry-signed"]))
    known = [analyze_witness(engine, name).cause for name in ("expiry-signed", "memo-size-cap")]
    scenario = create_submissions(Transaction(expiry="max"), Transaction(memo_size=210))
    first, second = scenario.rules
    scenario = structs.replace(scenario, rules=(first, structs.replace(second, at=first.at)))
    # A Rust proposer leaves the long memo out.
    variants = (
        structs.replace(scenario, clients=(*scenario.clients[shift:], *scenario.clients[:shift]))
        for shift in range(3)
    )
    scenario = next(
        variant for variant in variants if len(engine.simulator.run(variant).divergences[0].sides) == 3
    )
    assert match_scenario(engine, scenario, known) is not None
    # With either unknown, the three-way split must stay a candidate, and lead to the unknown bug.
    for cause, other in (known, known[::-1]):
        (candidate,) = find_candidates(engine, scenario, [cause])
        assert engine.analyze(candidate, [cause]).cause.signature == other.signature


def test_wrong_tally_matches_ambiguously_and_is_sampled(engine):
    cause, scenario = analyze_witness(engine, "held-out-06").cause, load_witness("held-out-06")
    assert (cause.clients, cause.is_exact) == (("c",), False)
    builder = UnitResultBuilder(engine.simulator, [cause])
    builder.add_run(scenario, engine.simulator.run(scenario), is_unique=True)
    (duplicate,) = builder.hits.list_duplicates()
    assert (duplicate.signature, duplicate.tied_scenarios) == (cause.signature, ())
    assert duplicate.hit_class in cause.hit_classes


def test_duplicate_is_unexplained_if_it_only_has_the_class_of_a_cause(engine):
    cause, other = (analyze_witness(engine, name).cause for name in ("expiry-signed", "lock-round-zero"))
    simulator, scenario = engine.simulator, load_witness("expiry-signed")
    result = simulator.run(scenario)
    hit = Hit(scenario, result, result.divergences[0])
    classes = tuple(create_attribution(simulator, ()).classify_hit(simulator, hit).unexplained)
    for known, expected in ((cause, False), (structs.replace(other, hit_classes=classes), True)):
        collector = HitCollector(simulator, [known])
        collector.add_hit(simulator, hit)
        assert [duplicate.is_unexplained for duplicate in collector.list_duplicates()] == [expected]


def test_waiting_candidate_of_an_often_analyzed_class_is_minimized_only_if_submitted(engine):
    candidate = find_candidates(engine, load_witness("held-out-06"))[0]
    known = [engine.analyze(candidate, ()).cause] * tuning.FAMILIAR_ANALYSIS_COUNT
    assert engine.analyze(candidate, known, is_from_search=True) == Analysis(known[0])
    assert engine.analyze(candidate, known[1:], is_from_search=True).minimized
    assert engine.analyze(candidate, known).minimized


def test_recheck_keeps_the_signature_and_finds_the_intervention_again(engine, build_clients, load_engine):
    analysis = analyze_witness(engine, "expiry-signed")
    rebuilt = load_engine(build_clients(["expiry-signed"]))
    cause = verify_finding(engine, rebuilt, analysis.cause, analysis.minimized).cause
    assert cause.evidence.builds_key != analysis.cause.evidence.builds_key
    assert match_scenario(rebuilt, load_witness("expiry-signed"), [cause])[:2] == (cause, False)
    fresh = analyze_witness(rebuilt, "expiry-signed").cause
    assert cause.signature == fresh.signature == analysis.cause.signature


def test_deviation_report_has_the_cause_of_the_finding(engine, monkeypatch):
    scenario = load_witness("lock-round-zero")
    finding = analyze_witness(engine, "lock-round-zero").cause
    deviating = engine.simulator.run(scenario).divergences[0].sides[0].nodes
    # One deviating node is too few for a fork.
    variants = (
        structs.replace(
            scenario,
            clients=tuple("go" if index == node else "rust" for index in range(len(scenario.clients))),
        )
        for node in (*deviating, *range(len(scenario.clients)))
    )
    reports = (
        report
        for variant in variants
        for report in engine.run_scenarios([encode_scenario(variant)], ()).reports
    )
    report = next(report for report in reports if report.kind == "deviation")
    assert compare_causes(engine.minimize_report(report).cause, finding) == "same"
    monkeypatch.delattr(inspector, "find_interventions")
    assert engine.minimize_report(report, [finding]).cause.evidence == finding.evidence


def test_retry_drops_only_the_block_of_the_known_hit(engine):
    cause = analyze_witness(engine, "expiry-signed").cause
    scenario = create_submissions(Transaction(), Transaction(expiry="max"), Transaction())
    retries = {choose_retry(Random(seed), scenario, cause, 3) for seed in range(20)}
    assert retries == {None, structs.replace(scenario, rules=scenario.rules[::2])}


def test_submitted_scenario_that_matches_ambiguously_is_analyzed(engine):
    cause = analyze_witness(engine, "held-out-06").cause
    scenario = load_witness("held-out-06")
    assert match_scenario(engine, scenario, [cause]).is_ambiguous
    result = engine.run_scenarios([encode_scenario(scenario)], [cause])
    assert (len(result.candidates), result.duplicates) == (1, ())


def test_evidence_of_a_wrong_write_explains_no_difference_in_execution(engine):
    cause, scenario = analyze_witness(engine, "expiry-signed").cause, load_witness("expiry-signed")
    assert not match_scenario(engine, scenario, [cause]).is_ambiguous
    # Its repair also removes this difference, but a bug in a write shows only after a restart.
    storage = structs.replace(cause, evidence=structs.replace(cause.evidence, kind="storage"))
    assert match_scenario(engine, scenario, [storage]) is None
