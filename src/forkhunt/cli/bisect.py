"""`forkhunt bisect`: name the commit that brought the bug of a bundle."""

from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Annotated

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli.bundles import BundleArgument
from forkhunt.cli.output import EXIT_INCONCLUSIVE, JsonOption, print_progress, print_result
from forkhunt.cluster.host.processes import get_core_count
from forkhunt.files.build_settings import split_build
from forkhunt.files.replacements import parse_replacements, replace_builds
from forkhunt.model.campaign import parse_duration
from forkhunt.model.errors import InputError
from forkhunt.triage.replay.opened_bundle import OpenBundle, use_bundle

if TYPE_CHECKING:
    from forkhunt.bisection.bisector import Bisection
    from forkhunt.bisection.repository import Repository


def _describe_bisection(result: "Bisection", repository: "Repository") -> str:
    commit = repository.describe_commit(result.commit)
    lines = [f"First bad commit: {commit}"]
    if result.unbuilt_commits:
        lines = [f"The first bad commit is {commit}, or one of these, which have no usable build:"]
        lines += (f"  {repository.describe_commit(item)}" for item in result.unbuilt_commits)
    lines.append(
        f"It shows the bug in {result.hit_count} of {result.run_count:,} variants of the scenario, and the "
        f"commits before in none of {result.good_run_count:,}."
    )
    if not result.has_strong_evidence:
        lines.append(
            "That is too few to rule out an earlier commit with another timing. Raise --timeout or --jobs."
        )
    return "\n".join(lines)


def run_bisect(
    bundle_path: BundleArgument,
    client: Annotated[str, typer.Option(metavar="NAME", help="The bundle's build that the commits replace.")],
    good: Annotated[str, typer.Option(metavar="REV", help="A commit without the bug.")],
    bad: Annotated[str, typer.Option(metavar="REV", help="A later commit with the bug.")],
    command: Annotated[
        str,
        typer.Option(
            "--command", metavar="COMMAND", help="A shell command that writes the build to $OUTPUT."
        ),
    ],
    source: Annotated[
        Path,
        typer.Option(
            "--repository", metavar="DIR", exists=True, file_okay=False, help="The client's work tree."
        ),
    ] = Path(),
    build_arguments: Annotated[
        list[str] | None,
        typer.Option("--build", metavar="NAME=FILE", help="Replace another build of the bundle. Repeatable."),
    ] = None,
    timeout: Annotated[
        str, typer.Option(metavar="DURATION", help="How long to count the hits of a bad commit, at most.")
    ] = "30s",
    job_count: options.JobsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Name the commit that brought a bundle's bug. Exits with 125 if several commits remain possible.

    It needs no cluster, and does not change the work tree.
    """
    from forkhunt.bisection.bisector import Bisector
    from forkhunt.bisection.repository import Repository
    from forkhunt.bisection.symptom_search import SymptomSearch

    client, timeout_s = client.lower(), parse_duration(timeout)
    replacements = parse_replacements(build_arguments or [])

    def validate_client(opened: OpenBundle) -> None:
        if client not in opened.bundle.builds:
            raise InputError(
                f"--client {client}: expected one of the names {', '.join(opened.bundle.builds)}"
            )

    with (
        TemporaryDirectory(prefix="forkhunt-") as directory,
        use_bundle(
            bundle_path, prefers_minimized=True, needs_payloads=True, validate=validate_client
        ) as opened,
    ):
        repository, bundle = Repository(source, Path(directory), command), opened.bundle
        commits = repository.resolve_revision(good), repository.resolve_revision(bad)
        # A release that is compared with itself has two names, and both have the bug.
        content = split_build(bundle.builds[client])[0]
        clients = [name for name, build in bundle.builds.items() if split_build(build)[0] == content]
        builds = replace_builds(bundle.builds, replacements)
        with closing(SymptomSearch(bundle, clients, job_count or get_core_count())) as search:
            bisector = Bisector(repository, search, builds, clients, timeout_s, print_progress)
            result = bisector.find_first_bad_commit(*commits)
        is_conclusive = result.has_strong_evidence and not result.unbuilt_commits
        output = result._asdict() | {"is_conclusive": is_conclusive}
        print_result(output, _describe_bisection(result, repository), as_json)
    if not is_conclusive:
        raise typer.Exit(EXIT_INCONCLUSIVE)
