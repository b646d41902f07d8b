"""The merges of a saved finding survive the coordinator that saved it."""

import fake_engine
import pytest
from cluster_harness import ScriptedWorker
from test_grouping import create_cause

from forkhunt.cluster import tasks
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.model.work import Analysis

pytestmark = pytest.mark.slow


def test_next_scheduler_merges_the_findings_that_a_failed_coordinator_saved(cluster, worker, monkeypatch):
    campaign = worker.run_clean_campaign()
    with monkeypatch.context() as patch:
        patch.setattr(grouping, "list_new_decisions", lambda *_: [])
        for cause in create_cause("a", 1, isolation=1), create_cause("b", 2, 1):
            cluster.admin.submit_scenarios(campaign, [repr(cause).encode()])
            worker.complete_unit(worker.take_task(tasks.ScenarioTask), "bug")
            analysis = Analysis(cause, fake_engine.create_reproduction(b"minimized", "bug", 2))
            worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), tasks.Analyzed(analysis))
            while "confirm" in cluster.admin.get_campaign(campaign).task_counts:
                worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
        cluster.stop_nodes("coordinator-0")
    assert not any(finding.merged_into for finding in cluster.admin.list_findings())
    ScriptedWorker(cluster, coordinator="coordinator-1").poll_tasks(0)
    assert any(finding.merged_into for finding in cluster.admin.list_findings())
