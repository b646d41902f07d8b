"""Map the code of a WebAssembly build to its source, through the build's own debug information."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable
from functools import lru_cache

import msgspec
import numpy as np

from forkhunt.model.build import Build
from forkhunt.runtimes.wasm import binary
from forkhunt.runtimes.wasm.compiler import load_analysis
from forkhunt.runtimes.wasm.go_line_table import read_go_lines
from forkhunt.runtimes.wasm.rewriter import Instrumentation, Module, rewrite_module
from forkhunt.runtimes.wasm.symbols import (
    Frames,
    Location,
    find_library_files,
    is_library_function,
    shorten_symbol,
)

__all__ = ["Location", "SourceMap", "load_rewritten_source_map", "load_source_map"]


class SourceMap(msgspec.Struct):
    """Offsets are in the content of the code section, as those of a `Site` are.

    The code from `starts[i]` up to the next start has the inlining chain `chains[chain_indexes[i]]`, which
    holds indexes of `locations`.
    """

    starts: list[int]
    end: int
    chain_indexes: list[int]
    chains: list[tuple[int, ...]]
    locations: list[Location]
    # The functions that hold any of the client's own code, inlined or not.
    client_functions: frozenset[int]

    def _get_chain(self, range_index: int) -> Frames:
        return tuple(self.locations[index] for index in self.chains[self.chain_indexes[range_index]])

    def list_frames(self, offset: int) -> Frames:
        """Return the inlining chain at `offset`, innermost first. It has at least one frame."""
        return self._get_chain(bisect_right(self.starts, offset) - 1)

    def find_location(self, offset: int) -> Location:
        """Return the innermost frame at `offset` that is the client's own code, or else the outermost."""
        frames = self.list_frames(offset)
        return next((frame for frame in frames if not frame.is_library), frames[-1])

    def collect_locations(self, offset: int, end: int) -> set[Location]:
        """Return the client's own frames of all instructions from `offset` to `end`."""
        indexes = range(bisect_right(self.starts, offset) - 1, bisect_left(self.starts, end))
        return {frame for index in indexes for frame in self._get_chain(index) if not frame.is_library}

    def has_client_code(self, function_index: int) -> bool:
        return function_index in self.client_functions


def _read_lines(content: bytes, module: Module, bodies: list[binary.Body]) -> Iterable[tuple[int, Frames]]:
    """Return the offsets at which the inlining chain changes. An empty chain is unknown."""
    sections = binary.read_custom_sections(content)
    try:
        if ".debug_info" in sections:
            # Imported here, as it is slow to load and only a cache miss needs it.
            from forkhunt.runtimes.wasm.dwarf import read_dwarf_lines

            return list(read_dwarf_lines(sections))
        return list(read_go_lines(module, bodies))
    except (MemoryError, ImportError):
        raise
    except Exception:
        # Validation skips debug information, and its readers raise any type of error on a malformed one.
        return ()


def _create_source_map(content: bytes) -> SourceMap:
    module = Module(content)
    bodies = binary.read_bodies(module.sections[binary.Section.CODE])
    lines = dict(_read_lines(content, module, bodies))
    offsets = sorted(lines)
    paths = {frame.file for frames in lines.values() for frame in frames if frame.file}
    client_files = paths - find_library_files(paths)
    starts: list[int] = []
    chain_indexes: list[int] = []
    chains: dict[Frames, int] = {}
    client_functions = set()
    for function_index, body in enumerate(bodies, module.import_count):
        symbol = module.function_names.get(function_index) or f"function {function_index}"
        name = shorten_symbol(symbol)
        first, last = bisect_right(offsets, body.start), bisect_left(offsets, body.end)
        rows = [(body.start, lines[offsets[first - 1]] if first else ())]
        rows += [(offset, lines[offset]) for offset in offsets[first:last]]
        rows = [
            (
                offset,
                tuple(
                    Location(function or name, file, line, file not in client_files)
                    for function, file, line, _ in frames
                ),
            )
            for offset, frames in rows
        ]
        known_chain = next((frames for _, frames in rows if frames), None)
        if known_chain:
            unknown_location = known_chain[-1]._replace(line=None)
        else:
            unknown_location = Location(name, None, None, is_library_function(symbol))
        for offset, frames in rows:
            chain = frames or (unknown_location,)
            chain_index = chains.setdefault(chain, len(chains))
            if chain_indexes[-1:] != [chain_index]:
                starts.append(offset)
                chain_indexes.append(chain_index)
            if not all(frame.is_library for frame in chain):
                client_functions.add(function_index)
    locations: dict[Location, int] = {}
    encoded = [tuple(locations.setdefault(frame, len(locations)) for frame in chain) for chain in chains]
    return SourceMap(
        starts, bodies[-1].end, chain_indexes, encoded, list(locations), frozenset(client_functions)
    )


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
