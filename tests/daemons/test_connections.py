"""The echo daemon panics if a stream has a hole, a repetition or another order."""

import pytest

from forkhunt.model.scenario import (
    Corrupt,
    Crash,
    Delay,
    Drop,
    Duplicate,
    Hold,
    Match,
    Partition,
    Pause,
    Reorder,
    Reset,
)

pytestmark = pytest.mark.slow


AT = Match(height=2, skip=3)


def assert_finished(result):
    assert (result.ending, result.failures, result.divergences) == ("finished", (), ())


def test_sockets_behave_as_on_linux(cluster):
    assert_finished(cluster.run())
    assert cluster.find_lines(0, "local: ") == [
        "loopback; dial tcp4 127.0.0.1:9: connect: connection refused; "
        "dial tcp4 10.0.0.200:7001: connect: network is unreachable"
    ]
    assert cluster.find_lines(0, "remote: ") == [
        "half-closed; dial tcp4 10.0.0.2:9: connect: connection refused"
    ]
    assert cluster.find_lines(0, "datagram ") == ["ping from 10.0.0.2:7003"]


@pytest.mark.parametrize(
    "rule",
    [
        Drop(at=AT, duration_ms=50),
        Drop(at=Match(height=1), duration_ms=1500),
        Hold(at=AT, duration_ms=1500),
        Delay(at=AT, delay_ms=900, duration_ms=30),
        Reorder(at=AT, delay_ms=500),
        Duplicate(at=Match(), delay_ms=300),
        Partition(at=AT, nodes=(0,), duration_ms=6000),
        Partition(at=AT, nodes=(0,), direction="inbound"),
        Pause(at=AT, nodes=(1,)),
    ],
    ids=repr,
)
def test_a_network_fault_delays_streams_and_breaks_none(cluster, rule):
    baseline = cluster.run()
    result = cluster.run(rule)
    assert_finished(result)
    assert result.fired_rules == {0}
    assert result.trace_digest != baseline.trace_digest
    assert cluster.find_lines(0, "error: ") == cluster.find_lines(1, "error: ") == []


@pytest.mark.parametrize("action", [Reset, Corrupt])
def test_a_reset_breaks_the_connections_of_one_link(cluster, action):
    result = cluster.run(action(at=Match(height=2, senders=(0,)), receivers=(1,)), node_count=3)
    assert_finished(result)
    for node, peer in (0, "10.0.0.2"), (1, "10.0.0.1"):
        errors = cluster.find_lines(node, "error: ")
        assert len(errors) == 4
        assert any(f"{peer}:7001: read: connection reset by peer" in line for line in errors)
    assert cluster.find_lines(2, "error: ") == []


def test_a_restart_resets_the_connections_of_the_former_process(cluster):
    assert_finished(cluster.run(Crash(at=AT, nodes=(1,), down_ms=500)))
    assert len(cluster.find_lines(0, "error: ")) == 4


@pytest.mark.parametrize("rules", [(), (Drop(at=Match(time_ms=2000, senders=(1,)), duration_ms=500),)])
def test_a_writer_blocks_until_its_peer_reads(cluster, rules):
    cluster.write_campaign("-chunk=3000000", "-read-delay=2s")
    assert_finished(cluster.run(*rules, heights=1))
    durations_ms = [int(line.split()[0]) for line in cluster.find_lines(0, "write took ")]
    assert len(durations_ms) >= 4
    assert min(durations_ms[:4]) > 2000


def test_twins_keep_their_streams_apart(cluster):
    cluster.write_campaign("-chunk=1000")
    assert_finished(cluster.run(node_count=4, byzantine=(3,), twins=(3,)))
    assert cluster.find_lines(0, "error: ") == []


def test_a_run_with_faults_repeats(cluster):
    result = cluster.run(Reorder(at=AT, delay_ms=500), Crash(at=Match(height=3), nodes=(0,)), node_count=3)
    assert cluster.simulator.run(cluster.scenario).trace_digest == result.trace_digest


def test_an_idle_connection_fails_when_its_peer_has_restarted(cluster):
    cluster.write_campaign("-chunk=10", "-read-delay=5s")
    assert_finished(cluster.run(Crash(at=Match(time_ms=1000), nodes=(1,)), heights=1))
    assert len(cluster.find_lines(0, "error: ")) == 4
