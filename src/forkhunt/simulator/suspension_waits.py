"""Ends a suspension before a counted loop waits for it (journal/decisions/thread-suspensions.md)."""

from typing import Final

from msgspec import structs

from forkhunt.model.scenario import Match, Rule, Scenario, Suspend
from forkhunt.runtimes.interface import SuspensionWaitError

# The greatest time of a trigger. The rule keeps its index, and counts as unfired.
_UNREACHED: Final = Match(time_ms=86_400_000)


def shorten_suspensions(scenario: Scenario, error: SuspensionWaitError) -> Scenario:
    """Return `scenario` with only the awaited suspensions changed. Raise `error` if it names none."""

    def shorten_rule(rule: Rule) -> Rule:
        if not isinstance(rule, Suspend):
            return rule
        elapsed_ms = error.elapsed_ms.get(structs.replace(rule, at=Match(), nodes=()))
        if elapsed_ms is None:
            return rule
        # A repeated suspension can be awaited earlier each time. Halving bounds the number of attempts.
        duration_ms = min(elapsed_ms - 1, rule.duration_ms // 2)
        if duration_ms <= 0:
            return structs.replace(rule, at=_UNREACHED)
        return structs.replace(rule, duration_ms=duration_ms)

    if (rules := tuple(map(shorten_rule, scenario.rules))) == scenario.rules:
        raise error
    return structs.replace(scenario, rules=rules)
