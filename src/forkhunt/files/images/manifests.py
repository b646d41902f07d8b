"""Finds the configuration and the layers of a container image, and verifies the digest of each."""

import re
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, Final, NamedTuple, TypeVar

import msgspec
from msgspec import Meta, Struct

from forkhunt.files.images.downloads import MAX_DOWNLOAD_SIZE, Registry
from forkhunt.model.build import compute_file_digest
from forkhunt.model.errors import InputError

_MAX_DOCUMENT_SIZE: Final = 4 << 20
_MAX_INDEX_DEPTH: Final = 4
_MAX_LAYER_COUNT: Final = 256
_DIGEST_PREFIX: Final = "sha256:"
_PLATFORMS: Final = (("linux", "amd64"), ("wasip1", "wasm"), ("wasi", "wasm"))

Digest = Annotated[str, Meta(pattern=r"\Asha256:[0-9a-f]{64}\Z")]
DocumentT = TypeVar("DocumentT")
# Returns the file at a path of an unpacked image archive, if there is one.
FileFinder = Callable[[str], Path | None]


class _Platform(Struct):
    os: str = ""
    architecture: str = ""


class _Descriptor(Struct):
    digest: Digest
    platform: _Platform | None = None


class _Manifest(Struct):
    """An index has `manifests`, and an image the other two."""

    manifests: list[_Descriptor] | None = None
    config: _Descriptor | None = None
    layers: Annotated[list[_Descriptor], Meta(max_length=_MAX_LAYER_COUNT)] = []


class Execution(Struct, rename="pascal"):
    """How a container engine would start the image."""

    entrypoint: list[str] | None = None
    cmd: list[str] | None = None
    env: list[str] | None = None
    working_dir: str | None = None

    def get_variable(self, name: str) -> str | None:
        """Return the value of the environment variable `name`."""
        return dict(item.partition("=")[::2] for item in self.env or ()).get(name)


class _RootFileSystem(Struct):
    diff_ids: list[Digest] = []


class _Configuration(_Platform):
    config: Execution | None = None
    rootfs: _RootFileSystem = msgspec.field(default_factory=_RootFileSystem)


class _SavedImage(Struct, rename="pascal"):
    config: str
    layers: Annotated[list[str], Meta(max_length=_MAX_LAYER_COUNT)]


class Image(NamedTuple):
    """`layers` are verified archives, the lowest first."""

    execution: Execution
    layers: Sequence[Path]


def _decode_document(path: Path, document_type: type[DocumentT], name: str) -> DocumentT:
    if (size := path.stat().st_size) > _MAX_DOCUMENT_SIZE:
        raise InputError(f"{name} has {size} bytes, expected at most {_MAX_DOCUMENT_SIZE}")
    try:
        return msgspec.json.decode(path.read_bytes(), type=document_type)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(f"{name} is invalid: {error}") from None


def _read_configuration(path: Path) -> _Configuration:
    configuration = _decode_document(path, _Configuration, "the image's configuration")
    if (configuration.os, configuration.architecture) not in _PLATFORMS:
        raise InputError(
            f"the image is for {configuration.os}/{configuration.architecture}, expected linux/amd64"
        )
    return configuration


def _require_file(find_file: FileFinder, name: str, digest: str | None = None) -> Path:
    if (path := find_file(name)) is None:
        raise InputError(f"the image lacks its file {name}")
    if digest is not None and (actual := _DIGEST_PREFIX + compute_file_digest(path)) != digest:
        raise InputError(f"the image's file {name} has the digest {actual}, expected {digest}")
    return path


def _read_image(manifest: _Manifest, get_object: Callable[[str, str, int], Path]) -> Image:
    """`get_object` gets "manifests" or "blobs", a digest and a maximum size. It returns a verified file."""
    for _ in range(_MAX_INDEX_DEPTH):
        if manifest.manifests is None:
            break
        digests = {
            item.digest
            for item in manifest.manifests
            if item.platform is None or (item.platform.os, item.platform.architecture) in _PLATFORMS
        }
        if len(digests) != 1:
            raise InputError(f"expected one image for linux/amd64, got {len(digests)}")
        path = get_object("manifests", digests.pop(), _MAX_DOCUMENT_SIZE)
        manifest = _decode_document(path, _Manifest, "the image's manifest")
    if manifest.config is None:
        raise InputError("the image's manifest names no configuration")
    configuration = _read_configuration(get_object("blobs", manifest.config.digest, _MAX_DOCUMENT_SIZE))
    layers, remaining_size = [], MAX_DOWNLOAD_SIZE
    for layer in manifest.layers:
        layers.append(get_object("blobs", layer.digest, remaining_size))
        remaining_size -= layers[-1].stat().st_size
    return Image(configuration.config or Execution(), layers)


def _get_layer_digest(name: str, uncompressed_digest: str) -> str:
    """crane, ko and kaniko save a compressed layer, with its digest as its name."""
    match = re.fullmatch(r"([0-9a-f]{64})\.tar\.gz", name)
    return _DIGEST_PREFIX + match[1] if match else uncompressed_digest


def read_local_image(find_file: FileFinder) -> Image | None:
    """Return the image of an OCI layout or of `docker save`, or None if the files are neither."""

    def get_object(_kind: str, digest: str, _max_size: int) -> Path:
        return _require_file(find_file, f"blobs/{digest.replace(':', '/')}", digest)

    if find_file("oci-layout") is not None:
        index = _decode_document(_require_file(find_file, "index.json"), _Manifest, "index.json")
        return _read_image(index, get_object)
    if (path := find_file("manifest.json")) is None:
        return None
    with path.open("rb") as file:
        if not file.read(64).lstrip().startswith(b"["):
            return None
    images = _decode_document(path, list[_SavedImage], "manifest.json")
    if len(images) != 1:
        raise InputError(f"expected one image in manifest.json, got {len(images)}")
    # The name of the configuration is its digest, and it lists those of the uncompressed layers.
    digest = _DIGEST_PREFIX + Path(images[0].config).stem.removeprefix(_DIGEST_PREFIX)
    configuration = _read_configuration(_require_file(find_file, images[0].config, digest))
    names, digests = images[0].layers, configuration.rootfs.diff_ids
    if len(names) != len(digests):
        raise InputError(f"manifest.json has {len(names)} layers, and the configuration {len(digests)}")
    layers = [
        _require_file(find_file, name, _get_layer_digest(name, digest))
        for name, digest in zip(names, digests, strict=True)
    ]
    return Image(configuration.config or Execution(), layers)


def download_image(
    registry: Registry, digest: str, directory: Path, report_progress: Callable[[str], None]
) -> Image:
    """Return the image whose manifest or index has `digest`, with its layers in `directory`."""

    def get_object(kind: str, digest: str, max_size: int) -> Path:
        path = directory / digest.removeprefix(_DIGEST_PREFIX)
        report_progress(f"downloading {digest[:19]}")
        registry.download_object(kind, path.name, path, max_size)
        return path

    path = get_object("manifests", digest, _MAX_DOCUMENT_SIZE)
    return _read_image(_decode_document(path, _Manifest, "the image's manifest"), get_object)
