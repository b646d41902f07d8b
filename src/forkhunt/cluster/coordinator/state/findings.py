"""The part of the reducer that takes an occurrence to a saved finding."""

import bisect
import math
from collections.abc import Iterable
from itertools import groupby
from typing import Final

from forkhunt.cluster import records
from forkhunt.cluster.api import BuildSet
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state import rechecks
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState, PendingOccurrence
from forkhunt.cluster.tasks import ConfirmTask
from forkhunt.model.finding import Cause, Reproduction
from forkhunt.model.grouping import can_share_id

# An event of a daemon takes about 0.5 ms.
_NATIVE_EVENTS_PER_CONFIRMATION: Final = 50_000


def count_confirmations(forms: Iterable[Reproduction], build_set: BuildSet) -> int:
    """Return the number of tasks that divide the replays of `forms`, which run on `build_set`."""
    event_count = tuning.REPLAY_COUNT * sum(form.event_count for form in set(forms))
    is_native = any(build.runtime == "native" for build in build_set.builds.values())
    size = _NATIVE_EVENTS_PER_CONFIRMATION if is_native else tuning.EVENTS_PER_CONFIRMATION
    task_count = math.ceil(event_count / size)
    return min(max(task_count, tuning.MIN_CONFIRMATION_COUNT), tuning.REPLAY_COUNT)


def _get_confirmation_ids(occurrence: records.Occurrence) -> list[str]:
    return [f"confirm-{index}-{occurrence.id}" for index in range(occurrence.confirmation_count)]


def is_other_bug(cause: Cause, shown: Cause) -> bool:
    """Test whether two causes have one id only because neither of their writers knew the other."""
    return cause != shown and not (can_share_id(cause, shown) or can_share_id(shown, cause))


def is_form_needed(builds: BuildState, finding: str, cause: Cause) -> bool:
    """Test whether a finding would show the form of `cause`, once that has passed its replays."""
    shown = builds.causes.get(finding)
    return shown is None or cause.isolation > shown.isolation or is_other_bug(cause, shown)


def add_occurrence(state: CoordinatorState, occurrence: records.Occurrence) -> None:
    """Add `occurrence` with its confirmation tasks, unless its finding has as good a form."""
    builds = state.builds[occurrence.build_set]
    if occurrence.id in state.added_ids or not is_form_needed(builds, occurrence.finding, occurrence.cause):
        return
    state.added_ids.add(occurrence.id)
    builds.pending_occurrences[occurrence.id] = PendingOccurrence(occurrence)
    for index, task_id in enumerate(_get_confirmation_ids(occurrence)):
        task = ConfirmTask(
            id=task_id,
            build_set=builds.id,
            avoided_workers=(occurrence.finder,) if index < tuning.MIN_CONFIRMATION_COUNT else (),
            occurrence=occurrence.id,
            finding=occurrence.finding,
            forms=tuple(dict.fromkeys([occurrence.original, occurrence.minimized])),
            replay_count=len(range(index, tuning.REPLAY_COUNT, occurrence.confirmation_count)),
        )
        builds.add_task(task)


def remove_occurrence(builds: BuildState, occurrence_id: str) -> None:
    """Remove a pending occurrence and its confirmation tasks."""
    if pending := builds.pending_occurrences.pop(occurrence_id, None):
        for task_id in _get_confirmation_ids(pending.occurrence):
            builds.remove_task(task_id)


def save_occurrence(state: CoordinatorState, record: records.OccurrenceSaved) -> None:
    """List the finding of `record`, and keep both forms for rechecks."""
    occurrence, finding = record.occurrence, record.occurrence.finding
    builds = state.builds[occurrence.build_set]
    is_first = not builds.saved
    builds.saved.add(finding)
    rechecks.record_affected_builds(state, finding, builds)
    remove_occurrence(builds, occurrence.id)
    # Every order of arrival must give the same list.
    ordered = sorted(
        (record, *builds.occurrences.get(finding, ())),
        key=lambda saved: (
            saved.occurrence.id,
            saved.occurrence.original,
            saved.generation,
            saved.confirmed_by,
        ),
    )
    distinct = (next(copies) for _, copies in groupby(ordered, lambda saved: saved.occurrence.id))
    shown, *others = sorted(distinct, key=lambda saved: saved.occurrence.cause.isolation, reverse=True)
    previous = builds.occurrences.get(finding, [record])[0]
    builds.occurrences[finding], builds.causes[finding] = [shown, *others], shown.occurrence.cause
    for displaced in (previous, record):
        if is_other_bug(displaced.occurrence.cause, shown.occurrence.cause):
            # It is confirmed, so a coordinator saves it again, under an id of its own.
            workers = dict(
                zip(_get_confirmation_ids(displaced.occurrence), displaced.confirmed_by, strict=False)
            )
            builds.pending_occurrences[displaced.occurrence.id] = PendingOccurrence(
                displaced.occurrence, workers
            )
    for other in [pending.occurrence for pending in builds.pending_occurrences.values()]:
        if other.finding == finding and not is_form_needed(builds, finding, other.cause):
            remove_occurrence(builds, other.id)
    if finding not in state.findings:
        bisect.insort(state.finding_ids, finding)
    state.findings[finding] = min(
        (other.occurrences[finding] for other in state.builds.values() if finding in other.saved),
        key=lambda forms: (min(saved.generation for saved in forms), forms[0].occurrence.build_set),
    )[0]
    rechecks.keep_reproductions(state, finding, builds.id, [occurrence.minimized, occurrence.original])
    if is_first:
        rechecks.update_rechecks(state, [builds], list(builds.rechecks))


def count_hits(
    state: CoordinatorState, builds: BuildState, hits: dict[str, int], *, is_repeated: bool
) -> None:
    """Add the `hits` of a completion, which are counts by finding id."""
    for finding, count in hits.items():
        # A repeated completion counts nothing, but a divergence that only it saw still forbids `clean`.
        for table in (builds.hits, state.hit_counts):
            table[finding] = table.get(finding, 0) + (0 if is_repeated else count)
