"""With real builds, no order of submissions and waivers lets the waiver of one trap cover another."""

from random import Random

import pytest

from forkhunt.files.bundle import read_bundle

pytestmark = pytest.mark.slow


ACCEPTED_AMOUNT, HIDDEN_AMOUNT = 9173, 9183


@pytest.mark.parametrize("seed", range(2))
def test_waivers_of_one_trap_never_cover_the_other(gate, workspace, seed):
    random = Random(seed)
    path = workspace.write_campaign(
        workspace.build_clients("two-traps"), "scenarios = 5", '[search]\nstrategy = "random"\n'
    )
    campaign = gate.start_campaign(path)

    def waive_reports(amount):
        """Waive each report whose minimized scenario has `amount`, and return their number."""
        gate.wait_until_settled(campaign)
        for report in gate.list_blocking_reports(campaign):
            if b"%d" % amount in read_bundle(gate.export_bundle(report["id"])).report.minimized_scenario:
                gate.waive_subject(campaign, report["id"])
                return 1 + waive_reports(amount)
        return 0

    amounts, waiver_count = [HIDDEN_AMOUNT, *[ACCEPTED_AMOUNT] * 5], 0
    random.shuffle(amounts)
    for index, amount in enumerate(amounts):
        gate.submit_scenarios(campaign, workspace.write_transfers(random.randint(1, 9), amount, seed=index))
        waiver_count += waive_reports(ACCEPTED_AMOUNT) if random.random() < 0.5 else 0
    waiver_count += waive_reports(ACCEPTED_AMOUNT)
    gate.assert_verdict(campaign, "incomplete")
    assert waiver_count + waive_reports(HIDDEN_AMOUNT) + waive_reports(ACCEPTED_AMOUNT) == 2
    # The other four submissions of the accepted trap are only similar to the waived one.
    [reason] = gate.assert_verdict(campaign, "incomplete")["reasons"]
    assert reason["code"] == "unexplained"
    gate.waive_subject(campaign, reason["subject"])
    gate.assert_verdict(campaign, "clean")
