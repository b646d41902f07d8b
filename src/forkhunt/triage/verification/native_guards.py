"""Looks for a *guard* in a native build: a new condition whose other result repeats the old failure."""

from collections.abc import Iterable, Sequence

from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.native.conditions import Condition, list_new_conditions, patch_build
from forkhunt.triage import tuning
from forkhunt.triage.verification.mutants import GuardChecker, Variant


class NativeGuardChecker(GuardChecker[Condition]):
    """Both results of a condition have had an effect once each of its constant forms has altered a run."""

    def _list_groups(self, old: str, new: str) -> list[Sequence[Condition]]:
        old_build, build = self._get_builds(old, new)
        if not old_build.runtime == build.runtime == "native":
            return []
        # The inversions of two adjacent conditions can cancel.
        conditions, count = list_new_conditions(old_build, build), tuning.MAX_GUARD_GROUP_COUNT
        return [conditions[index::count] for index in range(count)]

    def _revert_changes(self, name: str, changes: Sequence[Condition]) -> Variant:
        return self._load_patched_build(name, {change.offset: change.inverted for change in changes})

    def _create_mutants(self, name: str, change: Condition) -> Iterable[Runtime]:
        codes = change.always, change.never
        return [self._load_patched_build(name, {change.offset: code}).runtime for code in codes]

    def _describe_change(self, change: Condition) -> str:
        return f"the instruction at file offset {change.offset:#x}"

    def _load_patched_build(self, name: str, patches: dict[int, bytes]) -> Variant:
        return self._load_variant(patch_build(self._comparison.simulator.builds[name], patches))
