"""Finds the constants that a release has changed, and makes a build with other values for them."""

from collections.abc import Callable, Mapping
from functools import lru_cache
from importlib import import_module
from types import ModuleType

from forkhunt.files.build_settings import cache_derived_build, split_build
from forkhunt.model.build import Build
from forkhunt.model.settings import encode_trailer
from forkhunt.runtimes.constant_pairs import ChangedConstant, pair_constants


def _import_runtime(build: Build) -> ModuleType:
    # WebAssembly campaigns must not pay for the libraries of the native runtime.
    return import_module(f"forkhunt.runtimes.{build.runtime}.constants")


@lru_cache(maxsize=16)
def list_changed_constants(old_build: Build, build: Build) -> list[ChangedConstant]:
    """Return the constants of `build` that have another value in `old_build`, the largest first."""
    if old_build.runtime != build.runtime:
        return []
    return pair_constants(*map(_import_runtime(build).read_code, (old_build, build)))


def replace_constants(build: Build, changes: Mapping[ChangedConstant, int]) -> Build:
    """Return a cached copy of `build`, in which the constants of `changes` have other values."""
    values = {constant: value for change, value in changes.items() for constant in change.constants}
    return edit_build(build, lambda content: _import_runtime(build).replace_constants(content, values))


def edit_build(build: Build, edit_content: Callable[[bytes], bytes]) -> Build:
    """Return a cached copy of `build`, with its settings and an edited content."""
    content, settings = split_build(build)
    edited = edit_content(content) + encode_trailer(settings)
    return cache_derived_build(edited, build.runtime, build.path.name)
