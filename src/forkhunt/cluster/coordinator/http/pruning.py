"""`POST /v1/prune`: decides what the storage nodes keep (journal/decisions/pruning.md)."""

import asyncio
import logging
import time
from typing import Final

from forkhunt.cluster import api, records
from forkhunt.cluster.coordinator.replication.builds import BuildCache
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import pruning, retirement
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.tasks import TRIAGE_TASK_TYPES
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.serving import Call

# Summaries are created and saved in batches, so that queries are served in between.
BATCH_LENGTH: Final = 64
CACHE_CHECK_INTERVAL_S: Final = 10.0

_logger = logging.getLogger(__name__)


async def prune_log(log: ReplicatedLog, state: CoordinatorState, call: Call) -> api.PruneResult:
    """Summarize the old retired build sets, and only then let the storage nodes free their data."""
    request = await call.read_body(api.PruneRequest)
    await log.synchronize()
    cutoff = time.time() - request.older_than_s
    candidates = [
        builds for builds, retired_at in retirement.list_retired_builds(state) if retired_at <= cutoff
    ]
    candidates = [builds for builds in candidates if not pruning.is_summarized(builds)]
    for start in range(0, len(candidates), BATCH_LENGTH):
        for builds in candidates[start : start + BATCH_LENGTH]:
            # A revival or a late result can have arrived during the previous batch.
            if _can_prune_builds(state, builds):
                log.append_record(pruning.create_summary(state, builds, call.identity.name))
        await log.save_records()
    old_check_count = sum(result.finished_at <= cutoff for result in state.checks.results.values())
    kept_hashes = sorted(set(map(records.hash_kept_id, list_kept_ids(state, cutoff))))
    log.append_record(records.LogPruned(dict(state.applied), tuple(kept_hashes), call.identity.name))
    await log.save_records()
    _logger.info("admin request saved", extra={"actor": call.identity.name, "path": call.request.path})
    return api.PruneResult(
        sum(builds.summary_key is not None for builds in state.builds.values()), old_check_count
    )


def _can_prune_builds(state: CoordinatorState, builds: BuildState) -> bool:
    """Only `campaign start` retries quarantined triage, and a prune refuses that under any client names."""
    has_quarantined_triage = any(
        isinstance(task, TRIAGE_TASK_TYPES)
        for item in state.get_equivalent_builds(builds.id)
        for task in item.quarantined.values()
    )
    return builds.is_retired and retirement.is_idle(state, builds) and not has_quarantined_triage


async def prune_cache(builds: BuildCache, state: CoordinatorState) -> None:
    """After each prune, drop the cached builds that nothing needs. Runs until cancelled."""
    prune_count = 0
    while True:
        await asyncio.sleep(CACHE_CHECK_INTERVAL_S)
        if prune_count < state.prune_count:
            prune_count = state.prune_count
            await builds.evict_builds(list_required_digests(state))


def list_required_digests(state: CoordinatorState) -> set[str]:
    """Return the builds of all sets that are not pruned, and those that tasks or evidence can still need."""
    unpruned = (builds for builds in state.builds.values() if not pruning.is_summarized(builds))
    return retirement.list_required_digests(state).union(
        (build.digest for builds in unpruned for build in builds.build_set.builds.values()),
    )


def list_kept_ids(state: CoordinatorState, cutoff: float) -> set[str]:
    """Return the builds, build sets, campaigns and checks whose data is not freed."""
    kept = {
        builds.id
        for builds in state.builds.values()
        # A late task can still need its input.
        if not (pruning.is_summarized(builds) and retirement.is_idle(state, builds))
    }
    return kept.union(
        list_required_digests(state),
        [campaign.id for campaign in state.campaigns.values() if campaign.build_set in kept],
        state.checks.running,
        (check_id for check_id, result in state.checks.results.items() if result.finished_at > cutoff),
    )


def require_unpruned(state: CoordinatorState, build_set: api.BuildSet) -> None:
    """Refuse new work on pruned builds, which could never be `clean`."""
    if retirement.is_pruned(state, build_set.get_digest_key()):
        raise RequestError(409, "these builds were pruned, so they get no more tests; use other builds")
