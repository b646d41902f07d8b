"""Divides the fleet between build sets, so that no work of one starves another (journal/fleet-shares.md)."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from itertools import dropwhile
from typing import Final

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState, Queue
from forkhunt.cluster.tasks import RecheckTask, RerunTask, Task, count_parts, get_kind

_BLOCKED_SHARE: Final = "blocked"
_OLD_SHARE: Final = "old"
_RECHECK_SHARE: Final = "rechecks"


def count_reruns(fleet: Fleet, build_sets: Iterable[str]) -> Counter[str]:
    """Return the number of leased reruns on each of `build_sets`. A rerun's id ends with that of its set."""
    lengths = set(map(len, build_sets))
    return Counter(key[-length:] for key in filter(reruns.is_rerun_id, fleet.leases) for length in lengths)


class Shares:
    """The standing of each build set during one scheduling pass.

    Builds whose verdict is awaited have a share each, and blocked builds have one together. A smaller one is
    for older builds, and for the reruns of blocked builds, which change no verdict. The rechecks of awaited
    blocked builds have another of that size: they are long, and would starve the rest of either share.
    """

    def __init__(self, state: CoordinatorState, fleet: Fleet):
        self.current_keys = reruns.find_current_keys(state)
        self.open_campaigns: dict[str, list[CampaignState]] = {}
        for campaign in state.campaign_index.open:
            self.open_campaigns.setdefault(campaign.build_set, []).append(campaign)
        # The first build set that omitted a hit, and all later ones.
        self.ids_since_omission = {
            builds.id for builds in dropwhile(lambda item: not item.count_hits("unit"), state.builds.values())
        }
        self._unsettled_ids = state.hints.unsettled_ids.union(
            key for key in state.hints.grace_seconds if reruns.count_tasks(state, state.builds[key])
        )
        # The share of each queue.
        self.names: dict[Queue, str] = {}
        self._executor_counts: Counter[str | Queue] = Counter()
        self._cpu_seconds: dict[str | Queue, float] = defaultdict(float)
        self._last_queues: set[Queue] = set()
        # The queues of awaited builds that are not blocked, oldest first.
        self._undecided_queues: list[Queue] = []
        blocked_keys = {builds.digest_key for builds in state.builds.values() if builds.saved}
        rerun_counts = count_reruns(fleet, state.builds)
        for builds in state.builds.values():
            main, checks = Queue(builds.id), Queue(builds.id, bool(builds.saved))
            name = _BLOCKED_SHARE if builds.digest_key in blocked_keys else builds.digest_key
            self.names[main] = name if self.is_awaited(builds) else _OLD_SHARE
            if self.names[main] == builds.digest_key:
                self._undecided_queues.append(main)
            # The first unit of a campaign waits for its rechecks, and older builds can get reruns for ever.
            has_rechecks = self.is_awaited(builds) and builds.get_tasks(RecheckTask)
            self.names.setdefault(checks, _RECHECK_SHARE if has_rechecks else _OLD_SHARE)
            if builds.saved and not (self.is_awaited(builds) and self._has_awaited_reruns(state, builds)):
                self._last_queues.add(checks)
            self.add_executors(checks, rerun_counts[builds.id])
            for kind, tasks in builds.tasks.items():
                count = sum(count_parts(tasks[key]) for key in tasks.keys() & fleet.leases.keys())
                self.add_executors(checks if kind == get_kind(RecheckTask) else main, count)
        for queue, name in self.names.items():
            for key in name, queue:
                self._cpu_seconds[key] += state.hints.cpu_seconds.get(queue, 0.0)

    def is_awaited(self, builds: BuildState) -> bool:
        """Return whether `builds` is current, or has not settled for long since its last campaign closed."""
        return builds.digest_key in self.current_keys or builds.id in self._unsettled_ids

    def _has_awaited_reruns(self, state: CoordinatorState, builds: BuildState) -> bool:
        """Test whether the blocked `builds` has reruns for which a closed campaign waits."""
        return any(
            reruns.delays_settlement(state, builds, origin)
            for origin in reruns.find_origins(state, builds)
            if origin.kept_batch_count and not origin.saved and origin.id not in self.open_campaigns
            if self.is_awaited(origin)
        )

    def add_executors(self, queue: Queue, executor_count: int) -> None:
        """Count `executor_count` further executors as working for `queue`."""
        for key in self.names[queue], queue:
            self._executor_counts[key] += executor_count

    def find_priority_queue(self, heads: Mapping[Queue, Task | None]) -> Queue | None:
        """Return the oldest undecided queue whose head is a recheck or rerun, if it has under half the fleet.

        All other builds add to these checks, so an equal share can fall behind for as long as they run.
        """
        for queue in self._undecided_queues:
            if isinstance(heads.get(queue), RecheckTask | RerunTask):
                counts, seconds = self._executor_counts, self._cpu_seconds
                total = sum(counts[key] for key in self.names), sum(seconds[key] for key in self.names)
                return queue if (2 * counts[queue], 2 * seconds[queue]) < total else None
        return None

    def get_usage(self, queue: Queue) -> tuple[float, ...]:
        """Return a key that is lowest for the queue whose turn it is.

        Recent CPU time breaks ties, so that shares take turns if they outnumber the executors. A queue
        with units counts once for each open campaign. Within a share, `_last_queues` come last.
        """
        name, counts, seconds = self.names[queue], self._executor_counts, self._cpu_seconds
        weight = 1 if queue.has_only_checks else max(1, len(self.open_campaigns.get(queue.build_set, ())))
        small = tuning.EXECUTORS_PER_OLD_RERUN - 1
        factor = {_OLD_SHARE: small, _RECHECK_SHARE: small, _BLOCKED_SHARE: 1}.get(name, 1 / weight)
        share_usage = factor * counts[name], factor * seconds[name]
        return *share_usage, queue in self._last_queues, counts[queue] / weight, seconds[queue] / weight
