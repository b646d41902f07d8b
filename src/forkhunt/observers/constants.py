"""The dictionary: the constants that the code of the builds compares with."""

from collections import Counter
from functools import lru_cache

from forkhunt.model.build import Build
from forkhunt.runtimes.wasm.probes import load_probe_sites
from forkhunt.runtimes.wasm.runtime import WasmRuntime
from forkhunt.simulator.simulator import Simulator


def list_wasm_builds(simulator: Simulator) -> dict[str, Build]:
    """Return the builds of `simulator` that can be probed, by client name."""
    runtimes = simulator.runtimes.items()
    return {name: runtime.build for name, runtime in runtimes if isinstance(runtime, WasmRuntime)}


def load_dictionary(simulator: Simulator) -> tuple[int, ...]:
    """Return the constants for a `DictionaryRandom`. One that few builds have is repeated."""
    return _merge_constants(tuple(list_wasm_builds(simulator).values()))


@lru_cache(maxsize=16)
def _merge_constants(builds: tuple[Build, ...]) -> tuple[int, ...]:
    counts = Counter(constant for build in builds for constant in load_probe_sites(build).list_constants())
    return tuple(constant for constant in sorted(counts) for _ in range(len(builds) // counts[constant]))
