"""The conditions of a scenario that never end, and so can stall correct clients for good."""

from collections.abc import Container
from itertools import accumulate, chain
from typing import Final

from msgspec import structs

from forkhunt.model.scenario import EPOCH_MS, Crash, Match, Scenario, Skew, add_rules, remove_rules

# A slower network can stall correct builds without any rule.
MAX_FAULT_FREE_LATENCY_MS: Final = 200
# Half of the time that a stalled cluster gets to recover.
_SHORT_SKEW_MS: Final = 30_000


def _list_clock_steps(scenario: Scenario) -> list[list[int]]:
    """Return, by node, the offsets by which rules move its wall clock."""
    skews = [rule for rule in scenario.rules if isinstance(rule, Skew)]
    return [[rule.offset_ms for rule in skews if node in rule.nodes] for node in range(len(scenario.clients))]


def has_wrong_clocks(scenario: Scenario) -> bool:
    """Test whether some node's wall clock ends behind a time that any clock has had."""
    steps = _list_clock_steps(scenario)
    latest_ms = max(chain.from_iterable(accumulate(offsets, initial=0) for offsets in steps))
    return any(sum(offsets) < latest_ms for offsets in steps)


def _scale_skews(scenario: Scenario, limit_ms: int) -> Scenario:
    """Return `scenario` with skews in the same proportion that add up to about `limit_ms` at most."""
    total_ms = max(limit_ms, sum(abs(rule.offset_ms) for rule in scenario.rules if isinstance(rule, Skew)))
    rules = (
        structs.replace(rule, offset_ms=rule.offset_ms * limit_ms // total_ms)
        if isinstance(rule, Skew)
        else rule
        for rule in scenario.rules
    )
    return structs.replace(scenario, rules=tuple(rules))


def _synchronize_clocks(scenario: Scenario, at: Match) -> Scenario:
    """The clocks only move forward, since a correct client may wait until its clock passes a stored time."""
    steps = _list_clock_steps(scenario)
    latest_ms = max(sum(max(0, offset) for offset in offsets) for offsets in steps)
    corrections = (
        Skew(at=at, nodes=(node,), offset_ms=min(latest_ms - sum(offsets), EPOCH_MS))
        for node, offsets in enumerate(steps)
        if sum(offsets) < latest_ms
    )
    return add_rules(scenario, corrections)


def list_synchronized_variants(
    scenario: Scenario, fired_rules: Container[int], time_ms: int
) -> list[Scenario]:
    """Return variants of `scenario` whose clocks agree from `time_ms` on. Only `fired_rules` have an effect.

    A timer that was computed from a wrong clock outlasts it by as much as the skew. So one variant has only
    short skews, and in the other all nodes restart.
    """
    skews = (index for index, rule in enumerate(scenario.rules) if isinstance(rule, Skew))
    scenario, at = (
        remove_rules(scenario, (index for index in skews if index not in fired_rules)),
        Match(time_ms=time_ms),
    )
    variants = [_synchronize_clocks(short := _scale_skews(scenario, _SHORT_SKEW_MS), at)]
    if short != scenario:
        restart = Crash(at=at, nodes=tuple(range(len(scenario.clients))), disk="cache")
        variants.append(add_rules(_synchronize_clocks(scenario, at), [restart]))
    return variants
