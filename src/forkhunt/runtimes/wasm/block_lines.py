"""Turn executed basic blocks into the source lines and functions of the client."""

from collections import defaultdict
from collections.abc import Iterable

import msgspec

from forkhunt.model.build import Build
from forkhunt.model.coverage import UNKNOWN_FILE, CodeSet
from forkhunt.runtimes.wasm.compiler import load_analysis
from forkhunt.runtimes.wasm.locations import Location, load_source_map
from forkhunt.runtimes.wasm.probe_sites import load_probe_sites


class BlockLines(msgspec.Struct):
    """`blocks` has, for each of `ProbeSites.blocks`, indexes of `locations`. They include inlined callers."""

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


def load_block_lines(build: Build) -> BlockLines:
    """Return the table of a WebAssembly `build`, through the cache."""

    def create_table(_content: bytes) -> BlockLines:
        source_map = load_source_map(build)
        indexes: dict[Location, int] = {}
        blocks = [
            [
                indexes.setdefault(location, len(indexes))
                for location in source_map.collect_locations(block.offset, block.end)
            ]
            for block in load_probe_sites(build).blocks
        ]
        return BlockLines(list(indexes), blocks)

    return load_analysis(build, BlockLines, create_table)
