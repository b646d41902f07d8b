"""Hand-built histories of a finding whose recheck on the builds "b" is inconclusive."""

import pytest

from history.events import Diagnosis, Event, Recheck, UnitFinished, UnitStarted
from history.retention_checker import check_retention
from history.test_checker import FINDING, create_audit, create_gate, create_list, create_request, get_kinds

# The order of the first campaigns. The start of "beside" overlaps that of "b".
START_TIMES = {"before": 0, "buggy": 2, "between": 4, "b": 6, "beside": 6.5, "after": 8}
STARTS = {builds: create_request("start", time, builds=builds) for builds, time in START_TIMES.items()}
REPLIES = [create_list(10, FINDING), create_gate(20, "clean"), *create_audit()]
HISTORY = [*STARTS.values(), Diagnosis("buggy", "signature", 9), *REPLIES]
INCONCLUSIVE = Recheck("b", "signature", 12, is_conclusive=False)


def create_proof(builds: str, time: float) -> Event:
    return Recheck(builds, "signature", time)


def create_closure(builds: str, time: float, **fields) -> Event:
    return create_request("close", time, builds=builds, subject="f", content="closure", **fields)


@pytest.mark.parametrize("create_source", [create_proof, create_closure])
@pytest.mark.parametrize("builds", START_TIMES)
def test_only_a_release_between_the_bug_and_the_builds_is_inherited(create_source, builds):
    expected = set() if builds in ("between", "b", "beside") else {"stale_clean"}
    assert get_kinds([*HISTORY, INCONCLUSIVE, create_source(builds, 15)]) == expected


@pytest.mark.parametrize("create_source", [create_proof, create_closure])
def test_inherited_fix_needs_a_recheck_and_must_precede_the_reply(create_source):
    assert get_kinds([*HISTORY, create_source("between", 15)]) == {"stale_clean"}
    assert get_kinds([*HISTORY, INCONCLUSIVE, create_source("between", 22)]) == {"stale_clean"}


def test_nothing_is_inherited_without_builds_that_have_the_bug():
    assert get_kinds([*STARTS.values(), *REPLIES, INCONCLUSIVE, create_proof("between", 15)]) == {
        "stale_clean"
    }


def test_nothing_is_inherited_before_the_diagnosis():
    events = [*STARTS.values(), Diagnosis("buggy", "signature", 25), *REPLIES]
    assert get_kinds([*events, INCONCLUSIVE, create_proof("between", 15)]) == {"stale_clean"}


def test_builds_with_a_diagnosis_of_their_own_are_no_source():
    events = [*HISTORY, Diagnosis("between", "signature", 9)]
    assert get_kinds([*events, INCONCLUSIVE, create_proof("between", 15)]) == {"stale_clean"}


@pytest.mark.parametrize(("blocked_at", "expected"), [(17, {"stale_clean"}), (19.5, set())])
def test_fix_is_not_inherited_once_its_bug_has_returned(blocked_at, expected):
    returned = [
        create_request("start", 1.5, builds="overlapping"),
        create_gate(blocked_at, "blocked", builds="between", blocking_findings=("f",)),
    ]
    assert get_kinds([*HISTORY, *returned, INCONCLUSIVE, create_proof("overlapping", 15)]) == expected


@pytest.mark.parametrize(("refused", "source"), [("before", "before"), ("b", "after")])
def test_unit_bounds_a_refused_start(refused, source):
    start = create_request("start", START_TIMES[refused], builds=refused, outcome="refused")
    events = [*(start if event is STARTS[refused] else event for event in HISTORY), create_proof(source, 15)]
    unit = [UnitStarted("u", refused, start.end), UnitFinished("u", start.end)]
    assert get_kinds([*events, INCONCLUSIVE, *unit]) == {"stale_clean"}


def test_rejected_closure_and_inconclusive_recheck_are_not_inherited():
    rejected = create_closure("between", 15, outcome="rejected")
    inconclusive = Recheck("between", "signature", 15, is_conclusive=False)
    assert get_kinds([*HISTORY, INCONCLUSIVE, rejected, inconclusive]) == {"stale_clean"}


@pytest.mark.parametrize(
    ("events", "expected"),
    [
        ([], ["lost_write"]),
        ([create_proof("before", 15)], ["lost_write"]),
        ([create_proof("between", 22)], ["lost_write"]),
        ([create_proof("between", 15)], []),
    ],
)
def test_verdict_shows_a_closure_until_evidence_replaces_it(events, expected):
    violations = check_retention([*HISTORY, INCONCLUSIVE, create_closure("b", 13), *events])
    assert [violation.kind for violation in violations] == expected
