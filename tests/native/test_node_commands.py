"""Setup commands, processes beside the daemon, and requests that are commands."""

import fcntl
import os

import pytest
from described_programs import DescribedRun, format_crash

from forkhunt.model.errors import InputError

SETUP = 'setup = [["/client", "append", "one"], ["/bin/tool", "append", "$index"]]\n'
REQUESTS = """\
query = { command = ["/bin/tool", "request", "$height"] }
submit = { command = ["/bin/tool", "request", "$transaction"], interval_ms = 1500 }
"""
WRITE_CRASH = 'rules = [{ action = "crash", at = { type = "write" }, nodes = [0], disk = "keep" }]'


@pytest.mark.parametrize("scenario", ["", format_crash(), format_crash("wipe"), WRITE_CRASH])
def test_setup_runs_in_order_and_once_for_each_disk(tmp_path, scenario):
    run = DescribedRun(tmp_path, "serve", scenario, SETUP.replace("$index", "two") + REQUESTS)
    assert (run.result.ending, run.result.failures, run.result.contradictions) == ("finished", (), ())
    assert run.finalized_values[0][0] == run.finalized_values[1][0] == b"onetwo"
    assert set(run.finalized_values[0]) <= {b"onetwo", b"w2=n0"}


def test_commands_submit_and_query_through_a_unix_socket(tmp_path):
    run = DescribedRun(tmp_path, "serve", daemon=SETUP + REQUESTS.replace("1500", "500"))
    assert dict(run.finalized_values) == {0: [b"one0", b"w2=n0"], 1: [b"one1", b"w1=n1"]}
    assert run.simulator.run(run.scenario).trace_digest == run.result.trace_digest


def test_pattern_selects_the_value(tmp_path):
    requests = REQUESTS.replace('"$height"]', "\"$height\"], pattern = '(?P<value>one)'")
    run = DescribedRun(tmp_path, "serve", daemon=SETUP + requests)
    assert dict(run.finalized_values) == {0: [b"one"], 1: [b"one"]}


def test_process_restarts_until_it_succeeds_and_shares_the_locks(tmp_path):
    processes = """processes = [
        { nodes = [1], command = ["/bin/tool", "fail_before", "1200"] },
        { nodes = [0], command = ["/bin/tool", "lock"] },
    ]"""
    run = DescribedRun(tmp_path, "serve", daemon=SETUP + REQUESTS + processes)
    logs = [[line for line in run.logs[node] if not line.startswith("forkhunt:")] for node in (0, 1)]
    assert logs[0] == ["lock: Resource temporarily unavailable at 0 s"]
    assert logs[1] == [f"started: ok at {seconds} s" for seconds in (0, 0, 1)]


def test_failed_setup_is_a_failure_with_its_log(tmp_path):
    run = DescribedRun(tmp_path, "serve", daemon=f'setup = [["/client", "fail_before", "9"]]\n{REQUESTS}')
    assert run.result.failures[0].message == "daemon.setup[0] exited with status 1\nlog: started: ok at 0 s"


@pytest.mark.parametrize(
    ("daemon", "message"),
    [
        (f'setup = [["/absent"]]\n{REQUESTS}', "has no executable /absent"),
        (f"setup = [[]]\n{REQUESTS}", r"setup\[0\]"),
        ('query = { command = ["/client", "$height"], port = 80 }', "either port and path, or only command"),
        ('query = { path = "/$height" }', "either port and path, or only command"),
        ('query = { command = ["/client"] }', r"must contain \$height"),
    ],
)
def test_invalid_command_is_refused(tmp_path, daemon, message):
    with pytest.raises(InputError, match=message):
        DescribedRun(tmp_path, "serve", daemon=daemon)


def test_polling_the_clock_is_no_busy_loop(tmp_path):
    result = DescribedRun(tmp_path, "poll_clock 100").result
    assert (result.ending, result.failures) == ("finished", ())


def test_build_loads_while_the_kernel_refers_to_its_pages(tmp_path, monkeypatch):
    read_end, write_end = os.pipe()

    def pin_page(descriptor, command, argument, control=fcntl.fcntl):
        os.splice(descriptor, write_end, 1, offset_src=0)
        return control(descriptor, command, argument)

    monkeypatch.setattr(fcntl, "fcntl", pin_page)
    with os.fdopen(read_end, "rb") as pipe, os.fdopen(write_end, "wb"):
        assert DescribedRun(tmp_path, "move").result.ending == "finished"
        assert pipe.read(1) == b"\x7f"
