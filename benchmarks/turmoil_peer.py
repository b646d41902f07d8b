"""Messages per core-second of the same 64-host voting traffic on forkhunt and on turmoil.

Usage: python benchmarks/turmoil_peer.py [--heights 2500] [--repeats 3]

Both sides run turmoil/voting, and each figure counts the CPU time of a whole process, start-up included.
turmoil runs with every setting in the tables below; compare with its best.
"""

import argparse
import json
import statistics
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from measurement import format_range, measure_command

from forkhunt.builder.toolchains import run_with_toolchain

HOST_COUNT = 64
TARGET_DIRECTORY = Path("build/benchmarks/turmoil").absolute()
BUILD_SCRIPT = """
cargo build --release --locked -p module --target wasm32-unknown-unknown
CC=x86_64-conda-linux-gnu-gcc RUSTFLAGS=-Ctarget-cpu=native cargo build --release --locked -p peer
"""
# Name: (latency_ms, jitter_ms, forkhunt's batch_ms, turmoil's tick durations in ms). With a tick of at
# least the largest latency, turmoil delivers a whole phase in each tick, which is its least work.
NETWORKS = {"default network": (10, 40, 20, (20, 50)), "constant latency": (1, 0, 1, (1,))}
TURMOIL_MODES = ("unicast", "multicast")


def write_inputs(directory: Path, heights: int, latency_ms: int, jitter_ms: int, batch_ms: int) -> list[Path]:
    """Return the paths of a campaign and a scenario."""
    build = {"path": str(TARGET_DIRECTORY / "wasm32-unknown-unknown/release/module.wasm")}
    header = {"version": 1, "protocol": "nerova"}
    documents = {
        directory / "campaign.json": header | {"builds": {"a": build, "b": build}},
        directory / "scenario.json": header
        | {
            "heights": heights,
            "clients": ["a"] * HOST_COUNT,
            "stakes": [1] * HOST_COUNT,
            "network": {"latency_ms": latency_ms, "jitter_ms": jitter_ms, "batch_ms": batch_ms},
        },
    }
    for path, document in documents.items():
        path.write_text(json.dumps(document))
    return list(documents)


def compare_simulators(directory: Path, network: str, heights: int, repeat_count: int) -> None:
    latency_ms, jitter_ms, batch_ms, tick_durations = NETWORKS[network]
    inputs = write_inputs(directory, heights, latency_ms, jitter_ms, batch_ms)
    commands = {"forkhunt": [sys.executable, "-m", "forkhunt", "simulate", *inputs, "--json"]}
    for tick_ms in tick_durations:
        for mode in TURMOIL_MODES:
            arguments = (heights, latency_ms, jitter_ms, tick_ms, mode)
            commands[f"turmoil, {tick_ms} ms tick, {mode}"] = [TARGET_DIRECTORY / "release/peer", *arguments]
    measure_command(commands["forkhunt"])  # Fills the caches of compiled code.
    message_count = 2 * heights * HOST_COUNT * (HOST_COUNT - 1)
    rates = defaultdict(list)
    for _ in range(repeat_count):
        for name, command in commands.items():
            measurement = measure_command(command)
            output = json.loads(measurement.stdout)
            delivery_count = output["delivery_count"] if name == "forkhunt" else output
            if delivery_count != message_count:
                raise RuntimeError(f"{name} delivered {delivery_count} messages, expected {message_count}")
            rates[name].append(message_count / measurement.cpu_seconds / 1e6)
    print(f"{network}, {message_count:,} messages; millions per core-second:")
    for name, values in rates.items():
        print(f"  {name:<34}{format_range(values)}")
    own_rate = statistics.median(rates.pop("forkhunt"))
    print(f"  ratio to turmoil's best: {own_rate / max(map(statistics.median, rates.values())):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--heights", type=int, default=2500)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    variables = {"CARGO_TARGET_DIR": str(TARGET_DIRECTORY)}
    result = run_with_toolchain("rust", BUILD_SCRIPT, Path(__file__).parent / "turmoil", variables, print)
    if result.returncode != 0:
        sys.exit(result.stdout)
    with tempfile.TemporaryDirectory() as directory:
        for network in NETWORKS:
            compare_simulators(Path(directory), network, arguments.heights, arguments.repeats)


if __name__ == "__main__":
    main()
