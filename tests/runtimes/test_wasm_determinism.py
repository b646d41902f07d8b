"""A run depends on its build, seed, inputs and clocks, and on nothing else."""

import os
import secrets
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from wasm_harness import ALL_PROBES, load_file, record_cluster, replay_step, run_command, run_step

pytestmark = pytest.mark.slow


CLIENT_NAMES = ["c", "go", "rust"]


def run_probe(runtime, seed: int, **clocks: int) -> list[bytes]:
    """Return the probe's map order, random number, goroutine order, time and heap address."""
    instance = runtime.start(seed)
    outbox = run_step(instance, **clocks)
    assert outbox is not None, instance.get_failure()
    instance.stop()
    return outbox.splitlines()


def test_seeds_vary_go_whatever_ran_before(go_probe_path):
    seeds = [index << 40 for index in range(30)]
    first_runtime, second_runtime = load_file(go_probe_path), load_file(go_probe_path)
    outputs = {seed: run_probe(first_runtime, seed) for seed in seeds}
    for column in range(3):
        assert len({lines[column] for lines in outputs.values()}) == len(seeds)
    for runtime in (first_runtime, second_runtime):
        assert {seed: run_probe(runtime, seed) for seed in reversed(seeds)} == outputs


def test_control_with_the_host_clock_and_entropy_differs(go_probe_path):
    runtime = load_file(go_probe_path)
    inputs, outputs = [], []
    for _ in range(10):
        inputs.append(
            {"seed": secrets.randbits(63), "monotonic_ns": time.monotonic_ns(), "wall_ns": time.time_ns()}
        )
        outputs.append(run_probe(runtime, **inputs[-1]))
    for column in range(4):
        assert len({lines[column] for lines in outputs}) > 1
    assert [run_probe(runtime, **arguments) for arguments in inputs] == outputs


def test_nan_bits_are_canonical(load_client):
    # x86 gives a negative NaN for 0/0, and passes on the payload of a NaN operand.
    runtime = load_client("""
        (f64.store (i32.const 0) (f64.div (f64.load (i32.const 100)) (f64.load (i32.const 100))))
        (f32.store (i32.const 8) (f32.add (f32.reinterpret_i32 (local.get $input)) (f32.const 1)))
        (v128.store (i32.const 16) (f64x2.div (v128.load (i32.const 100)) (v128.load (i32.const 100))))""")
    nan64, nan32 = 0x7FF8 << 48, 0x7FC00000
    assert run_command(runtime.start(1), 0xFFC01234)[:4] == (nan64, nan32, nan64, nan64)


def test_results_are_equal_without_the_jit(go_probe_path):
    script = """
import sys
from pathlib import Path
from wasm_harness import ALL_PROBES, load_file, run_step
runtime = load_file(Path(sys.argv[1]), ALL_PROBES)
for seed in (0, 2**63 - 1):
    instance = runtime.start(seed)
    print(run_step(instance), run_step(runtime.restore(instance.save())), run_step(instance, b"panic"))
    print(instance.get_failure(), instance.read_log(), runtime.tables.block_counts.tolist())
    instance.stop()
"""
    compiled, interpreted = (
        subprocess.run(
            [sys.executable, "-W", "error::RuntimeWarning", "-c", script, go_probe_path],
            cwd=Path(__file__).parent,
            env={**os.environ, "NUMBA_DISABLE_JIT": flag},
            capture_output=True,
            text=True,
        )
        for flag in "01"
    )
    assert "index out of range" in compiled.stdout
    assert (interpreted.stderr, interpreted.stdout) == ("", compiled.stdout)


@pytest.mark.parametrize("name", CLIENT_NAMES)
def test_bundled_client_repeats_with_probes_and_from_snapshots(clean_builds, name):
    path = clean_builds / f"{name}.wasm"
    recording = record_cluster(load_file(path), node_count=4, height=12)
    runtime = load_file(path, ALL_PROBES)
    counters = []
    for snapshot_interval in (len(recording), 7):
        instances = [runtime.start(index) for index in range(4)]
        for index, step in enumerate(recording, 1):
            instance = instances[step.node_index]
            assert replay_step(instance, step) == step.outbox
            if index % snapshot_interval == 0:
                snapshot = instance.save()
                instances[step.node_index] = runtime.restore(snapshot)
                instance.stop()
        counters.append(runtime.counter_bytes.copy())
        assert np.count_nonzero(runtime.tables.block_counts) > 100
        runtime.clear_counters()
        for instance in instances:
            instance.stop()
    assert np.array_equal(*counters)
