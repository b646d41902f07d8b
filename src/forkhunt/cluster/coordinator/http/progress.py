"""What a campaign is doing, and how long it has left. The dashboard and `forkhunt run` show both."""

from typing import Final

from msgspec import structs

from forkhunt.cluster.api import CampaignStatus
from forkhunt.cluster.coordinator.gate.later_campaigns import find_later_campaigns
from forkhunt.cluster.coordinator.http.estimate import TimeEstimator
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState

# Of the peak fleet. Below this, a duration advances noticeably more slowly than real time.
_SLOW_RATE_SHARE: Final = 0.7
# By kind of task, in the order of display.
_ACTIVITIES: Final = {
    "recheck": "rechecking earlier findings",
    "rerun": "rerunning earlier hits",
    "analyze": "analyzing divergences",
    "confirm": "confirming findings",
    "minimize": "minimizing reports",
}


def add_progress(state: CoordinatorState, status: CampaignStatus, estimator: TimeEstimator) -> CampaignStatus:
    """Return `status` with its `activity`, `progress` and `remaining_s`."""
    spec, progress = status.spec, None
    if spec.duration_s:
        progress = min(1.0, status.elapsed_s / spec.duration_s)
    elif spec.core_hours:
        progress = min(1.0, status.search_cpu_seconds / (3600 * spec.core_hours))
    elif spec.scenario_limit:
        progress = min(1.0, status.statistics.scenario_count / spec.scenario_limit)
    activity = _describe_activity(state, status) + _describe_slow_clock(state.campaigns[status.id], estimator)
    status = structs.replace(status, activity=activity, progress=progress)
    return structs.replace(status, remaining_s=estimator.estimate_remaining_s(status))


def _describe_slow_clock(campaign: CampaignState, estimator: TimeEstimator) -> str:
    rate, peak = estimator.measure_rate(campaign), campaign.peak_fleet[1]
    if campaign.close_reason or not campaign.spec.duration_s or not 0 < rate < _SLOW_RATE_SHARE * peak:
        return ""
    return (
        f"; the duration counts completed work, and it now gets {rate:,.1f} of its peak of {peak:,} executors"
    )


def _describe_activity(state: CoordinatorState, status: CampaignStatus) -> str:
    if status.is_settled:
        return "finished"
    counts = status.task_counts
    parts = [f"{text} ({counts[kind]:,} left)" for kind, text in _ACTIVITIES.items() if kind in counts]
    if status.close_reason is not None:
        campaign = state.campaigns[status.id]
        all_builds = () if campaign.open_unit_count else state.get_equivalent_builds(campaign.build_set)
        for other in (
            item for builds in all_builds for item in state.campaign_index.list_campaigns(builds.id)
        ):
            if other.open_unit_count or other.close_reason is None:
                return f"finished; the verdict waits for {other.id}, which tests the same builds"
        if not parts and any(find_later_campaigns(state, campaign)):
            return "finished; the verdict waits for a later campaign, which is still finding scenarios"
        return ", ".join(parts) or "waiting for the last tasks"
    if status.statistics.scenario_count:
        return ", ".join(["searching", *parts])
    return ", ".join(parts if parts and status.cpu_seconds else ["starting: loading the builds", *parts])
