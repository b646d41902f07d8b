"""Time the WebAssembly runtime on Nerova builds: `python tests/runtimes/benchmark_wasm.py BUILD...`.

Records a fault-free run of 32 nodes and 10 heights, with one record a step, then replays it from compiled
code on the plain build and each probed one alternately. Prints medians, and the range of the step time.
"""

import resource
import statistics
import sys
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from wasm_harness import ALL_PROBES, EPOCH_NS, MILLISECOND, load_file, record_cluster

from forkhunt.runtimes.compilation import compile_function
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.pointers import call_function, copy_memory
from forkhunt.runtimes.wasm.probes import Probes

NODE_COUNT = 32
HEIGHT = 10
REPEAT_COUNT = 43
BURST_LENGTH = 3


@compile_function
def replay_steps(steps: NDArray[np.int64], nodes: NDArray[np.int64], outbox_address: int) -> int:
    total_length = 0
    for index in range(len(steps)):
        node, elapsed_ns, length = nodes[steps[index, 0]], steps[index, 1] * MILLISECOND, steps[index, 3]
        copy_memory(node[2], steps[index, 2], length)
        total_length += call_function(
            node[0], node[1], length, MILLISECOND + elapsed_ns, EPOCH_NS + elapsed_ns, outbox_address
        )
    return total_length


def count_page_faults() -> int:
    return resource.getrusage(resource.RUSAGE_THREAD).ru_minflt


def measure_run(runtime: Runtime, steps: NDArray[np.int64], expected_length: int) -> dict[str, float]:
    outbox = np.zeros(1, np.int64)
    times = [time.perf_counter()]
    instances = [runtime.start(index) for index in range(NODE_COUNT)]
    times.append(time.perf_counter())
    nodes = np.array([(item.step_address, item.context, item.inbox_address) for item in instances])
    if replay_steps(steps, nodes, outbox.ctypes.data) != expected_length:
        raise RuntimeError("the replay differs from the recording")
    times.append(time.perf_counter())
    instances[0].save()
    times.append(time.perf_counter())
    for instance in instances:
        instance.stop()
    times.append(time.perf_counter())
    start, replay, save, stop = np.diff(times) * 1e6
    return {
        "step_ns": replay * 1000 / len(steps),
        "start_stop_us": (start + stop) / NODE_COUNT,
        "save_us": save,
    }


def benchmark_build(path: Path) -> None:
    runtimes = {"plain": load_file(path), **{kind.name: load_file(path, kind) for kind in Probes}}
    runtimes["all"] = load_file(path, ALL_PROBES)
    recording = record_cluster(runtimes["plain"], NODE_COUNT, HEIGHT)
    inboxes = np.frombuffer(b"".join(step.inbox for step in recording), np.uint8)
    addresses = np.cumsum([inboxes.ctypes.data, *(len(step.inbox) for step in recording)])
    steps = np.array([(*step[:2], addresses[index], len(step.inbox)) for index, step in enumerate(recording)])
    expected_length = sum(len(step.outbox or b"") for step in recording)
    for runtime in runtimes.values():
        measure_run(runtime, steps, expected_length)
    fault_count = count_page_faults()
    runs = [
        # A campaign uses one runtime throughout, so only the last of a few consecutive runs counts.
        {
            name: [measure_run(runtime, steps, expected_length) for _ in range(BURST_LENGTH)][-1]
            for name, runtime in runtimes.items()
        }
        for _ in range(REPEAT_COUNT)
    ]
    start_count = REPEAT_COUNT * BURST_LENGTH * len(runtimes) * NODE_COUNT
    print(path.name, f"page_faults_per_start={(count_page_faults() - fault_count) / start_count:.2f}")
    for name in runtimes:
        figures = [f"{key}={statistics.median(run[name][key] for run in runs):.1f}" for key in runs[0][name]]
        step_times = [run[name]["step_ns"] for run in runs]
        print(path.name, name, *figures, f"step_ns_range={min(step_times):.0f}-{max(step_times):.0f}")


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        benchmark_build(Path(argument))
