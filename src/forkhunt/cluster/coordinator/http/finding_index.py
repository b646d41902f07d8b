"""Groups a campaign's findings by client and status, without delaying other requests."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable
from itertools import chain, islice
from typing import Annotated, Final, NamedTuple, get_args

from msgspec import Meta, Struct

from forkhunt.cluster import api
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.cluster.coordinator.http import access, views
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState
from forkhunt.cluster.streams import Lengths, covers_lengths
from forkhunt.model.finding import Cause

STATUSES: Final[tuple[api.FindingStatus, ...]] = get_args(api.FindingStatus)
# The group of the findings that suspect no client. It is not a valid client name.
UNATTRIBUTED: Final = "(unattributed)"
# A sort cannot yield to other requests, so a longer list stays in id order.
MAX_SORTED_LENGTH: Final = 2000
MAX_LISTED_MERGES: Final = 20


class GroupQuery(Struct, forbid_unknown_fields=True):
    """Selects one page of the findings of a `client` and a `status`.

    With `fold`, a merged finding is listed under its target, and a status is ordered by client and summary.
    """

    client: str | None = None
    status: api.FindingStatus | None = None
    offset: Annotated[int, Meta(ge=0, lt=1 << 31)] = 0
    limit: Annotated[int, Meta(ge=1, le=api.MAX_PAGE_LENGTH)] = 100
    fold: bool = False


class _Index(NamedTuple):
    """`groups` holds finding ids by client and status. The client None has all findings.

    `merged` holds the ids that are not in `groups`, by the id of their target. The scan began after the
    records of `applied`.
    """

    applied: Lengths
    groups: dict[str | None, dict[api.FindingStatus, list[str]]]
    merged: dict[str, list[str]]


class FindingIndex:
    """Requests share a scan only if it began after every record that had been applied when they arrived."""

    def __init__(self, state: CoordinatorState):
        self._state = state
        self._indexes: dict[tuple[str, bool], _Index] = {}
        self._lock = asyncio.Lock()

    async def query_findings(
        self, campaign: CampaignState, query: GroupQuery, reader_client: str | None
    ) -> api.FindingGroups:
        """Return the counts and the page that a reader limited to `reader_client`, if any, may see."""
        _, groups, merged = await self._get_index(campaign, query.fold)
        if reader_client is not None:
            own = {status: list(ids) for status, ids in groups.get(reader_client, {}).items()}
            for status, ids in groups.get(UNATTRIBUTED, {}).items():
                own.setdefault(status, []).extend(ids)
            # A group has the client names of the campaign, and visibility those of each finding's builds.
            for ids in own.values():
                ids[:] = [key for key in ids if access.is_finding_visible(self._state, key, reader_client)]
            own = {status: ids for status, ids in own.items() if ids}
            groups = {None: own, reader_client: own}
        selected = [
            groups.get(query.client, {}).get(status, [])
            for status in STATUSES
            if query.status in (None, status)
        ]
        page = list(islice(chain(*selected), query.offset, query.offset + query.limit))

        def describe_findings(ids: Iterable[str]) -> list[api.Finding]:
            visible = (key for key in ids if access.is_finding_visible(self._state, key, reader_client))
            shown = (views.get_finding(self._state, key, reader_client, campaign) for key in visible)
            return [views.describe_finding(self._state, saved, campaign, reader_client) for saved in shown]

        return api.FindingGroups(
            reader_client=reader_client,
            counts={
                client: {status: len(ids) for status, ids in group.items()}
                for client, group in groups.items()
                if client is not None
            },
            match_count=sum(map(len, selected)),
            findings=describe_findings(page),
            merged={key: describe_findings(merged[key][:MAX_LISTED_MERGES]) for key in page if key in merged},
        )

    async def _get_index(self, campaign: CampaignState, is_folded: bool) -> _Index:
        required, key = dict(self._state.applied), (campaign.build_set, is_folded)
        async with self._lock:
            index = self._indexes.pop(key, None)
            if index is None or not covers_lengths(index.applied, required):
                index = await self._scan_findings(campaign, is_folded)
            self._indexes[key] = index
            if len(self._indexes) > tuning.MAX_CACHED_INDEXES:
                del self._indexes[next(iter(self._indexes))]
            return index

    async def _scan_findings(self, campaign: CampaignState, is_folded: bool) -> _Index:
        builds, applied = self._state.builds[campaign.build_set], dict(self._state.applied)
        groups: dict[str | None, dict[api.FindingStatus, list[str]]] = defaultdict(lambda: defaultdict(list))
        merged: dict[str, list[str]] = defaultdict(list)
        ids = list(self._state.finding_ids)
        causes: dict[str, Cause] = {}
        for start in range(0, len(ids), tuning.FINDINGS_PER_STEP):
            for finding in ids[start : start + tuning.FINDINGS_PER_STEP]:
                if not (status := views.get_finding_status(self._state, builds, finding)):
                    continue
                is_merged = finding in self._state.merges
                if is_folded and is_merged and (target := self._find_fold_target(campaign, finding, status)):
                    merged[target].append(finding)
                    continue
                causes[finding] = self._get_cause(campaign, finding)
                for client in (None, *(causes[finding].clients or [UNATTRIBUTED])):
                    groups[client][status].append(finding)
            await asyncio.sleep(0)
        for members in (members for group in groups.values() for members in group.values()):
            if is_folded and len(members) <= MAX_SORTED_LENGTH:
                members.sort(key=lambda key: (causes[key].clients, causes[key].summary))
                await asyncio.sleep(0)
        return _Index(applied, groups, merged)

    def _find_fold_target(
        self, campaign: CampaignState, finding: str, status: api.FindingStatus
    ) -> str | None:
        """Return the last finding in the merge chain, unless it would hide the `status` or a client."""
        target = grouping.list_merge_chain(self._state, finding)[-1]
        if target == finding:
            return None
        target_status = views.get_finding_status(self._state, self._state.builds[campaign.build_set], target)
        has_clients = set(self._get_cause(campaign, finding).clients) <= set(
            self._get_cause(campaign, target).clients
        )
        return target if has_clients and target_status in STATUSES[: STATUSES.index(status) + 1] else None

    def _get_cause(self, campaign: CampaignState, finding: str) -> Cause:
        saved = views.get_finding(self._state, finding, None, campaign)
        return views.bind_cause(self._state, saved, self._state.builds[campaign.build_set])
