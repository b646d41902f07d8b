"""Extends the regression set of each protocol, within its bounds (journal/decisions/regression-set.md).

Writers apply the bounds, and the reducer keeps whatever a record names. Concurrent writers can therefore
exceed a bound by their results in flight, and no order of the records loses a scenario.
"""

from collections.abc import Container, Iterator
from itertools import chain

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.segments import RegressionSet, Segment
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.records import HitsKept, HitsOmitted
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import UNCLASSIFIED, BatchKind
from forkhunt.model.finding import ReportKind


def get_regression_set(state: CoordinatorState, builds: BuildState) -> RegressionSet:
    """Return the regression set of the protocol of `builds`."""
    return state.regression_sets[builds.build_set.protocol]


def keep_batch(
    state: CoordinatorState,
    origin: BuildState,
    kind: BatchKind,
    stream: int,
    payload: Position,
    length: int = 1,
    report_kind: ReportKind | None = None,
    finding: str = "",
) -> None:
    """Add the `length` scenarios at `payload`, which a record of `stream` names.

    A repeated record adds them again: which copy is the first differs between coordinators.
    """
    segment_id = compute_id("segment", origin.id, kind, stream, payload[0], report_kind, finding)
    segment = get_regression_set(state, origin).segments.setdefault(
        segment_id, Segment(origin.id, kind, payload[0], finding, report_kind)
    )
    segment.payload_indexes.append(payload[1])
    segment.ends.append(segment.length + length)
    origin.kept_counts[report_kind or kind] = origin.kept_counts.get(report_kind or kind, 0) + length
    if is_required(state, segment):
        state.mark_segment_changed(origin.build_set.protocol, segment_id)


def add_hits(state: CoordinatorState, stream: int, record: HitsKept) -> None:
    """Keep the scenarios of `record`, and count them toward the bounds of their classes."""
    builds = state.builds[record.build_set]
    kind: BatchKind = "derived_hits" if record.is_derived else "hits"
    keep_batch(
        state, builds, kind, stream, record.scenarios, record.hit_count, record.report_kind, record.finding
    )
    regression_set = get_regression_set(state, builds)
    for scenario_id in record.scenario_ids:
        regression_set.scenario_ids.add_id(scenario_id)
    for hit_class in record.hit_classes:
        for counts in (regression_set.class_counts.setdefault(record.finding, {}), builds.class_counts):
            counts[hit_class] = counts.get(hit_class, 0) + 1


def add_omission(state: CoordinatorState, record: HitsOmitted) -> None:
    """Count the hits of `record`, for which other build sets need a waiver."""
    counts, key = state.builds[record.hits.unit.build_set].omitted_counts, record.report_kind or ""
    counts[key] = counts.get(key, 0) + record.hits.hit_count


def is_required(state: CoordinatorState, segment: Segment) -> bool:
    """Test whether `segment` can forbid `clean`. Reports that block in no campaign do not."""
    if segment.report_kind is None:
        return True
    protocol = state.builds[segment.origin].build_set.protocol
    return segment.report_kind in state.campaign_index.get_blocking_kinds(protocol)


def require_report_kinds(state: CoordinatorState, protocol: str, kinds: Container[ReportKind | None]) -> None:
    """Have the active build sets visit the segments of `kinds`, on which a campaign now blocks."""
    for segment_id, segment in state.regression_sets[protocol].segments.items():
        if segment.report_kind in kinds:
            state.mark_segment_changed(protocol, segment_id)


def count_required_scenarios(state: CoordinatorState, origin: BuildState, *kinds: BatchKind) -> int:
    """Return how many scenarios of `kinds`, and of reports on which a campaign blocks, `origin` has kept."""
    blocking_kinds = state.campaign_index.get_blocking_kinds(origin.build_set.protocol)
    return sum(origin.kept_counts.get(key, 0) for key in (*kinds, *blocking_kinds))


class HitQuota:
    """The further hits of `finding` that `builds` may keep. `finding` is "" for hits without one."""

    def __init__(self, state: CoordinatorState, builds: BuildState, finding: str):
        self._own_counts = dict(builds.class_counts)
        self._counts = dict(get_regression_set(state, builds).class_counts.get(finding, ()))
        self._has_cause = bool(finding)
        self._cause_count = sum(self._counts.values())

    def has_room(self, hit_class: str) -> bool:
        """Test whether another hit of `hit_class` is kept."""
        count = self._counts.get(hit_class, 0)
        is_cause_full = self._has_cause and self._cause_count >= tuning.MAX_HITS_PER_CAUSE
        if count < tuning.MAX_HITS_PER_CLASS and not is_cause_full:
            return True
        # A frequent class must not displace a rare one, nor an old release's hits those of a partial fix.
        has_reserve = self._own_counts.get(hit_class, 0) < tuning.RESERVED_HITS_PER_CLASS
        return has_reserve and count < 2 * tuning.MAX_HITS_PER_CLASS

    def add_hit(self, hit_class: str) -> None:
        """Count a hit whose record is not applied yet."""
        self._cause_count += 1
        for counts in (self._counts, self._own_counts):
            counts[hit_class] = counts.get(hit_class, 0) + 1

    def list_full_classes(self) -> Iterator[str]:
        """Yield the classes that have no room."""
        return (hit_class for hit_class in self._counts if not self.has_room(hit_class))


def get_unclassified_class(builds: BuildState, *, is_derived: bool = False) -> str:
    """Return the class of the hits that no triage has seen. Nothing relates them to those of other builds."""
    return compute_id("class", builds.id, is_derived)


def count_free_slots(builds: BuildState, report_kind: ReportKind | None = None) -> int:
    """Return how many more hits `builds` keeps before the bounds of their classes apply."""
    return tuning.MAX_KEPT_HITS - builds.kept_counts.get(report_kind or "hits", 0)


def list_full_classes(state: CoordinatorState, builds: BuildState) -> tuple[str, ...]:
    """Return the `ResultLimits.full_classes` of `builds`. A stale list only makes workers send more hits."""
    if count_free_slots(builds) > 0:
        return ()
    version = sum(builds.kept_counts.values()), len(builds.hits), len(builds.causes)
    cached_version, classes = state.hints.full_classes.get(builds.id, (None, ()))
    if cached_version != version:
        quotas = (HitQuota(state, builds, finding) for finding in builds.hits)
        has_room = HitQuota(state, builds, "").has_room(get_unclassified_class(builds))
        classes = (*chain(*(quota.list_full_classes() for quota in quotas)), *[UNCLASSIFIED] * (not has_room))
        state.hints.full_classes[builds.id] = version, classes
    return classes
