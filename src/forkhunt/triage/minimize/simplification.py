"""Single-step simplifications of a scenario's header and rules. Each variant is strictly simpler."""

from collections.abc import Iterator, Sequence
from itertools import islice
from math import gcd

from msgspec import structs

from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    MAX_UINT64,
    PLAIN_STAKE,
    Crash,
    Join,
    Leave,
    Network,
    NetworkRule,
    Partition,
    Pause,
    Rule,
    Scenario,
    Skew,
    replace_rule,
)
from forkhunt.triage import tuning
from forkhunt.triage.minimize.node_merging import remove_twins


def _rank_stakes(stakes: tuple[int, ...]) -> tuple[bool, int, int]:
    return (
        set(stakes) != {PLAIN_STAKE},
        stakes.count(0),
        max(sum(stakes), tuning.MAX_SMALL_TOTAL).bit_length(),
    )


def _classify_subsets(protocol: Protocol, stakes: tuple[int, ...]) -> list[tuple[bool, bool]]:
    """Return, for each subset of the nodes, whether it exceeds the fault limit and whether it is a quorum."""
    sums = [0]
    for stake in stakes:
        sums += [subtotal + stake for subtotal in sums]
    limit = protocol.get_fault_limit(sums[-1])
    return [(subtotal > limit, subtotal >= sums[-1] - limit) for subtotal in sums]


def _round_stakes(protocol: Protocol, stakes: tuple[int, ...]) -> Iterator[tuple[int, ...]]:
    """Yield small stakes with the same quorums. Plain scaling loses a quorum that has no stake to spare."""
    total = sum(stakes)
    if total > tuning.MAX_SMALL_TOTAL and len(stakes) <= tuning.SMALL_NODE_COUNT:
        expected = _classify_subsets(protocol, stakes)
        for target in range(len(stakes), tuning.MAX_SMALL_TOTAL):
            rounded = tuple(stake and max(1, (2 * stake * target + total) // (2 * total)) for stake in stakes)
            if _classify_subsets(protocol, rounded) == expected:
                yield rounded


def _list_stakes(protocol: Protocol, stakes: tuple[int, ...]) -> Iterator[tuple[int, ...]]:
    yield (PLAIN_STAKE,) * len(stakes)
    yield from islice(_round_stakes(protocol, stakes), tuning.ROUNDING_COUNT)
    yield tuple(stake or 1 for stake in stakes)
    yield tuple(stake // gcd(*stakes) for stake in stakes)
    for limit in tuning.STAKE_LIMITS:
        yield tuple(stake and max(1, stake * limit // sum(stakes)) for stake in stakes)


def simplify_header(
    protocol: Protocol, scenario: Scenario, *, has_costly_runs: bool = False
) -> Iterator[Scenario]:
    """Yield variants with a default network, no twins, no Byzantine nodes or plainer stakes.

    With `has_costly_runs`, the only plainer stakes are equal ones. The others would take most of the runs.
    """
    if scenario.network != Network():
        yield structs.replace(scenario, network=Network())
    if scenario.twins:
        yield from filter(None, [remove_twins(protocol, scenario)])
    if scenario.byzantine and not scenario.twins:
        yield structs.replace(scenario, byzantine=())
    if has_costly_runs:
        if len(set(scenario.stakes)) > 1:
            yield structs.replace(scenario, stakes=(PLAIN_STAKE,) * len(scenario.stakes))
        return
    weights = tuple(protocol.get_initial_weights(scenario))
    if weights != scenario.stakes:
        # Stake without voting power needs genesis options, which can go once the stake has.
        yield structs.replace(scenario, stakes=weights)
    for stakes in _list_stakes(protocol, scenario.stakes):
        variant = structs.replace(scenario, stakes=stakes)
        is_plainer = sum(stakes) <= MAX_UINT64 and _rank_stakes(stakes) < _rank_stakes(scenario.stakes)
        # A zero becomes a stake only if that has power, or the step above would undo it.
        if is_plainer and (
            stakes.count(0) == scenario.stakes.count(0) or all(protocol.get_initial_weights(variant))
        ):
            yield variant


def shift_heights(protocol: Protocol, scenario: Scenario, offset: int) -> Scenario:
    """Move the rules and the end of `scenario` by `offset` heights. No rule may fall below height 0."""
    rules = tuple(
        rule
        if rule.at.height is None
        else structs.replace(rule, at=structs.replace(rule.at, height=rule.at.height + offset))
        for rule in scenario.rules
    )
    # A divergence can be above `heights`, since nodes go on while others lag.
    shifted = structs.replace(scenario, rules=rules, heights=max(1, scenario.heights + offset))
    return protocol.shift_payloads(shifted, offset)


def _simplify_rule(rule: Rule) -> Iterator[Rule]:
    if isinstance(rule, Crash):
        # A crash is often only a way to lose messages or time, and then it is no part of the cause.
        yield Partition(at=rule.at, nodes=rule.nodes, duration_ms=rule.down_ms)
        yield Pause(at=rule.at, nodes=rule.nodes, duration_ms=rule.down_ms)
        if rule.disk != "lose":
            yield structs.replace(rule, disk="lose")
        if rule.disk == "cache":
            # The process crash is part of the cause only if a later power loss undoes its writes.
            yield structs.replace(rule, disk="keep")
        if rule.grace_ms:
            yield structs.replace(rule, grace_ms=0)
        if rule.torn_writes:
            yield structs.replace(rule, torn_writes=())
        if rule.client is not None:
            yield structs.replace(rule, client=None)
    if isinstance(rule, NetworkRule) and rule.at.senders is not None:
        yield structs.replace(rule, at=structs.replace(rule.at, senders=None))
    if rule.at.skip:
        yield structs.replace(rule, at=structs.replace(rule.at, skip=0))


def simplify_rules(scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants in which one rule has fewer options."""
    for index, rule in enumerate(scenario.rules):
        for variant in _simplify_rule(rule):
            yield replace_rule(scenario, index, variant)


def narrow_rules(scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants in which one crash, pause, skew or member change acts on fewer nodes."""
    for index, rule in enumerate(scenario.rules):
        if isinstance(rule, Crash | Pause | Skew | Join | Leave) and len(nodes := rule.nodes) > 1:
            subsets = [nodes[: len(nodes) // 2], nodes[len(nodes) // 2 :]]
            subsets += [(*nodes[:position], *nodes[position + 1 :]) for position in range(len(nodes))]
            for subset in subsets:
                yield replace_rule(scenario, index, structs.replace(rule, nodes=subset))


def _remove_processes(rules: Sequence[Rule], node: int, count: int) -> Iterator[Rule]:
    skipped = [rule for rule in rules if rule.at.senders == (node,) and rule.at.restarts < count]
    # Crashes that start at a time, or at another node's event, stay.
    crash_count = sum(isinstance(rule, Crash) and node in rule.nodes for rule in skipped)
    for rule in rules:
        if rule.at.senders != (node,):
            yield rule
        elif rule.at.restarts >= count:
            restarts = max(0, rule.at.restarts - crash_count)
            yield structs.replace(rule, at=structs.replace(rule.at, restarts=restarts))


def skip_restarts(scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants without the rules of a node's first processes, and with the later rules moved up.

    A rule with `restarts` needs all earlier crashes of its node, so none of them can be removed alone.
    """
    for node in range(len(scenario.clients)):
        counts = {rule.at.restarts for rule in scenario.rules if rule.at.senders == (node,)}
        for count in sorted(counts, reverse=True)[:-1]:
            yield structs.replace(scenario, rules=tuple(_remove_processes(scenario.rules, node, count)))
