"""The calls on open files."""

import errno
import os
import stat
import struct
from collections.abc import Callable
from functools import partial
from typing import Final

from forkhunt.runtimes.native.disk_file import DiskFile
from forkhunt.runtimes.native.errors import DeniedCallError, SystemCallError
from forkhunt.runtimes.native.linux.arguments import gather, limit_size, read_vectors, scatter, to_int32
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable, FileDescription
from forkhunt.runtimes.native.linux.files import Directory, File, OpenFile, encode_path
from forkhunt.runtimes.native.linux.sockets import Socket
from forkhunt.runtimes.native.linux.system import USER_ID
from forkhunt.runtimes.native.linux.transfers import Transfers
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import ThreadScheduler
from forkhunt.runtimes.native.volume import Volume

_STAT: Final = struct.Struct("<QQQIII12xqqq72x")
# An empty ext4 file system of 1 TiB, in blocks of 4 KiB.
_VOLUME_STATUS: Final = struct.pack("<7q8x2q40x", 0xEF53, 4096, *[1 << 28] * 3, *[1 << 16] * 2, 255, 4096)
_DIRECTORY_ENTRY: Final = struct.Struct("<QqHB")
_MAX_OFFSET: Final = 1 << 62
_KEEP_SIZE, _PUNCH_HOLE, _ZERO_RANGE = 0x01, 0x02, 0x10
_RWF_HIPRI, _RWF_DSYNC, _RWF_SYNC, _RWF_NOWAIT, _RWF_APPEND = 0x01, 0x02, 0x04, 0x08, 0x10


class FileSystem:
    """A sync takes `sync_latency_ns`, during which the other threads run."""

    def __init__(
        self,
        sandbox: Sandbox,
        scheduler: ThreadScheduler,
        descriptors: DescriptorTable,
        transfers: Transfers,
        volume: Volume,
        sync_latency_ns: int,
    ) -> None:
        self._sandbox = sandbox
        self._scheduler = scheduler
        self._descriptors = descriptors
        self._transfers = transfers
        self._volume = volume
        self._sync_latency_ns = volume.sync_latency_ns or sync_latency_ns

    def _get_file(self, number: int, excluded_mode: int = -1, error_code: int = errno.ESPIPE) -> OpenFile:
        description = self._descriptors.get_typed(number, OpenFile, error_code)
        if description.flags & os.O_ACCMODE == excluded_mode:
            raise SystemCallError(errno.EBADF)
        return description

    def _read_at(self, number: int, offset: int, size: int) -> bytes:
        return self._get_file(number, os.O_WRONLY).file.read(_check_offset(offset), limit_size(size))

    def sys_pread64(self, number: int, address: int, size: int, offset: int, *_: int) -> int:
        data = self._read_at(number, offset, size)
        self._sandbox.write(address, data)
        return len(data)

    def sys_preadv(self, number: int, address: int, count: int, offset: int, *_: int) -> int:
        vectors = read_vectors(self._sandbox, address, count)
        data = self._read_at(number, offset, sum(size for _, size in vectors))
        scatter(self._sandbox, vectors, data)
        return len(data)

    def _write_at(self, number: int, offset: int, data: bytes) -> int:
        self._get_file(number, os.O_RDONLY).write_at(_check_offset(offset), data)
        return len(data)

    def sys_pwrite64(self, number: int, address: int, size: int, offset: int, *_: int) -> int:
        return self._write_at(number, offset, self._sandbox.read(address, limit_size(size)))

    def sys_pwritev(self, number: int, address: int, count: int, offset: int, *_: int) -> int:
        return self._write_at(
            number, offset, gather(self._sandbox, read_vectors(self._sandbox, address, count))
        )

    def sys_preadv2(
        self, number: int, address: int, count: int, offset: int, _: int, flags: int
    ) -> int | None:
        if to_int32(flags) & ~(_RWF_HIPRI | _RWF_NOWAIT):
            raise DeniedCallError(f"flags {to_int32(flags):#x}")
        # A file is always in the page cache. Callers fall back for pipes, as before Linux 6.4.
        if flags & _RWF_NOWAIT and not isinstance(self._descriptors.get(number), OpenFile | Socket):
            return -errno.EOPNOTSUPP
        if offset == -1:
            vectors = read_vectors(self._sandbox, address, count)
            return self._transfers.receive(number, vectors, not flags & _RWF_NOWAIT)
        return self.sys_preadv(number, address, count, offset)

    def sys_pwritev2(
        self, number: int, address: int, count: int, offset: int, _: int, flags: int
    ) -> int | None:
        if to_int32(flags) & ~(_RWF_HIPRI | _RWF_DSYNC | _RWF_SYNC | _RWF_APPEND):
            raise DeniedCallError(f"flags {to_int32(flags):#x}")
        if offset == -1 and not isinstance(self._descriptors.get(number), OpenFile):
            return self._transfers.sys_writev(number, address, count)
        description = self._get_file(number, os.O_RDONLY)
        data = gather(self._sandbox, read_vectors(self._sandbox, address, count))
        start = description.position if offset == -1 else _check_offset(offset)
        end = description.write_at(description.file.get_size() if flags & _RWF_APPEND else start, data)
        if offset == -1:
            description.position = end
        if flags & (_RWF_DSYNC | _RWF_SYNC):
            description.file.sync(not flags & _RWF_SYNC, range(end - len(data), end))
        return len(data)

    def _get_offset(self, description: OpenFile, address: int) -> int:
        """Return the offset at `address`, or the file position for a null pointer."""
        return _check_offset(self._sandbox.read_words(address, 1)[0]) if address else description.position

    def _set_offset(self, description: OpenFile, address: int, offset: int) -> None:
        if address:
            self._sandbox.write_words(address, offset)
        else:
            description.position = offset

    def sys_copy_file_range(
        self, source_number: int, source_address: int, number: int, address: int, size: int, _: int
    ) -> int:
        source = self._get_file(source_number, os.O_WRONLY, errno.EINVAL)
        target = self._get_file(number, os.O_RDONLY, errno.EINVAL)
        if target.flags & os.O_APPEND:
            return -errno.EBADF
        if not (stat.S_ISREG(source.file.mode) and stat.S_ISREG(target.file.mode)):
            return -errno.EINVAL
        offset = self._get_offset(source, source_address)
        data = source.file.read(offset, limit_size(size % _MAX_OFFSET))
        self._set_offset(target, address, target.write_at(self._get_offset(target, address), data))
        self._set_offset(source, source_address, offset + len(data))
        return len(data)

    def sys_sendfile(self, number: int, source_number: int, address: int, size: int, *_: int) -> int | None:
        source, target = (
            self._get_file(source_number, os.O_WRONLY, errno.EINVAL),
            self._descriptors.get(number),
        )
        if target.flags & os.O_ACCMODE == os.O_RDONLY:
            return -errno.EBADF
        if target.flags & os.O_APPEND:
            return -errno.EINVAL
        attempt = partial(self._send_file_part, source, target, address, size)
        return self._transfers.complete(target, attempt, target.send_timeout_ns)

    def _send_file_part(
        self, source: OpenFile, target: FileDescription, address: int, size: int
    ) -> int | None:
        offset = self._get_offset(source, address)
        data = source.file.read(offset, limit_size(size))
        written_size = target.write(data) if data else 0
        self._set_offset(source, address, offset + (written_size or 0))
        return written_size

    def sys_lseek(self, number: int, offset: int, whence: int, *_: int) -> int:
        description, whence = self._get_file(number), to_int32(whence)
        size = description.file.get_size()
        if whence in (os.SEEK_DATA, os.SEEK_HOLE) and not 0 <= offset < size:
            return -errno.ENXIO
        positions = {
            os.SEEK_SET: offset,
            os.SEEK_CUR: description.position + offset,
            os.SEEK_END: size + offset,
            os.SEEK_DATA: offset,
            os.SEEK_HOLE: size,
        }
        description.position = _check_offset(positions.get(whence, -1))
        return description.position

    def sys_ftruncate(self, number: int, length: int, *_: int) -> int:
        self._get_file(number, os.O_RDONLY).file.truncate(_check_offset(length))
        return 0

    def sys_fallocate(self, number: int, mode: int, offset: int, length: int, *_: int) -> int:
        file, mode = self._get_file(number, os.O_RDONLY).file, to_int32(mode)
        end = _check_offset(_check_offset(offset) + _check_offset(length - 1) + 1)
        if mode & ~_KEEP_SIZE not in (0, _ZERO_RANGE) and mode != _PUNCH_HOLE | _KEEP_SIZE:
            return -errno.EOPNOTSUPP
        if mode & (_PUNCH_HOLE | _ZERO_RANGE):
            file.write(offset, bytes(max(0, min(end, len(file.content)) - offset)))
        if not mode & _KEEP_SIZE and end > file.get_size():
            file.truncate(end)
        return 0

    def _run_sync(self, sync: Callable[[], None], has_latency: bool) -> int | None:
        finish = self._volume.start_sync(sync)
        if not self._sync_latency_ns or not has_latency:
            return finish()
        self._scheduler.block(finish, (), self._scheduler.get_time() + self._sync_latency_ns)
        return None

    def _sync_file(self, number: int, is_data_only: bool) -> int | None:
        file = self._get_file(number, error_code=errno.EINVAL).file
        if isinstance(file, Directory):
            return self._run_sync(partial(self._volume.sync_directory, file), file.has_unsynced_records)
        return self._run_sync(partial(file.sync, is_data_only), isinstance(file, DiskFile))

    def sys_fsync(self, number: int, *_: int) -> int | None:
        return self._sync_file(number, is_data_only=False)

    def sys_fdatasync(self, number: int, *_: int) -> int | None:
        return self._sync_file(number, is_data_only=True)

    def sys_sync(self, *_: int) -> int | None:
        return self._run_sync(self._volume.sync_all, has_latency=True)

    def sys_syncfs(self, number: int, *_: int) -> int | None:
        description = self._descriptors.get(number)
        if not isinstance(description, OpenFile):
            return 0
        return self._run_sync(partial(self._volume.sync_all, description.file.disk), has_latency=True)

    def sys_sync_file_range(self, number: int, *_: int) -> int:
        # It flushes neither metadata nor the disk's cache, so it makes nothing durable.
        self._get_file(number)
        return 0

    sys_readahead = sys_sync_file_range

    def sys_fchown(self, number: int, *_: int) -> int:
        self._descriptors.get(number)
        return 0

    def store_status(self, address: int, file: File) -> int:
        """Write a struct stat."""
        size = file.get_size()
        link_count = 1 if file is self._volume.root else len(file.links)
        fields = file.inode, link_count, file.mode, USER_ID, USER_ID, size, 4096, (size + 511) // 512
        self._sandbox.write(address, _STAT.pack(1 + file.disk, *fields))
        return 0

    def sys_fstat(self, number: int, address: int, *_: int) -> int:
        return self.store_status(address, get_described_file(self._descriptors.get(number)))

    def store_volume_status(self, address: int) -> int:
        """Write a struct statfs."""
        self._sandbox.write(address, _VOLUME_STATUS)
        return 0

    def sys_fstatfs(self, number: int, address: int, *_: int) -> int:
        self._descriptors.get(number)
        return self.store_volume_status(address)

    def sys_getdents64(self, number: int, address: int, size: int, *_: int) -> int:
        description = self._get_file(number, error_code=errno.ENOTDIR)
        if not isinstance(directory := description.file, Directory):
            return -errno.ENOTDIR
        if not description.position:
            # A copy, so that removing entries between two calls skips no other entry.
            description.listing = [(".", directory), ("..", directory.get_parent())]
            description.listing += [(name, link.file) for name, link in directory.entries.items()]
        entries = bytearray()
        for name, file in description.listing[description.position :]:
            encoded_name = encode_path(name)
            length = _DIRECTORY_ENTRY.size + len(encoded_name) + 8 & -8
            if len(entries) + length > size:
                if not entries:
                    return -errno.EINVAL
                break
            description.position += 1
            header = _DIRECTORY_ENTRY.pack(file.inode, description.position, length, file.mode >> 12)
            entries += (header + encoded_name).ljust(length, b"\0")
        self._sandbox.write(address, entries)
        return len(entries)


def get_described_file(description: FileDescription) -> File:
    """Return the file of `description`, or else a file with its type."""
    if isinstance(description, OpenFile):
        return description.file
    return File(mode=(stat.S_IFSOCK if isinstance(description, Socket) else stat.S_IFIFO) | 0o600)


def _check_offset(offset: int) -> int:
    if not 0 <= offset < _MAX_OFFSET:
        raise SystemCallError(errno.EINVAL)
    return offset
