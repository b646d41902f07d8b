"""A thread that spins without a call waits for the others, with a result that no host can change."""

import os
import threading
from contextlib import contextmanager

import pytest
from program_builds import PROGRAMS, build_program, compile_c

from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.native import sandbox, spin_loops, stub

pytestmark = pytest.mark.slow


@pytest.fixture
def run_case(start_probe):
    return lambda mode, **options: start_probe(mode, compile_c(PROGRAMS / "spin.c"), **options)


@pytest.mark.parametrize("mode", ["alternate", "timer", "signal"])
def test_spinning_thread_is_released(run_case, mode):
    assert run_case(mode).read_lines()[-1] == "done"


@pytest.mark.parametrize("mode", ["alternate", "signal"])
def test_thread_is_parked_in_the_same_state_wherever_it_was_interrupted(run_case, mode):
    logs = [run_case(mode).read_lines() for _ in range(8)]
    assert any("in phase" in line for line in logs[0])
    assert logs == [logs[0]] * len(logs)


def test_signal_handler_does_not_see_the_trap_flag(run_case):
    assert "trap flag 0" in run_case("signal").read_lines()


@pytest.mark.parametrize("mode", ["alone", "stuck"])
def test_endless_spin_is_a_busy_loop_without_the_limit_of_cpu_time(run_case, mode):
    timeout_count = CPU_LIMIT.timeout_count
    assert run_case(mode).failure == sandbox.BUSY_LOOP_MESSAGE
    assert CPU_LIMIT.timeout_count == timeout_count


def test_loop_that_changes_only_memory_is_not_parked(run_case, monkeypatch):
    results = []
    probe = spin_loops.SpinDetector.probe
    monkeypatch.setattr(
        spin_loops.SpinDetector, "probe", lambda self: results.append(probe(self)) or results[-1]
    )
    assert run_case("count").read_lines() == ["count 100000000, trap flag 0", "done"]
    assert results
    assert not any(results)


@contextmanager
def send_interrupts(monkeypatch):
    """Interrupt each new sandbox continuously. Yields the list of the signals that were sent."""
    children, sent, is_done = [], [], threading.Event()
    initialize = sandbox.Sandbox.__init__

    def initialize_and_record(self, *arguments):
        initialize(self, *arguments)
        children.append(self._child)

    def send_until_done():
        while not is_done.wait(0.00005):
            sent.extend(os.kill(child.pid, stub.INTERRUPT_SIGNAL) for child in children)

    monkeypatch.setattr(sandbox.Sandbox, "__init__", initialize_and_record)
    thread = threading.Thread(target=send_until_done)
    thread.start()
    try:
        yield sent
    finally:
        is_done.set()
        thread.join()


@pytest.mark.parametrize("mode", ["compute", "alternate"])
def test_interrupts_at_any_time_change_nothing(run_case, monkeypatch, mode):
    expected = run_case(mode).read_lines()
    with send_interrupts(monkeypatch) as sent:
        assert run_case(mode).read_lines() == expected
    assert sent


@pytest.mark.parametrize("seed", range(6))
def test_go_collects_garbage_on_several_processors(start_probe, seed):
    script = 'go build -C "$SOURCE" -trimpath -buildvcs=false -o "$OUTPUT"'
    assert start_probe("", build_program(PROGRAMS / "sweeper", script, "go"), seed=seed).read_lines() == [
        "done"
    ]
