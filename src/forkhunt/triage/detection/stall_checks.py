"""Decides which stalls of a task are worth the experiments of `stalls.py`."""

from forkhunt.model.finding import KnownReport
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection.reports import STALL_KINDS, create_report
from forkhunt.triage.detection.stall_attribution import attribute_stall
from forkhunt.triage.detection.stalls import Stall, is_stalled
from forkhunt.triage.detection.variants import ReportFilter
from forkhunt.triage.substitution import replace_client, substitute_client


def list_blocking_stalls(report_filter: ReportFilter) -> list[KnownReport]:
    """Return the identities of the known stalls and lags that name builds."""
    stalls = (known for known in report_filter.list_identities() if known.kind in STALL_KINDS)
    return [known for known in stalls if known.client or known.suspects]


def examine_stall(
    simulator: Simulator, scenario: Scenario, result: RunResult, report_filter: ReportFilter
) -> Stall | None:
    """Return the stall in `result`, unless a failure or an earlier report explains it."""
    if not is_stalled(result._replace(failures=())):
        return None
    attributed = list_blocking_stalls(report_filter)
    halting = {name for known in attributed for name in (known.client, *known.suspects[1:]) if name}
    halting.update(failure.client for failure in result.failures)
    # A build that fails, or is known to stall, must not hide the stall of another, and is no reference.
    if others := [name for name in simulator.client_names if name not in halting]:
        substituted = scenario
        for name in sorted(halting):
            substituted = substitute_client(substituted, name, others[0])
        substituted_result = result if substituted == scenario else simulator.run(substituted)
        if is_stalled(substituted_result):
            # A single build has no other reference.
            return attribute_stall(simulator, substituted, substituted_result, others if others[1:] else ())
        # A failure on one node must not hide a halt of the same build on others.
        repaired = replace_client(scenario, {failure.node for failure in result.failures}, others[0])
        if repaired not in (scenario, substituted) and is_stalled(repaired_result := simulator.run(repaired)):
            return examine_stall(simulator, repaired, repaired_result, report_filter)
    elif result.failures:
        # Each build that does not fail has a known stall, which need not be this one.
        failing = {failure.client for failure in result.failures}
        if survivor := next((name for name in simulator.client_names if name not in failing), None):
            for name in sorted(failing):
                scenario = substitute_client(scenario, name, survivor)
            result = simulator.run(scenario)
            return examine_stall(simulator, scenario, result, report_filter) if is_stalled(result) else None
    # Only builds that fail or are known to stall are suspects, but this stall can have another cause.
    identity = min(attributed, key=lambda known: (known.kind != result.ending, known.key), default=None)
    if identity is None or result.failures:
        return None
    # Old releases of daemons often have a replica that lags, which must not hide a halt of all nodes.
    is_new_kind = identity.kind != result.ending and simulator.protocol.has_connections
    if is_new_kind and report_filter.is_only_counted(identity):
        return attribute_stall(simulator, scenario, result)
    # Without a check, it counts for each symptom that it can have.
    checked = [known for known in attributed if report_filter.needs_check(known, scenario)]
    if checked != attributed or report_filter.absorb_occurrence(
        simulator, create_report(identity, scenario), scenario
    ):
        return None
    return attribute_stall(simulator, scenario, result)
