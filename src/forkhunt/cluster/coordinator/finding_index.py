"""Groups a campaign's findings by client and status, without delaying other requests."""

import asyncio
import time
from collections import defaultdict
from itertools import chain, islice
from typing import Annotated, Final, NamedTuple, get_args

from msgspec import Meta, Struct

from forkhunt.cluster import api
from forkhunt.cluster.coordinator import tuning, views
from forkhunt.cluster.coordinator.state import BuildState, CampaignState, CoordinatorState

STATUSES: Final[tuple[api.FindingStatus, ...]] = get_args(api.FindingStatus)


class GroupQuery(Struct, forbid_unknown_fields=True):
    """Selects one page of the findings of a `client` and a `status`."""

    client: str | None = None
    status: api.FindingStatus | None = None
    offset: Annotated[int, Meta(ge=0, lt=1 << 31)] = 0
    limit: Annotated[int, Meta(ge=1, le=api.MAX_PAGE_LENGTH)] = 100


class _Index(NamedTuple):
    """`groups` holds finding ids by client and status. The client None has all findings."""

    saved_counts: list[int]
    expires_at: float
    groups: dict[str | None, dict[api.FindingStatus, list[str]]]


class FindingIndex:
    """A reused index has every saved finding, but the progress of rechecks in it can be seconds old."""

    def __init__(self, state: CoordinatorState):
        self._state = state
        self._indexes: dict[str, _Index] = {}
        self._lock = asyncio.Lock()

    async def query_findings(
        self, campaign: CampaignState, query: GroupQuery, reader_client: str | None
    ) -> api.FindingGroups:
        """Return the counts and the page that a reader limited to `reader_client`, if any, may see."""
        groups = (await self._get_index(self._state.builds[campaign.build_set])).groups
        if reader_client is not None:
            groups = {key: groups.get(reader_client, {}) for key in (None, reader_client)}
        selected = [
            groups.get(query.client, {}).get(status, [])
            for status in STATUSES
            if query.status in (None, status)
        ]
        page = islice(chain(*selected), query.offset, query.offset + query.limit)
        return api.FindingGroups(
            reader_client=reader_client,
            counts={
                client: {status: len(ids) for status, ids in group.items()}
                for client, group in groups.items()
                if client is not None
            },
            match_count=sum(map(len, selected)),
            findings=[
                views.describe_finding(self._state, self._state.findings[key], campaign) for key in page
            ],
        )

    async def _get_index(self, builds: BuildState) -> _Index:
        async with self._lock:
            saved_counts = [len(other.saved) for other in self._state.builds.values()]
            index = self._indexes.pop(builds.id, None)
            if index is None or index.saved_counts != saved_counts or index.expires_at < time.monotonic():
                index = await self._scan_findings(builds, saved_counts)
            self._indexes[builds.id] = index
            if len(self._indexes) > tuning.MAX_CACHED_INDEXES:
                del self._indexes[next(iter(self._indexes))]
            return index

    async def _scan_findings(self, builds: BuildState, saved_counts: list[int]) -> _Index:
        groups: dict[str | None, dict[api.FindingStatus, list[str]]] = defaultdict(lambda: defaultdict(list))
        ids = list(self._state.finding_ids)
        cpu_seconds = 0.0
        for start in range(0, len(ids), tuning.FINDINGS_PER_STEP):
            started_at = time.thread_time()
            for finding in ids[start : start + tuning.FINDINGS_PER_STEP]:
                if status := views.get_finding_status(self._state, builds, finding):
                    for client in (None, *self._state.findings[finding].occurrence.cause.clients):
                        groups[client][status].append(finding)
            cpu_seconds += time.thread_time() - started_at
            await asyncio.sleep(0)
        return _Index(saved_counts, time.monotonic() + tuning.INDEX_REUSE_FACTOR * cpu_seconds, groups)
