"""`forkhunt minimize`: triage one bundle, without a cluster."""

from __future__ import annotations

import dataclasses
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, NamedTuple

import typer
from msgspec import structs

from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument
from forkhunt.cli.output import JsonOption, print_error, print_progress, print_result
from forkhunt.files.bundle import Bundle, write_bundle
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Report, Reproduction
from forkhunt.model.scenario import count_atoms
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.triage.opened_bundle import OpenBundle, use_bundle

if TYPE_CHECKING:
    from forkhunt.engine.local import LocalEngine


class _NotReproducedError(Exception):
    """The original scenario does not show what the bundle recorded."""


class _Minimization(NamedTuple):
    """The bundle to write, and the command's output as JSON and as text."""

    bundle: Bundle
    result: dict[str, Any]
    text: str


def run_minimize(
    bundle_path: BundleArgument,
    output_path: Annotated[Path, typer.Option("--output", metavar="BUNDLE", help="The bundle to write.")],
    as_json: JsonOption = False,
) -> None:
    """Shrink the scenario while it shows the same divergence or report. Exits with 3 if it shows neither."""
    from forkhunt.engine.local import LocalEngine
    from forkhunt.simulator.simulator import create_simulator

    def validate_kind(opened: OpenBundle) -> None:
        if opened.bundle.report is not None and opened.bundle.report.kind == "nondeterminism":
            raise InputError(f"bundle {bundle_path} holds a nondeterminism report, which no single run shows")

    with use_bundle(
        bundle_path, prefers_minimized=False, needs_payloads=True, validate=validate_kind
    ) as opened:
        engine = LocalEngine(create_simulator(opened.protocol, opened.bundle.builds))
        try:
            if opened.reproduction is not None:
                bundle, result, text = _minimize_finding(engine, opened.bundle, opened.reproduction)
            else:
                assert opened.bundle.report is not None  # `Bundle` guarantees it.
                bundle, result, text = _minimize_report(engine, opened, opened.bundle.report)
        except _NotReproducedError as error:
            print_error(f"bundle {bundle_path} does not reproduce: {error}", EXIT_NOT_REPRODUCED, as_json)
            raise typer.Exit(EXIT_NOT_REPRODUCED) from None
        write_bundle(output_path, bundle)
    print_result({"bundle": output_path, **result}, f"{text}\nWrote {output_path}.", as_json)


def _minimize_finding(engine: LocalEngine, bundle: Bundle, original: Reproduction) -> _Minimization:
    from forkhunt.triage.reproduction import attach_inputs

    print_progress(f"minimizing {original.atom_count} atoms and {original.event_count} events")
    analysis = engine.analyze(original, known=())
    minimized, cause = analysis.minimized, analysis.cause
    if minimized is None or cause is None:
        raise _NotReproducedError(analysis.report.message if analysis.report else "no divergence")
    original, minimized = (attach_inputs(engine.simulator, form) for form in (original, minimized))
    result = {
        "height": minimized.height,
        "signature": cause.signature,
        "summary": cause.summary,
        "atom_count": original.atom_count,
        "minimized_atom_count": minimized.atom_count,
    }
    text = (
        f"{cause.summary}\nHeight {minimized.height}: {original.atom_count} atoms and {original.event_count} "
        f"events, minimized to {minimized.atom_count} and {minimized.event_count}."
    )
    bundle = dataclasses.replace(bundle, original=original, minimized=minimized, cause=cause)
    return _Minimization(bundle, result, text)


def _minimize_report(engine: LocalEngine, opened: OpenBundle, report: Report) -> _Minimization:
    from forkhunt.triage.reports import is_report_reproduced
    from forkhunt.triage.reproduction import attach_report_inputs

    if not is_report_reproduced(engine.simulator, opened.scenario, report):
        raise _NotReproducedError(f"the run shows no such {report.kind} report")
    atom_count = count_atoms(opened.scenario.rules)
    print_progress(f"minimizing {atom_count} atoms")
    report = engine.minimize_report(structs.replace(report, minimized_scenario=None, minimized_inputs=b""))
    report = attach_report_inputs(engine.simulator, report)
    assert report.minimized_scenario is not None  # `minimize_report` guarantees it.
    minimized_atom_count = count_atoms(decode_scenario(report.minimized_scenario, opened.protocol).rules)
    summary = report.message.partition("\n")[0]
    result = {
        "height": None,
        "signature": None,
        "summary": summary,
        "atom_count": atom_count,
        "minimized_atom_count": minimized_atom_count,
    }
    text = f"Report ({report.kind}): {summary}\n{atom_count} atoms, minimized to {minimized_atom_count}."
    return _Minimization(dataclasses.replace(opened.bundle, report=report), result, text)
