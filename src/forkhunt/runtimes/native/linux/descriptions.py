"""Open file descriptions, and the table that numbers them."""

import errno
import os
from select import POLLIN, POLLOUT
from typing import Final, TypeVar

from msgspec import Struct

from forkhunt.model.revision import Revision
from forkhunt.runtimes.native.call_buffer import DescriptorSlot
from forkhunt.runtimes.native.errors import SystemCallError
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import WaitQueue
from forkhunt.runtimes.native.stub import SLOT_COUNT, SLOT_SIZE, USED_SLOT_COUNT

DESCRIPTOR_LIMIT: Final = 4096
_SHORT_SLOT_SIZE: Final = 256


class FileDescription:
    """Anything that a descriptor refers to. A 64-node run has 8,000 of these, so they are kept small."""

    __slots__ = (
        "flags",
        "receive_timeout_ns",
        "reference_count",
        "send_timeout_ns",
        "slot",
        "waiters",
        "watches",
    )

    def __init__(self, flags: int = 0) -> None:
        self.flags = flags
        self.reference_count = 0
        self.waiters: WaitQueue = []
        self.watches: tuple[Watch, ...] = ()
        self.slot: DescriptorSlot | None = None
        self.receive_timeout_ns = self.send_timeout_ns = 0

    def get_events(self) -> int:
        """Return the poll events that hold now."""
        return POLLIN | POLLOUT

    def get_unread_size(self) -> int | None:
        """Return what FIONREAD gives, or None if that is unsupported."""
        return None

    def read(self, size: int) -> bytes | None:
        """Consume up to `size` bytes, or return None if that would block."""
        raise SystemCallError(errno.EINVAL)

    def write(self, data: bytes) -> int | None:
        """Return how many bytes were accepted, or None if that would block."""
        raise SystemCallError(errno.EINVAL)

    def set_option(self, level: int, name: int, value: bytes) -> None:
        """Store a socket option, or ignore one that has no effect or an invalid `value`."""

    def update_slot(self) -> None:
        """Tell the stub which calls it may answer. By default it answers none."""

    def close(self) -> None:
        """React to the closing of the last descriptor."""

    def notify(self) -> None:
        """Announce a change of state."""
        self.update_slot()
        while self.waiters:
            self.waiters[0].wake()
        for watch in self.watches:
            watch.ready[watch] = None
            while watch.waiters:
                watch.waiters[0].wake()


class Watch(Struct, eq=False):
    """One description in one epoll set, with that set's `ready` watches and `waiters`."""

    description: FileDescription
    ready: dict["Watch", None]
    waiters: WaitQueue
    mask: int = 0
    data: int = 0


DescriptionType = TypeVar("DescriptionType", bound=FileDescription)


class DescriptorTable:
    """`entries` maps each open descriptor to its description."""

    def __init__(self, sandbox: Sandbox, revision: Revision) -> None:
        self._sandbox = sandbox
        self._has_fast_stub = revision >= Revision.STUB_POLLS_AND_LONG_READS
        # The descriptor and the ready watches of the epoll set whose empty polls the stub answers.
        self.polled_set: tuple[int, dict[Watch, None]] = -1, {}
        self.entries: dict[int, FileDescription] = {}
        self.close_on_exec_numbers: set[int] = set()
        # No number below this is free.
        self._lowest_free = 0

    def get(self, number: int) -> FileDescription:
        """Return the description, or fail the call with EBADF."""
        try:
            return self.entries[number & 0xFFFFFFFF]
        except KeyError:
            raise SystemCallError(errno.EBADF) from None

    def get_typed(self, number: int, expected: type[DescriptionType], error_code: int) -> DescriptionType:
        """Return the description, or fail the call with `error_code` if it has another type."""
        description = self.entries.get(number & 0xFFFFFFFF)
        if not isinstance(description, expected):
            raise SystemCallError(errno.EBADF if description is None else error_code)
        return description

    def add(self, description: FileDescription, minimum: int = 0) -> int:
        """Return a new descriptor: the lowest free one from `minimum`."""
        number = max(minimum, self._lowest_free)
        while number in self.entries:
            number += 1
        if number >= DESCRIPTOR_LIMIT:
            raise SystemCallError(errno.EMFILE)
        if minimum <= self._lowest_free:
            self._lowest_free = number + 1
        self.entries[number] = description
        description.reference_count += 1
        if description.flags & os.O_CLOEXEC:  # A creation flag, which belongs to the first descriptor.
            description.flags &= ~os.O_CLOEXEC
            self.close_on_exec_numbers.add(number)
        if description.slot is None and number < SLOT_COUNT:
            size, words = SLOT_SIZE if self._has_fast_stub else _SHORT_SLOT_SIZE, self._sandbox.words
            description.slot = DescriptorSlot(self._sandbox.shared, number, size)
            words[USED_SLOT_COUNT] = max(words[USED_SLOT_COUNT], number + 1)
            description.update_slot()
        return number

    def select_polled_set(self, number: int, ready: dict[Watch, None]) -> None:
        """Let the stub answer the polls of the epoll set `number` while `ready` is empty."""
        if self._has_fast_stub:
            self.polled_set = number & 0xFFFFFFFF, ready

    def set_close_on_exec(self, number: int, is_set: bool) -> int:
        """Store the flag, which has no effect without exec, and return `number`."""
        (self.close_on_exec_numbers.add if is_set else self.close_on_exec_numbers.discard)(
            number & 0xFFFFFFFF
        )
        return number

    def remove(self, number: int) -> None:
        """Close a descriptor."""
        description = self.get(number)
        number &= 0xFFFFFFFF
        del self.entries[number]
        if number == self.polled_set[0]:
            self.polled_set = -1, {}
        self.close_on_exec_numbers.discard(number)
        self._lowest_free = min(self._lowest_free, number)
        if description.slot is not None and description.slot.number == number:
            description.slot.update(None, may_write=False)
            description.slot = None
        description.reference_count -= 1
        if not description.reference_count:
            description.close()


def get_creation_flags(flags: int) -> int:
    """Return the flags for the SOCK_, EFD_ or TFD_ flags of a new descriptor."""
    return os.O_RDWR | flags & (os.O_NONBLOCK | os.O_CLOEXEC)
