"""`forkhunt simulate`: one scenario, without a cluster."""

from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from forkhunt.cli.output import EXIT_BAD_INPUT, EXIT_TEST_FAILED, JsonOption
from forkhunt.cli.tracing import ExportOption, LogOption, TraceOption, Tracer
from forkhunt.explain.outcome import convert_result, format_result
from forkhunt.files.bundle import write_bundle
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.regression_tests.files import Expectation
from forkhunt.runtimes.interface import StepError

if TYPE_CHECKING:
    from forkhunt.simulator.result import RunResult
    from forkhunt.simulator.simulator import Simulator


def run_simulate(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN", help="Names the builds.")],
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A TOML or JSON scenario.")],
    bundle_path: Annotated[
        Path | None, typer.Option("--output", metavar="BUNDLE", help="Save the divergence or report.")
    ] = None,
    expectation: Annotated[
        Expectation | None,
        typer.Option(
            "--expect",
            case_sensitive=False,
            help="Exit with 1 at a divergence, broken rule or failure. For completion, at a stall too.",
        ),
    ] = None,
    log_node: LogOption = None,
    trace_path: TraceOption = None,
    export: ExportOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run one scenario. Without --expect, it exits with 0 whether or not it diverges."""
    from forkhunt.regression_tests.checks import is_expectation_met
    from forkhunt.simulator.simulator import create_simulator
    from forkhunt.simulator.suspension_validation import validate_suspensions

    tracer = Tracer(trace_path, log_node, export, as_json)
    campaign, builds = load_campaign(campaign_path)
    scenario = load_scenario(scenario_path, builds, lambda: builds)
    if scenario.protocol != campaign.protocol:
        raise InputError(f"{scenario_path} is for protocol {scenario.protocol!r}, not {campaign.protocol!r}")
    tracer.validate_node(scenario)
    protocol = load_protocol(campaign.protocol)
    simulator = create_simulator(protocol, builds)
    validate_suspensions(simulator, scenario)
    with ExitStack() as stack:
        result = simulator.run(scenario, on_step=tracer.create_callback(stack, protocol, scenario))
    lines = format_result(result, scenario, protocol)
    if result.shortened_scenario:
        lines.append("A loop without calls waited for a suspended thread, so that suspension ended early.")
    outcome = convert_result(result) | {"bundle": None}
    try:
        try:
            outcome["bundle"] = _triage_run(simulator, scenario, result, bundle_path, lines)
        except StepError as error:
            # Triage also runs the builds that the scenario does not name.
            names = {*scenario.clients, *(rule.client for rule in scenario.rules if isinstance(rule, Crash))}
            if builds.keys() <= names:
                raise
            lines.append(f"Triage used only the scenario's builds, after this error: {error}")
            simulator = create_simulator(protocol, {name: builds[name] for name in builds if name in names})
            outcome["bundle"] = _triage_run(simulator, scenario, result, bundle_path, lines)
    except StepError as error:
        lines.append(f"Triage stopped at this error: {error}")
        outcome["triage_error"] = str(error)
    tracer.print_outcome(outcome, lines)
    if bundle_path is not None and "triage_error" in outcome:
        raise typer.Exit(EXIT_BAD_INPUT)
    if expectation is not None and not is_expectation_met(result, expectation):
        raise typer.Exit(EXIT_TEST_FAILED)


def _triage_run(
    simulator: "Simulator",
    scenario: Scenario,
    result: "RunResult",
    bundle_path: Path | None,
    lines: list[str],
) -> Path | None:
    """Add what further runs show about `result` to `lines`. Return `bundle_path` if it now has a bundle."""
    if result.divergences and simulator.protocol.has_connections:
        from forkhunt.explain.wording import format_self_disagreement
        from forkhunt.simulator.result import Hit
        from forkhunt.triage.detection.self_disagreement import (
            find_self_disagreement,
            list_described_requests,
        )

        if evidence := find_self_disagreement(simulator, Hit(scenario, result, result.divergences[0])):
            message = format_self_disagreement(evidence, list_described_requests(simulator, evidence))
            lines[0] = f"Self-disagreement: {message}. This run has:"
    if bundle_path is None:
        return None
    from forkhunt.engine.bundles import create_bundle

    if (bundle := create_bundle(simulator, scenario, result)) is None:
        lines.append(f"Nothing to report, so {bundle_path} was not written.")
        return None
    write_bundle(bundle_path, bundle)
    lines.append(f"Wrote {bundle_path}.")
    return bundle_path
