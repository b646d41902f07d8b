"""Writes a storage node's directory with the records of a long campaign, for `cluster_fleet.py`.

Usage: python benchmarks/fleet_store.py DIRECTORY --units 21600000 --audits 259200 --corpus-mib 256

Those are 72 hours of 1,000 machines. The checkpoint is as old as a checkpoint can be.
"""

import argparse
import hashlib
import itertools
import multiprocessing
import random
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import msgspec

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.coordinator import checkpoint
from forkhunt.cluster.coordinator.reducer import apply_record
from forkhunt.cluster.coordinator.state import CoordinatorState
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.server import CHECKPOINT_NAME
from forkhunt.cluster.streams import Entry
from forkhunt.model import work
from forkhunt.model.behavior import Behavior
from forkhunt.model.finding import Cause
from forkhunt.model.triggers import Trigger

STREAM = 1
CORPUS_ENTRY_SIZE = 2048
STATISTICS = work.Statistics(
    100, 100, 3_000_000, node_count_histogram={16: 60, 64: 40}, fired_counts={"drop": 9}
)


def create_spec(digests: list[str]) -> api.CampaignSpec:
    references = {f"client{index}": api.BuildReference(item, "wasm") for index, item in enumerate(digests)}
    return api.CampaignSpec(api.BuildSet("simulated", 1, references))


SMALL_BUILDS = (b"a", b"b")
STORED_SPEC = create_spec([hashlib.sha256(content).hexdigest() for content in SMALL_BUILDS])


def generate_records(arguments: argparse.Namespace) -> Iterator[records.LogRecord]:
    spec, empty = STORED_SPEC, tasks.FeedSnapshot("")
    campaign, build_set = spec.get_id(), spec.build_set.get_id()
    yield records.CampaignStarted(campaign, build_set, spec, "admin", 0.0)
    for index in range(arguments.findings):
        cause = Cause(
            f"signature-{index}",
            "a summary of about this length " * 3,
            ("a",),
            Behavior("different_value", "deviation"),
            Trigger(rules=(("drop",),)),
        )
        finding = api.compute_id("finding", index)
        yield records.OccurrenceSaved(
            records.Occurrence(finding, finding, build_set, cause, (1, 0), (1, 0), 3, 9, 2, "worker"), (), 0
        )
    generator = random.Random(0)
    for index in range((arguments.corpus_mib << 20) // CORPUS_ENTRY_SIZE):
        # The simulated agents share a few processes, so they could not each cache this feed.
        entry = work.CorpusEntry(generator.randbytes(CORPUS_ENTRY_SIZE // 2).hex().encode(), (index,))
        yield records.CorpusExtended("unread", entry)
    for index in range(arguments.audits):
        audit = tasks.AuditTask(id=f"audit-{index:016}", build_set=build_set, sample=(STREAM, 0))
        yield records.TaskAdded(audit)
        yield records.TaskCompleted(build_set, audit.id, "machine-0/0", 0.1)
    for index in range(arguments.units):
        task = tasks.ExploreTask(
            id=f"unit-{index:016}",
            build_set=build_set,
            campaign=campaign,
            seed=0,
            first_part=index,
            part_count=1,
            event_budget=1,
            scenario_limit=None,
            options=spec.search,
            corpus=empty,
            known=empty,
        )
        yield records.UnitIssued(task, 0.0)
        yield records.TaskCompleted(build_set, task.id, "machine-0/0", 1.0, STATISTICS)


def write_checkpoint(directory: Path, arguments: argparse.Namespace) -> None:
    state = CoordinatorState()
    corpus_length = (arguments.corpus_mib << 20) // CORPUS_ENTRY_SIZE
    record_count = 1 + arguments.findings + corpus_length + 2 * (arguments.audits + arguments.units)
    if (length := record_count - checkpoint.RECORDS_PER_CHECKPOINT) > 0:
        for index, record in zip(range(length), generate_records(arguments), strict=False):
            apply_record(state, (STREAM, index), record)
        state.applied[STREAM] = length
        data = checkpoint.compress_checkpoint(msgspec.msgpack.encode(state))
        (directory / CHECKPOINT_NAME).write_bytes(data)


def write_store(directory: Path, arguments: argparse.Namespace) -> None:
    directory.mkdir(parents=True)
    process = multiprocessing.Process(target=write_checkpoint, args=(directory, arguments))
    process.start()
    entries = (
        Entry(STREAM, index, records.encode_entry(record, {}))
        for index, record in enumerate(generate_records(arguments))
    )
    with closing(LogStore(directory)) as store:
        while batch := list(itertools.islice(entries, 100_000)):
            store.append_entries(batch)
    process.join()


def add_store_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--findings", type=int, default=100_000, help="saved findings to preload")
    parser.add_argument("--units", type=int, default=0, help="completed units to preload")
    parser.add_argument("--audits", type=int, default=0, help="completed audits to preload")
    parser.add_argument("--corpus-mib", type=int, default=0, help="the size of a corpus to preload")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    add_store_options(parser)
    arguments = parser.parse_args()
    write_store(arguments.directory, arguments)
