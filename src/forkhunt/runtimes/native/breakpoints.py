"""One-shot breakpoints in a build's executable (journal/decisions/breakpoints.md).

Every process maps the image privately and does not write its code, so a store to the image changes the code
of all of them without copying a page. A traced breakpoint is instead removed only from the process that hits
it, which copies the page. A hit takes no simulated time, call or random number.
"""

import mmap
import signal
import struct
from array import array
from collections.abc import Sequence
from typing import Final

import numpy as np

from forkhunt.model import abi
from forkhunt.model.events import CODE_EVENT, CURRENT_HEIGHT, EVENT_HEADER, NO_TRIGGER
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import RIP, SIGNAL_INFO_OFFSET

INT3: Final = 0xCC
# The si_signo and si_code of `int3`. A single step has another code.
_TRAP_INFO: Final = (signal.SIGTRAP, 0x80)
_unpack_signal_info: Final = struct.Struct("<i4xi").unpack_from
_TRACE_HEADER: Final = EVENT_HEADER.pack(NO_TRIGGER, CURRENT_HEIGHT, 0)
_RECORD_HIT_COUNT: Final = (abi.PAYLOAD_CAPACITY - EVENT_HEADER.size) // 4


def is_at_breakpoint(sandbox: Sandbox) -> bool:
    """Test whether an `int3` has stopped the process. It is the byte before the instruction pointer."""
    return _unpack_signal_info(sandbox.frame, SIGNAL_INFO_OFFSET) == _TRAP_INFO


class Breakpoints:
    """`addresses` are those of the executable's file, and `offsets` locate them in `memory`, its image.

    `is_hit` has an entry for each address. A breakpoint stays removed after its hit, until `clear_hits`.
    One that `is_traced` stays for all other processes, and `take_trace` reports the first hit of each.
    """

    def __init__(self, memory: mmap.mmap, addresses: Sequence[int], offsets: Sequence[int]) -> None:
        self._memory, self._bytes = memory, np.frombuffer(memory, np.uint8)
        self._offsets = np.array(offsets, np.int64)
        self._original_bytes = self._bytes[self._offsets]
        # The runtime's own traps start with `int3`, and cannot have a breakpoint.
        usable_indexes = np.flatnonzero(self._original_bytes != INT3).tolist()
        self._indexes = {addresses[index]: index for index in usable_indexes}
        self.is_hit = np.zeros(len(addresses), np.bool_)
        self.is_traced = np.zeros(len(addresses), np.bool_)
        self._trace = array("I")

    def clear_hits(self) -> None:
        self.is_hit[:] = False

    def insert(self) -> None:
        """Put a breakpoint at each address that is traced, or has not been hit."""
        self._bytes[self._offsets[self.is_traced | ~self.is_hit]] = INT3
        del self._trace[:]

    def take_trace(self) -> bytes:
        """Return the EVENT records with the indexes of the traced hits since the previous call."""
        if not (trace := self._trace):
            return b""
        self._trace = array("I")
        chunks = (
            trace[start : start + _RECORD_HIT_COUNT] for start in range(0, len(trace), _RECORD_HIT_COUNT)
        )
        return b"".join(
            abi.encode_record(abi.EVENT, CODE_EVENT, _TRACE_HEADER + item.tobytes()) for item in chunks
        )

    def remove(self) -> None:
        self._bytes[self._offsets] = self._original_bytes

    def handle_trap(self, sandbox: Sandbox, base: int) -> bool:
        """If a breakpoint stopped the process, whose executable is at `base`, remove it and return True."""
        address = sandbox.registers[RIP] - 1
        index = self._indexes.get(address - base)
        if index is None or not is_at_breakpoint(sandbox):
            return False
        original_byte = int(self._original_bytes[index])
        is_traced = self.is_traced[index]
        # A second hit shows that the process has its own copy of this page.
        if is_traced or self.is_hit[index]:
            sandbox.write_unchecked(address, bytes([original_byte]))
        if is_traced:
            self._trace.append(index)
        else:
            self._memory[int(self._offsets[index])] = original_byte
        self.is_hit[index] = True
        sandbox.registers[RIP] = address
        # The hits take CPU time that a run without breakpoints would not.
        sandbox.reset_cpu_time()
        return True
