"""`forkhunt clients`: build the bundled clients, or pack or check a build."""

from pathlib import Path
from typing import Annotated, Final

import typer

from forkhunt.builder.build import build_clients
from forkhunt.cli.output import JsonOption, print_progress, print_result
from forkhunt.files.atomic_file import write_atomically
from forkhunt.files.loading import load_build, validate_build_size
from forkhunt.model.build import RuntimeName
from forkhunt.model.build_source import BuildSource, validate_source
from forkhunt.model.errors import InputError
from forkhunt.model.scenario_codec import format_scenario

EXIT_CHECK_FAILED: Final = 1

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
        list[str] | None,
        typer.Option(
            "--patch",
            metavar="[CLIENT=]FILE",
            help="A diff (-p1) of this repository, or of the client's upstream repository. Repeatable.",
        ),
    ] = None,
    clients: Annotated[
        list[str] | None, typer.Option("--client", metavar="NAME", help="Build only this client. Repeatable.")
    ] = None,
    releases: Annotated[
        list[str] | None,
        typer.Option("--release", metavar="VERSION", help="A daemon's release to build. Repeatable."),
    ] = None,
    keeps_unpatched: Annotated[
        bool, typer.Option("--keep-unpatched", help="Add each changed client's unpatched build, to compare.")
    ] = False,
    runtime: RuntimeOption = "wasm",
    protocol: ProtocolOption = None,
    as_json: JsonOption = False,
) -> None:
    """Build the bundled clients, and write a campaign file for them."""
    result = build_clients(
        output_directory,
        bugs=bugs or (),
        patches=patches or (),
        clients=clients or (),
        releases=releases or (),
        keeps_unpatched=keeps_unpatched,
        runtime=runtime,
        protocol=protocol,
        report_progress=print_progress,
    )
    builds = {name: build._asdict() for name, build in result.builds.items()}
    lines = [f"{name:<8} {build.digest[:16]}  {build.path}" for name, build in result.builds.items()]
    # The sources can have any edit, so the output never says that a build has no bug.
    lines += [f"added by --bug: {', '.join(result.bugs)}"] * bool(result.bugs)
    lines.append(f"campaign: {result.campaign_path}")
    print_result(
        {"campaign": result.campaign_path, "builds": builds, "bugs": result.bugs}, "\n".join(lines), as_json
    )


@app.command("pack")
def run_pack(
    output: Annotated[Path, typer.Option("--output", metavar="BUILD", help="Receives the native build.")],
    executable: Annotated[
        Path | None, typer.Argument(help="A Linux executable. With --image, its path there.")
    ] = None,
    image: Annotated[
        str | None,
        typer.Option(
            "--image", metavar="IMAGE", help="Take all files from this container image or tar archive."
        ),
    ] = None,
    libraries: Annotated[
        list[Path] | None,
        typer.Option("--library", exists=True, dir_okay=False, help="A library to add. Repeatable."),
    ] = None,
    data: Annotated[
        list[str] | None,
        typer.Option(
            "--data", metavar="SOURCE[=PATH]", help="A file or directory, at PATH in the build. Repeatable."
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Pack an executable with its loader, libraries and data files into one build."""
    if image is not None:
        content = _pack_image(image, executable, libraries or [], data or [])
    elif executable is None or not executable.is_file():
        raise InputError(f"expected the path of an executable, or --image; got {executable or 'neither'}")
    else:
        content = _pack_files(executable, libraries or [], data or [])
    write_atomically(output, content)
    build = load_build(output)
    print_result(build._asdict(), f"{build.digest[:16]}  {build.path}", as_json)


def _pack_image(image: str, executable: Path | None, libraries: list[Path], data: list[str]) -> bytes:
    from forkhunt.files.images.sources import fetch_build

    if libraries or any("=" in item for item in data):
        raise InputError("with --image, name each further file by its path there: --data PATH")
    source = BuildSource(image=image, entrypoint=str(executable) if executable else None, include=tuple(data))
    validate_source(source, ())
    return fetch_build(source, Path(), print_progress).read_bytes()


def _pack_files(executable: Path, libraries: list[Path], data: list[str]) -> bytes:
    from forkhunt.files.native.archive import pack_executable

    validate_build_size(executable)
    pairs = [item.partition("=") for item in data]
    if not all(source for source, _, _ in pairs):
        raise InputError("the source of --data is empty; write . for the current directory")
    locations = [(Path(source), path or str(Path(source).absolute())) for source, _, path in pairs]
    return pack_executable(executable, libraries, locations, print_progress)


@app.command("check")
def run_check(
    build_path: Annotated[Path, typer.Argument(metavar="BUILD", help="A wasm module or a Linux executable.")],
    protocol: ProtocolOption = None,
    campaign_path: Annotated[
        Path | None,
        typer.Option("--builds", metavar="CAMPAIGN", help="Compare with its builds, not the bundled ones."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Check that a build is ready for a campaign. Exits with 1, and says what to fix, if it is not."""
    from forkhunt.builder.references import check_against_references

    build = load_build(build_path)
    results = check_against_references(build, protocol, campaign_path, print_progress)
    checks, lines = [], []
    for result in results:
        scenario = format_scenario(result.scenario) if result.scenario else None
        checks.append(result._asdict() | {"passed": result.problem is None, "scenario": scenario})
        lines.append(f"{'FAILED' if result.problem else 'ok':<7} {result.name}")
        if result.problem:
            lines += ["", result.problem, f"To fix: {result.advice}", "", f"Scenario:\n{scenario}"]
    passed = all(result.problem is None for result in results)
    print_result({"passed": passed, "digest": build.digest, "checks": checks}, "\n".join(lines), as_json)
    if not passed:
        raise typer.Exit(EXIT_CHECK_FAILED)
