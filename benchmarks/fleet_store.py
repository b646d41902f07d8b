"""Writes a storage node's directory with an aged log and its checkpoint, for `cluster_fleet.py`.

Usage: python benchmarks/fleet_store.py DIRECTORY --hours 72 [--releases 27 --checks 182500]

The checkpoint is the real reducer's state after every record of the log. Findings, hits and settled campaigns
come from the real scheduler and recorder too. Hour 72 would be 21 million units, so only the last
`--recent-units` have their real size. Each earlier hour is `--units-per-hour` large ones, with the part
numbers and totals of that hour. A check has only its first and last record: the others leave no state.
"""

import argparse
import asyncio
import hashlib
import itertools
import math
import random
import sys
import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import fleet_results as results
import msgspec
from memory_cluster import STREAM, MemoryCluster
from msgspec.structs import replace

from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.check_api import CheckItem, CheckSpec
from forkhunt.cluster.check_records import StoredItem
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.checks.verdict import finish_check
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.scheduling.planner import compute_unit_id
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.entries import encode_entry, get_payload_data
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.storage.sealing import Sealer
from forkhunt.cluster.storage.server import CHECKPOINT_NAME
from forkhunt.cluster.streams import Entry
from forkhunt.model import work

UNIT_EVENT_BUDGET = tuning.BASE_EVENT_BUDGET * tuning.MAX_BUDGET_FACTOR
PART_SECONDS = UNIT_EVENT_BUDGET // results.EVENTS_PER_SECOND
# Every one of the `--build-sets` has rerun them.
OLD_HIT_COUNT = 320
RELEASE_HOURS = 72
# The first is a frequent bug.
FINDINGS_PER_RELEASE = 11
# Units of 64 parts. The first fills the frequent classes of the regression set, and the others the rare ones.
CLASS_FILLING_UNIT_COUNT = 200
# With 1,000 workers, the sampler analyzes at most about this many hits of each class in 72 hours.
SAMPLES_PER_CLASS = 270
# Those of a small fleet would get one task, and one unit, for each 32 of a year's 2.7 million hits.
RERUN_EXECUTOR_COUNT = 2880
FAILED_CHECK_SHARE = 0.05
# Neither the size of a hit nor a finished sample changes the state. A year has this share of both.
EARLIER_RELEASE_SCALE = 0.02
EMPTY_RECORD = records.Payload(b"")


class History(MemoryCluster):
    def __init__(self) -> None:
        super().__init__()
        self.builds: set[bytes] = set()

    def start_release(self, name: str, **options: object) -> str:
        self.builds.update(contents := results.create_builds(name))
        return self.start_campaign(results.create_spec(contents, **options))

    def run_task(self, assignment: tasks.Assignment) -> tuple[tasks.Outcome, float]:
        inputs = (self.log.records[index] for _, index in tasks.get_inputs(assignment.task))
        limits = tasks.ResultLimits(omits_hits=True, corpus_size=0, has_audit=False)
        # Only `fill_hit_classes` adds hits.
        return results.simulate_task(replace(assignment, limits=limits), [*map(get_payload_data, inputs)])

    def save_findings(self, campaign: str, cause_indexes: range, hit_count: int) -> None:
        """Let the first unit of the open `campaign` find those causes, and keep `hit_count` hits."""
        candidates, builds = [*map(results.create_reproduction, cause_indexes)], self.get_builds(campaign)
        while candidates or builds.pending_occurrences or builds.get_tasks(tasks.AnalyzeTask):
            [assignment] = self.poll_tasks("machine/0", 1, 1)
            outcome, seconds = self.run_task(assignment)
            if isinstance(assignment.task, tasks.ExploreTask) and candidates:
                result = replace(outcome.result, candidates=tuple(candidates), duplicates=())
                batches = results.simulate_hit_batches(
                    results.create_duplicates(0, hit_count), assignment.limits
                )
                outcome, candidates = tasks.Explored(result, hit_batches=batches), []
            self.submit_outcome("machine/0", assignment.task, outcome, seconds)

    def run_checks(self, campaign: str) -> None:
        """Run the rechecks and reruns that the builds of the open `campaign` owe."""
        while reruns.has_tasks(self.state, self.get_builds(campaign)):
            for assignment in self.poll_tasks("machine/0", RERUN_EXECUTOR_COUNT, RERUN_EXECUTOR_COUNT // 2):
                outcome, seconds = self.run_task(assignment)
                if isinstance(outcome, tasks.Explored):
                    # The units would keep adding analyses of their samples.
                    outcome = replace(outcome, result=replace(outcome.result, duplicates=()))
                self.submit_outcome("machine/0", assignment.task, outcome, seconds)

    def fill_hit_classes(self, campaign: str, cause_index: int, unit_count: int, hit_size: int) -> None:
        """Run units with a frequent bug, as a large fleet's first seconds do."""
        hit_count = results.HITS_PER_SECOND * PART_SECONDS * 64
        while unit_count:
            [assignment] = self.poll_tasks("machine/0", 1, 1)
            outcome, seconds = self.run_task(assignment)
            if isinstance(assignment.task, tasks.ExploreTask) and assignment.task.campaign == campaign:
                duplicates = results.create_duplicates(unit_count := unit_count - 1, hit_count, cause_index)
                batches = results.simulate_hit_batches(duplicates, assignment.limits, hit_size)
                counts = {results.create_cause(cause_index).signature: hit_count}
                result = replace(outcome.result, duplicates=())
                outcome = tasks.Explored(result, hit_batches=batches, unsampled_counts=counts)
            self.submit_outcome("machine/0", assignment.task, outcome, seconds)

    def add_analyses(self, campaign: str, cause_index: int, count: int) -> None:
        """Add the records of `count` samples that were duplicates."""
        builds = self.get_builds(campaign)
        hits = {grouping.compute_finding_id(builds, results.create_cause(cause_index).signature): 0}
        for index in range(count):
            payload = self.log.append_record(EMPTY_RECORD)
            task = tasks.AnalyzeTask(
                id=api.compute_id("sample", payload),
                build_set=builds.id,
                candidate=payload,
                split=f"class-{index % results.MAX_HIT_CLASS}",
                finder="machine/0",
                cpu_seconds_before=0.0,
                is_sample=True,
            )
            self.save_record(records.TaskAdded(task, is_kept=False))
            seconds = results.ANALYSIS_SECONDS
            self.save_record(records.TaskCompleted(builds.id, task.id, "machine/0", seconds, hits=hits))

    def add_checks(self, base: str, count: int) -> None:
        for _ in range(count):
            content = results.create_builds(f"commit {len(self.state.checks.results)}")[0]
            build = api.BuildReference(hashlib.sha256(content).hexdigest(), "wasm")
            spec = CheckSpec(base, {results.CLIENT_NAMES[0]: build}, 300)
            check = self.state.checks.running[self.start_check(spec, "team")]
            result = finish_check(check, self.now)
            if random.random() < FAILED_CHECK_SHARE:
                self.builds.add(content)
                form = self.log.append_payload(results.create_reproduction())
                item = StoredItem(
                    CheckItem(check.id, "divergence", ("client0",), "a summary"), form, check.id
                )
                result = replace(result, status=replace(result.status, verdict="failed"), items=(item,))
            self.save_record(result)

    def add_year(self, arguments: argparse.Namespace) -> None:
        """Add release candidates that each fix the last one's bugs and have their own, and checks on them."""
        for index in range(arguments.releases):
            campaign = self.start_release(f"candidate {index}")
            first_cause = 2 * arguments.findings + index * FINDINGS_PER_RELEASE
            self.run_checks(campaign)
            self.save_findings(campaign, range(first_cause, first_cause + FINDINGS_PER_RELEASE), 0)
            self.add_hours(campaign, first_cause, RELEASE_HOURS, arguments)
            self.save_record(records.CampaignClosed(campaign, "duration", 3600 * RELEASE_HOURS, 0, True))
            self.run_until_idle(self.run_task)
            if arguments.fixes:
                campaign = self.add_fixed_release(f"release {index}")
            self.add_checks(campaign, arguments.checks // arguments.releases)
            print(f"candidate {index}: {len(self.log.records):,} records", file=sys.stderr)

    def add_fixed_release(self, name: str) -> str:
        """Add a release that is `clean` once an admin has waived the omitted hits of its candidate."""
        campaign = self.start_release(name, scenario_limit=tuning.MIN_SCENARIO_LIMIT)
        self.run_checks(campaign)
        self.run_until_idle(self.run_task, RERUN_EXECUTOR_COUNT)
        key = self.get_builds(campaign).digest_key
        for reason in self.get_status(campaign).verdict.reasons:
            assert reason.code == "omitted_hits", reason
            waiver = api.Decision(reason.subject, "waive", reason.subject, key, "a reason", "admin", self.now)
            self.save_record(records.DecisionMade(waiver))
        return campaign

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

    def add_units(
        self, campaign_id: str, cause_index: int, sizes: Iterator[tuple[int, int]], executor_count: int
    ) -> None:
        """Issue and complete a unit for each first part and number of parts in `sizes`."""
        campaign, builds = self.state.campaigns[campaign_id], self.get_builds(campaign_id)
        finding = grouping.compute_finding_id(builds, results.create_cause(cause_index).signature)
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

    def add_hours(
        self, campaign_id: str, cause_index: int, hours: float, arguments: argparse.Namespace
    ) -> None:
        """Age a campaign whose frequent bug has the cause `cause_index`."""
        if hours:
            scale = EARLIER_RELEASE_SCALE if cause_index else 1.0
            self.fill_hit_classes(
                campaign_id,
                cause_index,
                min(CLASS_FILLING_UNIT_COUNT, arguments.recent_units),
                int(scale * results.HIT_SIZE),
            )
            # Workers offer a number of samples that is logarithmic in time, and its root is analyzed.
            share = math.sqrt(math.log(300 * hours + 1, 300 * RELEASE_HOURS) * arguments.agents / 1000)
            self.add_analyses(
                campaign_id, cause_index, int(scale * share * SAMPLES_PER_CLASS * results.MAX_HIT_CLASS)
            )
        campaign, executor_count = self.state.campaigns[campaign_id], arguments.agents * arguments.executors
        interval = int(time.time() // tuning.CORPUS_GENERATION_INTERVAL_S)
        # Of a past generation, the state has little more than the name. The current one starts to fill.
        for index in range(interval - int(hours), interval + 1):
            entry = work.CorpusEntry(results.create_scenario(results.CORPUS_ENTRY_SIZE), (index,))
            self.save_record(records.CorpusExtended(f"{campaign.get_corpus_name()}/{index:012}", entry))
        end = int(hours * 3600 * executor_count / PART_SECONDS)
        recent_start = max(campaign.next_part, end - arguments.recent_units * arguments.executors)
        count, start = int(hours * arguments.units_per_hour), campaign.next_part
        bounds = sorted(
            {start + (recent_start - start) * index // max(1, count) for index in range(count + 1)}
        )
        large = ((first, last - first) for first, last in itertools.pairwise(bounds))
        recent = ((first, arguments.executors) for first in range(recent_start, end, arguments.executors))
        self.add_units(campaign_id, cause_index, itertools.chain(large, recent), executor_count)


def create_history(arguments: argparse.Namespace) -> History:
    history = History()
    if arguments.build_sets:
        history.add_settled_releases(arguments.build_sets, arguments.findings)
    history.add_year(arguments)
    if arguments.has_bug:
        campaign = history.start_release(results.BUGGY_RELEASE)
        history.run_checks(campaign)
        history.save_findings(campaign, range(arguments.findings), 0)
        history.add_hours(campaign, 0, arguments.hours, arguments)
    return history


def write_store(directory: Path, arguments: argparse.Namespace) -> None:
    history = create_history(arguments)
    (directory / "builds").mkdir(parents=True)
    for content in history.builds:
        (directory / "builds" / hashlib.sha256(content).hexdigest()).write_bytes(content)
    history.state.frontier.update(history.state.applied)
    (directory / CHECKPOINT_NAME).write_bytes(
        checkpoint.compress_checkpoint(msgspec.msgpack.encode(history.state))
    )
    entries = (Entry(STREAM, index, encode_entry(item, {})) for index, item in enumerate(history.log.records))
    with closing(LogStore(directory)) as store:
        while batch := list(itertools.islice(entries, 2000)):
            store.append_entries(batch)
        store.set_disk_state("complete")
        # Otherwise each node would start with the migration of an old store.
        asyncio.run(Sealer(store).seal_entries(is_forced=True))


def add_store_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--agents", type=int, default=1000)
    parser.add_argument("--executors", type=int, default=64, help="of each agent")
    parser.add_argument(
        "--no-bug", dest="has_bug", action="store_false", help="the campaign is on correct builds"
    )
    parser.add_argument("--findings", type=int, default=50, help="of each blocked release")
    parser.add_argument("--build-sets", type=int, default=0, help="settled releases before the campaign")
    parser.add_argument("--hours", type=float, default=0, help="the age of the campaign")
    parser.add_argument(
        "--releases", type=int, default=0, help="earlier campaigns of 72 hours, each with bugs"
    )
    parser.add_argument("--fixes", action="store_true", help="a clean release follows each of those")
    parser.add_argument("--checks", type=int, default=0, help="of pull requests, between those releases")
    parser.add_argument("--store", type=Path, help="copy what fleet_store.py wrote with the same options")
    parser.add_argument("--recent-units", type=int, default=2000)
    parser.add_argument("--units-per-hour", type=int, default=100, help="0 leaves the earlier parts out")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    add_store_options(parser)
    arguments = parser.parse_args()
    write_store(arguments.directory, arguments)
