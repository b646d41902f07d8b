"""Follows a daemon's file operation, at which a rule starts, to another path or height of a later release."""

from collections.abc import Iterator
from fnmatch import fnmatchcase
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.event_faults import create_match
from forkhunt.model.events import DaemonEvent
from forkhunt.model.scenario import Match, Scenario, replace_rule
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

# Each runs with every timing variant. A rule with more is not followed, and so counts as missed.
_MAX_ALTERNATIVE_COUNT: Final = 8

# New triggers by rule index.
MovedTriggers = dict[int, Match]


def list_moved_triggers(
    simulator: Simulator, scenario: Scenario, old_result: RunResult
) -> list[MovedTriggers]:
    """Return the alternatives for the file triggers that fired in `old_result`, but not in `scenario`."""
    alternatives: list[MovedTriggers] = [{}]
    for index in sorted(index for index in old_result.fired_rules if scenario.rules[index].at.path):
        extended = []
        for triggers in alternatives:
            result = simulator.run(replace_triggers(scenario, triggers))
            matches = (
                () if index in result.fired_rules else _list_matches(scenario, index, old_result, result)
            )
            extended += [triggers | {index: match} for match in matches] or [triggers]
        if len(extended) > _MAX_ALTERNATIVE_COUNT:
            return []
        alternatives = extended
    return list(filter(None, alternatives))


def replace_triggers(scenario: Scenario, triggers: MovedTriggers) -> Scenario:
    """Return `scenario` whose rules start at `triggers`."""
    for index, at in triggers.items():
        scenario = replace_rule(scenario, index, structs.replace(scenario.rules[index], at=at))
    return scenario


def _list_matches(
    scenario: Scenario, index: int, old_result: RunResult, result: RunResult
) -> Iterator[Match]:
    """Yield the operation of the rule `index` at its nearest height, and the new ones at its old height."""
    rule = scenario.rules[index]
    at, nodes = rule.at, rule.at.senders or getattr(rule, "nodes", None) or range(len(scenario.clients))
    old_events, events = (
        [item for item in run.events if item.is_file_operation and item.node in nodes]
        for run in (old_result, result)
    )

    def is_selected(event: DaemonEvent, match: Match) -> bool:
        return event.name == match.type and fnmatchcase(event.detail, match.path or "")

    height = at.height or next((item.height for item in old_events if is_selected(item, at)), 0)
    own = sorted(
        (item for item in events if is_selected(item, at)), key=lambda item: abs(item.height - height)
    )
    trigger_heights = {item.height for item in old_events if fnmatchcase(item.detail, at.path or "")}
    matches: list[Match] = []
    for event in (*own[:1], *(item for item in events if item.height == height)):
        match = create_match(events, event)
        old_heights, heights = (
            {item.height for item in items if item.height <= height and is_selected(item, match)}
            for items in (old_events, events)
        )
        # An operation that is also new where the old run did not use the trigger's path is unrelated.
        is_new = height in heights - old_heights and heights - old_heights <= trigger_heights
        if (is_new or event in own[:1]) and not any(is_selected(event, other) for other in matches):
            count = sum(
                (item.node, item.height) == (event.node, event.height)
                for item in events
                if is_selected(item, match)
            )
            matches.append(structs.replace(match, senders=at.senders, skip=min(at.skip, count - 1)))
    yield from [match for match in matches if match.type == at.type] or matches
