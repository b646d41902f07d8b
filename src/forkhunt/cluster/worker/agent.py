"""The worker's program: pulls tasks, runs them on its executors, and submits the results."""

import asyncio
import logging
import secrets
import socket
from collections import Counter
from collections.abc import Sequence
from contextlib import AsyncExitStack, suppress
from pathlib import Path
from typing import Final

import msgspec
from msgspec import structs
from prometheus_client import Metric

from forkhunt.cluster import tasks
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.errors import RequestError
from forkhunt.cluster.metrics import create_metric, create_metrics_route
from forkhunt.cluster.peers import call_with_retries, connect_coordinators, create_session
from forkhunt.cluster.serving import serve_routes
from forkhunt.cluster.storage.messages import Position
from forkhunt.cluster.tasks import Assignment, Explored, ExploreTask, Failed, Outcome
from forkhunt.cluster.worker.jobs import Job
from forkhunt.cluster.worker.link import CoordinatorLink
from forkhunt.cluster.worker.pool import ExecutorPool
from forkhunt.model.work import Duplicate, ExploreResult

MAX_POLL_RETRY_DELAY_S: Final = 1.0
FIRST_FAILURE_DELAY_S: Final = 0.05
MAX_FAILURE_DOUBLINGS: Final = 9

_logger = logging.getLogger(__name__)


async def serve_worker(
    cluster: Cluster,
    directory: Path,
    pool: ExecutorPool,
    host_name: str,
    campaign: str | None = None,
    metrics_listener: socket.socket | None = None,
) -> None:
    """Run a worker with its cache in `directory`, which the caller has locked, until cancelled."""
    name = f"{host_name}/{secrets.token_hex(4)}"
    async with create_session(cluster, "worker") as session, pool.run_executors(), AsyncExitStack() as stack:
        link = CoordinatorLink(connect_coordinators(session, cluster), directory, name)
        agent = Agent(name, link, pool, campaign)
        if metrics_listener is not None:
            routes = [create_metrics_route(agent.collect_metrics)]
            tls = cluster.create_tls_context("worker", is_server=True)
            await stack.enter_async_context(serve_routes(routes, metrics_listener, tls, msgspec.json, 1))
        await agent.run_tasks()


class Agent:
    """With a `campaign`, it runs only triage and the tasks that the campaign's verdict needs."""

    def __init__(self, name: str, link: CoordinatorLink, pool: ExecutorPool, campaign: str | None):
        self._name = name
        self._link = link
        self._pool = pool
        self._campaign = campaign
        # The executors that each held task still needs.
        self._demands: dict[str, int] = {}
        self._suspended_count = 0
        self._consecutive_failure_count = 0
        self._has_capacity = asyncio.Event()
        # By kind of task and result.
        self._task_counts: Counter[tuple[str, str]] = Counter()
        self._cpu_seconds = 0.0

    async def run_tasks(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as group:
            group.create_task(self._link.watch_coordinators())
            while True:
                reply = await call_with_retries(self._send_poll, MAX_POLL_RETRY_DELAY_S)
                for assignment in reply.assignments:
                    if (task := assignment.task).id not in self._demands:
                        self._demands[task.id] = _count_parts(task)
                        group.create_task(self._run_assignment(assignment))
                if not self._count_free_executors():
                    self._has_capacity.clear()
                    with suppress(TimeoutError):
                        async with asyncio.timeout(reply.interval_s):
                            await self._has_capacity.wait()

    async def collect_metrics(self) -> list[Metric]:
        """Return this worker's metrics."""
        return [
            create_metric("worker_executors", "Executor processes.", self._pool.size),
            create_metric("worker_idle_executors", "Executors without a task.", self._count_free_executors()),
            create_metric("worker_tasks_total", "Finished tasks.", self._task_counts, ("kind", "result")),
            create_metric("worker_cpu_seconds_total", "CPU time of finished tasks.", self._cpu_seconds),
        ]

    def _count_free_executors(self) -> int:
        return max(0, self._pool.size - self._suspended_count - sum(self._demands.values()))

    async def _send_poll(self) -> tasks.PollReply:
        poll = tasks.PollRequest(
            worker=self._name,
            executor_count=self._pool.size,
            free_count=self._count_free_executors(),
            held=list(self._demands),
            unreported_cpu_seconds=self._pool.get_unreported_cpu_seconds(),
            campaign=self._campaign,
            interval_s=self._link.poll_interval_s,
        )
        return await self._link.send_poll(poll)

    async def _run_assignment(self, assignment: Assignment) -> None:
        task = assignment.task
        part_count = _count_parts(task)
        results = await asyncio.gather(*(self._run_part(assignment, part) for part in range(part_count)))
        outcomes = [outcome for outcome, _ in results]
        outcome = await self._submit(
            task, outcomes[0] if part_count == 1 else _merge_parts(outcomes), sum(cpu for _, cpu in results)
        )
        del self._demands[task.id]
        self._task_counts[tasks.get_kind(task), "failed" if isinstance(outcome, Failed) else "completed"] += 1
        self._cpu_seconds += sum(cpu for _, cpu in results)
        if isinstance(outcome, Failed):
            _logger.error("task failed", extra={"task": task.id, "error": outcome.message})
            self._link.distrust_builds()
            await self._back_off()
        else:
            self._consecutive_failure_count = 0
        self._has_capacity.set()

    async def _run_part(self, assignment: Assignment, part: int) -> tuple[Outcome, float]:
        task, build_set = assignment.task, assignment.build_set
        try:
            paths = await self._link.fetch_builds(build_set)
            builds = {
                name: (build.digest, build.runtime, str(paths[name].resolve()))
                for name, build in build_set.builds.items()
            }
            job = Job(
                task, build_set.protocol, builds, await self._link.fetch_payloads(_get_inputs(task)), part
            )
            corpus = await self._link.fetch_feed(task.corpus) if isinstance(task, ExploreTask) else None
            needs_known = isinstance(task, ExploreTask | tasks.ScenarioTask | tasks.AnalyzeTask)
            known = await self._link.fetch_feed(assignment.known) if needs_known else None
            outcome, cpu_seconds = await self._pool.run_job(job, corpus, known)
        except (RequestError, OSError) as error:
            outcome, cpu_seconds = Failed(f"worker {self._name} cannot start the task: {error}"), 0.0
        if _count_parts(task) > 1 and isinstance(outcome, Explored):
            outcome = await self._submit_discoveries(task, outcome)
        if self._demands[task.id] > 1:
            self._demands[task.id] -= 1
            self._has_capacity.set()
        return outcome, cpu_seconds

    async def _submit_discoveries(self, task: tasks.Task, outcome: Explored) -> Outcome:
        """Save a part's candidates and coverage without waiting for its unit, and return the rest."""
        result = outcome.result
        if result.candidates or result.corpus:
            discoveries = ExploreResult(tasks.add_statistics([]), result.corpus, result.candidates)
            if isinstance(submitted := await self._submit(task, Explored(discoveries, False), 0.0), Failed):
                return submitted
        return Explored(structs.replace(result, candidates=(), corpus=()))

    async def _submit(self, task: tasks.Task, outcome: Outcome, cpu_seconds: float) -> Outcome:
        """Return what was submitted: `outcome`, or a failure if the coordinators rejected it."""
        unreported = self._pool.get_unreported_cpu_seconds()
        submission = tasks.Submission(
            self._name, secrets.token_hex(8), task, outcome, cpu_seconds, unreported
        )
        try:
            await self._link.submit_result(submission)
        except RequestError as error:
            if not isinstance(outcome, Failed):
                return await self._submit(task, Failed(f"the result was rejected: {error}"), cpu_seconds)
        return outcome

    async def _back_off(self) -> None:
        """Suspend one executor, so that a faulty machine cannot fail tasks at full speed."""
        doublings = min(self._consecutive_failure_count // self._pool.size, MAX_FAILURE_DOUBLINGS)
        self._consecutive_failure_count += 1
        self._suspended_count += 1
        await asyncio.sleep(FIRST_FAILURE_DELAY_S * 2**doublings)
        self._suspended_count -= 1


def _count_parts(task: tasks.Task) -> int:
    return task.part_count if isinstance(task, ExploreTask) else 1


def _get_inputs(task: tasks.Task) -> Sequence[Position]:
    match task:
        case ExploreTask():
            return []
        case tasks.ScenarioTask():
            return [task.scenarios]
        case tasks.AnalyzeTask():
            return [task.candidate]
        case tasks.ConfirmTask():
            return task.forms
        case tasks.RecheckTask():
            return task.reproductions
        case tasks.AuditTask():
            return [task.sample]


def _merge_parts(outcomes: Sequence[Outcome]) -> Outcome:
    """Return one result whose size does not depend on the number of parts, or the first failure."""
    results = []
    for outcome in outcomes:
        if not isinstance(outcome, Explored):
            return outcome
        results.append(outcome.result)
    duplicates: dict[str, Duplicate] = {}
    for duplicate in (item for result in results for item in result.duplicates):
        previous = duplicates.get(duplicate.signature)
        hit_count = duplicate.hit_count + (previous.hit_count if previous else 0)
        duplicates[duplicate.signature] = structs.replace(duplicate, hit_count=hit_count)
    reports = {(report.kind, report.key): report for result in results for report in result.reports}
    return Explored(
        ExploreResult(
            statistics=tasks.add_statistics(result.statistics for result in results),
            duplicates=tuple(duplicates.values()),
            reports=tuple(reports.values()),
            audit_samples=results[0].audit_samples,
        )
    )
