"""How a `NodeRule` reaches a daemon's node, as a SUBMIT payload, and the node's events for it."""

from collections.abc import Iterable
from typing import Final

import msgspec
from msgspec import Struct, structs

from forkhunt.model.events import DaemonEvent
from forkhunt.model.scenario import Edit, Match, Observe, Scenario, Suspend

# No transaction starts with it, because it is not UTF-8.
_PREFIX: Final = b"\xffrule "

# Their details start with the field or location, and a colon.
EDIT_EVENT, SUSPEND_EVENT, RESUME_EVENT = "message.edit", "thread.suspend", "thread.resume"
# What an `Observe` rule has seen. The details are "CHANNEL PATH KIND RECEIVER", the reason why a message has
# no fields, and a function's name.
FIELD_EVENT, UNREAD_EVENT, FUNCTION_EVENT = "observed.field", "observed.unread", "observed.function"
# As the receiver of a field.
UNKNOWN_RECEIVER: Final = -1


class RuleInput(Struct):
    """`protocol` names the plug-in that decodes and signs the node's messages."""

    protocol: str
    rule: Edit | Observe | Suspend


def encode_rule_input(protocol_name: str, rule: Edit | Observe | Suspend) -> bytes:
    """Return the payload for `rule`, without the keys that only the kernel needs."""
    return _PREFIX + msgspec.json.encode(
        RuleInput(protocol_name, structs.replace(rule, at=Match(), nodes=()))
    )


def decode_rule_input(payload: bytes) -> RuleInput | None:
    """Invert `encode_rule_input`. Return None for any other payload."""
    if not payload.startswith(_PREFIX):
        return None
    return msgspec.json.decode(payload[len(_PREFIX) :], type=RuleInput)


def format_edit_effect(rule: Edit) -> str:
    """Return what the events of `rule` have in common, as `list_effects` does."""
    return f"{EDIT_EVENT} {rule.channel} {rule.path or 'message'}"


def list_effects(events: Iterable[DaemonEvent]) -> set[str]:
    """Return each field that a run has edited, and each location at which it has suspended a thread."""
    return {
        f"{event.name} {event.detail.partition(': ')[0]}"
        for event in events
        if event.name in (EDIT_EVENT, SUSPEND_EVENT)
    }


def list_byzantine_instances(scenario: Scenario) -> list[int]:
    """Return the Byzantine nodes and their twins."""
    node_count = len(scenario.clients)
    return [*scenario.byzantine, *range(node_count, node_count + len(scenario.twins))]


def list_edited_instances(scenario: Scenario) -> list[int]:
    """Return the instances whose messages a rule edits."""
    nodes = {node for rule in scenario.rules if isinstance(rule, Edit) for node in rule.nodes}
    return [node for node in list_byzantine_instances(scenario) if node in nodes]
