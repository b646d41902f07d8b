"""The events that `GET /v1/events` and webhooks deliver (docs/events.md). None describes a bug."""

from typing import Final, Literal

from msgspec import Struct

from forkhunt.model.campaign import Labels

FIRST_CURSOR: Final = "start"
LATEST_CURSOR: Final = "latest"

EventKind = Literal["finding", "report", "fix", "verdict"]
EventStatus = Literal[
    "new", "returned", "reassigned",
    "inconclusive", "closed", "fixed",
    "clean", "blocked", "incomplete", "superseded",
]  # fmt: skip


class Event(Struct):
    """Copies of an event have one `id`. `cursor` follows it, and `item` is a finding or a report.

    `clients` are the suspects of `item`, or the builds of a verdict. Their limited readers see the event.
    """

    id: str
    cursor: str
    kind: EventKind
    status: EventStatus
    campaign: str
    item: str | None
    clients: tuple[str, ...]
    ticket: str | None
    created_at: float
    text: str
    labels: Labels = Labels()


class EventPage(Struct):
    """`cursor` follows `events`, and those that the reader may not see. With `has_more`, others follow."""

    events: list[Event]
    cursor: str
    has_more: bool
