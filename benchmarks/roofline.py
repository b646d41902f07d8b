"""The clients' own speed limit on the reference mix, beside the simulator's and the search's speed.

Usage: python benchmarks/roofline.py [--scenarios 300]

It records every call of every instance, then replays each instance's calls alone from compiled code.
"""

import argparse
import ctypes
import time
from random import Random

import numpy as np
from seeded_bugs import build_bugs, load_simulator

from forkhunt.engine.local import LocalEngine
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.settings import ExecutionOptions
from forkhunt.model.work import ExploreRequest, SearchOptions
from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.pointers import call_function, copy_memory
from forkhunt.simulator.simulator import Simulator

StepFunction = ctypes.CFUNCTYPE(*[ctypes.c_int64] * 6)


@compile_function
def replay_calls(calls, inboxes_address, step_address, context, inbox_address, result_address):
    output_length = 0
    for index in range(len(calls)):
        length, monotonic_ns, wall_ns = calls[index, 0], calls[index, 1], calls[index, 2]
        copy_memory(inbox_address, inboxes_address, length)
        inboxes_address += length
        output_length += call_function(step_address, context, length, monotonic_ns, wall_ns, result_address)
    return output_length


class RecordingInstance:
    def __init__(self, runtime, seed):
        self._runtime, self._seed, self._instance = runtime, seed, runtime.start(seed)
        self._calls, self._inboxes, self._output_length = [], bytearray(), 0
        self._step, self._callback = StepFunction(self._instance.step_address), StepFunction(self._record)
        self.context, self.inbox_address = self._instance.context, self._instance.inbox_address
        self.step_address = ctypes.cast(self._callback, ctypes.c_void_p).value
        self.stop = self._instance.stop

    def _record(self, context, length, monotonic_ns, wall_ns, result_address):
        self._calls.append((length, monotonic_ns, wall_ns))
        self._inboxes += ctypes.string_at(self.inbox_address, length)
        output_length = self._step(context, length, monotonic_ns, wall_ns, result_address)
        self._output_length += output_length
        return output_length

    def time_replay(self):
        instance, result = self._runtime.start(self._seed), np.zeros(1, np.int64)
        calls = np.array(self._calls, np.int64).reshape(-1, 3)
        inboxes_address = np.frombuffer(self._inboxes, np.uint8).ctypes.data
        addresses = instance.step_address, instance.context, instance.inbox_address, result.ctypes.data
        started = time.thread_time()
        output_length = replay_calls(calls, inboxes_address, *addresses)
        elapsed = time.thread_time() - started
        instance.stop()
        if output_length != self._output_length:
            raise RuntimeError("the replay differs from the recording")
        return elapsed


class RecordingRuntime:
    snapshots = coverage = interventions = None
    has_protocol_timers = True
    execution = ExecutionOptions()

    def __init__(self, runtime, instances):
        self._runtime, self._instances = runtime, instances

    def start(self, seed):
        self._instances.append(RecordingInstance(self._runtime, seed))
        return self._instances[-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    build_bugs("clean", [])
    simulator, instances = load_simulator("clean"), []
    engine = LocalEngine(simulator)
    engine.explore(ExploreRequest(0, 5_000_000))
    runtimes = {name: RecordingRuntime(runtime, instances) for name, runtime in simulator.runtimes.items()}
    recorder = Simulator(simulator.protocol, runtimes)
    generator = Generator(Random(arguments.seed), simulator.protocol, simulator.client_names, SearchOptions())
    scenarios = [
        generator.generate_scenario(generator.choose_node_count()) for _ in range(arguments.scenarios)
    ]

    started = time.thread_time()
    statistics = engine.explore(ExploreRequest(arguments.seed, 1 << 60, arguments.scenarios)).statistics
    search_rate = statistics.delivery_count / (time.thread_time() - started)
    started = time.thread_time()
    delivery_count = sum(simulator.run(scenario).delivery_count for scenario in scenarios)
    simulator_rate = delivery_count / (time.thread_time() - started)
    client_seconds = 0.0
    for scenario in scenarios:
        recorder.run(scenario)
        while instances:
            client_seconds += instances.pop().time_replay()
    print(f"clients alone: {delivery_count / client_seconds:.0f} deliveries per core-second")
    print(f"simulator: {simulator_rate:.0f} deliveries per core-second")
    print(f"search: {search_rate:.0f} deliveries per core-second")


if __name__ == "__main__":
    main()
