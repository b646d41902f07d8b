"""`forkhunt minimize`: triage one bundle, without a cluster."""

import dataclasses
from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument, use_bundle
from forkhunt.cli.output import JsonOption, print_error, print_progress, print_result
from forkhunt.model.errors import InputError
from forkhunt.triage.bundle import write_bundle


def run_minimize(
    bundle_path: BundleArgument,
    output_path: Annotated[Path, typer.Option("--output", metavar="BUNDLE", help="The bundle to write.")],
    as_json: JsonOption = False,
) -> None:
    """Shrink the scenario while it diverges at the same height. Exits with 3 if it does not reproduce."""
    from forkhunt.simulator.simulator import create_simulator
    from forkhunt.triage.engine import LocalEngine
    from forkhunt.triage.reproduction import attach_inputs

    with use_bundle(bundle_path, prefers_minimized=False, needs_payloads=True) as (
        bundle,
        protocol,
        original,
        _,
    ):
        if original is None:
            raise InputError(f"bundle {bundle_path} holds a report; only a divergence can be minimized")
        print_progress(f"minimizing {original.atom_count} atoms and {original.event_count} events")
        engine = LocalEngine(create_simulator(protocol, bundle.builds))
        analysis = engine.analyze(original, known=())
        minimized, cause = analysis.minimized, analysis.cause
        if minimized is None or cause is None:
            reason = analysis.report.message if analysis.report else "no divergence"
            print_error(f"bundle {bundle_path} does not reproduce: {reason}", EXIT_NOT_REPRODUCED, as_json)
            raise typer.Exit(EXIT_NOT_REPRODUCED)
        original, minimized = (attach_inputs(engine.simulator, form) for form in (original, minimized))
        write_bundle(
            output_path, dataclasses.replace(bundle, original=original, minimized=minimized, cause=cause)
        )
    result = {
        "bundle": output_path,
        "height": minimized.height,
        "signature": cause.signature,
        "summary": cause.summary,
        "atom_count": original.atom_count,
        "minimized_atom_count": minimized.atom_count,
    }
    text = (
        f"{cause.summary}\nHeight {minimized.height}: {original.atom_count} atoms and {original.event_count} "
        f"events, minimized to {minimized.atom_count} and {minimized.event_count}.\nWrote {output_path}."
    )
    print_result(result, text, as_json)
