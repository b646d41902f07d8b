"""When a check ends, and with which verdict. Only a check that lacks no evidence passes.

Another coordinator can add a task at any time, so `passed` takes two records. The first closes the check, and
the second follows a read that began after the first was saved. A worker gets a task only if a read that began
after the task was saved shows the check open. So the writer of `passed` knows every task that has ever run.
"""

from collections import Counter
from collections.abc import Container, Iterator

from msgspec import structs

from forkhunt.cluster.api import Reason
from forkhunt.cluster.check_api import CheckItem, CheckStatus, ItemStatus
from forkhunt.cluster.check_records import CheckAdvanced, CheckFinished, StoredItem
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.checks import CheckState, CheckTable
from forkhunt.cluster.next_steps import add_check_step
from forkhunt.cluster.tasks import get_kind
from forkhunt.model.campaign import GateOptions


def list_confirmation_ids(check: CheckState, stored: StoredItem) -> list[str]:
    """Return the ids of the tasks that divide the replays of `stored`."""
    return [f"{check.id}-confirm-{index}-{stored.item.id}" for index in range(stored.confirmation_count)]


def get_item_status(check: CheckState, stored: StoredItem) -> ItemStatus:
    """Return the status of `stored`. A divergence is `new` only once it has passed all its replays."""
    status = check.statuses.get(stored.item.id, "pending")
    is_confirmed = check.completed_ids.issuperset(list_confirmation_ids(check, stored)) and all(
        problem.item != stored.item.id for problem in check.problems
    )
    return status if status != "new" or is_confirmed else "pending"


def list_new_items(check: CheckState) -> list[StoredItem]:
    """Return the causes for which `check` fails."""
    return [stored for _, stored in sorted(check.items.items()) if get_item_status(check, stored) == "new"]


def needs_search(check: CheckState) -> bool:
    """Test whether `check` has budget left, and no task whose failures would recur in further ones."""
    has_quarantine = any(map(check.is_quarantined, check.failures))
    return check.budget_seconds < check.start.spec.budget_s and not has_quarantine


def is_check_over(check: CheckState) -> bool:
    """Test whether no remaining work can change the verdict, or is worth its cost."""
    spec = check.start.spec
    has_overrun = (
        check.budget_seconds + check.triage_seconds > tuning.FAILED_CHECK_BUDGET_FACTOR * spec.budget_s
    )
    if (spec.fails_fast or has_overrun) and list_new_items(check):
        return True
    return not needs_search(check) and not check.list_runnable_tasks()


def describe_check(check: CheckState) -> CheckStatus:
    """Return the status of the running `check`."""
    start = check.start
    reason = Reason("open", "the check has not finished; it advances only while it has workers")
    return CheckStatus(
        start.id,
        start.spec,
        start.actor,
        start.started_at,
        reasons=[add_check_step(reason, start.id, start.spec.builds)],
        items=_list_items(check),
        budget_cpu_seconds=round(check.budget_seconds, 3),
        cpu_seconds=round(check.budget_seconds + check.triage_seconds + check.setup_seconds, 3),
        scenario_count=check.statistics.scenario_count + check.replayed_count,
        replayed_count=check.replayed_count,
        task_counts=dict(Counter(map(get_kind, check.list_runnable_tasks()))),
        base_name=start.base.labels.name,
    )


def finish_check(check: CheckState, unix_time: float, cancellation: str | None = None) -> CheckFinished:
    """Return the result of `check`. With a `cancellation`, which says why it ends, it cannot pass."""
    status = structs.replace(describe_check(check), finished_at=unix_time, task_counts={})
    if new_items := list_new_items(check):
        status.verdict = "failed"
        status.reasons = [Reason("finding", f"causes that the base lacks: {len(new_items)}")]
    elif cancellation and (not is_check_over(check) or _has_all_evidence(check)):
        status.reasons = [Reason("cancelled", cancellation)]
    else:
        status.reasons = sorted(_find_missing_evidence(check), key=lambda item: (item.code, item.message))
        status.verdict = "incomplete" if status.reasons else "passed"
    status.reasons = [add_check_step(reason, check.id, status.spec.builds) for reason in status.reasons]
    return CheckFinished(status, check.build_set, tuple(new_items))


def list_closings(checks: CheckTable) -> set[tuple[str, int]]:
    """Return the id and the `closed_count` of each check that is closed."""
    return {(check.id, check.closed_count) for check in checks.running.values() if check.is_closed}


def list_due_records(
    checks: CheckTable, unix_time: float, closings: Container[tuple[str, int]] = ()
) -> dict[str, CheckFinished | CheckAdvanced]:
    """Return, by id, the next record of each check that is over, or that a newer one of its change replaces.

    `closings` is what `list_closings` returned before the last read began.
    """
    records: dict[str, CheckFinished | CheckAdvanced] = {}
    newest_ids: dict[object, str] = {}
    for check in sorted(checks.running.values(), key=CheckState.get_start_order, reverse=True):
        spec = check.start.spec
        key = check.start.actor, spec.change or check.id, check.build_set.protocol, frozenset(spec.builds)
        newest_id = newest_ids.setdefault(key, check.id)
        if check.is_closed:
            if (check.id, check.closed_count) in closings:
                records[check.id] = finish_check(check, unix_time)
        elif is_check_over(check) and _has_all_evidence(check):
            records[check.id] = CheckAdvanced(check.id, closed_count=len(check.completed_ids))
        elif newest_id != check.id or is_check_over(check):
            records[check.id] = finish_check(check, unix_time, f"{newest_id} replaces it")
    return records


def _has_all_evidence(check: CheckState) -> bool:
    return not list_new_items(check) and not any(_find_missing_evidence(check))


def _list_items(check: CheckState) -> list[CheckItem]:
    items = sorted(check.items.items())
    return [structs.replace(stored.item, status=get_item_status(check, stored)) for _, stored in items]


def _find_missing_evidence(check: CheckState) -> Iterator[Reason]:
    yield from check.problems
    quarantined_ids = [key for key in check.tasks if check.is_quarantined(key)]
    for task_id in quarantined_ids[: tuning.MAX_LISTED_CHECK_FAILURES]:
        failure = check.failures[task_id][-1].failure
        summary = f"task {task_id} failed {len(check.failures[task_id])} times"
        # An error in loading the builds describes no bug, and is what the author of a change needs to read.
        code = "build_error" if failure.is_build_error else "quarantined"
        message = f"{summary}: {failure.message}"
        is_public = failure.is_build_error or failure.is_host_error
        yield Reason(code, message, summary=message if is_public else summary)
    if quarantined_ids:
        return
    if check.tasks:
        yield Reason("concurrent", "a second coordinator added a task while the check ended")
    if count := sum(item.status == "pending" for item in _list_items(check)):
        yield Reason("unconfirmed", f"causes whose triage has not ended: {count}")
    if count := sum(status == "undecided" for status in check.statuses.values()):
        yield Reason("undecided", f"causes that are too rare to tell from a similar one of the base: {count}")
    # The minimums of the base are for a whole campaign.
    statistics, gate = check.statistics, GateOptions()
    counts = {"unique scenarios": (statistics.unique_scenario_count, gate.min_unique_scenarios)}
    fault_minimum = min(gate.min_fired_faults, check.start.base.gate.min_fired_faults)
    counts["faults that fired"] = sum(statistics.get_fault_counts().values()), fault_minimum
    for name in check.start.spec.builds:
        minimum = min(gate.min_compared_heights, check.start.base.gate.min_compared_heights)
        description = f"heights at which {name} was compared with another build"
        counts[description] = statistics.compared_counts.get(name, 0), minimum
    for description, (count, minimum) in counts.items():
        if count < minimum:
            yield Reason("minimum", f"{description}: {count}, below the minimum of {minimum}")
    if count := statistics.rejected_scenario_count:
        yield Reason("rejected", f"scenarios that exceeded the simulator's limits: {count}")
