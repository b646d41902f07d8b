"""Snapshots of a node between two steps (journal/decisions/native-snapshots.md).

A snapshot is a fork of each process, which never runs, and a pickle of the supervisor's state.
"""

import io
import pickle
import re
import struct
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from types import FunctionType, MappingProxyType, MethodType
from typing import Any, Final

from forkhunt.model.daemon import Daemon, Launch
from forkhunt.runtimes.interface import SnapshotError
from forkhunt.runtimes.native.backing import BackingFile
from forkhunt.runtimes.native.errors import SandboxError
from forkhunt.runtimes.native.functions import FunctionTable
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.node import NativeNode
from forkhunt.runtimes.native.sandbox import VIEW_NAMES, Sandbox, SharedMemory

_CACHED_FUNCTION_TYPE: Final = type(cache(len))
# No node changes these, so its copies refer to the same objects.
_SHARED_TYPES: Final = (
    type,
    ExecutableImage,
    FunctionTable,
    Daemon,
    Launch,
    MappingProxyType,
    re.Pattern,
    struct.Struct,
    _CACHED_FUNCTION_TYPE,
)
# Wait queues link up to 1,024 threads, and pickling follows each link in a nested call.
_RECURSION_LIMIT: Final = 20_000


def _get_reference(index: int) -> Any:
    """Stands for `references[index]` in a pickle. `_NodeUnpickler` replaces it."""
    raise NotImplementedError


def _create_method(function: FunctionType, owner: object) -> MethodType:
    return MethodType(function, owner)


@cache
def _is_shared_type(kind: type) -> bool:
    return issubclass(kind, _SHARED_TYPES)


class _NodePickler(pickle.Pickler):
    """`references` gets the objects that are not copied, and the open sandboxes."""

    def __init__(self, file: io.BytesIO) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self.references: list[Any] = []

    def _add_reference(self, value: object) -> tuple[Any, ...]:
        self.references.append(value)
        return _get_reference, (len(self.references) - 1,)

    def _reduce_view(self, view: memoryview | SharedMemory) -> tuple[Any, ...]:
        try:
            memory = view.obj if isinstance(view, memoryview) else view
        except ValueError:
            return type(None), ()  # Its sandbox is closed.
        if not isinstance(memory, SharedMemory):
            return self._add_reference(view)  # A file of the build.
        if memory.closed or (sandbox := memory.get_sandbox()) is None:
            return type(None), ()
        return getattr, (sandbox, next(name for name in VIEW_NAMES if getattr(sandbox, name) is view))

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if kind is MethodType:
            return _create_method, (value.__func__, value.__self__)
        if kind is FunctionType:
            if set(value.__code__.co_freevars) - {"__class__"}:
                raise SnapshotError(f"the state of the node has the closure {value.__qualname__}")
            return NotImplemented if value is _get_reference else self._add_reference(value)
        if kind is memoryview or kind is SharedMemory:
            return self._reduce_view(value)
        if kind is Sandbox and value.is_open():
            return *self._add_reference(value), value.__getstate__()
        if kind is BackingFile:
            raise SnapshotError("the node has a private or overlapping mapping of a data file")
        if _is_shared_type(kind):  # type: ignore[arg-type]
            return self._add_reference(value)
        return NotImplemented


class _NodeUnpickler(pickle.Unpickler):
    def __init__(self, state: bytes, references: list[Any]) -> None:
        super().__init__(io.BytesIO(state))
        self._references = references

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == (__name__, _get_reference.__name__):
            return self._references.__getitem__
        return super().find_class(module, name)


@contextmanager
def _raise_recursion_limit() -> Iterator[None]:
    limit = sys.getrecursionlimit()
    sys.setrecursionlimit(max(limit, _RECURSION_LIMIT))
    try:
        yield
    finally:
        sys.setrecursionlimit(limit)


def _fork_sandboxes(references: list[Any]) -> list[Any]:
    try:
        return [item.fork() if type(item) is Sandbox else item for item in references]
    except (OSError, SandboxError) as error:
        raise SnapshotError(f"cannot fork a process: {error}") from error


class NodeSnapshot:
    """Its processes end with `close`, or when it is garbage. `size` is the memory that it added, in bytes."""

    def __init__(self, node: NativeNode) -> None:
        """Raise SnapshotError if `node` cannot be copied now, as while a rule's request is in flight."""
        file = io.BytesIO()
        pickler = _NodePickler(file)
        try:
            with _raise_recursion_limit():
                pickler.dump(node)
        except (TypeError, pickle.PicklingError) as error:
            raise SnapshotError(f"the state of the node cannot be copied: {error}") from error
        self._state, self._references = file.getvalue(), pickler.references
        self.size = self.measure_size(is_exclusive=True)
        self._references = _fork_sandboxes(pickler.references)

    def _list_sandboxes(self) -> list[Sandbox]:
        return [item for item in self._references if type(item) is Sandbox]

    def measure_size(self, *, is_exclusive: bool = False) -> int:
        """Return its share of the host's memory in bytes, or the part that no other process has."""
        return len(self._state) + sum(item.measure_memory(is_exclusive) for item in self._list_sandboxes())

    def restore(self) -> NativeNode:
        """Return a node that continues as the saved one would, or raise SnapshotError."""
        node: NativeNode = _NodeUnpickler(self._state, _fork_sandboxes(self._references)).load()
        return node

    def close(self) -> None:
        """Kill the processes."""
        for sandbox in self._list_sandboxes():
            sandbox.close()
