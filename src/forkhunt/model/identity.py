"""The stored keys of behaviors and triggers, from which finding and report ids are hashed.

This encoding is frozen: a change gives known bugs new ids. Version 1 stored causes in it.
"""

import hashlib
from collections.abc import Sequence
from typing import Final

from forkhunt.model.behavior import Behavior, BehaviorKind
from forkhunt.model.triggers import Trigger

# A prefix precedes any shorter one that it starts with.
_PREFIXES: Final[dict[BehaviorKind, str]] = {
    "unjustified_value": "finalizes without evidence on ",
    "different_value": "finalizes ",
    "different_message": "sends a different ",
    "unjustified_message": "sends an unjustified ",
    "fork": "forks",
    "mixed_fork": "agrees with itself here, but a mixed cluster forks",
}
_LABEL_SEPARATOR: Final = " instead of "
_RESTART_SUFFIX: Final = " after a restart"
_HEADER_PREFIX: Final = "genesis: "
_FEATURE_SEPARATOR: Final = " & "


def encode_behavior(behavior: Behavior, *, is_execution: bool = False) -> str:
    """Return the key of `behavior`. That of a cause with `is_execution` has only the labels."""
    prefix = "" if is_execution else _PREFIXES[behavior.kind]
    labels = _LABEL_SEPARATOR.join(filter(None, (behavior.label, behavior.expected_label)))
    return prefix + labels + (_RESTART_SUFFIX if behavior.is_after_restart else "")


def decode_behavior(key: str, *, is_execution: bool) -> Behavior:
    """Invert `encode_behavior`."""
    kinds = (kind for kind, prefix in _PREFIXES.items() if not is_execution and key.startswith(prefix))
    kind: BehaviorKind = next(kinds, "different_value")
    labels = key if is_execution else key.removeprefix(_PREFIXES[kind])
    if kind == "different_value":
        label, _, expected_label = labels.partition(_LABEL_SEPARATOR)
        return Behavior(kind, label, expected_label)
    return Behavior(kind, labels.removesuffix(_RESTART_SUFFIX), "", labels.endswith(_RESTART_SUFFIX))


def encode_trigger(trigger: Trigger) -> tuple[str, ...]:
    """Return one key for each header feature and each rule of `trigger`."""
    header_keys = (_HEADER_PREFIX + feature for feature in trigger.header)
    return tuple(sorted((*header_keys, *map(_FEATURE_SEPARATOR.join, trigger.rules))))


def decode_trigger(keys: Sequence[str]) -> Trigger:
    """Invert `encode_trigger`."""
    header = (key.removeprefix(_HEADER_PREFIX) for key in keys if key.startswith(_HEADER_PREFIX))
    rules = (tuple(key.split(_FEATURE_SEPARATOR)) for key in keys if not key.startswith(_HEADER_PREFIX))
    return Trigger(tuple(header), tuple(sorted(rules)))


def hash_keys(*keys: object) -> str:
    """Return the signature of `keys`, which are strings and tuples of strings."""
    return hashlib.sha256(repr(keys).encode()).hexdigest()[:16]


def compute_signature(clients: tuple[str, ...], behavior: Behavior, trigger: Trigger, is_fork: bool) -> str:
    """Return the signature of a cause without evidence from inside the builds."""
    return hash_keys(clients, encode_behavior(behavior, is_execution=not is_fork), encode_trigger(trigger))
