"""`forkhunt explain`: one screen, or one page, about a bundle."""

from pathlib import Path
from typing import Annotated, Final

import typer

from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument
from forkhunt.cli.output import JsonOption, print_progress, print_result
from forkhunt.explain.outcome import convert_result
from forkhunt.model.scenario_codec import format_scenario
from forkhunt.model.text import escape_line
from forkhunt.triage.opened_bundle import use_bundle

_MAX_LINE_LENGTH: Final = 320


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
    from forkhunt.explain.analysis import explain_bundle
    from forkhunt.explain.page import render_page

    with use_bundle(bundle_path, prefers_minimized=not is_original) as opened:
        explanation = explain_bundle(opened, bundle_path)
    if html_path is not None:
        html_path.write_text(render_page(explanation), encoding="utf-8")
    bundle, report, difference = opened.bundle, opened.bundle.report, explanation.difference
    output = convert_result(explanation.result, explanation.divergence) | {
        "finding_id": bundle.finding_id,
        "cause": bundle.cause,
        "report": report and {"kind": report.kind, "client": report.client, "message": report.message},
        "minimized": opened.is_minimized,
        "scenario": format_scenario(opened.scenario),
        "deviation": difference and difference.deviation._asdict(),
        "sections": [{"title": section.title, "lines": section.lines} for section in explanation.sections],
        "html": html_path,
    }
    paragraphs = (
        "\n  ".join(map(_format_line, [section.title, *section.select_lines(section.line_limit)]))
        for section in explanation.sections
    )
    print_result(output, "\n\n".join(paragraphs), as_json)
    if opened.reproduction is not None and explanation.divergence is None:
        print_progress(
            f"error: the bundle's divergence at height {opened.reproduction.height} did not reproduce"
        )
        raise typer.Exit(EXIT_NOT_REPRODUCED)


def _format_line(line: str) -> str:
    return escape_line(line[:_MAX_LINE_LENGTH]) + "... (see --json)" * (len(line) > _MAX_LINE_LENGTH)
