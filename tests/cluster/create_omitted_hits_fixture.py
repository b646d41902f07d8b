"""Writes a log with omitted hits and their waiver. It needs the source and the test modules of 7df98ba.

Usage: PYTHONPATH=CHECKOUT/tests/cluster python create_omitted_hits_fixture.py NEW_DIRECTORY
"""

import shutil
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from cluster_harness import COORDINATORS, STORAGE_NODES, ThreadCluster
from fake_engine import Behavior

from forkhunt.cluster import api
from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.coordinator import tuning


def write_log(output_directory: Path, temporary_directory: Path) -> None:
    tuning.MAX_KEPT_HITS = 50
    with closing(ThreadCluster(temporary_directory / "cluster")) as cluster:
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        cluster.start_worker("worker-0", 2)
        cluster.wait_until_settled(cluster.start_campaign(Behavior(bugs={"hot": 1}), scenario_limit=300))
        cluster.stop_nodes("worker-0")
        campaign = cluster.start_campaign(scenario_limit=4)
        [reason] = (
            item for item in cluster.admin.get_verdict(campaign).reasons if item.code == "omitted_hits"
        )
        cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", campaign))
        create_backup(cluster.config, "admin", temporary_directory / "backup")
    output_directory.mkdir()
    shutil.copy(temporary_directory / "backup" / "log.sqlite", output_directory)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        write_log(Path(sys.argv[1]), Path(directory))
