"""Each library drives the other through every part of Tendermint that the adapters cover."""

import struct
from pathlib import Path
from random import Random

import pytest
from msgspec import structs

from forkhunt.builder.conformance import check_build
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.generator import Generator
from forkhunt.model import abi
from forkhunt.model.scenario import MAX_UINT64, Corrupt, Crash, Drop, Forge, Match, Partition, Pause, Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import SearchOptions
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.protocols.bft.forgery import (
    PADDINGS,
    BlockChoice,
    ForgedBlocks,
    ForgedProposal,
    ForgedVotes,
    VoteList,
)
from forkhunt.protocols.tendermint.codec import BLOCK, DEFECTS, HEADER, TendermintCodec
from forkhunt.protocols.tendermint.genesis import TendermintGenesis
from forkhunt.simulator.releases import list_comparable_groups
from forkhunt.simulator.result import Hit
from forkhunt.triage.attribution.selection import create_attribution
from forkhunt.triage.causes.differences import find_first_difference
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.minimize.node_merging import merge_nodes

pytestmark = pytest.mark.slow


TENDERMINT = load_protocol("tendermint")
CLIENTS = ("cometbft", "malachite")
PATCHES = CLIENTS_DIRECTORY / "tendermint" / "patches"
BUG_SET = CLIENTS_DIRECTORY.parent / "benchmarks" / "bug_sets" / "tendermint"
SCENARIOS = Path(__file__).parent / "scenarios"
HEIGHTS = 4
OPTIONS = SearchOptions(node_counts=(4, 5), node_count_weights=(1, 1), heights=2)


@pytest.fixture(scope="module")
def builds_directory(build_clients):
    return build_clients(protocol="tendermint")


@pytest.fixture(scope="module")
def engine(load_engine, builds_directory):
    return load_engine(builds_directory)


class Trace:
    """`messages` are (type, height, round, sender, data). `values[node][height]` is the finalized block."""

    def __init__(self, node_count):
        self.messages = []
        self.values = [{} for _ in range(node_count)]

    def add_step(self, step):
        for kind, _, payload in step.outputs:
            if kind == abi.SEND:
                _, height, round_number, _ = HEADER.unpack_from(payload)
                name = TENDERMINT.describe_message(payload)
                self.messages.append((name, height, round_number, step.node, bytes(payload)))
            elif kind == abi.FINALIZE:
                height, value = struct.unpack("<Q8x8s", payload)
                self.values[step.node][height] = value

    def list_votes(self, name, height, round_number, node):
        """Return the distinct blocks that `node` voted for. None is nil."""
        messages = (data for *key, data in self.messages if key == [name, height, round_number, node])
        return list(dict.fromkeys(TendermintCodec().decode_vote(data).block_id for data in messages))


def create_scenario(clients, *rules, **fields):
    fields = {"heights": HEIGHTS, "stakes": (1,) * len(clients)} | fields
    return Scenario(version=1, protocol="tendermint", clients=clients, rules=rules, **fields)


@pytest.fixture(params=[CLIENTS, CLIENTS[::-1]], ids="-among-".join)
def run_cluster(request, engine):
    """Return a function that runs a scenario to its end. Node 1 has one library, and the rest the other."""
    subject, other = request.param

    def run_scenario(*rules, node_count=4, **fields):
        scenario = create_scenario((other, subject, *[other] * (node_count - 2)), *rules, **fields)
        trace = Trace(node_count)
        result = engine.simulator.run(scenario, on_step=trace.add_step)
        assert result.divergences + result.contradictions + result.failures + result.violations == ()
        assert result.ending == "finished"
        assert result.fired_rules == set(range(len(rules)))
        return trace

    return run_scenario


@pytest.mark.parametrize(
    "stakes",
    [(1, 1, 1, 1), (5, 3, 0, 1), (0, 9, 0, 0), (7, 0, 2, 2), (MAX_UINT64 - 9, 5, 3, 1), (1 << 61,) * 4],
)
def test_libraries_and_plugin_agree_on_the_proposers(run_cluster, stakes):
    fields = {"stakes": stakes, "heights": 12, "genesis": TendermintGenesis(rotation_offset=5)}
    scenario = create_scenario(CLIENTS * 2, **fields)
    restart = Crash(at=Match(5, type="finalize"), nodes=(0, 1, 2, 3), down_ms=1)
    proposals = {
        tuple(key) for name, *key, _ in run_cluster(restart, **fields).messages if name == "proposal"
    }

    # A Malachite node with a quorum of its own finalizes before it sends, so the crash cuts height 5.
    positions = {(height, 0) for height in range(1, 13) if height != 5} | {
        proposal[:2] for proposal in proposals
    }
    assert proposals == {
        (*position, TENDERMINT.get_proposer(scenario, stakes, *position)) for position in positions
    }


def test_largest_cluster_catches_up_within_the_fuel_limit(run_cluster):
    trace = run_cluster(Partition(nodes=(1,), duration_ms=3000), node_count=64, heights=8)

    assert trace.values[1] == trace.values[0]


def test_backlog_of_a_paused_node_stays_within_the_fuel_limit(run_cluster):
    trace = run_cluster(
        Pause(nodes=(1,), duration_ms=15_000), stakes=(99, 1, *[99] * 8), node_count=10, heights=80
    )

    assert trace.values[1] == trace.values[0]


def test_recovery_of_many_rounds_stays_within_the_fuel_limit(run_cluster):
    crash = Crash(at=Match(1, 40, "precommit"), nodes=(1,), down_ms=1)
    rules = [Drop(at=Match(1, number, "proposal"), duration_ms=20_000) for number in range(41)]
    trace = run_cluster(crash, *rules, node_count=10, heights=1)

    assert trace.list_votes("prevote", 1, 41, 1) == [trace.values[1][1]]


def test_restart_on_a_long_chain_stays_within_the_fuel_limit(run_cluster):
    crash = Crash(at=Match(4000, type="finalize"), nodes=(1,), down_ms=1)
    trace = run_cluster(crash, node_count=2, stakes=(2, 5), heights=4003)

    assert len(trace.values[1]) == 4003


def test_isolated_node_catches_up_in_several_batches(run_cluster):
    trace = run_cluster(Partition(nodes=(1,), duration_ms=6000), heights=12)

    assert {height for name, height, *_ in trace.messages if name == "blocks"} >= {1, 9}


def test_lost_votes_are_sent_again(run_cluster):
    trace = run_cluster(Drop(at=Match(2, type="precommit"), duration_ms=1000))

    assert BLOCK.unpack(trace.values[1][2])[2] == 0


def test_node_in_an_earlier_round_gets_the_votes_that_it_missed(run_cluster):
    rules = (Drop(at=Match(1, 0, "proposal")), Drop(at=Match(1, 0, "precommit"), receivers=(1,)))
    trace = run_cluster(*rules, stakes=(2, 2, 1), node_count=3)

    assert "votes" in {name for name, *_ in trace.messages}


def test_node_proposes_its_locked_block_again_with_a_justification(run_cluster):
    # Only node 1, the next proposer, sees the prevotes of the others for the first block.
    rules = (
        Drop(at=Match(1, 0, "proposal"), receivers=(3,)),
        Drop(at=Match(1, 0, "prevote", senders=(1,)), receivers=(0, 2, 3)),
    )
    trace = run_cluster(*rules)

    assert trace.list_votes("precommit", 1, 0, 0) == [None]
    assert (
        trace.list_votes("prevote", 1, 1, 3) == trace.list_votes("prevote", 1, 0, 0) == [trace.values[3][1]]
    )


@pytest.mark.parametrize("disk", ["lose", "tear", "cache"])
def test_lock_survives_a_crash(run_cluster, disk):
    # Node 1 alone locks, and node 2 proposes another block in round 2.
    rules = (
        Drop(at=Match(1, 0, "proposal"), receivers=(3,)),
        Drop(at=Match(1, 0, "prevote", senders=(1,)), receivers=(0, 2, 3)),
        Crash(at=Match(1, 0, "precommit"), nodes=(1,), down_ms=1, disk=disk),
        Drop(at=Match(1, 1, "proposal")),
    )
    trace = run_cluster(*rules)

    assert (
        trace.list_votes("prevote", 1, 2, 2) == [trace.values[2][1]] != trace.list_votes("precommit", 1, 0, 1)
    )
    assert trace.list_votes("prevote", 1, 2, 1) == [None]


@pytest.mark.parametrize("disk", ["lose", "tear"])
@pytest.mark.parametrize("output_type", ["proposal", "prevote", "precommit", "write", "sync", "finalize"])
def test_power_loss_of_every_node_changes_no_vote_or_decision(run_cluster, disk, output_type):
    trace = run_cluster(Crash(at=Match(2, type=output_type), nodes=(0, 1, 2, 3), disk=disk))

    assert len(trace.values[1]) == HEIGHTS


@pytest.mark.parametrize("defect", DEFECTS)
def test_only_a_block_without_a_defect_gets_a_prevote(run_cluster, defect):
    forgery = ForgedProposal(block=BlockChoice(variant=1, defect=defect))
    at = Match(1, 0, "proposal")
    trace = run_cluster(Drop(at=at), Forge(at=at, forgery=forgery), byzantine=(0,))

    assert (trace.list_votes("prevote", 1, 0, 1) == [None]) == (defect != "none")


@pytest.mark.parametrize("padding", PADDINGS)
def test_forged_signatures_add_no_power(run_cluster, padding):
    block, at = BlockChoice(variant=1), Match(2, 0, "proposal")
    forgeries = (
        ForgedBlocks(block=block, certificate=VoteList(padding)),
        ForgedProposal(block=block, impersonates=True),
        ForgedVotes(block=block, padding=padding),
    )
    rules = [Forge(at=at, receivers=(1,), forgery=forgery) for forgery in forgeries]
    trace = run_cluster(*rules, byzantine=(3,), genesis=TendermintGenesis(rotation_offset=1))

    assert BLOCK.unpack(trace.values[1][2])[0] == 2


def test_plugin_signs_certificates_that_the_clients_accept(engine):
    # The Byzantine nodes have a quorum here, so the forged commit is valid.
    forgery = ForgedBlocks(block=BlockChoice(variant=1))
    rules = (Partition(nodes=(2, 3)), Forge(at=Match(1, type="proposal"), receivers=(2, 3), forgery=forgery))
    scenario = create_scenario(CLIENTS * 2, *rules, stakes=(9, 9, 1, 1), byzantine=(0, 1), heights=1)
    trace = Trace(4)
    engine.simulator.run(scenario, on_step=trace.add_step)

    assert trace.values[2] == trace.values[3] != trace.values[0]


def test_receiver_of_a_certificate_without_redundant_fields_breaks_no_rule(build_clients, load_engine):
    directory = build_clients(protocol="tendermint", patches=[Path(__file__).with_name("omit-block.patch")])
    partition = Partition(at=Match(time_ms=1), nodes=(3,), duration_ms=2000)
    scenario = create_scenario(("cometbft",) * 3 + ("malachite",), partition, heights=3)
    result = load_engine(directory).simulator.run(scenario)

    assert (result.ending, result.violations) == ("finished", ())


def test_corrupt_messages_are_rejected(run_cluster):
    rules = [
        Corrupt(at=Match(2, type=name), offset=offset, delete_count=count, insert=insert)
        for name in ("proposal", "prevote", "precommit", "status", "blocks")
        for offset in range(34)
        for count, insert in ((1, "03"), (1, "ff"), (1000, ""))
    ]
    trace = run_cluster(Partition(at=Match(2), nodes=(3,), duration_ms=700), *rules)

    assert len(trace.values[1]) == HEIGHTS


@pytest.mark.parametrize("name", CLIENTS)
def test_build_passes_the_conformance_checks(builds_directory, name):
    _, builds = load_campaign(builds_directory / "campaign.toml")

    assert [check.problem for check in check_build(TENDERMINT, builds[name], builds)] == [None] * 6


def generate_runs(simulator, count):
    generator = Generator(Random(1), TENDERMINT, CLIENTS, OPTIONS)
    return (simulator.run(generator.generate_scenario(4 + index % 2)) for index in range(count))


def test_generated_scenarios_finish_on_the_unpatched_libraries(engine):
    for result in generate_runs(engine.simulator, 200):
        assert result.divergences + result.contradictions + result.failures + result.violations == ()
        assert result.ending == "finished"


def test_search_finds_bugs_that_are_patched_into_both_libraries(build_clients, load_engine):
    patches = [PATCHES / f"{name}-lock.patch" for name in CLIENTS]
    seeded = load_engine(build_clients(protocol="tendermint", patches=patches))
    for name in CLIENTS:
        generator = Generator(Random(1), TENDERMINT, CLIENTS, OPTIONS)
        scenarios = (
            structs.replace(generator.generate_scenario(4), clients=(name,) * 4) for _ in range(1000)
        )
        assert any(seeded.simulator.run(scenario).divergences for scenario in scenarios)


def test_generated_scenarios_stay_valid_when_stored_and_merged():
    generator = Generator(Random(1), TENDERMINT, CLIENTS, OPTIONS)
    for _ in range(200):
        scenario = TENDERMINT.mutate_payloads(generator.random, generator.generate_scenario(7))
        assert decode_scenario(encode_scenario(scenario), TENDERMINT) == scenario
        merged = merge_nodes(TENDERMINT, scenario, (1, 4, 6), moves_stake=True)
        for variant in (merged, TENDERMINT.shift_payloads(merged, -1), *TENDERMINT.simplify_payloads(merged)):
            TENDERMINT.encode_genesis(variant)


def test_chosen_leader_proposes():
    scenario = TENDERMINT.choose_leader(create_scenario(CLIENTS * 2, stakes=(5, 3, 2, 1)), 3, 1, (3,))

    assert TENDERMINT.get_proposer(scenario, scenario.stakes, 3, 1) == 3


def test_catch_up_after_a_backward_skew_starts_the_next_height(engine):
    assert engine.simulator.run(load_scenario(SCENARIOS / "catch-up-after-skew.toml")).ending == "finished"


def test_a_proposer_keeps_its_value_over_torn_writes(engine):
    result = engine.simulator.run(load_scenario(SCENARIOS / "proposer-restarts.toml"))
    assert (result.ending, result.violations) == ("finished", ())


def test_a_release_shadows_only_its_own_client(build_clients, load_engine):
    patches = [PATCHES / "cometbft-lock.patch"]
    simulator = load_engine(
        build_clients(protocol="tendermint", patches=patches, keeps_unpatched=True)
    ).simulator
    assert list_comparable_groups(simulator) == [("cometbft", "cometbft-unpatched")]
    # CometBFT draws its blocks at random, so a shadow needs the seed of its node.
    assert (
        run_with_shadows(simulator, create_scenario((*simulator.client_names, "cometbft"))).deviations == ()
    )

    inspector = get_inspectors(simulator)["cometbft"]
    traces = inspector.record_traces(simulator, create_scenario(("cometbft",) * 4))
    assert find_first_difference(inspector.replayers, traces, None) is None

    generator = Generator(Random(0), TENDERMINT, CLIENTS, OPTIONS)
    results = (run_with_shadows(simulator, generator.generate_scenario(4)) for _ in range(200))
    result = next(result for result in results if result.violations)
    deviation = next(deviation for deviation in result.deviations if deviation.is_decisive)
    assert (deviation.clients, deviation.other_clients) == (("cometbft",), ("cometbft-unpatched",))


def test_a_finding_names_the_function_that_broke_the_rule_among_several_changes(build_clients, load_engine):
    bugs = [BUG_SET / f"malachite-{name}" for name in ("stale-pol", "unlogged-prevotes")]
    directory = build_clients(
        protocol="tendermint", patches=[bug / "bug.patch" for bug in bugs], keeps_unpatched=True
    )
    simulator, scenario = load_engine(directory).simulator, load_scenario(bugs[0] / "witness.toml")
    result = simulator.run(scenario)
    hit = Hit(scenario, result, result.divergences[0])
    cause = create_attribution(simulator, ()).diagnose_hit(simulator, hit, None)
    assert (cause.clients, cause.broken_rule.rule) == (("malachite",), "lock")
    assert cause.locations[0].function == "prevote_previous"


def test_malachite_keeps_its_round_after_a_commit_for_an_invalid_block(engine):
    assert engine.simulator.run(load_scenario(SCENARIOS / "invalid-block-in-catch-up.toml")).violations == ()
