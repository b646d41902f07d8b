"""Validates the decisions of admins."""

import time

from msgspec import structs

from forkhunt.cluster.api import MAX_URL_LENGTH, Decision, DecisionRequest, compute_id, is_http_url
from forkhunt.cluster.coordinator.gate import fix_reasons, fixes, gate, grouping, reports
from forkhunt.cluster.coordinator.http import views
from forkhunt.cluster.coordinator.state.decision_records import (
    compute_decision_key,
    is_automatic,
    list_merges,
)
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.tasks import RecheckTask
from forkhunt.cluster.transport.errors import RequestError


def find_decision(state: CoordinatorState, request: DecisionRequest) -> Decision | None:
    """Return the saved decision that has the id and the effect of `request`."""
    target = request.target if request.action in ("merge", "blame", "link") else None
    if request.action in ("waive", "close"):
        target = state.builds[state.get_campaign(request.target or "").build_set].digest_key
    return state.decisions.get(compute_decision_key(request.id, request.action, request.subject, target))


def create_decision(state: CoordinatorState, request: DecisionRequest, actor: str) -> Decision:
    """Return the decision that `request` asks for, or raise `RequestError` if it is not allowed."""
    if any(decision.id == request.id for decision in state.decisions.values()):
        raise RequestError(409, f"id {request.id!r} belongs to another decision")
    created_at = time.time() if request.created_at is None else request.created_at
    decision = Decision(request.id, request.action, request.subject, None, request.reason, actor, created_at)
    match request.action:
        case "merge":
            target = _validate_merge(state, request.subject, request.target or "")
            decision = structs.replace(decision, target=target)
        case "split":
            keys = state.merge_keys.get(request.subject, ())
            if not any(key in state.merges.get(state.decisions[key].subject, ()) for key in keys):
                raise RequestError(404, f"{request.subject!r} is not the id of a merge that is in effect")
        case "waive":
            target = _validate_waiver(state, request.subject, request.target or "")
            decision = structs.replace(decision, target=target)
        case "close":
            decision = _create_closure(state, decision, state.get_campaign(request.target or ""))
        case "blame":
            decision = _create_blame(state, decision, request.target or "")
        case "link":
            decision = _create_link(state, decision, request.target)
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


def _list_origins(state: CoordinatorState, item: str) -> list[BuildState]:
    """Return the build sets on which `item` is saved, or raise `RequestError` if there is none."""
    origins = [builds for builds in state.builds.values() if item in builds.saved or item in builds.reports]
    if not origins:
        raise RequestError(404, f"{item!r} is not the id of a finding or a report")
    return origins


def _create_closure(state: CoordinatorState, decision: Decision, campaign: CampaignState) -> Decision:
    """Return `decision` with all that the rechecks of its subject on the builds of `campaign` left open."""
    item, all_builds = decision.subject, state.get_equivalent_builds(campaign.build_set)
    _list_origins(state, item)
    if all_builds[0].is_retired:
        raise RequestError(409, f"the builds of {campaign.id} are retired; see `forkhunt campaign revive`")
    tested = [builds for builds in all_builds if item in builds.rechecks]
    assessments = [fixes.assess_fix(state, builds, item) for builds in tested]
    if (
        any(item in builds.saved or item in builds.hits for builds in all_builds)
        or any(assessment.status == "reproduces" for assessment in assessments)
        or reports.find_report(state, campaign, item)
    ):
        raise RequestError(409, f"{item} reproduces on the builds of {campaign.id}, so it cannot be closed")
    if any(builds.rechecks[item].task in builds.get_tasks(RecheckTask) for builds in tested):
        raise RequestError(409, f"the test of the fix of {item} is still running; see `forkhunt gate --wait`")
    checks = [check for assessment in assessments for check in assessment.open_checks]
    if not checks or not fix_reasons.needs_fix(state, campaign, item):
        status = (
            f"its status is {assessments[0].status}" if assessments and not checks else "it is not tested"
        )
        raise RequestError(409, f"{item} needs no closure on the builds of {campaign.id}: {status}")
    if obstacle := fix_reasons.find_closure_obstacle(checks):
        raise RequestError(
            409, f"{item} cannot be closed: {obstacle}; fix the build, or waive the reason for these builds"
        )
    return structs.replace(
        decision,
        target=all_builds[0].digest_key,
        clients=tuple(sorted({client for check in checks for client in check.result.clients})),
        keys=tuple(sorted({key for check in checks for key in check.required_keys})),
    )


def _create_blame(state: CoordinatorState, decision: Decision, culprit: str) -> Decision:
    names = {name for origin in _list_origins(state, decision.subject) for name in origin.build_set.builds}
    if culprit not in names:
        raise RequestError(
            404, f"{decision.subject} has no build {culprit!r}; its builds are {', '.join(sorted(names))}"
        )
    previous = state.fixes.culprit_declarations.get(decision.subject, decision)
    return structs.replace(decision, target=culprit, sequence_number=previous.sequence_number + 1)


def _create_link(state: CoordinatorState, decision: Decision, url: str | None) -> Decision:
    _list_origins(state, decision.subject)
    # Every reader of the item gets the URL, so it must not have a password.
    if url is not None and (not is_http_url(url) or "@" in url.split("/")[2]):
        raise RequestError(
            400,
            f"invalid ticket URL: expected https:// or http://, no user name, and up to {MAX_URL_LENGTH} "
            "ASCII characters without spaces, quotes, `<`, `>` or `|`",
        )
    previous = state.tickets.get(decision.subject, decision)
    return structs.replace(decision, target=url, sequence_number=previous.sequence_number + 1)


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
