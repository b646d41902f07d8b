"""Reads and changes the calls of a daemon's send function, in Go's register ABI or the System V ABI."""

import re
from collections.abc import Callable, Sequence
from typing import Final, NamedTuple

from forkhunt.model.documents import FieldError
from forkhunt.model.messages import MessageHook
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.functions import FunctionTable, can_have_hook
from forkhunt.runtimes.native.hooks import Hooks
from forkhunt.runtimes.native.stub import R8, R9, R10, R11, R14, RAX, RBX, RCX, RDI, RDX, RIP, RSI, RSP

MAX_MESSAGE_SIZE: Final = 8 << 20
_GO_REGISTERS: Final = (RAX, RBX, RCX, RDI, RSI, R8, R9, R10, R11)
_PARAMETER_REGISTERS: Final = {"go": _GO_REGISTERS, "system_v": (RDI, RSI, RDX, RCX, R8, R9)}
_RESULT_REGISTERS: Final = {"go": _GO_REGISTERS, "system_v": (RAX, RDX)}
# The upper bits of a register are undefined for a narrower parameter.
_MASKS: Final = {"channel_u8": 0xFF} | dict.fromkeys(("length", "channel_u32", "topic_length"), 0xFFFFFFFF)
_MAX_TOPIC_SIZE: Final = 4096
_WORD_SIZE: Final = 8
_MAX_INSTRUCTION_SIZE: Final = 15


def find_send_addresses(hook: MessageHook, table: FunctionTable) -> dict[int, int]:
    """Return the entry of each send function, by the address of its hook. A wrong name is a `FieldError`."""
    addresses = {}
    for index, name in enumerate(hook.functions):
        if not (functions := table.find_functions(name)):
            raise FieldError(("daemon", "messages", "functions", index), table.describe_missing_name(name))
        for function in functions:
            if not (body := table.decode_body(function)) or not can_have_hook(body[0]):
                problem = f"the first instruction of {function.symbol!r} cannot have a breakpoint"
                raise FieldError(("daemon", "messages", "functions", index), problem)
            addresses[body[0].ip] = function.start
    return addresses


class _Repetition(NamedTuple):
    """The `messages` that are left to send by calls like the one that had `registers` and `stack_bounds`."""

    registers: list[int]
    stack_bounds: tuple[int, ...]
    entry: int
    return_address: int
    messages: list[bytes]


class SendCalls:
    """Calls `on_call` at each call of a send function, between `attach` and `detach`.

    `store_message` copies a message into the process and returns its address, or None if no memory is left.
    """

    def __init__(
        self,
        hook: MessageHook,
        hooks: Hooks,
        store_message: Callable[[bytes], int | None],
        on_call: Callable[[], None],
    ) -> None:
        self._hook, self._hooks, self._sandbox = hook, hooks, hooks.sandbox
        self._store_message, self._on_call = store_message, on_call
        self._entries = find_send_addresses(hook, hooks.table)
        self._register_indexes = dict(zip(hook.parameters, _PARAMETER_REGISTERS[hook.abi], strict=False))
        # By `_identify_frame`.
        self._repetitions: dict[tuple[int, int], _Repetition] = {}

    def attach(self) -> None:
        self._hooks.add(self._entries, self._handle_call)

    def detach(self) -> None:
        self._hooks.remove(self._entries, self._handle_call)

    def _handle_call(self) -> bool:
        if not self._repetitions or self._identify_frame(_WORD_SIZE) not in self._repetitions:
            self._on_call()
        return False

    def _read_parameter(self, name: str) -> int:
        return self._sandbox.registers[self._register_indexes[name]] & _MASKS.get(name, -1)  # type: ignore[index]

    def read_message(self) -> bytes:
        """Return the message of the current call. ValueError means that its parameters are not one."""
        address, size = self._read_parameter("data"), self._read_parameter("length")
        try:
            if size <= MAX_MESSAGE_SIZE:
                return self._sandbox.read(address, size) if size else b""
        except SystemCallError:
            pass
        raise ValueError(f"data = {address:#x} and length = {size} are not a readable message")

    def read_channel(self) -> str:
        """Return the name of the current call's channel. ValueError means that it has none."""
        channels, parameters = self._hook.channels, self._register_indexes
        if "topic" in parameters:
            topic = self._read_topic()
            names = [name for name, channel in channels.items() if re.search(channel.topic or "", topic)]
            text = f"the topic {topic!r}"
        elif id_names := [name for name in ("channel_u8", "channel_u32") if name in parameters]:
            number = self._read_parameter(id_names[0])
            names = [name for name, channel in channels.items() if channel.id == number]
            text = f"the id {number:#x}"
        else:
            return next(iter(channels))
        if not names:
            raise ValueError(f"no channel has {text}")
        return names[0]

    def _read_topic(self) -> str:
        address = self._read_parameter("topic")
        try:
            if "topic_length" not in self._register_indexes:
                return self._sandbox.read_string(address)
            size = min(self._read_parameter("topic_length"), _MAX_TOPIC_SIZE)
            return self._sandbox.read(address, size).decode(errors="replace")
        except SystemCallError:
            raise ValueError(f"topic = {address:#x} is not a readable text") from None

    def list_receiver_values(self) -> list[int]:
        """Return the descriptor or node index at the end of each chain of `receiver_offsets` that has one."""
        name, values = "socket" if "socket" in self._register_indexes else "node", []
        for offsets in self._hook.receiver_offsets or ((),):
            try:
                value = self._read_parameter(name)
                for offset in offsets:
                    (value,) = self._sandbox.read_words(value + offset, 1)
                values.append(value & 0xFFFFFFFF)
            except (SystemCallError, OverflowError):
                continue
        return values

    def replace_call(self, messages: Sequence[bytes]) -> None:
        """Make the current call send `messages` in order, instead of its own."""
        sandbox, registers = self._sandbox, self._sandbox.registers
        (return_address,) = sandbox.read_words(registers[RSP], 1)
        if not messages:
            length = self._read_parameter("length")
            for index, result in zip(_RESULT_REGISTERS[self._hook.abi], self._hook.results, strict=False):
                registers[index] = length if result == "length" else result
            registers[RIP], registers[RSP] = return_address, registers[RSP] + _WORD_SIZE
            return
        if messages[1:] and self._can_hook_return(return_address := return_address - self._hooks.base):
            entry = self._entries[self._hooks.get_address()]
            self._repetitions[self._identify_frame(_WORD_SIZE)] = _Repetition(
                registers.tolist(), self._read_stack_bounds(), entry, return_address, list(messages[1:])
            )
            self._hooks.add([return_address], self._handle_return)
        self._set_message(messages[0])

    def _can_hook_return(self, address: int) -> bool:
        from iced_x86 import Decoder

        ends = range(address + _MAX_INSTRUCTION_SIZE, address, -1)
        code = next(filter(None, (self._hooks.table.read_code(address, end) for end in ends)), b"")
        return can_have_hook(Decoder(64, code).decode())

    def _set_message(self, message: bytes) -> None:
        if (address := self._store_message(message)) is not None:
            for name, value in ("data", address), ("length", len(message)), ("capacity", len(message)):
                if (index := self._register_indexes.get(name)) is not None:  # type: ignore[call-overload]
                    self._sandbox.registers[index] = value

    def _read_stack_bounds(self) -> tuple[int, ...]:
        """Return the start and end of the goroutine's stack, which Go moves when it grows or shrinks."""
        return self._sandbox.read_words(self._sandbox.registers[R14], 2) if self._hook.abi == "go" else (0, 0)

    def _identify_frame(self, offset: int) -> tuple[int, int]:
        """Identify the caller's frame, whose stack pointer is `offset` above the current one."""
        registers = self._sandbox.registers
        goroutine = registers[R14] if self._hook.abi == "go" else 0
        return goroutine, registers[RSP] + offset - self._read_stack_bounds()[1]

    def _handle_return(self) -> bool:
        """Call the function again. The caller has run no instruction, so its frame is as at its own call."""
        registers, address = self._sandbox.registers, self._hooks.get_address()
        repetition = self._repetitions.get(frame := self._identify_frame(0))
        if repetition is None or repetition.return_address != address:
            return False
        if not repetition.messages:
            del self._repetitions[frame]
            if all(other.return_address != address for other in self._repetitions.values()):
                self._hooks.remove([address], self._handle_return)
            return False
        (start, end), shift = (
            repetition.stack_bounds,
            self._read_stack_bounds()[1] - repetition.stack_bounds[1],
        )
        # RDX has the context of a Go closure, and RAX the count of a variadic C call's vector registers.
        for index in {*_PARAMETER_REGISTERS[self._hook.abi], RDX, RAX}:
            value = repetition.registers[index]
            registers[index] = value + shift * (start <= value < end)
        registers[RSP] -= _WORD_SIZE
        self._sandbox.write_words(registers[RSP], registers[RIP])
        registers[RIP] = self._hooks.base + repetition.entry
        self._set_message(repetition.messages.pop(0))
        return False
