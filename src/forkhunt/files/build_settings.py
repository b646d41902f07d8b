"""Makes the settings of a campaign file part of a build."""

import hashlib

from forkhunt.files.atomic_file import write_atomically
from forkhunt.files.cache import get_cache_directory, trim_cache
from forkhunt.model.build import Build, RuntimeName, compute_file_digest
from forkhunt.model.errors import InputError
from forkhunt.model.settings import TRAILER_NAME, BuildSettings, encode_trailer, split_trailer


def apply_settings(build: Build, settings: BuildSettings) -> Build:
    """Return a cached copy of `build` with `settings` instead of its own, or for default ones, `build`."""
    if not (trailer := encode_trailer(settings)):
        return build
    content = split_trailer(build.path.read_bytes(), f"build {build.path}")[0] + trailer
    # Errors name a build by its path, so the copy keeps the file name.
    return cache_derived_build(content, build.runtime, build.path.name)


def cache_derived_build(content: bytes, runtime: RuntimeName, file_name: str) -> Build:
    """Return a build with `content`, in the cache. A bundle's copy of it is the file named by its digest."""
    digest = hashlib.sha256(content).hexdigest()
    path = get_cache_directory("builds", f"{digest}.derived") / file_name
    if not path.is_file() or compute_file_digest(path) != digest:
        trim_cache()
        write_atomically(path, content)
    return Build(digest, runtime, path)


def read_settings(build: Build) -> BuildSettings:
    """Return the settings in `build`. Without any, it reads only the end of the file."""
    try:
        with build.path.open("rb") as file:
            file.seek(max(0, build.path.stat().st_size - len(TRAILER_NAME)))
            content = build.path.read_bytes() if file.read() == TRAILER_NAME else b""
    except OSError as error:
        raise InputError(f"it cannot be read: {error.strerror}") from error
    return split_trailer(content, "it")[1]
