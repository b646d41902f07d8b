"""Lists campaigns without delaying other requests. Each status takes time for every build set."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Annotated

from msgspec import Meta, Struct

from forkhunt.cluster.api import MAX_PAGE_LENGTH, CampaignStatus
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState


class CampaignQuery(Struct, forbid_unknown_fields=True):
    """Selects the latest `limit` campaigns that precede the campaign `before` and have `digest_key`."""

    before: str | None = None
    limit: Annotated[int, Meta(ge=1, le=MAX_PAGE_LENGTH)] | None = None
    digest_key: str | None = None


def select_campaigns(state: CoordinatorState, query: CampaignQuery) -> tuple[list[str], str | None]:
    """Return the ids that `query` selects, oldest first, and the `before` of the preceding page, if any."""
    end = query.before and state.get_campaign(query.before).get_start_order()
    ids = [
        item.id
        for item in sorted(state.campaigns.values(), key=CampaignState.get_start_order)
        if (not end or item.get_start_order() < end)
        and query.digest_key in (None, state.builds[item.build_set].digest_key)
    ]
    page = ids[-(query.limit or len(ids)) :]
    return page, page[0] if len(page) < len(ids) else None


async def read_statuses(
    state: CoordinatorState, ids: Sequence[str], read_status: Callable[[str], Awaitable[CampaignStatus]]
) -> list[CampaignStatus]:
    """Return the statuses of the campaigns `ids`. Those of one step share a read of the log."""
    step_length = max(1, tuning.BUILD_SET_VISITS_PER_STEP // max(1, len(state.builds)))
    statuses: list[CampaignStatus] = []
    for start in range(0, len(ids), step_length):
        statuses += await asyncio.gather(*map(read_status, ids[start : start + step_length]))
    return statuses
