"""Breakpoints that stay, in one process's own copy of its code (journal/decisions/message-edits.md).

Unlike a hit of `Breakpoints`, a hit of a hook counts as a call: it takes time, and can end a time slice.
"""

import signal
from collections import defaultdict
from collections.abc import Callable, Iterable

from forkhunt.runtimes.native.breakpoints import INT3, is_at_breakpoint
from forkhunt.runtimes.native.functions import FunctionTable
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.spin_loops import TRAP_FLAG, step_instruction
from forkhunt.runtimes.native.stub import FLAGS, PAGE_SIZE, RIP, SIGNAL_INFO_OFFSET

# Runs before the instruction at its address. It can change any register. True means that it has suspended
# the current thread, which then meets the address again.
Handler = Callable[[], bool]


class Hooks:
    """The executable of `image` is loaded at `base`. Addresses are those of its file."""

    def __init__(self, sandbox: Sandbox, image: ExecutableImage, base: int) -> None:
        self.sandbox, self._image, self.base = sandbox, image, base
        self._handlers: dict[int, list[Handler]] = {}

    @property
    def table(self) -> FunctionTable:
        """The functions of the executable. A snapshot shares them through the image."""
        return self._image.function_table

    def add(self, addresses: Iterable[int], handler: Handler, *, is_first: bool = False) -> None:
        """Call `handler` at each of `addresses`. One that can suspend a thread must be `is_first`."""
        offsets_by_page: defaultdict[int, list[int]] = defaultdict(list)
        for address in addresses:
            handlers = self._handlers.setdefault(address, [])
            if handler not in handlers:
                handlers.insert(0 if is_first else len(handlers), handler)
            offsets_by_page[self.base + address & -PAGE_SIZE].append(address % PAGE_SIZE)
        self.sandbox.flush_host_calls()
        for page, offsets in offsets_by_page.items():
            code = bytearray(self.sandbox.read_unchecked(page, PAGE_SIZE))
            for offset in offsets:
                code[offset] = INT3
            self.sandbox.write_unchecked(page, code)

    def remove(self, addresses: Iterable[int], handler: Handler) -> None:
        """Stop calling `handler` at those of `addresses` that have it."""
        for address in addresses:
            if handler in (handlers := self._handlers.get(address, [])):
                handlers.remove(handler)
                if not handlers:
                    del self._handlers[address]
                    self._restore_instruction(address)

    def _restore_instruction(self, address: int) -> None:
        self.sandbox.write_unchecked(self.base + address, bytes([self._image.read_mapped_byte(address)]))

    def get_address(self) -> int:
        """Return the address of the hook whose handler is running."""
        return self.sandbox.registers[RIP] - self.base

    def is_at_hook(self) -> bool:
        """Test whether a hook has stopped the process."""
        return self.get_address() - 1 in self._handlers and is_at_breakpoint(self.sandbox)

    def run_handlers(self, deliver_fault: Callable[[], None]) -> bool:
        """Continue from the hook that has stopped the process. Return whether the thread was suspended."""
        sandbox, registers = self.sandbox, self.sandbox.registers
        registers[RIP] -= 1
        address = self.get_address()
        for handler in list(self._handlers[address]):
            if handler():
                return True
            if self.get_address() != address:
                return False
        if address in self._handlers:
            self._restore_instruction(address)
            registers[FLAGS] |= TRAP_FLAG
            step_instruction(sandbox)
            registers[FLAGS] &= ~TRAP_FLAG
            sandbox.write_unchecked(self.base + address, bytes([INT3]))
            if sandbox.frame[SIGNAL_INFO_OFFSET] != signal.SIGTRAP:
                deliver_fault()
        return False
