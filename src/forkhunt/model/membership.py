"""A scenario's rules for the members that join and leave a daemon's cluster."""

from collections.abc import Iterator, Sequence
from typing import Final

from msgspec import structs

from forkhunt.model.documents import FieldError
from forkhunt.model.scenario import Join, Leave, Nodes, Rule, Scenario

# Fewer permanent members would depend on a leaving node to learn that it has left.
_MIN_PERMANENT_COUNT: Final = 2


def _check_changes(scenario: Scenario) -> Iterator[tuple[int, int, str | None]]:
    """Yield the rule index and the node of each change, with the reason if it can stall a correct cluster."""
    changed_nodes, join_count = set[int](), 0
    for index, rule in enumerate(scenario.rules):
        for node in rule.nodes if isinstance(rule, Join | Leave) else ():
            permanent_count = len(scenario.clients) - len(changed_nodes) - 1
            if node in changed_nodes:
                yield index, node, f"node {node} already has a join or leave rule"
            elif permanent_count < max(_MIN_PERMANENT_COUNT, join_count + isinstance(rule, Join) + 1):
                expected = f"at least {_MIN_PERMANENT_COUNT}, and more than the joining ones"
                yield index, node, f"{permanent_count} nodes neither join nor leave; expected {expected}"
            else:
                changed_nodes.add(node)
                join_count += isinstance(rule, Join)
                yield index, node, None


def validate_member_changes(scenario: Scenario) -> None:
    """Raise `FieldError` for the first `join` or `leave` rule that `list_effective_rules` would narrow."""
    for index, _, reason in _check_changes(scenario):
        if reason is not None:
            raise FieldError(("rules", index, "nodes"), reason)


def list_effective_rules(scenario: Scenario) -> Sequence[Rule]:
    """Return the rules without the changes that are invalid, as mutation and minimization can make them."""
    if not (changes := list(_check_changes(scenario))):
        return scenario.rules
    rules = list(scenario.rules)
    for index in {index for index, _, reason in changes if reason}:
        nodes = tuple(node for other, node, reason in changes if other == index and reason is None)
        rules[index] = structs.replace(rules[index], nodes=nodes)
    return rules


def list_joining_nodes(scenario: Scenario) -> Nodes:
    """Return the nodes that are no initial members."""
    rules = list_effective_rules(scenario)
    return tuple(sorted(node for rule in rules if isinstance(rule, Join) for node in rule.nodes))


def has_valid_changes(scenario: Scenario) -> bool:
    """Test whether every `join` and `leave` rule of `scenario` applies to all its nodes."""
    return not any(reason for _, _, reason in _check_changes(scenario))
