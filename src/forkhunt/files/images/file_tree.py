"""Applies tar archives as the layers of one file tree.

The tree is a dictionary, and each file's content is in a file with a number for its name. So no name or
link in an archive reaches the host's file system.
"""

import lzma
import os
import posixpath
import shutil
import tarfile
import zlib
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from typing import Final, Self

import zstandard

from forkhunt.model.errors import InputError

MAX_TREE_SIZE: Final = 8 << 30
MAX_ENTRY_COUNT: Final = 1_000_000
# The limits of Linux.
_MAX_LINK_COUNT: Final = 40
_MAX_PATH_LENGTH: Final = 4096
_MAX_NAME_LENGTH: Final = 255
# These leave room for the host's directory, and for the recursion of shutil.rmtree.
_MAX_STORED_PATH_LENGTH: Final = 2048
_MAX_STORED_DEPTH: Final = 256
_MAX_HEADER_SIZE: Final = 1 << 20
_CHUNK_SIZE: Final = 1 << 20
_FORMAT_ERRORS: Final = (
    *(tarfile.TarError, EOFError, OSError, RecursionError),
    *(zlib.error, lzma.LZMAError, zstandard.ZstdError),
)
_ZSTD_MAGIC: Final = b"\x28\xb5\x2f\xfd"
_WHITEOUT_PREFIX: Final = ".wh."
_OPAQUE_WHITEOUT: Final = ".wh..wh..opq"
_EXTENDED_HEADERS: Final = (
    *(tarfile.XHDTYPE, tarfile.XGLTYPE, tarfile.SOLARIS_XHDTYPE),
    *(tarfile.GNUTYPE_LONGNAME, tarfile.GNUTYPE_LONGLINK),
)

# A directory, the file with a regular file's content, or the target of a symbolic link.
Entry = dict[str, "Entry"] | Path | str
Directory = dict[str, Entry]


class _BoundedHeader(tarfile.TarInfo):
    """tarfile reads an extended header of any size into memory, and takes a damaged header for the end."""

    @classmethod
    def fromtarfile(cls, archive: tarfile.TarFile) -> Self:
        try:
            return super().fromtarfile(archive)
        except (tarfile.InvalidHeaderError, tarfile.TruncatedHeaderError) as error:  # type: ignore[attr-defined]
            raise tarfile.ReadError(f"{error} at offset {archive.offset}") from None

    def _proc_member(self, archive: tarfile.TarFile) -> tarfile.TarInfo:
        if self.type in _EXTENDED_HEADERS and self.size > _MAX_HEADER_SIZE:
            raise tarfile.ReadError(f"a header has {self.size} bytes, expected at most {_MAX_HEADER_SIZE}")
        member: tarfile.TarInfo = super()._proc_member(archive)  # type: ignore[misc]
        return member


def _split_name(name: str) -> list[str]:
    parts = [part for part in name.split("/") if part not in ("", ".")]
    if ".." in parts or len(name) > _MAX_PATH_LENGTH:
        raise InputError(
            f"the entry {name[:_MAX_PATH_LENGTH]!r} leaves the archive's directory, or is too long"
        )
    return parts


def _validate_stored_path(path: str) -> None:
    names = os.fsencode(path).split(b"/")
    is_long = len(os.fsencode(path)) > _MAX_STORED_PATH_LENGTH or max(map(len, names)) > _MAX_NAME_LENGTH
    if is_long or len(names) > _MAX_STORED_DEPTH or "\0" in path:
        raise InputError(f"the entry {path[:_MAX_NAME_LENGTH]!r} is too long or too deep, or has a NUL byte")


class FileTree:
    """Keeps the contents in the new `directory`."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir()
        self._directory = directory
        self._root: Directory = {}
        self._size = self._entry_count = 0

    def resolve_path(self, path: str) -> tuple[str, Directory | Path | None]:
        """Return `path` without symbolic links, and what it names. A link cannot leave the root."""
        names: list[str] = []
        entries: list[Directory | Path] = [self._root]
        pending, link_count = path.split("/")[::-1], 0
        while pending:
            name, directory = pending.pop(), entries[-1]
            if not isinstance(directory, dict):
                return path, None
            if name == ".." and names:
                del names[-1], entries[-1]
            elif name not in ("", ".", ".."):
                entry = directory.get(name)
                if entry is None or (link_count := link_count + isinstance(entry, str)) > _MAX_LINK_COUNT:
                    return path, None
                if not isinstance(entry, str):
                    names.append(name)
                    entries.append(entry)
                    continue
                pending += entry.split("/")[::-1]
                if entry.startswith("/"):
                    del names[:], entries[1:]
        return "/" + "/".join(names), entries[-1]

    def find_file(self, path: str) -> Path | None:
        """Return the file with the content of `path`, if that is a regular file."""
        entry = self.resolve_path(path)[1]
        return entry if isinstance(entry, Path) else None

    def walk_entries(self, path: str) -> Iterator[tuple[str, Entry]]:
        """Yield `path` and all that is below it, parents first. Only the links in `path` are followed."""
        top = self.resolve_path(path)[1]
        pending: list[tuple[str, Entry]] = [] if top is None else [(path, top)]
        while pending:
            path, entry = pending.pop()
            yield path, entry
            if isinstance(entry, dict):
                pending += ((posixpath.join(path, name), entry[name]) for name in sorted(entry, reverse=True))

    def list_files(self, path: str) -> Iterator[str]:
        """Yield the files at or below `path`. Follow each link, unless it leads to a directory above it."""
        pending: list[tuple[str, tuple[str, ...]]] = [(path, ())]
        for _ in range(MAX_ENTRY_COUNT):
            if not pending:
                return
            path, parents = pending.pop()
            target, entry = self.resolve_path(path)
            if isinstance(entry, Path):
                yield path
            elif entry and not any(PurePosixPath(item).is_relative_to(target) for item in parents):
                _validate_stored_path(path)
                names = sorted(entry, reverse=True)
                pending += ((posixpath.join(path, name), (*parents, target)) for name in names)
        raise InputError(f"its links lead to more than {MAX_ENTRY_COUNT} entries")

    def create_directory_tree(self, root: Path) -> None:
        """Write the tree to the new directory `root`. Each link leads to its target within `root`."""
        for path, entry in self.walk_entries("/"):
            _validate_stored_path(path)
            destination = root / path.lstrip("/")
            if isinstance(entry, dict):
                destination.mkdir()
            elif isinstance(entry, Path):
                destination.hardlink_to(entry)
            elif (target := self.resolve_path(path))[1] is not None:
                destination.symlink_to(root / target[0].lstrip("/"))

    def add_layer(self, path: Path, name: str) -> None:
        """Apply the tar archive at `path`, which can be compressed. `name` is for errors."""
        try:
            with path.open("rb") as file:
                is_zstd = file.peek(len(_ZSTD_MAGIC)).startswith(_ZSTD_MAGIC)
                stream = (
                    zstandard.ZstdDecompressor().stream_reader(file, read_across_frames=True)
                    if is_zstd
                    else file
                )
                with tarfile.open(
                    fileobj=stream, mode="r|" if is_zstd else "r:*", tarinfo=_BoundedHeader
                ) as archive:
                    self._apply_members(archive)
                    # A decompressor verifies its checksum only at the end of its stream.
                    while chunk := archive.fileobj.read(_CHUNK_SIZE):
                        self._count_entry(len(chunk))
        except _FORMAT_ERRORS as error:
            if isinstance(error, OSError) and error.errno is not None:
                raise  # The errors of gzip and bz2 have no number.
            reason = str(error).partition("\n")[0]
            raise InputError(f"{name} is not a valid tar archive: {reason}") from None
        except InputError as error:
            raise InputError(f"{name}: {error}") from None

    def _create_parent(self, parts: list[str]) -> Directory:
        directory = self._root
        for index, name in enumerate(parts):
            entry = directory.get(name)
            if isinstance(entry, str):
                entry = self.resolve_path("/".join(parts[: index + 1]))[1]
            if not isinstance(entry, dict):
                self._count_entry(0)
                entry = directory[name] = {}
            directory = entry
        return directory

    def _count_entry(self, size: int) -> None:
        self._entry_count, self._size = self._entry_count + 1, self._size + max(0, size)
        if self._size > MAX_TREE_SIZE or self._entry_count > MAX_ENTRY_COUNT:
            raise InputError(f"it unpacks to more than {MAX_TREE_SIZE} bytes or {MAX_ENTRY_COUNT} entries")

    def _apply_whiteout(self, parts: list[str], directories: set[tuple[str, ...]]) -> None:
        """`directories` are those of the whiteout's layer. One that replaces a link starts empty."""
        directory = self._root
        for count, name in enumerate(parts[:-1], 1):
            entry = directory.get(name)
            if isinstance(entry, str) and tuple(parts[:count]) not in directories:
                entry = self.resolve_path("/".join(parts[:count]))[1]
            if not isinstance(entry, dict):
                return
            directory = entry
        if parts[-1] == _OPAQUE_WHITEOUT:
            directory.clear()
        else:
            directory.pop(parts[-1].removeprefix(_WHITEOUT_PREFIX), None)

    def _apply_members(self, archive: tarfile.TarFile) -> None:
        """A whiteout hides only the entries of earlier layers, wherever it is in the archive."""
        additions: list[tuple[list[str], Entry | tarfile.TarInfo]] = []
        whiteouts = []
        for member in archive:
            self._count_entry(member.size)
            if not (parts := _split_name(member.name)):
                continue
            if parts[-1].startswith(_WHITEOUT_PREFIX):
                whiteouts.append(parts)
            elif member.isfile() and (content := archive.extractfile(member)):
                with (path := self._directory / str(self._entry_count)).open("wb") as file:
                    shutil.copyfileobj(content, file)
                additions.append((parts, path))
            else:
                additions.append(
                    (parts, {} if member.isdir() else member.linkname if member.issym() else member)
                )
        directories = {tuple(parts) for parts, entry in additions if isinstance(entry, dict)}
        for parts in whiteouts:
            self._apply_whiteout(parts, directories)
        for parts, entry in additions:
            directory, name = self._create_parent(parts[:-1]), parts[-1]
            if isinstance(entry, tarfile.TarInfo):
                if entry.islnk() and (file_path := self.find_file("/".join(_split_name(entry.linkname)))):
                    directory[name] = file_path
                else:
                    directory.pop(name, None)  # A device, a FIFO or a broken hard link replaces a file too.
            elif not (isinstance(entry, dict) and isinstance(directory.get(name), dict)):
                directory[name] = entry
