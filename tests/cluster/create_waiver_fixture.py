"""Writes a log in which an earlier release gave `clean` after one waiver, although it had seen two bugs.

Usage, with that release and its tests/cluster on the path: python create_waiver_fixture.py OUTPUT_DIRECTORY
"""

import asyncio
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from unittest.mock import patch

from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, ThreadCluster

from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.coordinator.scheduling.results import ResultRecorder
from forkhunt.model.finding import Report
from forkhunt.model.work import ExploreResult, Statistics


def submit_concurrent_reports(cluster: ThreadCluster, worker: ScriptedWorker) -> str:
    """Return a settled campaign with a lag, and two traps whose results were in one round of the log."""
    campaign = worker.run_clean_campaign()
    cluster.admin.submit_scenarios(campaign, [b"1", b"2"])
    submitted = [worker.take_task(tasks.ScenarioTask) for _ in range(2)]
    barrier, record_submission = asyncio.Barrier(2), ResultRecorder.record_submission

    async def record_together(*arguments):
        await barrier.wait()
        await record_submission(*arguments)

    def submit_report(line):
        message = f"trap in main\n  at main (main.c:{line + 1})"
        trap = Report("client_failure", "alpha: trap in main", "alpha", message, b"%d" % line)
        reports = trap, Report("lag", "protocol", None, "a node lags", b"lag")
        outcome = tasks.Explored(ExploreResult(Statistics(), reports=reports[: line + 1]))
        ScriptedWorker(cluster, f"machine/{line}").submit_outcome(submitted[line], outcome)

    with patch.object(ResultRecorder, "record_submission", record_together), ThreadPoolExecutor(2) as pool:
        list(pool.map(submit_report, range(2)))
    while cluster.admin.get_campaign(campaign).task_counts:
        task = worker.take_task(tasks.MinimizeTask)
        worker.submit_outcome(task, tasks.Minimized(cluster.admin.get_report(task.report_id).report))
    return campaign


def create_fixture(output_directory: Path, temporary_directory: Path) -> None:
    with closing(ThreadCluster(temporary_directory / "cluster")) as cluster:
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        campaign = submit_concurrent_reports(cluster, ScriptedWorker(cluster))
        [reason] = cluster.admin.get_verdict(campaign).reasons
        cluster.admin.make_decision(api.DecisionRequest("old", "waive", reason.subject, "known", campaign))
        assert cluster.admin.get_verdict(campaign).verdict == "clean"
        create_backup(cluster.config, "admin", temporary_directory / "backup")
    output_directory.mkdir()
    shutil.copy(temporary_directory / "backup" / "log.sqlite", output_directory)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        create_fixture(Path(sys.argv[1]), Path(directory))
