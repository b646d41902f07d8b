"""`forkhunt demo`: a release that the gate blocks, and then passes once the bugs are fixed."""

import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Final

import typer

from forkhunt.builder.build import build_clients
from forkhunt.builder.recipes import load_recipe, resolve_protocol_name
from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED
from forkhunt.cli.cluster_options import JobsOption
from forkhunt.cli.output import JsonOption, print_json, print_progress, print_text
from forkhunt.cli.progress import set_activity
from forkhunt.cli.run import describe_result, format_result, run_with_progress
from forkhunt.cluster.admin.local_run import CampaignResult
from forkhunt.triage.replay.opened_bundle import use_bundle

REPLAY_COUNT: Final = 100


def run_demo(
    directory: Annotated[
        Path | None,
        typer.Option(
            "--data-dir", metavar="DIR", help="For builds and bundles. Default: a new temporary one."
        ),
    ] = None,
    job_count: JobsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Find seeded bugs, replay one, and verify the fixes. Exits with 3 if a step has another outcome."""
    from forkhunt.explain.replay import describe_replay
    from forkhunt.triage.verification.replay import replay_bundle

    directory = directory or Path(tempfile.mkdtemp(prefix="forkhunt-demo-"))
    demo = load_recipe(resolve_protocol_name(None)).demo
    show = print_progress if as_json else print_text

    def run_release(name: str, bugs: Sequence[str], scenario_count: int) -> CampaignResult:
        set_activity("building the clients")
        builds = build_clients(directory / name, bugs=bugs, report_progress=print_progress)
        # Both campaigns share a cluster directory, so the second rechecks the findings of the first.
        return run_with_progress(
            builds.campaign_path,
            directory / "cluster",
            job_count,
            scenario_count=scenario_count,
            shows_details=True,
        )

    show(f"== 1. A campaign on clients with seeded bugs: {', '.join(demo.bugs)}\n")
    seeded = run_release("seeded", demo.bugs, demo.seeded_scenarios)
    show(format_result(seeded))

    replay = None
    if seeded.findings:
        bundle_path = seeded.bundles[seeded.findings[0].id]
        show(f"\n== 2. forkhunt replay {bundle_path} --minimized --repeat {REPLAY_COUNT}\n")
        with use_bundle(bundle_path, prefers_minimized=True) as opened:
            output, lines = describe_replay(opened, replay_bundle(opened, opened.bundle.builds, REPLAY_COUNT))
        replay = {"bundle": bundle_path} | {key: output[key] for key in ("replay_count", "reproduced_count")}
        show("\n".join(lines))

    show("\n== 3. A campaign on the fixed clients\n")
    fixed = run_release("fixed", (), demo.fixed_scenarios)
    fixed_count = sum(finding.status == "fixed" for finding in fixed.findings)
    show(f"{fixed_count} of {len(fixed.findings)} findings are fixed.")
    show(format_result(fixed._replace(findings=[item for item in fixed.findings if item.status != "fixed"])))

    verdicts = [result.status.verdict.verdict for result in (seeded, fixed)]
    passed = (
        verdicts == ["blocked", "clean"] and replay is not None and replay["reproduced_count"] == REPLAY_COUNT
    )
    print_progress(f"\nThe builds and bundles are in {directory}. Try `forkhunt explain` on a bundle.")
    if as_json:
        print_json(
            {
                "passed": passed,
                "directory": directory,
                "seeded": describe_result(seeded),
                "replay": replay,
                "fixed": describe_result(fixed),
            }
        )
    if not passed:
        print_progress(
            f"error: expected blocked, {REPLAY_COUNT} equal replays, and clean; got {verdicts} and {replay}"
        )
        raise typer.Exit(EXIT_NOT_REPRODUCED)
