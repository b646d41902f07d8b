"""Looks for a release that has kept the faulty code, and only changed what decides whether it runs.

Such a change can be a correction, or move the bug to inputs that no run has. If its *reversal* brings the bug
back, it counts as a correction only once runs tell the release from its *mutants*.
"""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import ClassVar, Generic, NamedTuple, TypeVar

from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.fixes import FixReason, FixReasonCode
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
from forkhunt.triage.verification.exercise import OldHit
from forkhunt.triage.verification.forms import Form
from forkhunt.triage.verification.upgrades import hide_runs

Change = TypeVar("Change")


class _Mutant(NamedTuple):
    """`runtime` is a variant of the successor `name`, at `location`."""

    name: str
    location: str
    runtime: Runtime


def _summarize_run(result: RunResult) -> object:
    failed_nodes = {item.node for item in result.failures}
    return result.ending, failed_nodes, [item.height for item in result.divergences]


class MutantChecker(ABC, Generic[Change]):
    """Implements `CodeCheck` for the changes of one kind whose reversal brings the item of `form` back."""

    _code: ClassVar[FixReasonCode]
    # Each mutant must alter this many runs.
    _run_count: ClassVar[int]

    def __init__(self, comparison: BuildComparison, form: Form, roles: Roles) -> None:
        self._comparison, self._form = comparison, form
        self._budget = WorkBudget(tuning.MAX_REVERSAL_WORK)
        self._mutants: Counter[_Mutant] = Counter()
        for old, new in roles.list_changed_successions():
            for change in self._find_decisive_changes(old, new):
                with exclude_work():
                    for build in self._create_mutants(comparison.simulator.builds[new], change):
                        mutant = _Mutant(new, self._describe_change(change), self._load_runtime(build))
                        self._mutants[mutant] = self._run_count

    @abstractmethod
    def _list_changes(self, old_build: Build, build: Build) -> Sequence[Change]: ...

    @abstractmethod
    def _revert_changes(self, build: Build, changes: Sequence[Change]) -> Build: ...

    @abstractmethod
    def _create_mutants(self, build: Build, change: Change) -> Iterable[Build]: ...

    @abstractmethod
    def _describe_change(self, change: Change) -> str: ...

    def _is_old_bug(self, hit: OldHit) -> bool:
        """Test whether `hit`, in which a reversal has the symptom, counts as the return of the bug."""
        return True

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
        for name, location, _ in self._mutants:
            return FixReason(self._code, (name,), (("location", location),))
        return None

    def _load_runtime(self, build: Build) -> Runtime:
        return load_runtime(build, daemon=self._comparison.simulator.protocol.daemon)

    def _substitute_build(self, old: str, build: Build, runtime: Runtime) -> Simulator:
        simulator = self._comparison.replace_old_builds({old: build}, {old: runtime})
        return simulator.copy_with_protocol(self._form.simulator.protocol)

    def _find_decisive_changes(self, old: str, new: str) -> Sequence[Change]:
        """Return few changes from `old` to `new` whose reversal shows the item among the old builds."""
        comparison, form = self._comparison, self._form
        build = comparison.simulator.builds[new]
        with exclude_work():
            changes = self._list_changes(comparison.old_simulator.builds[old], build)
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
        decisive: Sequence[Change] = ()
        groups = [changes]
        for _ in range(tuning.MAX_REVERSAL_COUNT):
            if not groups or self._budget.is_spent:
                break
            group = groups.pop()
            try:
                with exclude_work():
                    reversal = self._revert_changes(build, group)
                    runtime = self._load_runtime(reversal)
                simulator = self._substitute_build(old, reversal, runtime)
                if (hit := form.find_hit(simulator, form.scenario)) and self._is_old_bug(hit):
                    decisive, groups = group, []
                elif _summarize_run(simulator.run(form.scenario)) == expected:
                    continue
            except InputError:
                pass
            # One reversal, as of a size or an offset, can break the build and hide the effect of the others.
            if middle := len(group) // 2:
                groups += group[middle:], group[:middle]
        return decisive[: tuning.MAX_REVERSAL_COUNT]


class ConstantChecker(MutantChecker[ChangedConstant]):
    """Runs must show that a further change of a constant, in the same direction, would be wrong."""

    _code = "untested_constant"
    # One run can lack another condition of the bug.
    _run_count = tuning.CONCLUSIVE_HIT_COUNT

    def _list_changes(self, old_build: Build, build: Build) -> Sequence[ChangedConstant]:
        return list_changed_constants(old_build, build)

    def _revert_changes(self, build: Build, changes: Sequence[ChangedConstant]) -> Build:
        return replace_constants(build, {change: change.old_value for change in changes})

    def _create_mutants(self, build: Build, change: ChangedConstant) -> Iterable[Build]:
        return [replace_constants(build, {change: 2 * change.value - change.old_value})]

    def _describe_change(self, change: ChangedConstant) -> str:
        return f"{change.old_value} became {change.value}"
