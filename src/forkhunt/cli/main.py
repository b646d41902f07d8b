"""The entry point: loads the requested command, and maps its outcome to an exit code."""

import gc
import os
import sys
import traceback
from collections.abc import Sequence
from contextlib import nullcontext
from pkgutil import resolve_name
from typing import Annotated, Final

import typer

from forkhunt.cli import output
from forkhunt.cli.missing_values import HELP_OPTIONS, check_values
from forkhunt.cli.progress import show_progress
from forkhunt.cli.report_files import truncate_earlier_reports
from forkhunt.files.atomic_file import is_disk_full
from forkhunt.files.host import HostError, check_resource_limits, check_system
from forkhunt.model.errors import InputError, UnavailableError

# Name: ("module:attribute" under forkhunt.cli, summary). The attribute is a command function or a
# `typer.Typer` group. A command sets its exit code by raising `typer.Exit`. Only the requested
# module is imported. It imports the simulator, aiohttp and cryptography inside the functions that
# use them, so that the help, a usage error and the other commands of its group do not wait for them.
COMMANDS: Final = {
    "demo": ("demo:run_demo", "Find seeded bugs in the bundled clients, then verify the fixes."),
    "run": ("run:run_campaign_file", "Run a campaign on a local cluster, and exit with its verdict."),
    "gate": ("gate:query_gate", "Print the verdict of a campaign, and exit with it."),
    "check": ("check:run_check", "Test a pull request against a campaign, and exit with the verdict."),
    "checks": ("check:app", "List, inspect or cancel the checks of pull requests."),
    "coverage": ("coverage:report_coverage", "List the code that a campaign never executed."),
    "dashboard": ("dashboard:open_dashboard", "Serve a cluster's dashboard to a browser on this machine."),
    "campaign": ("campaign:app", "Start, extend, inspect or stop campaigns on a cluster."),
    "findings": ("findings:app", "List, export, merge or split findings, and waive a verdict's reasons."),
    "events": ("events:list_events", "Print or follow the new findings, fixes and verdicts."),
    "cluster": ("cluster:app", "Create, start, inspect, stop, back up or restore a cluster."),
    "storage": ("nodes:run_storage", "Run one storage node."),
    "coordinator": ("nodes:run_coordinator", "Run one coordinator."),
    "worker": ("nodes:run_worker", "Run one worker."),
    "clients": ("clients:app", "Build the bundled clients, or check a build."),
    "simulate": ("simulate:run_simulate", "Run one scenario, without a cluster."),
    "replay": ("replay:run_replay", "Run a bundle again, on its own builds or others."),
    "bisect": ("bisect:run_bisect", "Name the commit that brought a bundle's bug."),
    "debug": ("debug:run_debug", "Let gdb attach to one node of a bundle, at the faulty step."),
    "regression-test": ("regression_test:app", "Write or run a regression test that needs only one build."),
    "minimize": ("minimize:run_minimize", "Shrink a bundle's scenario, and name its cause."),
    "explain": ("explain:run_explain", "Describe a bundle in one screen."),
}
# The leading arguments of the commands that run clients, in this process or in its children.
_SIMULATING_COMMANDS: Final = frozenset(
    {
        "demo",
        "run",
        "worker",
        "simulate",
        "replay",
        "bisect",
        "debug",
        "regression-test",
        "minimize",
        "explain",
        "clients check",
        "cluster up",
    }
)
# These run until they are stopped, and have logs instead of progress.
_SERVERS: Final = frozenset({"storage", "coordinator", "worker", "dashboard"})
# By its leading arguments: what a command is doing, until it says otherwise.
_ACTIVITIES: Final = {
    "demo": "building the clients",
    "run": "loading the builds, and starting the cluster",
    "gate": "waiting for the verdict",
    "check": "loading and uploading the builds",
    "coverage": "reading the coverage, and the code of the builds",
    "campaign start": "loading and uploading the builds",
    "campaign submit": "reading and submitting the scenarios",
    "findings export": "downloading the bundle",
    "cluster up": "waiting for the nodes to read their logs",
    "cluster replace": "waiting for the new node to catch up",
    "cluster backup": "copying and verifying the records and builds",
    "cluster restore": "copying and verifying the records and builds",
    "clients": "reading the build",
    "clients build": "building the clients",
    "clients check": "checking the build",
    "simulate": "running the scenario",
    "replay": "replaying the bundle",
    "bisect": "building and testing commits",
    "debug": "finding the faulty step",
    "regression-test": "running the scenario and its steps",
    "minimize": "shrinking the scenario, and looking for its cause",
    "explain": "replaying and analyzing the bundle",
}
# Imports create mostly objects that stay alive, which the default of 700 would scan many times.
_COLLECTION_THRESHOLD: Final = 50_000


def main() -> None:
    """Run the command line of this process, and exit."""
    # numpy's BLAS would start one spinning thread per core on import, and nothing here uses it.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    gc.set_threshold(_COLLECTION_THRESHOLD)
    try:
        exit_code = run_command(sys.argv[1:], shows_progress=sys.stderr is not None)
    except BrokenPipeError:
        # Python flushes stdout again at exit (see "Note on SIGPIPE" in the signal module's documentation).
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        exit_code = output.EXIT_BROKEN_PIPE
    except OSError:
        # The error message itself could not be written.
        exit_code = output.EXIT_INTERNAL_ERROR
    gc.freeze()  # Skips the full collections of the interpreter's shutdown.
    sys.exit(exit_code)


def run_command(arguments: Sequence[str], *, shows_progress: bool = False) -> int:
    """Run the command line `arguments` and return the exit code. No failure returns 0 or 1."""
    try:
        if arguments and arguments[0] == "gate" and set(arguments).isdisjoint(HELP_OPTIONS):
            truncate_earlier_reports(arguments)
        _check_host(arguments)
        activity = _find_activity(arguments) if shows_progress else None
        with show_progress(activity) if activity else nullcontext():
            command = typer.main.get_command(_create_app(arguments[0] if arguments else None))
            check_values(command, arguments)
            # `command.main` is bypassed because it exits with 1 on a broken pipe or an abort.
            with command.make_context("forkhunt", list(arguments)) as context:
                return int(command.invoke(context) or 0)
    except typer.Exit as request:
        return request.exit_code
    except BrokenPipeError:
        raise
    except BaseException as error:
        message, exit_code = _describe_error(error, arguments)
    output.print_error(message, exit_code, as_json="--json" in arguments)
    return exit_code


def _find_activity(arguments: Sequence[str]) -> str | None:
    if not arguments or arguments[0] in _SERVERS or not set(arguments).isdisjoint(HELP_OPTIONS):
        return None
    return _ACTIVITIES.get(" ".join(arguments[:2])) or _ACTIVITIES.get(
        arguments[0], "waiting for the cluster"
    )


def _check_host(arguments: Sequence[str]) -> None:
    """Refuse the host before the command is imported: under a memory cap, the import itself can abort."""
    if not arguments or arguments[0] not in COMMANDS:
        return
    check_system()
    is_simulating = _SIMULATING_COMMANDS & {arguments[0], " ".join(arguments[:2])}
    if is_simulating and set(arguments).isdisjoint(HELP_OPTIONS):
        from forkhunt.files.cache import get_executable_cache_directory

        check_resource_limits()
        get_executable_cache_directory()


def _describe_error(error: BaseException, arguments: Sequence[str]) -> tuple[str, int]:
    # A path can have any bytes, so an argument is refused only where it is used as text.
    undecoded = [text for text in arguments if any("\udc80" <= character <= "\udcff" for character in text)]
    match error:
        case UnicodeError() if undecoded:
            return f"the argument {undecoded[0]!r} is not valid UTF-8", output.EXIT_BAD_INPUT
        case InputError() | HostError():
            return str(error), output.EXIT_BAD_INPUT
        case UnavailableError():
            return f"the cluster is unavailable: {error}", output.EXIT_UNAVAILABLE
        case typer.TyperException():
            return f"{error.format_message()} (see --help)", output.EXIT_BAD_INPUT
        case OSError() if is_disk_full(error):
            subject = "a disk" if error.filename is None else f"the disk that holds {error.filename}"
            return f"{subject} is full; free space, and run the command again", output.EXIT_BAD_INPUT
        case ExceptionGroup(exceptions=[first, *_]) if is_disk_full(first):
            return _describe_error(first, arguments)
        case OSError(filename=filename, strerror=reason) if filename is not None:
            return f"{filename}: {reason}", output.EXIT_BAD_INPUT
        case MemoryError():
            return f"out of memory: {str(error) or 'an allocation failed'}", output.EXIT_INTERNAL_ERROR
        case ModuleNotFoundError(name="iced_x86"):  # It is installed on x86_64 only.
            return "native builds need Linux on x86_64, and the package iced-x86", output.EXIT_BAD_INPUT
        case KeyboardInterrupt() | typer.Abort():
            return "interrupted", output.EXIT_INTERRUPTED
    output.print_progress("".join(traceback.format_exception(error)))
    return f"internal error: {type(error).__name__}: {error}", output.EXIT_INTERNAL_ERROR


def _create_app(requested_name: str | None) -> typer.Typer:
    app = typer.Typer(
        help="Find, minimize and replay disagreements between clients of one agreement protocol.",
        callback=_handle_options,
        add_completion=False,
        rich_markup_mode=None,
        context_settings={"help_option_names": list(HELP_OPTIONS)},
    )
    for name, (target, summary) in COMMANDS.items():
        command = resolve_name(f"forkhunt.cli.{target}") if name == requested_name else _reject_command
        if isinstance(command, typer.Typer):
            app.add_typer(command, name=name, help=summary)
        else:
            app.command(name, short_help=summary)(command)
    return app


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib.metadata import version

        output.print_text(f"forkhunt {version('forkhunt')}")
        raise typer.Exit


def _handle_options(
    _: Annotated[
        bool, typer.Option("--version", callback=_print_version, is_eager=True, help="Print the version.")
    ] = False,
) -> None:
    pass


def _reject_command() -> None:
    """Stands in for the commands that are listed in the help but not loaded."""
    raise InputError("the command name must be the first argument")
