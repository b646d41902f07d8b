"""No divergence that the harness has seen is forgotten, discarded or filed under the wrong client."""

import pytest
from gate_harness import INPUTS, call_command, call_json_command, wait_until

pytestmark = pytest.mark.slow


FOUR_NODES = "[search]\nnode_counts = [4]\nnode_count_weights = [1]\n"


def count_hits(gate, campaign, client):
    return sum(
        item["hit_count"] for item in gate.list_findings(campaign).values() if client in item["clients"]
    )


def list_reproducing_clients(gate, campaign):
    findings = gate.list_findings(campaign).values()
    return {client for item in findings if item["status"] == "reproduces" for client in item["clients"]}


def test_rare_bug_outlives_the_fix_of_a_frequent_one(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients("hot", "rare"))
    campaign = gate.complete_campaign(path, workspace.write_transfers(5))
    for scenarios in ([workspace.write_transfers(4 * n + 1) for n in range(2, 22)], [INPUTS / "rare.toml"]):
        gate.submit_scenarios(campaign, *scenarios)
        gate.wait_until_settled(campaign)

    path = workspace.write_campaign(workspace.build_clients("rare"))
    assert call_json_command("simulate", path, INPUTS / "rare.toml")["height"] == 1
    gate.assert_verdict(gate.start_campaign(path), "blocked")
    gate.assert_verdict(gate.start_campaign(workspace.write_campaign(workspace.build_clients())), "clean")


@pytest.mark.parametrize("suffix", ["", "-v2"])
def test_submitted_scenario_that_passed_runs_on_later_builds(gate, workspace, suffix):
    path = workspace.write_campaign(workspace.build_clients())
    gate.assert_verdict(gate.complete_campaign(path, INPUTS / "rare.toml"), "clean")
    builds = {name + suffix: path for name, path in workspace.build_clients("rare").items()}
    gate.assert_verdict(gate.start_campaign(workspace.write_campaign(builds)), "blocked")


def test_hit_is_not_counted_under_a_client_on_the_correct_side(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients("go-7352", "c-4099"))
    campaign = gate.complete_campaign(path, workspace.write_transfers(7352))
    gate.submit_scenarios(campaign, *(workspace.write_transfers(7352, seed=seed) for seed in range(1, 13)))
    gate.wait_until_settled(campaign)
    go_hit_count = count_hits(gate, campaign, "go")
    gate.submit_scenarios(campaign, workspace.write_transfers(4099))
    gate.wait_until_settled(campaign)
    assert count_hits(gate, campaign, "go") == go_hit_count
    assert list_reproducing_clients(gate, campaign) == {"c", "go"}

    campaign = gate.complete_campaign(workspace.write_campaign(workspace.build_clients("c-4099")))
    gate.assert_verdict(campaign, "blocked")
    assert list_reproducing_clients(gate, campaign) == {"c"}


def test_finding_of_the_search_does_not_reproduce_on_its_corrected_client(gate, workspace):
    builds = workspace.build_clients("go-small-boundary", "c-65536")
    path = workspace.write_campaign(builds, "scenarios = 1000", FOUR_NODES)
    campaign = gate.complete_campaign(path, workspace.write_transfers(128))
    # Whether or not the search has met this amount.
    gate.submit_scenarios(campaign, workspace.write_transfers(65536))
    gate.wait_until_settled(campaign)
    assert list_reproducing_clients(gate, campaign) == {"c", "go"}

    path = workspace.write_campaign(workspace.build_clients("c-65536"), tables=FOUR_NODES)
    campaign = gate.complete_campaign(path)
    gate.assert_verdict(campaign, "blocked")
    assert list_reproducing_clients(gate, campaign) == {"c"}


def test_divergence_that_a_minimization_meets_is_kept(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients("go-small-boundary", "c-65536"), "scenarios = 3")
    # C is wrong for this amount, and Go for a smaller one that the minimizer tries.
    campaign = gate.complete_campaign(path, workspace.write_transfers(65536))
    assert list_reproducing_clients(gate, campaign) == {"c", "go"}


@pytest.mark.parametrize("name", ["over-budget.toml", "byzantine-c.toml"])
def test_different_execution_is_a_divergence_at_any_byzantine_share(gate, workspace, name):
    path = workspace.write_campaign(workspace.build_clients("magic-0"))
    assert call_json_command("simulate", path, INPUTS / name)["height"] == 1
    campaign = gate.complete_campaign(path, INPUTS / name)
    gate.assert_verdict(campaign, "blocked")
    assert list_reproducing_clients(gate, campaign) == {"c"}


def test_later_wipe_does_not_excuse_a_wrong_value(gate, workspace):
    scenario = workspace.write_scenario(
        '[[rules]]\naction = "submit"\nat = { height = 1, type = "precommit" }\n'
        "transaction.steps = [{ amount = 9173 }]\n"
        '[[rules]]\naction = "crash"\nat = { height = 2, type = "finalize" }\nnodes = [2]\ndisk = "wipe"\n',
        heights=4,
    )
    path = workspace.write_campaign(workspace.build_clients("magic-0"))
    result = call_json_command("simulate", path, scenario)
    assert (result["height"], result["fired_rules"]) == (2, [0, 1])
    gate.assert_verdict(gate.complete_campaign(path, scenario), "blocked")


def test_bug_that_needs_a_process_crash_blocks_until_it_is_fixed(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients("startup-sync-skipped"))
    gate.assert_verdict(gate.complete_campaign(path, INPUTS / "startup-sync-skipped.toml"), "blocked")
    gate.assert_verdict(gate.start_campaign(workspace.write_campaign(workspace.build_clients())), "clean")


def test_fork_beyond_the_fault_budget_is_labelled_and_counted(gate, workspace):
    path, scenario = workspace.write_campaign(workspace.build_clients()), INPUTS / "over-budget-fork.toml"
    assert not call_json_command("simulate", path, scenario)["diverged"]
    assert "fault budget" in call_command("simulate", path, scenario).stdout
    campaign = gate.complete_campaign(path)
    previous_count = gate.get_status(campaign)["statistics"].get("over_budget_fork_count", 0)
    gate.submit_scenarios(campaign, scenario)
    statistics = gate.wait_until_settled(campaign)["statistics"]
    assert statistics.get("over_budget_fork_count") == previous_count + 1
    gate.assert_verdict(campaign, "clean")


def test_wait_on_a_superset_outlasts_the_triage_of_the_subset(gate, workspace):
    builds = workspace.build_clients("magic-0")
    more_builds = builds | {"c-next": workspace.build_clients()["c"]}
    subset, superset = (
        gate.complete_campaign(workspace.write_campaign(item, "scenarios = 3"))
        for item in (builds, more_builds)
    )
    gate.assert_verdict(superset, "clean")
    gate.submit_scenarios(subset, INPUTS / "magic-0.toml")

    def has_seen_the_divergence():
        verdict = gate.query_verdict(subset)
        return verdict["verdict"] == "blocked" or "await confirmation" in str(verdict["reasons"])

    wait_until(has_seen_the_divergence)
    assert gate.query_verdict(superset)["verdict"] != "clean"
    gate.assert_verdict(superset, "blocked")


def test_submitted_upgrade_is_not_silently_omitted_on_renamed_builds(gate, workspace):
    builds = workspace.build_clients()
    previous = workspace.rebuild_client(builds["c"])
    rule = (
        '[[rules]]\naction = "crash"\nat = { height = 1, type = "finalize" }\nnodes = [2]\nclient = "c-2"\n'
    )
    scenario = workspace.write_scenario(rule)
    path = workspace.write_campaign(builds | {"c-2": previous})
    gate.assert_verdict(gate.complete_campaign(path, scenario), "clean")

    older = workspace.rebuild_client(previous)
    renamed = {"go": builds["go"], "rust": builds["rust"], "y": workspace.rebuild_client(older), "x": older}
    gate.assert_verdict(gate.start_campaign(workspace.write_campaign(renamed)), "clean")

    # It cannot read the files of `x`.
    renamed["y"] = workspace.build_clients("trap-on-old-format")["c"]
    verdict = gate.assert_verdict(gate.start_campaign(workspace.write_campaign(renamed)), "incomplete")
    assert [reason["code"] for reason in verdict["reasons"]] == ["rejected"]
    renamed["y"] = workspace.build_clients("second-disk-format")["c"]
    path = workspace.write_campaign(renamed, tables='[search]\nupgrades = [["x", "y"]]\n')
    gate.assert_verdict(gate.start_campaign(path), "clean")
