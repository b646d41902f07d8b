"""A line that lacks the required literals of a pattern never matches it."""

import re
from itertools import product

import pytest
from described_programs import LOG_PATTERN, DescribedRun
from hypothesis import given, settings
from hypothesis import strategies as st

from forkhunt.runtimes.native.console import Console
from forkhunt.runtimes.native.literals import find_required_literals

FORMS = ("{}{}", "{}|{}", "({}){}", "(?:{})*{}", "(?:{})?{}", "(?i:{}){}", "(?!{}){}", "(?={}){}", "(?>{}){}")
LINES = [bytes(line) for size in range(5) for line in product(b"abA ", repeat=size)]
PATTERNS = st.recursive(
    st.sampled_from(["a", "ab", "bA", "aab", "", ".", "[ab]", "[^a]", r"\b", "$"]),
    lambda parts: st.builds(str.format, st.sampled_from(FORMS), parts, parts),
    max_leaves=8,
)


@settings(derandomize=True, max_examples=500, deadline=None)
@given(st.sampled_from(["", "", "(?i)", "(?x)"]), PATTERNS)
def test_each_matching_line_has_a_literal(flags, pattern):
    literals = find_required_literals(flags + pattern)
    for line in LINES:
        assert any(literal in line for literal in literals) or not re.search((flags + pattern).encode(), line)


@pytest.mark.parametrize(
    ("pattern", "expected"),
    [
        (r"new round +module=consensus height=(?P<height>\d+)", {b"new round"}),
        (r"(?:PANIC|fatal: ).*x", {b"PANIC", b"fatal: "}),
        (r"(?i)panic", {b""}),
        (r"panic|\d+", {b""}),
    ],
)
def test_selective_literals_are_found(pattern, expected):
    assert find_required_literals(pattern) == expected


def test_other_lines_are_logged_without_being_matched(tmp_path, monkeypatch):
    matched_lines, take_line = [], Console._take_line
    monkeypatch.setattr(
        Console, "_take_line", lambda self, line: matched_lines.append(line) or take_line(self, line)
    )
    run = DescribedRun(tmp_path, "fsync /data/log", daemon=LOG_PATTERN)
    assert any(line.startswith("move: ") for line in run.logs[0])
    assert all(b"height=" in line for line in matched_lines)
