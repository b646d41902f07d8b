"""Writes a pruned backup with segments: python tests/cluster/create_pruned_fixture.py NEW_DIRECTORY"""

import sys
import tempfile
from contextlib import closing
from pathlib import Path

from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, ThreadCluster
from test_pruning import prune

from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.storage import sealing

if __name__ == "__main__":
    sealing.SEGMENT_SIZE = 4096
    with tempfile.TemporaryDirectory() as directory, closing(ThreadCluster(Path(directory))) as cluster:
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        worker = ScriptedWorker(cluster)
        cluster.admin.retire_campaign(worker.run_clean_campaign())
        blocked = worker.save_finding("bug")
        worker.poll_tasks(0)
        cluster.admin.retire_campaign(blocked)
        prune(cluster)
        create_backup(cluster.config, "admin", Path(sys.argv[1]))
