"""Merges the findings that evidence ties to one bug. Both stay listed, and an admin's decision wins."""

import time
from functools import lru_cache
from itertools import combinations
from typing import Final

import msgspec

from forkhunt.cluster.api import Decision, compute_id
from forkhunt.cluster.coordinator.state import BuildState, CoordinatorState
from forkhunt.cluster.tasks import KnownCause
from forkhunt.model.finding import Cause
from forkhunt.model.grouping import is_same_bug, is_same_cause

SYSTEM_ACTOR: Final = "forkhunt"

_decode_item = lru_cache(maxsize=1 << 12)(msgspec.msgpack.Decoder(KnownCause).decode)


def compute_finding_id(builds: BuildState, signature: str) -> str:
    """Return the id of the finding that has `signature`."""
    return compute_id("finding", builds.build_set.protocol, signature)


def get_merge_target(state: CoordinatorState, finding: str) -> str | None:
    """Return the finding that `finding` is merged into. Of concurrent merges, the lowest id counts."""
    merges = state.merges.get(finding)
    return merges[min(merges)] if merges else None


def list_merge_chain(state: CoordinatorState, finding: str) -> list[str]:
    """Return `finding`, the finding that it is merged into, and so on."""
    chain = [finding]
    while (target := get_merge_target(state, chain[-1])) and target not in chain:
        chain.append(target)
    return chain


def list_causes(state: CoordinatorState, builds: BuildState) -> list[Cause]:
    """Return the causes that have evidence on `builds`, other than those whose replays failed."""
    streams = state.feeds[builds.id].items if builds.id in state.feeds else {}
    items = [_decode_item(data) for _, stream in sorted(streams.items()) for data in stream]
    retracted = {item.occurrence for item in items if item.cause is None}
    return [
        item.cause
        for item in items
        if item.cause and item.cause.evidence and item.occurrence not in retracted
    ]


def list_new_merges(state: CoordinatorState, builds: BuildState) -> list[Decision]:
    """Return merges for the saved findings of `builds` that are one bug, and that no decision concerns yet.

    The higher id is merged into the lower, so concurrent coordinators form no cycle.
    """
    causes = ((compute_finding_id(builds, cause.signature), cause) for cause in list_causes(state, builds))
    saved = sorted((pair for pair in causes if pair[0] in builds.saved), key=lambda pair: pair[0])
    # A merge that an admin revoked is still a decision about its subject.
    decided = {each.subject for each in state.decisions.values() if each.action == "merge"}
    merges: dict[str, Decision] = {}
    for (target, first), (subject, second) in combinations(saved, 2):
        if (
            subject != target
            and subject not in decided
            and subject not in merges
            and is_same_bug(first, second)
            and subject not in list_merge_chain(state, target)
        ):
            reason = "one intervention in the build removes both"
            merge_id = compute_id("merge", subject, target)
            merges[subject] = Decision(merge_id, "merge", subject, target, reason, SYSTEM_ACTOR, time.time())
    return list(merges.values())


def link_reports(state: CoordinatorState, builds: BuildState) -> dict[str, str]:
    """Return, by report id, the saved finding or else the report with a lower id that has the same cause."""
    causes = [(compute_finding_id(builds, cause.signature), cause) for cause in list_causes(state, builds)]
    targets = [(list_merge_chain(state, key)[-1], cause) for key, cause in causes if key in builds.saved]
    links = {}
    for report_id, cause in sorted(builds.report_causes.items()):
        own = [(key, other) for key, other in targets if other.clients == cause.clients]
        if target := next((key for key, other in own if is_same_cause(cause, other)), None):
            links[report_id] = target
        targets.append((target or report_id, cause))
    return links
