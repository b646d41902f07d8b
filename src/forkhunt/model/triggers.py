"""Triggers: the features of a minimized scenario. They identify causes that have no evidence."""

from typing import Final

from forkhunt.model.protocol import PayloadFeatures, Protocol
from forkhunt.model.scenario import Crash, Record, Scenario, Submit

_CRASH: Final = frozenset({"crash"})
_TRANSACTION: Final = frozenset({"transaction"})
# A smaller cluster is no feature: minimization often stops above the smallest size that a bug needs.
_LARGE_NODE_COUNT: Final = 32


class Trigger(Record):
    """Sorted feature codes: those of the scenario's `header`, and for each of `rules` those of one rule.

    One rule must have its features together, so that removing the rules that match is a narrow experiment.
    """

    header: tuple[str, ...] = ()
    rules: tuple[tuple[str, ...], ...] = ()

    def __bool__(self) -> bool:
        return bool(self.header or self.rules)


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


def create_trigger(features: PayloadFeatures) -> Trigger:
    """Return the trigger of a minimized scenario, all of whose features are needed."""
    rule_sets = {rule_set - features.defaults for rule_set in features.by_rule.values()} - {frozenset[str]()}
    if rule_sets == {_TRANSACTION} and not features.header:
        rule_sets = set(filter(None, features.by_rule.values()))
    # A rule that matches the larger set also matches its subsets.
    largest = (rule_set for rule_set in rule_sets if not any(rule_set < other for other in rule_sets))
    return Trigger(tuple(sorted(features.header)), tuple(sorted(tuple(sorted(rule)) for rule in largest)))
