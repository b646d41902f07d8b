"""Each kind of fault and mutation occurs, with the shape that it needs in order to reach a bug."""

from random import Random

import pytest
from msgspec import structs
from search_units import SHORT_RUNS

from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.daemon_generator import DaemonGenerator
from forkhunt.fuzzer.deep_faults import DeepFaultGenerator
from forkhunt.fuzzer.deep_generator import generate_deep_scenario
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.mutators import Mutator
from forkhunt.model.scenario import Crash, Drop, Duplicate, Forge, Match, Partition, Pause, Scenario, Skew
from forkhunt.model.upgrades import list_upgrades

NAMES = ("c", "go", "rust")
PLAIN = Scenario(version=1, protocol="nerova", heights=100, clients=NAMES * 3, stakes=(1,) * 9)
BYZANTINE = structs.replace(PLAIN, heights=3, byzantine=(0, 1))


@pytest.fixture
def generator():
    return Generator(Random(0), load_protocol("nerova"), NAMES, SHORT_RUNS)


@pytest.fixture
def deep_faults(generator):
    return DeepFaultGenerator(generator.random, generator.protocol, PLAIN)


def list_rules(scenarios, rule_type):
    return [rule for scenario in scenarios for rule in scenario.rules if isinstance(rule, rule_type)]


def test_twins_are_partitioned_from_their_nodes(generator):
    scenarios = [scenario for _ in range(100) if (scenario := generator.generate_scenario(7)).twins]
    assert scenarios
    for scenario in scenarios:
        assert any(set(scenario.twins) <= set(rule.nodes) for rule in list_rules([scenario], Partition))


def test_some_clusters_mix_a_client_with_its_release(generator):
    generator = Generator(generator.random, generator.protocol, NAMES, SHORT_RUNS, {"go": ["go-old"]})
    headers = [generator.generate_header(16, has_byzantine=False, suspect=None) for _ in range(50)]
    assert {{"go", "go-old"} <= set(header.clients) for header in headers} == {False, True}


def test_schedules_include_the_forgeries_of_the_plugin(generator):
    assert list_rules([generator.add_schedule(BYZANTINE) for _ in range(20)], Forge)


def test_restarts_repeat_on_one_node_of_each_client(generator):
    crashes = generator.create_fault_generator(PLAIN).generate_restarts()
    [nodes] = {crash.nodes for crash in crashes}
    assert sorted(PLAIN.clients[node] for node in nodes) == list(NAMES)
    assert len({crash.at.height for crash in crashes}) >= 2


def test_interruption_crashes_nodes_at_the_height_that_loses_messages(generator):
    rules = generator.create_fault_generator(PLAIN).generate_interruption()
    assert set(map(type, rules)) == {Drop, Crash}
    assert len({rule.at.height for rule in rules}) == 1


def test_clock_jumps_exceed_a_day_in_both_directions(deep_faults):
    rules = [rule for _ in range(30) for rule in deep_faults.generate_clock_jumps()]
    assert set(map(type, rules)) == {Skew}
    assert {rule.offset_ms > 0 for rule in rules if abs(rule.offset_ms) > 86_400_000} == {False, True}


def test_stale_messages_arrive_at_least_two_heights_later(deep_faults):
    rules = deep_faults.generate_stale_messages()
    assert set(map(type, rules)) == {Duplicate}
    assert min(rule.delay_ms for rule in rules) >= 2 * tuning.FAULTLESS_HEIGHT_MS


def test_late_heights_lose_their_first_proposal(deep_faults):
    expected = [Match(height, 0, "proposal") for height in range(93, 101)]
    assert [rule.at for rule in deep_faults.generate_late_heights()[-8:]] == expected


def test_quorum_of_most_deep_scenarios_can_spare_a_node_of_every_client(generator):
    spare_count = 0
    for _ in range(60):
        scenario = generate_deep_scenario(generator, 4, 12)
        nodes = sorted(zip(scenario.clients, scenario.stakes, strict=True), reverse=True)
        spare_count += 3 * sum(dict(nodes).values()) < sum(scenario.stakes)
    assert spare_count > 25


def test_mutants_change_fields_and_clients_and_gain_forgeries(generator):
    pause = Pause(at=Match(time_ms=123_456), nodes=(2,), duration_ms=777)
    parent = structs.replace(BYZANTINE, rules=(pause,))
    mutants = [Mutator(generator).mutate(parent) for _ in range(100)]
    assert len({rule.duration_ms for rule in list_rules(mutants, Pause) if rule.at == pause.at}) > 1
    assert len({mutant.clients for mutant in mutants}) > 1
    assert list_rules(mutants, Forge)


def test_some_deep_scenarios_mix_a_client_with_its_release(generator):
    generator = Generator(generator.random, generator.protocol, NAMES, SHORT_RUNS, {"go": ["go-old"]})
    scenarios = [generate_deep_scenario(generator, 7, 20) for _ in range(50)]
    assert {"go-old" in scenario.clients for scenario in scenarios} == {False, True}


def generate_daemon_scenarios(event_names, upgrades=()):
    options = structs.replace(SHORT_RUNS, node_counts=(4,), node_count_weights=(1,), upgrades=upgrades)
    generator = Generator(Random(0), load_protocol("bft-daemon"), NAMES, options, {"go": ["go-1", "go-2"]})
    return [DaemonGenerator(generator, event_names).generate_scenario() for _ in range(100)]


@pytest.mark.parametrize("event_names", [(), ("round", "prevote", "precommit")])
def test_some_daemon_scenarios_mix_a_client_with_its_release(event_names):
    scenarios = generate_daemon_scenarios(event_names)
    assert {"go-1" in scenario.clients for scenario in scenarios} == {False, True}
    assert not any(map(list_upgrades, scenarios))


@pytest.mark.parametrize("event_names", [(), ("round", "prevote", "precommit")])
def test_daemon_scenarios_have_each_declared_upgrade_and_no_other(event_names):
    upgrades = ("go-1", "go-2"), ("go-2", "go"), ("c", "rust")
    scenarios = generate_daemon_scenarios(event_names, upgrades)
    assert set().union(*map(list_upgrades, scenarios)) == set(upgrades)
    assert all({name.partition("-")[0] for name in item.clients} == set(NAMES) for item in scenarios)
