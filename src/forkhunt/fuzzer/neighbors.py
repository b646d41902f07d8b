"""Generates variants of the scenarios of earlier findings and reports (docs/fixing.md).

A release can move a bug to other times, heights, block ids or file operations, so the variants do too.
"""

from collections.abc import Callable, Iterator, Sequence
from random import Random
from typing import Any, Final

import msgspec
from msgspec import Struct, structs

from forkhunt.fuzzer.event_faults import choose_event, create_match
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.header import generate_seed
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.dictionary import draw_constant
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    EPOCH_MS,
    MAX_HEIGHTS,
    MAX_RULES,
    Crash,
    Drop,
    Match,
    Rule,
    Scenario,
    Skew,
    Submit,
    add_rules,
    remove_rules,
    replace_rule,
)
from forkhunt.model.upgrades import list_intended_upgrades, remove_added_upgrades
from forkhunt.model.work import SearchOptions
from forkhunt.simulator.simulator import Simulator

# The limit of `Milliseconds`.
_MAX_TIME_MS: Final = 86_400_000
_MAX_SCALE_EXPONENT: Final = 4
_MAX_SKEW_EXPONENT: Final = 17
_SKEW_PROBABILITY: Final = 0.75
_MAX_SHIFT_SKEW_MS: Final = 1000
_MAX_SHIFT_DELAY_MS: Final = 7
_MAX_ADDED_HEIGHT_COUNT: Final = 3
_CRASH_MOVE_WEIGHT: Final = 3


def _skew_clocks(scenario: Scenario, offset_ms: int) -> Scenario:
    """Other timestamps give other block ids, which another seed alone need not."""
    skew = Skew(nodes=tuple(range(len(scenario.clients) + len(scenario.twins))), offset_ms=offset_ms)
    return add_rules(scenario, [skew]) if len(scenario.rules) < MAX_RULES else scenario


def _scale_time(time_ms: int, scale: float, limit_ms: int = _MAX_TIME_MS) -> int:
    """Return `time_ms` times `scale`, within `limit_ms` of 0. Only 0 gives 0, which can disable a rule."""
    magnitude_ms = min(max(1, round(abs(time_ms) * scale)), limit_ms)
    return magnitude_ms * ((time_ms > 0) - (time_ms < 0))


def _scale_rule(rule: Rule, scale: float) -> Rule:
    limit_ms = EPOCH_MS if isinstance(rule, Skew) else _MAX_TIME_MS
    names = (name for name in rule.__struct_fields__ if name.endswith("_ms"))
    times_ms = {name: _scale_time(getattr(rule, name), scale, limit_ms) for name in names}
    at = structs.replace(rule.at, time_ms=_scale_time(rule.at.time_ms, scale))
    return structs.replace(rule, at=at, **times_ms)


def _extend_rule(rule: Rule, delay_ms: int) -> Rule:
    names = (name for name in ("duration_ms", "down_ms") if getattr(rule, name, 0))
    return structs.replace(
        rule, **{name: min(getattr(rule, name) + delay_ms, _MAX_TIME_MS) for name in names}
    )


def _shift_trigger(rule: Rule, field: str, offset: int) -> Rule:
    """Add `offset` to `field` of the trigger of `rule`. A transaction at the start gets a height."""
    value = getattr(rule.at, field)
    if field == "height" and rule.at == Match() and isinstance(rule, Submit):
        value = 0
    return (
        rule
        if value is None
        else structs.replace(rule, at=structs.replace(rule.at, **{field: value + offset}))
    )


def _find_numbers(protocol: Protocol, document: Any) -> Iterator[tuple[Any, Any, int]]:
    """Yield the container, key and value of each number in a JSON `document`, also of one such as "2^63"."""
    items = (
        document.items()
        if isinstance(document, dict)
        else enumerate(document)
        if isinstance(document, list)
        else ()
    )
    for key, value in items:
        number = protocol.parse_number(value) if isinstance(value, str) else value
        yield from [(document, key, number)] if type(number) is int else _find_numbers(protocol, value)


def shift_timing(random: Random, scenario: Scenario) -> Scenario:
    """Return `scenario` with another seed, another wall clock, and faults that last slightly longer.

    An unrelated edit of a client has the same effects. The rules keep their indexes.
    """
    delay_ms = random.randint(1, _MAX_SHIFT_DELAY_MS)
    rules = tuple(_extend_rule(rule, delay_ms) for rule in scenario.rules)
    shifted = structs.replace(scenario, seed=generate_seed(random), rules=rules)
    return _skew_clocks(shifted, random.randint(1, _MAX_SHIFT_SKEW_MS))


class NeighborGenerator:
    """Draws variants of `parents`, which have the client names of `simulator`."""

    def __init__(self, random: Random, simulator: Simulator, parents: Sequence[Scenario]) -> None:
        self._random, self._simulator, self._parents = random, simulator, parents
        # Variants of the smallest parents are the cheapest, and have the least to break.
        self._weights = [1 / (len(parent.clients) ** 2 * parent.heights) for parent in parents]

    def generate_variant(self) -> Scenario:
        """Return the next variant. For a daemon, this can run its parent."""
        random = self._random
        [parent] = random.choices(self._parents, self._weights)
        mutations: list[Callable[[Scenario], Scenario]] = [self._mutate_scenario, lambda scenario: scenario]
        if parent.rules:
            mutations += [self._scale_times] * 2
        # Without rules, this only adds heights or a round.
        mutations.append(self._postpone_rules)
        if any(isinstance(rule, Submit) and isinstance(rule.transaction, Struct) for rule in parent.rules):
            mutations += [self._move_number] * 2
        if self._simulator.protocol.has_connections and any(isinstance(rule, Crash) for rule in parent.rules):
            mutations += [self._move_crashes] * _CRASH_MOVE_WEIGHT
        variant = remove_added_upgrades(random.choice(mutations)(parent), parent)
        if random.random() < _SKEW_PROBABILITY:
            variant = _skew_clocks(variant, int(2 ** random.uniform(0, _MAX_SKEW_EXPONENT)))
        return self._simulator.protocol.adapt_scenario(
            random, structs.replace(variant, seed=generate_seed(random))
        )

    def _mutate_scenario(self, scenario: Scenario) -> Scenario:
        simulator = self._simulator
        options = SearchOptions(upgrades=tuple(sorted(list_intended_upgrades(scenario))))
        generator = Generator(self._random, simulator.protocol, simulator.client_names, options)
        return Mutator(generator).mutate(scenario)

    def _scale_times(self, scenario: Scenario) -> Scenario:
        """One factor for all rules keeps their order."""
        scale = 2 ** self._random.uniform(-_MAX_SCALE_EXPONENT, _MAX_SCALE_EXPONENT)
        return structs.replace(scenario, rules=tuple(_scale_rule(rule, scale) for rule in scenario.rules))

    def _move_number(self, scenario: Scenario) -> Scenario:
        """Halve to double one number of a transaction. A partial fix can only move a limit."""
        random = self._random
        submits = [(index, rule) for index, rule in enumerate(scenario.rules) if isinstance(rule, Submit)]
        index, rule = random.choice(submits)
        document = msgspec.json.decode(msgspec.json.encode(rule.transaction))
        if not (numbers := list(_find_numbers(self._simulator.protocol, document))):
            return scenario
        container, key, number = random.choice(numbers)
        low, high = sorted((number // 2, 2 * number + 1))
        constant = draw_constant(random, low, high) if random.getrandbits(1) else None
        container[key] = type(container[key])(random.randint(low, high) if constant is None else constant)
        try:
            transaction = msgspec.convert(document, type(rule.transaction))
        except msgspec.ValidationError:
            return scenario
        return replace_rule(scenario, index, structs.replace(rule, transaction=transaction))

    def _postpone_rules(self, scenario: Scenario) -> Scenario:
        """Move all rules to later heights, or to the next round. A partial fix can cover only the first."""
        random, protocol = self._random, self._simulator.protocol
        heights = sorted({rule.at.height for rule in scenario.rules if rule.at.height is not None})
        if protocol.round_steps and not protocol.has_connections and random.getrandbits(1):
            # Without its first step, round 0 fails.
            drops = [Drop(at=Match(height, 0, protocol.round_steps[0])) for height in heights or [1]]
            rules = [*(_shift_trigger(rule, "round", 1) for rule in scenario.rules), *drops]
            return protocol.shift_rounds(structs.replace(scenario, rules=tuple(rules[:MAX_RULES])), 1)
        offset = min(random.randint(1, _MAX_ADDED_HEIGHT_COUNT), MAX_HEIGHTS - scenario.heights)
        rules = [_shift_trigger(rule, "height", offset) for rule in scenario.rules]
        shifted = structs.replace(scenario, heights=scenario.heights + offset, rules=tuple(rules))
        return protocol.shift_payloads(shifted, offset)

    def _move_crashes(self, parent: Scenario) -> Scenario:
        """Move one crash, and each that does not fire, to an event of the run without that crash."""
        random, run = self._random, self._simulator.run
        heights = min(parent.heights + random.randint(0, _MAX_ADDED_HEIGHT_COUNT), MAX_HEIGHTS)
        scenario = structs.replace(parent, heights=heights)
        crashes = {index: rule for index, rule in enumerate(scenario.rules) if isinstance(rule, Crash)}
        chosen_index = random.choice(list(crashes))
        for index, rule in crashes.items():
            if index != chosen_index and index in run(scenario).fired_rules:
                continue
            all_events = run(remove_rules(scenario, [index])).events
            if events := [event for event in all_events if event.node in rule.nodes]:
                at = create_match(all_events, choose_event(random, events))
                scenario = replace_rule(scenario, index, structs.replace(rule, at=at))
        return scenario
