"""The one test of a fix, for findings and reports, in the gate and in `replay --builds` (docs/fixing.md).

No finite test tells every moved bug from a fixed one. So only strong evidence gives `fixed`, and an admin
decides everything else once (journal/decisions/test-of-a-fix.md).
"""

import hashlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import count

import msgspec

from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.fixes import FixEvidence, FixReason, FixResult
from forkhunt.runtimes.wasm.sanitized import select_sanitized_runtime
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.triage import tuning
from forkhunt.triage.unit_result import UnitResultBuilder
from forkhunt.triage.verification.changes import ChangeChecker
from forkhunt.triage.verification.rerun import skip_rejected_scenario
from forkhunt.triage.verification.shadow_checks import ShadowChecker
from forkhunt.triage.verification.trials import Trial, TrialResult, TrialRunner
from forkhunt.triage.verification.triggers import TriggerChecker

# Yields the results in order, and may run trials ahead of the caller. The trials can be endless.
TrialMap = Callable[[Iterable[Trial]], Iterator[TrialResult]]


class _Verification:
    """The state of one test. Each step adds to `_reasons` or `_evidence`."""

    def __init__(self, runner: TrialRunner, map_trials: TrialMap, has_locations: bool) -> None:
        self._has_locations = has_locations
        self._runner, self._map_trials, self._request = runner, map_trials, runner.request
        self._reasons: list[FixReason] = []
        self._evidence: list[FixEvidence] = []
        self._form_keys = [self._compute_form_key(index) for index in range(len(runner.forms))]
        self._inheritances = [
            ChangeChecker(runner.comparison, roles, self._request.target).find_inheritance(key, self._request)
            for key, roles in zip(self._form_keys, runner.roles, strict=True)
        ]
        self._keys = [item.key for item in self._inheritances]
        self._has_problem = False
        self._work = self._replay_count = self._variant_count = 0
        self._min_variant_count = tuning.MIN_VARIANT_COUNT

    def run_steps(self, builder: UnitResultBuilder) -> FixResult:
        """Return the result. `builder` gets every run of the new builds in this process."""
        with self._runner.use_builder(builder) as problem_filter:
            self._replay_scenarios(builder)
            for index in range(len(self._runner.forms)):
                if not self._is_reproduced():
                    self._check_form(index)
            self._search_variants()
            if not self._has_problem and self._runner.forms:
                # Only now does the sink report the differences that no divergence has shown.
                builder.sink.finish()
                self._add_problems(problem_filter.list_problems(self._runner.forms[0].scenario))
        return self._create_result()

    def _compute_form_key(self, index: int) -> str:
        form, old = self._runner.forms[index], self._runner.comparison.lineage.old
        return _hash_parts(form.run.scenario, sorted(old[name].file_digest for name in form.culprits))

    def _is_reproduced(self) -> bool:
        return any(reason.code == "same_cause" for reason in self._reasons)

    def _add_observations(self, reasons: Iterable[FixReason], *key_parts: object) -> None:
        """Unlike missing evidence, these need a closure even if an earlier release was accepted."""
        for reason in reasons:
            self._reasons.append(reason)
            self._keys.append(_hash_parts(reason.code, *(key_parts or self._form_keys)))

    def _add_problems(self, problems: Iterable[FixReason]) -> None:
        if problems := list(problems):
            self._has_problem = True
            self._add_observations(problems)

    def _run_trials(self, trials: Iterable[Trial]) -> Iterator[TrialResult]:
        """Yield results until one has a problem, or the work of the whole test is spent."""
        for result in self._map_trials(trials):
            self._work += result.work
            self._add_problems(result.problems)
            if self._has_problem:
                return
            yield result
            if self._work >= tuning.MAX_VERIFICATION_WORK:
                return

    def _replay_scenarios(self, builder: UnitResultBuilder) -> None:
        """Run each stored scenario with each new build in each role, until it has a problem.

        A renamed build can diverge in another role first, so the others still look for the recorded values.
        """
        runner, trials = self._runner, []
        for index in range(len(runner.runs)):
            with skip_rejected_scenario(builder):
                trials += [Trial("replay", index, number) for number in range(runner.count_replays(index))]
        has_values = runner.request.target.report is None
        failed: set[int] = set()
        rejected: set[int] = set()
        started: deque[Trial] = deque()

        def generate_trials() -> Iterator[Trial]:
            for trial in trials:
                if trial.form_index not in rejected and (has_values or trial.form_index not in failed):
                    started.append(trial)
                    yield trial._replace(kind="values") if trial.form_index in failed else trial

        replayed: set[int] = set()
        for result in self._map_trials(generate_trials()):
            # Another process can have run a whole trial before an earlier one had its problem.
            index = started.popleft().form_index
            if index in rejected or (index in failed and not result.is_hit):
                continue
            self._work += result.work
            replayed.add(index)
            if result.error is not None:
                rejected.add(index)
                with skip_rejected_scenario(builder):
                    raise InputError(result.error)
            elif result.problems:
                failed.add(index)
                self._add_problems(result.problems)
            if self._is_reproduced():
                break
        self._replay_count = len(replayed - rejected)
        if builder.counts["rejected_scenario_count"]:
            self._add_observations([FixReason("rejected")])

    def _check_form(self, index: int) -> None:
        """Look for what contradicts a fix of one form, and then for evidence of one."""
        form, roles, key = self._runner.forms[index], self._runner.roles[index], self._form_keys[index]
        budget, reason_count = WorkBudget(0), len(self._reasons)
        shadows = ShadowChecker(self._runner.comparison, form, roles)
        self._add_observations(shadows.list_disputes(), key)
        if unchanged := roles.list_unchanged_builds():
            self._add_observations([FixReason("unchanged_culprit", tuple(unchanged))], key)
        self._work += budget.spent
        if self._inheritances[index].is_accepted:
            # Without the old builds, a campaign can lack the files or the reference that show the bug.
            self._add_observations(self._runner.list_returns(index))
            self._evidence.append(FixEvidence("accepted"))
        elif len(self._reasons) == reason_count and not self._has_problem:
            outcome = self._find_obstacle(index) or self._weigh_evidence(index, shadows)
            if isinstance(outcome, FixEvidence):
                self._evidence.append(outcome)
            elif not self._has_problem:
                self._reasons += outcome
                if outcome and (lacking := self._inheritances[index].lacking_builds):
                    self._reasons.append(FixReason("missing_change", lacking))

    def _find_obstacle(self, index: int) -> list[FixReason]:
        """Return why no run of the new builds can show a fix of one form."""
        form, roles, comparison = (
            self._runner.forms[index],
            self._runner.roles[index],
            self._runner.comparison,
        )
        if form.hit is None:
            return [FixReason("unreproduced")]
        if (reason := roles.find_missing_reference()) and (reason.code != "tie" or form.is_comparative):
            return [reason]
        if form.is_only_logged:
            return [FixReason("log_failure")]
        runtimes, old_runtimes = comparison.simulator.runtimes, comparison.old_simulator.runtimes
        if form.scenario.sanitized and any(
            select_sanitized_runtime(old_runtimes[name]) is not old_runtimes[name] for name in form.culprits
        ):
            plain = [
                name
                for name in roles.successors
                if select_sanitized_runtime(runtimes[name]) is runtimes[name]
            ]
            return [FixReason("missing_sanitizer", tuple(sorted(plain)))] if plain else []
        return []

    def _weigh_evidence(self, index: int, shadows: ShadowChecker) -> FixEvidence | list[FixReason]:
        """Return the evidence of one form, unless a successor has kept a trigger that no run takes."""
        runner, budget = self._runner, WorkBudget(0)
        triggers = TriggerChecker(runner.comparison, runner.forms[index], runner.roles[index])
        self._work += budget.spent
        evidence = self._find_evidence(index, shadows, has_known_triggers=triggers.is_complete)
        if not isinstance(evidence, FixEvidence):
            return evidence
        budget = WorkBudget(0)
        self._add_problems(runner.cover_triggers(index, triggers))
        untested = next(triggers.list_triggers(), None)
        self._work += budget.spent
        if untested is None:
            return evidence
        name, outcome = untested
        fields = (("location", outcome.condition.location.format_text()),) if self._has_locations else ()
        return [FixReason("untested_trigger", (name,), fields)]

    def _find_evidence(
        self, index: int, shadows: ShadowChecker, *, has_known_triggers: bool
    ) -> FixEvidence | list[FixReason]:
        """Return the first kind of evidence that one form has, or else what it lacks."""
        form, recorded = self._runner.forms[index], next(self._run_trials([Trial("recorded", index)]), None)
        if recorded is None:
            return []
        if not recorded.is_hit:
            return [FixReason("rejected")]
        if not self._runner.roles[index].upgrades and (evidence := shadows.find_evidence()):
            return evidence
        trials = (Trial("timing", index, number) for number in range(tuning.TIMING_TRIAL_COUNT))
        results = list(self._run_trials(trials))
        hits = [result for result in results if result.is_hit]
        missed = [result.missed_inputs for result in hits if result.missed_inputs]
        min_count = tuning.CONCLUSIVE_HIT_COUNT if form.has_broken_rule else tuning.MIN_TIMING_HIT_COUNT
        counts = ("hit_count", len(hits)), ("run_count", len(results))
        if len(hits) >= min_count and 2 * len(missed) <= len(hits):
            # The hits can be those of a frequent bug, while a shift in timing hides the recorded one.
            if has_known_triggers or form.has_mask or recorded.has_same_events:
                return FixEvidence("timing_independent", len(hits), len(results))
            return [FixReason("ambiguous_hits", fields=counts)]
        if not self._has_problem and form.has_mask and (evidence := self._count_masked_hits(index)):
            return evidence
        if 2 * len(missed) > len(hits):
            return list(missed[0])
        return [*(() if hits else recorded.missed_inputs), FixReason("weak_evidence", fields=counts)]

    def _count_masked_hits(self, index: int) -> FixEvidence | None:
        hit_count = work = 0
        results = self._run_trials(Trial("masked", index, number) for number in count())
        for run_count, result in enumerate(results, 1):
            hit_count += result.is_hit and not result.missed_inputs
            work += result.work
            if hit_count == tuning.CONCLUSIVE_HIT_COUNT:
                self._min_variant_count = max(self._min_variant_count, tuning.SEARCH_FACTOR * run_count)
                return FixEvidence("masked_hits", hit_count, run_count)
            # At a lower rate than this, the remaining work is unlikely to give enough hits.
            if work * tuning.CONCLUSIVE_HIT_COUNT >= tuning.MAX_MASKED_TRIAL_WORK * (hit_count + 2):
                break
        return None

    def _search_variants(self) -> None:
        """Before an item is fixed or closed for the first time, its search has a minimum length."""
        form_count = len(self._runner.forms)
        if self._has_problem or not form_count:
            return
        is_deciding = not all(item.is_accepted for item in self._inheritances)
        min_count = self._min_variant_count if is_deciding else 0
        min_work = max(self._request.event_budget, tuning.MIN_VARIANT_WORK * is_deciding)
        work, trials = 0, (Trial("search", number % form_count, number) for number in count())
        for result in self._run_trials(trials) if min_work else ():
            self._variant_count += 1
            work += result.work
            is_long_enough = self._variant_count >= min_count or work >= tuning.MAX_VARIANT_WORK
            if result.is_saturated or (work >= min_work and is_long_enough):
                break

    def _create_result(self) -> FixResult:
        reasons, old = tuple(dict.fromkeys(self._reasons)), self._runner.comparison.lineage.old
        if is_reproduced := self._is_reproduced():
            reasons = tuple(reason for reason in reasons if reason.code == "same_cause")[:1]
        return FixResult(
            "reproduces" if is_reproduced else "inconclusive" if reasons else "fixed",
            reasons,
            () if reasons else tuple(self._evidence),
            tuple(sorted({old[name].client for form in self._runner.forms for name in form.culprits})),
            tuple(dict.fromkeys(self._keys)),
            self._replay_count,
            self._variant_count,
            () if is_reproduced else tuple({item.change: None for item in self._inheritances if item.change}),
            tuple((item.key, key) for item in self._inheritances for key in item.equivalent_keys),
        )


def _hash_parts(*parts: object) -> str:
    return hashlib.sha256(msgspec.json.encode(parts)).hexdigest()[:16]


def add_unverified_successors(fix: FixResult, other_fix: FixResult, builds: Mapping[str, Build]) -> FixResult:
    """Add to `fix` that the successors `builds` have the inconclusive `other_fix` of their own."""
    codes = ", ".join(dict.fromkeys(reason.code for reason in other_fix.reasons))
    reason = FixReason("unverified_successor", tuple(sorted(builds)), (("codes", codes),))
    key = _hash_parts(reason.code, other_fix.keys, sorted(build.digest for build in builds.values()))
    return msgspec.structs.replace(fix, reasons=(*fix.reasons, reason), keys=(*fix.keys, key))


def verify_fix(
    runner: TrialRunner,
    builder: UnitResultBuilder,
    map_trials: TrialMap | None = None,
    *,
    has_locations: bool = False,
) -> FixResult:
    """Test whether the target of `runner` is fixed on its new builds. `builder` must know `runner.causes`.

    By default all trials run in this process, and `builder` then has every problem that they showed.
    `has_locations` adds source lines to reasons, which not every reader of a cluster may see.
    """
    map_trials = map_trials or (lambda trials: map(runner.run_trial, trials))
    return _Verification(runner, map_trials, has_locations).run_steps(builder)
