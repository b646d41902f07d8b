"""Finds a shared library on the host, in the order of ld.so(8)."""

import os
import re
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

from forkhunt.model.errors import InputError
from forkhunt.runtimes.native.elf import ELF_MAGIC, Elf

LOADER_CONFIG_PATH: Final = Path("/etc/ld.so.conf")

_DEFAULT_DIRECTORIES: Final = (
    "/usr/lib/x86_64-linux-gnu",
    "/lib/x86_64-linux-gnu",
    "/usr/lib64",
    "/usr/lib",
    "/lib",
)
# ELFCLASS64 at offset 4, and EM_X86_64 at offset 18. The loader skips libraries for other machines.
_X86_64_HEADER: Final = re.compile(ELF_MAGIC + rb"\x02.{13}\x3e\x00", re.DOTALL)


def list_rpaths(elf: Elf, source: Path, inherited_rpaths: Sequence[str]) -> list[str]:
    """Return the DT_RPATH directories that the dependencies of `source` inherit."""
    return [*_expand_origin([] if elf.runpaths else elf.rpaths, elf, source), *inherited_rpaths]


def find_library(name: str, elf: Elf, source: Path, rpaths: Sequence[str]) -> Path:
    """Return the file that the loader opens for the DT_NEEDED entry `name` of `source`."""
    library_path = os.environ.get("LD_LIBRARY_PATH")
    directories = [
        *(() if elf.runpaths else rpaths),
        *(re.split("[:;]", library_path) if library_path else ()),
        *_expand_origin(elf.runpaths, elf, source),
        *_read_loader_config(LOADER_CONFIG_PATH),
        *_DEFAULT_DIRECTORIES,
    ]
    for directory in directories:
        if re.search(r"\$\{?(LIB|PLATFORM|ORIGIN)\b", directory):
            raise InputError(
                f"{source} needs {name}, and only the loader can expand the search path {directory}; "
                "pass that library with --library"
            )
        candidate = Path(directory, name)
        if candidate.is_file() and _X86_64_HEADER.match(candidate.read_bytes()):
            return candidate
    raise InputError(f"{source} needs {name}, which is in none of {', '.join(dict.fromkeys(directories))}")


def _expand_origin(directories: Sequence[str], elf: Elf, source: Path) -> list[str]:
    # The loader resolves a symbolic link to an executable, but not one to a library.
    origin = str((source.resolve() if elf.interpreter else source.absolute()).parent)
    return [path.replace("${ORIGIN}", origin).replace("$ORIGIN", origin) for path in directories]


def _read_loader_config(pattern: Path) -> Iterator[str]:
    """Yield the directories in the files that match `pattern`, which have the format of ld.so.conf."""
    for path in sorted(pattern.parent.glob(pattern.name)):
        for line in path.read_text().splitlines():
            match line.partition("#")[0].split():
                case ["include", *patterns]:
                    for included in patterns:
                        yield from _read_loader_config(path.parent / included)
                case [directory]:
                    yield directory
