"""The task that finds the cause of a stored report, and tests the occurrences that were stored with it."""

from collections.abc import Sequence

from msgspec import structs

from forkhunt.model.finding import Cause, Report, ReportForm
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.simulator.result import ClientFailure
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution.occurrences import Occurrence
from forkhunt.triage.attribution.traces import locate_report, trace_report
from forkhunt.triage.detection import reports
from forkhunt.triage.detection.failure_checks import is_failure_blocking
from forkhunt.triage.detection.sink import ObservationSink
from forkhunt.triage.detection.stalls import is_stalled
from forkhunt.triage.minimize.reports import MinimizedReport, ReportMinimizer
from forkhunt.triage.replay.reproduction import attach_report_inputs


def analyze_report(
    simulator: Simulator, sink: ObservationSink, report: Report, known_causes: Sequence[Cause]
) -> Report:
    """Return `report` with its minimized form and cause. Occurrences with other causes go to `sink`."""
    report_filter, frames = sink.report_filter, report.form.failure_frames
    known_forms = report_filter.list_forms()
    forms = [form for form in report_filter.list_forms(report.identity) if form.failure_frames == frames]
    tracer = trace_report(simulator, report)
    minimizer = ReportMinimizer(
        tracer or simulator, structs.replace(report, other_scenarios=()), known_causes
    )
    known = minimizer.original.find_explanation(forms, known_forms, report.message)
    report_filter.reported_scenario = minimizer.original.scenario
    if known and report.is_variant and (covering := minimizer.original.find_covering_form(known, forms)):
        # It is listed only in place of the report of that form, so it needs no minimization.
        explained = structs.replace(
            report,
            minimized_scenario=report.scenario,
            cause=covering.cause,
            is_cause_incidental=not covering.is_exact,
            code_path=covering.code_path,
            other_scenarios=(),
        )
        minimized = MinimizedReport(explained, [])
    elif known_causes and (cause := _find_known_cause(minimizer.original, report, known_forms, known_causes)):
        # These builds have a finding, so no waiver needs a form. Builds on which it recurs minimize it.
        explained = structs.replace(report, minimized_scenario=report.scenario, other_scenarios=())
        minimized = MinimizedReport(structs.replace(explained, cause=cause), [])
    else:
        minimized = minimizer.minimize()
        if tracer:
            minimized = minimized._replace(report=locate_report(tracer, minimized.report))
    is_unexplained = known is None and any(form.is_testable for form in forms)
    result = attach_report_inputs(simulator, structs.replace(minimized.report, is_unexplained=is_unexplained))
    report_filter.add_form(report.identity, result.form)
    if minimized.has_remainder:
        report_filter.count_untested(report.identity)
    others = [decode_scenario(scenario, simulator.protocol) for scenario in report.other_scenarios]
    if result.form.backtrace and not result.form.is_exact:
        others.append(minimizer.original.scenario)  # Its other nodes can have other backtraces.
    # They can have other causes, and no test or count on these builds binds later ones.
    report_filter.omitted_scenarios += minimized.variants
    for scenario in (*minimized.variants, *others):
        _add_occurrences(simulator, sink, report, scenario)
    report_filter.ignore_reductions(report.identity, frames)
    return result


def _find_known_cause(
    occurrence: Occurrence, report: Report, known_forms: Sequence[ReportForm], known_causes: Sequence[Cause]
) -> Cause | None:
    """Return the cause of `report` if the exact interventions of a finding or another report remove it."""
    # An assertion has the same switch for every bug that it detects.
    if report.kind in ("client_failure", "nondeterminism"):
        return None
    findings = (ReportForm(item.trigger, item, is_exact=True) for item in known_causes if item.fault_count)
    forms = [
        form
        for form in (*findings, *known_forms)
        if form.evidence and form.evidence.client in report.named_clients and not form.failure_frames
    ]
    form = occurrence.find_explanation(forms, known_forms) if forms else None
    return occurrence.describe_cause(form.cause) if form and form.cause else None


def _add_occurrences(simulator: Simulator, sink: ObservationSink, report: Report, scenario: Scenario) -> None:
    report_filter = sink.report_filter
    variant = structs.replace(report, scenario=encode_scenario(scenario), inputs=b"", other_scenarios=())
    has_backtraces = any(form.backtrace for form in report_filter.list_forms(report.identity))
    if not report_filter.needs_check(report.identity, scenario) or (
        not has_backtraces and report_filter.absorb_occurrence(simulator, variant, scenario, report.message)
    ):
        return
    result = reports.run_report_scenario(simulator, scenario, report)
    first = reports.find_report_evidence(scenario, result, report)
    if report.kind in reports.STALL_KINDS and is_stalled(result):
        sink.check_stall(simulator, scenario, result)
    elif first is None:
        report_filter.count_untested(report.identity)
    elif isinstance(first, ClientFailure) and not is_failure_blocking(simulator, scenario, result, first):
        report_filter.add_report(simulator, structs.replace(variant, kind="slow_step"), scenario, first)
    else:
        evident = [item for other, item in reports.list_evident_reports(result) if other == report.identity]
        for evidence in evident or [first]:
            report_filter.add_report(simulator, variant, scenario, evidence)
