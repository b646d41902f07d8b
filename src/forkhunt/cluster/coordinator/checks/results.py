"""Turns the result of a check's task into one record, and selects the evidence that is a campaign's."""

from collections.abc import Iterable
from typing import Final

from msgspec import structs

from forkhunt.cluster.api import Reason, compute_id
from forkhunt.cluster.check_api import CheckItem, ItemStatus
from forkhunt.cluster.check_records import CheckAdvanced, CheckTaskFailed, StoredItem
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.checks.verdict import list_confirmation_ids
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state.checks import CheckState
from forkhunt.cluster.coordinator.state.findings import count_confirmations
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
    KnownCause,
    Minimized,
    MinimizeTask,
    Outcome,
    Rechecked,
    RecheckTask,
    RerunTask,
    Submission,
    Task,
    get_kind,
)
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.grouping import can_share_id, compare_causes
from forkhunt.model.work import Analysis, Confirmation, DuplicateHits, ExploreResult, Observations, Statistics

_MAX_MESSAGE_LENGTH: Final = 2000


def collect_evidence(outcome: Outcome) -> Observations:
    """Return the candidates, duplicates and reports that the runs of a task have shown."""
    evidence = outcome.observations
    match outcome:
        case Explored(result=result):
            evidence += Observations(result.candidates, result.duplicates, result.reports)
        case Rechecked(result=recheck):
            candidates = (*filter(None, [recheck.reproduction]), *recheck.result.candidates)
            evidence += Observations(candidates, reports=recheck.result.reports)
        case Analyzed(analysis=analysis):
            evidence += Observations(analysis.candidates, reports=tuple(filter(None, [analysis.report])))
        case Confirmed(confirmations=confirmations):
            evidence += Observations(reports=tuple(item.report for item in confirmations if item.report))
        case Audited(report=Report() as report):
            evidence += Observations(reports=(report,))
    return evidence


def collect_shared_evidence(outcome: Outcome, causes: Iterable[Cause], *, is_base: bool) -> Observations:
    """Return the shared problems as the base shows them, or else as the builds of the check do.

    Hits like those of `causes` are left out. Each check would add an analysis, and a rerun for each release.
    """
    known_classes, observations = {key for cause in causes for key in cause.hit_classes}, outcome.observations
    hits = (item for item in observations.shared_hits if not known_classes.issuperset(item.hit_classes))
    return Observations(
        tuple(item.base_candidate if is_base else item.candidate for item in hits),
        reports=tuple(item.base_report if is_base else item.report for item in observations.shared_reports),
    )


def append_result(log: ReplicatedLog, check: CheckState, submission: Submission) -> None:
    """Append the records of `submission`, whose task is unfinished. They are harmless to repeat."""
    task, outcome = submission.task, submission.outcome
    if isinstance(outcome, Failed):
        failure = Failed(
            outcome.message[:_MAX_MESSAGE_LENGTH], outcome.is_build_error, is_host_error=outcome.is_host_error
        )
        log.append_record(CheckTaskFailed(check.id, task.id, submission.worker, submission.attempt, failure))
    else:
        log.append_record(_ResultWriter(log, check, submission).create_record())


class _ResultWriter:
    def __init__(self, log: ReplicatedLog, check: CheckState, submission: Submission):
        self._log = log
        self._check = check
        self._submission = submission
        self._tasks: dict[str, Task] = {}
        self._items: list[StoredItem] = []
        self._statuses: dict[str, ItemStatus] = {}
        self._known: list[KnownCause] = []
        self._problems: list[Reason] = []
        self._regressions = submission.outcome.observations.regression_scenarios
        self._undecided = submission.outcome.observations.undecided_scenarios

    def create_record(self) -> CheckAdvanced:
        submission, statistics = self._submission, Statistics()
        match submission.task, submission.outcome:
            case _, Explored(is_final=False):
                pass
            case ExploreTask() | RerunTask(), Explored(result=result):
                statistics = result.statistics
                self._add_audit(result)
            case AnalyzeTask() as task, Analyzed(analysis=analysis):
                self._add_analysis(task, analysis)
            case MinimizeTask(), Minimized(report=report):
                self._add_report_item(report)
            case RecheckTask() as task, Rechecked(result=recheck):
                self._add_trial(self._check.items[task.item], recheck.fix.status == "reproduces")
            case ConfirmTask() as task, Confirmed(confirmations=confirmations):
                if confirmations != (Confirmation(task.replay_count, task.replay_count),):
                    message = "a divergence did not pass its replays"
                    self._problems.append(Reason("unconfirmed", message, item=task.finding))
            case AuditTask(), Audited():
                pass
            case task, outcome:
                raise RequestError(400, f"a {get_kind(task)} task cannot end as {type(outcome).__name__}")
        # A trial runs the base's builds.
        if not isinstance(submission.task, RecheckTask):
            self._add_evidence(collect_evidence(submission.outcome))
            self._add_shared_items(submission.outcome.observations)
        is_final = not isinstance(submission.outcome, Explored) or submission.outcome.is_final
        return CheckAdvanced(
            self._check.id,
            tuple(self._tasks.values()),
            tuple(self._items),
            self._statuses,
            tuple(self._known),
            tuple(self._problems),
            submission.task.id if is_final else None,
            submission.cpu_seconds,
            submission.setup_seconds,
            statistics,
        )

    def _create_task_id(self, group: str, content: object, limit: int | None = None) -> str | None:
        """Return None if the task for `content` exists, or if `group` has had `limit` tasks."""
        check, prefix = self._check, f"{self._check.id}-{group}"
        task_id = compute_id(prefix, content)
        if check.has_task(task_id) or task_id in self._tasks:
            return None
        all_ids = (key for ids in (check.completed_ids, check.tasks, self._tasks) for key in ids)
        return None if limit and sum(key.startswith(prefix) for key in all_ids) >= limit else task_id

    def _add_evidence(self, evidence: Observations) -> None:
        for candidate in evidence.candidates:
            is_absent = candidate.scenario in (*self._regressions, *self._undecided)
            if not is_absent or self._needs_own_item(candidate.scenario):
                self._add_candidate(self._create_task_id("analyze", candidate), candidate, is_sample=False)
        self._add_samples(evidence.duplicates)
        for report in evidence.reports:
            if report.is_blocking or report.kind in self._check.start.base.gate.blocking_reports:
                self._add_report(report)

    def _needs_own_item(self, scenario: bytes) -> bool:
        """Test whether `scenario` can change the verdict, whichever items have its symptom or signature."""
        if "new" in (*self._check.statuses.values(), *self._statuses.values()):
            return False
        items = *self._check.items.values(), *self._items
        is_first_undecided = scenario in self._undecided and not any(item.is_undecided for item in items)
        return scenario in self._regressions or is_first_undecided

    def _add_shared_items(self, observations: Observations) -> None:
        for hit in observations.shared_hits:
            item_id = compute_id("finding", self._check.id, hit.hit_classes)
            size = min(map(len, hit.candidate.clients))
            clients = tuple(
                sorted({name for side in hit.candidate.clients if len(side) == size for name in side})
            )
            item = CheckItem(item_id, "divergence", clients, "The base finalizes the same different values.")
            self._add_shared_item(item, hit.candidate, "")
        for report in (item.report for item in observations.shared_reports):
            symptom = _compute_symptom(report)
            item_id = compute_id("report", self._check.id, symptom)
            item = CheckItem(item_id, report.kind, report.named_clients, _get_summary(report))
            self._add_shared_item(item, report, symptom)

    def _add_shared_item(self, item: CheckItem, form: Reproduction | Report, symptom: str) -> None:
        if item.id not in self._check.items and item.id not in self._statuses:
            scenario_id = compute_id("scenario", form.scenario)
            self._items.append(StoredItem(item, self._log.append_payload(form), scenario_id, None, symptom))
            self._statuses[item.id] = "base"

    def _add_candidate(self, task_id: str | None, candidate: Reproduction, *, is_sample: bool) -> None:
        if task_id:
            self._tasks[task_id] = AnalyzeTask(
                id=task_id,
                build_set=self._check.id,
                candidate=self._log.append_payload(candidate),
                split="",
                finder=self._submission.worker,
                cpu_seconds_before=0.0,
                is_sample=is_sample,
            )

    def _add_samples(self, duplicates: Iterable[DuplicateHits]) -> None:
        """Analyze one hit of each class that no experiment ties to its cause: it can be of a new bug."""
        for item in sorted(duplicates, key=lambda item: not item.is_unexplained):
            if item.hit_class not in ("", item.signature):
                group = "unexplained" if item.is_unexplained else "ambiguous"
                task_id = self._create_task_id(group, item.hit_class, tuning.MAX_CHECK_SAMPLES)
                self._add_candidate(task_id, item.sample, is_sample=True)

    def _add_report(self, report: Report) -> None:
        symptom = _compute_symptom(report)
        limit = None if self._needs_own_item(report.scenario) else tuning.MAX_CHECK_REPORTS_PER_SYMPTOM
        if task_id := self._create_task_id(symptom, report.scenario, limit):
            if report.is_blocking:
                position = self._log.append_payload(report)
                self._tasks[task_id] = MinimizeTask(
                    id=task_id, build_set=self._check.id, report_id="", report=position
                )
            else:
                self._add_report_item(report)  # As in a campaign, it gets no minimized form.

    def _add_audit(self, result: ExploreResult) -> None:
        for sample in result.audit_samples[:1]:
            if task_id := self._create_task_id("audit", sample.trace_digest, tuning.MAX_CHECK_AUDITS):
                position = self._log.append_payload(sample)
                self._tasks[task_id] = AuditTask(id=task_id, build_set=self._check.id, sample=position)

    def _add_analysis(self, task: AnalyzeTask, analysis: Analysis) -> None:
        if (cause := analysis.cause) is None:
            message = "a divergence did not reproduce"
            self._problems.append(Reason("unreproduced", message, summary=message))
        elif minimized := analysis.minimized:
            causes = (stored.cause for stored in self._check.items.values() if not stored.symptom)
            if self._needs_own_item(minimized.scenario) or not any(
                item and item.signature == cause.signature and can_share_id(cause, item) for item in causes
            ):
                form = self._log.append_payload(minimized)
                item_id = compute_id("finding", self._check.id, form)
                item = CheckItem(item_id, "divergence", cause.clients, cause.summary, cause.locations)
                scenario_id = compute_id("scenario", minimized.scenario)
                count = count_confirmations([minimized], self._check.build_set)
                stored = StoredItem(item, form, scenario_id, cause, "", task.finder, count)
                self._add_item(stored, minimized.scenario)
                self._known.append(KnownCause(item_id, cause))

    def _add_report_item(self, report: Report) -> None:
        symptom, cause = _compute_symptom(report), report.cause
        # Replays decode a report's `scenario`.
        scenario = report.minimized_scenario or report.scenario
        earlier = () if self._needs_own_item(scenario) else (*self._check.items.values(), *self._items)
        for stored in earlier:
            is_same = (
                stored.cause and cause and cause.is_exact and compare_causes(cause, stored.cause) == "same"
            )
            is_decided = self._check.statuses.get(stored.item.id) == "new" or not report.is_blocking
            if stored.symptom == symptom and (is_same or is_decided):
                return
        if scenario != report.scenario:
            report = structs.replace(
                report,
                scenario=scenario,
                inputs=report.minimized_inputs,
                message=report.minimized_message or report.message,
            )
        form = self._log.append_payload(structs.replace(report, other_scenarios=()))
        item_id = compute_id("report", self._check.id, form)
        locations = cause.locations if cause else ()
        item = CheckItem(item_id, report.kind, report.named_clients, _get_summary(report), locations)
        self._add_item(StoredItem(item, form, compute_id("scenario", scenario), cause, symptom), scenario)
        if report.is_blocking:
            known = structs.replace(report.identity, id=item_id, form=report.form)
            self._known.append(KnownCause(item_id, report=known))

    def _add_item(self, stored: StoredItem, scenario: bytes) -> None:
        """List `stored`, and add its trial on the base, unless its `scenario` is a regression."""
        check_id, forms = self._check.id, (stored.form,)
        is_undecided = scenario in self._undecided and scenario not in self._regressions
        self._items.append(structs.replace(stored, is_undecided=is_undecided))
        if scenario in self._regressions:
            self._add_trial(stored, reproduces=False)
            return
        task = RecheckTask(
            id=f"{check_id}-trial-{stored.item.id}",
            build_set=check_id,
            origin=check_id,
            item=stored.item.id,
            cause=None if stored.symptom else stored.cause,
            reproductions=forms,
            forms=forms,
            event_budget=tuning.REPORT_EVENT_BUDGET if stored.symptom else tuning.RECHECK_EVENT_BUDGET,
        )
        self._tasks[task.id] = task

    def _add_trial(self, stored: StoredItem, reproduces: bool) -> None:
        # The trial cannot tell two causes with one function and symptom apart.
        similar: ItemStatus = "undecided" if stored.is_undecided else "base"
        self._statuses[stored.item.id] = similar if reproduces else "new"
        task_ids = () if reproduces else list_confirmation_ids(self._check, stored)
        for index, task_id in enumerate(task_ids):
            self._tasks[task_id] = ConfirmTask(
                id=task_id,
                build_set=self._check.id,
                avoided_workers=(stored.finder,) if index < tuning.MIN_CONFIRMATION_COUNT else (),
                occurrence=stored.item.id,
                finding=stored.item.id,
                forms=(stored.form,),
                replay_count=len(range(index, tuning.REPLAY_COUNT, len(task_ids))),
            )


def _get_summary(report: Report) -> str:
    return report.message.partition("\n")[0][:_MAX_MESSAGE_LENGTH]


def _compute_symptom(report: Report) -> str:
    return compute_id("symptom", report.kind, report.key, report.form.failure_frames)
