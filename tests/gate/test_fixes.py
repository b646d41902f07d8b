"""`fixed` means the same for the gate and for `replay --builds`, and evidence follows a build's digest."""

import pytest
from gate_harness import call_json_command, get_witness

pytestmark = pytest.mark.slow


QUORUM_BUG = "quorum-two-f-plus-one"


def save_finding(gate, workspace, builds, bug):
    """Block `builds` with the witness of `bug`, and return the ids of the findings."""
    path = workspace.write_campaign(builds, "scenarios = 3")
    return gate.assert_verdict(gate.complete_campaign(path, get_witness(bug)), "blocked")["findings"]


def replay_on_builds(gate, finding, path):
    return call_json_command("replay", gate.export_bundle(finding), "--minimized", "--builds", path)


@pytest.mark.parametrize(
    "bug",
    [
        "expiry-signed",
        "memo-size-cap",
        "closed-account-revived",
        QUORUM_BUG,
        "certificate-repeated-signer",
        "finalize-on-prevote-quorum",
        "lock-lost-on-restart",
    ],
)
def test_true_fix_is_fixed_and_clean(gate, workspace, bug):
    findings = save_finding(gate, workspace, workspace.build_clients(bugs=[bug]), bug)
    path = workspace.write_campaign(workspace.build_clients())
    campaign = gate.start_campaign(path)
    gate.assert_verdict(path, "clean")
    assert {finding["status"] for finding in gate.list_findings(campaign).values()} == {"fixed"}
    for finding in findings:
        replay = replay_on_builds(gate, finding, path)
        assert (replay["diverged"], replay["reached_state"]) == (False, True), replay


def test_true_fix_with_a_check_that_no_run_fails_is_clean_once_closed(gate, workspace):
    bug = "second-vote-after-restart"
    findings = save_finding(gate, workspace, workspace.build_clients(bugs=[bug]), bug)
    path = workspace.write_campaign(workspace.build_clients())
    campaign = gate.start_campaign(path)
    verdict = gate.wait_for_verdict(path)
    assert {reason["code"] for reason in verdict["reasons"]} == {"inconclusive"}, verdict
    assert all("no run takes a new condition" in reason["summary"] for reason in verdict["reasons"]), verdict
    # The bug can have several items, and one closure covers only those that are tied to each other.
    for _ in verdict["reasons"]:
        if reasons := gate.wait_for_verdict(path)["reasons"]:
            gate.close_item(campaign, reasons[0]["item"])
    gate.assert_verdict(path, "clean")
    for finding in findings:
        assert not replay_on_builds(gate, finding, path)["diverged"]


def test_true_fix_under_new_names_is_clean(gate, workspace):
    save_finding(gate, workspace, workspace.build_clients(bugs=["expiry-signed"]), "expiry-signed")
    builds = {f"{name}-v2": path for name, path in workspace.build_clients().items()}
    campaign = gate.start_campaign(workspace.write_campaign(builds))
    gate.assert_verdict(campaign, "clean")
    assert {finding["status"] for finding in gate.list_findings(campaign).values()} == {"fixed"}


@pytest.mark.parametrize(
    ("bug", "patch"),
    [
        ("expiry-signed", "trap-on-expiry"),
        ("expiry-signed", "halt-on-transaction"),
        ("applied-height-before-snapshot", "halt-after-restart"),
    ],
)
def test_crash_or_halt_is_no_fix(gate, workspace, bug, patch):
    [finding] = save_finding(gate, workspace, workspace.build_clients(bugs=[bug]), bug)
    path = workspace.write_campaign(workspace.build_clients(patch, bugs=[bug]))
    campaign = gate.start_campaign(path)
    gate.assert_verdict(campaign, "incomplete")
    assert gate.list_findings(campaign)[finding]["status"] == "inconclusive"
    replay = replay_on_builds(gate, finding, path)
    assert (replay["diverged"], replay["reached_state"]) == (False, False), replay

    # Accepting the crash or the halt says nothing about the divergence.
    reports = gate.list_blocking_reports(campaign)
    # Only a majority contradicts the votes of a halted node, so those reports have c as a suspect.
    assert {report["client"] for report in reports} - {None} == {"c"}
    assert all(report["client"] or "c" in report["suspects"] for report in reports), reports
    for report in reports:
        gate.waive_subject(campaign, report["id"])
    gate.assert_verdict(campaign, "incomplete")


# From the buggy builds, the correct ones and a function that rebuilds, to the next set of builds.
LAYOUTS = {
    "beside-the-fix": lambda old, new, rebuild: new | {"rust-previous": old["rust"]},
    "same-name": lambda old, new, rebuild: old | {"go": rebuild(old["go"])},
    "renamed": lambda old, new, rebuild: {"c": old["c"], "go": rebuild(old["go"]), "rust-v2": old["rust"]},
    "renamed-and-rebuilt": lambda old, new, rebuild: {
        f"{name}-v2": rebuild(path) for name, path in old.items()
    },
    "rebuilt-beside-the-fix": lambda old, new, rebuild: new | {"rust-previous": rebuild(old["rust"])},
    "swapped-names": lambda old, new, rebuild: {"c": rebuild(old["c"]), "go": old["rust"], "rust": old["go"]},
    "subset": lambda old, new, rebuild: {"first": old["go"], "second": old["rust"]},
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_build_with_the_bug_blocks_under_any_name(gate, workspace, layout):
    old = workspace.build_clients(bugs=[QUORUM_BUG])
    findings = save_finding(gate, workspace, old, QUORUM_BUG)
    builds = LAYOUTS[layout](old, workspace.build_clients(), workspace.rebuild_client)
    path = workspace.write_campaign(builds, "scenarios = 3")
    campaign = gate.complete_campaign(path)
    gate.assert_verdict(campaign, "blocked")
    for finding in findings:
        assert gate.list_findings(campaign)[finding]["status"] == "reproduces"


@pytest.mark.parametrize("layout", LAYOUTS)
def test_replay_finds_the_bug_under_any_name(workspace, tmp_path, layout):
    old, bundle = workspace.build_clients(bugs=[QUORUM_BUG]), tmp_path / "fork.bundle"
    call_json_command("simulate", workspace.write_campaign(old), get_witness(QUORUM_BUG), "--output", bundle)
    builds = LAYOUTS[layout](old, workspace.build_clients(), workspace.rebuild_client)
    replay = call_json_command("replay", bundle, "--builds", workspace.write_campaign(builds))
    assert replay["diverged"] or not replay["reached_state"], replay


@pytest.mark.parametrize("has_old_build", [True, False])
def test_removal_of_the_correct_builds_is_no_fix(gate, workspace, has_old_build):
    builds = workspace.build_clients("rare-credit")
    path = workspace.write_campaign(builds, "scenarios = 3")
    gate.assert_verdict(gate.complete_campaign(path, workspace.write_transfers(9173)), "blocked")
    first = builds["c"] if has_old_build else workspace.rebuild_client(builds["c"])
    path = workspace.write_campaign({"c": first, "c-next": workspace.rebuild_client(first)}, "scenarios = 5")
    campaign = gate.complete_campaign(path)
    gate.assert_verdict(campaign, "incomplete")
    assert [finding["status"] for finding in gate.list_findings(campaign).values()] == ["inconclusive"]


def test_fix_of_a_bug_that_the_majority_shares_is_fixed_and_clean(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients("shared-quorum"), "scenarios = 30")
    gate.assert_verdict(gate.complete_campaign(path), "blocked")
    campaign = gate.start_campaign(workspace.write_campaign(workspace.build_clients(), "scenarios = 5"))
    gate.assert_verdict(campaign, "clean")
    assert {finding["status"] for finding in gate.list_findings(campaign).values()} == {"fixed"}


def test_new_bug_in_the_same_function_does_not_take_over_a_fixed_finding(gate, workspace):
    def complete_campaign(patch, amount):
        step = f'{{ kind = "bond", target = "node:0", amount = {amount} }}'
        rule = f'[[rules]]\naction = "submit"\ntransaction.steps = [{step}]\n'
        path = workspace.write_campaign(
            workspace.build_clients(patch), "scenarios = 1", '[search]\nstrategy = "twins"\n'
        )
        return gate.complete_campaign(path, workspace.write_scenario(rule))

    old_findings = gate.list_findings(complete_campaign("go-bond", 9183)).keys()
    campaign = complete_campaign("go-bond-other", 1 << 62)
    findings = gate.list_findings(campaign)
    assert {findings[key]["status"] for key in old_findings} == {"fixed"}, findings
    assert {findings[key]["status"] for key in findings.keys() - old_findings} == {"reproduces"}


def test_closure_holds_for_later_releases_until_the_bug_returns(gate, workspace):
    """Two builds of one client give no evidence of a fix, because both can have the bug."""
    faulty, correct = workspace.build_clients("rare-credit"), workspace.build_clients()

    def complete_campaign(builds, *scenarios):
        return gate.complete_campaign(workspace.write_campaign(builds, "scenarios = 3"), *scenarios)

    [finding] = gate.assert_verdict(complete_campaign(faulty, workspace.write_transfers(9173)), "blocked")[
        "findings"
    ]
    others = {"go": correct["go"], "rust": correct["rust"]}
    campaign = complete_campaign(others)
    [reason] = gate.assert_verdict(campaign, "incomplete")["reasons"]
    assert (reason["code"], reason["item"], reason["clients"]) == ("inconclusive", finding, ["c"])
    gate.close_item(campaign, finding)
    later = complete_campaign({name: workspace.rebuild_client(path) for name, path in others.items()})
    for key in (campaign, later):
        assert [closure["subject"] for closure in gate.assert_verdict(key, "clean")["closures"]] == [finding]
    reverted = complete_campaign(others | {"c": workspace.rebuild_client(faulty["c"])})
    assert gate.assert_verdict(reverted, "blocked")["closures"] == []
