"""Map the code of a WebAssembly build to its source, through the build's own debug information."""

from collections.abc import Callable
from functools import lru_cache

import msgspec
import numpy as np

from forkhunt.model.build import Build
from forkhunt.runtimes.debug_info.source_map import Function, SourceMap, create_source_map, read_or_ignore
from forkhunt.runtimes.debug_info.symbols import (
    Frames,
    Location,
)
from forkhunt.runtimes.wasm import binary
from forkhunt.runtimes.wasm.compiler import load_analysis
from forkhunt.runtimes.wasm.go_line_table import read_go_lines
from forkhunt.runtimes.wasm.rewriter import Instrumentation, Module, rewrite_module

__all__ = ["Location", "SourceMap", "load_rewritten_source_map", "load_source_map"]


def _read_lines(content: bytes, module: Module, bodies: list[binary.Body]) -> list[tuple[int, Frames]]:
    """Return the offsets at which the inlining chain changes. An empty chain is unknown."""
    sections = binary.read_custom_sections(content)
    if ".debug_info" in sections:
        # Imported here, as it is slow to load and only a cache miss needs it.
        from forkhunt.runtimes.debug_info.dwarf import read_dwarf_lines

        return list(read_dwarf_lines(sections, address_size=4))
    return list(read_go_lines(module, bodies))


def _create_source_map(content: bytes) -> SourceMap:
    module = Module(content)
    bodies = binary.read_bodies(module.sections[binary.Section.CODE])
    functions = [
        Function(body.start, body.end, module.function_names.get(index) or f"function {index}")
        for index, body in enumerate(bodies, module.import_count)
    ]
    lines = read_or_ignore(lambda: _read_lines(content, module, bodies)) or []
    return create_source_map(functions, lines, module.import_count)


@lru_cache(maxsize=16)
def load_source_map(build: Build) -> SourceMap:
    """Return the map of a WebAssembly `build`, through the cache. Do not modify it."""
    return load_analysis(build, SourceMap, _create_source_map)


def load_rewritten_source_map(
    build: Build, variant: str, instrument: Callable[[], Instrumentation]
) -> SourceMap:
    """Return a map by the offsets that traps report: those of the module that `load_module` compiles."""
    source_map = load_source_map(build)

    def translate_starts(content: bytes) -> list[int]:
        offset_map = rewrite_module(content, instrument(), maps_offsets=True).offset_map
        rows = np.searchsorted(offset_map[:, 1], [*source_map.starts, source_map.end - 1])
        return list(map(int, offset_map[rows, 0]))

    *starts, end = load_analysis(build, list[int], translate_starts, variant)
    return msgspec.structs.replace(source_map, starts=starts, end=end)
