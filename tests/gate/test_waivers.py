"""A waiver accepts one cause, and no other bug with the same symptom."""

import pytest
from gate_harness import INPUTS

pytestmark = pytest.mark.slow


def waive_reports(gate, campaign):
    gate.wait_until_settled(campaign)
    subjects = {report["id"] for report in gate.list_blocking_reports(campaign)}
    assert subjects
    for subject in subjects:
        gate.waive_subject(campaign, subject)


@pytest.mark.parametrize(
    ("patch", "first", "second"),
    [("two-halts", "transfer.toml", "bond.toml"), ("two-traps", "transfer.toml", "transfer-9183.toml")],
)
def test_waiver_covers_later_occurrences_of_its_bug_only(gate, workspace, patch, first, second):
    path = workspace.write_campaign(workspace.build_clients(patch), "scenarios = 5")
    campaign = gate.complete_campaign(path, INPUTS / first)
    waive_reports(gate, campaign)
    gate.submit_scenarios(campaign, workspace.write_transfers(1, 9173, seed=7))
    gate.wait_until_settled(campaign)
    if patch == "two-traps":  # The waiver of a failure covers only its own scenario.
        [reason] = gate.assert_verdict(campaign, "incomplete")["reasons"]
        assert reason["code"] == "unexplained"
        gate.waive_subject(campaign, reason["subject"])
    gate.assert_verdict(campaign, "clean")

    gate.submit_scenarios(campaign, INPUTS / second)
    gate.wait_until_settled(campaign)
    gate.assert_verdict(campaign, "incomplete")
    waive_reports(gate, campaign)
    gate.assert_verdict(campaign, "clean")


def test_waiver_of_one_missing_check_does_not_cover_another(gate, workspace):
    triage = INPUTS.parents[1] / "triage"
    builds = workspace.build_clients(str(triage / "patches/two-deviations"))
    path = workspace.write_campaign(builds, "scenarios = 5", '[search]\nstrategy = "random"\n')
    campaign = gate.complete_campaign(path, triage / "scenarios/defect-late.toml")
    waive_reports(gate, campaign)
    gate.assert_verdict(campaign, "clean")
    gate.submit_scenarios(campaign, triage / "scenarios/defect-parent.toml")
    gate.wait_until_settled(campaign)
    gate.assert_verdict(campaign, "incomplete")


def test_waiver_uncovers_another_bug_that_was_seen_before_it(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients("two-traps"), "scenarios = 5")
    campaign = gate.complete_campaign(path, INPUTS / "transfer.toml", INPUTS / "transfer-9183.toml")
    for _ in range(2):
        gate.assert_verdict(campaign, "incomplete")
        assert len(gate.list_blocking_reports(campaign)) == 1
        waive_reports(gate, campaign)
    gate.assert_verdict(campaign, "clean")


def test_waiver_does_not_cover_another_bug_in_the_reruns_of_submitted_scenarios(gate, workspace):
    path = workspace.write_campaign(workspace.build_clients(), "scenarios = 5")
    gate.complete_campaign(path, INPUTS / "transfer.toml", INPUTS / "bond.toml")
    campaign = gate.complete_campaign(
        workspace.write_campaign(workspace.build_clients("two-halts"), "scenarios = 5")
    )
    waive_reports(gate, campaign)
    gate.assert_verdict(campaign, "incomplete")
