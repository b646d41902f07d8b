"""The source lines of the blocks that a WebAssembly build's probes count."""

from forkhunt.model.build import Build
from forkhunt.runtimes.debug_info.block_lines import BlockLines, create_block_lines
from forkhunt.runtimes.wasm.compiler import load_analysis
from forkhunt.runtimes.wasm.locations import load_source_map
from forkhunt.runtimes.wasm.probe_sites import load_probe_sites


def load_block_lines(build: Build) -> BlockLines:
    """Return the table of a WebAssembly `build`, through the cache."""

    def create_table(_content: bytes) -> BlockLines:
        ranges = ((block.offset, block.end) for block in load_probe_sites(build).blocks)
        return create_block_lines(load_source_map(build), ranges)

    return load_analysis(build, BlockLines, create_table)
