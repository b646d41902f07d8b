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
    """Yield the operation of the rule `index` at its nearest height, for its own path and each new one."""
    rule = scenario.rules[index]
    at, nodes = rule.at, rule.at.senders or getattr(rule, "nodes", None) or range(len(scenario.clients))

    def select_events(run: RunResult) -> list[DaemonEvent]:
        return [
            item
            for item in run.events
            if item.is_file_operation and item.name == at.type and item.node in nodes
        ]

    old_paths = {event.detail for event in select_events(old_result)}
    globs: list[str] = []
    events = select_events(result)
    for event in sorted(events, key=lambda item: abs(item.height - (at.height or 0))):
        is_candidate = event.detail not in old_paths or fnmatchcase(event.detail, at.path or "")
        if is_candidate and not any(fnmatchcase(event.detail, glob) for glob in globs):
            match = create_match(events, event)
            globs.append(match.path or "")
            count = sum(
                (item.node, item.height, item.detail) == (event.node, event.height, event.detail)
                for item in events
            )
            yield structs.replace(match, senders=at.senders, skip=min(at.skip, count - 1))
