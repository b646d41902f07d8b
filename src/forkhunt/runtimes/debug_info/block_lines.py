"""Turn executed basic blocks into the source lines and functions of the client."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec

from forkhunt.model.coverage import UNKNOWN_FILE, CodeSet
from forkhunt.runtimes.debug_info.source_map import SourceMap
from forkhunt.runtimes.debug_info.symbols import Location


class BlockLines(msgspec.Struct):
    """`blocks` has, for each basic block, indexes of `locations`. They include inlined callers."""

    locations: list[Location]
    blocks: list[list[int]]

    def collect_code(self, block_indexes: Iterable[int]) -> CodeSet:
        """Return the lines and functions that have an instruction in any of the blocks."""
        lines, functions = defaultdict(set), defaultdict(set)
        for index in set[int]().union(*(self.blocks[block_index] for block_index in block_indexes)):
            function, file, line, _ = self.locations[index]
            functions[file or UNKNOWN_FILE].add(function)
            if file and line:
                lines[file].add(line)
        return CodeSet(
            {file: frozenset(items) for file, items in lines.items()},
            {file: frozenset(items) for file, items in functions.items()},
        )

    def collect_all_code(self) -> CodeSet:
        """Return everything that a run could be seen to execute."""
        return self.collect_code(range(len(self.blocks)))


def create_block_lines(source_map: SourceMap, ranges: Iterable[tuple[int, int]]) -> BlockLines:
    """Return the table of the blocks whose start and end offsets are `ranges`."""
    indexes: dict[Location, int] = {}
    blocks = [
        [indexes.setdefault(location, len(indexes)) for location in source_map.collect_locations(start, end)]
        for start, end in ranges
    ]
    return BlockLines(list(indexes), blocks)
