"""Each occurrence of a report is tied to a stored cause, is stored, or is counted."""

from pathlib import Path

import pytest
from msgspec import structs

from forkhunt.files.loading import load_scenario
from forkhunt.model.failures import get_backtrace, list_failure_frames
from forkhunt.model.scenario import Match, Scenario, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.triage import tuning
from forkhunt.triage.attribution.occurrences import Occurrence
from forkhunt.triage.unit_result import observe_task

pytestmark = pytest.mark.slow


# The C build traps if `amount % 4 == 1`, and at the same instruction if `amount % 6 == 0`.
PATCH = Path(__file__).parents[1] / "gate/inputs/two-frequent-traps.patch"
FIRST_AMOUNTS, SECOND_AMOUNT = range(5, 165, 4), 9174


@pytest.fixture
def engine(build_clients, load_engine):
    engine = load_engine(build_clients(patches=[PATCH]))
    engine.take_observations()
    return engine


def create_transfers(*amounts):
    rules = (
        Submit(at=Match(1 + 3 * index), transaction=Transaction(steps=(BatchStep(amount=amount),)))
        for index, amount in enumerate(amounts)
    )
    clients = ("go", "rust", "c", "rust")
    return Scenario(
        version=1, protocol="nerova", heights=8, clients=clients, stakes=(1,) * 4, rules=tuple(rules)
    )


def submit_transfers(engine, *amounts):
    (report,) = engine.run_scenarios([encode_scenario(create_transfers(*amounts))], ()).reports
    return report


def list_amounts(engine, *scenarios):
    rules = (rule for item in scenarios for rule in decode_scenario(item, engine.simulator.protocol).rules)
    return [rule.transaction.steps[0].amount for rule in rules]


def search_transfers(engine, known_reports, amounts, **options):
    """Return the filter of a task that has run one scenario for each of `amounts`."""
    with observe_task(engine.simulator, (), known_reports, **options) as builder:
        for scenario in map(create_transfers, amounts):
            builder.add_run(scenario, engine.simulator.run(scenario), is_unique=True)
    return builder.sink.report_filter


@pytest.mark.parametrize("has_pending_report", [False, True])
def test_rare_bug_is_stored_after_many_occurrences_of_a_known_one(engine, has_pending_report):
    first = engine.minimize_report(submit_transfers(engine, 1))
    known = [structs.replace(first.identity, id=str(index), form=first.form) for index in range(50)]
    known += [structs.replace(first.identity, id="pending")] * has_pending_report
    report_filter = search_transfers(engine, known, [*FIRST_AMOUNTS, SECOND_AMOUNT])
    ((report, _),) = report_filter.reports
    assert list_amounts(engine, report.scenario, *report.other_scenarios) == [SECOND_AMOUNT]
    assert report_filter.untested_counts.total() == len(FIRST_AMOUNTS)


def test_occurrences_before_the_first_cause_is_known_are_tested_by_its_minimization(engine):
    ((report, _),) = search_transfers(engine, [], [*FIRST_AMOUNTS, SECOND_AMOUNT]).reports
    report = structs.replace(report, message=submit_transfers(engine, FIRST_AMOUNTS[0]).message)
    assert engine.minimize_report(report).other_scenarios == ()
    observations = engine.take_observations()
    (variant,) = observations.reports
    assert list_amounts(engine, variant.scenario, *variant.other_scenarios) == [SECOND_AMOUNT]
    assert observations.untested_counts == ((report.identity, len(FIRST_AMOUNTS) - 1),)


def test_occurrences_beyond_the_size_limit_are_counted(engine, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_DEFERRED_SIZE", 1000)
    report_filter = search_transfers(engine, [], FIRST_AMOUNTS)
    ((report, _),) = report_filter.reports
    assert 0 < len(report.other_scenarios) < 10
    kept = map(encode_scenario, report_filter.omitted_scenarios)
    assert list_amounts(engine, report.scenario, *report.other_scenarios, *kept) == list(FIRST_AMOUNTS)
    assert report_filter.untested_counts == {
        report.identity: len(FIRST_AMOUNTS) - 1 - len(report.other_scenarios)
    }


def test_occurrences_on_builds_with_a_hit_are_counted(engine):
    identity = submit_transfers(engine, 1).identity
    report_filter = search_transfers(engine, [identity], FIRST_AMOUNTS, has_stored_hit=True)
    assert (report_filter.reports, report_filter.untested_counts) == ([], {identity: len(FIRST_AMOUNTS)})


def test_minimization_keeps_its_bug_and_reports_the_one_that_a_simpler_amount_reaches(engine):
    minimized = engine.minimize_report(submit_transfers(engine, 2, SECOND_AMOUNT))
    assert list_amounts(engine, minimized.minimized_scenario) == [SECOND_AMOUNT]
    (variant,) = engine.take_observations().reports
    assert list_amounts(engine, variant.scenario) == [1]


def test_second_bug_of_one_scenario_gets_its_own_report(engine):
    minimized = engine.minimize_report(submit_transfers(engine, 5, SECOND_AMOUNT))
    (variant,) = engine.take_observations().reports
    assert list_amounts(engine, minimized.minimized_scenario, variant.scenario) == [1, 0]


def test_symbol_with_a_suffix_keeps_its_frames_and_outer_callers_are_in_the_backtrace():
    messages = [
        f"trap in load.76\n  at load (a.c:1)\n  at mix (a.c:2)\n  at hash (a.c:3)\n  at {caller} (b.c:4)"
        for caller in ("transfer", "bond")
    ]
    assert [len(list_failure_frames(message)) for message in messages] == [3, 3]
    assert () != get_backtrace(messages[0]) != get_backtrace(messages[1]) != ()


@pytest.mark.parametrize(
    "message",
    [
        "trap in run\n  at step (a.c)\n  at run (a.c:9)",
        "trap in run\n  at run\n  at main",
        "out of fuel\n  at copy (a.c:3)",
        "terminated by SIGSEGV\nlog: INFO main.c:18: option 3 is set",
    ],
)
def test_failure_without_a_statement_has_no_backtrace(message):
    assert get_backtrace(message) == ()


def test_second_halt_of_one_scenario_is_not_hidden_by_the_switch_that_both_share(build_clients, load_engine):
    engine = load_engine(build_clients(patches=[PATCH.with_name("two-halts.patch")]))
    scenario = create_transfers(9173)
    bond = Submit(at=Match(4), transaction=Transaction(steps=(BatchStep(kind="bond", amount=9183),)))
    scenario = structs.replace(scenario, rules=(*scenario.rules, bond))
    reports = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    engine.take_observations()
    minimized = engine.minimize_report(next(report for report in reports if report.is_attributed))
    variants = [report.scenario for report in engine.take_observations().reports if report.is_attributed]
    assert sorted(list_amounts(engine, minimized.minimized_scenario, *variants)) == [9173, 9183]
    evidence = minimized.cause.evidence
    for best in minimized.form.list_interventions():
        reordered = structs.replace(evidence, interventions=(best, *evidence.interventions))
        form = structs.replace(minimized.form, cause=structs.replace(minimized.cause, evidence=reordered))
        assert not Occurrence(engine.simulator, minimized, scenario).is_removed_by([form])


def test_caller_of_a_sanitizer_is_a_statement():
    assert get_backtrace("trap in copy\n  at __asan_loadN (asan.c)\n  at copy (a.c:3)")


def test_trap_of_a_sanitized_build_is_minimized_without_variants(build_clients, load_engine):
    engine = load_engine(build_clients(patches=[PATCH.with_name("trap-on-amount.patch")]))
    scenario = structs.replace(load_scenario(PATCH.with_name("magic-1.toml")), sanitized=True)
    reports = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    known = [report.identity for report in reports]
    engine.take_observations()
    report = next(report for report in reports if report.key.endswith("move_funds"))
    assert engine.minimize_report(report, (), known).minimized_scenario != report.scenario
    assert report.key not in [variant.key for variant in engine.take_observations().reports]
