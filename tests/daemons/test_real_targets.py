"""Unmodified CometBFT, etcd and hashicorp/raft. A first run takes minutes to download and build them."""

import re
import shutil
from pathlib import Path

import pytest
from msgspec import structs

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.builder.toolchains import run_with_toolchain
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.request_trials import try_requests
from forkhunt.model.scenario import Crash, Match, Partition, Pause, Reset, Scenario, Submit, add_rules
from forkhunt.simulator.simulator import create_simulator
from forkhunt.triage.unit_result import observe_task

pytestmark = pytest.mark.slow


GUIDE = (Path(__file__).parents[2] / "docs/daemons.md").read_text()
FAULTS = (
    Submit(at=Match(height=1), transaction="key=value"),
    Crash(at=Match(time_ms=2000, type="sync"), nodes=(0,), disk="cache"),
    Reset(at=Match(time_ms=1000, senders=(1,))),
    Partition(at=Match(height=4), nodes=(0, 1), duration_ms=1000),
    Crash(at=Match(height=5, type="finalize"), nodes=(1, 2), disk="tear"),
)


def load_simulator(directory):
    campaign, builds = load_campaign(directory / "campaign.toml")
    return create_simulator(load_protocol(campaign.protocol), builds)


def create_scenario(simulator, *rules, **fields):
    clients = (simulator.client_names * 4)[:4]
    name = simulator.protocol.name
    return Scenario(
        version=1, protocol=name, clients=clients, stakes=(1,) * 4, rules=rules, crash_model="ext4", **fields
    )


@pytest.mark.parametrize("target", ["cometbft", "etcd"])
def test_releases_agree_under_faults_and_replay(build_clients, target):
    simulator = load_simulator(build_clients(protocol=target, runtime="native"))
    scenario = create_scenario(simulator, *FAULTS)
    result = simulator.run(scenario)
    assert (result.ending, result.divergences, result.failures) == ("finished", (), ())
    assert result.fired_rules == set(range(len(FAULTS)))
    assert min(result.compared_counts.values()) >= 5
    assert simulator.run(scenario) == result


@pytest.mark.parametrize(
    ("target", "expected_events"),
    [("cometbft", {"block_sync"}), ("etcd", {"compaction", "snapshot_install"})],
)
def test_a_node_is_compared_after_it_catches_up(build_clients, target, expected_events):
    simulator = load_simulator(build_clients(protocol=target, runtime="native"))
    first, second, *_ = simulator.client_names
    scenario = create_scenario(simulator, Crash(at=Match(height=2), nodes=(0,), down_ms=3000), heights=12)
    result = simulator.run(structs.replace(scenario, clients=(first, *[second] * 3), stakes=(10,) * 4))
    assert (result.ending, result.divergences, result.failures) == ("finished", (), ())
    assert expected_events <= {event.name for event in result.events}
    # CometBFT keeps every block, and etcd only the revisions since its last compaction.
    assert result.compared_counts[first] >= (12 if target == "cometbft" else 5)


def test_etcd_member_without_any_key_of_a_revision_diverges(build_clients):
    patch = Path(__file__).with_name("etcd-empty-history.patch")
    simulator = load_simulator(build_clients(protocol="etcd", runtime="native", patches=[f"3.7.5={patch}"]))
    result = simulator.run(create_scenario(simulator, heights=4))
    assert [divergence.height for divergence in result.divergences] == [3]


@pytest.mark.parametrize("has_wal_disk", [True, False])
def test_cometbft_signs_twice_only_if_a_power_loss_undoes_its_signing_state(build_clients, has_wal_disk):
    campaign_path = build_clients(protocol="cometbft", runtime="native") / "campaign.toml"
    if has_wal_disk:
        disks = '[daemon]\ndisks = ["/node/data/cs.wal"]\n'
        campaign_path.write_text(campaign_path.read_text().replace("[daemon]\n", disks))
    simulator = load_simulator(campaign_path.parent)
    # The first crash leaves a WAL that cannot be replayed. The second comes after the next prevote has left.
    first = Crash(
        at=Match(type="sync", path="*/blockstore.db/*.log", skip=1), nodes=(0,), down_ms=1, disk="cache"
    )
    prevote = Match(height=3, event="prevote", senders=(0,))
    pause = Pause(at=prevote, nodes=(1,), duration_ms=3000)
    for client in simulator.client_names:
        scenario = create_scenario(simulator, first, pause, heights=3)
        scenario = structs.replace(scenario, clients=(client,) * 2, stakes=(1, 1))
        for disk, expected in ("lose", [(client, 3)] * has_wal_disk), ("cache", []):
            at = Match(time_ms=simulator.run(scenario).rule_start_times[1] + 200)
            result = simulator.run(add_rules(scenario, [Crash(at=at, nodes=(0,), disk=disk)]))
            assert [(item.client, item.height) for item in result.violations] == expected
            assert result.divergences == ()


def test_the_guide_tells_a_synced_log_from_an_unsynced_one(tmp_path):
    directory = shutil.copytree(CLIENTS_DIRECTORY / "hashicorp-raft/raftkv", tmp_path / "raftkv")
    script = re.findall(r"```sh\n.*\n((?:.+\n)+?)```", GUIDE)[0]
    result = run_with_toolchain("go", script, directory, {}, print)
    assert result.returncode == 0, result.stdout
    campaign, plain, requests = re.findall(r"```toml\n(.*?)```", GUIDE, re.DOTALL)
    campaign += requests
    (directory / "plain.toml").write_text(plain)
    # Snapshots are synced even with -no-sync, so this is not just after one.
    power_loss = Crash(at=Match(time_ms=1500), nodes=(0, 1, 2, 3))
    scenario = structs.replace(load_scenario(directory / "plain.toml"), rules=(power_loss,))

    (directory / "campaign.toml").write_text(campaign)
    fixed = load_simulator(directory)
    try_requests(fixed, 3)
    result = fixed.run(scenario)
    assert (result.ending, result.divergences, result.failures) == ("finished", (), ())

    (directory / "campaign.toml").write_text(campaign.replace("arguments = [", 'arguments = ["-no-sync", '))
    # A recheck also runs the old builds, and that must not count against the fixed ones.
    with observe_task(fixed) as builder:
        result = load_simulator(directory).run(scenario)
    assert (builder.hits.candidates, builder.sink.reports) == ([], [])
    assert result.divergences
