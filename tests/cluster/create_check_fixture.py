"""Writes a backup with a failed check: python tests/cluster/create_check_fixture.py NEW_DIRECTORY"""

import sys
import tempfile
from contextlib import closing
from pathlib import Path

import fake_engine
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, ThreadCluster, wait_until

from forkhunt.cluster import tasks
from forkhunt.cluster.admin import checks
from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.check_api import CheckSpec

CHECK_ID = "check-0123456789abcdef"


def write_failed_check(cluster: ThreadCluster) -> None:
    worker = ScriptedWorker(cluster)
    spec = CheckSpec(worker.run_clean_campaign(), {}, 1, fails_fast=True, change="7")
    builds = fake_engine.write_builds(cluster.directory / "inputs", fake_engine.Behavior(bugs={"new": 1}))
    checks.start_check(cluster.admin, CHECK_ID, spec, {"alpha": builds["alpha"]})
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Failed("out of memory"))
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "new")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "new")
    worker.complete_check(worker.take_task(tasks.RecheckTask))
    for _ in range(2):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    worker.poll_tasks(0)
    wait_until(lambda: cluster.admin.get_check(CHECK_ID).finished_at)
    cluster.start_campaign(fake_engine.Behavior("later release"), scenario_limit=4)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, closing(ThreadCluster(Path(directory))) as cluster:
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        write_failed_check(cluster)
        create_backup(cluster.config, "admin", Path(sys.argv[1]))
