"""Finds the earlier reports that are not shown to be fixed, although their rerun reported nothing."""

from collections.abc import Iterator
from typing import Literal

from forkhunt.model.finding import Report
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.work import RerunRequest
from forkhunt.runtimes.wasm.sanitized import select_sanitized_runtime
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.binding import bind_scenario
from forkhunt.triage.reports import STALL_KINDS
from forkhunt.triage.stalls import is_stalled
from forkhunt.triage.succession import Succession
from forkhunt.triage.unit_result import UnitResultBuilder

# `explain/replay.py` has the meaning of each.
ReportDoubt = Literal["disputed_output", "removed_suspect", "missing_sanitizer"]


def find_report_doubt(simulator: Simulator, succession: Succession, report: Report) -> ReportDoubt | None:
    """Return why the builds of `simulator` can still have the bug of `report`, if they can."""
    scenario, binding = decode_scenario(report.scenario, simulator.protocol), succession.bindings[0]
    if scenario.sanitized and report.kind == "client_failure" and report.client:
        old, new = (
            succession.old_simulator.runtimes[report.client],
            simulator.runtimes[binding[report.client]],
        )
        if select_sanitized_runtime(old) is not old and select_sanitized_runtime(new) is new:
            return "missing_sanitizer"
    # Without the other suspect, nothing would contradict the one that remains.
    is_comparison_lost = any(map(succession.is_unchanged, report.suspects)) and any(
        name in report.suspects for name in succession.list_removed_clients()
    )
    if is_comparison_lost and (
        report.needs_shadows
        or (report.kind in STALL_KINDS and is_stalled(simulator.run(bind_scenario(scenario, binding))))
    ):
        return "removed_suspect"
    return "disputed_output" if succession.is_deviation_disputed(report) else None


def list_report_doubts(
    builder: UnitResultBuilder, request: RerunRequest
) -> Iterator[tuple[Report, ReportDoubt]]:
    """Yield the doubts on the reports of `request`, unless a hit or a report of that kind blocks anyway."""
    kinds = {known.kind for known in request.known_reports}
    kinds.update(report.kind for report, _ in builder.sink.reports if report.is_blocking)
    reports = [report for report in request.reports if report.kind not in kinds]
    if not reports or request.known or builder.hits.candidates or builder.counts["rejected_scenario_count"]:
        return
    succession = Succession(builder.simulator, request.old_builds)
    for report in reports:
        if doubt := find_report_doubt(builder.simulator, succession, report):
            yield report, doubt
