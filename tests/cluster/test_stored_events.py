"""The stores of earlier releases get the events of their state, once."""

import asyncio

import pytest
from create_checkpoint_fixture import FIXTURES
from create_fixtures import read_entries, replay_entries

from forkhunt.cluster.coordinator.gate.gate import evaluate_gate
from forkhunt.cluster.coordinator.http.notifications import announcer as announcer_module
from forkhunt.cluster.coordinator.http.notifications.announcer import Announcer
from forkhunt.cluster.coordinator.state.reducer import apply_record


class MemoryLog:
    """The part of `ReplicatedLog` that an announcer uses."""

    def __init__(self, state, stream):
        self.stream, self.records, self._state = stream, [], state

    def append_record(self, record):
        self.records.append(record)
        return self.stream, len(self.records) - 1

    def is_applied(self, position):
        return position[1] < self._state.applied.get(self.stream, 0)

    async def synchronize(self):
        for index in range(self._state.applied.get(self.stream, 0), len(self.records)):
            apply_record(self._state, (self.stream, index), self.records[index])
            self._state.applied[self.stream] = index + 1

    save_records = synchronize


def announce_events(state, stream):
    announcer = Announcer(log := MemoryLog(state, stream), state)
    for _ in range(3):
        asyncio.run(announcer.announce_changes())
    return log.records


@pytest.mark.parametrize("name", sorted(path.parent.name for path in FIXTURES.glob("*/log.sqlite")))
def test_each_finding_and_verdict_is_announced_once(name):
    state = replay_entries(read_entries(FIXTURES / name))
    announce_events(state, 1)
    events = [stored.record for stored, _ in state.events.list_events({}, 1000)]
    new_ids = [event.item for event in events if (event.kind, event.status) == ("finding", "new")]
    assert sorted(new_ids) == state.finding_ids
    for campaign in state.campaigns.values():
        verdict, latest = evaluate_gate(state, campaign).verdict, state.events.get_latest(campaign.id)
        assert latest.status == verdict if latest else verdict != "blocked"
    assert announce_events(state, 2) == []


def test_backlog_is_divided_among_passes(monkeypatch):
    monkeypatch.setattr(announcer_module, "MAX_ITEM_EVENTS_PER_PASS", 1)
    state = replay_entries(read_entries(FIXTURES / "version-1"))
    announcer = Announcer(log := MemoryLog(state, 1), state)
    for expected_count in (1, 2, 2):
        asyncio.run(announcer.announce_changes())
        assert sum(record.kind == "finding" for record in log.records) == expected_count
