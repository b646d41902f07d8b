"""Faults for the one node of a real machine. Partitions and power losses come from outside it."""

import random
import time

from forkhunt.cluster.config import Cluster
from history.events import STORAGE_NODES, Fault, Recorder, Repair, get_time
from history.nodes import Node, wait_until_healthy, wait_until_repaired

DISK_KINDS = ("empty_disk", "old_disk", "corrupt_disk")
KINDS = ("kill", "pause", "wrong_clock", "wrong_system_clock", *DISK_KINDS)
MAX_CLOCK_OFFSET_S = 5 * 365 * 86400


def start_node(cluster: Cluster, node: Node, recorder: Recorder, replaced_at: float | None = None) -> None:
    """Start `node`. If its disk was replaced, wait for the repair and record it."""
    node.start_process()
    node.wait_until_started()
    if replaced_at is not None:
        wait_until_repaired(cluster, node.name)
        recorder.record_event(Repair(node.name, replaced_at, get_time()))


def inject_fault(cluster: Cluster, node: Node, recorder: Recorder, kind: str, duration_s: float) -> None:
    """Inject one fault of `KINDS` into a healthy cluster, undo it, and wait for the recovery."""
    wait_until_healthy(cluster)
    start = get_time()
    generator = random.Random(start)
    if kind == "pause":
        node.pause_process()
        time.sleep(duration_s)
        node.resume_process()
    elif kind == "wrong_clock":
        node.move_clocks()
        time.sleep(duration_s)
    elif kind == "wrong_system_clock":
        offset_s = generator.uniform(-MAX_CLOCK_OFFSET_S, MAX_CLOCK_OFFSET_S)
        time.clock_settime(time.CLOCK_REALTIME, get_time() + offset_s)
        try:
            time.sleep(duration_s)
        finally:
            time.clock_settime(time.CLOCK_REALTIME, get_time())
    else:
        node.kill_process()
        if node.name in STORAGE_NODES:
            node.disk.save_backup()
        if kind == "empty_disk":
            node.disk.erase_files()
        elif kind == "old_disk":
            node.disk.restore_backup()
        elif kind == "corrupt_disk":
            node.disk.corrupt_files(generator)
        time.sleep(duration_s)
        start_node(cluster, node, recorder, get_time() if kind in DISK_KINDS else None)
    is_single = not node.name.startswith("worker") and "clock" not in kind
    recorder.record_event(Fault(kind, (node.name,), start, get_time(), is_single))
    wait_until_healthy(cluster)
