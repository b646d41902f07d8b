"""Answers gdb's questions about the stopped process and its files. Nothing here changes the process."""

import struct
from collections.abc import Mapping
from contextlib import suppress
from typing import Final

from forkhunt.debugger.cursor import Cursor
from forkhunt.debugger.packets import MAX_PACKET_SIZE, escape_bytes
from forkhunt.runtimes.native import stub
from forkhunt.runtimes.native.errors import SystemCallError

# The order of gdb's registers for x86-64.
_GENERAL_REGISTERS: Final = "rax rbx rcx rdx rsi rdi rbp rsp r8 r9 r10 r11 r12 r13 r14 r15 rip".split()  # noqa: SIM905
_SEGMENT_REGISTERS: Final = struct.pack("<6I", 0x33, 0x2B, 0, 0, 0, 0)
_X87_SIZE: Final = 8 * 10 + 8 * 4
# Offsets in an FXSAVE area.
_MXCSR: Final = slice(24, 28)
_XMM_REGISTERS: Final = slice(160, 416)
# The errno values and the `struct stat` of gdb's file protocol.
_NO_FILE, _BAD_DESCRIPTOR = b"F-1,2", b"F-1,9"
_FILE_STATUS: Final = struct.Struct(">7I3Q3I")


def encode_registers(cursor: Cursor, thread_id: int) -> bytes:
    """Return the reply to `g`. An x stands for half a byte that is not available."""
    scheduler, sandbox = cursor.scheduler, cursor.sandbox
    thread = scheduler.threads.get(thread_id, scheduler.current)
    is_current = thread is scheduler.current
    frame = bytes(sandbox.frame) if is_current else thread.frame
    values = struct.unpack_from(f"<{stub.REGISTER_COUNT}Q", frame, stub.REGISTERS_OFFSET)
    registers = dict(zip(stub.REGISTER_NAMES, values, strict=True))
    general = struct.pack(
        "<17QI", *(registers[name] for name in _GENERAL_REGISTERS), registers["flags"] & 0xFFFFFFFF
    )
    fpu_offset = (
        struct.unpack_from("<q", frame, stub.FPU_POINTER_OFFSET)[0] - sandbox.words[stub.FRAME_ADDRESS]
    )
    area = frame[max(0, fpu_offset) :].ljust(_XMM_REGISTERS.stop, b"\0")
    bases = struct.pack("<3q", -1, sandbox.words[stub.FS_BASE] if is_current else thread.fs_base, 0)
    parts = (
        (general + _SEGMENT_REGISTERS).hex(),
        "xx" * _X87_SIZE,
        (area[_XMM_REGISTERS] + area[_MXCSR] + bases).hex(),
    )
    return "".join(parts).encode()


def encode_memory(cursor: Cursor, address: int, size: int) -> bytes:
    """Return the reply to `m`: the readable start of the range, or an error."""
    data, end = b"", address + min(size, MAX_PACKET_SIZE // 2)
    with suppress(SystemCallError, OverflowError):
        while (start := address + len(data)) < end:
            data += cursor.sandbox.read_unchecked(
                start, min(end - start, stub.PAGE_SIZE - start % stub.PAGE_SIZE)
            )
    return data.hex().encode() or b"E14"


def encode_object(content: bytes, offset_and_size: bytes) -> bytes:
    """Return the reply to a `qXfer` read of `content`."""
    offset, size = (int(number, 16) for number in offset_and_size.split(b","))
    part = content[offset : offset + min(size, MAX_PACKET_SIZE // 2)]
    return (b"m" if offset + len(part) < len(content) else b"l") + escape_bytes(part)


class FileServer:
    """Serves `vFile` for the `files` of a build, by path. So gdb needs no copy of the executable."""

    def __init__(self, files: Mapping[str, bytes]) -> None:
        self._descriptors = {path.encode().hex().encode(): index for index, path in enumerate(files)}
        self._contents = list(files.values())

    def answer_request(self, operation: bytes, arguments: list[bytes]) -> bytes:
        """Return the reply to `vFile:OPERATION:ARGUMENTS`."""
        if operation in (b"setfs", b"close"):
            return b"F0"
        if operation == b"open":
            return b"F%x" % self._descriptors[arguments[0]] if arguments[0] in self._descriptors else _NO_FILE
        if operation not in (b"pread", b"fstat"):
            return b""
        descriptor, *numbers = (int(item, 16) for item in arguments)
        if not 0 <= descriptor < len(self._contents):
            return _BAD_DESCRIPTOR
        content = self._contents[descriptor]
        if operation == b"fstat":
            data = _FILE_STATUS.pack(0, descriptor + 1, 0o100555, 1, 0, 0, 0, len(content), 0, 0, 0, 0, 0)
        else:
            size, offset = numbers
            data = content[offset : offset + min(size, MAX_PACKET_SIZE // 2)]
        return b"F%x;%b" % (len(data), escape_bytes(data))
