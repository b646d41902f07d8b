"""Every verdict waits for the minimizations of other builds, so those do not wait in a small share."""

from functools import partial

import fake_engine
import msgspec
from test_stored_history import WORKER, create_spec, run_task

from benchmarks.memory_cluster import MemoryCluster
from forkhunt.cluster import tasks
from forkhunt.model.finding import Report
from forkhunt.model.work import ExploreResult

EXECUTOR_COUNT = 16


def test_minimizations_that_a_verdict_awaits_get_half_of_the_fleet():
    cluster = MemoryCluster()
    for release in range(4):
        cluster.start_campaign(create_spec(release))
        cluster.run_until_idle(partial(run_task, bug="bug"))
    for release in range(4):
        cluster.start_campaign(create_spec(release, scenario_limit=None))
    campaign = cluster.start_campaign(create_spec(4, scenario_limit=None))
    while "recheck" in cluster.get_status(campaign).task_counts:
        for assignment in cluster.poll_tasks(WORKER, EXECUTOR_COUNT, EXECUTOR_COUNT):
            cluster.submit_outcome(WORKER, assignment.task, *run_task(assignment))
    assignments = cluster.poll_tasks(WORKER, EXECUTOR_COUNT, EXECUTOR_COUNT)
    blocked_id = create_spec(0).build_set.get_id()
    report = Report("client_failure", "", "alpha", "a trap", b"")
    reports = tuple(
        msgspec.structs.replace(report, key=str(index), scenario=b"%d" % index)
        for index in range(EXECUTOR_COUNT)
    )
    for assignment in assignments:
        has_reports = assignment.task.build_set == blocked_id
        result = ExploreResult(fake_engine.create_statistics(4), reports=reports * has_reports)
        cluster.submit_outcome(WORKER, assignment.task, tasks.Explored(result), 1.0)
    messages = [reason.message for reason in cluster.get_status(campaign).verdict.reasons]
    assert f"reports of other builds that await minimization: {EXECUTOR_COUNT}" in messages

    assignments = cluster.poll_tasks(WORKER, EXECUTOR_COUNT, EXECUTOR_COUNT)
    minimization_count = sum(isinstance(item.task, tasks.MinimizeTask) for item in assignments)
    assert minimization_count in (EXECUTOR_COUNT // 2, EXECUTOR_COUNT // 2 + 1)
