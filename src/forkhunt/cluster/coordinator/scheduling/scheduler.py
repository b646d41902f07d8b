"""Answers workers' polls. Any coordinator does so for the workers that choose it; none is elected."""

import asyncio
import secrets
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import filterfalse

from forkhunt.cluster import records
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.scheduling import planner
from forkhunt.cluster.coordinator.scheduling.clock import CampaignClock, get_work_seconds
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.scheduling.remote_workers import fetch_workers
from forkhunt.cluster.coordinator.scheduling.results import save_confirmed_occurrences
from forkhunt.cluster.coordinator.scheduling.shares import Shares
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState, Queue
from forkhunt.cluster.tasks import (
    TRIAGE_TASK_TYPES,
    AnalyzeTask,
    Assignment,
    AuditTask,
    ConfirmTask,
    ExploreTask,
    Failed,
    PollReply,
    PollRequest,
    RecheckTask,
    RerunTask,
    Task,
    count_parts,
    get_host,
)
from forkhunt.cluster.transport.errors import REQUEST_ERRORS
from forkhunt.cluster.transport.peers import Peer
from forkhunt.model.errors import UnavailableError


@dataclass(eq=False)
class _Waiter:
    poll: PollRequest
    deadline: float
    reply: asyncio.Future[list[Assignment]]
    free_count: int
    assignments: list[Assignment] = field(default_factory=list)
    # The end of the first pass that had no task for it, and the time from then to the start of its last.
    refused_at: float | None = None
    no_task_s: float = 0.0


class Scheduler:
    """One pass reads from a majority, assigns tasks, saves the new units, and only then replies."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState, coordinators: Sequence[Peer]):
        self.fleet = Fleet()
        self._coordinators = coordinators
        self._remote_workers_expire_at = 0.0
        self._log = log
        self._state = state
        self._waiters: dict[str, _Waiter] = {}
        self._pass_requested = asyncio.Event()
        self._lost_leases: Counter[str] = Counter()
        self._clocks: dict[str, CampaignClock] = {}
        # By id: when this scheduler first saw another's unit without a lease, oldest first.
        self._foreign_units: dict[str, float] = {}
        # Tasks whose turn came on a machine that they avoid. Other builds could keep the rest for ever.
        self._deferred_ids: set[str] = set()
        # By campaign filter: the executors that the last pass left without a task.
        self._idle_counts: Counter[str | None] = Counter()
        self._last_pass_at = time.monotonic()
        self._takeover_at: float | None = None
        self.pass_count = 0
        self.pass_seconds = 0.0

    async def serve_poll(self, poll: PollRequest) -> PollReply:
        """Return work, or nothing after the poll interval. A busy worker gets an early reply."""
        self._expire_workers()
        if not self.fleet.workers:
            # Another coordinator may have served the workers, and counted their work, in the meantime.
            self._clocks = {key: self._create_clock(self._state.campaigns[key]) for key in self._clocks}
            self._idle_counts.clear()
            self._deferred_ids.clear()
            self._takeover_at = None
            self._last_pass_at = time.monotonic()
        self.fleet.register_poll(poll)
        interval_s = self.fleet.poll_interval_s
        wait_s = min(interval_s, poll.interval_s) if poll.free_count else 0.0
        reply = asyncio.get_running_loop().create_future()
        waiter = self._waiters[poll.worker] = _Waiter(poll, time.monotonic() + wait_s, reply, poll.free_count)
        self._pass_requested.set()
        try:
            async with asyncio.timeout(wait_s + tuning.READ_TIMEOUT_S + 1):
                assignments = await reply
        except TimeoutError:
            raise UnavailableError("no majority of storage nodes answered") from None
        finally:
            if self._waiters.get(poll.worker) is waiter:
                del self._waiters[poll.worker]
        # Otherwise each round of the slow start would wait for its own downloads.
        upcoming_builds = {
            campaign.build_set: campaign.spec.build_set
            for campaign in self._state.campaign_index.open
            if poll.campaign in (None, campaign.id)
        }
        lengths = self._state.applied if assignments else {}
        return PollReply(assignments, interval_s, list(upcoming_builds.values()), lengths, waiter.no_task_s)

    def request_pass(self) -> None:
        """Let waiting workers have the tasks that have just been added."""
        self._pass_requested.set()

    def get_elapsed_s(self, campaign_id: str) -> float:
        """Return how much of its duration a campaign has used since it completed its first unit."""
        clock = self._clocks.get(campaign_id)
        return max(clock.elapsed_s if clock else 0.0, self._state.campaigns[campaign_id].elapsed_s)

    async def run_passes(self) -> None:
        """Run until cancelled."""
        while True:
            deadlines = [waiter.deadline for waiter in self._get_waiters()]
            with suppress(TimeoutError):
                timeout_s = min(deadlines) - time.monotonic() if deadlines else None
                async with asyncio.timeout(timeout_s):
                    await self._pass_requested.wait()
            self._pass_requested.clear()
            if not self._get_waiters():
                continue
            started_at = time.monotonic()
            try:
                await self._run_pass()
            except REQUEST_ERRORS as error:
                self._takeover_at = None  # The workers now try the other coordinators.
                for waiter in self._get_waiters():
                    waiter.reply.set_exception(UnavailableError(str(error)))
            self.pass_count += 1
            self.pass_seconds += time.monotonic() - started_at
            await asyncio.sleep(
                min(tuning.MAX_PASS_INTERVAL_S, len(self.fleet.workers) * tuning.PASS_INTERVAL_PER_WORKER_S)
            )

    def count_workers(self) -> tuple[int, int]:
        """Return the numbers of live workers and of their executors."""
        self._expire_workers()
        return len(self.fleet.workers), self.fleet.executor_count

    def _create_clock(self, campaign: CampaignState) -> CampaignClock:
        return CampaignClock(self.get_elapsed_s(campaign.id), get_work_seconds(self._state, campaign))

    def _get_waiters(self) -> list[_Waiter]:
        return [waiter for waiter in self._waiters.values() if not waiter.reply.done()]

    async def _run_pass(self) -> None:
        # Polls that arrive during this read wait for the next, which shows what their workers completed.
        waiters, started_at = self._get_waiters(), time.monotonic()
        await self._log.synchronize()
        # The coordinator that stored the last confirmation can have failed before it saved the finding.
        await save_confirmed_occurrences(self._log, self._state)
        await self._update_remote_workers(waiters)
        # A pause of this process can outlast the lease of a waiting worker, which then gets no task.
        self._expire_workers()
        waiters = [waiter for waiter in waiters if self.fleet.workers.get(waiter.poll.worker) is waiter.poll]
        has_records = self._close_campaigns()
        takes_over = self._can_take_over()
        if idle := [waiter for waiter in waiters if waiter.free_count > 0]:
            has_records |= self._assign_work(idle, takes_over=takes_over)
        self._idle_counts.clear()
        for waiter in idle:
            self._idle_counts[waiter.poll.campaign] += waiter.free_count
        if has_records:
            await self._log.save_records()
        for waiter in waiters:
            waiter.no_task_s = started_at - (waiter.refused_at or started_at)
            waiter.refused_at = waiter.refused_at or time.monotonic()
            if not waiter.reply.done() and (waiter.assignments or waiter.deadline <= time.monotonic()):
                waiter.reply.set_result(waiter.assignments)

    async def _update_remote_workers(self, waiters: list[_Waiter]) -> None:
        """Before a finder's machine confirms its own finding, look for another among all coordinators."""
        fleet = self.fleet
        if time.monotonic() < self._remote_workers_expire_at:
            return
        fleet.remote_workers = []
        idle_hosts = {get_host(waiter.poll.worker) for waiter in waiters if waiter.free_count}
        if any(
            host in idle_hosts and not fleet.has_other_host(host, builds.id)
            for builds in self._state.builds.values()
            for task in builds.get_tasks(ConfirmTask).values()
            if task.id not in fleet.leases
            for host in map(get_host, task.avoided_workers)
        ):
            polls = await fetch_workers(self._coordinators)
            fleet.remote_workers = [poll for poll in polls if poll.worker not in fleet.workers]
            self._remote_workers_expire_at = time.monotonic() + tuning.MIN_POLL_INTERVAL_S

    def _can_take_over(self) -> bool:
        """After a failover, wait until the workers have had time to report the tasks that they hold."""
        if self._takeover_at is None:
            has_tasks = any(builds.get_tasks(ExploreTask) for builds in self._state.builds.values())
            must_wait = has_tasks or any(poll.is_fallback for poll in self.fleet.workers.values())
            # The interval that the previous coordinator gave reflects the size of the whole fleet.
            interval_s = max((poll.interval_s for poll in self.fleet.workers.values()), default=0.0)
            self._takeover_at = time.monotonic() + (2 * interval_s if must_wait else 0)
            if any(any(builds.tasks.values()) for builds in self._state.builds.values()):
                self.fleet.complete_at = time.monotonic() + tuning.FAILOVER_POLL_COUNT * interval_s
        return time.monotonic() >= self._takeover_at

    def _can_be_running_elsewhere(self, task: Task) -> bool:
        """Coordinators share no leases, and one slow poll sends a worker to the next coordinator."""
        if not isinstance(task, ExploreTask) or task.id == planner.compute_unit_id(
            task.campaign, self._log.stream, task.first_part
        ):
            return False
        first_seen_at = self._foreign_units.setdefault(task.id, now := time.monotonic())
        if len(self._foreign_units) > tuning.MAX_FOREIGN_UNITS:
            del self._foreign_units[next(iter(self._foreign_units))]
        nominal_duration_s = task.event_budget / tuning.EVENTS_PER_CORE_SECOND
        return now - first_seen_at < tuning.OVERDUE_UNIT_FACTOR * nominal_duration_s

    def _expire_workers(self) -> None:
        for poll in self.fleet.expire_workers():
            # If no worker is left, they have probably moved to another coordinator.
            for task_id in poll.held if self.fleet.workers else ():
                self._count_lost_lease(task_id, poll.worker)

    def _count_lost_lease(self, task_id: str, worker: str) -> None:
        for builds in self._state.builds.values():
            if reruns.find_task(self._state, builds, task_id):
                self._lost_leases[task_id] += 1
                if self._lost_leases[task_id] % tuning.LOST_LEASES_PER_FAILURE == 0:
                    failure = Failed(
                        f"{tuning.LOST_LEASES_PER_FAILURE} workers stopped responding while they ran it",
                        is_worker_lost=True,
                    )
                    attempt = secrets.token_hex(8)
                    self._log.append_record(
                        records.TaskFailed(
                            builds.id, task_id, worker, attempt, failure, check_version=records.CHECK_VERSION
                        )
                    )

    def _close_campaigns(self) -> bool:
        now = time.monotonic()
        # Time in which this process was paused, or had no majority, does not count.
        step_s = min(now - self._last_pass_at, 2 * self.fleet.poll_interval_s)
        self._last_pass_at = now
        executor_counts = self.fleet.count_concurrent_executors()
        self._clocks = {
            campaign.id: self._clocks.get(campaign.id) or self._create_clock(campaign)
            for campaign in self._state.campaign_index.open
            if not executor_counts.keys().isdisjoint([None, campaign.id])
        }
        has_closed = False
        for campaign_id, clock in self._clocks.items():
            campaign = self._state.campaigns[campaign_id]
            clock.observe_fleet(campaign, executor_counts[None] + executor_counts[campaign.id])
            idle_count = self._idle_counts[None] + self._idle_counts[campaign.id]
            work_s = get_work_seconds(self._state, campaign)
            # The first units also load the builds and, with an empty cache, compile the simulator.
            clock.advance_time(step_s if campaign.completed_unit_count else 0.0, idle_count, work_s)
            elapsed_s = self.get_elapsed_s(campaign.id)
            if reason := planner.get_close_reason(campaign, elapsed_s):
                self._log.append_record(
                    records.CampaignClosed(
                        campaign.id, reason, elapsed_s, campaign.resume_count, counts_only_own_work=True
                    )
                )
                has_closed = True
        return has_closed

    def _assign_work(self, idle: list[_Waiter], *, takes_over: bool) -> bool:
        """Give tasks to `idle`, which loses its busy waiters. Return whether a unit was issued."""
        state, fleet = self._state, self.fleet
        shares = Shares(state, fleet)

        def find_urgent_tasks(queue: Queue) -> Iterator[Task]:
            tasks = planner.find_urgent_tasks(state, fleet, shares, queue) if takes_over else ()
            return filterfalse(self._can_be_running_elsewhere, tasks)

        # Two schedulers could each reserve the last scenarios of a limit.
        campaigns = {
            key: [campaign for campaign in items if takes_over or campaign.spec.scenario_limit is None]
            for key, items in shares.open_campaigns.items()
        }
        has_issued = self._divide_executors(idle, shares, find_urgent_tasks, campaigns)
        if takes_over and idle:
            self._divide_executors(idle, shares, partial(planner.find_spare_tasks, state, fleet, shares), {})
        return has_issued

    def _divide_executors(
        self,
        idle: list[_Waiter],
        shares: Shares,
        find_tasks: Callable[[Queue], Iterator[Task]],
        campaigns: Mapping[str, Sequence[CampaignState]],
    ) -> bool:
        """Let the queues take turns. Each gets its tasks, and then new units of its `campaigns`."""
        queues = {key: find_tasks(key) for key in shares.names}
        units = {Queue(key): self._issue_units(items, idle) for key, items in campaigns.items()}
        # None stands for a new unit.
        heads = {key: head for key, queue in queues.items() if (head := next(queue, None)) or key in units}

        def get_rank(priority_queue: Queue | None, key: Queue) -> tuple[float, ...]:
            head, order = heads[key], planner.TASK_ORDER
            has_waited = head is not None and head.id in self._deferred_ids
            type_index = order.index(type(head)) if head else len(order)
            return not has_waited, key != priority_queue, *shares.get_usage(key), type_index

        has_issued = False
        while idle and heads:
            key = min(heads, key=partial(get_rank, shares.find_priority_queue(heads)))
            if task := heads[key]:
                suitable = (
                    item for item in idle if planner.can_run_task(self._state, self.fleet, item.poll, task)
                )
                if waiter := next(suitable, None):
                    self._assign_task(task, waiter, idle)
                    shares.add_executors(key, count_parts(task))
                    self._deferred_ids.discard(task.id)
                elif task.avoided_workers or task.id in self._state.builds[task.build_set].failures:
                    self._deferred_ids.add(task.id)
                heads[key] = next(queues[key], None)
            elif key in units and (unit := next(units[key], None)):
                shares.add_executors(key, unit.part_count)
                has_issued = True
            else:
                del heads[key]
        return has_issued

    def _assign_task(self, task: Task, waiter: _Waiter, idle: list[_Waiter]) -> None:
        known = task.known if isinstance(task, ExploreTask) else self._state.get_snapshot(task.build_set)
        assignment = Assignment(task, self._state.builds[task.build_set].build_set, known)
        if isinstance(task, RecheckTask | RerunTask):
            assignment.origin = self._state.builds[task.origin].build_set
        assignment.limits = planner.choose_result_limits(self._state, self.fleet, task)
        waiter.assignments.append(assignment)
        waiter.free_count -= count_parts(task)
        self.fleet.grant_lease(waiter.poll, task.id)
        # Rotation spreads consecutive tasks, such as two confirmations, over the workers.
        idle.remove(waiter)
        idle += [waiter] if waiter.free_count > 0 else []

    def _is_duration_covered(self, campaign: CampaignState) -> bool:
        """Return whether the running tasks have already worked for the rest of the duration of `campaign`.

        Only their completions close it. If they are lost instead, it gets units again.
        """
        clock = self._clocks.get(campaign.id)
        if clock is None or not planner.is_duration_over(
            campaign, clock.predict_elapsed_s(self.fleet.unreported_cpu_seconds)
        ):
            return False
        # A poll has one CPU time for all its tasks, and `campaign` must not wait for those of others.
        builds = self._state.builds[campaign.build_set]
        # An analysis or a confirmation usually blocks the builds, and then counts.
        triage_types = TRIAGE_TASK_TYPES if builds.saved else (AnalyzeTask, ConfirmTask)
        own_ids = {
            task.id
            for tasks in builds.tasks.values()
            for task in tasks.values()
            if isinstance(task, triage_types)
            or (isinstance(task, ExploreTask | AuditTask) and task.campaign == campaign.id)
        }
        running_work_s = sum(
            poll.unreported_cpu_seconds
            for poll in self.fleet.workers.values()
            if own_ids.issuperset(poll.held)
        )
        return planner.is_duration_over(campaign, clock.predict_elapsed_s(running_work_s))

    def _issue_units(self, campaigns: Sequence[CampaignState], idle: list[_Waiter]) -> Iterator[ExploreTask]:
        """Issue and assign one unit of `campaigns` in each iteration, while any of `idle` accepts one."""
        planners = [
            planner.UnitPlanner(self._state, self.fleet, campaign, self._log.stream)
            for campaign in campaigns
            if planner.get_close_reason(campaign, self.get_elapsed_s(campaign.id)) is None
            and not self._is_duration_covered(campaign)
        ]
        hints = self._state.hints
        # Whether there is a unit depends only on a worker's campaign filter.
        exhausted_filters: set[str | None] = set()
        while waiter := next((item for item in idle if item.poll.campaign not in exhausted_filters), None):
            # The campaigns divide the share of their builds equally, and take turns if it is too small.
            planners.sort(key=lambda item: (item.open_unit_count, hints.turns.get(item.campaign.id, 0)))
            task = next(filter(None, (item.create_unit(waiter.poll) for item in planners)), None)
            if task is None:
                exhausted_filters.add(waiter.poll.campaign)
                continue
            feature_count = self._state.count_features(self._state.campaigns[task.campaign])
            elapsed_s, peak_fleet = self.get_elapsed_s(task.campaign), self._clocks[task.campaign].peak_fleet
            self._log.append_record(
                records.UnitIssued(task, elapsed_s, feature_count, peak_fleet, counts_only_own_work=True)
            )
            self._assign_task(task, waiter, idle)
            hints.queue_campaign(task.campaign)
            yield task
