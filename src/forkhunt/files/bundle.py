"""Bundles: one zip file with a finding or a report, and the builds that replay it.

`manifest.json` holds everything except the builds, which are the members `builds/DIGEST`, and the parts
of large recordings, `recordings/DIGEST`.
"""

import hashlib
import zipfile
import zlib
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, fields
from importlib import metadata
from pathlib import Path
from typing import IO, Annotated, Final

import msgspec

from forkhunt.files import recordings
from forkhunt.files.atomic_file import commit_file, create_temporary_file
from forkhunt.files.cache import get_cache_directory
from forkhunt.files.migrations import decode_stored
from forkhunt.model.build import RUNTIMES_BY_MAGIC_NUMBER, Build, RuntimeName
from forkhunt.model.campaign import MAX_BUILD_SIZE, MAX_BUILDS, Labels
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.scenario import Record

# Version 2 adds the recorded inputs and the minimized scenario of a report.
BUNDLE_VERSION: Final = 2
BUNDLE_SUFFIX: Final = ".bundle"
# Two scenarios with their recorded inputs, in base64.
MAX_MANIFEST_SIZE: Final = 1 << 27

_CHUNK_SIZE: Final = 1 << 20
_MANIFEST_NAME: Final = "manifest.json"
# What `zipfile` and `msgspec` raise for damaged input. RuntimeError includes RecursionError.
_CORRUPTION_ERRORS: Final = (
    zipfile.BadZipFile, zlib.error, msgspec.DecodeError, EOFError, ValueError, RuntimeError, OverflowError
)  # fmt: skip


@dataclass(frozen=True, kw_only=True)
class Bundle:
    """A finding (`original`, with whatever triage has added to it) or else a `report`.

    `builds` is keyed by client name, and `protocol_version` is the plug-in's `version`.
    """

    protocol: str
    protocol_version: int
    runtime_version: str = field(default_factory=lambda: metadata.version("wasmtime"))
    builds: Mapping[str, Build]
    original: Reproduction | None = None
    minimized: Reproduction | None = None
    cause: Cause | None = None
    finding_id: str | None = None
    report: Report | None = None
    labels: Labels | None = None

    def __post_init__(self) -> None:
        if (self.original is None) == (self.report is None):
            raise ValueError("a bundle has exactly one of original and report")

    def list_recording_parts(self) -> list[str]:
        """Return the digests of the parts to which the recorded inputs refer."""
        inputs = [form.inputs for form in (self.original, self.minimized) if form is not None]
        inputs += (self.report.inputs, self.report.minimized_inputs) if self.report else ()
        references = (item for item in inputs if item.startswith(recordings.REFERENCE_PREFIX))
        return sorted(
            {
                digest
                for item in references
                for digest in recordings.find_part_digests(item)[: recordings.MAX_PART_COUNT]
            }
        )


class _BuildEntry(Record):
    digest: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
    runtime: RuntimeName


class _VersionHeader(msgspec.Struct):
    version: int


class _Manifest(Record, kw_only=True):
    version: int
    protocol: str
    protocol_version: int
    runtime_version: str
    builds: Annotated[dict[str, _BuildEntry], msgspec.Meta(min_length=1, max_length=MAX_BUILDS)]
    original: Reproduction | None = None
    minimized: Reproduction | None = None
    cause: Cause | None = None
    finding_id: str | None = None
    report: Report | None = None
    labels: Labels | None = None


_SHARED_FIELDS: Final = [item.name for item in fields(Bundle) if item.name != "builds"]


def write_bundle(path: Path, bundle: Bundle) -> None:
    """Atomically write `bundle` to `path`, for its owner only. Equal bundles give equal files."""
    if path.is_dir():
        raise InputError(f"{path} is a directory; expected the path of a bundle file")
    manifest = _Manifest(
        version=BUNDLE_VERSION,
        builds={name: _BuildEntry(build.digest, build.runtime) for name, build in bundle.builds.items()},
        **{name: getattr(bundle, name) for name in _SHARED_FIELDS},
    )
    builds = {build.digest: build for _, build in sorted(bundle.builds.items())}
    path.parent.mkdir(parents=True, exist_ok=True)
    with create_temporary_file(path.parent) as temporary_path:
        with zipfile.ZipFile(temporary_path, "w") as archive:
            with _create_member(archive, _MANIFEST_NAME) as member:
                member.write(msgspec.json.encode(manifest, order="deterministic"))
            for digest, build in builds.items():
                with build.path.open("rb") as file, _create_member(archive, f"builds/{digest}") as member:
                    if _copy_with_digest(file, member) != digest:
                        raise InputError(f"build {build.path} has changed since it was loaded")
            for digest in bundle.list_recording_parts():
                with _create_member(archive, f"recordings/{digest}") as member:
                    member.write(recordings.require_part(digest))
        commit_file(temporary_path, path)


def _create_member(archive: zipfile.ZipFile, name: str) -> IO[bytes]:
    # An explicit ZipInfo has a fixed timestamp.
    info = zipfile.ZipInfo(name)
    info.compress_type = zipfile.ZIP_DEFLATED
    # Python 3.13 names it `compress_level`, and keeps this name as an alias.
    info._compresslevel = 1  # type: ignore[attr-defined]
    return archive.open(info, "w")


def _copy_with_digest(source: IO[bytes], target: IO[bytes]) -> str:
    """Copy `source` to `target`, and return its SHA-256."""
    hasher = hashlib.sha256()
    while chunk := source.read(_CHUNK_SIZE):
        hasher.update(chunk)
        target.write(chunk)
    return hasher.hexdigest()


def read_bundle(path: Path) -> Bundle:
    """Return the verified bundle at `path`. Its builds are extracted into the cache."""
    bundle = read_manifest(path, get_cache_directory("builds"))
    extract_builds(path, bundle)
    return bundle


def read_manifest(path: Path, build_directory: Path) -> Bundle:
    """Return the bundle at `path`, with build paths in `build_directory` that `extract_builds` creates.

    The parts of its recordings are extracted into the cache.
    """
    with _open_archive(path) as archive:
        with _open_member(archive, _MANIFEST_NAME, MAX_MANIFEST_SIZE) as member:
            manifest = _decode_manifest(member.read(MAX_MANIFEST_SIZE + 1))
        builds = {
            name: Build(entry.digest, entry.runtime, build_directory / entry.digest)
            for name, entry in manifest.builds.items()
        }
        bundle = Bundle(builds=builds, **{name: getattr(manifest, name) for name in _SHARED_FIELDS})
        for name, build in builds.items():
            with _open_member(archive, f"builds/{build.digest}", MAX_BUILD_SIZE) as member:
                magic_number = member.read(4)
            if RUNTIMES_BY_MAGIC_NUMBER.get(magic_number) != build.runtime:
                raise InputError(
                    f"build {name!r} is not a {build.runtime} build: it starts with {magic_number!r}"
                )
        for digest in bundle.list_recording_parts():
            max_size = len(recordings.PART_PREFIX) + recordings.PART_SIZE
            with _open_member(archive, f"recordings/{digest}", max_size) as member:
                if recordings.write_part(member.read(max_size)) != digest:
                    raise zipfile.BadZipFile(f"recording {digest} does not match its digest")
    return bundle


def extract_builds(path: Path, bundle: Bundle, validate_build: Callable[[Build], None] | None = None) -> None:
    """Write all builds of `bundle`, which `read_manifest` read from `path`, or on an error none.

    `validate_build` gets each build, in a temporary file, before the next one is extracted.
    """
    with _open_archive(path) as archive, ExitStack() as stack:
        temporary_paths: dict[Build, Path] = {}
        for build in dict.fromkeys(bundle.builds.values()):
            mode = 0o777 if build.runtime == "native" else 0o666
            temporary_path = stack.enter_context(create_temporary_file(build.path.parent, mode))
            with (
                _open_member(archive, f"builds/{build.digest}", MAX_BUILD_SIZE) as member,
                temporary_path.open("wb") as file,
            ):
                if _copy_with_digest(member, file) != build.digest:
                    raise zipfile.BadZipFile(f"build {build.digest} does not match its digest")
            if validate_build is not None:
                validate_build(build._replace(path=temporary_path))
            temporary_paths[build] = temporary_path
        for build, temporary_path in temporary_paths.items():
            # No fsync: every reader extracts the builds again.
            temporary_path.replace(build.path)


@contextmanager
def _open_archive(path: Path) -> Iterator[zipfile.ZipFile]:
    """Yield the archive at `path`, and restate the errors of the block as InputError."""
    try:
        # `zipfile` reads to the end of the file, which a device or a pipe may never reach.
        if not path.is_file():
            raise InputError("it does not exist or is not a regular file")
        with zipfile.ZipFile(path) as archive:
            yield archive
    except (InputError, OSError) as error:
        raise InputError(f"cannot read bundle {path}: {error}") from None
    except _CORRUPTION_ERRORS as error:
        raise InputError(f"cannot read bundle {path}: it is corrupt or not a bundle ({error})") from None


def _decode_manifest(data: bytes) -> _Manifest:
    version = msgspec.json.decode(data, type=_VersionHeader).version
    if not 1 <= version <= BUNDLE_VERSION:
        raise InputError(f"version {version} is not supported; expected 1 to {BUNDLE_VERSION}")
    return decode_stored(data, _Manifest, msgspec.json)


def _open_member(archive: zipfile.ZipFile, name: str, max_size: int) -> IO[bytes]:
    if name not in archive.NameToInfo:
        raise zipfile.BadZipFile(f"member {name} is missing")
    info = archive.getinfo(name)
    if info.file_size > max_size:
        raise InputError(f"member {name} has {info.file_size} bytes; the limit is {max_size}")
    # `zipfile` bounds the output of a sized read only for these two methods.
    if info.compress_type not in (zipfile.ZIP_STORED, zipfile.ZIP_DEFLATED):
        raise zipfile.BadZipFile(f"member {name} uses compression method {info.compress_type}")
    return archive.open(info)
