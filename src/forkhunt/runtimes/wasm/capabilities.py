"""The optional interfaces of `Runtime`, for a WebAssembly build."""

from functools import lru_cache
from typing import NamedTuple

from forkhunt.model.build import Build
from forkhunt.model.campaign import MAX_BUILDS
from forkhunt.runtimes.debug_info.block_lines import BlockLines
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm.block_lines import load_block_lines
from forkhunt.runtimes.wasm.failure import OUT_OF_FUEL_LINE
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes, load_probe_sites
from forkhunt.runtimes.wasm.runtime import WasmRuntime
from forkhunt.runtimes.work_clock import exclude_work


class WasmCoverage(NamedTuple):
    """Implements `Coverage`."""

    build: Build

    def create_probed_runtime(self, probes: Probes, fuel_limit: int | None = None) -> ProbedRuntime:
        return ProbedRuntime(self.build, probes, fuel_limit=fuel_limit)

    def load_block_lines(self) -> BlockLines:
        return load_block_lines(self.build)

    def list_constants(self) -> list[int]:
        return load_probe_sites(self.build).list_constants()


@lru_cache(maxsize=MAX_BUILDS)
@exclude_work()
def _load_with_fuel(build: Build, fuel_factor: int) -> WasmRuntime:
    return WasmRuntime(build, fuel_factor=fuel_factor)


class WasmInterventions(NamedTuple):
    """Implements `Interventions`. `fuel` is the limit of a step in the runtime that has them."""

    build: Build
    fuel: int

    def create_switched_runtime(self, fuel_limit: int) -> ProbedRuntime:
        probes = Probes.COMPARISONS | Probes.STORES | Probes.CALLS
        return ProbedRuntime(self.build, probes, fuel_limit=fuel_limit)

    def load_with_more_fuel(self, fuel_factor: int) -> Runtime:
        return _load_with_fuel(self.build, fuel_factor)

    def is_out_of_fuel(self, failure_message: str) -> bool:
        return failure_message.startswith(OUT_OF_FUEL_LINE.format(fuel=self.fuel))
