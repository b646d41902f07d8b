"""One connection of gdb: takes its commands, moves the cursor, and reports each stop."""

import signal
from collections.abc import Mapping
from typing import Final

from forkhunt.debugger import movements
from forkhunt.debugger.cursor import Cursor, Request, Script
from forkhunt.debugger.inspection import FileServer, encode_memory, encode_object, encode_registers
from forkhunt.debugger.packets import MAX_PACKET_SIZE, PacketStream
from forkhunt.files.native.archive import EXECUTABLE_PATH
from forkhunt.model.errors import InputError
from forkhunt.model.text import escape_text
from forkhunt.runtimes.native import stub

_FEATURES: Final = (
    b"PacketSize=%x;QStartNoAckMode+;swbreak+;ReverseContinue+;ReverseStep+;qXfer:features:read+;"
    b"qXfer:auxv:read+;qXfer:exec-file:read+" % MAX_PACKET_SIZE
)
_TARGET: Final = b"<target><architecture>i386:x86-64</architecture><osabi>GNU/Linux</osabi></target>"
# gdb has its own numbers for signals.
_INTERRUPT, _TRAP, _ABORT = 2, 5, 6
_FAULT_NUMBERS: Final[dict[int, int]] = {
    signal.SIGILL: 4,
    signal.SIGFPE: 8,
    signal.SIGBUS: 10,
    signal.SIGSEGV: 11,
}
_REFUSAL: Final = b"E01"


class DebugSession:
    """`files` are those of the node's build, by path."""

    def __init__(self, cursor: Cursor, stream: PacketStream, files: Mapping[str, bytes]) -> None:
        self._cursor, self._stream, self._files = cursor, stream, FileServer(files)
        self._breakpoints: set[int] = set()
        # The threads that gdb has selected, by the letter of `H`: g for registers, and c for steps.
        self._thread_ids: dict[bytes, int] = {}

    def serve_commands(self, event_count: int) -> Script[None]:
        """Stop at the first instruction from `event_count` on, and serve gdb until it leaves."""
        cursor = self._cursor
        yield Request(end_event=event_count, is_restart=True)
        if not cursor.thread_ids:
            raise InputError(f"node {cursor.step.node} does not run its executable in this part of the run")
        while (packet := self._stream.read_packet()) is not None and not packet.startswith((b"k", b"vKill")):
            if packet.startswith((b"c", b"C", b"s", b"S", b"bc", b"bs")):
                reply = yield from self._move_cursor(packet)
            else:
                reply = self._answer_packet(packet)
            self._stream.write_packet(reply)
            if packet.startswith(b"D"):
                return

    def _get_thread_id(self, letter: bytes) -> int:
        thread_id, scheduler = self._thread_ids.get(letter), self._cursor.scheduler
        return thread_id if thread_id is not None and thread_id in scheduler.threads else scheduler.current.id

    def _encode_stop(self, number: int, reason: bytes = b"") -> bytes:
        self._thread_ids.pop(b"g", None)
        return b"T%02xthread:%x;%b" % (number, self._cursor.scheduler.current.id, reason)

    def _print_text(self, text: str) -> None:
        self._stream.write_packet(b"O" + f"{escape_text(text)}\n".encode().hex().encode())

    def _move_cursor(self, packet: bytes) -> Script[bytes]:
        cursor, was_at_end = self._cursor, self._cursor.is_at_end
        thread_id = self._get_thread_id(b"c")
        if packet in (b"bc", b"bs"):
            is_step = packet == b"bs"
            has_moved = yield from (
                movements.step_backward(cursor, thread_id)
                if is_step
                else movements.continue_backward(cursor, self._breakpoints)
            )
            if not has_moved:
                return self._encode_stop(_TRAP, b"replaylog:begin;")
        elif is_step := packet[:1] in b"sS":
            yield from movements.step_forward(cursor, thread_id)
        else:
            yield from movements.continue_forward(cursor, self._breakpoints, self._stream.is_interrupted)
        if cursor.is_at_end:
            return self._report_end(is_repeated=was_at_end)
        if is_step:
            return self._encode_stop(_TRAP)
        is_at_breakpoint = cursor.get_address() in self._breakpoints
        return self._encode_stop(_TRAP, b"swbreak:;") if is_at_breakpoint else self._encode_stop(_INTERRUPT)

    def _report_end(self, *, is_repeated: bool) -> bytes:
        cursor = self._cursor
        if cursor.failure and not is_repeated:
            self._print_text(f"Node {cursor.step.node} has failed: {cursor.failure.splitlines()[0]}")
            return self._encode_stop(
                _FAULT_NUMBERS.get(cursor.sandbox.frame[stub.SIGNAL_INFO_OFFSET], _ABORT)
            )
        if cursor.step.has_crashed:
            self._print_text(
                f"The scenario crashes node {cursor.step.node} here. A later --at gives its restart."
            )
        return self._encode_stop(_TRAP, b"replaylog:end;")

    def _answer_packet(self, packet: bytes) -> bytes:
        try:
            return (
                self._answer_query(packet)
                if packet.startswith((b"q", b"Q", b"v"))
                else self._answer_command(packet)
            )
        except (ValueError, IndexError):
            return _REFUSAL

    def _answer_command(self, packet: bytes) -> bytes:
        """An empty reply says that a packet is not supported."""
        cursor, letter, arguments = self._cursor, packet[:1], packet[1:].split(b",")
        match letter:
            case b"?":
                return self._encode_stop(_TRAP)
            case b"g":
                return encode_registers(cursor, self._get_thread_id(b"g"))
            case b"m":
                return encode_memory(cursor, int(arguments[0], 16), int(arguments[1], 16))
            case b"Z" | b"z" if arguments[0] in (b"0", b"1"):
                (self._breakpoints.add if letter == b"Z" else self._breakpoints.discard)(
                    int(arguments[1], 16)
                )
            case b"H":
                self._thread_ids[packet[1:2]] = int(packet[2:], 16)
            case b"T" if int(packet[1:], 16) not in cursor.scheduler.threads:
                return _REFUSAL
            case b"G" | b"P" | b"M" | b"X":
                return _REFUSAL  # A write would change the run.
            case _ if letter not in (b"T", b"D"):
                return b""
        return b"OK"

    def _answer_query(self, packet: bytes) -> bytes:
        cursor = self._cursor
        objects = {
            b"features": _TARGET,
            b"auxv": cursor.auxiliary_vector,
            b"exec-file": EXECUTABLE_PATH.encode(),
        }
        match packet.split(b":"):
            case [b"qSupported", *_]:
                return _FEATURES
            case [b"QStartNoAckMode"]:
                self._stream.sends_acknowledgments = False
                return b"OK"
            case [b"qXfer", name, b"read", _, offset_and_size] if name in objects:
                return encode_object(objects[name], offset_and_size)
            case [b"vFile", operation, arguments]:
                return self._files.answer_request(operation, arguments.split(b","))
            case [b"qAttached", *_]:
                return b"1"
            case [b"qC"]:
                return b"QC%x" % cursor.scheduler.current.id
            case [b"qfThreadInfo"]:
                thread_ids = dict.fromkeys((cursor.scheduler.current.id, *cursor.scheduler.threads))
                return b"m" + b",".join(b"%x" % thread_id for thread_id in sorted(thread_ids))
            case [b"qsThreadInfo"]:
                return b"l"
        if packet.startswith(b"qRcmd,"):
            self._print_text(
                f"Node {cursor.step.node} is at {cursor.step.time_ms} ms, event {cursor.step.event_count}."
            )
            return b"OK"
        return b""
