"""What a verdict is worth: how much was searched, and what never ran. It changes no verdict."""

from functools import lru_cache
from itertools import chain, islice, pairwise
from typing import Final

from forkhunt.cluster.api import ChangedFunction, CodeChanges, SearchSummary
from forkhunt.cluster.coordinator.gate.fixes import get_release_order
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.model.coverage import CodeSet, decode_function_hashes

# The late part of a campaign has at least this share of its scenarios.
_LATE_SHARE: Final = 0.1
# Above the builds of all active releases.
_CACHED_COMPARISON_COUNT: Final = 256


def summarize_search(campaign: CampaignState) -> SearchSummary:
    """Return the figures of `campaign`. Those of states come from its timeline, which no order changes."""
    buckets = [bucket for bucket in campaign.timeline.buckets if bucket.scenario_count]
    summary = SearchSummary(
        campaign.statistics.scenario_count,
        round(campaign.search_cpu_seconds / 3600, 4),
        buckets[-1].feature_count if buckets else 0,
    )
    scenario_count = state_count = 0
    for later, earlier in pairwise(reversed(buckets) if summary.state_count else ()):
        scenario_count += later.scenario_count
        # A new generation of the corpus starts again from nothing.
        gain = later.feature_count - earlier.feature_count
        state_count += gain if gain >= 0 else later.feature_count
        if scenario_count >= _LATE_SHARE * summary.scenario_count:
            summary.late_scenario_count, summary.late_state_count = scenario_count, state_count
            break
    return summary


def describe_changes(
    state: CoordinatorState, campaign: CampaignState, limit: int | None = None
) -> dict[str, CodeChanges]:
    """Return, by client, up to `limit` of the functions that changed since the last release and never ran."""
    base, changes = _find_base(state, campaign), {}
    for client in sorted(campaign.spec.build_set.builds):
        total = campaign.coverage[client].total if client in campaign.coverage else None
        if total and total.unavailable_reason and not total.executed:
            changes[client] = CodeChanges(unavailable_reason=f"no coverage; {total.unavailable_reason}")
        elif base:
            changes[client] = _compare_build(state, campaign, base, client, limit)
    return changes


def _find_base(state: CoordinatorState, campaign: CampaignState) -> CampaignState | None:
    """Return a campaign of the last release that was `clean` when a later one started, or else of the last.

    A blocked candidate was never shipped. A shipped release can be blocked by now.
    """
    campaign_count, bases = state.base_cache
    if campaign_count != len(state.campaigns):
        state.base_cache = len(state.campaigns), (bases := {})
    if campaign.id not in bases:
        activity, builds = state.get_activity(), state.builds[campaign.build_set]
        end, protocol = get_release_order(state, builds.digest_key), builds.build_set.protocol
        earlier = [
            item
            for item in state.campaigns.values()
            if item.get_start_order() <= campaign.get_start_order()
            and item.spec.build_set.protocol == protocol
        ]
        bases[campaign.id] = None
        clean_keys = set().union(*(item.clean_keys for item in earlier)) & activity.by_digest_key.keys()
        for keys in clean_keys, {state.builds[item.build_set].digest_key for item in earlier}:
            if orders := [order for key in keys if (order := get_release_order(state, key)) < end]:
                bases[campaign.id] = state.campaigns[max(orders)[-1]]
                break
    return bases[campaign.id]


def _compare_build(
    state: CoordinatorState, campaign: CampaignState, base: CampaignState, client: str, limit: int | None
) -> CodeChanges:
    digest = campaign.spec.build_set.builds[client].digest
    old_digests = {name: build.digest for name, build in sorted(base.spec.build_set.builds.items())}
    if same := [name for name, other in old_digests.items() if other == digest]:
        return CodeChanges(base.id, same[0])
    if (new := state.get_function_hashes(digest)) is None:
        return CodeChanges(base.id, unavailable_reason="its functions are not known yet")
    # The name of a build can have its version. The closest of the earlier builds then stands for it.
    names = [client] if client in old_digests else list(old_digests)
    tables = {name: table for name in names if (table := state.get_function_hashes(old_digests[name]))}
    if not tables:
        return CodeChanges(base.id, unavailable_reason="the functions of the earlier build were not recorded")
    name = min(tables, key=lambda key: list_changed_functions(tables[key], new).count_functions())
    changed = list_changed_functions(tables[name], new)
    unexecuted = (
        changed - campaign.coverage[client].total.executed if client in campaign.coverage else changed
    )
    functions = chain.from_iterable(
        (ChangedFunction(function, file or None) for function in sorted(unexecuted.functions[file]))
        for file in sorted(unexecuted.functions)
    )
    counts = changed.count_functions(), unexecuted.count_functions()
    return CodeChanges(base.id, name, *counts, list(islice(functions, limit)))


@lru_cache(maxsize=_CACHED_COMPARISON_COUNT)
def list_changed_functions(old_table: bytes, new_table: bytes) -> CodeSet:
    """Return the functions that are new or differ. Paths are ignored, because they can have a version."""
    old = {item for hashes in decode_function_hashes(old_table).values() for item in hashes.items()}
    changes = {
        file: frozenset(name for name, _ in hashes.items() - old)
        for file, hashes in decode_function_hashes(new_table).items()
    }
    return CodeSet(functions={file: names for file, names in changes.items() if names})
