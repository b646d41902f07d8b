import pytest
import wasmtime

from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.simulator import create_simulator

CAMPAIGN = 'version = 1\nprotocol = "raft"\nbuilds.a.path = "a.wasm"\nbuilds.b.path = "a.wasm"\n[execution]\n'
# At START it loops, and then broadcasts a message. It traps if it receives one of another size.
MODULE = """(module (memory (export "memory") 64)
    (func (export "forkhunt_inbox") (result i32) (i32.const {inbox_offset}))
    (func (export "forkhunt_step") (param i32) (result i64) (local $count i32)
        (if (i32.eq (i32.load16_u (i32.const {inbox_offset})) (i32.const 3)) (then
            (if (i32.ne (i32.load (i32.const {length_offset})) (i32.const {size})) (then (unreachable)))
            (return (i64.const 0))))
        (loop $again
            (local.set $count (i32.add (local.get $count) (i32.const 1)))
            (br_if $again (i32.lt_u (local.get $count) (i32.const {iteration_count}))))
        (i32.store (i32.const 0) (i32.const 0xffff0010))
        (i32.store (i32.const 4) (i32.const {size}))
        (i64.const {outbox_length})))"""


def run_module(directory, options, size=64, iteration_count=1, inbox_offset=1 << 21):
    text = MODULE.format(**locals(), length_offset=inbox_offset + 4, outbox_length=size + 8)
    (directory / "a.wasm").write_bytes(wasmtime.wat2wasm(text))
    (directory / "campaign.toml").write_text(CAMPAIGN + options)
    simulator = create_simulator(load_protocol("raft"), load_campaign(directory / "campaign.toml")[1])
    result = simulator.run(Scenario(version=1, protocol="raft", clients=("a", "b"), stakes=(1, 1)))
    return result.delivery_count, {failure.message.partition("\n")[0] for failure in result.failures}


@pytest.mark.parametrize(
    ("options", "module", "failure"),
    [
        ("", {"iteration_count": 50_000_000}, "out of fuel: a step used more than 200000000 units"),
        ("fuel = 1_000_000_000", {"iteration_count": 50_000_000}, None),
        (
            "fuel = 1_000_000",
            {"iteration_count": 500_000},
            "out of fuel: a step used more than 1000000 units",
        ),
        ("", {"size": 1 << 20}, "malformed outbox record"),
        ("message_size = 1048576", {"size": 1 << 20}, None),
        ("message_size = 1048576", {"size": (1 << 20) + 8}, "malformed outbox record"),
        ("message_size = 2097152", {}, "invalid inbox: its 4194304 bytes are not inside the memory"),
    ],
)
def test_fuel_and_message_size_limit_a_step(tmp_path, options, module, failure):
    assert run_module(tmp_path, options, **module) == ((0, {failure}) if failure else (2, set()))


def test_the_time_scale_shortens_a_clients_timeouts(cluster):
    durations_ms = []
    for options in "", "[execution]\ntime_scale = 10":
        cluster.write_campaign("-chunk=10", "-read-delay=20s", build=options)
        result = cluster.run(heights=1)
        durations_ms.append(result.duration_ms if result.ending == "finished" else None)
    assert durations_ms[0] is None
    assert 2000 < durations_ms[1] < 2500


def test_timers_expire_at_multiples_of_the_slack(cluster):
    cluster.write_campaign("-chunk=10", "-read-delay=1100ms", build="[execution]\ntimer_slack_ms = 1000")
    assert 3000 <= cluster.run(heights=1).duration_ms < 3200
