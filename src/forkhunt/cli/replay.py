"""`forkhunt replay`: run a bundle's scenario again, on its own builds or on others."""

import json
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated, Final

import typer

from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument
from forkhunt.cli.output import JsonOption, print_progress, print_result
from forkhunt.files.loading import load_campaign
from forkhunt.model.errors import InputError
from forkhunt.triage.opened_bundle import OpenBundle, use_bundle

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
    from forkhunt.explain.replay import describe_replay
    from forkhunt.explain.steps import RecordDecoder, format_log_lines
    from forkhunt.simulator.trace import TraceStep
    from forkhunt.triage.replay import bind_bundle, replay_bundle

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
    log: list[str] = []
    with ExitStack() as stack:
        opened = stack.enter_context(
            use_bundle(
                bundle_path,
                prefers_minimized=minimized,
                needs_payloads=bool(campaign),
                validate=validate_options,
            )
        )
        if other_builds:
            opened = bind_bundle(opened, other_builds)
        decoder = RecordDecoder(opened.protocol, opened.scenario)
        trace_file = sys.stdout if trace_path == STANDARD_OUTPUT else None
        if trace_path and not trace_file:
            trace_file = stack.enter_context(trace_path.open("w", encoding="ascii"))

        def print_step(step: TraceStep) -> None:
            if trace_file:
                print(json.dumps(decoder.convert_step(step)), file=trace_file)
            if step.node == log_node:
                log.extend(format_log_lines(step))

        on_step = print_step if trace_file or log_node is not None else None
        replay = replay_bundle(opened, other_builds or opened.bundle.builds, repeat, stop_event, on_step)
    output, lines = describe_replay(opened, replay)
    if log_node is not None:
        output["log"] = log
        lines = [*(log or [f"Node {log_node} logged nothing."]), *lines]
    if trace_path == STANDARD_OUTPUT:
        print_progress("\n".join(lines))
    else:
        print_result(output, "\n".join(lines), as_json)
    if replay.is_own_builds and replay.reproduced_count < repeat and replay.result.ending != "stopped":
        raise typer.Exit(EXIT_NOT_REPRODUCED)
