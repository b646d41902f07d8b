"""The release gate. It ignores merges, and gives `clean` only with no finding and no blocking reason."""

import heapq
import math
from collections import ChainMap
from collections.abc import Iterator, Mapping
from itertools import groupby, islice
from typing import Final

from forkhunt.cluster.api import Decision, Reason, Verdict, compute_id, format_report_title
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import evidence, fix_reasons, fixes
from forkhunt.cluster.coordinator.gate.later_campaigns import find_later_campaigns
from forkhunt.cluster.coordinator.gate.reports import (
    count_reports,
    find_reports,
    find_unexplained_occurrences,
    list_culprits,
)
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import regression_set, reruns, retirement
from forkhunt.cluster.coordinator.state.decision_records import SYSTEM_ACTOR
from forkhunt.cluster.coordinator.state.state import (
    FIRED_FAULTS_KEY,
    BuildState,
    CampaignState,
    CoordinatorState,
)
from forkhunt.cluster.tasks import AnalyzeTask, ConfirmTask, MinimizeTask, RecheckTask
from forkhunt.model.upgrades import format_upgrade

MAX_LISTED_ITEMS: Final = 100


async def read_verdict(log: ReplicatedLog, state: CoordinatorState, campaign_id: str) -> Verdict:
    """Return the verdict from a majority read that began after this call."""
    while True:
        known = state.campaigns.get(state.resolve_campaign_id(campaign_id))
        known_close = known and (known.close_reason, known.resume_count)
        await log.synchronize()
        campaign = state.get_campaign(campaign_id)
        verdict = evaluate_gate(state, campaign)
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
        verdict.reasons = [Reason("finding", f"saved findings that reproduce on these builds: {len(saved)}")]
    else:
        reasons = (
            reason for reason in find_blocking_reasons(state, campaign) if reason.subject not in waivers
        )
        verdict.reasons = list(islice(_sort_reasons(reasons), MAX_LISTED_ITEMS))
        verdict.verdict = "incomplete" if verdict.reasons else "clean"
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
    count = regression_set.get_regression_set(state, builds).unkept_count + builds.dropped_hit_count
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
        yield _describe_retirement(state, campaign)
        return
    if campaign.close_reason is None:
        yield Reason("open", "the campaign has not finished; it advances only while it has workers")
    yield from _find_early_close(campaign)
    if message := campaign.spec.build_set.describe_repeated_build():
        yield Reason("repeated_build", message)
    yield from _find_unmet_minimums(campaign)
    for restore in state.restores.values():
        message = "the cluster was restored from a backup; whatever was saved after that backup is lost"
        if not restore.created_at:
            message = "two or more storage disks were empty, old or corrupt at once; saved data may be lost"
        yield Reason("restored", message, restore.id)
    all_builds = sorted(state.get_equivalent_builds(campaign.build_set), key=lambda item: item.id)
    waivers = _collect_waivers(state, all_builds)
    for builds in all_builds:
        yield from _find_unfinished_work(state, builds)
        yield from _find_dropped_hits(state, builds)
        yield from _find_unresolved_divergences(builds)
        yield from fix_reasons.find_inconclusive_fixes(state, campaign, builds, waivers)
    yield from find_later_campaigns(state, campaign)
    yield from _find_omitted_hits(state, all_builds)
    yield from _find_unminimized_reports(state, state.builds[campaign.build_set])
    yield from _find_unsaved_divergences(state, state.builds[campaign.build_set])
    for report, client, is_blocking, message, suspects in find_reports(state, campaign):
        if is_blocking:
            title, first_line = format_report_title(report.kind, client), message.partition("\n")[0]
            clients = (client,) if client else suspects
            summary = format_report_title(report.kind, " or ".join(clients))
            command = f"forkhunt findings show {report.id}"
            yield Reason("report", f"{title}: {first_line}", report.id, summary, report.id, clients, command)
    yield from find_unexplained_occurrences(state, campaign)


def _describe_retirement(state: CoordinatorState, campaign: CampaignState) -> Reason:
    """It has no subject: a waiver would give a `clean` that no later evidence could revoke."""
    if retirement.is_pruned(state, state.builds[campaign.build_set].digest_key):
        return Reason("retired", "these builds were retired and then pruned, so they get no more tests")
    is_automatic = retirement.get_retirement(state, state.builds[campaign.build_set]).actor == SYSTEM_ACTOR
    cause = "later releases have followed them" if is_automatic else "an admin has retired them"
    message = f"these builds are no longer tested against new evidence, because {cause}"
    return Reason("retired", message, command=f"forkhunt campaign revive {campaign.id}")


def _find_early_close(campaign: CampaignState) -> Iterator[Reason]:
    spec = campaign.spec
    if campaign.close_reason is None:
        return
    is_early = campaign.is_below_limit()
    if campaign.close_reason == "duration":
        missing_s = math.ceil(campaign.compute_missing_work_s())
        progress = f"other work had used up its duration; core-seconds of search missing: {missing_s:,}"
    elif spec.duration_s is not None:
        progress = f"{campaign.elapsed_s:,.0f} of {spec.duration_s:,.10g} s"
    elif spec.core_hours is not None:
        progress = f"{campaign.search_cpu_seconds / 3600:,.4g} of {spec.core_hours:,.10g} core-hours"
    elif spec.scenario_limit is not None:
        progress = f"{campaign.explored_count:,} of {spec.scenario_limit:,} scenarios"
    else:
        is_early = campaign.close_reason != "stopped"
        progress = f"{campaign.explored_count:,} scenarios"
    if is_early:
        events = {"stopped": "was stopped", "failures": "was closed by failed units"}
        event = events.get(campaign.close_reason, "was closed")
        subject = compute_id("stop", campaign.id, campaign.close_reason)
        yield Reason("stopped", f"the campaign {event} after {progress}", subject)


def _find_unmet_minimums(campaign: CampaignState) -> Iterator[Reason]:
    statistics, gate, repeated = campaign.statistics, campaign.spec.gate, campaign.repeated_counts
    fired_count = sum(statistics.get_fault_counts().values()) - repeated.get(FIRED_FAULTS_KEY, 0)
    counts = {
        "unique scenarios": (statistics.unique_scenario_count, gate.min_unique_scenarios),
        "faults that fired": (fired_count, gate.min_fired_faults),
    }
    for name in campaign.spec.build_set.builds:
        description = f"heights at which {name} was compared with another build"
        compared_count = statistics.compared_counts.get(name, 0) - repeated.get(name, 0)
        counts[description] = (compared_count, gate.min_compared_heights)
    for upgrade in (format_upgrade(pair) for pair in campaign.spec.search.upgrades if pair[0] != pair[1]):
        counts[f"runs with an upgrade from {upgrade}"] = (statistics.upgrade_counts.get(upgrade, 0), 1)
    for description, (count, minimum) in counts.items():
        if count < minimum:
            yield Reason("minimum", f"{description}: {count}, below the minimum of {minimum}")
    unfired_count, scenario_count = statistics.unfired_scenario_count, statistics.scenario_count
    if gate.min_fired_faults and unfired_count > tuning.MAX_UNFIRED_SCENARIO_SHARE * scenario_count:
        yield Reason(
            "minimum", f"scenarios in which none of the faults fired: {unfired_count} of {scenario_count}"
        )


def _find_unfinished_work(state: CoordinatorState, builds: BuildState) -> Iterator[Reason]:
    for kind, count in reruns.count_tasks(state, builds).items():
        yield Reason("work", f"unfinished {kind} tasks: {count}")
    if builds.pending_occurrences:
        quarantined = {getattr(task, "occurrence", None) for task in builds.quarantined.values()}
        if count := len(builds.pending_occurrences.keys() - quarantined):
            yield Reason("work", f"divergences that await confirmation: {count}")
    if builds.incomplete_reruns:
        subject = compute_id("rejected", builds.id, sorted(builds.incomplete_reruns))
        message = (
            "scenarios are unchecked: the plug-in rejects them, they exceed the simulator's limits, "
            "or `upgrades` does not say between which builds to run their upgrade"
        )
        detail = f"scenarios are unchecked, such as one with this error: {builds.rejection}"
        yield Reason("rejected", detail if builds.rejection else message, subject, summary=message)
    for task_id, task in builds.quarantined.items():
        failures = builds.failures[task_id]
        summary = f"task {task_id} failed {len(failures)} times"
        subject = task_id
        # A recheck can grow, and a waiver must not cover the scenarios that are added later.
        if isinstance(task, RecheckTask):
            subject += f"-{sum(map(len, state.reproductions[task.item].values()))}"
        yield Reason("quarantined", f"{summary}: {failures[-1].failure.message}", subject, summary)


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
            yield Reason("unsaved", message, compute_id("unsaved", subjects))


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


def _find_unresolved_divergences(builds: BuildState) -> Iterator[Reason]:
    for task_id, message in builds.unreproduced.items():
        summary = "a divergence did not reproduce"
        yield Reason("unreproduced", f"{summary}: {message}", task_id, summary)
    for finding, count in builds.hits.items():
        message = f"divergences attributed to {finding}, which has not passed its replays: {count}"
        yield Reason("unconfirmed", message, _compute_hits_subject(builds, finding))
