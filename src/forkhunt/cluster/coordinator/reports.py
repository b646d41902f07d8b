"""Which reports apply to a set of builds. Evidence against a build follows its digest."""

from typing import NamedTuple

from forkhunt.cluster.coordinator.state import CampaignState, CoordinatorState
from forkhunt.cluster.records import ReportAdded


class ApplicableReport(NamedTuple):
    """`client` is the build's name in the campaign. `ids` are those of `report` and of its repetitions."""

    report: ReportAdded
    client: str | None
    is_blocking: bool
    ids: list[str]


def find_reports(state: CoordinatorState, campaign: CampaignState) -> list[ApplicableReport]:
    """Return the reports on the builds of `campaign`, and the blocking ones of other sets that share one."""
    own = state.builds[campaign.build_set]
    names = {build.digest: name for name, build in own.build_set.builds.items()}
    found: dict[object, ApplicableReport] = {}
    for builds in sorted(
        state.builds.values(), key=lambda item: (item is not own, item.digest_key != own.digest_key, item.id)
    ):
        if builds.build_set.protocol != own.build_set.protocol:
            continue
        digests = {name: build.digest for name, build in builds.build_set.builds.items()}
        for report_id, report in sorted(builds.reports.items()):
            digest = digests.get(report.client or "")
            # A report that names no build applies wherever all its builds are.
            has_suspects = names.keys() >= ({digest} if digest else set(digests.values()))
            if builds.digest_key == own.digest_key or (report.blocks_by_default and has_suspects):
                is_blocking = report.blocks_by_default or report.kind in campaign.spec.gate.blocking_reports
                item = ApplicableReport(report, names[digest] if digest else report.client, is_blocking, [])
                key = report.kind, report.key, digest, report.blocks_by_default
                found.setdefault(key, item).ids.append(report_id)
    return list(found.values())
