"""Applies decisions. Coordinators share no lock, so two acknowledged ones can have one id, and both count."""

from typing import Final

from forkhunt.cluster.api import Decision, compute_id
from forkhunt.cluster.coordinator.state import rechecks
from forkhunt.cluster.coordinator.state.state import CoordinatorState

SYSTEM_ACTOR: Final = "forkhunt"
SYSTEM_REASONS: Final = {
    "merge": "their minimized forms have the same cause",
    "split": "later evidence groups them differently",
}


def is_automatic(decision: Decision) -> bool:
    """Test whether a coordinator made `decision`. An admin can have the name `SYSTEM_ACTOR` too."""
    return (decision.actor, decision.reason) == (SYSTEM_ACTOR, SYSTEM_REASONS.get(decision.action))


def compute_decision_key(decision_id: str, action: str, subject: str, target: str | None) -> str:
    """Return the key in `CoordinatorState.decisions`, which all copies of one decision share."""
    return compute_id("decision", decision_id, action, subject, target)


def apply_decision(state: CoordinatorState, added: Decision) -> None:
    """Add the decision `added` to `state`. Every order of concurrent ones gives the same result."""
    key = compute_decision_key(added.id, added.action, added.subject, added.target)
    # The earlier of two copies can be a refused attempt that was saved late.
    copies = added, state.decisions.get(key, added)
    decision = state.decisions[key] = max(copies, key=_rank_copy)
    match decision:
        case Decision(action="merge"):
            state.merge_keys.setdefault(decision.id, set()).add(key)
            _update_merges(state, decision.id)
        case Decision(action="split"):
            state.merge_keys.setdefault(decision.subject, set()).add(key)
            _update_merges(state, decision.subject)
        case Decision(action="waive", target=str(digest_key)):
            state.waiver_keys.setdefault(digest_key, set()).add(key)
            waivers = state.waivers.setdefault(digest_key, {})
            if decision.id <= waivers.get(decision.subject, decision).id:
                waivers[decision.subject] = decision
        case Decision(action="close"):
            state.fixes.closure_keys.setdefault(decision.subject, set()).add(key)
        case Decision(action="blame"):
            _declare_culprit(state, added)
        case Decision(action="link"):
            _keep_latest(state.tickets, added)


def _rank_copy(decision: Decision) -> tuple[object, ...]:
    return (
        decision.created_at,
        decision.actor,
        decision.reason,
        decision.keys,
        decision.clients,
        decision.sequence_number,
    )


def _keep_latest(by_subject: dict[str, Decision], decision: Decision) -> None:
    """Of concurrent decisions, that with the highest id counts."""
    by_subject[decision.subject] = max(
        decision,
        by_subject.get(decision.subject, decision),
        key=lambda item: (item.sequence_number, item.id, item.target or "", _rank_copy(item)),
    )


def _declare_culprit(state: CoordinatorState, decision: Decision) -> None:
    _keep_latest(state.fixes.culprit_declarations, decision)
    state.hints.changed_item_ids.add(decision.subject)
    rechecks.update_rechecks(state, state.builds.values(), [decision.subject])
    state.report_cache.clear()


def _update_merges(state: CoordinatorState, merge_id: str) -> None:
    decisions = {key: state.decisions[key] for key in state.merge_keys[merge_id]}
    splits = [item for item in decisions.values() if item.action == "split"]
    for key, merge in decisions.items():
        if merge.action == "merge":
            state.merges.setdefault(merge.subject, set()).add(key)
            # Earlier releases split the merges of an admin with the name `SYSTEM_ACTOR`.
            if any(is_automatic(merge) or not is_automatic(split) for split in splits):
                state.merges[merge.subject].remove(key)
            if not all(map(is_automatic, splits)):
                state.split_finding_ids.add(merge.subject)
            # A coordinator that was cut off can save an automatic merge after that split.
            if merge.subject in state.split_finding_ids:
                keys = state.merges[merge.subject]
                keys -= {other for other in keys if is_automatic(state.decisions[other])}


def list_merges(state: CoordinatorState, finding: str) -> list[Decision]:
    """Return the merges of `finding` that no split has revoked. Of concurrent ones, the first counts."""
    merges = (state.decisions[key] for key in state.merges.get(finding, ()))
    return sorted(merges, key=lambda item: (is_automatic(item), item.id, item.target))
