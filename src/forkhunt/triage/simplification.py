"""Single-step simplifications of a scenario's header and rules. Each variant is strictly simpler."""

from collections.abc import Iterator
from math import gcd
from typing import Final

from msgspec import structs

from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    MAX_UINT64,
    Crash,
    Network,
    NetworkRule,
    Partition,
    Pause,
    Rule,
    Scenario,
    Skew,
    replace_rule,
)

# Above 1, so that part of a stake differs from all of it.
_PLAIN_STAKE: Final = 10
_STAKE_LIMITS: Final = (100, 1000, 1 << 20, 1 << 28, 1 << 32, 1 << 60, 1 << 63)


def _rank_stakes(stakes: tuple[int, ...]) -> tuple[bool, int, int]:
    return set(stakes) != {_PLAIN_STAKE}, stakes.count(0), max(sum(stakes).bit_length(), 7)


def _list_stakes(stakes: tuple[int, ...]) -> Iterator[tuple[int, ...]]:
    yield (_PLAIN_STAKE,) * len(stakes)
    yield tuple(stake or 1 for stake in stakes)
    yield tuple(stake // gcd(*stakes) for stake in stakes)
    for limit in _STAKE_LIMITS:
        yield tuple(stake and max(1, stake * limit // sum(stakes)) for stake in stakes)


def simplify_header(protocol: Protocol, scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants with a default network, no Byzantine nodes or plainer stakes."""
    if scenario.network != Network():
        yield structs.replace(scenario, network=Network())
    if scenario.byzantine and not scenario.twins:
        yield structs.replace(scenario, byzantine=())
    weights = tuple(protocol.get_initial_weights(scenario))
    if weights != scenario.stakes:
        # Stake without voting power needs genesis options, which can go once the stake has.
        yield structs.replace(scenario, stakes=weights)
    for stakes in _list_stakes(scenario.stakes):
        variant = structs.replace(scenario, stakes=stakes)
        is_plainer = sum(stakes) <= MAX_UINT64 and _rank_stakes(stakes) < _rank_stakes(scenario.stakes)
        # A zero becomes a stake only if that has power, or the step above would undo it.
        if is_plainer and (
            stakes.count(0) == scenario.stakes.count(0) or all(protocol.get_initial_weights(variant))
        ):
            yield variant


def _simplify_rule(rule: Rule) -> Iterator[Rule]:
    if isinstance(rule, Crash | Pause | Skew) and len(rule.nodes) > 1:
        half = len(rule.nodes) // 2
        subsets = [rule.nodes[:half], rule.nodes[half:]]
        subsets += [(*rule.nodes[:index], *rule.nodes[index + 1 :]) for index in range(len(rule.nodes))]
        yield from (structs.replace(rule, nodes=nodes) for nodes in subsets)
    if isinstance(rule, Crash):
        # A crash is often only a way to lose messages or time, and then it is no part of the cause.
        yield Partition(at=rule.at, nodes=rule.nodes, duration_ms=rule.down_ms)
        yield Pause(at=rule.at, nodes=rule.nodes, duration_ms=rule.down_ms)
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
