"""Turns stored events into those that readers and webhooks get."""

import asyncio
import re
import zlib
from collections.abc import Container
from typing import Annotated, Final

from msgspec import Meta, Struct

from forkhunt.cluster.api import MAX_PAGE_LENGTH, compute_id
from forkhunt.cluster.coordinator.http.notifications.announcer import Announcer
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.coordinator.state.events import StoredEvent
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.event_api import FIRST_CURSOR, LATEST_CURSOR, Event, EventPage, EventStatus
from forkhunt.cluster.records import EventAdded
from forkhunt.cluster.streams import Lengths
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.transport.serving import Call

_CURSOR_PART: Final = re.compile(r"([0-9a-f]{1,14})\.([0-9a-f]{1,14})-")
_TEXTS: Final[dict[EventStatus, str]] = {
    "new": "{item} is new in {campaign}",
    "returned": "{item} has returned in {campaign}",
    "reassigned": "{item} has other suspects now",
    "inconclusive": "the fix of {item} is inconclusive in {campaign}",
    "closed": "the fix of {item} is accepted by a closure in {campaign}",
    "fixed": "{item} is fixed in {campaign}",
    "clean": "{campaign} is clean",
    "blocked": "{campaign} is blocked",
    "incomplete": "{campaign} is incomplete",
    "superseded": "{campaign} had a verdict that a later event replaces",
}


class _EventQuery(Struct, forbid_unknown_fields=True):
    after: str = FIRST_CURSOR
    limit: Annotated[int, Meta(ge=1, le=MAX_PAGE_LENGTH)] = MAX_PAGE_LENGTH


def format_cursor(cursor: Lengths) -> str:
    """Return the text of `cursor`. Its checksum keeps a damaged copy from skipping events."""
    text = "".join(f"{stream:x}.{end:x}-" for stream, end in sorted(cursor.items()))
    return f"{text}{zlib.crc32(text.encode()):08x}" if text else FIRST_CURSOR


def parse_cursor(text: str) -> Lengths:
    """Invert `format_cursor`, or raise `RequestError`."""
    text = text.strip().lower()
    cursor = {int(stream, 16): int(end, 16) for stream, end in _CURSOR_PART.findall(text)}
    if format_cursor(cursor) != text:
        raise RequestError(
            400,
            f"invalid cursor {text[:100]!r}: expected that of an event, {FIRST_CURSOR} or {LATEST_CURSOR}",
        )
    return cursor


def is_event_selected(record: EventAdded, client: str | None, kinds: Container[str] | None = None) -> bool:
    """Test whether a reader or a webhook that is limited to `client` and to `kinds` gets `record`."""
    return (client is None or client in record.clients) and (kinds is None or record.kind in kinds)


class EventReader:
    """A `clean` event is shown as such only while the gate says so."""

    def __init__(self, log: ReplicatedLog, state: CoordinatorState, announcer: Announcer):
        self._log = log
        self._state = state
        self._announcer = announcer

    async def list_events(self, call: Call) -> EventPage:
        """Answer `GET /v1/events`."""
        query = call.read_query(_EventQuery)
        is_latest = query.after.strip().lower() == LATEST_CURSOR
        cursor = {} if is_latest else parse_cursor(query.after)
        await self._log.synchronize()
        if is_latest:
            return EventPage([], format_cursor(self._state.events.get_latest_cursor()), False)
        page = list(self._state.events.list_events(cursor, query.limit + 1))
        visible = [
            item for item in page[: query.limit] if is_event_selected(item[0].record, call.identity.client)
        ]
        cursor = page[: query.limit][-1][1] if page else cursor
        return EventPage(await self.describe_events(visible), format_cursor(cursor), len(page) > query.limit)

    async def describe_events(self, page: list[tuple[StoredEvent, Lengths]]) -> list[Event]:
        """Return the events of `page`, which has the cursor that follows each."""
        ids = [stored.record.campaign for stored, _ in page if self._is_latest_clean(stored)]
        reads = (self._announcer.announce_verdict(self._state.campaigns[key]) for key in ids)
        if any(verdict.verdict != "clean" for verdict in await asyncio.gather(*reads)):
            # Without the event that replaces it, a verdict that is `clean` again would not be announced.
            await self._log.save_records()
        return [self._describe_event(stored, cursor) for stored, cursor in page]

    def _is_latest_clean(self, stored: StoredEvent) -> bool:
        subject = self._state.events.subjects[stored.record.subject]
        return stored.record.status == "clean" and subject.latest[:3] == stored[:3]

    def _describe_event(self, stored: StoredEvent, cursor: Lengths) -> Event:
        record = stored.record
        status = (
            "superseded" if record.status == "clean" and not self._is_latest_clean(stored) else record.status
        )
        ticket = self._state.get_ticket(record.item) if record.item else None
        item = f"{record.item} ({', '.join(record.clients)})" if record.clients else record.item
        labels = self._state.campaigns[record.campaign].spec.labels
        campaign = f"{record.campaign} ({labels.name})" if labels.name else record.campaign
        text = _TEXTS[status].format(item=item, campaign=campaign) + (f": {ticket}" if ticket else "")
        content = record.kind, record.status, record.subject, record.campaign, record.clients
        return Event(
            id=compute_id("event", *content, record.is_settled, record.generation, record.restore_key),
            cursor=format_cursor(cursor),
            kind=record.kind,
            status=status,
            campaign=record.campaign,
            item=record.item,
            clients=record.clients,
            ticket=ticket,
            created_at=record.created_at,
            text=text,
            labels=labels,
        )
