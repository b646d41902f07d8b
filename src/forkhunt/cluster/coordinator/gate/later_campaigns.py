"""Keeps a `clean` verdict from alternating while a later campaign adds evidence in bursts.

`clean` must end with the first new evidence. It then stays away until that campaign can add no more.
"""

from collections.abc import Iterator

from forkhunt.cluster.api import Reason
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.regression_set import count_required_scenarios
from forkhunt.cluster.coordinator.state.retirement import list_campaigns
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.next_steps import ADMIN, NextStep
from forkhunt.cluster.tasks import HIT_KINDS


def count_evidence(state: CoordinatorState, builds: BuildState) -> int:
    """Return a number that rises whenever a task of `builds` gives other builds a check."""
    return count_required_scenarios(state, builds, *HIT_KINDS, "report") + len(builds.saved)


def find_later_campaigns(state: CoordinatorState, campaign: CampaignState) -> Iterator[Reason]:
    """Yield a reason for each campaign that found these builds `clean`, and has been adding evidence since.

    A start or a revival of these builds ends the wait for all campaigns that precede it.
    """
    builds = state.builds[campaign.build_set]
    for later in () if builds.is_retired else _list_unfinished_campaigns(state, builds):
        if (
            builds.digest_key in later.clean_keys
            and count_evidence(state, state.builds[later.build_set]) > later.initial_evidence_count
            and all(
                max(item.sequence_number, item.revival_sequence_number) < later.sequence_number
                for item in list_campaigns(state, builds)
            )
        ):
            message = (
                f"these builds were clean, and now wait for the end of {later.id}, which is finding "
                "scenarios that they must pass; an admin's revival judges them on its scenarios so far"
            )
            action = f"wait for {later.id}, or revive these builds"
            yield NextStep(ADMIN, action, f"forkhunt campaign revive {campaign.id}").add_to(
                Reason("work", message)
            )


def _list_unfinished_campaigns(state: CoordinatorState, builds: BuildState) -> Iterator[CampaignState]:
    """Yield the open campaigns, and the last one of each build set with evidence that still has tasks."""
    yield from state.campaign_index.list_open()
    activity, current_keys = state.get_activity(), reruns.find_current_keys(state)
    for origin in list(activity.get_evidence(builds).adding.values()):
        last = state.campaign_index.get_last_campaign(origin.id)
        is_relevant = last.close_reason is not None and builds.digest_key in last.clean_keys
        if is_relevant and reruns.has_useful_tasks(state, origin, current_keys):
            yield last
