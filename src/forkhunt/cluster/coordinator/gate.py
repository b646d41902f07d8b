"""The release gate. Merges never reach it, and `clean` is what remains when nothing else applies."""

import heapq
from collections import Counter
from collections.abc import Iterator
from itertools import islice
from typing import Final

from forkhunt.cluster.api import Reason, Verdict, compute_id
from forkhunt.cluster.coordinator.log import ReplicatedLog
from forkhunt.cluster.coordinator.state import BuildState, CampaignState, State

MAX_LISTED_ITEMS: Final = 100
ALWAYS_BLOCKING_REPORTS: Final = ("self_contradiction", "nondeterminism")


async def read_verdict(log: ReplicatedLog, state: State, campaign_id: str) -> Verdict:
    """Return the verdict from a majority read that began after this call."""
    was_closed = campaign_id in state.campaigns and state.campaigns[campaign_id].close_reason is not None
    await log.synchronize()
    verdict = evaluate_gate(state, state.get_campaign(campaign_id))
    if verdict.verdict == "clean" and not was_closed:
        # A read is not atomic: it can see the close, yet miss a unit issued just before the close.
        await log.synchronize()
        verdict = evaluate_gate(state, state.get_campaign(campaign_id))
    return verdict


def evaluate_gate(state: State, campaign: CampaignState) -> Verdict:
    """Return the verdict that `state` supports."""
    all_builds = state.get_equivalent_builds(campaign.build_set)
    waivers = state.waivers.get(all_builds[0].digest_key, {})
    saved_sets = [builds.saved for builds in all_builds]
    saved = saved_sets[0] if len(saved_sets) == 1 else set().union(*saved_sets)
    verdict = Verdict(
        "blocked",
        campaign.id,
        {name: build.digest for name, build in campaign.spec.build_set.builds.items()},
        findings=sorted(islice(saved, MAX_LISTED_ITEMS)),
        finding_count=len(saved),
        report_counts=Counter(report.kind for builds in all_builds for report in builds.reports.values()),
        waivers=heapq.nsmallest(MAX_LISTED_ITEMS, waivers.values(), key=lambda waiver: waiver.created_at),
    )
    if saved:
        verdict.reasons = [Reason("finding", f"saved findings that reproduce on these builds: {len(saved)}")]
    else:
        reasons = (reason for reason in find_obstacles(state, campaign) if reason.subject not in waivers)
        verdict.reasons = list(islice(reasons, MAX_LISTED_ITEMS))
        verdict.verdict = "incomplete" if verdict.reasons else "clean"
    return verdict


def find_obstacles(state: State, campaign: CampaignState) -> Iterator[Reason]:
    """Yield everything that forbids `clean` besides saved findings, whether it is waived or not."""
    if campaign.close_reason is None:
        yield Reason("open", "the campaign has not finished; it advances only while it has workers")
    yield from _find_unmet_minimums(campaign)
    for restore in state.restores.values():
        message = "the cluster was restored from a backup; whatever was saved after that backup is lost"
        yield Reason("restored", message, restore.id)
    for builds in state.get_equivalent_builds(campaign.build_set):
        yield from _find_unfinished_work(builds)
        yield from _find_unresolved_divergences(builds)
        for report in builds.reports.values():
            if report.kind in (*ALWAYS_BLOCKING_REPORTS, *campaign.spec.gate.blocking_reports):
                yield Reason("report", f"{report.kind}: {report.message}", report.id)


def _find_unmet_minimums(campaign: CampaignState) -> Iterator[Reason]:
    statistics, gate = campaign.statistics, campaign.spec.gate
    counts = {
        "unique scenarios": (statistics.unique_scenario_count, gate.min_unique_scenarios),
        "faults that fired": (sum(statistics.fired_counts.values()), gate.min_fired_faults),
    }
    for name in campaign.spec.build_set.builds:
        description = f"heights at which {name} was compared with another build"
        counts[description] = (statistics.compared_counts.get(name, 0), gate.min_compared_heights)
    for description, (count, minimum) in counts.items():
        if count < minimum:
            yield Reason("minimum", f"{description}: {count}, below the minimum of {minimum}")


def _find_unfinished_work(builds: BuildState) -> Iterator[Reason]:
    for kind, tasks in builds.tasks.items():
        if tasks:
            yield Reason("work", f"unfinished {kind} tasks: {len(tasks)}")
    if builds.pending_occurrences:
        quarantined = {getattr(task, "occurrence", None) for task in builds.quarantined.values()}
        if count := len(builds.pending_occurrences.keys() - quarantined):
            yield Reason("work", f"divergences that await confirmation: {count}")
    for task_id in builds.quarantined:
        failures = builds.failures[task_id]
        message = f"task {task_id} failed {len(failures)} times: {failures[-1].failure.message}"
        yield Reason("quarantined", message, task_id)


def _find_unresolved_divergences(builds: BuildState) -> Iterator[Reason]:
    for task_id, message in builds.unreproduced.items():
        yield Reason("unreproduced", f"a divergence did not reproduce: {message}", task_id)
    for finding, count in builds.hits.items():
        # The subject depends on the count, so that a waiver does not cover later hits.
        message = f"divergences attributed to {finding}, which has not passed its replays: {count}"
        yield Reason("unconfirmed", message, compute_id("hits", builds.id, finding, count))
