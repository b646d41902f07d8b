"""Writes a storage node's directory with the records of a long campaign, for `cluster_fleet.py`.

Usage: python benchmarks/fleet_store.py DIRECTORY --findings 50 --hours 72

The hours are those of 1,000 eight-core machines, on builds with a frequent bug.
The checkpoint is as old as a checkpoint can be.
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
from fleet_results import (
    CORPUS_ENTRY_SIZE,
    EVENTS_PER_SECOND,
    HIT_SIZE,
    STATISTICS,
    create_cause,
    create_scenario,
    simulate_search,
)

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.server import CHECKPOINT_NAME
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.worker.results import list_hits
from forkhunt.model import work

STREAM = 1
TEMPLATE_ID = b"unit-%016d" % 0
PART_COUNT = 8
UNIT_EVENT_BUDGET = tuning.BASE_EVENT_BUDGET * tuning.MAX_BUDGET_FACTOR
UNIT_CPU_SECONDS = PART_COUNT * UNIT_EVENT_BUDGET / EVENTS_PER_SECOND
UNITS_PER_HOUR = 1000 * 3600 * EVENTS_PER_SECOND // UNIT_EVENT_BUDGET


def create_spec(digests: list[str]) -> api.CampaignSpec:
    references = {f"client{index}": api.BuildReference(item, "wasm") for index, item in enumerate(digests)}
    return api.CampaignSpec(api.BuildSet("simulated", 1, references))


SMALL_BUILDS = (b"a", b"b")
STORED_SPEC = create_spec([hashlib.sha256(content).hexdigest() for content in SMALL_BUILDS])


def generate_records(arguments: argparse.Namespace) -> Iterator[records.LogRecord]:
    """Yield the records that precede those of the units."""
    spec, generator = STORED_SPEC, random.Random(0)
    campaign, build_set = spec.get_id(), spec.build_set.get_id()
    builds = BuildState(build_set, spec.build_set, spec.build_set.get_digest_key())
    yield records.CampaignStarted(campaign, build_set, spec, "admin", 0.0)
    for index in range(tuning.MAX_KEPT_HITS // tasks.MAX_BATCH_LENGTH if arguments.hours else 0):
        hits = (create_scenario(generator, HIT_SIZE) for _ in range(tasks.MAX_BATCH_LENGTH))
        yield records.Payload(msgspec.msgpack.encode(tasks.compress_items(hits)))
        yield records.HitsKept(build_set, (STREAM, 1 + 2 * index), tasks.MAX_BATCH_LENGTH)
    for cause in map(create_cause, range(arguments.findings)):
        finding = grouping.compute_finding_id(builds, cause.signature)
        yield records.OccurrenceSaved(
            records.Occurrence(finding, finding, build_set, cause, (1, 0), (1, 0), 3, 9, 2, "worker"), (), 0
        )
    for index in range(int(arguments.hours * tuning.MAX_CORPUS_SIZE / CORPUS_ENTRY_SIZE)):
        entry = work.CorpusEntry(create_scenario(generator, CORPUS_ENTRY_SIZE), (index,))
        yield records.CorpusExtended(
            f"stored/{index * CORPUS_ENTRY_SIZE // tuning.MAX_CORPUS_SIZE:012}", entry
        )
    for index in range(int(arguments.hours * 3600 * tuning.AUDITS_PER_SECOND)):
        audit = tasks.AuditTask(id=f"audit-{index:016}", build_set=build_set, sample=(STREAM, 0))
        yield records.Payload(create_scenario(generator, HIT_SIZE))
        yield records.TaskAdded(audit)
        yield records.TaskCompleted(build_set, audit.id, "machine-0/0", 0.1)


def create_unit_records() -> tuple[records.UnitIssued, records.HitsOmitted, records.TaskCompleted]:
    """The units differ only in their ids, so their digests are right without computing each."""
    spec, empty = STORED_SPEC, tasks.FeedSnapshot(api.compute_id("corpus"))
    unit = tasks.ExploreTask(
        id=TEMPLATE_ID.decode(),
        build_set=spec.build_set.get_id(),
        campaign=spec.get_id(),
        seed=0,
        first_part=0,
        part_count=PART_COUNT,
        event_budget=UNIT_EVENT_BUDGET,
        scenario_limit=None,
        options=spec.search,
        corpus=empty,
        known=empty,
    )
    parts = [
        list_hits(tasks.Explored(simulate_search(unit, part, has_bug=True))) for part in range(PART_COUNT)
    ]
    digests, hit_count = dict(enumerate(map(tasks.hash_hits, parts))), sum(map(len, parts))
    hit_counts = {api.compute_id("finding"): hit_count}
    return (
        records.UnitIssued(unit, 0.0),
        records.HitsOmitted(tasks.OmittedHits(unit, digests, hit_count)),
        records.TaskCompleted(
            unit.build_set, unit.id, "machine-0/0", UNIT_CPU_SECONDS, STATISTICS, hit_counts
        ),
    )


def generate_entries(arguments: argparse.Namespace) -> Iterator[bytes]:
    yield from (records.encode_entry(record, {}) for record in generate_records(arguments))
    templates = [records.encode_entry(record, {}) for record in create_unit_records()]
    for index in range(int(arguments.hours * UNITS_PER_HOUR)):
        yield from [template.replace(TEMPLATE_ID, b"unit-%016d" % index) for template in templates]


def write_checkpoint(directory: Path, arguments: argparse.Namespace) -> None:
    """A unit's other records change only counters, and applying them would take most of an hour."""
    state, unit_records = CoordinatorState(), create_unit_records()
    unit_count = int(arguments.hours * UNITS_PER_HOUR) - checkpoint.RECORDS_PER_CHECKPOINT // len(
        unit_records
    )
    if unit_count <= 0:
        return
    for index, record in enumerate(generate_records(arguments)):
        apply_record(state, (STREAM, index), record)
    state.applied[STREAM] = index + 1 + len(unit_records) * unit_count
    for omitted_index in range(index + 2, state.applied[STREAM], len(unit_records)):
        apply_record(state, (STREAM, omitted_index), unit_records[1])
    campaign = state.campaigns[STORED_SPEC.get_id()]
    campaign.completed_unit_count = unit_count
    campaign.unit_cpu_seconds = unit_count * unit_records[2].cpu_seconds
    (directory / CHECKPOINT_NAME).write_bytes(checkpoint.compress_checkpoint(msgspec.msgpack.encode(state)))


def write_store(directory: Path, arguments: argparse.Namespace) -> None:
    (directory / "builds").mkdir(parents=True)
    for content in SMALL_BUILDS:
        (directory / "builds" / hashlib.sha256(content).hexdigest()).write_bytes(content)
    process = multiprocessing.Process(target=write_checkpoint, args=(directory, arguments))
    process.start()
    entries = map(Entry, itertools.repeat(STREAM), itertools.count(), generate_entries(arguments))
    with closing(LogStore(directory)) as store:
        while batch := list(itertools.islice(entries, 20_000)):
            store.append_entries(batch)
        store.set_disk_state("complete")
    process.join()


def add_store_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--findings", type=int, default=50, help="saved findings to preload")
    parser.add_argument("--hours", type=float, default=0, help="of a fleet's records to preload")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    add_store_options(parser)
    arguments = parser.parse_args()
    write_store(arguments.directory, arguments)
