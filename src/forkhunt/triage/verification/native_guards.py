"""Looks for a *guard* in a native build: a new condition whose other result repeats the old failure.

The faulty code is then still there, and runs must give that condition both results. For WebAssembly builds,
triggers.py does this with probes.
"""

from collections.abc import Iterable, Sequence

from forkhunt.model.build import Build
from forkhunt.runtimes.native.conditions import Condition, list_new_conditions, patch_build
from forkhunt.triage.verification.exercise import OldHit
from forkhunt.triage.verification.mutants import MutantChecker


class NativeGuardChecker(MutantChecker[Condition]):
    """A condition has had both results once each of its two constant forms has altered a run."""

    _code = "untested_guard"
    _run_count = 1

    def _list_changes(self, old_build: Build, build: Build) -> Sequence[Condition]:
        return list_new_conditions(old_build, build) if old_build.runtime == build.runtime == "native" else ()

    def _revert_changes(self, build: Build, changes: Sequence[Condition]) -> Build:
        return patch_build(build, {change.offset: change.inverted for change in changes})

    def _create_mutants(self, build: Build, change: Condition) -> Iterable[Build]:
        return [patch_build(build, {change.offset: code}) for code in (change.always, change.never)]

    def _describe_change(self, change: Condition) -> str:
        return f"the instruction at file offset {change.offset:#x}"

    def _is_old_bug(self, hit: OldHit) -> bool:
        return self._form.is_recorded_failure(hit)
