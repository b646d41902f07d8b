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
from forkhunt.triage.verification.series import TrialSeries
from forkhunt.triage.verification.upgrades import hide_runs

Change = TypeVar("Change")


class Variant(NamedTuple):
    """A successor with some changes reverted."""

    build: Build
    runtime: Runtime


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

    def __init__(self, comparison: BuildComparison, form: Form, roles: Roles, series: TrialSeries) -> None:
        self._comparison, self._form, self._roles, self._series = comparison, form, roles, series
        self._budget = WorkBudget(tuning.MAX_REVERSAL_WORK)
        self._mutants: Counter[_Mutant] = Counter()
        for old, new in roles.list_changed_successions():
            for change in self._find_decisive_changes(old, new):
                with exclude_work():
                    for runtime in self._create_mutants(new, change):
                        self._mutants[_Mutant(new, self._describe_change(change), runtime)] = self._run_count

    @abstractmethod
    def _list_groups(self, old: str, new: str) -> list[Sequence[Change]]:
        """Return the changes from the build `old` to `new`. Each group is first reverted as a whole."""

    @abstractmethod
    def _revert_changes(self, name: str, changes: Sequence[Change]) -> Variant: ...

    @abstractmethod
    def _create_mutants(self, name: str, change: Change) -> Iterable[Runtime]: ...

    @abstractmethod
    def _describe_change(self, change: Change) -> str: ...

    def _has_work_left(self) -> bool:
        return not self._budget.is_spent

    def _find_old_bug(self, simulator: Simulator) -> OldHit | None:
        """Return the run of the form on `simulator`, if it counts as the return of the bug."""
        return self._form.find_hit(simulator, self._form.scenario)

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

    def _get_builds(self, old: str, new: str) -> tuple[Build, Build]:
        return self._comparison.old_simulator.builds[old], self._comparison.simulator.builds[new]

    def _load_variant(self, build: Build) -> Variant:
        return Variant(build, load_runtime(build, daemon=self._comparison.simulator.protocol.daemon))

    def _find_decisive_changes(self, old: str, new: str) -> list[Change]:
        """Return few changes from `old` to `new` whose reversal shows the item among the old builds."""
        if not self._has_work_left():
            return []
        comparison, form = self._comparison, self._form
        successor = Variant(comparison.simulator.builds[new], comparison.simulator.runtimes[new])
        control = comparison.replace_culprit(form, old, *successor)
        try:
            with exclude_work():
                groups = list(filter(None, self._list_groups(old, new)))
            # Beside the old builds, a release can have the symptom for other reasons.
            if not groups or self._find_old_bug(control):
                return []
            expected = _summarize_run(control.run(form.scenario))
        except InputError:
            return []
        count = max(1, tuning.MAX_REVERSAL_COUNT // len(groups))
        parts = (self._reduce_group(old, new, group, expected, count) for group in groups)
        return [change for part in parts for change in part][: tuning.MAX_REVERSAL_COUNT]

    def _reduce_group(
        self, old: str, new: str, changes: Sequence[Change], expected: object, max_count: int
    ) -> Sequence[Change]:
        """Return a part of `changes` that brings the bug back, by at most `max_count` reversals.

        Without any reversal, a run is as `expected`.
        """
        decisive: Sequence[Change] = ()
        groups, form = [changes], self._form
        for _ in range(max_count):
            if not (groups and self._has_work_left()):
                break
            group = groups.pop()
            try:
                with exclude_work():
                    simulator = self._comparison.replace_culprit(form, old, *self._revert_changes(new, group))
                if hit := self._find_old_bug(simulator):
                    # A build that is only a suspect has no side that is known to be the faulty one.
                    if not self._roles.is_faulty(old) or form.has_recorded_side(hit, old):
                        decisive, groups = group, []
                elif len(group) == 1 or _summarize_run(simulator.run(form.scenario)) == expected:
                    continue
            except InputError:
                pass
            # One reversal, as of a size or an offset, can break the build and hide the effect of the others.
            if middle := len(group) // 2:
                groups += group[middle:], group[:middle]
        return decisive


class GuardChecker(MutantChecker[Change]):
    """The changes are new conditions, and a reversal inverts them."""

    _code = "untested_guard"
    _run_count = 1

    def _has_work_left(self) -> bool:
        # Most releases have new conditions, which must not take the work of the search.
        return super()._has_work_left() and self._series.has_work_left(tuning.GUARD_SHARE)

    def _find_old_bug(self, simulator: Simulator) -> OldHit | None:
        hit = super()._find_old_bug(simulator)
        return hit if hit and self._form.is_recorded_failure(hit) else None


class ConstantChecker(MutantChecker[ChangedConstant]):
    """Runs must show that a further change of a constant, in the same direction, would be wrong."""

    _code = "untested_constant"
    # One run can lack another condition of the bug.
    _run_count = tuning.CONCLUSIVE_HIT_COUNT

    def _list_groups(self, old: str, new: str) -> list[Sequence[ChangedConstant]]:
        return [list_changed_constants(*self._get_builds(old, new))]

    def _revert_changes(self, name: str, changes: Sequence[ChangedConstant]) -> Variant:
        return self._load_values(name, {change: change.old_value for change in changes})

    def _create_mutants(self, name: str, change: ChangedConstant) -> Iterable[Runtime]:
        return [self._load_values(name, {change: 2 * change.value - change.old_value}).runtime]

    def _describe_change(self, change: ChangedConstant) -> str:
        return f"{change.old_value} became {change.value}"

    def _load_values(self, name: str, values: dict[ChangedConstant, int]) -> Variant:
        return self._load_variant(replace_constants(self._comparison.simulator.builds[name], values))
