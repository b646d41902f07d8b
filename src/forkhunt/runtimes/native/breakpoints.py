"""One-shot breakpoints in a build's executable (journal/decisions/breakpoints.md).

Every process maps the image privately and does not write its code, so a store to the image changes the code
of all of them without copying a page. A hit takes no simulated time, call or random number.
"""

import mmap
import signal
import struct
from collections.abc import Sequence
from typing import Final

import numpy as np

from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import RIP, SIGNAL_INFO_OFFSET

INT3: Final = 0xCC
# The si_signo and si_code of `int3`. A single step has another code.
_TRAP_INFO: Final = (signal.SIGTRAP, 0x80)
_unpack_signal_info: Final = struct.Struct("<i4xi").unpack_from


class Breakpoints:
    """`addresses` are those of the executable's file, and `offsets` locate them in `memory`, its image.

    `is_hit` has an entry for each address. A breakpoint stays removed after its hit, until `clear_hits`.
    """

    def __init__(self, memory: mmap.mmap, addresses: Sequence[int], offsets: Sequence[int]) -> None:
        self._memory, self._bytes = memory, np.frombuffer(memory, np.uint8)
        self._offsets = np.array(offsets, np.int64)
        self._original_bytes = self._bytes[self._offsets]
        # The runtime's own traps start with `int3`, and cannot have a breakpoint.
        usable_indexes = np.flatnonzero(self._original_bytes != INT3).tolist()
        self._indexes = {addresses[index]: index for index in usable_indexes}
        self.is_hit = np.zeros(len(addresses), np.bool_)

    def clear_hits(self) -> None:
        self.is_hit[:] = False

    def insert(self) -> None:
        """Put a breakpoint at each address that has not been hit."""
        self._bytes[self._offsets[~self.is_hit]] = INT3

    def remove(self) -> None:
        self._bytes[self._offsets] = self._original_bytes

    def handle_trap(self, sandbox: Sandbox, base: int) -> bool:
        """If a breakpoint stopped the process, whose executable is at `base`, remove it and return True."""
        address = sandbox.registers[RIP] - 1
        index = self._indexes.get(address - base)
        if index is None or _unpack_signal_info(sandbox.frame, SIGNAL_INFO_OFFSET) != _TRAP_INFO:
            return False
        original_byte = int(self._original_bytes[index])
        if self.is_hit[index]:
            # The process has its own copy of this page.
            sandbox.write_unchecked(address, bytes([original_byte]))
        self._memory[int(self._offsets[index])] = original_byte
        self.is_hit[index] = True
        sandbox.registers[RIP] = address
        # The hits take CPU time that a run without breakpoints would not.
        sandbox.reset_cpu_time()
        return True
