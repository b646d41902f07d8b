"""Looks for a release that has kept the faulty code, and only gives a constant in it another value.

Such a change can correct a limit, or move the bug to inputs that no run has. It counts as a correction only
if runs show that a further change in the same direction would be wrong.
"""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.fixes import FixReason
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.changed_constants import list_changed_constants, replace_constants
from forkhunt.runtimes.constant_pairs import ChangedConstant
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.work_clock import WorkBudget, exclude_work
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.verification.build_comparison import BuildComparison
from forkhunt.triage.verification.culprits import Roles
from forkhunt.triage.verification.forms import Form
from forkhunt.triage.verification.upgrades import hide_runs


class _Mutant(NamedTuple):
    """`runtime` is the successor `name`, with `change` made twice."""

    name: str
    change: ChangedConstant
    runtime: Runtime


def _summarize_run(result: RunResult) -> object:
    failed_nodes = {item.node for item in result.failures}
    return result.ending, failed_nodes, [item.height for item in result.divergences]


class ConstantChecker:
    """Implements `CodeCheck` for the changed constants whose old values bring the item of `form` back."""

    def __init__(self, comparison: BuildComparison, form: Form, roles: Roles) -> None:
        self._comparison, self._form = comparison, form
        self._budget = WorkBudget(tuning.MAX_CONSTANT_WORK)
        mutants = (
            _Mutant(new, change, self._load_variant(new, {change: 2 * change.value - change.old_value})[1])
            for old, new in roles.list_changed_successions()
            for change in self._find_decisive_changes(old, new)
        )
        # The number of runs that each must still change. One run can lack another condition of the bug.
        self._mutants = Counter(dict.fromkeys(mutants, tuning.CONCLUSIVE_HIT_COUNT))

    def is_pending(self, run_count: int) -> bool:
        return bool(self._mutants)

    def run_scenario(self, simulator: Simulator, scenario: Scenario) -> bool:
        digests, expected_digest = self._comparison.simulator.digests, simulator.run(scenario).trace_digest

        def has_other_run(mutant: _Mutant) -> bool:
            # Among old builds, a successor has the name of its predecessor.
            names = [name for name, digest in simulator.digests.items() if digest == digests[mutant.name]]
            mutated = hide_runs(simulator.copy_with_runtimes(dict.fromkeys(names, mutant.runtime)))
            return mutated.run(scenario).trace_digest != expected_digest

        changed = Counter(filter(has_other_run, self._mutants))
        self._mutants -= changed
        return bool(changed)

    def find_untested_code(self) -> FixReason | None:
        for name, change, _ in self._mutants:
            location = f"{change.old_value} became {change.value}"
            return FixReason("untested_constant", (name,), (("location", location),))
        return None

    @exclude_work()
    def _load_variant(self, name: str, values: dict[ChangedConstant, int]) -> tuple[Build, Runtime]:
        simulator = self._comparison.simulator
        build = replace_constants(simulator.builds[name], values)
        return build, load_runtime(build, daemon=simulator.protocol.daemon)

    def _substitute_build(self, old: str, build: Build, runtime: Runtime) -> Simulator:
        simulator = self._comparison.replace_old_builds({old: build}, {old: runtime})
        return simulator.copy_with_protocol(self._form.simulator.protocol)

    def _find_decisive_changes(self, old: str, new: str) -> Sequence[ChangedConstant]:
        """Return few changes from `old` to `new` whose reversal shows the item among the old builds."""
        comparison, form = self._comparison, self._form
        build = comparison.simulator.builds[new]
        with exclude_work():
            changes = list_changed_constants(comparison.old_simulator.builds[old], build)
        if not changes:
            return ()
        control = self._substitute_build(old, build, comparison.simulator.runtimes[new])
        try:
            # Beside the old builds, a release can have the symptom for other reasons.
            if form.find_hit(control, form.scenario):
                return ()
            expected = _summarize_run(control.run(form.scenario))
        except InputError:
            return ()
        decisive: Sequence[ChangedConstant] = ()
        groups = [changes]
        for _ in range(tuning.MAX_CONSTANT_EXPERIMENT_COUNT):
            if not groups or self._budget.is_spent:
                break
            group = groups.pop()
            try:
                variant = self._load_variant(new, {change: change.old_value for change in group})
                simulator = self._substitute_build(old, *variant)
                if form.find_hit(simulator, form.scenario):
                    decisive, groups = group, []
                elif _summarize_run(simulator.run(form.scenario)) == expected:
                    continue
            except InputError:
                pass
            # The old value of a size or an offset can break the build, which hides the effect of the others.
            if middle := len(group) // 2:
                groups += group[middle:], group[:middle]
        return decisive[: tuning.MAX_CONSTANT_EXPERIMENT_COUNT]
