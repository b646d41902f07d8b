"""The worker's program: pulls tasks, runs them on its executors, and submits the results."""

import asyncio
import logging
import math
import secrets
import socket
import time
from collections.abc import Awaitable
from contextlib import AsyncExitStack, suppress
from http import HTTPStatus
from pathlib import Path
from typing import Final, NamedTuple, get_args

import msgspec
from msgspec import structs
from prometheus_client import Metric

from forkhunt.cluster import tasks
from forkhunt.cluster.api import MAX_BODY_SIZE, BuildSet
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.streams import Lengths, covers_lengths, unite_lengths
from forkhunt.cluster.tasks import Assignment, Explored, ExploreTask, Failed, Outcome
from forkhunt.cluster.transport.blobs import BlobStore
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.metrics import create_metric, create_metrics_route
from forkhunt.cluster.transport.peers import call_with_retries, cancel_futures, create_session
from forkhunt.cluster.transport.request_metrics import RequestMetrics
from forkhunt.cluster.transport.serving import serve_routes
from forkhunt.cluster.worker.builds import WorkerBuilds
from forkhunt.cluster.worker.jobs import Job, find_full_disk
from forkhunt.cluster.worker.link import CoordinatorLink, ObsoleteTaskError, open_link
from forkhunt.cluster.worker.pool import ExecutorPool
from forkhunt.cluster.worker.results import (
    SampleThinner,
    get_evidence,
    merge_parts,
    pack_part,
    split_outcome,
)
from forkhunt.model.campaign import MAX_DURATION_S
from forkhunt.model.coverage import Coverage, merge_coverage, subtract_coverage
from forkhunt.model.errors import UnavailableError
from forkhunt.model.work import ExploreResult, Observations

MAX_POLL_RETRY_DELAY_S: Final = 1.0
FIRST_FAILURE_DELAY_S: Final = 0.05
MAX_FAILURE_DOUBLINGS: Final = 9
# A task's real time counts as work up to this multiple of its CPU time, plus the margin. The rest is time
# in which its executor was frozen or starved.
MAX_SLOWDOWN: Final = 2.0
WORK_MARGIN_S: Final = 1.0
# The hits that a unit of several parts holds back for its final result.
MAX_MERGED_HIT_SIZE: Final = MAX_BODY_SIZE // 4

_logger = logging.getLogger(__name__)


class TaskResult(NamedTuple):
    """What a task, or one of its parts, has returned and cost."""

    outcome: Outcome
    cpu_seconds: float = 0.0
    work_seconds: float = 0.0


async def serve_worker(
    cluster: Cluster,
    directory: Path,
    pool: ExecutorPool,
    host_name: str,
    campaign: str | None = None,
    metrics_listener: socket.socket | None = None,
    peer_listener: socket.socket | None = None,
    idle_timeout_s: float = math.inf,
) -> None:
    """Run a worker with its cache in `directory`, which the caller has locked. See `Agent.run_tasks`."""
    name = f"{host_name}/{secrets.token_hex(4)}"
    async with create_session(cluster, "worker") as session, pool.run_executors(), AsyncExitStack() as stack:
        link = await stack.enter_async_context(open_link(cluster, name))
        port = None if peer_listener is None else peer_listener.getsockname()[1]
        builds = WorkerBuilds(name, link, session, BlobStore(directory / "builds"), port)
        agent = Agent(name, link, builds, pool, campaign, directory)
        metrics_route = create_metrics_route(agent.collect_metrics)
        request_metrics = RequestMetrics()
        for listener, route in (metrics_listener, metrics_route), (peer_listener, builds.get_route()):
            if listener is not None:
                tls = cluster.create_tls_context("worker", is_server=True)
                server = serve_routes([route], listener, tls, msgspec.json, 1, request_metrics)
                await stack.enter_async_context(server)
        try:
            await agent.run_tasks(idle_timeout_s)
        finally:
            await link.announce_departure(name)


class Agent:
    """With a `campaign`, it runs only triage and the tasks that the campaign's verdict needs."""

    def __init__(
        self,
        name: str,
        link: CoordinatorLink,
        builds: WorkerBuilds,
        pool: ExecutorPool,
        campaign: str | None,
        directory: Path,
    ):
        self._directory = directory
        self._name = name
        self._link = link
        self._builds = builds
        self._pool = pool
        self._usage = pool.usage
        self._campaign = campaign
        # The executors that each held task still needs.
        self._demands: dict[str, int] = {}
        # By held task: `Submission.required_lengths`.
        self._saved_lengths: dict[str, Lengths] = {}
        self._assignments: dict[str, Assignment] = {}
        self._prefetched_ids: set[str] = set()
        self._last_task_at = time.monotonic()
        self._failed_build_sets: set[str] = set()
        self._suspended_count = 0
        self._consecutive_failure_count = 0
        self._has_capacity = asyncio.Event()
        # By kind of task and result. Prometheus's `increase` misses the first step of a new series.
        self._task_counts = {
            (tasks.get_kind(task_type), result): 0
            for task_type in get_args(tasks.Task)
            for result in ("completed", "failed")
        }
        self._cpu_seconds = 0.0
        # By campaign: what this worker has submitted, and need not send again.
        self._saved_coverage: dict[str, Coverage] = {}
        # A prefix of the log that holds `_saved_coverage`.
        self._coverage_lengths: Lengths = {}
        self._thinner = SampleThinner()

    async def run_tasks(self, idle_timeout_s: float = math.inf) -> None:
        """Run until cancelled, or until this worker has held no task for `idle_timeout_s`."""
        async with asyncio.TaskGroup() as group:
            polling = group.create_task(self._poll_tasks())
            idle_s = 0.0
            while idle_s < idle_timeout_s:
                await asyncio.sleep(min(idle_timeout_s - idle_s, MAX_DURATION_S))
                idle_s = 0.0 if self._demands else time.monotonic() - self._last_task_at
            _logger.info("no task for %g s; stopping", idle_timeout_s)
            polling.cancel()

    async def _poll_tasks(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._link.watch_coordinators())
            while True:
                coverage_lengths = self._coverage_lengths
                reply = await call_with_retries(self._send_poll, MAX_POLL_RETRY_DELAY_S)
                if reply.assignments and not covers_lengths(reply.lengths, coverage_lengths):
                    # A restore has lost records.
                    self._saved_coverage, self._coverage_lengths = {}, {}
                for assignment in reply.assignments:
                    if (task := assignment.task).id not in self._demands:
                        self._demands[task.id] = tasks.count_parts(task)
                        self._saved_lengths[task.id] = reply.lengths
                        self._assignments[task.id] = assignment
                        self._usage.record_event(task.build_set, "first_lease")
                        group.create_task(self._run_assignment(assignment))
                upcoming = {build_set.get_id(): build_set for build_set in reply.upcoming_builds}
                assigned_ids = {assignment.task.build_set for assignment in reply.assignments}
                for build_set_id, build_set in upcoming.items():
                    if build_set_id not in self._prefetched_ids and build_set_id not in assigned_ids:
                        group.create_task(self._prepare_builds(build_set))
                self._prefetched_ids = set(upcoming)
                if not self._count_free_executors():
                    self._has_capacity.clear()
                    with suppress(TimeoutError):
                        async with asyncio.timeout(reply.interval_s):
                            await self._has_capacity.wait()

    async def _prepare_builds(self, build_set: BuildSet) -> None:
        """Download and compile builds during the slow start of their campaign, or its rechecks."""
        builds = await self._builds.prefetch_builds(build_set)
        if builds and not self._demands:
            await self._pool.prepare_builds(build_set.protocol, builds)

    async def collect_metrics(self) -> list[Metric]:
        """Return this worker's metrics."""
        return [
            create_metric("worker_executors", "Executor processes.", self._pool.size),
            create_metric("worker_idle_executors", "Executors without a task.", self._count_free_executors()),
            create_metric("worker_tasks_total", "Finished tasks.", self._task_counts, ("kind", "result")),
            create_metric("worker_cpu_seconds_total", "CPU time of finished tasks.", self._cpu_seconds),
            *self._usage.collect_metrics(),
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
            failed_build_sets=list(self._failed_build_sets),
        )
        try:
            reply = await self._link.send_poll(poll)
        except UnavailableError:
            self._usage.record_failed_poll()
            raise
        granted_count = sum(tasks.count_parts(assignment.task) for assignment in reply.assignments)
        granted_share = min(1.0, granted_count / poll.free_count) if poll.free_count else 1.0
        self._usage.record_reply(granted_share, reply.no_task_s)
        return reply

    async def _run_assignment(self, assignment: Assignment) -> None:
        task = assignment.task
        if (result := await self._run_parts(assignment)) is None:
            self._release_task(task)
            self._has_capacity.set()
            return
        outcome, cpu_seconds, work_seconds = result
        if assignment.limits.thins_samples and isinstance(outcome, Explored):
            outcome = self._thinner.thin_samples(task.build_set, outcome)
        # Without a submission, the next poll releases the lease, and the task is assigned again.
        if isinstance(outcome, Failed) and outcome.full_directory:
            self._failed_build_sets.add(task.build_set)
        else:
            self._failed_build_sets.discard(task.build_set)
            outcome = await self._submit(task, outcome, cpu_seconds, work_seconds)
            self._usage.record_event(task.build_set, "first_result")
            self._usage.record_event(task.build_set, "last_result")
        self._release_task(task)
        self._task_counts[tasks.get_kind(task), "failed" if isinstance(outcome, Failed) else "completed"] += 1
        self._cpu_seconds += cpu_seconds
        if isinstance(outcome, Failed):
            _logger.error("task failed", extra={"task": task.id, "error": outcome.message})
            self._builds.clear_verified_builds()
            await self._back_off()
        else:
            self._consecutive_failure_count = 0
        self._has_capacity.set()

    def _release_task(self, task: tasks.Task) -> None:
        del self._demands[task.id], self._saved_lengths[task.id], self._assignments[task.id]
        self._pool.take_setup_seconds(task.id)
        self._last_task_at = time.monotonic()

    async def _run_parts(self, assignment: Assignment) -> TaskResult | None:
        """Return the merged result of all parts, or None if another worker has completed the task."""
        task = assignment.task
        part_count = tasks.count_parts(task)
        # All parts share one download.
        payloads = asyncio.create_task(self._link.fetch_payloads(task))
        try:
            parts = await asyncio.gather(
                *(self._run_part(assignment, part, payloads) for part in range(part_count))
            )
        finally:
            cancel_futures([payloads])
        if len(results := list(filter(None, parts))) < part_count:
            return None
        outcomes = [result.outcome for result in results]
        outcome = outcomes[0]
        if part_count > 1:
            outcome = merge_parts(list(map(get_evidence, outcomes)))
            if failure := next((item for item in outcomes if isinstance(item, Failed)), None):
                # The unit may never complete, so the hits and reports of its other parts are saved now.
                await self._submit(task, structs.replace(outcome, is_final=False))
                outcome = structs.replace(failure, observations=Observations())
        cpu_seconds = sum(result.cpu_seconds for result in results)
        return TaskResult(outcome, cpu_seconds, sum(result.work_seconds for result in results))

    async def _run_part(
        self, assignment: Assignment, part: int, payloads: Awaitable[list[bytes]]
    ) -> TaskResult | None:
        """Return None if another worker has completed the task."""
        task, started_at = assignment.task, time.monotonic()
        try:
            outcome, cpu_seconds = await self._run_job(assignment, part, payloads)
        except ObsoleteTaskError:
            return None
        except (RequestError, OSError) as error:
            failure = Failed(f"worker {self._name} cannot start the task: {error}")
            outcome, cpu_seconds = find_full_disk(error, lambda: self._directory) or failure, 0.0
        work_seconds = min(time.monotonic() - started_at, MAX_SLOWDOWN * cpu_seconds + WORK_MARGIN_S)
        if isinstance(outcome, Explored):
            outcome = pack_part(outcome, assignment.limits)
        if tasks.count_parts(task) > 1 and isinstance(outcome, Explored):
            outcome = await self._submit_discoveries(assignment, outcome)
        if self._demands[task.id] > 1:
            self._demands[task.id] -= 1
            # The parts of the next unit usually take this executor, and a poll would bring nothing.
            if self._count_free_executors():
                self._has_capacity.set()
        return TaskResult(outcome, cpu_seconds, work_seconds)

    async def _run_job(
        self, assignment: Assignment, part: int, payloads: Awaitable[list[bytes]]
    ) -> tuple[Outcome, float]:
        task, build_set = assignment.task, assignment.build_set
        with self._usage.track_wait("build_download"):
            builds = await self._builds.fetch_builds(build_set)
        self._usage.record_event(task.build_set, "builds_ready")
        with self._usage.track_wait("payload"):
            job = Job(task, build_set.protocol, builds, await payloads, part)
        if origin := assignment.origin:
            job.old_digests = {name: build.digest for name, build in origin.builds.items()}
            with self._usage.track_wait("build_download"):
                job.old_builds = await self._builds.fetch_builds(origin)
        if assignment.base:
            with self._usage.track_wait("build_download"):
                job.base_builds = await self._builds.fetch_builds(assignment.base)
        with self._usage.track_wait("feed"):
            corpus = await self._link.fetch_feed(task.corpus, task) if isinstance(task, ExploreTask) else None
        needs_known = not isinstance(task, tasks.ConfirmTask | tasks.AuditTask)
        with self._usage.track_wait("feed"):
            known = await self._link.fetch_feed(assignment.known, task) if needs_known else None
        return await self._pool.run_job(job, corpus, known)

    async def _submit_discoveries(self, assignment: Assignment, outcome: Explored) -> Outcome:
        """Save a part's candidates, corpus and bulky hits without waiting for its unit. Return the rest."""
        task, result = assignment.task, outcome.result
        hit_size = sum(len(batch.data) for batch in outcome.hit_batches)
        batches = outcome.hit_batches if hit_size * tasks.count_parts(task) > MAX_MERGED_HIT_SIZE else ()
        # In a large fleet, a request for each part's entries would cost more than their delay does.
        has_urgent_entries = result.corpus and assignment.limits.corpus_size is None
        if not (result.candidates or has_urgent_entries or batches):
            return outcome
        discoveries = ExploreResult(tasks.add_statistics([]), result.corpus, result.candidates)
        submitted = await self._submit(task, Explored(discoveries, is_final=False, hit_batches=batches))
        if isinstance(submitted, Failed):
            return submitted
        rest = structs.replace(result, candidates=(), corpus=())
        return structs.replace(outcome, result=rest, hit_batches=() if batches else outcome.hit_batches)

    async def _submit(
        self, task: tasks.Task, outcome: Outcome, cpu_seconds: float = 0.0, work_seconds: float = 0.0
    ) -> Outcome:
        """Return what was submitted: `outcome`, or a failure if the coordinators rejected it."""
        unreported = self._pool.get_unreported_cpu_seconds()
        campaign = task.campaign if isinstance(task, ExploreTask | tasks.ScenarioTask) else ""
        coverage: Coverage = {}
        setup_seconds = self._pool.take_setup_seconds(task.id) if cpu_seconds else 0.0
        if isinstance(outcome, Explored):
            coverage = subtract_coverage(outcome.result.coverage, self._saved_coverage.get(campaign, {}))
            outcome = structs.replace(outcome, result=structs.replace(outcome.result, coverage=coverage))
        try:
            for part in split_outcome(outcome):
                attempt, required = secrets.token_hex(8), self._saved_lengths[task.id]
                submission = tasks.Submission(
                    self._name, attempt, task, part, cpu_seconds, unreported, work_seconds, required
                )
                submission.setup_seconds = setup_seconds
                with self._usage.track_wait("result_upload"):
                    lengths = await self._send_submission(submission)
                # Another part of the unit can have been saved meanwhile.
                self._saved_lengths[task.id] = unite_lengths([self._saved_lengths[task.id], lengths])
        except (RequestError, OSError) as error:
            if not isinstance(outcome, Failed):
                return await self._submit(task, Failed(f"the result was rejected: {error}"), cpu_seconds)
        if campaign and coverage:
            self._coverage_lengths = unite_lengths([self._coverage_lengths, self._saved_lengths[task.id]])
            self._saved_coverage[campaign] = merge_coverage(
                [self._saved_coverage.get(campaign, {}), coverage]
            )
        return outcome

    async def _send_submission(self, submission: tasks.Submission) -> Lengths:
        """After a restore, the coordinators can lack the build set of `submission`, and even its files."""
        assignment = self._assignments[submission.task.id]
        submission.build_set, submission.signature = assignment.build_set, assignment.signature
        while True:
            try:
                return await self._link.submit_result(submission)
            except RequestError as error:
                if error.status != HTTPStatus.FAILED_DEPENDENCY:
                    raise
            for build in (await self._builds.fetch_builds(assignment.build_set)).values():
                await self._link.upload_build(build)

    async def _back_off(self) -> None:
        """Suspend one executor, so that a faulty machine cannot fail tasks at full speed."""
        doublings = min(self._consecutive_failure_count // self._pool.size, MAX_FAILURE_DOUBLINGS)
        self._consecutive_failure_count += 1
        self._suspended_count += 1
        with self._usage.track_wait("backoff"):
            await asyncio.sleep(FIRST_FAILURE_DELAY_S * 2**doublings)
        self._suspended_count -= 1
