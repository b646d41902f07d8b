"""Runs every known scenario, with no cluster, on each set of builds that was ever answered `clean`."""

import multiprocessing
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from itertools import product

from cluster import fake_engine

from history.events import Event, KnownScenarios, Recorder, Request, Rerun, select_events
from history.releases import Release, Releases


def rerun_scenarios(events: Sequence[Event], releases: Releases, recorder: Recorder, job_count: int) -> None:
    scenarios = sorted({item for event in select_events(events, KnownScenarios) for item in event.scenarios})
    clean = {request.builds for request in select_events(events, Request) if request.verdict == "clean"}
    clean_releases = [release for release in releases.list_releases() if release.get_builds_key() in clean]
    shares = [scenarios[index::job_count] for index in range(job_count)]
    pool = (
        ProcessPoolExecutor(job_count, multiprocessing.get_context("spawn"))
        if job_count > 1
        else ThreadPoolExecutor(1)
    )
    with pool:
        for future in [pool.submit(_rerun_share, *job) for job in product(clean_releases, shares)]:
            recorder.record_event(future.result())


def _rerun_share(release: Release, scenarios: Sequence[bytes]) -> Rerun:
    run_scenario = _load_fake_builds(release) if release.is_fake else _load_real_builds(release)
    outcomes = {scenario: run_scenario(scenario) for scenario in scenarios}
    return Rerun(
        release.get_builds_key(),
        len(outcomes),
        tuple(scenario for scenario, (diverges, _) in outcomes.items() if diverges),
        tuple(scenario for scenario, (_, fails) in outcomes.items() if fails),
    )


def _load_fake_builds(release: Release) -> Callable[[bytes], tuple[bool, bool]]:
    """Return a function that tells whether a scenario diverges, and whether a client fails in it."""
    behavior = release.load_fake_behavior()
    engine = fake_engine.FakeEngine(behavior)
    return lambda scenario: (bool(engine._find_bug(scenario)), scenario.decode() in behavior.traps)


def _load_real_builds(release: Release) -> Callable[[bytes], tuple[bool, bool]]:
    """As `_load_fake_builds`. It uses the simulator alone, so that no fault of triage hides a divergence."""
    # These imports load the simulator, which takes seconds.
    from forkhunt.files.plugins import load_protocol
    from forkhunt.model.scenario_codec import decode_scenario
    from forkhunt.simulator.simulator import create_simulator

    simulator = create_simulator(load_protocol(release.spec.build_set.protocol), release.get_builds())

    def run_scenario(scenario: bytes) -> tuple[bool, bool]:
        result = simulator.run(decode_scenario(scenario, simulator.protocol))
        return bool(result.divergences), bool(result.failures or result.contradictions)

    return run_scenario
