"""Arbitrary outputs under arbitrary rules. Run it with NUMBA_BOUNDSCHECK=1 after a change to the kernel."""

import struct
from functools import partial
from random import Random

import pytest
from scripted_runtime import ScriptedRuntime, encode_finalization, encode_timer, encode_write

from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.model import scenario as model
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.observers.deviations import ALL_NODES, run_with_shadows
from forkhunt.protocols.bft.forgery import ForgedBlocks, ForgedProposal, ForgedVotes, VoteList
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.state import HEIGHT_CAPACITY

pytestmark = pytest.mark.slow


PROTOCOL = load_protocol("nerova")
NAMES = ("a", "b", "c", "d")


def generate_output(random):
    height = random.choice((1, 1, 2, 3, 4, HEIGHT_CAPACITY - 1))
    header = struct.pack(
        "<BQI",
        random.choice((1, 2, 3, 255)),
        random.choice((height, 0, 2**64 - 1)),
        random.choice((0, 2**32 - 1)),
    )
    message = header + random.choice((bytes(25), b"\1" + b"a" * 24, b"", bytes(abi.PAYLOAD_CAPACITY - 13)))
    outputs = [
        abi.encode_record(abi.SEND, random.choice((abi.BROADCAST, 0, 1, 63, 64, 9999)), message),
        abi.encode_record(abi.SEND, 0, message[:3]),
        encode_timer(random.randrange(16), random.choice((0, 1, 1024, 2**40, 2**63))),
        abi.encode_record(abi.CANCEL_TIMER, random.randrange(16)),
        encode_write(random.choice((0, 0xFFFF)), random.choice((0, 70_000)), b"data"),
        abi.encode_record(abi.SYNC, 0),
        encode_finalization(
            height, random.choice((b"a", b"a", b"", b"a" * 32)), random.choice(((), (0,), (1,) * 70))
        ),
        abi.encode_record(abi.STATE, 0, abi.STATE_PAYLOAD.pack(2**63 - 1, 2**32 - 1, random.getrandbits(32))),
    ]
    return random.choice(outputs) if random.random() < 0.995 else abi.encode_record(99, 0)


def run_random_script(item):
    random = Random(repr((*item[:5], item.payload[:40])))
    count = 8 if item.kind == abi.START else item.kind == abi.TIMER or random.random() < 0.02
    return [generate_output(random) for _ in range(count)]


def generate_rule(random, instance_count):
    nodes = tuple(random.sample(range(instance_count), random.randint(0, instance_count)))
    at = model.Match(random.choice((None, None, 0, 1, 2)), skip=random.choice((0, 0, 3)))
    trigger = random.choice(
        (at, model.Match(time_ms=random.randrange(40)), model.Match(type=random.choice(model.OUTPUT_TYPES)))
    )
    time_ms = random.choice((0, 1, 30, 1024))
    forgery = random.choice(
        (ForgedVotes(), ForgedProposal(valid_round=0), ForgedBlocks(certificate=VoteList("reused_signature")))
    )
    disk, client = random.choice(("lose", "tear", "keep", "cache", "wipe")), random.choice(NAMES)
    return random.choice(
        (
            model.Drop(at=at, receivers=nodes, duration_ms=time_ms),
            model.Hold(at=at, receivers=nodes, duration_ms=time_ms),
            model.Reorder(at=at, delay_ms=time_ms),
            model.Duplicate(at=at, delay_ms=time_ms),
            model.Corrupt(at=at, receivers=nodes, offset=time_ms, insert="ff" * 9),
            model.Forge(at=at, receivers=nodes, forgery=forgery),
            model.Partition(at=trigger, nodes=nodes, duration_ms=time_ms),
            model.Pause(at=trigger, nodes=nodes, duration_ms=time_ms),
            model.Skew(at=trigger, nodes=nodes, offset_ms=random.choice((-1, 1)) * model.EPOCH_MS),
            model.Crash(at=trigger, nodes=nodes, down_ms=time_ms, disk=disk, client=client),
        )
    )


def generate_scenario(random):
    node_count = random.choice((1, 2, 4, 7, 7, 64))
    byzantine = tuple(range(random.choice((0, 1, node_count // 4, node_count - 1, node_count))))
    twins = byzantine * random.randrange(2)
    scenario = model.Scenario(
        version=1,
        protocol="nerova",
        heights=random.choice((1, 3, model.MAX_HEIGHTS)),
        clients=tuple(random.choices(NAMES, k=node_count)),
        stakes=(1,) * node_count,
        byzantine=byzantine,
        twins=twins,
        rules=tuple(generate_rule(random, node_count + len(twins)) for _ in range(random.randrange(12))),
    )
    return decode_scenario(encode_scenario(scenario), PROTOCOL)


def create_simulator():
    return Simulator(PROTOCOL, {name: ScriptedRuntime(run_random_script) for name in NAMES})


@pytest.mark.parametrize("seed", range(3))
def test_result_equals_that_of_a_new_simulator(seed):
    random, reused = Random(seed), create_simulator()
    for _ in range(12):
        scenario = generate_scenario(random)
        run = partial(
            run_with_shadows, nodes=ALL_NODES if random.random() < 0.3 else (), collects_features=True
        )
        assert run(reused, scenario) == run(create_simulator(), scenario)
