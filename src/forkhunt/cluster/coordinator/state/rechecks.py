"""The part of the reducer that tests the fix of each finding and blocking report on the other build sets."""

from collections.abc import Iterable

from forkhunt.cluster import records
from forkhunt.cluster.api import is_report_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.fix_state import Recheck
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import RecheckTask


def find_first_origin(state: CoordinatorState, item: str) -> BuildState | None:
    """Return the build set on which `item` was first saved, if it needs rechecks."""
    if item in state.findings:
        return state.builds[state.findings[item].occurrence.build_set]
    origins = state.reproductions.get(item) if is_report_id(item) else None
    return state.builds[min(origins)] if origins else None


def get_declared_culprit(state: CoordinatorState, item: str, origin: BuildState) -> str | None:
    """Return the name of the build of `origin` that an admin has declared faulty for `item`."""
    declaration = state.fixes.culprit_declarations.get(item)
    return declaration.target if declaration and declaration.target in origin.build_set.builds else None


def record_affected_builds(state: CoordinatorState, key: str, builds: BuildState) -> None:
    """Record that `builds` has shown the item or the fingerprint `key`."""
    state.fixes.affected_digest_keys.setdefault(key, set()).add(builds.digest_key)


def keep_reproductions(state: CoordinatorState, item: str, origin: str, positions: list[Position]) -> None:
    """Add the payloads at `positions`, from the build set `origin`, to the rechecks of `item`."""
    by_origin = state.reproductions.setdefault(item, {})
    by_origin[origin] = sorted({*by_origin.get(origin, []), *positions})
    update_rechecks(state, state.builds.values(), [item])


def update_rechecks(state: CoordinatorState, all_builds: Iterable[BuildState], items: Iterable[str]) -> None:
    """Add, replace or remove the task that tests each of `items` on each of `all_builds`."""
    for item in items:
        if first := find_first_origin(state, item):
            for builds in all_builds:
                if builds.packed is None and builds.build_set.protocol == first.build_set.protocol:
                    _update_recheck(state, builds, item, first)


def _update_recheck(state: CoordinatorState, builds: BuildState, item: str, first: BuildState) -> None:
    # The id is constant, so the lease of a running recheck also holds back the next one.
    task_id = f"recheck-{item}-{builds.id}"
    # The fix of a report cannot change the verdict of blocked builds, which still rerun its scenario.
    if (builds is first or builds.saved) if is_report_id(item) else item in builds.saved:
        if builds.rechecks.pop(item, None):
            builds.remove_task(task_id)
        return
    state.mark_changed(builds)
    recheck = builds.rechecks.setdefault(item, Recheck(task_id))
    # A task has one origin. `first` precedes the others, and so gets `RECHECK_EVENT_BUDGET`.
    for origin_id in sorted(state.reproductions[item], key=lambda key: (key != first.id, key)):
        if task := _create_task(state, builds, item, state.builds[origin_id], recheck):
            tasks = builds.quarantined if task_id in builds.quarantined else builds.get_tasks(RecheckTask)
            tasks[task_id] = task
            return
    builds.remove_task(task_id)


def _create_task(
    state: CoordinatorState, builds: BuildState, item: str, origin: BuildState, recheck: Recheck
) -> RecheckTask | None:
    """Return the task for the payloads of `origin` that `recheck` has not covered, if there are any."""
    culprit = get_declared_culprit(state, item, origin)
    uncovered = [key for key in state.reproductions[item][origin.id] if (culprit, key) not in recheck.covered]
    if not uncovered:
        return None
    if is_report_id(item):
        cause, forms, reproductions = None, uncovered[:1], uncovered[:1]
        event_budget = tuning.REPORT_EVENT_BUDGET
    else:
        cause = origin.causes.get(item, state.findings[item].occurrence.cause)
        forms = [saved.occurrence.minimized for saved in origin.occurrences.get(item, ())]
        reproductions = [*uncovered, *forms]
        is_late = any(covered_culprit == culprit for covered_culprit, _ in recheck.covered)
        late_budget = tuning.LATE_REPRODUCTION_EVENT_BUDGET * len(uncovered)
        event_budget = late_budget if is_late else tuning.RECHECK_EVENT_BUDGET
    return RecheckTask(
        id=recheck.task,
        build_set=builds.id,
        item=item,
        origin=origin.id,
        cause=cause,
        culprit=culprit,
        reproductions=tuple(dict.fromkeys(reproductions)),
        forms=tuple(dict.fromkeys(forms)),
        event_budget=event_budget,
    )


def complete_recheck(state: CoordinatorState, builds: BuildState, record: records.TaskCompleted) -> bool:
    """Return whether `record` covers a payload that no earlier completion did."""
    if (check := record.check) is None:
        return False
    if check.has_recurrence:
        record_affected_builds(state, check.item, builds)
    elif check.result.status == "fixed" and (keys := set(check.result.keys).difference(check.assumed_keys)):
        state.fixes.verified_keys.setdefault(check.item, {}).setdefault(builds.digest_key, set()).update(keys)
    # A restore can have lost the item, or its origin.
    if check.item not in builds.rechecks or check.origin not in state.builds:
        return False
    recheck, covered = builds.rechecks[check.item], {(check.culprit, key) for key in record.rechecked}
    is_new = not recheck.covered.issuperset(covered)
    recheck.covered.update(covered)
    recheck.checks.add(check)
    recheck.candidates.update(record.candidates)
    update_rechecks(state, [builds], [check.item])
    return is_new
