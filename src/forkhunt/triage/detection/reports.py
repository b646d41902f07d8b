"""The identity and evidence of each kind of report, and the test of whether a run shows one."""

from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

from forkhunt.model.behavior import Deviation, ValueDifference
from forkhunt.model.failures import get_backtrace, list_failure_frames
from forkhunt.model.finding import KnownReport, Report, ReportKind
from forkhunt.model.identity import encode_behavior
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.violation import EQUIVOCATION, Violation
from forkhunt.observers.deviations import ALL_NODES, run_with_shadows
from forkhunt.observers.leaders import observe_leaders
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.releases import count_clients
from forkhunt.simulator.result import ClientFailure, RunResult, SelfDisagreement
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator
from forkhunt.triage.detection.deviation_checks import (
    get_minority_client,
    list_confirmed_deviations,
    list_suspects,
)
from forkhunt.triage.detection.failure_checks import generate_fuel_retries, is_out_of_fuel
from forkhunt.triage.detection.stalls import Stall, StallReason, keep_unsynced_writes
from forkhunt.triage.substitution import create_uniform_scenario, substitute_client

STALL_KINDS: Final = ("stall", "lag")
_STALL_KEYS: Final[dict[StallReason, str]] = {
    "protocol": "protocol",
    "specific": "specific to {}",
    "halt": "halt of {}",
    "incompatible": "incompatibility of {}",
    "data_loss": "data loss in {}",
    "unrecovered": "no recovery of {}",
}

ReportEvidence = (
    ClientFailure
    | Violation
    | Finalization
    | Stall
    | Deviation
    | ValueDifference
    | SelfDisagreement
    | Divergence
)


class ObservedReport(NamedTuple):
    """A report whose `message` is empty. A `Finalization` is one that contradicts its node's earlier one."""

    report: Report
    evidence: ReportEvidence


def create_identity(kind: ReportKind, key: str, suspects: Sequence[str]) -> KnownReport:
    """Return the identity of a report that names one client, or several that its evidence cannot separate."""
    if len(suspects) == 1:
        return KnownReport(kind, key, suspects[0])
    return KnownReport(kind, key, None, tuple(sorted(suspects)))


def widen_suspects(simulator: Simulator, identity: KnownReport, evidence: ReportEvidence) -> KnownReport:
    """Return `identity` with both sides as suspects, if its majority consists of releases of one client."""
    if not isinstance(evidence, Deviation | ValueDifference):
        return identity
    minority, majority = sorted((evidence.clients, evidence.other_clients), key=len)
    if count_clients(simulator, minority) < count_clients(simulator, majority):
        return identity
    return create_identity(identity.kind, identity.key, sorted({*minority, *majority}))


def create_report(identity: KnownReport, scenario: Scenario) -> Report:
    """Return the report of `identity` on `scenario`, without a message or recorded inputs."""
    return Report(
        identity.kind,
        identity.key,
        identity.client,
        message="",
        scenario=encode_scenario(scenario),
        simulator_version=SIMULATOR_VERSION,
        is_attributed=identity.kind in STALL_KINDS and bool(identity.client or identity.suspects),
        suspects=identity.suspects,
    )


def _create_deviation_key(suspects: Sequence[str], deviation: Deviation) -> str:
    return f"{' or '.join(suspects)}: {encode_behavior(deviation.behavior.clear_restart())}"


def identify_deviation(deviation: Deviation) -> KnownReport:
    """Return the identity of the report on `deviation`."""
    is_tied = len(deviation.clients) == len(deviation.other_clients)
    sides = deviation.clients, deviation.other_clients
    suspects = list_suspects(*sides) if is_tied else (get_minority_client(deviation),)
    if len(deviation.clients) > len(deviation.other_clients):
        # The behavior is the majority's, and says little about why the suspect omits it.
        return create_identity("deviation", f"{suspects[0]}: omitted output", suspects)
    return create_identity("deviation", _create_deviation_key(suspects, deviation), suspects)


def identify_difference(difference: ValueDifference) -> KnownReport:
    """Return the identity of the report on `difference`."""
    suspects = list_suspects(difference.clients, difference.other_clients)
    if not difference.has_equal_inputs:
        suspects = tuple(sorted({*difference.clients, *difference.other_clients}))
    # Either side can be the one that `behavior` describes.
    labels = sorted(filter(None, (difference.behavior.label, difference.behavior.expected_label)))
    return create_identity("value_difference", f"{' or '.join(suspects)}: {' / '.join(labels)}", suspects)


def identify_failure(failure: ClientFailure) -> KnownReport:
    """Return the identity of the report on `failure`."""
    first_line = failure.message.partition("\n")[0]
    return KnownReport("client_failure", f"{failure.client}: {first_line}", failure.client)


def identify_violation(violation: Violation) -> KnownReport:
    """Return the identity of the report on `violation`. An equivocation has a kind of its own."""
    suspects = sorted({violation.client, *violation.other_suspects})
    names = " or ".join(suspects)
    if violation.rule == EQUIVOCATION:
        return create_identity("equivocation", names, suspects)
    return create_identity("violation", f"{names}: {violation.rule} {violation.variant}".rstrip(), suspects)


def identify_stall(stall: Stall) -> KnownReport:
    """Return the identity of the report on `stall`."""
    kind: ReportKind = "lag" if stall.result.ending == "lag" else "stall"
    key = _STALL_KEYS[stall.reason].format(" or ".join(stall.suspects))
    return create_identity(kind, key, stall.suspects)


def list_stall_references(simulator: Simulator, scenario: Scenario, report: Report) -> list[Scenario]:
    """Return variants of `scenario`. If there are any, one finishes when it stalls as `report` says."""
    names = simulator.client_names
    if report.key.startswith((_STALL_KEYS["halt"].format(""), _STALL_KEYS["unrecovered"].format(""))):
        return []
    if report.key.startswith(_STALL_KEYS["data_loss"].format("")):
        return [keep_unsynced_writes(scenario)]
    uniform = [create_uniform_scenario(scenario, name) for name in names if name != report.client]
    if report.client is None:
        return uniform
    return [
        substitute_client(scenario, report.client, name) for name in names if name != report.client
    ] + uniform


def list_evident_reports(result: RunResult) -> Iterator[tuple[KnownReport, ReportEvidence]]:
    """Yield the identity and evidence of each report that needs no experiment."""
    for failure in (*result.failures, *result.shadow_failures):
        yield identify_failure(failure), failure
    # After a fork, a correct node that restarts can follow the other branch. The finding names the cause.
    fork_heights = [fork.height for fork in (*result.divergences, *result.over_budget_forks)]
    for finalization in result.contradictions:
        if all(finalization.height < height for height in fork_heights):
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
            retry
            for failure in failures
            if is_out_of_fuel(simulator, failure)
            for _, retry in generate_fuel_retries(simulator, scenario, result, failure)
        )
        return next((retry for retry in retries if retry.divergences), result)
    return result


def find_reported_deviation(scenario: Scenario, result: RunResult, report: Report) -> Deviation | None:
    """Return the deviation in `result` that has the key of `report`."""
    for deviation in list_confirmed_deviations(scenario, result, of_shadows=report.is_shadow_only):
        # A report names the node's client, or all suspects.
        if report.key in (
            _create_deviation_key([deviation.client], deviation),
            identify_deviation(deviation).key,
        ):
            return deviation
    return None


def find_report_evidence(scenario: Scenario, result: RunResult, report: Report) -> ReportEvidence | None:
    """Return what shows `report` in `result`. If the report `needs_shadows`, see `run_report_scenario`."""
    if report.kind == "deviation":
        return find_reported_deviation(scenario, result, report)
    if report.kind == "value_difference":
        deviations = (
            deviation
            for deviation in (*result.deviations, *result.shadow_deviations)
            if deviation.behavior.kind == "different_value"
            and set(list_suspects(deviation.clients, deviation.other_clients)) <= set(report.named_clients)
        )
        return result.divergences[0] if result.divergences else next(deviations, None)
    if report.kind == "self_disagreement":
        is_shown = result.divergences and len(set(scenario.clients)) == 1
        return SelfDisagreement(scenario.clients[0], scenario, result.divergences) if is_shown else None
    if report.kind in STALL_KINDS:
        if result.ending != report.kind or result.divergences:
            return None
        reasons = (reason for reason, key in _STALL_KEYS.items() if report.key.startswith(key.format("")))
        return Stall(next(reasons, "protocol"), report.named_clients, scenario, result)
    identity = "client_failure" if report.kind == "slow_step" else report.kind, report.key
    shown = [
        evidence for other, evidence in list_evident_reports(result) if (other.kind, other.key) == identity
    ]
    if identity[0] != "client_failure":
        return next(iter(shown), None)
    # Earlier releases left a panic message out of the key if many lines preceded it.
    failures = [
        failure
        for failure in (*result.failures, *result.shadow_failures)
        if failure in shown or f"{failure.client}: {failure.message}".startswith(f"{report.key}: ")
    ]

    def rank_failure(failure: ClientFailure) -> list[bool]:
        locators = list_failure_frames, get_backtrace
        return [failure in shown, *(locate(failure.message) == locate(report.message) for locate in locators)]

    return max(failures, key=rank_failure, default=None)


def is_report_shown(scenario: Scenario, result: RunResult, report: Report) -> bool:
    """Test whether `find_report_evidence` finds any."""
    return find_report_evidence(scenario, result, report) is not None


def is_report_reproduced(simulator: Simulator, scenario: Scenario, report: Report) -> bool:
    """Run `scenario`, and test whether it shows `report`."""
    return is_report_shown(scenario, run_report_scenario(simulator, scenario, report), report)
