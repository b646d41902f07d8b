"""The one test of a fix, for findings and reports, in the gate and in `replay --builds` (docs/fixing.md).

No finite test tells every moved bug from a fixed one. So only strong evidence gives `fixed`, and an admin
decides everything else once (journal/decisions/test-of-a-fix.md).
"""

import hashlib
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from itertools import count

import msgspec

from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.fixes import DETAIL_FIELDS, FixEvidence, FixReason, FixResult
from forkhunt.triage import tuning
from forkhunt.triage.unit_result import UnitResultBuilder
from forkhunt.triage.verification.changes import ChangeChecker
from forkhunt.triage.verification.evidence import EvidenceSearch
from forkhunt.triage.verification.series import TrialMap, TrialSeries
from forkhunt.triage.verification.shadow_checks import ShadowChecker
from forkhunt.triage.verification.trials import Trial, TrialRunner


class _Verification:
    """The state of one test. Each step adds to `_reasons`, `_evidence` or the problems of `_series`."""

    def __init__(self, runner: TrialRunner, series: TrialSeries) -> None:
        self._runner, self._series, self._request = runner, series, runner.request
        self._reasons: list[FixReason] = []
        self._evidence: list[FixEvidence] = []
        self._form_keys = [self._compute_form_key(index) for index in range(len(runner.forms))]
        self._inheritances = [
            ChangeChecker(runner.comparison, form, roles, self._request.target).find_inheritance(
                key, self._request
            )
            for key, form, roles in zip(self._form_keys, runner.forms, runner.roles, strict=True)
        ]
        self._keys = [item.key for item in self._inheritances]
        self._replay_count = self._variant_count = 0

    def run_steps(self, builder: UnitResultBuilder) -> FixResult:
        """Return the result. `builder` gets every run of the new builds in this process."""
        problems, forms = self._series.problems, self._runner.forms
        with self._runner.use_builder(builder) as problem_filter:
            self._replay_scenarios(builder)
            for index in range(len(forms)):
                if not self._is_reproduced():
                    self._check_form(index)
            self._search_variants()
            if forms and not problems:
                # Only now does the sink report the differences that no divergence has shown.
                builder.sink.finish()
                problems += problem_filter.list_problems(forms[0].scenario)
        return self._create_result()

    def _compute_form_key(self, index: int) -> str:
        form, old = self._runner.forms[index], self._runner.comparison.lineage.old
        return _hash_parts(form.run.scenario, sorted(old[name].file_digest for name in form.culprits))

    def _is_reproduced(self) -> bool:
        return any(reason.code == "same_cause" for reason in self._series.problems)

    def _add_observations(self, reasons: Iterable[FixReason], *key_parts: object) -> None:
        """Unlike missing evidence, these need a closure even if an earlier release was accepted."""
        for reason in reasons:
            self._reasons.append(reason)
            self._keys.append(_hash_parts(reason.code, *(key_parts or self._form_keys)))

    def _replay_scenarios(self, builder: UnitResultBuilder) -> None:
        """Run each stored scenario with each new build in each role, until it has a problem.

        A renamed build can diverge in another role first, so the others still look for the recorded values.
        """
        runner, trials, errors = self._runner, [], {}
        for index in range(len(runner.runs)):
            try:
                trials += [Trial("replay", index, number) for number in range(runner.count_replays(index))]
            except InputError as error:
                errors[index] = str(error)
        has_values = runner.request.target.report is None
        failed: set[int] = set()
        replayed: set[int] = set()
        # If the budget ends, each scenario has had its most likely bindings.
        pending = deque(sorted(trials, key=lambda trial: trial.number))
        started: deque[Trial] = deque()

        def is_needed(trial: Trial) -> bool:
            return trial.form_index not in errors and (has_values or trial.form_index not in failed)

        def generate_trials() -> Iterator[Trial]:
            while pending:
                if is_needed(trial := pending.popleft()):
                    started.append(trial)
                    yield trial._replace(kind="values") if trial.form_index in failed else trial

        for result in self._series.map_trials(generate_trials()):
            # Another process can have run a whole trial before an earlier one had its problem.
            index = started.popleft().form_index
            if index in errors or (index in failed and not result.is_hit):
                continue
            replayed.add(index)
            if result.error is not None:
                errors[index] = result.error
            elif result.problems:
                failed.add(index)
                self._series.problems += result.problems
            if self._is_reproduced():
                break
        self._replay_count = len(replayed - errors.keys())
        for message in errors.values():
            builder.add_rejection(message)
        if errors:
            self._add_observations([FixReason("rejected", fields=(("error", errors[min(errors)]),))])
        if not failed and any(map(is_needed, (*started, *pending))):
            self._add_observations([FixReason("work_limit")])

    def _check_form(self, index: int) -> None:
        """Look for what contradicts a fix of one form, and then for evidence of one."""
        runner, key, reason_count = self._runner, self._form_keys[index], len(self._reasons)
        if unchanged := runner.roles[index].list_unchanged_builds():
            self._add_observations([FixReason("unchanged_culprit", tuple(unchanged))], key)
        if not self._series.has_work_left():
            self._add_observations([FixReason("work_limit")])
            return
        shadows = ShadowChecker(runner.comparison, runner.forms[index], runner.roles[index])
        self._add_observations(shadows.list_disputes(), key)
        if self._inheritances[index].is_accepted:
            # Without the old builds, a campaign can lack the files or the reference that show the bug.
            self._add_observations(runner.list_returns(index))
            self._evidence.append(FixEvidence("accepted"))
        elif len(self._reasons) == reason_count and not self._series.problems:
            outcome = EvidenceSearch(runner, self._series, index, shadows).find_evidence()
            if isinstance(outcome, FixEvidence):
                self._evidence.append(outcome)
            elif not self._series.problems:
                self._reasons += outcome
                if lacking := self._inheritances[index].lacking_builds:
                    self._reasons.append(FixReason("missing_change", lacking))

    def _search_variants(self) -> None:
        """Before an item is fixed or closed for the first time, its search has a minimum length."""
        if not (form_count := len(self._runner.forms)):
            return
        is_deciding = not all(item.is_accepted for item in self._inheritances)
        # A bug that has only moved is about as frequent as before.
        run_counts = (tuning.SEARCH_FACTOR * item.run_count for item in self._evidence)
        min_count = max((tuning.MIN_VARIANT_COUNT, *run_counts)) if is_deciding else 0
        min_work = max(self._request.event_budget, tuning.MIN_VARIANT_WORK * is_deciding)
        work, trials = 0, (Trial("search", number % form_count, number) for number in count())
        for result in self._series.run_trials(trials) if min_work else ():
            self._variant_count += 1
            work += result.work
            is_long_enough = self._variant_count >= min_count or work >= tuning.MAX_VARIANT_WORK
            if result.is_saturated or (work >= min_work and is_long_enough):
                break
        if is_deciding and not (self._variant_count or self._reasons or self._series.problems):
            self._reasons.append(FixReason("work_limit"))

    def _create_result(self) -> FixResult:
        other_reasons, self._reasons = self._reasons, []
        self._add_observations(self._series.problems)
        reasons, old = (
            tuple(dict.fromkeys(self._reasons + other_reasons)),
            self._runner.comparison.lineage.old,
        )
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
    work_limit: int = tuning.MAX_VERIFICATION_WORK,
    has_details: bool = False,
) -> FixResult:
    """Test whether the target of `runner` is fixed on its new builds. `builder` must know `runner.causes`.

    By default all trials run in this process, and `builder` then has every problem that they showed.
    `has_details` keeps source lines and errors in reasons, which not every reader of a cluster may see.
    """
    map_trials = map_trials or (lambda trials: map(runner.run_trial, trials))
    fix = _Verification(runner, TrialSeries(map_trials, work_limit)).run_steps(builder)
    return (
        fix if has_details else msgspec.structs.replace(fix, reasons=tuple(map(_hide_details, fix.reasons)))
    )


def _hide_details(reason: FixReason) -> FixReason:
    fields = tuple(field for field in reason.fields if field[0] not in DETAIL_FIELDS)
    return msgspec.structs.replace(reason, fields=fields)
