"""Measures the CPU time that the search alone takes to hit each bug of the set `real`.

    python -m benchmarks.score real --steps build
    python -m benchmarks.first_hits --core-seconds 600 --seeds 1 2 3 --jobs 8

A trial runs the work units of a campaign in one process, without triage. A run is a hit if it loses its
symptom with the bug's patch. Unlike the score, this does not exclude an accident of timing. Those tests do
not count as search time. Each run is a line in the trial's log.
"""

import argparse
import statistics
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import count
from multiprocessing import get_context
from pathlib import Path
from typing import TextIO

import msgspec

from benchmarks.score.real.attribution import list_symptoms, load_role
from benchmarks.score.real.bugs import REAL_SET_NAME, RealBug, find_real_bugs
from benchmarks.score.settings import add_search_settings
from forkhunt.cluster.coordinator.tuning import BASE_EVENT_BUDGET
from forkhunt.engine.local import create_engine
from forkhunt.files.loading import load_campaign
from forkhunt.fuzzer.cpu_meter import read_cpu_seconds
from forkhunt.fuzzer.run_counter import RunCounter
from forkhunt.fuzzer.scheduler import StageScheduler
from forkhunt.fuzzer.stages import create_stages
from forkhunt.fuzzer.unit import SearchUnit
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import CorpusEntry, ExploreRequest
from forkhunt.observers.coverage import SamplingSimulator
from forkhunt.runtimes.step_cache import bypass_step_cache, cache_steps
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator


class _TrialEndError(Exception):
    """Ends a trial within a work unit."""


class _Trial:
    """`hit_seconds` are the times of the runs that showed `bug`."""

    def __init__(self, bug: RealBug, arguments: argparse.Namespace, log_file: TextIO) -> None:
        self._bug, self._arguments, self._log_file = bug, arguments, log_file
        self._excluded_seconds = read_cpu_seconds()
        self.hit_seconds: list[float] = []

    def add_run(self, scenario: Scenario, result: RunResult) -> None:
        start_seconds = read_cpu_seconds()
        seconds, symptoms, is_hit = start_seconds - self._excluded_seconds, list_symptoms(result), False
        if symptoms:
            with exclude_work(), bypass_step_cache():
                patched = load_role(self._bug, self._arguments.builds_dir, "patched").run(scenario)
            is_hit = symptoms.isdisjoint(list_symptoms(patched))
        if is_hit:
            self.hit_seconds.append(seconds)
        line = {
            "seconds": round(seconds, 1),
            "ending": result.ending,
            "symptoms": sorted(symptoms),
            "is_hit": is_hit,
            "duration_ms": result.duration_ms,
            "events": Counter(event.name for event in result.events if not event.is_file_operation),
            "scenario": msgspec.Raw(encode_scenario(scenario)),
        }
        print(msgspec.json.encode(line).decode(), file=self._log_file, flush=True)
        self._excluded_seconds += read_cpu_seconds() - start_seconds
        if seconds >= self._arguments.core_seconds or len(self.hit_seconds) >= self._arguments.hit_count:
            raise _TrialEndError


class _TrialCounter(RunCounter):
    def __init__(self, simulator: Simulator, trial: _Trial) -> None:
        super().__init__(simulator)
        self._trial = trial

    def add_run(self, scenario: Scenario, result: RunResult, **options: bool) -> list[Cause | None]:
        self._trial.add_run(scenario, result)
        causes = super().add_run(scenario, result, **options)
        # Candidates would end the unit.
        self.new_hits.clear()
        return causes


def run_trial(arguments: argparse.Namespace, bug: RealBug, seed: int) -> list[float]:
    """Return the core-seconds at which the search with `seed` hit `bug`."""
    path = add_search_settings(bug.get_campaign_path(arguments.builds_dir, "affected"), arguments.search)
    campaign, builds = load_campaign(path)
    engine, corpus = create_engine(campaign.protocol, builds), dict[tuple[int, ...], CorpusEntry]()
    simulator = SamplingSimulator(engine.simulator, engine.coverage, lambda: 1.0)
    with (arguments.output_dir / f"{bug.name}-{seed}.jsonl").open("w") as log_file:
        trial = _Trial(bug, arguments, log_file)
        for index in count():
            request = ExploreRequest(
                (seed << 32) + index, BASE_EVENT_BUDGET, options=campaign.search, corpus=(*corpus.values(),)
            )
            counter = _TrialCounter(simulator, trial)
            engine.coverage.start_task("trial")
            with cache_steps(engine.step_cache):
                scheduler, unit = StageScheduler(request, counter), SearchUnit(request, counter)
                engine.coverage.native.is_tracing = unit.feedback.coverage
                try:
                    scheduler.run_stages(create_stages(unit, engine.repairer.repair_builds))
                except _TrialEndError:
                    break
            for entry in unit.corpus.new_entries:
                corpus.setdefault(entry.features, entry)
    times = ", ".join(f"{seconds:.0f}" for seconds in trial.hit_seconds)
    print(f"{bug.name:24} seed {seed}: {f'hit at {times} core-s' if times else 'no hit'}", flush=True)
    return trial.hit_seconds


def main() -> None:
    """Run the benchmark."""
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--set", default=REAL_SET_NAME, help="or a directory, as for benchmarks.score")
    parser.add_argument("--bugs", nargs="+", metavar="NAME")
    parser.add_argument("--core-seconds", type=float, default=600, help="of a trial")
    parser.add_argument("--hit-count", type=int, default=1, help="that end a trial")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--jobs", type=int, default=1, help="parallel trials")
    parser.add_argument("--search", default="", metavar="TOML", help="such as 'feedback.coverage = false'")
    parser.add_argument("--builds-dir", type=Path, default=Path("build/score/builds"))
    parser.add_argument("--output-dir", type=Path, default=Path("build/score/first-hits"))
    arguments = parser.parse_args()
    bugs = {bug.name: bug for bug in find_real_bugs(arguments.set)}
    if unknown := set(arguments.bugs or ()) - bugs.keys():
        parser.error(f"unknown bug {min(unknown)!r}; expected {', '.join(bugs)}")
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    trials = [(bugs[name], seed) for seed in arguments.seeds for name in arguments.bugs or bugs]
    with ProcessPoolExecutor(arguments.jobs, get_context("spawn"), max_tasks_per_child=1) as pool:
        results = list(pool.map(partial(run_trial, arguments), *zip(*trials, strict=True)))
    median_seconds = statistics.median(times[0] if times else float("inf") for times in results)
    print(f"{sum(map(bool, results))} of {len(results)} trials hit; median {median_seconds:.0f} core-s")


if __name__ == "__main__":
    main()
