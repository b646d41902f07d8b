"""The message of a daemon's failure has its assertion, however much the daemon logged before it."""

from unittest.mock import MagicMock, Mock

import pytest

from forkhunt.model.description import LogPatterns
from forkhunt.model.failures import get_backtrace, list_failure_frames
from forkhunt.model.finding import Report
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.native.console import Console
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.triage.detection.reports import find_report_evidence, identify_failure
from forkhunt.triage.verification.problems import ProblemFilter


@pytest.mark.parametrize("first_line", [b"", b"INFO main.c:9: the panic handler is set\n"])
def test_assertions_after_many_lines_have_different_backtraces(first_line):
    messages = []
    for line in (10, 14):
        console = Console(Mock(log_patterns=Mock(failure=None, applied=None)), Mock())
        console.append_log(first_line + b"INFO main.c:19: an option is set\n" * 40)
        console.append_log(b"node: recovery.c:%d: recover: Assertion `is_valid' failed.\n" % line)
        messages.append(console.describe_failure("terminated by SIGABRT"))
    assert list(map(list_failure_frames, messages)) == [("recovery.c:10",), ("recovery.c:14",)]
    assert get_backtrace(messages[0]) != get_backtrace(messages[1])
    assert ("Assertion" in messages[0].partition("\n")[0]) == (not first_line)


def test_rust_panics_at_one_position_differ_by_their_message():
    header = "exited with status 101\nlog: thread 'main' panicked at main.rs:9:5:\nlog: "
    first, again, other = (
        get_backtrace(header + text) for text in ("bad record 7", "bad record 8", "no snapshot")
    )
    assert first == again != other


def test_rust_assertions_at_one_position_differ_by_their_operands():
    header = "exit\nlog: thread 'main' panicked at main.rs:9:5:\nlog: assertion `left == right` failed\nlog: "
    assert get_backtrace(f"{header}  left: Err(Corrupt)") != get_backtrace(f"{header}  left: Err(Missing)")


def test_panics_that_differ_only_in_a_hash_are_one_report():
    def identify(text):
        console = Console(Mock(log_patterns=LogPatterns()), Mock())
        console.append_log(f"panic: {text}\n".encode())
        return identify_failure(ClientFailure(0, "a", 0, console.describe_failure("exited with status 2")))

    hashes = "148FE9823215", "F7495CF0AB12", "1234567890AB", "9f2c51aa"
    assert len({identify(f"block :1:{text} of key{{{text}}} is invalid") for text in hashes}) == 1
    assert identify("Need a block") != identify("Need a vote")


def test_stored_report_with_a_hash_in_its_key_is_still_shown():
    message = "exited with status 2: panic: block :1:148FE9823215 is invalid"
    report = Report("client_failure", f"a: {message}", "a", message, b"")
    failure = ClientFailure(0, "a", 0, message.replace("148F", "F749"))
    result = RunResult(*[()] * (len(RunResult._fields) - len(RunResult._field_defaults)))._replace(
        failures=(failure,)
    )
    assert find_report_evidence(Mock(), result, report) == failure


def test_fix_test_recognizes_a_stored_report_with_a_hash_in_its_key():
    message = "exited with status 2: panic: magic :148FE9823215 is invalid"
    report, builder = Report("client_failure", f"a: {message}", "a", message, b""), MagicMock()
    builder.sink.report_filter.confirmed_identities = {identify_failure(ClientFailure(0, "a", 0, message))}
    problems = ProblemFilter(builder, Mock(report=report), (), (), ("a",))
    scenario = Scenario(version=1, protocol="daemon", clients=("a",), stakes=(1,))
    assert [reason.code for reason in problems.list_problems(scenario)] == ["same_cause"]


@pytest.mark.parametrize("write_size", [7, 4096, 1 << 20])
@pytest.mark.parametrize("goroutine_count", [700, 1500, 6000])
def test_size_of_a_go_crash_dump_does_not_change_the_failure(goroutine_count, write_size):
    def describe_crash(count):
        console = Console(Mock(log_patterns=LogPatterns()), Mock())
        stack = (
            b"goroutine 7 [select]:\nruntime.gopark()\n\truntime/panic.go:770 +0x132\n" + b"\tf.go:1\n" * 4
        )
        dump = (
            b"INFO started\n" * count + b"fatal error: concurrent map writes\n\nmain.go:12\n" + stack * count
        )
        for offset in range(0, len(dump), write_size):
            console.append_log(dump[offset : offset + write_size])
        return console.describe_failure("exited with status 2")

    assert describe_crash(goroutine_count) == describe_crash(10)
    assert describe_crash(10).startswith("exited with status 2: fatal error: concurrent map writes\n")
