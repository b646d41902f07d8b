"""The file format of a native build: a static executable, or a ZIP of everything that one loads."""

import io
import os
import zipfile
import zlib
from collections.abc import Callable, Iterator, Sequence
from itertools import chain
from pathlib import Path, PurePosixPath
from typing import Final

from forkhunt.files.native.elf import ELF_MAGIC, is_loadable, parse_elf
from forkhunt.files.native.library_search import (
    HOST_ROOT,
    SystemRoot,
    are_in_default_directories,
    expand_build_directories,
    find_library,
    is_library,
    list_rpaths,
    list_variant_paths,
)
from forkhunt.model.errors import InputError

# Paths in the client's file system.
EXECUTABLE_PATH: Final = "/client"
LIBRARY_DIRECTORY: Final = "/lib"

_MAX_UNPACKED_SIZE: Final = 2 << 30


def pack_executable(
    executable: Path,
    extra_libraries: Sequence[Path] = (),
    data: Sequence[tuple[Path, str]] = (),
    report_progress: Callable[[str], None] = lambda message: None,
    system_root: SystemRoot = HOST_ROOT,
) -> bytes:
    """Return a self-contained build of `executable`, without running it. Equal files give equal bytes.

    `extra_libraries` are those that it opens with dlopen, or that the loader does not find. `data`
    has files or directories, each with its absolute path in the client's file system.
    The loader and the libraries are those of `system_root`.
    """
    content = _read_file(executable)
    main_elf = parse_elf(content, str(executable))
    interpreter = main_elf.interpreter
    if interpreter is None and not data and not extra_libraries:
        return content
    sources = {EXECUTABLE_PATH: executable}
    if interpreter:
        sources[interpreter] = _locate_interpreter(interpreter, system_root)
    sources |= {f"{LIBRARY_DIRECTORY}/{library.name}": library for library in extra_libraries}
    overrides: dict[str, Path] = {}
    for library in extra_libraries:
        for name in (*parse_elf(_read_file(library), str(library)).sonames, library.name):
            if _read_file(overrides.setdefault(name, library)) != _read_file(library):
                raise InputError(f"--library {overrides[name]} and {library} both have the name {name}")
    programs = set(sources)
    for path, source in chain.from_iterable(_list_data_files(*item) for item in data):
        if sources.setdefault(path, source) != source:
            raise InputError(f"{source} and {sources[path]} both have the path {path} in the build")
        # A run path can lead the loader to this file instead.
        override = overrides.get(PurePosixPath(path).name)
        if override and _read_file(override) != _read_file(source):
            raise InputError(
                f"--library {override} cannot replace {source} of --data; replace that file itself"
            )
    if (size := sum(source.stat().st_size for source in sources.values())) > _MAX_UNPACKED_SIZE:
        raise InputError(f"the files have {size} bytes, expected at most {_MAX_UNPACKED_SIZE}")
    data_paths = sources.keys() - programs
    interpreter_names = {Path(interpreter or "").name}
    # By path: the first given file that needs it. The executable is the first of those.
    roots: dict[str, str] = {}
    main_rpaths = list_rpaths(main_elf, executable, (), system_root)
    main_build_rpaths = expand_build_directories(
        [] if main_elf.runpaths else main_elf.rpaths, EXECUTABLE_PATH
    )
    given_paths = {PurePosixPath(path).name: path for path in reversed(sources) if path in programs}
    data_libraries = {
        PurePosixPath(path).name: path for path in sorted(data_paths) if is_library(sources[path])
    }
    for root in (path for path in list(sources) if path not in roots):
        roots[root] = root
        # Each file comes with the executable that loads it, and the DT_RPATH directories of its dependents,
        # on the host and in the build.
        pending = [(root, EXECUTABLE_PATH, main_rpaths, main_build_rpaths)]
        for path, program, inherited_rpaths, build_rpaths in pending:
            source = sources[path]
            content = _read_file(source)
            if path not in programs and not is_loadable(content):
                continue
            elf = parse_elf(content, str(source))
            loader = _locate_interpreter(elf.interpreter, system_root) if elf.interpreter else None
            if elf.interpreter and elf.interpreter not in sources and loader and loader.is_file():
                sources[elf.interpreter] = loader
                interpreter_names.add(Path(elf.interpreter).name)
            if elf.interpreter and path == root:
                program, inherited_rpaths, build_rpaths = path, [], []
            rpaths = list_rpaths(elf, source, inherited_rpaths, system_root)
            build_rpaths = [
                *expand_build_directories([] if elf.runpaths else elf.rpaths, path),
                *build_rpaths,
            ]
            # The client's LD_LIBRARY_PATH is LIBRARY_DIRECTORY.
            directories = [
                *(() if elf.runpaths else build_rpaths),
                LIBRARY_DIRECTORY,
                *expand_build_directories(elf.runpaths, path),
            ]
            for name in elf.libraries:
                library_path = str(PurePosixPath(LIBRARY_DIRECTORY, name))
                candidates = (
                    item for directory in directories for item in list_variant_paths(directory, name)
                )
                data_path = next(
                    (item for item in candidates if item in data_paths and is_library(sources[item])), None
                )
                # A given library takes its turn in the loader's order too.
                if (given_path := data_path or given_paths.get(name, root)) not in roots:
                    roots[given_path] = root
                    pending.append((given_path, program, rpaths, build_rpaths))
                # A process loads each name once, and its executable's libraries before any plug-in.
                # Another executable can resolve the name differently, and so can another plug-in.
                is_loaded = library_path in sources and roots.get(library_path) in (root, program)
                if is_loaded or data_path or name in interpreter_names:
                    continue
                try:
                    library = overrides.get(name) or find_library(name, elf, source, rpaths, system_root)
                except InputError:
                    # A data directory can have plug-ins that the client never loads, and libraries that it
                    # loads by their paths, or through its own LD_LIBRARY_PATH.
                    if path in programs and library_path not in sources and name not in data_libraries:
                        raise
                    continue
                if name in data_libraries and _read_file(library) != _read_file(
                    other := sources[data_libraries[name]]
                ):
                    if path not in programs or are_in_default_directories(str(library), data_libraries[name]):
                        continue
                    # The host's library could silently replace that of the release.
                    raise InputError(
                        f"{source} finds {name} at {library}, but --data has {other} outside its search "
                        "path; pass the latter with --library, or leave it out"
                    )
                if library_path in sources:
                    if _read_file(library) != _read_file(sources[library_path]):
                        raise InputError(
                            f"{library} and {sources[library_path]} both have the path {library_path} "
                            "in the build; select one with --library"
                        )
                    continue
                report_progress(f"library: {name} from {library}")
                sources[library_path], roots[library_path] = library, root
                pending.append((library_path, program, rpaths, build_rpaths))
                if path in programs:
                    programs.add(library_path)
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as archive:
        for path, source in sources.items():
            archive.writestr(zipfile.ZipInfo(path.lstrip("/")), _read_file(source), zipfile.ZIP_DEFLATED)
    return output.getvalue()


def _locate_interpreter(interpreter: str, system_root: SystemRoot) -> Path:
    if not system_root.contains_path(path := Path(system_root.locate_path(interpreter))):
        raise InputError(f"the loader {interpreter} is outside the image")
    return path


def _list_data_files(source: Path, destination: str) -> Iterator[tuple[str, Path]]:
    """Yield the path in the build and the source of each file in `source`. Symbolic links are followed."""
    if not destination.startswith("/") or ".." in destination.split("/"):
        raise InputError(
            f"the destination of {source} must be an absolute path without .., got {destination!r}"
        )
    if not source.exists():
        raise InputError(f"{source} does not exist")
    root = PurePosixPath("/", destination.lstrip("/"))
    if source.is_file():
        yield str(root), source
    for directory, _, names in sorted(os.walk(source, followlinks=True)):
        files = (Path(directory, name) for name in sorted(names))
        yield from ((str(root / file.relative_to(source)), file) for file in files if file.is_file())


def _read_file(path: Path) -> bytes:
    try:
        return path.read_bytes()
    except OSError as error:
        raise InputError(f"{path} cannot be read: {error.strerror}") from error


def unpack_build(content: bytes, name: str) -> dict[str, bytes]:
    """Return the files of a build by their path in the client's file system."""
    if content.startswith(ELF_MAGIC):
        return {EXECUTABLE_PATH: content}
    try:
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            entries = [entry for entry in archive.infolist() if not entry.is_dir()]
            if (size := sum(entry.file_size for entry in entries)) > _MAX_UNPACKED_SIZE:
                raise InputError(f"{name} unpacks to {size} bytes, expected at most {_MAX_UNPACKED_SIZE}")
            # zipfile bounds the output of these methods only, and only in a read of a given size.
            if any(
                entry.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED) for entry in entries
            ):
                raise InputError(f"{name} has a ZIP entry that is neither stored nor deflated")
            files = {f"/{entry.filename}": archive.open(entry).read(entry.file_size + 1) for entry in entries}
    except (zipfile.BadZipFile, zlib.error, EOFError, RuntimeError) as error:
        raise InputError(f"{name} is neither an ELF executable nor a valid ZIP archive: {error}") from error
    if EXECUTABLE_PATH not in files:
        raise InputError(f"{name} has no entry {EXECUTABLE_PATH.lstrip('/')!r}")
    return files
