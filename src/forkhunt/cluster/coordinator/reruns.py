"""The kept scenarios, and the reruns of them that each build set owes (journal/gate-evidence.md).

A series only grows, in the order of one stream, so all coordinators divide it into the same chunks. A
chunk is one task on every other build set. Such tasks are derived from cursors, and never stored.
"""

from collections.abc import Collection, Iterator
from typing import Final

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state import BuildState, CoordinatorState, RerunCursor, Series
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import REPORT_KINDS, BatchKind, RerunTask, Task

# How many plain runs a scenario counts as. Each report gets a search, and so a task, of its own.
_WEIGHTS: Final[dict[BatchKind, int]] = {
    "submitted": 4,
    **dict.fromkeys(REPORT_KINDS, tuning.MAX_BATCH_LENGTH),
}
_SEARCH_BUDGETS: Final[dict[BatchKind, int]] = {
    "report": tuning.ORIGINAL_REPORT_EVENT_BUDGET,
    "minimized_report": tuning.REPORT_EVENT_BUDGET,
}


def keep_batch(origin: BuildState, kind: BatchKind, stream: int, payload: Position, length: int = 1) -> None:
    """Add the `length` scenarios at `payload`, which a record of `stream` names.

    A repeated record adds them again: which copy is the first differs between coordinators.
    """
    series_id = compute_id("series", origin.id, kind, stream, payload[0])
    series = origin.series.setdefault(series_id, Series(kind, payload[0]))
    weight = length * _WEIGHTS.get(kind, 1)
    if not series.chunks or series.last_chunk_weight + weight > tuning.MAX_BATCH_LENGTH:
        series.chunks.append([])
        series.last_chunk_weight = 0
    series.chunks[-1].append(payload[1])
    series.last_chunk_weight += weight
    origin.kept_batch_count += 1


def find_origins(state: CoordinatorState, builds: BuildState) -> Iterator[BuildState]:
    """Yield the other build sets of the protocol of `builds`."""
    protocol = builds.build_set.protocol
    return (
        item for item in state.builds.values() if item is not builds and item.build_set.protocol == protocol
    )


def find_reruns(state: CoordinatorState, builds: BuildState) -> Iterator[RerunTask]:
    """Yield the reruns that `builds` owes, except those in quarantine."""
    origins = list(find_origins(state, builds))
    # The scheduler asks in every pass, and most build sets owe nothing.
    for origin in (
        origins if sum(item.kept_batch_count for item in origins) > builds.rerun_batch_count else ()
    ):
        for series_id, series in origin.series.items():
            for indexes in _get_open_chunks(builds, series_id, series):
                tasks = (_create_task(builds, origin, series_id, index) for index in indexes)
                yield from (task for task in tasks if task.id not in builds.quarantined)


def count_tasks(state: CoordinatorState, builds: BuildState) -> dict[str, int]:
    """Return the numbers of unfinished tasks of `builds` by kind, without those in quarantine."""
    rerun_count = sum(count_open_chunks(builds, origin) for origin in find_origins(state, builds))
    rerun_count -= sum(isinstance(task, RerunTask) for task in builds.quarantined.values())
    counts = {kind: len(tasks) for kind, tasks in builds.tasks.items()} | {"rerun": rerun_count}
    return {kind: count for kind, count in counts.items() if count}


def count_open_chunks(builds: BuildState, origin: BuildState, kinds: Collection[BatchKind] = ()) -> int:
    """Return how many chunks of `origin` are yet to run on `builds`. `kinds`, if any, selects series."""
    return sum(
        len(indexes)
        for series_id, series in origin.series.items()
        if not kinds or series.kind in kinds
        for indexes in _get_open_chunks(builds, series_id, series)
    )


def find_task(state: CoordinatorState, builds: BuildState, task_id: str) -> Task | None:
    """Return the unfinished task `task_id` of any kind, even if it is quarantined."""
    if not (task_id.startswith("rerun-") and task_id.endswith(builds.id)):
        return builds.find_task(task_id)
    index, _, series_id = task_id.removeprefix("rerun-").removesuffix(f"-{builds.id}").partition("-")
    for origin in find_origins(state, builds):
        if (series := origin.series.get(series_id)) and index.isdecimal():
            is_open = any(int(index) in indexes for indexes in _get_open_chunks(builds, series_id, series))
            return _create_task(builds, origin, series_id, int(index)) if is_open else None
    return None


def complete_rerun(state: CoordinatorState, builds: BuildState, task: RerunTask, end: int) -> bool:
    """Record that the chunk of the open `task` has run up to `end`. Return whether that is progress."""
    chunks = state.builds[task.origin].series[task.series].chunks
    cursor = builds.rerun_cursors.setdefault(task.series, RerunCursor())
    cursor.offsets.update(dict.fromkeys(range(cursor.next_chunk, task.chunk + 1), 0))
    cursor.next_chunk = max(cursor.next_chunk, task.chunk + 1)
    end = max(task.start, min(end, len(chunks[task.chunk])))
    cursor.offsets[task.chunk] = end
    builds.rerun_batch_count += end - task.start
    # The last chunk can still grow, so its offset stays.
    cursor.offsets = {
        index: offset
        for index, offset in cursor.offsets.items()
        if offset < len(chunks[index]) or index == len(chunks) - 1
    }
    return end > task.start


def find_current_keys(state: CoordinatorState) -> set[str]:
    """Return the digest keys of the open campaigns, and of the latest campaign of each protocol."""
    campaigns = sorted(state.campaigns.values(), key=lambda item: (item.started_at, item.id))
    latest = {item.spec.build_set.protocol: item for item in campaigns}
    current = [*latest.values(), *(item for item in campaigns if item.close_reason is None)]
    return {state.builds[item.build_set].digest_key for item in current}


def is_superseded(state: CoordinatorState, builds: BuildState, current_keys: Collection[str]) -> bool:
    """Return whether `builds` is blocked and no longer current, so that no rerun on it matters."""
    return builds.digest_key not in current_keys and any(
        other.saved for other in state.get_equivalent_builds(builds.id)
    )


def _get_open_chunks(builds: BuildState, series_id: str, series: Series) -> tuple[list[int], range]:
    cursor = builds.rerun_cursors.get(series_id) or RerunCursor()
    gaps = [index for index, offset in cursor.offsets.items() if offset < len(series.chunks[index])]
    return gaps, range(cursor.next_chunk, len(series.chunks))


def _create_task(builds: BuildState, origin: BuildState, series_id: str, index: int) -> RerunTask:
    series = origin.series[series_id]
    start = (builds.rerun_cursors.get(series_id) or RerunCursor()).offsets.get(index, 0)
    return RerunTask(
        # The id is constant, so the lease of a running rerun also covers batches appended later.
        id=f"rerun-{index}-{series_id}-{builds.id}",
        build_set=builds.id,
        origin=origin.id,
        batch_kind=series.kind,
        series=series_id,
        chunk=index,
        start=start,
        batches=tuple((series.payload_stream, item) for item in series.chunks[index][start:]),
        event_budget=_SEARCH_BUDGETS.get(series.kind, 0),
    )
