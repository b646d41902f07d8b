"""Writes the new hits of one result to the regression set, and records an omission that forbids `clean`."""

from collections import Counter
from collections.abc import Iterable
from typing import Final

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.batches import compress_items, decompress_items, hash_hit_class
from forkhunt.cluster.coordinator.gate.grouping import compute_finding_id
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import regression_set
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.records import HitsKept, HitsOmitted
from forkhunt.cluster.tasks import MAX_BATCH_LENGTH, UNCLASSIFIED, ExploreTask, HitBatch, OmittedHits, Task
from forkhunt.model.finding import Report, ReportKind

# The hit class of the scenarios that triage derives from a finding.
FORM_CLASS: Final = "forms"


class HitWriter:
    """Writes the hits of `task`. None is left out unless its build set has a `HitsOmitted`."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState, task: Task):
        self._task = task
        # By `HitsKept.report_kind`.
        self._kept_counts: Counter[ReportKind | None] = Counter()
        self._unkept_counts: Counter[ReportKind | None] = Counter()
        self._log = log
        self._state = state
        self._builds = state.builds[task.build_set]
        self._quotas: dict[str, regression_set.HitQuota] = {}
        self._written_ids: set[str] = set()

    def keep_hits(self, signature: str, hit_class: str, scenarios: Iterable[bytes]) -> None:
        """Keep `scenarios`, which are counted under the cause `signature`."""
        key = hash_hit_class(signature, hit_class)
        self._keep_scenarios(signature, ((key, item) for item in scenarios))

    def keep_batch(self, batch: HitBatch) -> None:
        """Keep the hits that a worker has packed."""
        unclassified = regression_set.get_unclassified_class(self._builds)
        classes = [unclassified if key == UNCLASSIFIED else key for key in batch.hit_classes]
        if any(self._has_room(batch.signature, hit_class) for hit_class in set(classes)):
            self._keep_scenarios(batch.signature, zip(classes, decompress_items(batch.data), strict=True))
        else:
            self.count_unkept_hits(len(classes))

    def count_unkept_hits(self, count: int) -> None:
        """Count hits that are left out because their classes are full."""
        self._unkept_counts[None] += count

    def record_omissions(self) -> int:
        """Append the first omission of these builds. Return the number of the other unkept hits."""
        for report_kind, count in self._unkept_counts.items():
            is_due = count and not (self._has_omission(report_kind) or self._has_free_slot(report_kind))
            if is_due and isinstance(self._task, ExploreTask):
                self._log.append_record(HitsOmitted(OmittedHits(self._task, {}, count), report_kind))
                self._unkept_counts[report_kind] = 0
        return self._unkept_counts[None]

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

    def _get_finding_id(self, signature: str) -> str:
        return compute_finding_id(self._builds, signature) if signature else ""

    def _get_quota(self, signature: str) -> regression_set.HitQuota:
        if signature not in self._quotas:
            finding = self._get_finding_id(signature)
            self._quotas[signature] = regression_set.HitQuota(self._state, self._builds, finding)
        return self._quotas[signature]

    def _has_omission(self, report_kind: ReportKind | None) -> bool:
        return (report_kind or "") in self._builds.omitted_counts

    def _has_free_slot(self, report_kind: ReportKind | None) -> bool:
        return regression_set.count_free_slots(self._builds, report_kind) > self._kept_counts[report_kind]

    def _has_room(self, signature: str, hit_class: str, report_kind: ReportKind | None = None) -> bool:
        if self._get_quota(signature).has_room(hit_class):
            return True
        # Only a unit writes the first omission. Otherwise a recheck could end the `clean` of every release.
        can_omit = isinstance(self._task, ExploreTask) or self._has_omission(report_kind)
        return self._has_free_slot(report_kind) or not can_omit

    def _keep_scenarios(
        self,
        signature: str,
        hits: Iterable[tuple[str, bytes]],
        report_kind: ReportKind | None = None,
        *,
        is_derived: bool = False,
    ) -> None:
        """`hits` are pairs of a class and a scenario. `signature` is that of their cause, if any."""
        build_set = self._builds.build_set
        stored_ids = regression_set.get_regression_set(self._state, self._builds).scenario_ids
        # A scenario names its clients, and one copy is rerun on all builds.
        clients = build_set.protocol, sorted(build_set.builds)
        kept = []
        for hit_class, scenario in hits:
            scenario_id = compute_id("hit", clients, scenario, *filter(None, [report_kind]))
            if scenario_id in stored_ids or scenario_id in self._written_ids:
                continue
            if self._has_room(signature, hit_class, report_kind):
                self._get_quota(signature).add_hit(hit_class)
                self._kept_counts[report_kind] += 1
                self._written_ids.add(scenario_id)
                kept.append((scenario_id, hit_class, scenario))
            else:
                self._unkept_counts[report_kind] += 1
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
                self._get_finding_id(signature),
                classes,
            )
            self._log.append_record(record)
