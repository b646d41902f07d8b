"""Writes the hits of one result that are new to the regression set, and for which their class has room."""

from collections.abc import Iterable

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator.gate.grouping import compute_finding_id
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import regression_set
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.records import HitsKept
from forkhunt.cluster.tasks import (
    MAX_BATCH_LENGTH,
    UNCLASSIFIED,
    HitBatch,
    compress_items,
    decompress_items,
    hash_hit_class,
)
from forkhunt.model.finding import Report, ReportKind


class HitWriter:
    """`unkept_count` is the number of hits that it has left out for lack of room."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState, builds: BuildState):
        self.unkept_count = 0
        self._log = log
        self._state = state
        self._builds = builds
        self._quotas: dict[str, regression_set.HitQuota] = {}
        self._written_ids: set[str] = set()

    def keep_hits(self, signature: str, hit_class: str, scenarios: Iterable[bytes]) -> None:
        """Keep `scenarios`, which are counted under the cause `signature`."""
        key = hash_hit_class(signature, hit_class)
        self._keep_scenarios(compute_finding_id(self._builds, signature), ((key, item) for item in scenarios))

    def keep_batch(self, batch: HitBatch) -> None:
        """Keep the hits that a worker has packed."""
        finding = compute_finding_id(self._builds, batch.signature) if batch.signature else ""
        unclassified = regression_set.get_unclassified_class(self._builds)
        classes = [unclassified if key == UNCLASSIFIED else key for key in batch.hit_classes]
        if any(map(self._get_quota(finding).has_room, classes)):
            self._keep_scenarios(finding, zip(classes, decompress_items(batch.data), strict=True))
        else:
            self.unkept_count += len(classes)

    def keep_unclassified_hits(self, scenarios: Iterable[bytes], *, is_derived: bool = False) -> None:
        """Keep the `scenarios` of divergences that had no triage. `is_derived` is as in `HitsKept`."""
        key = regression_set.get_unclassified_class(self._builds, is_derived=is_derived)
        self._keep_scenarios("", ((key, item) for item in scenarios), is_derived=is_derived)

    def keep_occurrences(self, report: Report, scenarios: Iterable[bytes]) -> None:
        """Keep `scenarios`, which have the symptom of `report`."""
        # Successive bugs can share a symptom, so each build with a blocking one has a class of its own.
        builds = self._builds.build_set.builds
        suspects = [report.client] if report.client in builds else sorted(builds)
        digests = [builds[name].digest for name in suspects if name and report.is_blocking]
        key = compute_id("class", report.kind, report.key, report.form.failure_frames, digests)
        report_kind = None if report.is_blocking else report.kind
        self._keep_scenarios("", ((key, item) for item in scenarios), report_kind)

    def _get_quota(self, finding: str) -> regression_set.HitQuota:
        if finding not in self._quotas:
            self._quotas[finding] = regression_set.HitQuota(self._state, self._builds, finding)
        return self._quotas[finding]

    def _keep_scenarios(
        self,
        finding: str,
        hits: Iterable[tuple[str, bytes]],
        report_kind: ReportKind | None = None,
        *,
        is_derived: bool = False,
    ) -> None:
        """`hits` are pairs of a class and a scenario."""
        build_set = self._builds.build_set
        stored_ids = regression_set.get_regression_set(self._state, self._builds).scenario_ids
        # A scenario names its clients, and one copy is rerun on all builds.
        clients = build_set.protocol, sorted(build_set.builds)
        kept = []
        for hit_class, scenario in hits:
            scenario_id = compute_id("hit", clients, scenario, *filter(None, [report_kind]))
            if scenario_id in stored_ids or scenario_id in self._written_ids:
                continue
            if (quota := self._get_quota(finding)).has_room(hit_class):
                quota.add_hit(hit_class)
                self._written_ids.add(scenario_id)
                kept.append((scenario_id, hit_class, scenario))
            else:
                self.unkept_count += report_kind is None
        for start in range(0, len(kept), MAX_BATCH_LENGTH):
            ids, classes, scenarios = zip(*kept[start : start + MAX_BATCH_LENGTH], strict=True)
            record = HitsKept(
                self._builds.id,
                self._log.append_payload(compress_items(scenarios)),
                len(ids),
                compute_id("batch", self._builds.id, ids),
                ids,
                report_kind,
                is_derived,
                finding,
                classes,
            )
            self._log.append_record(record)
