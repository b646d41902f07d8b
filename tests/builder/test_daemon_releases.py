"""`clients build --release`. A first run takes minutes to download and build the daemons."""

import pytest

from forkhunt.builder.build import build_clients
from forkhunt.builder.recipes import load_recipe
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Crash, Match, Scenario
from forkhunt.simulator.simulator import create_simulator


def test_releases_replace_the_defaults_however_they_are_typed():
    assert list(load_recipe("etcd").clients) == ["3.6.18", "3.7.5"]
    assert list(load_recipe("etcd", ["V3.5.13", " 3.6.0-rc.1", "3.5.13"]).clients) == ["3.5.13", "3.6.0-rc.1"]


@pytest.mark.parametrize("release", ["latest", "3.5", "3.5.5; true", "../3.5.5", "3.5.5/x", "\u0663.5.5"])
def test_release_must_be_a_version(release):
    with pytest.raises(InputError, match="is not a version"):
        load_recipe("etcd", [release])


def test_fixed_clients_take_no_release():
    with pytest.raises(InputError, match="'nerova' has a fixed set of clients"):
        load_recipe("nerova", ["1.0.0"])


def test_versions_of_renamed_options_are_compared_as_numbers():
    clients = load_recipe("etcd", ["3.5.30", "3.6.0", "3.10.0"]).clients
    assert ["EXPERIMENTAL" in client.daemon for client in clients.values()] == [True, False, False]


def test_unknown_release_is_named_and_writes_no_campaign(tmp_path):
    with pytest.raises(InputError, match=r"release '1\.99\.0' is unknown or unavailable"):
        build_clients(tmp_path, protocol="hashicorp-raft", runtime="native", releases=["1.99.0"])
    assert list(tmp_path.iterdir()) == []


@pytest.mark.slow
def test_single_release_gives_a_valid_campaign(tmp_path):
    result = build_clients(tmp_path, protocol="hashicorp-raft", runtime="native", releases=["1.8.0"])
    assert list(load_campaign(result.campaign_path)[1]) == ["1.8.0", "1.8.0-copy"]


@pytest.mark.slow
def test_patch_applies_to_one_release_or_to_all(tmp_path):
    patch = tmp_path / "patch"
    patch.write_text(
        "--- /dev/null\n+++ b/added.go\n@@ -0,0 +1,2 @@\n+package raft\n+func init() { print(1) }\n"
    )
    options = {"protocol": "hashicorp-raft", "runtime": "native", "keeps_unpatched": True}
    result = build_clients(tmp_path, patches=[f"1.8.0={patch}"], **options)
    assert list(result.builds) == ["1.7.3", "1.8.0", "1.8.0-unpatched"]
    # Four builds do not fit the recipe's smallest cluster.
    campaign, builds = load_campaign(build_clients(tmp_path, patches=[patch], **options).campaign_path)
    assert (len(builds), campaign.search.node_counts) == (4, (4, 4, 5))


@pytest.mark.slow
@pytest.mark.parametrize(
    ("protocol", "releases"),
    [
        ("etcd", ["3.5.13", "3.6.18"]),
        ("hashicorp-raft", []),
        ("nats", []),
        ("zookeeper", ["3.5.10", "3.9.4"]),
    ],
)
def test_releases_keep_their_values_in_a_power_loss_of_all_nodes(tmp_path, protocol, releases):
    campaign_path = build_clients(
        tmp_path, protocol=protocol, runtime="native", releases=releases
    ).campaign_path
    campaign, builds = load_campaign(campaign_path)
    scenario = Scenario(
        version=1,
        protocol=campaign.protocol,
        heights=6,
        clients=(*builds, *builds)[:3],
        stakes=(1,) * 3,
        rules=(Crash(at=Match(height=2, type="finalize"), nodes=(0, 1, 2), down_ms=500),),
        crash_model="ext4",
        # A node that catches up from a snapshot logs no values for its heights. This variant sends none.
        genesis=load_protocol(campaign.protocol).genesis_type(variant=1)
        if protocol == "hashicorp-raft"
        else None,
    )
    result = create_simulator(load_protocol(campaign.protocol), builds).run(scenario)
    assert (result.ending, result.divergences, result.failures) == ("finished", (), ())
    assert result.fired_rules == {0}
    # Only heights with `results` count, and ZooKeeper has those only while a height is its last one.
    assert min(result.compared_counts[name] for name in builds) >= (3 if protocol == "zookeeper" else 5)


@pytest.mark.slow
def test_timer_slack_of_nats_keeps_the_jitter_of_its_reconnects(tmp_path):
    """With a slack as long as the jitter, the servers of this seed reconnected in lockstep."""
    campaign, builds = load_campaign(build_clients(tmp_path, protocol="nats", runtime="native").campaign_path)
    simulator, (old, new) = create_simulator(load_protocol(campaign.protocol), builds), builds
    scenario = Scenario(
        version=1,
        protocol=campaign.protocol,
        seed=3064312994039427125,
        heights=2,
        clients=(new, old, old),
        stakes=(3,) * 3,
        genesis=simulator.protocol.genesis_type(variant=11),
        crash_model="ext4",
    )
    assert simulator.run(scenario).ending == "finished"
