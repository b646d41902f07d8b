"""A runtime whose clients are Python functions, so that a test controls every output."""

import ctypes
import struct
from typing import NamedTuple

from msgspec import structs

from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.model.scenario import Match, Network, Scenario
from forkhunt.model.settings import ExecutionOptions
from forkhunt.simulator.simulator import Simulator

STEP_FUNCTION = ctypes.CFUNCTYPE(*[ctypes.c_int64] * 6)


class Input(NamedTuple):
    node: int
    time_ms: int
    wall_ms: int
    kind: int
    argument: int
    payload: bytes


class ScriptedInstance:
    context = 0

    def __init__(self, runtime):
        self.runtime, self.node, self.early_records = runtime, None, []
        self.inbox = ctypes.create_string_buffer(abi.INBOX_CAPACITY)
        self.callback = STEP_FUNCTION(self.run_step)
        self.inbox_address = ctypes.addressof(self.inbox)
        self.step_address = ctypes.cast(self.callback, ctypes.c_void_p).value

    def run_step(self, _context, length, monotonic_ns, wall_ns, result_address):
        outputs = []
        for record in abi.decode_records(self.inbox.raw[:length]):
            self.early_records.append(record)
            self.node = record[1] if record[0] == abi.START else self.node
            while self.node is not None and self.early_records:
                item = Input(
                    self.node, monotonic_ns // 10**6 - 1, wall_ns // 10**6, *self.early_records.pop(0)
                )
                self.runtime.inputs.append(item)
                outputs += self.runtime.script(item) or []
        self.outbox = ctypes.create_string_buffer(b"".join(outputs))
        ctypes.c_int64.from_address(result_address).value = ctypes.addressof(self.outbox)
        return len(self.outbox) - 1

    def read_log(self):
        return b""

    def stop(self):
        pass


class ScriptedRuntime:
    snapshots = coverage = interventions = None
    has_protocol_timers = True
    execution = ExecutionOptions()

    def __init__(self, script):
        self.script, self.inputs = script, []

    def start(self, _seed):
        return ScriptedInstance(self)


def run_script(script, *rules, node_count=3, **fields):
    """Run `script` on every node, with a latency of exactly 10 ms. Return the result and all inputs."""
    runtime = ScriptedRuntime(script)
    defaults = {"heights": 1, "network": Network(10, 0, 1), "stakes": (1,) * node_count}
    scenario = Scenario(
        version=1, protocol="nerova", clients=("a",) * node_count, rules=rules, **defaults | fields
    )
    return Simulator(load_protocol("nerova"), {"a": runtime}).run(scenario), runtime.inputs


def run_steps(steps, **options):
    simulator, scenario = create_step_simulation(steps, **options)
    return simulator.run(scenario)


def create_step_simulation(steps, *, protocol, node_count, **fields):
    """`steps` are 20 ms apart. A step is a rule, or a node and its outputs. Only node 0 runs client a."""

    def run_step(item):
        is_due = item.kind == abi.TIMER
        times = [time for time, (node, _) in outputs.items() if node == item.node and time > item.time_ms]
        timers = [encode_timer(0, time - item.time_ms) for time in times[:1] if item.kind != abi.MESSAGE]
        return [outputs[item.time_ms][1], *timers] if is_due else timers

    timed = {20 * number: step for number, step in enumerate(steps, 1)}
    outputs = {time: step for time, step in timed.items() if isinstance(step, tuple)}
    rules = tuple(
        structs.replace(timed[time], at=Match(time_ms=time)) for time in timed if time not in outputs
    )
    defaults = {"heights": 9, "network": Network(10, 0, 1), "stakes": (1,) * node_count}
    clients = ("a", *"b" * (node_count - 1))
    scenario = Scenario(version=1, protocol=protocol, clients=clients, rules=rules, **defaults | fields)
    return Simulator(load_protocol(protocol), dict.fromkeys("ab", ScriptedRuntime(run_step))), scenario


def encode_send(height=1, message_type=2, destination=abi.BROADCAST):
    return abi.encode_record(abi.SEND, destination, struct.pack("<BQI", message_type, height, 0))


def encode_timer(timer, delay_ms):
    return abi.encode_record(abi.SET_TIMER, timer, struct.pack("<Q", delay_ms))


def encode_write(file, offset, data):
    return abi.encode_record(abi.WRITE, file, struct.pack("<Q", offset) + data)


def encode_finalization(height, value, weights=()):
    header = abi.FINALIZE_HEADER.pack(height, len(value), len(weights))
    return abi.encode_record(abi.FINALIZE, 0, header + value + struct.pack(f"<{len(weights)}Q", *weights))
