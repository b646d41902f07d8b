"""Shares the passing traces, which take 6 core-seconds, between the processes of a machine."""

import inspect
import pickle
import sys
from collections.abc import Callable, Mapping
from pathlib import Path

import zstandard

from forkhunt.files.cache import get_cache_directory
from forkhunt.model.identity import hash_keys
from forkhunt.model.protocol import Protocol
from forkhunt.runtimes.analysis_cache import load_value
from forkhunt.runtimes.source_digest import compute_source_digest
from forkhunt.runtimes.wasm.runtime import WasmRuntime
from forkhunt.triage.causes.baseline import PassingTrace


def _compute_key(protocol: Protocol, runtimes: Mapping[str, WasmRuntime]) -> str:
    """Hash all that the traces depend on: the builds, their settings, the plug-in and forkhunt itself."""
    classes = [item for item in type(protocol).__mro__ if item.__module__ not in sys.stdlib_module_names]
    directories = {Path(file).parent for file in (__file__, *map(inspect.getfile, classes))}
    return hash_keys(
        [(name, runtime.build.digest, runtime.execution) for name, runtime in sorted(runtimes.items())],
        [item.__qualname__ for item in classes],
        sorted(map(compute_source_digest, directories)),
    )


def load_traces(
    protocol: Protocol, runtimes: Mapping[str, WasmRuntime], create_traces: Callable[[], list[PassingTrace]]
) -> list[PassingTrace]:
    """Return the result of `create_traces`, which only the first process with equal arguments calls."""
    path = get_cache_directory("blocks") / f"{_compute_key(protocol, runtimes)}.traces"
    # The cache also holds machine code, so a pickle needs no further trust.
    content = load_value(path, bytes, lambda: zstandard.compress(pickle.dumps(create_traces())))
    traces: list[PassingTrace] = pickle.loads(zstandard.decompress(content))
    return traces
