"""A cursor skips no event, whatever the order in which concurrent writers' events arrive."""

import random

import pytest
from msgspec import structs

from forkhunt.cluster.coordinator.http.notifications.reader import format_cursor, parse_cursor
from forkhunt.cluster.coordinator.state.events import MIN_CURSOR_STREAM_COUNT, EventLog
from forkhunt.cluster.records import EventAdded
from forkhunt.cluster.transport.errors import RequestError


def create_event(known: EventLog, stream: int, name: str) -> EventAdded:
    parents = {key: end for key, end in known.frontier.items() if key != stream}
    return EventAdded(
        "finding", "new", "c", name, (), sequence_number=known.sequence_number + 1, parents=parents
    )


def replay_events(entries) -> EventLog:
    events = EventLog()
    for position, record in entries:
        events.add_event(position, record)
    return events


def read_page(events: EventLog, cursor: str, limit: int) -> tuple[list[str], str]:
    page = list(events.list_events(parse_cursor(cursor), limit))
    return [stored.record.item for stored, _ in page], format_cursor(page[-1][1]) if page else cursor


def write_in_sequence(stream_count: int) -> list:
    entries, events = [], EventLog()
    for stream in random.Random(0).sample(range(1 << 53), stream_count):
        for index in (3, 8):
            entries.append(((stream, index), create_event(events, stream, f"{len(entries)}")))
            events.add_event(*entries[-1])
    return entries


@pytest.mark.parametrize("seed", range(20))
def test_reader_gets_each_event_of_concurrent_writers_once(seed):
    generator = random.Random(seed)
    saved, received, cursor = [], [], "start"
    unsaved: dict[int, list] = {}
    for step in range(150):
        stream = generator.randrange(step // 10, step // 10 + 4)
        queue = unsaved.setdefault(stream, [])
        # The events of one batch have the same parents.
        record = queue[-1][1] if queue else create_event(replay_events(saved), stream, "")
        queue.append(((stream, step), structs.replace(record, item=f"{step}")))
        for other in unsaved.values():
            if generator.random() < 0.3:
                saved += other
                other.clear()
        names, cursor = read_page(replay_events(saved), cursor, generator.randrange(3))
        received += names
    received += read_page(replay_events(saved), cursor, 1000)[0]
    assert sorted(received) == sorted(record.item for _, record in saved)


def test_cursor_does_not_grow_with_restarts():
    events = replay_events(write_in_sequence(300))
    names, cursor = read_page(events, "start", 599)
    assert names == [f"{index}" for index in range(599)]
    assert len(parse_cursor(cursor)) == len(events.get_latest_cursor()) == MIN_CURSOR_STREAM_COUNT
    assert read_page(events, cursor, 10)[0] == ["599"]


@pytest.mark.parametrize(("kept_count", "repeated_count"), [(19, 0), (14, 0), (13, 0), (5, 5), (0, 0)])
def test_cursor_of_lost_events_gets_all_that_follow_the_restore(kept_count, repeated_count):
    entries = write_in_sequence(10)
    _, cursor = read_page(replay_events(entries), "start", 100)
    restored = replay_events(entries[:kept_count])
    restored.add_event((7, 0), create_event(restored, 7, "later"))
    assert read_page(restored, cursor, 100)[0] == [*map(str, range(repeated_count)), "later"]


def test_damaged_cursor_is_refused():
    text = format_cursor({0xABC: 0x10, 0xDEF: 2})
    assert parse_cursor(f" {text.upper()}\r\n") == {0xABC: 0x10, 0xDEF: 2}
    for damaged in ("", text[:-1], text.replace(".10", ".11"), text.partition("-")[2], "0"):
        with pytest.raises(RequestError, match="invalid cursor"):
            parse_cursor(damaged)
