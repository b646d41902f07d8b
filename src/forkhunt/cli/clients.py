"""`forkhunt clients`: build the bundled clients, or check a build."""

from pathlib import Path
from typing import Annotated

import typer

from forkhunt.builder.build import build_clients
from forkhunt.cli.output import JsonOption, print_progress, print_result
from forkhunt.model.build import RuntimeName

app = typer.Typer()

ProtocolOption = Annotated[
    str | None, typer.Option(metavar="NAME", help="The protocol, if it is not the default one.")
]
RuntimeOption = Annotated[RuntimeName, typer.Option(case_sensitive=False, help="The kind of build.")]


@app.command("build")
def run_build(
    output_directory: Annotated[
        Path, typer.Option("--output-dir", metavar="DIR", help="Receives the builds and campaign.toml.")
    ],
    bugs: Annotated[
        list[str] | None, typer.Option("--bug", metavar="NAME", help="A seeded bug, or `all`. Repeatable.")
    ] = None,
    patches: Annotated[
        list[Path] | None,
        typer.Option("--patch", metavar="FILE", help="Applies at the repository root with -p1. Repeatable."),
    ] = None,
    runtime: RuntimeOption = "wasm",
    protocol: ProtocolOption = None,
    as_json: JsonOption = False,
) -> None:
    """Build the bundled clients, and write a campaign file for them."""
    result = build_clients(
        output_directory,
        bugs=bugs or (),
        patches=patches or (),
        runtime=runtime,
        protocol=protocol,
        report_progress=print_progress,
    )
    builds = {name: build._asdict() for name, build in result.builds.items()}
    lines = [f"{name:<8} {build.digest[:16]}  {build.path}" for name, build in result.builds.items()]
    lines += [f"seeded bugs: {', '.join(result.bugs) or 'none'}", f"campaign: {result.campaign_path}"]
    print_result(
        {"campaign": result.campaign_path, "builds": builds, "bugs": result.bugs}, "\n".join(lines), as_json
    )
