"""The stored keys of behaviors and triggers, from which finding and report ids are hashed.

This encoding is frozen: a change gives known bugs new ids.
"""

import hashlib
from typing import Final

from forkhunt.model.behavior import Behavior, BehaviorKind
from forkhunt.model.triggers import Trigger

# A prefix precedes any shorter one that it starts with.
PREFIXES: Final[dict[BehaviorKind, str]] = {
    "unjustified_value": "finalizes without evidence on ",
    "different_value": "finalizes ",
    "different_message": "sends a different ",
    "unjustified_message": "sends an unjustified ",
    "fork": "forks",
    "mixed_fork": "agrees with itself here, but a mixed cluster forks",
}
LABEL_SEPARATOR: Final = " instead of "
RESTART_SUFFIX: Final = " after a restart"
HEADER_PREFIX: Final = "genesis: "
FEATURE_SEPARATOR: Final = " & "


def encode_behavior(behavior: Behavior, *, is_execution: bool = False) -> str:
    """Return the key of `behavior`. That of a cause with `is_execution` has only the labels."""
    prefix = "" if is_execution else PREFIXES[behavior.kind]
    labels = LABEL_SEPARATOR.join(filter(None, (behavior.label, behavior.expected_label)))
    return prefix + labels + (RESTART_SUFFIX if behavior.is_after_restart else "")


def encode_trigger(trigger: Trigger) -> tuple[str, ...]:
    """Return one key for each header feature and each rule of `trigger`."""
    header_keys = (HEADER_PREFIX + feature for feature in trigger.header)
    return tuple(sorted((*header_keys, *map(FEATURE_SEPARATOR.join, trigger.rules))))


def hash_keys(*keys: object) -> str:
    """Return the signature of `keys`, which are strings and tuples of strings."""
    return hashlib.sha256(repr(keys).encode()).hexdigest()[:16]


def compute_signature(clients: tuple[str, ...], behavior: Behavior, trigger: Trigger, is_fork: bool) -> str:
    """Return the signature of a cause without evidence from inside the builds."""
    return hash_keys(clients, encode_behavior(behavior, is_execution=not is_fork), encode_trigger(trigger))
