"""The workers that poll this coordinator, and their leases. Losing this state only repeats work."""

import math
from collections import Counter, OrderedDict
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from itertools import chain

from forkhunt.cluster.api import WorkerStatus
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.activity import CHECK_KINDS
from forkhunt.cluster.coordinator.state.rerun_ranges import parse_task_id
from forkhunt.cluster.tasks import Assignment, PollRequest, count_parts, get_host


def get_checked_build_set(task_id: str) -> str | None:
    """Return the build set of a recheck or a rerun. Its id has the form KIND-...-builds-DIGEST."""
    if task_id.partition("-")[0] not in CHECK_KINDS:
        return None
    return "-".join(task_id.rsplit("-", 2)[1:])


@dataclass(eq=False)
class Waiter:
    """A poll without a reply. `refused_at` is the end of the first pass that had no task for it."""

    poll: PollRequest
    deadline: float
    free_count: int
    assignments: list[Assignment] = field(default_factory=list)
    refused_at: float = math.inf


class Fleet:
    """`leases` gives the worker of each task. `workers` holds each one's latest poll, oldest first."""

    def __init__(self) -> None:
        self.workers: OrderedDict[str, PollRequest] = OrderedDict()
        self.leases: dict[str, str] = {}
        self.executor_count = 0
        self.unreported_cpu_seconds = 0.0
        # The number of workers with each `PollRequest.campaign`.
        self.campaign_filters: Counter[str | None] = Counter()
        # False while further workers may still be on their way from another coordinator.
        self.is_complete = True
        # The executors of the leased rechecks and reruns: in all, and by build set and task id.
        self.check_count = 0
        self._check_counts: dict[str, dict[str, int]] = {}
        # The workers of other coordinators, which can confirm findings too (remote_workers.py).
        self.remote_workers: list[PollRequest] = []
        self._poll_times: dict[str, float] = {}
        self._deadlines: dict[str, float] = {}
        # By worker: the sequence numbers of its first and latest polls.
        self._poll_spans: dict[str, tuple[int, int]] = {}
        self._poll_count = 0

    @property
    def poll_interval_s(self) -> float:
        """The heartbeat period. It grows with the fleet, so that the total rate stays bounded."""
        return max(tuning.MIN_POLL_INTERVAL_S, len(self.workers) / tuning.POLLS_PER_SECOND)

    def get_wait_s(self, poll: PollRequest) -> float:
        """Return how long `poll` waits for a task."""
        return min(self.poll_interval_s, poll.interval_s) if poll.free_count else 0.0

    def count_checks(self, build_set: str) -> int:
        """Return the number of executors that the leased checks on `build_set` occupy."""
        return sum(self._check_counts.get(build_set, {}).values())

    def get_check_ids(self, build_set: str) -> Collection[str]:
        """Return the ids of the leased checks on `build_set`."""
        return self._check_counts.get(build_set, {})

    def register_poll(self, poll: PollRequest, now: float) -> None:
        """Renew a worker. A lease that it does not list, as after a lost reply, is released."""
        self._poll_count += 1
        first_poll = self._poll_count
        if poll.worker in self.workers:
            first_poll = self._poll_spans[poll.worker][0]
            self.remove_worker(poll.worker)
        self._poll_spans[poll.worker] = first_poll, self._poll_count
        self.workers[poll.worker] = poll
        interval_s = max(self.poll_interval_s, poll.interval_s)
        self._poll_times[poll.worker] = now
        self._deadlines[poll.worker] = now + tuning.MISSED_POLL_LIMIT * interval_s
        self.campaign_filters[poll.campaign] += 1
        self.executor_count += poll.executor_count
        self.unreported_cpu_seconds += poll.unreported_cpu_seconds
        for task_id in poll.held:
            self._add_lease(task_id, poll.worker)

    def count_concurrent_executors(self) -> Counter[str | None]:
        """Return, by campaign filter, the executors that were certainly alive at one moment.

        A worker that restarts has a new name, so `executor_count` has it twice until the old one expires.
        """
        counts: Counter[str | None] = Counter()
        moment = min((latest for _, latest in self._poll_spans.values()), default=0)
        for worker, poll in self.workers.items():
            counts[poll.campaign] += poll.executor_count if self._poll_spans[worker][0] <= moment else 0
        return counts

    def describe_workers(self, now: float) -> dict[str, WorkerStatus]:
        """Return the status of each worker, by name."""
        return {
            worker: WorkerStatus(
                poll.executor_count, now - self._poll_times[worker], poll.campaign, poll.failed_build_sets
            )
            for worker, poll in self.workers.items()
        }

    def grant_lease(self, poll: PollRequest, task_id: str) -> None:
        """Reserve a task for the worker whose latest poll is `poll`."""
        poll.held.append(task_id)
        self._add_lease(task_id, poll.worker)

    def grant_assignment(self, waiter: Waiter, assignment: Assignment, idle: list[Waiter]) -> None:
        """Lease the task of `assignment` to `waiter`, which leaves `idle` if that makes it busy."""
        waiter.assignments.append(assignment)
        waiter.free_count -= count_parts(assignment.task)
        self.grant_lease(waiter.poll, assignment.task.id)
        # Rotation spreads consecutive tasks, such as two confirmations, over the workers.
        idle.remove(waiter)
        idle += [waiter] if waiter.free_count > 0 else []

    def update_cpu_seconds(self, worker: str, unreported_cpu_seconds: float) -> None:
        """Record the CPU time that the tasks in progress on `worker` have used."""
        if poll := self.workers.get(worker):
            self.unreported_cpu_seconds += unreported_cpu_seconds - poll.unreported_cpu_seconds
            poll.unreported_cpu_seconds = unreported_cpu_seconds

    def expire_workers(self, now: float) -> list[PollRequest]:
        """Forget the workers that have stopped polling, and return their last polls."""
        expired = []
        while self.workers and self._deadlines[worker := next(iter(self.workers))] < now:
            expired.append(self.remove_worker(worker))
        return expired

    def is_suitable(
        self,
        worker: str,
        avoided_groups: Sequence[Collection[str]],
        is_capable: Callable[[PollRequest], bool],
    ) -> bool:
        """Return whether no capable worker is farther from `avoided_groups`. The first matters most."""
        groups = [({*map(get_host, workers)}, workers) for workers in avoided_groups]

        def get_distance(name: str) -> list[int]:
            return [(get_host(name) not in hosts) + (name not in workers) for hosts, workers in groups]

        if all(get_host(worker) not in hosts for hosts, _ in groups):
            return True
        polls = chain(self.workers.values(), self.remote_workers)
        farther = (poll for poll in polls if get_distance(poll.worker) > get_distance(worker))
        return self.is_complete and not any(map(is_capable, farther))

    def has_other_host(self, host: str, build_set: str) -> bool:
        """Return whether a worker of this coordinator on another machine than `host` can run `build_set`."""
        return any(
            get_host(name) != host and build_set not in poll.failed_build_sets
            for name, poll in self.workers.items()
        )

    def _add_lease(self, task_id: str, worker: str) -> None:
        if task_id not in self.leases:
            self._count_lease(task_id, 1)
        self.leases[task_id] = worker

    def _count_lease(self, task_id: str, change: int) -> None:
        if build_set := get_checked_build_set(task_id):
            part_count = rerun_range.part_count if (rerun_range := parse_task_id(task_id)) else 1
            self.check_count += change * part_count
            counts = self._check_counts.setdefault(build_set, {})
            counts[task_id] = part_count
            if change < 0:
                del counts[task_id]
            if not counts:
                del self._check_counts[build_set]

    def remove_worker(self, worker: str) -> PollRequest:
        """Forget `worker` and its leases, and return its last poll."""
        poll = self.workers.pop(worker)
        del self._poll_times[worker], self._deadlines[worker], self._poll_spans[worker]
        self.campaign_filters -= Counter([poll.campaign])
        self.executor_count -= poll.executor_count
        self.unreported_cpu_seconds -= poll.unreported_cpu_seconds
        for task_id in poll.held:
            if self.leases.get(task_id) == worker:
                del self.leases[task_id]
                self._count_lease(task_id, -1)
        return poll
