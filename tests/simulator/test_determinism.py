"""A run is a pure function of the builds and the scenario, and the shim is what makes it so."""

import ctypes
import json
import os
import secrets
import subprocess
import sys
import time
from random import Random

import msgspec
import pytest
from msgspec import structs
from scripted_runtime import STEP_FUNCTION

from forkhunt.engine.local import LocalEngine
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario, format_scenario
from forkhunt.model.work import AuditSample, ExploreRequest, SearchOptions
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.runtimes.pointers import call_function
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator

pytestmark = pytest.mark.slow


def generate_scenarios(simulator, count, node_count, heights=10):
    generator = Generator(
        Random(node_count), simulator.protocol, simulator.client_names, SearchOptions(heights=heights)
    )
    return [generator.generate_scenario(node_count) for _ in range(count)]


class LeakyInstance:
    """Passes the host's wall clock to a real instance."""

    def __init__(self, instance):
        def run_step(context, length, monotonic_ns, _wall_ns, outbox):
            return call_function(instance.step_address, context, length, monotonic_ns, time.time_ns(), outbox)

        self.callback = STEP_FUNCTION(run_step)
        self.step_address = ctypes.cast(self.callback, ctypes.c_void_p).value
        self.context, self.inbox_address = instance.context, instance.inbox_address
        self.stop, self.read_log = instance.stop, instance.read_log


class LeakyRuntime:
    snapshots = coverage = interventions = None

    def __init__(self, runtime, leak):
        self.runtime, self.leak, self.execution = runtime, leak, runtime.execution

    def start(self, seed):
        if self.leak == "clock":
            return LeakyInstance(self.runtime.start(seed))
        return self.runtime.start(secrets.randbits(63))


def create_plain_scenario(simulator, node_count):
    clients = tuple(simulator.client_names[node % 3] for node in range(node_count))
    return Scenario(version=1, protocol="nerova", heights=3, clients=clients, stakes=(1,) * node_count)


def test_result_does_not_depend_on_earlier_runs(clean_simulator):
    scenarios = generate_scenarios(clean_simulator, 40, 16) + generate_scenarios(clean_simulator, 2, 64)
    results = [clean_simulator.run(scenario) for scenario in scenarios]
    assert [clean_simulator.run(scenario) for scenario in reversed(scenarios)] == results[::-1]
    assert len({result.trace_digest for result in results}) == len(results)


@pytest.mark.parametrize("leak", ["clock", "randomness"])
def test_control_with_real_time_or_randomness_changes_the_digest(clean_simulator, monkeypatch, leak):
    # Real time must be within the range that the clients accept for a block, or they clamp it.
    origin_ns = time.time_ns() - 1_800_000_001 * 10**9
    read_clock = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: read_clock() - origin_ns)
    runtimes = {name: LeakyRuntime(runtime, leak) for name, runtime in clean_simulator.runtimes.items()}
    leaky, scenario = (
        Simulator(clean_simulator.protocol, runtimes),
        create_plain_scenario(clean_simulator, 64),
    )
    assert len({leaky.run(scenario).trace_digest for _ in range(3)}) == 3
    assert len({clean_simulator.run(scenario).trace_digest for _ in range(3)}) == 1


def test_audit_names_the_nondeterministic_build(clean_simulator):
    scenario = create_plain_scenario(clean_simulator, 16)
    result = clean_simulator.run(scenario)
    versions = SIMULATOR_VERSION, clean_simulator.protocol.version
    sample = AuditSample(encode_scenario(scenario), result.trace_digest, result.step_digests, versions)
    assert LocalEngine(clean_simulator).audit(sample) is None
    runtimes = clean_simulator.runtimes | {
        "rust": LeakyRuntime(clean_simulator.runtimes["rust"], "randomness")
    }
    report = LocalEngine(Simulator(clean_simulator.protocol, runtimes)).audit(sample)
    assert (report.kind, report.client) == ("nondeterminism", "rust")
    assert "first differ at event" in report.message


@pytest.mark.parametrize("offsets", [None, (0, 0), (-1, 0), (0, -1)])
def test_audit_compares_only_digests_of_the_same_versions(clean_simulator, offsets):
    stored = {"scenario": encode_scenario(create_plain_scenario(clean_simulator, 16))}
    stored |= {"trace_digest": "another digest", "step_digests": b""}
    if offsets:
        stored["versions"] = SIMULATOR_VERSION + offsets[0], clean_simulator.protocol.version + offsets[1]
    sample = msgspec.convert(stored, AuditSample)
    assert (LocalEngine(clean_simulator).audit(sample) is None) == (offsets != (0, 0))
    leaky = clean_simulator.runtimes | {"rust": LeakyRuntime(clean_simulator.runtimes["rust"], "randomness")}
    assert LocalEngine(Simulator(clean_simulator.protocol, leaky)).audit(sample).kind == "nondeterminism"


def test_search_records_the_versions_of_its_audit_sample(clean_simulator):
    [sample] = LocalEngine(clean_simulator).explore(ExploreRequest(1, 500_000)).audit_samples
    assert sample.versions == (SIMULATOR_VERSION, clean_simulator.protocol.version)


def test_uncompiled_kernel_gives_the_same_digest(clean_simulator, clean_builds, tmp_path):
    scenarios = generate_scenarios(clean_simulator, 60, 5, heights=3)
    scenario = max(scenarios, key=lambda candidate: len({type(rule) for rule in candidate.rules}))
    (tmp_path / "scenario.toml").write_text(format_scenario(scenario))
    command = [
        sys.executable,
        "-m",
        "forkhunt",
        "simulate",
        clean_builds / "campaign.toml",
        tmp_path / "scenario.toml",
    ]
    environment = os.environ | {"NUMBA_DISABLE_JIT": "1", "TZ": "Asia/Tokyo", "PYTHONHASHSEED": "7"}
    output = subprocess.run([*command, "--json"], env=environment, capture_output=True, check=True).stdout
    assert json.loads(output)["trace_digest"] == clean_simulator.run(scenario).trace_digest


def test_streaming_the_trace_does_not_change_the_run(clean_simulator):
    for scenario in generate_scenarios(clean_simulator, 5, 7):
        steps = []
        result = clean_simulator.run(scenario, on_step=steps.append)
        assert result == clean_simulator.run(scenario)
        assert [step.step_index for step in steps] == list(range(len(result.step_digests) // 2))
        node_steps = []
        assert result == clean_simulator.run(scenario, on_step=node_steps.append, traced_node=1)
        assert [step.step_index for step in node_steps] == [
            step.step_index for step in steps if step.node == 1
        ]


def test_run_resumed_from_a_checkpoint_equals_a_whole_run(clean_simulator):
    saved_event_count = 0
    for scenario in generate_scenarios(clean_simulator, 25, 8):
        variants = [
            structs.replace(
                scenario, rules=tuple(rule for rule in scenario.rules if rule.at.height != height)
            )
            for height in (99, 9, 7, 8, 2, 10)
        ]
        expected = [clean_simulator.run(variant) for variant in variants]
        saved_event_count += clean_simulator.executed_event_count + sum(
            result.event_count for result in expected
        )
        resumed = [clean_simulator.resume(variant, (3, 6)) for variant in variants]
        saved_event_count -= clean_simulator.executed_event_count
        assert resumed == expected
    assert saved_event_count > 0


def test_clean_clients_produce_equal_outputs_for_equal_inputs(clean_simulator):
    for scenario in generate_scenarios(clean_simulator, 150, 7):
        result = run_with_shadows(clean_simulator, scenario)
        assert (result.deviations, result.divergences, result.failures) == ((), (), ())
