"""Searches other builds for the symptom of a bundle, in its scenarios and in variants of them."""

import multiprocessing
import signal
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import Future, ProcessPoolExecutor
from functools import lru_cache
from itertools import chain, count, islice
from random import Random
from typing import Final, NamedTuple

from forkhunt.files.bundle import Bundle
from forkhunt.files.compilation_listener import run_listener
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.neighbors import NeighborGenerator, shift_timing
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Report, Reproduction
from forkhunt.model.fixes import list_recorded_runs
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.interface import StepError
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.triage.detection.reports import identify_failure
from forkhunt.triage.replay.inputs.replay import apply_recorded_inputs
from forkhunt.triage.verification.forms import FindingForm, Form, ReportForm

_VALIDATION_TIMING_COUNT: Final = 3

_Builds = tuple[tuple[str, Build], ...]


class _Subject(NamedTuple):
    """The item of a bundle. `clients` are the names whose build each commit replaces."""

    protocol: str
    builds: _Builds
    item: Reproduction | Report
    clients: frozenset[str]


class Sample(NamedTuple):
    """Of `run_count` variants, `hits` showed the symptom."""

    hits: list[Scenario]
    run_count: int


@lru_cache(maxsize=1)
def _load_form(subject: _Subject) -> Form:
    simulator = create_simulator(load_protocol(subject.protocol), dict(subject.builds))
    if isinstance(subject.item, Report):
        return ReportForm(simulator, list_recorded_runs(subject.item)[0], subject.item, subject.clients)
    return FindingForm(simulator, subject.item, subject.clients)


@lru_cache(maxsize=1)
def _load_simulator(subject: _Subject, builds: _Builds) -> Simulator:
    form = _load_form(subject)
    simulator = create_simulator(load_protocol(subject.protocol), dict(builds))
    return apply_recorded_inputs(simulator, form.run, has_other_builds=True)[0]


def _run_trial(subject: _Subject, builds: _Builds, trial: Scenario | int) -> Scenario | None:
    """Return the scenario `trial`, or the variant with that number, if it shows the symptom on `builds`."""
    form, simulator = _load_form(subject), _load_simulator(subject, builds)
    try:
        if isinstance(trial, int):
            random, scenario = Random(trial), form.scenario
            # Every second variant has only another timing, which is what most unrelated commits change.
            if trial % 2:
                scenario = NeighborGenerator(random, simulator, [scenario]).generate_variant()
            trial = shift_timing(random, scenario)
        return trial if form.find_hit(simulator, trial) else None
    except InputError:
        return None  # The plug-in or the runtime refuses this variant.


def _find_earlier_problem(subject: _Subject, original: RunResult, result: RunResult) -> str | None:
    """Describe what in `result` can hide the symptom of the bundle's run `original`, if anything does."""
    is_failure_report = isinstance(subject.item, Report) and subject.item.kind == "client_failure"
    unrelated_failures = [
        identify_failure(item)
        for item in original.failures
        if not (is_failure_report and item.client in subject.clients)
    ]
    for failure in result.failures:
        if identify_failure(failure) not in unrelated_failures:
            return f"node {failure.node} fails in the scenario: {failure.message.splitlines()[0]}"
    for divergence in result.divergences[:1]:
        if not original.divergences or divergence.height < original.divergences[0].height:
            return f"the scenario has another divergence, at height {divergence.height}"
    height, original_height = (min(item.finalized_heights.values(), default=0) for item in (result, original))
    if original.divergences:
        original_height = original.divergences[0].height
    if result.ending != "finished" and height < max(1, original_height):
        return f"a node stalls in the scenario, after height {height}"
    return None


class SymptomSearch:
    """Runs on up to `process_count` processes, until `close`. No result depends on their number."""

    def __init__(self, bundle: Bundle, clients: Iterable[str], process_count: int) -> None:
        item = bundle.report or bundle.minimized or bundle.original
        assert item is not None  # `Bundle` guarantees it.
        self._subject = _Subject(bundle.protocol, tuple(bundle.builds.items()), item, frozenset(clients))
        form = _load_form(self._subject)
        if form.hit is None:
            raise InputError("the bundle does not reproduce on its own builds; see `forkhunt replay`")
        # A variant that shows the bug at one commit is the likeliest to show it at the next.
        self._known_hits = [form.scenario]
        self._process_count = process_count
        # Only the parent handles Ctrl-C. A fork would copy the sandboxes of native builds.
        self._executor = ProcessPoolExecutor(
            process_count,
            multiprocessing.get_context("spawn"),
            signal.signal,
            (signal.SIGINT, signal.SIG_IGN),
        )

    def close(self) -> None:
        """End the processes."""
        self._executor.shutdown(cancel_futures=True)

    def validate_builds(self, builds: Mapping[str, Build]) -> None:
        """Raise InputError unless `builds` load, and get as far as the symptom in some timing.

        A commit that fails, stalls or diverges earlier hides the symptom, and would pass for a good one.
        """
        form = _load_form(self._subject)
        simulator = _load_simulator(self._subject, tuple(builds.items()))
        assert form.hit is not None
        shifted = (shift_timing(Random(seed), form.scenario) for seed in range(_VALIDATION_TIMING_COUNT))
        problems = []
        for scenario in chain([form.scenario], shifted):
            problem = _find_earlier_problem(self._subject, form.hit.result, simulator.run(scenario))
            if problem is None or form.find_hit(simulator, scenario):
                return
            problems.append(problem)
        raise StepError(problems[0])

    def _run_trials(
        self, builds: Mapping[str, Build], trials: Iterable[Scenario | int]
    ) -> Iterator[Scenario | None]:
        arguments, remaining = (self._subject, tuple(builds.items())), iter(trials)
        if self._process_count == 1:
            yield from (_run_trial(*arguments, trial) for trial in remaining)
        pending: deque[Future[Scenario | None]] = deque()
        try:
            while True:
                for trial in islice(remaining, 2 * self._process_count - len(pending)):
                    pending.append(self._executor.submit(_run_trial, *arguments, trial))
                if not pending:
                    return
                hit = pending.popleft().result()
                run_listener.get()()
                yield hit
        finally:
            for future in pending:
                future.cancel()

    def _add_hit(self, scenario: Scenario) -> None:
        if scenario not in self._known_hits:
            self._known_hits.append(scenario)

    def find_hit(self, builds: Mapping[str, Build], variant_count: int) -> Scenario | None:
        """Return an earlier hit, or one of the first `variant_count` variants, that shows the symptom."""
        hits = self._run_trials(builds, chain(self._known_hits.copy(), range(variant_count)))
        if hit := next(filter(None, hits), None):
            self._add_hit(hit)
        return hit

    def sample_variants(self, builds: Mapping[str, Build], hit_count: int, timeout_s: float) -> Sample:
        """Run variants until `hit_count` of them have shown the symptom, or for `timeout_s`."""
        hits, end_s, run_count = list[Scenario](), time.monotonic() + timeout_s, 0
        for hit in self._run_trials(builds, count()):
            run_count += 1
            if hit is not None:
                hits.append(hit)
                self._add_hit(hit)
            if len(hits) == hit_count or time.monotonic() >= end_s:
                break
        return Sample(hits, run_count)
