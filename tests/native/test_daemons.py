"""The bundled daemons: on real loopback sockets, and in simulated scenarios."""

import socket
import subprocess
from contextlib import ExitStack

import pytest
from msgspec import structs

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.model import abi
from forkhunt.model.scenario import SCENARIO_VERSION, Crash, Match, Partition, Scenario, Skew
from forkhunt.protocols.nerova.wire.daemon import NerovaDaemon
from forkhunt.simulator.simulator import create_simulator
from forkhunt.triage.attribution.black_box import derive_plain_fork_cause
from forkhunt.triage.substitution import is_faulty_client

pytestmark = pytest.mark.slow


CLIENTS = ("go", "rust", "c")
PROTOCOL = load_protocol("nerova")


def create_scenario(clients, **fields) -> Scenario:
    # With equal stakes and three nodes, no height is finalized without every client.
    stakes = (10,) * len(clients)
    return Scenario(
        version=SCENARIO_VERSION, protocol="nerova", clients=clients, stakes=stakes, heights=4, **fields
    )


@pytest.fixture(scope="module")
def daemons(native_builds):
    return load_campaign(native_builds / "campaign.toml")[1]


@pytest.fixture(scope="module")
def simulator(daemons):
    return create_simulator(PROTOCOL, daemons)


def assert_agreement(result) -> None:
    assert (result.ending, result.failures, result.divergences, result.contradictions) == (
        "finished",
        (),
        (),
        (),
    )


def test_daemons_finalize_together_without_the_harness(daemons, tmp_path):
    genesis = tmp_path / "genesis"
    genesis.write_bytes(PROTOCOL.encode_genesis(create_scenario(CLIENTS)))
    with ExitStack() as stack:
        # Bound but not listening, these keep other processes from taking the ports.
        reservations = [stack.enter_context(socket.socket()) for _ in CLIENTS]
        for reservation in reservations:
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
        peers = ",".join(f"127.0.0.1:{reservation.getsockname()[1]}" for reservation in reservations)
        processes = []
        for index, client in enumerate(CLIENTS):
            (tmp_path / client).mkdir()
            options = [
                "--index",
                str(index),
                "--genesis",
                genesis,
                "--data-dir",
                tmp_path / client,
                "--peers",
                peers,
            ]
            # The timeout only turns a hang into a failure.
            command = ["timeout", "120", daemons[client].path, *options]
            processes.append(stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE)))
            stack.callback(processes[-1].terminate)
        chains = []
        for process in processes:
            reports = (line for line in process.stdout if line.startswith(b"finalized "))
            chains.append([next(reports) for _ in range(3)])
    assert chains[0] == chains[1] == chains[2]
    assert chains[0][2].startswith(b"finalized height=3 ")


def test_digest_depends_only_on_the_scenario(simulator, daemons):
    rules = (Partition(nodes=(0, 1), duration_ms=500), Skew(nodes=(2,), offset_ms=-5000))
    scenario = create_scenario(CLIENTS * 2, rules=rules)
    result = simulator.run(scenario)
    assert_agreement(result)
    assert simulator.run(structs.replace(scenario, seed=1)).trace_digest != result.trace_digest
    assert simulator.run(scenario).trace_digest == result.trace_digest
    assert create_simulator(PROTOCOL, daemons).run(scenario).trace_digest == result.trace_digest


@pytest.mark.parametrize("disk", ["lose", "tear"])
def test_daemons_recover_from_power_loss_on_each_others_disks(simulator, disk):
    rules = tuple(
        Crash(at=Match(height=2 + node % 2, type="write"), nodes=(node,), disk=disk, client=CLIENTS[node - 1])
        for node in range(3)
    )
    result = simulator.run(create_scenario(CLIENTS, rules=rules))
    assert_agreement(result)
    assert result.fired_rules == {0, 1, 2}


def test_native_and_webassembly_builds_mix(daemons, clean_builds):
    modules = load_campaign(clean_builds / "campaign.toml")[1]
    builds = {"go": daemons["go"], "rust": modules["rust"], "c": daemons["c"]}
    result = create_simulator(PROTOCOL, builds).run(create_scenario(CLIENTS))
    assert_agreement(result)
    assert min(result.compared_counts.values()) >= 4


def test_witnesses_of_the_native_bugs_diverge_only_on_patched_builds(build_clients, simulator):
    witnesses = sorted(CLIENTS_DIRECTORY.glob("bugs/native-*/witness.toml"))
    assert len(witnesses) == 3
    directory = build_clients([path.parent.name for path in witnesses], runtime="native")
    patched = create_simulator(PROTOCOL, load_campaign(directory / "campaign.toml")[1])
    differences = []
    for scenario in map(load_scenario, witnesses):
        assert_agreement(simulator.run(scenario))
        sides = [(side.value, side.detail) for side in patched.run(scenario).divergences[0].sides]
        differences.append(PROTOCOL.describe_value_difference(*sides[:2]))
    assert differences == ["different stakes", "different accounts", "different accounts"]


def test_timing_deviation_of_a_shadow_does_not_name_a_client(build_clients):
    directory = build_clients(["total-power-wraps"], runtime="native")
    patched = create_simulator(PROTOCOL, load_campaign(directory / "campaign.toml")[1])
    scenario = load_scenario(CLIENTS_DIRECTORY / "bugs/total-power-wraps/witness.toml")
    assert not is_faulty_client(patched, scenario, "rust")
    assert derive_plain_fork_cause(patched, scenario).clients == ("go",)


def test_report_lines_become_records():
    daemon = NerovaDaemon()
    kind, payload = daemon.parse_report(b"finalized height=3 value=ab weights=1,2 detail=cd")
    assert (kind, payload.hex()) == (
        abi.FINALIZE,
        f"03{'00' * 7}0100000002000000ab01{'00' * 7}02{'00' * 7}cd",
    )
    assert daemon.parse_report(b"listening") is None
    for line in (
        b"finalized height=3 value=a weights= detail=",
        b"state height=1 round=4294967296 code=0",
        b"state height=x",
    ):
        with pytest.raises(ValueError):
            daemon.parse_report(line)
