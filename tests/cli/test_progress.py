"""A command that prints nothing by itself says what it is doing."""

import queue
import re
import socket
import subprocess
import sys

import pytest

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.cli import progress
from forkhunt.cluster.admin.launcher import initialize_cluster
from forkhunt.cluster.config import Endpoint
from forkhunt.files.compilation_listener import mark_compilation
from forkhunt.files.loading import load_scenario
from forkhunt.simulator import entries, simulator
from forkhunt.simulator.publication import publish_observation


def test_line_has_the_activity_and_the_runs_unless_progress_is_paused(monkeypatch):
    lines = queue.SimpleQueue()
    monkeypatch.setattr(progress, "MAX_INTERVAL_S", 0.005)
    monkeypatch.setattr(progress, "_write_line", lines.put)

    def wait_for_line(pattern):
        while not re.fullmatch(pattern, lines.get(timeout=60)):
            pass

    with progress.show_progress("loading"), mark_compilation():
        wait_for_line(r"\d+ s: loading; compiling for the cache")
        progress.set_activity("running")
        publish_observation(None)
        wait_for_line(r"\d+ s: running; compiling for the cache; runs so far: 1")
    with progress.pause_progress(), progress.show_progress("paused"), pytest.raises(queue.Empty):
        while True:
            assert "paused" not in lines.get(timeout=0.1)


@pytest.mark.slow
def test_command_that_waits_prints_to_a_pipe(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as silent_server:
        storage = [Endpoint("127.0.0.1", port) for port in (1, 2, 3)]
        initialize_cluster(tmp_path, storage, [Endpoint(*silent_server.getsockname())])
        command = [sys.executable, "-m", "forkhunt", "gate", "campaign-0", "--wait", "--cluster", tmp_path]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            try:
                assert any(re.fullmatch(r"\d+ s: waiting for the verdict\n", line) for line in process.stderr)
            finally:
                process.kill()


@pytest.mark.parametrize("options", [{}, {"work_limit": 2000}, {"stop_event_count": 40}], ids=str)
def test_kernel_returns_to_python_within_a_run_without_changing_it(clean_simulator, monkeypatch, options):
    scenario = load_scenario(CLIENTS_DIRECTORY / "bugs" / "lock-round-zero" / "witness.toml")
    calls, run_kernel = [], entries.run_kernel
    monkeypatch.setattr(entries, "run_kernel", lambda states: calls.append(1) or run_kernel(states))
    expected, unsliced_count = clean_simulator.run(scenario, **options), len(calls)
    monkeypatch.setattr(simulator, "_SLICE_TICKS", 1)
    result = clean_simulator.run(scenario, **options)
    assert (result.trace_digest, result.event_count) == (expected.trace_digest, expected.event_count)
    assert len(calls) > 2 * unsliced_count
