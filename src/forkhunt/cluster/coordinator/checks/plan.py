"""Chooses the next task of one check: triage, then replays, then units for the rest of its budget."""

import math
from collections.abc import Container, Iterator, Sequence
from itertools import takewhile
from typing import Final

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.check_records import CheckAdvanced
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.checks.replays import Replay, create_replay_task
from forkhunt.cluster.coordinator.checks.verdict import needs_search
from forkhunt.cluster.coordinator.state.checks import CheckState
from forkhunt.cluster.tasks import (
    AnalyzeTask,
    AuditTask,
    ConfirmTask,
    ExploreTask,
    MinimizeTask,
    RecheckTask,
    RerunTask,
    Task,
)

_TASK_ORDER: Final = (ConfirmTask, RecheckTask, AnalyzeTask, MinimizeTask, RerunTask, ExploreTask, AuditTask)


def count_useful_executors(check: CheckState) -> int:
    """Return the most executors that search for `check` at once. Each one has to load its builds."""
    return math.ceil(check.start.spec.budget_s / tuning.CHECK_SECONDS_PER_EXECUTOR)


class CheckPlanner:
    """Creates the tasks of `check` during one scheduling pass, before their records are applied."""

    def __init__(self, check: CheckState, replays: Sequence[Replay], stream: int):
        self._check = check
        self._replays = replays
        self._stream = stream
        self._next_part = check.next_part
        self._tasks = check.list_runnable_tasks()
        self._has_replay = any(isinstance(task, RerunTask) for task in self._tasks)
        units = [task for task in self._tasks if isinstance(task, ExploreTask)]
        self._open_part_count = sum(unit.part_count for unit in units)
        # A unit that ends early at its candidates makes the builds look faster than they are.
        self._events_per_second = min(
            tuning.EVENTS_PER_CORE_SECOND,
            check.completed_event_budget / check.search_seconds if check.search_seconds else math.inf,
        )
        open_seconds = sum(unit.event_budget * unit.part_count for unit in units) / self._events_per_second
        self._unreserved_seconds = (
            check.start.spec.budget_s - check.budget_seconds - open_seconds - self._estimate_replay_seconds()
        )
        candidate_count = sum(isinstance(task, AnalyzeTask) for task in self._tasks)
        # Until those are known causes, further units would only add candidates of the same bugs.
        self._can_search = needs_search(check) and candidate_count < tuning.MAX_CHECK_CANDIDATE_BACKLOG

    def find_stored_tasks(self, leased_ids: Container[str]) -> Iterator[Task]:
        """Yield the unleased tasks by priority."""
        analysis_limit = tuning.MAX_FIRST_ANALYSES + self._check.analyzed_count
        analysis_count = sum(isinstance(task, AnalyzeTask) and task.id in leased_ids for task in self._tasks)
        for task in sorted(self._tasks, key=lambda task: _TASK_ORDER.index(type(task))):
            if task.id not in leased_ids:
                analysis_count += isinstance(task, AnalyzeTask)
                if not isinstance(task, AnalyzeTask) or analysis_count <= analysis_limit:
                    yield task

    def has_new_task(self) -> bool:
        """Test whether `create_task` can be called."""
        return self._is_replay_due() or (
            self._can_search
            and self._unreserved_seconds > 0
            and self._open_part_count < count_useful_executors(self._check)
        )

    def create_task(self, max_part_count: int) -> CheckAdvanced:
        """Return the record of the next task, which occupies at most `max_part_count` executors."""
        check = self._check
        if not self._is_replay_due():
            return CheckAdvanced(check.id, (self._create_unit(max_part_count),))
        self._has_replay = True
        length = tuning.FIRST_CHECK_REPLAY_COUNT
        if check.replay_seconds:
            seconds = min(tuning.MAX_CHECK_PART_S, self._get_replay_budget_s())
            length = math.ceil(seconds * check.replay_end / check.replay_seconds)
        first, *_ = rest = self._replays[check.replay_end :][:length]
        replays = list(takewhile(lambda item: (item.kind, item.origin) == (first.kind, first.origin), rest))
        task = create_replay_task(f"{check.id}-replay-{check.replay_end}", check.id, replays)
        return CheckAdvanced(check.id, (task,), replay_end=check.replay_end + len(replays))

    def _get_replay_budget_s(self) -> float:
        return tuning.CHECK_REPLAY_SHARE * self._check.start.spec.budget_s - self._check.replay_seconds

    def _is_replay_due(self) -> bool:
        has_rest = self._check.replay_end < len(self._replays) and self._get_replay_budget_s() > 0
        return has_rest and not self._has_replay and needs_search(self._check)

    def _estimate_replay_seconds(self) -> float:
        """Return the part of the budget that units must leave to the remaining replays."""
        check = self._check
        if not (self._has_replay or self._is_replay_due()):
            return 0.0
        if not check.replayed_count:
            return self._get_replay_budget_s()
        count = max(0, len(self._replays) - check.replayed_count)
        return max(0.0, min(self._get_replay_budget_s(), count * check.replay_seconds / check.replayed_count))

    def _create_unit(self, max_part_count: int) -> ExploreTask:
        check, start = self._check, self._check.start
        free_count = count_useful_executors(check) - self._open_part_count
        event_budget = tuning.BASE_EVENT_BUDGET
        # The first units are short: they measure the builds, and show a frequent bug early.
        if check.search_seconds:
            part_seconds = min(tuning.MAX_CHECK_PART_S, self._unreserved_seconds / free_count)
            event_budget = max(event_budget, math.ceil(part_seconds * self._events_per_second))
        part_seconds = event_budget / self._events_per_second
        part_count = min(max_part_count, free_count, math.ceil(self._unreserved_seconds / part_seconds))
        # Two coordinators can issue one part number, and must not count one search twice.
        key = compute_id("unit", check.id, self._stream)
        task = ExploreTask(
            id=f"{check.id}-{key}-{self._next_part}",
            build_set=check.id,
            campaign=check.id,
            seed=int(key[-15:], 16),
            first_part=self._next_part,
            part_count=part_count,
            event_budget=event_budget,
            scenario_limit=None,
            options=start.base.search,
            corpus=start.corpus,
            known=check.get_known_snapshot(),
        )
        self._next_part += part_count
        self._open_part_count += part_count
        self._unreserved_seconds -= part_count * part_seconds
        return task
