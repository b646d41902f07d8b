"""Compiles a scenario's rules into the kernel's rows."""

from collections.abc import Iterator, Mapping
from functools import lru_cache
from operator import itemgetter
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.model import scenario as model
from forkhunt.model.errors import InputError
from forkhunt.model.events import JOIN_INPUT, LEAVE_INPUT, STOP_INPUT, get_trigger
from forkhunt.model.membership import list_effective_rules
from forkhunt.model.node_rules import encode_rule_input, list_byzantine_instances
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import OUTPUT_TYPES, Match, Nodes, Rule, Scenario
from forkhunt.model.scenario_encoding import encode_transactions
from forkhunt.simulator import state
from forkhunt.simulator.memory import get_address
from forkhunt.simulator.network import INBOUND, OUTBOUND

_NEVER_MS: Final = 1 << 62
_OUTPUT_CODES: Final[dict[str | None, int]] = {None: state.NONE} | {
    name: state.FINALIZE_TYPE + index for index, name in enumerate(OUTPUT_TYPES)
}
_DIRECTIONS: Final = {"both": INBOUND | OUTBOUND, "inbound": INBOUND, "outbound": OUTBOUND}
_NETWORK_ACTIONS: Final = {
    model.Drop: state.DROP,
    model.Hold: state.HOLD,
    model.Delay: state.DELAY,
    model.Reorder: state.REORDER,
    model.Duplicate: state.DUPLICATE,
}


class RuleTable(NamedTuple):
    """`rows` follow `state.Row`, sorted by height. They point into `transactions`, by rule index."""

    rows: list[tuple[int, ...]]
    transactions: dict[int, bytes]


class _Effect(NamedTuple):
    action: int
    targets: Nodes | None
    duration_ms: int = 0
    amount: int = 0
    address: int = 0


@lru_cache(maxsize=4096)
def _create_masks(nodes: Nodes | None) -> tuple[int, int]:
    if nodes is None:
        return -1, -1
    mask = sum(1 << node for node in set(nodes))
    low, high = mask & model.MAX_UINT64, mask >> 64
    return low - (low >> 63 << 64), high - (high >> 63 << 64)


def is_timed(rule: Rule) -> bool:
    """Test whether a time, not an output, triggers `rule`."""
    at = rule.at
    selects_outputs = (at.height, at.round, at.type, at.senders) != (None,) * 4 or at.restarts
    return not (selects_outputs or model.needs_message(rule) or get_trigger(at))


def _get_effect(rule: Rule, transaction: bytes) -> _Effect:
    match rule:
        case model.Submit():
            return _Effect(state.SUBMIT, (rule.node,), 0, len(transaction), get_address(transaction))
        case model.NodeRule():
            address = get_address(transaction)
            return _Effect(state.SUBMIT, rule.nodes, rule.duration_ms, len(transaction), address)
        case model.NetworkRule():
            delay_ms = getattr(rule, "delay_ms", 0)
            return _Effect(_NETWORK_ACTIONS[type(rule)], rule.receivers, rule.duration_ms, delay_ms)
        case model.InjectionRule():
            return _Effect(state.INJECT, rule.receivers, rule.delay_ms, rule.delay_ms)
        case model.Partition():
            return _Effect(state.PARTITION, rule.nodes, rule.duration_ms, _DIRECTIONS[rule.direction])
        case model.Crash():
            duration_ms = rule.grace_ms + rule.down_ms
            address = get_address(STOP_INPUT) if rule.grace_ms else 0
            return _Effect(state.CRASH, rule.nodes, duration_ms, rule.grace_ms, address)
        case model.Join():
            return _Effect(state.JOIN, rule.nodes, 0, len(JOIN_INPUT), get_address(JOIN_INPUT))
        case model.Leave():
            return _Effect(state.LEAVE, rule.nodes, 0, len(LEAVE_INPUT), get_address(LEAVE_INPUT))
        case model.Pause():
            return _Effect(state.PAUSE, rule.nodes, rule.duration_ms)
        case model.Isolate():
            return _Effect(state.ISOLATE, rule.nodes, rule.duration_ms)
        case model.Expire():
            return _Effect(state.EXPIRE, rule.nodes, 0, rule.timer)
        case model.Skew():
            return _Effect(state.SKEW, rule.nodes, 0, rule.offset_ms)


def _create_rows(
    rule: Rule, rule_index: int, effect: _Effect, type_codes: Mapping[str | None, int], instance_count: int
) -> Iterator[tuple[int, ...]]:
    at: Match = rule.at
    height = state.TIMED if is_timed(rule) else state.NONE if at.height is None else at.height
    event = get_trigger(at)
    type_code = type_codes[at.type] if event is None else event.compute_code()
    position = (height, state.NONE if at.round is None else at.round, type_code)
    pairs = [(at.senders, effect.targets)]
    if isinstance(rule, model.Crash) and height != state.TIMED:
        # Each node crashes at its own output, so each needs its own row.
        pairs = [((node,), (node,)) for node in rule.nodes if at.senders is None or node in at.senders]
    elif event is not None and isinstance(rule, model.NetworkRule):
        # Each sender has a row for its event, which activates a second row for all of its messages.
        nodes = range(instance_count) if at.senders is None else at.senders
        pairs = [((node,), effect.targets) for node in nodes]
        for node in nodes:
            inactive = structs.replace(rule, at=Match(senders=(node,), time_ms=_NEVER_MS))
            yield from _create_rows(inactive, rule_index, effect, type_codes, instance_count)
        effect = effect._replace(action=state.START_RULE)
    for senders, targets in pairs:
        trigger = (*position, *_create_masks(senders), at.time_ms, at.skip, at.restarts)
        yield (*trigger, effect.action, *_create_masks(targets), *effect[2:], rule_index, state.NONE)


def compile_rule(rule: Rule, rule_index: int, transaction: bytes = b"") -> tuple[int, ...]:
    """Return the row of a `rule` that acts on one node and names no message type."""
    return next(_create_rows(rule, rule_index, _get_effect(rule, transaction), _OUTPUT_CODES, 0))


def compile_rules(scenario: Scenario, protocol: Protocol) -> RuleTable:
    """Return the rows for `scenario`."""
    type_codes = dict([*protocol.message_types.items(), *_OUTPUT_CODES.items()])
    transactions = encode_transactions(scenario, protocol)
    instance_count = len(scenario.clients) + len(scenario.twins)
    rows: list[tuple[int, ...]] = []
    for index, rule in enumerate(list_effective_rules(scenario)):
        if isinstance(rule, model.Edit):
            # The search and the minimizer can make a node honest, which must then send what its build sends.
            nodes = tuple(node for node in list_byzantine_instances(scenario) if node in rule.nodes)
            if not nodes:
                continue
            rule = structs.replace(rule, nodes=nodes)
        if isinstance(rule, model.Edit | model.Observe | model.Suspend):
            transactions[index] = encode_rule_input(protocol.name, rule)
        transaction = transactions.get(index, b"")
        # The plug-in encodes a transaction as empty if only its adversary carries it.
        if transaction or index not in transactions:
            rows.extend(_create_rows(rule, index, _get_effect(rule, transaction), type_codes, instance_count))
    if len(rows) > state.ROW_CAPACITY:
        raise InputError(f"the rules select {len(rows)} outputs; the limit is {state.ROW_CAPACITY}")
    rows.sort(key=itemgetter(0))
    return RuleTable(rows, transactions)
