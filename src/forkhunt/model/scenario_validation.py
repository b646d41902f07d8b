"""The constraints between a scenario's fields, which its types cannot express."""

from collections import Counter
from collections.abc import Collection

from forkhunt.model.documents import FieldError, KeyPath, validate_version
from forkhunt.model.events import FILE_OPERATIONS, get_trigger
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    MAX_UINT64,
    OUTPUT_TYPES,
    POWER_LOSSES,
    SCENARIO_VERSION,
    Crash,
    Edit,
    Inject,
    InjectionRule,
    Join,
    Leave,
    NetworkRule,
    NodeRule,
    Nodes,
    Reset,
    Rule,
    Scenario,
    Submit,
    Suspend,
    get_action,
    needs_message,
)
from forkhunt.model.templates import validate_pattern


def validate_header(scenario: Scenario, protocol_name: str) -> None:
    """Raise `FieldError` for the first field outside the rules that contradicts another field."""
    validate_version(scenario.version, SCENARIO_VERSION)
    if scenario.protocol != protocol_name:
        raise FieldError(("protocol",), f"expected {protocol_name!r}, got {scenario.protocol!r}")
    node_count = len(scenario.clients)
    if len(scenario.stakes) != node_count:
        raise FieldError(
            ("stakes",), f"expected {node_count} stakes, one for each of clients, got {len(scenario.stakes)}"
        )
    if not 1 <= sum(scenario.stakes) <= MAX_UINT64:
        raise FieldError(("stakes",), f"the sum must be from 1 to 2^64-1, got {sum(scenario.stakes)}")
    _validate_nodes(scenario.byzantine, node_count, ("byzantine",))
    _validate_nodes(scenario.twins, node_count, ("twins",))
    for node in scenario.twins:
        if node not in scenario.byzantine:
            raise FieldError(("twins",), f"node {node} is not in byzantine")


def validate_scenario(scenario: Scenario, protocol: Protocol) -> None:
    """Raise `FieldError` for the first field that contradicts another field or `protocol`."""
    validate_header(scenario, protocol.name)
    if scenario.crash_model is not None and not protocol.has_file_system:
        raise FieldError(("crash_model",), f"protocol {protocol.name!r} has only the disk of the client ABI")
    for index, rule in enumerate(scenario.rules):
        _validate_rule(rule, len(scenario.clients) + len(scenario.twins), protocol, ("rules", index))
        if isinstance(rule, Inject):
            _validate_sender(rule.sender, scenario, protocol, ("rules", index, "sender"))


def validate_clients(scenario: Scenario, client_names: Collection[str]) -> None:
    """Raise `FieldError` if `scenario` names a client that is not in `client_names`."""
    references: list[tuple[KeyPath, str]] = [(("clients",), name) for name in scenario.clients]
    for index, rule in enumerate(scenario.rules):
        if isinstance(rule, Crash) and rule.client is not None:
            references.append((("rules", index, "client"), rule.client))
    for path, name in references:
        if name not in client_names:
            raise FieldError(path, f"client {name!r} has no build; builds: {', '.join(client_names)}")


def _validate_rule(rule: Rule, instance_count: int, protocol: Protocol, path: KeyPath) -> None:
    _validate_nodes(rule.at.senders, instance_count, (*path, "at", "senders"))
    if isinstance(rule, Reset) and not protocol.has_connections:
        raise FieldError((*path, "action"), f"protocol {protocol.name!r} has no connections to reset")
    if isinstance(rule, NodeRule):
        _validate_node_rule(rule, instance_count, protocol, path)
    if isinstance(rule, Join | Leave) and not protocol.has_member_changes:
        raise FieldError((*path, "action"), f"the members of protocol {protocol.name!r} cannot join or leave")
    match_types = [*protocol.message_types, *(() if needs_message(rule) else OUTPUT_TYPES)]
    if get_trigger(rule.at) is not None:
        _validate_trigger(rule, protocol, (*path, "at"))
        match_types = list(FILE_OPERATIONS)
    if isinstance(rule, NetworkRule | InjectionRule):
        _validate_nodes(rule.receivers, instance_count, (*path, "receivers"))
    elif isinstance(rule, Submit):
        _validate_nodes((rule.node,), instance_count, (*path, "node"))
    else:
        _validate_nodes(rule.nodes, instance_count, (*path, "nodes"))
    if isinstance(rule, Crash) and rule.grace_ms and not protocol.has_connections:
        raise FieldError((*path, "grace_ms"), f"needs a described daemon, not protocol {protocol.name!r}")
    if isinstance(rule, Crash) and rule.torn_writes:
        _validate_torn_writes(rule, (*path, "torn_writes"))
    if rule.at.type is not None and rule.at.type not in match_types:
        raise FieldError(
            (*path, "at", "type"),
            f"a {get_action(rule)} rule cannot match {rule.at.type!r}; expected {', '.join(match_types)}",
        )


def _validate_node_rule(rule: NodeRule, instance_count: int, protocol: Protocol, path: KeyPath) -> None:
    if not protocol.has_connections:
        raise FieldError(
            (*path, "action"), f"the rule needs a described daemon, not protocol {protocol.name!r}"
        )
    if isinstance(rule, Edit):
        _validate_nodes(rule.receivers, instance_count, (*path, "receivers"))
    if isinstance(rule, Suspend) and (rule.function is None) == (rule.call is None):
        raise FieldError(path, "set exactly one of function and call")


def _validate_trigger(rule: Rule, protocol: Protocol, path: KeyPath) -> None:
    at = rule.at
    if not protocol.has_connections:
        raise FieldError(path, f"event, log and path need a described daemon, not protocol {protocol.name!r}")
    if (at.event, at.log, at.path).count(None) != 2 or (at.path is None and at.type is not None):
        raise FieldError(path, "set only one of event, log and path, and type only with path")
    if needs_message(rule) and not isinstance(rule, NetworkRule):
        raise FieldError(path, f"a {get_action(rule)} rule starts only at a message")
    validate_pattern(at.log, set(), {"height", "round"}, (*path, "log"))


def _validate_sender(sender: int, scenario: Scenario, protocol: Protocol, path: KeyPath) -> None:
    _validate_nodes((sender,), len(scenario.clients), path)
    if not protocol.has_signatures and sender not in scenario.byzantine:
        raise FieldError(
            path, f"node {sender} is not in byzantine, and {protocol.name} messages have no signatures"
        )


def _validate_torn_writes(rule: Crash, path: KeyPath) -> None:
    if rule.disk not in POWER_LOSSES:
        raise FieldError(
            path,
            f"only a power loss tears writes: expected disk {', '.join(POWER_LOSSES)}, got {rule.disk!r}",
        )
    file, count = Counter(torn.file for torn in rule.torn_writes).most_common(1)[0]
    if count > 1:
        raise FieldError(path, f"file {file} occurs {count} times")


def _validate_nodes(nodes: Nodes | None, count: int, path: KeyPath) -> None:
    if not nodes:
        return
    for node in (min(nodes), max(nodes)):
        if not 0 <= node < count:
            raise FieldError(path, f"node index {node} is outside the range from 0 to {count - 1}")
    if len(set(nodes)) != len(nodes):
        repeated = next(node for index, node in enumerate(nodes) if node in nodes[:index])
        raise FieldError(path, f"node index {repeated} occurs twice")
