"""The calls that work on any descriptor: read, write, duplicate, close and control."""

import errno
import fcntl
import os
import termios
from collections.abc import Callable
from functools import partial
from typing import Final

from msgspec import Struct

from forkhunt.runtimes.native.errors import ClientError, DeniedCallError
from forkhunt.runtimes.native.linux.arguments import Vectors, gather, limit_size, read_vectors, scatter
from forkhunt.runtimes.native.linux.descriptions import DESCRIPTOR_LIMIT, DescriptorTable, FileDescription
from forkhunt.runtimes.native.linux.streams import PipeEnd, Stream, connect_streams
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import PendingCall, ThreadScheduler
from forkhunt.runtimes.native.stub import LOG_CAPACITY, LOG_HEADER, LOG_LENGTH, LOG_OFFSET, LOGGED_OPTION_FLAG

_unpack_log_header: Final = LOG_HEADER.unpack_from
# FICLONE and FICLONERANGE.
_CLONE_REQUESTS: Final = (0x40049409, 0x4020940D)
_CHANGEABLE_FLAGS: Final = os.O_NONBLOCK | os.O_APPEND


class _PendingWrite(Struct, eq=False):
    description: FileDescription
    data: bytes
    is_blocking: bool
    written_size: int = 0

    def attempt(self) -> int | None:
        size = self.description.write(self.data[self.written_size :])
        if size is None:
            return None
        self.written_size += size
        return None if self.is_blocking and self.written_size < len(self.data) else self.written_size

    def get_transferred_size(self) -> int:
        return self.written_size


class Transfers:
    """Also gives the socket calls their blocking behaviour."""

    def __init__(self, sandbox: Sandbox, scheduler: ThreadScheduler, descriptors: DescriptorTable) -> None:
        self._sandbox = sandbox
        self.scheduler = scheduler
        self._descriptors = descriptors

    def replay_log(self) -> None:
        """Apply the reads, writes and socket options that the stub has answered."""
        entries, words = self._descriptors.entries, self._sandbox.words
        log = self._sandbox.shared[LOG_OFFSET : LOG_OFFSET + min(words[LOG_LENGTH], LOG_CAPACITY)]
        words[LOG_LENGTH] = offset = 0
        last_offset = len(log) - LOG_HEADER.size
        written: list[Stream] = []
        while offset <= last_offset:
            number, length = _unpack_log_header(log, offset)
            offset += 8
            if number & LOGGED_OPTION_FLAG and length >= 0:
                number, level, name, _ = number.to_bytes(4, "little")
                if number in entries:
                    entries[number].set_option(level, name, log[offset : offset + length])
                offset += length
                continue
            stream = entries.get(number)
            if not isinstance(stream, Stream) or stream.sink is None:
                raise ClientError("overwrote the memory that it shares with the supervisor")
            if length > 0:
                stream.sink(log[offset : offset + length])
                offset += length
                written.append(stream)
            else:
                del stream.unread[:-length]
        # A slot also has the unread bytes, which are current only after the whole log.
        for stream in written:
            if not stream.is_writable():
                stream.update_slot()

    def complete(
        self,
        description: FileDescription,
        attempt: PendingCall,
        timeout_ns: int,
        may_block: bool = True,
        get_transferred_size: Callable[[], int] | None = None,
        timeout_error: int = errno.EAGAIN,
    ) -> int | None:
        """Return the result of `attempt`, blocking on `description` while that is None.

        A `timeout_ns` of 0 is no timeout.
        """
        result = attempt()
        if result is not None:
            return result
        if description.flags & os.O_NONBLOCK or not may_block:
            return -errno.EAGAIN
        deadline_ns = self.scheduler.get_time() + timeout_ns if timeout_ns else None
        self.scheduler.block(
            attempt,
            (description.waiters,),
            deadline_ns,
            -timeout_error,
            not timeout_ns,
            get_transferred_size=get_transferred_size,
        )
        return None

    def send(self, description: FileDescription, data: bytes, may_block: bool = True) -> int | None:
        """Write `data`: all of it if the call blocks, or else as much as fits."""
        if description.flags & os.O_ACCMODE == os.O_RDONLY:
            return -errno.EBADF
        is_blocking = may_block and not description.flags & os.O_NONBLOCK
        call = _PendingWrite(description, data, is_blocking)
        return self.complete(
            description, call.attempt, description.send_timeout_ns, may_block, call.get_transferred_size
        )

    def receive(self, number: int, vectors: Vectors, may_block: bool = True) -> int | None:
        """Read into `vectors`."""
        description = self._descriptors.get(number)
        if description.flags & os.O_ACCMODE == os.O_WRONLY:
            return -errno.EBADF
        size = sum([length for _, length in vectors])
        if not size and (isinstance(description, Stream)):
            return 0
        attempt = partial(self._read_into, description, vectors, size)
        return self.complete(description, attempt, description.receive_timeout_ns, may_block)

    def _read_into(self, description: FileDescription, vectors: Vectors, size: int) -> int | None:
        data = description.read(size)
        if data is None:
            return None
        scatter(self._sandbox, vectors, data)
        return len(data)

    def sys_read(self, number: int, address: int, size: int, *_: int) -> int | None:
        return self.receive(number, [(address, limit_size(size))])

    def sys_readv(self, number: int, address: int, count: int, *_: int) -> int | None:
        return self.receive(number, read_vectors(self._sandbox, address, count))

    def sys_write(self, number: int, address: int, size: int, *_: int) -> int | None:
        return self.send(self._descriptors.get(number), self._sandbox.read(address, limit_size(size)))

    def sys_writev(self, number: int, address: int, count: int, *_: int) -> int | None:
        data = gather(self._sandbox, read_vectors(self._sandbox, address, count))
        return self.send(self._descriptors.get(number), data)

    def sys_close(self, number: int, *_: int) -> int:
        self._descriptors.remove(number)
        return 0

    def sys_dup(self, number: int, *_: int) -> int:
        return self._descriptors.add(self._descriptors.get(number))

    def sys_dup2(self, number: int, target: int, *_: int) -> int:
        description = self._descriptors.get(number)
        if not 0 <= target < DESCRIPTOR_LIMIT:
            return -errno.EBADF
        if target == number:
            return target
        if target in self._descriptors.entries:
            self._descriptors.remove(target)
        return self._descriptors.add(description, target)

    def sys_dup3(self, number: int, target: int, flags: int, *_: int) -> int:
        result = -errno.EINVAL if target == number else self.sys_dup2(number, target)
        return (
            result if result < 0 else self._descriptors.set_close_on_exec(result, bool(flags & os.O_CLOEXEC))
        )

    def add_pair(self, address: int, first: Stream, second: Stream) -> int:
        """Connect two streams, and store their new descriptors at `address`."""
        connect_streams(first, second)
        self._sandbox.write_uint32(address, self._descriptors.add(first))
        self._sandbox.write_uint32(address + 4, self._descriptors.add(second))
        return 0

    def sys_pipe2(self, address: int, flags: int, *_: int) -> int:
        flags &= os.O_NONBLOCK | os.O_CLOEXEC
        return self.add_pair(address, PipeEnd(os.O_RDONLY | flags), PipeEnd(os.O_WRONLY | flags))

    def sys_pipe(self, address: int, *_: int) -> int:
        return self.sys_pipe2(address, 0)

    def sys_fcntl(self, number: int, command: int, argument: int, *_: int) -> int:
        description = self._descriptors.get(number)
        if command in (fcntl.F_DUPFD, fcntl.F_DUPFD_CLOEXEC):
            copy = self._descriptors.add(description, argument)
            return self._descriptors.set_close_on_exec(copy, command == fcntl.F_DUPFD_CLOEXEC)
        if command == fcntl.F_GETFL:
            return description.flags
        if command == fcntl.F_SETFL:
            return self._set_flags(description, _CHANGEABLE_FLAGS, argument)
        if command == fcntl.F_GETFD:
            return int(number & 0xFFFFFFFF in self._descriptors.close_on_exec_numbers)
        if command == fcntl.F_SETFD:
            self._descriptors.set_close_on_exec(number, bool(argument & fcntl.FD_CLOEXEC))
            return 0
        raise DeniedCallError(f"command {command}")

    def sys_ioctl(self, number: int, request: int, address: int, *_: int) -> int:
        description = self._descriptors.get(number)
        if request == termios.FIONBIO:
            flags = os.O_NONBLOCK if self._sandbox.read_uint32(address) else 0
            return self._set_flags(description, os.O_NONBLOCK, flags)
        if request == termios.FIONREAD and (size := description.get_unread_size()) is not None:
            self._sandbox.write_uint32(address, size)
            return 0
        if request in (termios.FIOCLEX, termios.FIONCLEX):
            self._descriptors.set_close_on_exec(number, request == termios.FIOCLEX)
            return 0
        if request & 0xFFFFFFFF in _CLONE_REQUESTS:
            return -errno.EOPNOTSUPP  # As on ext4, which shares no blocks between files.
        # Requests of type 'T' are those of terminals, and no descriptor is one.
        if request >> 8 & 0xFF == ord("T"):
            return -errno.ENOTTY
        raise DeniedCallError(f"request {request & 0xFFFFFFFF:#x}")

    @staticmethod
    def _set_flags(description: FileDescription, mask: int, flags: int) -> int:
        description.flags = description.flags & ~mask | flags & mask
        description.update_slot()
        return 0
