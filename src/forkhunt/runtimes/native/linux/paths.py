"""Path resolution, and the calls that take a path. No path leads to the host."""

import errno
import os
import re
import stat
from typing import Final, NamedTuple

from forkhunt.runtimes.native.disk_file import DiskFile
from forkhunt.runtimes.native.errors import DeniedCallError, SystemCallError
from forkhunt.runtimes.native.linux.arguments import limit_size, to_int32
from forkhunt.runtimes.native.linux.descriptions import DescriptorTable, FileDescription
from forkhunt.runtimes.native.linux.file_system import FileSystem, get_described_file
from forkhunt.runtimes.native.linux.files import (
    Directory,
    File,
    HardLink,
    OpenFile,
    Symlink,
    decode_path,
    encode_path,
)
from forkhunt.runtimes.native.linux.streams import Stream
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.volume import Volume

_AT_FDCWD: Final = -100
_AT_SYMLINK_NOFOLLOW, _AT_REMOVEDIR, _AT_SYMLINK_FOLLOW, _AT_EMPTY_PATH = 0x100, 0x200, 0x400, 0x1000
_RENAME_NOREPLACE, _RENAME_EXCHANGE = 1, 2
_STATUS_FLAGS: Final = os.O_ACCMODE | os.O_APPEND | os.O_NONBLOCK | os.O_SYNC
_STREAM_NAMES: Final = ("stdin", "stdout", "stderr")
_DESCRIPTOR_PATH: Final = re.compile(
    r"/(?:(?:proc/self|dev)/fd/(?P<number>[0-9]{1,9})|dev/(?P<stream>stdin|stdout|stderr))(?=/|\Z)"
)
# Crash handlers read /proc/self, so a failure to open one of its files can be the effect of a crash.
_SYSTEM_PATH: Final = re.compile(r"/(?:sys|proc(?!/self/))/[\w/.-]{1,100}", re.ASCII)
_MAX_MISSING_PATH_COUNT: Final = 20
_MAX_NAME_SIZE: Final = 255
_MAX_SYMLINK_COUNT: Final = 40
# Operations on the tree recurse over a path's directories.
_MAX_DEPTH: Final = 128


class _Location(NamedTuple):
    """The last component of a path. `file` is None if it does not exist."""

    directory: Directory
    name: str
    file: File | None
    has_trailing_slash: bool = False
    # Set if the path names a descriptor that has no file.
    description: FileDescription | None = None

    def get_file(self) -> File:
        if self.file is None:
            raise SystemCallError(errno.ENOENT)
        return self.file

    def get_link(self) -> HardLink:
        """Return the entry, for a call that changes it."""
        _check_changeable(self.get_file())
        if self.name not in self.directory.entries:
            raise SystemCallError(errno.EINVAL if self.name == "." else errno.EBUSY)
        if self.get_file().disk != self.directory.disk:
            raise SystemCallError(errno.EBUSY)
        return self.directory.entries[self.name]


def _check_changeable(file: File) -> None:
    if not isinstance(file, DiskFile | Directory | Symlink):
        raise SystemCallError(errno.EROFS)


class Paths:
    """The only user owns every file, and permissions are stored but not enforced."""

    def __init__(
        self, sandbox: Sandbox, descriptors: DescriptorTable, volume: Volume, file_system: FileSystem
    ) -> None:
        self._sandbox = sandbox
        self._descriptors = descriptors
        self._volume = volume
        self._file_system = file_system
        self._working_directory = volume.root
        self._umask = 0o022
        # The first system files that the process failed to open, in order.
        self.missing_system_paths: dict[str, None] = {}

    def _get_start(self, number: int) -> File:
        if to_int32(number) == _AT_FDCWD:
            return self._working_directory
        return self._descriptors.get_typed(number, OpenFile, errno.ENOTDIR).file

    def _resolve(self, number: int, address: int, follows_symlink: bool = False) -> _Location:
        return self._resolve_path(number, self._sandbox.read_string(address), follows_symlink)

    def _resolve_path(self, number: int, path: str, follows_symlink: bool) -> _Location:
        if not path:
            raise SystemCallError(errno.ENOENT)
        root = self._volume.root
        file: File | None = root if path.startswith("/") else self._get_start(number)
        # A `_Location` for each component would take most of the time of a long path.
        directory, name, has_trailing_slash, description = root, "", False, None
        names, symlink_count = [name for name in reversed(path.split("/")) if name], 0
        while names:
            if not isinstance(file, Directory):
                raise SystemCallError(errno.ENOENT if file is None else errno.ENOTDIR)
            directory, name = file, names.pop()
            is_system_path = directory is root and name in ("dev", "proc")
            if is_system_path and (match := _DESCRIPTOR_PATH.match("/".join(("", name, *reversed(names))))):
                del names[len(names) - match[0].count("/") + 1 :]
                location = self._resolve_descriptor(match, bool(names) or follows_symlink)
                directory, name, file, has_trailing_slash, description = location
                continue
            if (link := directory.entries.get(name)) is not None:
                file = link.file
            elif len(encode_path(name)) > _MAX_NAME_SIZE:
                raise SystemCallError(errno.ENAMETOOLONG)
            else:
                file = directory if name == "." else directory.get_parent() if name == ".." else None
            if isinstance(file, Symlink) and (names or follows_symlink):
                if (symlink_count := symlink_count + 1) > _MAX_SYMLINK_COUNT:
                    raise SystemCallError(errno.ELOOP)
                target = decode_path(bytes(file.content))
                names += filter(None, reversed(target.split("/")))
                file, name = root if target.startswith("/") else directory, ""
            has_trailing_slash, description = path[-1] == "/", None
        location = _Location(directory, name, file, has_trailing_slash, description)
        if location.has_trailing_slash and not isinstance(location.file, Directory | None):
            raise SystemCallError(errno.ENOTDIR)
        return location

    def _resolve_descriptor(self, match: re.Match[str], follows_symlink: bool) -> _Location:
        number = _STREAM_NAMES.index(match["stream"]) if match["stream"] else int(match["number"])
        root, description = self._volume.root, self._descriptors.entries.get(number)
        if not follows_symlink and match["stream"]:
            return _Location(root, "", Symlink(f"/proc/self/fd/{number}".encode()))
        if description is None:
            raise SystemCallError(errno.ENOENT)
        file = get_described_file(description)
        if follows_symlink:
            return _Location(
                root, "", file, description=None if isinstance(description, OpenFile) else description
            )
        if isinstance(description, OpenFile):
            target = "/" if file is root else file.get_path() or "/ (deleted)"
        else:
            target = f"{'socket' if stat.S_ISSOCK(file.mode) else 'pipe'}:[{file.inode}]"
        return _Location(root, "", Symlink(encode_path(target)))

    def _find(self, number: int, address: int, flags: int = 0) -> File:
        if flags & _AT_EMPTY_PATH and not self._sandbox.read_string(address):
            return self._get_start(number)
        return self._resolve(number, address, not flags & _AT_SYMLINK_NOFOLLOW).get_file()

    def _check_new_entry(self, location: _Location, file: File) -> None:
        if location.directory is not self._volume.root and not location.directory.links:
            raise SystemCallError(errno.ENOENT)
        if not isinstance(file, Directory):
            if location.has_trailing_slash:
                raise SystemCallError(errno.ENOENT)
        elif location.directory.get_path().count("/") >= _MAX_DEPTH:
            raise DeniedCallError(f"more than {_MAX_DEPTH} nested directories")

    def _create(self, location: _Location, file: File) -> int:
        if location.file is not None:
            raise SystemCallError(errno.EEXIST)
        self._check_new_entry(location, file)
        self._volume.create(location.directory, location.name, file)
        return 0

    def find_file(self, path: str, follows_symlink: bool = True) -> File:
        """Return the file at `path`."""
        return self._resolve_path(_AT_FDCWD, path, follows_symlink).get_file()

    def create_socket_file(self, path: str) -> File:
        """Create the file at `path` to which a socket binds."""
        if (location := self._resolve_path(_AT_FDCWD, path, follows_symlink=False)).file is not None:
            raise SystemCallError(errno.EADDRINUSE)
        file = self._volume.create_disk_file()
        file.mode = stat.S_IFSOCK | 0o777 & ~self._umask
        self._create(location, file)
        return file

    def sys_openat(self, number: int, address: int, flags: int, mode: int, *_: int) -> int:
        path = self._sandbox.read_string(address)
        try:
            return self._open_path(number, path, flags, mode)
        except SystemCallError:
            if _SYSTEM_PATH.fullmatch(path) and len(self.missing_system_paths) < _MAX_MISSING_PATH_COUNT:
                self.missing_system_paths[path] = None
            raise

    def _open_path(self, number: int, path: str, flags: int, mode: int) -> int:
        is_exclusive = bool(flags & os.O_CREAT and flags & os.O_EXCL)
        location = self._resolve_path(number, path, not (flags & os.O_NOFOLLOW or is_exclusive))
        if (description := location.description) is not None and not flags & os.O_DIRECTORY:
            never_blocks = isinstance(description, Stream) and description.peer is None
            is_write_only = flags & os.O_ACCMODE == os.O_WRONLY
            if not (is_write_only and never_blocks) and (flags ^ description.flags) & os.O_NONBLOCK:
                raise DeniedCallError(f"{path} with another O_NONBLOCK than its descriptor")
            return self._descriptors.add(description)
        permissions = stat.S_IMODE(mode & 0o7777 & ~self._umask)
        if flags & os.O_TMPFILE == os.O_TMPFILE:
            if not isinstance(directory := location.get_file(), Directory):
                return -errno.ENOTDIR
            file: File = self._volume.create_disk_file(permissions=permissions)
            self._volume.create_unlinked(directory, file)
            flags &= ~os.O_TMPFILE
        elif is_exclusive or (location.file is None and flags & os.O_CREAT):
            file = self._volume.create_disk_file(permissions=permissions)
            self._create(location, file)
        else:
            file = location.get_file()
        if flags & os.O_DIRECTORY and not isinstance(file, Directory):
            return -errno.ENOTDIR
        if isinstance(file, Symlink):
            return -errno.ELOOP
        if flags & (os.O_ACCMODE | os.O_TRUNC):
            if not file.is_writable:
                return -errno.EISDIR if isinstance(file, Directory) else -errno.EROFS
            if flags & os.O_TRUNC and file.get_size():
                file.truncate(0)
        return self._descriptors.add(
            OpenFile(file, flags & (_STATUS_FLAGS | os.O_CLOEXEC), self._descriptors)
        )

    def sys_open(self, address: int, flags: int, mode: int, *_: int) -> int:
        return self.sys_openat(_AT_FDCWD, address, flags, mode)

    def sys_creat(self, address: int, mode: int, *_: int) -> int:
        return self.sys_open(address, os.O_CREAT | os.O_WRONLY | os.O_TRUNC, mode)

    def sys_mkdirat(self, number: int, address: int, mode: int, *_: int) -> int:
        return self._create(self._resolve(number, address), Directory(mode & 0o1777 & ~self._umask))

    def sys_mkdir(self, address: int, mode: int, *_: int) -> int:
        return self.sys_mkdirat(_AT_FDCWD, address, mode)

    def sys_symlinkat(self, target_address: int, number: int, address: int, *_: int) -> int:
        if not (target := self._sandbox.read_string(target_address)):
            return -errno.ENOENT
        return self._create(self._resolve(number, address), Symlink(encode_path(target)))

    def sys_symlink(self, target_address: int, address: int, *_: int) -> int:
        return self.sys_symlinkat(target_address, _AT_FDCWD, address)

    def sys_linkat(
        self, old_number: int, old_address: int, number: int, address: int, flags: int, _: int
    ) -> int:
        file = self._find(
            old_number, old_address, flags | (0 if flags & _AT_SYMLINK_FOLLOW else _AT_SYMLINK_NOFOLLOW)
        )
        location = self._resolve(number, address)
        if location.file is not None:
            return -errno.EEXIST
        is_stored = isinstance(file, DiskFile) or (isinstance(file, Symlink) and file.links)
        if not is_stored or file.disk != location.directory.disk:
            return -errno.EPERM if isinstance(file, Directory) else -errno.EXDEV
        self._check_new_entry(location, file)
        self._volume.add_link(location.directory, location.name, file)
        return 0

    def sys_link(self, old_address: int, address: int, *_: int) -> int:
        return self.sys_linkat(_AT_FDCWD, old_address, _AT_FDCWD, address, 0, 0)

    def sys_unlinkat(self, number: int, address: int, flags: int, *_: int) -> int:
        location = self._resolve(number, address)
        _check_removal(location.get_file(), bool(flags & _AT_REMOVEDIR))
        self._volume.remove_link(location.get_link())
        return 0

    def sys_unlink(self, address: int, *_: int) -> int:
        return self.sys_unlinkat(_AT_FDCWD, address, 0)

    def sys_rmdir(self, address: int, *_: int) -> int:
        return self.sys_unlinkat(_AT_FDCWD, address, _AT_REMOVEDIR)

    def sys_renameat2(
        self, old_number: int, old_address: int, number: int, address: int, flags: int, _: int
    ) -> int:
        if to_int32(flags) not in (0, _RENAME_NOREPLACE, _RENAME_EXCHANGE):
            return -errno.EINVAL
        link, location = self._resolve(old_number, old_address).get_link(), self._resolve(number, address)
        if link.file.disk != location.directory.disk:
            return -errno.EXDEV
        if location.file is not None and flags & _RENAME_NOREPLACE:
            return -errno.EEXIST
        if location.file is link.file:
            return 0
        if _is_ancestor(link.file, location.directory):
            return -errno.EINVAL
        if flags & _RENAME_EXCHANGE:
            if _is_ancestor(location.get_file(), link.directory):
                return -errno.EINVAL
            self._volume.exchange_links(link, location.get_link())
            return 0
        if location.file is not None:
            _check_removal(location.get_link().file, isinstance(link.file, Directory))
        self._check_new_entry(location, link.file)
        self._volume.move_link(link, location.directory, location.name)
        return 0

    def sys_renameat(self, old_number: int, old_address: int, number: int, address: int, *_: int) -> int:
        return self.sys_renameat2(old_number, old_address, number, address, 0, 0)

    def sys_rename(self, old_address: int, address: int, *_: int) -> int:
        return self.sys_renameat(_AT_FDCWD, old_address, _AT_FDCWD, address)

    def sys_truncate(self, address: int, length: int, *_: int) -> int:
        file = self._find(_AT_FDCWD, address)
        if not file.is_writable:
            return -errno.EISDIR if isinstance(file, Directory) else -errno.EROFS
        if length < 0:
            return -errno.EINVAL
        file.truncate(length)
        return 0

    def sys_newfstatat(self, number: int, path_address: int, address: int, flags: int, *_: int) -> int:
        if to_int32(number) != _AT_FDCWD and not self._sandbox.read_string(path_address):
            return self._file_system.sys_fstat(number, address)
        return self._file_system.store_status(address, self._find(number, path_address, flags))

    def sys_stat(self, path_address: int, address: int, *_: int) -> int:
        return self.sys_newfstatat(_AT_FDCWD, path_address, address, 0)

    def sys_lstat(self, path_address: int, address: int, *_: int) -> int:
        return self.sys_newfstatat(_AT_FDCWD, path_address, address, _AT_SYMLINK_NOFOLLOW)

    def sys_statfs(self, path_address: int, address: int, *_: int) -> int:
        self._find(_AT_FDCWD, path_address)
        return self._file_system.store_volume_status(address)

    def sys_faccessat(self, number: int, address: int, *_: int) -> int:
        self._find(number, address)
        return 0

    def sys_access(self, address: int, *_: int) -> int:
        return self.sys_faccessat(_AT_FDCWD, address)

    # Owners and timestamps are not stored.
    sys_fchownat = sys_faccessat
    sys_chown = sys_lchown = sys_utime = sys_utimes = sys_access

    def sys_utimensat(self, number: int, address: int, *_: int) -> int:
        return self.sys_faccessat(number, address) if address else self._file_system.sys_fchown(number)

    def _set_permissions(self, file: File, mode: int) -> int:
        if stat.S_ISFIFO(file.mode):
            return 0
        _check_changeable(file)
        self._volume.set_permissions(file, mode & 0o7777)
        return 0

    def sys_fchmodat(self, number: int, address: int, mode: int, *_: int) -> int:
        return self._set_permissions(self._find(number, address), mode)

    def sys_chmod(self, address: int, mode: int, *_: int) -> int:
        return self.sys_fchmodat(_AT_FDCWD, address, mode)

    def sys_fchmod(self, number: int, mode: int, *_: int) -> int:
        description = self._descriptors.get(number)
        return self._set_permissions(description.file, mode) if isinstance(description, OpenFile) else 0

    def sys_umask(self, mask: int, *_: int) -> int:
        old_mask, self._umask = self._umask, mask & 0o777
        return old_mask

    def sys_readlinkat(self, number: int, path_address: int, address: int, size: int, *_: int) -> int:
        file = self._find(number, path_address, _AT_SYMLINK_NOFOLLOW)
        if not isinstance(file, Symlink):
            return -errno.EINVAL
        target = file.read(0, limit_size(size))
        self._sandbox.write(address, target)
        return len(target)

    def sys_readlink(self, path_address: int, address: int, size: int, *_: int) -> int:
        return self.sys_readlinkat(_AT_FDCWD, path_address, address, size)

    def _change_directory(self, file: File) -> int:
        if not isinstance(file, Directory):
            return -errno.ENOTDIR
        self._working_directory = file
        return 0

    def sys_chdir(self, address: int, *_: int) -> int:
        return self._change_directory(self._find(_AT_FDCWD, address))

    def sys_fchdir(self, number: int, *_: int) -> int:
        return self._change_directory(self._descriptors.get_typed(number, OpenFile, errno.ENOTDIR).file)

    def sys_getcwd(self, address: int, size: int, *_: int) -> int:
        path = encode_path(self._working_directory.get_path() or "/") + b"\0"
        if size < len(path):
            return -errno.ERANGE
        self._sandbox.write(address, path)
        return len(path)


def _is_ancestor(file: File, directory: Directory) -> bool:
    return isinstance(file, Directory) and f"{directory.get_path()}/".startswith(f"{file.get_path()}/")


def _check_removal(file: File, expects_directory: bool) -> None:
    if isinstance(file, Directory) != expects_directory:
        raise SystemCallError(errno.ENOTDIR if expects_directory else errno.EISDIR)
    if isinstance(file, Directory) and file.entries:
        raise SystemCallError(errno.ENOTEMPTY)
