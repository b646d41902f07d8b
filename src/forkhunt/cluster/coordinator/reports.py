"""Which reports apply to a set of builds. Evidence against a build follows its digest."""

from typing import NamedTuple

from forkhunt.cluster.coordinator.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.records import ReportAdded
from forkhunt.model.inheritance import is_report_inherited


class ApplicableReport(NamedTuple):
    """`client` is the build's name in the campaign. `ids` are those of `report` and of its repetitions."""

    report: ReportAdded
    client: str | None
    is_blocking: bool
    ids: list[str]


def _get_digests(builds: BuildState) -> dict[str, str]:
    return {name: build.digest for name, build in builds.build_set.builds.items()}


def _is_inherited(report: ReportAdded, old_digests: dict[str, str], digests: dict[str, str]) -> bool:
    clients = (report.client,) if report.client else report.suspects
    return report.blocks_by_default and is_report_inherited(report.kind, clients, old_digests, digests)


def find_reports(state: CoordinatorState, campaign: CampaignState) -> list[ApplicableReport]:
    """Return the reports on the builds of `campaign`, and the blocking ones of other sets that share one."""
    current = state.builds[campaign.build_set]
    current_digests = _get_digests(current)
    names = {digest: name for name, digest in current_digests.items()}
    applicable: dict[object, ApplicableReport] = {}
    for builds in sorted(
        state.builds.values(),
        key=lambda item: (item is not current, item.digest_key != current.digest_key, item.id),
    ):
        if builds.build_set.protocol != current.build_set.protocol:
            continue
        digests = _get_digests(builds)
        for report_id, report in sorted(builds.reports.items()):
            digest = digests.get(report.client or "")
            if builds.digest_key == current.digest_key or _is_inherited(report, digests, current_digests):
                is_blocking = report.blocks_by_default or report.kind in campaign.spec.gate.blocking_reports
                item = ApplicableReport(report, names[digest] if digest else report.client, is_blocking, [])
                key = report.kind, report.key, digest, report.blocks_by_default
                applicable.setdefault(key, item).ids.append(report_id)
    return list(applicable.values())
