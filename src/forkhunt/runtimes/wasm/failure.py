"""Describe why a client failed."""

import ctypes
import re
from collections.abc import Callable
from typing import Final, NamedTuple

import wasmtime
from wasmtime import _ffi as ffi

from forkhunt.model.abi import OUTBOX_CAPACITY
from forkhunt.runtimes.debug_info.symbols import is_runtime_function
from forkhunt.runtimes.interface import HostLimitError
from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.compiler import describe_error
from forkhunt.runtimes.wasm.locations import SourceMap
from forkhunt.runtimes.wasm.slot import Slot
from forkhunt.runtimes.wasm.stack import WASM_STACK_SIZE

# wasmtime records 20 frames, and each has a line for every function that is inlined in it.
_BACKTRACE_LINE_LIMIT: Final = 32
_LINE_LIMIT: Final = 300
_BACKTRACE_LINE: Final = re.compile(r"^ *\d+: +0x[0-9a-f]+ - [^!\n]*!(.*)$", re.MULTILINE)
# These parts of a Rust name change with every rebuild.
_RUST_HASH: Final = re.compile(r"::h[0-9a-f]{16}$|\[[0-9a-f]{8,16}\]")
# Since Rust 1.73, the default hook ends its line with a colon, and prints the message on the next one.
_PANIC_MESSAGE: Final = re.compile(
    r"^(?:thread '.*' (?:\(\d+\) )?panicked at (?:.*:\n)?|panic|fatal error).*", re.MULTILINE
)
OUT_OF_FUEL_LINE: Final = "out of fuel: a step used more than {fuel} units"
# These lines name no function, as the one that happens to reach a limit says nothing of the cause.
_FIXED_LINES: Final = {
    layout.OUT_OF_FUEL: OUT_OF_FUEL_LINE,
    layout.STACK_EXHAUSTED: "call stack exhausted",
    layout.INVALID_OUTBOX: f"invalid outbox: it is outside the memory or exceeds {OUTBOX_CAPACITY} bytes",
    layout.INVALID_INBOX: "invalid inbox: its {inbox_size} bytes are not inside the memory",
}


class _Frame(NamedTuple):
    name: str
    is_runtime: bool
    # In the rewritten module.
    offset: int


def _make_printable(text: str) -> str:
    return "".join(character if character.isprintable() else "?" for character in text[:_LINE_LIMIT])


def take_trap(slot: Slot) -> wasmtime.Trap | None:
    """Take ownership of what the failed call returned."""
    trap, error = slot.get_field(layout.TRAP), slot.get_field(layout.ERROR)
    slot.set_field(layout.TRAP, 0)
    slot.set_field(layout.ERROR, 0)
    if error:
        cause = wasmtime.WasmtimeError._from_ptr(ctypes.cast(error, ctypes.POINTER(ffi.wasmtime_error_t)))
        raise RuntimeError(f"wasmtime failed to run a client: {describe_error(cause)}")
    return wasmtime.Trap._from_ptr(ctypes.cast(trap, ctypes.POINTER(ffi.wasm_trap_t))) if trap else None


def _list_frames(trap: wasmtime.Trap) -> list[_Frame]:
    """Return the innermost frames. Only wasmtime's message has their demangled names."""
    symbols = [frame.func_name or f"function {frame.func_index}" for frame in trap.frames]
    names = _BACKTRACE_LINE.findall(trap.message)
    if len(names) != len(symbols):  # A name contains a line break.
        names = symbols
    return [
        _Frame(_make_printable(_RUST_HASH.sub("", name)), is_runtime_function(symbol), frame.module_offset)
        for name, symbol, frame in zip(names, symbols, trap.frames, strict=True)
    ]


def _format_frame(frame: _Frame, source_map: SourceMap | None) -> list[str]:
    """Return a line for each function that is inlined at `frame`, innermost first."""
    locations = source_map.list_frames(frame.offset) if source_map and frame.offset < source_map.end else ()
    if not any(location.file for location in locations):
        return [frame.name]
    return [_make_printable(location.format_text()) for location in locations]


def _describe_cause(slot: Slot, trap_code: wasmtime.TrapCode | None, frames: list[_Frame]) -> str:
    if trap_code == wasmtime.TrapCode.STACK_OVERFLOW:
        # Another host could have smaller frames, and so another result.
        raise HostLimitError(
            f"a WebAssembly build has frames that exceed the host's {WASM_STACK_SIZE} bytes of "
            f"stack before the portable limit, in {frames[0].name if frames else 'an unknown function'}; "
            "keep fewer operands live across its recursive calls"
        )
    is_out_of_fuel = trap_code == wasmtime.TrapCode.OUT_OF_FUEL
    failure = layout.OUT_OF_FUEL if is_out_of_fuel else slot.get_field(layout.FAILURE)
    if failure == layout.HOST_OUT_OF_MEMORY:
        raise MemoryError("the operating system refused to grow a client's memory")
    if failure in _FIXED_LINES:
        fuel, inbox_size = slot.get_field(layout.FUEL_SETTING), slot.get_field(layout.INBOX_SIZE)
        return _FIXED_LINES[failure].format(fuel=fuel, inbox_size=inbox_size)
    if slot.get_field(layout.GROWTH_WAS_REFUSED):
        return f"out of memory: the limit is {slot.get_field(layout.MAXIMUM_MEMORY_SIZE)} bytes"
    if failure == layout.EXITED:
        cause = f"exit with code {slot.get_field(layout.EXIT_CODE)}"
    else:
        cause = f"trap: {trap_code.name.lower().replace('_', ' ') if trap_code else 'unknown'}"
    return next((f"{cause} in {frame.name}" for frame in frames if not frame.is_runtime), cause)


def take_failure(slot: Slot, load_source_map: Callable[[], SourceMap | None]) -> str:
    """Describe the slot's failure and free its trap, so a slot's failure can be taken only once."""
    trap = take_trap(slot)
    frames = _list_frames(trap) if trap else []
    lines = [_describe_cause(slot, trap.trap_code if trap else None, frames)]
    log = slot.read_log(slot.get_field(layout.LOG_STEP_START)).decode(errors="replace")
    if log_lines := log.strip().splitlines():
        # Go prints its goroutines after the panic message.
        panic = _PANIC_MESSAGE.search("\n".join(log_lines))
        message = panic[0].replace("\n", " ") if panic else log_lines[-1]
        lines.append(f"log: {_make_printable(message)}")
    source_map = load_source_map() if frames else None
    backtrace = [line for frame in frames for line in _format_frame(frame, source_map)]
    return "\n".join(lines + [f"  at {line}" for line in backtrace[:_BACKTRACE_LINE_LIMIT]])
