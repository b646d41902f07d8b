"""What a native client observes, and the records that its calls become."""

import struct
import subprocess
from collections import Counter

import pytest
from probe_harness import WALL_START_MS, LineDaemon

from forkhunt.model import abi


def read_fields(probe) -> dict[str, str]:
    return dict(line.split(" ", 1) for line in probe.read_lines())


def test_only_randomness_depends_on_the_seed(start_probe):
    first, again, other = (read_fields(start_probe("print_environment", seed=seed)) for seed in (1, 1, 2))
    assert first == again
    assert {name for name in first if first[name] != other[name]} == {"random", "device", "auxiliary"}


def test_clocks_and_processor_are_simulated(start_probe):
    fields = read_fields(start_probe("print_environment"))
    assert fields["wall_ms"] == str(WALL_START_MS + 1)
    assert fields["time"] == str(WALL_START_MS // 1000)
    assert (fields["tsc_ms"], fields["cpuid"], fields["cpus"]) == ("1", "600f20 2982203", "1")


def test_thread_schedule_is_a_function_of_the_seed(start_probe):
    orders = [start_probe("print_thread_order", seed=seed).read_lines()[0] for seed in [*range(12)] * 2]
    assert orders[:12] == orders[12:]
    assert len(set(orders)) >= 8
    # The mutex holds across a preemption, and each thread keeps its thread-local storage.
    assert all(Counter(order) == {"a": 10, "b": 10, "c": 10} for order in orders)


@pytest.mark.parametrize("operation", ["pause", "yield", "clock", "getppid"])
def test_spinning_thread_lets_a_sleeping_one_wake(start_probe, operation):
    assert start_probe(f"spin_on_flag {operation}").read_lines() == ["done"]


def test_timeouts_expire_in_simulated_time(start_probe):
    elapsed_ms = {"sleep": "100", "poll": "200", "select": "300", "timerfd": "400", "condition": "1400"}
    assert read_fields(start_probe("wait_for_timers")) == elapsed_ms


@pytest.mark.parametrize("function", ["check_descriptors", "check_signals", "check_registers"])
def test_calls_behave_as_on_the_host_kernel(start_probe, static_probe, function):
    assert subprocess.run([static_probe, function], capture_output=True, check=True).stdout == b"done\n"
    for seed in range(4):
        assert start_probe(function, seed=seed).read_lines() == ["done"]


def test_file_calls_become_records(start_probe, monkeypatch):
    monkeypatch.setattr(LineDaemon, "implied_files", (0, 1))
    probe = start_probe("use_files", files=[(1, b"abc"), (1, b"def")])
    assert sorted(probe.read_lines()) == [".", "..", "0", "1"]
    assert probe.records == [
        (abi.WRITE, 0, struct.pack("<Q", 0) + b"abcdef"),
        (abi.SYNC, 0, b""),
        (abi.TRUNCATE, 0, struct.pack("<Q", 2)),
        (abi.WRITE, 0, struct.pack("<Q", 2) + b"Z"),
        (abi.WRITE, 1, struct.pack("<Q", 9) + b"Y"),
        (abi.SYNC, 1, b""),
    ]


@pytest.mark.parametrize("read_size", [1, 7, 100])
def test_stream_bytes_become_whole_messages(start_probe, read_size):
    probe = start_probe(f"relay_stream {read_size}")
    # Around the size up to which the stub serves reads, and far beyond it.
    for size in (0, 40, 246, 247, 248, 249, 5000):
        message = bytes(97 + index % 26 for index in range(size))
        assert probe.step((abi.MESSAGE, 1, message)) == [(abi.SEND, abi.BROADCAST, message)]


def test_repeated_message_is_sent_twice(start_probe):
    records = start_probe("relay_stream 100").step((abi.MESSAGE, 1, b"a"), (abi.MESSAGE, 1, b"a"))
    assert records == [(abi.SEND, abi.BROADCAST, b"a")] * 2


def test_send_keeps_its_position_relative_to_a_sync(start_probe, monkeypatch):
    monkeypatch.setattr(LineDaemon, "implied_files", (0,))
    records = start_probe("relay_stream 100").step((abi.MESSAGE, 1, b"!"))
    assert records == [(abi.SEND, 1, b"!"), (abi.SYNC, 0, b""), (abi.SEND, 2, b"!")]


def test_datagrams_keep_their_boundaries_and_sources(start_probe):
    probe = start_probe("echo_datagrams", transport="udp")
    records = probe.step((abi.MESSAGE, 2, b"a\nb"), (abi.MESSAGE, 1, b""))
    assert records == [(abi.SEND, 2, b"a\nb"), (abi.SEND, 1, b"")]
