"""The identity and evidence of each kind of report, and the test of whether a run shows one."""

from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

from forkhunt.model.behavior import Deviation, ValueDifference
from forkhunt.model.blame import BlameBasis
from forkhunt.model.failures import get_backtrace, get_failure_label, list_failure_frames
from forkhunt.model.finding import KnownReport, Report, ReportKind
from forkhunt.model.identity import encode_behavior
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.symptom import ReportSymptom, encode_symptom
from forkhunt.model.violation import EQUIVOCATION, Violation
from forkhunt.observers.deviations import ALL_NODES, run_with_shadows
from forkhunt.observers.leaders import observe_leaders
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.result import ClientFailure, RunResult, SelfDisagreement
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator
from forkhunt.triage.detection.deviation_checks import (
    get_minority_client,
    list_confirmed_deviations,
    list_suspects,
)
from forkhunt.triage.detection.failure_checks import generate_fuel_retries, is_out_of_fuel
from forkhunt.triage.detection.stalls import Stall, keep_unsynced_writes
from forkhunt.triage.substitution import create_uniform_scenario, substitute_client

STALL_KINDS: Final = ("stall", "lag")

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
    """Return the identity of a report that names the builds `suspects`."""
    if len(suspects) == 1:
        return KnownReport(kind, key, suspects[0])
    return KnownReport(kind, key, None, tuple(sorted(suspects)))


def _identify_symptom(kind: ReportKind, symptom: ReportSymptom) -> KnownReport:
    return create_identity(kind, encode_symptom(symptom), symptom.subjects)


def create_report(identity: KnownReport, scenario: Scenario, blame: BlameBasis | None = None) -> Report:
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
        blame=blame,
    )


def _describe_deviation(subjects: tuple[str, ...], deviation: Deviation) -> ReportSymptom:
    return ReportSymptom(subjects, encode_behavior(deviation.behavior.clear_restart()))


def identify_deviation(deviation: Deviation) -> KnownReport:
    """Return the identity of the report on `deviation`. It names the smaller side until blame is assigned."""
    is_tied = len(deviation.clients) == len(deviation.other_clients)
    sides = deviation.clients, deviation.other_clients
    subjects = list_suspects(*sides) if is_tied else (get_minority_client(deviation),)
    if len(deviation.clients) > len(deviation.other_clients):
        # The behavior is the majority's, and says little about why the subject omits it.
        return _identify_symptom("deviation", ReportSymptom(subjects, "omitted output"))
    return _identify_symptom("deviation", _describe_deviation(subjects, deviation))


def identify_difference(difference: ValueDifference) -> KnownReport:
    """Return the identity of the report on `difference`, as `identify_deviation` does."""
    subjects = list_suspects(difference.clients, difference.other_clients)
    if not difference.has_equal_inputs:
        subjects = tuple(sorted({*difference.clients, *difference.other_clients}))
    # Either side can be the one that `behavior` describes.
    labels = sorted(filter(None, (difference.behavior.label, difference.behavior.expected_label)))
    return _identify_symptom("value_difference", ReportSymptom(subjects, " / ".join(labels)))


def identify_failure(failure: ClientFailure) -> KnownReport:
    """Return the identity of the report on `failure`."""
    label = get_failure_label(failure.message)
    return _identify_symptom("client_failure", ReportSymptom((failure.client,), label))


def identify_violation(violation: Violation) -> KnownReport:
    """Return the identity of the report on `violation`. An equivocation has a kind of its own."""
    subjects = tuple(sorted({violation.client, *violation.other_suspects}))
    if violation.rule == EQUIVOCATION:
        return _identify_symptom("equivocation", ReportSymptom(subjects))
    label = f"{violation.rule} {violation.variant}".rstrip()
    return _identify_symptom("violation", ReportSymptom(subjects, label))


def identify_stall(stall: Stall) -> KnownReport:
    """Return the identity of the report on `stall`."""
    kind: ReportKind = "lag" if stall.result.ending == "lag" else "stall"
    return _identify_symptom(kind, ReportSymptom(stall.suspects, stall_reason=stall.reason))


def list_stall_references(simulator: Simulator, scenario: Scenario, report: Report) -> list[Scenario]:
    """Return variants of `scenario`. If there are any, one finishes when it stalls as `report` says."""
    names, reason = simulator.client_names, report.symptom.stall_reason
    if reason in ("halt", "unrecovered"):
        return []
    if reason == "data_loss":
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
        # The subject of a report is the node's client, or the smaller side.
        if report.symptom in (
            _describe_deviation((deviation.client,), deviation),
            identify_deviation(deviation).symptom,
        ):
            return deviation
    return None


def find_report_evidence(scenario: Scenario, result: RunResult, report: Report) -> ReportEvidence | None:
    """Return what shows `report` in `result`. If the report `needs_shadows`, see `run_report_scenario`."""
    if report.kind == "deviation":
        return find_reported_deviation(scenario, result, report)
    if report.kind == "value_difference":
        # Earlier releases also accepted a difference between any of the suspects.
        subjects = set(report.symptom.subjects if report.blame else report.named_clients)
        deviations = (
            deviation
            for deviation in (*result.deviations, *result.shadow_deviations)
            if deviation.behavior.kind == "different_value"
            and set(list_suspects(deviation.clients, deviation.other_clients)) <= subjects
        )
        return result.divergences[0] if result.divergences else next(deviations, None)
    if report.kind == "self_disagreement":
        is_shown = result.divergences and len(set(scenario.clients)) == 1
        return SelfDisagreement(scenario.clients[0], scenario, result.divergences) if is_shown else None
    if report.kind in STALL_KINDS:
        if result.ending != report.kind or result.divergences:
            return None
        reason, blame = report.symptom.stall_reason or "protocol", report.blame or "undecided"
        return Stall(reason, report.named_clients, scenario, result, blame)
    identity = "client_failure" if report.kind == "slow_step" else report.kind, report.key
    if identity[0] == "client_failure":
        identity = identity[0], encode_symptom(report.symptom)
    shown = [
        evidence for other, evidence in list_evident_reports(result) if (other.kind, other.key) == identity
    ]
    if identity[0] != "client_failure":
        return next(iter(shown), None)
    # Earlier releases left a panic message out of the key if many lines preceded it.
    failures = [
        failure
        for failure in (*result.failures, *result.shadow_failures)
        if failure in shown
        or (failure.client == report.client and failure.message.startswith(f"{report.symptom.label}: "))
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
