"""Turns what a run shows besides divergences into reports, and finds the build that each one names."""

from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

from forkhunt.model.behavior import Deviation
from forkhunt.model.finding import KnownReport, Report, ReportKind
from forkhunt.model.identity import encode_behavior
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.observers.deviations import ALL_NODES, run_with_shadows
from forkhunt.observers.leaders import observe_leaders
from forkhunt.simulator.oracle import Finalization
from forkhunt.simulator.result import ClientFailure, Equivocation, RunResult
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator
from forkhunt.triage import tuning
from forkhunt.triage.deviation_checks import confirm_deviation, get_minority_client, list_confirmed_deviations
from forkhunt.triage.failure_checks import is_failure_confirmed
from forkhunt.triage.reproduction import attach_report_inputs
from forkhunt.triage.stalls import attribute_stall, is_stalled, list_slowest_clients
from forkhunt.triage.substitution import has_exact_shadows, substitute_client

_STALL_KINDS: Final = ("stall", "lag")
# The key of every stall or lag that is not specific to one build.
_PROTOCOL_KEY: Final = "protocol"


class StallEvidence(NamedTuple):
    """The slowest nodes run `clients`, and finalized `height` of `target_height`."""

    clients: list[str]
    height: int
    target_height: int
    is_after_fork: bool


Evidence = ClientFailure | Equivocation | Finalization | StallEvidence | Deviation


class ObservedReport(NamedTuple):
    """A report whose `message` is empty. A `Finalization` is one that contradicts its node's earlier one."""

    report: Report
    evidence: Evidence


def _get_deviation_identity(client: str, deviation: Deviation) -> KnownReport:
    return KnownReport(
        "deviation", f"{client}: {encode_behavior(deviation.behavior.clear_restart())}", client
    )


def _list_evident_reports(result: RunResult) -> Iterator[tuple[KnownReport, Evidence]]:
    """Yield the identity and evidence of each report that needs no experiment."""
    for failure in result.failures:
        first_line = failure.message.partition("\n")[0]
        yield KnownReport("client_failure", f"{failure.client}: {first_line}", failure.client), failure
    # After a fork, a correct node that restarts can follow the other branch. The finding names the cause.
    fork_heights = [fork.height for fork in (*result.divergences, *result.over_budget_forks)]
    unexplained = [each for each in result.contradictions if all(each.height < h for h in fork_heights)]
    for finalization in unexplained[:1]:
        yield KnownReport("self_contradiction", finalization.client, finalization.client), finalization
    for equivocation in result.equivocations:
        yield KnownReport("equivocation", equivocation.client, equivocation.client), equivocation


def run_report_scenario(simulator: Simulator, scenario: Scenario, report: Report) -> RunResult:
    """Run `scenario`, with shadows if `report` is a deviation."""
    nodes = ALL_NODES if report.kind == "deviation" else ()
    return run_with_shadows(simulator, scenario, nodes, observers=[observe_leaders])


def find_reported_deviation(scenario: Scenario, result: RunResult, report: Report) -> Deviation | None:
    """Return the deviation in `result` that has the key of `report`."""
    deviations = list_confirmed_deviations(scenario, result)
    return next(
        (each for each in deviations if _get_deviation_identity(each.client, each).key == report.key), None
    )


def is_report_shown(scenario: Scenario, result: RunResult, report: Report) -> bool:
    """Test whether `result` shows `report`. For a deviation, the run must have had shadows."""
    if report.kind == "deviation":
        return find_reported_deviation(scenario, result, report) is not None
    if report.kind in _STALL_KINDS:
        return result.ending == report.kind and not result.divergences
    return any(
        (each.kind, each.key) == (report.kind, report.key) for each, _ in _list_evident_reports(result)
    )


def is_report_reproduced(simulator: Simulator, scenario: Scenario, report: Report) -> bool:
    """Run `scenario`, and test whether it shows `report`."""
    return is_report_shown(scenario, run_report_scenario(simulator, scenario, report), report)


class ReportCollector:
    """Keeps one report of each kind and key, other than the `known_reports`."""

    def __init__(self, simulator: Simulator, known_reports: Iterable[KnownReport] = ()) -> None:
        self.simulator = simulator
        self._seen = set(known_reports)
        self._attempt_counts: Counter[KnownReport] = Counter()
        self.reports: list[ObservedReport] = []

    def add_run(self, scenario: Scenario, result: RunResult) -> None:
        """Collect the reports of one run. Its deviations come from a run with shadows, if any."""
        # Many nodes of a client fail alike, so each identity is tested once.
        tested = set(self._seen)
        for identity, evidence in _list_evident_reports(result):
            if identity in tested:
                continue
            tested.add(identity)
            if not isinstance(evidence, ClientFailure) or is_failure_confirmed(
                self.simulator, scenario, evidence
            ):
                self._add_report(identity, scenario, evidence)
        if is_stalled(result):
            self._attribute_stall(scenario, result)
        if not result.divergences and not result.failures and has_exact_shadows(self.simulator):
            self._add_deviations(scenario, result)

    def add_stall(self, scenario: Scenario, result: RunResult, client: str | None) -> None:
        """Report the stall or lag in `result`, as specific to `client` unless that is None."""
        kind: ReportKind = "lag" if result.ending == "lag" else "stall"
        identity = KnownReport(kind, f"specific to {client}" if client else _PROTOCOL_KEY, client)
        clients, height = (
            list_slowest_clients(scenario, result),
            min(result.finalized_heights.values(), default=0),
        )
        self._add_report(
            identity,
            scenario,
            StallEvidence(clients, height, scenario.heights, bool(result.over_budget_forks)),
        )

    def _add_report(self, identity: KnownReport, scenario: Scenario, evidence: Evidence) -> None:
        if identity not in self._seen:
            self._seen.add(identity)
            kind, key, client = identity.kind, identity.key, identity.client
            is_attributed = kind in _STALL_KINDS and client is not None
            report = Report(
                kind, key, client, "", encode_scenario(scenario), SIMULATOR_VERSION, is_attributed
            )
            self.reports.append(ObservedReport(attach_report_inputs(self.simulator, report), evidence))

    def _attribute_stall(self, scenario: Scenario, result: RunResult) -> None:
        simulator = self.simulator
        stalling = {each.client for each in self._seen if each.kind in _STALL_KINDS and each.client}
        others = [name for name in simulator.client_names if name not in stalling]
        if not others:
            return
        if stalling:
            # A build that is known to stall must not hide the stall of another.
            for name in sorted(stalling):
                scenario = substitute_client(scenario, name, others[0])
            if not is_stalled(result := simulator.run(scenario)):
                return
        self.add_stall(scenario, result, attribute_stall(simulator, scenario, result))

    def _add_deviations(self, scenario: Scenario, result: RunResult) -> None:
        # A node's later deviations are mostly effects of its first.
        first_deviations = {each.node: each for each in reversed(result.deviations) if each.is_consensus}
        for deviation in first_deviations.values():
            client = get_minority_client(deviation)
            identity = _get_deviation_identity(client, deviation)
            if identity in self._seen or self._attempt_counts[identity] == tuning.MAX_CONFIRMATION_ATTEMPTS:
                continue
            self._attempt_counts[identity] += 1
            if confirmed := confirm_deviation(self.simulator, scenario, deviation, client):
                self._add_report(_get_deviation_identity(client, confirmed.deviation), *confirmed)


def collect_reports(simulator: Simulator, scenario: Scenario, result: RunResult) -> list[ObservedReport]:
    """Return the reports of one run without shadows, the blocking ones first."""
    collector = ReportCollector(simulator)
    collector.add_run(scenario, add_deviations(simulator, scenario, result))
    if result.over_budget_forks and result.ending in _STALL_KINDS:
        # A campaign only counts such runs, but `explain` needs a bundle.
        collector.add_stall(scenario, result, None)
    return sorted(collector.reports, key=lambda observed: not observed.report.is_blocking)


def add_deviations(simulator: Simulator, scenario: Scenario, result: RunResult) -> RunResult:
    """Return `result` with the deviations of a second run with shadows, unless it could report none."""
    if result.divergences or result.failures or not has_exact_shadows(simulator):
        return result
    return result._replace(deviations=run_with_shadows(simulator, scenario).deviations)
