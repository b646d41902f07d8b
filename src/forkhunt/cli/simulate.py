"""`forkhunt simulate`: one scenario, without a cluster."""

from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli.output import JsonOption
from forkhunt.cli.tracing import ExportOption, LogOption, TraceOption, Tracer
from forkhunt.explain.outcome import convert_result, format_result
from forkhunt.files.bundle import write_bundle
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import InputError


def run_simulate(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN", help="Names the builds.")],
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A TOML or JSON scenario.")],
    bundle_path: Annotated[
        Path | None, typer.Option("--output", metavar="BUNDLE", help="Save the divergence or report.")
    ] = None,
    log_node: LogOption = None,
    trace_path: TraceOption = None,
    export: ExportOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run one scenario. Exits with 0 whether or not it diverges."""
    from forkhunt.simulator.simulator import create_simulator

    tracer = Tracer(trace_path, log_node, export, as_json)
    campaign, builds = load_campaign(campaign_path)
    scenario = load_scenario(scenario_path, builds, lambda: builds)
    if scenario.protocol != campaign.protocol:
        raise InputError(f"{scenario_path} is for protocol {scenario.protocol!r}, not {campaign.protocol!r}")
    tracer.validate_node(scenario)
    protocol = load_protocol(campaign.protocol)
    simulator = create_simulator(protocol, builds)
    with ExitStack() as stack:
        result = simulator.run(scenario, on_step=tracer.create_callback(stack, protocol, scenario))
    lines = format_result(result, scenario, protocol)
    if result.divergences and protocol.has_connections:
        from forkhunt.explain.wording import format_self_disagreement
        from forkhunt.simulator.result import Hit
        from forkhunt.triage.detection.self_disagreement import find_self_disagreement

        if evidence := find_self_disagreement(simulator, Hit(scenario, result, result.divergences[0])):
            lines[0] = f"Self-disagreement: {format_self_disagreement(evidence)}. This run has:"
    written_path = None
    if bundle_path is not None:
        from forkhunt.engine.bundles import create_bundle

        if bundle := create_bundle(simulator, scenario, result):
            write_bundle(bundle_path, bundle)
            written_path = bundle_path
        lines.append(
            f"Wrote {bundle_path}." if bundle else f"Nothing to report, so {bundle_path} was not written."
        )
    tracer.print_outcome(convert_result(result) | {"bundle": written_path}, lines)
