"""Runs the trials of one test of a fix on all cores. The result does not depend on their number."""

import multiprocessing
import signal
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import Future, ProcessPoolExecutor
from functools import lru_cache
from itertools import islice
from typing import Final

from forkhunt.files.compilation_listener import run_listener
from forkhunt.files.plugins import load_protocol
from forkhunt.model.build import Build
from forkhunt.model.work import VerifyRequest
from forkhunt.simulator.simulator import create_simulator
from forkhunt.triage.unit_result import observe_task
from forkhunt.triage.verification.trials import Trial, TrialResult, TrialRunner

# A process takes seconds to load its builds, and most tests of WebAssembly builds end sooner than this.
_SERIAL_DURATION_S: Final = 10.0

_Builds = tuple[tuple[str, Build], ...]


@lru_cache(maxsize=1)
def _load_runner(protocol: str, old_builds: _Builds, builds: _Builds, request: VerifyRequest) -> TrialRunner:
    return TrialRunner(create_simulator(load_protocol(protocol), dict(builds)), dict(old_builds), request)


def _run_trial(arguments: tuple[str, _Builds, _Builds, VerifyRequest], trial: Trial) -> TrialResult:
    runner = _load_runner(*arguments)
    simulator = runner.comparison.simulator
    with (
        observe_task(simulator, earlier_causes=runner.causes) as builder,
        runner.use_builder(builder) as problem_filter,
    ):
        result = runner.run_trial(trial)
        builder.sink.finish()
        if result.problems or not runner.forms:
            return result
        return result._replace(problems=tuple(problem_filter.list_problems(runner.forms[0].scenario)))


class TrialPool:
    """Maps trials on up to `process_count` processes.

    `on_trial` gets each trial that the caller waits for, and None after each series. With `has_slow_trials`,
    the processes start at once.
    """

    def __init__(
        self,
        runner: TrialRunner,
        old_builds: Mapping[str, Build],
        process_count: int,
        on_trial: Callable[[Trial | None], None],
        *,
        has_slow_trials: bool = False,
    ) -> None:
        simulator = runner.comparison.simulator
        builds = tuple(old_builds.items()), tuple(simulator.builds.items())
        self._arguments = simulator.protocol.name, *builds, runner.request
        self._runner, self._process_count, self._on_trial = runner, process_count, on_trial
        self._serial_end_s = time.monotonic() + _SERIAL_DURATION_S * (not has_slow_trials)
        self._other_children = set(multiprocessing.active_children())
        # Only the parent handles Ctrl-C. A fork would copy the sandboxes of native builds.
        self._executor = ProcessPoolExecutor(
            process_count,
            multiprocessing.get_context("spawn"),
            signal.signal,
            (signal.SIGINT, signal.SIG_IGN),
        )

    def close(self) -> None:
        """End the processes without waiting for their trials."""
        for process in set(multiprocessing.active_children()) - self._other_children:
            process.kill()
        self._executor.shutdown(cancel_futures=True)

    def map_trials(self, trials: Iterable[Trial]) -> Iterator[TrialResult]:
        """Yield the result of each of `trials`, in order."""
        try:
            yield from self._run_trials(iter(trials))
        finally:
            self._on_trial(None)

    def _run_trials(self, remaining: Iterator[Trial]) -> Iterator[TrialResult]:
        while self._process_count == 1 or time.monotonic() < self._serial_end_s:
            if (trial := next(remaining, None)) is None:
                return
            self._on_trial(trial)
            yield self._runner.run_trial(trial)
        pending: deque[tuple[Trial, Future[TrialResult]]] = deque()
        try:
            while True:
                for trial in islice(remaining, 2 * self._process_count - len(pending)):
                    pending.append((trial, self._executor.submit(_run_trial, self._arguments, trial)))
                if not pending:
                    return
                trial, future = pending.popleft()
                self._on_trial(trial)
                result = future.result()
                run_listener.get()()
                yield result
        finally:
            for _, future in pending:
                future.cancel()
