"""A daemon's send function in its description, and the interface of a codec (docs/daemon-messages.md)."""

import typing
from collections import Counter
from typing import Annotated, Final, Literal

from msgspec import Meta

from forkhunt.model.documents import FieldError, KeyPath
from forkhunt.model.scenario import Record
from forkhunt.model.templates import validate_pattern

# A decoded message, or a part of one. Text is bytes, and a boolean or an enumeration is an integer.
Value = int | bytes | list["Value"] | dict[str, "Value"]
Fields = dict[str, Value]

Parameter = Literal[
    "_", "data", "length", "capacity", "channel_u8", "channel_u32", "topic", "topic_length", "socket", "node"
]
# The integer registers that hold parameters, and those that hold results.
_REGISTER_COUNTS: Final = {"go": (9, 9), "system_v": (6, 2)}
_Offsets = Annotated[tuple[Annotated[int, Meta(ge=0, lt=1 << 20)], ...], Meta(max_length=16)]


class MessageCodec(typing.Protocol):
    """Converts between bytes and fields. A plug-in's `message_codecs` create one from a description's schema.

    Every method is a pure function. ValueError has the reason why it does not accept its arguments.
    """

    def decode(self, message_type: str, data: bytes) -> Fields:
        """Return the fields of `data`, also those that the encoding omits for their default value."""

    def encode(self, message_type: str, fields: Fields) -> bytes:
        """Invert `decode`. Integers wrap around. A missing field, or a list of any length, is no error."""

    def create_example(self, message_type: str) -> Fields:
        """Return a message with every field that the type can have, and one item in each list."""


class Channel(Record):
    """The messages of one `type`: those with the channel number `id`, or a topic that matches `topic`."""

    type: str
    id: Annotated[int, Meta(ge=0, lt=1 << 32)] | None = None
    topic: str | None = None


class MessageHook(Record):
    """The `functions` that send one encoded message. `parameters` names their integer registers in order.

    Each of `receiver_offsets` is a chain of loads from the parameter `socket` or `node` to the real value.
    For a dropped message, a function returns `results`. The plug-in signs with the templates in `signing`.
    """

    functions: Annotated[tuple[str, ...], Meta(min_length=1, max_length=16)]
    abi: Literal["go", "system_v"]
    parameters: tuple[Parameter, ...]
    encoding: str
    channels: Annotated[dict[Annotated[str, Meta(pattern=r"^[a-z0-9_]{1,40}$")], Channel], Meta(min_length=1)]
    schema: str = ""
    receiver_offsets: Annotated[tuple[_Offsets, ...], Meta(max_length=8)] = ()
    results: tuple[Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)] | Literal["length"], ...] = ()
    signing: dict[str, str] = {}

    @property
    def has_receivers(self) -> bool:
        """Whether a call sends to one node, which its parameters identify."""
        return not {"socket", "node"}.isdisjoint(self.parameters)


def _validate_parameters(hook: MessageHook, path: KeyPath) -> None:
    counts: Counter[str] = Counter(name for name in hook.parameters if name != "_")
    if repeated := [name for name, count in counts.items() if count > 1]:
        raise FieldError(path, f"{repeated[0]!r} occurs more than once")
    required = ("data", "length", *(("topic", "topic_length") if "topic_length" in counts else ()))
    if missing := [name for name in required if name not in counts]:
        raise FieldError(path, f"{missing[0]!r} is missing")
    for group in ("channel_u8", "channel_u32", "topic"), ("socket", "node"):
        if sum(counts[name] for name in group) > 1:
            raise FieldError(path, f"expected at most one of {', '.join(group)}")


def validate_message_hook(hook: MessageHook, path: KeyPath) -> None:
    """Raise `FieldError` if the keys of the table at `path` contradict each other."""
    for key, limit in zip(("parameters", "results"), _REGISTER_COUNTS[hook.abi], strict=True):
        if (count := len(getattr(hook, key))) > limit:
            raise FieldError((*path, key), f"the ABI {hook.abi!r} has {limit} such registers, got {count}")
    _validate_parameters(hook, (*path, "parameters"))
    if hook.receiver_offsets and not hook.has_receivers:
        raise FieldError((*path, "receiver_offsets"), "needs the parameter 'socket' or 'node'")
    has_id = not {"channel_u8", "channel_u32"}.isdisjoint(hook.parameters)
    expected_keys = {"id": has_id, "topic": "topic" in hook.parameters}
    if len(hook.channels) > 1 and not any(expected_keys.values()):
        raise FieldError(
            (*path, "channels"), "expected one channel, since no parameter is a channel or topic"
        )
    for name, channel in hook.channels.items():
        for key, is_expected in expected_keys.items():
            if (getattr(channel, key) is not None) != is_expected:
                problem = "missing" if is_expected else "no parameter has its value"
                raise FieldError((*path, "channels", name, key), problem)
        validate_pattern(channel.topic, set(), set(), (*path, "channels", name, "topic"))
