"""Looks for evidence that the runs of the new builds would have shown the bug of one form (docs/fixing.md).

Either shadows show that its faulty step is corrected, or the new builds pass many hits of this same bug.
In both cases, any faulty code that a successor has kept must be tested.
"""

from collections.abc import Iterable, Iterator
from itertools import chain, count
from typing import Any

from forkhunt.model.fixes import FixEvidence, FixReason
from forkhunt.runtimes.wasm.sanitized import select_sanitized_runtime
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.verification.mutants import ConstantChecker, MutantChecker
from forkhunt.triage.verification.series import TrialSeries
from forkhunt.triage.verification.shadow_checks import ShadowChecker
from forkhunt.triage.verification.trials import CodeCheck, Trial, TrialResult, TrialRunner
from forkhunt.triage.verification.triggers import TriggerChecker
from forkhunt.triage.verification.wasm_guards import WasmGuardChecker


def _list_sanitized_builds(simulator: Simulator, names: Iterable[str]) -> set[str]:
    runtimes = simulator.runtimes
    return {name for name in names if select_sanitized_runtime(runtimes[name]) is not runtimes[name]}


class EvidenceSearch:
    """Runs the experiments for the form at `index`. Problems of the new builds go to `series`."""

    def __init__(self, runner: TrialRunner, series: TrialSeries, index: int, shadows: ShadowChecker) -> None:
        self._runner, self._series, self._index, self._shadows = runner, series, index, shadows
        self._form, self._roles = runner.forms[index], runner.roles[index]

    def find_evidence(self) -> FixEvidence | list[FixReason]:
        """Return the evidence, or else what is missing."""
        if reason := self._find_obstacle():
            return [reason]
        if (recorded := next(self._run_trials([Trial("recorded", self._index)]), None)) is None:
            return [FixReason("work_limit")]
        if not recorded.is_hit:
            return [FixReason("rejected", fields=(("error", recorded.error),) if recorded.error else ())]
        arguments = self._runner.comparison, self._form, self._roles
        triggers = TriggerChecker(*arguments)
        evidence = None if self._roles.upgrades else self._shadows.find_evidence()
        if evidence:
            triggers.run_corrected_shadows(self._shadows)
        outcome = evidence or self._count_hits(recorded, has_known_triggers=triggers.is_complete)
        if not isinstance(outcome, FixEvidence):
            return outcome
        checks = chain[CodeCheck](
            [triggers],
            (create_check(*arguments, self._series) for create_check in self._list_mutant_checks()),
        )
        return next(filter(None, map(self._check_code, checks)), outcome)

    def _list_mutant_checks(self) -> Iterator[type[MutantChecker[Any]]]:
        yield from (ConstantChecker, WasmGuardChecker)
        if any(build.runtime == "native" for build in self._form.simulator.builds.values()):
            # WebAssembly campaigns must not pay for the libraries of the native runtime.
            from forkhunt.triage.verification.native_guards import NativeGuardChecker

            yield NativeGuardChecker

    def _run_trials(self, trials: Iterable[Trial]) -> Iterator[TrialResult]:
        return self._series.run_trials(trials, tuning.EVIDENCE_SHARE)

    def _find_obstacle(self) -> FixReason | None:
        """Return why no run of the new builds can show a fix."""
        form, comparison = self._form, self._runner.comparison
        if form.hit is None:
            return FixReason("unreproduced")
        if (reason := self._roles.find_missing_reference()) and (reason.code != "tie" or form.is_comparative):
            return reason
        if form.is_only_logged:
            return FixReason("log_failure")
        if form.scenario.sanitized and _list_sanitized_builds(comparison.old_simulator, form.culprits):
            successors = self._roles.successors
            if plain := successors - _list_sanitized_builds(comparison.simulator, successors):
                return FixReason("missing_sanitizer", tuple(sorted(plain)))
        return None

    def _count_hits(
        self, recorded: TrialResult, *, has_known_triggers: bool
    ) -> FixEvidence | list[FixReason]:
        """Look for variants in which the old builds show the bug, and the new builds get the same inputs.

        Such hits can be those of a frequent bug, while a shift in timing hides the recorded one. A mask or
        a release that follows the old run excludes that. The check of triggers only makes it unlikely.
        """
        form = self._form
        has_own_hits = form.has_mask or recorded.follows_old_run
        min_count = tuning.CONCLUSIVE_HIT_COUNT if form.has_broken_rule else tuning.MIN_TIMING_HIT_COUNT
        results: list[TrialResult] = []
        hits: list[TrialResult] = []
        trials = (Trial("timing", self._index, number) for number in range(tuning.TIMING_TRIAL_COUNT))
        for result in self._run_trials(trials):
            results.append(result)
            hits += [result] * result.is_hit
            if not has_own_hits and len(results) - len(hits) > tuning.TIMING_TRIAL_COUNT - min_count:
                break
        missed = [result.missed_inputs for result in hits if result.missed_inputs]
        has_inputs = 2 * len(missed) <= len(hits)
        counts = ("hit_count", len(hits)), ("run_count", len(results))
        if len(hits) >= min_count and has_inputs:
            if has_own_hits or has_known_triggers:
                return FixEvidence("timing_independent", len(hits), len(results))
            return [FixReason("ambiguous_hits", fields=counts)]
        if has_own_hits and (evidence := self._count_own_hits(results)):
            return evidence
        if not has_inputs:
            return list(missed[0])
        return [*(() if hits else recorded.missed_inputs), FixReason("weak_evidence", fields=counts)]

    def _count_own_hits(self, timings: list[TrialResult]) -> FixEvidence | None:
        """Add the hits in any variants to those in `timings`."""
        hit_count = sum(result.is_hit and not result.missed_inputs for result in timings)
        run_count, work = len(timings), 0
        mean_work = sum(result.work for result in timings) // max(1, run_count)
        work_limit = min(
            max(tuning.MIN_HIT_SEARCH_WORK, tuning.HIT_SEARCH_RUN_COUNT * mean_work),
            tuning.MAX_VARIANT_WORK // tuning.SEARCH_FACTOR,
        )
        results = self._run_trials(Trial("variant", self._index, number) for number in count())
        while hit_count < tuning.CONCLUSIVE_HIT_COUNT and (result := next(results, None)):
            hit_count += result.is_hit and not result.missed_inputs
            run_count, work = run_count + 1, work + result.work
            # At a lower rate than this, the remaining work is unlikely to give enough hits.
            if work * tuning.CONCLUSIVE_HIT_COUNT >= work_limit * (hit_count + 2):
                break
        # The budget allows expensive builds few runs, of which every one must then be a hit.
        if hit_count < tuning.CONCLUSIVE_HIT_COUNT and not tuning.COSTLY_HIT_COUNT <= hit_count == run_count:
            return None
        return FixEvidence("masked_hits" if self._form.has_mask else "same_events", hit_count, run_count)

    def _check_code(self, check: CodeCheck) -> list[FixReason]:
        self._series.problems += self._runner.run_code_check(self._index, check)
        return list(filter(None, [check.find_untested_code()]))
