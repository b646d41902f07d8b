"""The experiments that confirm a report and decide its blame. `sink.py` says when each one runs."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from msgspec import structs

from forkhunt.model.behavior import Deviation
from forkhunt.model.failures import get_backtrace, list_failure_frames
from forkhunt.model.finding import KnownReport
from forkhunt.model.scenario import Scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.simulator.publication import PublishedRun
from forkhunt.simulator.result import ClientFailure, RunResult, SelfDisagreement
from forkhunt.simulator.run import OVERSIZED_FILES_MESSAGE, get_faulty_nodes
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection import reports
from forkhunt.triage.detection.blame import assign_blame
from forkhunt.triage.detection.deviation_checks import (
    confirm_deviation,
    has_equal_inputs,
    move_crashes_between_steps,
)
from forkhunt.triage.detection.failure_checks import (
    find_blocking_failure,
    is_deep_run,
    is_out_of_fuel,
    needs_byzantine_quorum,
)
from forkhunt.triage.detection.reports import ReportEvidence
from forkhunt.triage.detection.self_disagreement import list_described_requests
from forkhunt.triage.detection.stall_checks import examine_stall
from forkhunt.triage.detection.stalls import Stall
from forkhunt.triage.detection.variants import ReportFilter
from forkhunt.triage.substitution import has_exact_shadows, replace_client


class ReportChecker:
    """Adds what it confirms to `report_filter`. Later builds must rerun `kept_scenarios`."""

    def __init__(self, simulator: Simulator, report_filter: ReportFilter) -> None:
        self._simulator, self.report_filter = simulator, report_filter
        self.kept_scenarios: list[Scenario] = []

    def get_simulator(self, observation: PublishedRun) -> Simulator:
        """Return a simulator with the ordinary runtimes, and any recorded inputs of `observation`."""
        return self._simulator.copy_with_protocol(observation.protocol)

    def replay_uninstrumented(self, run: PublishedRun) -> tuple[Simulator, RunResult]:
        """Return what a replay of `run` gives. Probes and shadows change the fuel and memory that it has."""
        simulator = self.get_simulator(run)
        return simulator, run.result if self.is_replayable(run) else simulator.run(run.scenario)

    def is_replayable(self, run: PublishedRun) -> bool:
        """Test whether `run` was complete, and had no probes, traced breakpoints or shadows."""
        is_plain = run.runtimes == self._simulator.runtimes and not (run.has_shadows or run.result.code_steps)
        return is_plain and run.result.ending != "stopped"

    def get_detail(self, evidence: ReportEvidence) -> tuple[str, ...]:
        """Return what tells apart two pieces of `evidence` with one identity. Fuel runs out anywhere."""
        if isinstance(evidence, ClientFailure) and not is_out_of_fuel(self._simulator, evidence):
            return get_backtrace(evidence.message) or list_failure_frames(evidence.message)
        return ()

    def _find_evidence(
        self, result: RunResult, identity: KnownReport, seen: ReportEvidence
    ) -> ReportEvidence | None:
        """Return the first evidence of `identity` in `result`, if possible with the detail of `seen`."""
        matches = (item for other, item in reports.list_evident_reports(result) if other == identity)
        return min(matches, key=lambda item: self.get_detail(item) != self.get_detail(seen), default=None)

    def check_evident_report(
        self, seen: ReportEvidence, run: PublishedRun, identity: KnownReport, *, is_submitted: bool
    ) -> None:
        """Report `seen` if a replay of `run` shows it. A scenario that `is_submitted` must never fail."""
        simulator, scenario, is_valid = self.get_simulator(run), run.scenario, run.has_shadows
        if isinstance(seen, ClientFailure) and seen in run.result.shadow_failures:
            # A faulty node can receive messages that were forged with its own key.
            is_honest = seen.node not in get_faulty_nodes(scenario)
            is_valid = is_honest and has_exact_shadows(simulator)
            scenario = replace_client(scenario, (seen.node,), seen.client)
            result = simulator.run(scenario)
        else:
            _, result = self.replay_uninstrumented(run)
        evidence = self._find_evidence(result, identity, seen)
        if not evidence or scenario != run.scenario:
            self.kept_scenarios.append(run.scenario)
        if isinstance(evidence, ClientFailure):
            if not is_submitted and needs_byzantine_quorum(simulator, scenario, evidence):
                return
            # A retry of an endless loop takes seconds.
            if is_out_of_fuel(simulator, evidence) and self.report_filter.absorb_occurrence(
                simulator, reports.create_report(identity, scenario), scenario, evidence.message
            ):
                return
            failure = find_blocking_failure(simulator, scenario, result, evidence)
            identity = identity if failure else structs.replace(identity, kind="slow_step")
            evidence = failure or evidence
        if evidence:
            self.add_report(simulator, identity, scenario, evidence)
        elif is_valid:
            self._report_with_shadows(run, identity, seen)

    def _report_with_shadows(self, run: PublishedRun, identity: KnownReport, seen: ReportEvidence) -> None:
        """With shadows, a build gets one input in each step, or another build's timeouts. Both are legal."""
        simulator, scenario = self.get_simulator(run), run.scenario
        if (
            isinstance(seen, ClientFailure)
            and seen in run.result.shadow_failures
            and not has_equal_inputs(run.result, seen)
        ):
            scenario = move_crashes_between_steps(simulator, scenario, seen.node)
        result = run_with_shadows(simulator, scenario)
        failures = tuple(item for item in result.shadow_failures if has_equal_inputs(result, item))
        result = result._replace(shadow_failures=failures)
        evidence = self._find_evidence(result, identity, seen)
        if isinstance(evidence, ClientFailure):
            if evidence.message == OVERSIZED_FILES_MESSAGE:
                return
            if is_out_of_fuel(simulator, evidence) and is_deep_run(scenario, result):
                identity = structs.replace(identity, kind="slow_step")
        if evidence:
            self.add_report(simulator, identity, scenario, evidence, is_shadow_only=True)

    def check_deviations(
        self, deviations: Iterable[Deviation], run: PublishedRun, identity: KnownReport
    ) -> None:
        """Report the first of `deviations`, which are of `run`, that is shown on equal inputs."""
        simulator = self.get_simulator(run)
        for deviation in deviations:
            if confirmed := confirm_deviation(simulator, run.scenario, deviation):
                self.add_report(simulator, reports.identify_deviation(confirmed.deviation), *confirmed)
                return
            if has_equal_inputs(run.result, deviation):
                # On a node, a build proposes other blocks and draws other timeouts, and so gets other inputs.
                if not self._check_halt(simulator, run.scenario, deviation):
                    self.add_report(simulator, identity, run.scenario, deviation, is_shadow_only=True)
                return

    def _check_halt(self, simulator: Simulator, scenario: Scenario, deviation: Deviation) -> bool:
        """Test whether the build that omits the output of `deviation` has halted, and report that instead."""
        if len(deviation.clients) < len(deviation.other_clients):
            return False
        variant = replace_client(scenario, (deviation.node,), client := deviation.other_clients[0])
        result = simulator.run(variant)
        if result.finalized_heights.get(deviation.node, variant.heights) >= variant.heights:
            return False
        self.check_stall(simulator, variant, result)
        stalls = (
            known for known in self.report_filter.list_identities() if known.kind in reports.STALL_KINDS
        )
        return any(client in (known.client, *known.suspects) for known in stalls)

    def check_stall(self, simulator: Simulator, scenario: Scenario, result: RunResult) -> None:
        """Report the stall in `result`, once for each build that is shown to cause it."""
        with self._keep_if_untested(scenario):
            stall = examine_stall(simulator, scenario, result, self.report_filter)
        while stall:
            is_new = reports.identify_stall(stall) not in self.report_filter.list_identities()
            self.add_stall(simulator, stall)
            if not (is_new and stall.reason == "specific" and len(stall.suspects) == 1):
                return
            # Without the build that is newly named, another one can still stall.
            stall = examine_stall(simulator, scenario, result, self.report_filter)
            stall = stall if stall and stall.suspects else None

    def add_stall(self, simulator: Simulator, stall: Stall) -> None:
        """Report `stall`."""
        self.add_report(simulator, reports.identify_stall(stall), stall.scenario, stall)

    def add_report(
        self,
        simulator: Simulator,
        identity: KnownReport,
        scenario: Scenario,
        evidence: ReportEvidence,
        *,
        is_shadow_only: bool = False,
    ) -> None:
        """Store or count a confirmed report, with the builds that its evidence names."""
        known, basis = self.report_filter.find_identity(identity), None
        # The experiments of blame would be wasted on an occurrence that is only counted.
        if known and self.report_filter.is_only_counted(known):
            identity = known
        elif not isinstance(evidence, Stall) or evidence.suspects:
            basis, clients = assign_blame(simulator, scenario, evidence)
            identity = reports.create_identity(identity.kind, identity.key, clients)
        report = reports.create_report(identity, scenario, basis)
        requests = (
            list_described_requests(simulator, evidence) if isinstance(evidence, SelfDisagreement) else ()
        )
        report = structs.replace(report, is_shadow_only=is_shadow_only, requests=requests)
        with self._keep_if_untested(scenario):
            self.report_filter.add_report(simulator, report, scenario, evidence)

    @contextmanager
    def _keep_if_untested(self, scenario: Scenario) -> Iterator[None]:
        """Keep `scenario` if the block only counts it. The count binds these builds, but not later ones."""
        untested_count = self.report_filter.untested_counts.total()
        yield
        if self.report_filter.untested_counts.total() > untested_count:
            self.kept_scenarios.append(scenario)
