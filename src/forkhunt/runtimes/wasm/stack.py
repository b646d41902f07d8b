"""The native stack on which WebAssembly code runs. A thread's own is too small for the portable limit."""

import ctypes
import mmap
from functools import cache
from typing import Final

import numba

from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.mapping import protect_range

# Plain Python cannot switch stacks. Its limit must fit in MINIMUM_STACK_SIZE of files/host.py.
WASM_STACK_SIZE: Final = 6 << 20 if numba.config.DISABLE_JIT else layout.NATIVE_STACK_LIMIT
# For the frames of wasmtime and of host functions, which wasmtime does not count.
_HOST_FRAME_SIZE: Final = 2 << 20
_MAP_NORESERVE: Final = 0x4000


@cache
def _reserve_stack() -> mmap.mmap:
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | _MAP_NORESERVE
    return mmap.mmap(-1, WASM_STACK_SIZE + _HOST_FRAME_SIZE, flags=flags)


@cache
def get_stack_top() -> int:
    """Return the end of the process's one stack. The kernel holds the GIL, so no two calls overlap."""
    stack = _reserve_stack()
    address = ctypes.addressof(ctypes.c_char.from_buffer(stack))
    protect_range(address, mmap.PAGESIZE)
    return address + len(stack) - mmap.PAGESIZE
