"""Compiles functions with numba, through a verified cache that concurrent processes fill once."""

import hashlib
import inspect
import io
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from contextvars import ContextVar
from functools import cache, partial
from pathlib import Path
from typing import Any, Final, TypeVar, cast

import numba
from filelock import FileLock
from numba.core import caching

from forkhunt.files.atomic_file import create_temporary_file
from forkhunt.files.cache import get_cache_directory
from forkhunt.files.compilation_listener import mark_compilation
from forkhunt.runtimes import precompilation
from forkhunt.runtimes.linking import CalleeDispatcher, EntryDispatcher, ParameterTypes
from forkhunt.runtimes.pointers import Function
from forkhunt.runtimes.record_types import create_record_type
from forkhunt.runtimes.source_digest import compute_source_digest, find_package_root

Result = TypeVar("Result")

_CHECKSUM_SIZE: Final = hashlib.sha256().digest_size
# Takes the lock of a function until the innermost `compile_exclusively` returns.
_lock_cache: Final[ContextVar[Callable[[], object]]] = ContextVar("lock_cache", default=lambda: None)


class _VerifiedCacheFile(caching.IndexDataCacheFile):  # type: ignore[misc]
    """Each file ends with a checksum, which pickle ignores. A damaged file is a miss, and is overwritten.

    numba neither syncs nor verifies its files, and would raise on a damaged one or run its machine code.
    """

    def __init__(self, cache_path: str, filename_base: str, source_stamp: object):
        super().__init__(cache_path, f"verified-{filename_base}", source_stamp)

    def save(self, key: object, data: object) -> None:
        # A new index reuses the names of data files, so one can still hold the code for another key.
        super().save(key, (key, self._source_stamp, data))

    def load(self, key: object) -> object:
        if (data := self._load_entry(key)) is None:
            _lock_cache.get()()
            # Another process may have compiled it while this one waited for the lock.
            return self._load_entry(key)
        return data

    def _load_entry(self, key: object) -> object:
        entry = super().load(key)
        return entry[2] if entry is not None and entry[:2] == (key, self._source_stamp) else None

    def _load_index(self) -> object:
        return super()._load_index() if _verify_file(Path(self._index_path)) else {}

    def _load_data(self, name: str) -> object:
        return super()._load_data(name) if _verify_file(Path(self._data_path(name))) else None

    @contextmanager
    def _open_for_write(self, filepath: str) -> Iterator[io.BytesIO]:
        buffer = io.BytesIO()
        yield buffer
        content = buffer.getvalue()
        with create_temporary_file(Path(filepath).parent, 0o666) as path:
            path.write_bytes(content + _compute_checksum(Path(filepath), content))
            path.replace(filepath)


# numba has no parameter for this class: it looks the name up whenever it wraps a function.
caching.IndexDataCacheFile = _VerifiedCacheFile


def _compute_checksum(path: Path, content: bytes) -> bytes:
    return hashlib.sha256(path.name.encode() + content).digest()


def _verify_file(path: Path) -> bool:
    try:
        content = path.read_bytes()
    except OSError:
        return False
    return content[-_CHECKSUM_SIZE:] == _compute_checksum(path, content[:-_CHECKSUM_SIZE])


@cache
def _get_package_cache(package_directory: Path) -> Path:
    return get_cache_directory("numba", compute_source_digest(package_directory)[:16])


def _select_code_cache(function: Callable[..., Any]) -> Path:
    """Key the cached code of `function`, which numba wraps next, by its package and all that it imports.

    numba checks only a function's own file, and would keep stale copies of callees and constants.
    """
    directory = _get_package_cache(Path(function.__code__.co_filename).parent)
    numba.config.CACHE_DIR = str(directory)
    return directory


def compile_exclusively(
    function: Callable[..., Any], compile_code: Callable[..., Result], *arguments: Any
) -> Result:
    """Call `compile_code`, which compiles `function` or loads it from the cache.

    After a miss, one process compiles `function` while the others wait.
    """
    directory = _select_code_cache(function)

    def lock_function() -> None:
        if function in precompilation.ENTRY_POINTS:
            package_directory = find_package_root(Path(function.__code__.co_filename).parent)
            precompilation.start_precompilation(package_directory, directory.parent / "precompilation.lock")
        lock_path = directory / f"{Path(function.__code__.co_filename).stem}.{function.__name__}.lock"
        stack.enter_context(mark_compilation())
        stack.enter_context(FileLock(lock_path, is_singleton=True, poll_interval=0.005))

    with ExitStack() as stack:
        stack.callback(_lock_cache.reset, _lock_cache.set(lock_function))
        return compile_code(*arguments)


def compile_function(function: Function) -> Function:
    """Compile `function` without reference counting, so it must not allocate arrays.

    It becomes a part of each compiled caller. A call from Python compiles it for the argument types.
    """
    return function if numba.config.DISABLE_JIT else cast("Function", _create_dispatcher(function, None))


def compile_entry(*leading_types: Any) -> Callable[[Function], Function]:
    """Like `compile_function`, for fixed parameter types: `leading_types`, and then int64.

    Use it for a function that Python calls in most runs. An empty cache gets all of these in parallel.
    """

    def create_entry(function: Function) -> Function:
        if numba.config.DISABLE_JIT:
            return function
        padding = (numba.int64,) * (function.__code__.co_argcount - len(leading_types))
        dispatcher = _create_dispatcher(function, leading_types + padding)
        precompilation.add_entry_point(function, partial(dispatcher.compile, leading_types + padding))
        return cast("Function", dispatcher)

    return create_entry


def _create_dispatcher(function: Callable[..., Any], parameter_types: ParameterTypes) -> Any:
    def create_cached(dispatcher_type: Any) -> Any:
        _select_code_cache(function)
        dispatcher = dispatcher_type(function, parameter_types)
        dispatcher.enable_caching()
        dispatcher.compile = partial(compile_exclusively, function, dispatcher.compile)
        return dispatcher

    entry = create_cached(EntryDispatcher)
    entry.get_callee = cache(partial(create_cached, CalleeDispatcher))
    if parameter_types is None:
        precompilation.JOBS.append(partial(_translate_callee, entry))
    return entry


def _translate_callee(entry: EntryDispatcher) -> None:
    """Cache the IR for the annotated parameter types. A caller that passes others translates its own."""
    with suppress(TypeError, numba.TypingError):
        annotations = [value for name, value in entry.py_func.__annotations__.items() if name != "return"]
        entry.get_callee().compile(tuple(map(_convert_annotation, annotations)))


def _convert_annotation(annotation: Any) -> Any:
    if annotation is int:
        return numba.int64
    if not (isinstance(annotation, type) and inspect.get_annotations(annotation)) or issubclass(
        annotation, tuple
    ):
        raise TypeError(f"{annotation} is neither int nor the declaration of a record")
    return numba.from_dtype(create_record_type(annotation))
