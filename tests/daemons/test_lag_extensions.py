"""The scenarios that lead a daemon to a state transfer, and those that follow up a lag."""

from random import Random

import pytest
from msgspec import structs

from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.daemon_generator import DaemonGenerator
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.lags import extend_lag
from forkhunt.model.requests import Request
from forkhunt.model.scenario import Crash, Match, Partition, Submit
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.model.scenario_validation import validate_scenario
from forkhunt.model.work import SearchOptions
from forkhunt.runtimes.descriptions import get_description
from forkhunt.simulator.simulator import create_simulator

pytestmark = pytest.mark.slow


OPTIONS = SearchOptions(node_counts=(3,), node_count_weights=(1,))


def test_some_outages_restart_all_other_nodes():
    protocol = load_protocol("daemon")
    generator = Generator(Random(0), protocol, ("a", "b"), OPTIONS)
    restart_count = 0
    for _ in range(100):
        scenario = DaemonGenerator(generator, ()).generate_scenario()
        validate_scenario(scenario, protocol)
        outage, restart = scenario.rules[-2:]
        if isinstance(outage, Crash | Partition) and isinstance(restart, Crash) and len(restart.nodes) == 2:
            assert sorted(outage.nodes + restart.nodes) == [0, 1, 2]
            assert outage.at.height < restart.at.height < scenario.heights
            restart_count += 1
    assert 15 <= restart_count <= 45


def test_writes_turn_the_lag_of_a_member_that_refuses_entries_into_a_fork(build_clients):
    """https://github.com/etcd-io/etcd/issues/14571"""
    directory = build_clients(protocol="etcd", runtime="native", releases=["3.5.5"])
    protocol = load_protocol("daemon")
    simulator = create_simulator(protocol, load_campaign(directory / "campaign.toml")[1])
    rules = (
        Partition(at=Match(2), nodes=(2,), duration_ms=3000),
        Submit(at=Match(3), transaction=Request("auth_enable")),
        Crash(at=Match(7), nodes=(0, 1), down_ms=1, disk="cache"),
    )
    scenarios = (
        create_scenario(protocol, ("3.5.5",) * 3, heights=16, rules=rules, seed=seed) for seed in range(8)
    )
    scenario, result = next((item, run) for item in scenarios if (run := simulator.run(item)).ending == "lag")
    assert not result.divergences
    descriptions = [get_description(simulator.runtimes["3.5.5"])]
    generator = Generator(Random(0), protocol, ("3.5.5",), OPTIONS, descriptions=descriptions)
    assert any(simulator.run(extend_lag(generator, scenario, result)).divergences for _ in range(6))
    assert (
        extend_lag(generator, structs.replace(scenario, rules=()), result._replace(ending="finished")) is None
    )
