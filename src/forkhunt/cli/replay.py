"""`forkhunt replay`: run a bundle's scenario again, on its own builds or on others."""

from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument
from forkhunt.cli.output import JsonOption
from forkhunt.cli.tracing import ExportOption, LogOption, TraceOption, Tracer
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.admin.gate import is_campaign_id
from forkhunt.files.loading import load_campaign
from forkhunt.model.errors import InputError
from forkhunt.triage.replay.opened_bundle import OpenBundle, use_bundle


def run_replay(
    bundle_path: BundleArgument,
    minimized: Annotated[bool, typer.Option("--minimized", help="Replay the minimized scenario.")] = False,
    repeat: Annotated[int, typer.Option(metavar="N", min=1, help="The number of replays.")] = 1,
    campaign: Annotated[
        str | None,
        typer.Option(
            "--builds", metavar="CAMPAIGN", help="Use the builds of this campaign file or id instead."
        ),
    ] = None,
    log_node: LogOption = None,
    stop_event: Annotated[
        int | None, typer.Option("--stop-at", metavar="EVENT", min=1, help="Stop at this event count.")
    ] = None,
    trace_path: TraceOption = None,
    export: ExportOption = None,
    directory: options.ClusterOption = options.DEFAULT_DIRECTORY,
    identity: options.IdentityOption = None,
    coordinators: options.CoordinatorsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Replay a bundle. Exits with 3 if it does not reproduce on its own builds.

    Only a campaign id needs the cluster.
    """
    from forkhunt.explain.replay import describe_replay
    from forkhunt.triage.verification.replay import bind_bundle, replay_bundle

    tracer = Tracer(trace_path, log_node, export, as_json)
    protocol, other_builds = None, None

    def validate_options(opened: OpenBundle) -> None:
        if minimized and not opened.is_minimized:
            raise InputError(f"bundle {bundle_path} has no minimized scenario; run `forkhunt minimize` first")
        tracer.validate_node(opened.scenario)
        if protocol not in (None, opened.bundle.protocol):
            raise InputError(f"{campaign} is for protocol {protocol!r}, not {opened.bundle.protocol!r}")

    with ExitStack() as stack:
        if campaign is not None and is_campaign_id(campaign):
            client = options.create_client(directory, identity, coordinators)
            build_set = client.get_campaign(campaign).spec.build_set
            exporter = stack.enter_context(open_exporter(client))
            protocol, other_builds = build_set.protocol, exporter.download_builds(build_set)
        elif campaign is not None:
            campaign_file, other_builds = load_campaign(Path(campaign))
            protocol = campaign_file.protocol
        opened = stack.enter_context(
            use_bundle(
                bundle_path,
                prefers_minimized=minimized,
                needs_payloads=bool(other_builds),
                validate=validate_options,
                builds=other_builds,
            )
        )
        if other_builds:
            opened = bind_bundle(opened, other_builds)
        on_step = tracer.create_callback(stack, opened.protocol, opened.scenario)
        replay = replay_bundle(opened, other_builds or opened.bundle.builds, repeat, stop_event, on_step)
    tracer.print_outcome(*describe_replay(opened, replay))
    if replay.is_own_builds and replay.reproduced_count < repeat and replay.result.ending != "stopped":
        raise typer.Exit(EXIT_NOT_REPRODUCED)
