"""Turns what workers submit into records."""

import logging
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
from msgspec import structs

from forkhunt.cluster import records
from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.scheduling import report_writer
from forkhunt.cluster.coordinator.scheduling.hit_writer import FORM_CLASS, HitWriter
from forkhunt.cluster.coordinator.scheduling.recovery import detach_outdated_result
from forkhunt.cluster.coordinator.scheduling.report_writer import MAX_MESSAGE_LENGTH
from forkhunt.cluster.coordinator.scheduling.sampling import HitSampler
from forkhunt.cluster.coordinator.state import report_records, reruns, retirement
from forkhunt.cluster.coordinator.state.corpus import create_corpus_records
from forkhunt.cluster.coordinator.state.coverage import find_new_coverage
from forkhunt.cluster.coordinator.state.findings import count_confirmations, is_form_needed, is_other_bug
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.cluster.streams import Position, covers_lengths
from forkhunt.cluster.tasks import (
    Analyzed,
    AnalyzeTask,
    Audited,
    AuditTask,
    Confirmed,
    ConfirmTask,
    Explored,
    ExploreTask,
    Failed,
    Minimized,
    MinimizeTask,
    Rechecked,
    RecheckTask,
    RerunTask,
    ScenarioTask,
    Submission,
    get_kind,
)
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.serving import TokenBucket
from forkhunt.model.coverage import FUNCTION_HASH_VERSION
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.grouping import can_represent
from forkhunt.model.work import (
    Analysis,
    AuditSample,
    Confirmation,
    DuplicateHits,
    ExploreResult,
    Statistics,
    VerifyResult,
)

_logger = logging.getLogger(__name__)


class ResultRecorder:
    """Every method is harmless to repeat, here or on another coordinator."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState):
        self._log = log
        self._state = state
        self._audit_bucket = TokenBucket(tuning.AUDITS_PER_SECOND, tuning.AUDIT_BURST)
        self._sampler = HitSampler()

    async def record_submission(self, submission: Submission, unreported_cpu_seconds: float) -> None:
        """Return once everything in `submission` is saved."""
        # The records must depend on those of the task, which another coordinator may have written.
        await self._log.synchronize()
        task = submission.task
        if task.build_set not in self._state.builds:
            raise RequestError(404, f"build set {task.build_set!r} does not exist")
        candidate = None
        if isinstance(task, AnalyzeTask) and isinstance(submission.outcome, Analyzed):
            candidate = await self._read_candidate(task)
            if candidate and not self._log.is_applied(task.candidate):
                # The task predates a restore that orphaned its payload, which later backups would omit.
                task = msgspec.structs.replace(task, candidate=self._log.append_payload(candidate))
                submission = msgspec.structs.replace(submission, task=task)
        with retirement.open_builds(self._state, self._state.builds[task.build_set]):
            submission = detach_outdated_result(self._state, submission, is_candidate_lost=candidate is None)
            writer = _SubmissionWriter(self._log, self._state, submission, self._audit_bucket, self._sampler)
            writer.append_records(candidate, unreported_cpu_seconds)
        await self._log.save_records()
        if isinstance(task, ConfirmTask):
            await save_confirmed_occurrences(self._log, self._state)

    async def _read_candidate(self, task: AnalyzeTask) -> Reproduction | None:
        """Return the candidate of `task`, or None if a restore has lost it."""
        try:
            return await self._log.read_payload(task.candidate, Reproduction)
        except RequestError:
            if self._log.is_applied(task.candidate):
                raise
            return None


async def save_confirmed_occurrences(log: ReplicatedLog, state: CoordinatorState) -> None:
    """Save a finding for each occurrence that has passed all replays, and then regroup the findings."""
    busy = state.get_activity().busy.values()
    confirmed = [pending for builds in busy for pending in builds.find_confirmed_occurrences()]
    for pending in confirmed:
        occurrence = pending.occurrence
        builds = state.builds[occurrence.build_set]
        if is_other_bug(occurrence.cause, builds.causes.get(occurrence.finding, occurrence.cause)):
            cause = grouping.assign_signature(state, builds, occurrence.cause)
            finding = grouping.compute_finding_id(builds, cause.signature)
            occurrence = structs.replace(occurrence, finding=finding, cause=cause)
        shown = state.findings.get(occurrence.finding)
        generation = int(shown is not None and shown.occurrence.build_set != occurrence.build_set)
        workers = tuple(sorted(pending.confirmed_by.values()))
        log.append_record(records.OccurrenceSaved(occurrence, workers, generation))
        _logger.info("finding confirmed", extra={"finding": occurrence.finding})
    if confirmed:
        await log.save_records()
    # The coordinator that saved a finding can have failed before its merges.
    while state.hints.ungrouped_ids:
        build_set = state.hints.ungrouped_ids.pop()
        if decisions := list(grouping.list_new_decisions(state, state.builds[build_set])):
            for decision in decisions:
                log.append_record(records.DecisionMade(decision))
            await log.save_records()


class _SubmissionWriter:
    """Appends the completion last. A stream is saved in order, so it implies all that the task found."""

    def __init__(
        self,
        log: ReplicatedLog,
        state: CoordinatorState,
        submission: Submission,
        audit_bucket: TokenBucket,
        sampler: HitSampler,
    ):
        self._log = log
        self._state = state
        self._submission = submission
        self._audit_bucket = audit_bucket
        self._sampler = sampler
        self._builds = state.builds[submission.task.build_set]
        self._is_repeated = reruns.find_task(state, self._builds, submission.task.id) is None
        # Set if the task's divergences come from scenarios that this other build set already keeps.
        self._rerun_of: str | None = None
        if isinstance(task := submission.task, RerunTask):
            self._rerun_of = task.origin
        self._hits: dict[str, int] = {}
        self._has_new_occurrence = False
        self._untested_counts: Counter[str] = Counter()
        self._hit_writer = HitWriter(log, state, submission.task)
        self._is_final = not isinstance(submission.outcome, Explored) or submission.outcome.is_final
        if not self._is_repeated and not covers_lengths(state.applied, submission.required_lengths):
            # A restore can have lost what this run left out as known or sent ahead, so the task runs again.
            self._is_final = False

    def append_records(self, candidate: Reproduction | None, unreported_cpu_seconds: float) -> None:
        submission, builds = self._submission, self._builds
        statistics = Statistics()
        candidates: Iterable[Reproduction] = ()
        details: dict[str, Any] = {}
        if isinstance(submission.outcome, Failed):
            message = submission.outcome.message[:MAX_MESSAGE_LENGTH]
            failure, task_id = structs.replace(submission.outcome, message=message), submission.task.id
            self._log.append_record(
                records.TaskFailed(
                    builds.id,
                    task_id,
                    submission.worker,
                    submission.attempt,
                    failure,
                    check_version=records.CHECK_VERSION,
                )
            )
            return
        match submission.task, submission.outcome:
            case (ExploreTask() | ScenarioTask()) as task, Explored(result=result):
                campaign = self._state.get_campaign(task.campaign)
                self._add_exploration(campaign, result)
                self._add_coverage(campaign, result)
                statistics, candidates = result.statistics, result.candidates
            case RerunTask(), Explored(result=result):
                self._add_duplicates(result.duplicates)
                self._add_reports(result.reports)
                statistics, candidates = result.statistics, result.candidates
            case MinimizeTask() as task, Minimized(report=report):
                self._add_minimized_report(task, report)
            case AnalyzeTask() as task, Analyzed(analysis=analysis) if candidate is not None:
                self._add_analysis(task, candidate, analysis)
                candidates = analysis.candidates
            case ConfirmTask() as task, Confirmed(confirmations=confirmations):
                self._add_confirmations(task, confirmations)
            case RecheckTask() as task, Rechecked(result=recheck):
                check = self._add_recheck(task, recheck)
                statistics, candidates = recheck.result.statistics, recheck.result.candidates
                details.update(rechecked=task.reproductions, check=check)
            case AuditTask(), Audited(report=report):
                self._add_reports([report] if report else [])
            case _, Explored(is_final=False):
                pass
            case task, outcome:
                raise RequestError(400, f"a {get_kind(task)} task cannot end as {type(outcome).__name__}")
        observations = submission.outcome.observations
        self._add_duplicates(observations.duplicates)
        self._add_reports(observations.reports)
        for identity, count in observations.untested_counts:
            self._untested_counts[report_records.get_symptom(identity)] += count
        # A unit is a pure function, so a late copy of its result must not outdate the waiver of a count.
        if self._untested_counts and not (self._is_repeated and isinstance(submission.task, ExploreTask)):
            details["untested_counts"] = dict(self._untested_counts)
        if observations.rejections:
            details["rejection"] = observations.rejections[0][:MAX_MESSAGE_LENGTH]
        # Otherwise two build sets would go on rerunning each other's hits. New occurrences soon end.
        if self._has_new_occurrence or not self._is_derived_from_rerun():
            self._hit_writer.keep_unclassified_hits(observations.hit_scenarios)
        elif isinstance(submission.task, AnalyzeTask):
            # Only builds that are not blocked rerun these, and a hit there blocks them. So that ends too.
            self._hit_writer.keep_unclassified_hits(observations.hit_scenarios, is_derived=True)
        candidates = (*candidates, *observations.candidates)
        cpu_seconds = sum(builds.cpu_seconds.values()) + submission.cpu_seconds + unreported_cpu_seconds
        candidate_ids = tuple(
            self._add_candidate(item, cpu_seconds, submission.worker, self._rerun_of) for item in candidates
        )
        if isinstance(submission.outcome, Explored):
            for hit_class, sample, finder, rerun_of in self._sampler.take_samples(builds):
                self._add_candidate(sample, cpu_seconds, finder, rerun_of, hit_class)
            self._add_packed_hits(submission.outcome)
            details["stage_cpu_seconds"] = submission.outcome.stage_cpu_seconds
        unkept_hit_count = self._hit_writer.record_omissions()
        if self._is_final:
            self._log.append_record(
                records.TaskCompleted(
                    builds.id,
                    submission.task.id,
                    submission.worker,
                    submission.cpu_seconds,
                    statistics,
                    self._hits,
                    candidate_ids,
                    work_seconds=submission.work_seconds,
                    setup_seconds=submission.setup_seconds,
                    unkept_hit_count=unkept_hit_count,
                    check_version=records.CHECK_VERSION,
                    **details,
                )
            )

    def _add_recheck(self, task: RecheckTask, recheck: VerifyResult) -> records.FixCheck:
        duplicates = recheck.result.duplicates
        if (reproduction := recheck.reproduction) and (cause := recheck.cause or task.cause):
            position = self._log.append_payload(reproduction)
            self._count_hits(cause.signature, all(item.signature != cause.signature for item in duplicates))
            self._add_occurrence(cause, reproduction, position, reproduction, self._submission.worker)
            self._hit_writer.keep_hits(cause.signature, FORM_CLASS, [reproduction.scenario])
        for duplicate in duplicates:
            self._count_hits(duplicate.signature, duplicate.hit_count)
            self._keep_duplicate_hits(duplicate)
        self._add_reports(recheck.result.reports)
        for scenario in () if self._is_repeated else recheck.regressions:
            self._log.append_record(records.RegressionAdded(self._builds.id, scenario))
        assumed_keys = tuple(key for key in recheck.fix.keys if key in task.accepted_keys)
        return records.FixCheck(task.item, task.origin, recheck.fix, task.culprit, assumed_keys)

    def _is_derived_from_rerun(self) -> bool:
        task = self._submission.task
        return (task.rerun_of if isinstance(task, AnalyzeTask) else self._rerun_of) is not None

    def _add_duplicates(self, duplicates: Sequence[DuplicateHits]) -> None:
        for duplicate in duplicates:
            finding = self._count_hits(duplicate.signature, duplicate.hit_count)
            if duplicate.hit_class and not self._is_repeated:
                self._sampler.offer_sample(self._builds, duplicate, self._submission.worker, self._rerun_of)
            if self._can_keep_duplicate(finding):
                position = self._log.append_payload(duplicate.sample)
                self._log.append_record(records.DuplicateKept(finding, position, self._builds.id))
            if self._rerun_of is None:
                self._keep_duplicate_hits(duplicate)

    def _keep_duplicate_hits(self, duplicate: DuplicateHits) -> None:
        scenarios = duplicate.ambiguous_scenarios + duplicate.tied_scenarios
        self._hit_writer.keep_hits(duplicate.signature, duplicate.hit_class, scenarios)

    def _add_packed_hits(self, outcome: Explored) -> None:
        for signature, count in outcome.unsampled_counts.items():
            self._count_hits(signature, count)
        if self._rerun_of is None:
            self._hit_writer.count_unkept_hits(outcome.omitted_count)
            for batch in outcome.hit_batches:
                self._hit_writer.keep_batch(batch)

    def _add_exploration(self, campaign: CampaignState, result: ExploreResult) -> None:
        self._add_duplicates(result.duplicates)
        self._add_reports(result.reports)
        for record in create_corpus_records(self._state, campaign, result.corpus):
            self._log.append_record(record)
        if not self._is_repeated:
            self._add_audits(result.audit_samples)

    def _add_coverage(self, campaign: CampaignState, result: ExploreResult) -> None:
        for name, build in campaign.spec.build_set.builds.items():
            if name in result.function_hashes and not self._state.get_function_hashes(build.digest):
                hashes = result.function_hashes[name]
                self._log.append_record(records.FunctionsHashed(build.digest, FUNCTION_HASH_VERSION, hashes))
        if coverage := find_new_coverage(campaign.coverage, result.coverage):
            scenario_count = campaign.statistics.scenario_count + result.statistics.scenario_count
            self._log.append_record(records.CoverageExtended(campaign.id, scenario_count, coverage))

    def _add_analysis(self, task: AnalyzeTask, candidate: Reproduction, analysis: Analysis) -> None:
        self._add_reports([analysis.report] if analysis.report else [])
        if analysis.cause is None:
            message = analysis.report.message if analysis.report else "the analysis gave no cause"
            self._log.append_record(
                records.CandidateUnreproduced(self._builds.id, task.id, message[:MAX_MESSAGE_LENGTH])
            )
            return
        if analysis.minimized:
            cause = grouping.assign_signature(self._state, self._builds, analysis.cause)
            finding = grouping.compute_finding_id(self._builds, cause.signature)
            # A sample was already counted as a duplicate, though not of a new finding.
            self._count_hits(cause.signature, not task.is_sample or finding not in self._builds.hits)
            if is_form_needed(self._builds, finding, cause):
                original = analysis.original or candidate
                if original.event_count > tuning.MAX_FURTHER_ORIGINAL_EVENT_COUNT and any(
                    key == finding or can_represent(other, cause)
                    for key, other in self._builds.causes.items()
                ):
                    original = analysis.minimized
                position = task.candidate if original == candidate else self._log.append_payload(original)
                self._add_occurrence(cause, original, position, analysis.minimized, task.finder)
            elif (
                not task.is_sample
                or self._builds.consecutive_duplicate_counts.get(task.split, 0) < tuning.MAX_CAUSES_PER_CLASS
            ):
                self._log.append_record(records.CauseAdded(self._builds.id, cause))
            if task.rerun_of is None and analysis.minimized.scenario != candidate.scenario:
                self._hit_writer.keep_hits(cause.signature, FORM_CLASS, [analysis.minimized.scenario])
        else:
            self._count_hits(analysis.cause.signature, 1)
        for finding in self._hits:
            if task.rerun_of is None and self._can_keep_duplicate(finding):
                self._log.append_record(records.DuplicateKept(finding, task.candidate, self._builds.id))

    def _add_occurrence(
        self, cause: Cause, original: Reproduction, position: Position, minimized: Reproduction, finder: str
    ) -> None:
        finding = grouping.compute_finding_id(self._builds, cause.signature)
        occurrence_id = compute_id("occurrence", self._submission.task.id, cause, original, minimized)
        if not is_form_needed(self._builds, finding, cause) or occurrence_id in self._state.added_ids:
            return
        occurrence = records.Occurrence(
            id=occurrence_id,
            finding=finding,
            build_set=self._builds.id,
            cause=cause,
            original=position,
            minimized=position if minimized == original else self._log.append_payload(minimized),
            height=original.height,
            atom_count=original.atom_count,
            minimized_atom_count=minimized.atom_count,
            finder=finder,
            confirmation_count=count_confirmations([original, minimized], self._builds.build_set),
        )
        self._log.append_record(records.OccurrenceAdded(occurrence))
        self._has_new_occurrence = True

    def _add_confirmations(self, task: ConfirmTask, confirmations: tuple[Confirmation, ...]) -> None:
        self._add_reports(item.report for item in confirmations if item.report)
        if task.occurrence not in self._state.added_ids and task.finding not in self._builds.saved:
            # A restore has lost the occurrence and its scenario, so only this hit still forbids `clean`.
            self._hits[task.finding] = 1
        expected = Confirmation(task.replay_count, task.replay_count)
        if (
            confirmations != (expected,) * len(task.forms)
            and task.occurrence in self._builds.pending_occurrences
        ):
            self._log.append_record(records.OccurrenceRejected(self._builds.id, task.occurrence))

    def _add_candidate(
        self,
        candidate: Reproduction,
        cpu_seconds_before: float,
        finder: str,
        rerun_of: str | None,
        hit_class: str = "",
    ) -> str:
        """Add the analysis of `candidate`. With a `hit_class`, it is a sample of that class of duplicates."""
        task_id = compute_id("candidate", self._builds.id, candidate)
        if task_id not in self._state.added_ids:
            position = self._log.append_payload(candidate)
            task_id = compute_id("sample", position) if hit_class else task_id
            task = AnalyzeTask(
                id=task_id,
                build_set=self._builds.id,
                candidate=position,
                split=hit_class or compute_id("split", sorted(sorted(names) for names in candidate.clients)),
                finder=finder,
                cpu_seconds_before=cpu_seconds_before,
                rerun_of=rerun_of,
                is_sample=bool(hit_class),
                is_from_search=not hit_class and isinstance(self._submission.task, ExploreTask),
            )
            # The bound of its class decides whether a sample is kept, as for any duplicate.
            self._log.append_record(records.TaskAdded(task, is_kept=not hit_class))
        return task_id

    def _count_hits(self, signature: str, count: int) -> str:
        finding = grouping.compute_finding_id(self._builds, signature)
        self._hits[finding] = self._hits.get(finding, 0) + count
        return finding

    def _can_keep_duplicate(self, finding: str) -> bool:
        """Return whether rechecks search around another hit. The other kept hits are only rerun."""
        kept_count = sum(map(len, self._state.reproductions.get(finding, {}).values()))
        return not self._is_repeated and self._rerun_of is None and kept_count < tuning.MAX_KEPT_REPRODUCTIONS

    def _add_reports(self, reports: Iterable[Report]) -> None:
        for report in dict.fromkeys(reports):
            # Only a completion has the counts.
            is_stored = report_writer.append_report(
                self._log, self._state, self._submission.task, report, can_omit=self._is_final
            )
            scenarios = report.other_scenarios if is_stored else (report.scenario, *report.other_scenarios)
            if not is_stored:
                self._untested_counts[report_records.get_symptom(report)] += len(scenarios)
            # They are kept whatever a minimization or a waiver does. Those of a rerun already are.
            if not isinstance(self._submission.task, RerunTask):
                self._hit_writer.keep_occurrences(report, scenarios)

    def _add_minimized_report(self, task: MinimizeTask, report: Report) -> None:
        if (added := self._builds.reports.get(task.report_id)) and not self._is_repeated:
            report_writer.append_minimized_report(self._log, self._builds, added, report)

    def _add_audits(self, samples: Iterable[AuditSample]) -> None:
        unit = self._submission.task
        campaign = unit.campaign if isinstance(unit, ExploreTask) else None
        for sample in samples:
            if self._audit_bucket.take_token():
                position = self._log.append_payload(sample)
                task = AuditTask(
                    id=compute_id("audit", position),
                    build_set=self._builds.id,
                    avoided_workers=(self._submission.worker,),
                    sample=position,
                    campaign=campaign,
                )
                self._log.append_record(records.TaskAdded(task))
