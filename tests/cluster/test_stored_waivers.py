"""Backups of earlier releases keep their ids and waivers. `create_inconclusive_fixture.py` wrote them."""

import json
from pathlib import Path

import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker
from fake_engine import WEAK_EVIDENCE, create_fix

from forkhunt.cluster import tasks
from forkhunt.cluster.admin.backup import restore_backup

FIXTURES = Path(__file__).parent / "fixtures"


@pytest.mark.parametrize("commit", ["bd9548c", "b9eb912", "7df98ba"])
def test_checks_run_again_and_stored_waivers_cover_their_inconclusive_results(stopped_cluster, commit):
    cluster, directory = stopped_cluster, FIXTURES / f"inconclusive-{commit}"
    stored = json.loads((directory / "ids.json").read_text())
    faulty, waived, unwaived = stored["campaigns"].values()
    restore_backup(directory, cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    admin, worker = cluster.admin, ScriptedWorker(cluster)
    assert admin.get_verdict(faulty).findings == stored["findings"]
    assert set(stored["reports"]) == {report.id for report in admin.list_reports(faulty)}
    assert admin.get_campaign(waived).task_counts["recheck"] >= 1

    while any(admin.get_campaign(key).task_counts for key in (faulty, waived, unwaived)):
        for task in worker.poll_tasks(4):
            if isinstance(task, tasks.RecheckTask):
                worker.submit_outcome(task, tasks.Rechecked(create_fix(WEAK_EVIDENCE)))
            elif isinstance(task, tasks.MinimizeTask):
                worker.submit_outcome(task, tasks.Minimized(admin.get_report(task.report_id).report))
            elif isinstance(task, tasks.ScenarioTask):
                worker.complete_unit(task)
            else:
                worker.complete_check(task)

    def list_open_items(campaign):
        return sorted(
            reason.item for reason in admin.get_verdict(campaign).reasons if reason.code != "restored"
        )

    assert list_open_items(unwaived) == stored["findings"] + stored["reports"]
    # The first of these releases did not test the fixes of reports, so nobody has waived those.
    assert list_open_items(waived) == (stored["reports"] if commit == "bd9548c" else [])
    assert sorted(waiver.subject for waiver in admin.get_verdict(waived).waivers) == stored["waivers"]
