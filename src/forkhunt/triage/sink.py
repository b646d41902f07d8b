"""The one place that decides what the runs of a task mean for the verdict (journal/observation-sink.md).

The simulator publishes every run, so the sink also sees those of experiments. It keeps one observation of
each identity, and follows them up between runs. Those checks publish their own runs in turn.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial

from msgspec import structs

from forkhunt.model.behavior import Behavior, Deviation, ValueDifference
from forkhunt.model.finding import Cause, KnownReport
from forkhunt.model.scenario import Scenario
from forkhunt.observers.deviations import get_first_deviations, run_with_shadows
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm.probes import ProbedRuntime
from forkhunt.runtimes.work_clock import is_work_excluded
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.publication import Observation, PublishedRun, PublishedSession, listen_to_runs
from forkhunt.simulator.result import ClientFailure, Hit, RunResult
from forkhunt.simulator.run import get_crashing_nodes
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import reports, tuning
from forkhunt.triage.deviation_checks import confirm_deviation
from forkhunt.triage.failure_checks import is_failure_blocking
from forkhunt.triage.reports import ObservedReport, ReportEvidence
from forkhunt.triage.reproduction import attach_report_inputs
from forkhunt.triage.self_disagreement import find_self_disagreement
from forkhunt.triage.stall_checks import examine_stall
from forkhunt.triage.stalls import Stall
from forkhunt.triage.substitution import has_exact_shadows, replace_client
from forkhunt.triage.variants import ReportFilter, VariantPolicy

# The plug-in's labels for how the values differ, and the clients of the smallest side.
_Symptom = tuple[frozenset[str], tuple[str, ...]]


def _list_labels(behavior: Behavior) -> frozenset[str]:
    return frozenset((behavior.label, behavior.expected_label))


def _convert_deviation(deviation: Deviation) -> ValueDifference:
    sides = deviation.clients, deviation.other_clients
    return ValueDifference(deviation.node, deviation.height, *sides, deviation.behavior)


class ObservationSink:
    """Collects `reports`, one of each identity other than the `known_reports`, and unclaimed divergences."""

    def __init__(
        self,
        simulator: Simulator,
        known_reports: Iterable[KnownReport] = (),
        known_causes: Sequence[Cause] = (),
        variant_policy: VariantPolicy = "none",
    ) -> None:
        self._simulator = simulator.origin
        self.reports: list[ObservedReport] = []
        # The trace digests of runs that an earlier task has observed, and this one only repeats.
        self.repeated_digests: set[str] = set()
        self._known_causes = known_causes
        # Variants limit waivers, and no waiver helps builds that have a finding.
        self._filter = ReportFilter(known_reports, "none" if known_causes else variant_policy)
        self._checks: dict[KnownReport, Callable[[], None]] = {}
        self._attempt_counts: Counter[KnownReport] = Counter()
        self._differences: dict[KnownReport, tuple[PublishedRun, ValueDifference]] = {}
        self._session: PublishedSession | None = None
        self._divergences: dict[_Symptom, tuple[PublishedRun, Divergence]] = {}
        self._claimed_symptoms: set[_Symptom] = set()

    def add_observation(self, observation: Observation) -> None:
        """The listener of a task. It only takes notes, whose number is bounded by that of the identities."""
        # Only the first task of a process fills a cache, so such runs count only if the verdict needs them.
        if is_work_excluded() and self._has_hit():
            return
        result = observation.result
        if isinstance(observation, PublishedSession):
            has_difference = result.divergences or any(
                deviation.is_execution for deviation in result.deviations
            )
            if has_difference and not self._session and self._are_task_builds(observation.runtimes):
                self._session = observation
            return
        evident_reports = list(reports.list_evident_reports(result))
        if (
            not (evident_reports or result.divergences or result.deviations or result.shadow_deviations)
            or result.trace_digest in self.repeated_digests
            or not self._are_task_builds(observation.runtimes)
        ):
            return
        for identity, _ in evident_reports:
            self._schedule_check(identity, observation, self._check_evident_report)
        for divergence in result.divergences:
            self._note_divergence(observation, divergence)
        if not result.divergences:
            self._note_deviations(observation)

    def claim_divergence(self, divergence: Divergence) -> None:
        """Record that the task's result has `divergence` as a hit, which stands for those like it."""
        symptom = self._classify_divergence(divergence)
        self._claimed_symptoms.add(symptom)
        self._divergences.pop(symptom, None)

    def run_checks(self) -> None:
        """Follow up the observations so far, and those of the checks themselves, once for each identity."""
        checked = set()
        while self._checks:
            check = self._checks.pop(identity := next(iter(self._checks)))
            if identity not in checked:
                checked.add(identity)
                check()

    def start_submitted_scenario(self) -> None:
        """Report what the next runs show even if earlier ones had the same symptom."""
        self.run_checks()
        if not self._known_causes:
            self._filter.allow_repetitions()
        self._attempt_counts.clear()

    def check_stall(self, simulator: Simulator, scenario: Scenario, result: RunResult) -> None:
        """Attribute a stall in `result`. Only the caller knows that the nodes had a chance to finish."""
        if stall := examine_stall(simulator, scenario, result, self._filter):
            self.add_stall(simulator, stall)

    def add_stall(self, simulator: Simulator, stall: Stall) -> None:
        """Report `stall`."""
        self._add_report(simulator, reports.identify_stall(stall), stall.scenario, stall)

    def check_self_disagreement(self, simulator: Simulator, hit: Hit) -> bool:
        """Test whether a build of `hit` diverges alone and without faults. A report then replaces `hit`."""
        is_suspected = any(known.kind == "self_disagreement" for known in self._filter.list_identities())
        if (evidence := find_self_disagreement(simulator, hit, is_suspected=is_suspected)) is None:
            return False
        for divergence in evidence.divergences:
            self.claim_divergence(divergence)
        identity = KnownReport("self_disagreement", evidence.client, evidence.client)
        self._add_report(simulator, identity, evidence.scenario, evidence)
        return True

    def take_new_hits(self) -> Iterator[tuple[Simulator, Hit]]:
        """Yield and claim each divergence whose labels no claimed one has, as a run that a replay repeats."""
        self._check_session()
        while True:
            self.run_checks()
            claimed_labels = {labels for labels, _ in self._claimed_symptoms}
            symptom = next((item for item in self._divergences if item[0] not in claimed_labels), None)
            if symptom is None:
                return
            run, divergence = self._divergences[symptom]
            simulator, result = self._repeat_plainly(run)
            self.run_checks()
            if result.divergences:
                self.claim_divergence(divergence)
                repeated = divergence if divergence in result.divergences else result.divergences[0]
                self.claim_divergence(repeated)
                yield simulator, Hit(run.scenario, result, repeated)
            else:
                # In a replay, a node runs out of fuel first.
                self._report_difference(run, self._convert_divergence(divergence))
                del self._divergences[symptom]

    def finish(self) -> list[Scenario]:
        """Report the differences that no hit shows. Return scenarios of the divergences that nobody took."""
        self.run_checks()
        shown = {*self._claimed_symptoms, *self._divergences}
        shown.update((_list_labels(cause.behavior), cause.clients) for cause in self._known_causes)
        for run, difference in list(self._differences.values()):
            sides = set(difference.clients), set(difference.other_clients)
            labels = _list_labels(difference.behavior)
            if not any(other == labels and set(clients) in sides for other, clients in shown):
                self._report_difference(run, difference)
        return [run.scenario for run, _ in self._divergences.values()]

    def _has_hit(self) -> bool:
        return bool(self._known_causes or self._claimed_symptoms)

    def _are_task_builds(self, runtimes: Mapping[str, Runtime]) -> bool:
        """Return False only on proof that a runtime is of another build, or has a switch set."""
        for name, runtime in runtimes.items():
            if (original := self._simulator.runtimes.get(name)) is None:
                return False
            build, original_build = getattr(runtime, "build", None), getattr(original, "build", None)
            if build and original_build and build.digest != original_build.digest:
                return False
            if isinstance(runtime, ProbedRuntime) and runtime.switch_bytes.any():
                return False
        return True

    def _get_simulator(self, observation: PublishedRun) -> Simulator:
        """Return a simulator with the ordinary runtimes, and any recorded inputs of `observation`."""
        return self._simulator.copy_with_protocol(observation.protocol)

    def _repeat_plainly(self, run: PublishedRun) -> tuple[Simulator, RunResult]:
        """Return what a replay of `run` gives. Probes and shadows change the fuel and memory that it has."""
        simulator = self._get_simulator(run)
        is_plain = run.runtimes == simulator.runtimes and not run.has_shadows
        is_complete = run.result.ending != "stopped"
        return simulator, run.result if is_plain and is_complete else simulator.run(run.scenario)

    def _classify_divergence(self, divergence: Divergence) -> _Symptom:
        symptom = list_symptoms(self._simulator.protocol, divergence)[0]
        return _list_labels(symptom.difference), symptom.side.clients

    def _schedule_check(
        self, identity: KnownReport, run: PublishedRun, check: Callable[[PublishedRun, KnownReport], None]
    ) -> None:
        def run_check() -> None:
            if self._filter.needs_check(identity, run.scenario):
                with self._filter.charge_check(identity):
                    check(run, identity)

        if self._attempt_counts[identity] < tuning.MAX_CONFIRMATION_ATTEMPTS:
            self._checks[identity] = run_check

    def _note_divergence(self, run: PublishedRun, divergence: Divergence) -> None:
        symptom = self._classify_divergence(divergence)
        if symptom not in self._claimed_symptoms:
            shortest, _ = self._divergences.setdefault(symptom, (run, divergence))
            if run.result.event_count < shortest.result.event_count:
                self._divergences[symptom] = run, divergence

    def _note_deviations(self, run: PublishedRun) -> None:
        for deviation in run.result.deviations:
            if deviation.is_execution:
                self._note_difference(run, _convert_deviation(deviation))
        if not has_exact_shadows(self._simulator):
            return
        decisions = [item for item in run.result.shadow_deviations if item.behavior.is_other_decision]
        for deviation in decisions:
            # A shadow that recovers another state casts other votes, and counts them.
            if deviation.node not in get_crashing_nodes(run.scenario):
                self._note_difference(run, _convert_deviation(deviation))
        first_deviations = get_first_deviations(item for item in run.result.deviations if item.is_consensus)
        for deviation in run.result.shadow_deviations:
            if deviation not in decisions:
                first_deviations.setdefault(deviation.node, deviation)
        for deviation in first_deviations.values():
            identity = reports.widen_suspects(
                self._simulator, reports.identify_deviation(deviation), deviation
            )
            self._schedule_check(identity, run, partial(self._check_deviation, deviation))

    def _note_difference(self, run: PublishedRun, difference: ValueDifference) -> None:
        identity = reports.identify_difference(difference)
        # A stored report does not end the attempts: it can be waived, and a finding cannot.
        if self._attempt_counts[identity] < tuning.MAX_CONFIRMATION_ATTEMPTS:
            self._checks[identity] = partial(self._lift_difference, run, identity, difference)

    def _check_evident_report(self, run: PublishedRun, identity: KnownReport) -> None:
        simulator, result = self._repeat_plainly(run)
        evident_reports = reports.list_evident_reports(result)
        if (evidence := next((item for other, item in evident_reports if other == identity), None)) is None:
            return
        if isinstance(evidence, ClientFailure) and not is_failure_blocking(
            simulator, run.scenario, result, evidence
        ):
            identity = structs.replace(identity, kind="slow_step")
        self._add_report(simulator, identity, run.scenario, evidence)

    def _check_deviation(self, deviation: Deviation, run: PublishedRun, identity: KnownReport) -> None:
        self._attempt_counts[identity] += 1
        simulator = self._get_simulator(run)
        if confirmed := confirm_deviation(simulator, run.scenario, deviation):
            self._add_report(simulator, reports.identify_deviation(confirmed.deviation), *confirmed)

    def _check_session(self) -> None:
        """The script stages export only some sessions. Do so if the task would otherwise have no hit."""
        session, self._session = self._session, None
        if session is None or self._has_hit() or self._divergences:
            return
        run = PublishedRun(session.protocol, session.runtimes, session.export_scenario(), session.result)
        for divergence in run.result.divergences[:1]:
            self._note_difference(run, self._convert_divergence(divergence))
        for deviation in run.result.deviations:
            if deviation.is_execution:
                self._note_difference(run, _convert_deviation(deviation))

    def _lift_difference(self, run: PublishedRun, identity: KnownReport, difference: ValueDifference) -> None:
        """Put a build of each side on the node, so that the oracle compares it with the other nodes."""
        self._attempt_counts[identity] += 1
        simulator = self._get_simulator(run)
        variants = (
            replace_client(run.scenario, (difference.node,), side[0])
            for side in sorted((difference.clients, difference.other_clients), key=len)
        )
        if not any(simulator.run(variant).divergences for variant in variants):
            self._differences.setdefault(identity, (run, difference))

    def _convert_divergence(self, divergence: Divergence) -> ValueDifference:
        side, behavior = list_symptoms(self._simulator.protocol, divergence)[0]
        others = {name for other in divergence.sides if other != side for name in other.clients}
        return ValueDifference(
            side.nodes[0],
            divergence.height,
            side.clients,
            tuple(sorted(others)),
            behavior,
            not behavior.is_other_decision,
        )

    def _report_difference(self, run: PublishedRun, difference: ValueDifference) -> None:
        self._add_report(
            self._get_simulator(run), reports.identify_difference(difference), run.scenario, difference
        )

    def _add_report(
        self, simulator: Simulator, identity: KnownReport, scenario: Scenario, evidence: ReportEvidence
    ) -> None:
        identity = reports.widen_suspects(simulator, identity, evidence)
        if not self._filter.needs_check(identity, scenario):
            return
        report = reports.create_report(identity, scenario)
        failure_message = evidence.message if isinstance(evidence, ClientFailure) else ""
        if not self._filter.is_explained(simulator, report, failure_message):
            self._filter.add_identity(identity)
            report = structs.replace(report, is_variant=self._filter.is_stored(identity))
            self.reports.append(ObservedReport(attach_report_inputs(simulator, report), evidence))


def collect_reports(simulator: Simulator, scenario: Scenario, result: RunResult) -> list[ObservedReport]:
    """Return the reports of one run without shadows, outside any task, the blocking ones first."""
    sink = ObservationSink(simulator)
    with listen_to_runs(sink.add_observation):
        sink.add_observation(PublishedRun(simulator.protocol, simulator.runtimes, scenario, result))
        sink.run_checks()
        sink.check_stall(simulator, scenario, result)
        if result.over_budget_forks and result.ending in reports.STALL_KINDS:
            # A campaign only counts such runs, but `explain` needs a bundle.
            sink.add_stall(simulator, Stall("protocol", (), scenario, result))
        add_deviations(simulator, scenario, result)
        sink.finish()
    return sorted(sink.reports, key=lambda observed: not observed.report.is_blocking)


def add_deviations(simulator: Simulator, scenario: Scenario, result: RunResult) -> RunResult:
    """Return `result` with the deviations of a second run with shadows, unless it already diverges."""
    if result.divergences or not has_exact_shadows(simulator):
        return result
    return result._replace(deviations=run_with_shadows(simulator, scenario).deviations)
