"""Follows a daemon's file operation, at which a rule starts, to another path or height of a later release."""

from collections.abc import Collection, Iterator, Sequence
from fnmatch import fnmatchcase
from itertools import islice
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.event_faults import create_match
from forkhunt.model.events import DaemonEvent
from forkhunt.model.scenario import Match, Rule, Scenario, replace_rule
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

# Each runs with every timing variant. A rule with more is not followed, and so counts as missed.
_MAX_ALTERNATIVE_COUNT: Final = 8
# More operations than that, which the old run's faults prevented, each get one run first.
_MAX_PREVENTED_COUNT: Final = 64

# New triggers by rule index.
MovedTriggers = dict[int, Match]


class TriggerSearch:
    """Finds new triggers for the file triggers that fired in `old_result`, the old run of `old_scenario`."""

    def __init__(self, old_simulator: Simulator, old_scenario: Scenario, old_result: RunResult) -> None:
        self._old_simulator, self._old_scenario, self._old_result = old_simulator, old_scenario, old_result
        self._old_events: dict[tuple[Rule, ...], Sequence[DaemonEvent]] = {}
        # A trigger can need the faults that precede it.
        self._indexes = sorted(
            (index for index in old_result.fired_rules if old_scenario.rules[index].at.path),
            key=lambda index: (old_result.rule_start_times.get(index, 0), index),
        )

    def list_moved_triggers(self, simulator: Simulator, scenario: Scenario) -> list[MovedTriggers]:
        """Return the alternatives for the triggers that do not fire in `scenario`, on the current builds."""
        alternatives = self._list_alternatives(simulator, scenario, includes_prevented=False)
        # The bug can still have moved to an operation that the old run's faults prevented.
        prevented = alternatives and self._list_alternatives(simulator, scenario, includes_prevented=True)
        if len(prevented) <= _MAX_ALTERNATIVE_COUNT:
            return prevented and alternatives + prevented
        failing = (
            item for item in prevented if _has_problem(simulator.run(replace_triggers(scenario, item)))
        )
        return [*alternatives, *islice(failing, _MAX_ALTERNATIVE_COUNT)]

    def _list_alternatives(
        self, simulator: Simulator, scenario: Scenario, *, includes_prevented: bool
    ) -> list[MovedTriggers]:
        alternatives: list[MovedTriggers] = [{}]
        for index in self._indexes:
            extended = []
            for triggers in alternatives:
                result, matches = simulator.run(replace_triggers(scenario, triggers)), []
                if index not in result.fired_rules:
                    # The operations that the rules prevented in the old run are not new.
                    old_events = self._old_result.events
                    complete = (
                        *old_events,
                        *self._run_old_builds(()),
                        *self._run_old_builds(result.fired_rules),
                    )
                    matches = list(_list_matches(scenario, index, complete, result))
                    if matches and includes_prevented:
                        matches = list(_list_matches(scenario, index, old_events, result)) or matches
                extended += [triggers | {index: match} for match in matches] or [triggers]
            if len(extended) > (_MAX_PREVENTED_COUNT if includes_prevented else _MAX_ALTERNATIVE_COUNT):
                return []
            alternatives = extended
        return list(filter(None, alternatives))

    def _run_old_builds(self, kept_indexes: Collection[int]) -> Sequence[DaemonEvent]:
        """Return the events of the old builds with only the file triggers at `kept_indexes`."""
        scenario = self._old_scenario
        rules = tuple(
            rule for index, rule in enumerate(scenario.rules) if index in kept_indexes or not rule.at.path
        )
        if rules not in self._old_events:
            self._old_events[rules] = self._old_simulator.run(structs.replace(scenario, rules=rules)).events
        return self._old_events[rules]


def _has_problem(result: RunResult) -> bool:
    symptoms = result.failures, result.violations, result.divergences, result.contradictions
    return result.ending != "finished" or any(symptoms)


def replace_triggers(scenario: Scenario, triggers: MovedTriggers) -> Scenario:
    """Return `scenario` whose rules start at `triggers`."""
    for index, at in triggers.items():
        scenario = replace_rule(scenario, index, structs.replace(scenario.rules[index], at=at))
    return scenario


def _list_matches(
    scenario: Scenario, index: int, all_old_events: Sequence[DaemonEvent], result: RunResult
) -> Iterator[Match]:
    """Yield the operation of the rule `index` at its nearest height, and the new ones at its old height."""
    rule = scenario.rules[index]
    at, nodes = rule.at, rule.at.senders or getattr(rule, "nodes", None) or range(len(scenario.clients))
    old_events, events = (
        [item for item in items if item.is_file_operation and item.node in nodes]
        for items in (all_old_events, result.events)
    )

    def is_selected(event: DaemonEvent, match: Match) -> bool:
        return event.name == match.type and fnmatchcase(event.detail, match.path or "")

    height = at.height or next((item.height for item in old_events if is_selected(item, at)), 0)
    own = sorted(
        (item for item in events if is_selected(item, at)), key=lambda item: abs(item.height - height)
    )
    # Without the rule's own operation, a new one must stand in for an operation that is gone.
    retained = set() if own else {(item.height, item.name, item.detail) for item in events}
    trigger_heights = {
        item.height
        for item in old_events
        if fnmatchcase(item.detail, at.path or "")
        and (item.height == height or (item.height, item.name, item.detail) not in retained)
    }
    matches: list[Match] = []
    for event in (*own[:1], *(item for item in events if item.height == height)):
        match = create_match(events, event)
        old_heights, heights = (
            {item.height for item in items if item.height <= height and is_selected(item, match)}
            for items in (old_events, events)
        )
        # An operation that is also new where it replaces no use of the trigger's path is unrelated.
        is_new = height in heights - old_heights and heights - old_heights <= trigger_heights
        if (is_new or event in own[:1]) and not any(is_selected(event, other) for other in matches):
            count = sum(
                (item.node, item.height) == (event.node, event.height)
                for item in events
                if is_selected(item, match)
            )
            matches.append(structs.replace(match, senders=at.senders, skip=min(at.skip, count - 1)))
    yield from [match for match in matches if match.type == at.type] or matches
