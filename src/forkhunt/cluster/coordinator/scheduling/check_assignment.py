"""Gives checks their share of the fleet, divides it between teams, and keeps each check on few workers."""

import math
from collections import Counter
from collections.abc import Hashable, Iterator
from dataclasses import dataclass, field

from forkhunt.cluster.check_records import CheckAdvanced
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.checks.plan import CheckPlanner, count_useful_executors
from forkhunt.cluster.coordinator.checks.replays import Replay, list_replays
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet, Waiter
from forkhunt.cluster.coordinator.state.checks import CheckState
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.tasks import (
    Assignment,
    ConfirmTask,
    PollRequest,
    RecheckTask,
    RerunTask,
    ResultLimits,
    Task,
    count_parts,
)


@dataclass
class _Placement:
    """`held_at` has, for each worker that has loaded the builds, when it last held a task of the check."""

    replays: list[Replay]
    held_at: dict[str, float] = field(default_factory=dict)


@dataclass(eq=False)
class _Queue:
    """The work of one check in one pass. `teams` are its identity, and that with the replaced clients."""

    check: CheckState
    planner: CheckPlanner
    tasks: Iterator[Task]
    teams: tuple[Hashable, Hashable]


class CheckAssigner:
    """`stream` is that in which the records of new tasks are saved."""

    def __init__(self, state: CoordinatorState, fleet: Fleet, stream: int):
        self._state = state
        self._fleet = fleet
        self._stream = stream
        self._placements: dict[str, _Placement] = {}
        self._queues: list[_Queue] = []
        # By team: its executors, and the number of its last task among those of all teams.
        self._executor_counts: Counter[Hashable] = Counter()
        self._turns: dict[Hashable, int] = {}
        self._turn_count = 0
        self._executor_count = 0
        # The executor seconds by which checks have exceeded their share.
        self._excess_seconds = 0.0
        self._now = 0.0

    def start_pass(self, checks: list[CheckState], now: float, *, takes_over: bool) -> None:
        """Count the leases of the unfinished `checks`. Stored tasks are assigned only with `takes_over`."""
        excess_count = self._executor_count - tuning.CHECK_SHARE * self._fleet.executor_count
        elapsed_s = min(now - self._now, 2 * self._fleet.poll_interval_s)
        self._excess_seconds = max(0.0, self._excess_seconds + excess_count * elapsed_s)
        self._now, self._executor_count, self._queues = now, 0, []
        self._executor_counts.clear()
        self._placements = {
            check.id: self._placements.get(check.id) or _Placement(list_replays(self._state, check))
            for check in checks
        }
        for check in checks:
            planner = CheckPlanner(check, self._placements[check.id].replays, self._stream)
            tasks = planner.find_stored_tasks(self._fleet.leases) if takes_over else iter(())
            teams = check.start.actor, (check.start.actor, frozenset(check.start.spec.builds))
            self._queues.append(queue := _Queue(check, planner, tasks, teams))
            for task in check.tasks.values():
                if worker := self._fleet.leases.get(task.id):
                    self._count_lease(queue, task, worker)

    def assign_share(self, idle: list[Waiter]) -> list[CheckAdvanced]:
        """Serve `idle`, which loses its busy waiters, up to the share of checks. Return the new tasks."""
        share = tuning.CHECK_SHARE * self._fleet.executor_count
        # The share of a small fleet is less than one executor, so checks get one for that part of the time.
        return self._assign_tasks(idle, math.floor(share) or int(not self._excess_seconds))

    def assign_spare_executors(self, idle: list[Waiter]) -> list[CheckAdvanced]:
        """As `assign_share`, for the executors that campaigns have left idle."""
        # An open campaign leaves executors idle only briefly.
        open_ids = {campaign.id for campaign in self._state.campaign_index.list_open()}
        if open_ids and not self._fleet.campaign_filters.keys().isdisjoint([None, *open_ids]):
            return []
        self._excess_seconds = 0.0
        return self._assign_tasks(idle, self._fleet.executor_count)

    def _assign_tasks(self, idle: list[Waiter], max_executor_count: int) -> list[CheckAdvanced]:
        records = []
        while idle and self._queues and (free_count := max_executor_count - self._executor_count) > 0:
            queue = min(self._queues, key=self._rank_queue)
            if task := next(queue.tasks, None):
                if waiter := self._choose_waiter(queue.check, task, idle):
                    self._assign_task(queue, task, waiter, idle)
            elif queue.planner.has_new_task() and (waiter := self._choose_waiter(queue.check, None, idle)):
                records.append(queue.planner.create_task(min(free_count, waiter.poll.executor_count)))
                self._assign_task(queue, records[-1].tasks[0], waiter, idle)
            else:
                self._queues.remove(queue)
        return records

    def _rank_queue(self, queue: _Queue) -> tuple[object, ...]:
        """Teams share equally, and take turns in a tie. Within one, the check nearest its end comes first."""
        usages = ((self._executor_counts[team], self._turns.get(team, 0)) for team in queue.teams)
        check = queue.check
        return *usages, check.start.spec.budget_s - check.budget_seconds, check.get_start_order()

    def _choose_waiter(self, check: CheckState, task: Task | None, idle: list[Waiter]) -> Waiter | None:
        """Return a waiter for `task`, or for a new one. Every further worker has to compile the builds."""
        fleet, held_at = self._fleet, self._placements[check.id].held_at

        def is_capable(poll: PollRequest) -> bool:
            return poll.campaign in (None, check.id) and check.id not in poll.failed_build_sets

        failed_workers = [item.worker for item in check.failures.get(task.id, ())] if task else []
        avoided = [task.avoided_workers if task else (), failed_workers]
        current = [
            fleet.workers[worker]
            for worker, time_s in held_at.items()
            if time_s >= self._now - tuning.CHECK_PLACEMENT_WAIT_S and worker in fleet.workers
        ]
        accepts_other_workers = (
            any(avoided)
            or isinstance(task, ConfirmTask | RecheckTask)
            or (
                len(current) < check.start.spec.budget_s / tuning.CHECK_SECONDS_PER_WORKER
                and sum(poll.executor_count for poll in current) < count_useful_executors(check)
            )
        )
        loaded = [waiter for waiter in idle if waiter.poll.worker in held_at]
        for waiter in (*loaded, *idle) if accepts_other_workers else loaded:
            # A worker whose disk was full gets another attempt only if no other worker is left.
            is_accepted = is_capable(waiter.poll) or (
                waiter.poll.campaign in (None, check.id) and not any(map(is_capable, fleet.workers.values()))
            )
            if is_accepted and fleet.is_suitable(waiter.poll.worker, avoided, is_capable):
                return waiter
        return None

    def _assign_task(self, queue: _Queue, task: Task, waiter: Waiter, idle: list[Waiter]) -> None:
        check = queue.check
        # No other builds rerun the hits of a check, and its corpus stays that of its base.
        limits = ResultLimits(omits_hits=True, corpus_size=0)
        assignment = Assignment(task, check.build_set, check.get_known_snapshot(), limits=limits)
        if not isinstance(task, ConfirmTask | RecheckTask):
            assignment.base = check.start.base.build_set
        if isinstance(task, RerunTask):
            assignment.origin = task.origin_builds or check.build_set
        elif isinstance(task, RecheckTask):
            assignment.build_set, assignment.origin = check.start.base.build_set, check.build_set
            assignment.known = self._state.get_snapshot(check.start.base_build_set)
        self._fleet.grant_assignment(waiter, assignment, idle)
        self._count_lease(queue, task, waiter.poll.worker)
        self._turn_count += 1
        self._turns.update(dict.fromkeys(queue.teams, self._turn_count))

    def _count_lease(self, queue: _Queue, task: Task, worker: str) -> None:
        self._placements[queue.check.id].held_at[worker] = self._now
        self._executor_count += count_parts(task)
        self._executor_counts.update(dict.fromkeys(queue.teams, count_parts(task)))
