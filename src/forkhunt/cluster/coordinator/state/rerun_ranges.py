"""Divides the open part of a segment into tasks. They are derived from the cursor, and never stored.

The id of a task is its range, so any coordinator can complete it. A range that has failed is run one scenario
at a time, so that a bad one costs only itself.
"""

import re
from collections.abc import Iterable, Iterator
from functools import lru_cache
from typing import Final, NamedTuple

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.seeds import IntervalSet
from forkhunt.cluster.coordinator.state.segments import Segment
from forkhunt.cluster.coordinator.state.state import BuildState
from forkhunt.cluster.tasks import HIT_KINDS, MAX_BATCH_LENGTH, RerunTask

_TASK_ID: Final = re.compile(r"rerun-([0-9]{1,12})\.([0-9]{1,12})\.([0-9]{1,4})-(segment-[0-9a-f]+)-.+")


class RerunRange(NamedTuple):
    """The scenarios from `start` up to `end` of `segment`, which `part_count` executors divide."""

    segment: str
    start: int
    end: int
    part_count: int = 1

    def format_task_id(self, builds: BuildState) -> str:
        """Invert `parse_task_id`."""
        return f"rerun-{self.start}.{self.end}.{self.part_count}-{self.segment}-{builds.id}"


class RangeSize(NamedTuple):
    """A task has at most `part_count` parts of `part_length` scenarios each."""

    part_length: int = MAX_BATCH_LENGTH
    part_count: int = 1


@lru_cache(maxsize=1 << 14)
def parse_task_id(task_id: str) -> RerunRange | None:
    """Return the range of the task `task_id`, if it has one."""
    if (match := _TASK_ID.fullmatch(task_id)) is None:
        return None
    return RerunRange(match[4], int(match[1]), int(match[2]), int(match[3]))


def group_ranges(task_ids: Iterable[str]) -> dict[str, list[RerunRange]]:
    """Return the ranges among `task_ids` by segment id."""
    groups: dict[str, list[RerunRange]] = {}
    for item in filter(None, map(parse_task_id, task_ids)):
        groups.setdefault(item.segment, []).append(item)
    return groups


def get_covered(builds: BuildState, segment_id: str, ranges: Iterable[RerunRange] = ()) -> IntervalSet:
    """Return a new set of the scenarios of a segment that `builds` has run or skips, or of `ranges`."""
    completed = builds.rerun_cursor.get(segment_id)
    covered = IntervalSet(list(completed.bounds) if completed else [])
    if skipped := builds.skipped_hits.get(segment_id):
        for start, end in zip(skipped.bounds[::2], skipped.bounds[1::2], strict=True):
            covered.add_interval(start, end)
    for item in ranges:
        covered.add_interval(item.start, item.end)
    return covered


def is_completed(builds: BuildState, item: RerunRange) -> bool:
    """Test whether `builds` has run all scenarios of `item`."""
    completed = builds.rerun_cursor.get(item.segment)
    return completed is not None and completed.has_interval(item.start, item.end)


def get_part_length(segment: Segment, size: RangeSize) -> int:
    """A report runs with shadows, and a submitted scenario can end a worker, so each has its own task."""
    return size.part_length if segment.kind in HIT_KINDS else 1


def list_open_ranges(
    builds: BuildState,
    segment_id: str,
    segment: Segment,
    unavailable: Iterable[RerunRange],
    failed: Iterable[RerunRange],
    size: RangeSize,
) -> Iterator[RerunRange]:
    """Yield the scenarios that are neither completed nor `unavailable`, first those of `failed` ranges."""
    covered = get_covered(builds, segment_id, unavailable)
    for item in failed:
        failures = builds.failures.get(item.format_task_id(builds), ())
        # Builds that cannot be loaded would fail every scenario.
        is_split = any(not failure.failure.is_build_error for failure in failures)
        singles = (RerunRange(segment_id, index, index + 1) for index in range(item.start, item.end))
        for piece in singles if is_split else [item]:
            if covered.add_interval(piece.start, piece.end) < piece.end - piece.start:
                yield piece
    part_length = get_part_length(segment, size)
    length = part_length * (size.part_count if segment.kind in HIT_KINDS else 1)
    for gap in covered.list_gaps(segment.length):
        start = gap.start
        while start < gap.stop:
            last_batch = min(segment.find_batch(start) + tuning.MAX_BATCHES_PER_RERUN, len(segment.ends)) - 1
            end = min(gap.stop, start + length, segment.ends[last_batch])
            yield RerunRange(segment_id, start, end, len(range(start, end, part_length)))
            start = end


def create_task(builds: BuildState, segment: Segment, item: RerunRange) -> RerunTask:
    """Return the task that runs `item` on `builds`."""
    first, last = segment.find_batch(item.start), segment.find_batch(item.end - 1)
    last_range = segment.get_batch_range(last)
    return RerunTask(
        id=item.format_task_id(builds),
        build_set=builds.id,
        origin=segment.origin,
        batch_kind=segment.kind,
        batches=tuple(map(segment.get_position, range(first, last + 1))),
        start=item.start - segment.get_batch_range(first).start,
        stop=item.end - last_range.start if item.end < last_range.stop else None,
        part_count=item.part_count,
    )
