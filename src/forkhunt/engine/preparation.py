"""Fills a machine's cache with what the first units on a set of builds would otherwise compile."""

from contextlib import suppress

from forkhunt.model.errors import InputError
from forkhunt.model.scripts import Scripting
from forkhunt.observers.probing import OPERAND_PROBES, ProbedSimulator
from forkhunt.runtimes.interface import select_coverage
from forkhunt.runtimes.wasm.probes import Probes
from forkhunt.runtimes.wasm.sanitized import select_sanitized_runtime
from forkhunt.simulator.simulator import Simulator


def compile_variants(simulator: Simulator) -> None:
    """Compile the variants for coverage, for the solvers and for the sanitizer stage."""
    for build in select_coverage(simulator.runtimes).values():
        # Probes can take a function past a limit of wasmtime. The search then does without them.
        with suppress(InputError):
            build.create_probed_runtime(Probes.BLOCKS)
    if simulator.protocol.has_variables or isinstance(simulator.protocol, Scripting):
        ProbedSimulator(simulator, OPERAND_PROBES)
    for runtime in simulator.runtimes.values():
        select_sanitized_runtime(runtime)
