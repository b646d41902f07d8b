"""Finds the cause of a report, so that it can be listed under the finding or report of that cause."""

from collections.abc import Sequence

from msgspec import structs

from forkhunt.model.behavior import Behavior
from forkhunt.model.failures import mask_values
from forkhunt.model.finding import Cause, Report
from forkhunt.model.identity import hash_keys
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.violation import Violation
from forkhunt.simulator.releases import group_releases
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution.black_box import reduce_broken_rule
from forkhunt.triage.attribution.white_box import derive_signature
from forkhunt.triage.causes.differences import Difference, find_first_difference
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.causes.matching import Matcher
from forkhunt.triage.detection.reports import find_reported_deviation, run_report_scenario


def _find_first_violation(result: RunResult, client: str) -> Violation | None:
    """A client's later violations and failures are mostly effects of its first."""
    return next((violation for violation in result.violations if violation.client == client), None)


def observe_cause(
    simulator: Simulator, scenario: Scenario, result: RunResult, report: Report, client: str
) -> Cause:
    """Return what `result` shows of `client` from outside its build."""
    violation = _find_first_violation(result, client)
    failure = next((failure.message for failure in result.failures if failure.client == client), "")
    deviation = find_reported_deviation(scenario, result, report) if report.kind == "deviation" else None
    return Cause(
        hash_keys(report.kind, report.key),
        "",
        (client,),
        deviation.behavior if deviation else Behavior("fork"),
        is_fork=True,
        broken_rule=reduce_broken_rule(simulator, scenario, violation) if violation else None,
        failure=mask_values(failure.partition("\n")[0]),
    )


def find_client_difference(
    simulator: Simulator, scenario: Scenario, result: RunResult, report: Report, client: str
) -> Difference | None:
    """Return how `client` differs from the other builds where the `result` of `scenario` shows `report`."""
    if (inspector := get_inspectors(simulator).get(client)) is None:
        return None
    deviation = find_reported_deviation(scenario, result, report) if report.kind == "deviation" else None
    event = deviation or _find_first_violation(result, client)
    traces = [
        trace
        for trace in inspector.record_traces(simulator, scenario)
        if trace.client == client and (event is None or trace.node == event.node)
    ]
    return find_first_difference(inspector.replayers, traces, event.height if event else None)


def diagnose_report(simulator: Simulator, report: Report, known_causes: Sequence[Cause] = ()) -> Cause | None:
    """Return the cause of the minimized `report`, if a client that it names is seen to be at fault."""
    scenario = decode_scenario(report.minimized_scenario or report.scenario, simulator.protocol)
    result = run_report_scenario(simulator, scenario, report)
    # Without a culprit, the build that behaves differently still tells the causes of a symptom apart.
    clients = sorted(report.named_clients, key=lambda name: name not in report.symptom.subjects)
    for client in clients if report.kind != "nondeterminism" else ():
        cause = observe_cause(simulator, scenario, result, report, client)
        if difference := find_client_difference(simulator, scenario, result, report, client):
            inspector = get_inspectors(simulator)[client]
            part = Matcher(inspector, known_causes).split_difference(difference)[0]
            evidence, locations = part.get_diagnosis() or inspector.diagnose_difference(
                simulator, scenario, difference
            )
            cause = structs.replace(cause, evidence=evidence, locations=locations)
            cause = structs.replace(cause, signature=derive_signature(cause, difference))
            return cause if report.culprits else cause.lower_confidence()
        if cause.broken_rule or cause.failure:
            # The releases of a client share most of their bugs.
            main_builds = (name for name, others in group_releases(simulator).items() if client in others)
            return structs.replace(cause, clients=(next(main_builds, client),))
    return None
