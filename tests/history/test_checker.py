"""Hand-built histories: for each check, one that violates it and the nearest one that does not."""

from pathlib import Path

import pytest

from history.checker import check_history
from history.events import (
    COORDINATORS,
    Audit,
    CorrectBuilds,
    Crash,
    Event,
    Fault,
    Inspection,
    Isolation,
    KnownScenarios,
    ListedCampaign,
    ListedFinding,
    ListedReason,
    Recheck,
    Recorder,
    Repair,
    Replay,
    Request,
    Rerun,
    UnitFinished,
    UnitStarted,
    load_history,
)
from history.figures import compute_figures, find_coverage_gaps, find_missed_targets

FINDING = ListedFinding("f", "signature")
CAMPAIGN = ListedCampaign("c", is_closed=True)
AUDIT_TIME = 100


def create_request(operation: str, start: float, **fields: object) -> Request:
    """Return a request that takes one second, for campaign "c" on the builds "b"."""
    return Request(operation, start, start + 1, **{"campaign": "c", "builds": "b", **fields})


def create_gate(start: float, verdict: str, **fields: object) -> Request:
    return create_request("gate", start, verdict=verdict, **fields)


def create_list(start: float, *findings: ListedFinding) -> Request:
    return create_request("list", start, findings=findings)


def create_audit(findings=(FINDING,), campaigns=(CAMPAIGN,), export_outcome="ok") -> list[Event]:
    times = (AUDIT_TIME + 1, AUDIT_TIME + 2)
    return [
        Audit(AUDIT_TIME),
        *(Request("list", *times, route, findings=findings) for route in COORDINATORS),
        *(Request("campaigns", *times, route, campaigns=campaigns) for route in COORDINATORS),
        *(Request("finding", *times, subject=item.id, outcome=export_outcome) for item in findings),
    ]


def get_kinds(events: list[Event], clock_error_s: float = 0) -> set[str]:
    return {violation.kind for violation in check_history(events, clock_error_s)}


def create_decision(start: float, content: str) -> Request:
    return Request("decide", start, start + 1, subject="merge", content=content)


def create_waiver(start: float, code: str, **fields: object) -> Request:
    return create_request("waive", start, subject=code, **fields)


ISOLATION = Isolation(("coordinator-0",), 10, 20)
REPLAY = Replay("f", False, "host", 100, 100, "3 digest")

# Each case is (violation, shared events, the event that violates, its replacement that does not).
CASES = {
    "correct builds are blocked": (
        "false_divergence",
        [CorrectBuilds("b")],
        create_gate(0, "blocked"),
        create_gate(0, "blocked", builds="other"),
    ),
    "a write succeeds without a majority": (
        "minority_write",
        [ISOLATION],
        create_request("start", 11, route="coordinator-0"),
        create_request("start", 19.5, route="coordinator-0"),
    ),
    "a read succeeds without a majority": (
        "minority_read",
        [ISOLATION],
        create_gate(11, "incomplete", route="coordinator-0"),
        create_gate(11, "incomplete"),
    ),
    "a failover read succeeds while all coordinators are isolated": (
        "minority_read",
        [Isolation(COORDINATORS, 10, 20)],
        create_gate(11, "incomplete"),
        create_gate(9.5, "incomplete"),
    ),
    "an acknowledged campaign is not found": (
        "lost_write",
        [create_request("gate", 2, outcome="not_found")],
        create_request("start", 0),
        create_request("start", 0, outcome="refused"),
    ),
    "a decision is made twice": (
        "lost_write",
        [create_decision(0, "first")],
        create_decision(2, "second"),
        create_decision(2, "first"),
    ),
    "the list shrinks": ("shrinking_list", [create_list(0, FINDING)], create_list(2), create_list(0.5)),
    "the list lacks a finding that a verdict named": (
        "shrinking_list",
        [create_gate(0, "blocked", blocking_findings=("f",))],
        create_list(2),
        create_list(2, FINDING),
    ),
    "blocked becomes incomplete": (
        "blocked_not_final",
        [create_gate(0, "blocked")],
        create_gate(2, "incomplete"),
        create_gate(0.5, "incomplete"),
    ),
    "clean follows blocked": (
        "stale_clean",
        [create_gate(0, "blocked")],
        create_gate(2, "clean"),
        create_gate(2, "clean", builds="other"),
    ),
    "clean follows a finding that reproduces": (
        "stale_clean",
        [Recheck("b", "signature", 0), create_gate(2, "clean")],
        create_list(0, ListedFinding("f", "signature", status="reproduces")),
        create_list(0, ListedFinding("f", "signature", status="fixed")),
    ),
    "clean follows a diverging submission": (
        "stale_clean",
        [create_gate(2, "clean")],
        create_request("submit", 0),
        create_request("submit", 1.5),
    ),
    "clean precedes a recheck": (
        "stale_clean",
        [create_list(0, FINDING), create_gate(2, "clean")],
        Recheck("b", "signature", 4),
        Recheck("b", "signature", 2.5),
    ),
    "clean follows a closure, and precedes the recheck": (
        "stale_clean",
        [create_list(0, FINDING), create_request("close", 0.5, subject="f"), create_gate(2, "clean")],
        Recheck("b", "signature", 4, is_conclusive=False),
        Recheck("b", "signature", 2.5, is_conclusive=False),
    ),
    "clean follows an inconclusive recheck, and precedes the closure": (
        "stale_clean",
        [create_list(0, FINDING), Recheck("b", "signature", 0, is_conclusive=False), create_gate(2, "clean")],
        create_request("close", 4, subject="f"),
        create_request("close", 2.5, subject="f"),
    ),
    "clean during a unit": (
        "stale_clean",
        [UnitStarted("u", "b", 0), create_gate(2, "clean")],
        UnitFinished("u", 4),
        UnitFinished("u", 2.5),
    ),
    "the repeat of a killed rerun lacks one of its scenarios": (
        "stale_clean",
        [UnitStarted("u", "b", 0, ("s", "t")), UnitFinished("v", 1), create_gate(2, "clean")],
        UnitStarted("v", "b", 0.5, ("s", "w")),
        UnitStarted("v", "b", 0.5, ("s", "t", "w")),
    ),
    "clean precedes the end of the grown repeat of a killed rerun": (
        "stale_clean",
        [UnitStarted("u", "b", 0, ("s",)), UnitStarted("v", "b", 2.5, ("s", "t")), create_gate(2, "clean")],
        UnitFinished("v", 4),
        UnitFinished("v", 2.75),
    ),
    "a grown repeat does not excuse a rerun that diverged": (
        "stale_clean",
        [
            UnitStarted("u", "b", 0, ("s",)),
            UnitStarted("v", "b", 0, ("s", "t")),
            UnitFinished("v", 1),
            create_gate(2, "clean"),
        ],
        UnitFinished("u", 1, divergence_count=1),
        UnitFinished("u", 1),
    ),
    "clean follows a unit that diverged": (
        "stale_clean",
        [UnitStarted("u", "b", 0), create_gate(2, "clean")],
        UnitFinished("u", 1, divergence_count=1),
        UnitFinished("u", 1),
    ),
    "clean follows a hit of other builds that diverges on these": (
        "known_divergence",
        [Rerun("b", 1, diverging=(b"s",)), create_gate(2, "clean")],
        KnownScenarios("hit", 1.5, (b"s",)),
        KnownScenarios("hit", 2.5, (b"s",)),
    ),
    "a waiver does not excuse a known divergence": (
        "known_divergence",
        [KnownScenarios("submitted", 1, (b"s",)), create_waiver(0, "report"), create_gate(2, "clean")],
        Rerun("b", 1, diverging=(b"s",)),
        Rerun("b", 1, failing=(b"s",)),
    ),
    "clean follows a scenario in which a client fails": (
        "known_failure",
        [KnownScenarios("report", 1, (b"s",)), Rerun("b", 1, failing=(b"s",)), create_gate(2, "clean")],
        create_waiver(0, "report", builds="other"),
        create_waiver(0, "report"),
    ),
    "a known scenario was not run on clean builds": (
        "no_rerun",
        [KnownScenarios("hit", 1, (b"s", b"t")), create_gate(2, "clean")],
        Rerun("b", 1),
        Rerun("b", 2),
    ),
    "clean follows a blocking report": (
        "unwaived_report",
        [UnitStarted("u", "b", 0), UnitFinished("u", 1, blocking_report_count=1), create_gate(2, "clean")],
        create_waiver(3.5, "report"),
        create_waiver(2.5, "report", outcome="refused"),
    ),
    "one waiver covers two symptoms": (
        "unwaived_report",
        [
            UnitStarted("u", "b", 0),
            UnitFinished("u", 1, blocking_report_count=2, symptoms=(("stall", "a"), ("stall", "b"))),
            create_waiver(1, "report", reasons=(ListedReason("report", "a"),)),
            create_gate(2, "clean"),
        ],
        create_waiver(1, "report", reasons=(ListedReason("report", "a"),)),
        create_waiver(1, "report", reasons=(ListedReason("report", "b"),)),
    ),
    "one waiver covers the bugs of two submitted scenarios": (
        "known_failure",
        [
            KnownScenarios("submitted", 0, (b"s", b"t")),
            Rerun("b", 2, failing=(b"s", b"t")),
            create_waiver(1, "report", reasons=(ListedReason("report", "a"),)),
            create_gate(2, "clean"),
        ],
        create_waiver(3.5, "report", reasons=(ListedReason("report", "b"),)),
        create_waiver(1, "report", reasons=(ListedReason("report", "b"),)),
    ),
    "clean precedes the scenario limit": (
        "unwaived_stop",
        [create_request("start", 0, scenario_limit=10), UnitStarted("u", "b", 0), create_gate(2, "clean")],
        UnitFinished("u", 1, 9),
        UnitFinished("u", 1, 10),
    ),
    "mutants do not make up the scenario limit": (
        "unwaived_stop",
        [create_request("start", 0, scenario_limit=10), UnitStarted("u", "b", 0), create_gate(2, "clean")],
        UnitFinished("u", 1, 7, mutant_count=2),
        UnitFinished("u", 1, 8, mutant_count=2),
    ),
    "the waiver of a stop is for another campaign": (
        "unwaived_stop",
        [create_request("start", 0, scenario_limit=10), create_gate(2, "clean")],
        create_waiver(0, "stopped", campaign="other", outcome="refused"),
        create_waiver(0, "stopped", outcome="refused"),
    ),
    "one replay fails": ("failed_replay", [], Replay("f", False, "host", 100, 99, "3 digest"), REPLAY),
    "too few replays": ("failed_replay", [], Replay("f", False, "host", 99, 99, "3 digest"), REPLAY),
    "two machines replay differently": (
        "failed_replay",
        [REPLAY],
        Replay("f", False, "other", 100, 100, "4 digest"),
        Replay("f", True, "other", 100, 100, "4 digest"),
    ),
    "a build is lost, and uploaded again before the audit": (
        "lost_finding",
        [create_list(0, FINDING)],
        Request("finding", 2, 3, subject="f", outcome="not_found"),
        Request("finding", 2, 3, subject="f", outcome="refused"),
    ),
    "a ready node lacks a build": ("unverified_ready", [], Inspection("n", 0, 1, 0), Inspection("n", 0)),
    "a ready node lacks a record": ("unverified_ready", [], Inspection("n", 0, 0, 1), Inspection("n", 0)),
    "a node crashes": ("node_crash", [], Crash("storage-0"), Fault("kill", ("storage-0",), 0, 1)),
}


@pytest.mark.parametrize(("kind", "shared", "violating", "allowed"), CASES.values(), ids=CASES)
def test_one_event_decides(kind: str, shared: list[Event], violating: Event, allowed: Event) -> None:
    assert get_kinds([*shared, violating, *create_audit()]) == {kind}
    assert get_kinds([*shared, allowed, *create_audit()]) == set()


def test_history_without_an_audit_fails() -> None:
    assert get_kinds([create_list(0, FINDING)]) == {"no_audit"}


def test_shown_finding_must_be_exported() -> None:
    shown = create_list(0, FINDING)
    assert get_kinds([shown, *create_audit(export_outcome="not_found")]) == {"lost_finding"}
    assert get_kinds([shown, *create_audit(findings=())]) == {"lost_finding", "shrinking_list"}


def test_audit_must_show_acknowledged_starts_and_stops() -> None:
    is_open = create_audit(campaigns=(ListedCampaign("c", is_closed=False),))
    assert get_kinds([create_request("start", 0), *is_open]) == set()
    assert get_kinds([create_request("stop", 0), *is_open]) == {"lost_write"}
    assert get_kinds([create_request("start", 0), *create_audit(campaigns=())]) == {"lost_write"}


def test_findings_with_one_signature_must_be_merged() -> None:
    assert get_kinds(create_audit((FINDING, ListedFinding("g", "signature")))) == {"unmerged_signature"}
    assert get_kinds(create_audit((FINDING, ListedFinding("g", "signature", merged_into="f")))) == set()


def test_repeated_unit_counts_once() -> None:
    runs = [UnitFinished("u", 1, 10), UnitFinished("u", 2, 10)]
    assert get_kinds([*runs, *create_audit(campaigns=(ListedCampaign("c", True, 10),))]) == set()
    assert get_kinds([*runs, *create_audit(campaigns=(ListedCampaign("c", True, 20),))]) == {"double_count"}


def test_clock_error_excuses_only_events_of_other_machines() -> None:
    unit = [UnitStarted("u", "b", 1.9), create_gate(2, "clean"), *create_audit()]
    assert (get_kinds(unit), get_kinds(unit, 0.2)) == ({"stale_clean"}, set())
    assert get_kinds([create_list(0, FINDING), create_list(1.1), *create_audit()], 0.2) == {"shrinking_list"}


def test_figures_name_gaps_and_missed_targets() -> None:
    figures = compute_figures(
        [
            Fault("kill", ("storage-0",), 10, 12, is_single=True),
            Request("gate", 0, 5, verdict="clean"),
            Request("gate", 9.5, 11, verdict="clean"),
            Request("gate", 11, 15, "coordinator-0", outcome="refused"),
            Repair("storage-0", 0, 59),
        ]
    )
    assert figures["failover_s"] == {"count": 1, "p50": 1.5, "p99": 1.5, "worst": 1.5}
    assert find_missed_targets(figures) == ["at least 200 faults", "failover in 1 s"]
    assert "blocked is 0" in find_coverage_gaps(figures)
    assert "clean is 0" not in find_coverage_gaps(figures)


@pytest.mark.parametrize("name", ["events.jsonl", "events.jsonl.gz"])
def test_saved_history_loads(tmp_path: Path, name: str) -> None:
    events = [ISOLATION, REPLAY, *create_audit()]
    recorder = Recorder(tmp_path / name)
    for event in events:
        recorder.record_event(event)
    recorder.close()
    assert load_history(tmp_path) == events


def test_single_fault_is_not_charged_with_a_query_from_the_previous_outage() -> None:
    figures = compute_figures(
        [
            Fault("kill_two", ("storage-0", "storage-1"), 5, 9),
            Fault("kill", ("storage-0",), 10, 12, is_single=True),
            Request("gate", 8, 11, verdict="clean"),
            Request("gate", 9.5, 11, verdict="clean"),
        ]
    )
    assert figures["failover_s"]["worst"] == 1.5


@pytest.mark.parametrize(
    ("kind", "nodes", "expected"),
    [("storage_minority", ("storage-0", "storage-1"), (1.5, 0)), ("worker_kill", ("worker-0",), (7.5, 2))],
)
def test_query_that_waits_through_an_outage_counts_only_until_it(kind, nodes, expected) -> None:
    figures = compute_figures(
        [
            Fault("kill", ("storage-0",), 3, 4, is_single=True),
            Fault(kind, nodes, 5, 9),
            Fault("kill", ("storage-0",), 10, 12, is_single=True),
            Request("gate", 3.5, 11, outcome="refused"),
            Request("gate", 11, 11.25, verdict="clean"),
        ]
    )
    assert (figures["failover_s"]["worst"], figures["single_fault_refusal_count"]) == expected


def test_coordinators_must_agree_on_a_settled_campaign() -> None:
    def check_replies(*campaigns: ListedCampaign) -> set[str]:
        replies = [
            Request("campaigns", 200 + 2 * index, 201 + 2 * index, COORDINATORS[index % 3], campaigns=(item,))
            for index, item in enumerate(campaigns)
        ]
        return get_kinds([UnitFinished("u", 1, 40), *create_audit(campaigns=campaigns[:1]), *replies])

    clean = ListedCampaign("c", True, 40, 80, "clean")
    incomplete = ListedCampaign("c", True, 30, 80, "incomplete", (("minimum", ""),))
    unsettled = ListedCampaign("c", True, 40, 80, "incomplete", (("work", ""),))
    assert check_replies(clean, incomplete, clean, clean) == {"disagreement"}
    assert check_replies(clean, ListedCampaign("c", True, 30, 80, "clean"), clean, clean) == {"disagreement"}
    assert check_replies(clean, unsettled, clean, clean) == set()
    assert check_replies(incomplete, clean, clean, clean) == set()


def test_other_campaigns_do_not_make_up_the_scenario_limit() -> None:
    events = [
        create_request("start", 0, scenario_limit=10),
        UnitStarted("u", "b", 0),
        UnitFinished("u", 1, 99),
    ]
    for count, expected in (9, {"unwaived_stop"}), (10, set()):
        campaign = ListedCampaign("c", True, count, count, "clean")
        assert get_kinds([*events, *create_audit(campaigns=(campaign,))]) == expected


def test_later_verdict_must_show_a_waiver() -> None:
    events = [*create_audit(), create_waiver(1, "report", content="w")]
    assert get_kinds([*events, create_gate(3, "incomplete")]) == {"lost_write"}
    assert get_kinds([*events, create_gate(3, "incomplete", waivers=("w",))]) == set()
    assert get_kinds([*events, create_gate(1.5, "incomplete")]) == set()


def test_finding_must_keep_its_signature() -> None:
    assert get_kinds([*create_audit(), create_list(1, ListedFinding("f", "other"))]) == {"changed_signature"}
    assert get_kinds([*create_audit(), create_list(1, FINDING)]) == set()
