"""Recovers evidence from results and orphans that depend on a record that a restore did not bring back.

The reducer cannot apply an orphan, so a finding is copied, with its payloads, to the coordinator's stream.
"""

import logging
from typing import Final

from msgspec import structs

from forkhunt.cluster import records
from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import rerun_ranges, reruns
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.streams import Lengths
from forkhunt.cluster.tasks import (
    Analyzed,
    AnalyzeTask,
    Explored,
    ExploreTask,
    Minimized,
    MinimizeTask,
    RerunTask,
    ScenarioTask,
    Submission,
)
from forkhunt.model.work import ExploreResult, Statistics

_BATCH_LENGTH: Final = 256

_logger = logging.getLogger(__name__)


async def recover_findings(state: CoordinatorState, log: ReplicatedLog, stored: Lengths) -> None:
    """Append each finding that is in `stored` but not applied, if its campaign and payloads survive."""
    campaigns: dict[str, records.CampaignStarted] = {}
    findings: list[records.OccurrenceSaved] = []
    for stream, length in stored.items():
        for start in range(log.applied.get(stream, 0), length, _BATCH_LENGTH):
            positions = [(stream, index) for index in range(start, min(start + _BATCH_LENGTH, length))]
            for envelope in await log.read_envelopes(positions):
                if isinstance(record := envelope.record, records.CampaignStarted):
                    campaigns.setdefault(record.build_set, record)
                elif isinstance(record, records.OccurrenceSaved):
                    findings.append(record)
    copied: set[tuple[str, str]] = set()
    for saved in findings:
        occurrence = saved.occurrence
        key = occurrence.build_set, occurrence.finding
        builds = state.builds.get(occurrence.build_set)
        if key in copied or (builds is not None and occurrence.finding in builds.saved):
            continue
        forms = list(dict.fromkeys([occurrence.original, occurrence.minimized]))
        has_forms = all(index < stored.get(stream, 0) for stream, index in forms)
        # A tombstone is an empty payload.
        payloads = await log.read_payloads(forms) if has_forms else [b""]
        if not all(payloads) or (builds is None and occurrence.build_set not in campaigns):
            _logger.warning("%s is lost: its scenario or its campaign was not restored", occurrence.finding)
            continue
        # Backups by earlier releases hold applied records only, so they would lack orphans.
        copies = [log.append_record(records.Payload(data)) for data in payloads]
        if builds is None:
            log.append_record(campaigns[occurrence.build_set])
        occurrence = structs.replace(occurrence, original=copies[0], minimized=copies[-1])
        log.append_record(records.OccurrenceAdded(occurrence))
        log.append_record(structs.replace(saved, occurrence=occurrence))
        copied.add(key)


def detach_outdated_result(
    state: CoordinatorState, submission: Submission, *, is_candidate_lost: bool
) -> Submission:
    """Return `submission`, or only its evidence if a restore has lost a record that its task depends on."""
    task, builds = submission.task, state.builds[submission.task.build_set]
    match task, submission.outcome:
        case RerunTask() as rerun, Explored() as outcome if _is_outdated_rerun(state, rerun):
            pass
        case (ExploreTask() | ScenarioTask()) as unit, Explored() as outcome if (
            unit.campaign not in state.campaigns
        ):
            result = structs.replace(outcome.result, corpus=(), coverage={})
            outcome = structs.replace(outcome, result=result)
        case AnalyzeTask(), Analyzed(analysis=analysis) if is_candidate_lost:
            forms = tuple(filter(None, (analysis.original, analysis.minimized, *analysis.candidates)))
            reports = (analysis.report,) if analysis.report else ()
            hits = {analysis.cause.signature: 1} if analysis.cause and not analysis.minimized else {}
            result = ExploreResult(Statistics(), candidates=forms, reports=reports)
            outcome = Explored(result, unsampled_counts=hits)
        case MinimizeTask(report_id=report_id), Minimized(report=report) if report_id not in builds.reports:
            outcome = Explored(ExploreResult(Statistics(), reports=(report,)))
        case _:
            return submission
    # No such task is open, so this completes nothing, and its scenarios are kept as new ones.
    detached = ScenarioTask(
        id=compute_id("detached", task.id),
        build_set=builds.id,
        campaign=min(item.id for item in state.campaign_index.list_campaigns(builds.id)),
        scenarios=(0, 0),
    )
    outcome = structs.replace(outcome, observations=submission.outcome.observations)
    return structs.replace(submission, task=detached, outcome=outcome)


def _is_outdated_rerun(state: CoordinatorState, task: RerunTask) -> bool:
    """Test whether a restore has lost the origin of `task`, or one of its scenarios."""
    rerun_range, builds = rerun_ranges.parse_task_id(task.id), state.builds[task.build_set]
    is_range_lost = rerun_range is not None and reruns.find_segment(state, builds, rerun_range) is None
    return task.origin not in state.builds or is_range_lost
