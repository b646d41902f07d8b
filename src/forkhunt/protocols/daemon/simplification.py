"""Simpler forms of the requests, edits and suspensions in a scenario, for the minimizer."""

from collections.abc import Iterator

from msgspec import structs

from forkhunt.model.requests import Request, get_request
from forkhunt.model.scenario import Edit, Rule, Scenario, Suspend, replace_rule


def _simplify_request(request: Request) -> Iterator[Request]:
    if len(request.variables) > 1:
        yield structs.replace(request, variables={})
    for name in request.variables:
        variables = {key: value for key, value in request.variables.items() if key != name}
        yield structs.replace(request, variables=variables)
    if request.delay_ms:
        yield structs.replace(request, delay_ms=0)


def simplify_requests(scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants in which one request has more default values, or no delay."""
    for index, rule in enumerate(scenario.rules):
        for variant in _simplify_request(request) if (request := get_request(rule)) else ():
            yield replace_rule(scenario, index, structs.replace(rule, transaction=variant))


def _simplify_node_rule(rule: Rule) -> Iterator[Rule]:
    if isinstance(rule, Edit):
        # With a copy count of 0, `keep` does nothing.
        for copy_count in range(rule.operation == "keep", min(rule.copy_count, 2)):
            yield structs.replace(rule, copy_count=copy_count)
        if abs(rule.value) > 1:
            yield structs.replace(rule, value=1 if rule.value > 0 else -1)
        if rule.receivers is not None and len(rule.receivers) > 1:
            yield from (structs.replace(rule, receivers=(node,)) for node in rule.receivers)
    if isinstance(rule, Suspend):
        if rule.repeat_count:
            yield structs.replace(rule, repeat_count=0)
            yield structs.replace(rule, repeat_count=rule.repeat_count // 2)
        if rule.pass_count:
            yield structs.replace(rule, pass_count=0)
        # The entry of a function is the same location in every release.
        if rule.instruction:
            yield structs.replace(rule, instruction=0)
        if rule.duration_ms > 1:
            yield structs.replace(rule, duration_ms=1)


def simplify_node_rules(scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants in which one edit or suspension has a smaller number, or fewer receivers."""
    for index, rule in enumerate(scenario.rules):
        yield from (replace_rule(scenario, index, variant) for variant in _simplify_node_rule(rule))


def describe_node_rules(scenario: Scenario) -> dict[int, frozenset[str]]:
    """Return the features of each edit and suspension, by rule index. A race has many possible locations."""
    return {
        index: frozenset(
            {
                f"edit {rule.channel} {rule.path.partition('.')[0]}".rstrip()
                if isinstance(rule, Edit)
                else "suspend"
            }
        )
        for index, rule in enumerate(scenario.rules)
        if isinstance(rule, Edit | Suspend)
    }
