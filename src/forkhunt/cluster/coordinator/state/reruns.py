"""The kept scenarios, and the reruns of them that each build set owes (journal/decisions/gate-evidence.md).

A series only grows, in the order of one stream, so all coordinators divide it into the same chunks. A
chunk is one task on every other build set. Such tasks are derived from cursors, and never stored.
A chunk that has failed is replaced by one stored task for each scenario, so that a bad one costs only itself.
"""

from collections.abc import Collection, Container, Iterable, Iterator
from itertools import chain, filterfalse
from typing import Final, NamedTuple, TypeGuard, get_args

from forkhunt.cluster.api import Decision, compute_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.activity import CHECK_KINDS
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState, RerunCursor, Series
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import HIT_KINDS, MAX_BATCH_LENGTH, BatchKind, RecheckTask, RerunTask, Task
from forkhunt.model.finding import ReportKind

# The key of `BuildState.cpu_seconds` for reruns of omitted hits.
REGENERATION_KIND: Final = "regenerate"
_STORED_KINDS: Final = frozenset(get_args(BatchKind)) - {"unit"}
# Each such batch has its own task: a report runs with shadows, and a submitted scenario can end a worker.
_SEPARATE_KINDS: Final = frozenset(("submitted", "report"))


class Regeneration(NamedTuple):
    """The `open_count` units of `origin` whose omitted hits a build set has yet to rerun.

    `failed_ids` are the quarantined tasks among them. A `waiver` of `subject` holds for all build sets.
    """

    origin: BuildState
    open_count: int
    failed_ids: list[str]
    subject: str
    waiver: Decision | None

    @property
    def is_abandoned(self) -> bool:
        """Whether no further unit is to run."""
        return self.waiver is not None or len(self.failed_ids) >= tuning.MAX_FAILED_REGENERATIONS


class _OpenChunks:
    """The indexes of the chunks that `builds` has yet to run. Length and membership take constant time."""

    def __init__(self, builds: BuildState, series_id: str, series: Series):
        cursor = builds.rerun_cursors.get(series_id) or RerunCursor()
        self._offsets = cursor.offsets
        self._rest = range(cursor.next_chunk, series.count_chunks())
        # `complete_rerun` keeps the offset of a finished chunk only at the highest index.
        last = cursor.next_chunk - 1
        is_finished = last in cursor.offsets and cursor.offsets[last] == len(series.get_chunk(last))
        self._finished = {last} if is_finished else set()

    def __len__(self) -> int:
        return len(self._offsets) - len(self._finished) + len(self._rest)

    def __contains__(self, index: int) -> bool:
        return index in self._rest or (index in self._offsets and index not in self._finished)

    def __iter__(self) -> Iterator[int]:
        return chain(filterfalse(self._finished.__contains__, self._offsets), self._rest)


def keep_batch(
    origin: BuildState,
    kind: BatchKind,
    stream: int | str,
    payload: Position,
    length: int = 1,
    report_kind: ReportKind | None = None,
) -> None:
    """Add the `length` scenarios at `payload`, which a record of `stream` names.

    A repeated record adds them again: which copy is the first differs between coordinators. A series with a
    `report_kind` is not rerun before `activate_series`.
    """
    series_id = compute_id("series", origin.id, kind, stream, payload[0], *filter(None, [report_kind]))
    is_active = report_kind is None or series_id in origin.series
    table = origin.series if is_active else origin.inactive_series
    series = table.setdefault(series_id, Series(kind, payload[0], report_kind=report_kind))
    series.length += length
    if kind == "unit":
        series.unit_indexes.append_index(payload[1])
        return
    weight = MAX_BATCH_LENGTH if kind in _SEPARATE_KINDS else length
    if not series.chunks or series.last_chunk_weight + weight > MAX_BATCH_LENGTH:
        series.chunks.append([])
        series.last_chunk_weight = 0
    series.chunks[-1].append(payload[1])
    series.last_chunk_weight += weight
    origin.kept_batch_count += is_active


def activate_series(origin: BuildState, report_kinds: Container[ReportKind | None]) -> None:
    """Have other build sets rerun the series of `origin` that have one of `report_kinds`."""
    for series_id, series in list(origin.inactive_series.items()):
        if series.report_kind in report_kinds:
            origin.series[series_id] = origin.inactive_series.pop(series_id)
            origin.kept_batch_count += sum(map(len, series.chunks))


def has_space_for_hits(origin: BuildState, report_kind: ReportKind | None) -> bool:
    """Test whether `origin` can store further scenarios of units. Inactive ones never displace others."""
    inactive = origin.inactive_series.values() if report_kind else ()
    inactive_count = sum(series.length for series in inactive if series.kind == "hits")
    return origin.count_hits("hits") + inactive_count < tuning.MAX_KEPT_HITS


def find_origins(state: CoordinatorState, builds: BuildState) -> Iterator[BuildState]:
    """Yield the other build sets of the protocol of `builds` that have any evidence or waiver."""
    origins = state.get_activity().get_evidence(builds).origins.values()
    return (origin for origin in origins if origin is not builds)


def _find_open_origins(state: CoordinatorState, builds: BuildState) -> Iterator[BuildState]:
    """Yield the build sets with a stored scenario that `builds` owes."""
    if builds.is_retired:
        return
    activity, kinds = state.get_activity(), _get_owed_kinds(state, builds)
    # `kinds` never grows, so an origin stays closed until it changes.
    for origin in activity.find_open_origins(builds):
        if count_open_chunks(builds, origin, kinds):
            yield origin
        else:
            activity.close_origin(builds, origin)


def find_reruns(
    state: CoordinatorState, builds: BuildState, leased_ids: Container[str] = ()
) -> Iterator[RerunTask | None]:
    """Yield the unquarantined reruns of stored scenarios that `builds` owes, or None for a leased one."""
    for task_id, task in builds.get_tasks(RerunTask).items():
        yield task if isinstance(task, RerunTask) and task_id not in leased_ids else None
    kinds = _get_owed_kinds(state, builds)
    for origin in _find_open_origins(state, builds):
        for series_id, series in origin.series.items():
            if series.kind in kinds:
                yield from _find_open_tasks(builds, origin, series_id, leased_ids)


def list_regenerations(state: CoordinatorState, builds: BuildState) -> list[Regeneration]:
    """Return the omitted hits that `builds` owes. Blocked builds owe none: no rerun changes their verdict."""
    omitting = state.get_activity().get_evidence(builds).omitting_origins.values()
    origins = [origin for origin in omitting if origin is not builds]
    if not origins or builds.is_retired or is_blocked(state, builds):
        return []
    failed = list(filter(is_regeneration, builds.quarantined.values()))
    regenerations = []
    for origin in origins:
        if open_count := count_open_chunks(builds, origin, ["unit"]):
            # The subject depends on the count, so that a waiver does not cover later hits.
            subject = compute_id("omitted", origin.id, origin.count_hits("unit"))
            waiver = find_shared_waiver(state, subject)
            failed_ids = sorted(task.id for task in failed if task.origin == origin.id)
            regenerations.append(Regeneration(origin, open_count, failed_ids, subject, waiver))
    return regenerations


def find_shared_waiver(state: CoordinatorState, subject: str) -> Decision | None:
    """Return a waiver of `subject` for any builds."""
    waivers = (waivers[subject] for waivers in state.waivers.values() if subject in waivers)
    return min(waivers, key=lambda item: item.id, default=None)


def estimate_regeneration_seconds(state: CoordinatorState, builds: BuildState, origin: BuildState) -> float:
    """Return the CPU seconds of one rerun of a unit of `origin`: as measured, or else those of the unit."""
    if builds.completed_regeneration_count:
        return builds.cpu_seconds[REGENERATION_KIND] / builds.completed_regeneration_count
    campaigns = state.campaign_index.list_campaigns(origin.id)
    unit_count = sum(campaign.completed_unit_count for campaign in campaigns)
    return sum(campaign.unit_cpu_seconds for campaign in campaigns) / max(1, unit_count)


def find_regeneration_tasks(
    state: CoordinatorState, builds: BuildState, leased_ids: Container[str]
) -> Iterator[RerunTask]:
    """Yield the reruns of omitted hits that `builds` is to run."""
    for regeneration in list_regenerations(state, builds):
        for series_id, series in regeneration.origin.series.items():
            if series.kind == "unit" and not regeneration.is_abandoned:
                yield from filter(None, _find_open_tasks(builds, regeneration.origin, series_id, leased_ids))


def is_rerun_id(task_id: str) -> bool:
    """Return whether `task_id` is that of a rerun."""
    return task_id.startswith("rerun-")


def is_chunk_task(task: Task | None) -> TypeGuard[RerunTask]:
    """Return whether `task` is a rerun that is derived from a cursor, and not stored."""
    return isinstance(task, RerunTask) and bool(task.series)


def compute_single_task_id(chunk_task: RerunTask, scenario: bytes) -> str:
    """Return the id of the stored task for `scenario` of `chunk_task`."""
    key = compute_id("scenario", chunk_task.origin, chunk_task.batch_kind == "submitted", scenario)
    return f"rerun-{key}-{chunk_task.build_set}"


def create_single_task(
    task_id: str, build_set: str, origin: str, kind: BatchKind, payload: Position
) -> RerunTask:
    """Return a rerun of the one scenario at `payload`, which belongs to no series."""
    return RerunTask(
        id=task_id,
        build_set=build_set,
        origin=origin,
        batch_kind=kind,
        series="",
        chunk=0,
        start=0,
        batches=(payload,),
    )


def is_regeneration(task: Task) -> TypeGuard[RerunTask]:
    """Return whether `task` reruns omitted hits."""
    return isinstance(task, RerunTask) and task.batch_kind == "unit"


def count_tasks(state: CoordinatorState, builds: BuildState) -> dict[str, int]:
    """Return the numbers of unfinished tasks of `builds` by kind, without those in quarantine."""
    if builds.is_retired:
        return {kind: len(tasks) for kind, tasks in builds.tasks.items() if tasks and kind not in CHECK_KINDS}
    origins, kinds = _find_open_origins(state, builds), _get_owed_kinds(state, builds)
    rerun_count = sum(count_open_chunks(builds, origin, kinds) for origin in origins)
    rerun_count -= sum(
        is_chunk_task(task) and task.batch_kind in kinds for task in builds.quarantined.values()
    )
    rerun_count += len(builds.get_tasks(RerunTask))
    regenerations = (item for item in list_regenerations(state, builds) if not item.is_abandoned)
    rerun_count += sum(item.open_count - len(item.failed_ids) for item in regenerations)
    counts = {kind: len(tasks) for kind, tasks in builds.tasks.items()} | {"rerun": rerun_count}
    return {kind: count for kind, count in counts.items() if count}


def is_in_grace_period(state: CoordinatorState, builds: BuildState) -> bool:
    """Test whether `builds` has just settled, and owes no regenerations that would outlast its grace period.

    No running task is cut short, so those would keep a full share long after the period has ended.
    """
    if builds.id not in state.hints.grace_seconds or builds.is_retired:
        return False
    regeneration_seconds = sum(
        item.open_count * estimate_regeneration_seconds(state, builds, item.origin)
        for item in list_regenerations(state, builds)
        if not item.waiver
    )
    return regeneration_seconds <= tuning.SETTLEMENT_GRACE_S


def has_tasks(state: CoordinatorState, builds: BuildState) -> bool:
    """Return whether `count_tasks` has any, without counting them all."""
    return (
        any(builds.tasks.values())
        or any(find_reruns(state, builds))
        or any(find_regeneration_tasks(state, builds, ()))
    )


def select_builds_with_checks(state: CoordinatorState, ids: Iterable[str]) -> Iterator[BuildState]:
    """Yield the build sets of `ids` that have a check to run. The others leave `ActivityIndex.backlog`."""
    activity, current_keys = state.get_activity(), find_current_keys(state)
    for builds in map(state.builds.__getitem__, ids):
        # Only a record that names superseded builds gives them work again.
        owes_reruns = not is_superseded(state, builds, current_keys)
        if has_tasks(state, builds) if owes_reruns else builds.get_tasks(RecheckTask):
            yield builds
        else:
            activity.remove_from_backlog(builds, awaits_evidence=owes_reruns)


def count_open_chunks(builds: BuildState, origin: BuildState, kinds: Collection[BatchKind]) -> int:
    """Return how many chunks of `origin` that have one of `kinds` are yet to run on `builds`."""
    return sum(
        len(_OpenChunks(builds, series_id, series))
        for series_id, series in origin.series.items()
        if series.kind in kinds
    )


def delays_settlement(state: CoordinatorState, builds: BuildState, origin: BuildState) -> bool:
    """Test whether `builds` will still rerun a stored scenario of `origin`, which is not blocked.

    What such a rerun finds is then tested on `origin`, and can change its verdict.
    """
    if builds is origin or builds.is_retired or builds.build_set.protocol != origin.build_set.protocol:
        return False
    tasks = chain(builds.get_tasks(RerunTask).values(), builds.get_tasks(RecheckTask).values())
    kinds = _get_owed_kinds(state, builds)
    has_rerun = any(
        isinstance(task, RerunTask | RecheckTask) and task.origin == origin.id for task in tasks
    ) or any(
        any(_find_open_tasks(builds, origin, series_id, ()))
        for series_id, series in origin.series.items()
        if series.kind in kinds
    )
    return has_rerun and not (
        is_blocked(state, origin) or is_superseded(state, builds, find_current_keys(state))
    )


def has_open_hits(state: CoordinatorState, builds: BuildState, origin: BuildState) -> bool:
    """Test whether a stored hit of `origin` is yet to run on `builds`, even if its task is quarantined."""
    tasks = chain(builds.get_tasks(RerunTask).values(), builds.quarantined.values())
    kinds = _get_owed_kinds(state, builds).intersection(HIT_KINDS)
    return bool(count_open_chunks(builds, origin, kinds)) or any(
        isinstance(task, RerunTask) and (task.origin, task.batch_kind) == (origin.id, "hits")
        for task in tasks
    )


def find_task(state: CoordinatorState, builds: BuildState, task_id: str) -> Task | None:
    """Return the unfinished task `task_id` of any kind, even if it is quarantined."""
    if not (is_rerun_id(task_id) and task_id.endswith(builds.id)):
        return builds.find_task(task_id)
    index, series_id = _parse_task_id(builds, task_id)
    if not index.isdecimal():
        return builds.find_task(task_id)
    origin = state.get_activity().series_origins.get(series_id, builds)
    if (
        origin is builds
        or builds.packed is not None
        or origin.build_set.protocol != builds.build_set.protocol
    ):
        return None
    is_open = int(index) in _OpenChunks(builds, series_id, origin.series[series_id])
    return _create_task(builds, origin, series_id, int(index)) if is_open else None


def complete_rerun(state: CoordinatorState, builds: BuildState, task: RerunTask, end: int) -> bool:
    """Record that the chunk of the open `task` has run up to `end`. Return whether that is progress."""
    chunks = state.builds[task.origin].series[task.series].chunks
    cursor = builds.rerun_cursors.setdefault(task.series, RerunCursor())
    previous_chunk = cursor.next_chunk - 1
    cursor.offsets.update(dict.fromkeys(range(cursor.next_chunk, task.chunk + 1), 0))
    cursor.next_chunk = max(cursor.next_chunk, task.chunk + 1)
    if task.batch_kind == "unit":
        del cursor.offsets[task.chunk]
        builds.completed_regeneration_count += 1
        return True
    end = max(task.start, min(end, len(chunks[task.chunk])))
    cursor.offsets[task.chunk] = end
    builds.rerun_batch_count += end - task.start
    # The last chunk can still grow, so its offset stays.
    for index in {previous_chunk, task.chunk} - {len(chunks) - 1}:
        if cursor.offsets.get(index) == len(chunks[index]):
            del cursor.offsets[index]
    return end > task.start


def find_current_keys(state: CoordinatorState) -> set[str]:
    """Return the digest keys of the open campaigns, and of the latest campaign of each protocol."""
    current = *state.campaign_index.list_latest(), *state.campaign_index.list_open()
    return {state.builds[item.build_set].digest_key for item in current}


def is_superseded(state: CoordinatorState, builds: BuildState, current_keys: Collection[str]) -> bool:
    """Return whether `builds` is blocked and no longer current, so that no rerun on it matters."""
    return builds.digest_key not in current_keys and is_blocked(state, builds)


def _get_owed_kinds(state: CoordinatorState, builds: BuildState) -> frozenset[BatchKind]:
    """Two blocked build sets would otherwise derive further hits from each other's for ever."""
    return _STORED_KINDS - {"derived_hits"} if is_blocked(state, builds) else _STORED_KINDS


def is_blocked(state: CoordinatorState, builds: BuildState) -> bool:
    """Return whether a finding is saved on the digests of `builds`."""
    return any(other.saved for other in state.get_equivalent_builds(builds.id))


def _find_open_tasks(
    builds: BuildState, origin: BuildState, series_id: str, leased_ids: Container[str]
) -> Iterator[RerunTask | None]:
    for index in _OpenChunks(builds, series_id, origin.series[series_id]):
        task_id = _format_task_id(builds, series_id, index)
        if task_id not in builds.quarantined:
            yield None if task_id in leased_ids else _create_task(builds, origin, series_id, index)


def _format_task_id(builds: BuildState, series_id: str, index: int) -> str:
    """The id is constant, so the lease of a running rerun also covers batches appended later."""
    return f"rerun-{index}-{series_id}-{builds.id}"


def _parse_task_id(builds: BuildState, task_id: str) -> tuple[str, str]:
    index, _, series_id = task_id.removeprefix("rerun-").removesuffix(f"-{builds.id}").partition("-")
    return index, series_id


def _create_task(builds: BuildState, origin: BuildState, series_id: str, index: int) -> RerunTask:
    series = origin.series[series_id]
    start = (builds.rerun_cursors.get(series_id) or RerunCursor()).offsets.get(index, 0)
    task_id = _format_task_id(builds, series_id, index)
    # Builds that cannot be loaded would fail every scenario.
    has_failed = any(not item.failure.is_build_error for item in builds.failures.get(task_id, ()))
    return RerunTask(
        id=task_id,
        build_set=builds.id,
        origin=origin.id,
        batch_kind=series.kind,
        series=series_id,
        chunk=index,
        start=start,
        batches=tuple((series.payload_stream, item) for item in series.get_chunk(index)[start:]),
        needs_split=has_failed and series.kind != "report",
    )
