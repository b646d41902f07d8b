"""Compiles functions with numba, through a cache that concurrent processes fill once."""

import hashlib
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any, TypeVar, cast

import numba
from filelock import FileLock

from forkhunt.model import abi
from forkhunt.runtimes import pointers
from forkhunt.runtimes.cache import get_cache_directory
from forkhunt.runtimes.pointers import Function

Result = TypeVar("Result")


@cache
def _get_package_cache(package_directory: Path) -> Path:
    paths = [*sorted(package_directory.glob("*.py")), Path(pointers.__file__), Path(abi.__file__)]
    digest = hashlib.sha256(b"".join(path.read_bytes() for path in paths)).hexdigest()
    return get_cache_directory("numba", digest[:16])


def _select_code_cache(function: Callable[..., Any]) -> Path:
    """Key the cached code of `function`, which numba wraps next, by its whole package.

    numba checks only a function's own file, and would keep stale copies of callees and constants.
    """
    directory = _get_package_cache(Path(function.__code__.co_filename).parent)
    numba.config.CACHE_DIR = str(directory)
    return directory


def compile_exclusively(
    function: Callable[..., Any], compile_code: Callable[..., Result], *arguments: Any
) -> Result:
    """Call `compile_code`, which compiles `function` or loads it from the cache.

    With an empty cache, one process compiles while the others wait. Each would take half a minute.
    """
    directory = _select_code_cache(function)
    marker = directory / f"{function.__module__}.{function.__name__}.done"
    if not marker.exists():
        with FileLock(directory / "lock", is_singleton=True):
            if not marker.exists():
                result = compile_code(*arguments)
                marker.touch()
                return result
    return compile_code(*arguments)


def compile_function(function: Function) -> Function:
    """Compile `function` without reference counting, so it must not allocate arrays."""
    _select_code_cache(function)
    dispatcher: Any = numba.njit(cache=True, error_model="numpy", _nrt=False)(function)
    if not numba.config.DISABLE_JIT:
        dispatcher.compile = partial(compile_exclusively, function, dispatcher.compile)
    return cast("Function", dispatcher)
