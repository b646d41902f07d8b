"""Deliberate defects, each patched into a node's process. The checker must catch every one."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import campaign_reasons, gate
from forkhunt.cluster.coordinator.http import token_check
from forkhunt.cluster.coordinator.replication import log, quorum
from forkhunt.cluster.coordinator.state import reruns, retirement
from forkhunt.cluster.storage import log_store, node
from forkhunt.cluster.transport import blobs
from forkhunt.cluster.transport.peers import call_hedged
from forkhunt.model.errors import UnavailableError

# The first two variants are correct unless a majority takes longer than this.
FALLBACK_DELAY_S = 0.2


def acknowledge_at_one_copy() -> None:
    collect_majority = quorum.collect_majority

    async def collect_any_replies(calls: Sequence[Callable]) -> Sequence:
        while True:
            with suppress(TimeoutError):
                return await asyncio.wait_for(collect_majority(calls), FALLBACK_DELAY_S)
            with suppress(UnavailableError):
                return [await call_hedged(calls, lambda call: call(), 0)]

    quorum.collect_majority = collect_any_replies


def answer_from_cache() -> None:
    synchronize = log.ReplicatedLog.synchronize

    async def synchronize_if_possible(self: log.ReplicatedLog, timeout_s: float | None = None) -> None:
        if timeout_s is not None:  # A write.
            await synchronize(self, timeout_s)
            return
        with suppress(UnavailableError):
            await synchronize(self, FALLBACK_DELAY_S)

    async def ignore_token(self: token_check.TokenChecker, token: str) -> None:
        """After a skipped read, a later token would look like a loss, which forbids every `clean`."""

    log.ReplicatedLog.synchronize = synchronize_if_possible
    token_check.TokenChecker._check_token = ignore_token


def skip_catch_up() -> None:
    node.StorageNode.is_ready = True


def skip_fsync() -> None:
    # In WAL mode, NORMAL omits only the fsync of each commit, so the database stays consistent.
    log_store.get_synchronous_mode = lambda: "NORMAL"


def skip_build_verification() -> None:
    blobs._hash_file = lambda path: path.name if path.exists() else None


def _skip_reruns(*kinds: str) -> None:
    is_required = reruns.is_required
    reruns.is_required = lambda state, segment: segment.kind not in kinds and is_required(state, segment)


def skip_hit_reruns() -> None:
    _skip_reruns("hits", "reproduction")


def omit_all_hits() -> None:
    """This one alone is no defect."""
    tuning.MAX_KEPT_HITS = tuning.MAX_HITS_PER_CLASS = 0


def ignore_omissions() -> None:
    omit_all_hits()
    gate._find_omitted_hits = lambda state, all_builds: ()
    # Until its cause is known, the hit is a candidate.
    _skip_reruns("reproduction")


def skip_submitted_reruns() -> None:
    _skip_reruns("submitted")


def ignore_reports() -> None:
    gate.find_reports = lambda state, campaign: []


def ignore_stops() -> None:
    campaign_reasons._find_early_close = lambda campaign: ()


def prune_evidence() -> None:
    retirement.needs_files = lambda state, builds: not builds.is_retired


def ignore_retirement() -> None:
    find_reasons = gate.find_blocking_reasons
    gate.find_blocking_reasons = lambda state, campaign: (
        reason for reason in find_reasons(state, campaign) if reason.code != "retired"
    )


VARIANTS = {
    function.__name__: function
    for function in (
        acknowledge_at_one_copy,
        answer_from_cache,
        skip_catch_up,
        skip_fsync,
        skip_build_verification,
        skip_hit_reruns,
        omit_all_hits,
        ignore_omissions,
        skip_submitted_reruns,
        ignore_reports,
        ignore_stops,
        prune_evidence,
        ignore_retirement,
    )
}
