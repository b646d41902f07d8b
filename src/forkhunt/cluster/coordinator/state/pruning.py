"""Replaces what the bulk records of a build set have added to the state by the summary that outlives them.

A coordinator that replays the log can meet any subset of those records, because each storage node frees them
by itself. After the summary, the state does not depend on that subset.
"""

import copy

from msgspec import Struct

from forkhunt.cluster import records
from forkhunt.cluster.api import compute_id
from forkhunt.cluster.coordinator.state import retirement
from forkhunt.cluster.coordinator.state.seeds import ScenarioCounter
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.tasks import AuditTask, ExploreTask


def create_summary(state: CoordinatorState, builds: BuildState, actor: str) -> records.BuildSetPruned:
    """Return the record that prunes `builds`, which is retired and idle."""
    campaigns = {
        campaign.id: records.CampaignTotals(*_get_fields(campaign, records.CampaignTotals))
        for campaign in state.campaign_index.list_campaigns(builds.id)
    }
    totals = records.BuildSetTotals(*_get_fields(builds, records.BuildSetTotals))
    return records.BuildSetPruned(builds.id, actor, builds.hits, builds.untested_counts, totals, campaigns)


def is_summarized(builds: BuildState) -> bool:
    """Test whether a summary has all evidence of the bulk records. A late result can add to that."""
    return builds.summary_key == _compute_key(builds.hits, builds.untested_counts)


def apply_summary(state: CoordinatorState, record: records.BuildSetPruned) -> None:
    """Evidence only grows, because a result can be concurrent with `record`. The totals are only shown."""
    builds = state.builds[record.build_set]
    for finding, count in record.hits.items():
        added_count = max(0, count - builds.hits.get(finding, 0))
        for table in (builds.hits, state.hit_counts):
            table[finding] = table.get(finding, 0) + added_count
    for symptom, count in record.untested_counts.items():
        builds.untested_counts[symptom] = max(count, builds.untested_counts.get(symptom, 0))
    builds.summary_key = _compute_key(record.hits, record.untested_counts)
    _set_fields(builds, record.totals)
    tasks = (*builds.get_tasks(ExploreTask).values(), *builds.get_tasks(AuditTask).values())
    for task in (*tasks, *builds.quarantined.values()):
        if isinstance(task, ExploreTask | AuditTask):
            builds.remove_task(task.id)
    for campaign in state.campaign_index.list_campaigns(builds.id):
        if totals := record.campaigns.get(campaign.id):
            _set_fields(campaign, totals)
        campaign.open_unit_count = campaign.reserved_count = campaign.quarantined_unit_count = 0
        campaign.explored_scenarios, campaign.unique_scenarios = ScenarioCounter(), ScenarioCounter()
        campaign.distinct_counters, campaign.coverage = {}, {}
        state.campaign_index.update_campaign(campaign)
    retirement.update_retirement(state, builds)


def _compute_key(hits: dict[str, int], untested_counts: dict[str, int]) -> str:
    return compute_id("summary", sorted(hits.items()), sorted(untested_counts.items()))


def _get_fields(owner: Struct, fields_type: type[Struct]) -> list:  # type: ignore[type-arg]
    return [getattr(owner, name) for name in fields_type.__struct_fields__]


def _set_fields(owner: Struct, fields: Struct) -> None:
    for name in fields.__struct_fields__:
        setattr(owner, name, copy.deepcopy(getattr(fields, name)))
