"""The stored scenarios that a check replays, and those of failed checks that a release replays."""

import heapq
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from forkhunt.cluster.api import BuildSet, compute_id, is_report_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.checks import CheckState, FailedScenario
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import (
    MAX_BATCH_LENGTH,
    AnalyzeTask,
    BatchKind,
    MinimizeTask,
    RerunTask,
    get_inputs,
)


class Replay(NamedTuple):
    """`origin` is None if its client names are those of the builds that run the scenario at `form`."""

    kind: BatchKind
    origin: BuildSet | None
    form: Position


def list_replays(state: CoordinatorState, check: CheckState) -> list[Replay]:
    """Return the scenarios for which the checks of this team failed, and then those of the latest items."""
    start, build_set = check.start, check.build_set
    own = (
        item
        for item in state.checks.failed_scenarios.values()
        if (item.actor, item.build_set.protocol) == (start.actor, build_set.protocol)
        and not item.spec.builds.keys().isdisjoint(start.spec.builds)
    )

    def rank_scenario(item: FailedScenario) -> tuple[bool, bool, float]:
        is_same_change = start.spec.change is not None and item.spec.change == start.spec.change
        return item.spec.builds == start.spec.builds, is_same_change, item.finished_at

    failed = heapq.nlargest(tuning.MAX_FAILED_CHECK_REPLAYS, own, key=rank_scenario)
    replays = [_create_replay(item.is_report, item.build_set, item.form, build_set) for item in failed]
    earlier = [*_find_item_replays(state, build_set)][: tuning.MAX_CHECK_REPLAYS]
    # One task runs consecutive scenarios of one kind and origin.
    return replays + sorted(earlier, key=lambda replay: (replay.kind != "reproduction", bool(replay.origin)))


def create_replay_task(task_id: str, build_set_id: str, replays: Sequence[Replay]) -> RerunTask:
    """Return the task for `replays`, which have one kind and origin."""
    return RerunTask(
        id=task_id,
        build_set=build_set_id,
        origin=build_set_id,
        origin_builds=replays[0].origin,
        batch_kind=replays[0].kind,
        batches=tuple(replay.form for replay in replays),
    )


def create_release_tasks(state: CoordinatorState, build_set: BuildSet) -> tuple[RerunTask, ...]:
    """Return what `build_set` owes to checks. Builds that have had a campaign owe nothing new."""
    if state.get_activity().by_digest_key.get(build_set.get_digest_key()):
        return ()
    groups: dict[tuple[BatchKind, str], list[Replay]] = {}
    for replay in _find_check_replays(state, build_set):
        groups.setdefault((replay.kind, replay.origin.get_id() if replay.origin else ""), []).append(replay)
    batches = (
        replays[start : start + MAX_BATCH_LENGTH]
        for replays in groups.values()
        for start in range(0, len(replays), MAX_BATCH_LENGTH)
    )
    build_set_id = build_set.get_id()
    return tuple(
        create_replay_task(f"rerun-{compute_id('checks', batch)}-{build_set_id}", build_set_id, batch)
        for batch in batches
    )


def _find_check_replays(state: CoordinatorState, build_set: BuildSet) -> Iterator[Replay]:
    for _, item in sorted(state.checks.failed_scenarios.items()):
        if item.build_set.protocol == build_set.protocol:
            yield _create_replay(item.is_report, item.build_set, item.form, build_set)
    # What a running check has seen on these very builds must forbid `clean` too.
    for check in state.checks.running.values():
        if check.build_set.get_digest_key() == build_set.get_digest_key():
            forms = [(bool(stored.symptom), stored.form) for stored in check.items.values()]
            for task in check.tasks.values():
                if isinstance(task, AnalyzeTask | MinimizeTask):
                    forms.append((isinstance(task, MinimizeTask), get_inputs(task)[0]))
            yield from (
                _create_replay(is_report, check.build_set, form, build_set) for is_report, form in forms
            )


def _find_item_replays(state: CoordinatorState, build_set: BuildSet) -> Iterator[Replay]:
    for item, by_origin in reversed(state.reproductions.items()):
        if saved := state.findings.get(item):
            origin_id, form = saved.occurrence.build_set, saved.occurrence.minimized
        elif is_report_id(item):
            origin_id, (form, *_) = min(by_origin.items())
        else:
            continue
        if (origin := state.builds[origin_id].build_set).protocol == build_set.protocol:
            yield _create_replay(is_report_id(item), origin, form, build_set)


def _create_replay(is_report: bool, origin: BuildSet, form: Position, build_set: BuildSet) -> Replay:
    # With equal names, no worker needs to download the builds of `origin`.
    has_other_names = origin.builds.keys() != build_set.builds.keys()
    return Replay("report" if is_report else "reproduction", origin if has_other_names else None, form)
