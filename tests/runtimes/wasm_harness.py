"""Build small modules, and drive instances as the event kernel does."""

import ctypes
import hashlib
import heapq
import itertools
import random
import struct
from pathlib import Path
from typing import NamedTuple

import wasmtime

from forkhunt.model import abi
from forkhunt.model.build import Build
from forkhunt.model.scenario import EPOCH_MS
from forkhunt.runtimes.interface import STEP_FAILED, Instance, Runtime
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.pointers import call_function
from forkhunt.runtimes.wasm.probes import ProbedRuntime, Probes

ALL_PROBES = ~Probes(0)
MILLISECOND = 1_000_000
EPOCH_NS = EPOCH_MS * MILLISECOND
INITIAL_PAGE_COUNT = 3
# In modules from `assemble_client`, the inbox follows the first page, and the outbox is at address 0.
INBOX_OFFSET = 65536
OUTBOX_LENGTH = 64

_WASI_PARAMETERS = {
    "clock_time_get": "i32 i64 i32",
    "clock_res_get": "i32 i32",
    "random_get": "i32 i32",
    "fd_write": "i32 i32 i32 i32",
    "fd_read": "i32 i32 i32 i32",
    "fd_prestat_get": "i32 i32",
    "poll_oneoff": "i32 i32 i32 i32",
    "args_sizes_get": "i32 i32",
    "environ_sizes_get": "i32 i32",
    "path_open": "i32 i32 i32 i32 i32 i64 i64 i32 i32",
    "sock_accept": "i32 i32 i32",
    "proc_raise": "i32",
    "sched_yield": "",
}


class Step(NamedTuple):
    """One recorded step. `outbox` is None if it failed."""

    node_index: int
    time_ms: int
    inbox: bytes
    outbox: bytes | None


def assemble_client(step_code: str, declarations: str = "") -> bytes:
    """Return a module whose step runs `step_code`, with the first i32 of the inbox in `$input`."""
    imports = "".join(
        f'(import "wasi_snapshot_preview1" "{name}" (func ${name} (param {parameters}) (result i32)))'
        for name, parameters in _WASI_PARAMETERS.items()
    )
    text = f"""(module {imports}
        (import "wasi_snapshot_preview1" "proc_exit" (func $proc_exit (param i32)))
        (memory (export "memory") {INITIAL_PAGE_COUNT})
        (func (export "forkhunt_inbox") (result i32) (i32.const {INBOX_OFFSET}))
        (func $step (export "forkhunt_step") (param i32) (result i64) (local $input i32) (local $index i32)
            (local.set $input (i32.load (i32.const {INBOX_OFFSET})))
            {step_code}
            (i64.const {OUTBOX_LENGTH}))
        {declarations})"""
    return bytes(wasmtime.wat2wasm(text))


def describe_build(path: Path) -> Build:
    return Build(hashlib.sha256(path.read_bytes()).hexdigest(), "wasm", path)


def write_build(directory: Path, content: bytes) -> Build:
    path = directory / f"{hashlib.sha256(content).hexdigest()[:16]}.wasm"
    path.write_bytes(content)
    return describe_build(path)


def load_file(path: Path, probes: Probes | None = None) -> Runtime:
    build = describe_build(path)
    return ProbedRuntime(build, probes) if probes else load_runtime(build)


def run_step(
    instance: Instance, inbox: bytes = b"", monotonic_ns: int = MILLISECOND, wall_ns: int = EPOCH_NS
) -> bytes | None:
    """Return the outbox, or None if the step failed."""
    ctypes.memmove(instance.inbox_address, inbox, len(inbox))
    outbox = ctypes.c_int64()
    length = call_function(
        instance.step_address, instance.context, len(inbox), monotonic_ns, wall_ns, ctypes.addressof(outbox)
    )
    return None if length == STEP_FAILED else ctypes.string_at(outbox.value, length)


def run_command(instance: Instance, command: int = 0, **clocks: int) -> tuple[int, ...] | None:
    """Step a module from `assemble_client`, and return its outbox as int64 values."""
    outbox = run_step(instance, struct.pack("<I", command), **clocks)
    return outbox if outbox is None else struct.unpack("<8q", outbox)


def replay_step(instance: Instance, step: Step) -> bytes | None:
    elapsed_ns = step.time_ms * MILLISECOND
    return run_step(instance, step.inbox, MILLISECOND + elapsed_ns, EPOCH_NS + elapsed_ns)


def _encode_genesis(node_count: int) -> bytes:
    nodes = b"".join(struct.pack("<BBQ", 1, index, 10) for index in range(node_count))
    return struct.pack("<QQQBBB", 1, 2, EPOCH_MS - 1, 5, 64, node_count) + nodes + b"\0"


def record_cluster(runtime: Runtime, node_count: int, height: int) -> list[Step]:
    """Run fault-free Nerova nodes, seeded with their indexes, until one of them finalizes `height`."""
    instances = [runtime.start(index) for index in range(node_count)]
    generator = random.Random(1)
    sequence = itertools.count()
    genesis = _encode_genesis(node_count)
    events = [(0, next(sequence), index, abi.START, index, genesis) for index in range(node_count)]
    running_timers: dict[tuple[int, int], int] = {}
    steps: list[Step] = []
    finalized_height = 0
    while finalized_height < height:
        time_ms, event_id, index, kind, argument, payload = heapq.heappop(events)
        assert time_ms < 60_000 * height, "the cluster stalled"
        if kind == abi.TIMER and running_timers.get((index, argument)) != event_id:
            continue
        step = Step(index, time_ms, abi.encode_record(kind, argument, payload), None)
        outbox = replay_step(instances[index], step)
        assert outbox is not None, instances[index].get_failure()
        steps.append(step._replace(outbox=outbox))
        for kind, argument, payload in abi.decode_records(outbox):
            number = int.from_bytes(payload[:8], "little")
            if kind == abi.SEND:
                for peer in set(range(node_count)) - {index} if argument == abi.BROADCAST else [argument]:
                    arrival_ms = time_ms + generator.randint(5, 40)
                    heapq.heappush(events, (arrival_ms, next(sequence), peer, abi.MESSAGE, index, payload))
            elif kind in (abi.SET_TIMER, abi.CANCEL_TIMER):
                running_timers[index, argument] = timer_id = next(sequence)
                if kind == abi.SET_TIMER:
                    heapq.heappush(events, (time_ms + number, timer_id, index, abi.TIMER, argument, b""))
            elif kind == abi.FINALIZE:
                finalized_height = max(finalized_height, number)
    for instance in instances:
        instance.stop()
    return steps
