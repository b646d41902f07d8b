"""Which blocks of each native build a campaign executes, from one-shot breakpoints (docs/coverage.md)."""

from collections.abc import Callable, Collection
from contextlib import ExitStack, suppress
from typing import Any, Final

import numpy as np

from forkhunt.model.coverage import BuildCoverage, CodeSet, Coverage
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.interface import StepError
from forkhunt.runtimes.native.blocks import load_native_blocks
from forkhunt.runtimes.native.runtime import NativeRuntime
from forkhunt.runtimes.work_clock import refund_work_on_error
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator

_GENERATES_CODE: Final = "it generates code at run time, as Node.js and the JVM do"
_HAS_NO_SYMBOLS: Final = "its executable has no symbols for code of its own"
_SEES_BREAKPOINTS: Final = "it runs differently with breakpoints, as a program that reads its own code does"

RunScenario = Callable[..., RunResult]


class _UnverifiedRunError(Exception):
    """Keeps a run with breakpoints from being published, where it could become a report."""

    def __init__(self, result: RunResult) -> None:
        self.trace_digest = result.trace_digest


class _BuildTracker:
    """The breakpoints of one build, and the code of those that were hit."""

    def __init__(self, runtime: NativeRuntime) -> None:
        blocks = load_native_blocks(runtime.build)
        self.image = runtime.image
        self.breakpoints = runtime.image.create_breakpoints(blocks.addresses, blocks.offsets)
        self._lines = blocks.lines
        code = self._lines.collect_all_code()
        self.line_count, self.function_count = code.count_lines(), code.count_functions()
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
    """A hit costs a round trip, so a breakpoint stays removed for all tasks of one campaign."""

    def __init__(self, simulator: Simulator) -> None:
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
        digest = None
        if names <= self._trackers.keys():
            try:
                return self._run_with_breakpoints(run_scenario, scenario, options, _reject_notable_run)
            except _UnverifiedRunError as error:
                digest = error.trace_digest
            except StepError:
                return run_scenario(scenario, **options)
        result = run_scenario(scenario, **options)
        if digest is None and self._add_trackers(names):
            digest = self._measure_digest(run_scenario, scenario, options)
        # A run that met a limit of the host can end at another point each time.
        if digest not in (None, result.trace_digest) and not result.depends_on_host:
            for name in names & self._trackers.keys():
                self._disable(name, _SEES_BREAKPOINTS)
        return result

    def _add_trackers(self, names: Collection[str]) -> bool:
        """Prepare the builds of `names`, which have run. Return whether any got breakpoints."""
        new_names = [name for name in names if name not in self._trackers]
        for name in new_names:
            if self._runtimes[name].image.has_generated_code:
                self._disable(name, _GENERATES_CODE)
                continue
            self._trackers[name] = _BuildTracker(self._runtimes[name])
            if not self._trackers[name].function_count:
                self._disable(name, _HAS_NO_SYMBOLS)
        return any(name in self._trackers for name in new_names)

    def _disable(self, name: str, reason: str) -> None:
        self._trackers.pop(name, None)
        self._unavailable_reasons[name] = reason

    def _measure_digest(self, run_scenario: RunScenario, scenario: Scenario, options: dict[str, Any]) -> str:
        with suppress(StepError):
            try:
                self._run_with_breakpoints(run_scenario, scenario, options, _reject_run)
            except _UnverifiedRunError as error:
                return error.trace_digest
        return ""

    def _run_with_breakpoints(
        self,
        run_scenario: RunScenario,
        scenario: Scenario,
        options: dict[str, Any],
        check_run: Callable[[Run, RunResult], RunResult],
    ) -> RunResult:
        observers = (check_run, *options.get("observers", ()))
        with refund_work_on_error(), ExitStack() as stack:
            for tracker in self._trackers.values():
                stack.enter_context(tracker.image.insert_breakpoints(tracker.breakpoints))
            return run_scenario(scenario, **options | {"observers": observers})


def _reject_run(_run: Run, result: RunResult) -> RunResult:
    raise _UnverifiedRunError(result)


def _reject_notable_run(run: Run, result: RunResult) -> RunResult:
    return _reject_run(run, result) if result.failures or result.divergences else result
