"""Decides which tasks to run next, and how large new units are (journal/decisions/cluster-scheduling.md)."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import chain, islice
from random import Random
from typing import Final, TypeGuard

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet, get_checked_build_set
from forkhunt.cluster.coordinator.scheduling.sampling import get_search_seconds
from forkhunt.cluster.coordinator.scheduling.shares import Shares
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.hints import Queue
from forkhunt.cluster.coordinator.state.regression_set import list_full_classes
from forkhunt.cluster.coordinator.state.rerun_ranges import RangeSize
from forkhunt.cluster.coordinator.state.state import BuildState, CampaignState, CoordinatorState
from forkhunt.cluster.records import CloseReason
from forkhunt.cluster.tasks import (
    MAX_BATCH_LENGTH,
    TRIAGE_TASK_TYPES,
    AnalyzeTask,
    AuditTask,
    ConfirmTask,
    ExploreTask,
    MinimizeTask,
    PollRequest,
    RecheckTask,
    RerunTask,
    ResultLimits,
    ScenarioTask,
    Task,
    count_parts,
    get_kind,
)

_PLAIN_TASK_TYPES: Final = (ScenarioTask, MinimizeTask, ExploreTask, AuditTask)
# The order of `find_urgent_tasks`.
TASK_ORDER: Final = (ConfirmTask, AnalyzeTask, RecheckTask, *_PLAIN_TASK_TYPES, RerunTask)


def find_urgent_tasks(state: CoordinatorState, fleet: Fleet, shares: Shares, queue: Queue) -> Iterator[Task]:
    """Yield the unleased tasks of `queue` that precede its new units, by priority."""
    builds = state.builds[queue.build_set]
    if not queue.has_only_checks:
        limit = _get_urgent_confirmation_limit(builds, fleet) if builds.id in shares.open_campaigns else None
        yield from islice(_find_confirmations(builds, fleet), limit)
        yield from _find_analyses(builds, fleet, 0)
        if not builds.saved:
            yield from islice(_find_rechecks(state, builds, fleet), _get_urgent_recheck_limit(builds, fleet))
        for task_type in _PLAIN_TASK_TYPES:
            yield from _find_unleased(builds, task_type, fleet)
        if builds.saved:
            return
    elif shares.is_awaited(builds):
        yield from _find_rechecks(state, builds, fleet)
    # These limits leave executors to the search.
    is_searching = builds.id in shares.open_campaigns
    limit = fleet.executor_count // (2 if is_searching else 1)
    yield from _find_reruns(state, fleet, shares, builds, max(tuning.MIN_URGENT_RERUN_COUNT, limit))


def find_spare_tasks(state: CoordinatorState, fleet: Fleet, shares: Shares, queue: Queue) -> Iterator[Task]:
    """Yield the unleased tasks of `queue` for executors that would otherwise be idle."""
    builds = state.builds[queue.build_set]
    if not queue.has_only_checks:
        yield from _find_confirmations(builds, fleet)
        # A close or a backlog stops the search, so the fleet would wait for a few executors.
        is_stalled = builds.id not in shares.open_campaigns or (
            builds.saved and _is_large(fleet) and _has_backlog(builds, fleet)
        )
        yield from _find_analyses(builds, fleet, fleet.executor_count // (1 if is_stalled else 8))
        yield from _find_unleased(builds, ExploreTask, fleet)
        if builds.saved:
            return
    yield from _find_rechecks(state, builds, fleet)
    yield from _find_reruns(state, fleet, shares, builds, fleet.executor_count)


def choose_result_limits(
    state: CoordinatorState, fleet: Fleet, task: Task, generator: Random
) -> ResultLimits:
    """Return limits that keep the traffic independent of the hits, and nearly so of the size of `fleet`."""
    is_large = _is_large(fleet)
    if not isinstance(task, ExploreTask):
        return ResultLimits(thins_samples=is_large)
    full_classes = list_full_classes(state, state.builds[task.build_set])
    if not is_large:
        is_frequent = state.campaigns[task.campaign].hit_count >= tuning.MAX_UNTHINNED_HITS
        return ResultLimits(thins_samples=is_frequent, full_classes=full_classes)
    unit_interval_s = task.event_budget / tuning.EVENTS_PER_CORE_SECOND / max(1, len(fleet.leases))
    return ResultLimits(
        full_classes=full_classes,
        thins_samples=True,
        corpus_size=math.ceil(tuning.CORPUS_BYTES_PER_SECOND * unit_interval_s / task.part_count),
        has_audit=generator.random() < tuning.AUDITS_PER_SECOND * unit_interval_s,
    )


def can_run_task(state: CoordinatorState, fleet: Fleet, poll: PollRequest, task: Task) -> bool:
    """Return whether the worker of `poll` should take `task`."""
    builds = state.builds[task.build_set]

    def is_accepted(other: PollRequest) -> bool:
        return isinstance(task, TRIAGE_TASK_TYPES) or _is_served(state, other.campaign, builds)

    # Otherwise a task that ends its worker would take the same others with it until all are quarantined.
    if _has_lost_worker([builds], task.id) and any(
        _has_lost_worker(list_possible_owners(state, task_id), task_id) for task_id in poll.held
    ):
        return False
    failed_workers = [failure.worker for failure in builds.failures.get(task.id, ())]
    avoided = [list(task.avoided_workers), failed_workers]
    if len(failed_workers) >= tuning.MAX_ATTEMPTS - 1:
        avoided.reverse()  # The finder's machine is better than a quarantine.
    return is_accepted(poll) and fleet.is_suitable(
        poll.worker, avoided, lambda other: is_accepted(other) and builds.id not in other.failed_build_sets
    )


def is_duration_over(campaign: CampaignState, elapsed_s: float) -> bool:
    """Return whether `campaign` has a duration, and needs no further search at `elapsed_s`."""
    duration_s = campaign.spec.duration_s
    return duration_s is not None and elapsed_s >= duration_s and not campaign.compute_missing_work_s()


def get_close_reason(campaign: CampaignState, elapsed_s: float) -> CloseReason | None:
    """Return why the open `campaign` should close, if it should."""
    spec = campaign.spec
    if (
        campaign.quarantined_unit_count
        >= tuning.MIN_QUARANTINED_UNITS_TO_CLOSE + campaign.completed_unit_count
    ):
        return "failures"
    if is_duration_over(campaign, elapsed_s) and campaign.next_part:
        return "duration"
    if spec.core_hours is not None and not campaign.is_below_limit():
        return "core_hours"
    is_exhausted = campaign.explored_count + campaign.reserved_count >= (spec.scenario_limit or math.inf)
    # An open unit can end below its `scenario_limit`, which frees the rest of `reserved_count`.
    if is_exhausted and campaign.open_unit_count == campaign.quarantined_unit_count:
        return "failures" if campaign.is_below_limit() else "scenarios"
    return None


class UnitPlanner:
    """Creates the units of one campaign during one scheduling pass, before their records are applied."""

    def __init__(
        self,
        state: CoordinatorState,
        fleet: Fleet,
        campaign: CampaignState,
        stream: int,
        elapsed_s: float = 0.0,
    ):
        self.campaign = campaign
        self.open_unit_count = campaign.open_unit_count
        self._state = state
        self._executor_count = fleet.executor_count
        # Divides a scenario limit. Each further unit would queue behind those of all other open campaigns.
        self._executor_share = math.ceil(fleet.executor_count / max(1, len(state.campaign_index.list_open())))
        self._max_factor = min(
            max(tuning.MAX_BUDGET_FACTOR, len(fleet.workers) // tuning.WORKERS_PER_BUDGET_FACTOR),
            1 + campaign.completed_unit_count // tuning.COMPLETED_UNITS_PER_BUDGET_STEP,
        )
        self._stream = stream
        remaining_s = max(0.0, (campaign.spec.duration_s or math.inf) - elapsed_s)
        is_ending = remaining_s < tuning.FINAL_PHASE_S
        self._remaining_work = int(remaining_s * tuning.EVENTS_PER_CORE_SECOND) if is_ending else None
        self._next_part = campaign.next_part
        limit = campaign.spec.scenario_limit
        self._unreserved_count = limit and limit - campaign.explored_count - campaign.reserved_count
        builds = state.builds[campaign.build_set]
        # Rechecks come first, because they turn the earlier findings into known causes.
        is_first_unit = campaign.next_part == 0 and get_kind(ExploreTask) not in builds.cpu_seconds
        awaits_rechecks = (
            is_first_unit and _has_finding_rechecks(builds) and not _has_spare_executors(builds, fleet)
        )
        self._is_held_back = awaits_rechecks or _has_backlog(builds, fleet)
        self._candidate_count = len(builds.get_tasks(AnalyzeTask))

    def create_unit(self, poll: PollRequest) -> ExploreTask | None:
        """Return the next unit for the worker of `poll`, or None if there should be none now."""
        campaign = self.campaign
        size = math.ceil(self._executor_count / tuning.EXECUTORS_PER_BASE_BUDGET)
        part_count = min(size, poll.executor_count)
        if self._is_held_back or self._is_window_full(part_count) or poll.campaign not in (None, campaign.id):
            return None
        scenario_limit = None
        if (remaining := self._unreserved_count) is not None:
            if remaining <= 0:
                return None
            scenario_limit = min(remaining, max(tuning.MIN_SCENARIO_LIMIT, remaining // self._executor_share))
            part_count = min(part_count, remaining // scenario_limit)
            self._unreserved_count = remaining - scenario_limit * part_count
        task = ExploreTask(
            id=compute_unit_id(campaign.id, self._stream, self._next_part),
            build_set=campaign.build_set,
            campaign=campaign.id,
            seed=campaign.spec.seed,
            first_part=self._next_part,
            part_count=part_count,
            event_budget=tuning.BASE_EVENT_BUDGET * min(self._max_factor, math.ceil(size / part_count)),
            scenario_limit=scenario_limit,
            options=campaign.spec.search,
            corpus=self._state.get_snapshot(self._state.get_corpus_feed(campaign)),
            known=self._state.get_snapshot(campaign.build_set),
            remaining_work=self._remaining_work,
        )
        self._next_part += part_count
        self.open_unit_count += 1
        return task

    def _is_window_full(self, part_count: int) -> bool:
        """The window counts parts. Its first wave of candidates does not depend on the size of the fleet."""
        window = (
            tuning.INITIAL_UNIT_WINDOW
            + tuning.UNIT_WINDOW_GROWTH * self.campaign.completed_unit_count * part_count
            - tuning.UNIT_WINDOW_PER_CANDIDATE * self._candidate_count
        )
        return self.open_unit_count * part_count >= max(tuning.MIN_UNIT_WINDOW, window)


def compute_unit_id(campaign_id: str, stream: int, first_part: int) -> str:
    """Return the id that the writer of `stream` gives to a unit."""
    return compute_id("unit", campaign_id, stream, first_part)


def list_possible_owners(state: CoordinatorState, task_id: str) -> list[BuildState]:
    """Return the build sets of which one has the task `task_id`, if that is runnable."""
    checked = state.builds.get(get_checked_build_set(task_id) or "")
    return [checked] if checked else list(state.get_activity().busy.values())


def _is_served(state: CoordinatorState, campaign_filter: str | None, builds: BuildState) -> bool:
    if campaign_filter is None:
        return True
    if (campaign := state.campaigns.get(campaign_filter)) is None:
        return False
    # All tasks of such builds are served, because their rechecks precede their reruns.
    return state.builds[campaign.build_set].digest_key == builds.digest_key or any(
        reruns.delays_settlement(state, builds, origin)
        for origin in state.get_equivalent_builds(campaign.build_set)
    )


def _has_lost_worker(all_builds: Iterable[BuildState], task_id: str) -> bool:
    failures = (item for builds in all_builds for item in builds.failures.get(task_id, ()))
    return any(item.failure.is_worker_lost for item in failures)


def _is_large(fleet: Fleet) -> bool:
    return fleet.executor_count > tuning.EXECUTORS_PER_BASE_BUDGET


def _has_backlog(builds: BuildState, fleet: Fleet) -> bool:
    # Each running analysis occupies an executor, so beyond twice `executor_count`, most are queued.
    # Before the first cause is known, further units would only add candidates of the same bugs.
    has_cause = builds.saved or builds.pending_occurrences
    count = fleet.executor_count if has_cause else min(fleet.executor_count, tuning.INITIAL_UNIT_WINDOW)
    return len(builds.get_tasks(AnalyzeTask)) >= max(tuning.MIN_CANDIDATE_BACKLOG, 2 * count)


def _has_workers(state: CoordinatorState, fleet: Fleet, builds: BuildState) -> bool:
    return any(_is_served(state, campaign_id, builds) for campaign_id in fleet.campaign_filters)


def _find_reruns(
    state: CoordinatorState, fleet: Fleet, shares: Shares, builds: BuildState, limit: int
) -> Iterator[Task]:
    """Yield unleased rechecks of reports and reruns on `builds`, which occupy about `limit` executors."""
    # Each hit of an unknown cause is a candidate to analyze, so reruns pause on a backlog and ramp up.
    is_held_back = _has_finding_rechecks(builds) or _has_backlog(builds, fleet)
    if is_held_back or not reruns.owes_checks(state, builds) or not _has_workers(state, fleet, builds):
        return
    free_count = min(limit, tuning.INITIAL_UNIT_WINDOW + builds.completed_rerun_count)
    if (free_count := free_count - fleet.count_checks(builds.id)) <= 0:
        return
    tasks = _find_unleased(builds, RecheckTask, fleet)
    # Settlement waits for the rechecks of superseded builds, and not for their reruns.
    if not reruns.is_superseded(state, builds, shares.current_keys):
        size = _choose_range_size(state, fleet, shares, builds)
        tasks = chain(tasks, reruns.find_reruns(state, builds, fleet.get_check_ids(builds.id), size))
    for task in tasks:
        yield task
        if (free_count := free_count - count_parts(task)) <= 0:
            return


def _choose_range_size(
    state: CoordinatorState, fleet: Fleet, shares: Shares, builds: BuildState
) -> RangeSize:
    """No executor gets more than its share of the open scenarios, so the parts shrink toward the end."""
    part_count = min(
        math.ceil(fleet.executor_count / tuning.EXECUTORS_PER_BASE_BUDGET),
        fleet.executor_count // len(fleet.workers),
    )
    # Each further worker has to compile the builds, which only an awaited verdict is worth.
    if not shares.is_awaited(builds):
        return RangeSize(MAX_BATCH_LENGTH, part_count)
    share = math.ceil(reruns.count_open_scenarios(state, builds) / fleet.executor_count)
    return RangeSize(min(max(1, share), MAX_BATCH_LENGTH), part_count)


def _find_unleased(builds: BuildState, task_type: type[Task], fleet: Fleet) -> Iterator[Task]:
    return (task for task_id, task in builds.get_tasks(task_type).items() if task_id not in fleet.leases)


def _is_finding_recheck(task: Task) -> TypeGuard[RecheckTask]:
    return isinstance(task, RecheckTask) and task.cause is not None


def _has_finding_rechecks(builds: BuildState) -> bool:
    return any(map(_is_finding_recheck, builds.get_tasks(RecheckTask).values()))


def _has_spare_executors(builds: BuildState, fleet: Fleet) -> bool:
    """Test whether all rechecks of findings run, and the first round of units would leave executors idle."""
    waiting = filter(_is_finding_recheck, _find_unleased(builds, RecheckTask, fleet))
    return fleet.executor_count > tuning.INITIAL_UNIT_WINDOW and not any(waiting)


def _get_urgent_recheck_limit(builds: BuildState, fleet: Fleet) -> int | None:
    """Triage or the first recheck often blocks `builds`, and then the other rechecks change no verdict."""
    if builds.get_tasks(ConfirmTask) or builds.get_tasks(AnalyzeTask):
        return 0
    if get_kind(RecheckTask) in builds.cpu_seconds:
        return None
    return int(fleet.leases.keys().isdisjoint(builds.get_tasks(RecheckTask).keys()))


def _find_rechecks(state: CoordinatorState, builds: BuildState, fleet: Fleet) -> Iterator[Task]:
    """Yield unleased rechecks of findings. Among the first, that with the most hits comes first.

    Its bug is the likeliest to remain. Until it is a known cause, its hits in other rechecks need analyses.
    """
    if not reruns.owes_checks(state, builds):
        return
    tasks = (task for task in _find_unleased(builds, RecheckTask, fleet) if _is_finding_recheck(task))
    while batch := list(islice(tasks, tuning.SORTED_RECHECK_COUNT)):
        yield from sorted(batch, key=lambda task: -state.hit_counts.get(task.item, 0))


def _get_urgent_confirmation_limit(builds: BuildState, fleet: Fleet) -> int | None:
    """Replays can take hours. Once they have had more CPU than the search, it gets half of the executors."""
    confirmation_seconds = builds.cpu_seconds.get(get_kind(ConfirmTask), 0)
    if confirmation_seconds <= get_search_seconds(builds) + tuning.UNSHARED_CONFIRMATION_S:
        return None
    return max(0, fleet.executor_count // 2 - len(builds.get_tasks(ConfirmTask).keys() & fleet.leases.keys()))


def _find_confirmations(builds: BuildState, fleet: Fleet) -> Iterator[Task]:
    """Confirm one occurrence of a finding at a time, and new findings before the better forms of others.

    The other occurrences matter only if it is rejected, or if they are better.
    """
    chosen: dict[str, str] = {}
    tasks = (task for task in builds.get_tasks(ConfirmTask).values() if isinstance(task, ConfirmTask))
    for task in sorted(tasks, key=lambda task: task.finding in builds.saved):
        if (
            chosen.setdefault(task.finding, task.occurrence) == task.occurrence
            and task.id not in fleet.leases
        ):
            yield task


def _find_analyses(builds: BuildState, fleet: Fleet, extra_count: int) -> Iterator[Task]:
    """Limit the analyses of one split, since the first usually makes the rest cheap duplicates.

    The limit rises while a split gives only duplicates, and falls back to 1 at a new cause. Before the
    first result, most of `extra_count` would only find the same cause.
    """
    tasks = [task for task in builds.get_tasks(AnalyzeTask).values() if isinstance(task, AnalyzeTask)]
    running = Counter(task.split for task in tasks if task.id in fleet.leases)
    max_duplicate_count = max(1, fleet.executor_count // 4)
    for task in tasks:
        if (duplicate_count := builds.consecutive_duplicate_counts.get(task.split)) is None:
            limit = min(1 + extra_count, tuning.MAX_FIRST_ANALYSES)
        else:
            limit = 1 + min(duplicate_count, max_duplicate_count) + extra_count
        if task.id not in fleet.leases and running[task.split] < limit:
            running[task.split] += 1
            yield task
