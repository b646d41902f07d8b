"""Tells the work of catching up with a clock from an endless loop (journal/bugs/endless-loops.md)."""

from math import isqrt
from typing import Final
from weakref import WeakKeyDictionary

from msgspec import structs

from forkhunt.model.limits import MAX_TESTED_SKEW_MS
from forkhunt.model.scenario import Scenario, Skew
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.interface import CatchUpError, ClockSkewError
from forkhunt.runtimes.step_cache import bypass_step_cache
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator

# By the builds of the skewed nodes: a skew with which they caught up, while twice as much was too much work.
_known_limits_ms: Final = WeakKeyDictionary[Simulator, dict[frozenset[str], int]]()


class _ProbeEndedError(Exception):
    """Ends a run before its publication. Triage would vary it, and so exceed the limit that it is near."""


def _list_forward_skews(scenario: Scenario) -> list[Skew]:
    return [rule for rule in scenario.rules if isinstance(rule, Skew) and rule.offset_ms > 0]


def limit_skews(scenario: Scenario, total_ms: int) -> Scenario:
    """Return `scenario` with skews that move no clock more than `total_ms` ahead."""
    limit_ms = total_ms // len(_list_forward_skews(scenario))
    rules = (
        structs.replace(rule, offset_ms=min(rule.offset_ms, limit_ms)) if isinstance(rule, Skew) else rule
        for rule in scenario.rules
    )
    return structs.replace(scenario, rules=tuple(rules))


def _can_catch_up(simulator: Simulator, scenario: Scenario, total_ms: int) -> bool:
    def end_probe(_run: Run, result: RunResult) -> RunResult:
        # Only a run with the usual limits replays.
        if (result.divergences or result.failures) and CPU_LIMIT.step_factor == 1:
            return result
        raise _ProbeEndedError

    try:
        simulator.run(limit_skews(scenario, total_ms), observers=[end_probe])
    except CatchUpError:
        return False
    except _ProbeEndedError:
        pass
    return True


def verify_catch_up(simulator: Simulator, scenario: Scenario) -> None:
    """Raise ClockSkewError unless the work of a step in `scenario` grows in proportion to its skews.

    `scenario` exceeds the limit of a step, and does not with `MAX_TESTED_SKEW_MS`. Between those, this finds
    a skew that is within the limit, and one up to twice as large that is not. That must fit a raised limit.
    """
    skews, instances = _list_forward_skews(scenario), (*range(len(scenario.clients)), *scenario.twins)
    names = frozenset(scenario.clients[instances[node]] for rule in skews for node in rule.nodes)
    known_limits_ms = _known_limits_ms.setdefault(simulator.origin, {})
    low_ms, high_ms = MAX_TESTED_SKEW_MS, len(skews) * max(rule.offset_ms for rule in skews)
    if names in known_limits_ms and known_limits_ms[names] < high_ms:
        if known_limits_ms[names] == low_ms or _can_catch_up(simulator, scenario, known_limits_ms[names]):
            return
        high_ms = known_limits_ms[names]
    while high_ms > 2 * low_ms:
        middle_ms = isqrt(low_ms * high_ms)
        if _can_catch_up(simulator, scenario, middle_ms):
            low_ms = middle_ms
        else:
            high_ms = middle_ms
    with bypass_step_cache(), CPU_LIMIT.raise_step_limits():
        is_proportional = _can_catch_up(simulator, scenario, high_ms)
    if not is_proportional:
        error = ClockSkewError(
            f"{' or '.join(sorted(names))}: each step is within its limit with a skew of {low_ms} ms, but "
            f"one exceeds several times that limit with {high_ms} ms, so it is not the work of catching up; "
            "if it is no endless loop, raise daemon.limits.step_seconds"
        )
        error.scenario = limit_skews(scenario, high_ms)
        raise error
    known_limits_ms[names] = low_ms
