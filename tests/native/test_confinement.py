"""A native client fails by itself, with a reason, and reaches nothing of the host."""

import contextlib
import errno
import os
import signal
import socket
import subprocess
from pathlib import Path
from random import Random

import pytest

from forkhunt.model import abi
from forkhunt.runtimes.native import sandbox
from forkhunt.runtimes.native.errors import SandboxError, UnsupportedError

pytestmark = pytest.mark.slow


def get_process_id(probe) -> int:
    return probe.instance._node._running.processes.daemon._sandbox._child.pid


def count_descriptors() -> int:
    return len(list(Path("/proc/self/fd").iterdir()))


@pytest.mark.parametrize(
    ("command", "expected"),
    [
        ("make_call 231", "exited with status 0"),
        ("dereference_null", "terminated by SIGSEGV"),
        ("write_invalid_buffer", "terminated by the sandbox with SIGSEGV"),
        ("use_rdrand", "terminated by SIGILL"),
        (
            "fail_assertion",
            "terminated by SIGABRT: panic at a.c:7, index N\nlog: ?\nlog: panic at a.c:7, index 12",
        ),
        ("exhaust_memory", "out of memory: the limit is 2147483648 bytes"),
        ("flood_output", f"invalid outbox: one step's output exceeds {abi.OUTBOX_CAPACITY} bytes"),
        ("loop_with_calls", sandbox.BUSY_LOOP_MESSAGE),
    ],
)
def test_failure_names_its_cause(start_probe, command, expected):
    assert start_probe(command).failure == expected


@pytest.mark.parametrize(
    ("number", "name"),
    [(101, "ptrace"), (59, "execve"), (57, "fork"), (56, "clone (a new process)"), (1023, "1023")],
)
def test_unsupported_call_is_named_and_is_no_client_failure(start_probe, static_probe, number, name):
    with pytest.raises(UnsupportedError) as raised:
        start_probe(f"make_call {number}")
    assert str(raised.value) == f"build {static_probe} made an unsupported system call: {name}"


def test_loop_without_calls_is_a_client_failure(start_probe, monkeypatch):
    monkeypatch.setattr(sandbox, "STEP_CPU_SECONDS", 0.2)
    assert start_probe("loop_forever").failure == sandbox.BUSY_LOOP_MESSAGE


@pytest.mark.parametrize("seed", range(4))
def test_arbitrary_arguments_never_break_the_supervisor(start_probe, seed):
    handlers = start_probe("idle").instance._node._running.processes.daemon._handlers
    numbers = Random(seed).sample(sorted(handlers), len(handlers))
    for start in range(0, len(numbers), 2):
        # Any other exception of the supervisor propagates from here.
        with contextlib.suppress(UnsupportedError):
            start_probe(f"make_random_calls {numbers[start - 1]} {numbers[start]}", seed=seed).instance.stop()


def test_host_files_ports_and_processes_do_not_exist(start_probe, static_probe, tmp_path):
    secret = tmp_path / "secret"
    secret.touch()
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other,
    ):
        arguments = ["reach_host", str(secret), str(server.getsockname()[1]), str(other.pid)]
        expected = [f"file {errno.ENOENT}", f"port {errno.ECONNREFUSED}", f"process {errno.ESRCH}"]
        assert start_probe(" ".join(arguments)).read_lines() == expected
        assert other.poll() is None
        # Without the sandbox, the same probe reaches all three.
        assert subprocess.check_output([static_probe, *arguments]) == b"file 0\nport 0\nprocess 0\n"


def test_stub_instruction_gives_no_access_to_the_host(start_probe, tmp_path):
    target = tmp_path / "target"
    target.touch()
    assert start_probe(f"call_through_stub {target}").failure == "terminated by the sandbox with SIGSYS"
    assert target.exists()


def test_stop_releases_the_process_and_its_descriptors(start_probe):
    probe = start_probe("relay_stream 100")
    descriptor_count, process_id = count_descriptors(), get_process_id(probe)
    probe.instance.stop()
    assert count_descriptors() <= descriptor_count - 3
    assert not Path(f"/proc/{process_id}").exists()


def test_stopping_and_continuing_the_process_changes_nothing(start_probe):
    probe = start_probe("relay_stream 100")
    process_id = get_process_id(probe)
    for message in (b"a", b"b"):
        os.kill(process_id, signal.SIGSTOP)
        os.waitid(os.P_PID, process_id, os.WSTOPPED)
        os.kill(process_id, signal.SIGCONT)
        assert probe.step((abi.MESSAGE, 1, message)) == [(abi.SEND, abi.BROADCAST, message)]


def test_kill_by_the_host_is_not_blamed_on_the_client(start_probe):
    probe = start_probe("relay_stream 100")
    process_id = get_process_id(probe)
    os.kill(process_id, signal.SIGKILL)
    os.waitid(os.P_PID, process_id, os.WEXITED | os.WNOWAIT)
    with pytest.raises(SandboxError, match="the host killed client process"):
        probe.step((abi.MESSAGE, 1, b"a"))
