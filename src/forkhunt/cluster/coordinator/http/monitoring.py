"""The read-only routes behind the dashboard and Prometheus (docs/http-api.md)."""

import asyncio
import time
from collections.abc import Iterator
from itertools import islice
from typing import Final, get_args

from prometheus_client import Metric

from forkhunt.cluster import api
from forkhunt.cluster.config import READERS, Cluster
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import gate
from forkhunt.cluster.coordinator.http import views
from forkhunt.cluster.coordinator.http.campaign_list import read_statuses
from forkhunt.cluster.coordinator.http.finding_index import FindingIndex, GroupQuery
from forkhunt.cluster.coordinator.http.health import get_node_statuses
from forkhunt.cluster.coordinator.http.notifications.notifier import Notifier
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.scheduling.scheduler import Scheduler
from forkhunt.cluster.coordinator.scheduling.shares import find_awaited_builds
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.cluster.transport.metrics import create_metric, create_metrics_route
from forkhunt.cluster.transport.serving import Call, Route
from forkhunt.model.errors import UnavailableError

_CAMPAIGN_COUNTERS: Final = {
    "scenarios": "scenario_count",
    "deliveries": "delivery_count",
    "lags": "lag_count",
    "stalls": "stall_count",
    "client_failures": "client_failure_count",
}


def select_exported_campaigns(state: CoordinatorState) -> list[str]:
    """Return the open campaigns, the most recent ones, and the last of each other active build set."""
    index, active = state.campaign_index, find_awaited_builds(state) | state.get_activity().busy
    campaigns = [*index.list_open(), *(index.list_campaigns(key)[-1] for key in active)]
    recent_ids = islice(reversed(state.campaigns), tuning.RECENT_CAMPAIGN_METRIC_COUNT)
    return sorted({*recent_ids, *(campaign.id for campaign in campaigns)})


class Monitor:
    """Computes everything when it is requested, so it costs other requests nothing."""

    def __init__(
        self,
        cluster: Cluster,
        log: ReplicatedLog,
        state: CoordinatorState,
        scheduler: Scheduler,
        notifier: Notifier,
    ):
        self._cluster = cluster
        self._log = log
        self._state = state
        self._scheduler = scheduler
        self._notifier = notifier
        self._index = FindingIndex(state)
        self._probe_lock = asyncio.Lock()
        self._probe_expires_at = 0.0
        self._nodes: list[api.NodeStatus] = []

    def get_routes(self) -> list[Route]:
        """Return this part of the API."""
        return [
            Route("GET", "/v1/campaigns/{campaign}/timeline", READERS, self._get_timeline),
            Route("GET", "/v1/campaigns/{campaign}/findings", READERS, self._query_findings),
            Route("GET", "/v1/nodes", READERS, self._list_nodes),
            create_metrics_route(self._collect_metrics),
        ]

    async def _read_campaign(self, call: Call) -> CampaignState:
        await self._log.synchronize()
        return self._state.get_campaign(call.request.match_info["campaign"])

    async def _get_timeline(self, call: Call) -> api.TimelineReply:
        campaign = await self._read_campaign(call)
        timeline = campaign.timeline
        return api.TimelineReply(timeline.bucket_width_s, timeline.buckets, campaign.feature_count)

    async def _query_findings(self, call: Call) -> api.FindingGroups:
        query = call.read_query(GroupQuery)
        return await self._index.query_findings(await self._read_campaign(call), query, call.identity.client)

    async def _list_nodes(self, call: Call) -> dict[str, list[api.NodeStatus]]:
        """Needs no majority: it is most useful when there is none."""
        async with self._probe_lock:
            if time.monotonic() >= self._probe_expires_at:
                self._nodes = await asyncio.to_thread(get_node_statuses, self._cluster, "coordinator")
                self._probe_expires_at = time.monotonic() + tuning.PROBE_INTERVAL_S
        return {"nodes": self._nodes}

    async def _read_status(self, campaign_id: str) -> api.CampaignStatus:
        verdict = await gate.read_verdict(self._log, self._state, campaign_id)
        return views.describe_campaign(self._state, self._state.campaigns[campaign_id], verdict, None)

    async def _collect_metrics(self) -> list[Metric]:
        unreachable = await self._log.find_unreachable_nodes()
        started_at = time.monotonic()
        statuses: list[api.CampaignStatus] | None
        try:
            await self._log.synchronize()
            statuses = await read_statuses(
                self._state, select_exported_campaigns(self._state), self._read_status
            )
        except UnavailableError:
            statuses = None  # Without a majority, no verdict is exported: the last one could be stale.
        worker_count, executor_count = self._scheduler.count_workers()
        return [
            create_metric("majority", "Whether two storage nodes answered.", statuses is not None),
            create_metric("unreachable_storage", "Storage nodes that gave no vote.", len(unreachable)),
            create_metric("read_seconds", "Time taken to read the verdicts.", time.monotonic() - started_at),
            create_metric("applied_records", "Records applied.", sum(self._state.applied.values())),
            create_metric("workers", "Workers that poll this coordinator.", worker_count),
            create_metric("executors", "Executors of those workers.", executor_count),
            create_metric("scheduling_passes_total", "Scheduling passes.", self._scheduler.pass_count),
            create_metric("scheduling_seconds_total", "Time in those passes.", self._scheduler.pass_seconds),
            *self._notifier.collect_metrics(),
            *(self._describe_campaigns(statuses) if statuses else ()),
        ]

    def _describe_campaigns(self, statuses: list[api.CampaignStatus]) -> Iterator[Metric]:
        state = self._state
        campaigns = [state.campaigns[item.id] for item in statuses]
        verdicts = [item.verdict for item in statuses]
        names = [name for name in get_args(api.VerdictName) if name != "unavailable"]
        yield create_metric(
            "campaign_verdict",
            "1 for the campaign's verdict.",
            {(item.id, name): item.verdict.verdict == name for item in statuses for name in names},
            ("campaign", "verdict"),
        )
        gauges: dict[tuple[str, str], list[float]] = {
            ("open", "Whether the campaign issues units."): [item.close_reason is None for item in campaigns],
            ("settled", "Whether no task is left that can change the verdict."): [
                item.is_settled for item in statuses
            ],
            ("elapsed_seconds", "The used part of the duration."): [item.elapsed_s for item in campaigns],
            ("features", "Coverage features in the corpus."): [*map(state.count_features, campaigns)],
            ("findings", "Saved findings that reproduce."): [verdict.finding_count for verdict in verdicts],
        }
        for (name, description), values in gauges.items():
            samples = {(item.id,): value for item, value in zip(campaigns, values, strict=True)}
            yield create_metric(f"campaign_{name}", description, samples, ("campaign",))
        for name, field in _CAMPAIGN_COUNTERS.items():
            samples = {(item.id,): getattr(item.statistics, field) for item in campaigns}
            yield create_metric(f"campaign_{name}_total", f"The campaign's {field}.", samples, ("campaign",))
        tables = {
            ("faults_total", "Rules that fired."): [item.statistics.fired_counts for item in campaigns],
            ("reports", "Distinct reports."): [verdict.report_counts for verdict in verdicts],
            ("tasks", "Unfinished tasks."): [
                dict.fromkeys(state.builds[item.build_set].tasks, 0) | status.task_counts
                for item, status in zip(campaigns, statuses, strict=True)
            ],
        }
        for (name, description), rows in tables.items():
            counts = {
                (item.id, kind): count
                for item, row in zip(campaigns, rows, strict=True)
                for kind, count in row.items()
            }
            yield create_metric(f"campaign_{name}", description, counts, ("campaign", "kind"))
