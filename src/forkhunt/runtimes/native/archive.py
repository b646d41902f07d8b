"""The file format of a native build: a static executable, or a ZIP of everything that one loads."""

import io
import zipfile
import zlib
from collections.abc import Sequence
from pathlib import Path
from typing import Final

from forkhunt.model.errors import InputError
from forkhunt.runtimes.native.elf import ELF_MAGIC, parse_elf

# Paths in the client's file system.
EXECUTABLE_PATH: Final = "/client"
LIBRARY_DIRECTORY: Final = "/lib"

_MAX_UNPACKED_SIZE: Final = 2 << 30
_HOST_DIRECTORIES: Final = (
    "/usr/lib/x86_64-linux-gnu",
    "/lib/x86_64-linux-gnu",
    "/usr/lib64",
    "/usr/lib",
    "/lib",
)


def pack_executable(executable: Path, extra_libraries: Sequence[Path] = ()) -> bytes:
    """Return a self-contained build of `executable`, without running it. Equal files give equal bytes.

    `extra_libraries` are those that it opens with dlopen, or that are in no standard directory.
    """
    content = _read_file(executable)
    interpreter = parse_elf(content, str(executable)).interpreter
    if interpreter is None:
        return content
    sources = {EXECUTABLE_PATH: executable, interpreter: Path(interpreter)}
    sources |= {f"{LIBRARY_DIRECTORY}/{library.name}": library for library in extra_libraries}
    pending = list(sources)
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for path in pending:
            source = sources[path]
            content = _read_file(source)
            archive.writestr(zipfile.ZipInfo(path.lstrip("/")), content, zipfile.ZIP_DEFLATED)
            elf = parse_elf(content, str(source))
            for name in elf.libraries:
                library_path = f"{LIBRARY_DIRECTORY}/{name}"
                if library_path not in sources and name != Path(interpreter).name:
                    sources[library_path] = _find_library(name, source, elf.search_paths)
                    pending.append(library_path)
    return output.getvalue()


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise InputError(f"{path} cannot be read: {error.strerror}") from error


def _find_library(name: str, dependent: Path, search_paths: list[str]) -> Path:
    origin = str(dependent.resolve().parent)
    directories = [path.replace("${ORIGIN}", origin).replace("$ORIGIN", origin) for path in search_paths]
    directories += _HOST_DIRECTORIES
    for directory in directories:
        if (candidate := Path(directory, name)).is_file():
            return candidate
    raise InputError(f"{dependent} needs {name}, which is in none of {', '.join(directories)}")


def unpack_build(content: bytes, name: str) -> dict[str, bytes]:
    """Return the files of a build by their path in the client's file system."""
    if content.startswith(ELF_MAGIC):
        return {EXECUTABLE_PATH: content}
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            entries = [entry for entry in archive.infolist() if not entry.is_dir()]
            if (size := sum(entry.file_size for entry in entries)) > _MAX_UNPACKED_SIZE:
                raise InputError(f"{name} unpacks to {size} bytes, expected at most {_MAX_UNPACKED_SIZE}")
            files = {f"/{entry.filename}": archive.read(entry) for entry in entries}
    except (zipfile.BadZipFile, zlib.error, EOFError, RuntimeError) as error:
        raise InputError(f"{name} is neither an ELF executable nor a valid ZIP archive: {error}") from error
    if EXECUTABLE_PATH not in files:
        raise InputError(f"{name} has no entry {EXECUTABLE_PATH.lstrip('/')!r}")
    return files
