"""The replies to readers. `client`, where given, hides what does not concern that client."""

import bisect
from collections.abc import Iterator
from itertools import chain, islice

from msgspec import structs

from forkhunt.cluster.api import (
    CampaignCoverage,
    CampaignStatus,
    CoverageDetail,
    Decision,
    EarlierReport,
    Finding,
    FindingPage,
    FindingStatus,
    ReportSummary,
    Verdict,
)
from forkhunt.cluster.coordinator.gate import evidence, fix_reasons, fixes
from forkhunt.cluster.coordinator.gate.grouping import get_merge_target, get_report_links
from forkhunt.cluster.coordinator.gate.later_campaigns import find_later_campaigns
from forkhunt.cluster.coordinator.gate.reports import find_reports, list_culprits
from forkhunt.cluster.coordinator.http import access
from forkhunt.cluster.coordinator.state import reruns, retirement
from forkhunt.cluster.coordinator.state.rechecks import get_declared_culprit
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.records import OccurrenceSaved, ReportAdded
from forkhunt.cluster.tasks import TRIAGE_TASK_TYPES
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.model.finding import Cause


def describe_campaign(
    state: CoordinatorState, campaign: CampaignState, verdict: Verdict, client: str | None
) -> CampaignStatus:
    """Return the status of `campaign`, whose gate gives `verdict`."""
    builds = state.builds[campaign.build_set]
    kinds = {
        kind for other in state.get_equivalent_builds(builds.id) for kind in reruns.count_tasks(state, other)
    }
    if "rerun" in kinds and reruns.is_superseded(state, builds, reruns.find_current_keys(state)):
        kinds.remove("rerun")
    # Triage on any builds can save a finding, which these builds then have to be rechecked for.
    has_triage = any(
        any(other.get_tasks(item) for item in TRIAGE_TASK_TYPES) or other.find_confirmed_occurrences()
        for other in state.get_activity().busy.values()
    )
    is_settled = campaign.close_reason is not None and not kinds and (builds.is_retired or not has_triage)
    is_settled = is_settled and not any(
        reruns.delays_settlement(state, other, origin)
        for origin in state.get_equivalent_builds(builds.id)
        if origin.kept_counts and not (origin.is_retired or reruns.is_blocked(state, origin))
        for other in reruns.select_builds_with_checks(state, list(state.get_activity().backlog))
    )
    is_settled = is_settled and (
        verdict.verdict == "blocked" or not any(find_later_campaigns(state, campaign))
    )
    failures = [builds.failures[task_id][-1].failure for task_id in builds.quarantined]
    build_error = next((failure.message for failure in failures if failure.is_build_error), None)
    return CampaignStatus(
        id=campaign.id,
        spec=campaign.spec,
        started_at=campaign.started_at,
        elapsed_s=campaign.elapsed_s,
        close_reason=campaign.close_reason,
        is_settled=is_settled,
        statistics=campaign.statistics,
        task_counts=reruns.count_tasks(state, builds),
        cpu_seconds=builds.cpu_seconds,
        unit_cpu_seconds=campaign.unit_cpu_seconds,
        search_cpu_seconds=campaign.search_cpu_seconds,
        build_error=build_error if client is None else None,
        verdict=access.restrict_verdict(state, verdict, client),
    )


def describe_coverage(
    state: CoordinatorState, campaign: CampaignState, client: str | None
) -> CampaignCoverage:
    """Return the code that `campaign` has executed."""
    scenario_count = campaign.statistics.scenario_count
    details = {
        name: CoverageDetail(history.summarize(scenario_count), history.total.executed)
        for name, history in campaign.coverage.items()
        if history.total.executed
    }
    names = [name for name in sorted(campaign.spec.build_set.builds) if client in (None, name)]
    reasons = {
        name: history.total.unavailable_reason
        for name, history in campaign.coverage.items()
        if name in names and name not in details
    }
    # Pruned builds have lost their coverage.
    if retirement.is_pruned(state, state.builds[campaign.build_set].digest_key):
        reasons = dict.fromkeys(names, "these builds were pruned")
    changes = evidence.describe_changes(state, campaign) if campaign.coverage else {}
    changes = {name: item for name, item in changes.items() if name in names}
    return CampaignCoverage(scenario_count, {name: details.get(name) for name in names}, reasons, changes)


def list_findings(
    state: CoordinatorState, after: str, limit: int, campaign: CampaignState | None, client: str | None
) -> FindingPage:
    """Return up to `limit` findings whose ids are greater than `after`, of the protocol of any `campaign`."""
    ids = state.finding_ids
    remaining = (ids[index] for index in range(bisect.bisect_right(ids, after), len(ids)))
    if campaign:
        protocol = campaign.spec.build_set.protocol
        origins = ((key, state.builds[state.findings[key].occurrence.build_set]) for key in remaining)
        remaining = (key for key, origin in origins if origin.build_set.protocol == protocol)
    page = list(
        islice((key for key in remaining if access.is_finding_visible(state, key, client)), limit + 1)
    )
    findings = [
        describe_finding(state, get_finding(state, key, client, campaign), campaign, client)
        for key in page[:limit]
    ]
    return FindingPage(findings, findings[-1].id if len(page) > limit else None)


def get_finding(
    state: CoordinatorState,
    finding: str,
    client: str | None,
    campaign: CampaignState | None = None,
    occurrence_id: str | None = None,
) -> OccurrenceSaved:
    """Return the occurrence on the builds of `campaign`, or else the first. A hidden one does not exist."""
    visible = [
        item
        for item in access.list_occurrences(state, finding, client)
        if occurrence_id in (None, item.occurrence.id)
    ]
    if not visible:
        detail = "" if occurrence_id is None else f" with the occurrence {occurrence_id!r}"
        raise RequestError(404, f"finding {finding!r}{detail} does not exist")
    first = state.findings[finding].occurrence.build_set
    builds = state.builds[campaign.build_set if campaign else first]

    def rank_occurrence(saved: OccurrenceSaved) -> tuple[bool, bool, bool, str]:
        other = state.builds[saved.occurrence.build_set]
        return other is not builds, other.digest_key != builds.digest_key, other.id != first, other.id

    return min(visible, key=rank_occurrence)


def bind_cause(
    state: CoordinatorState, saved: OccurrenceSaved, builds: BuildState, client: str | None = None
) -> Cause:
    """Return the cause of `saved`. A build that `builds` has too gets the name that it has there."""
    cause, origin = saved.occurrence.cause, state.builds[saved.occurrence.build_set]
    cause = access.restrict_cause(cause, client)
    if culprit := get_declared_culprit(state, saved.occurrence.finding, origin):
        cause = structs.replace(cause, clients=(culprit,), blame=None)
    by_digest = {build.digest: name for name, build in builds.build_set.builds.items()}
    names = {name: by_digest.get(build.digest, name) for name, build in origin.build_set.builds.items()}
    return cause.rename_clients(names)


def describe_finding(
    state: CoordinatorState, saved: OccurrenceSaved, campaign: CampaignState | None, client: str | None
) -> Finding:
    """Return the list entry of a finding."""
    occurrence, finding = saved.occurrence, saved.occurrence.finding
    builds = state.builds[campaign.build_set if campaign else occurrence.build_set]
    cause = bind_cause(state, saved, builds, client)
    status = get_finding_status(state, builds, finding) if campaign else None
    reasons = []
    if status == "inconclusive":
        reasons = (
            [access.RESTRICTED_MESSAGE] if client else _list_inconclusive_reasons(state, builds, finding)
        )
    target = get_merge_target(state, finding)
    return Finding(
        id=finding,
        signature=cause.signature,
        summary=cause.summary,
        clients=cause.clients,
        height=occurrence.height,
        hit_count=state.hit_counts.get(finding, 0),
        atom_count=occurrence.atom_count,
        minimized_atom_count=occurrence.minimized_atom_count,
        merged_into=target if target and access.is_finding_visible(state, target, client) else None,
        status=status,
        inconclusive_reasons=tuple(reasons),
        first_hit_cpu_seconds=builds.first_hit_cpu_seconds.get(finding),
        locations=cause.locations,
        stake_share=cause.stake_share,
        is_tie=cause.blame == "undecided",
        campaign_hit_count=builds.hits.get(finding, 0) if campaign else None,
        ticket=state.get_ticket(finding),
        labels=state.get_labels(occurrence.build_set),
    )


def list_decisions(state: CoordinatorState, finding: str) -> list[Decision]:
    """Return the decisions on `finding`, the merges into it, and the splits that revoke those."""
    merges = {item.id for item in state.decisions.values() if finding in (item.subject, item.target)}
    decisions = (item for item in state.decisions.values() if item.id in merges or item.subject in merges)
    return sorted(decisions, key=lambda item: item.created_at)


def list_reports(state: CoordinatorState, campaign: CampaignState, client: str | None) -> list[ReportSummary]:
    """Return the reports on the builds of `campaign`."""
    builds = state.builds[campaign.build_set]
    # Each open dashboard polls this, and linking compares every report with every finding.
    key = "summaries", builds.id, campaign.spec.gate
    decision_count, causes, items = state.report_cache.get(key, (None, None, []))
    if (decision_count, causes) != (len(state.decisions), builds.causes):
        items = list(_summarize_reports(state, campaign))
        state.report_cache[key] = len(state.decisions), dict(builds.causes), items
    visible = {
        report.id: summary for report, summary in items if access.is_report_visible(state, report, client)
    }
    blocking_ids = {summary.id for _, summary in items if summary.forbids_clean}

    def restrict_summary(summary: ReportSummary) -> ReportSummary:
        if client is None:
            return summary
        locations = tuple(item for item in summary.locations if item.client == client)
        summary, parent = structs.replace(summary, locations=locations), summary.merged_into
        if parent is None or parent in visible:
            return summary
        if parent in state.findings and access.is_finding_visible(state, parent, client):
            return summary
        has_hidden_cause = parent in builds.saved or parent in blocking_ids
        return structs.replace(summary, merged_into=None, has_hidden_cause=has_hidden_cause)

    return list(map(restrict_summary, visible.values()))


def _summarize_reports(
    state: CoordinatorState, campaign: CampaignState
) -> Iterator[tuple[ReportAdded, ReportSummary]]:
    builds = state.builds[campaign.build_set]
    links, waivers = get_report_links(state, builds), state.waivers.get(builds.digest_key, {})
    for report, name, is_blocking, message, suspects in find_reports(state, campaign):
        form = builds.report_forms.get(report.id)
        locations = form.cause.locations if form and form.cause else ()
        fields = report.id, report.kind, report.key, name, message, is_blocking, links.get(report.id)
        yield (
            report,
            ReportSummary(
                *fields, locations, suspects, report.id in waivers, ticket=state.get_ticket(report.id)
            ),
        )


def list_earlier_reports(
    state: CoordinatorState, campaign: CampaignState, client: str | None
) -> Iterator[EarlierReport]:
    """Yield the reports of other builds whose fix the verdict of `campaign` depends on."""
    builds = state.builds[campaign.build_set]
    for item in () if builds.is_retired else sorted(builds.rechecks):
        report = fixes.find_tested_report(state, item)
        if (
            report
            and access.is_report_visible(state, report, client)
            and fix_reasons.needs_fix(state, campaign, item)
        ):
            origin, (status, checks, _) = (
                state.builds[report.build_set],
                fixes.assess_fix(state, builds, item),
            )
            reasons = fix_reasons.describe_checks(checks) if status == "inconclusive" else []
            yield EarlierReport(
                item,
                report.kind,
                list_culprits(state, item, origin),
                origin.minimized_messages.get(item) or report.message,
                status,
                (access.RESTRICTED_MESSAGE,) if client and reasons else tuple(reasons),
                state.get_ticket(item),
            )


def get_report(state: CoordinatorState, report_id: str, client: str | None) -> ReportAdded:
    """Return a report. A hidden one gives the same error as one that does not exist."""
    for builds in state.builds.values():
        if (report := builds.reports.get(report_id)) and access.is_report_visible(state, report, client):
            return structs.replace(report, report=builds.minimized_reports.get(report_id, report.report))
    raise RequestError(404, f"report {report_id!r} does not exist")


def check_build_access(state: CoordinatorState, digest: str, client: str) -> None:
    """Allow the builds of `client`, and those in the bundles of its findings and blocking reports."""
    for builds in state.builds.values():
        names = [name for name, build in builds.build_set.builds.items() if build.digest == digest]
        if names and (
            client in names
            or _has_finding(state, builds, client)
            or _has_blocking_report(state, builds, client)
        ):
            return
    raise RequestError(
        404, f"build {digest} does not exist, or no finding or blocking report of {client} needs it"
    )


def _has_finding(state: CoordinatorState, builds: BuildState, client: str) -> bool:
    return any(
        access.is_occurrence_visible(state, saved, client) for saved in chain(*builds.occurrences.values())
    )


def _has_blocking_report(state: CoordinatorState, builds: BuildState, client: str) -> bool:
    return any(
        summary.is_blocking and summary.id in builds.reports
        for campaign in state.campaigns.values()
        for summary in list_reports(state, campaign, client)
    )


def get_finding_status(state: CoordinatorState, builds: BuildState, finding: str) -> FindingStatus | None:
    """Return what is known about `finding` on `builds`."""
    all_builds = state.get_equivalent_builds(builds.id)
    if any(finding in other.saved for other in all_builds):
        return "reproduces"
    if any(finding in other.hits for other in all_builds):
        return "unconfirmed"
    if builds.is_retired:
        origin = state.builds[state.findings[finding].occurrence.build_set]
        return "pending" if origin.build_set.protocol == builds.build_set.protocol else None
    if finding not in builds.rechecks:
        return None  # It belongs to another protocol.
    if (status := fixes.assess_fix(state, builds, finding).status) == "pending":
        return status
    if _list_inconclusive_reasons(state, builds, finding):
        return "inconclusive"
    origins = _list_hit_origins(state, builds, finding)
    open_ids = reruns.find_origins_of_open_hits(state, builds)
    if any(origin.id in open_ids for origin in origins) or _list_unexplained_reruns(builds, origins):
        return "pending"
    if any((omission := reruns.find_omission(state, item)) and not omission.waiver for item in origins):
        return "pending"
    # The hit of a recheck can have the signature of another finding.
    return "unconfirmed" if status == "reproduces" else status


def _list_hit_origins(state: CoordinatorState, builds: BuildState, finding: str) -> list[BuildState]:
    """A hit can be counted under the wrong finding, so all those of the builds that show it concern it."""
    origins = reruns.find_origins(state, builds)
    return [origin for origin in origins if finding in origin.hits or finding in origin.saved]


def _list_unexplained_reruns(builds: BuildState, origins: list[BuildState]) -> list[str]:
    origin_ids = {origin.id for origin in origins}
    return [task_id for task_id, origin in builds.unexplained_reruns.items() if origin in origin_ids]


def _list_inconclusive_reasons(state: CoordinatorState, builds: BuildState, finding: str) -> list[str]:
    recheck = builds.rechecks[finding]
    reasons = set(fix_reasons.describe_checks(fixes.assess_fix(state, builds, finding).open_checks))
    # Until its analysis, another divergence near the finding can still have the same cause.
    for task_id in filter(builds.find_task, recheck.candidates):
        outcome = "failed" if task_id in builds.quarantined else "is unfinished"
        reasons.add(f"the analysis of a divergence in a similar scenario {outcome}")
    if builds.unreproduced:
        unexplained = _list_unexplained_reruns(builds, _list_hit_origins(state, builds, finding))
        for task_id in builds.unreproduced.keys() & {*recheck.candidates, *unexplained}:
            reasons.add(f"a divergence did not reproduce: {builds.unreproduced[task_id]}")
    return sorted(reasons)
