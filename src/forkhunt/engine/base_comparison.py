"""Runs what a check finds on the builds of its base too (journal/decisions/check-against-base.md).

A problem is *shared* if the base has exactly the same one in that scenario, so it needs no triage. It is a
*regression* if enough timings of its scenario show it, and none does on the base. With fewer, it is
*undecided*, and the check cannot pass. These hold whatever other bugs the base has. Only a problem whose
symptom the base shows in that scenario depends on the duplicate test and the test of a fix.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from enum import IntEnum
from functools import cached_property
from random import Random

from msgspec import structs

from forkhunt.explain.wording import add_report_message
from forkhunt.fuzzer.neighbors import shift_timing
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import Analysis, ExploreResult, Observations, SharedHit, SharedReport
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.simulator import Simulator, suppress_step_errors
from forkhunt.triage import tuning
from forkhunt.triage.analysis import analyze_hit
from forkhunt.triage.attribution.black_box import list_outside_classes
from forkhunt.triage.detection import reports
from forkhunt.triage.detection.sink import collect_reports
from forkhunt.triage.replay.reproduction import (
    attach_inputs,
    attach_report_inputs,
    create_reproduction,
    find_divergence,
)
from forkhunt.triage.verification.build_comparison import BuildComparison
from forkhunt.triage.verification.upgrades import hide_runs


class _Novelty(IntEnum):
    SHARED = 0
    OTHER_VALUES = 1
    ABSENT = 2


class _Evidence(IntEnum):
    """How strongly the timings of a scenario show that the base lacks its problem."""

    IN_BASE = 0
    UNDECIDED = 1
    REGRESSION = 2


class BaseComparison:
    """Compares the builds of `simulator` with `base_builds`, which have the same names."""

    def __init__(self, simulator: Simulator, base_builds: Mapping[str, Build]) -> None:
        self.base_builds = base_builds
        self._simulator = simulator
        self._last_run: tuple[Scenario, RunResult | None] | None = None
        self._shared_hits: dict[tuple[str, ...], SharedHit] = {}
        self._shared_reports: list[SharedReport] = []
        self._regressions: list[bytes] = []
        self._undecided: list[bytes] = []

    @cached_property
    def _base(self) -> Simulator:
        """A check that finds nothing never loads it."""
        return hide_runs(BuildComparison(self._simulator, self.base_builds).old_simulator)

    def take_observations(self) -> Observations:
        """Return the shared problems, the regressions and the undecided ones since the previous call."""
        observations = Observations(
            shared_hits=tuple(self._shared_hits.values()),
            shared_reports=tuple(self._shared_reports),
            regression_scenarios=tuple(self._regressions),
            undecided_scenarios=tuple(self._undecided),
        )
        self._shared_hits, self._shared_reports, self._regressions, self._undecided = {}, [], [], []
        return observations

    def find_unshared_hit(self, hit: Hit) -> Hit | None:
        """Return `hit`, or another divergence of its run, if the base lacks its values."""
        if (base_result := self._run_base(hit.scenario)) is None:
            return hit
        base_divergences = {_get_values(item): item for item in base_result.divergences}
        for divergence in (hit.divergence, *hit.result.divergences):
            if _get_values(divergence) not in base_divergences:
                return hit._replace(divergence=divergence)
        classes = tuple(sorted(list_outside_classes(self._simulator, hit)))
        known = self._shared_hits.get(classes)
        if known is None or hit.result.event_count < known.candidate.event_count:
            base_hit = Hit(hit.scenario, base_result, base_divergences[_get_values(hit.divergence)])
            self._shared_hits[classes] = SharedHit(
                classes, create_reproduction(*hit), create_reproduction(*base_hit)
            )
        return None

    def analyze_hit(
        self, simulator: Simulator, hit: Hit, known_causes: Sequence[Cause], *, is_sample: bool
    ) -> Analysis:
        """As in triage/analysis.py. No known cause explains what the base does not show, in any form."""
        evidence = self.compare_timings(encode_scenario(hit.scenario))
        if evidence or self._has_other_output(hit.scenario, hit.divergence):
            known_causes = ()
        accept_hit = self._create_hit_filter(hit)
        analysis = analyze_hit(simulator, hit, known_causes, is_sample=is_sample, accept_hit=accept_hit)
        minimized = analysis.minimized
        if minimized and self.compare_timings(minimized.scenario) < evidence:
            minimized = attach_inputs(simulator, create_reproduction(*hit))
        candidates = tuple(item for item in analysis.candidates if not self._is_candidate_shared(item))
        return structs.replace(analysis, minimized=minimized, candidates=candidates)

    def choose_report_form(self, report: Report, minimized: Report) -> Report:
        """Return `minimized`, unless the original `report` is better evidence that the base lacks it."""
        evidence = self.compare_timings(form := minimized.minimized_scenario or report.scenario, report)
        if evidence == _Evidence.REGRESSION or form == report.scenario:
            return minimized
        return report if self.compare_timings(report.scenario, report) > evidence else minimized

    def _is_candidate_shared(self, candidate: Reproduction) -> bool:
        result = self._run_base(decode_scenario(candidate.scenario, self._simulator.protocol))
        return result is not None and find_divergence(result, candidate) is not None

    def _create_hit_filter(self, hit: Hit) -> Callable[[Hit], bool]:
        """Return a test of smaller forms of `hit`. The simplest inputs often have the base's frequent bug."""
        minimum = self._compute_novelty(hit)

        def accept_hit(smaller: Hit) -> bool:
            nonlocal minimum
            novelty = self._compute_novelty(smaller)
            minimum = max(minimum, novelty)
            return novelty == minimum

        return accept_hit

    def compare_timings(self, encoded: bytes, report: Report | None = None) -> _Evidence:
        """Run timings of the scenario `encoded` on both sets of builds, and record what they show.

        `report` is the problem of `encoded`. Without one, all its divergences and blocking reports count.
        """
        scenario = decode_scenario(encoded, self._simulator.protocol)
        hit_counts, random = dict.fromkeys(self._list_regressions(scenario, report), 0), Random(encoded)
        budget = WorkBudget(tuning.MAX_REGRESSION_WORK)
        for index in range(tuning.MAX_REGRESSION_TIMING_COUNT):
            if not hit_counts or (budget.is_spent and index >= tuning.MIN_REGRESSION_TIMING_COUNT):
                break
            variant = shift_timing(random, scenario)
            if (base_problems := _find_problems(self._base, variant, report)) is None:
                continue
            problems = _find_problems(self._simulator, variant, report) or set()
            absent = hit_counts.keys() - base_problems
            hit_counts = {key: hit_counts[key] + (key in problems) for key in absent}
            if tuning.REGRESSION_HIT_COUNT in hit_counts.values():
                self._regressions.append(encoded)
                return _Evidence.REGRESSION
        self._undecided += [encoded] * bool(hit_counts)
        return _Evidence.UNDECIDED if hit_counts else _Evidence.IN_BASE

    def remove_shared_reports(self, task_reports: Iterable[Report]) -> tuple[Report, ...]:
        """Return `task_reports` without the blocking occurrences that the base shares."""
        return tuple(filter(None, map(self._remove_shared_occurrences, task_reports)))

    def add_regression(self, result: ExploreResult, kept_scenarios: tuple[bytes, ...]) -> ExploreResult:
        """Return `result` with a candidate or a report of its first duplicate that the base does not show."""
        for report in result.reports:
            for encoded in (report.scenario, *report.other_scenarios) if report.is_blocking else ():
                if self.compare_timings(encoded, report):
                    return structs.replace(
                        result, reports=(_move_report(self._simulator, report, encoded), *result.reports)
                    )
        duplicates = (item.tied_scenarios + item.ambiguous_scenarios for item in result.duplicates)
        for encoded in dict.fromkeys(item for group in (*duplicates, kept_scenarios) for item in group):
            scenario = decode_scenario(encoded, self._simulator.protocol)
            if self.compare_timings(encoded):
                return self._add_problems(result, scenario)
            if candidate := self._find_other_output(scenario):
                return structs.replace(result, candidates=(candidate, *result.candidates))
        return result

    def _find_other_output(self, scenario: Scenario) -> Reproduction | None:
        if run := _run_scenario(self._simulator, scenario, None):
            for divergence in run.divergences:
                if self._has_other_output(scenario, divergence):
                    return attach_inputs(self._simulator, create_reproduction(scenario, run, divergence))
        return None

    def _has_other_output(self, scenario: Scenario, divergence: Divergence) -> bool:
        """Test whether the base diverges at that height too, with one side equal and another different.

        A shift in timing would change the inputs of all sides, so the run can have both an old and a new bug.
        """
        result, sides = self._run_base(scenario), _get_sides(divergence)
        others = (item for item in result.divergences if item.height == divergence.height) if result else ()
        is_fork = _get_symptom(self._simulator, divergence) == ()
        return not is_fork and any(0 < len(sides & _get_sides(item)) < len(sides) for item in others)

    def _add_problems(self, result: ExploreResult, scenario: Scenario) -> ExploreResult:
        simulator, problems = self._simulator, self._list_regressions(scenario, None)
        with suppress_step_errors():
            run = simulator.run(scenario)
            observed = collect_reports(simulator, scenario, run)
            candidates = [
                attach_inputs(simulator, create_reproduction(scenario, run, divergence))
                for divergence in run.divergences
                if _get_symptom(simulator, divergence) in problems
            ]
        new_reports = (add_report_message(item) for item in observed if item.report.identity in problems)
        return structs.replace(
            result, candidates=(*candidates[:1], *result.candidates), reports=(*new_reports, *result.reports)
        )

    def _remove_shared_occurrences(self, report: Report) -> Report | None:
        if not report.is_blocking or report.kind == "nondeterminism":
            return report
        scenarios = report.scenario, *report.other_scenarios
        unshared = [item for item in scenarios if not self._is_report_shared(report, item)]
        if shared := next((item for item in scenarios if item not in unshared), None):
            own = _move_report(self._simulator, report, shared)
            base_report = attach_report_inputs(self._base, structs.replace(own, inputs=b""))
            self._shared_reports.append(SharedReport(own, base_report))
        if not unshared:
            return None
        moved = _move_report(self._simulator, report, unshared[0])
        return structs.replace(moved, other_scenarios=tuple(unshared[1:]))

    def _is_report_shared(self, report: Report, encoded: bytes) -> bool:
        scenario = decode_scenario(encoded, self._simulator.protocol)
        if (result := _run_scenario(self._base, scenario, report)) is None:
            return False
        own_result = _run_scenario(self._simulator, scenario, report)
        # Equal traces have equal failures and outputs, except for those of shadows.
        return (
            own_result is not None
            and reports.is_report_shown(scenario, result, report)
            and (own_result.trace_digest, own_result.deviations) == (result.trace_digest, result.deviations)
        )

    def _list_regressions(self, scenario: Scenario, report: Report | None) -> set[Hashable]:
        problems = _find_problems(self._simulator, scenario, report) or set()
        base_problems = _find_problems(self._base, scenario, report) if problems else None
        return problems - (base_problems or set())

    def _compute_novelty(self, hit: Hit) -> _Novelty:
        result = self._run_base(hit.scenario)
        divergences = result.divergences if result else ()
        if _get_values(hit.divergence) in map(_get_values, divergences):
            return _Novelty.SHARED
        symptom = _get_symptom(self._simulator, hit.divergence)
        has_symptom = any(_get_symptom(self._simulator, item) == symptom for item in divergences)
        return _Novelty.OTHER_VALUES if has_symptom else _Novelty.ABSENT

    def _run_base(self, scenario: Scenario) -> RunResult | None:
        """The hits of one run come one after the other."""
        if self._last_run is None or self._last_run[0] != scenario:
            self._last_run = scenario, _run_scenario(self._base, scenario, None)
        return self._last_run[1]


def _run_scenario(simulator: Simulator, scenario: Scenario, report: Report | None) -> RunResult | None:
    """Return None if the run ends with an error, which shows nothing about the builds."""
    try:
        return reports.run_report_scenario(simulator, scenario, report) if report else simulator.run(scenario)
    except InputError:
        return None


def _find_problems(simulator: Simulator, scenario: Scenario, report: Report | None) -> set[Hashable] | None:
    """Return the symptoms of a run: that of `report`, or else of its divergences and blocking reports."""
    if (result := _run_scenario(simulator, scenario, report)) is None:
        return None
    if report:
        return {report.identity} if reports.is_report_shown(scenario, result, report) else set()
    return {
        *(_get_symptom(simulator, item) for item in result.divergences),
        *_list_blocking(scenario, result),
    }


def _list_blocking(scenario: Scenario, result: RunResult) -> Iterator[Hashable]:
    identities = (identity for identity, _ in reports.list_evident_reports(result))
    return (item for item in identities if reports.create_report(item, scenario).is_blocking)


def _get_values(divergence: Divergence) -> Hashable:
    return divergence.height, _get_sides(divergence)


def _get_sides(divergence: Divergence) -> frozenset[Hashable]:
    return frozenset((side.value, side.clients) for side in divergence.sides)


def _get_symptom(simulator: Simulator, divergence: Divergence) -> Hashable:
    """Timing decides the height, and which nodes take which side of a fork."""
    symptom = list_symptoms(simulator.protocol, divergence)[0]
    return () if symptom.is_fork else frozenset(side.clients for side in divergence.sides)


def _move_report(simulator: Simulator, report: Report, scenario: bytes) -> Report:
    """Return `report` with `scenario` as its only one."""
    inputs = report.inputs if scenario == report.scenario else b""
    return attach_report_inputs(
        simulator, structs.replace(report, scenario=scenario, inputs=inputs, other_scenarios=())
    )
