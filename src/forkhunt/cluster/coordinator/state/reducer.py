"""Applies records to the state.

A record arrives once, after all that its writer had seen. Concurrent records arrive in any order, and
every order must give the same verdicts and the same findings.
"""

import bisect
from collections.abc import Iterable, Sequence

from msgspec import json, structs

from forkhunt.cluster import records
from forkhunt.cluster.api import compute_id
from forkhunt.cluster.check_records import CheckRecord
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state import (
    findings,
    pruning,
    rechecks,
    regression_set,
    report_records,
    rerun_ranges,
    reruns,
    retirement,
)
from forkhunt.cluster.coordinator.state.checks import apply_check_record
from forkhunt.cluster.coordinator.state.corpus import evict_generations
from forkhunt.cluster.coordinator.state.coverage import apply_coverage
from forkhunt.cluster.coordinator.state.decision_records import apply_decision
from forkhunt.cluster.coordinator.state.hints import Queue
from forkhunt.cluster.coordinator.state.migrations import apply_legacy_record, is_outdated_check
from forkhunt.cluster.coordinator.state.seeds import ScenarioCounter
from forkhunt.cluster.coordinator.state.segments import RegressionSet
from forkhunt.cluster.coordinator.state.state import (
    FIRED_FAULTS_KEY,
    BuildState,
    CampaignState,
    CoordinatorState,
    Feed,
)
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import (
    TRIAGE_TASK_TYPES,
    AnalyzeTask,
    AuditTask,
    ConfirmTask,
    ExploreTask,
    KnownCause,
    RecheckTask,
    RerunTask,
    ScenarioTask,
    Task,
    add_statistics,
    get_kind,
)
from forkhunt.model.finding import KnownReport, ReportForm


def apply_record(state: CoordinatorState, position: Position, record: records.LogRecord) -> None:
    """Update `state` with the record at `position`."""
    if isinstance(record, CheckRecord):
        apply_check_record(state.checks, position, record)
        return
    if isinstance(record, records.EventAdded):
        state.events.add_event(position, record)
        return
    all_builds = list(_list_changed_builds(state, record))
    for builds in all_builds:
        retirement.unpack_builds(state, builds)
    if not apply_legacy_record(state, position, record):
        _apply_current_record(state, position, record)
    for builds in all_builds:
        state.mark_changed(builds)
        retirement.pack_builds(state, builds)


def _list_changed_builds(state: CoordinatorState, record: records.LogRecord) -> Sequence[BuildState]:
    """Return the build sets that `record` names. Code that changes any other marks that itself."""
    match record:
        case records.CampaignStarted(spec=spec):
            return state.get_activity().by_digest_key.get(spec.build_set.get_digest_key(), ())
        case records.CampaignResumed() | records.CampaignRetired() | records.CampaignRevived():
            return state.get_equivalent_builds(state.campaigns[record.campaign].build_set)
        case records.BuildSetPruned():
            return state.get_equivalent_builds(record.build_set)
        case records.CampaignClosed() | records.CoverageExtended():
            build_set = state.campaigns[record.campaign].build_set
        case records.DecisionMade(decision=decision):
            return state.get_activity().by_digest_key.get(decision.target or "", ())
        case records.UnitIssued(task=item) | records.TaskAdded(task=item):
            build_set = item.build_set
        case records.OccurrenceAdded(occurrence=occurrence) | records.OccurrenceSaved(occurrence=occurrence):
            build_set = occurrence.build_set
        case records.HitsOmitted(hits=hits):
            build_set = hits.unit.build_set
        case _:
            build_set = getattr(record, "build_set", "")
    return [state.builds[build_set]] if build_set in state.builds else ()


def _apply_current_record(state: CoordinatorState, position: Position, record: records.LogRecord) -> None:
    stream = position[0]
    match record:
        case records.CampaignStarted():
            # A hedged request can save a second copy late, which must not cost the campaign its turn.
            if record.id not in state.campaigns:
                state.hints.queue_campaign(record.id)
            known_kinds = state.campaign_index.get_blocking_kinds(record.spec.build_set.protocol)
            new_kinds = set(record.spec.gate.blocking_reports) - known_kinds
            _start_campaign(state, record)
            for task in record.tasks:
                _add_stored_task(state, task)
            if new_kinds:
                regression_set.require_report_kinds(state, record.spec.build_set.protocol, new_kinds)
                for builds in state.builds.values():
                    report_records.keep_blocking_reports(state, builds)
        case records.CampaignClosed():
            campaign = state.campaigns[record.campaign]
            campaign.closes[record.reason] = max(campaign.closes.get(record.reason, 0), record.resume_count)
            campaign.elapsed_s = max(campaign.elapsed_s, record.elapsed_s)
            _update_close_reason(state, campaign)
            state.hints.unsettled_ids.add(campaign.build_set)
            # The reply to a stop shows the verdict, so a reader has seen that settlement.
            builds = state.builds[campaign.build_set]
            _update_unsettled_ids(state, builds, has_grace_period=record.reason != "stopped")
        case records.CampaignLabeled():
            _label_campaign(state.campaigns[record.campaign], record)
        case records.CampaignResumed():
            _resume_campaign(state, record)
        case records.CampaignRetired():
            retirement.apply_retirement(state, record)
        case records.BuildSetPruned():
            pruning.apply_summary(state, record)
        case records.LogPruned():
            state.prune_count += 1
        case records.CampaignRevived():
            retirement.apply_revival(state, record)
            builds = state.builds[state.campaigns[record.campaign].build_set]
            state.hints.unsettled_ids.add(builds.id)
            _update_unsettled_ids(state, builds)
        case records.UnitIssued():
            _issue_unit(state, stream, record)
            state.hints.queue_campaign(record.task.campaign)
        case records.TaskAdded():
            _keep_task_scenario(state, stream, record)
            _add_stored_task(state, record.task)
        case records.TaskCompleted():
            _complete_task(state, record)
            builds = state.builds[record.build_set]
            is_check = bool(record.rechecked) or reruns.is_rerun_id(record.task)
            state.hints.add_cpu_seconds(Queue(builds.id, is_check and bool(builds.saved)), record.cpu_seconds)
            _update_unsettled_ids(state, builds)
        case records.TaskFailed():
            _fail_task(state, record)
            _update_unsettled_ids(state, state.builds[record.build_set])
        case records.CorpusExtended():
            is_new = record.feed not in state.feeds
            _extend_feed(state, record.feed, position, record.entry, record.entry.features)
            if is_new:
                evict_generations(state, record.feed)
        case records.CoverageExtended():
            apply_coverage(state.campaigns[record.campaign].coverage, record)
        case records.FunctionsHashed(digest=digest):
            copies = record, state.function_hashes.get(digest, record)
            state.function_hashes[digest] = max(copies, key=structs.astuple)
        case records.OccurrenceAdded(occurrence=occurrence):
            _extend_feed(state, occurrence.build_set, position, KnownCause(occurrence.id, occurrence.cause))
            findings.add_occurrence(state, occurrence)
        case records.OccurrenceRejected():
            _extend_feed(state, record.build_set, position, KnownCause(record.occurrence))
            findings.remove_occurrence(state.builds[record.build_set], record.occurrence)
        case records.OccurrenceSaved():
            if not state.builds[record.occurrence.build_set].saved:
                # The share that all blocked builds have together did not get that time.
                state.hints.usage.remove_queue(Queue(record.occurrence.build_set))
            findings.save_occurrence(state, record)
            state.hints.ungrouped_ids.add(record.occurrence.build_set)
            state.hints.changed_item_ids.add(record.occurrence.finding)
        case records.CauseAdded(cause=cause):
            _extend_feed(state, record.build_set, position, KnownCause(cause.signature, cause))
        case records.RegressionAdded(scenario=scenario):
            _extend_feed(state, record.build_set, position, KnownCause("", regression=scenario))
        case records.HitsOmitted():
            regression_set.add_omission(state, record)
        case records.DuplicateKept():
            rechecks.keep_reproductions(state, record.finding, record.build_set, [record.reproduction])
        case records.HitsKept():
            if record.id:
                state.hints.add_batch(record.id, record.scenarios)
            regression_set.add_hits(state, stream, record)
        case records.CandidateUnreproduced():
            messages = state.builds[record.build_set].unreproduced
            messages[record.task] = min(record.message, messages.get(record.task, record.message))
        case records.ReportAdded():
            report_records.add_report(state, position, record)
            if record.is_blocking:
                _announce_report(state, position, record, None)
        case records.ReportMinimized():
            report_records.add_minimized_report(state, record)
            _announce_report(state, position, state.builds[record.build_set].reports[record.id], record.form)
        case records.DecisionMade(decision=decision):
            apply_decision(state, decision)
        case records.WebhookAdvanced():
            state.events.advance_webhook(record)
        case records.BackupRestored():
            state.restores[record.id] = record
            state.restore_lengths[stream] = position[1] + 1


def _start_campaign(state: CoordinatorState, record: records.CampaignStarted) -> None:
    new = CampaignState(record.id, record.spec, record.build_set, record.started_at, record.sequence_number)
    new.start_index = len(state.campaigns)
    campaign = state.campaigns.setdefault(record.id, new)
    # The earlier of two copies can be a refused attempt that was saved late.
    campaign.sequence_number, campaign.started_at, _ = max(campaign.get_start_order(), new.get_start_order())
    campaign.restored_sequence_number = max(
        campaign.restored_sequence_number, record.restored_sequence_number
    )
    campaign.releases.update(record.releases)
    campaign.clean_keys.update(record.clean_keys)
    campaign.base = max(campaign.base, record.base)
    campaign.initial_evidence_count = max(campaign.initial_evidence_count, record.initial_evidence_count)
    campaign.request_ids.update(filter(None, [record.request_id]))
    state.campaign_index.update_campaign(campaign)
    derived_id = record.spec.get_id()
    state.stored_campaign_ids[derived_id] = min(
        record.id, state.stored_campaign_ids.get(derived_id, record.id)
    )
    if record.build_set not in state.builds:
        build_set = record.spec.build_set
        builds = BuildState(record.build_set, build_set, build_set.get_digest_key())
        state.builds[builds.id] = builds
        state.regression_sets.setdefault(build_set.protocol, RegressionSet())
        rechecks.update_rechecks(state, [builds], state.reproductions)
    if record.skipped_hits:
        with retirement.open_builds(state, builds := state.builds[record.build_set]):
            reruns.skip_hits(builds, record.skipped_hits)
    retirement.update_retirement(state, state.builds[record.build_set])


def _label_campaign(campaign: CampaignState, record: records.CampaignLabeled) -> None:
    """Of concurrent records, the one with the higher encoding wins, so that their order does not matter."""
    new, old = (json.encode(item, order="sorted") for item in (record.labels, campaign.spec.labels))
    if (record.sequence_number, new) > (campaign.label_sequence_number, old):
        campaign.label_sequence_number = record.sequence_number
        campaign.spec = structs.replace(campaign.spec, labels=record.labels)


def _update_unsettled_ids(
    state: CoordinatorState, builds: BuildState, *, has_grace_period: bool = True
) -> None:
    if builds.is_retired:
        state.hints.unsettled_ids.discard(builds.id)
    if builds.id not in state.hints.unsettled_ids:
        return
    # No rerun changes the verdict of blocked builds.
    has_only_reruns = not any(tasks for kind, tasks in builds.tasks.items() if kind != get_kind(RerunTask))
    if (builds.saved and has_only_reruns) or not reruns.has_tasks(state, builds):
        state.hints.unsettled_ids.remove(builds.id)
        if has_grace_period and not builds.saved:
            state.hints.grace_seconds[builds.id] = tuning.SETTLEMENT_GRACE_S


def _update_close_reason(state: CoordinatorState, campaign: CampaignState) -> None:
    reasons = [
        reason
        for reason, resume_count in campaign.closes.items()
        if resume_count >= campaign.resume_count
        or reason == "stopped"
        or (reason != "failures" and not campaign.is_below_limit())
    ]
    if campaign.close_reason is None:
        campaign.active_until = len(state.campaigns)
    campaign.close_reason = min(reasons, default=None)
    state.campaign_index.update_campaign(campaign)
    retirement.update_retirement(state, state.builds[campaign.build_set])
    _pack_counters(campaign)


def _pack_counters(campaign: CampaignState) -> None:
    if campaign.close_reason is not None and campaign.open_unit_count == campaign.quarantined_unit_count:
        for counter in (
            campaign.explored_scenarios,
            campaign.unique_scenarios,
            *campaign.distinct_counters.values(),
        ):
            counter.pack_blocks()


def _resume_campaign(state: CoordinatorState, record: records.CampaignResumed) -> None:
    campaign = state.campaigns[record.campaign]
    campaign.request_ids.update(filter(None, [record.request_id]))
    campaign.resume_count = max(campaign.resume_count, record.resume_count)
    _update_close_reason(state, campaign)
    for builds in state.get_equivalent_builds(campaign.build_set):
        builds.retried_attempts.update(record.attempts)
        for task_id, failures in list(builds.failures.items()):
            failures[:] = [item for item in failures if item.attempt not in builds.retried_attempts]
            if not _needs_quarantine(task_id, failures) and (task := builds.quarantined.pop(task_id, None)):
                if not rerun_ranges.parse_task_id(task_id):
                    builds.add_task(task)
                if isinstance(task, ExploreTask):
                    state.campaigns[task.campaign].quarantined_unit_count -= 1


def _keep_task_scenario(state: CoordinatorState, stream: int, record: records.TaskAdded) -> None:
    task, builds = record.task, state.builds[record.task.build_set]
    if isinstance(task, ScenarioTask):
        regression_set.keep_batch(state, builds, "submitted", stream, task.scenarios)
    elif isinstance(task, AnalyzeTask) and task.rerun_of is None and record.is_kept:
        regression_set.keep_batch(state, builds, "reproduction", stream, task.candidate)


def _add_stored_task(state: CoordinatorState, task: Task) -> None:
    builds = state.builds[task.build_set]
    if not _has_unique_id(task):
        if task.id in state.added_ids:
            return
        state.added_ids.add(task.id)
    builds.add_task(task)
    if isinstance(task, ScenarioTask):
        state.hints.unsettled_ids.add(builds.id)
    if isinstance(task, AnalyzeTask) and task.rerun_of:
        builds.unexplained_reruns[task.id] = task.rerun_of


def _has_unique_id(task: Task) -> bool:
    """Test whether no other record can add `task`, so that its id need not take memory for ever."""
    match task:
        case AuditTask():
            return task.id == compute_id("audit", task.sample)
        case AnalyzeTask(is_sample=True):
            return task.id == compute_id("sample", task.candidate)
    return False


def _announce_report(
    state: CoordinatorState, position: Position, added: records.ReportAdded, form: ReportForm | None
) -> None:
    known = KnownReport(added.kind, added.key, added.client, added.suspects, added.id, form)
    _extend_feed(state, added.build_set, position, KnownCause(added.id, report=known))


def _issue_unit(state: CoordinatorState, stream: int, record: records.UnitIssued) -> None:
    task = record.task
    campaign = state.campaigns[task.campaign]
    campaign.explored_scenarios.streams[task.id] = campaign.unique_scenarios.streams[task.id] = stream
    campaign.next_part = max(campaign.next_part, task.first_part + task.part_count)
    campaign.elapsed_s = max(campaign.elapsed_s, record.elapsed_s)
    campaign.peak_fleet = max(campaign.peak_fleet, record.peak_fleet)
    campaign.open_unit_count += 1
    campaign.timeline.add_unit(task.id, record.elapsed_s, record.feature_count)
    campaign.reserved_count += (task.scenario_limit or 0) * task.part_count
    state.builds[task.build_set].add_task(task)


def _complete_task(state: CoordinatorState, record: records.TaskCompleted) -> None:
    builds = state.builds[record.build_set]
    if is_outdated_check(state, record):
        _count_hits(state, builds, record, is_repeated=False)
        return
    if record.statistics.rejected_scenario_count:
        builds.incomplete_reruns.add((record.task, record.rerun_end))
        builds.rejection = max(builds.rejection, record.rejection)
    # Another attempt at the task can have tested other occurrences.
    for symptom, count in record.untested_counts.items():
        builds.untested_counts[symptom] = builds.untested_counts.get(symptom, 0) + count
    task = reruns.find_task(state, builds, record.task)
    if task and (rerun_range := rerun_ranges.parse_task_id(task.id)):
        reruns.complete_range(builds, rerun_range)
    is_new_cause = any(finding not in builds.hits for finding in record.hits)
    _count_hits(state, builds, record, is_repeated=task is None)
    if record.rechecked and not rechecks.complete_recheck(state, builds, record):
        return
    if task is None:
        return
    own_seconds = max(0.0, record.cpu_seconds - sum(record.stage_cpu_seconds.values()))
    for kind, seconds in {get_kind(task): own_seconds, **record.stage_cpu_seconds}.items():
        builds.cpu_seconds[kind] = builds.cpu_seconds.get(kind, 0.0) + seconds
    builds.over_budget_fork_count += record.statistics.over_budget_fork_count
    builds.dropped_hit_count += record.dropped_hit_count
    regression_set.get_regression_set(state, builds).unkept_count += record.unkept_hit_count
    builds.triage_work_seconds += record.work_seconds if isinstance(task, TRIAGE_TASK_TYPES) else 0.0
    match task:
        case AuditTask(campaign=str(campaign_id)):
            state.campaigns[campaign_id].work_seconds += record.work_seconds
        case RerunTask():
            builds.completed_rerun_count += task.part_count
        case ExploreTask() | ScenarioTask():
            campaign = state.campaigns[task.campaign]
            campaign.feature_count = state.count_features(campaign)
            _count_unit(campaign, task, record, task.id in builds.quarantined)
            _pack_counters(campaign)
            if campaign.closes and campaign.close_reason is None:
                _update_close_reason(state, campaign)
        case AnalyzeTask():
            if record.hits:
                builds.unexplained_reruns.pop(task.id, None)
            duplicate_count = builds.consecutive_duplicate_counts.get(task.split, 0)
            builds.consecutive_duplicate_counts[task.split] = 0 if is_new_cause else duplicate_count + 1
            for finding in record.hits:
                earliest = builds.first_hit_cpu_seconds.get(finding, task.cpu_seconds_before)
                builds.first_hit_cpu_seconds[finding] = min(earliest, task.cpu_seconds_before)
        case ConfirmTask():
            builds.pending_occurrences[task.occurrence].confirmed_by[task.id] = record.worker
        case RecheckTask():
            builds.completed_rerun_count += task.cause is None  # Rechecks of reports ramp up with the reruns.
            return  # The task remains if reproductions were kept while it ran.
    builds.remove_task(task.id)


def _count_hits(
    state: CoordinatorState, builds: BuildState, record: records.TaskCompleted, *, is_repeated: bool
) -> None:
    """Count the most hits of any completion of a task. They differ if the known causes grew."""
    hits = record.hits
    # The units of blocked builds are too many to remember, and each pins its inputs.
    if any(hits.values()) and not (builds.saved and record.task.startswith("unit-")):
        offset = record.rerun_end if record.rerun_start is None else (record.rerun_start,)
        counted = builds.task_hits.setdefault(compute_id("hits", record.task, offset, record.rechecked), {})
        hits = {finding: max(0, count - counted.get(finding, 0)) for finding, count in hits.items()}
        counted.update({finding: counted.get(finding, 0) + count for finding, count in hits.items()})
        is_repeated = False
    findings.count_hits(state, builds, hits, is_repeated=is_repeated)


def _count_unit(
    campaign: CampaignState,
    task: ExploreTask | ScenarioTask,
    record: records.TaskCompleted,
    was_quarantined: bool,
) -> None:
    statistics = record.statistics
    if isinstance(task, ExploreTask):
        parts = range(task.first_part, task.first_part + task.part_count)
        stream = campaign.unique_scenarios.streams[task.id]
        # A client that `statistics` omits would leave a permanent gap in its counter's `completed_parts`.
        counts = dict.fromkeys(campaign.spec.build_set.builds, 0) | statistics.compared_counts
        counts[FIRED_FAULTS_KEY] = sum(statistics.get_fault_counts().values())
        for key, count in counts.items():
            counter = campaign.distinct_counters.setdefault(key, ScenarioCounter())
            repeated_count = count - counter.add_parts(stream, parts, count)
            campaign.repeated_counts[key] = campaign.repeated_counts.get(key, 0) + repeated_count
        campaign.explored_count += campaign.explored_scenarios.complete_unit(
            task.id, parts, statistics.scenario_count
        )
        count = campaign.unique_scenarios.complete_unit(task.id, parts, statistics.unique_scenario_count)
        statistics = structs.replace(statistics, unique_scenario_count=count)
    campaign.statistics = add_statistics([campaign.statistics, statistics])
    campaign.unit_cpu_seconds += record.cpu_seconds
    campaign.hit_count += sum(record.hits.values())
    if isinstance(task, ExploreTask):
        campaign.work_seconds += record.work_seconds
        if (
            not campaign.legacy_elapsed_s
            < campaign.timeline.issue_times_s[task.id]
            < (campaign.spec.duration_s or 0)
        ):
            campaign.legacy_search_seconds += record.work_seconds
        campaign.reserved_count -= (task.scenario_limit or 0) * task.part_count
        campaign.open_unit_count -= 1
        campaign.search_cpu_seconds += max(0.0, record.cpu_seconds - record.setup_seconds)
        campaign.completed_event_budget += task.event_budget * task.part_count
        campaign.timeline.complete_unit(task.id, statistics)
        campaign.completed_unit_count += 1
        campaign.quarantined_unit_count -= was_quarantined


def _fail_task(state: CoordinatorState, record: records.TaskFailed) -> None:
    builds = state.builds[record.build_set]
    task = reruns.find_task(state, builds, record.task)
    if task is None or record.attempt in builds.retried_attempts:
        return
    failures = builds.failures.setdefault(task.id, [])
    if all(failure.attempt != record.attempt for failure in failures):
        bisect.insort(failures, record, key=lambda failure: failure.attempt)
    if _needs_quarantine(task.id, failures) and task.id not in builds.quarantined:
        builds.quarantined[task.id] = builds.get_tasks(type(task)).pop(task.id, task)
        if isinstance(task, ExploreTask):
            state.campaigns[task.campaign].quarantined_unit_count += 1


def _needs_quarantine(task_id: str, failures: list[records.TaskFailed]) -> bool:
    """A range of several scenarios is split instead, unless the builds cannot be loaded."""
    if (rerun_range := rerun_ranges.parse_task_id(task_id)) and rerun_range.end - rerun_range.start > 1:
        failures = [item for item in failures if item.failure.is_build_error]
    return len(failures) >= tuning.MAX_ATTEMPTS


def _extend_feed(
    state: CoordinatorState, name: str, position: Position, item: object, features: Iterable[int] = ()
) -> None:
    state.feeds.setdefault(name, Feed()).append_item(position, item, features)
