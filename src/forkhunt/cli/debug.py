"""`forkhunt debug`: let gdb attach to one node of a bundle's run."""

import socket
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from forkhunt.cli.bundles import BundleArgument
from forkhunt.cli.output import JsonOption, print_progress, print_result
from forkhunt.cli.progress import pause_progress, set_activity
from forkhunt.files.build_settings import split_build
from forkhunt.files.loading import load_campaign
from forkhunt.files.replacements import parse_replacements, replace_builds
from forkhunt.model.errors import InputError
from forkhunt.triage.replay.opened_bundle import OpenBundle, use_bundle

if TYPE_CHECKING:
    from forkhunt.simulator.simulator import Simulator


def _create_listener(address: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and int(port) < 1 << 16):
        raise InputError(f"--listen {address}: expected HOST:PORT, as in 127.0.0.1:1234")
    try:
        family = socket.AF_INET6 if host.startswith("[") else socket.AF_INET
        return socket.create_server((host.strip("[]"), int(port)), family=family)
    except OSError as error:
        raise InputError(f"--listen {address}: {error.strerror}") from None


def _choose_start(
    opened: OpenBundle, path: Path, simulator: "Simulator", node: int | None
) -> tuple[int, int | None]:
    """Return the node, by default that of `explain`, and the event of the step that `explain` ends with."""
    from forkhunt.explain.analysis import explain_bundle, find_last_event_count
    from forkhunt.triage.verification.replay import replay_bundle

    if not replay_bundle(opened, simulator.builds, 1).reproduced_count:
        print_progress("warning: the bundle does not reproduce on these builds, so this run can lack the bug")
    explanation = explain_bundle(
        opened._replace(bundle=replace(opened.bundle, builds=simulator.builds)), path
    )
    focus = explanation.focus
    return focus.node if node is None else node, find_last_event_count(focus, explanation.events)


def run_debug(
    bundle_path: BundleArgument,
    node: Annotated[
        int | None, typer.Option("--node", metavar="N", min=0, help="The node. [default: the faulty one]")
    ] = None,
    event_count: Annotated[
        int | None,
        typer.Option("--at", metavar="EVENT", min=1, help="Where to stop first. [default: the faulty step]"),
    ] = None,
    address: Annotated[
        str,
        typer.Option("--listen", metavar="HOST:PORT", help="Where gdb connects. Port 0 takes a free one."),
    ] = "127.0.0.1:1234",
    build_arguments: Annotated[
        list[str] | None,
        typer.Option(
            "--build", metavar="NAME=FILE", help="Replace a build, as by one with symbols. Repeatable."
        ),
    ] = None,
    campaign_path: Annotated[
        Path | None,
        typer.Option("--builds", metavar="CAMPAIGN", help="Use the builds of this campaign file."),
    ] = None,
    is_original: Annotated[
        bool, typer.Option("--original", help="Run the original scenario, not the minimized one.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Let gdb attach to one native node, forward and in reverse. It ends when gdb leaves."""
    from forkhunt.debugger.cursor import Cursor
    from forkhunt.debugger.packets import PacketStream
    from forkhunt.debugger.session import DebugSession
    from forkhunt.explain.node_history import record_history
    from forkhunt.files.native.archive import unpack_build
    from forkhunt.runtimes.native.runtime import NativeRuntime
    from forkhunt.simulator.simulator import create_simulator
    from forkhunt.triage.verification.replay import bind_bundle

    replacements = parse_replacements(build_arguments or [])
    other_builds = load_campaign(campaign_path)[1] if campaign_path else None

    def validate_node(opened: OpenBundle) -> None:
        if node is not None and node >= (node_count := len(opened.scenario.clients)):
            raise InputError(f"--node {node}: expected a node from 0 to {node_count - 1}")

    with (
        _create_listener(address) as listener,
        use_bundle(
            bundle_path,
            prefers_minimized=not is_original,
            needs_payloads=bool(other_builds or replacements),
            validate=validate_node,
            builds=replacements or other_builds,
        ) as opened,
    ):
        builds = replace_builds(other_builds or opened.bundle.builds, replacements, allows_other_runtime=True)
        opened = bind_bundle(opened, builds) if other_builds else opened
        simulator = create_simulator(opened.protocol, builds)
        if node is None or event_count is None:
            print_progress("Finding the faulty step.")
            node, faulty_count = _choose_start(opened, bundle_path, simulator, node)
            event_count = event_count or faulty_count
        set_activity("recording the steps of the node")
        history, step = record_history(simulator, opened.scenario, node, event_count)
        if not isinstance(runtime := simulator.runtimes[step.client], NativeRuntime):
            raise InputError(
                f"node {node} runs the WebAssembly build {step.client!r}, to which gdb cannot attach; give "
                f"the client's native build, as in --build {step.client}=FILE"
            )
        address = f"{address.rpartition(':')[0]}:{listener.getsockname()[1]}"
        text = (
            f"Node {node} ({step.client}) is before its step at {step.time_ms} ms, event {step.event_count}. "
            f"In the directory of its sources, run:\n  gdb -ex 'target remote {address}'"
        )
        output = {"node": node, "client": step.client, "event": step.event_count, "time_ms": step.time_ms}
        print_result(output | {"address": address}, text, as_json)
        files, cursor = unpack_build(split_build(runtime.build)[0], step.client), Cursor(runtime, history)
        with pause_progress(), listener.accept()[0] as connection:
            cursor.run_script(
                DebugSession(cursor, PacketStream(connection), files).serve_commands(step.event_count)
            )
