"""Divides the fleet between build sets, so that no work of one starves another (journal/fleet-shares.md)."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import dropwhile
from typing import Final

from forkhunt.cluster.coordinator import reruns, tuning
from forkhunt.cluster.coordinator.fleet import Fleet
from forkhunt.cluster.coordinator.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.tasks import count_parts

_BLOCKED_SHARE: Final = "blocked"
_OLD_SHARE: Final = "old"


def count_reruns(fleet: Fleet, build_sets: Iterable[str]) -> Counter[str]:
    """Return the number of leased reruns on each of `build_sets`. A rerun's id ends with that of its set."""
    lengths = set(map(len, build_sets))
    return Counter(key[-length:] for key in filter(reruns.is_rerun_id, fleet.leases) for length in lengths)


class Shares:
    """The standing of each build set during one scheduling pass.

    Builds whose verdict is awaited have a share each, blocked builds have one together, and all older builds
    have a smaller one together. The build sets of a share divide it by their numbers of open campaigns.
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
        self._hints = state.hints
        self._names: dict[str, str] = {}
        # By the name of a share, and by the id of a build set.
        self._executor_counts: Counter[str] = Counter()
        self._cpu_seconds: dict[str, float] = defaultdict(float)
        blocked_keys = {builds.digest_key for builds in state.builds.values() if builds.saved}
        rerun_counts = count_reruns(fleet, state.builds)
        for builds in state.builds.values():
            name = _BLOCKED_SHARE if builds.digest_key in blocked_keys else builds.digest_key
            self._names[builds.id] = name = name if self.is_awaited(builds) else _OLD_SHARE
            for key in name, builds.id:
                self._cpu_seconds[key] += state.hints.cpu_seconds.get(builds.id, 0.0)
            leased = (
                tasks[key] for tasks in builds.tasks.values() for key in tasks.keys() & fleet.leases.keys()
            )
            self.add_executors(builds.id, sum(map(count_parts, leased)) + rerun_counts[builds.id])

    def is_awaited(self, builds: BuildState) -> bool:
        """Return whether `builds` is current, or has not settled since its last campaign closed."""
        return builds.digest_key in self.current_keys or builds.id in self._hints.unsettled_ids

    def add_executors(self, build_set: str, executor_count: int) -> None:
        """Count `executor_count` further executors as working for `build_set`."""
        for key in self._names[build_set], build_set:
            self._executor_counts[key] += executor_count

    def get_usage(self, build_set: str) -> tuple[float, ...]:
        """Return a key that is lowest for the build set whose turn it is.

        Recent CPU time breaks ties, so that shares take turns if they outnumber the executors.
        """
        name = self._names[build_set]
        factor = tuning.EXECUTORS_PER_OLD_RERUN - 1 if name == _OLD_SHARE else 1
        counts, seconds = self._executor_counts, self._cpu_seconds
        weight = max(1, len(self.open_campaigns.get(build_set, ())))
        return (
            factor * counts[name],
            factor * seconds[name],
            counts[build_set] / weight,
            seconds[build_set] / weight,
        )
