"""Which reports apply to a campaign, given its waivers. Evidence against a build follows its digest."""

from collections import Counter
from collections.abc import Container, Iterator, Sequence
from typing import Final, NamedTuple

from forkhunt.cluster.api import Reason, compute_id, format_report_title
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.rechecks import get_declared_culprit
from forkhunt.cluster.coordinator.state.report_records import get_symptom
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.coordinator.state.waivers import classify_report
from forkhunt.cluster.records import ReportAdded
from forkhunt.model.inheritance import is_report_inherited
from forkhunt.model.symptom import decode_symptom

_MAX_NAMED_REPORTS: Final = 4


class ApplicableReport(NamedTuple):
    """`client` and `suspects` are names in the campaign. `message` is that of the minimized form, if any."""

    report: ReportAdded
    client: str | None
    is_blocking: bool
    message: str
    suspects: tuple[str, ...]


class _WaivedSymptom(NamedTuple):
    """A symptom whose listed reports are all waived. Those of `unknown_ids` are not listed, nor covered.

    `sources` has its build sets, each with its name there. `other_count` occurrences await the minimization
    of their report. `is_sampled`: an earlier release, which dropped most occurrences, has stored it.
    """

    first: ApplicableReport
    unknown_ids: list[str]
    sources: list[tuple[str, str]]
    other_count: int
    is_sampled: bool


class _ReportIndex(NamedTuple):
    reports: list[ApplicableReport]
    counts_by_kind: Counter[str]
    waived_symptoms: list[_WaivedSymptom]


def find_reports(state: CoordinatorState, campaign: CampaignState) -> Sequence[ApplicableReport]:
    """Return the reports on the builds of `campaign`, and the blocking ones of other sets that share one.

    One report stands for all of its symptom until it is waived.
    """
    return _get_index(state, campaign).reports


def find_report(state: CoordinatorState, campaign: CampaignState, report_id: str) -> ApplicableReport | None:
    """Return the report `report_id` if it applies to `campaign`, even if another is listed in its place."""
    items = (item for items in _group_by_symptom(state, campaign) for item in items)
    return next((item for item in items if item.report.id == report_id), None)


def list_culprits(state: CoordinatorState, item: str, origin: BuildState) -> tuple[str, ...]:
    """Return the builds of `origin` that the finding or report `item` names, or that an admin has named."""
    if culprit := get_declared_culprit(state, item, origin):
        return (culprit,)
    if report := origin.reports.get(item):
        return (report.client,) if report.client else report.suspects
    return origin.causes[item].clients if item in origin.causes else ()


def is_report_applicable(state: CoordinatorState, report: ReportAdded, builds: BuildState) -> bool:
    """Test whether the blocking `report` holds for `builds`, because they have the files that it names."""
    origin = state.builds[report.build_set]
    if origin.digest_key == builds.digest_key:
        return True
    clients = list_culprits(state, report.id, origin)
    if len(clients) > 1 and report.kind in ("deviation", "value_difference"):
        # A tie follows the builds that differ, so that rebuilding another one does not end it.
        differing = decode_symptom(report.key, is_stall=False).subjects
        clients = tuple(name for name in clients if name in differing) or clients
    return is_report_inherited(report.kind, clients, _get_digests(origin), _get_digests(builds))


def count_reports(state: CoordinatorState, campaign: CampaignState) -> dict[str, int]:
    """Return the number of `find_reports` by kind."""
    return dict(_get_index(state, campaign).counts_by_kind)


def find_unexplained_occurrences(state: CoordinatorState, campaign: CampaignState) -> Iterator[Reason]:
    """Once every blocking report is waived, yield one reason for the occurrences that no waiver covers."""
    descriptions, contents = [], []
    for first, report_ids, sources, other_count, is_sampled in _get_index(state, campaign).waived_symptoms:
        count = sum(state.builds[key].untested_counts.get(symptom, 0) for key, symptom in sources)
        if (count := count + other_count + len(report_ids)) or is_sampled:
            amount = f"{count:,}" + ", and all that an earlier release of forkhunt dropped," * is_sampled
            title = format_report_title(first.report.kind, first.client)
            examples = f", such as {', '.join(report_ids[:_MAX_NAMED_REPORTS])}" if report_ids else ""
            descriptions.append(f"{amount} like {first.report.id} ({title}){examples}")
            contents.append((sources, report_ids, count))
    if descriptions:
        message = f"occurrences that are not shown to have a waived cause: {'; '.join(descriptions)}"
        # The subject depends on the occurrences, so that a waiver does not cover later ones.
        yield Reason("unexplained", message, compute_id("unexplained", sorted(contents)))


def _get_index(state: CoordinatorState, campaign: CampaignState) -> _ReportIndex:
    """Every verdict needs it, and it depends on the reports of all builds. Adding any clears the cache."""
    waivers = state.waivers.get(state.builds[campaign.build_set].digest_key, {})
    # A waiver is never revoked.
    key = campaign.build_set, campaign.spec.gate, len(waivers)
    if (index := state.report_cache.get(key)) is None:
        index = state.report_cache[key] = _collect_reports(state, campaign, waivers)
    return index


def _collect_reports(
    state: CoordinatorState, campaign: CampaignState, waivers: Container[str]
) -> _ReportIndex:
    listed, waived_symptoms = [], []
    groups = [
        (items, [item for item in items if item.report.id in waivers])
        for items in _group_by_symptom(state, campaign)
    ]
    # Each occurrence of a frequent bug without evidence would otherwise need its own waiver.
    lists_unknown = 1 + sum(len(waived[1:]) for _, waived in groups) < tuning.MAX_SEPARATE_WAIVERS
    for items, waived in groups:
        waived_reports = [item.report for item in waived]
        relations = [
            (item, classify_report(state, item.report, waived_reports))
            for item in (items if waived else items[:1])
            if item.report.id not in waivers
        ]
        unknown = [item for item, relation in relations if relation == "unknown"]
        uncovered = [item for item, relation in relations if relation == "different"]
        uncovered += unknown if lists_unknown else ()
        listed += [*waived, *uncovered[:1]]
        if not uncovered and waived[0].is_blocking:
            unknown += (item for item, relation in relations if relation == "similar")
            waived_symptoms.append(
                _describe_symptom(state, waived[0], unknown, [item.report for item in items])
            )
    if any(item.is_blocking and item.report.id not in waivers for item in listed):
        waived_symptoms = []
    return _ReportIndex(listed, Counter(item.report.kind for item in listed), waived_symptoms)


def _describe_symptom(
    state: CoordinatorState,
    first: ApplicableReport,
    unknown: list[ApplicableReport],
    reports: list[ReportAdded],
) -> _WaivedSymptom:
    return _WaivedSymptom(
        first,
        sorted(item.report.id for item in unknown),
        sorted({(item.build_set, get_symptom(item)) for item in reports}),
        sum(item.other_count for item in reports if item.id not in state.builds[item.build_set].report_forms),
        not all(item.fingerprint for item in reports),
    )


def _get_digests(builds: BuildState) -> dict[str, str]:
    return {name: build.digest for name, build in builds.build_set.builds.items()}


def _group_by_symptom(state: CoordinatorState, campaign: CampaignState) -> list[list[ApplicableReport]]:
    """Return all reports that apply to `campaign`. In each group, the earliest on its own builds is first."""
    current = state.builds[campaign.build_set]
    names = {digest: name for name, digest in _get_digests(current).items()}
    groups: dict[object, list[ApplicableReport]] = {}
    for builds in sorted(
        state.get_activity().get_evidence(current).reporting.values(),
        key=lambda item: (item is not current, item.digest_key != current.digest_key, item.id),
    ):
        digests = _get_digests(builds)
        # A tie joins the report that a majority had named, so that a stored waiver can cover it.
        legacy_clients = {
            get_symptom(item): item.client
            for item in sorted(builds.reports.values(), key=lambda item: item.id)
            if item.is_legacy and item.client
        }
        for report in sorted(
            builds.reports.values(), key=lambda item: (item.is_variant, item.report, item.id)
        ):
            is_blocking = report.is_blocking or report.kind in campaign.spec.gate.blocking_reports
            if builds.digest_key == current.digest_key or (
                is_blocking and is_report_applicable(state, report, current)
            ):
                client = get_declared_culprit(state, report.id, builds) or report.client
                digest = digests.get(client or "")
                message = builds.minimized_messages.get(report.id) or report.message
                suspects = () if client else (names.get(digests.get(key, ""), key) for key in report.suspects)
                name = names[digest] if digest else client
                item = ApplicableReport(report, name, is_blocking, message, tuple(dict.fromkeys(suspects)))
                if client is None and not report.is_legacy:
                    digest = digests.get(legacy_clients.get(get_symptom(report), ""))
                groups.setdefault((report.kind, report.key, digest, report.is_blocking), []).append(item)
    return list(groups.values())
