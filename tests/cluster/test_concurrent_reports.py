"""Results that are recorded in one round of the log do not see each other."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

from cluster_harness import ScriptedWorker

from forkhunt.cluster import api, tasks
from forkhunt.cluster.coordinator.results import ResultRecorder
from forkhunt.model.finding import Report
from forkhunt.model.work import ExploreResult, Statistics


def test_two_bugs_with_one_symptom_in_one_log_round_need_two_waivers(cluster, worker, monkeypatch):
    campaign = worker.run_clean_campaign()
    cluster.admin.submit_scenarios(campaign, [b"1", b"2"])
    submitted = [worker.take_task(tasks.ScenarioTask) for _ in range(2)]
    barrier, record_submission = asyncio.Barrier(2), ResultRecorder.record_submission

    async def record_together(*arguments):
        await barrier.wait()
        await record_submission(*arguments)

    def submit_report(line):
        message = f"trap in main\n  at main (main.c:{line + 1})"
        report = Report(
            "client_failure", "alpha: trap in main", "alpha", message, b"%d" % line, is_variant=True
        )
        outcome = tasks.Explored(ExploreResult(Statistics(), reports=(report,)))
        ScriptedWorker(cluster, f"machine/{line}").submit_outcome(submitted[line], outcome)

    with monkeypatch.context() as patch, ThreadPoolExecutor(2) as pool:
        patch.setattr(ResultRecorder, "record_submission", record_together)
        list(pool.map(submit_report, range(2)))
    while cluster.admin.get_campaign(campaign).task_counts:
        task = worker.take_task(tasks.MinimizeTask)
        worker.submit_outcome(task, tasks.Minimized(cluster.admin.get_report(task.report_id).report))
    for index in range(2):
        [reason] = cluster.admin.get_verdict(campaign).reasons
        cluster.admin.make_decision(
            api.DecisionRequest(str(index), "waive", reason.subject, "known", campaign)
        )
    assert cluster.admin.get_verdict(campaign).verdict == "clean"
