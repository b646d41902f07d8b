"""`forkhunt explain`: one screen, or one page, about a bundle."""

from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument
from forkhunt.cli.output import JsonOption, print_progress, print_result
from forkhunt.files.atomic_file import PRIVATE_MODE
from forkhunt.triage.replay.opened_bundle import use_bundle


def run_explain(
    bundle_path: BundleArgument,
    html_path: Annotated[
        Path | None,
        typer.Option("--html", metavar="FILE", help="Also write a page with a message sequence diagram."),
    ] = None,
    is_original: Annotated[
        bool, typer.Option("--original", help="Explain the original scenario, not the minimized one.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Show who finalized what, the steps that led there, and where the clients first behaved differently."""
    from forkhunt.explain.analysis import convert_explanation, explain_bundle, format_explanation
    from forkhunt.explain.page import render_page

    with use_bundle(bundle_path, prefers_minimized=not is_original) as opened:
        explanation = explain_bundle(opened, bundle_path)
    if html_path is not None:
        html_path.touch(PRIVATE_MODE)
        html_path.write_text(render_page(explanation), encoding="utf-8")
    output = convert_explanation(opened, explanation) | {"html": html_path}
    print_result(output, format_explanation(explanation), as_json)
    if opened.reproduction is not None and explanation.divergence is None:
        print_progress(
            f"error: the bundle's divergence at height {opened.reproduction.height} did not reproduce"
        )
        raise typer.Exit(EXIT_NOT_REPRODUCED)
