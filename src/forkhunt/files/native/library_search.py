"""Finds a shared library on the host, in the order of ld.so(8)."""

import os
import posixpath
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final, NamedTuple

from forkhunt.files.native.elf import Elf, is_loadable
from forkhunt.model.errors import InputError

LOADER_CONFIG_PATH: Final = Path("/etc/ld.so.conf")

_DEFAULT_DIRECTORIES: Final = (
    "/usr/lib/x86_64-linux-gnu",
    "/lib/x86_64-linux-gnu",
    "/usr/lib64",
    "/usr/lib",
    "/lib",
)
# Clients see a processor of this level, whatever the host has.
_CLIENT_LEVEL: Final = "x86-64-v2"
_HIGHER_LEVELS: Final = ("x86-64-v3", "x86-64-v4")


class SystemRoot(NamedTuple):
    """The root directory of the system whose libraries an executable gets, and its LD_LIBRARY_PATH.

    With None, that is this process's variable.
    """

    path: Path = Path("/")
    library_path: str | None = None

    def locate_path(self, path: str) -> str:
        """Return where the system's `path` is on the host. `$ORIGIN` already leads there."""
        is_located = self.path == Path("/") or path.startswith(("$ORIGIN", "${ORIGIN}"))
        return path if is_located else str(self.path / path.lstrip("/"))

    def contains_path(self, path: Path) -> bool:
        """Test whether the host's `path` is a part of the system."""
        return path.resolve().is_relative_to(self.path.resolve())


HOST_ROOT: Final = SystemRoot()


def is_library(path: Path) -> bool:
    """Test whether `path` is a loadable file. The loader skips libraries for other machines."""
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return is_loadable(file.read(20))


def are_in_default_directories(*paths: str) -> bool:
    """Test whether one loader finds all `paths` without a search path. None has both lib64 and multiarch."""
    directories = set(map(posixpath.dirname, paths))
    has_multiarch = any(directory.endswith("-linux-gnu") for directory in directories)
    return directories <= {*_DEFAULT_DIRECTORIES} and not (has_multiarch and "/usr/lib64" in directories)


def list_variant_paths(directory: str, name: str) -> tuple[str, str]:
    """Return the paths at which a client's loader looks for `name` in `directory`, in order."""
    return posixpath.join(directory, "glibc-hwcaps", _CLIENT_LEVEL, name), posixpath.join(directory, name)


def expand_build_directories(directories: Sequence[str], path: str) -> list[str]:
    """Return the run path `directories` of the file at `path`, both in the client's file system."""
    expanded = _substitute_origin(directories, posixpath.dirname(path))
    return [posixpath.normpath("/" + directory.lstrip("/")) for directory in expanded]


def list_rpaths(elf: Elf, source: Path, inherited_rpaths: Sequence[str], root: SystemRoot) -> list[str]:
    """Return the DT_RPATH directories that the dependencies of `source` inherit."""
    return [*_expand_origin([] if elf.runpaths else elf.rpaths, elf, source, root), *inherited_rpaths]


def find_library(name: str, elf: Elf, source: Path, rpaths: Sequence[str], root: SystemRoot) -> Path:
    """Return the file that the loader opens for the DT_NEEDED entry `name` of `source`."""
    library_path = os.environ.get("LD_LIBRARY_PATH") if root.library_path is None else root.library_path
    directories = [
        *(() if elf.runpaths else rpaths),
        *map(root.locate_path, re.split("[:;]", library_path) if library_path else ()),
        *_expand_origin(elf.runpaths, elf, source, root),
        *map(
            root.locate_path,
            _read_loader_config(Path(root.locate_path(str(LOADER_CONFIG_PATH))), root, set()),
        ),
        *map(root.locate_path, _DEFAULT_DIRECTORIES),
    ]
    for directory in directories:
        if re.search(r"\$\{?(LIB|PLATFORM|ORIGIN)\b", directory):
            raise InputError(
                f"{source} needs {name}, and only the loader can expand the search path {directory}; "
                "pass that library with --library"
            )
        # A name or a run path with ".." must not lead from an image to the host's files.
        paths = (Path(path) for path in list_variant_paths(directory, name))
        if library := next(filter(is_library, filter(root.contains_path, paths)), None):
            return library
        variants = (Path(directory, "glibc-hwcaps", level, name) for level in _HIGHER_LEVELS)
        if variant := next(filter(is_library, variants), None):
            raise InputError(
                f"{source} needs {name}, and {variant} is for a processor beyond {_CLIENT_LEVEL}; "
                "pass a baseline build of that library with --library"
            )
    raise InputError(f"{source} needs {name}, which is in none of {', '.join(dict.fromkeys(directories))}")


def _expand_origin(directories: Sequence[str], elf: Elf, source: Path, root: SystemRoot) -> list[str]:
    # The loader resolves a symbolic link to an executable, but not one to a library.
    origin = str((source.resolve() if elf.interpreter else source.absolute()).parent)
    return _substitute_origin(list(map(root.locate_path, directories)), origin)


def _substitute_origin(directories: Sequence[str], origin: str) -> list[str]:
    return [path.replace("${ORIGIN}", origin).replace("$ORIGIN", origin) for path in directories]


def _read_loader_config(pattern: Path, root: SystemRoot, seen: set[Path]) -> Iterator[str]:
    """Yield the directories in the files that match `pattern`, which have the format of ld.so.conf."""
    for path in sorted(pattern.parent.glob(pattern.name)):
        if path.resolve() in seen or not (root.contains_path(path) and path.is_file()):
            continue
        seen.add(path.resolve())
        for line in path.read_text(errors="replace").splitlines():
            match line.partition("#")[0].split():
                case ["include", *patterns]:
                    for included in patterns:
                        located = root.locate_path(included) if included.startswith("/") else included
                        yield from _read_loader_config(path.parent / located, root, seen)
                case [directory]:
                    yield directory
