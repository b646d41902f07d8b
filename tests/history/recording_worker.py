"""Wraps a worker's agent, so that the history shows when the cluster acknowledged each hit and report."""

import os
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec

from forkhunt.cluster.tasks import Failed, Submission
from forkhunt.cluster.worker.link import CoordinatorLink
from forkhunt.cluster.worker.pool import ExecutorPool
from forkhunt.model.finding import Report, Reproduction
from forkhunt.model.work import Analysis, DuplicateHits
from history.events import KnownScenarios, Recorder, get_time
from history.recording_engine import PATH_VARIABLE


def find_scenarios(value: object) -> Iterator[tuple[str, bytes]]:
    """Yield the source and the scenario of each hit and blocking report in a task's outcome."""
    match value:
        case Reproduction():
            yield "hit", value.scenario
        case DuplicateHits():
            scenarios = (value.sample.scenario, *value.tied_scenarios, *value.ambiguous_scenarios)
            yield from (("hit", scenario) for scenario in scenarios)
        case Report() if value.is_blocking:
            yield "report", value.scenario
        case Analysis():  # Its minimized form is part of a finding, which the recheck covers.
            yield from find_scenarios((value.candidates, value.report))
        case msgspec.Struct():
            yield from find_scenarios(msgspec.structs.astuple(value))
        case tuple():
            for item in value:
                yield from find_scenarios(item)


def record_acknowledgements() -> None:
    """Scenarios are read from the executor's outcome, so those that the agent fails to send count too."""
    recorder = Recorder(Path(os.environ[PATH_VARIABLE]))
    run_job, submit_result = ExecutorPool.run_job, CoordinatorLink.submit_result
    pending: dict[str, set[tuple[str, bytes]]] = defaultdict(set)

    async def run_recorded_job(self: ExecutorPool, job, *arguments):
        outcome, cpu_seconds = await run_job(self, job, *arguments)
        pending[job.task.id].update(find_scenarios(outcome))
        return outcome, cpu_seconds

    async def submit_recorded_result(self: CoordinatorLink, submission: Submission):
        lengths = await submit_result(self, submission)
        time, outcome = get_time(), submission.outcome
        known = set(find_scenarios(outcome))
        if getattr(outcome, "is_final", True):
            seen = pending.pop(submission.task.id, set())
            known |= set() if isinstance(outcome, Failed) else seen
        for source in {source for source, _ in known}:
            scenarios = tuple(sorted(scenario for other, scenario in known if other == source))
            recorder.record_event(KnownScenarios(source, time, scenarios))
        return lengths

    ExecutorPool.run_job, CoordinatorLink.submit_result = run_recorded_job, submit_recorded_result
