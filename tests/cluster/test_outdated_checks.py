"""What an earlier release concluded from a weaker check is checked again."""

from pathlib import Path

from create_fixtures import read_entries, replay_entries
from msgspec import structs

from forkhunt.cluster import records
from forkhunt.cluster.api import BuildReference
from forkhunt.cluster.coordinator.gate.gate import evaluate_gate
from forkhunt.cluster.coordinator.http import views
from forkhunt.cluster.coordinator.state import reruns
from forkhunt.cluster.coordinator.state.reducer import apply_record

# Commit b9eb912 wrote it. Its second campaign was `clean` with the first one's finding `fixed`, a submitted
# scenario of its own, and a waiver of the failing rerun of two others.
FIXTURE = Path(__file__).parent / "fixtures" / "fixed-b9eb912"


def test_stored_rechecks_reruns_and_submitted_scenarios_run_again():
    state = replay_entries(read_entries(FIXTURE))
    first, second = state.campaigns.values()
    builds, [finding] = state.builds[second.build_set], state.findings
    assert [evaluate_gate(state, item).verdict for item in (first, second)] == ["blocked", "incomplete"]
    assert views.get_finding_status(state, builds, finding) == "pending"
    assert reruns.count_tasks(state, builds) == {"recheck": 1, "submitted": 1, "rerun": 4}
    kinds = sorted(task.batch_kind for task in reruns.find_reruns(state, builds))
    assert kinds == ["hits", "reproduction", "submitted", "submitted"]


def test_stored_report_that_did_not_block_runs_again_on_its_own_and_later_builds():
    state = replay_entries(read_entries(FIXTURE.with_name("waiver-b9eb912")))
    [campaign], [builds] = state.campaigns.values(), state.builds.values()
    [lag] = (report for report in builds.reports.values() if not report.is_blocking)
    build_set = structs.replace(builds.build_set, builds={"alpha": BuildReference("0" * 64, "wasm")})
    spec = structs.replace(campaign.spec, build_set=build_set)
    apply_record(state, (0, 0), records.CampaignStarted("later", "later builds", spec, "admin", 0.0))
    for item in state.builds.values():
        assert (lag.report,) in [task.batches for task in reruns.find_reruns(state, item)]
    assert "unfinished rerun tasks: 1" in [
        reason.message for reason in evaluate_gate(state, campaign).reasons
    ]
