"""What an earlier release concluded from a weaker check is checked again."""

from pathlib import Path

from create_fixtures import read_entries, replay_entries

from forkhunt.cluster.coordinator import reruns, views
from forkhunt.cluster.coordinator.gate import evaluate_gate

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
