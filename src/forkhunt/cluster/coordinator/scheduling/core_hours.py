"""Keeps the units of a campaign within its core-hours. No clock and no size of the fleet enters into it."""

import math

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.cluster.tasks import ExploreTask


class CoreHourBudget:
    """What one scheduling pass can still issue. An unfinished unit reserves its expected CPU time."""

    def __init__(self, state: CoordinatorState, campaign: CampaignState):
        # A unit that ends early at its candidates makes the builds look faster than they are.
        self._seconds_per_event = max(
            1 / tuning.EVENTS_PER_CORE_SECOND,
            campaign.search_cpu_seconds / max(1, campaign.completed_event_budget),
        )
        self._unreserved_seconds = math.inf
        if campaign.spec.core_hours is not None:
            self._unreserved_seconds = 3600 * campaign.spec.core_hours - campaign.search_cpu_seconds
            for task in state.builds[campaign.build_set].get_tasks(ExploreTask).values():
                if isinstance(task, ExploreTask) and task.campaign == campaign.id:
                    self.reserve_unit(task)

    @property
    def is_exhausted(self) -> bool:
        """Whether the unfinished units will use the rest."""
        return self._unreserved_seconds <= 0

    def reserve_unit(self, unit: ExploreTask) -> None:
        """Count `unit` as unfinished."""
        self._unreserved_seconds -= unit.event_budget * unit.part_count * self._seconds_per_event
