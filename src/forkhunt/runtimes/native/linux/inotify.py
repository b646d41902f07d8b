"""inotify(7), for creations, removals, renames and writes by any process of the node."""

import errno
import os
import struct
from collections import deque
from collections.abc import Iterator
from select import POLLIN
from typing import Final

from forkhunt.runtimes.native.errors import DeniedCallError, SystemCallError
from forkhunt.runtimes.native.linux.arguments import to_int32
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable, FileDescription
from forkhunt.runtimes.native.linux.files import Directory, File, encode_path
from forkhunt.runtimes.native.linux.paths import Paths
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.sandbox import Sandbox

_MODIFY, _CLOSE_WRITE, _MOVED_FROM, _MOVED_TO, _CREATE, _DELETE = 0x2, 0x8, 0x40, 0x80, 0x100, 0x200
_DELETE_SELF, _MOVE_SELF, _OVERFLOW, _IGNORED, _IS_DIRECTORY = 0x400, 0x800, 0x4000, 0x8000, 0x4000_0000
_ONLY_DIRECTORY, _DONT_FOLLOW, _MASK_CREATE, _MASK_ADD, _ONE_SHOT = (1 << bit for bit in (24, 25, 28, 29, 31))
_ALL_EVENTS: Final = 0xFFF
_REPORTED_EVENTS: Final = _MODIFY | _MOVED_FROM | _MOVED_TO | _CREATE | _DELETE | _DELETE_SELF | _MOVE_SELF
_EVENT: Final = struct.Struct("<iIII")
# The default of fs.inotify.max_queued_events.
_MAX_EVENT_COUNT: Final = 16_384


def _list_entries(file: File) -> dict[str, File]:
    return {name: link.file for name, link in file.entries.items()} if isinstance(file, Directory) else {}


def _get_type_bit(file: File) -> int:
    return _IS_DIRECTORY * isinstance(file, Directory)


class _Watch:
    """Finds the events of `file` by comparing its entries and links with those at the previous change."""

    def __init__(self, file: File, mask: int) -> None:
        self.file, self.mask = file, mask
        self._entries, self._links = _list_entries(file), self._list_links()

    def _list_links(self) -> list[tuple[File, str]]:
        return [(link.directory, link.name) for link in self.file.links]

    def list_events(self, operation: str, path: str) -> Iterator[tuple[int, str]]:
        """Yield the mask and name of each event that the file operation at `path` causes."""
        if operation in ("write", "truncate"):
            directory, _, name = path.rpartition("/")
            if path and self.file.get_path() == (directory if isinstance(self.file, Directory) else path):
                yield _MODIFY, name if isinstance(self.file, Directory) else ""
            return
        old_entries, self._entries = self._entries, _list_entries(self.file)
        old_links, self._links = self._links, self._list_links()
        is_rename = operation == "rename"
        for name, file in old_entries.items():
            if name not in self._entries:
                yield (_MOVED_FROM if is_rename else _DELETE) | _get_type_bit(file), name
        for name, file in self._entries.items():
            if old_entries.get(name) is not file:
                yield (_MOVED_TO if is_rename else _CREATE) | _get_type_bit(file), name
        if old_links and not self._links:
            yield _DELETE_SELF, ""
        elif is_rename and old_links != self._links:
            yield _MOVE_SELF, ""


class _Notifier(FileDescription):
    """One inotify instance. `watches_by_number` is by watch descriptor."""

    def __init__(self, flags: int, outbox: Outbox) -> None:
        super().__init__(os.O_RDONLY | flags)
        self.watches_by_number: dict[int, _Watch] = {}
        self._outbox = outbox
        self._events: deque[bytes] = deque()
        self._last_number = self._rename_count = 0

    def add_watch(self, file: File, mask: int) -> int:
        for number, watch in self.watches_by_number.items():
            if watch.file is file:
                if mask & _MASK_CREATE:
                    return -errno.EEXIST
                watch.mask = mask | (watch.mask if mask & _MASK_ADD else 0)
                return number
        self._outbox.file_listeners[self._handle_operation] = None
        self._last_number += 1
        self.watches_by_number[self._last_number] = _Watch(file, mask)
        return self._last_number

    def remove_watch(self, number: int) -> int:
        if self.watches_by_number.pop(number, None) is None:
            return -errno.EINVAL
        self._add_event(number, _IGNORED)
        return 0

    def _handle_operation(self, operation: str, path: str) -> None:
        if operation in ("before_sync", "sync"):
            return
        self._rename_count += operation == "rename"
        events = [
            (mask, number, name)
            for number, watch in self.watches_by_number.items()
            for mask, name in watch.list_events(operation, path)
        ]
        # The source of a rename precedes its target, also in another directory.
        for mask, number, name in sorted(events, key=lambda event: not event[0] & _MOVED_FROM):
            if (watch := self.watches_by_number.get(number)) is None:
                continue
            if is_selected := mask & watch.mask & _ALL_EVENTS:
                self._add_event(number, mask, name)
            if mask == _DELETE_SELF or (is_selected and watch.mask & _ONE_SHOT):
                self.remove_watch(number)

    def _add_event(self, number: int, mask: int, name: str = "") -> None:
        if len(self._events) >= _MAX_EVENT_COUNT:
            number, mask, name = -1, _OVERFLOW, ""
        encoded = encode_path(name)
        if encoded:
            encoded += bytes(_EVENT.size - len(encoded) % _EVENT.size)
        cookie = self._rename_count if mask & (_MOVED_FROM | _MOVED_TO) else 0
        event = _EVENT.pack(number, mask, cookie, len(encoded)) + encoded
        # Linux merges an event with an equal last one, and keeps one overflow event.
        if len(self._events) <= _MAX_EVENT_COUNT and not (self._events and self._events[-1] == event):
            self._events.append(event)
            self.notify()

    def get_events(self) -> int:
        return POLLIN if self._events else 0

    def get_unread_size(self) -> int:
        return sum(map(len, self._events))

    def read(self, size: int) -> bytes | None:
        if not self._events:
            return None
        data = bytearray()
        while self._events and len(data) + len(self._events[0]) <= size:
            data += self._events.popleft()
        if not data:
            raise SystemCallError(errno.EINVAL)
        return bytes(data)

    def close(self) -> None:
        self._outbox.file_listeners.pop(self._handle_operation, None)


class Inotify:
    """Accesses, opens, closes and changes of attributes give no event."""

    def __init__(self, sandbox: Sandbox, descriptors: DescriptorTable, paths: Paths, outbox: Outbox) -> None:
        self._sandbox, self._descriptors, self._paths, self._outbox = sandbox, descriptors, paths, outbox

    def sys_inotify_init1(self, flags: int, *_: int) -> int:
        if (flags := to_int32(flags)) & ~(os.O_NONBLOCK | os.O_CLOEXEC):
            return -errno.EINVAL
        return self._descriptors.add(_Notifier(flags, self._outbox))

    def sys_inotify_init(self, *_: int) -> int:
        return self.sys_inotify_init1(0)

    def sys_inotify_add_watch(self, number: int, address: int, mask: int, *_: int) -> int:
        notifier = self._descriptors.get_typed(number, _Notifier, errno.EINVAL)
        if not mask & _ALL_EVENTS:
            return -errno.EINVAL
        # Such a watch would miss, without any sign, the changes that it waits for.
        if not mask & _REPORTED_EVENTS or mask & (_CLOSE_WRITE | _MODIFY) == _CLOSE_WRITE:
            raise DeniedCallError(f"mask {mask & _ALL_EVENTS:#x}")
        file = self._paths.find_file(self._sandbox.read_string(address), not mask & _DONT_FOLLOW)
        if mask & _ONLY_DIRECTORY and not isinstance(file, Directory):
            return -errno.ENOTDIR
        return notifier.add_watch(file, mask)

    def sys_inotify_rm_watch(self, number: int, watch_number: int, *_: int) -> int:
        return self._descriptors.get_typed(number, _Notifier, errno.EINVAL).remove_watch(
            to_int32(watch_number)
        )
