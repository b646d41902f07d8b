"""Writes campaigns that b9eb912 closed too early. Run it with that commit's package and test harness.

Usage: python create_short_campaigns.py OUTPUT_FILE
"""

import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import fake_engine
import msgspec
import zstandard
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, ThreadCluster
from fake_engine import Behavior

from forkhunt.cluster import tasks
from forkhunt.model.work import ExploreResult

PASSED = tasks.Explored(ExploreResult(fake_engine.create_statistics(32)))


def run_campaigns(cluster: ThreadCluster, worker: ScriptedWorker) -> None:
    """Seed 1 loses scenarios to a quarantine, 2 loses its duration to other work, and 3 runs as planned."""
    quarantined = cluster.start_campaign(seed=1, scenario_limit=1000)
    for _ in range(3):
        worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Failed("out of memory"))
    worker.poll_tasks(0)
    cluster.start_campaign(seed=1, scenario_limit=1000)
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), PASSED)

    cluster.start_campaign(Behavior(salt=4), seed=4, scenario_limit=32)
    other_unit = worker.take_task(tasks.ExploreTask)
    overlapped = cluster.start_campaign(Behavior(salt=2), seed=2, duration_s=1.0)
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), PASSED, work_seconds=0.1)
    time.sleep(1.1)
    worker.submit_outcome(other_unit, PASSED)
    worker.poll_tasks(0)

    complete = cluster.start_campaign(Behavior(salt=3), seed=3, duration_s=1.0)
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), PASSED)
    time.sleep(1.1)
    worker.poll_tasks(0)
    for campaign in quarantined, overlapped, complete:
        assert cluster.admin.get_verdict(campaign).verdict == "clean"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, closing(ThreadCluster(Path(directory))) as cluster:
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        run_campaigns(cluster, ScriptedWorker(cluster))
        entries = max((cluster.inspect_storage(name).entries for name in STORAGE_NODES), key=len)
        fields = [(entry.stream, entry.index, entry.data) for entry in entries]
        Path(sys.argv[1]).write_bytes(zstandard.compress(msgspec.msgpack.encode(fields)))
