"""Which build sets retire by default. The rule counts later releases, and reads no clock."""

import bisect
from collections.abc import Iterator

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.retirement import list_campaigns
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState


def list_due_retirements(state: CoordinatorState) -> Iterator[BuildState]:
    """Yield one build set of each digest key that `MAX_LATER_RELEASES` active ones have followed.

    Only those that started after its last close, revival or use as the base of a check count.
    """
    for evidence in list(state.get_activity().by_protocol.values()):
        if len(evidence.active) <= tuning.MAX_LATER_RELEASES:
            continue
        releases = {builds.digest_key: builds for builds in evidence.active.values()}.values()
        campaigns = {builds.id: list_campaigns(state, builds) for builds in releases}
        starts = sorted(max(item.start_index for item in items) for items in campaigns.values())
        for builds in releases:
            own = campaigns[builds.id]
            ends = (max(item.active_until, state.checks.base_uses.get(item.build_set, 0)) for item in own)
            later_count = len(starts) - bisect.bisect_left(starts, max(ends))
            # Its first verdict can wait for the checks that the later releases keep adding.
            is_awaited = any(item.build_set in state.hints.unsettled_ids for item in own)
            limit = tuning.MAX_LATER_RELEASES * (2 if is_awaited else 1)
            if later_count >= limit and all(item.close_reason for item in own):
                yield builds
