"""Triggers: the scenario features that a cause needs, and their removal.

A trigger is a tuple of strings. Each is either one header feature, or the features that one rule
must have together, so that removing the rules that match is a narrow experiment.
"""

from collections.abc import Sequence
from functools import lru_cache
from typing import Final

from msgspec import structs

from forkhunt.model.protocol import PayloadFeatures, Protocol
from forkhunt.model.scenario import Crash, Scenario, Submit

_HEADER_PREFIX: Final = "genesis: "
_SEPARATOR: Final = " & "
_CRASH: Final = frozenset({"crash"})
_TRANSACTION: Final = frozenset({"transaction"})
# A smaller cluster is no feature: minimization often stops above the smallest size that a bug needs.
_LARGE_NODE_COUNT: Final = 32


def describe_scenario(protocol: Protocol, scenario: Scenario) -> PayloadFeatures:
    """Return the features of `scenario`. Network faults have none: they are interchangeable."""
    header, payload_features, defaults = protocol.describe_payloads(scenario)
    by_rule = dict(payload_features)
    for index, rule in enumerate(scenario.rules):
        if isinstance(rule, Crash):
            by_rule[index] = _CRASH
        elif isinstance(rule, Submit):
            by_rule[index] = by_rule.get(index, _TRANSACTION) | _TRANSACTION
    sizes = {f"more than {_LARGE_NODE_COUNT} nodes"} if len(scenario.clients) > _LARGE_NODE_COUNT else set()
    return PayloadFeatures(header | sizes, by_rule, defaults)


def create_trigger(features: PayloadFeatures) -> tuple[str, ...]:
    """Return the trigger of a minimized scenario, all of whose features are needed."""
    rule_sets = {found - features.defaults for found in features.by_rule.values()} - {frozenset[str]()}
    if rule_sets == {_TRANSACTION} and not features.header:
        rule_sets = {found for found in features.by_rule.values() if found}
    # A rule that matches the larger set also matches its subsets.
    parts = {
        _SEPARATOR.join(sorted(found)) for found in rule_sets if not any(found < other for other in rule_sets)
    }
    return tuple(sorted(parts | {_HEADER_PREFIX + feature for feature in features.header}))


@lru_cache(maxsize=1024)
def _parse_trigger(trigger: tuple[str, ...]) -> tuple[frozenset[str], list[frozenset[str]]]:
    header = frozenset(
        part.removeprefix(_HEADER_PREFIX) for part in trigger if part.startswith(_HEADER_PREFIX)
    )
    return header, [
        frozenset(part.split(_SEPARATOR)) for part in trigger if not part.startswith(_HEADER_PREFIX)
    ]


def match_trigger(trigger: tuple[str, ...], features: PayloadFeatures) -> list[int] | None:
    """Return the fewest rules whose removal takes `trigger` away, or None if it is absent.

    The list is empty for a trigger that involves no rule.
    """
    header, rule_sets = _parse_trigger(trigger)
    if not header <= features.header:
        return None
    fewest: list[int] = []
    for needed in rule_sets:
        indexes = [index for index, found in features.by_rule.items() if needed <= found]
        if not indexes:
            return None
        fewest = indexes if not fewest or len(indexes) < len(fewest) else fewest
    return fewest


def is_part_of(trigger: tuple[str, ...], other: tuple[str, ...]) -> bool:
    """Test whether every scenario that has the trigger `other` also has `trigger`."""
    header, rule_sets = _parse_trigger(other)
    return match_trigger(trigger, PayloadFeatures(header, dict(enumerate(rule_sets)))) is not None


def widen_trigger(trigger: tuple[str, ...], features: PayloadFeatures) -> tuple[str, ...]:
    """Return what `trigger` has in common with another scenario of the same cause.

    The minimizer replaces payloads by simpler ones, so its trigger need not match the hit that it came
    from. The result is `trigger` itself if too little is in common to tell the cause from others.
    """
    header, rule_sets = _parse_trigger(trigger)
    common = [
        max((needed & found for found in features.by_rule.values()), key=len, default=needed)
        for needed in rule_sets
    ]
    kept = [
        found
        for found, needed in zip(common, rule_sets, strict=True)
        if 2 * len(found) >= len(needed) and found - _TRANSACTION
    ]
    return (
        create_trigger(PayloadFeatures(header & features.header, dict(enumerate(kept)))) if kept else trigger
    )


def compute_overlap(trigger: tuple[str, ...], features: PayloadFeatures) -> float:
    """Return the share of the features of `trigger` that a scenario has, in any rules."""
    header, rule_sets = _parse_trigger(trigger)
    needed = header.union(*rule_sets) - _TRANSACTION
    present = features.header.union(*features.by_rule.values())
    return len(needed & present) / len(needed) if needed else 1.0


def is_distinctive(trigger: tuple[str, ...]) -> bool:
    """Test whether `trigger` names more than a crash, which many unrelated bugs need."""
    return not _CRASH.issuperset(trigger)


def count_rules(trigger: tuple[str, ...]) -> int:
    """Return how many kinds of rule `trigger` needs."""
    return len(_parse_trigger(trigger)[1])


def is_self_contained(trigger: tuple[str, ...]) -> bool:
    """Test whether `trigger` names an input that can diverge alone: the moment of a crash is unnamed."""
    return count_rules(trigger) > 0 and _CRASH.isdisjoint(trigger)


def list_unrelated_rules(trigger: tuple[str, ...], features: PayloadFeatures) -> list[int]:
    """Return the rules that have features, but none of those of `trigger`."""
    needed = frozenset[str]().union(*_parse_trigger(trigger)[1])
    return [index for index, found in features.by_rule.items() if found and needed.isdisjoint(found)]


def remove_rules(scenario: Scenario, indexes: Sequence[int]) -> Scenario:
    """Return `scenario` without the rules at `indexes`."""
    removed = set(indexes)
    return structs.replace(
        scenario, rules=tuple(rule for index, rule in enumerate(scenario.rules) if index not in removed)
    )
