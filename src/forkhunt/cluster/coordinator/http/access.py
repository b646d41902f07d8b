"""What a reader that is limited to `client` may see. With `client` None, nothing is hidden."""

from typing import Final

from msgspec import structs

from forkhunt.cluster import next_steps
from forkhunt.cluster.api import Decision, Reason, Verdict, is_report_id
from forkhunt.cluster.check_api import CheckItem, CheckStatus
from forkhunt.cluster.coordinator.gate.reports import list_culprits
from forkhunt.cluster.coordinator.state.rechecks import get_declared_culprit
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.next_steps import NextStep
from forkhunt.cluster.records import OccurrenceSaved, ReportAdded
from forkhunt.cluster.transport.serving import Identity
from forkhunt.model.campaign import CLIENT_NAME
from forkhunt.model.finding import Cause, Report

RESTRICTED_MESSAGE: Final = "details need an unrestricted reader"


def is_occurrence_visible(state: CoordinatorState, saved: OccurrenceSaved, client: str | None) -> bool:
    """An occurrence that names no build can be the fault of each one."""
    occurrence, origin = saved.occurrence, state.builds[saved.occurrence.build_set]
    if culprit := get_declared_culprit(state, occurrence.finding, origin):
        return client in (None, culprit)
    return client is None or client in (occurrence.cause.clients or origin.build_set.builds)


def list_occurrences(state: CoordinatorState, finding: str, client: str | None) -> list[OccurrenceSaved]:
    """Return every saved occurrence of `finding` that `client` may see."""
    saved = (item for builds in state.builds.values() for item in builds.occurrences.get(finding, ()))
    return [item for item in saved if is_occurrence_visible(state, item, client)]


def is_finding_visible(state: CoordinatorState, finding: str, client: str | None) -> bool:
    """Test whether `client` may see the saved `finding`."""
    return client is None or bool(list_occurrences(state, finding, client))


def is_report_visible(state: CoordinatorState, report: ReportAdded, client: str | None) -> bool:
    """A report without any suspect names the clients that it concerns only in its message."""
    if client is None:
        return True
    culprits = list_culprits(state, report.id, state.builds[report.build_set])
    return client in (culprits or CLIENT_NAME.findall(report.message))


def is_item_visible(state: CoordinatorState, item: str, client: str) -> bool:
    """Test whether `client` may see the finding or report `item`."""
    if not is_report_id(item):
        return is_finding_visible(state, item, client)
    reports = filter(None, (builds.reports.get(item) for builds in state.builds.values()))
    return any(is_report_visible(state, report, client) for report in reports)


def restrict_cause(cause: Cause, client: str | None) -> Cause:
    """Return `cause` without what locates code in another build. An item can name several builds."""
    if client is None:
        return cause
    summary, evidence = cause.summary, cause.evidence
    if evidence:
        # A switch is an index of a branch, which anyone with the build can turn into a location.
        interventions = tuple(item for item in evidence.interventions if item.client == client)
        evidence = structs.replace(evidence, interventions=interventions)
    if cause.locations and cause.locations[0].client != client and not cause.traced_lines:
        summary = summary.partition(" (")[0]  # It ends with the first function, in parentheses.
    return structs.replace(
        cause,
        summary=summary,
        locations=tuple(item for item in cause.locations if item.client == client),
        evidence=evidence if evidence and evidence.client == client else None,
        traced_lines=(),
        failure=cause.failure if client in cause.clients else "",
    )


def restrict_report(report: Report, client: str | None) -> Report:
    """Return `report` with a restricted cause, and without the code path of another build."""
    cause = report.cause and restrict_cause(report.cause, client)
    code_path = report.code_path if client in (None, report.client) else None
    return structs.replace(report, cause=cause, code_path=code_path)


def restrict_verdict(state: CoordinatorState, verdict: Verdict, client: str | None) -> Verdict:
    """Return `verdict` without the details that could describe another client's bug."""
    if client is None:
        return verdict
    owners = {item: names for item, names in verdict.owners.items() if is_item_visible(state, item, client)}
    campaign = verdict.campaign or ""
    blockers = [
        _restrict_reason(state, item, campaign, client) for item in verdict.blockers if item.item in owners
    ]
    reasons = [_restrict_reason(state, reason, campaign, client) for reason in verdict.reasons]
    if verdict.verdict == "blocked":
        reasons = list(map(next_steps.create_findings_step(campaign, blockers).add_to, reasons))
        if len(blockers) < len(verdict.blockers):
            step = NextStep(
                next_steps.OTHER_TEAMS,
                "fix them; their own readers see the details",
                f"forkhunt gate {campaign}",
            )
            blockers.append(step.add_to(Reason("finding", "bugs of other clients", link=f"#{campaign}")))
    return structs.replace(
        verdict,
        reasons=reasons,
        blockers=blockers,
        findings=[item for item in verdict.findings if item in owners],
        blocking_reports=[item for item in verdict.blocking_reports if item in owners],
        owners=owners,
        tickets={item: url for item, url in verdict.tickets.items() if is_item_visible(state, item, client)},
        waivers=[_restrict_decision(state, waiver, client) for waiver in verdict.waivers],
        closures=[_restrict_decision(state, closure, client) for closure in verdict.closures],
        changes={name: changes for name, changes in verdict.changes.items() if name == client},
        coverage={name: summary for name, summary in verdict.coverage.items() if name == client},
    )


def is_check_visible(status: CheckStatus, identity: Identity) -> bool:
    """A checker sees its own checks, and a limited reader those that replace its client."""
    if identity.role == "checker":
        return status.actor == identity.name
    return identity.client in (None, *status.spec.builds)


def restrict_check(status: CheckStatus, identity: Identity) -> CheckStatus:
    """A checker, which runs the code of any pull request, learns only of bugs that its builds have added."""
    if identity.role != "checker" and identity.client is None:
        return status
    names = {identity.client} if identity.client else status.spec.builds.keys()

    def restrict_item(item: CheckItem) -> CheckItem:
        if item.status != "new":
            return structs.replace(item, clients=(), summary=RESTRICTED_MESSAGE, locations=())
        locations = tuple(location for location in item.locations if location.client in names)
        summary = item.summary if locations == item.locations else item.summary.partition(" (")[0]
        return structs.replace(item, summary=summary, locations=locations)

    reasons = [structs.replace(item, message=item.summary or item.message) for item in status.reasons]
    return structs.replace(status, items=list(map(restrict_item, status.items)), reasons=reasons)


def _restrict_reason(state: CoordinatorState, reason: Reason, campaign: str, client: str) -> Reason:
    if reason.item and reason.summary and is_item_visible(state, reason.item, client):
        target = reason.same_cause_as
        target = target if target and is_item_visible(state, target, client) else None
        words = (reason.command or "").split()
        hidden = {
            word
            for word in words
            if word.startswith(("finding-", "report-")) and not is_item_visible(state, word, client)
        }
        return structs.replace(
            reason,
            command=" ".join(word for word in words if word not in hidden),
            message=reason.summary,
            subject=None,
            summary=None,
            waiver_command=None,
            same_cause_as=target,
        )
    if not reason.subject:
        return reason
    step = NextStep(next_steps.ADMIN, "read the whole verdict", f"forkhunt gate {campaign} --details")
    return step.add_to(Reason(reason.code, RESTRICTED_MESSAGE, link=f"#{campaign}"))


def _restrict_decision(state: CoordinatorState, decision: Decision, client: str) -> Decision:
    """Every reader sees that a verdict has a waiver or a closure, but the details only for its own items."""
    if is_item_visible(state, decision.subject, client):
        return decision
    return structs.replace(
        decision, id="restricted", subject="restricted", reason=RESTRICTED_MESSAGE, clients=(), keys=()
    )
