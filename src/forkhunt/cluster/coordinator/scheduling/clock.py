"""How much of its duration a campaign has used (journal/decisions/gate-evidence.md)."""

from collections import Counter
from collections.abc import Iterable

from forkhunt.cluster import records
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling import planner
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.cluster.tasks import TRIAGE_TASK_TYPES, AnalyzeTask, AuditTask, ConfirmTask, ExploreTask


def get_work_seconds(state: CoordinatorState, campaign: CampaignState) -> float:
    """Return the work that uses up the duration of `campaign`. Triage does so only on blocked builds."""
    builds = state.builds[campaign.build_set]
    return campaign.work_seconds + (builds.triage_work_seconds if builds.saved else 0.0)


class CampaignClock:
    """Advances by the completed work for each executor of the peak fleet, and never beyond real time.

    `total_work_s` is from `get_work_seconds`, so the work of other coordinators' workers counts too.
    """

    def __init__(self, elapsed_s: float, total_work_s: float):
        self.elapsed_s = elapsed_s
        # As `CampaignState.peak_fleet`.
        self.peak_fleet = (0, 0)
        self._total_work_s = total_work_s
        self._uncounted_s = 0.0
        self._idle_s = 0.0

    def observe_fleet(self, campaign: CampaignState, executor_count: int) -> None:
        """Raise the peak to `executor_count`, or to what any coordinator has saved."""
        self.peak_fleet = max(self.peak_fleet, campaign.peak_fleet, (campaign.resume_count, executor_count))

    def advance_time(self, step_s: float, idle_count: int, total_work_s: float) -> None:
        """Account for `step_s` of real time, in which `idle_count` executors were given no task."""
        self._uncounted_s += step_s
        self._idle_s += step_s * idle_count
        if (work_s := total_work_s - self._total_work_s) <= 0:
            return
        counted_s = self._convert_work(work_s)
        self.elapsed_s += counted_s
        self._uncounted_s -= counted_s
        self._total_work_s, self._idle_s = total_work_s, 0.0

    def predict_elapsed_s(self, running_work_s: float) -> float:
        """Return what `elapsed_s` would be if tasks with `running_work_s` of work completed now."""
        return self.elapsed_s + self._convert_work(running_work_s)

    def _convert_work(self, work_s: float) -> float:
        # Triage can keep healthy executors idle. They count for as long as any other really worked.
        capacity = max(1, self.peak_fleet[1]) * tuning.FULL_RATE_SHARE
        return min(self._uncounted_s, work_s / tuning.FULL_RATE_SHARE, (work_s + self._idle_s) / capacity)


class CampaignClocks:
    """The clocks of the open campaigns that `fleet` can serve."""

    def __init__(self, state: CoordinatorState, fleet: Fleet):
        self._state = state
        self._fleet = fleet
        self._clocks: dict[str, CampaignClock] = {}
        # By campaign filter: the executors that the last pass left without a task.
        self._idle_counts: Counter[str | None] = Counter()
        self._advanced_at = 0.0

    def get_elapsed_s(self, campaign_id: str) -> float:
        """Return how much of its duration a campaign has used since it completed its first unit."""
        clock = self._clocks.get(campaign_id)
        return max(clock.elapsed_s if clock else 0.0, self._state.campaigns[campaign_id].elapsed_s)

    def get_peak_fleet(self, campaign_id: str) -> tuple[int, int]:
        """Return the `CampaignState.peak_fleet` to save for a campaign that the fleet serves."""
        return self._clocks[campaign_id].peak_fleet

    def restart_clocks(self, now: float) -> None:
        """Count neither the time nor the work before `now`."""
        self._clocks = {key: self._create_clock(self._state.campaigns[key]) for key in self._clocks}
        self._idle_counts.clear()
        self._advanced_at = now

    def set_idle_executors(self, counts: Iterable[tuple[str | None, int]]) -> None:
        """Record the executors that a pass has left without a task, with their campaign filters."""
        self._idle_counts.clear()
        for campaign_filter, count in counts:
            self._idle_counts[campaign_filter] += count

    def advance_clocks(self, now: float) -> list[records.CampaignClosed]:
        """Account for the time up to `now`, and return the closes that are due."""
        # Time in which this process was paused, or had no majority, does not count.
        step_s = min(now - self._advanced_at, 2 * self._fleet.poll_interval_s)
        self._advanced_at = now
        executor_counts = self._fleet.count_concurrent_executors()
        self._clocks = {
            campaign.id: self._clocks.get(campaign.id) or self._create_clock(campaign)
            for campaign in self._state.campaign_index.list_open()
            if not executor_counts.keys().isdisjoint([None, campaign.id])
        }
        closes = []
        for campaign_id, clock in self._clocks.items():
            campaign = self._state.campaigns[campaign_id]
            clock.observe_fleet(campaign, executor_counts[None] + executor_counts[campaign.id])
            idle_count = self._idle_counts[None] + self._idle_counts[campaign.id]
            work_s = get_work_seconds(self._state, campaign)
            # The first units also load the builds and, with an empty cache, compile the simulator.
            clock.advance_time(step_s if campaign.completed_unit_count else 0.0, idle_count, work_s)
            elapsed_s = self.get_elapsed_s(campaign.id)
            if reason := planner.get_close_reason(campaign, elapsed_s):
                closes.append(
                    records.CampaignClosed(
                        campaign.id, reason, elapsed_s, campaign.resume_count, counts_only_own_work=True
                    )
                )
        return closes

    def is_duration_covered(self, campaign: CampaignState) -> bool:
        """Return whether the running tasks have already worked for the rest of the duration of `campaign`.

        Only their completions close it. If they are lost instead, it gets units again.
        """
        clock = self._clocks.get(campaign.id)
        if clock is None or not planner.is_duration_over(
            campaign, clock.predict_elapsed_s(self._fleet.unreported_cpu_seconds)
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
            for poll in self._fleet.workers.values()
            if own_ids.issuperset(poll.held)
        )
        return planner.is_duration_over(campaign, clock.predict_elapsed_s(running_work_s))

    def _create_clock(self, campaign: CampaignState) -> CampaignClock:
        return CampaignClock(self.get_elapsed_s(campaign.id), get_work_seconds(self._state, campaign))
