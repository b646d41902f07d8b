"""A burst of payload reads must not open a connection to a storage node for each."""

import asyncio

from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog
from forkhunt.cluster.entries import encode_entry
from forkhunt.cluster.records import Payload
from forkhunt.cluster.streams import Entry

READ_COUNT = 200


class CountingNode:
    def __init__(self, delay_s: float = 0):
        self._delay_s = delay_s
        self.request_count = self.open_count = self.max_open_count = 0

    async def post(self, _path, positions, *_):
        self.request_count += 1
        self.open_count += 1
        self.max_open_count = max(self.max_open_count, self.open_count)
        await asyncio.sleep(self._delay_s)
        self.open_count -= 1
        return [Entry(stream, index, encode_entry(Payload(b"%d" % index), {})) for stream, index in positions]


def check_concurrent_reads(nodes: list[CountingNode]) -> None:
    async def read_all():
        log = ReplicatedLog(nodes, {}, None, None)
        return await asyncio.gather(*(log.read_payloads([(1, index)]) for index in range(READ_COUNT)))

    assert asyncio.run(read_all()) == [[b"%d" % index] for index in range(READ_COUNT)]


def test_concurrent_reads_are_limited():
    check_concurrent_reads(nodes := [CountingNode() for _ in range(3)])
    assert max(node.max_open_count for node in nodes) <= tuning.MAX_STORAGE_READS < READ_COUNT


def test_paused_node_delays_only_the_first_reads():
    check_concurrent_reads([paused := CountingNode(delay_s=3600), CountingNode(), CountingNode()])
    assert paused.request_count < READ_COUNT / 2
