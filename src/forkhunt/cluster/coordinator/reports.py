"""The stored reports, and which apply to a set of builds. Evidence against a build follows its digest."""

from collections import Counter
from collections.abc import Container, Sequence
from itertools import islice
from typing import NamedTuple

from msgspec import structs

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator import reruns
from forkhunt.cluster.coordinator.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.records import ReportAdded, ReportMinimized
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import MinimizeTask
from forkhunt.model.finding import Cause
from forkhunt.model.grouping import compare_causes
from forkhunt.model.inheritance import is_report_inherited


class ApplicableReport(NamedTuple):
    """`client` is the build's name in the campaign. `message` is that of the minimized form, if any."""

    report: ReportAdded
    client: str | None
    is_blocking: bool
    message: str


class _ReportIndex(NamedTuple):
    reports: Sequence[ApplicableReport]
    counts_by_kind: Counter[str]


def _get_digests(builds: BuildState) -> dict[str, str]:
    return {name: build.digest for name, build in builds.build_set.builds.items()}


def _is_inherited(report: ReportAdded, old_digests: dict[str, str], digests: dict[str, str]) -> bool:
    clients = (report.client,) if report.client else report.suspects
    return report.is_blocking and is_report_inherited(report.kind, clients, old_digests, digests)


def _list_exact_switches(cause: Cause) -> set[tuple[str, int]]:
    """Return the switches of the exact repairs. A missing check has only imitations in other builds."""
    exact = [item for item in cause.evidence.interventions if item.is_exact] if cause.evidence else []
    repairs = [item for item in exact if item.client in cause.clients]
    return {(item.client, switch) for item in repairs or exact for switch in item.switches}


def _can_share_waiver(state: CoordinatorState, left: ReportAdded, right: ReportAdded) -> bool:
    """Test whether two minimized reports of one identity are one bug.

    This is stricter than `compare_causes`, because an error gives `clean` (journal/observation-sink.md).
    """
    first, second = (state.builds[report.build_set].report_forms.get(report.id) for report in (left, right))
    if first is None or second is None or first.failure_frames != second.failure_frames:
        return False
    if first.cause and second.cause:
        relation = compare_causes(first.cause, second.cause)
        switches, other_switches = _list_exact_switches(first.cause), _list_exact_switches(second.cause)
        if switches and other_switches and left.build_set == right.build_set:
            # Two bugs can share a switch on their way to the symptom, but each has one that the other lacks.
            return switches <= other_switches or switches >= other_switches
        # Many bugs fail with one message.
        if relation == "different" or (relation == "same" and left.kind != "client_failure"):
            return relation == "same"
    return bool(first.failure_frames) or left.kind == "nondeterminism" or first.trigger == second.trigger


def _split_by_cause(
    state: CoordinatorState, reports: Sequence[ApplicableReport], waived_ids: Container[str]
) -> list[ApplicableReport]:
    """Return the waived ones of `reports`, which have one identity, and the first that has another cause."""
    waived = [item for item in reports if item.report.id in waived_ids]
    uncovered = (
        item
        for item in reports
        if item not in waived
        and not any(_can_share_waiver(state, item.report, other.report) for other in waived)
    )
    return [*waived, *islice(uncovered, 1)]


def find_reports(state: CoordinatorState, campaign: CampaignState) -> Sequence[ApplicableReport]:
    """Return the reports on the builds of `campaign`, and the blocking ones of other sets that share one.

    One report stands for all of its identity until it is waived.
    """
    return _get_index(state, campaign).reports


def count_reports(state: CoordinatorState, campaign: CampaignState) -> dict[str, int]:
    """Return the number of `find_reports` by kind."""
    return dict(_get_index(state, campaign).counts_by_kind)


def _get_index(state: CoordinatorState, campaign: CampaignState) -> _ReportIndex:
    """Every verdict needs it, and it depends on the reports of all builds. Adding any clears the cache."""
    waivers = state.waivers.get(state.builds[campaign.build_set].digest_key, {})
    # A waiver is never revoked.
    key = campaign.build_set, campaign.spec.gate, len(waivers)
    if (index := state.report_cache.get(key)) is None:
        reports = _collect_reports(state, campaign, waivers)
        index = state.report_cache[key] = _ReportIndex(reports, Counter(item.report.kind for item in reports))
    return index


def _collect_reports(
    state: CoordinatorState, campaign: CampaignState, waivers: Container[str]
) -> list[ApplicableReport]:
    current = state.builds[campaign.build_set]
    current_digests = _get_digests(current)
    names = {digest: name for name, digest in current_digests.items()}
    by_identity: dict[object, list[ApplicableReport]] = {}
    for builds in sorted(
        state.builds.values(),
        key=lambda item: (item is not current, item.digest_key != current.digest_key, item.id),
    ):
        if builds.build_set.protocol != current.build_set.protocol:
            continue
        digests = _get_digests(builds)
        for report in sorted(builds.reports.values(), key=lambda item: (item.is_variant, item.id)):
            digest = digests.get(report.client or "")
            if builds.digest_key == current.digest_key or _is_inherited(report, digests, current_digests):
                is_blocking = report.is_blocking or report.kind in campaign.spec.gate.blocking_reports
                client = names[digest] if digest else report.client
                message = builds.minimized_messages.get(report.id) or report.message
                item = ApplicableReport(report, client, is_blocking, message)
                key = report.kind, report.key, digest, report.is_blocking
                by_identity.setdefault(key, []).append(item)
    return [item for reports in by_identity.values() for item in _split_by_cause(state, reports, waivers)]


def add_report(state: CoordinatorState, position: Position, record: ReportAdded) -> None:
    """List the report of `record`. A blocking one gets a minimize task."""
    builds = state.builds[record.build_set]
    if record.is_kept:
        reruns.keep_batch(builds, "report", position[0], record.report)
    if (listed := builds.reports.get(record.id)) is None:
        _list_report(builds, record)
    elif listed.report != record.report:
        # Concurrent records of one id can be of two bugs, and either can be the one that an admin saw.
        for item in (listed, record):
            variant = structs.replace(item, id=compute_id("report", item.id, item.report), is_variant=True)
            if variant.id not in builds.reports:
                _list_report(builds, variant)
        builds.reports[record.id] = min(listed, record, key=lambda item: item.report)
    state.report_cache.clear()


def _list_report(builds: BuildState, record: ReportAdded) -> None:
    builds.reports[record.id] = record
    if record.is_blocking:
        task_id = f"minimize-{record.id}"
        builds.add_task(
            MinimizeTask(id=task_id, build_set=builds.id, report_id=record.id, report=record.report)
        )


def add_minimized_report(state: CoordinatorState, position: Position, record: ReportMinimized) -> None:
    """Store the minimized form of a report. Of concurrent ones, that at the lowest position counts."""
    builds = state.builds[record.build_set]
    added = builds.reports[record.id]
    if record.report <= builds.minimized_reports.get(record.id, record.report):
        builds.minimized_reports[record.id], builds.report_forms[record.id] = record.report, record.form
        builds.minimized_messages[record.id] = record.minimized_message
        state.report_cache.clear()
        if record.cause and not added.is_variant:
            builds.report_causes[record.id] = record.cause
    if record.is_kept:
        reruns.keep_batch(builds, "minimized_report", position[0], record.report)
