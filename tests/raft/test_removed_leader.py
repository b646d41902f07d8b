"""A stall that only go.etcd.io/raft has is reported, and its cause is the missing commit index in votes."""

from pathlib import Path

import pytest
from msgspec import structs

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.model.scenario_codec import encode_scenario

pytestmark = pytest.mark.slow


RELEASES = CLIENTS_DIRECTORY / "raft" / "releases"
SCENARIO = load_scenario(RELEASES / "removed-leader.toml")


@pytest.mark.parametrize("clients", [("go", "go"), ("go", "rust"), ("rust", "go")], ids="-".join)
def test_stall_names_go_unless_its_votes_carry_the_commit_index(build_clients, load_engine, clients):
    scenario = structs.replace(SCENARIO, clients=clients)
    engine = load_engine(build_clients(protocol="raft"))
    (report,) = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    assert (report.kind, report.client, report.is_blocking) == ("stall", "go", True)

    patched = load_engine(build_clients(protocol="raft", patches=[RELEASES / "commit-in-votes.patch"]))
    result = patched.simulator.run(scenario)
    assert (result.ending, result.fired_rules) == ("finished", {0, 1, 2})


def test_stall_that_needs_both_builds_names_the_one_that_stalls_alone(build_clients, load_engine):
    scenario = load_scenario(Path(__file__).with_name("removed-leader-and-crash.toml"))
    engine = load_engine(build_clients(protocol="raft"))
    (report,) = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    assert (report.culprits, report.blame, report.is_blocking) == (("go",), "substitution", True)


def test_stall_after_a_crash_has_undone_a_removal_is_allowed(build_clients, load_engine):
    """All nodes have finalized the same heights, and still disagree on the membership."""
    scenario = load_scenario(Path(__file__).with_name("removal-undone-by-a-crash.toml"))
    simulator = load_engine(build_clients(protocol="raft")).simulator
    state = simulator.run(scenario).stalled_state
    assert len(set(state.heights.values())) == 1
    assert simulator.protocol.is_stall_allowed(scenario, state)
