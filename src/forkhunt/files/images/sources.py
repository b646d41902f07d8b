"""Turns a container image, an archive or a URL into a build in the cache."""

import hashlib
import posixpath
from collections.abc import Callable, Iterator
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

import msgspec

from forkhunt.files.atomic_file import commit_file, name_full_disk
from forkhunt.files.cache import get_cache_directory, read_cache_entry, trim_cache, write_cache_entry
from forkhunt.files.images.downloads import MAX_DOWNLOAD_SIZE, Registry, download_file, hide_secrets
from forkhunt.files.images.file_tree import FileTree
from forkhunt.files.images.manifests import Execution, Image, download_image, read_local_image
from forkhunt.files.native.archive import pack_executable
from forkhunt.files.native.library_search import SystemRoot
from forkhunt.model.build import RUNTIMES_BY_MAGIC_NUMBER, compute_file_digest
from forkhunt.model.build_source import REGISTRY_REFERENCE, BuildSource
from forkhunt.model.campaign import MAX_BUILD_SIZE
from forkhunt.model.errors import InputError

# Rises when equal sources would give other builds.
_PACKING_VERSION: Final = 2
_DEFAULT_SEARCH_PATH: Final = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
_SHELL_NAMES: Final = ("sh", "ash", "bash", "dash")

Progress = Callable[[str], None]


def _find_entrypoint(tree: FileTree, execution: Execution, entrypoint: str | None) -> str:
    command = execution.entrypoint or execution.cmd or []
    name = entrypoint or next(iter(command), None)
    if name is None:
        raise InputError("it has no entrypoint; set entrypoint to the path of the executable")
    # A Dockerfile's shell form gives `sh -c`, and an init process ends its own options with `--`.
    is_shell = posixpath.basename(name) in _SHELL_NAMES
    if entrypoint is None and (is_shell or command[1:2] == ["--"]):
        raise InputError(f"{name} starts another program; set entrypoint to the path of the executable")
    search_path = execution.get_variable("PATH") or _DEFAULT_SEARCH_PATH
    # A container engine searches only PATH for a name without a slash.
    directories = [execution.working_dir or "/"] if entrypoint or "/" in name else []
    directories += () if "/" in name else search_path.split(":")
    for path in (posixpath.join("/", directory, name) for directory in directories):
        if tree.find_file(path) is not None:
            return tree.resolve_path(path)[0]
    raise InputError(f"it has no file {name}; set entrypoint to the path of the executable")


def _list_included_files(tree: FileTree, path: str) -> Iterator[tuple[Path, str]]:
    """A build has no links, so a link becomes a copy."""
    if tree.resolve_path(path)[1] is None:
        raise InputError(f"include: it has no file or directory {path}")
    for file_path in tree.list_files(path):
        if file_path.encode(errors="replace").decode() != file_path:
            raise InputError(f"include: the name {file_path!a} is not valid UTF-8")
        yield Path(file_path.lstrip("/")), file_path


def _pack_tree(tree: FileTree, execution: Execution, source: BuildSource, root: Path) -> bytes:
    path = _find_entrypoint(tree, execution, source.entrypoint)
    file = tree.find_file(path)
    assert file is not None
    if (size := file.stat().st_size) > MAX_BUILD_SIZE:
        raise InputError(f"{path} has {size} bytes, expected at most {MAX_BUILD_SIZE}")
    content = file.read_bytes()
    if content[:4] not in RUNTIMES_BY_MAGIC_NUMBER:
        kind = "a script" if content.startswith(b"#!") else "neither an executable nor a WebAssembly module"
        raise InputError(f"{path} is {kind}; set entrypoint to the path of the executable")
    if not content.startswith(b"\x7fELF"):
        return content
    tree.create_directory_tree(root)
    data = [(root / name, path) for item in source.include for name, path in _list_included_files(tree, item)]
    system_root = SystemRoot(root, execution.get_variable("LD_LIBRARY_PATH") or "")
    try:
        return pack_executable(root / path.lstrip("/"), data=data, system_root=system_root)
    except InputError as error:
        raise InputError(str(error).replace(str(root), "")) from None


def _unpack_image(image: Image, directory: Path, report_progress: Progress) -> FileTree:
    tree = FileTree(directory / "layers")
    for number, layer in enumerate(image.layers, 1):
        report_progress(f"unpacking layer {number} of {len(image.layers)}")
        tree.add_layer(layer, f"layer {number}")
    return tree


def _create_build(source: BuildSource, path: Path | None, directory: Path, report_progress: Progress) -> Path:
    """Return the build as a file in `directory`. `path` is that of a local image."""
    output, image = directory / "build", None
    if source.url is not None:
        assert source.sha256 is not None
        report_progress(f"downloading {hide_secrets(source.url)}")
        download_file(source.url, source.sha256, path := directory / "download", MAX_DOWNLOAD_SIZE)
        with path.open("rb") as file:
            if file.read(4) in RUNTIMES_BY_MAGIC_NUMBER and not (source.entrypoint or source.include):
                return path
    if path is None:
        match = REGISTRY_REFERENCE.fullmatch(source.image or "")
        assert match is not None
        image = download_image(
            Registry(match["host"], match["name"]), match["digest"], directory, report_progress
        )
    elif path.is_dir():
        image = read_local_image(lambda name: _find_layout_file(path, name))
        if image is None:
            raise InputError("the directory has no file oci-layout or manifest.json")
    else:
        report_progress("unpacking the archive")
        tree = FileTree(directory / "archive")
        tree.add_layer(path, "the file")
        image = read_local_image(tree.find_file)
    if image is not None:
        tree = _unpack_image(image, directory, report_progress)
    output.write_bytes(
        _pack_tree(tree, image.execution if image else Execution(), source, directory / "root")
    )
    return output


def _find_layout_file(directory: Path, name: str) -> Path | None:
    if name.startswith("/") or ".." in name.split("/"):
        raise InputError(f"the file {name!r} leaves the image's directory")
    return directory / name if (directory / name).is_file() else None


def _identify_content(source: BuildSource, path: Path | None) -> str:
    """Return a text that changes whenever the content of the source does."""
    if path is None:
        return source.sha256 or (source.image or "").rpartition("@")[2]
    if not path.exists():
        raise InputError(
            "it does not exist. A registry reference needs its host and digest, as in HOST/NAME@sha256:DIGEST"
        )
    if path.is_dir():
        if source.sha256 is not None:
            raise InputError("sha256 needs a file, and this is a directory")
        # These name all other files by their digests.
        files = (path / name for name in ("index.json", "manifest.json"))
        return " ".join(compute_file_digest(file) for file in files if file.is_file())
    if (digest := compute_file_digest(path)) != (source.sha256 or digest):
        raise InputError(f"its SHA-256 is {digest}, expected {source.sha256}")
    return digest


def fetch_build(source: BuildSource, base_directory: Path, report_progress: Progress) -> Path:
    """Return the cached build of the `image` or `url` of `source`. A path starts at `base_directory`."""
    is_local = source.image is not None and not REGISTRY_REFERENCE.fullmatch(source.image)
    path = base_directory / source.image if source.image is not None and is_local else None
    name = source.image or hide_secrets(source.url or "")
    try:
        parts = _PACKING_VERSION, _identify_content(source, path), source.entrypoint, source.include
        entry = get_cache_directory(
            "builds", f"{hashlib.sha256(msgspec.json.encode(parts)).hexdigest()}.fetched"
        )
        build_path, digest_path = entry / "build", entry / "digest"
        if not (
            build_path.is_file() and read_cache_entry(digest_path) == compute_file_digest(build_path).encode()
        ):
            trim_cache()
            with name_full_disk(entry), TemporaryDirectory(dir=entry) as directory:
                created = _create_build(
                    source, path, Path(directory), lambda text: report_progress(f"{name}: {text}")
                )
                digest = compute_file_digest(created)
                commit_file(created, build_path)
            write_cache_entry(digest_path, digest.encode())
    except InputError as error:
        raise InputError(f"{name}: {error}" if source.url is None else str(error)) from None
    return build_path
