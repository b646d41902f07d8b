"""Turns what a run shows besides divergences into reports, and finds the build that each one names."""

from collections.abc import Iterable, Iterator
from typing import Final

from msgspec import structs

from forkhunt.model.finding import KnownReport, Report, ReportKind
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.simulator.deviations import RESTART_SUFFIX, Deviation
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator
from forkhunt.triage.deviation_checks import confirm_deviation, get_lone_client, list_confirmed_deviations
from forkhunt.triage.reproduction import attach_report_inputs
from forkhunt.triage.stalls import attribute_stall, is_stalled, list_slowest_clients
from forkhunt.triage.substitution import has_exact_shadows, substitute_client

_STALL_KINDS: Final = ("stall", "lag")
# The key of every stall or lag that is not specific to one build.
_PROTOCOL_KEY: Final = "protocol"
# A work unit tests each kind of deviation this often, since most that fail once fail for the same reason.
_MAX_CONFIRMATION_ATTEMPTS: Final = 3


def _create_report(
    kind: ReportKind, key: str, client: str | None, message: str, scenario: Scenario
) -> Report:
    return Report(kind, key, client, message, encode_scenario(scenario), SIMULATOR_VERSION)


def _get_deviation_key(client: str, deviation: Deviation) -> str:
    return f"{client}: {deviation.behavior.removesuffix(RESTART_SUFFIX)}"


def _list_evident_reports(result: RunResult) -> Iterator[tuple[KnownReport, str]]:
    """Yield the identity and message of each report that needs no experiment."""
    for failure in result.failures:
        first_line = failure.message.partition("\n")[0]
        identity = KnownReport("client_failure", f"{failure.client}: {first_line}", failure.client)
        yield (
            identity,
            f"{failure.client} failed on node {failure.node} at {failure.time_ms} ms: {failure.message}",
        )
    for found in result.contradictions[:1]:
        message = f"{found.client} finalized two values at height {found.height} on node {found.node}"
        yield KnownReport("self_contradiction", found.client, found.client), message


def is_report_shown(scenario: Scenario, result: RunResult, report: Report) -> bool:
    """Test whether `result` shows `report`. For a deviation, the run must have had shadows."""
    if report.kind == "deviation":
        deviations = list_confirmed_deviations(scenario, result)
        return any(_get_deviation_key(found.client, found) == report.key for found in deviations)
    if report.kind in _STALL_KINDS:
        return result.ending == report.kind and not result.divergences
    return any(
        (found.kind, found.key) == (report.kind, report.key) for found, _ in _list_evident_reports(result)
    )


def is_report_reproduced(simulator: Simulator, scenario: Scenario, report: Report) -> bool:
    """Run `scenario`, and test whether it shows `report`."""
    return is_report_shown(scenario, simulator.run(scenario, has_shadows=report.kind == "deviation"), report)


class ReportCollector:
    """Keeps one report of each kind and key, other than the `known` ones."""

    def __init__(self, simulator: Simulator, known: Iterable[KnownReport] = ()) -> None:
        self._simulator = simulator
        self._seen = set(known)
        self._attempt_counts: dict[str, int] = {}
        self.reports: list[Report] = []

    def add_run(self, scenario: Scenario, result: RunResult) -> None:
        """Collect the reports of one run. Its deviations come from a run with shadows, if any."""
        for identity, message in _list_evident_reports(result):
            if identity not in self._seen:
                self._add_report(
                    _create_report(identity.kind, identity.key, identity.client, message, scenario)
                )
        if is_stalled(result):
            self._add_stall(scenario, result)
        if not result.divergences and not result.failures and has_exact_shadows(self._simulator):
            self._add_deviations(scenario, result)

    def _add_report(self, report: Report) -> None:
        identity = KnownReport(report.kind, report.key, report.client)
        if identity not in self._seen:
            self._seen.add(identity)
            self.reports.append(attach_report_inputs(self._simulator, report))

    def _add_stall(self, scenario: Scenario, result: RunResult) -> None:
        simulator = self._simulator
        stalling = {found.client for found in self._seen if found.kind in _STALL_KINDS and found.client}
        others = [name for name in simulator.client_names if name not in stalling]
        if not others:
            return
        if stalling:
            # A build that is known to stall must not hide the stall of another.
            for name in sorted(stalling):
                scenario = substitute_client(scenario, name, others[0])
            if not is_stalled(result := simulator.run(scenario)):
                return
        client = attribute_stall(simulator, scenario, result)
        kind: ReportKind = "lag" if result.ending == "lag" else "stall"
        message = (
            f"nodes of {', '.join(list_slowest_clients(scenario, result)) or 'no client'} stopped at height "
            f"{min(result.finalized_heights.values(), default=0)} of {scenario.heights}"
        )
        if client is None:
            self._add_report(_create_report(kind, _PROTOCOL_KEY, None, message, scenario))
        else:
            message = f"the run finishes only without {client}: {message}"
            report = _create_report(kind, f"specific to {client}", client, message, scenario)
            self._add_report(structs.replace(report, is_attributed=True))

    def _add_deviations(self, scenario: Scenario, result: RunResult) -> None:
        # A node's later deviations are mostly effects of its first.
        first_deviations = {found.node: found for found in reversed(result.deviations) if found.is_consensus}
        for deviation in first_deviations.values():
            if (client := get_lone_client(deviation)) is None:
                continue
            key = _get_deviation_key(client, deviation)
            attempt_count = self._attempt_counts.get(key, 0)
            if (
                KnownReport("deviation", key, client) in self._seen
                or attempt_count == _MAX_CONFIRMATION_ATTEMPTS
            ):
                continue
            self._attempt_counts[key] = attempt_count + 1
            if confirmed := confirm_deviation(self._simulator, scenario, deviation, client):
                variant, found = confirmed
                message = (
                    f"{client} {found.behavior} at height {found.height}; "
                    f"on the same inputs, {' and '.join(found.other_clients)} would not"
                )
                key = _get_deviation_key(client, found)
                self._add_report(_create_report("deviation", key, client, message, variant))


def collect_reports(simulator: Simulator, scenario: Scenario, result: RunResult) -> list[Report]:
    """Return the reports of one run without shadows, the blocking ones first."""
    collector = ReportCollector(simulator)
    collector.add_run(scenario, add_deviations(simulator, scenario, result))
    return sorted(collector.reports, key=lambda report: not report.is_blocking)


def add_deviations(simulator: Simulator, scenario: Scenario, result: RunResult) -> RunResult:
    """Return `result` with the deviations of a second run with shadows, unless it could report none."""
    if result.divergences or result.failures or not has_exact_shadows(simulator):
        return result
    return result._replace(deviations=simulator.run(scenario, has_shadows=True).deviations)
