"""Retired build sets owe nothing, and keep their bulky fields compressed (journal/decisions/retirement.md).

Packing loses nothing. A late record or a revival therefore finds the state that any other order would give.
"""

from collections.abc import Iterator
from contextlib import contextmanager

import zstandard
from msgspec import Struct, msgpack

from forkhunt.cluster import records
from forkhunt.cluster.coordinator.state import rechecks
from forkhunt.cluster.coordinator.state.coverage import CoverageHistory
from forkhunt.cluster.coordinator.state.fix_state import LegacyRecheck, Recheck
from forkhunt.cluster.coordinator.state.seeds import IntervalSet, ScenarioCounter
from forkhunt.cluster.coordinator.state.state import (
    BuildState,
    CampaignState,
    CoordinatorState,
    Feed,
)
from forkhunt.cluster.tasks import RecheckTask


class _CampaignFields(Struct):
    """The bulky fields of a `CampaignState`, under their names there."""

    explored_scenarios: ScenarioCounter
    unique_scenarios: ScenarioCounter
    distinct_counters: dict[str, ScenarioCounter]
    coverage: dict[str, CoverageHistory]


class _BuildFields(Struct, omit_defaults=True):
    """The bulky fields of a `BuildState`, under their names there."""

    rechecks: dict[str, Recheck]
    legacy_rechecks: dict[str, dict[int, LegacyRecheck]]
    rerun_cursor: dict[str, IntervalSet]
    class_counts: dict[str, int]
    task_hits: dict[str, dict[str, int]]
    consecutive_duplicate_counts: dict[str, int]
    skipped_hits: dict[str, IntervalSet] = {}


class _PackedBuilds(Struct):
    builds: _BuildFields
    campaigns: dict[str, _CampaignFields]
    known_feed: Feed | None


def list_campaigns(state: CoordinatorState, builds: BuildState) -> list[CampaignState]:
    """Return the campaigns on the digests of `builds`, under any client names."""
    all_builds = state.get_equivalent_builds(builds.id)
    return [campaign for item in all_builds for campaign in state.campaign_index.list_campaigns(item.id)]


def create_retirements(
    state: CoordinatorState, builds: BuildState, actor: str, retired_at: float
) -> list[records.CampaignRetired]:
    """Return the records that retire `builds`. A concurrent start or revival keeps them active."""
    return [
        records.CampaignRetired(campaign.id, campaign.revival_count, actor, retired_at)
        for campaign in list_campaigns(state, builds)
        if not campaign.is_retired
    ]


def create_revival(state: CoordinatorState, campaign: CampaignState) -> records.CampaignRevived:
    """Return the record that revokes every retirement of `campaign` in `state`."""
    return records.CampaignRevived(campaign.id, campaign.revival_count + 1, len(state.campaigns))


def apply_retirement(state: CoordinatorState, record: records.CampaignRetired) -> None:
    """Of concurrent records, that with the most revivals counts, and then the latest."""
    campaign = state.campaigns[record.campaign]
    campaign.retirement = max(
        record,
        campaign.retirement or record,
        key=lambda item: (item.revival_count, item.retired_at, item.actor),
    )
    update_retirement(state, state.builds[campaign.build_set])


def apply_revival(state: CoordinatorState, record: records.CampaignRevived) -> None:
    """Revoke the retirements that the writer of `record` knew."""
    campaign = state.campaigns[record.campaign]
    campaign.revival_count = max(campaign.revival_count, record.revival_count)
    campaign.revival_sequence_number = max(campaign.revival_sequence_number, record.sequence_number)
    campaign.active_until = max(campaign.active_until, record.sequence_number)
    update_retirement(state, state.builds[campaign.build_set])


def update_retirement(state: CoordinatorState, builds: BuildState) -> None:
    """Set `is_retired` and `is_stopped` on all build sets with the digests of `builds`."""
    campaigns = list_campaigns(state, builds)
    is_retired = all(campaign.is_retired for campaign in campaigns)
    last = max(campaigns, key=CampaignState.get_start_order)
    is_stopped = "stopped" in last.closes and all(
        item.close_reason and item.revival_sequence_number < last.sequence_number for item in campaigns
    )
    is_retired |= is_pruned(state, builds.digest_key)
    for item in state.get_equivalent_builds(builds.id):
        item.is_retired, item.is_stopped = is_retired, is_stopped
        state.mark_changed(item)
        if is_retired:
            state.hints.unsettled_ids.discard(item.id)


def is_pruned(state: CoordinatorState, digest_key: str) -> bool:
    """Test whether a build set with these digests has lost its bulk records. No revival changes that."""
    return any(builds.summary_key for builds in state.get_activity().by_digest_key.get(digest_key, ()))


def list_retired_builds(state: CoordinatorState) -> list[tuple[BuildState, float]]:
    """Return the retired build sets that have no task left, each with the wall time of its retirement."""
    return [
        (builds, get_retirement(state, builds).retired_at)
        for builds in state.builds.values()
        if builds.is_retired and is_idle(state, builds)
    ]


def get_retirement(state: CoordinatorState, builds: BuildState) -> records.CampaignRetired:
    """Return the latest of the records that have retired `builds`."""
    retirements = (item.retirement for item in list_campaigns(state, builds) if item.retirement)
    return max(retirements, key=lambda item: (item.retired_at, item.actor, item.campaign))


def list_required_digests(state: CoordinatorState) -> set[str]:
    """Return the builds that tasks can still need: those of active build sets, and of any with evidence."""
    return state.checks.list_required_digests() | {
        build.digest
        for builds in state.builds.values()
        if needs_files(state, builds)
        for build in builds.build_set.builds.values()
    }


def needs_files(state: CoordinatorState, builds: BuildState) -> bool:
    """Test whether a task, or the replay of some evidence, can still need the builds of `builds`."""
    has_evidence = builds.has_evidence() or bool(builds.kept_counts or builds.reports)
    return has_evidence or not (builds.is_retired and is_idle(state, builds))


def pack_builds(state: CoordinatorState, builds: BuildState) -> None:
    """Compress the bulky fields of `builds`, if it is retired and has no work left."""
    if builds.packed is not None or not builds.is_retired or not is_idle(state, builds):
        return
    campaigns = state.campaign_index.list_campaigns(builds.id)
    fields = _PackedBuilds(
        _BuildFields(*_take_fields(builds, _BuildFields)),
        {item.id: _CampaignFields(*_take_fields(item, _CampaignFields)) for item in campaigns},
        state.feeds.get(builds.id),
    )
    if fields.known_feed:
        state.feeds[builds.id] = Feed()
    # Later releases inherit what was accepted here, for the clients that these rechecks name.
    builds.rechecks = {
        item: recheck
        for item, recheck in fields.builds.rechecks.items()
        if builds.digest_key in state.fixes.verified_keys.get(item, ()) or item in state.fixes.closure_keys
    }
    builds.tasks = {kind: tasks for kind, tasks in builds.tasks.items() if tasks}
    builds.get_tasks(RecheckTask).clear()
    state.hints.full_classes.pop(builds.id, None)
    # The copy drops the compressor's spare capacity.
    builds.packed = bytes(memoryview(zstandard.compress(msgpack.encode(fields), 1)))


def unpack_builds(state: CoordinatorState, builds: BuildState) -> None:
    """Invert `pack_builds`, and add the rechecks of the items that were saved meanwhile."""
    if builds.packed is None:
        return
    fields = msgpack.decode(zstandard.decompress(builds.packed), type=_PackedBuilds)
    builds.packed = None
    _set_fields(builds, fields.builds)
    for campaign_id, campaign_fields in fields.campaigns.items():
        _set_fields(state.campaigns[campaign_id], campaign_fields)
    if fields.known_feed:
        state.feeds[builds.id] = fields.known_feed
    rechecks.update_rechecks(state, [builds], state.reproductions)


@contextmanager
def open_builds(state: CoordinatorState, builds: BuildState) -> Iterator[None]:
    """Within the block, `builds` and its campaigns have all their fields."""
    unpack_builds(state, builds)
    try:
        yield
    finally:
        pack_builds(state, builds)


def is_idle(state: CoordinatorState, builds: BuildState) -> bool:
    """Issued units and triage go on after a retirement, because their evidence concerns other builds."""
    return builds.id not in state.get_activity().busy and all(
        campaign.close_reason for campaign in state.campaign_index.list_campaigns(builds.id)
    )


def _take_fields(owner: Struct, fields_type: type[Struct]) -> list:  # type: ignore[type-arg]
    """Return the fields of `owner` that `fields_type` names, and replace each with an empty value."""
    values = [getattr(owner, name) for name in fields_type.__struct_fields__]
    for name, value in zip(fields_type.__struct_fields__, values, strict=True):
        setattr(owner, name, type(value)())
    return values


def _set_fields(owner: Struct, fields: Struct) -> None:
    for name in fields.__struct_fields__:
        setattr(owner, name, getattr(fields, name))
