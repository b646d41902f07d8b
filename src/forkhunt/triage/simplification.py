"""Single-step simplifications of a scenario's header and rules. Each variant is strictly simpler."""

from collections.abc import Iterator
from math import gcd

from msgspec import structs

from forkhunt.model.scenario import Crash, Network, NetworkRule, Pause, Rule, Scenario, Skew, replace_rule

_STAKE_LIMITS = (4, 100, 1 << 16, 1 << 31, 1 << 32, 1 << 62, 1 << 63)


def _list_simpler_stakes(stakes: tuple[int, ...]) -> Iterator[tuple[int, ...]]:
    yield (1,) * len(stakes)
    yield tuple(stake // gcd(*stakes) for stake in stakes)
    for limit in _STAKE_LIMITS:
        yield tuple(stake and max(1, stake * limit // sum(stakes)) for stake in stakes)


def simplify_header(scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants with a default network, no Byzantine nodes or smaller stakes."""
    if scenario.network != Network():
        yield structs.replace(scenario, network=Network())
    if scenario.byzantine and not scenario.twins:
        yield structs.replace(scenario, byzantine=())
    if 0 in scenario.stakes and max(scenario.stakes) < 1 << 57:
        yield structs.replace(scenario, stakes=tuple(stake or 1 for stake in scenario.stakes))
    for stakes in _list_simpler_stakes(scenario.stakes):
        if 2 * sum(stakes) <= sum(scenario.stakes) or (
            max(stakes) == 1 < max(scenario.stakes) and min(scenario.stakes)
        ):
            yield structs.replace(scenario, stakes=stakes)


def _simplify_rule(rule: Rule) -> Iterator[Rule]:
    if isinstance(rule, Crash | Pause | Skew) and len(rule.nodes) > 1:
        half = len(rule.nodes) // 2
        subsets = [rule.nodes[:half], rule.nodes[half:]]
        subsets += [(*rule.nodes[:index], *rule.nodes[index + 1 :]) for index in range(len(rule.nodes))]
        yield from (structs.replace(rule, nodes=nodes) for nodes in subsets)
    if isinstance(rule, Crash):
        if rule.disk != "lose":
            yield structs.replace(rule, disk="lose")
        if rule.client is not None:
            yield structs.replace(rule, client=None)
    if isinstance(rule, NetworkRule) and rule.at.senders is not None:
        yield structs.replace(rule, at=structs.replace(rule.at, senders=None))
    if rule.at.skip:
        yield structs.replace(rule, at=structs.replace(rule.at, skip=0))


def simplify_rules(scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants in which one rule acts on fewer nodes or has fewer options."""
    for index, rule in enumerate(scenario.rules):
        for variant in _simplify_rule(rule):
            yield replace_rule(scenario, index, variant)
