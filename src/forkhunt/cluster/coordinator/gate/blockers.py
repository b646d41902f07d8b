"""The items that keep builds from `clean`, with their owners. None of this can change a verdict."""

from collections import defaultdict
from collections.abc import Iterator, Mapping

from msgspec import structs

from forkhunt.cluster import next_steps
from forkhunt.cluster.api import Reason, Verdict, format_report_title, is_report_id
from forkhunt.cluster.coordinator.gate.grouping import get_report_links, list_merge_chain
from forkhunt.cluster.coordinator.gate.reports import ApplicableReport, find_reports
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.model.failures import find_innermost_error


def describe_report(campaign: CampaignState, item: ApplicableReport) -> Reason:
    """Return the reason of the blocking report `item`."""
    report, clients = item.report, (item.client,) if item.client else item.suspects
    title, first_line = format_report_title(report.kind, item.client), item.message.partition("\n")[0]
    summary = format_report_title(report.kind, " or ".join(clients))
    reason = Reason("report", f"{title}: {first_line}", report.id, summary, report.id, clients)
    if report.kind != "self_disagreement":
        reason.waiver_command = next_steps.format_waiver_command(campaign.id, report.id)
    return next_steps.create_fix_step(campaign.id, report.id, clients, is_tie=len(clients) > 1).add_to(reason)


def list_blockers(state: CoordinatorState, campaign: CampaignState, verdict: Verdict) -> Iterator[Reason]:
    """Yield the listed findings and blocking reports of the `blocked` verdict."""
    all_builds = sorted(state.get_equivalent_builds(campaign.build_set), key=lambda item: item.id)
    for finding in verdict.findings:
        cause = next(builds.causes[finding] for builds in all_builds if finding in builds.saved)
        clients = verdict.owners[finding]
        is_tie = len(clients) > 1 and cause.blame == "undecided"
        names = (" or " if is_tie else " and ").join(clients)
        summary, description = (
            format_report_title("divergence", names),
            cause.summary.removeprefix(f"{names}: "),
        )
        reason = Reason("finding", f"{summary}: {description}", None, summary, finding, clients)
        yield next_steps.create_fix_step(campaign.id, finding, clients, is_tie=is_tie).add_to(reason)
    listed = set(verdict.blocking_reports)
    reports = (item for item in find_reports(state, campaign) if item.report.id in listed)
    for item in sorted(reports, key=lambda item: item.report.id):
        # No waiver helps while a finding reproduces.
        yield structs.replace(describe_report(campaign, item), waiver_command=None)


def link_causes(state: CoordinatorState, campaign: CampaignState, reasons: list[Reason]) -> None:
    """Set the `same_cause_as` of each of `reasons` whose cause and owner are those of another one.

    The waiver command of the other one then covers them all.
    """
    present = {item.item: item for item in reasons if item.item and item.code in ("finding", "report")}
    if len(present) > 1:
        links = get_report_links(state, state.builds[campaign.build_set])
        errors = {
            item.report.id: find_innermost_error(item.report.key) for item in find_reports(state, campaign)
        }
        _link_reasons(state, present, links, errors)
    # The inconclusive fixes of one cause have one command, which closes them all.
    first_by_command: dict[str | None, str | None] = {}
    for reason in (item for item in reasons if item.code == "inconclusive"):
        if (first := first_by_command.setdefault(reason.command, reason.item)) != reason.item:
            reason.same_cause_as = first


def _link_reasons(
    state: CoordinatorState,
    by_item: dict[str, Reason],
    links: Mapping[str, str],
    errors: Mapping[str, str | None],
) -> None:
    causes = {item: links.get(item) or list_merge_chain(state, item)[-1] for item in by_item}
    roots: defaultdict[str, list[Reason]] = defaultdict(list)
    # The item that others are linked to comes first.
    for item in sorted(by_item, key=lambda key: (causes[key] != key, key)):
        reason, cause = by_item[item], errors.get(causes[item]) or causes[item]
        if (root := next((other for other in roots[cause] if _has_owner(other, reason)), None)) is None:
            roots[cause].append(reason)
            continue
        reason.same_cause_as = root.item
        if root.waiver_command and reason.waiver_command:
            root.waiver_command = root.waiver_command.replace(" --campaign", f" {item} --campaign")


def _has_owner(root: Reason, reason: Reason) -> bool:
    """Links are guesses, and a wrong one must not hide the only line of a team."""
    is_tie = is_report_id(reason.item or "") and not set(reason.clients).isdisjoint(root.clients)
    return is_tie or set(reason.clients) <= set(root.clients)
