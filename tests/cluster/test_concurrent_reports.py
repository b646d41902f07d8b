"""Results that are recorded in one round of the log do not see each other."""

from pathlib import Path

import pytest
from create_fixtures import read_entries, replay_entries
from create_waiver_fixture import submit_concurrent_reports
from msgspec import structs

from forkhunt.cluster import api, records
from forkhunt.cluster.coordinator.gate.gate import evaluate_gate
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.coordinator.state.regression_set import count_required_scenarios
from forkhunt.model.campaign import GateOptions

OLD_LOGS = [Path(__file__).parent / "fixtures" / f"waiver-{commit}" for commit in ("bd9548c", "b9eb912")]


def test_two_bugs_with_one_symptom_in_one_log_round_need_two_waivers(cluster, worker):
    campaign = submit_concurrent_reports(cluster, worker)
    for index in range(2):
        [reason] = cluster.admin.get_verdict(campaign).reasons
        cluster.admin.make_decision(
            api.DecisionRequest(str(index), "waive", reason.subject, "known", campaign)
        )
    assert cluster.admin.get_verdict(campaign).verdict == "clean"


@pytest.mark.parametrize("directory", OLD_LOGS, ids=lambda path: path.name)
def test_old_waiver_covers_neither_the_second_record_nor_the_untested_occurrences(directory):
    state = replay_entries(read_entries(directory))
    [campaign], [builds] = state.campaigns.values(), state.builds.values()
    for index, task_id in enumerate([key for unfinished in builds.tasks.values() for key in unfinished]):
        record = records.TaskCompleted(builds.id, task_id, "worker", 0, check_version=records.CHECK_VERSION)
        apply_record(state, (1, index), record)
    reasons = []
    while (verdict := evaluate_gate(state, campaign)).reasons and len(reasons) < 4:
        reasons.append(reason := verdict.reasons[0])
        waiver = api.Decision(reason.subject, "waive", reason.subject, builds.digest_key, "known", "admin", 0)
        apply_record(state, (0, len(reasons)), records.DecisionMade(waiver))
    assert (verdict.verdict, reasons[-1].code) == ("clean", "unexplained")
    waived = (
        builds.reports[subject] for subject in state.waivers[builds.digest_key] if subject in builds.reports
    )
    assert {report.message[-2] for report in waived} == {"1", "2"}


@pytest.mark.parametrize("directory", OLD_LOGS, ids=lambda path: path.name)
def test_old_lag_is_kept_for_reruns_once_a_campaign_blocks_on_it(directory):
    state = replay_entries(read_entries(directory))
    [campaign], [builds] = state.campaigns.values(), state.builds.values()
    kept_count = count_required_scenarios(state, builds, "report")
    spec = structs.replace(campaign.spec, gate=GateOptions(blocking_reports=("lag",)))
    apply_record(state, (0, 0), records.CampaignStarted("strict", builds.id, spec, "admin", 0))
    assert count_required_scenarios(state, builds, "report") == kept_count + 1
