"""The announced events, and the cursors that name a part of them (journal/decisions/events.md).

The log has no total order, so a cursor has a length for each stream. It also covers all events that the
writers of those had read, which lets it omit the streams of earlier processes.
"""

import bisect
import heapq
from collections.abc import Iterator
from itertools import islice
from typing import Final, NamedTuple

from msgspec import Struct

from forkhunt.cluster.records import EventAdded, WebhookAdvanced
from forkhunt.cluster.streams import Lengths, Position, unite_lengths

# A cursor keeps this many streams even if they are implied, for a restore that loses the later ones.
MIN_CURSOR_STREAM_COUNT: Final = 4


class StoredEvent(NamedTuple):
    """The tuple order of the first three fields follows the order in which writers have read the events."""

    sequence_number: int
    stream: int
    entry_index: int
    record: EventAdded


class Subject(Struct):
    """The `latest` of the `event_count` events on one item, or on the verdict of one campaign."""

    latest: StoredEvent
    event_count: int = 0

    @property
    def is_ambiguous(self) -> bool:
        """Whether an event is concurrent with `latest`, so that a reader can have got that one last."""
        return self.event_count != self.latest.record.generation + 1


class EventLog(Struct):
    """It grows with findings and campaigns, and not with units or checks."""

    streams: dict[int, list[StoredEvent]] = {}
    # By stream: the index and the `parents` of each event that has other parents than the previous one.
    links: dict[int, list[tuple[int, Lengths]]] = {}
    # The shortest cursor that covers all events.
    frontier: Lengths = {}
    sequence_number: int = 0
    # By the id of an item or a campaign.
    subjects: dict[str, Subject] = {}
    # By the name of a webhook: the cursor up to which its receiver has accepted the events.
    webhook_cursors: dict[str, Lengths] = {}
    # By kind: the latest `created_at` of an item that is new or has returned.
    alert_times: dict[str, float] = {}

    def add_event(self, position: Position, record: EventAdded) -> None:
        """Apply the `record` at `position`."""
        stream, index = position
        stored = StoredEvent(record.sequence_number, stream, index, record)
        self.streams.setdefault(stream, []).append(stored)
        links = self.links.setdefault(stream, [])
        if record.parents and not (links and links[-1][1] == record.parents):
            links.append((index, record.parents))
        self.frontier = {key: end for key, end in self.frontier.items() if end > record.parents.get(key, 0)}
        self.frontier[stream] = index + 1
        self.sequence_number = max(self.sequence_number, record.sequence_number)
        subject = self.subjects.setdefault(record.subject, Subject(stored))
        subject.latest = max(subject.latest, stored, key=lambda item: item[:3])
        subject.event_count += 1
        if record.status in ("new", "returned"):
            self.alert_times[record.kind] = max(record.created_at, self.alert_times.get(record.kind, 0.0))

    def advance_webhook(self, record: WebhookAdvanced) -> None:
        """Apply `record`."""
        cursors = self.webhook_cursors
        cursors[record.name] = unite_lengths([cursors.get(record.name, {}), record.cursor])

    def get_latest(self, subject: str) -> EventAdded | None:
        """Return the latest event on an item or a campaign."""
        return self.subjects[subject].latest.record if subject in self.subjects else None

    def get_latest_cursor(self) -> Lengths:
        """Return the cursor that covers all events."""
        return self.shorten_cursor({key: events[-1].entry_index + 1 for key, events in self.streams.items()})

    def expand_cursor(self, cursor: Lengths) -> Lengths:
        """Return the length of each stream that `cursor` covers."""
        lengths: Lengths = {}
        pending = list(cursor.items())
        while pending:
            stream, end = pending.pop()
            if (start := lengths.get(stream, 0)) < end:
                lengths[stream] = end
                for index, parents in self.links.get(stream, ()):
                    pending += parents.items() if start <= index < end else ()
        return lengths

    def list_events(self, cursor: Lengths, limit: int) -> Iterator[tuple[StoredEvent, Lengths]]:
        """Yield the first `limit` events that `cursor` does not cover, each with the cursor that follows."""
        lengths = self.expand_cursor(cursor)
        parts = []
        for stream, events in self.streams.items():
            start = bisect.bisect_left(events, lengths.get(stream, 0), key=lambda item: item.entry_index)
            parts.append(events[start : start + limit])
        for stored in islice(heapq.merge(*parts, key=lambda item: item[:3]), limit):
            is_new_stream = stored.stream not in cursor
            cursor = cursor | {stored.stream: stored.entry_index + 1}
            cursor = self.shorten_cursor(cursor) if is_new_stream else cursor
            yield stored, cursor

    def shorten_cursor(self, cursor: Lengths) -> Lengths:
        """Return an equivalent cursor without the oldest of the streams that are implied or lost."""
        if len(cursor) <= MIN_CURSOR_STREAM_COUNT:
            return cursor
        known = sorted(cursor.keys() & self.streams.keys(), key=lambda key: self.streams[key][0][:2])
        kept = {stream: cursor[stream] for stream in known[-MIN_CURSOR_STREAM_COUNT:]}
        implied = self.expand_cursor(kept)
        return {stream: cursor[stream] for stream in known if implied.get(stream, 0) < cursor[stream]} | kept
