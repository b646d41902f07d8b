"""`forkhunt replay`: run a bundle's scenario again, on its own builds or on others."""

import signal
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final, NoReturn

import typer

from forkhunt.cli import cluster_options as options
from forkhunt.cli.bundles import EXIT_NOT_REPRODUCED, BundleArgument
from forkhunt.cli.output import JsonOption, print_progress, print_text
from forkhunt.cli.progress import set_activity
from forkhunt.cli.tracing import STANDARD_OUTPUT, ExportOption, LogOption, TraceOption, Tracer
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.admin.gate import is_campaign_id
from forkhunt.cluster.host.processes import get_core_count
from forkhunt.files.bundle import Bundle
from forkhunt.files.loading import load_campaign
from forkhunt.files.replacements import parse_replacements, replace_builds
from forkhunt.model.build import Build
from forkhunt.model.campaign import format_duration, parse_duration
from forkhunt.model.errors import InputError
from forkhunt.model.fixes import FixReason, FixResult, FixStatus
from forkhunt.triage.replay.opened_bundle import OpenBundle, use_bundle

if TYPE_CHECKING:
    from forkhunt.triage.verification.trials import Trial

# Those of `git bisect run`: good, bad, and skip.
_EXIT_CODES: Final[dict[FixStatus, int]] = {"fixed": 0, "reproduces": 1, "inconclusive": 125}
_TIMEOUT_REPEAT_INTERVAL_S: Final = 5.0
_OTHER_STEPS_NAME: Final = "comparing the old and the new builds"
_TRIAL_NAMES: Final = {
    "replay": "bindings of a stored scenario",
    "values": "bindings of a stored scenario",
    "recorded": "runs of the old and the new builds",
    "timing": "runs with other timing",
    "variant": "variants on the old builds",
    "search": "variants on the new builds",
}


class Expectation(StrEnum):
    """The values of `--expect`."""

    FIXED = "fixed"


class _Timeout(BaseException):
    """Like KeyboardInterrupt, it passes every handler of errors in a run."""


@contextmanager
def _limit_duration(timeout_s: float | None) -> Iterator[None]:
    has_expired = False

    def raise_timeout(*_: object) -> NoReturn:
        nonlocal has_expired
        has_expired = True
        raise _Timeout

    if timeout_s is None:
        yield
        return
    previous = signal.signal(signal.SIGALRM, raise_timeout)
    # The timer repeats, because a callback from compiled code can lose an exception.
    signal.setitimer(signal.ITIMER_REAL, timeout_s, _TIMEOUT_REPEAT_INTERVAL_S)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous)
    if has_expired:
        # The lost exception has cut a run short, so the result of the block is invalid.
        raise _Timeout


def _show_trial(trial: "Trial | None") -> None:
    set_activity(f"{_TRIAL_NAMES[trial.kind]}: {trial.number + 1:,}" if trial else _OTHER_STEPS_NAME)


def _verify_with_progress(
    bundle: Bundle,
    builds: Mapping[str, Build],
    culprit: str | None,
    job_count: int,
    timeout_s: float | None,
    replay_work: int,
) -> FixResult:
    from forkhunt.triage.verification.replay import verify_bundle

    print_progress("Testing whether the bug is fixed, or has only moved.")
    _show_trial(None)
    try:
        with _limit_duration(timeout_s):
            return verify_bundle(bundle, builds, culprit, job_count, _show_trial, replay_work)
    except _Timeout:
        fields = (("timeout", format_duration(timeout_s or 0)),)
        return FixResult("inconclusive", (FixReason("timeout", fields=fields),))


def run_replay(
    bundle_path: BundleArgument,
    minimized: Annotated[bool, typer.Option("--minimized", help="Replay the minimized scenario.")] = False,
    repeat: Annotated[int, typer.Option(metavar="N", min=1, help="The number of replays.")] = 1,
    campaign: Annotated[
        str | None,
        typer.Option(
            "--builds", metavar="CAMPAIGN", help="Test a fix, on the builds of this campaign file or id."
        ),
    ] = None,
    build_arguments: Annotated[
        list[str] | None,
        typer.Option(
            "--build", metavar="NAME=FILE", help="Test a fix, with this one build replaced. Repeatable."
        ),
    ] = None,
    expectation: Annotated[
        Expectation | None,
        typer.Option("--expect", help="Exit with 0 if fixed, 1 if it reproduces, and 125 if inconclusive."),
    ] = None,
    culprit: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="The bundle's faulty build, if it names another or several."),
    ] = None,
    timeout: Annotated[
        str | None,
        typer.Option(metavar="DURATION", help="End the test of a fix as inconclusive after this time."),
    ] = None,
    job_count: options.JobsOption = None,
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
    from forkhunt.explain.replay import describe_fix, describe_replay
    from forkhunt.triage.verification.replay import bind_bundle, can_be_other_bug, replay_bundle

    tracer, timeout_s = (
        Tracer(trace_path, log_node, export, as_json),
        parse_duration(timeout) if timeout else None,
    )
    replacements, culprit = parse_replacements(build_arguments or []), culprit and culprit.lower()
    if expectation and stop_event:
        raise InputError("--expect needs a whole run; remove --stop-at")
    protocol, other_builds = None, None

    def validate_options(opened: OpenBundle) -> None:
        if minimized and not opened.is_minimized:
            raise InputError(f"bundle {bundle_path} has no minimized scenario; run `forkhunt minimize` first")
        tracer.validate_node(opened.scenario)
        if protocol not in (None, opened.bundle.protocol):
            raise InputError(f"{campaign} is for protocol {protocol!r}, not {opened.bundle.protocol!r}")
        if culprit not in (None, *opened.bundle.builds):
            raise InputError(
                f"--culprit {culprit}: expected one of the names {', '.join(opened.bundle.builds)}"
            )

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
                needs_payloads=bool(other_builds or replacements),
                validate=validate_options,
                builds=replacements or other_builds,
            )
        )
        builds = replace_builds(other_builds or opened.bundle.builds, replacements)
        if other_builds or replacements:
            opened = bind_bundle(opened, builds)
        with ExitStack() as trace_stack:
            on_step = tracer.create_callback(trace_stack, opened.protocol, opened.scenario)
            replay = replay_bundle(opened, builds, repeat, stop_event, on_step)
        output, lines = describe_replay(opened, replay)
        is_missed = replay.reproduced_count < repeat and replay.result.ending != "stopped"
        needs_test = not replay.is_own_builds and (
            (is_missed and not replay.reproduced_count) or can_be_other_bug(opened, replay)
        )
        status: FixStatus = "reproduces" if replay.reproduced_count else "inconclusive"
        if needs_test and as_json:
            print_progress("\n".join(lines))
        elif needs_test:
            tracer.print_outcome(output, lines)
        if needs_test:
            fix = _verify_with_progress(
                opened.bundle, builds, culprit, job_count or get_core_count(), timeout_s, replay.work
            )
            (fix_output, lines), status = describe_fix(fix), fix.status
            output |= fix_output
    if needs_test and not as_json:
        (print_progress if trace_path == STANDARD_OUTPUT else print_text)("\n".join(lines))
    else:
        tracer.print_outcome(output if replay.is_own_builds else output | {"fix": status}, lines)
    if expectation:
        raise typer.Exit(_EXIT_CODES[status])
    if replay.is_own_builds and is_missed:
        raise typer.Exit(EXIT_NOT_REPRODUCED)
