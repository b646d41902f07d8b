"""Which blocks of each native build a campaign executes, from one-shot breakpoints (docs/coverage.md)."""

from collections.abc import Callable, Collection
from contextlib import ExitStack, suppress
from typing import Any, Final

import numpy as np

from forkhunt.model.coverage import BuildCoverage, CodeSet, Coverage
from forkhunt.model.scenario import Scenario
from forkhunt.observers.code_traces import BuildCode, UnpublishedRunError, load_build_code, reject_run
from forkhunt.runtimes.interface import StepError
from forkhunt.runtimes.native.runtime import NativeRuntime
from forkhunt.runtimes.work_clock import refund_work_on_error
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator

_GENERATES_CODE: Final = "it generates code at run time, as Node.js, the JVM and some libraries do"
_HAS_NO_SYMBOLS: Final = "its executable has no symbols for code of its own"
_SEES_BREAKPOINTS: Final = "it runs differently with breakpoints, as a program that reads its own code does"

RunScenario = Callable[..., RunResult]


class _BuildTracker:
    """The breakpoints of one build, and the code of those that were hit."""

    def __init__(self, code: BuildCode) -> None:
        self.code, self.breakpoints, self._lines = code, code.breakpoints, code.lines
        all_code = self._lines.collect_all_code()
        self.line_count, self.function_count = all_code.count_lines(), all_code.count_functions()
        self.clear_hits()

    def clear_hits(self) -> None:
        self.breakpoints.clear_hits()
        self._is_collected, self._executed = self.breakpoints.is_hit.copy(), CodeSet()

    def get_coverage(self) -> BuildCoverage:
        is_hit = self.breakpoints.is_hit
        self._executed |= self._lines.collect_code(np.flatnonzero(is_hit & ~self._is_collected).tolist())
        self._is_collected = is_hit.copy()
        return BuildCoverage(self._executed, self.line_count, self.function_count)


class NativeCoverage:
    """A hit costs a round trip, so a breakpoint stays removed for all tasks of one campaign.

    While it `is_tracing`, results also have their `code_steps`.
    """

    def __init__(self, simulator: Simulator) -> None:
        self._simulator, self.is_tracing = simulator, False
        runtimes = simulator.runtimes.items()
        self._runtimes = {name: runtime for name, runtime in runtimes if isinstance(runtime, NativeRuntime)}
        self.has_builds = bool(self._runtimes)
        self._trackers: dict[str, _BuildTracker] = {}
        self._unavailable_reasons: dict[str, str] = {}
        self._campaign: str | None = None

    def select_campaign(self, campaign: str | None) -> None:
        """Forget the hits of any other campaign. None is unlike every campaign, and unlike itself."""
        if campaign is None or campaign != self._campaign:
            for tracker in self._trackers.values():
                tracker.clear_hits()
        self._campaign = campaign

    def list_measurable_builds(self) -> set[str]:
        """Return the builds that are not known to be without coverage."""
        names = self._runtimes.keys() - self._unavailable_reasons.keys()
        return {name for name in names if not self._runtimes[name].image.is_interpreter}

    def get_coverage(self) -> Coverage:
        """Return all that the selected campaign has executed in this process."""
        coverage = {name: tracker.get_coverage() for name, tracker in self._trackers.items()}
        reasons = self._unavailable_reasons.items()
        return coverage | {name: BuildCoverage(CodeSet(), 0, 0, reason) for name, reason in reasons}

    def run(self, run_scenario: RunScenario, scenario: Scenario, **options: Any) -> RunResult:
        """Return the result of `run_scenario`.

        The result of a build's first run, or one with a failure or divergence, is from a run without
        breakpoints. If the run with them has another digest, the scenario's builds get no more.
        """
        names = self._runtimes.keys() & set(scenario.clients) - self._unavailable_reasons.keys()
        traced = None
        if names <= self._trackers.keys():
            try:
                return self._run_with_breakpoints(run_scenario, scenario, options, _reject_notable_run)
            except UnpublishedRunError as error:
                traced = error.result
            except StepError:
                return run_scenario(scenario, **options)
        result = run_scenario(scenario, **options)
        if traced is None:
            if not self._add_trackers(names):
                return result
            traced = self._run_unpublished(run_scenario, scenario, options)
        if traced and traced.trace_digest == result.trace_digest:
            return result._replace(code_steps=traced.code_steps)
        # A run that met a limit of the host can end at another point each time.
        for name in () if result.depends_on_host else names & self._trackers.keys():
            self._disable(name, _SEES_BREAKPOINTS)
        return result

    def _add_trackers(self, names: Collection[str]) -> bool:
        """Prepare the builds of `names`, which have run. Return whether any got breakpoints."""
        new_names = [name for name in names if name not in self._trackers]
        for name in new_names:
            if self._runtimes[name].image.is_interpreter:
                self._disable(name, _GENERATES_CODE)
                continue
            self._trackers[name] = _BuildTracker(load_build_code(self._simulator, name))
            if not self._trackers[name].function_count:
                self._disable(name, _HAS_NO_SYMBOLS)
        return any(name in self._trackers for name in new_names)

    def _disable(self, name: str, reason: str) -> None:
        self._trackers.pop(name, None)
        self._unavailable_reasons[name] = reason

    def _run_unpublished(
        self, run_scenario: RunScenario, scenario: Scenario, options: dict[str, Any]
    ) -> RunResult | None:
        with suppress(StepError):
            try:
                self._run_with_breakpoints(run_scenario, scenario, options, reject_run)
            except UnpublishedRunError as error:
                return error.result
        return None

    def _run_with_breakpoints(
        self,
        run_scenario: RunScenario,
        scenario: Scenario,
        options: dict[str, Any],
        check_run: Callable[[Run, RunResult], RunResult],
    ) -> RunResult:
        observers = (check_run, *options.get("observers", ()))
        for tracker in self._trackers.values() if self.is_tracing else ():
            tracker.code.prepare_tracing()
        with refund_work_on_error(), ExitStack() as stack:
            for tracker in self._trackers.values():
                stack.enter_context(
                    tracker.code.insert_breakpoints(is_traced=self.is_tracing, is_counted=True)
                )
            return run_scenario(scenario, **options | {"observers": observers})


def _reject_notable_run(run: Run, result: RunResult) -> RunResult:
    return reject_run(run, result) if result.failures or result.divergences else result
