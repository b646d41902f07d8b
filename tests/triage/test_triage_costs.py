"""Triage spends little on a cause that it knows, and as much as ever on a new one."""

from unittest.mock import Mock

import pytest
from msgspec import structs
from test_causes import BUGS, analyze_witness, find_candidates, load_witness

from forkhunt.model.scenario import Delay, Match, add_rules, count_atoms
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.observers.input_traces.recording import RecordingSimulator
from forkhunt.runtimes.work_clock import charge_work, exclude_work
from forkhunt.triage import tuning
from forkhunt.triage.budgets import limit_experiments, take_within_work
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.minimize.reports import ReportMinimizer

pytestmark = pytest.mark.slow

NOISE = [Delay(at=Match(1), receivers=(0,), delay_ms=1, duration_ms=index + 1) for index in range(8)]


@pytest.fixture(scope="module")
def engine(build_clients, load_engine):
    return load_engine(build_clients(BUGS))


def analyze_sample(engine, name, known):
    candidate = find_candidates(engine, add_rules(load_witness(name), NOISE))[0]
    return engine.analyze(structs.replace(candidate, inputs=b""), known)


def test_only_the_analysis_of_a_known_cause_ends_early(engine, monkeypatch):
    """Both bugs are in the C build."""
    known = analyze_witness(engine, "expiry-signed").cause
    monkeypatch.setattr(tuning, "BRIEF_MINIMIZATION_WORK", 0)
    forms = [known] * tuning.COMPLETE_ANALYSIS_COUNT
    duplicate = analyze_sample(engine, "expiry-signed", forms)
    assert duplicate.cause.signature == known.signature
    assert duplicate.minimized.atom_count > len(NOISE)
    other = analyze_sample(engine, "transaction-trailing-bytes", forms)
    assert (other.cause.clients, other.minimized.atom_count) == (known.clients, 1)
    assert other.cause.signature != known.signature


def test_analysis_is_complete_while_its_finding_has_only_a_poor_form(engine, monkeypatch):
    best = analyze_witness(engine, "memo-size-cap").cause
    monkeypatch.setattr(tuning, "BRIEF_MINIMIZATION_WORK", 0)
    poor = structs.replace(best, isolation=(0,) * len(best.isolation), fault_count=None)
    assert analyze_sample(engine, "memo-size-cap", [poor] * 3).cause.isolation == best.isolation


def test_limit_of_experiments_spares_those_that_fill_a_cache():
    def count_experiments():
        return sum(charge_work(10) or 1 for _ in take_within_work(range(100), 500))

    with limit_experiments(50):
        assert count_experiments() == 5
        with exclude_work():
            assert count_experiments() == 50
    assert count_experiments() == 50


def test_report_is_minimized_unless_the_repair_of_a_finding_removes_it(engine, monkeypatch):
    names = "lock-round-zero", "catch-up-tip-unchecked"
    own, other = (analyze_witness(engine, name).cause for name in names)
    scenario = encode_scenario(load_witness(names[0]))
    report = next(item for item in engine.run_scenarios([scenario], ()).reports if item.kind == "violation")
    minimize = Mock(wraps=ReportMinimizer.minimize)
    monkeypatch.setattr(ReportMinimizer, "minimize", lambda minimizer: minimize(minimizer))
    explained = engine.minimize_report(report, [other, own])
    assert (minimize.call_count, explained.minimized_scenario) == (0, report.scenario)
    assert (explained.cause.signature, explained.form.is_exact) == (own.signature, True)
    minimized = engine.minimize_report(report, [other])
    sizes = (
        count_atoms(decode_scenario(item, engine.simulator.protocol).rules)
        for item in (minimized.minimized_scenario, report.scenario)
    )
    assert (minimize.call_count, minimized.cause.signature) == (1, own.signature)
    assert next(sizes) <= next(sizes)


def test_duplicate_test_has_the_traces_of_the_first_run(engine):
    simulator, scenario = RecordingSimulator(engine.simulator), load_witness("lock-round-zero")
    inspector = get_inspectors(simulator)["go"]

    def read_traces():
        event_count = simulator.executed_event_count
        traces = inspector.record_traces(simulator, scenario)
        inputs = [(item.node, item.seed, item.steps.tobytes(), item.data.tobytes()) for item in traces]
        return inputs, simulator.executed_event_count - event_count

    expected = simulator.run(scenario)
    repeated, event_count = read_traces()
    assert (simulator.run(scenario), event_count) == (expected, expected.event_count)
    assert read_traces() == (repeated, 0)
    # A run with other runtimes is no source of traces.
    other = structs.replace(scenario, seed=scenario.seed + 1)
    simulator.copy_with_runtimes({"rust": simulator.runtimes["c"]}).run(other)
    assert simulator.find_traces(other) is None
