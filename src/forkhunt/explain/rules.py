"""A scenario in words."""

from collections.abc import Collection, Mapping
from typing import Final

from forkhunt.explain.daemons import format_variants
from forkhunt.explain.node_rules import format_node_rule
from forkhunt.model import scenario as model
from forkhunt.model.description import Description
from forkhunt.model.events import get_trigger
from forkhunt.model.formatter import Formatter, format_nodes, format_payload
from forkhunt.model.scenario import Nodes, Rule
from forkhunt.simulator.rule_table import compile_rules, is_timed

_DISK_EFFECTS: Final = {
    "lose": "unsynced writes are lost",
    "tear": "unsynced writes are torn",
    "keep": "unsynced writes are kept",
    "cache": "only the process, so unsynced writes stay readable and unsynced",
    "wipe": "the disk is erased",
}
_DIRECTIONS: Final = {"both": "to and from", "inbound": "to", "outbound": "from"}


def format_cluster(formatter: Formatter, descriptions: Mapping[str, Description]) -> list[str]:
    """Return lines with the nodes and the settings that differ from the defaults.

    With `descriptions`, they have the stakes and the variant as the daemons get them.
    """
    scenario = formatter.scenario
    groups: dict[str, list[int]] = {}
    for node, client in enumerate(scenario.clients):
        groups.setdefault(client, []).append(node)
    stakes = list(formatter.protocol.get_initial_weights(scenario) if descriptions else scenario.stakes)
    lines = ["; ".join(f"{client}: {format_nodes(nodes)}" for client, nodes in groups.items())]
    if not descriptions or scenario.byzantine or set(stakes) != {1}:
        lines.append(f"stake {stakes[0]} each" if len(set(stakes)) == 1 else f"stakes: {stakes}")
    if scenario.byzantine:
        lines[-1] += f"; Byzantine: {format_nodes(scenario.byzantine)}"
    lines += [
        f"node {index} is a twin of node {node}"
        for index, node in enumerate(scenario.twins, len(scenario.clients))
    ]
    if scenario.network != model.Network():
        lines.append(f"network: {format_payload(scenario.network)}")
    if descriptions:
        lines += format_variants(scenario, descriptions)
        if scenario.genesis and scenario.genesis.sync_us:
            lines.append(f"each sync takes {scenario.genesis.sync_us} µs")
        if scenario.genesis and scenario.genesis.cpu_count > 1:
            lines.append(f"each node has {scenario.genesis.cpu_count} CPUs")
    elif scenario.genesis is not None and (genesis := format_payload(scenario.genesis)) != "{}":
        lines.append(f"genesis: {genesis}")
    return lines


def format_rules(formatter: Formatter, fired_rules: Collection[int]) -> list[str]:
    """Return one numbered sentence for each rule of the formatter's scenario, the `fired_rules` first."""
    transactions = compile_rules(formatter.scenario, formatter.protocol).transactions
    lines = []
    for index, rule in sorted(
        enumerate(formatter.scenario.rules), key=lambda item: item[0] not in fired_rules
    ):
        if isinstance(rule, model.Submit) and not transactions[index]:
            text = f"A forged message carries the transaction {format_payload(rule.transaction)}"
        else:
            text = _format_rule(formatter, rule, transactions.get(index, b""))
            text += " (never fired)" * (index not in fired_rules)
        lines.append(f"{index}. {text}")
    return lines


def _format_receivers(nodes: Nodes | None) -> str:
    return "all nodes" if nodes is None else format_nodes(nodes)


def _format_output(at: model.Match) -> str:
    if at.path is not None:
        return f"{at.type or 'file operation'} at {at.path!r}"
    if at.log is not None:
        return f"log line matching {at.log!r}"
    return f"logged {at.event}" if at.event is not None else at.type or "message"


def _format_match(at: model.Match) -> str:
    """Return a singular noun phrase for the outputs that `at` selects."""
    text = " ".join(
        part
        for part in (
            f"h{at.height}" * (at.height is not None),
            f"r{at.round}" * (at.round is not None),
            _format_output(at),
        )
        if part
    )
    text += "" if at.senders is None else f" of {format_nodes(at.senders)}"
    text += f" after restart {at.restarts}" * bool(at.restarts)
    return text + f" from {at.time_ms} ms on" * bool(at.time_ms) + f", skipping {at.skip}" * bool(at.skip)


def _format_rule(formatter: Formatter, rule: Rule, transaction: bytes) -> str:
    if isinstance(rule, model.NetworkRule):
        action, selection = model.get_action(rule), _format_match(rule.at)
        text = f"{action.capitalize()} each {selection}"
        if get_trigger(rule.at) is not None:
            text = f"After its own first {selection}, {action} each message of a node"
        text += "" if rule.receivers is None else f" to {format_nodes(rule.receivers)}"
        if isinstance(rule, model.Delay | model.Reorder | model.Duplicate):
            text += f" by {'up to ' * isinstance(rule, model.Reorder)}{rule.delay_ms} ms"
        return f"{text}, for {rule.duration_ms} ms"
    owner = "its own" if isinstance(rule, model.Crash) else "the"
    trigger = (
        f"At {rule.at.time_ms} ms" if is_timed(rule) else f"After {owner} first {_format_match(rule.at)}"
    )
    match rule:
        case model.Partition():
            effect = f"cut traffic {_DIRECTIONS[rule.direction]} {format_nodes(rule.nodes)}"
            effect += f" for {rule.duration_ms} ms"
        case model.Crash():
            effects = [f"file {torn.file} keeps {torn.length} unsynced bytes" for torn in rule.torn_writes]
            effects.append("other " * bool(effects) + _DISK_EFFECTS[rule.disk])
            effect = f"crash {format_nodes(rule.nodes)} for {rule.down_ms} ms ({'; '.join(effects)})"
            if rule.grace_ms:
                effect = f"send SIGTERM, and {rule.grace_ms} ms later {effect}"
            effect += f" and restart as {rule.client}" * (rule.client is not None)
        case model.Join():
            effect = f"add {format_nodes(rule.nodes)} to the cluster"
        case model.Leave():
            effect = f"remove {format_nodes(rule.nodes)} from the cluster"
        case model.Pause():
            effect = f"pause {format_nodes(rule.nodes)} for {rule.duration_ms} ms"
        case model.Isolate():
            effect = f"isolate {format_nodes(rule.nodes)} and hold the timers for {rule.duration_ms} ms"
        case model.Expire():
            effect = f"let timer {rule.timer} of {format_nodes(rule.nodes)} expire"
        case model.Skew():
            effect = f"move the clock of {format_nodes(rule.nodes)} by {rule.offset_ms:+} ms"
        case model.Edit() | model.Observe() | model.Suspend():
            effect = format_node_rule(rule)
        case model.Submit():
            effect = f"hand node {rule.node} {formatter.format_transaction(transaction)}"
        case model.Corrupt():
            effect = f"send {_format_receivers(rule.receivers)} a copy with "
            effect += f"{rule.delete_count} bytes at offset {rule.offset} "
            effect += f"replaced by 0x{rule.insert}" if rule.insert else "deleted"
        case model.Reset():
            effect = f"reset the sender's connections to {_format_receivers(rule.receivers)}"
        case model.Inject():
            message = formatter.format_message(rule.sender, bytes.fromhex(rule.data))
            effect = f"send {_format_receivers(rule.receivers)}, as node {rule.sender}, {message}"
        case model.Forge():
            effect = f"forge to {_format_receivers(rule.receivers)} {formatter.format_forgery(rule.forgery)}"
    if isinstance(rule, model.InjectionRule) and rule.delay_ms:
        effect += f", {rule.delay_ms} ms later"
    return f"{trigger}, {effect}"
