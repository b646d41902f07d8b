"""What a history measured, and the targets of the long form."""

import math
from collections import Counter
from collections.abc import Sequence
from typing import Any

from msgspec.structs import replace

from history.checker import is_isolated
from history.events import (
    COORDINATORS,
    FAILOVER,
    STORAGE_NODES,
    WRITES,
    Event,
    Fault,
    Inspection,
    Isolation,
    KnownScenarios,
    Repair,
    Replay,
    Request,
    Rerun,
    UnfinishedCycle,
    UnitFinished,
    select_events,
)

MIN_FAULT_COUNT = 200
MAX_FAILOVER_S = 1.0
MAX_REPAIR_S = 60.0


def summarize_durations(durations: Sequence[float]) -> dict[str, float]:
    """Return nearest-rank percentiles, in seconds."""
    ordered = sorted(durations)
    ranks = {"p50": 0.5, "p99": 0.99, "worst": 1.0} if ordered else {}
    percentiles = {
        name: round(ordered[math.ceil(rank * len(ordered)) - 1], 3) for name, rank in ranks.items()
    }
    return {"count": len(ordered), **percentiles}


def select_overlapping(requests: Sequence[Request], fault: Fault) -> list[Request]:
    return [request for request in requests if request.end > fault.start and request.start < fault.end]


def exclude_outages(queries: Sequence[Request], faults: Sequence[Fault]) -> list[Request]:
    """Return the part of each query before any fault of several servers, which can delay or refuse it."""
    outages = [
        fault
        for fault in faults
        if fault.kind != "wrong_clock" and len({*STORAGE_NODES, *COORDINATORS}.intersection(fault.nodes)) > 1
    ]
    parts = []
    for query in queries:
        end = min((outage.start for outage in outages if outage.end > query.start), default=math.inf)
        if query.start < end:
            parts.append(query if query.end <= end else replace(query, end=end, outcome="ok"))
    return parts


def compute_figures(events: Sequence[Event]) -> dict[str, Any]:
    """The failover time of a fault is the latency of the slowest gate query that overlapped it."""
    requests, faults = select_events(events, Request), select_events(events, Fault)
    queries = [request for request in requests if request.operation in ("gate", "list")]
    gate_queries = [query for query in queries if query.operation == "gate" and query.route == FAILOVER]
    answerable = exclude_outages(gate_queries, faults)
    overlapping = [select_overlapping(answerable, fault) for fault in faults if fault.is_single]
    isolations = select_events(events, Isolation)
    isolated = [request for request in requests if any(is_isolated(request, item) for item in isolations)]
    findings = {item.id for request in requests for item in request.findings}
    replays = select_events(events, Replay)
    units = select_events(events, UnitFinished)
    reruns = select_events(events, Rerun)
    known = {
        (item.source, scenario)
        for item in select_events(events, KnownScenarios)
        for scenario in item.scenarios
    }
    duration_s = max(query.start for query in queries) - min(query.start for query in queries)
    return {
        "duration_s": round(duration_s),
        "request_count": len(requests),
        "queries_per_second": round(len(queries) / duration_s, 1),
        "outcome_counts": Counter(request.outcome for request in requests),
        "verdict_counts": Counter(request.verdict for request in requests if request.verdict),
        "write_counts": Counter(r.operation for r in requests if r.operation in WRITES and r.outcome == "ok"),
        "isolated_write_count": sum(request.operation in WRITES for request in isolated),
        "isolated_read_count": sum(request.operation not in WRITES for request in isolated),
        "finding_count": len(findings),
        "scenario_count": sum(unit.scenario_count for unit in units),
        "divergence_count": sum(unit.divergence_count for unit in units),
        "repeated_unit_count": len(units) - len({unit.unit for unit in units}),
        "fault_count": len(faults),
        "fault_counts": Counter(sorted(fault.kind for fault in faults)),
        "failover_s": summarize_durations(
            [max((query.end - query.start for query in group), default=math.inf) for group in overlapping]
        ),
        "single_fault_query_s": summarize_durations(
            [q.end - q.start for group in overlapping for q in group]
        ),
        "single_fault_refusal_count": sum(query.outcome != "ok" for group in overlapping for query in group),
        "repair_s": summarize_durations([item.end - item.start for item in select_events(events, Repair)]),
        "known_scenario_counts": Counter(source for source, _ in known),
        "unlisted_hit_count": sum(unit.unlisted_hit_count for unit in units),
        "blocking_report_count": sum(unit.blocking_report_count for unit in units),
        "clean_build_set_count": len({rerun.builds for rerun in reruns}),
        "rerun_count": sum(rerun.scenario_count for rerun in reruns),
        "diverging_rerun_count": sum(len(rerun.diverging) for rerun in reruns),
        "failing_rerun_count": sum(len(rerun.failing) for rerun in reruns),
        "unfinished_cycles": sorted(item.name for item in select_events(events, UnfinishedCycle)),
        "inspected_disk_count": len(select_events(events, Inspection)),
        "replay_count": sum(replay.replay_count for replay in replays),
        "unreplayed_form_count": len(
            {(finding, is_minimized) for finding in findings for is_minimized in (False, True)}
            - {(replay.finding, replay.is_minimized) for replay in replays}
        ),
    }


def find_coverage_gaps(figures: dict[str, Any]) -> list[str]:
    """Return the situations that the history lacks. Without them, it would satisfy the checker trivially."""
    counts = {
        name: figures[name] for name in ("finding_count", "isolated_write_count", "isolated_read_count")
    }
    counts |= {name: figures["verdict_counts"][name] for name in ("clean", "blocked", "incomplete")}
    counts |= {name: figures["write_counts"][name] for name in WRITES}
    counts |= {name: figures["known_scenario_counts"][name] for name in ("hit", "report", "submitted")}
    counts |= {name: figures[name] for name in ("rerun_count", "inspected_disk_count")}
    gaps = [f"{name} is 0" for name, count in counts.items() if not count]
    gaps += [f"the cycle {name!r} is unfinished" for name in figures["unfinished_cycles"]]
    return gaps + ["some hits have no scenario"] * bool(figures["unlisted_hit_count"])


def find_missed_targets(figures: dict[str, Any]) -> list[str]:
    targets = {
        f"at least {MIN_FAULT_COUNT} faults": figures["fault_count"] >= MIN_FAULT_COUNT,
        f"failover in {MAX_FAILOVER_S:g} s": figures["failover_s"].get("worst", math.inf) <= MAX_FAILOVER_S,
        "no refusal during a single fault": not figures["single_fault_refusal_count"],
        f"repair in {MAX_REPAIR_S:g} s": figures["repair_s"].get("worst", math.inf) <= MAX_REPAIR_S,
        "both forms of every finding replayed": not figures["unreplayed_form_count"],
    }
    return [name for name, is_met in targets.items() if not is_met]
