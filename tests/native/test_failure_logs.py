"""The message of a daemon's failure has its assertion, however much the daemon logged before it."""

from unittest.mock import Mock

import pytest

from forkhunt.model.failures import get_backtrace, list_failure_frames
from forkhunt.runtimes.native.console import Console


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
