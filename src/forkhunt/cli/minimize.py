"""`forkhunt minimize`: triage one bundle, without a cluster."""

from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument
from forkhunt.cli.output import JsonOption, print_error, print_progress, print_result
from forkhunt.explain.outcome import describe_minimization
from forkhunt.files.bundle import write_bundle
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import count_atoms
from forkhunt.triage.replay.opened_bundle import OpenBundle, use_bundle


def run_minimize(
    bundle_path: BundleArgument,
    output_path: Annotated[Path, typer.Option("--output", metavar="BUNDLE", help="The bundle to write.")],
    selects_divergence: Annotated[
        bool, typer.Option("--divergence", help="Keep the divergence in a report's scenario, not the report.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Shrink the scenario while it shows the same divergence or report. Exits with 3 if it shows neither."""
    from forkhunt.engine.bundles import NotReproducedError, extract_divergence, minimize_bundle

    def validate_kind(opened: OpenBundle) -> None:
        if opened.bundle.report is not None and opened.bundle.report.kind == "nondeterminism":
            raise InputError(f"bundle {bundle_path} holds a nondeterminism report, which no single run shows")

    with use_bundle(
        bundle_path, prefers_minimized=False, needs_payloads=True, validate=validate_kind
    ) as opened:
        events = f" and {opened.reproduction.event_count} events" if opened.reproduction else ""
        print_progress(f"minimizing {count_atoms(opened.scenario.rules)} atoms{events}")
        try:
            bundle = minimize_bundle(extract_divergence(opened) if selects_divergence else opened)
        except NotReproducedError as error:
            print_error(f"bundle {bundle_path} does not reproduce: {error}", EXIT_NOT_REPRODUCED, as_json)
            raise typer.Exit(EXIT_NOT_REPRODUCED) from None
        write_bundle(output_path, bundle)
    result, text = describe_minimization(bundle, opened.protocol)
    print_result({"bundle": output_path, **result}, f"{text}\nWrote {output_path}.", as_json)
