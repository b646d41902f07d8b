"""Writes the stored formats of this release: python tests/cluster/create_fixtures.py NEW_DIRECTORY

Run it when a format gets a new version. The fixtures of a published release are never regenerated.
"""

import shutil
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import fake_engine
import msgspec
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, ThreadCluster

from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.backup import create_backup, restore_backup
from forkhunt.cluster.coordinator.replication import checkpoint
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.state import CoordinatorState
from forkhunt.cluster.entries import decode_entry
from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.streams import Entry, covers_lengths
from forkhunt.model import work
from forkhunt.model.finding import Report


def read_entries(directory: Path) -> list[Entry]:
    with tempfile.TemporaryDirectory() as copy:
        shutil.copytree(directory, copy, ignore=shutil.ignore_patterns("builds"), dirs_exist_ok=True)
        with closing(LogStore(Path(copy))) as store:
            return store.read_page({})


def replay_entries(entries: list[Entry]) -> CoordinatorState:
    """Apply `entries` in the given order, as far as their dependencies allow."""
    state, pending = CoordinatorState(), [(entry, decode_entry(entry)) for entry in entries]
    while pending:
        entry, envelope = next(
            (entry, envelope)
            for entry, envelope in pending
            if state.applied.get(entry.stream, 0) == entry.index
            and covers_lengths(state.applied, envelope.dependencies)
        )
        pending.remove((entry, envelope))
        apply_record(state, (entry.stream, entry.index), envelope.record)
        state.applied[entry.stream] = entry.index + 1
    return state


def write_every_record_type(cluster: ThreadCluster) -> None:
    worker = ScriptedWorker(cluster)
    revived = worker.save_finding("a")
    cluster.admin.submit_scenarios(worker.save_finding("b"), [b"another trigger"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask), "b")
    minimized = fake_engine.create_reproduction(b"another minimized form", "b", 2)
    analysis = work.Analysis(fake_engine.create_cause("b"), minimized)
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), tasks.Analyzed(analysis))
    first, second = cluster.list_finding_ids()
    cluster.admin.make_decision(api.DecisionRequest("merge-1", "merge", first, "one cause", second))

    campaign = cluster.start_campaign(scenario_limit=4)
    recheck = worker.take_task(tasks.RecheckTask)
    worker.submit_outcome(recheck, tasks.Failed("out of memory"))
    for _ in range(2):  # The third failure quarantines it, and starting the campaign again retries it.
        worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Failed("out of memory"))
    cluster.start_campaign(scenario_limit=4)
    for key, reasons in (("first", ()), ("second", (fake_engine.WEAK_EVIDENCE,))):
        result = msgspec.structs.replace(
            fake_engine.create_fix(*reasons, keys=(key,)), regressions=(b"regression",)
        )
        worker.submit_outcome(recheck := worker.take_task(tasks.RecheckTask), tasks.Rechecked(result))
    cluster.admin.make_decision(api.DecisionRequest("close-1", "close", recheck.item, "fixed", campaign))
    sample = fake_engine.create_reproduction(b"duplicate", "c")
    report = Report("stall", "key", "alpha", "no progress", b"scenario", is_attributed=True)
    result = work.ExploreResult(
        fake_engine.create_statistics(4),
        corpus=(work.CorpusEntry(b"scenario", (1, 2)),),
        candidates=tuple(fake_engine.create_reproduction(b"scenario", bug) for bug in "cd"),
        duplicates=(work.DuplicateHits("c", 2, sample, (b"tied",), (b"duplicate",)),),
        reports=(report,),
        coverage=fake_engine.COVERAGE,
        audit_samples=(work.AuditSample(b"scenario", "digest", b"steps"),),
    )
    explored = tasks.Explored(result, omitted_count=1)
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), explored)
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "c")
    worker.submit_outcome(worker.take_task(tasks.ConfirmTask), tasks.Confirmed((work.Confirmation(50, 0),)))
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), tasks.Analyzed(work.Analysis()))
    minimized_report = msgspec.structs.replace(report, minimized_scenario=b"minimized")
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(minimized_report))
    cluster.admin.submit_scenarios(campaign, [b"submitted"])
    cluster.admin.make_decision(api.DecisionRequest("blame-1", "blame", recheck.item, "see the log", "alpha"))
    cluster.admin.retire_campaign(revived)
    cluster.admin.revive_campaign(revived)


def create_fixtures(output_directory: Path, temporary_directory: Path) -> None:
    with closing(ThreadCluster(temporary_directory / "cluster")) as cluster:
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        write_every_record_type(cluster)
        create_backup(cluster.config, "admin", temporary_directory / "backup")
        cluster.stop_nodes("storage-0")
        cluster.erase_disk("storage-0")
        restore_backup(temporary_directory / "backup", cluster.directory / "storage-0")
        cluster.start_nodes("storage-0")
        cluster.wait_until_ready()
        cluster.stop_nodes("storage-1")
        create_backup(cluster.config, "admin", output_directory)
        shutil.copy(cluster.directory / "cluster.json", output_directory)
    state = replay_entries(read_entries(output_directory))
    (output_directory / "checkpoint").write_bytes(
        checkpoint.compress_checkpoint(msgspec.msgpack.encode(state))
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        create_fixtures(Path(sys.argv[1]), Path(directory))
