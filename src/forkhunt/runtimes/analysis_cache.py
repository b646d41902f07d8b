"""Keeps what is slow to compute from a build in the cache, for all processes of a machine."""

from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec
from filelock import FileLock

from forkhunt.files.cache import mark_used, read_cache_entry, trim_cache, write_cache_entry
from forkhunt.files.compilation_listener import mark_compilation

Value = TypeVar("Value")


def load_or_create(path: Path, load: Callable[[Path], Value | None], create: Callable[[], None]) -> Value:
    """Of the processes that miss the cache together, one calls `create`."""
    mark_used(path)
    if (value := load(path)) is not None:
        return value
    with mark_compilation(), FileLock(path.with_suffix(".lock")):
        if (value := load(path)) is not None:
            return value
        trim_cache()
        create()
        if (value := load(path)) is not None:
            return value
    raise OSError(f"cache file {path} differs from the content that was just written")


def load_value(path: Path, value_type: type[Value], compute: Callable[[], Value]) -> Value:
    """Return the result of `compute`, which the cache keeps at `path`."""

    def load(path: Path) -> Value | None:
        payload = read_cache_entry(path)
        return None if payload is None else msgspec.msgpack.decode(payload, type=value_type)

    return load_or_create(path, load, lambda: write_cache_entry(path, msgspec.msgpack.encode(compute())))
