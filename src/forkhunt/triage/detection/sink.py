"""The one place that decides what the runs of a task mean for the verdict.

See journal/decisions/observation-sink.md.

The simulator publishes every run, so the sink also sees those of experiments. It notes one observation of
each identity, and follows them up after each run of the search. Those checks publish their own runs in turn.
If other evidence makes a check unnecessary for these builds, its scenario is kept for later ones to rerun.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import chain
from typing import NamedTuple

from forkhunt.model.behavior import Behavior, Deviation, ValueDifference
from forkhunt.model.finding import Cause, KnownReport
from forkhunt.model.scenario import MAX_RULES, Scenario, add_rules
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm.probes import ProbedRuntime
from forkhunt.runtimes.work_clock import WorkBudget, is_work_excluded
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.publication import Observation, PublishedRun, PublishedSession, listen_to_runs
from forkhunt.simulator.releases import list_comparable_groups
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.detection import reports
from forkhunt.triage.detection.deviation_checks import (
    has_equal_inputs,
    list_earlier_crashes,
    list_leading_deviations,
)
from forkhunt.triage.detection.report_checks import ReportChecker
from forkhunt.triage.detection.reports import ObservedReport, ReportEvidence
from forkhunt.triage.detection.self_disagreement import find_self_disagreement, match_self_disagreement
from forkhunt.triage.detection.stalls import Stall
from forkhunt.triage.detection.variants import ReportFilter
from forkhunt.triage.substitution import has_exact_shadows, replace_client


class _Symptom(NamedTuple):
    """The plug-in's `labels` for how values differ at `height`, and the `clients` of the smallest side."""

    labels: frozenset[str]
    clients: tuple[str, ...]
    height: int


def _list_labels(behavior: Behavior) -> frozenset[str]:
    return frozenset((behavior.label, behavior.expected_label))


def _convert_deviation(deviation: Deviation) -> ValueDifference:
    sides = deviation.clients, deviation.other_clients
    return ValueDifference(deviation.node, deviation.height, *sides, deviation.behavior)


def _is_difference_shown(difference: ValueDifference, symptoms: Iterable[_Symptom]) -> bool:
    labels, sides = _list_labels(difference.behavior), (difference.clients, difference.other_clients)
    # An undecided cause names both sides.
    groups = *map(set, sides), set(chain(*sides))
    return any(symptom.labels == labels and set(symptom.clients) in groups for symptom in symptoms)


class ObservationSink:
    """Collects `reports`, except those that `known_reports` explain, and unclaimed divergences."""

    def __init__(
        self,
        simulator: Simulator,
        known_reports: Iterable[KnownReport] = (),
        known_causes: Sequence[Cause] = (),
        *,
        has_stored_hit: bool = False,
    ) -> None:
        self._simulator = simulator.origin
        # The trace digests of runs that an earlier task has observed, and this one only repeats.
        self.repeated_digests: set[str] = set()
        # A user's scenario must not fail, even outside the fault model.
        self.has_submitted_scenarios = False
        self._known_causes = known_causes
        self.report_filter = ReportFilter(known_reports, has_hit=has_stored_hit or bool(known_causes))
        self.reports = self.report_filter.reports
        self._checker = ReportChecker(self._simulator, self.report_filter)
        # By identity, and by what else tells apart the observations of one run.
        self._checks: dict[tuple[KnownReport, object], Callable[[], None]] = {}
        # The scenarios of `_checks`, until `run_checks` has run them all.
        self._unchecked_scenarios: dict[object, Scenario] = {}
        self._differences: list[tuple[PublishedRun, ValueDifference]] = []
        self._sessions: dict[tuple[KnownReport, int], tuple[PublishedSession, ValueDifference]] = {}
        self._divergences: dict[_Symptom, tuple[PublishedRun, Divergence]] = {}
        # Every scenario with different values, and whether the result has it as a hit. Two bugs can share
        # a symptom and a height, so none of these stands for another.
        self._diverging_scenarios: dict[Scenario, bool] = {}
        self._claimed_symptoms: set[_Symptom] = set()
        self._has_diverging_run = False
        self._suggestion_count = 0
        self._scripts: list[tuple[Scenario, set[KnownReport]]] = []
        self._postponed_stalls: list[tuple[Simulator, Scenario, RunResult]] = []

    def add_observation(self, observation: Observation) -> None:
        """The listener of a task. It only takes notes, because a run here would disturb the caller."""
        if isinstance(observation, PublishedSession):
            self._record_session(observation)
            return
        result = observation.result
        evident_reports = list(reports.list_evident_reports(result))
        if (
            not (evident_reports or result.divergences or result.deviations or result.shadow_deviations)
            or result.trace_digest in self.repeated_digests
            or not self._are_task_builds(observation.runtimes)
        ):
            return
        if is_work_excluded() and self._has_hit():
            # Only one task fills a cache, and a unit must give equal hits in any process. Every machine
            # makes the same runs, so only the analyses that precede the first known cause keep them.
            if not self._known_causes:
                self._checker.kept_scenarios.append(observation.scenario)
            return
        first_evidence: dict[tuple[KnownReport, object], ReportEvidence] = {}
        for identity, evidence in evident_reports:
            first_evidence.setdefault((identity, self._checker.get_detail(evidence)), evidence)
        for key, evidence in first_evidence.items():
            check = partial(
                self._checker.check_evident_report, evidence, is_submitted=self.has_submitted_scenarios
            )
            self._schedule_check(*key, observation, check)
        for divergence in result.divergences:
            self._record_divergence(observation, divergence)
        self._record_deviations(observation)

    def add_script(self, scenario: Scenario, result: RunResult) -> None:
        """Take a new script whose `result` has a problem, which its stage may never follow up."""
        identities = {identity for identity, _ in reports.list_evident_reports(result)}
        identities.update(map(self._identify_deviation, list_leading_deviations(result.deviations)))
        self._scripts.append((scenario, identities))

    @contextmanager
    def triage_run(
        self, simulator: Simulator, scenario: Scenario, result: RunResult, *, is_stall_optional: bool = False
    ) -> Iterator[None]:
        """Follow up a run that is no experiment. Within the block, the caller makes its divergences hits.

        On builds that have a hit, a stall that is optional is only kept for later builds.
        """
        self.add_observation(PublishedRun(simulator.protocol, simulator.runtimes, scenario, result))
        self._has_diverging_run |= bool(result.divergences)
        if result.confirming_faults:
            self._confirm_violation(simulator, scenario, result)
        self.run_checks()
        is_stall = result.ending in reports.STALL_KINDS and not result.divergences
        if is_stall and is_stall_optional and self._has_hit():
            self._checker.kept_scenarios.append(scenario)
        elif is_stall and result.violations:
            # A burst has many of these, and their attribution would use up its unit before it forks.
            self._postponed_stalls.append((simulator, scenario, result))
        else:
            self.check_stall(simulator, scenario, result)
        yield
        for divergence in result.divergences:
            self.claim_divergence(divergence)
            self._diverging_scenarios[scenario] = True

    def _confirm_violation(self, simulator: Simulator, scenario: Scenario, result: RunResult) -> None:
        """A correct daemon with a late log suggests a violation in every run, so later ones are sampled."""
        self._suggestion_count += 1
        if self._suggestion_count.bit_count() == 1 and len(scenario.rules) < MAX_RULES:
            for fault in result.confirming_faults:
                if simulator.run(add_rules(scenario, [fault])).violations:
                    return

    def claim_divergence(self, divergence: Divergence) -> None:
        """Record that the result has `divergence` as a hit. Like ones of experiments get no triage."""
        symptom = self._classify_divergence(divergence)
        self._claimed_symptoms.add(symptom)
        self._divergences.pop(symptom, None)

    def run_checks(self) -> None:
        """Follow up the observations so far, and those of the checks themselves, once for each key."""
        checked: set[object] = set()
        while self._checks:
            # The runs of one check must not replace the observation of another.
            checks, self._checks = self._checks, {}
            for key, check in checks.items():
                if key not in checked:
                    checked.add(key)
                    check()
        self._unchecked_scenarios.clear()

    def start_submitted_scenario(self) -> None:
        """Report what the next runs show even if earlier ones had the same symptom."""
        self._check_postponed_stalls()
        self.run_checks()
        self.report_filter.close_reports()

    def check_stall(self, simulator: Simulator, scenario: Scenario, result: RunResult) -> None:
        """Attribute a stall in `result`. Only the caller knows that the nodes had a chance to finish."""
        self._checker.check_stall(simulator, scenario, result)

    def add_stall(self, simulator: Simulator, stall: Stall) -> None:
        """Report `stall`."""
        self._checker.add_stall(simulator, stall)

    def check_self_disagreement(self, simulator: Simulator, hit: Hit) -> bool:
        """Test whether a build of `hit` diverges alone and without faults. A report then replaces `hit`."""
        if identity := match_self_disagreement(simulator, hit, self.report_filter):
            self.report_filter.count_untested(identity)
            self._checker.kept_scenarios.append(hit.scenario)
            return True
        is_suspected = any(
            known.kind == "self_disagreement" for known in self.report_filter.list_identities()
        )
        if (evidence := find_self_disagreement(simulator, hit, is_suspected=is_suspected)) is None:
            return False
        # The report's scenario lacks the faults of `hit`, which can show a second bug.
        self._checker.kept_scenarios.append(hit.scenario)
        for divergence in evidence.divergences:
            self.claim_divergence(divergence)
        identity = KnownReport("self_disagreement", evidence.client, evidence.client)
        self._checker.add_report(simulator, identity, evidence.scenario, evidence)
        return True

    def take_new_hits(self) -> Iterator[tuple[Simulator, Hit]]:
        """Yield and claim each divergence whose labels no claimed one has, as a run that a replay repeats."""
        self._check_postponed_stalls()
        self._check_scripts()
        while True:
            self.run_checks()
            claimed_labels = {symptom.labels for symptom in self._claimed_symptoms}
            symptom = next((item for item in self._divergences if item.labels not in claimed_labels), None)
            if symptom is None:
                return
            run, divergence = self._divergences[symptom]
            simulator, result = self._checker.replay_uninstrumented(run)
            self.run_checks()
            if result.divergences:
                self.claim_divergence(divergence)
                repeated = divergence if divergence in result.divergences else result.divergences[0]
                self.claim_divergence(repeated)
                yield simulator, Hit(run.scenario, result, repeated)
                self._diverging_scenarios[run.scenario] = True
            else:
                # In a replay, a node runs out of fuel first.
                self._report_difference(run, self._convert_divergence(divergence))
                del self._divergences[symptom]

    def finish(self) -> None:
        """Report the differences that no hit or known cause shows."""
        self._check_postponed_stalls()
        self._check_scripts()
        self.run_checks()
        causes = [_Symptom(_list_labels(cause.behavior), cause.clients, 0) for cause in self._known_causes]
        symptoms = [*self._claimed_symptoms, *self._divergences, *causes]
        for run, difference in list(self._differences):
            if not _is_difference_shown(difference, symptoms):
                self._report_difference(run, difference)

    def abandon_checks(self) -> list[Hit]:
        """After an exception, keep the scenarios that await a check. Return the hits that need no run."""
        self._checker.kept_scenarios += self._unchecked_scenarios.values()
        self._checker.kept_scenarios += (scenario for _, scenario, _ in self._postponed_stalls)
        return [
            Hit(run.scenario, run.result, divergence)
            for run, divergence in self._divergences.values()
            if self._checker.is_replayable(run) and run.protocol is self._simulator.protocol
        ]

    def list_kept_scenarios(self) -> list[Scenario]:
        """Return the scenarios that later builds must rerun: no hit or report has all that they showed."""
        unclaimed = (scenario for scenario, is_hit in self._diverging_scenarios.items() if not is_hit)
        return list(
            dict.fromkeys([*self._checker.kept_scenarios, *unclaimed, *self.report_filter.omitted_scenarios])
        )

    def _has_hit(self) -> bool:
        return bool(self._known_causes or self._claimed_symptoms or self._has_diverging_run)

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

    def _classify_divergence(self, divergence: Divergence) -> _Symptom:
        symptom = list_symptoms(self._simulator.protocol, divergence)[0]
        return _Symptom(_list_labels(symptom.difference), symptom.side.clients, divergence.height)

    def _schedule_check(
        self,
        identity: KnownReport,
        detail: object,
        run: PublishedRun,
        check: Callable[[PublishedRun, KnownReport], None],
    ) -> None:
        def run_check() -> None:
            if self.report_filter.needs_check(identity, run.scenario):
                check(run, identity)
            else:
                self._checker.kept_scenarios.append(run.scenario)

        self._checks[identity, detail], self._unchecked_scenarios[identity, detail] = run_check, run.scenario

    def _record_divergence(self, run: PublishedRun, divergence: Divergence) -> None:
        symptom = self._classify_divergence(divergence)
        self._diverging_scenarios.setdefault(run.scenario, False)
        if symptom not in self._claimed_symptoms:
            shortest, _ = self._divergences.setdefault(symptom, (run, divergence))
            if run.result.event_count <= shortest.result.event_count:
                self._divergences[symptom] = run, divergence

    def _record_session(self, session: PublishedSession) -> None:
        result = session.result
        differences = [_convert_deviation(item) for item in result.deviations if item.is_execution]
        differences += map(self._convert_divergence, result.divergences)
        if differences and self._are_task_builds(session.runtimes):
            self._diverging_scenarios.setdefault(session.export_scenario(), False)
            for difference in differences:
                key = reports.identify_difference(difference), difference.height
                self._sessions.setdefault(key, (session, difference))

    def _record_deviations(self, run: PublishedRun) -> None:
        for deviation in run.result.deviations:
            if deviation.is_execution:
                self._record_difference(run, _convert_deviation(deviation))
        if not has_exact_shadows(self._simulator):
            return
        votes = list_leading_deviations(run.result.deviations)
        for deviation in run.result.shadow_deviations:
            if not deviation.behavior.is_other_decision:
                votes.append(deviation)
            # A shadow that recovers another state casts other votes, and counts them.
            elif not list_earlier_crashes(run.result, deviation):
                self._record_difference(run, _convert_deviation(deviation))
        by_key: dict[tuple[KnownReport, Behavior], dict[int, Deviation]] = {}
        # Those without a crash within a step are the likeliest to be confirmed.
        for deviation in sorted(votes, key=lambda item: not has_equal_inputs(run.result, item)):
            key = self._identify_deviation(deviation), deviation.behavior.clear_restart()
            by_key.setdefault(key, {}).setdefault(deviation.node, deviation)
        for key, deviations in by_key.items():
            self._schedule_check(*key, run, partial(self._checker.check_deviations, deviations.values()))

    def _identify_deviation(self, deviation: Deviation) -> KnownReport:
        identity = reports.identify_deviation(deviation)
        return self.report_filter.find_identity(identity) or identity

    def _record_difference(self, run: PublishedRun, difference: ValueDifference) -> None:
        key = reports.identify_difference(difference), difference.height
        self._checks[key] = partial(self._lift_difference, run, difference)
        self._checker.kept_scenarios.append(run.scenario)

    def _check_postponed_stalls(self) -> None:
        for run in self._postponed_stalls:
            self.check_stall(*run)
        self._postponed_stalls.clear()

    def _check_scripts(self) -> None:
        """The script stages follow up only some scripts. Do so for the others, until there is a hit."""
        sessions, self._sessions = self._sessions, {}
        for session, difference in () if self._has_hit() else sessions.values():
            run = PublishedRun(session.protocol, session.runtimes, session.export_scenario(), session.result)
            self._record_difference(run, difference)
        budget, tried = WorkBudget(tuning.SCRIPT_CHECK_WORK), set[KnownReport]()
        while self._scripts:
            scenario, identities = self._scripts.pop()
            if self._has_hit() or self._divergences or (budget.is_spent and identities <= tried):
                self._checker.kept_scenarios.append(scenario)
                for identity in sorted(identities & self.report_filter.list_identities(), key=repr):
                    self.report_filter.count_untested(identity)
            else:
                tried |= identities
                add_deviations(self._simulator, scenario, self._simulator.run(scenario))
                self.run_checks()

    def _lift_difference(self, run: PublishedRun, difference: ValueDifference) -> None:
        """Put a build of each side on the node, so that the oracle compares it with the other nodes."""
        # A stored report does not end the attempts: it can be waived, and a finding cannot.
        is_shown = _is_difference_shown(difference, [*self._claimed_symptoms, *self._divergences])
        simulator = self._checker.get_simulator(run)
        variants = (
            replace_client(run.scenario, (difference.node,), side[0])
            for side in sorted((difference.clients, difference.other_clients), key=len)
        )
        if is_shown or not any(simulator.run(variant).divergences for variant in variants):
            self._differences.append((run, difference))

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
        self._checker.add_report(
            self._checker.get_simulator(run),
            reports.identify_difference(difference),
            run.scenario,
            difference,
        )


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
    if result.divergences or not list_comparable_groups(simulator):
        return result
    return result.add_deviations(run_with_shadows(simulator, scenario))
