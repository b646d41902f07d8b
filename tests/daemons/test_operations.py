"""Graceful stops, members that join and leave, and logins, on unmodified hashicorp/raft and etcd."""

from random import Random

import pytest
from described_cluster import DescribedCluster
from msgspec import structs

from forkhunt.builder.recipes import list_supported_upgrades
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.membership_trials import try_membership
from forkhunt.fuzzer.operations import add_member_changes, add_rolling_restart
from forkhunt.model.documents import FieldError
from forkhunt.model.errors import InputError
from forkhunt.model.membership import has_valid_changes, list_joining_nodes
from forkhunt.model.requests import Request
from forkhunt.model.scenario import Crash, Join, Leave, Match, Partition, Scenario, Submit, Suspend
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario, format_scenario
from forkhunt.model.upgrades import list_fired_upgrades
from forkhunt.simulator.simulator import create_simulator

pytestmark = pytest.mark.slow


class Cluster:
    """A bundled daemon. `run` sets `crashes`, and `logs` to the lines of each node, with their times."""

    def __init__(self, directory, tmp_path, *replacements):
        text = (directory / "campaign.toml").read_text().replace('path = "', f'path = "{directory}/')
        text = text.replace(f'path = "{directory}//', 'path = "/')
        for old, new in replacements:
            assert old in text
            text = text.replace(old, new)
        self.path = tmp_path / "campaign.toml"
        self.path.write_text(text)
        self.campaign, self.builds = load_campaign(self.path)
        self.simulator = create_simulator(load_protocol(self.campaign.protocol), self.builds)
        self.old, self.new = self.builds

    def create_scenario(self, *rules, node_count=4, heights=12, **fields):
        fields = {"clients": (self.new,) * node_count, "stakes": (1,) * node_count} | fields
        return Scenario(
            version=1, protocol="daemon", heights=heights, rules=rules, crash_model="ext4", **fields
        )

    def run(self, *rules, **fields):
        return self.run_scenario(self.create_scenario(*rules, **fields))

    def run_scenario(self, scenario):
        self.logs = {node: [] for node in range(len(scenario.clients))}

        def collect_log(step):
            self.logs[step.node] += [(step.time_ms, line) for line in step.log.decode().splitlines()]

        def read_crashes(run, result):
            self.crashes = list(run.state.crashes)
            return result

        result = self.simulator.run(scenario, on_step=collect_log, observers=[read_crashes])
        assert (result.ending, result.divergences, result.failures, result.violations) == (
            "finished",
            (),
            (),
            (),
        )
        assert self.simulator.run(scenario).trace_digest == result.trace_digest
        return result

    def find_times(self, node, text):
        return [time_ms for time_ms, line in self.logs[node] if text in line]


@pytest.fixture
def create_cluster(build_clients, tmp_path):
    def create(protocol, *replacements):
        return Cluster(build_clients(protocol=protocol, runtime="native"), tmp_path, *replacements)

    return create


@pytest.fixture
def raft(create_cluster):
    return create_cluster("hashicorp-raft")


def select_finalization(height):
    return Match(height, type="finalize")


def list_nodes(result, event_name):
    return [event.node for event in result.events if event.name == event_name]


def test_graceful_stop_lets_the_daemon_shut_down_before_the_crash(raft):
    [leader] = list_nodes(raft.run(heights=4), "leader")
    stop = Crash(at=Match(time_ms=1500), nodes=(leader,), grace_ms=400, down_ms=100, disk="cache")
    result = raft.run(stop, heights=16)
    assert raft.find_times(leader, "operator: sends SIGTERM") == [1501]
    [exit_ms] = raft.find_times(leader, "the daemon exited with status 0")
    # Without the handover, an election would wait for a heartbeat timeout.
    assert (
        1500 < [event.time_ms for event in result.events if event.name == "leader"][1] < exit_ms + 100 < 2000
    )
    assert [(crash.node, crash.time_ms) for crash in raft.crashes] == [(leader, 1900)]
    assert raft.find_times(leader, "entering follower state")[-1] == 2000


def test_daemon_without_a_handler_ends_at_sigterm(cluster):
    result = cluster.run(Crash(at=Match(height=2), nodes=(0,), grace_ms=50))
    assert (result.ending, result.failures) == ("finished", ())
    assert cluster.find_lines(0, "forkhunt: operator: the daemon ") == ["terminated by SIGTERM"]


@pytest.mark.parametrize(
    ("argument", "expected"),
    [("exit", []), ("panic", ["exited with status 2: panic: close of closed channel"])],
)
def test_only_a_panic_after_sigterm_is_a_failure(stopping_daemon, tmp_path, argument, expected):
    cluster = DescribedCluster(stopping_daemon, tmp_path)
    cluster.write_campaign(argument)
    result = cluster.run(Crash(at=select_finalization(2), nodes=(0,), grace_ms=50))
    assert [failure.message.split("\n")[0] for failure in result.failures] == expected


@pytest.mark.parametrize(("height", "expected"), [(2, False), (4, True)])
def test_run_that_ends_within_a_grace_period_has_a_pending_restart(cluster, height, expected):
    result = cluster.run(Crash(at=select_finalization(height), nodes=(0,), grace_ms=1000), heights=4)
    assert (result.ending, result.fired_rules, result.has_pending_restart) == ("finished", {0}, expected)


def test_joining_node_starts_at_its_rule_and_catches_up_from_a_snapshot(raft):
    result = raft.run(Join(at=select_finalization(10), nodes=(3,)), heights=11)
    join_ms = result.rule_start_times[0]
    assert raft.find_times(3, "raft:")[0] > join_ms
    assert list_nodes(result, "snapshot_install") == [3]
    assert len(list_nodes(result, "reply.join")) == 1
    assert result.finalized_heights[3] >= 11


def test_thread_of_a_joining_node_is_suspended_only_once_its_daemon_runs(raft):
    early = Suspend(nodes=(3,), call="fsync", duration_ms=20)
    late = Suspend(
        at=Match(event="snapshot_install"), nodes=(3,), function="runtime.selectgo", duration_ms=20
    )
    result = raft.run(Join(at=select_finalization(10), nodes=(3,)), early, late, heights=14)
    events = [
        (event.node, event.detail.split(":")[0])
        for event in result.events
        if event.name.startswith("thread.")
    ]
    assert events == [(3, "runtime.selectgo")] * 2


def test_run_does_not_wait_for_a_join_that_never_fires(raft):
    result = raft.run(Join(at=Match(height=2, round=9), nodes=(3,)), heights=3)
    assert (set(result.finalized_heights), raft.find_times(3, "raft:")) == ({0, 1, 2}, [])


@pytest.mark.parametrize("protocol", ["hashicorp-raft", "etcd"])
@pytest.mark.parametrize(
    "fault",
    [
        Crash(at=Match(time_ms=1100), nodes=(3,), down_ms=600),
        Crash(at=Match(time_ms=1203), nodes=(3,), down_ms=1),
        Crash(at=Match(event="request.join"), nodes=(0, 1, 2), down_ms=1),
        Partition(at=Match(event="reply.join"), nodes=(3,), duration_ms=1500),
    ],
    ids=["down at the rule", "crash after it", "crash of the sponsor", "lost confirmation"],
)
def test_join_survives_a_fault(create_cluster, protocol, fault):
    result = create_cluster(protocol).run(Join(at=Match(time_ms=1200), nodes=(3,)), fault, heights=8)
    assert result.fired_rules == {0, 1}
    assert result.finalized_heights[3] >= 8


@pytest.mark.parametrize("protocol", ["hashicorp-raft", "etcd"])
def test_cluster_goes_on_with_the_smaller_quorum_after_a_leave(create_cluster, protocol):
    # Two of four nodes are no quorum, but two of the remaining three are.
    outage = Crash(at=select_finalization(16), nodes=(1,), down_ms=6000)
    cluster = create_cluster(protocol)
    result = cluster.run(Leave(at=select_finalization(2), nodes=(0,)), outage, heights=20)
    assert set(result.finalized_heights) == {1, 2, 3}
    [exit_ms] = cluster.find_times(0, "forkhunt: operator: the daemon")
    [crash] = cluster.crashes
    assert exit_ms < crash.time_ms
    commit_times = cluster.find_times(2, "applied count" if protocol != "etcd" else "saved snapshot")
    assert any(crash.time_ms + 2000 < time_ms < crash.time_ms + 6000 for time_ms in commit_times)


def test_zookeeper_replaces_a_server(create_cluster):
    rules = Join(at=select_finalization(1), nodes=(3,)), Leave(at=select_finalization(2), nodes=(0,))
    cluster = create_cluster("zookeeper")
    result = cluster.simulator.run(cluster.create_scenario(*rules, heights=16))
    assert (result.ending, result.divergences, result.failures) == ("finished", (), ())
    assert list_nodes(result, "reply.join")
    assert list_nodes(result, "reply.leave")
    assert result.finalized_heights[3] >= 16


def test_false_removes_the_table_from_one_build(create_cluster):
    override = '\n[builds."2.14.10".daemon]\nmembership = false\n[daemon]\n'
    builds = create_cluster("nats", ("\n[daemon]\n", override)).campaign.builds
    assert [build.daemon.membership is None for build in builds.values()] == [True, False]


def test_removed_etcd_member_may_restart(create_cluster):
    etcd = create_cluster("etcd")
    restart = Crash(at=Match(time_ms=3500), nodes=(0,), disk="cache")
    result = etcd.run(Leave(at=select_finalization(2), nodes=(0,)), restart, heights=20)
    assert max(event.time_ms for event in result.events if event.name == "reply.leave") < 3500
    assert len(etcd.find_times(0, "forkhunt: operator: the daemon")) == 2


def test_node_that_the_cluster_refuses_gives_up(create_cluster):
    etcd = create_cluster("etcd")
    result = etcd.run(Join(at=select_finalization(4), nodes=(3,)), clients=(*[etcd.new] * 3, etcd.old))
    assert set(result.finalized_heights) == {0, 1, 2}
    assert len(etcd.find_times(3, "gives up after 4 attempts")) == 1


def test_other_exit_of_a_joining_daemon_is_a_failure(create_cluster):
    raft = create_cluster(
        "hashicorp-raft", ('joining_variables.bootstrap = "false"', 'joining_variables.bootstrap = "x"')
    )
    result = raft.simulator.run(raft.create_scenario(Join(at=select_finalization(1), nodes=(3,)), heights=3))
    assert [(failure.node, failure.message.split("\n")[0]) for failure in result.failures] == [
        (3, "exited with status 2")
    ]


def test_etcd_keeps_answering_with_authentication_and_after_a_restart(create_cluster):
    etcd = create_cluster("etcd")
    enable = Submit(at=select_finalization(2), transaction=Request("auth_enable"))
    write = Submit(at=select_finalization(9), node=1, transaction=Request("create"))
    result = etcd.run(enable, Crash(at=select_finalization(7), nodes=(2,)), write, node_count=3, heights=14)
    assert (list_nodes(result, "reply.auth_enable"), sorted(list_nodes(result, "check.create"))) == (
        [0],
        [0, 1, 2],
    )
    assert etcd.find_times(2, "user name is empty")[-1] > etcd.crashes[0].time_ms


def test_rolling_upgrade_restarts_every_old_node_into_the_new_release(raft):
    upgrade = raft.old, raft.new
    assert raft.campaign.search.upgrades == (upgrade,)
    generator = Generator(Random(1), raft.simulator.protocol, tuple(raft.builds), raft.campaign.search)
    scenario = add_rolling_restart(generator, raft.create_scenario(heights=3), 2, upgrade)
    result = raft.run_scenario(scenario)
    old_nodes = [node for node, client in enumerate(scenario.clients) if client == raft.old]
    assert len(old_nodes) == 3
    assert sorted(crash.node for crash in raft.crashes) == old_nodes
    assert all(raft.find_times(node, "sends SIGTERM") for node in old_nodes)
    assert list_fired_upgrades(scenario, result.fired_rules) == {upgrade}


def test_only_neighboring_releases_are_upgrades():
    versions = "3.10.0", "3.5.9", "3.5.21", "3.6.1", "3.9.0", "4.0.0"
    assert list_supported_upgrades(versions) == [
        ("3.5.9", "3.5.21"),
        ("3.5.21", "3.6.1"),
        ("3.9.0", "3.10.0"),
    ]


def test_generated_changes_are_valid_for_every_size(raft):
    kinds = set()
    for seed in range(200):
        scenario = add_member_changes(Random(seed), raft.create_scenario(node_count=1 + seed % 5), 2)
        assert has_valid_changes(scenario)
        kinds.add(tuple(map(type, scenario.rules)))
    assert {(), (Join,), (Leave,), (Join, Leave), (Join, Join), (Leave, Leave)} <= kinds


def test_variant_with_too_many_changes_still_runs_and_can_be_stored(raft):
    scenario = raft.create_scenario(Join(at=select_finalization(1), nodes=(0, 1, 2, 3)), heights=3)
    assert list_joining_nodes(scenario) == (0,)
    assert decode_scenario(encode_scenario(scenario), raft.simulator.protocol) == scenario
    assert set(raft.run_scenario(scenario).finalized_heights) == {0, 1, 2, 3}


@pytest.mark.parametrize(
    ("rules", "message"),
    [
        ([Join(nodes=(0, 1))], r"rules\[0\].nodes: 2 nodes neither join nor leave; expected"),
        ([Join(nodes=(0,)), Leave(nodes=(0,))], r"rules\[1\].nodes: node 0 already has a join or leave rule"),
    ],
)
def test_scenario_file_with_an_unsafe_change_is_an_error(raft, tmp_path, rules, message):
    (path := tmp_path / "scenario.toml").write_text(format_scenario(raft.create_scenario(*rules)))
    with pytest.raises(InputError, match=message):
        load_scenario(path, raft.builds, lambda: raft.builds)


@pytest.mark.parametrize(
    ("protocol", "rule", "message"),
    [
        ("bft-daemon", Leave(nodes=(0,)), "cannot join or leave"),
        ("nerova", Crash(nodes=(0,), grace_ms=5), "grace_ms: needs a described daemon"),
    ],
)
def test_protocol_without_the_operation_refuses_it(raft, protocol, rule, message):
    scenario = structs.replace(raft.create_scenario(rule), protocol=protocol, crash_model=None)
    with pytest.raises(InputError, match=message):
        decode_scenario(encode_scenario(scenario), load_protocol(protocol))


@pytest.mark.parametrize(
    ("replacement", "message"),
    [
        (("member = '$host:7000'", "member = '$hots:7000'"), r"membership.member: unknown variable \$hots"),
        (("member = '$host:7000'", "member = '($host'"), "membership.member: invalid regular expression"),
        (("member = '$host:7000'", "member = 'Voter'"), "membership.member: expected a variable of the node"),
        (('joining_variables.bootstrap = "false"', ""), r"\$bootstrap must be in both"),
        (
            ('"/remove-server", body = "$host', '"/remove-server", body = "$id'),
            r"leave.body: unknown variable \$id",
        ),
    ],
)
def test_mistake_in_the_table_is_an_error_that_names_its_key(create_cluster, replacement, message):
    with pytest.raises(InputError, match=message):
        create_cluster("hashicorp-raft", replacement)


@pytest.mark.parametrize(
    ("replacement", "message"),
    [
        (('"/members"', '"/peers"'), "membership.list: it never succeeded.*status 404"),
        (("member = '$host:7000'", "member = '$host:7001'"), "membership.list: .*member does not match node"),
        (('"/add-voter"', '"/add"'), "membership.join: it never succeeded.*status 404"),
        (('"/remove-server"', '"/remove"'), "membership.leave: it never succeeded.*status 404"),
    ],
)
def test_trial_finds_a_wrong_request(create_cluster, replacement, message):
    with pytest.raises(FieldError, match=message):
        try_membership(create_cluster("hashicorp-raft", replacement).simulator, 3)


@pytest.mark.parametrize("protocol", ["hashicorp-raft", "etcd", "nats"])
def test_bundled_description_passes_the_trial(create_cluster, protocol):
    try_membership(create_cluster(protocol).simulator, 3)


def test_nats_starts_without_its_two_joining_servers(create_cluster):
    """NATS elects no leader before it has seen as many servers as its configuration has routes."""
    joins = (Join(at=Match(1, type="finalize"), nodes=(node,)) for node in (0, 1))
    result = create_cluster("nats").run(*joins, node_count=5, heights=4)
    assert result.finalized_heights.keys() == set(range(5))
