"""Validate, rewrite and compile a build, through a cache on disk."""

import hashlib
import os
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from importlib.metadata import version
from pathlib import Path
from typing import Final, NamedTuple, TypeVar

import msgspec
import wasmtime
from llvmlite import binding as llvm

from forkhunt.files.atomic_file import write_atomically
from forkhunt.files.build_settings import read_verified_content
from forkhunt.files.cache import (
    get_cache_directory,
    get_executable_cache_directory,
)
from forkhunt.files.host import check_resource_limits
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.runtimes.analysis_cache import load_or_create, load_value
from forkhunt.runtimes.source_digest import compute_source_digest
from forkhunt.runtimes.wasm.binary import HEADER
from forkhunt.runtimes.wasm.rewriter import Instrumentation, ModuleInfo, rewrite_module
from forkhunt.runtimes.wasm.stack import WASM_STACK_SIZE

Value = TypeVar("Value")

_CACHE_NAME: Final = "wasm"
# These are nondeterministic, hold state that a snapshot would miss, or are unknown to the decoder.
_DISABLED_FEATURES: Final = (
    "wasm_threads",
    "wasm_relaxed_simd",
    "wasm_memory64",
    "wasm_gc",
    "wasm_function_references",
    "wasm_exceptions",
    "wasm_stack_switching",
    "wasm_wide_arithmetic",
    "wasm_custom_page_sizes",
    "wasm_component_model",
    "gc_support",
)


class _CacheEntry(msgspec.Struct):
    """What is cached beside the machine code. The checksum covers `info` and the code."""

    info: ModuleInfo
    checksum: str


class CompiledModule(NamedTuple):
    """A rewritten module that is ready to instantiate."""

    engine: wasmtime.Engine
    module: wasmtime.Module
    info: ModuleInfo


@cache
def _get_thread_pool_owner() -> int:
    """Return the id of the first process to compile. Its forks lack wasmtime's threads, and would hang."""
    return os.getpid()


def create_engine(*, multi_memory: bool = True, parallel: bool = False) -> wasmtime.Engine:
    """Return a deterministic engine. The arguments do not affect the machine code."""
    # This variable changes the machine code, and wasmtime's C API has no setter that overrides it.
    os.environ.pop("WASMTIME_BACKTRACE_DETAILS", None)
    config = wasmtime.Config()
    for feature in _DISABLED_FEATURES:
        setattr(config, feature, False)
    config.wasm_multi_memory = multi_memory
    config.parallel_compilation = parallel
    config.consume_fuel = True
    config.cranelift_nan_canonicalization = True
    # wasmtime checks the limit against the size of asynchronous stacks, although none is used.
    wasmtime._ffi.wasmtime_config_async_stack_size_set(config.ptr(), 2 * WASM_STACK_SIZE)
    config.max_wasm_stack = WASM_STACK_SIZE
    return wasmtime.Engine(config)


@cache
def _get_engine() -> wasmtime.Engine:
    return create_engine()


@cache
def _compute_compiler_digest() -> str:
    """Hash everything but the build that the machine code depends on."""
    host = f"{version('wasmtime')} {llvm.get_process_triple()} {llvm.get_host_cpu_features().flatten()}"
    return hashlib.sha256(f"{host} {compute_source_digest(Path(__file__).parent)}".encode()).hexdigest()


def _can_use_threads() -> bool:
    return _get_thread_pool_owner() == os.getpid()


@contextmanager
def _refuse_invalid_module() -> Iterator[None]:
    try:
        yield
    except wasmtime.WasmtimeError as error:
        raise InputError(f"it is corrupt or unsupported: {describe_error(error)}") from None


def read_build(build: Build) -> bytes:
    """Return the validated content of `build`, or raise InputError."""
    content = read_verified_content(build)
    if not content.startswith(HEADER):
        raise InputError("it does not start with the header of a WebAssembly core module")
    with _refuse_invalid_module():
        # With one memory allowed, no instruction of the client can address the control memory.
        wasmtime.Module.validate(create_engine(multi_memory=False, parallel=_can_use_threads()), content)
    return content


def _compute_checksum(info: ModuleInfo, machine_code: bytes) -> str:
    checksum = hashlib.sha256(msgspec.json.encode(info))
    checksum.update(machine_code)
    return checksum.hexdigest()


def _compile_build(build: Build, code_path: Path, instrumentation: Instrumentation) -> None:
    rewritten, info, _ = rewrite_module(read_build(build), instrumentation)
    with _refuse_invalid_module():
        machine_code = bytes(
            wasmtime.Module(create_engine(parallel=_can_use_threads()), rewritten).serialize()
        )
    write_atomically(code_path, machine_code)
    entry = _CacheEntry(info, _compute_checksum(info, machine_code))
    write_atomically(code_path.with_suffix(".json"), msgspec.json.encode(entry))


def _load_cached(code_path: Path) -> CompiledModule | None:
    """Return None if the entry is absent or damaged: wasmtime would run damaged machine code."""
    try:
        entry = msgspec.json.decode(code_path.with_suffix(".json").read_bytes(), type=_CacheEntry)
        # A mapping of the file would follow damage that occurs after this check.
        machine_code = code_path.read_bytes()
        if entry.checksum != _compute_checksum(entry.info, machine_code):
            return None
    except (OSError, ValueError):
        return None
    engine = _get_engine()
    return CompiledModule(engine, wasmtime.Module.deserialize(engine, machine_code), entry.info)


def describe_error(error: Exception) -> str:
    """Return wasmtime's message as one printable line; it can quote names from the module."""
    return re.sub(r"[^!-~]+", " ", str(error)).strip()


def _compute_cache_key(build: Build, variant: str) -> str:
    return hashlib.sha256(f"{build.digest} {variant} {_compute_compiler_digest()}".encode()).hexdigest()


def _get_cache_path(build: Build, variant: str, suffix: str) -> Path:
    return get_executable_cache_directory(_CACHE_NAME) / f"{_compute_cache_key(build, variant)}.{suffix}"


def is_compiled(build: Build) -> bool:
    """Test whether the cache has the machine code of `build`, which is then a valid module."""
    return (get_cache_directory() / _CACHE_NAME / f"{_compute_cache_key(build, '')}.cwasm").exists()


def load_module(build: Build, variant: str, instrument: Callable[[], Instrumentation]) -> CompiledModule:
    """Return the compiled `build`. `variant` is the cache key of what `instrument` returns."""
    check_resource_limits()
    path = _get_cache_path(build, variant, "cwasm")
    return load_or_create(path, _load_cached, lambda: _compile_build(build, path, instrument()))


def load_analysis(
    build: Build, result_type: type[Value], analyze: Callable[[bytes], Value], variant: str = ""
) -> Value:
    """Return what `analyze` makes of the content of `build`. The key is `result_type` and `variant`."""
    path = _get_cache_path(build, f"{result_type.__name__} {variant}", "analysis")
    return load_value(path, result_type, lambda: analyze(read_build(build)))
