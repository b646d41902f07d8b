"""Writes a backup with events, a ticket and function hashes:

python tests/cluster/create_event_fixture.py NEW_DIRECTORY
"""

import sys
import tempfile
from contextlib import closing
from pathlib import Path

from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, ThreadCluster, wait_until
from test_verdict_evidence import OLD_HASHES, run_release
from webhook_receiver import Receiver, write_webhooks

from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.api import DecisionRequest

if __name__ == "__main__":
    with (
        tempfile.TemporaryDirectory() as directory,
        closing(Receiver("ci")) as receiver,
        closing(ThreadCluster(Path(directory))) as cluster,
    ):
        write_webhooks(cluster.directory, receiver)
        cluster.has_events = True
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        worker = ScriptedWorker(cluster)
        worker.save_finding("bug")
        wait_until(lambda: len(receiver.events) == 2)
        [finding] = cluster.list_finding_ids()
        cluster.admin.make_decision(
            DecisionRequest("id", "link", finding, "its ticket", "https://example.org/7")
        )
        run_release(cluster, worker, 1, OLD_HASHES)
        create_backup(cluster.config, "admin", Path(sys.argv[1]))
