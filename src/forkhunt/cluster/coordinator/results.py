"""Turns what workers submit into records."""

import logging
from collections.abc import Iterable
from typing import Final

from msgspec import structs

from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator import records
from forkhunt.cluster.coordinator.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import State
from forkhunt.cluster.errors import RequestError
from forkhunt.cluster.serving import TokenBucket
from forkhunt.cluster.storage.messages import Position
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
    Rechecked,
    RecheckTask,
    ScenarioTask,
    Submission,
    get_kind,
)
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.work import Analysis, AuditSample, Confirmation, CorpusEntry, ExploreResult, Statistics

MAX_KEPT_REPRODUCTIONS: Final = 8
MAX_CORPUS_SIZE: Final = 256 << 20
MAX_MESSAGE_LENGTH: Final = 2000
# Audits are stored, so their rate must not grow with the fleet.
AUDITS_PER_SECOND: Final = 1.0
AUDIT_BURST: Final = 100

_logger = logging.getLogger(__name__)


class ResultRecorder:
    """Every method is harmless to repeat, here or on another coordinator."""

    def __init__(self, log: ReplicatedLog, state: State):
        self._log = log
        self._state = state
        self._audit_bucket = TokenBucket(AUDITS_PER_SECOND, AUDIT_BURST)

    async def record_submission(self, submission: Submission, unreported_cpu_seconds: float) -> None:
        """Return once everything in `submission` is saved."""
        # The records must depend on those of the task, which another coordinator may have written.
        await self._log.synchronize()
        task = submission.task
        if task.build_set not in self._state.builds:
            raise RequestError(404, f"build set {task.build_set!r} does not exist")
        candidate = None
        if isinstance(task, AnalyzeTask) and isinstance(submission.outcome, Analyzed):
            candidate = await self._log.read_payload(task.candidate, Reproduction)
        writer = _SubmissionWriter(self._log, self._state, submission, self._audit_bucket)
        writer.append_records(candidate, unreported_cpu_seconds)
        await self._log.save_records()
        if isinstance(task, ConfirmTask) and save_confirmed_occurrences(self._log, self._state):
            await self._log.save_records()


def save_confirmed_occurrences(log: ReplicatedLog, state: State) -> bool:
    """Append a finding for each occurrence that has passed all replays. Return whether there was one."""
    confirmed = [
        pending for builds in state.builds.values() for pending in builds.find_confirmed_occurrences()
    ]
    for pending in confirmed:
        generation = int(pending.occurrence.finding in state.findings)
        workers = tuple(sorted(pending.confirmed_by.values()))
        log.append_record(records.OccurrenceSaved(pending.occurrence, workers, generation))
        _logger.info("finding confirmed", extra={"finding": pending.occurrence.finding})
    return bool(confirmed)


class _SubmissionWriter:
    """Appends the completion last. A stream is saved in order, so it implies all that the task found."""

    def __init__(self, log: ReplicatedLog, state: State, submission: Submission, audit_bucket: TokenBucket):
        self._log = log
        self._state = state
        self._submission = submission
        self._audit_bucket = audit_bucket
        self._builds = state.builds[submission.task.build_set]
        self._is_repeated = self._builds.find_task(submission.task.id) is None
        self._hits: dict[str, int] = {}

    def append_records(self, candidate: Reproduction | None, unreported_cpu_seconds: float) -> None:
        submission, builds = self._submission, self._builds
        statistics = Statistics()
        candidates: Iterable[Reproduction] = ()
        match submission.task, submission.outcome:
            case task, Failed() as failure:
                failure = structs.replace(failure, message=failure.message[:MAX_MESSAGE_LENGTH])
                self._log.append_record(
                    records.TaskFailed(builds.id, task.id, submission.worker, submission.attempt, failure)
                )
                return
            case (ExploreTask() | ScenarioTask()) as task, Explored(result=result):
                self._add_exploration(self._state.get_campaign(task.campaign).get_corpus_feed(), result)
                statistics, candidates = result.statistics, result.candidates
            case AnalyzeTask() as task, Analyzed(analysis=analysis) if candidate is not None:
                self._add_analysis(task, candidate, analysis)
                candidates = analysis.candidates
            case ConfirmTask() as task, Confirmed(confirmations=confirmations):
                self._add_confirmations(task, confirmations)
            case RecheckTask() as task, Rechecked(result=recheck):
                if reproduction := recheck.reproduction:
                    position = self._log.append_payload(reproduction)
                    self._add_occurrence(task.cause, reproduction, position, reproduction, submission.worker)
                self._add_reports(recheck.reports)
                candidates = recheck.candidates
            case AuditTask(), Audited(report=report):
                self._add_reports([report] if report else [])
            case task, outcome:
                raise RequestError(400, f"a {get_kind(task)} task cannot end as {type(outcome).__name__}")
        cpu_seconds = sum(builds.cpu_seconds.values()) + submission.cpu_seconds + unreported_cpu_seconds
        candidate_ids = tuple(self._add_candidate(item, cpu_seconds) for item in candidates)
        if not isinstance(submission.outcome, Explored) or submission.outcome.is_final:
            self._log.append_record(
                records.TaskCompleted(
                    builds.id,
                    submission.task.id,
                    submission.worker,
                    submission.cpu_seconds,
                    statistics,
                    self._hits,
                    candidate_ids,
                    submission.task.reproductions if isinstance(submission.task, RecheckTask) else (),
                )
            )

    def _add_exploration(self, corpus_feed: str, result: ExploreResult) -> None:
        for duplicate in result.duplicates:
            finding = self._count_hits(duplicate.signature, duplicate.hit_count)
            if self._can_keep_duplicate(finding):
                position = self._log.append_payload(duplicate.sample)
                self._log.append_record(records.DuplicateKept(finding, position))
        self._add_reports(result.reports)
        self._extend_corpus(corpus_feed, result.corpus)
        if not self._is_repeated:
            self._add_audits(result.audit_samples)

    def _add_analysis(self, task: AnalyzeTask, candidate: Reproduction, analysis: Analysis) -> None:
        self._add_reports([analysis.report] if analysis.report else [])
        if analysis.cause is None:
            message = analysis.report.message if analysis.report else "the analysis gave no cause"
            self._log.append_record(
                records.CandidateUnreproduced(self._builds.id, task.id, message[:MAX_MESSAGE_LENGTH])
            )
            return
        if analysis.minimized:
            if (
                analysis.has_new_trigger
                and self._count_hits(analysis.cause.signature, 0) in self._builds.saved
            ):
                self._log.append_record(records.TriggerLearned(self._builds.id, analysis.cause))
            self._add_occurrence(analysis.cause, candidate, task.candidate, analysis.minimized, task.finder)
        else:
            self._count_hits(analysis.cause.signature, 1)
        for finding in self._hits:
            if self._can_keep_duplicate(finding):
                self._log.append_record(records.DuplicateKept(finding, task.candidate))

    def _add_occurrence(
        self, cause: Cause, original: Reproduction, position: Position, minimized: Reproduction, finder: str
    ) -> None:
        finding = self._count_hits(cause.signature, 1)
        occurrence_id = compute_id("occurrence", self._submission.task.id, cause, original, minimized)
        if finding in self._builds.saved or occurrence_id in self._state.added_ids:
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
        )
        self._log.append_record(records.OccurrenceAdded(occurrence))

    def _add_confirmations(self, task: ConfirmTask, confirmations: tuple[Confirmation, ...]) -> None:
        self._add_reports(item.report for item in confirmations if item.report)
        expected = Confirmation(task.replay_count, task.replay_count)
        if confirmations != (expected,) * len(task.forms) and task.finding not in self._builds.saved:
            self._log.append_record(records.OccurrenceRejected(self._builds.id, task.occurrence))

    def _add_candidate(self, candidate: Reproduction, cpu_seconds_before: float) -> str:
        task_id = compute_id("candidate", self._builds.id, candidate)
        if task_id not in self._state.added_ids:
            task = AnalyzeTask(
                id=task_id,
                build_set=self._builds.id,
                candidate=self._log.append_payload(candidate),
                split=compute_id("split", sorted(sorted(names) for names in candidate.clients)),
                finder=self._submission.worker,
                cpu_seconds_before=cpu_seconds_before,
            )
            self._log.append_record(records.TaskAdded(task))
        return task_id

    def _count_hits(self, signature: str, count: int) -> str:
        finding = compute_id("finding", self._builds.build_set.protocol, signature)
        self._hits[finding] = self._hits.get(finding, 0) + count
        return finding

    def _can_keep_duplicate(self, finding: str) -> bool:
        kept_count = len(self._state.reproductions.get(finding, ()))
        return not self._is_repeated and kept_count < MAX_KEPT_REPRODUCTIONS

    def _add_reports(self, reports: Iterable[Report]) -> None:
        by_id = {compute_id("report", self._builds.id, item.kind, item.key): item for item in reports}
        for report_id, report in by_id.items():
            if report_id not in self._builds.reports:
                self._log.append_record(
                    records.ReportAdded(
                        report_id,
                        self._builds.id,
                        report.kind,
                        report.key,
                        report.client,
                        report.message[:MAX_MESSAGE_LENGTH],
                        self._log.append_payload(report),
                    )
                )

    def _extend_corpus(self, name: str, entries: Iterable[CorpusEntry]) -> None:
        feed = self._state.feeds.get(name)
        if feed and feed.size >= MAX_CORPUS_SIZE:
            return
        covered, added = feed.features if feed else set(), set[int]()
        for entry in entries:
            if features := set(entry.features) - added - covered:
                added |= features
                self._log.append_record(records.CorpusExtended(name, entry))

    def _add_audits(self, samples: Iterable[AuditSample]) -> None:
        for sample in samples:
            task_id = compute_id("audit", self._builds.id, sample)
            if task_id not in self._state.added_ids and self._audit_bucket.take_token():
                task = AuditTask(
                    id=task_id,
                    build_set=self._builds.id,
                    avoided_workers=(self._submission.worker,),
                    sample=self._log.append_payload(sample),
                )
                self._log.append_record(records.TaskAdded(task))
