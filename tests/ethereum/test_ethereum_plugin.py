"""The plug-in's keys, genesis and faults, without any client."""

from random import Random
from types import SimpleNamespace

import msgspec
import pytest

from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.daemon_generator import DaemonGenerator
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.neighbors import NeighborGenerator
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Crash, Match, Partition, Skew, Submit
from forkhunt.model.scenario_codec import convert_scenario, decode_scenario, encode_scenario
from forkhunt.model.scenario_encoding import encode_genesis
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.segment import StartPayload
from forkhunt.model.work import SearchOptions
from forkhunt.protocols.ethereum import identities, operations, slots
from forkhunt.protocols.ethereum.plugin import EthereumGenesis

PROTOCOL = load_protocol("ethereum")
OPTIONS = SearchOptions(node_counts=(4, 16, 64), node_count_weights=(1, 1, 1), heights=3)


def generate_scenarios(count: int):
    random = Random(0)
    generator = Generator(random, PROTOCOL, ("lodestar", "prysm"), OPTIONS)
    series = DaemonGenerator(generator, ("slot", "epoch", "proposal"))
    for _ in range(count):
        yield PROTOCOL.adapt_scenario(random, generator.generate_scenario(generator.choose_node_count()))
        yield PROTOCOL.adapt_scenario(random, series.generate_scenario())


def test_a_peer_id_is_that_of_the_libp2p_specification():
    public_key = bytes.fromhex("08021221037777e994e452c21604f91de093ce415f5432f701dd8cd1a7a6fea0e630bfca99")
    assert identities._encode_peer_id(public_key) == "16Uiu2HAmLhLvBoYaoZfaMUKuibM6ac163GwKY74c5kiSLg5KvLpY"


@pytest.mark.parametrize("stakes", [(1, 1, 1, 1), (10**18, 0, 1, 7), tuple(range(64))])
@pytest.mark.parametrize("validator_count", [64, 1200])
def test_each_validator_belongs_to_one_node(stakes, validator_count):
    genesis = EthereumGenesis(validator_count=validator_count)
    scenario = create_scenario(PROTOCOL, ["prysm"] * len(stakes), stakes=stakes, genesis=genesis)
    nodes = msgspec.json.decode(encode_genesis(scenario, PROTOCOL), type=StartPayload).nodes
    ranges = [range(int(node["first_validator"]), int(node["last_validator"]) + 1) for node in nodes]
    assert [index for indexes in ranges for index in indexes] == list(range(validator_count))
    assert [len(indexes) for indexes in ranges] == [int(node["stake"]) for node in nodes]
    shares = (stake * (validator_count - len(stakes)) / sum(stakes) for stake in stakes)
    assert all(abs(len(indexes) - 1 - share) <= 1 for indexes, share in zip(ranges, shares, strict=True))
    assert len({node["peer_id"] for node in nodes if node["stake"] != "0"}) == len(nodes)


def test_too_many_validators_are_refused():
    document = {"version": 1, "protocol": "ethereum", "clients": ["prysm"], "stakes": [1]}
    with pytest.raises(InputError, match="validator_count"):
        convert_scenario(document | {"genesis": {"validator_count": 1201}}, PROTOCOL)


def test_generated_faults_start_before_the_last_finalization():
    scenarios = list(generate_scenarios(300))
    for scenario in scenarios:
        assert decode_scenario(encode_scenario(scenario), PROTOCOL) == scenario
        assert PROTOCOL.adapt_scenario(Random(0), scenario) == scenario
        assert scenario.rules
        end_ms = slots.GENESIS_MS + (scenario.heights + 2) * slots.EPOCH_DURATION_MS
        assert all(rule.at.height is None and rule.at.time_ms < end_ms for rule in scenario.rules)
        assert sum(abs(rule.offset_ms) for rule in scenario.rules if isinstance(rule, Skew)) <= 250
        assert scenario.network.max_delay_ms < slots.SLOT_MS
    assert {scenario.heights for scenario in scenarios[::2]} - {6} == {3, PROTOCOL.max_long_heights}
    matches = [rule.at for scenario in scenarios for rule in scenario.rules]
    assert {"proposal", "operation"} <= {match.event for match in matches}
    transactions = (rule.transaction for item in scenarios for rule in item.rules if isinstance(rule, Submit))
    assert {text.partition("=")[0] for text in transactions} == set(operations.EFFECTIVE_TARGETS)
    assert {scenario.genesis.electra_epoch for scenario in scenarios} == {0, 1, 2}
    # Just before the proposal of an epoch's first slot, and before the attestations of its last.
    assert {795, 728} <= {(match.time_ms - slots.GENESIS_MS) % slots.EPOCH_DURATION_MS for match in matches}
    assert max(scenario.genesis.validator_count for scenario in scenarios) > 1000


def test_simplification_lowers_the_validator_count_and_keeps_the_proposers():
    genesis = EthereumGenesis(variant=1, validator_count=500, randao_seed=7)
    variants = PROTOCOL.simplify_payloads(create_scenario(PROTOCOL, ["prysm"] * 4, genesis=genesis))
    assert [variant.genesis for variant in variants] == [
        EthereumGenesis(variant=1, validator_count=64, randao_seed=7),
        EthereumGenesis(variant=0, validator_count=500, randao_seed=7),
    ]


@pytest.mark.parametrize("transaction", ["exit=12", "exit", "transfer=1"])
def test_an_unknown_operation_is_refused(transaction):
    scenario = create_scenario(PROTOCOL, ["prysm"] * 4, rules=(Submit(transaction=transaction),))
    with pytest.raises(InputError, match="expected KIND=N with N from 0 to 11"):
        PROTOCOL.encode_transactions(scenario)
    assert PROTOCOL.adapt_scenario(Random(0), scenario).rules == ()


@pytest.mark.parametrize("validator_count", [64, 65, 66, 1200])
def test_the_honest_nodes_have_a_quorum_without_the_reserve(validator_count):
    honest_stake = validator_count - PROTOCOL.get_fault_limit(validator_count)
    assert 3 * honest_stake >= 2 * (validator_count + operations.RESERVE_STAKE)


def test_the_variants_around_a_fix_keep_to_slots_and_close_clocks():
    partition = Partition(at=Match(time_ms=1000), nodes=(0,), duration_ms=3200)
    parent = create_scenario(PROTOCOL, ["prysm", "lodestar"] * 2, heights=3, rules=(partition,))
    simulator = SimpleNamespace(protocol=PROTOCOL, client_names=("lodestar", "prysm"))
    generator = NeighborGenerator(Random(0), simulator, [parent])
    rules = [rule for _ in range(200) for rule in generator.generate_variant().rules]
    assert not any(map(slots.waits_for_height, rules))
    assert max(abs(rule.offset_ms) for rule in rules if isinstance(rule, Skew)) <= 250
    assert max(getattr(rule, "duration_ms", 0) for rule in rules) == 6 * slots.EPOCH_DURATION_MS


def test_the_crashed_nodes_never_have_a_quorum_together():
    crashes = Crash(nodes=(2,)), Crash(nodes=(0, 1, 3)), Crash(nodes=(3,)), Crash(nodes=(2,), down_ms=7)
    scenario = PROTOCOL.adapt_scenario(Random(0), create_scenario(PROTOCOL, ["prysm"] * 4, rules=crashes))
    assert [rule.nodes for rule in scenario.rules] == [(2,), (0,), (2,)]


def test_many_scenarios_restart_a_node_that_has_finalized_an_epoch():
    scenarios = list(generate_scenarios(100))[::2]
    finality_ms = slots.GENESIS_MS + 4 * slots.EPOCH_DURATION_MS + slots.SLOT_MS
    restart_count = sum(
        any(isinstance(rule, Crash) and rule.at.time_ms > finality_ms for rule in scenario.rules)
        for scenario in scenarios
    )
    assert restart_count >= len(scenarios) // 4
