"""Maps the code of a build to its source."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple, TypeVar

import msgspec

from forkhunt.runtimes.debug_info.symbols import (
    Frames,
    Location,
    find_library_files,
    is_library_function,
    shorten_symbol,
)

Value = TypeVar("Value")


class Function(NamedTuple):
    """The code from `start` up to `end`."""

    start: int
    end: int
    symbol: str


class SourceMap(msgspec.Struct):
    """Offsets are the addresses of a native build, or in the content of a module's code section.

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


def read_or_ignore(read: Callable[[], Value]) -> Value | None:
    """Return None for malformed debug information. Nothing validates it, and its readers raise any error."""
    try:
        return read()
    except (MemoryError, ImportError):
        raise
    except Exception:
        return None


def create_source_map(
    functions: Sequence[Function], changes: Iterable[tuple[int, Frames]], first_index: int = 0
) -> SourceMap:
    """`changes` has the offsets at which the inlining chain changes. An empty chain is unknown.

    `functions` are in the order of their code, and are numbered from `first_index`.
    """
    lines = dict(changes)
    offsets = sorted(lines)
    paths = {frame.file for frames in lines.values() for frame in frames if frame.file}
    client_files = paths - find_library_files(paths)
    starts: list[int] = []
    chain_indexes: list[int] = []
    chains: dict[Frames, int] = {}
    client_functions = set()
    for function_index, (start, end, symbol) in enumerate(functions, first_index):
        name = shorten_symbol(symbol)
        first, last = bisect_right(offsets, start), bisect_left(offsets, end)
        rows = [(start, lines[offsets[first - 1]] if first else ())]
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
        starts, functions[-1].end, chain_indexes, encoded, list(locations), frozenset(client_functions)
    )
