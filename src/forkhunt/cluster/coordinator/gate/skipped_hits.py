"""Selects the hits of old frequent bugs that new builds skip (journal/decisions/skipped-hits.md).

The writer of `CampaignStarted` selects them, so no later record changes what the builds owe.
"""

from forkhunt.cluster.api import BuildSet
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate.fixes import get_release_order
from forkhunt.cluster.coordinator.state import rerun_ranges, reruns
from forkhunt.cluster.coordinator.state.segments import Segment
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.tasks import HIT_KINDS


def list_skipped_hits(
    state: CoordinatorState, build_set: BuildSet, clean_keys: tuple[str, ...]
) -> tuple[tuple[str, int, int], ...]:
    """Return the id, start and end of each range of a segment that the new `build_set` need not rerun.

    An active release that is later than the range's origin, and has been `clean`, has run or skipped it.
    """
    if build_set.get_id() in state.builds or build_set.protocol not in state.regression_sets:
        return ()
    start, segments = tuning.MIN_RERUN_HITS_PER_SEGMENT, state.regression_sets[build_set.protocol].segments
    sample_ids = [
        key for key, item in segments.items() if item.length > start and _is_waived_sample(state, item)
    ]
    if not sample_ids:
        return ()
    active = state.get_activity().by_protocol[build_set.protocol].active
    campaigns = (item for key in active for item in state.campaign_index.list_campaigns(key))
    keys = set(clean_keys).union(*(item.clean_keys for item in campaigns))
    releases = [
        (get_release_order(state, builds.digest_key), builds)
        for builds in active.values()
        if builds.digest_key in keys and not reruns.is_blocked(state, builds)
    ]
    ranges = []
    for segment_id in sample_ids:
        segment, end = segments[segment_id], start
        origin_order = get_release_order(state, state.builds[segment.origin].digest_key)
        for builds in (builds for order, builds in releases if order > origin_order):
            gaps = rerun_ranges.get_covered(builds, segment_id).list_gaps(segment.length)
            end = max(end, next((gap.start for gap in gaps), segment.length))
        ranges += [(segment_id, start, end)] * (end > start)
    return tuple(ranges)


def _is_waived_sample(state: CoordinatorState, segment: Segment) -> bool:
    """Test whether `segment` has hits of retired builds, and an admin has accepted the loss of others."""
    origin = state.builds[segment.origin]
    is_sample = segment.kind in HIT_KINDS and (segment.report_kind or "") in origin.omitted_counts
    omission = reruns.find_omission(state, origin) if is_sample and origin.is_retired else None
    return omission is not None and omission.waiver is not None
