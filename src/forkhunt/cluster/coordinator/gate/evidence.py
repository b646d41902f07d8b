"""What a verdict is worth: how much was searched, and what never ran. It changes no verdict."""

from collections.abc import Iterable
from functools import lru_cache
from itertools import chain, islice, pairwise
from typing import Final

from forkhunt.cluster.api import BuildSet, ChangedFunction, CodeChanges, SearchSummary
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
    if state.change_cache[0] != len(state.campaigns):
        state.change_cache = len(state.campaigns), {}  # Drops those of builds that have retired.
    base, cache, changes = state.campaigns.get(campaign.base), state.change_cache[1], {}
    for client in sorted(campaign.spec.build_set.builds):
        total = campaign.coverage[client].total if client in campaign.coverage else None
        if total and total.unavailable_reason and not total.executed:
            changes[client] = CodeChanges(unavailable_reason=f"no coverage; {total.unavailable_reason}")
        elif base:
            # Both only grow. A daemon can have 20,000 changed functions, too many to visit in each query.
            counts = total and total.executed.count_functions(), len(state.function_hashes)
            key = campaign.id, client, limit
            if key not in cache or cache[key][0] != counts:
                cache[key] = counts, _compare_build(state, campaign, base, client, limit)
            changes[client] = cache[key][1]
    return changes


def find_base(state: CoordinatorState, build_set: BuildSet, clean_keys: Iterable[str]) -> str:
    """Return a campaign of the last release before `build_set`, whose campaign starts now, or "".

    That is the last one that was `clean` when an active one started, if any. A blocked candidate was never
    shipped, but a shipped release can be blocked by now.
    """
    activity, index = state.get_activity(), state.campaign_index
    campaigns = [item for item in index.list_latest() if item.spec.build_set.protocol == build_set.protocol]
    campaigns += map(index.get_last_campaign, activity.by_protocol[build_set.protocol].active)
    own_key = build_set.get_digest_key()
    end = get_release_order(state, own_key) if activity.by_digest_key.get(own_key) else None
    for keys in (
        set(clean_keys).union(*(item.clean_keys for item in campaigns)),
        {state.builds[item.build_set].digest_key for item in campaigns},
    ):
        orders = (get_release_order(state, key) for key in keys if activity.by_digest_key.get(key))
        if earlier := [order for order in orders if end is None or order < end]:
            return max(earlier)[-1]
    return ""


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
    old, new = map(decode_function_hashes, (old_table, new_table))
    old_items = {item for file, hashes in old.items() if new.get(file) != hashes for item in hashes.items()}
    changes = {
        file: frozenset(name for name, _ in hashes.items() - old_items)
        for file, hashes in new.items()
        if old.get(file) != hashes
    }
    return CodeSet(functions={file: names for file, names in changes.items() if names})
