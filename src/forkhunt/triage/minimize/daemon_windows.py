"""Cuts a daemon's scenario to a window of its run (journal/decisions/daemon-minimization.md).

The search puts many attempts into one run, and mostly only one of them shows the bug. Removing an earlier one
changes the timing of all later ones, so single removals seldom succeed.
"""

from collections import Counter
from collections.abc import Iterator
from typing import Final

from msgspec import structs

from forkhunt.model.scenario import Crash, Match, Rule, Scenario, Submit
from forkhunt.simulator.result import RunResult

_MAX_FAULT_COUNT: Final = 3
# A moved window starts at this height, at which the nodes are connected.
_START_HEIGHT: Final = 2
# The heights that a moved window gets beyond those that it had.
_SPARE_HEIGHTS: Final = 2
# A moved rule that selects an output starts to wait this long before its old time.
_LEAD_MS: Final = 20


def list_fault_times(scenario: Scenario, result: RunResult) -> list[int]:
    """Return the distinct times at which faults started in `result`, in ascending order."""
    times = result.rule_start_times
    return sorted({times[index] for index in times if not isinstance(scenario.rules[index], Submit)})


def keep_rules_until(scenario: Scenario, result: RunResult, end_ms: int) -> Scenario:
    """Return `scenario` with only the rules that started before `end_ms` in `result`."""
    times = result.rule_start_times
    return structs.replace(
        scenario, rules=tuple(scenario.rules[index] for index in sorted(times) if times[index] < end_ms)
    )


def _move_trigger(rule: Rule, start_ms: int, offset_ms: int, crash_counts: Counter[int]) -> Match:
    """Return the trigger of `rule`, which started at `start_ms`, in a run that lacks `crash_counts`."""
    at = rule.at
    nodes = at.senders or getattr(rule, "nodes", ())
    restarts = max(0, at.restarts - min((crash_counts[node] for node in nodes), default=0))
    if at.height is None:
        return structs.replace(at, time_ms=max(0, at.time_ms - offset_ms), restarts=restarts)
    time_ms = start_ms - offset_ms - _LEAD_MS * bool(at.type or at.event or at.path or at.log)
    return structs.replace(at, height=None, round=None, skip=0, time_ms=max(1, time_ms), restarts=restarts)


def _move_window(scenario: Scenario, result: RunResult, after_ms: int, end_height: int) -> Scenario:
    times = result.rule_start_times
    kept = [index for index in sorted(times) if times[index] > after_ms]
    first_ms = min(times[index] for index in kept)
    ready_times = (event.time_ms for event in result.events if event.height >= _START_HEIGHT)
    offset_ms = max(0, first_ms - min(ready_times, default=first_ms))
    removed = (scenario.rules[index] for index in times if times[index] <= after_ms)
    crash_counts = Counter(node for rule in removed if isinstance(rule, Crash) for node in rule.nodes)
    rules = tuple(
        structs.replace(rule, at=_move_trigger(rule, times[index], offset_ms, crash_counts))
        for index in kept
        for rule in [scenario.rules[index]]
    )
    first_height = max((event.height for event in result.events if event.time_ms <= first_ms), default=1)
    heights = _START_HEIGHT + max(1, end_height - first_height) + _SPARE_HEIGHTS
    return structs.replace(scenario, rules=rules, heights=min(scenario.heights, heights))


def list_moved_windows(scenario: Scenario, result: RunResult, end_height: int) -> Iterator[Scenario]:
    """Yield short runs of only the last one, two or three faults of `result`, each with its requests.

    The windows end at `end_height` of `result`.
    """
    for after_ms in reversed(list_fault_times(scenario, result)[-1 - _MAX_FAULT_COUNT : -1]):
        yield _move_window(scenario, result, after_ms, end_height)
