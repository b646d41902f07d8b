"""Replays a bundle, on its own builds or on others, and defines when it has reproduced."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import closing
from functools import partial
from typing import Final, NamedTuple

from forkhunt.files.bundle import Bundle
from forkhunt.files.plugins import load_protocol
from forkhunt.model.build import Build
from forkhunt.model.fixes import FixResult, FixTarget
from forkhunt.model.work import VerifyRequest
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.runtimes.work_clock import WORK_PER_SECOND, WorkBudget
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import NEVER
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage import tuning
from forkhunt.triage.detection.reports import is_report_reproduced, is_report_shown
from forkhunt.triage.replay.opened_bundle import OpenBundle
from forkhunt.triage.replay.reproduction import find_divergence, is_reproduced
from forkhunt.triage.unit_result import observe_task
from forkhunt.triage.verification.binding import bind_scenario
from forkhunt.triage.verification.lineage import Lineage
from forkhunt.triage.verification.parallel import TrialPool
from forkhunt.triage.verification.trials import Trial, TrialRunner
from forkhunt.triage.verification.verifier import verify_fix

# A test has over 100 runs, so from here on it takes longer than the start of more processes.
_SLOW_RUN_WORK: Final = WORK_PER_SECOND // 4
# Each process repeats the old run, and starts trials whose results the test no longer needs.
_SPARE_RUN_COUNT: Final = 8


class Replay(NamedTuple):
    """`result` is that of the first replay, and `work` that of an average one."""

    result: RunResult
    replay_count: int
    reproduced_count: int
    is_own_builds: bool
    work: int = 0


def bind_bundle(opened: OpenBundle, builds: Mapping[str, Build]) -> OpenBundle:
    """Return `opened` with the client names of `builds`, under a binding that diverges if there is one."""
    simulator, lineage = create_simulator(opened.protocol, builds), Lineage(opened.bundle.builds, builds)
    bindings = lineage.list_bindings(lineage.old)
    scenarios = list(bind_scenario(simulator, lineage.old_digests, opened.scenario, bindings))
    diverging = (
        scenario for scenario in scenarios if len(scenarios) > 1 and simulator.run(scenario).divergences
    )
    return opened._replace(scenario=next(diverging, scenarios[0]))


def verify_bundle(
    bundle: Bundle,
    builds: Mapping[str, Build],
    culprit: str | None,
    process_count: int,
    on_trial: Callable[[Trial | None], None],
    replay_work: int = 0,
) -> FixResult:
    """Test, as the gate does, whether `builds` fix the item of `bundle`.

    `on_trial` is as in `TrialPool`. `replay_work` is the work of one run of the bundle's scenario.
    """
    forms = tuple(filter(None, (bundle.minimized, bundle.original)))
    request = VerifyRequest(FixTarget(bundle.cause, forms[:1], forms[1:], bundle.report, culprit))
    simulator = create_simulator(load_protocol(bundle.protocol), builds)
    runner = TrialRunner(simulator, bundle.builds, request)
    is_slow = replay_work >= _SLOW_RUN_WORK
    process_count = min(
        process_count, max(1, tuning.MAX_VERIFICATION_WORK // (_SPARE_RUN_COUNT * replay_work + 1))
    )
    with (
        closing(TrialPool(runner, bundle.builds, process_count, on_trial, has_slow_trials=is_slow)) as pool,
        observe_task(simulator, earlier_causes=runner.causes) as builder,
    ):
        return verify_fix(runner, builder, pool.map_trials, has_details=True)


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

    budget = WorkBudget(0)
    results = [
        CPU_LIMIT.run_with_margin(partial(run, on_step=None if index else on_step), accepts_timeout)
        for index in range(replay_count)
    ]
    work = budget.spent // replay_count
    reproduced_count = _count_reproduced(simulator, opened, results, is_own_builds)
    return Replay(results[0], replay_count, reproduced_count, is_own_builds, work)


def can_be_other_bug(opened: OpenBundle, replay: Replay) -> bool:
    """Test whether other builds have only the item's symptom, so that the test of a fix has to decide.

    The recorded values identify a finding. Without a cause, nothing but the height does.
    """
    if replay.is_own_builds or replay.result.ending == "stopped" or not replay.reproduced_count:
        return False
    if opened.reproduction is None:
        return True
    return opened.bundle.cause is not None and find_divergence(replay.result, opened.reproduction) is None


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
