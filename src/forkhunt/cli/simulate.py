"""`forkhunt simulate`: one scenario, without a cluster."""

from __future__ import annotations

from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from forkhunt.cli.output import JsonOption, print_result
from forkhunt.explain.outcome import convert_result, format_result
from forkhunt.files.bundle import Bundle, write_bundle
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Report, ReportKind
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario

if TYPE_CHECKING:
    from forkhunt.simulator.result import RunResult
    from forkhunt.simulator.simulator import Simulator


def run_simulate(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN", help="Names the builds.")],
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A TOML or JSON scenario.")],
    bundle_path: Annotated[
        Path | None, typer.Option("--output", metavar="BUNDLE", help="Save the divergence or report.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run one scenario. Exits with 0 whether or not it diverges."""
    from forkhunt.simulator.simulator import create_simulator

    campaign, builds = load_campaign(campaign_path)
    scenario = load_scenario(scenario_path, builds)
    if scenario.protocol != campaign.protocol:
        raise InputError(f"{scenario_path} is for protocol {scenario.protocol!r}, not {campaign.protocol!r}")
    protocol = load_protocol(campaign.protocol)
    simulator = create_simulator(protocol, builds)
    result = simulator.run(scenario)
    lines = format_result(result, scenario, protocol)
    written_path = None
    if bundle_path is not None:
        if bundle := _create_bundle(simulator, builds, scenario, result):
            write_bundle(bundle_path, bundle)
            written_path = bundle_path
        lines.append(
            f"Wrote {bundle_path}." if bundle else f"Nothing to report, so {bundle_path} was not written."
        )
    print_result(convert_result(result) | {"bundle": written_path}, "\n".join(lines), as_json)


def _create_bundle(
    simulator: Simulator, builds: Mapping[str, Build], scenario: Scenario, result: RunResult
) -> Bundle | None:
    """Return a bundle of the first divergence in `result`, or else of its first report."""
    from forkhunt.simulator.simulator import SIMULATOR_VERSION
    from forkhunt.triage.reports import collect_reports
    from forkhunt.triage.reproduction import attach_inputs, attach_report_inputs, create_reproduction

    protocol = simulator.protocol
    create_bundle = partial(Bundle, protocol=protocol.name, protocol_version=protocol.version, builds=builds)
    if result.divergences:
        original = create_reproduction(scenario, result, result.divergences[0])
        return create_bundle(original=attach_inputs(simulator, original))
    reports = collect_reports(simulator, scenario, result)
    if result.over_budget_forks and result.ending in ("lag", "stall"):
        # A campaign only counts such runs, but `explain` needs a bundle.
        kind: ReportKind = "lag" if result.ending == "lag" else "stall"
        message = "nodes stopped after a fork beyond the fault budget"
        reports.append(Report(kind, "protocol", None, message, encode_scenario(scenario), SIMULATOR_VERSION))
    return create_bundle(report=attach_report_inputs(simulator, reports[0])) if reports else None
