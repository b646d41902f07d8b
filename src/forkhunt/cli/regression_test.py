"""`forkhunt regression-test`: write a test for a client's own repository, and run it there."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import typer

from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument
from forkhunt.cli.output import EXIT_INCONCLUSIVE, EXIT_TEST_FAILED, JsonOption, print_progress, print_result
from forkhunt.files.atomic_file import PRIVATE_MODE, write_atomically
from forkhunt.files.build_settings import apply_settings
from forkhunt.files.loading import load_build, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.files.replacements import parse_replacements, replace_builds
from forkhunt.model.errors import InputError
from forkhunt.model.scenario_codec import format_scenario
from forkhunt.regression_tests.files import (
    OWN_SCENARIO_NAME,
    SCENARIO_NAME,
    RegressionTest,
    read_test,
    write_test,
)
from forkhunt.triage.replay.opened_bundle import use_bundle

if TYPE_CHECKING:
    from forkhunt.regression_tests.checks import Status
    from forkhunt.simulator.simulator import Simulator

_SHOWN_DIGIT_COUNT: Final = 160

app = typer.Typer()


@app.command("export")
def run_export(
    bundle_path: BundleArgument,
    directory: Annotated[Path, typer.Option("--output-dir", metavar="DIR", help="A new or empty directory.")],
    build_arguments: Annotated[
        list[str] | None,
        typer.Option(
            "--build", metavar="NAME=FILE", help="The fixed build, whose outputs are the expected ones."
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Write a bundle's scenario, and a test that the faulty build fails. Exits with 3 without a test."""
    from forkhunt.regression_tests.export import export_test

    if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
        raise InputError(f"--output-dir {directory} exists, and is not an empty directory")
    replacements = parse_replacements(build_arguments or [])
    with use_bundle(bundle_path, prefers_minimized=True, needs_payloads=True) as opened:
        fixed_builds = replace_builds(opened.bundle.builds, replacements) if replacements else None
        test, own_scenario, omissions = export_test(opened, bundle_path, fixed_builds, print_progress)
    directory.mkdir(parents=True, exist_ok=True)
    scenarios = {SCENARIO_NAME: opened.scenario} | ({OWN_SCENARIO_NAME: own_scenario} if test.expect else {})
    for name, scenario in scenarios.items():
        write_atomically(directory / name, format_scenario(scenario).encode(), PRIVATE_MODE)
    parts = ["a scenario"] * bool(test.expect) + [f"{len(test.steps):,} recorded steps"] * bool(test.steps)
    if parts:
        write_test(directory, test)
        summary = (
            f"Wrote a test of {test.client} with {' and '.join(parts)}. Run it with:\n"
            f"  forkhunt regression-test run {directory} --build FILE"
        )
    else:
        summary = (
            "Wrote only the scenario, which needs the other builds. Run it with:\n"
            f"  forkhunt simulate CAMPAIGN {directory / SCENARIO_NAME} --expect agreement"
        )
    output = {
        "client": test.client,
        "expect": test.expect,
        "step_count": len(test.steps),
        "omissions": omissions,
    }
    print_result(output, "\n".join([*omissions, summary]), as_json)
    if not parts:
        raise typer.Exit(EXIT_NOT_REPRODUCED)


def _check_scenario(
    simulator: "Simulator", test: RegressionTest, directory: Path
) -> tuple["Status", list[str]]:
    from forkhunt.explain.outcome import format_result
    from forkhunt.regression_tests.checks import judge_result

    assert test.expect is not None
    scenario = load_scenario(directory / OWN_SCENARIO_NAME, simulator.builds, lambda: simulator.builds)
    if scenario.protocol != test.protocol:
        raise InputError(f"{OWN_SCENARIO_NAME} is for protocol {scenario.protocol!r}, not {test.protocol!r}")
    print_progress("Running the scenario.")
    result = simulator.run(scenario)
    status = judge_result(result, test.expect)
    return status, [] if status == "passed" else format_result(result, scenario, simulator.protocol)


def _check_steps(simulator: "Simulator", test: RegressionTest) -> tuple["Status", list[str]]:
    from forkhunt.regression_tests.checks import find_difference, judge_difference

    print_progress(f"Running {len(test.steps):,} recorded steps.")
    runtime = simulator.runtimes[test.client]
    difference = find_difference(simulator.protocol, runtime, test.seed, test.steps)
    status = judge_difference(difference, test.steps, runtime)
    if difference is None:
        return status, []
    index, actual = difference
    heading = f"Step {index + 1:,} of {len(test.steps):,}"
    if isinstance(actual, str):
        return status, [f"{heading} fails: {actual}"]
    expected = test.steps[index].expected
    lines = [f"{heading} has other outputs:"] + [
        f"  {label} {item.kind} {item.payload[:_SHOWN_DIGIT_COUNT]}"
        for label, items, others in (("missing:   ", expected, actual), ("unexpected:", actual, expected))
        for item in items
        if item not in others
    ]
    return status, lines + ["The build leaves the recorded run before the bug."] * (status == "inconclusive")


@app.command("run")
def run_test(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="What `export` has written.")],
    build_path: Annotated[Path, typer.Option("--build", metavar="FILE", help="The build to test.")],
    as_json: JsonOption = False,
) -> None:
    """Run a test on one build. Exits with 0 if it passes, 1 if it fails, and 125 if it is inconclusive."""
    from forkhunt.simulator.simulator import create_simulator

    test = read_test(directory)
    build = apply_settings(load_build(build_path), test.settings)
    simulator = create_simulator(load_protocol(test.protocol), {test.client: build})
    parts = {"scenario": _check_scenario(simulator, test, directory)} if test.expect else {}
    parts |= {"steps": _check_steps(simulator, test)} if test.steps else {}
    statuses = {name: status for name, (status, _) in parts.items()}
    lines = [line for name, (status, details) in parts.items() for line in (f"{name}: {status}", *details)]
    status = next(item for item in ("failed", "inconclusive", "passed") if item in statuses.values())
    print_result({"status": status, "parts": statuses}, "\n".join(lines), as_json)
    if status != "passed":
        raise typer.Exit(EXIT_TEST_FAILED if status == "failed" else EXIT_INCONCLUSIVE)
