"""The state of checks, and its reducer. Of a finished check, only the position of its result remains."""

import bisect
from typing import Final

from msgspec import Struct, msgpack, structs

from forkhunt.cluster.api import BuildSet, Reason
from forkhunt.cluster.check_api import CheckSpec, ItemStatus
from forkhunt.cluster.check_records import (
    CheckAdvanced,
    CheckFinished,
    CheckRecord,
    CheckStarted,
    CheckTaskFailed,
    StoredItem,
)
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import AnalyzeTask, ExploreTask, FeedSnapshot, RerunTask, Task, add_statistics
from forkhunt.model.work import Statistics

# Of concurrent results of one check, or of one item, the last in this order counts.
_VERDICT_ORDER: Final = ("incomplete", "passed", "failed")
_STATUS_ORDER: Final = ("pending", "new", "undecided", "base")


def replace_builds(base: BuildSet, spec: CheckSpec) -> BuildSet:
    """Return the builds that the check `spec` tests."""
    return structs.replace(base, builds=base.builds | spec.builds)


class CheckState(Struct):
    """A running check. `tasks` are the unfinished ones, also those that have failed too often."""

    start: CheckStarted
    build_set: BuildSet
    tasks: dict[str, Task] = {}
    completed_ids: set[str] = set()
    failures: dict[str, list[CheckTaskFailed]] = {}
    items: dict[str, StoredItem] = {}
    statuses: dict[str, ItemStatus] = {}
    # By stream: the encoded items of the feed of known causes, which has the id of the check.
    known: dict[int, list[bytes]] = {}
    problems: list[Reason] = []
    # Of the units.
    statistics: Statistics = Statistics()
    next_part: int = 0
    completed_event_budget: int = 0
    replay_end: int = 0
    replayed_count: int = 0
    analyzed_count: int = 0
    # Only `setup_seconds` has compilation.
    search_seconds: float = 0.0
    replay_seconds: float = 0.0
    triage_seconds: float = 0.0
    setup_seconds: float = 0.0
    closed_count: int = 0

    @property
    def id(self) -> str:
        return self.start.id

    @property
    def budget_seconds(self) -> float:
        """The used part of the budget."""
        return self.search_seconds + self.replay_seconds

    @property
    def is_closed(self) -> bool:
        """Whether a coordinator is about to pass it. The result of a concurrent task opens it again."""
        return 0 < self.closed_count == len(self.completed_ids)

    def get_start_order(self) -> tuple[int, float, str]:
        """Return a key that sorts checks oldest first."""
        return self.start.sequence_number, self.start.started_at, self.id

    def get_known_snapshot(self) -> FeedSnapshot:
        """Return the current version of the known causes."""
        return FeedSnapshot(self.id, {stream: len(items) for stream, items in self.known.items()})

    def has_task(self, task_id: str) -> bool:
        """Test whether the task `task_id` was ever added."""
        return task_id in self.tasks or task_id in self.completed_ids

    def is_quarantined(self, task_id: str) -> bool:
        """Test whether the task `task_id` has failed too often to run again."""
        return len(self.failures.get(task_id, ())) >= tuning.MAX_ATTEMPTS

    def list_runnable_tasks(self) -> list[Task]:
        """Return the unfinished tasks that are not quarantined, oldest first."""
        return [task for task in self.tasks.values() if not self.is_quarantined(task.id)]


class CheckResult(Struct, array_like=True, frozen=True, gc=False):
    """Where the `CheckFinished` is stored. `rank` is the index of its verdict in `_VERDICT_ORDER`."""

    rank: int
    stream: int
    index: int
    finished_at: float = 0.0


class FailedScenario(Struct, frozen=True):
    """The minimized scenario of a new cause, which later releases and checks replay."""

    finished_at: float
    form: Position
    is_report: bool
    build_set: BuildSet
    actor: str
    spec: CheckSpec


class CheckTable(Struct):
    """`running` and `results` are by the id of a check."""

    running: dict[str, CheckState] = {}
    results: dict[str, CheckResult] = {}
    # By `StoredItem.scenario_id`.
    failed_scenarios: dict[str, FailedScenario] = {}
    # The builds that the bundles of failed checks need.
    failed_digests: set[str] = set()
    # By the id of a build set: the `campaign_count` of the last check with that base.
    base_uses: dict[str, int] = {}

    def list_required_digests(self) -> set[str]:
        """Return the builds that a task or a bundle of a check can still need."""
        build_sets = (
            item for check in self.running.values() for item in (check.build_set, check.start.base.build_set)
        )
        return self.failed_digests.union(
            build.digest for item in build_sets for build in item.builds.values()
        )


def apply_check_record(checks: CheckTable, position: Position, record: CheckRecord) -> None:
    """Update `checks` with the record at `position`. Those that follow a check's result have no effect."""
    if isinstance(record, CheckStarted):
        _start_check(checks, record)
    elif isinstance(record, CheckFinished):
        _finish_check(checks, position, record)
    elif (check := checks.running.get(record.check)) is None:
        return
    elif isinstance(record, CheckAdvanced):
        _advance_check(check, position[0], record)
    elif record.task in check.tasks:
        failures = check.failures.setdefault(record.task, [])
        if all(failure.attempt != record.attempt for failure in failures):
            bisect.insort(failures, record, key=lambda failure: failure.attempt)


def _start_check(checks: CheckTable, record: CheckStarted) -> None:
    base = record.base_build_set
    checks.base_uses[base] = max(record.campaign_count, checks.base_uses.get(base, 0))
    if record.id not in checks.results:
        build_set = replace_builds(record.base.build_set, record.spec)
        check = checks.running.setdefault(record.id, CheckState(record, build_set))
        # A hedged request can save two copies. The later one must not cancel a newer check.
        check.start = min(check.start, record, key=lambda item: (item.sequence_number, item.started_at))


def _finish_check(checks: CheckTable, position: Position, record: CheckFinished) -> None:
    status = record.status
    checks.running.pop(status.id, None)
    result = CheckResult(_VERDICT_ORDER.index(status.verdict), *position, status.finished_at or 0.0)
    checks.results[status.id] = max(result, checks.results.get(status.id, result), key=structs.astuple)
    for stored in record.items:
        checks.failed_digests.update(build.digest for build in record.build_set.builds.values())
        is_report = stored.item.kind != "divergence"
        new = FailedScenario(
            status.finished_at or 0.0, stored.form, is_report, record.build_set, status.actor, status.spec
        )
        checks.failed_scenarios[stored.scenario_id] = max(
            new,
            checks.failed_scenarios.get(stored.scenario_id, new),
            key=lambda item: (item.finished_at, item.form),
        )


def _advance_check(check: CheckState, stream: int, record: CheckAdvanced) -> None:
    for task in record.tasks:
        if task.id not in check.completed_ids:
            # Concurrent copies have different payloads, and all coordinators must agree on one.
            check.tasks[task.id] = min(task, check.tasks.get(task.id, task), key=msgpack.encode)
        if isinstance(task, ExploreTask):
            check.next_part = max(check.next_part, task.first_part + task.part_count)
    check.items.update((stored.item.id, stored) for stored in record.items)
    for item_id, status in record.statuses.items():
        check.statuses[item_id] = max(status, check.statuses.get(item_id, status), key=_STATUS_ORDER.index)
    if record.known:
        check.known.setdefault(stream, []).extend(map(msgpack.encode, record.known))
    check.problems += (problem for problem in record.problems if problem not in check.problems)
    check.replay_end = max(check.replay_end, record.replay_end)
    check.closed_count = max(check.closed_count, record.closed_count)
    if completed := check.tasks.pop(record.completed or "", None):
        _complete_task(check, completed, record)


def _complete_task(check: CheckState, task: Task, record: CheckAdvanced) -> None:
    check.completed_ids.add(task.id)
    check.failures.pop(task.id, None)
    check.setup_seconds += record.setup_seconds
    seconds = max(0.0, record.cpu_seconds - record.setup_seconds)
    if isinstance(task, ExploreTask):
        check.search_seconds += seconds
        check.completed_event_budget += task.event_budget * task.part_count
        check.statistics = add_statistics([check.statistics, record.statistics])
    elif isinstance(task, RerunTask):
        check.replay_seconds += seconds
        check.replayed_count += max(0, len(task.batches) - record.statistics.rejected_scenario_count)
    else:
        check.triage_seconds += seconds
        check.analyzed_count += isinstance(task, AnalyzeTask)
