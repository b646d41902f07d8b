"""Looks for a *guard* in a WebAssembly build: a new comparison whose other result repeats the old failure.

The faulty code is then still there, as after a partial fix. That result must make a difference to a run.
"""

from collections.abc import Iterable, Sequence
from functools import cache

from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.wasm import conditions
from forkhunt.runtimes.wasm.conditions import Outcome
from forkhunt.runtimes.wasm.probes import ProbedRuntime
from forkhunt.triage import tuning
from forkhunt.triage.verification.build_comparison import BuildComparison
from forkhunt.triage.verification.culprits import Roles
from forkhunt.triage.verification.forms import Form
from forkhunt.triage.verification.mutants import GuardChecker, Variant
from forkhunt.triage.verification.series import TrialSeries
from forkhunt.triage.verification.triggers import SWITCH_PROBES


class WasmGuardChecker(GuardChecker[Outcome]):
    """A change is an outcome that a successor takes in the old scenario. A switch reverts each by itself."""

    def __init__(self, comparison: BuildComparison, form: Form, roles: Roles, series: TrialSeries) -> None:
        builds = comparison.simulator.builds
        self._load_switched_runtime = cache(
            lambda name: ProbedRuntime(builds[name], SWITCH_PROBES, fuel_limit=tuning.MAX_STEP_FUEL)
        )
        super().__init__(comparison, form, roles, series)

    def _list_groups(self, old: str, new: str) -> list[Sequence[Outcome]]:
        old_build, build = self._get_builds(old, new)
        if not old_build.runtime == build.runtime == "wasm":
            return []
        if not (added := conditions.list_new_conditions(old_build, build)):
            return []
        runtime = self._load_switched_runtime(new)
        runtime.clear_switches()
        runtime.clear_counters()
        simulator = self._comparison.replace_culprit(self._form, old, build, runtime)
        self._form.find_hit(simulator, self._form.scenario)
        outcomes = conditions.collect_outcomes(build, runtime.tables.comparison_counts)
        return [[item] for item in sorted(outcomes, key=repr) if item.condition in added]

    def _revert_changes(self, name: str, changes: Sequence[Outcome]) -> Variant:
        runtime = self._load_switched_runtime(name)
        runtime.clear_switches()
        for outcome in changes:
            conditions.invert_outcome(runtime.build, outcome, runtime.tables.comparison_switches)
        return Variant(runtime.build, runtime)

    def _create_mutants(self, name: str, change: Outcome) -> Iterable[Runtime]:
        runtime = ProbedRuntime(self._comparison.simulator.builds[name], SWITCH_PROBES)
        opposite = change._replace(is_true=not change.is_true)
        conditions.invert_outcome(runtime.build, opposite, runtime.tables.comparison_switches)
        return [runtime]

    def _describe_change(self, change: Outcome) -> str:
        return change.condition.location.format_text()
