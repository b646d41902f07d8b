"""epoll, poll and select."""

import contextlib
import errno
import os
import struct
from functools import partial
from select import EPOLLET, EPOLLONESHOT, POLLERR, POLLHUP, POLLIN, POLLNVAL, POLLOUT
from typing import Final, NamedTuple

from forkhunt.runtimes.native.errors import DeniedCallError, SystemCallError
from forkhunt.runtimes.native.linux.arguments import read_timespec, to_int32
from forkhunt.runtimes.native.linux.descriptions import (
    DESCRIPTOR_LIMIT,
    DescriptorTable,
    FileDescription,
    Watch,
)
from forkhunt.runtimes.native.linux.files import OpenFile
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import (
    MILLISECOND_NS,
    SECOND_NS,
    PendingCall,
    ThreadScheduler,
    WaitQueue,
)

_EPOLL_EVENT: Final = struct.Struct("<IQ")
_POLL_ENTRY: Final = struct.Struct("<ihh")
_MAX_TIMEOUT_NS: Final = (1 << 63) - 1
_ADD, _DELETE, _MODIFY = 1, 2, 3
_ALWAYS_REPORTED: Final = POLLERR | POLLHUP
# What makes a descriptor ready in each of select's three sets.
_SELECT_EVENTS: Final = (POLLIN | _ALWAYS_REPORTED, POLLOUT | POLLERR, 0)


class _SelectTimeout(NamedTuple):
    """The time until `end_ns` is stored at `address`, in seconds and units of `unit_ns`."""

    address: int
    end_ns: int
    unit_ns: int


class Epoll(FileDescription):
    """`ready` is an ordered set of the watches that may have events."""

    def __init__(self, flags: int) -> None:
        super().__init__(os.O_RDWR | flags & os.O_CLOEXEC)
        self.members: dict[int, Watch] = {}
        self.ready: dict[Watch, None] = {}

    def get_events(self) -> int:
        return POLLIN if any(watch.description.get_events() & watch.mask for watch in self.ready) else 0

    def take_events(self, capacity: int) -> list[bytes]:
        """Return up to `capacity` encoded events."""
        events = []
        ready = self.ready
        for watch in list(ready):
            del ready[watch]
            mask = watch.mask
            if (active := watch.description.get_events() & mask) and watch.description.reference_count:
                events.append(_EPOLL_EVENT.pack(active, watch.data))
                if mask & EPOLLONESHOT:
                    watch.mask = 0
                elif not mask & EPOLLET:
                    ready[watch] = None
                if len(events) == capacity:
                    break
        return events


def _convert_milliseconds(timeout_ms: int) -> int | None:
    return None if timeout_ms & 0x80000000 else (timeout_ms & 0x7FFFFFFF) * MILLISECOND_NS


class Polling:
    """The signal mask argument of the `p` variants is not applied."""

    def __init__(self, sandbox: Sandbox, scheduler: ThreadScheduler, descriptors: DescriptorTable) -> None:
        self._sandbox = sandbox
        self._scheduler = scheduler
        self._descriptors = descriptors

    def _wait(self, attempt: PendingCall, queues: list[WaitQueue], timeout_ns: int | None) -> int | None:
        count = attempt()
        if count is not None or timeout_ns == 0:
            return count or 0
        deadline_ns = None if timeout_ns is None else self._scheduler.get_time() + timeout_ns
        self._scheduler.block(attempt, queues, deadline_ns)
        return None

    def _read_timeout(self, address: int) -> int | None:
        return read_timespec(self._sandbox, address) if address else None

    def sys_epoll_create1(self, flags: int, *_: int) -> int:
        return self._descriptors.add(Epoll(flags))

    def sys_epoll_create(self, *_: int) -> int:
        return self.sys_epoll_create1(0)

    def sys_epoll_ctl(self, epoll_number: int, operation: int, number: int, address: int, *_: int) -> int:
        epoll = self._descriptors.get_typed(epoll_number, Epoll, errno.EINVAL)
        description = self._descriptors.get(number)
        if isinstance(description, OpenFile):
            return -errno.EPERM
        if isinstance(description, Epoll):
            raise DeniedCallError("an epoll set inside another")
        watch = epoll.members.get(number)
        # A closed descriptor's number can return for another description.
        if watch is not None and watch.description is not description:
            watch = None
        if operation == _ADD:
            if watch is not None:
                return -errno.EEXIST
            watch = epoll.members[number] = Watch(description, epoll.ready, epoll.waiters)
            description.watches += (watch,)
        elif watch is None:
            return -errno.ENOENT
        elif operation == _DELETE:
            del epoll.members[number]
            epoll.ready.pop(watch, None)
            description.watches = tuple(other for other in description.watches if other is not watch)
            return 0
        elif operation != _MODIFY:
            return -errno.EINVAL
        mask, watch.data = _EPOLL_EVENT.unpack(self._sandbox.read(address, _EPOLL_EVENT.size))
        watch.mask = mask | _ALWAYS_REPORTED
        if description.get_events() & watch.mask:
            epoll.ready[watch] = None
            epoll.notify()
        return 0

    def _wait_for_epoll(self, number: int, address: int, capacity: int, timeout_ns: int | None) -> int | None:
        epoll = self._descriptors.get_typed(number, Epoll, errno.EINVAL)
        if capacity <= 0:
            return -errno.EINVAL

        self._descriptors.select_polled_set(number, epoll.ready)
        attempt = partial(self._store_events, epoll, address, capacity)
        return self._wait(attempt, [epoll.waiters], timeout_ns)

    def _store_events(self, epoll: Epoll, address: int, capacity: int) -> int | None:
        if not epoll.ready or not (events := epoll.take_events(capacity)):
            return None
        self._sandbox.write(address, b"".join(events))
        return len(events)

    def sys_epoll_wait(
        self, number: int, address: int, capacity: int, timeout_ms: int, *_: int
    ) -> int | None:
        return self._wait_for_epoll(number, address, capacity, _convert_milliseconds(timeout_ms))

    sys_epoll_pwait = sys_epoll_wait

    def sys_epoll_pwait2(self, number: int, address: int, capacity: int, timeout: int, *_: int) -> int | None:
        return self._wait_for_epoll(number, address, capacity, self._read_timeout(timeout))

    def _poll(self, address: int, count: int, timeout_ns: int | None) -> int | None:
        if not 0 <= count <= DESCRIPTOR_LIMIT:
            return -errno.EINVAL
        entries = list(_POLL_ENTRY.iter_unpack(self._sandbox.read(address, count * _POLL_ENTRY.size)))
        descriptions = self._descriptors.entries
        queues = [descriptions[number].waiters for number, *_ in entries if number in descriptions]
        return self._wait(partial(self._store_poll_results, address, entries), queues, timeout_ns)

    def _get_poll_result(self, number: int, mask: int) -> int:
        if (description := self._descriptors.entries.get(number)) is None:
            return 0 if number < 0 else POLLNVAL
        return description.get_events() & (mask | _ALWAYS_REPORTED)

    def _store_poll_results(self, address: int, entries: list[tuple[int, int, int]]) -> int | None:
        results = [(number, mask, self._get_poll_result(number, mask)) for number, mask, _ in entries]
        self._sandbox.write(address, b"".join(_POLL_ENTRY.pack(*result) for result in results))
        return sum(1 for *_, events in results if events) or None

    def sys_poll(self, address: int, count: int, timeout_ms: int, *_: int) -> int | None:
        return self._poll(address, count, _convert_milliseconds(timeout_ms))

    def sys_ppoll(self, address: int, count: int, timeout: int, *_: int) -> int | None:
        return self._poll(address, count, self._read_timeout(timeout))

    def _select(
        self, count: int, addresses: tuple[int, ...], timeout_address: int, unit_ns: int
    ) -> int | None:
        """The timeout is in seconds and units of `unit_ns`, and is replaced with the remaining time."""
        timeout_ns, start_ns = None, self._scheduler.get_time()
        if timeout_address:
            seconds, fraction = self._sandbox.read_words(timeout_address, 2)
            if seconds < 0 or fraction < 0 or (unit_ns == 1 and fraction >= SECOND_NS):
                return -errno.EINVAL
            timeout_ns = min(seconds * SECOND_NS + fraction * unit_ns, _MAX_TIMEOUT_NS)
        if not 0 <= count <= DESCRIPTOR_LIMIT:
            return -errno.EINVAL
        size = (count + 63) // 64 * 8
        sets = []
        for address, mask in zip(addresses, _SELECT_EVENTS, strict=True):
            if address:
                bits = int.from_bytes(self._sandbox.read(address, size), "little")
                members = {
                    number: self._descriptors.get(number) for number in range(count) if bits >> number & 1
                }
                sets.append((address, mask, members))
        timeout = _SelectTimeout(timeout_address, start_ns + timeout_ns, unit_ns) if timeout_ns else None
        queues = [member.waiters for *_, members in sets for member in members.values()]
        return self._wait(partial(self._store_select_results, sets, size, timeout), queues, timeout_ns)

    def _store_select_results(
        self,
        sets: list[tuple[int, int, dict[int, FileDescription]]],
        size: int,
        timeout: _SelectTimeout | None,
    ) -> int | None:
        ready_count = 0
        for address, mask, members in sets:
            ready = [number for number, member in members.items() if member.get_events() & mask]
            self._sandbox.write(address, sum(1 << number for number in ready).to_bytes(size, "little"))
            ready_count += len(ready)
        if timeout is not None:
            seconds, remainder_ns = divmod(max(0, timeout.end_ns - self._scheduler.get_time()), SECOND_NS)
            with contextlib.suppress(SystemCallError):  # The timeout can be in read-only memory.
                self._sandbox.write_words(timeout.address, seconds, remainder_ns // timeout.unit_ns)
        return ready_count or None

    def sys_select(
        self, count: int, reads: int, writes: int, errors: int, timeout: int, _: int
    ) -> int | None:
        return self._select(to_int32(count), (reads, writes, errors), timeout, 1000)

    def sys_pselect6(
        self, count: int, reads: int, writes: int, errors: int, timeout: int, _: int
    ) -> int | None:
        return self._select(to_int32(count), (reads, writes, errors), timeout, 1)
