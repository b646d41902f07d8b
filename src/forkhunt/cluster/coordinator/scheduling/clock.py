"""How much of its duration a campaign has used (journal/gate-evidence.md)."""

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState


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
