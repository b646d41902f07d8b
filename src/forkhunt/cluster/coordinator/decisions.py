"""Validates merges, splits and waivers."""

import time

from forkhunt.cluster.api import Decision, DecisionRequest
from forkhunt.cluster.coordinator import gate, grouping, reports, views
from forkhunt.cluster.coordinator.state import CoordinatorState
from forkhunt.cluster.transport.errors import RequestError


def create_decision(state: CoordinatorState, request: DecisionRequest, actor: str) -> Decision:
    """Return the decision that `request` asks for, or raise `RequestError` if it is not allowed."""
    target = None
    match request.action:
        case "merge":
            target = _validate_merge(state, request.subject, request.target or "")
        case "split":
            merge = state.decisions.get(request.subject)
            if merge is None or merge.id not in state.merges.get(merge.subject, {}):
                raise RequestError(404, f"{request.subject!r} is not the id of a merge that is in effect")
        case "waive":
            target = _validate_waiver(state, request.subject, request.target or "")
    created_at = time.time() if request.created_at is None else request.created_at
    return Decision(request.id, request.action, request.subject, target, request.reason, actor, created_at)


def _validate_merge(state: CoordinatorState, source: str, target: str) -> str:
    for finding in (source, target):
        views.get_finding(state, finding, None)
    if current := grouping.get_merge_target(state, source):
        raise RequestError(409, f"{source} is already merged into {current}")
    if source in grouping.list_merge_chain(state, target):
        raise RequestError(409, f"merging {source} into {target} would form a cycle")
    return target


def _validate_waiver(state: CoordinatorState, subject: str, campaign_id: str) -> str:
    campaign = state.get_campaign(campaign_id)
    if any(subject in builds.saved for builds in state.get_equivalent_builds(campaign.build_set)):
        raise RequestError(409, f"{subject} reproduces on these builds, so it cannot be waived")
    for report, *_ in reports.find_reports(state, campaign):
        if report.id == subject and report.kind == "self_disagreement":
            raise RequestError(409, f"{subject} stands for divergences, so it cannot be waived")
    if all(reason.subject != subject for reason in gate.find_blocking_reasons(state, campaign)):
        raise RequestError(404, f"{subject!r} is not the subject of a reason in the verdict of {campaign_id}")
    return state.builds[campaign.build_set].digest_key
