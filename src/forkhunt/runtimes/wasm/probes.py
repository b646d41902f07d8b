"""Evidence from inside a WebAssembly build: counters, operands, and switches that alter its behavior.

    runtime = ProbedRuntime(build, Probes.BLOCKS | Probes.COMPARISONS)
    Simulator(protocol, {"c": runtime, ...}).run(scenario)
    for index, relation in zip(*runtime.tables.comparison_counts.nonzero()):
        print(runtime.find_location(runtime.sites.comparisons[index]), Relation(relation))
    runtime.tables.comparison_switches[index, relation] = 1
    runtime.clear_counters()

Only the client's own functions are probed, with whatever is inlined into them.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from forkhunt.files.build_settings import read_settings
from forkhunt.model.build import Build
from forkhunt.runtimes.wasm import layout
from forkhunt.runtimes.wasm.compiler import CompiledModule, read_build
from forkhunt.runtimes.wasm.failure import OUT_OF_FUEL_LINE
from forkhunt.runtimes.wasm.locations import Location, load_source_map
from forkhunt.runtimes.wasm.mapping import SharedMemory
from forkhunt.runtimes.wasm.probe_code import (
    OPERAND_HISTORY,
    Probes,
    Relation,
    arrange_tables,
    measure_tables,
    plan_instrumentation,
)
from forkhunt.runtimes.wasm.probe_sites import (
    CallSite,
    ComparisonSite,
    Operator,
    ProbeSites,
    Site,
    load_probe_sites,
)
from forkhunt.runtimes.wasm.rewriter import Instrumentation
from forkhunt.runtimes.wasm.runtime import WasmRuntime
from forkhunt.runtimes.wasm.slot import Slot

__all__ = [
    "OPERAND_HISTORY",
    "CallSite",
    "ComparisonSite",
    "Location",
    "Operator",
    "ProbeSites",
    "ProbeTables",
    "ProbedRuntime",
    "Probes",
    "Relation",
    "Site",
    "load_probe_sites",
]

# Probes use fuel too. Each kind adds this multiple of the ordinary limit, which suffices for a loop that
# holds nothing but one such site.
_EXTRA_FUEL: Final = {
    Probes.BLOCKS: 2,
    Probes.COMPARISONS: 10,
    Probes.OPERANDS: 8,
    Probes.STORES: 4,
    Probes.CALLS: 4,
}


class ProbeTables(NamedTuple):
    """Contiguous views, indexed first by site. A table has no rows unless its kind of probe is selected.

    The tuple can be an argument of numba code. Counts wrap at 2**32. A switch is 0 or 1.
    """

    # BLOCKS: how often each of `sites.blocks` was entered.
    block_counts: NDArray[np.uint32]
    # COMPARISONS, by [comparison, Relation].
    comparison_counts: NDArray[np.uint32]
    # OPERANDS: how often each comparison was executed.
    operand_counts: NDArray[np.uint32]
    # STORES and CALLS: how often each of `sites.stores` and `sites.calls` was reached.
    store_counts: NDArray[np.uint32]
    call_counts: NDArray[np.uint32]
    # COMPARISONS, by [comparison, Relation]: inverts the result when the operands have that relation.
    comparison_switches: NDArray[np.uint8]
    # STORES and CALLS: skips every execution of the instruction.
    store_switches: NDArray[np.uint8]
    call_switches: NDArray[np.uint8]
    # OPERANDS, by [comparison, execution % OPERAND_HISTORY]: the left and right operand, zero-extended. The
    # first min(operand_counts[comparison], OPERAND_HISTORY) pairs are valid.
    operands: NDArray[np.uint64]


class ProbedRuntime(WasmRuntime):
    """A `Runtime` that, with no switch set, gives the outputs and trace digests of the ordinary one.

    The exception is a step that would end soon after the ordinary fuel limit: it can succeed here.

    All instances share `tables`, which no start, snapshot or restore changes. To tell one node from the
    others, give it a runtime of its own. Do not use a runtime on both sides of a fork of the process.
    """

    def __init__(self, build: Build, probes: Probes, *, fuel_limit: int | None = None) -> None:
        """A switch can cause an endless loop, which a low `fuel_limit` for each step ends sooner."""
        self.probes = probes
        # How many instances ran out of fuel. One is counted when its failure is read, or when it stops.
        self.out_of_fuel_count = 0
        self._variant = f"probes {probes.value}"
        fuel_factor = 1 + sum(_EXTRA_FUEL[kind] for kind in probes)
        self._default_fuel_limit = read_settings(build).execution.fuel * fuel_factor
        self._fuel_limit = fuel_limit or self._default_fuel_limit
        super().__init__(build)

    def clear_counters(self) -> None:
        """Zero `counter_bytes`: all counts, which also invalidates the operands."""
        self.counter_bytes.fill(0)

    def clear_switches(self) -> None:
        """Zero `switch_bytes`: all switches."""
        self.switch_bytes.fill(0)

    def list_frames(self, site: Site) -> tuple[Location, ...]:
        """Return the inlining chain of `site`, innermost first. It has at least one frame."""
        return load_source_map(self.build).list_frames(site.offset)

    def find_location(self, site: Site) -> Location:
        """Return the innermost frame of `site` that is the client's own code."""
        return load_source_map(self.build).find_location(site.offset)

    def describe_failure(self, slot: Slot) -> str:
        failure = super().describe_failure(slot)
        self.out_of_fuel_count += failure.startswith(OUT_OF_FUEL_LINE.format(fuel=self.execution.fuel))
        return failure

    def _plan_instrumentation(self) -> Instrumentation:
        return plan_instrumentation(read_build(self.build), self.sites, self.probes)

    def _load_module(self) -> CompiledModule:
        self.sites: ProbeSites = load_probe_sites(self.build)
        tables = arrange_tables(self.sites, self.probes)
        self._memory = SharedMemory(measure_tables(tables))
        content = self._memory.content
        self.tables = ProbeTables(
            **{
                name: content[table.offset : table.get_end()].view(table.item_type).reshape(table.shape)
                for name, table in tables.items()
            }
        )
        switches_start = tables["comparison_switches"].offset
        self.counter_bytes: NDArray[np.uint8] = content[:switches_start]
        self.switch_bytes: NDArray[np.uint8] = content[switches_start : tables["operands"].offset]
        # The blocks that the client's initialization executed, which `tables` leave out.
        self.boot_blocks: NDArray[np.bool_] = np.zeros(len(self.tables.block_counts), np.bool_)
        return super()._load_module()

    def _create_slot(self) -> Slot:
        slot = super()._create_slot()
        self._memory.map_over(slot.context + layout.PROBE_TABLES)
        slot.set_field(layout.STEP_FUEL, self._fuel_limit)
        return slot

    def _boot_slot(self, slot: Slot, variant: int) -> str:
        # Boots are cached, so one must neither depend on the tables nor leave a trace in them.
        saved = self._memory.content.copy()
        self.clear_counters()
        self.clear_switches()
        slot.set_field(layout.STEP_FUEL, self._default_fuel_limit)
        failure = super()._boot_slot(slot, variant)
        slot.set_field(layout.STEP_FUEL, self._fuel_limit)
        self.boot_blocks |= self.tables.block_counts != 0
        self._memory.content[:] = saved
        return failure
