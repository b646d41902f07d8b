"""Paths, and the calls on files. No path leads to the host."""

import errno
import os
import posixpath
import stat
import struct
from collections.abc import Callable
from typing import Final

from forkhunt.runtimes.native.archive import EXECUTABLE_PATH
from forkhunt.runtimes.native.errors import DeniedCallError, SystemCallError
from forkhunt.runtimes.native.linux.arguments import gather, limit_size, read_vectors, to_int32
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable
from forkhunt.runtimes.native.linux.files import DiskFile, File, OpenFile
from forkhunt.runtimes.native.linux.sockets import Socket
from forkhunt.runtimes.native.linux.system import USER_ID
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import Scheduler

_AT_FDCWD: Final = -100
_STATUS_FLAGS: Final = os.O_ACCMODE | os.O_APPEND | os.O_NONBLOCK | os.O_SYNC
_STAT: Final = struct.Struct("<QQQIII12xqqq72x")
_DIRECTORY_ENTRY: Final = struct.Struct("<QqHB")


class FileSystem:
    """`create_file` returns the disk file for a new path, or None if the protocol has no such file.

    A sync takes `sync_latency_ns`, during which the other threads run.
    """

    def __init__(
        self,
        sandbox: Sandbox,
        scheduler: Scheduler,
        descriptors: DescriptorTable,
        create_file: Callable[[str], File | None],
        sync_latency_ns: int,
    ) -> None:
        self._sandbox = sandbox
        self._scheduler = scheduler
        self._descriptors = descriptors
        self._create_file = create_file
        self._sync_latency_ns = sync_latency_ns
        self._files = {"/": File(file_type=stat.S_IFDIR)}
        self._inodes = {"/": 1}

    def add_file(self, path: str, file: File) -> None:
        """Put `file` at the absolute `path`, and create the directories above it."""
        path = _normalize_path(path)
        if (parent := posixpath.dirname(path)) not in self._files:
            self.add_file(parent, File(file_type=stat.S_IFDIR))
        self._files[path] = file
        self._inodes[path] = len(self._files)

    def _resolve(self, directory: int, address: int) -> str:
        path = self._sandbox.read_string(address)
        if not path.startswith("/") and to_int32(directory) != _AT_FDCWD:
            path = f"{self._descriptors.get_typed(directory, OpenFile, errno.ENOTDIR).path}/{path}"
        return _normalize_path(path)

    def _find(self, directory: int, address: int) -> str:
        path = self._resolve(directory, address)
        if path not in self._files:
            raise SystemCallError(errno.ENOENT)
        return path

    def _get_file(self, number: int, excluded_mode: int = -1) -> OpenFile:
        description = self._descriptors.get_typed(number, OpenFile, errno.ESPIPE)
        if description.flags & os.O_ACCMODE == excluded_mode:
            raise SystemCallError(errno.EBADF)
        return description

    def sys_openat(self, directory: int, address: int, flags: int, *_: int) -> int:
        path = self._resolve(directory, address)
        file = self._files.get(path)
        if file is None:
            if not flags & os.O_CREAT:
                return -errno.ENOENT
            # Keeping it in memory would lose synced data in a crash, and cause a false divergence.
            if (file := self._create_file(path)) is None:
                raise DeniedCallError(f"creating {path!r}, which is not a file of the protocol")
            self.add_file(path, file)
        elif flags & os.O_CREAT and flags & os.O_EXCL:
            return -errno.EEXIST
        if flags & os.O_DIRECTORY and file.file_type != stat.S_IFDIR:
            return -errno.ENOTDIR
        if flags & os.O_ACCMODE != os.O_RDONLY:
            if not file.is_writable:
                return -errno.EISDIR if file.file_type == stat.S_IFDIR else -errno.EROFS
            if flags & os.O_TRUNC and file.content:
                file.truncate(0)
        return self._descriptors.add(OpenFile(path, file, flags & _STATUS_FLAGS))

    def sys_open(self, address: int, flags: int, *_: int) -> int:
        return self.sys_openat(_AT_FDCWD, address, flags)

    def sys_pread64(self, number: int, address: int, size: int, offset: int, *_: int) -> int:
        if offset < 0:
            return -errno.EINVAL
        data = self._get_file(number, os.O_WRONLY).file.read(offset, limit_size(size))
        self._sandbox.write(address, data)
        return len(data)

    def _write_at(self, number: int, offset: int, data: bytes) -> int:
        if offset < 0:
            return -errno.EINVAL
        self._get_file(number, os.O_RDONLY).write_at(offset, data)
        return len(data)

    def sys_pwrite64(self, number: int, address: int, size: int, offset: int, *_: int) -> int:
        return self._write_at(number, offset, self._sandbox.read(address, limit_size(size)))

    def sys_pwritev(self, number: int, address: int, count: int, offset: int, *_: int) -> int:
        return self._write_at(
            number, offset, gather(self._sandbox, read_vectors(self._sandbox, address, count))
        )

    def sys_lseek(self, number: int, offset: int, whence: int, *_: int) -> int:
        description = self._get_file(number)
        origins = {
            os.SEEK_SET: 0,
            os.SEEK_CUR: description.position,
            os.SEEK_END: len(description.file.content),
        }
        if whence not in origins or not 0 <= origins[whence] + offset < 1 << 62:
            return -errno.EINVAL
        description.position = origins[whence] + offset
        return description.position

    def sys_ftruncate(self, number: int, length: int, *_: int) -> int:
        if length < 0:
            return -errno.EINVAL
        self._get_file(number, os.O_RDONLY).file.truncate(length)
        return 0

    def sys_fsync(self, number: int, *_: int) -> int | None:
        file = self._descriptors.get_typed(number, OpenFile, errno.EINVAL).file

        def finish() -> int:
            file.sync()
            return 0

        if not self._sync_latency_ns or not isinstance(file, DiskFile):
            return finish()
        self._scheduler.block(finish, (), self._scheduler.get_time() + self._sync_latency_ns)
        return None

    sys_fdatasync = sys_fsync

    def _store_status(self, address: int, inode: int, file_type: int, size: int) -> int:
        block_count = (size + 511) // 512
        self._sandbox.write(
            address, _STAT.pack(1, inode, 1, file_type | 0o755, USER_ID, USER_ID, size, 4096, block_count)
        )
        return 0

    def _store_path_status(self, address: int, path: str) -> int:
        file = self._files[path]
        return self._store_status(address, self._inodes[path], file.file_type, len(file.content))

    def sys_fstat(self, number: int, address: int, *_: int) -> int:
        description = self._descriptors.get(number)
        if isinstance(description, OpenFile):
            return self._store_path_status(address, description.path)
        return self._store_status(
            address, 0, stat.S_IFSOCK if isinstance(description, Socket) else stat.S_IFIFO, 0
        )

    def sys_newfstatat(self, directory: int, path_address: int, address: int, *_: int) -> int:
        if to_int32(directory) != _AT_FDCWD and not self._sandbox.read_string(path_address):
            return self.sys_fstat(directory, address)
        return self._store_path_status(address, self._find(directory, path_address))

    def sys_stat(self, path_address: int, address: int, *_: int) -> int:
        return self.sys_newfstatat(_AT_FDCWD, path_address, address)

    sys_lstat = sys_stat

    def sys_faccessat(self, directory: int, address: int, *_: int) -> int:
        self._find(directory, address)
        return 0

    def sys_access(self, address: int, *_: int) -> int:
        return self.sys_faccessat(_AT_FDCWD, address)

    def sys_readlinkat(self, directory: int, path_address: int, address: int, size: int, *_: int) -> int:
        if self._resolve(directory, path_address) != "/proc/self/exe":
            self._find(directory, path_address)
            return -errno.EINVAL
        target = EXECUTABLE_PATH.encode()[: limit_size(size)]
        self._sandbox.write(address, target)
        return len(target)

    def sys_readlink(self, path_address: int, address: int, size: int, *_: int) -> int:
        return self.sys_readlinkat(_AT_FDCWD, path_address, address, size)

    def sys_mkdirat(self, directory: int, address: int, *_: int) -> int:
        path = self._resolve(directory, address)
        if path in self._files:
            return -errno.EEXIST
        if posixpath.dirname(path) not in self._files:
            return -errno.ENOENT
        self.add_file(path, File(file_type=stat.S_IFDIR))
        return 0

    def sys_mkdir(self, address: int, *_: int) -> int:
        return self.sys_mkdirat(_AT_FDCWD, address)

    def sys_getcwd(self, address: int, size: int, *_: int) -> int:
        if size < 2:
            return -errno.ERANGE
        self._sandbox.write(address, b"/\0")
        return 2

    def sys_getdents64(self, number: int, address: int, size: int, *_: int) -> int:
        description = self._get_file(number)
        if description.file.file_type != stat.S_IFDIR:
            return -errno.ENOTDIR
        paths = [path for path in self._files if path != "/" and posixpath.dirname(path) == description.path]
        entries = b""
        for path in paths[description.position :]:
            name = posixpath.basename(path).encode()
            length = _DIRECTORY_ENTRY.size + len(name) + 8 & -8
            if len(entries) + length > size:
                break
            description.position += 1
            header = self._inodes[path], description.position, length, self._files[path].file_type >> 12
            entries += (_DIRECTORY_ENTRY.pack(*header) + name).ljust(length, b"\0")
        self._sandbox.write(address, entries)
        return len(entries)


def _normalize_path(path: str) -> str:
    return posixpath.normpath("/" + path.lstrip("/"))
