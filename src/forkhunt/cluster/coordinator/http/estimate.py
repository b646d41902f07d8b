"""Estimates the time until a campaign's verdict, from its remaining work and its recent throughput."""

import asyncio
import time
from collections import deque
from itertools import islice
from typing import Final

from forkhunt.cluster.api import CampaignStatus
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling.shares import find_awaited_builds
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.tasks import RecheckTask, RerunTask, get_kind

SAMPLE_INTERVAL_S: Final = 2.0
# Ten of the longest units, whose CPU time arrives all at once.
WINDOW_S: Final = 120.0
# Over a shorter time, the rate is too uneven.
MIN_WINDOW_S: Final = 30.0
# Until one has been measured: the CPU seconds of a recheck and of a scenario's rerun on the bundled clients.
NOMINAL_SECONDS: Final = {get_kind(RecheckTask): 11.0, get_kind(RerunTask): 0.15}


class TimeEstimator:
    """It reads only the log, so every coordinator has an estimate, and not only the one that schedules."""

    def __init__(self, state: CoordinatorState):
        self._state = state
        # By build set: times and its CPU seconds, from the last sample before its first result.
        self._samples: dict[str, deque[tuple[float, float]]] = {}

    async def sample_periodically(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(SAMPLE_INTERVAL_S)
            self.add_samples(time.monotonic())

    def add_samples(self, now: float) -> None:
        """Record the CPU time of the builds whose verdict is awaited."""
        awaited = find_awaited_builds(self._state)
        max_length = int(WINDOW_S / SAMPLE_INTERVAL_S)
        self._samples = {key: self._samples.get(key) or deque(maxlen=max_length) for key in awaited}
        for key, samples in self._samples.items():
            if not (seconds := sum(awaited[key].cpu_seconds.values())):
                samples.clear()
            samples.append((now, seconds))

    def measure_rate(self, campaign: CampaignState) -> float:
        """Return the recent CPU seconds a second on the builds of `campaign`, or 0 if unknown."""
        samples = self._samples.get(campaign.build_set) or [(0.0, 0.0)]
        window_s = samples[-1][0] - samples[0][0]
        return (samples[-1][1] - samples[0][1]) / window_s if window_s >= MIN_WINDOW_S else 0.0

    def estimate_remaining_s(self, status: CampaignStatus) -> float | None:
        """Return the time for the rest of the search, the rechecks and the reruns, or None if unknown."""
        campaign = self._state.campaigns[status.id]
        search_seconds = _estimate_search_seconds(campaign, status) if status.close_reason is None else 0.0
        check_seconds = 0.0
        if status.verdict.verdict != "blocked":
            check_seconds = self._estimate_check_seconds(self._state.builds[campaign.build_set], status)
        if search_seconds is None or (status.close_reason and not check_seconds):
            return None
        rate, planned_s = self.measure_rate(campaign), _get_planned_seconds(status)
        if rate > 0:
            return (
                max(planned_s if campaign.spec.duration_s else 0.0, search_seconds / rate)
                + check_seconds / rate
            )
        # Until a rate is known, these builds are assumed to get the whole fleet of the latest campaign.
        peaks = (
            item.peak_fleet[1] for item in (campaign, *islice(reversed(self._state.campaigns.values()), 16))
        )
        rate = next(filter(None, peaks), 1)
        return (planned_s or search_seconds / rate) + check_seconds / rate

    def _estimate_check_seconds(self, builds: BuildState, status: CampaignStatus) -> float:
        """Return the CPU seconds of the remaining rechecks and reruns."""
        recheck_count = status.task_counts.get(get_kind(RecheckTask), 0)
        rerun_count = reruns.count_open_scenarios(self._state, builds) if "rerun" in status.task_counts else 0
        counts = {
            get_kind(RecheckTask): (recheck_count, len(builds.rechecks) - recheck_count),
            get_kind(RerunTask): (rerun_count, builds.rerun_scenario_count),
        }
        return sum(
            open_count * (builds.cpu_seconds.get(kind, 0.0) / count if count > 0 else NOMINAL_SECONDS[kind])
            for kind, (open_count, count) in counts.items()
        )


def _estimate_search_seconds(campaign: CampaignState, status: CampaignStatus) -> float | None:
    """Return the CPU seconds up to the limit of the open `campaign`."""
    spec, progress = campaign.spec, status.progress or 0.0
    if spec.duration_s:
        return (1 - progress) * spec.duration_s * campaign.peak_fleet[1] * tuning.FULL_RATE_SHARE
    if spec.core_hours:
        return (1 - progress) * 3600 * spec.core_hours
    return campaign.search_cpu_seconds * (1 - progress) / progress if progress else None


def _get_planned_seconds(status: CampaignStatus) -> float:
    """Return the rest of a duration, or of a limit in scenarios at the speed so far, or else 0."""
    if status.close_reason or status.spec.core_hours or status.progress is None:
        return 0.0
    if status.spec.duration_s:
        return (1 - status.progress) * status.spec.duration_s
    return status.elapsed_s * (1 - status.progress) / status.progress if status.progress else 0.0
