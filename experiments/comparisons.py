"""Measures shadows against replays of input traces, on each other's job (journal/decisions/one-mechanism.md).

Usage: python experiments/comparisons.py SEEDED_BUG...
"""

import sys
import time
from collections import Counter
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from forkhunt.builder.build import build_clients
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.engine.local import create_engine
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.work import SearchOptions
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.input_traces.replay import PUBLISHED
from forkhunt.simulator.result import Hit
from forkhunt.triage.attribution.behaviors import find_causal_deviation, list_fork_violations
from forkhunt.triage.causes.inspector import get_inspectors


def load_simulator(directory, bugs):
    build_clients(directory, bugs=bugs)
    campaign, builds = load_campaign(directory / "campaign.toml")
    return create_engine(campaign.protocol, builds).simulator


def measure_call(function, *arguments):
    """Return the result, and the CPU milliseconds of the fastest of three calls."""
    durations = []
    for _ in range(3):
        started_at = time.process_time()
        result = function(*arguments)
        durations.append(1000 * (time.process_time() - started_at))
    return result, min(durations)


def has_step_difference(simulator, scenario):
    inspector = get_inspectors(simulator)["go"]
    replayers = inspector.replayers.values()
    counts = [
        len({replayer.replay_trace(trace)[:, PUBLISHED].tobytes() for replayer in replayers})
        for trace in inspector.record_traces(simulator, scenario)
    ]
    return max(counts) > 1


def measure_search(simulator):
    """Compare every node of generated scenarios, on correct builds."""
    generator = Generator(Random(0), simulator.protocol, simulator.client_names, SearchOptions())
    totals = Counter()
    for _ in range(60):
        scenario = generator.generate_scenario(16)
        result, shadow_ms = measure_call(run_with_shadows, simulator, scenario)
        differs, replay_ms = measure_call(has_step_difference, simulator, scenario)
        totals.update(shadow_ms=shadow_ms, replay_ms=replay_ms)
        totals.update(shadow_alarms=int(bool(result.deviations)), replay_alarms=int(differs))
    print({name: round(value) for name, value in totals.items()})


def measure_triage(simulator, bug):
    """Compare one node of the witness of `bug`, as each trial of an intervention does."""
    scenario = load_scenario(CLIENTS_DIRECTORY / "bugs" / bug / "witness.toml")
    result, inspector = simulator.run(scenario), get_inspectors(simulator)["go"]
    hit = Hit(scenario, result, result.divergences[0])
    nodes = {violation.node for violation in list_fork_violations(simulator, hit)}
    traces = inspector.record_traces(simulator, scenario)
    difference = next(inspector.iterate_differences(simulator, hit, traces, nodes))[0]
    deviation = find_causal_deviation(simulator, scenario, hit.divergence, [difference.client])
    _, replay_ms = measure_call(inspector.replayers[difference.client].replay_trace, difference.trace)
    _, shadow_ms = measure_call(run_with_shadows, simulator, scenario, {difference.trace.node})
    print(
        f"{bug}: replay {replay_ms:.2f} ms, {difference.kind} of {difference.client} on node "
        f"{difference.trace.node}; shadows {shadow_ms:.2f} ms, {deviation.client} on node {deviation.node}"
    )


if __name__ == "__main__":
    with TemporaryDirectory() as root:
        measure_search(load_simulator(Path(root, "correct"), ()))
        for name in sys.argv[1:]:
            measure_triage(load_simulator(Path(root, name), [name]), name)
