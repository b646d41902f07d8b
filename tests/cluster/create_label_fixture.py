"""Writes a backup with a campaign's labels: python tests/cluster/create_label_fixture.py NEW_DIRECTORY"""

import sys
import tempfile
from contextlib import closing
from pathlib import Path

from cluster_harness import COORDINATORS, STORAGE_NODES, ThreadCluster

from forkhunt.cluster.admin.backup import create_backup
from forkhunt.model.campaign import Labels

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, closing(ThreadCluster(Path(directory))) as cluster:
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        cluster.start_campaign(labels=Labels("rc1", {"alpha": "4f2a91c"}))
        create_backup(cluster.config, "admin", Path(sys.argv[1]))
