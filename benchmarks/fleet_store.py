"""Writes a storage node's directory with an aged log and its checkpoint, for `cluster_fleet.py`.

Usage: python benchmarks/fleet_store.py DIRECTORY --hours 72 --build-sets 3500

The checkpoint is the real reducer's state after every record of the log. Findings and settled campaigns come
from the real scheduler too. Hour 72 would be 21 million units, so only the last `--recent-units` have their
real size. Each earlier hour is `--units-per-hour` large ones, with the part numbers and totals of that hour.
"""

import argparse
import hashlib
import itertools
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import fleet_results as results
import msgspec
from memory_cluster import STREAM, MemoryCluster
from msgspec.structs import replace

from forkhunt.cluster import records, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.scheduling.planner import compute_unit_id
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.server import CHECKPOINT_NAME
from forkhunt.cluster.streams import Entry
from forkhunt.model import work

UNIT_EVENT_BUDGET = tuning.BASE_EVENT_BUDGET * tuning.MAX_BUDGET_FACTOR
PART_SECONDS = UNIT_EVENT_BUDGET // results.EVENTS_PER_SECOND
# Every one of the `--build-sets` has rerun them.
OLD_HIT_COUNT = 320


class History(MemoryCluster):
    def __init__(self) -> None:
        super().__init__()
        self.builds: set[bytes] = set()

    def start_release(self, name: str, **options: object) -> str:
        self.builds.update(contents := results.create_builds(name))
        return self.start_campaign(results.create_spec(contents, **options))

    def run_task(self, assignment: tasks.Assignment) -> tuple[tasks.Outcome, float]:
        inputs = (self.log.records[index] for _, index in tasks.get_inputs(assignment.task))
        limits = tasks.ResultLimits(corpus_size=0, has_audit=False)
        return results.simulate_task(
            replace(assignment, limits=limits), [*map(records.get_payload_data, inputs)]
        )

    def save_findings(self, campaign: str, cause_indexes: range, hit_count: int) -> None:
        """Let the first unit of the open `campaign` find those causes, and keep `hit_count` hits."""
        candidates, builds = [*map(results.create_reproduction, cause_indexes)], self.get_builds(campaign)
        while candidates or builds.pending_occurrences or builds.get_tasks(tasks.AnalyzeTask):
            [assignment] = self.poll_tasks("machine/0", 1, 1)
            outcome, seconds = self.run_task(assignment)
            if isinstance(assignment.task, tasks.ExploreTask) and candidates:
                result = replace(outcome.result, candidates=tuple(candidates), duplicates=())
                batches = results.create_hit_batches(
                    results.create_duplicates(0, hit_count), assignment.limits
                )
                outcome, candidates = tasks.Explored(result, hit_batches=batches), []
            self.submit_outcome("machine/0", assignment.task, outcome, seconds)

    def get_builds(self, campaign: str):
        return self.state.builds[self.state.campaigns[campaign].build_set]

    def add_settled_releases(self, release_count: int, finding_count: int) -> None:
        """Add a blocked release, and then `release_count` that have fixed its findings."""
        campaign = self.start_release("first", scenario_limit=tuning.MIN_SCENARIO_LIMIT)
        self.save_findings(campaign, range(finding_count, 2 * finding_count), OLD_HIT_COUNT)
        for index in range(release_count):
            campaign = self.start_release(f"commit {index}", scenario_limit=tuning.MIN_SCENARIO_LIMIT)
            self.run_until_idle(self.run_task)
        assert self.get_status(campaign).verdict.verdict == "clean"

    def add_units(self, campaign_id: str, sizes: Iterator[tuple[int, int]], executor_count: int) -> None:
        """Issue and complete a unit for each first part and number of parts in `sizes`."""
        campaign, builds = self.state.campaigns[campaign_id], self.get_builds(campaign_id)
        finding = grouping.compute_finding_id(builds, results.create_cause(0).signature)
        for first_part, part_count in sizes:
            unit = tasks.ExploreTask(
                id=compute_unit_id(campaign.id, STREAM, first_part),
                build_set=builds.id,
                campaign=campaign.id,
                seed=0,
                first_part=first_part,
                part_count=part_count,
                event_budget=UNIT_EVENT_BUDGET,
                scenario_limit=None,
                options=campaign.spec.search,
                corpus=self.state.get_snapshot(self.state.get_corpus_feed(campaign)),
                known=self.state.get_snapshot(builds.id),
            )
            seconds, elapsed_s = PART_SECONDS * part_count, first_part * PART_SECONDS / executor_count
            hit_count = results.HITS_PER_SECOND * seconds
            statistics = results.create_statistics(results.SCENARIOS_PER_SECOND * seconds)
            completion = records.TaskCompleted(builds.id, unit.id, "machine/0", seconds, statistics)
            self.save_record(records.UnitIssued(unit, elapsed_s, 0, (0, executor_count), True))
            self.save_record(
                replace(
                    completion, hits={finding: hit_count}, unkept_hit_count=hit_count, work_seconds=seconds
                )
            )

    def add_hours(self, campaign_id: str, arguments: argparse.Namespace) -> None:
        campaign, executor_count = self.state.campaigns[campaign_id], arguments.agents * arguments.executors
        interval = int(time.time() // tuning.CORPUS_GENERATION_INTERVAL_S)
        # Of a past generation, the state has little more than the name. The current one starts to fill.
        for index in range(interval - int(arguments.hours), interval + 1):
            entry = work.CorpusEntry(results.create_scenario(results.CORPUS_ENTRY_SIZE), (index,))
            self.save_record(records.CorpusExtended(f"{campaign.get_corpus_name()}/{index:012}", entry))
        end = int(arguments.hours * 3600 * executor_count / PART_SECONDS)
        recent_start = max(campaign.next_part, end - arguments.recent_units * arguments.executors)
        count, start = int(arguments.hours * arguments.units_per_hour), campaign.next_part
        bounds = sorted(
            {start + (recent_start - start) * index // max(1, count) for index in range(count + 1)}
        )
        large = ((first, last - first) for first, last in itertools.pairwise(bounds))
        recent = ((first, arguments.executors) for first in range(recent_start, end, arguments.executors))
        self.add_units(campaign_id, itertools.chain(large, recent), executor_count)


def write_store(directory: Path, arguments: argparse.Namespace) -> None:
    history = History()
    if arguments.build_sets:
        history.add_settled_releases(arguments.build_sets, arguments.findings)
    if arguments.has_bug:
        campaign = history.start_release(results.BUGGY_RELEASE)
        history.save_findings(
            campaign, range(arguments.findings), arguments.kept_hits if arguments.hours else 0
        )
        history.add_hours(campaign, arguments)
    (directory / "builds").mkdir(parents=True)
    for content in history.builds:
        (directory / "builds" / hashlib.sha256(content).hexdigest()).write_bytes(content)
    history.state.frontier.update(history.state.applied)
    (directory / CHECKPOINT_NAME).write_bytes(
        checkpoint.compress_checkpoint(msgspec.msgpack.encode(history.state))
    )
    entries = (
        Entry(STREAM, index, records.encode_entry(item, {})) for index, item in enumerate(history.log.records)
    )
    with closing(LogStore(directory)) as store:
        while batch := list(itertools.islice(entries, 2000)):
            store.append_entries(batch)
        store.set_disk_state("complete")


def add_store_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--agents", type=int, default=1000)
    parser.add_argument("--executors", type=int, default=64, help="of each agent")
    parser.add_argument(
        "--no-bug", dest="has_bug", action="store_false", help="the campaign is on correct builds"
    )
    parser.add_argument("--findings", type=int, default=50, help="of each blocked release")
    parser.add_argument("--build-sets", type=int, default=0, help="settled releases before the campaign")
    parser.add_argument("--hours", type=float, default=0, help="the age of the campaign")
    parser.add_argument("--kept-hits", type=int, default=100_000, help="of an aged campaign")
    parser.add_argument("--recent-units", type=int, default=2000)
    parser.add_argument("--units-per-hour", type=int, default=100, help="0 leaves the earlier parts out")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    add_store_options(parser)
    arguments = parser.parse_args()
    write_store(arguments.directory, arguments)
