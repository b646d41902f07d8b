"""`forkhunt replay`: run a bundle's scenario again, on its own builds or on others."""

from __future__ import annotations

import json
import sys
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import typer

from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument
from forkhunt.cli.output import JsonOption, print_progress, print_result
from forkhunt.explain.outcome import convert_result, format_result
from forkhunt.files.loading import load_campaign
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.triage.opened_bundle import OpenBundle, use_bundle

if TYPE_CHECKING:
    from forkhunt.simulator.result import RunResult
    from forkhunt.simulator.simulator import Simulator
    from forkhunt.simulator.trace import Step

STANDARD_OUTPUT: Final = Path("-")


def run_replay(
    bundle_path: BundleArgument,
    minimized: Annotated[bool, typer.Option("--minimized", help="Replay the minimized scenario.")] = False,
    repeat: Annotated[int, typer.Option(metavar="N", min=1, help="The number of replays.")] = 1,
    campaign_path: Annotated[
        Path | None, typer.Option("--builds", metavar="CAMPAIGN", help="Use this campaign's builds instead.")
    ] = None,
    log_node: Annotated[
        int | None, typer.Option("--log", metavar="NODE", min=0, help="Show what this node logs.")
    ] = None,
    stop_event: Annotated[
        int | None, typer.Option("--stop-at", metavar="EVENT", min=1, help="Stop at this event count.")
    ] = None,
    trace_path: Annotated[
        Path | None,
        typer.Option("--trace", metavar="FILE", help="Write each step as a line of JSON; - is stdout."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Replay a bundle. Exits with 3 if it does not reproduce on its own builds."""
    from forkhunt.explain.fix_check import check_fix
    from forkhunt.simulator.run import NEVER
    from forkhunt.simulator.simulator import create_simulator

    if as_json and trace_path == STANDARD_OUTPUT:
        raise InputError("--json and --trace - both need stdout; give --trace a file")

    def validate_options(opened: OpenBundle) -> None:
        if minimized and not opened.is_minimized:
            raise InputError(f"bundle {bundle_path} has no minimized scenario; run `forkhunt minimize` first")
        instance_count = len(opened.scenario.clients) + len(opened.scenario.twins)
        if log_node is not None and log_node >= instance_count:
            raise InputError(f"--log {log_node}: the scenario's nodes are 0 to {instance_count - 1}")
        if campaign is not None and campaign.protocol != opened.bundle.protocol:
            raise InputError(
                f"{campaign_path} is for protocol {campaign.protocol!r}, not {opened.bundle.protocol!r}"
            )

    campaign, other_builds = load_campaign(campaign_path) if campaign_path else (None, None)
    with use_bundle(
        bundle_path,
        prefers_minimized=minimized,
        needs_payloads=campaign is not None,
        validate=validate_options,
    ) as opened:
        bundle, protocol, reproduction, scenario = opened
        builds = other_builds or bundle.builds
        is_own_builds = _get_digests(builds) == _get_digests(bundle.builds)
        simulator = create_simulator(protocol, builds)

        first, log = _run_observed(simulator, opened, log_node, trace_path, stop_event or NEVER)
        results = [
            first,
            *(simulator.run(scenario, stop_event_count=stop_event or NEVER) for _ in range(repeat - 1)),
        ]
        reproduced_count = count_reproduced(simulator, opened, results, is_own_builds)
        output = convert_result(first, first.get_divergence(reproduction.height) if reproduction else None)
        output |= {"replay_count": repeat, "reproduced_count": reproduced_count, "own_builds": is_own_builds}
        lines = [*log, *format_result(first, scenario, protocol)]
        if log_node is not None and not log:
            lines.insert(0, f"Node {log_node} logged nothing.")
        if first.ending != "stopped":
            lines.append(f"Reproduced in {reproduced_count} of {repeat} replays.")
        if log_node is not None:
            output["log"] = log
        if not is_own_builds and reproduced_count == 0 and first.ending != "stopped":
            check, reasons = check_fix(opened, builds, first)
            output |= check._asdict()
            lines += reasons
    if trace_path == STANDARD_OUTPUT:
        print_progress("\n".join(lines))
    else:
        print_result(output, "\n".join(lines), as_json)
    if is_own_builds and reproduced_count < repeat and first.ending != "stopped":
        raise typer.Exit(EXIT_NOT_REPRODUCED)


def count_reproduced(
    simulator: Simulator, opened: OpenBundle, results: Sequence[RunResult], is_own_builds: bool
) -> int:
    """Count the `results` that show what the bundle recorded."""
    from forkhunt.triage.reports import is_report_reproduced, is_report_shown
    from forkhunt.triage.reproduction import is_reproduced

    reproduction, report = opened.reproduction, opened.bundle.report
    if reproduction is not None and is_own_builds:
        return sum(is_reproduced(result, reproduction) for result in results)
    if reproduction is not None:
        # Other builds can propose other blocks, so only the height is comparable.
        return sum(result.get_divergence(reproduction.height) is not None for result in results)
    assert report is not None  # `Bundle` guarantees it.
    if report.kind == "nondeterminism":
        return len(results) if len({result.trace_digest for result in results}) > 1 else 0
    if report.kind == "deviation":
        # Only a run with shadows shows a deviation, and `results` are of runs without.
        complete_results = (result for result in results if result.ending != "stopped")
        return sum(is_report_reproduced(simulator, opened.scenario, report) for _ in complete_results)
    return sum(is_report_shown(opened.scenario, result, report) for result in results)


def _get_digests(builds: Mapping[str, Build]) -> dict[str, str]:
    return {name: build.digest for name, build in builds.items()}


def _run_observed(
    simulator: Simulator, opened: OpenBundle, log_node: int | None, trace_path: Path | None, stop_event: int
) -> tuple[RunResult, list[str]]:
    """Run once, streaming the trace to `trace_path`. Returns the result and the log of `log_node`."""
    from forkhunt.explain.steps import RecordDecoder, format_log_lines

    decoder = RecordDecoder(opened.protocol, opened.scenario)
    log: list[str] = []
    with ExitStack() as stack:
        trace_file = sys.stdout if trace_path == STANDARD_OUTPUT else None
        if trace_path and not trace_file:
            trace_file = stack.enter_context(trace_path.open("w", encoding="ascii"))

        def observe_step(step: Step) -> None:
            if trace_file:
                print(json.dumps(decoder.convert_step(step)), file=trace_file)
            if step.node == log_node:
                log.extend(format_log_lines(step))

        on_step = observe_step if trace_file or log_node is not None else None
        return simulator.run(opened.scenario, on_step=on_step, stop_event_count=stop_event), log
