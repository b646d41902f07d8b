"""Recovers evidence from results and orphans that depend on a record that a restore did not bring back.

The reducer cannot apply an orphan, so a finding is copied, with its payloads, to the coordinator's stream.
"""

import logging
from typing import Final

from msgspec import structs

from forkhunt.cluster import records
from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator import reruns
from forkhunt.cluster.coordinator.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import CoordinatorState
from forkhunt.cluster.streams import Lengths
from forkhunt.cluster.tasks import Explored, RerunTask, ScenarioTask, Submission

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


def detach_outdated_rerun(state: CoordinatorState, submission: Submission) -> Submission:
    """Return `submission`, or only its evidence if a restore has lost its origin or the reruns before it."""
    task = submission.task
    if not isinstance(task, RerunTask) or not isinstance(submission.outcome, Explored):
        return submission
    current = reruns.find_task(state, state.builds[task.build_set], task.id)
    if task.origin in state.builds and not (isinstance(current, RerunTask) and current.start < task.start):
        return submission
    # No such task is open, so this completes nothing, and its scenarios are kept as new ones.
    detached = ScenarioTask(
        id=compute_id("detached", task.id, task.start),
        build_set=task.build_set,
        campaign=min(item.id for item in state.campaigns.values() if item.build_set == task.build_set),
        scenarios=(0, 0),
    )
    return structs.replace(submission, task=detached)
