"""The conditions of a scenario that never end, and so can stall correct clients for good."""

from collections.abc import Container
from itertools import accumulate, chain
from typing import Final

from forkhunt.model.scenario import EPOCH_MS, Match, Scenario, Skew, add_rules, remove_rules

# A slower network can stall correct builds without any rule.
MAX_FAULT_FREE_LATENCY_MS: Final = 200


def _list_clock_steps(scenario: Scenario) -> list[list[int]]:
    """Return, by node, the offsets by which rules move its wall clock."""
    skews = [rule for rule in scenario.rules if isinstance(rule, Skew)]
    return [[rule.offset_ms for rule in skews if node in rule.nodes] for node in range(len(scenario.clients))]


def has_wrong_clocks(scenario: Scenario) -> bool:
    """Test whether some node's wall clock ends behind a time that any clock has had."""
    steps = _list_clock_steps(scenario)
    latest_ms = max(chain.from_iterable(accumulate(offsets, initial=0) for offsets in steps))
    return any(sum(offsets) < latest_ms for offsets in steps)


def synchronize_clocks(scenario: Scenario, fired_rules: Container[int], time_ms: int) -> Scenario:
    """Return `scenario` in which all clocks agree from `time_ms` on. `fired_rules` are those that fire.

    The clocks only move forward, since a correct client may wait until its clock passes a stored timestamp.
    """
    skews = (index for index, rule in enumerate(scenario.rules) if isinstance(rule, Skew))
    scenario = remove_rules(scenario, (index for index in skews if index not in fired_rules))
    steps = _list_clock_steps(scenario)
    latest_ms = max(sum(max(0, offset) for offset in offsets) for offsets in steps)
    corrections = (
        Skew(at=Match(time_ms=time_ms), nodes=(node,), offset_ms=min(latest_ms - sum(offsets), EPOCH_MS))
        for node, offsets in enumerate(steps)
        if sum(offsets) < latest_ms
    )
    return add_rules(scenario, corrections)
