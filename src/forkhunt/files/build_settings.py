"""Makes the settings of a campaign file part of a build."""

import hashlib
from contextlib import suppress
from functools import lru_cache

from forkhunt.files.atomic_file import write_atomically
from forkhunt.files.cache import get_cache_directory, trim_cache
from forkhunt.files.host import HostError
from forkhunt.model.build import Build, RuntimeName, compute_file_digest
from forkhunt.model.campaign import MAX_BUILD_SIZE
from forkhunt.model.errors import InputError
from forkhunt.model.settings import BuildSettings, encode_trailer, split_trailer


def apply_settings(build: Build, settings: BuildSettings) -> Build:
    """Return a cached copy of `build` with `settings` instead of its own, or for default ones, `build`."""
    return build if settings == BuildSettings() else replace_settings(build, settings)


def replace_settings(build: Build, settings: BuildSettings) -> Build:
    """Return a cached copy of `build` with `settings` instead of its own, even if they are the defaults."""
    content = split_build(build)[0] + encode_trailer(settings)
    # Errors name a build by its path, so the copy keeps the file name.
    return cache_derived_build(content, build.runtime, build.path.name)


def cache_derived_build(content: bytes, runtime: RuntimeName, file_name: str) -> Build:
    """Return a build with `content`, in the cache. A bundle's copy of it is the file named by its digest."""
    digest = hashlib.sha256(content).hexdigest()
    path = get_cache_directory("builds", f"{digest}.derived") / file_name
    with suppress(OSError):
        if compute_file_digest(path) == digest:
            return Build(digest, runtime, path)
    trim_cache()
    write_atomically(path, content)
    return Build(digest, runtime, path)


def read_verified_content(build: Build) -> bytes:
    """Return the content of `build`. A cached file can be damaged at any time, which raises HostError.

    Callers take an InputError for a property of the module or the scenario, and continue without them.
    """
    try:
        with build.path.open("rb") as file:
            content = file.read(MAX_BUILD_SIZE + 1)
    except OSError as error:
        raise HostError(f"cannot read build {build.path}: {error.strerror}") from error
    if len(content) > MAX_BUILD_SIZE:
        raise InputError(f"it exceeds the limit of {MAX_BUILD_SIZE} bytes")
    if (digest := hashlib.sha256(content).hexdigest()) != build.digest:
        raise HostError(f"cannot load build {build.path}: its SHA-256 is {digest}, expected {build.digest}")
    return content


def split_build(build: Build) -> tuple[bytes, BuildSettings]:
    """Return the verified content of `build` without its settings, and those."""
    try:
        content = read_verified_content(build)
    except InputError as error:
        raise InputError(f"cannot load build {build.path}: {error}") from None
    return split_trailer(content, f"build {build.path}")


@lru_cache(maxsize=256)
def read_settings(build: Build) -> BuildSettings:
    """Return the settings in `build`."""
    return split_build(build)[1]
