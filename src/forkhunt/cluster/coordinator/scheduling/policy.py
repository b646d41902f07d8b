"""Scheduling without I/O or a clock: `step` takes an event and the time, and returns what is to be done.

The caller applies the log's records to the state, and performs the actions in order (scheduler.py). One
pass is `ReadStarted`, a majority read, and `ReadFinished`. It ends with `Reply` actions, or `PassFailed`.
"""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import islice
from random import Random

from forkhunt.cluster import records
from forkhunt.cluster.api import compute_id
from forkhunt.cluster.check_api import get_check_id
from forkhunt.cluster.check_records import CheckAdvanced, CheckTaskFailed
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.checks.verdict import list_closings, list_due_records
from forkhunt.cluster.coordinator.scheduling import planner
from forkhunt.cluster.coordinator.scheduling.assignment import TaskAssigner
from forkhunt.cluster.coordinator.scheduling.check_assignment import CheckAssigner
from forkhunt.cluster.coordinator.scheduling.clock import CampaignClocks
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet, Waiter
from forkhunt.cluster.coordinator.scheduling.retirement import list_due_retirements
from forkhunt.cluster.coordinator.scheduling.shares import find_awaited_builds
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.decision_records import SYSTEM_ACTOR
from forkhunt.cluster.coordinator.state.retirement import create_retirements
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.tasks import Assignment, ConfirmTask, ExploreTask, Failed, PollRequest, get_host


@dataclass(frozen=True)
class PollArrived:
    """It replaces any earlier poll of its worker, which then gets no reply."""

    poll: PollRequest


@dataclass(frozen=True)
class PollAbandoned:
    """Nothing waits for the reply to `poll` any more."""

    poll: PollRequest


@dataclass(frozen=True)
class WorkerDeparted:
    """Its leases end at once, and count as no failure of their tasks."""

    worker: str


class TimePassed:
    """Only expires workers."""


class ReadStarted:
    """The pass serves the polls that have arrived so far. Its read shows what their workers completed."""


@dataclass(frozen=True)
class ReadFinished:
    """The state is current. After a `FetchWorkers`, this event follows again, with `remote_workers`."""

    remote_workers: list[PollRequest] | None = None


class PassFailed:
    """No majority answered, so the caller refuses every waiting poll."""


@dataclass(frozen=True)
class AppendRecord:
    """`record` must be saved before any `Reply` of the same step is sent."""

    record: records.LogRecord


@dataclass(frozen=True)
class Reply:
    """The answer to `poll`. `no_task_s` is as in `PollReply`."""

    poll: PollRequest
    assignments: list[Assignment]
    no_task_s: float


class FetchWorkers:
    """The pass needs the workers of the other coordinators (remote_workers.py)."""


class RequestPass:
    """Another pass can find work for the polls that still wait."""


Event = PollArrived | PollAbandoned | WorkerDeparted | TimePassed | ReadStarted | ReadFinished | PassFailed
Action = AppendRecord | Reply | FetchWorkers | RequestPass


class SchedulingPolicy:
    """The actions depend only on `stream`, which its caller writes, the records and the events.

    `get_wall_time` only dates retirements and the results of checks, for `cluster prune`.
    """

    def __init__(self, state: CoordinatorState, stream: int, get_wall_time: Callable[[], float] = float):
        self._get_wall_time = get_wall_time
        self.fleet = Fleet()
        self.clocks = CampaignClocks(state, self.fleet)
        self._state = state
        self._stream = stream
        self._assigner = TaskAssigner(state, self.fleet, self.clocks, stream, Random(stream))
        self._check_assigner = CheckAssigner(state, self.fleet, stream)
        # By worker.
        self._waiters: dict[str, Waiter] = {}
        self._pass_waiters: list[Waiter] = []
        self._pass_started_at = 0.0
        self._pass_closings: set[tuple[str, int]] = set()
        self._remote_workers_expire_at = 0.0
        # By task: the workers that expired with it since its last failure, and have not returned.
        self._lost_workers: dict[str, set[str]] = {}
        # By expired worker, oldest first: its tasks.
        self._lost_leases: dict[str, list[str]] = {}
        self._failure_count = 0
        self._takeover_at: float | None = None
        # Until then, further workers may still be on their way from another coordinator.
        self._fleet_complete_at = 0.0

    def get_next_deadline(self) -> float | None:
        """Return the time from which a pass answers a poll even without a task, if any waits."""
        return min((waiter.deadline for waiter in self._waiters.values()), default=None)

    def step(self, event: Event, now: float) -> list[Action]:
        """Return the actions that `event` causes. `now` is in seconds, and never decreases."""
        actions = (
            [] if isinstance(event, ReadStarted | PollAbandoned | PassFailed) else self._expire_workers(now)
        )
        match event:
            case PollArrived(poll):
                self._add_poll(poll, now)
            case PollAbandoned(poll) if (waiter := self._waiters.get(poll.worker)) and waiter.poll is poll:
                del self._waiters[poll.worker]
            case WorkerDeparted(worker) if worker in self.fleet.workers:
                self.fleet.remove_worker(worker)
                self._waiters.pop(worker, None)
                actions.append(RequestPass())
            case ReadStarted():
                self._pass_waiters, self._pass_started_at = list(self._waiters.values()), now
                self._pass_closings = list_closings(self._state.checks)
            case ReadFinished(remote_workers):
                actions += self._run_pass(remote_workers, now)
            case PassFailed():
                self._takeover_at = None  # The workers now try the other coordinators.
                self._waiters.clear()
        return actions

    def _add_poll(self, poll: PollRequest, now: float) -> None:
        if not self.fleet.workers:
            # Another coordinator may have served the workers, and counted their work, in the meantime.
            self.clocks.restart_clocks(now)
            self._assigner.clear_deferred_tasks()
            self._takeover_at = None
        self._forget_lost_leases(poll.worker)  # It was slow or cut off, and no task has ended it.
        self.fleet.register_poll(poll, now)
        self._waiters[poll.worker] = Waiter(poll, now + self.fleet.get_wait_s(poll), poll.free_count)

    def _run_pass(self, remote_workers: list[PollRequest] | None, now: float) -> list[Action]:
        fleet = self.fleet
        # A pause of this process can outlast the lease of a waiting worker, which then gets no task.
        waiters = [
            waiter
            for waiter in self._pass_waiters
            if self._waiters.get(waiter.poll.worker) is waiter and waiter.poll.worker in fleet.workers
        ]
        if remote_workers is not None:
            fleet.remote_workers = [poll for poll in remote_workers if poll.worker not in fleet.workers]
            self._remote_workers_expire_at = now + tuning.MIN_POLL_INTERVAL_S
        elif now >= self._remote_workers_expire_at:
            fleet.remote_workers = []
            if self._needs_remote_workers(waiters):
                return [FetchWorkers()]
        actions: list[Action] = [*map(AppendRecord, self.clocks.advance_clocks(now))]
        actions += map(AppendRecord, self._list_retirements())
        takes_over = self._can_take_over(now)
        fleet.is_complete = now >= self._fleet_complete_at
        due = list_due_records(self._state.checks, self._get_wall_time(), self._pass_closings)
        actions += map(AppendRecord, due.values())
        actions += [RequestPass()] * any(isinstance(record, CheckAdvanced) for record in due.values())
        running = self._state.checks.running.values()
        checks = [check for check in running if check.id not in due and not check.is_closed]
        self._check_assigner.start_pass(checks, now, takes_over=takes_over)
        idle = [waiter for waiter in waiters if waiter.free_count > 0]
        actions += map(AppendRecord, self._check_assigner.assign_share(idle))
        if idle:
            units, needs_pass = self._assigner.assign_tasks(idle, now, takes_over=takes_over)
            actions += [*map(AppendRecord, units), *[RequestPass()] * needs_pass]
        actions += map(AppendRecord, self._check_assigner.assign_spare_executors(idle))
        self.clocks.set_idle_executors((waiter.poll.campaign, waiter.free_count) for waiter in idle)
        for waiter in waiters:
            if waiter.assignments or waiter.deadline <= now:
                no_task_s = max(0.0, self._pass_started_at - waiter.refused_at)
                actions.append(
                    Reply(self._waiters.pop(waiter.poll.worker).poll, waiter.assignments, no_task_s)
                )
            waiter.refused_at = min(waiter.refused_at, now)
        return actions

    def _list_retirements(self) -> list[records.CampaignRetired]:
        due = islice(list_due_retirements(self._state), tuning.MAX_RETIREMENTS_PER_PASS)
        create_records = partial(create_retirements, self._state, actor=SYSTEM_ACTOR)
        return [item for builds in due for item in create_records(builds, retired_at=self._get_wall_time())]

    def _needs_remote_workers(self, waiters: list[Waiter]) -> bool:
        """Before a finder's machine confirms its own finding, look for another among all coordinators."""
        idle_hosts = {get_host(waiter.poll.worker) for waiter in waiters if waiter.free_count}
        return any(
            host in idle_hosts and not self.fleet.has_other_host(host, builds.id)
            for builds in self._state.get_activity().busy.values()
            for task in builds.get_tasks(ConfirmTask).values()
            if task.id not in self.fleet.leases
            for host in map(get_host, task.avoided_workers)
        )

    def _can_take_over(self, now: float) -> bool:
        """After a failover, wait until the workers have had time to report the tasks that they hold."""
        if self._takeover_at is None:
            busy, polls = self._state.get_activity().busy, self.fleet.workers.values()
            has_units = any(builds.get_tasks(ExploreTask) for builds in busy.values())
            has_units = has_units or any(check.tasks for check in self._state.checks.running.values())
            must_wait = has_units or any(poll.is_fallback for poll in polls)
            # The interval that the previous coordinator gave reflects the size of the whole fleet.
            interval_s = max((poll.interval_s for poll in polls), default=0.0)
            self._takeover_at = now + (2 * interval_s if must_wait else 0)
            active = find_awaited_builds(self._state) | busy
            if any(any(builds.tasks.values()) for builds in active.values()):
                self._fleet_complete_at = now + tuning.FAILOVER_POLL_COUNT * interval_s
        return now >= self._takeover_at

    def _expire_workers(self, now: float) -> list[Action]:
        expired = self.fleet.expire_workers(now)
        # If no worker is left, they have probably moved to another coordinator.
        lost = ((poll.worker, task_id) for poll in expired if self.fleet.workers for task_id in poll.held)
        return [AppendRecord(record) for item in lost if (record := self._count_lost_lease(*item))]

    def _forget_lost_leases(self, worker: str) -> None:
        for task_id in self._lost_leases.pop(worker, ()):
            workers = self._lost_workers.get(task_id, set())
            workers.discard(worker)
            if not workers:
                self._lost_workers.pop(task_id, None)

    def _count_lost_lease(self, worker: str, task_id: str) -> records.LogRecord | None:
        state = self._state
        candidates = planner.list_possible_owners(state, task_id)
        builds = next((item for item in candidates if reruns.find_task(state, item, task_id)), None)
        check = state.checks.running.get(get_check_id(task_id))
        if builds is None and not (check and task_id in check.tasks):
            return None
        self._lost_leases.setdefault(worker, []).append(task_id)
        if len(self._lost_leases) > tuning.MAX_LOST_WORKERS:
            self._forget_lost_leases(next(iter(self._lost_leases)))
        (workers := self._lost_workers.setdefault(task_id, set())).add(worker)
        if len(workers) < tuning.LOST_LEASES_PER_FAILURE:
            return None
        del self._lost_workers[task_id]
        self._failure_count += 1
        message = f"{tuning.LOST_LEASES_PER_FAILURE} workers stopped responding while they ran it"
        attempt = compute_id("attempt", self._stream, task_id, self._failure_count)
        failure = Failed(message, is_worker_lost=True)
        if builds is None:
            return CheckTaskFailed(get_check_id(task_id), task_id, worker, attempt, failure)
        return records.TaskFailed(
            builds.id, task_id, worker, attempt, failure, check_version=records.CHECK_VERSION
        )
