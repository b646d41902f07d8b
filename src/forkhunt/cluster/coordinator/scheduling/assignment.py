"""Gives tasks and new units to the idle executors of one scheduling pass."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from random import Random

from msgspec import structs

from forkhunt.cluster import records
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate.fixes import list_accepted_keys, list_earlier_changes
from forkhunt.cluster.coordinator.scheduling import planner
from forkhunt.cluster.coordinator.scheduling.clock import CampaignClocks
from forkhunt.cluster.coordinator.scheduling.core_hours import CoreHourBudget
from forkhunt.cluster.coordinator.scheduling.fleet import Fleet, Waiter
from forkhunt.cluster.coordinator.scheduling.shares import Shares
from forkhunt.cluster.coordinator.state.hints import Queue
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.cluster.tasks import (
    Assignment,
    ExploreTask,
    RecheckTask,
    RerunTask,
    Task,
    count_parts,
)


class TaskAssigner:
    """`stream` is that in which the records of new units are saved."""

    def __init__(
        self, state: CoordinatorState, fleet: Fleet, clocks: CampaignClocks, stream: int, generator: Random
    ):
        self._state = state
        self._fleet = fleet
        self._clocks = clocks
        self._stream = stream
        self._generator = generator
        # By id: when this scheduler first saw another's unit without a lease, oldest first.
        self._foreign_units: dict[str, float] = {}
        # Tasks whose turn came on a machine that they avoid. Other builds could keep the rest for ever.
        self._deferred_ids: set[str] = set()

    def clear_deferred_tasks(self) -> None:
        """Forget which tasks have waited for another machine."""
        self._deferred_ids.clear()

    def assign_tasks(
        self, idle: list[Waiter], now: float, *, takes_over: bool
    ) -> tuple[list[records.UnitIssued], bool]:
        """Serve `idle`, which loses its busy waiters. Return the new units, and whether to pass again."""
        state, fleet, waiters = self._state, self._fleet, list(idle)
        shares = Shares(state, fleet)

        def find_urgent_tasks(queue: Queue) -> Iterator[Task]:
            tasks = planner.find_urgent_tasks(state, fleet, shares, queue) if takes_over else ()
            return (task for task in tasks if not self._can_be_running_elsewhere(task, now))

        # Two schedulers could each reserve the last scenarios of a limit.
        campaigns = {
            key: [campaign for campaign in items if takes_over or campaign.spec.scenario_limit is None]
            for key, items in shares.open_campaigns.items()
        }
        units = self._divide_executors(idle, shares, find_urgent_tasks, campaigns)
        if takes_over and idle:
            self._divide_executors(idle, shares, partial(planner.find_spare_tasks, state, fleet, shares), {})
        served_ids = {assignment.task.build_set for waiter in waiters for assignment in waiter.assignments}
        # The first makes way in any case, so that none keeps the others waiting until it is done.
        for index, builds in enumerate(shares.old_builds):
            if index == 0 or (idle and builds.id not in served_ids):
                state.get_activity().backlog.move_to_end(builds.id)
        return units, bool(idle) and shares.has_unvisited_builds

    def _can_be_running_elsewhere(self, task: Task, now: float) -> bool:
        """Coordinators share no leases, and one slow poll sends a worker to the next coordinator."""
        if not isinstance(task, ExploreTask) or task.id == planner.compute_unit_id(
            task.campaign, self._stream, task.first_part
        ):
            return False
        first_seen_at = self._foreign_units.setdefault(task.id, now)
        if len(self._foreign_units) > tuning.MAX_FOREIGN_UNITS:
            del self._foreign_units[next(iter(self._foreign_units))]
        nominal_duration_s = task.event_budget / tuning.EVENTS_PER_CORE_SECOND
        return now - first_seen_at < tuning.OVERDUE_UNIT_FACTOR * nominal_duration_s

    def _divide_executors(
        self,
        idle: list[Waiter],
        shares: Shares,
        find_tasks: Callable[[Queue], Iterator[Task]],
        campaigns: Mapping[str, Sequence[CampaignState]],
    ) -> list[records.UnitIssued]:
        """Let the queues take turns. Each gets its tasks, and then new units of its `campaigns`."""
        queues = {key: find_tasks(key) for key in shares.names}
        units = {Queue(key): self._issue_units(items, idle) for key, items in campaigns.items()}
        # None stands for a new unit.
        heads = {key: head for key, queue in queues.items() if (head := next(queue, None)) or key in units}

        def get_rank(priority_queue: Queue | None, key: Queue) -> tuple[float, ...]:
            head, order = heads[key], planner.TASK_ORDER
            has_waited = head is not None and head.id in self._deferred_ids
            type_index = order.index(type(head)) if head else len(order)
            return not has_waited, key != priority_queue, *shares.get_usage(key), type_index

        issued = []
        while idle and heads:
            key = min(heads, key=partial(get_rank, shares.find_priority_queue(heads)))
            if task := heads[key]:
                suitable = (
                    item for item in idle if planner.can_run_task(self._state, self._fleet, item.poll, task)
                )
                if waiter := next(suitable, None):
                    self._assign_task(task, waiter, idle)
                    shares.add_executors(key, count_parts(task))
                    self._deferred_ids.discard(task.id)
                elif task.avoided_workers or task.id in self._state.builds[task.build_set].failures:
                    self._deferred_ids.add(task.id)
                heads[key] = next(queues[key], None)
            elif key in units and (unit := next(units[key], None)):
                shares.add_executors(key, unit.task.part_count)
                issued.append(unit)
            else:
                del heads[key]
        return issued

    def _assign_task(self, task: Task, waiter: Waiter, idle: list[Waiter]) -> None:
        if isinstance(task, RecheckTask):
            builds = self._state.builds[task.build_set]
            keys = list_accepted_keys(self._state, builds, task.item)
            changes = list_earlier_changes(self._state, builds, task.item)
            task = structs.replace(task, accepted_keys=keys, earlier_changes=changes)
        known = task.known if isinstance(task, ExploreTask) else self._state.get_snapshot(task.build_set)
        assignment = Assignment(task, self._state.builds[task.build_set].build_set, known)
        if isinstance(task, RecheckTask | RerunTask):
            origin_builds = task.origin_builds if isinstance(task, RerunTask) else None
            assignment.origin = origin_builds or self._state.builds[task.origin].build_set
        assignment.limits = planner.choose_result_limits(self._state, self._fleet, task, self._generator)
        self._fleet.grant_assignment(waiter, assignment, idle)

    def _issue_units(
        self, campaigns: Sequence[CampaignState], idle: list[Waiter]
    ) -> Iterator[records.UnitIssued]:
        """Issue and assign one unit of `campaigns` in each iteration, while any of `idle` accepts one."""
        planners = [
            planner.UnitPlanner(
                self._state, self._fleet, campaign, self._stream, self._clocks.get_elapsed_s(campaign.id)
            )
            for campaign in campaigns
            if planner.get_close_reason(campaign, self._clocks.get_elapsed_s(campaign.id)) is None
            and not self._clocks.is_duration_covered(campaign)
        ]
        budgets = {item.campaign.id: CoreHourBudget(self._state, item.campaign) for item in planners}
        hints = self._state.hints
        # Whether there is a unit depends only on a worker's campaign filter.
        exhausted_filters: set[str | None] = set()
        while waiter := next((item for item in idle if item.poll.campaign not in exhausted_filters), None):
            # The campaigns divide the share of their builds equally, and take turns if it is too small.
            planners.sort(key=lambda item: (item.open_unit_count, hints.turns.get(item.campaign.id, 0)))
            funded = (item for item in planners if not budgets[item.campaign.id].is_exhausted)
            task = next(filter(None, (item.create_unit(waiter.poll) for item in funded)), None)
            if task is None:
                exhausted_filters.add(waiter.poll.campaign)
                continue
            budgets[task.campaign].reserve_unit(task)
            feature_count = self._state.count_features(self._state.campaigns[task.campaign])
            elapsed_s, peak_fleet = (
                self._clocks.get_elapsed_s(task.campaign),
                self._clocks.get_peak_fleet(task.campaign),
            )
            self._assign_task(task, waiter, idle)
            hints.queue_campaign(task.campaign)
            yield records.UnitIssued(task, elapsed_s, feature_count, peak_fleet, counts_only_own_work=True)
