"""The reasons that concern a campaign itself: its end, its minimums and its retirement."""

import math
from collections.abc import Iterator

from forkhunt.cluster import next_steps
from forkhunt.cluster.api import Reason, compute_id
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state import retirement
from forkhunt.cluster.coordinator.state.decision_records import SYSTEM_ACTOR
from forkhunt.cluster.coordinator.state.state import (
    FIRED_FAULTS_KEY,
    CampaignState,
    CoordinatorState,
)
from forkhunt.cluster.next_steps import ADMIN, NextStep
from forkhunt.model.campaign import MAX_CORE_HOURS, MAX_DURATION_S, MAX_SEED, format_duration
from forkhunt.model.upgrades import format_upgrade


def find_campaign_reasons(campaign: CampaignState) -> Iterator[Reason]:
    """Yield what the search of `campaign` lacks for `clean`."""
    wait = next_steps.create_wait_step(campaign.id)
    if campaign.close_reason is None:
        reason = Reason("open", "the campaign has not finished; it advances only while it has workers")
        spec = campaign.spec
        has_limit = spec.duration_s or spec.scenario_limit or spec.core_hours
        stop = NextStep(
            ADMIN, "stop the campaign, which has no limit", f"forkhunt campaign stop {campaign.id}"
        )
        yield (wait if has_limit else stop).add_to(reason)
    yield from _find_early_close(campaign)
    if message := campaign.spec.build_set.describe_repeated_build():
        yield next_steps.REPLACE_BUILDS.add_to(Reason("repeated_build", message))
    yield from map(
        (_create_longer_step(campaign) if campaign.close_reason else wait).add_to,
        _find_unmet_minimums(campaign),
    )


def describe_retirement(state: CoordinatorState, campaign: CampaignState) -> Reason:
    """It has no subject: a waiver would give a `clean` that no later evidence could revoke."""
    if retirement.is_pruned(state, state.builds[campaign.build_set].digest_key):
        message = "these builds were retired and then pruned, so they get no more tests"
        return next_steps.REPLACE_BUILDS.add_to(Reason("retired", message))
    is_automatic = retirement.get_retirement(state, state.builds[campaign.build_set]).actor == SYSTEM_ACTOR
    cause = "later releases have followed them" if is_automatic else "an admin has retired them"
    message = f"these builds are no longer tested against new evidence, because {cause}"
    step = NextStep(ADMIN, "have the builds tested again", f"forkhunt campaign revive {campaign.id}")
    return step.add_to(Reason("retired", message))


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
        reason = Reason("stopped", f"the campaign {event} after {progress}", subject)
        reason.waiver_command = next_steps.format_waiver_command(campaign.id, subject)
        step = NextStep(ADMIN, "resume the campaign", f"forkhunt campaign start {campaign.id}")
        if "stopped" in campaign.closes:
            step = _create_new_campaign_step(campaign, "a whole", f"--seed {(spec.seed + 1) & MAX_SEED}")
        elif campaign.close_reason == "failures":
            step = next_steps.create_retry_step(campaign.id)
        yield step.add_to(reason)


def _create_new_campaign_step(campaign: CampaignState, kind: str, option: str) -> NextStep:
    action = f"run {kind} campaign on these builds, and ask for its verdict instead"
    return NextStep(ADMIN, action, f"forkhunt campaign start {campaign.id} {option}")


def _create_longer_step(campaign: CampaignState) -> NextStep:
    spec, statistics = campaign.spec, campaign.statistics
    if spec.duration_s:
        option = f"--duration {format_duration(min(MAX_DURATION_S, 2 * spec.duration_s))}"
    elif spec.core_hours:
        option = f"--core-hours {min(MAX_CORE_HOURS, 2 * spec.core_hours):.10g}"
    else:
        count = max(spec.scenario_limit or 0, statistics.scenario_count, spec.gate.min_unique_scenarios)
        option = f"--scenarios {min(MAX_SEED, 2 * count)}"
    return _create_new_campaign_step(campaign, "a longer", option)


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
