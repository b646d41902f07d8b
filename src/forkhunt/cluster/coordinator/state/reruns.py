"""What each build set owes of its protocol's regression set (journal/decisions/regression-set.md)."""

import math
from collections.abc import Collection, Iterable, Iterator
from itertools import chain
from typing import Final, NamedTuple

from forkhunt.cluster.api import Decision, compute_id
from forkhunt.cluster.coordinator.state import rerun_ranges
from forkhunt.cluster.coordinator.state.activity import CHECK_KINDS
from forkhunt.cluster.coordinator.state.regression_set import get_regression_set, is_required
from forkhunt.cluster.coordinator.state.rerun_ranges import RangeSize, RerunRange
from forkhunt.cluster.coordinator.state.seeds import IntervalSet
from forkhunt.cluster.coordinator.state.segments import Segment
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import HIT_KINDS, BatchKind, RecheckTask, RerunTask, Task, get_kind

_FULL_SIZE: Final = RangeSize()


class Omission(NamedTuple):
    """Hits that no build set can rerun. A `waiver` of `subject` holds for all build sets."""

    hit_count: int
    subject: str
    waiver: Decision | None


def find_origins(state: CoordinatorState, builds: BuildState) -> Iterator[BuildState]:
    """Yield the other build sets of the protocol of `builds` that have any evidence or waiver."""
    origins = state.get_activity().get_evidence(builds).origins.values()
    return (origin for origin in origins if origin is not builds)


def owes_checks(state: CoordinatorState, builds: BuildState) -> bool:
    """Test whether `builds` gets rechecks and reruns. None can change the verdict of blocked builds."""
    return not (builds.is_retired or (builds.is_stopped and is_blocked(state, builds)))


def _find_open_segments(state: CoordinatorState, builds: BuildState) -> Iterator[tuple[str, Segment]]:
    """Yield the segments with a scenario that `builds` has yet to run, each with its id."""
    segments, activity = get_regression_set(state, builds).segments, state.get_activity()
    saved = [other.saved for other in state.get_equivalent_builds(builds.id) if other.saved]
    for segment_id in activity.list_segments_to_visit(builds):
        segment = segments[segment_id]
        # Blocked builds skip the hits of their own findings. Two of them would also derive further hits from
        # each other's for ever.
        is_known = saved and (segment.kind == "derived_hits" or any(segment.finding in ids for ids in saved))
        is_completed = segment_id in builds.rerun_cursor and (
            rerun_ranges.get_covered(builds, segment_id).has_interval(0, segment.length)
        )
        if is_known or is_completed or segment.origin == builds.id or not is_required(state, segment):
            activity.close_segment(builds, segment_id)
        else:
            yield segment_id, segment


def _count_open_scenarios(state: CoordinatorState, builds: BuildState) -> Iterator[tuple[Segment, int]]:
    """Yield each segment with scenarios that are neither completed nor quarantined, and their number."""
    if not owes_checks(state, builds):
        return
    quarantined = rerun_ranges.group_ranges(builds.quarantined)
    for segment_id, segment in _find_open_segments(state, builds):
        count = segment.length
        if any(segment_id in table for table in (builds.rerun_cursor, builds.skipped_hits, quarantined)):
            covered = rerun_ranges.get_covered(builds, segment_id, quarantined.get(segment_id, ()))
            count = sum(map(len, covered.list_gaps(count)))
        if count:
            yield segment, count


def count_open_scenarios(state: CoordinatorState, builds: BuildState) -> int:
    """Return how many scenarios of the regression set `builds` is still to run."""
    return sum(count for _, count in _count_open_scenarios(state, builds))


def find_reruns(
    state: CoordinatorState,
    builds: BuildState,
    leased_ids: Collection[str] = (),
    size: RangeSize = _FULL_SIZE,
) -> Iterator[RerunTask]:
    """Yield the reruns that `builds` owes, without those in quarantine and the scenarios of `leased_ids`."""
    if not owes_checks(state, builds):
        return
    for task_id, task in builds.get_tasks(RerunTask).items():
        if isinstance(task, RerunTask) and task_id not in leased_ids:
            yield task
    unavailable = rerun_ranges.group_ranges(chain(leased_ids, builds.quarantined))
    failed = rerun_ranges.group_ranges(builds.failures)
    for key, segment in _find_open_segments(state, builds):
        ranges = unavailable.get(key, ()), failed.get(key, ())
        for item in rerun_ranges.list_open_ranges(builds, key, segment, *ranges, size):
            yield rerun_ranges.create_task(builds, segment, item)


def find_shared_waiver(state: CoordinatorState, subject: str) -> Decision | None:
    """Return a waiver of `subject` for any builds."""
    waivers = (waivers[subject] for waivers in state.waivers.values() if subject in waivers)
    return min(waivers, key=lambda item: item.id, default=None)


def find_omission(state: CoordinatorState, origin: BuildState) -> Omission | None:
    """Return the hits of `origin` that exceeded `MAX_KEPT_HITS`, if any can forbid `clean`."""
    if not origin.omitted_counts:
        return None
    blocking_kinds = state.campaign_index.get_blocking_kinds(origin.build_set.protocol)
    count = sum(origin.omitted_counts.get(key, 0) for key in ("", *blocking_kinds))
    # The stored waivers have this subject.
    subject = compute_id("omitted", origin.id, count)
    return Omission(count, subject, find_shared_waiver(state, subject)) if count else None


def is_rerun_id(task_id: str) -> bool:
    """Return whether `task_id` is that of a rerun."""
    return task_id.startswith("rerun-")


def create_single_task(
    task_id: str, build_set: str, origin: str, kind: BatchKind, payload: Position
) -> RerunTask:
    """Return a rerun of the payload at `payload`, which is stored as a task of its own."""
    return RerunTask(id=task_id, build_set=build_set, origin=origin, batch_kind=kind, batches=(payload,))


def count_tasks(state: CoordinatorState, builds: BuildState) -> dict[str, int]:
    """Return the numbers of unfinished tasks of `builds` by kind, without those in quarantine.

    Reruns count as they would run on one executor.
    """
    counts = {kind: len(tasks) for kind, tasks in builds.tasks.items()}
    counts["rerun"] = counts.get("rerun", 0) + sum(
        math.ceil(count / rerun_ranges.get_part_length(segment, _FULL_SIZE))
        for segment, count in _count_open_scenarios(state, builds)
    )
    excluded_kinds = () if owes_checks(state, builds) else CHECK_KINDS
    return {kind: count for kind, count in counts.items() if count and kind not in excluded_kinds}


def has_tasks(state: CoordinatorState, builds: BuildState) -> bool:
    """Return whether `count_tasks` has any, without counting them all."""
    excluded_kinds = () if owes_checks(state, builds) else CHECK_KINDS
    return any(tasks for kind, tasks in builds.tasks.items() if kind not in excluded_kinds) or any(
        _count_open_scenarios(state, builds)
    )


def has_useful_tasks(state: CoordinatorState, builds: BuildState, current_keys: Collection[str]) -> bool:
    """As `has_tasks`, but without the reruns of superseded builds, which no worker gets."""
    if not is_superseded(state, builds, current_keys):
        return has_tasks(state, builds)
    excluded_kinds = {get_kind(RerunTask)} if owes_checks(state, builds) else CHECK_KINDS
    return any(tasks for kind, tasks in builds.tasks.items() if kind not in excluded_kinds)


def select_builds_with_checks(state: CoordinatorState, ids: Iterable[str]) -> Iterator[BuildState]:
    """Yield the build sets of `ids` that have a task to run. The others leave `ActivityIndex.backlog`."""
    activity, current_keys = state.get_activity(), find_current_keys(state)
    for builds in map(state.builds.__getitem__, ids):
        if has_useful_tasks(state, builds, current_keys):
            yield builds
        else:
            # Only a record that names superseded builds gives them work again.
            owes_reruns = owes_checks(state, builds) and not is_superseded(state, builds, current_keys)
            activity.remove_from_backlog(builds, awaits_evidence=owes_reruns)


def delays_settlement(state: CoordinatorState, builds: BuildState, origin: BuildState) -> bool:
    """Test whether `builds` will still rerun a stored scenario of `origin`, which is not blocked.

    What such a rerun finds is then tested on `origin`, and can change its verdict.
    """
    if builds is origin or builds.build_set.protocol != origin.build_set.protocol:
        return False
    tasks = chain(builds.get_tasks(RerunTask).values(), builds.get_tasks(RecheckTask).values())
    has_rerun = any(
        isinstance(task, RerunTask | RecheckTask) and task.origin == origin.id for task in tasks
    ) or any(segment.origin == origin.id for segment, _ in _count_open_scenarios(state, builds))
    return (
        has_rerun
        and owes_checks(state, builds)
        and not (is_blocked(state, origin) or is_superseded(state, builds, find_current_keys(state)))
    )


def find_origins_of_open_hits(state: CoordinatorState, builds: BuildState) -> set[str]:
    """Return the ids of the build sets with a hit that `builds` has yet to run, even in quarantine."""
    return {item.origin for _, item in _find_open_segments(state, builds) if item.kind in HIT_KINDS}


def find_segment(state: CoordinatorState, builds: BuildState, item: RerunRange) -> Segment | None:
    """Return the segment that has all of `item`. A restore can have lost it."""
    segment = get_regression_set(state, builds).segments.get(item.segment)
    return segment if segment and item.start < item.end <= segment.length else None


def find_task(state: CoordinatorState, builds: BuildState, task_id: str) -> Task | None:
    """Return the unfinished task `task_id` of any kind, even if it is quarantined."""
    item = rerun_ranges.parse_task_id(task_id) if is_rerun_id(task_id) else None
    if item is None or item.format_task_id(builds) != task_id:
        return builds.find_task(task_id)
    segment = find_segment(state, builds, item)
    if segment is None or builds.packed is not None or rerun_ranges.is_completed(builds, item):
        return None
    return rerun_ranges.create_task(builds, segment, item)


def complete_range(builds: BuildState, item: RerunRange) -> None:
    """Record that `item` has run, and forget the failed ranges that have no open scenario left."""
    repeated_count = builds.rerun_cursor.setdefault(item.segment, IntervalSet()).add_interval(
        item.start, item.end
    )
    builds.rerun_scenario_count += item.end - item.start - repeated_count
    for failed in rerun_ranges.group_ranges(builds.failures).get(item.segment, ()):
        if rerun_ranges.is_completed(builds, failed):
            builds.remove_task(failed.format_task_id(builds))


def skip_hits(builds: BuildState, ranges: Iterable[tuple[str, int, int]]) -> None:
    """Record that `builds` does not owe `ranges`, each with the id of its segment, a start and an end."""
    for segment_id, start, end in ranges:
        repeated_count = builds.skipped_hits.setdefault(segment_id, IntervalSet()).add_interval(start, end)
        builds.skipped_hit_count += end - start - repeated_count


def find_current_keys(state: CoordinatorState) -> set[str]:
    """Return the digest keys of the open campaigns, and of the latest campaign of each protocol."""
    current = *state.campaign_index.list_latest(), *state.campaign_index.list_open()
    return {state.builds[item.build_set].digest_key for item in current}


def is_superseded(state: CoordinatorState, builds: BuildState, current_keys: Collection[str]) -> bool:
    """Return whether `builds` is blocked and no longer current, so that no rerun on it matters."""
    return builds.digest_key not in current_keys and is_blocked(state, builds)


def is_blocked(state: CoordinatorState, builds: BuildState) -> bool:
    """Return whether a finding is saved on the digests of `builds`."""
    return any(other.saved for other in state.get_equivalent_builds(builds.id))
