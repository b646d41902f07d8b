"""Divides the fleet between build sets, so that no work of one starves another.

See journal/bugs/fleet-shares.md.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping
from itertools import chain, islice
from typing import Final

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.activity import CHECK_KINDS
from forkhunt.cluster.coordinator.state.hints import Queue
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.tasks import (
    AnalyzeTask,
    ConfirmTask,
    MinimizeTask,
    RecheckTask,
    RerunTask,
    Task,
    count_parts,
)

_BLOCKED_SHARE: Final = "blocked"
_OLD_SHARE: Final = "old"
_RECHECK_SHARE: Final = "rechecks"
# Less CPU time is a rounding error, which must not break a tie.
_MIN_USAGE_S: Final = 1e-9


def find_awaited_builds(state: CoordinatorState) -> dict[str, BuildState]:
    """Return the build sets that are current, or have not been settled for long since a close."""
    hints, by_digest_key = state.hints, state.get_activity().by_digest_key
    ids = hints.unsettled_ids.union(
        (builds.id for key in reruns.find_current_keys(state) for builds in by_digest_key[key]),
        (key for key in hints.grace_seconds if reruns.has_tasks(state, state.builds[key])),
    )
    return {key: state.builds[key] for key in ids}


def _is_other_release(builds: BuildState, other: BuildState) -> bool:
    return builds.build_set.protocol == other.build_set.protocol and builds.digest_key != other.digest_key


class Shares:
    """The usage of the build sets that one scheduling pass serves.

    Builds whose verdict is awaited have a share each, and blocked builds have one together. A smaller one is
    for older builds, and for the reruns of blocked builds, which change no verdict. The rechecks of awaited
    blocked builds have another of that size: they are long, and would starve the rest of either share.

    Any number of older builds can have checks, so a pass serves only `old_builds`: those at the head of
    `ActivityIndex.backlog`. The others count only toward the usage of their share.
    """

    def __init__(self, state: CoordinatorState, fleet: Fleet):
        activity = state.get_activity()
        self.current_keys = reruns.find_current_keys(state)
        self.open_campaigns: dict[str, list[CampaignState]] = {}
        for campaign in state.campaign_index.list_open():
            self.open_campaigns.setdefault(campaign.build_set, []).append(campaign)
        self._awaited = find_awaited_builds(state)
        active = self._awaited | activity.busy
        candidate_ids = list(
            islice((key for key in activity.backlog if key not in active), tuning.MAX_OLD_VISITS)
        )
        self.old_builds = list(
            islice(reruns.select_builds_with_checks(state, candidate_ids), tuning.MAX_SERVED_OLD_BUILD_SETS)
        )
        # The visits ran out on build sets without checks, so the next pass can find further work.
        self.has_unvisited_builds = (
            len(self.old_builds) < tuning.MAX_SERVED_OLD_BUILD_SETS
            and len(candidate_ids) == tuning.MAX_OLD_VISITS
        )
        # The share of each queue.
        self.names: dict[Queue, str] = {}
        self._executor_counts: Counter[str | Queue] = Counter()
        self._cpu_seconds: dict[str | Queue, float] = defaultdict(float)
        self._last_queues: set[Queue] = set()
        # The queues of awaited builds that are not blocked, oldest first.
        self._undecided_queues: list[Queue] = []
        served = sorted([*active.values(), *self.old_builds], key=lambda item: activity.positions[item.id])
        for builds in served:
            self._add_queues(state, fleet, builds)
        undecided = [state.builds[queue.build_set] for queue in self._undecided_queues]
        # The queues with minimizations for which the verdict of other builds waits, oldest first.
        self._minimizing_queues = [
            Queue(builds.id)
            for builds in served
            if builds.get_tasks(MinimizeTask) and any(_is_other_release(item, builds) for item in undecided)
        ]
        for queue, name in self.names.items():
            for key in name, queue:
                self._cpu_seconds[key] += state.hints.usage.get_seconds(queue)
        served_count = sum(fleet.count_checks(builds.id) for builds in served)
        self._executor_counts[_OLD_SHARE] += fleet.check_count - served_count
        other_seconds = state.hints.usage.total_seconds - sum(self._cpu_seconds[key] for key in self.names)
        self._cpu_seconds[_OLD_SHARE] += other_seconds if other_seconds > _MIN_USAGE_S else 0.0

    def _add_queues(self, state: CoordinatorState, fleet: Fleet, builds: BuildState) -> None:
        main, checks = Queue(builds.id), Queue(builds.id, bool(builds.saved))
        name = _BLOCKED_SHARE if reruns.is_blocked(state, builds) else builds.digest_key
        self.names[main] = name if self.is_awaited(builds) else _OLD_SHARE
        if self.names[main] == builds.digest_key:
            self._undecided_queues.append(main)
        # The first unit of a campaign waits for its rechecks, and older builds can get reruns for ever.
        has_rechecks = self.is_awaited(builds) and builds.get_tasks(RecheckTask)
        self.names.setdefault(checks, _RECHECK_SHARE if has_rechecks else _OLD_SHARE)
        if builds.saved and not (self.is_awaited(builds) and self._has_awaited_reruns(state, builds)):
            self._last_queues.add(checks)
        self.add_executors(checks, fleet.count_checks(builds.id))
        for kind, tasks in builds.tasks.items():
            leased_ids = () if kind in CHECK_KINDS else tasks.keys() & fleet.leases.keys()
            self.add_executors(main, sum(count_parts(tasks[key]) for key in leased_ids))

    def is_awaited(self, builds: BuildState) -> bool:
        """Return whether `builds` is one of `find_awaited_builds`."""
        return builds.id in self._awaited

    def _has_awaited_reruns(self, state: CoordinatorState, builds: BuildState) -> bool:
        """Test whether the blocked `builds` has reruns for which a closed campaign waits."""
        return any(
            reruns.delays_settlement(state, builds, origin)
            for origin in self._awaited.values()
            if origin.kept_counts and not origin.saved and origin.id not in self.open_campaigns
        )

    def add_executors(self, queue: Queue, executor_count: int) -> None:
        """Count `executor_count` further executors as working for `queue`."""
        for key in self.names[queue], queue:
            self._executor_counts[key] += executor_count

    def find_priority_queue(self, heads: Mapping[Queue, Task | None]) -> Queue | None:
        """Return the first queue whose head delays an undecided verdict, if it has under half the fleet.

        All other builds add to the checks, so an equal share can fall behind for as long as they run. A
        minimization adds further checks, so those queues come first, with the tasks that precede it.
        """
        minimizing = (
            queue
            for queue in self._minimizing_queues
            if isinstance(heads.get(queue), ConfirmTask | AnalyzeTask | RecheckTask | MinimizeTask)
        )
        checking = (
            queue for queue in self._undecided_queues if isinstance(heads.get(queue), RecheckTask | RerunTask)
        )
        if (queue := next(chain(minimizing, checking), None)) is None:
            return None
        counts, seconds, names = self._executor_counts, self._cpu_seconds, {*self.names.values(), _OLD_SHARE}
        total = sum(counts[key] for key in names), math.fsum(seconds[key] for key in names)
        return queue if (2 * counts[queue], 2 * seconds[queue]) < total else None

    def get_usage(self, queue: Queue) -> tuple[float, ...]:
        """Return a key that is lowest for the queue whose turn it is.

        Recent CPU time breaks ties, so that shares take turns if they outnumber the executors. A queue
        with units counts once for each open campaign. Within a share, `_last_queues` come last.
        """
        name, counts, seconds = self.names.get(queue, _OLD_SHARE), self._executor_counts, self._cpu_seconds
        weight = 1 if queue.has_only_checks else max(1, len(self.open_campaigns.get(queue.build_set, ())))
        small = tuning.EXECUTORS_PER_OLD_RERUN - 1
        factor = {_OLD_SHARE: small, _RECHECK_SHARE: small, _BLOCKED_SHARE: 1}.get(name, 1 / weight)
        share_usage = factor * counts[name], factor * seconds[name]
        return *share_usage, queue in self._last_queues, counts[queue] / weight, seconds[queue] / weight
