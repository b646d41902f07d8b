"""Advisory file locks."""

import errno
import fcntl
import os
import struct
from functools import partial
from typing import Final

from msgspec.structs import replace

from forkhunt.runtimes.native.linux.arguments import to_int32
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable
from forkhunt.runtimes.native.linux.files import File, Lock, OpenFile
from forkhunt.runtimes.native.linux.transfers import Transfers
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import PROCESS_ID, ThreadScheduler

_FLOCK: Final = struct.Struct("<hh4xqqi4x")
_END: Final = 1 << 63
# flock(2) and fcntl(2) locks are independent, so the former cover a range that the latter cannot.
_FLOCK_RANGE: Final = (-1, 0)
_PROCESS_COMMANDS: Final = (fcntl.F_GETLK, fcntl.F_SETLK, fcntl.F_SETLKW)
_DESCRIPTION_COMMANDS: Final = (fcntl.F_OFD_GETLK, fcntl.F_OFD_SETLK, fcntl.F_OFD_SETLKW)


def _find_conflict(file: File, requested: Lock) -> Lock | None:
    for lock in file.locks:
        overlaps = lock.start < requested.end and requested.start < lock.end
        if overlaps and lock.owner is not requested.owner and (lock.is_exclusive or requested.is_exclusive):
            return lock
    return None


def _release_range(file: File, released: Lock) -> None:
    locks = []
    for lock in file.locks:
        if lock.owner is released.owner:
            before = replace(lock, end=min(lock.end, released.start))
            after = replace(lock, start=max(lock.start, released.end))
            locks += [part for part in (before, after) if part.start < part.end]
        else:
            locks.append(lock)
    file.set_locks(locks)


def _try_lock(file: File, lock: Lock, may_block: bool) -> int | None:
    if _find_conflict(file, lock) is not None:
        return None if may_block else -errno.EAGAIN
    _release_range(file, lock)
    file.locks.append(lock)
    return 0


class Locks:
    """Takes `fcntl` from `transfers`, and passes on its other commands."""

    def __init__(
        self, sandbox: Sandbox, scheduler: ThreadScheduler, descriptors: DescriptorTable, transfers: Transfers
    ) -> None:
        self._sandbox = sandbox
        self._scheduler = scheduler
        self._descriptors = descriptors
        self._transfers = transfers

    def _acquire(self, file: File, lock: Lock, may_block: bool) -> int | None:
        attempt = partial(_try_lock, file, lock, may_block)
        if (result := attempt()) is None:
            self._scheduler.block(attempt, (file.lock_waiters,), is_restartable=True)
        return result

    def sys_flock(self, number: int, operation: int, *_: int) -> int | None:
        description = self._descriptors.get_typed(number, OpenFile, errno.EINVAL)
        kind = to_int32(operation) & ~fcntl.LOCK_NB
        if kind not in (fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN):
            return -errno.EINVAL
        lock = Lock(description, *_FLOCK_RANGE, kind == fcntl.LOCK_EX)
        # A conversion is not atomic: the old lock goes first.
        _release_range(description.file, lock)
        if kind == fcntl.LOCK_UN:
            return 0
        return self._acquire(description.file, lock, not operation & fcntl.LOCK_NB)

    def sys_fcntl(self, number: int, command: int, address: int, *_: int) -> int | None:
        command = to_int32(command)
        if command not in _PROCESS_COMMANDS + _DESCRIPTION_COMMANDS:
            return self._transfers.sys_fcntl(number, command, address)
        description = self._descriptors.get_typed(number, OpenFile, errno.EBADF)
        file = description.file
        kind, whence, start, length, process_id = _FLOCK.unpack(self._sandbox.read(address, _FLOCK.size))
        origins = {os.SEEK_SET: 0, os.SEEK_CUR: description.position, os.SEEK_END: file.get_size()}
        if whence not in origins or kind not in (fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_UNLCK):
            return -errno.EINVAL
        origin = origins[whence] + start
        first, end = sorted((origin, origin + length if length else _END))
        if not 0 <= first < end <= _END:
            return -errno.EINVAL
        lock = Lock(
            self._descriptors if command in _PROCESS_COMMANDS else description,
            first,
            end,
            kind == fcntl.F_WRLCK,
        )
        if command in (fcntl.F_GETLK, fcntl.F_OFD_GETLK):
            if (conflict := _find_conflict(file, lock)) is None:
                kind = fcntl.F_UNLCK
            else:
                kind, whence = fcntl.F_WRLCK if conflict.is_exclusive else fcntl.F_RDLCK, os.SEEK_SET
                start, length = conflict.start, 0 if conflict.end == _END else conflict.end - conflict.start
                process_id = PROCESS_ID if isinstance(conflict.owner, DescriptorTable) else -1
            self._sandbox.write(address, _FLOCK.pack(kind, whence, start, length, process_id))
            return 0
        if kind == fcntl.F_UNLCK:
            _release_range(file, lock)
            return 0
        if description.flags & os.O_ACCMODE == (os.O_RDONLY if lock.is_exclusive else os.O_WRONLY):
            return -errno.EBADF
        return self._acquire(file, lock, command in (fcntl.F_SETLKW, fcntl.F_OFD_SETLKW))
