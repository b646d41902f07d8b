"""A restored native instance continues exactly as the saved one, and independently of it."""

import os
import signal
from copy import copy
from itertools import count
from pathlib import Path

import pytest
from described_programs import DescribedRun, format_crash
from probe_harness import Probe, describe_build
from test_language_runtimes import SCENARIO, RingDaemon, pack_java, pack_node
from test_node_commands import REQUESTS, SETUP

from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.runtimes.interface import SnapshotError
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.native.runtime import NativeInstance
from forkhunt.runtimes.native.snapshots import NodeSnapshot
from forkhunt.simulator.simulator import Simulator

pytestmark = pytest.mark.slow


def restore_probe(probe: Probe, snapshot) -> Probe:
    other = copy(probe)
    other.instance = probe.instance._runtime.snapshots.restore(snapshot)
    return other


def save_probe(probe: Probe):
    return probe.instance._runtime.snapshots.save(probe.instance)


def list_process_ids(snapshot) -> list[int]:
    return [sandbox._child.pid for sandbox in snapshot.node._list_sandboxes()]


def relay_message(probe: Probe, message: bytes) -> list[bytes]:
    return [payload for *_, payload in probe.step((abi.MESSAGE, 1, message))]


@pytest.fixture
def restore_nodes(monkeypatch):
    """Return a function after which every `interval`th step runs on a restored copy of its node."""
    restored_nodes, run_step, counter = [], NativeInstance._step, count()

    def start_restoring(interval: int) -> list:
        def restore_and_step(instance, *arguments):
            if instance._node is not None and not instance._failure and next(counter) % interval == 0:
                snapshot = NodeSnapshot(instance._node)
                instance._node.stop()
                instance._node = snapshot.restore()
                restored_nodes.append(instance._node)
            return run_step(instance, *arguments)

        monkeypatch.setattr(NativeInstance, "_step", restore_and_step)
        return restored_nodes

    return start_restoring


def test_copies_of_one_snapshot_are_independent(start_probe):
    probe = start_probe("relay_stream 100")
    assert relay_message(probe, b"a") == [b"a"]
    snapshot = save_probe(probe)
    first, second = restore_probe(probe, snapshot), restore_probe(probe, snapshot)
    assert relay_message(probe, b"b") == [b"b"]
    probe.instance.stop()
    assert relay_message(first, b"c") == [b"c"]
    third = restore_probe(first, save_probe(first))
    first.instance.stop()
    assert (relay_message(second, b"d"), relay_message(third, b"e")) == ([b"d"], [b"e"])


def test_stopped_and_continued_snapshot_does_not_run(start_probe):
    probe = start_probe("relay_stream 100")
    snapshot = save_probe(probe)
    (process_id,) = list_process_ids(snapshot)
    for receives_repetition in (False, True):
        os.kill(process_id, signal.SIGSTOP)
        os.waitid(os.P_PID, process_id, os.WSTOPPED)
        os.kill(process_id, signal.SIGCONT)
        if receives_repetition:
            assert [relay_message(probe, b"a") for _ in range(20)] == [[b"a"]] * 20
        assert relay_message(restore_probe(probe, snapshot), b"b") == [b"b"]


def test_killed_snapshot_gives_an_error_and_leaves_its_original(start_probe):
    probe = start_probe("relay_stream 100")
    snapshot = save_probe(probe)
    os.kill(list_process_ids(snapshot)[0], signal.SIGKILL)
    with pytest.raises(SnapshotError, match="the host killed"):
        restore_probe(probe, snapshot)
    assert relay_message(probe, b"a") == [b"a"]


def test_dropped_snapshot_releases_its_process_and_descriptors(start_probe):
    probe = start_probe("relay_stream 100")
    descriptors = set(Path("/proc/self/fd").iterdir())
    snapshot = save_probe(probe)
    (process_id,) = list_process_ids(snapshot)
    del snapshot
    assert not Path(f"/proc/{process_id}").exists()
    assert set(Path("/proc/self/fd").iterdir()) <= descriptors


def test_closure_in_the_state_is_refused(start_probe):
    probe = start_probe("idle")
    probe.instance._node.console.on_applied = lambda: probe
    with pytest.raises(SnapshotError, match=r"closure .*<lambda>"):
        save_probe(probe)


@pytest.mark.parametrize("pack", [pack_java, pack_node])
def test_language_runtime_continues_from_snapshots(pack, tmp_path, restore_nodes):
    content, arguments = pack(tmp_path)
    (tmp_path / "build").write_bytes(content)
    runtime = load_runtime(describe_build(tmp_path / "build"), daemon=RingDaemon(arguments))
    simulator = Simulator(load_protocol("nerova"), {"ring": runtime})
    expected, restored_nodes = simulator.run(SCENARIO), restore_nodes(3)
    assert simulator.run(SCENARIO) == expected
    assert expected.ending == "finished"
    assert restored_nodes


def test_setup_commands_and_restarting_processes_continue_from_snapshots(tmp_path, restore_nodes):
    processes = 'processes = [{ command = ["/bin/tool", "fail_before", "1200"] }]'
    run = DescribedRun(tmp_path, "serve", format_crash(), SETUP + REQUESTS + processes)
    restored_nodes = restore_nodes(1)
    assert run.simulator.run(run.scenario).trace_digest == run.result.trace_digest
    assert len(restored_nodes) > 4
