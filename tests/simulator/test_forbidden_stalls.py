"""A stall that every build has blocks, unless the plug-in says that its protocol allows it."""

import struct
from pathlib import Path

import pytest
from msgspec import structs
from scripted_runtime import ScriptedRuntime, encode_finalization, encode_timer

from forkhunt.engine.local import LocalEngine
from forkhunt.files.loading import load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.model.protocol import StalledState, Wire
from forkhunt.model.scenario import Crash, Delay, Drop, Inject, Match, Network, Scenario, Skew, Submit
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.protocols.nerova.plugin import Nerova
from forkhunt.protocols.nerova.wire.codec import PREVOTE
from forkhunt.protocols.nerova.wire.schema import MAX_ROUND
from forkhunt.protocols.raft import commands
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection import stall_attribution
from forkhunt.triage.detection.stall_attribution import attribute_stall

pytestmark = pytest.mark.usefixtures("disable_rule_monitor")

INJECTION = Inject(at=Match(time_ms=1), sender=3, data="00")
INJECTED_VOTES = tuple(
    structs.replace(INJECTION, data=struct.pack("<BQI", PREVOTE, 2, number).hex()) for number in range(200)
)
SCENARIO = Scenario(
    version=1,
    protocol="nerova",
    heights=2,
    clients=("a", "b", "a", "b"),
    stakes=(1,) * 4,
    byzantine=(3,),
    rules=(INJECTION,),
)


def create_client(get_height=lambda node: 1, *, weights=(), get_round=lambda item: 0, end_ms=None):
    """Return a client that finalizes two heights. A message holds it at `get_height` until `end_ms`."""
    has_message = {}

    def run_step(item):
        has_message[item.node] = item.kind != abi.START and (
            has_message[item.node] or item.kind == abi.MESSAGE
        )
        if item.kind != abi.TIMER:
            return [encode_timer(0, 100)]
        is_halted = has_message[item.node] and (end_ms is None or item.time_ms < end_ms)
        height = get_height(item.node) if is_halted else 2
        state = abi.encode_record(abi.STATE, 0, struct.pack("<QII", height + 1, get_round(item), 0))
        reports = [encode_finalization(index + 1, b"v", weights) for index in range(height)]
        return [*reports, state, encode_timer(0, 5000)]

    return run_step


def list_blocking_clients(client, **fields):
    runtimes = {name: ScriptedRuntime(client) for name in "ab"}
    for runtime in runtimes.values():
        runtime.has_protocol_timers = False
    engine = LocalEngine(Simulator(load_protocol(fields.get("protocol", "nerova")), runtimes))
    (report,) = engine.run_scenarios([encode_scenario(structs.replace(SCENARIO, **fields))], ()).reports
    return report.named_clients if report.is_blocking else None


@pytest.mark.parametrize(
    "client",
    [
        create_client(),
        create_client(weights=(5, 5, 0, 1)),
        create_client(lambda node: 2 if node else 0),
        create_client(get_round=lambda item: item.time_ms // 5000),
    ],
    ids=["halt", "changed_validators", "lag", "endless_rounds"],
)
def test_shared_stall_within_the_fault_budget_blocks(client):
    assert list_blocking_clients(client) == ("a", "b")


@pytest.mark.parametrize(
    "client",
    [
        create_client(weights=(1, 1, 0, 1)),
        create_client(lambda node: int(node == 0), weights=(0, 5, 5, 1)),
        create_client(get_round=lambda item: item.node),
        create_client(get_round=lambda item: 1023),
        create_client(end_ms=50_000),
        create_client(get_round=lambda item: item.time_ms // 5000, end_ms=150_000),
    ],
    ids=["beyond_the_budget", "ahead_without_power", "split_rounds", "last_round", "slow", "failed_rounds"],
)
def test_stall_that_the_protocol_allows_does_not_block(client):
    assert list_blocking_clients(client) is None


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"rules": (structs.replace(INJECTION, data="0102" + "00" * 2000),)}, ("a", "b")),
        ({"twins": (3,)}, ("a", "b")),
        ({"twins": (3,), "stakes": (333, 333, 1, 333)}, ("a", "b")),
    ],
    ids=["large_proposal", "twin", "twin_and_small_stake"],
)
def test_endless_rounds_block_unless_a_faulty_node_explains_them(fields, expected):
    client = create_client(get_round=lambda item: item.time_ms // 5000)
    assert list_blocking_clients(client, **fields) == expected


def test_split_rounds_block_without_a_faulty_node():
    client = create_client(get_round=lambda item: item.node)
    assert list_blocking_clients(client, byzantine=()) == ("a", "b")


@pytest.mark.parametrize(
    "command", [commands.Propose(), commands.Change(0, "absent")], ids=["proposal", "change"]
)
def test_shared_halt_of_raft_after_two_commands_blocks(monkeypatch, command):
    """A halt after one command would block as that of a default cluster."""
    monkeypatch.setattr(type(load_protocol("raft")), "find_violations", lambda *_: ())
    command_counts, client = {}, create_client(lambda node: 1)

    def run_step(item):
        count = 0 if item.kind == abi.START else command_counts[item.node] + (item.kind == abi.SUBMIT)
        command_counts[item.node] = count
        if (item.kind, count) == (abi.SUBMIT, 2):
            return [
                abi.encode_record(abi.SEND, abi.BROADCAST, b"m"),
                *client(item._replace(kind=abi.MESSAGE)),
            ]
        return client(item)

    rules = (Submit(at=Match(time_ms=1), transaction=command),) * 2
    assert list_blocking_clients(run_step, protocol="raft", byzantine=(), rules=rules) == ("a", "b")


@pytest.mark.parametrize("condition", ["crash", "unequal_heights"])
def test_shared_halt_of_raft_after_a_change_blocks_with_a_crash_or_unequal_heights(monkeypatch, condition):
    monkeypatch.setattr(type(load_protocol("raft")), "find_violations", lambda *_: ())
    client = create_client(lambda node: int(node == 0 or condition == "crash"))
    command_counts, has_restarted = {}, {}

    def run_step(item):
        if item.kind == abi.START:
            command_counts[item.node], has_restarted[item.node] = 0, item.time_ms > 0
        command_counts[item.node] += item.kind == abi.SUBMIT
        is_armed = has_restarted[item.node] or condition != "crash"
        if (item.kind, command_counts[item.node]) == (abi.SUBMIT, 2) and is_armed:
            message = abi.encode_record(abi.SEND, abi.BROADCAST, b"m")
            return [message, *client(item._replace(kind=abi.MESSAGE))]
        return client(item)

    rules = (Submit(at=Match(time_ms=20), transaction=commands.Change(0, "absent")),) * 2
    rules += (Crash(at=Match(time_ms=1), nodes=(0,), down_ms=1),) * (condition == "crash")
    assert list_blocking_clients(run_step, protocol="raft", byzantine=(), rules=rules) == ("a", "b")


def test_halt_that_needs_a_slow_network_blocks():
    def run_step(item):
        if item.kind == abi.START:
            return [abi.encode_record(abi.SEND, abi.BROADCAST, b"m")]
        return [encode_finalization(2, b"v")] * (item.time_ms < 300)

    assert list_blocking_clients(run_step, network=Network(500), byzantine=(), rules=()) == ("a", "b")


def test_rounds_that_injected_votes_fail_do_not_block(clean_simulator):
    scenario = load_scenario(Path(__file__).parent / "inputs/small-lock.toml")
    result = clean_simulator.run(scenario)
    assert result.ending == "stall"
    assert attribute_stall(clean_simulator, scenario, result).reason == "protocol"


@pytest.mark.parametrize("network", [Network(batch_ms=500), Network(500)])
def test_raft_may_stall_on_a_slow_network(build_clients, load_engine, network):
    simulator = load_engine(build_clients(protocol="raft")).simulator
    scenario = Scenario(
        version=1, protocol="raft", heights=4, clients=("go", "rust", "go"), stakes=(1,) * 3, network=network
    )
    result = simulator.run(scenario)
    assert result.ending == "stall"
    assert attribute_stall(simulator, scenario, result).reason == "protocol"


def test_halt_that_the_default_network_has_too_blocks_although_latency_would_excuse_it(monkeypatch):
    monkeypatch.setattr(Nerova, "is_stall_allowed", lambda _, scenario, state: scenario.network != Network())
    assert list_blocking_clients(create_client(), network=Network(50)) == ("a", "b")


def test_round_change_at_the_end_of_a_run_is_no_lasting_split():
    client = create_client(get_round=lambda item: item.node * (item.time_ms < 10_000))
    assert list_blocking_clients(client) == ("a", "b")


def test_endless_rounds_of_sixteen_nodes_block_beside_a_twin():
    client = create_client(get_round=lambda item: item.time_ms // 5000)
    assert list_blocking_clients(client, clients=("a", "b") * 8, stakes=(1,) * 16, twins=(3,)) == ("a", "b")


def list_clients_beside_a_necessary_twin(stakes, **options):
    """The livelock needs a fifth instance."""
    started_nodes = []
    client = create_client(
        lambda node: 1 if len(started_nodes) > 4 else 2,
        get_round=lambda item: item.time_ms // 5000,
        **options,
    )

    def run_step(item):
        if item.kind == abi.START:
            started_nodes[:] = [*started_nodes, item.node] if item.node else [0]
        return client(item)

    return list_blocking_clients(run_step, twins=(3,), stakes=stakes)


@pytest.mark.parametrize("stakes", [(1,) * 4, (5, 5, 1, 5), (333, 333, 1, 333)])
def test_endless_rounds_that_need_a_twin_block(stakes):
    assert list_clients_beside_a_necessary_twin(stakes) == ("a", "b")


def test_rounds_that_a_twin_can_fail_by_chance_do_not_block():
    assert list_clients_beside_a_necessary_twin((333, 333, 1, 333), end_ms=2_000_000) is None


@pytest.mark.parametrize("last_round", [MAX_ROUND, MAX_ROUND + 1])
def test_endless_rounds_block_although_they_reach_the_last_round(last_round):
    client = create_client(get_round=lambda item: min(item.time_ms // 50, last_round))
    assert list_blocking_clients(client) == ("a", "b")


@pytest.mark.parametrize("twins", [(), (3,)])
def test_endless_rounds_that_need_latency_block_beside_a_twin(monkeypatch, twins):
    network, networks, create_run = Network(20), [], Simulator.create_run
    monkeypatch.setattr(
        Simulator,
        "create_run",
        lambda self, item, **options: networks.append(item.network) or create_run(self, item, **options),
    )
    client = create_client(
        lambda node: 1 if networks[-1] == network else 2, get_round=lambda item: item.time_ms // 5000
    )
    fields = {"clients": ("a", "b") * 8, "stakes": (1,) * 16, "network": network, "twins": twins}
    assert list_blocking_clients(client, **fields) == ("a", "b")


def encode_vote(round_number):
    return abi.encode_record(abi.SEND, abi.BROADCAST, struct.pack("<BQI", PREVOTE, 2, round_number))


def create_voting_client(first_round):
    """Return a client that fails a round every 5 ms, up to the last."""

    def get_round(item):
        return min(first_round + item.time_ms // 5, MAX_ROUND)

    client = create_client(get_round=get_round)

    def run_step(item):
        outputs = client(item)
        if item.kind == abi.TIMER:
            outputs += [encode_vote(get_round(item)), *[encode_timer(0, 100)] * (get_round(item) < MAX_ROUND)]
        return outputs

    return run_step


@pytest.mark.parametrize(("first_round", "expected"), [(0, ("a", "b")), (MAX_ROUND - 30, None)])
def test_rounds_that_fail_within_the_first_run_count(first_round, expected):
    assert list_blocking_clients(create_voting_client(first_round)) == expected


@pytest.mark.parametrize(
    "faults",
    [(Drop(duration_ms=20_000),), tuple(Drop(at=Match(time_ms=500 * index)) for index in range(40))],
    ids=["long", "many"],
)
def test_endless_rounds_block_although_a_fault_outlasts_the_last_round(faults):
    assert list_blocking_clients(create_voting_client(0), rules=(INJECTION, *faults)) == ("a", "b")


def test_endless_rounds_that_need_one_fault_block_beside_a_longer_one():
    client = create_voting_client(0)

    def run_step(item):
        has_vote = item.kind == abi.MESSAGE and len(item.payload) > 1 and item.time_ms < 2000
        return [encode_finalization(2, b"v")] if has_vote else client(item)

    faults = Drop(duration_ms=2500), Delay(delay_ms=1, duration_ms=120_000)
    assert list_blocking_clients(run_step, rules=(INJECTION, *faults)) == ("a", "b")


def test_rounds_that_a_fault_fails_do_not_count():
    client = create_voting_client(0)

    def run_step(item):
        has_vote = item.kind == abi.MESSAGE and len(item.payload) > 1 and item.time_ms < 5 * MAX_ROUND
        return [encode_finalization(2, b"v")] if has_vote else client(item)

    assert list_blocking_clients(run_step, rules=(INJECTION, Drop(duration_ms=20_000))) is None


def test_endless_rounds_block_beside_injected_votes_for_many_rounds(monkeypatch):
    # As for a livelock that needs the scenario's genesis.
    monkeypatch.setattr(stall_attribution, "_find_common_halt", lambda *_: None)

    def run_step(item):
        if item.kind != abi.TIMER:
            return [encode_timer(0, 100)] * (item.kind == abi.START)
        state = abi.encode_record(abi.STATE, 0, struct.pack("<QII", 2, item.time_ms // 20_000, 0))
        return [encode_finalization(1, b"v"), state, encode_timer(0, 20_000)]

    assert list_blocking_clients(run_step, rules=INJECTED_VOTES) == ("a", "b")


def test_endless_rounds_that_need_injected_votes_for_many_rounds_block():
    client = create_client(get_round=lambda item: item.time_ms // 20_000)
    assert list_blocking_clients(client, rules=INJECTED_VOTES) == ("a", "b")


def create_slow_network_client(end_ms=None):
    """Return a client that fails a round every 5 s until `end_ms`, unless a message arrives within 300 ms."""
    is_finished = {}

    def run_step(item):
        if item.kind == abi.START:
            is_finished[item.node] = False
            return [abi.encode_record(abi.SEND, abi.BROADCAST, b"m"), encode_timer(0, 5000)]
        if is_finished[item.node] or (item.kind == abi.MESSAGE and item.time_ms >= 300):
            return []
        if item.kind == abi.MESSAGE or (end_ms and item.time_ms >= end_ms):
            is_finished[item.node] = True
            return [encode_finalization(height, b"v") for height in (1, 2)]
        state = abi.encode_record(abi.STATE, 0, struct.pack("<QII", 1, item.time_ms // 5000, 0))
        return [state, encode_timer(0, 5000)]

    return run_step


@pytest.mark.parametrize("latency_ms", [300, 2000, 8000])
def test_endless_rounds_that_need_a_slow_network_block(latency_ms):
    fields = {"network": Network(latency_ms), "byzantine": (), "rules": ()}
    assert list_blocking_clients(create_slow_network_client(), **fields) == ("a", "b")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="that latency can fail every round up to the last"
)
def test_endless_rounds_that_need_a_latency_of_30_seconds_block():
    fields = {"network": Network(30_000), "byzantine": (), "rules": ()}
    assert list_blocking_clients(create_slow_network_client(), **fields) == ("a", "b")


def test_rounds_that_latency_can_fail_do_not_count():
    fields = {"network": Network(4000), "byzantine": (), "rules": ()}
    assert list_blocking_clients(create_slow_network_client(end_ms=900_000), **fields) is None


def test_rounds_that_a_long_latency_can_fail_do_not_count():
    fields = {"network": Network(8000), "byzantine": (), "rules": ()}
    assert list_blocking_clients(create_slow_network_client(end_ms=1_700_000), **fields) is None


def test_rounds_that_many_injected_votes_can_fail_do_not_count():
    client = create_client(get_round=lambda item: item.time_ms // 20_000, end_ms=4_400_000)
    assert list_blocking_clients(client, rules=INJECTED_VOTES) is None


@pytest.mark.parametrize(
    ("offsets_ms", "expected"),
    [((), False), ((5, 5), False), ((5, 0), True), ((-5, -5), True)],
    ids=["no_skew", "equal", "unequal", "backward"],
)
def test_plug_in_allows_a_stall_by_default_only_with_wrong_clocks(offsets_ms, expected):
    rules = tuple(Skew(nodes=(node, node + 2), offset_ms=offset) for node, offset in enumerate(offsets_ms))
    state = StalledState({0: 1}, {0: 1}, (1,) * 4)
    assert Wire.is_stall_allowed(Nerova(), structs.replace(SCENARIO, rules=rules), state) == expected
