"""Rules that start at log lines and file operations."""

import pytest
from described_cluster import LOG_PATTERN

from forkhunt.explain.rules import format_rules
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Crash, Hold, Match, Reset, Scenario, Skew
from forkhunt.model.scenario_validation import validate_scenario

pytestmark = pytest.mark.slow


EVENTS = LOG_PATTERN + "\n" + r"log.events.final = 'finalized (?P<height>\d+) as (?P<value>\w+)'"


@pytest.mark.parametrize(
    ("at", "disk", "size"),
    [
        (Match(type="write", path="/tmp/l*"), "lose", 0),
        (Match(type="write", path="/tmp/l*"), "cache", 100),
        (Match(type="before_sync", path="/tmp/log"), "lose", 0),
        (Match(type="sync", path="/tmp/log"), "lose", 100),
        (Match(type="write", path="/tmp/log", skip=1), "cache", 5000),
        (Match(path="*/log", skip=1), "cache", 100),
    ],
)
def test_a_crash_follows_the_selected_file_operation(cluster, at, disk, size):
    cluster.write_campaign("-tear", "-chunk=10")
    other_path = Crash(at=Match(path="/tmp/other"), nodes=(0,))
    assert cluster.run(Crash(at=at, nodes=(0,), disk=disk), other_path, heights=1).fired_rules == {0}
    assert cluster.find_lines(0, "size ") == ["0", str(size)]


def test_a_series_of_crashes_reaches_each_recovery(cluster):
    cluster.write_campaign("-tear", "-chunk=10")
    crashes = [
        Crash(at=Match(type=operation, path="/tmp/log", restarts=restarts), nodes=(0,), disk="cache")
        for restarts, operation in enumerate(["sync", "write"])
    ]
    events = cluster.run(*crashes, heights=1).events
    assert [
        (event.restart_count, event.name)
        for event in events
        if event.node == 0 and event.name != "before_sync"
    ] == [
        *[(0, "create"), (0, "write"), (0, "sync")],
        *[(1, "write")],
        *[(2, "write"), (2, "sync"), (2, "write")],
    ]


@pytest.mark.parametrize(
    "at",
    [
        Match(event="final", height=2),
        Match(log="as value2"),
        Match(log=r"finalized (?P<height>\d+)", height=2),
    ],
)
def test_a_network_rule_acts_on_all_traffic_after_a_log_line(cluster, at):
    cluster.write_campaign("-chunk=10", daemon=EVENTS)
    result = cluster.run(Hold(at=at, duration_ms=2000))
    times = {event.detail: event.time_ms for event in reversed(result.events)}
    assert times["value2"] < 1000 < 2000 < times["value3"]
    assert (
        "hold each message of a node"
        in format_rules(cluster.simulator.protocol.create_formatter(cluster.scenario), result.fired_rules)[0]
    )


def test_triggers_leave_the_trace_digest_unchanged(cluster):
    cluster.write_campaign("-tear", "-chunk=10")
    rules = [Skew(at=at, nodes=(0,), offset_ms=0) for at in (Match(log="."), Match(path="*"))]
    result = cluster.run(*rules)
    assert (result.fired_rules, result.trace_digest) == ({0, 1}, cluster.run().trace_digest)


@pytest.mark.parametrize(
    ("protocol", "rule", "message"),
    [
        ("nerova", Hold(at=Match(log="a")), "need a described daemon"),
        ("daemon", Hold(at=Match(log="a", path="b")), "set only one of"),
        ("daemon", Hold(at=Match(event="a", type="sync")), "type only with path"),
        ("daemon", Hold(at=Match(log="(")), r"rules\[0\].at.log: invalid regular expression"),
        ("daemon", Hold(at=Match(path="*", type="segment")), "expected create, write"),
        ("daemon", Reset(at=Match(log="a")), "starts only at a message"),
    ],
)
def test_an_invalid_trigger_is_refused(protocol, rule, message):
    scenario = Scenario(version=1, protocol=protocol, clients=("a",), stakes=(1,), rules=(rule,))
    with pytest.raises(InputError, match=message):
        validate_scenario(scenario, load_protocol(protocol))


def test_event_name_in_a_scenario_file_ignores_case_and_must_exist(cluster, tmp_path):
    builds = load_campaign(cluster.write_campaign(daemon=f"{LOG_PATTERN}\nlog.events.snapshot = 'saved'"))[1]

    def load_event(name):
        path = tmp_path / "scenario.toml"
        path.write_text(
            'version = 1\nprotocol = "bft-daemon"\nclients = ["a"]\nstakes = [1]\n'
            f'rules = [{{ action = "crash", nodes = [0], at = {{ event = "{name}" }} }}]\n'
        )
        return load_scenario(path, builds, lambda: builds).rules[0].at.event

    assert load_event("Snapshot") == "snapshot"
    with pytest.raises(InputError, match="no daemon description has the event 'snapshto'; events: snapshot"):
        load_event("snapshto")


def test_event_name_in_a_description_ignores_case(cluster):
    def load_digests(*names):
        events = "".join(f"\nlog.events.{name} = 'saved'" for name in names)
        builds = load_campaign(cluster.write_campaign(daemon=LOG_PATTERN + events))[1]
        return [build.digest for build in builds.values()]

    assert load_digests("Snap") == load_digests("snap")
    with pytest.raises(InputError, match=r"log\.events\.snap: the key occurs twice"):
        load_digests("Snap", "snap")


def test_keys_of_a_node_list_ignore_case(cluster):
    def load_digests(table):
        builds = load_campaign(cluster.write_campaign(daemon=f"{LOG_PATTERN}\nlists.Other_Hosts = {table}"))[
            1
        ]
        return [build.digest for build in builds.values()]

    expected = load_digests('{ item = "$host", nodes = "others" }')
    assert load_digests('{ Item = "$host", NODES = "Others" }') == expected
    with pytest.raises(InputError, match=r"daemon\.lists\.\*\.items: unknown key"):
        load_digests('{ items = "$host" }')
