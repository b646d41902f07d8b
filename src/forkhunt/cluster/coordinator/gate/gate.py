"""The release gate. It ignores merges, and gives `clean` only with no finding and no blocking reason."""

import heapq
from collections import ChainMap
from collections.abc import Callable, Iterator, Mapping
from itertools import groupby, islice
from typing import Final

from forkhunt.cluster import next_steps
from forkhunt.cluster.api import Decision, Reason, Verdict, compute_id
from forkhunt.cluster.coordinator.gate import blockers, evidence, fix_reasons, fixes
from forkhunt.cluster.coordinator.gate.campaign_reasons import describe_retirement, find_campaign_reasons
from forkhunt.cluster.coordinator.gate.later_campaigns import find_later_campaigns
from forkhunt.cluster.coordinator.gate.reports import (
    count_reports,
    find_reports,
    find_unexplained_occurrences,
    list_culprits,
)
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import regression_set, reruns
from forkhunt.cluster.coordinator.state.state import (
    BuildState,
    CampaignState,
    CoordinatorState,
)
from forkhunt.cluster.tasks import AnalyzeTask, ConfirmTask, MinimizeTask, RecheckTask

MAX_LISTED_ITEMS: Final = 100
_REPLAY_CONDITION: Final = "rule out a nondeterministic build and a faulty worker"
_UNTESTED_HITS_CONDITION: Final = (
    "decide whether the search of this campaign is long enough to replace those hits"
)


async def read_verdict(
    log: ReplicatedLog,
    state: CoordinatorState,
    campaign_id: str,
    evaluate: Callable[[CoordinatorState, CampaignState], Verdict] | None = None,
) -> Verdict:
    """Return the verdict from a majority read that began after this call. `evaluate` can share it."""
    while True:
        known = state.campaigns.get(state.resolve_campaign_id(campaign_id))
        known_close = known and (known.close_reason, known.resume_count)
        await log.synchronize()
        campaign = state.get_campaign(campaign_id)
        verdict = (evaluate or evaluate_gate)(state, campaign)
        # A read is not atomic: it can see the close, yet miss a unit issued just before the close.
        if verdict.verdict != "clean" or known_close == (campaign.close_reason, campaign.resume_count):
            return verdict


def evaluate_gate(state: CoordinatorState, campaign: CampaignState) -> Verdict:
    """Return the verdict that `state` supports."""
    all_builds = state.get_equivalent_builds(campaign.build_set)
    waivers = _collect_waivers(state, all_builds)
    shown_waivers = {
        *waivers.values(),
        *map(state.decisions.__getitem__, state.waiver_keys.get(all_builds[0].digest_key, ())),
    }
    saved_sets = [builds.saved for builds in all_builds]
    saved = saved_sets[0] if len(saved_sets) == 1 else set().union(*saved_sets)
    is_retired = all_builds[0].is_retired
    closures = [] if is_retired else fixes.list_closures(state, all_builds)
    verdict = Verdict(
        "blocked",
        campaign.id,
        {name: build.digest for name, build in campaign.spec.build_set.builds.items()},
        findings=list(
            islice(filter(saved.__contains__, state.finding_ids), min(len(saved), MAX_LISTED_ITEMS))
        ),
        finding_count=len(saved),
        labels=campaign.spec.labels,
        report_counts=count_reports(state, campaign),
        waivers=heapq.nlargest(
            MAX_LISTED_ITEMS, shown_waivers, key=lambda item: (item.created_at, item.id, item.subject)
        )[::-1],
        waiver_count=len(shown_waivers),
        closures=closures[-MAX_LISTED_ITEMS:],
        closure_count=len(closures),
        over_budget_fork_count=sum(builds.over_budget_fork_count for builds in all_builds),
        dropped_hit_count=_count_dropped_hits(state, all_builds[0]),
        search=evidence.summarize_search(campaign),
        changes={} if is_retired else evidence.describe_changes(state, campaign, MAX_LISTED_ITEMS),
        state_counts=campaign.statistics.state_counts,
        slow_builds=campaign.statistics.find_slow_builds(),
        coverage={
            client: history.summarize(campaign.statistics.scenario_count)
            for client, history in sorted(campaign.coverage.items())
            if history.total.executed and not is_retired
        },
    )
    blocking = (item for item in find_reports(state, campaign) if item.is_blocking)
    verdict.blocking_reports = heapq.nsmallest(
        MAX_LISTED_ITEMS, (item.report.id for item in blocking if item.report.id not in waivers)
    )
    verdict.owners = _find_owners(state, campaign, verdict)
    if saved:
        verdict.blockers = list(blockers.list_blockers(state, campaign, verdict))
        reason = Reason("finding", f"saved findings that reproduce on these builds: {len(saved)}")
        verdict.reasons = [next_steps.create_findings_step(campaign.id, verdict.blockers).add_to(reason)]
    else:
        reasons = (
            reason for reason in find_blocking_reasons(state, campaign) if reason.subject not in waivers
        )
        verdict.reasons = list(islice(_sort_reasons(reasons), MAX_LISTED_ITEMS))
        verdict.verdict = "incomplete" if verdict.reasons else "clean"
    blockers.link_causes(state, campaign, verdict.blockers or verdict.reasons)
    for reason in (*verdict.reasons, *verdict.blockers):
        reason.link = f"#{campaign.id}" + (f"?item={reason.item}" if reason.item else "")
    items = *verdict.owners, *(reason.item for reason in verdict.reasons), *(key.subject for key in closures)
    verdict.tickets = {item: url for item in items if item and (url := state.get_ticket(item))}
    return verdict


def list_clean_keys(state: CoordinatorState, protocol: str) -> tuple[str, ...]:
    """Return the digest keys of `protocol` whose last campaign is `clean`, for `CampaignStarted`."""
    active = list(state.get_activity().by_protocol[protocol].active.values())
    campaigns = ((builds, state.campaign_index.get_last_campaign(builds.id)) for builds in active)
    keys = {
        builds.digest_key
        for builds, campaign in campaigns
        if campaign.close_reason and not builds.saved and evaluate_gate(state, campaign).verdict == "clean"
    }
    return tuple(sorted(keys))


def _count_dropped_hits(state: CoordinatorState, builds: BuildState) -> int:
    count = regression_set.get_regression_set(state, builds).unkept_count
    count += builds.dropped_hit_count + builds.skipped_hit_count
    for origin in reruns.find_origins(state, builds):
        omission = reruns.find_omission(state, origin)
        count += origin.dropped_hit_count + (omission.hit_count if omission and omission.waiver else 0)
    return count


def _collect_waivers(state: CoordinatorState, all_builds: list[BuildState]) -> Mapping[str, Decision]:
    """Return, by subject, the waivers of the equivalent `all_builds`, and those that hold for all builds."""
    shared = *_find_unsaved_divergences(state, all_builds[0]), *_find_omitted_hits(state, all_builds)
    subjects = (reason.subject for reason in shared if reason.subject)
    shared_waivers = {key: waiver for key in subjects if (waiver := reruns.find_shared_waiver(state, key))}
    shared_waivers |= fix_reasons.find_untestable_waivers(state, all_builds[0])
    return ChainMap(state.waivers.get(all_builds[0].digest_key, {}), shared_waivers)


def _find_owners(
    state: CoordinatorState, campaign: CampaignState, verdict: Verdict
) -> dict[str, tuple[str, ...]]:
    """Return the suspects of each listed finding and blocking report, in the client names of `campaign`."""
    all_builds = sorted(state.get_equivalent_builds(campaign.build_set), key=lambda item: item.id)
    origins = {key: next(item for item in all_builds if key in item.saved) for key in verdict.findings}
    reports = {item.report.id: item.report for item in find_reports(state, campaign)}
    origins |= {key: state.builds[reports[key].build_set] for key in verdict.blocking_reports}
    names = {digest: name for name, digest in verdict.builds.items()}
    owners = {}
    for item, origin in origins.items():
        renamed = {name: names.get(build.digest, name) for name, build in origin.build_set.builds.items()}
        owners[item] = tuple(sorted(renamed.get(name, name) for name in list_culprits(state, item, origin)))
    return owners


def _sort_reasons(reasons: Iterator[Reason]) -> Iterator[Reason]:
    """Reasons with one code come in the order of their records, which differs between coordinators."""
    for _, group in groupby(reasons, lambda reason: reason.code):
        yield from sorted(group, key=lambda reason: (reason.message, reason.subject or ""))


def find_blocking_reasons(state: CoordinatorState, campaign: CampaignState) -> Iterator[Reason]:
    """Yield everything that forbids `clean` besides saved findings, whether it is waived or not."""
    if state.builds[campaign.build_set].is_retired:
        yield describe_retirement(state, campaign)
        return
    yield from find_campaign_reasons(campaign)
    for restore in state.restores.values():
        message = "the cluster was restored from a backup; whatever was saved after that backup is lost"
        if not restore.created_at:
            message = "two or more storage disks were empty, old or corrupt at once; saved data may be lost"
        condition = "start the campaigns that were lost again"
        yield next_steps.add_waiver_step(Reason("restored", message, restore.id), campaign.id, condition)
    all_builds = sorted(state.get_equivalent_builds(campaign.build_set), key=lambda item: item.id)
    waivers = _collect_waivers(state, all_builds)
    for builds in all_builds:
        yield from _find_unfinished_work(state, campaign, builds)
        for reason in _find_dropped_hits(state, builds):
            yield next_steps.add_waiver_step(reason, campaign.id, _UNTESTED_HITS_CONDITION)
        yield from _find_unresolved_divergences(campaign, builds)
        yield from fix_reasons.find_inconclusive_fixes(state, campaign, builds, waivers)
    yield from find_later_campaigns(state, campaign)
    for reason in _find_omitted_hits(state, all_builds):
        yield next_steps.add_waiver_step(reason, campaign.id, _UNTESTED_HITS_CONDITION)
    yield from map(
        next_steps.create_wait_step(campaign.id).add_to,
        _find_unminimized_reports(state, state.builds[campaign.build_set]),
    )
    for reason in _find_unsaved_divergences(state, state.builds[campaign.build_set]):
        yield next_steps.add_waiver_step(reason, campaign.id, "check that these builds fix those problems")
    yield from (
        blockers.describe_report(campaign, item) for item in find_reports(state, campaign) if item.is_blocking
    )
    for reason in find_unexplained_occurrences(state, campaign):
        yield next_steps.add_waiver_step(reason, campaign.id, "check that the waived bugs explain them")


def _find_unfinished_work(
    state: CoordinatorState, campaign: CampaignState, builds: BuildState
) -> Iterator[Reason]:
    wait = next_steps.create_wait_step(campaign.id)
    for kind, count in reruns.count_tasks(state, builds).items():
        yield wait.add_to(Reason("work", f"unfinished {kind} tasks: {count}"))
    if builds.pending_occurrences:
        quarantined = {getattr(task, "occurrence", None) for task in builds.quarantined.values()}
        if count := len(builds.pending_occurrences.keys() - quarantined):
            yield wait.add_to(Reason("work", f"divergences that await confirmation: {count}"))
    if builds.incomplete_reruns:
        subject = compute_id("rejected", builds.id, sorted(builds.incomplete_reruns))
        message = (
            "scenarios are unchecked: the plug-in rejects them, they exceed the simulator's limits, "
            "or `upgrades` does not say between which builds to run their upgrade"
        )
        detail = f"scenarios are unchecked, such as one with this error: {builds.rejection}"
        reason = Reason("rejected", detail if builds.rejection else message, subject, summary=message)
        yield next_steps.add_waiver_step(
            reason, campaign.id, "check that the plug-in and `upgrades` are right"
        )
    for task_id, task in builds.quarantined.items():
        failures = builds.failures[task_id]
        summary = f"task {task_id} failed {len(failures)} times"
        subject = task_id
        # A recheck can grow, and a waiver must not cover the scenarios that are added later.
        if isinstance(task, RecheckTask):
            subject += f"-{sum(map(len, state.reproductions[task.item].values()))}"
        failure = failures[-1].failure
        message = f"{summary}: {failure.message}"
        reason = Reason("quarantined", message, subject, message if failure.is_host_error else summary)
        retry_step = next_steps.create_retry_step(campaign.id)
        step = next_steps.REPLACE_BUILDS if failure.is_build_error else retry_step
        yield next_steps.add_waiver_step(step.add_to(reason), campaign.id)


def _find_unminimized_reports(state: CoordinatorState, builds: BuildState) -> Iterator[Reason]:
    """Only its minimized form gets the test of a fix."""
    count = sum(
        len(other.get_tasks(MinimizeTask))
        for other in state.get_activity().busy.values()
        if other.build_set.protocol == builds.build_set.protocol and other.digest_key != builds.digest_key
    )
    if count:
        yield Reason("work", f"reports of other builds that await minimization: {count}")


def _find_unsaved_divergences(state: CoordinatorState, builds: BuildState) -> Iterator[Reason]:
    """Only a saved finding or a minimized report gets the test of a fix. A waiver holds for all builds."""
    for origin in reruns.find_origins(state, builds):
        if origin.digest_key != builds.digest_key and (subjects := _list_unsaved_subjects(state, origin)):
            campaign = min(item.id for item in state.campaign_index.list_campaigns(origin.id))
            message = f"problems of {campaign} whose triage failed, so that no fix is tested: {len(subjects)}"
            reason = Reason("unsaved", message, compute_id("unsaved", subjects))
            has_failed_task = not origin.quarantined.keys().isdisjoint(subjects)
            yield next_steps.create_retry_step(campaign).add_to(reason) if has_failed_task else reason


def _list_unsaved_subjects(state: CoordinatorState, builds: BuildState) -> list[str]:
    """Return the unwaived subjects of the evidence on `builds` whose triage no remaining task will end."""
    subjects = [
        *builds.unreproduced,
        *(
            key
            for key, task in builds.quarantined.items()
            if isinstance(task, MinimizeTask) or (isinstance(task, AnalyzeTask) and not task.is_sample)
        ),
    ]
    if not (builds.get_tasks(AnalyzeTask) or builds.saved.issuperset(builds.hits)):
        confirming = {
            task.finding for task in builds.get_tasks(ConfirmTask).values() if isinstance(task, ConfirmTask)
        }
        confirming.update(pending.occurrence.finding for pending in builds.find_confirmed_occurrences())
        unsaved = (key for key in builds.hits if key not in state.findings and key not in confirming)
        subjects += (_compute_hits_subject(builds, finding) for finding in unsaved)
    return sorted(set(subjects).difference(state.waivers.get(builds.digest_key, ())))


def _compute_hits_subject(builds: BuildState, finding: str) -> str:
    # The subject depends on the count, so that a waiver does not cover later hits.
    return compute_id("hits", builds.id, finding, builds.hits[finding])


def _find_omitted_hits(state: CoordinatorState, all_builds: list[BuildState]) -> Iterator[Reason]:
    for origin in state.get_activity().get_evidence(all_builds[0]).origins.values():
        if (omission := reruns.find_omission(state, origin)) and any(
            item is not origin for item in all_builds
        ):
            campaign = min(item.id for item in state.campaign_index.list_campaigns(origin.id))
            message = (
                f"at least {omission.hit_count:,} hits of the builds of {campaign} exceeded the limit of "
                "stored hits, so a second bug in them is not rerun; one waiver holds for all builds"
            )
            yield Reason("omitted_hits", message, omission.subject)


def _find_dropped_hits(state: CoordinatorState, builds: BuildState) -> Iterator[Reason]:
    for origin in reruns.find_origins(state, builds):
        if count := origin.dropped_hit_count:
            message = (
                f"an earlier version of forkhunt dropped {count:,} hits of other builds; they cannot be rerun"
            )
            yield Reason("dropped_hits", message, compute_id("dropped", origin.id, count))


def _find_unresolved_divergences(campaign: CampaignState, builds: BuildState) -> Iterator[Reason]:
    for task_id, message in builds.unreproduced.items():
        summary = "a divergence did not reproduce"
        reason = Reason("unreproduced", f"{summary}: {message}", task_id, summary)
        yield next_steps.add_waiver_step(reason, campaign.id, _REPLAY_CONDITION)
    has_triage = (
        builds.get_tasks(AnalyzeTask) or builds.get_tasks(ConfirmTask) or builds.find_confirmed_occurrences()
    )
    for finding, count in builds.hits.items():
        message = f"divergences attributed to {finding}, which has not passed its replays: {count}"
        reason = Reason("unconfirmed", message, _compute_hits_subject(builds, finding))
        if has_triage:
            yield next_steps.create_wait_step(campaign.id).add_to(reason)
        else:
            yield next_steps.add_waiver_step(reason, campaign.id, _REPLAY_CONDITION)
