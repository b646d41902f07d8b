"""Finds the functions that can hold no fix of an item, because its run does not execute them."""

import numpy as np

from forkhunt.model.coverage import CodeSet
from forkhunt.model.errors import InputError
from forkhunt.runtimes.interface import Coverage
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.triage.verification.build_comparison import BuildComparison
from forkhunt.triage.verification.forms import Form


def _list_names(code: CodeSet) -> set[str]:
    return set[str]().union(*code.functions.values())


def _list_executed_functions(coverage: Coverage, runtime: ProbedRuntime) -> set[str]:
    blocks = np.flatnonzero((runtime.tables.block_counts != 0) | runtime.boot_blocks)
    return _list_names(coverage.load_block_lines().collect_code(blocks.tolist()))


def list_idle_functions(comparison: BuildComparison, form: Form, culprit: str, successor: str) -> set[str]:
    """Return the functions of `culprit` that neither it nor `successor` executes in the run of `form`.

    The successor counts because a fix can be in a function that another change has begun to call.
    """
    old, new = form.simulator.runtimes[culprit].coverage, comparison.simulator.runtimes[successor].coverage
    if old is None or new is None or form.hit is None:
        return set()
    try:
        with exclude_work():
            old_runtime, new_runtime = (item.create_probed_runtime(Probes.BLOCKS) for item in (old, new))
        if not form.find_hit(form.simulator.copy_with_runtimes({culprit: old_runtime}), form.scenario):
            return set()
        build = comparison.simulator.builds[successor]
        form.find_hit(comparison.replace_culprit(form, culprit, build, new_runtime), form.scenario)
    except InputError:
        return set()
    executed = _list_executed_functions(old, old_runtime) | _list_executed_functions(new, new_runtime)
    return _list_names(old.load_block_lines().collect_all_code()) - executed
