"""An acknowledged write that a node has lost gets a blocking report, and nothing else does."""

import json
import shutil

import pytest
from msgspec import structs
from store_cluster import list_events, send_request

from forkhunt.cli.main import run_command
from forkhunt.files.bundle import read_bundle
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import InputError
from forkhunt.model.requests import Request
from forkhunt.model.scenario import Crash, Match, Partition, Scenario, Skew, Submit, add_rules
from forkhunt.model.scenario_codec import decode_scenario, format_scenario
from forkhunt.simulator.simulator import create_simulator

POWER_LOSS = Crash(at=Match(time_ms=400), nodes=(0,), down_ms=1)


@pytest.mark.parametrize("name", ["put", "create"])
def test_unsynced_write_is_lost_in_a_power_loss(store, name):
    result = store.run(send_request(name), POWER_LOSS)
    assert (result.violations, len(list_events(result, f"check.{name}"))) == ((), 1)
    store.write_campaign("-no-sync")
    result = store.run(send_request(name), POWER_LOSS)
    [violation] = result.violations
    assert (violation.rule, violation.node, result.divergences) == ("lost_write", 0, ())
    assert f"node 0 acknowledged {name} " in violation.detail
    assert "status 404" in violation.detail


@pytest.mark.parametrize(
    "other",
    [
        send_request("put", 50),
        send_request("put", 200, key="k1"),
        send_request("put", 200, options="reject"),
    ],
    ids=["earlier", "other key", "rejected"],
)
def test_request_that_cannot_have_replaced_a_write_excuses_no_loss(store, other):
    store.write_campaign("-no-sync")
    [violation] = store.run(send_request("put"), other, POWER_LOSS).violations
    assert "key='k0'" in violation.detail
    assert " at 101 ms" in violation.detail


@pytest.mark.parametrize(
    "rules",
    [
        [send_request("put"), send_request("put", 200)],
        [send_request("put"), send_request("delete", 200)],
        [send_request("put"), send_request("clear", 200)],
        [send_request("put", options="ttl=50ms")],
        [send_request("put", 50, options="delay=100ms"), send_request("put")],
        [send_request("put", 20, options="fail&delay=300ms"), send_request("put")],
        [send_request("put", 20, options="delay=500ms"), send_request("put", 300)],
        [send_request("put", options="reject")],
        [send_request("put"), Crash(at=Match(path="/data/log", type="before_sync", time_ms=99), nodes=(0,))],
        [send_request("put"), structs.replace(POWER_LOSS, disk="wipe")],
    ],
    ids=[
        "overwritten", "deleted", "deleted by a glob", "expired", "concurrent", "failed and applied later",
        "unanswered and applied later", "failed", "unanswered", "wiped",
    ],
)  # fmt: skip
def test_missing_write_is_no_loss(store, rules):
    result = store.run(*rules, send_request("create", 700))
    assert (result.ending, result.violations) == ("finished", ())
    assert result.fired_rules == set(range(len(rules) + 1))
    is_wiped = getattr(rules[-1], "disk", "") == "wipe"
    assert bool(list_events(result, "check.create")) != is_wiped


@pytest.mark.parametrize(("lag", "check_count"), [("2s", 1), ("1h", 0)])
def test_write_is_read_only_after_the_node_has_caught_up(store, lag, check_count):
    store.write_campaign(f"-read-lag={lag}")
    result = store.run(send_request("put"))
    assert (result.violations, len(list_events(result, "check.put"))) == ((), check_count)


def test_lost_write_is_reported_if_the_cluster_accepts_no_more_writes(store):
    store.write_campaign("-halt-writes")
    assert store.run(send_request("put"), POWER_LOSS).violations == ()
    store.write_campaign("-no-sync", "-halt-writes")
    [violation] = store.run(send_request("put"), POWER_LOSS).violations
    assert "Every node lacks it" in violation.detail


@pytest.mark.parametrize(
    ("recovery", "keys", "rules"),
    [
        ("40s", "", ()),
        ("1h", "allow_stalls = true\n", ()),
        ("1h", "", (Skew(at=Match(time_ms=200), nodes=(0,), offset_ms=-50),)),
        ("100s", "", (Partition(at=Match(event="request.create"), nodes=(0,), duration_ms=100_000),)),
    ],
    ids=["slow recovery", "allowed stall", "wrong clock", "fault during the check"],
)
def test_write_that_a_cluster_without_a_leader_lacks_is_no_loss(store, recovery, keys, rules):
    store.write_campaign("-halt-writes", f"-recovery={recovery}", replace=("[daemon]\n", f"[daemon]\n{keys}"))
    result = store.run(send_request("put"), POWER_LOSS, *rules)
    assert (result.violations, len(result.fired_rules)) == ((), 2 + len(rules))


@pytest.mark.parametrize(
    "other",
    [
        send_request("put", 20, options="fail&delay=1h"),
        send_request("put", 200, options="fail&delay=1h"),
        send_request("put", 150, options="delay=1h"),
        send_request("put", 50, options="delay=100ms"),
    ],
    ids=["failed earlier", "failed later", "unanswered", "concurrent"],
)
def test_loss_is_reported_if_no_other_request_on_the_key_shows_either(store, other):
    assert store.run(send_request("put"), other, POWER_LOSS).violations == ()
    store.write_campaign("-no-sync")
    [violation] = store.run(send_request("put"), other, POWER_LOSS).violations
    assert "key='k0'" in violation.detail


def test_unanswered_request_without_a_check_excuses_a_loss(store):
    store.write_campaign(replace=('"PUT", path = "/$key",', '"PUT", path = "/$key?fail",'))
    result = store.run(send_request("put"), send_request("delete", 200))
    assert list_events(result, "error.delete")
    assert result.violations == ()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the delete can have taken effect")
def test_loss_is_reported_beside_a_failed_request_without_a_check(store):
    store.write_campaign(
        "-no-sync", replace=('"PUT", path = "/$key",', '"PUT", path = "/$key?fail&delay=1h",')
    )
    assert store.run(send_request("put"), send_request("delete", 200), POWER_LOSS).violations


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="without a marker, that node can be lagging")
def test_loss_on_one_node_is_reported_if_the_cluster_accepts_no_more_writes(store):
    store.write_campaign("-halt-writes")
    result = store.run(send_request("put"), structs.replace(POWER_LOSS, nodes=(0, 1)), node_count=2)
    assert result.violations, list_events(result, "check.put")


def test_request_during_the_check_excuses_a_loss(store):
    store.write_campaign(replace=('80, path = "/$key" }', '80, path = "/$key?delay=50ms" }'))
    late = Submit(at=Match(event="check.create"), transaction=Request("delete"))
    result = store.run(send_request("create", 50), send_request("put"), late)
    assert list_events(result, "check.put")[0][1].startswith("lost")
    assert result.violations == ()


def write_campaign_with_put_as_marker(store):
    """A template that may fail is no marker. Unlike `create`, `put` can overwrite an earlier write."""
    store.write_campaign("-no-sync", replace=('keys = ["$value"]', 'keys = ["$value"]\nmay_fail = true'))


def test_marker_does_not_overwrite_the_only_lost_write(store):
    write_campaign_with_put_as_marker(store)
    [violation] = store.run(send_request("put"), POWER_LOSS).violations
    assert "key='k0'" in violation.detail


@pytest.mark.parametrize("lost_indexes", [{0}, {3}, {0, 1, 2, 3}], ids=str)
def test_marker_hides_no_loss_if_all_keys_have_a_write(store, lost_indexes):
    write_campaign_with_put_as_marker(store)
    rules = [send_request("put", 100 if n in lost_indexes else 500, key=f"k{n}") for n in range(4)]
    [violation] = store.run(*rules, POWER_LOSS).violations
    assert any(f"key='k{index}'" in violation.detail for index in lost_indexes)
    assert store.run(*rules).violations == ()


@pytest.mark.parametrize(("argument", "count"), [("-no-sync", 1), ("-read-lag=5s", 0), ("-read-lag=1h", 0)])
def test_marker_hides_no_loss_of_the_only_key(store, argument, count):
    path = store.write_campaign(argument, replace=('keys = ["$value"]', 'keys = ["$value"]\nmay_fail = true'))
    path.write_text(path.read_text().replace("count = 4", "count = 1"))
    assert len(store.run(send_request("put"), *[POWER_LOSS] * count).violations) == count


def test_marker_that_overwrites_an_earlier_write_does_not_end_the_check(store):
    write_campaign_with_put_as_marker(store)
    rules = [send_request("put", 100 - 10 * index, key=f"k{index}") for index in range(4)]
    rules.append(send_request("put", 500, key="k3"))
    [violation] = store.run(*rules, POWER_LOSS).violations
    assert "key='k2'" in violation.detail


@pytest.mark.parametrize(
    ("old", "new", "name"),
    [('"/k0", keys = ["k*"]', '"/k0"', "clear"), ('keys = ["$value"]', "keys = []", "create")],
)
def test_template_without_its_keys_is_refused(store, old, new, name):
    """Its effect on a checked write would be reported as a loss."""
    with pytest.raises(InputError, match=rf"requests\.{name}\.keys: "):
        load_campaign(store.write_campaign(replace=(old, new)))


def test_write_with_a_very_long_key_is_checked(store):
    store.write_campaign("-no-sync", replace=('keys = ["$key"]\nrejected', 'keys = ["$value"]\nrejected'))
    [violation] = store.run(send_request("put", value=300_000), POWER_LOSS).violations
    assert violation.rule == "lost_write"


@pytest.fixture(scope="module")
def raftkv_directory(build_clients):
    directory = build_clients(protocol="hashicorp-raft", runtime="native")
    campaign = (directory / "campaign.toml").read_text()
    (directory / "faulty.toml").write_text(campaign.replace("arguments = [", 'arguments = ["-no-sync", '))
    return directory


def create_raftkv_scenario(directory, *rules):
    names = tuple(load_campaign(directory / "campaign.toml")[1])
    puts = [
        Submit(at=Match(3), node=node, transaction=Request("put", {"key": f"app{node}"})) for node in range(3)
    ]
    scenario = Scenario(
        version=1, protocol="daemon", heights=6, clients=(names * 2)[:3], stakes=(1,) * 3, crash_model="ext4"
    )
    return add_rules(scenario, [*puts, *rules])


def test_replicas_are_checked_unless_they_lag_or_a_disk_is_wiped(raftkv_directory):
    simulator = create_simulator(
        load_protocol("daemon"), load_campaign(raftkv_directory / "campaign.toml")[1]
    )

    def list_checking_nodes(*rules):
        result = simulator.run(create_raftkv_scenario(raftkv_directory, *rules))
        assert list_events(result, "reply.put")
        assert result.violations == ()
        return {event.node for event in result.events if event.name == "check.put"}

    assert list_checking_nodes() == {0, 1, 2}
    events = simulator.run(create_raftkv_scenario(raftkv_directory)).events
    follower = (next(event.node for event in events if event.name == "reply.put") + 1) % 3
    marker = Match(event="request.create")
    assert list_checking_nodes(Partition(at=marker, nodes=(follower,), duration_ms=9000)) == {0, 1, 2} - {
        follower
    }
    assert list_checking_nodes(Crash(at=Match(5), nodes=(follower,), disk="wipe")) == set()


@pytest.mark.slow
def test_lost_write_is_minimized_explained_and_fixed(store, tmp_path, capsys):
    def run_json(*arguments):
        capsys.readouterr()
        code = run_command([*map(str, arguments), "--json"])
        return code, json.loads(capsys.readouterr().out)

    fixed = shutil.copy(store.campaign_path, tmp_path / "fixed.toml")
    unfixed = shutil.copy(store.write_campaign("-no-sync", "-read-lag=0s"), tmp_path / "unfixed.toml")
    faulty = store.write_campaign("-no-sync")
    noise = [send_request("delete", 50 + 10 * index, key="k3") for index in range(4)]
    store.run(*noise, send_request("put", key="k2", value=50), POWER_LOSS)
    (scenario := tmp_path / "scenario.toml").write_text(format_scenario(store.scenario))
    bundle = tmp_path / "lost.bundle"
    _, output = run_json("simulate", faulty, scenario, "--output", bundle)
    assert not output["diverged"]
    run_json("minimize", bundle, "--output", minimized := tmp_path / "minimized.bundle")
    report = read_bundle(minimized).report
    assert (report.kind, report.key, report.is_blocking) == ("violation", "a: lost_write", True)
    rules = decode_scenario(report.minimized_scenario, load_protocol("daemon")).rules
    assert rules == (send_request("put"), POWER_LOSS)
    run_command(["explain", str(minimized)])
    explanation = capsys.readouterr().out
    assert "hand node 0 the request put" in explanation
    assert "power loss at 400 ms" in explanation
    assert "logs reply.put status 201" in explanation
    assert "acknowledged put key='k0'" in " ".join(explanation.split())
    for campaign, expected_code in (fixed, 0), (unfixed, 1):
        assert (
            run_command(["replay", str(minimized), "--builds", str(campaign), "--expect", "fixed"])
            == expected_code
        )
    # The bug is still there, but the write is refused, or its check gets no answer.
    for old, new, event in (
        ("/$key?", "/v2/$key?", "reply.put"),
        ('80, path = "/$key" }', '79, path = "/$key" }', "check.put"),
    ):
        moved = store.write_campaign("-no-sync", replace=(old, new))
        capsys.readouterr()
        assert run_command(["replay", str(minimized), "--builds", str(moved), "--expect", "fixed"]) != 0
        assert event in capsys.readouterr().out
