"""Replays a bundle, on its own builds or on others, and defines when it has reproduced."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from forkhunt.model.build import Build
from forkhunt.model.work import RECHECK_EVENT_BUDGET
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import NEVER
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage.detection.reports import is_report_reproduced, is_report_shown
from forkhunt.triage.replay.opened_bundle import OpenBundle
from forkhunt.triage.replay.reproduction import is_reproduced
from forkhunt.triage.unit_result import observe_task
from forkhunt.triage.verification.binding import bind_scenario
from forkhunt.triage.verification.fix_verification import FixCheck, FixVerifier
from forkhunt.triage.verification.lineage import Lineage


class Replay(NamedTuple):
    """`result` is that of the first replay. There is a `fix_check` if other builds never reproduced."""

    result: RunResult
    replay_count: int
    reproduced_count: int
    is_own_builds: bool
    fix_check: FixCheck | None


def bind_bundle(opened: OpenBundle, builds: Mapping[str, Build]) -> OpenBundle:
    """Return `opened` with the client names of `builds`, under a binding that diverges if there is one."""
    simulator = create_simulator(opened.protocol, builds)
    old_digests = {name: build.digest for name, build in opened.bundle.builds.items()}
    bindings = Lineage(opened.bundle.builds, builds).list_bindings(opened.bundle.builds)
    scenarios = list(bind_scenario(simulator, old_digests, opened.scenario, bindings))
    diverging = (
        scenario for scenario in scenarios if len(scenarios) > 1 and simulator.run(scenario).divergences
    )
    return opened._replace(scenario=next(diverging, scenarios[0]))


def replay_bundle(
    opened: OpenBundle,
    builds: Mapping[str, Build],
    replay_count: int,
    stop_event_count: int | None = None,
    on_step: Callable[[TraceStep], None] | None = None,
) -> Replay:
    """Run the scenario of `opened` on `builds`. `on_step` gets the steps of the first replay."""
    bundle, simulator = opened.bundle, create_simulator(opened.protocol, builds)
    is_own_builds = simulator.digests == {name: build.digest for name, build in bundle.builds.items()}
    run = partial(simulator.run, opened.scenario, stop_event_count=stop_event_count or NEVER)

    def accepts_timeout(result: RunResult) -> bool:
        return not is_own_builds or opened.reproduction is None or is_reproduced(result, opened.reproduction)

    results = [
        CPU_LIMIT.run_with_margin(partial(run, on_step=None if index else on_step), accepts_timeout)
        for index in range(replay_count)
    ]
    reproduced_count = _count_reproduced(simulator, opened, results, is_own_builds)
    check = None
    if not is_own_builds and reproduced_count == 0 and results[0].ending != "stopped":
        verifier = FixVerifier(simulator, bundle.builds)
        with observe_task(simulator, earlier_causes=verifier.bind_cause(bundle.cause)) as builder:
            if bundle.report is not None:
                check = verifier.verify_report_fix(builder, bundle.report, RECHECK_EVENT_BUDGET)
            else:
                reproductions = list(filter(None, (bundle.minimized, bundle.original)))
                check = verifier.verify_fix(builder, bundle.cause, reproductions, RECHECK_EVENT_BUDGET)
    return Replay(results[0], replay_count, reproduced_count, is_own_builds, check)


def _count_reproduced(
    simulator: Simulator, opened: OpenBundle, results: Sequence[RunResult], is_own_builds: bool
) -> int:
    reproduction, report = opened.reproduction, opened.bundle.report
    if reproduction is not None and is_own_builds:
        return sum(is_reproduced(result, reproduction) for result in results)
    if reproduction is not None:
        # Other builds can propose other blocks, so only the height is comparable.
        return sum(result.get_divergence(reproduction.height) is not None for result in results)
    assert report is not None  # `Bundle` guarantees it.
    if report.kind == "nondeterminism":
        return len(results) if len({result.trace_digest for result in results}) > 1 else 0
    if report.kind == "self_contradiction":
        # Unlike a new report, a stored one can have a contradiction that follows a fork.
        return sum(report.client in {item.client for item in result.contradictions} for result in results)
    if report.needs_shadows:
        complete_results = (result for result in results if result.ending != "stopped")
        return sum(is_report_reproduced(simulator, opened.scenario, report) for _ in complete_results)
    return sum(is_report_shown(opened.scenario, result, report) for result in results)
