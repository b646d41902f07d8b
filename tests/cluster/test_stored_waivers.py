"""Backups of earlier releases keep their ids and waivers. `create_inconclusive_fixture.py` wrote them."""

import json
from pathlib import Path

import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker
from fake_engine import WEAK_EVIDENCE, create_fix
from msgspec import structs

from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.backup import restore_backup
from forkhunt.cluster.coordinator.scheduling import report_writer
from forkhunt.model.evidence import Evidence, Intervention
from forkhunt.model.finding import Cause, Report
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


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


@pytest.mark.parametrize(("scenario", "switch"), [(b"a", 2), (b"other", 1), (b"other", 2)])
def test_waiver_covers_its_cause_although_this_release_calls_it_a_tie(
    cluster, worker, monkeypatch, scenario, switch
):
    def submit_report(report, switch):
        cluster.admin.submit_scenarios(campaign, [report.message.encode()])
        outcome = tasks.Explored(ExploreResult(Statistics(), reports=(report,)))
        worker.submit_outcome(worker.take_task(tasks.ScenarioTask), outcome)
        evidence = Evidence("builds", "alpha", "consensus", (Intervention("alpha", (switch,), 0),))
        minimized = structs.replace(report, cause=Cause("", "", ("alpha",), evidence=evidence))
        if cluster.admin.get_campaign(campaign).task_counts:
            worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(minimized))

    campaign, named = worker.run_clean_campaign(), Report("deviation", "alpha: votes", "alpha", "old", b"a")
    with monkeypatch.context() as patch:
        patch.setattr(report_writer, "CHECK_VERSION", 4)
        submit_report(named, 1)
    [reason] = cluster.admin.get_verdict(campaign).reasons
    cluster.admin.make_decision(api.DecisionRequest("waiver", "waive", reason.subject, "known", campaign))
    submit_report(
        Report("deviation", "alpha: votes", None, "new", scenario, suspects=("alpha", "beta")), switch
    )
    is_other_bug = (scenario, switch) == (b"other", 2)
    assert cluster.admin.get_verdict(campaign).verdict == ("incomplete" if is_other_bug else "clean")
