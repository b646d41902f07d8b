"""Applies the `Edit` rules of one instance to its daemon's messages, and observes their fields."""

from collections.abc import Callable
from functools import lru_cache
from typing import Final

import msgspec
from msgspec import structs

from forkhunt.files.plugins import load_protocol
from forkhunt.model.daemon import Launch
from forkhunt.model.message_edits import apply_edit, create_codec, list_fields, select_values, split_path
from forkhunt.model.messages import Fields, MessageCodec, MessageHook, Value
from forkhunt.model.node_rules import EDIT_EVENT, FIELD_EVENT, UNKNOWN_RECEIVER, UNREAD_EVENT
from forkhunt.model.scenario import Edit
from forkhunt.runtimes.native.process import Process
from forkhunt.runtimes.native.send_calls import MAX_MESSAGE_SIZE, SendCalls
from forkhunt.runtimes.work_clock import charge_work

# The daemon can queue a message, so its memory is never reused. Beyond the capacity, messages stay unchanged.
_BUFFER_SIZE: Final = 1 << 20
_BUFFER_CAPACITY: Final = 64 << 20
_ALIGNMENT: Final = 16
_MAX_HISTORY_LENGTH: Final = 64
# For each rule, so that a run's records stay few.
_MAX_EVENT_COUNT: Final = 16
_SHOWN_LENGTH: Final = 48
_DECODING_WORK: Final = 40


@lru_cache(maxsize=16)
def _load_codec(protocol_name: str, encoded_hook: bytes) -> MessageCodec:
    return create_codec(load_protocol(protocol_name), msgspec.msgpack.decode(encoded_hook, type=MessageHook))


def _format_values(values: list[Value]) -> str:
    match values:
        case []:
            return "nothing"
        case [bytes() as data]:
            return f"{len(data)} bytes {data[:8].hex()}".rstrip()
        case [list() as items]:
            return f"{len(items)} items"
        case [dict()]:
            return "a message"
    return str(values[0] if len(values) == 1 else values)[:_SHOWN_LENGTH]


class _ActiveEdit:
    """`history` has the last different values at the rule's path, the latest last."""

    def __init__(self, rule: Edit, end_ns: int) -> None:
        self.rule, self.end_ns, self.selectors = rule, end_ns, split_path(rule.path)
        self.history: list[Value] = []
        self.event_count = 0

    def borrow_value(self, current: Value) -> Value | None:
        """Return the earlier value that the rule selects, if any, and remember `current`."""
        earlier = [value for value in self.history if value != current]
        self.history = [*earlier[-_MAX_HISTORY_LENGTH:], current]
        return earlier[-1 - self.rule.value % len(earlier)] if earlier else None


class MessageEditor:
    """The send function has a hook only while a rule is active, so that other runs are as without one."""

    def __init__(
        self,
        hook: MessageHook,
        protocol_name: str,
        launch: Launch,
        process: Process,
        add_event: Callable[[str, str], None],
    ) -> None:
        self._hook, self._protocol_name, self.process, self._add_event = (
            hook,
            protocol_name,
            process,
            add_event,
        )
        self._encoded_hook = msgspec.msgpack.encode(structs.replace(hook, signing={}))
        self._calls = SendCalls(hook, process.get_hooks(), self._store_message, self._handle_call)
        self._hosts = [address.host for address in launch.addresses]
        self._edits: list[_ActiveEdit] = []
        self._observation_end_ns = 0
        self._observed: set[tuple[str, str]] = set()
        self._buffer_address = self._buffer_end = self._mapped_size = 0

    @property
    def _codec(self) -> MessageCodec:
        """All instances share it, and a snapshot does not copy it."""
        return _load_codec(self._protocol_name, self._encoded_hook)

    def start_edit(self, rule: Edit, end_ns: int) -> None:
        """Apply `rule` until `end_ns`, after the rules that have started earlier."""
        self._edits.append(_ActiveEdit(rule, end_ns))
        self._calls.attach()

    def start_observation(self, end_ns: int) -> None:
        """Add an event for each new field until `end_ns`."""
        self._observation_end_ns = max(self._observation_end_ns, end_ns)
        self._calls.attach()

    def _store_message(self, message: bytes) -> int | None:
        # An empty message needs an address too.
        size = len(message) + _ALIGNMENT & -_ALIGNMENT
        if self._buffer_address + size > self._buffer_end:
            buffer_size = size + _BUFFER_SIZE & -_BUFFER_SIZE
            if self._mapped_size + buffer_size > _BUFFER_CAPACITY:
                return None
            self._buffer_address = self.process.allocate_memory(buffer_size)
            self._buffer_end = self._buffer_address + buffer_size
            self._mapped_size += buffer_size
        address, self._buffer_address = self._buffer_address, self._buffer_address + size
        self.process.get_hooks().sandbox.write(address, message + b"\0")
        return address

    def _find_receiver(self) -> int:
        for value in self._calls.list_receiver_values() if self._hook.has_receivers else ():
            if "node" in self._hook.parameters:
                if value < len(self._hosts):
                    return value
            elif (host := self.process.find_peer_host(value)) in self._hosts:
                return self._hosts.index(host)
        return UNKNOWN_RECEIVER

    def _add_observation(self, name: str, detail: str) -> None:
        if (name, detail) not in self._observed:
            self._observed.add((name, detail))
            self._add_event(name, detail)

    def _handle_call(self) -> None:
        now_ns = self.process.scheduler.get_time()
        is_observing = now_ns < self._observation_end_ns
        self._edits = [edit for edit in self._edits if now_ns < edit.end_ns]
        if not (is_observing or self._edits):
            self._calls.detach()
            return
        channel = ""
        try:
            channel, receiver = self._calls.read_channel(), self._find_receiver()
            edits = [
                edit
                for edit in self._edits
                if edit.rule.channel == channel
                and (edit.rule.receivers is None or receiver in edit.rule.receivers)
            ]
            if not (is_observing or edits):
                return
            charge_work(_DECODING_WORK)
            data = self._calls.read_message()
            fields = self._codec.decode(self._hook.channels[channel].type, data)
        except ValueError as error:
            if is_observing and len(self._observed) < _MAX_HISTORY_LENGTH**2:
                self._add_observation(UNREAD_EVENT, f"{channel} {error}")
            return
        for path, kind in list_fields(fields) if is_observing else ():
            self._add_observation(FIELD_EVENT, f"{channel} {path} {kind} {receiver}")
        if edits and (messages := self._edit_message(channel, receiver, data, fields, edits)) != [data]:
            self._calls.replace_call(messages)

    def _edit_message(
        self, channel: str, receiver: int, data: bytes, original: Fields, edits: list[_ActiveEdit]
    ) -> list[bytes]:
        """Return what to send instead of `data`. Copies follow the message as the daemon made it."""
        fields, copy_count = original, 0
        for edit in edits:
            rule = edit.rule
            if not (values := select_values(fields, edit.selectors)):
                continue
            if rule.operation == "drop":
                self._add_edit_event(edit, receiver, "dropped")
                return []
            fields = apply_edit(
                fields, rule, edit.borrow_value(values[0]) if rule.operation == "borrow" else None
            )
            copy_count = max(copy_count, rule.copy_count)
            if (new_values := select_values(fields, edit.selectors)) != values or rule.copy_count:
                self._add_edit_event(
                    edit, receiver, f"{_format_values(values)} -> {_format_values(new_values)}"
                )
        edited = data
        if fields != original:
            if self._hook.signing:
                protocol = load_protocol(self._protocol_name)
                fields = protocol.sign_message(channel, original, fields, self._hook.signing)
            edited = self._codec.encode(self._hook.channels[channel].type, fields)
        if len(edited) > MAX_MESSAGE_SIZE:
            return [data]
        return [data, *[edited] * copy_count] if copy_count else [edited]

    def _add_edit_event(self, edit: _ActiveEdit, receiver: int, change: str) -> None:
        edit.event_count += 1
        if edit.event_count <= _MAX_EVENT_COUNT:
            target = "" if receiver == UNKNOWN_RECEIVER else f" for node {receiver}"
            self._add_event(
                EDIT_EVENT, f"{edit.rule.channel} {edit.rule.path or 'message'}: {change}{target}"
            )
