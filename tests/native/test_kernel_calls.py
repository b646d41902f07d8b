"""Transfers, sockets, mappings and files of a described daemon, against the host's kernel."""

import re
import subprocess
import tracemalloc
from random import Random

import pytest
from described_programs import LOG_PATTERN, DescribedRun, format_crash
from program_builds import PROGRAMS, compile_c

from forkhunt.cli.main import run_command
from forkhunt.runtimes.native import sandbox
from forkhunt.runtimes.native.errors import SandboxError, UnsupportedError

SOURCE = PROGRAMS / "kernel_calls.c"
# The file system of the host's temporary directory can lack these features of ext4.
EXT4_CHECKS = ["check_temporary_file", "check_exchange"]
CHECKS = [name for name in re.findall(r"RUN\((check_\w+)\)", SOURCE.read_text()) if name not in EXT4_CHECKS]


@pytest.mark.parametrize("function", CHECKS)
def test_calls_behave_as_on_the_host_kernel(tmp_path, function):
    assert subprocess.check_output([compile_c(SOURCE), function], cwd=tmp_path) == b"done\n"
    assert DescribedRun(tmp_path, function, source=SOURCE).logs == {0: ["done"], 1: ["done"]}


@pytest.mark.parametrize("function", EXT4_CHECKS)
def test_synced_ext4_operation_survives_a_power_loss(tmp_path, function):
    assert DescribedRun(tmp_path, function, format_crash(), source=SOURCE).logs[0] == ["done", "done"]


@pytest.mark.parametrize(
    ("function", "call"),
    [
        ("grow_image_mapping", "mremap"),
        ("reopen_pipe", "open"),
        ("reopen_pipe_for_writing", "open"),
        ("remove_mapped_range", "madvise"),
        ("get_counter_mode", "prctl"),
        ("start_profiling_timer", "setitimer"),
    ],
)
def test_call_that_would_differ_from_linux_blames_no_client(start_probe, function, call):
    with pytest.raises(UnsupportedError, match=f"unsupported system call: {call}"):
        start_probe(function, compile_c(SOURCE))


@pytest.mark.parametrize(
    "function",
    [
        "store_equal_byte",
        "peek_with_timeout",
        "write_to_closed_unix_peer",
        "access_standard_error",
        "get_dumpable",
    ],
)
def test_rare_calls_behave_as_on_the_host_kernel(start_probe, tmp_path, function):
    subprocess.run([compile_c(SOURCE), function], cwd=tmp_path, check=True)
    assert start_probe(function, compile_c(SOURCE)).failure is None


def test_hole_takes_no_memory_before_or_after_a_restart(tmp_path):
    run = DescribedRun(tmp_path, "check_sparse_file", format_crash(), source=SOURCE)
    assert run.logs[0] == ["done", "done"]
    tracemalloc.start()
    try:
        run.simulator.run(run.scenario)
        assert tracemalloc.get_traced_memory()[1] < 64 << 20
    finally:
        tracemalloc.stop()


def test_sparse_content_equals_a_byte_array():
    from forkhunt.runtimes.native.sparse_bytes import SparseBytes

    random, actual, expected = Random(0), SparseBytes(), bytearray()
    for _ in range(500):
        start, end = sorted(max(0, (random.randrange(5) << 16) + random.randint(-2, 2)) for _ in range(2))
        assert actual[start:end] == expected[start:end]
        expected = expected.ljust(start, b"\0")
        if random.random() < 0.3:
            actual.resize(start)
            del expected[start:]
        else:
            expected[start:end] = data = random.randbytes(end - start)
            actual.write(start, data)
        assert bytes(actual) == expected


def test_connected_datagram_socket_has_the_address_of_its_node(tmp_path):
    logs = DescribedRun(tmp_path, "source_address").logs
    assert (logs[0][0], logs[1][0]) == ("10.0.0.1", "10.0.0.2")


def test_replay_explains_a_false_report_of_simulator_version_1(capsys):
    # Commit b9eb912 saved this client failure of `check_interrupted_write`.
    assert run_command(["replay", str(PROGRAMS.parent / "repeated-bytes.bundle")]) == 3
    assert "The bundle is from simulator version 1" in capsys.readouterr().out


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="most corrected calls have no earlier form")
def test_bundle_of_simulator_version_1_replays_with_any_corrected_call():
    assert run_command(["replay", str(PROGRAMS.parent / "repeated-bytes.bundle")]) == 0


def test_finding_of_simulator_version_1_replays_with_its_failing_mremap(tmp_path):
    # Commit b9eb912 saved this divergence, whose value is the clock after a `realloc`.
    stored, minimized = str(PROGRAMS.parent / "refused-remap.bundle"), str(tmp_path / "bundle")
    assert run_command(["replay", stored]) == 0
    assert run_command(["minimize", stored, "--output", minimized]) == 0
    assert [run_command(["replay", minimized, *options]) for options in ([], ["--minimized"])] == [0, 0]


def test_comparison_of_a_large_mapping_is_no_busy_loop(start_probe, monkeypatch):
    # Each comparison takes one second of the supervisor's CPU time.
    durations = []
    monkeypatch.setattr(sandbox.time, "thread_time", lambda: sum(durations))
    monkeypatch.setattr(sandbox, "_UNMETERED_SECONDS", 0)
    monkeypatch.setattr(
        "forkhunt.runtimes.native.linux.mappings.Mapping.list_stores", lambda _: durations.append(1) or []
    )
    assert start_probe("log_beside_large_mapping", compile_c(SOURCE)).read_lines()[-1] == "done"
    assert sum(durations) > sandbox.STEP_CPU_SECONDS


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a plug-in's daemon interface has a limit of CPU time"
)
def test_result_is_independent_of_the_speed_of_the_host(start_probe, monkeypatch):
    read_cpu_time = sandbox.Sandbox._read_cpu_time
    monkeypatch.setattr(sandbox.Sandbox, "_read_cpu_time", lambda self: 1e6 * read_cpu_time(self))
    monkeypatch.setattr(sandbox, "_UNMETERED_SECONDS", 0)
    assert start_probe("check_clocks", compile_c(PROGRAMS / "system.c")).failure is None


def test_limit_of_comparisons_blames_no_client(start_probe, monkeypatch):
    monkeypatch.setattr("forkhunt.runtimes.native.linux.mappings.MAX_COMPARED_SIZE", 1 << 28)
    with pytest.raises(UnsupportedError, match="writable shared mappings"):
        start_probe("log_beside_large_mapping", compile_c(SOURCE))


def test_process_that_the_host_kills_within_a_call_is_no_client_failure(start_probe):
    process_sandbox = start_probe("idle").instance._node._running.processes.daemon._sandbox
    process_sandbox._child.kill()
    process_sandbox._child.wait()
    with pytest.raises(SandboxError, match="the host killed client process"):
        process_sandbox.read_unchecked(process_sandbox.registers[sandbox.stub.RIP], 1)


@pytest.mark.parametrize("kind", ["pair", "unix", "tcp"])
def test_ends_of_local_connections_behave_as_on_the_host_kernel(tmp_path, kind):
    source = PROGRAMS / "socket_ends.c"
    expected = subprocess.check_output([compile_c(source), kind], cwd=tmp_path, text=True).splitlines()
    assert DescribedRun(tmp_path, kind, source=source).logs[0] == expected


def test_mapping_ends_with_its_command(tmp_path):
    daemon = f'{LOG_PATTERN}\nsetup = [["/bin/tool", "exit_with_mapping"]]'
    assert DescribedRun(tmp_path, "write_mapped_file", daemon=daemon, source=SOURCE).logs[0] == ["done"]
