"""The stage for described daemons, and the states that it reports."""

from pathlib import Path
from random import Random

import pytest
from described_cluster import LOG_PATTERN
from msgspec import structs

from forkhunt.engine.local import LocalEngine
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.event_faults import EventFaultGenerator, create_match
from forkhunt.model.events import DaemonEvent
from forkhunt.model.scenario import Crash, Match, Partition, Scenario
from forkhunt.model.scenario_validation import validate_scenario
from forkhunt.model.work import ExploreRequest, SearchOptions
from forkhunt.observers.daemon_states import count_states
from forkhunt.protocols.bft.monitor.conditions import EARLIER_PREVOTE, UNUSED_LOCK
from forkhunt.protocols.daemon.plugin import DaemonGenesis
from forkhunt.protocols.daemon.rounds import plan_rounds
from forkhunt.simulator.simulator import Simulator, create_simulator

pytestmark = pytest.mark.slow


PATCHES = Path(__file__).parents[2] / "benchmarks/patches/daemons"
EVENTS = f"{LOG_PATTERN}\nlog.events = {{ started = 'file: ', absent = 'no such line' }}"


def test_a_match_selects_exactly_its_event(cluster):
    cluster.write_campaign("-tear", "-chunk=10", daemon=EVENTS)
    first = Crash(at=Match(time_ms=20), nodes=(0,))
    events = [event for event in cluster.run(first, heights=1).events if event.node == 0]
    assert {event.restart_count for event in events} == {0, 1}
    for index, event in enumerate(events):
        result = cluster.run(first, Crash(at=create_match(events, event), nodes=(0,)), heights=1)
        earlier = [
            item for item in result.events if not item.node and item.restart_count <= event.restart_count
        ]
        assert earlier == events[: index + 1]


def test_an_earlier_crash_hits_the_node_that_crashes_later(cluster):
    cluster.write_campaign("-tear", "-chunk=10", daemon=EVENTS)
    result = cluster.run(Crash(at=Match(time_ms=20), nodes=(1,)), heights=1)
    generator = EventFaultGenerator(Random(0), cluster.simulator.protocol, cluster.scenario, result)
    crashes = [generator.add_earlier_crash().rules[1] for _ in range(20)]
    assert {(crash.nodes, crash.at.restarts, crash.at.path) for crash in crashes} == {((1,), 0, "/tmp/log")}


def test_a_unit_adds_faults_at_events_and_counts_states(cluster, monkeypatch):
    cluster.write_campaign("-tear", "-chunk=10", daemon=EVENTS)
    cluster.run(heights=1)
    options, runs = SearchOptions(node_counts=(3,), node_count_weights=(1,), heights=2), []
    run = Simulator.run
    monkeypatch.setattr(Simulator, "run", lambda *args, **keys: runs.append(args[1]) or run(*args, **keys))
    request = ExploreRequest(seed=1, event_budget=1 << 40, options=options, scenario_limit=12)
    result = LocalEngine(cluster.simulator).explore(request)
    assert any(rule.at.restarts and rule.at.path for scenario in runs for rule in scenario.rules)
    counts = result.statistics.state_counts
    assert (counts["started"], counts["absent"]) == (12, 0)


@pytest.mark.parametrize(
    ("node", "restart_count", "value", "round_number", "expected"),
    [
        (0, 0, "x", 0, set()),
        (1, 0, "", 1, set()),
        (0, 0, "x", 1, {"round change with a lock"}),
        (0, 1, "x", 1, {"round change with a lock", "restart with a lock"}),
        (1, 0, "y", 1, {"prevote for another block than a lock"}),
    ],
)
def test_lock_states_follow_from_votes(node, restart_count, value, round_number, expected):
    events = [
        DaemonEvent(0, 0, 0, False, "precommit", "x", 1, 0),
        DaemonEvent(1, node, restart_count, False, "prevote", value, 1, round_number),
    ]
    counts = count_states(events, ["precommit"])
    assert {state for state, count in counts.items() if count} == {"precommit", *expected}


def test_the_plugin_predicts_the_proposers_of_cometbft(build_clients):
    campaign_path = build_clients(protocol="cometbft", runtime="native") / "campaign.toml"
    events = "[daemon.log.events]\n"
    campaign_path.write_text(
        campaign_path.read_text().replace(events, f"{events}proposal = 'signed proposal'\n")
    )
    simulator = create_simulator(load_protocol("cometbft"), load_campaign(campaign_path)[1])
    scenario = Scenario(
        version=1, protocol="cometbft", clients=("0.38.21",) * 4, stakes=(2, 3, 2, 1), heights=8
    )
    proposers = [event.node for event in simulator.run(scenario).events if event.name == "proposal"]
    assert proposers[:8] == simulator.protocol.list_proposers(scenario, 1, 8)


def load_patched_simulator(build_clients, target, release, bug):
    directory = build_clients(
        protocol=target, runtime="native", patches=[f"{release}={PATCHES / f'{target}-{bug}.patch'}"]
    )
    campaign, builds = load_campaign(directory / "campaign.toml")
    return create_simulator(load_protocol(campaign.protocol), builds)


def test_planned_rounds_fork_a_cometbft_that_forgets_its_lock(build_clients):
    simulator = load_patched_simulator(build_clients, "cometbft", "0.38.21", "lock-reset")
    header = Scenario(
        version=1, protocol="cometbft", clients=("0.38.21",) * 4, stakes=(1,) * 4, byzantine=(0,), heights=2
    )
    plans = (plan_rounds(Random(seed), simulator.protocol, header) for seed in range(60))
    plans = (plan for plan in plans if not any(isinstance(rule, Crash) for rule in plan.rules))
    for fork in (scenario for scenario in plans if simulator.run(scenario).divergences):
        validate_scenario(fork, simulator.protocol)
        result = simulator.run(structs.replace(fork, clients=("0.38.11",) * 4))
        assert (result.divergences, result.violations) == ((), ())
        context = simulator.run(fork).violations[0].context
        if context == (UNUSED_LOCK,):
            return
        # The block that the node prevotes after it has lost its lock can be one of an earlier round.
        assert context == (EARLIER_PREVOTE,)
    pytest.fail("no fork followed an unused lock")


def test_a_quorum_change_forks_an_etcd_that_skips_a_sync(build_clients):
    simulator = load_patched_simulator(build_clients, "etcd", "3.7.5", "entry-unsynced")
    outage = Partition(at=Match(height=3), nodes=(0,), duration_ms=1500)
    scenario = Scenario(
        version=1,
        protocol="daemon",
        clients=("3.7.5",) * 3,
        stakes=(1,) * 3,
        heights=4,
        rules=(outage,),
        crash_model="ext4",
        genesis=DaemonGenesis(variant=1),
    )
    generator = EventFaultGenerator(Random(0), simulator.protocol, scenario, simulator.run(scenario))
    changes = (generator.add_quorum_change() for _ in range(60))
    fork = next(scenario for scenario in changes if simulator.run(scenario).divergences)
    validate_scenario(fork, simulator.protocol)
    assert simulator.run(structs.replace(fork, clients=("3.6.18",) * 3)).divergences == ()
