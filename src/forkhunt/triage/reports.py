"""The identity and evidence of each kind of report, and the test of whether a run shows one."""

from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

from forkhunt.model.behavior import Deviation
from forkhunt.model.finding import KnownReport, Report, ReportKind
from forkhunt.model.identity import encode_behavior
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import EQUIVOCATION, Violation
from forkhunt.observers.deviations import ALL_NODES, run_with_shadows
from forkhunt.observers.leaders import observe_leaders
from forkhunt.simulator.oracle import Finalization
from forkhunt.simulator.publication import ValueDifference
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.deviation_checks import list_confirmed_deviations, list_suspects
from forkhunt.triage.failure_checks import is_out_of_fuel, retry_with_fuel

STALL_KINDS: Final = ("stall", "lag")
# The key of every stall or lag that is not specific to a build.
_PROTOCOL_KEY: Final = "protocol"


class StallEvidence(NamedTuple):
    """The slowest nodes run `clients`, and finalized `height` of `target_height`."""

    clients: list[str]
    height: int
    target_height: int
    is_after_fork: bool


Evidence = ClientFailure | Violation | Finalization | StallEvidence | Deviation | ValueDifference


class ObservedReport(NamedTuple):
    """A report whose `message` is empty. A `Finalization` is one that contradicts its node's earlier one."""

    report: Report
    evidence: Evidence


def create_identity(kind: ReportKind, key: str, suspects: Sequence[str]) -> KnownReport:
    """Return the identity of a report that names one client, or several that its evidence cannot separate."""
    if len(suspects) == 1:
        return KnownReport(kind, key, suspects[0])
    return KnownReport(kind, key, None, tuple(sorted(suspects)))


def identify_deviation(client: str, deviation: Deviation) -> KnownReport:
    """Return the identity of the report on `deviation`, whose suspect is `client`."""
    key = f"{client}: {encode_behavior(deviation.behavior.clear_restart())}"
    return create_identity("deviation", key, [client])


def identify_difference(difference: ValueDifference) -> KnownReport:
    """Return the identity of the report on `difference`."""
    suspects = list_suspects(difference.clients, difference.other_clients)
    # Either side can be the one that `behavior` describes.
    labels = sorted(filter(None, (difference.behavior.label, difference.behavior.expected_label)))
    return create_identity("value_difference", f"{' or '.join(suspects)}: {' / '.join(labels)}", suspects)


def identify_violation(violation: Violation) -> KnownReport:
    """Return the identity of the report on `violation`. An equivocation has a kind of its own."""
    suspects = sorted(filter(None, (violation.client, violation.previous_client)))
    names = " or ".join(suspects)
    if violation.rule == EQUIVOCATION:
        return create_identity("equivocation", names, suspects)
    return create_identity("violation", f"{names}: {violation.rule} {violation.variant}".rstrip(), suspects)


def identify_stall(result: RunResult, client: str | None) -> KnownReport:
    """Return the identity of the stall or lag in `result`, as specific to `client` unless that is None."""
    kind: ReportKind = "lag" if result.ending == "lag" else "stall"
    return KnownReport(kind, f"specific to {client}" if client else _PROTOCOL_KEY, client)


def list_evident_reports(result: RunResult) -> Iterator[tuple[KnownReport, Evidence]]:
    """Yield the identity and evidence of each report that needs no experiment."""
    for failure in result.failures:
        first_line = failure.message.partition("\n")[0]
        yield KnownReport("client_failure", f"{failure.client}: {first_line}", failure.client), failure
    # After a fork, a correct node that restarts can follow the other branch. The finding names the cause.
    fork_heights = [fork.height for fork in (*result.divergences, *result.over_budget_forks)]
    unexplained = (
        finalization
        for finalization in result.contradictions
        if all(finalization.height < height for height in fork_heights)
    )
    if finalization := next(unexplained, None):
        yield KnownReport("self_contradiction", finalization.client, finalization.client), finalization
    for violation in result.violations:
        yield identify_violation(violation), violation


def run_report_scenario(simulator: Simulator, scenario: Scenario, report: Report) -> RunResult:
    """Run `scenario`, with the shadows or the additional fuel that `report` needs."""
    nodes = ALL_NODES if report.needs_shadows else ()
    result = run_with_shadows(simulator, scenario, nodes, observers=[observe_leaders])
    if report.kind == "value_difference" and not is_report_shown(scenario, result, report):
        failures = {failure.client: failure for failure in reversed(result.failures)}.values()
        retries = (
            retry_with_fuel(simulator, scenario, failure)
            for failure in failures
            if is_out_of_fuel(simulator, failure)
        )
        return next((retry for retry in retries if retry.divergences), result)
    return result


def find_reported_deviation(scenario: Scenario, result: RunResult, report: Report) -> Deviation | None:
    """Return the deviation in `result` that has the key of `report`."""
    for deviation in list_confirmed_deviations(scenario, result):
        if identify_deviation(deviation.client, deviation).key == report.key:
            return deviation
    return None


def is_report_shown(scenario: Scenario, result: RunResult, report: Report) -> bool:
    """Test whether `result` shows `report`. If that `needs_shadows`, see `run_report_scenario`."""
    if report.kind == "deviation":
        return find_reported_deviation(scenario, result, report) is not None
    if report.kind == "value_difference":
        return bool(result.divergences) or any(
            deviation.is_execution
            and list_suspects(deviation.clients, deviation.other_clients) == report.named_clients
            for deviation in result.deviations
        )
    if report.kind in STALL_KINDS:
        return result.ending == report.kind and not result.divergences
    kind = "client_failure" if report.kind == "slow_step" else report.kind
    return any((shown.kind, shown.key) == (kind, report.key) for shown, _ in list_evident_reports(result))


def is_report_reproduced(simulator: Simulator, scenario: Scenario, report: Report) -> bool:
    """Run `scenario`, and test whether it shows `report`."""
    return is_report_shown(scenario, run_report_scenario(simulator, scenario, report), report)
