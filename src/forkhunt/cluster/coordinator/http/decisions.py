"""Validates merges, splits and waivers."""

import time

from msgspec import structs

from forkhunt.cluster.api import Decision, DecisionRequest, compute_id
from forkhunt.cluster.coordinator.gate import gate, grouping, reports
from forkhunt.cluster.coordinator.http import views
from forkhunt.cluster.coordinator.state.decision_records import (
    compute_decision_key,
    is_automatic,
    list_merges,
)
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.transport.errors import RequestError


def find_decision(state: CoordinatorState, request: DecisionRequest) -> Decision | None:
    """Return the saved decision that has the id and the effect of `request`."""
    target = request.target if request.action == "merge" else None
    if request.action == "waive":
        target = state.builds[state.get_campaign(request.target or "").build_set].digest_key
    return state.decisions.get(compute_decision_key(request.id, request.action, request.subject, target))


def create_decision(state: CoordinatorState, request: DecisionRequest, actor: str) -> Decision:
    """Return the decision that `request` asks for, or raise `RequestError` if it is not allowed."""
    if any(decision.id == request.id for decision in state.decisions.values()):
        raise RequestError(409, f"id {request.id!r} belongs to another decision")
    target = None
    match request.action:
        case "merge":
            target = _validate_merge(state, request.subject, request.target or "")
        case "split":
            keys = state.merge_keys.get(request.subject, ())
            if not any(key in state.merges.get(state.decisions[key].subject, ()) for key in keys):
                raise RequestError(404, f"{request.subject!r} is not the id of a merge that is in effect")
        case "waive":
            target = _validate_waiver(state, request.subject, request.target or "")
    created_at = time.time() if request.created_at is None else request.created_at
    decision = Decision(
        request.id, request.action, request.subject, target, request.reason, actor, created_at
    )
    if is_automatic(decision):
        raise RequestError(
            400, f"for the actor {actor!r}, the reason {request.reason!r} marks automatic decisions"
        )
    return decision


def list_implied_splits(state: CoordinatorState, decision: Decision) -> list[Decision]:
    """Return the splits of the concurrent merges that would otherwise take effect after a split."""
    keys = state.merge_keys.get(decision.subject, ()) if decision.action == "split" else ()
    merge_ids = {merge.id for key in keys for merge in list_merges(state, state.decisions[key].subject)}
    return [
        structs.replace(decision, id=compute_id("split", decision.id, merge_id), subject=merge_id)
        for merge_id in sorted(merge_ids - {decision.subject})
    ]


def _validate_merge(state: CoordinatorState, source: str, target: str) -> str:
    for finding in (source, target):
        views.get_finding(state, finding, None)
    if merges := list_merges(state, source):
        raise RequestError(409, f"{source} is already merged into {merges[0].target}")
    if source in grouping.list_merge_chain(state, target):
        raise RequestError(409, f"merging {source} into {target} would form a cycle")
    return target


def _validate_waiver(state: CoordinatorState, subject: str, campaign_id: str) -> str:
    campaign = state.get_campaign(campaign_id)
    if any(subject in builds.saved for builds in state.get_equivalent_builds(campaign.build_set)):
        raise RequestError(409, f"{subject} reproduces on these builds, so it cannot be waived")
    # Another waiver, or a concurrent report, can have changed the list since the admin read it.
    item = reports.find_report(state, campaign, subject)
    if item and item.report.kind == "self_disagreement":
        raise RequestError(409, f"{subject} stands for divergences, so it cannot be waived")
    reasons = gate.find_blocking_reasons(state, campaign)
    if not (item and item.is_blocking) and all(reason.subject != subject for reason in reasons):
        raise RequestError(404, f"{subject!r} is not the subject of a reason in the verdict of {campaign_id}")
    return state.builds[campaign.build_set].digest_key
