"""A later campaign ends the `clean` of a finished release at most once, however its evidence arrives."""

from itertools import groupby

import fake_engine
import pytest
from cluster_harness import ScriptedWorker, is_background_check
from fake_engine import Behavior

from forkhunt.cluster import tasks
from forkhunt.cluster.batches import create_hit_batches
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


def submit_hit(cluster, unit, scenario: bytes) -> None:
    batches = create_hit_batches([scenario])
    outcome = tasks.Explored(ExploreResult(Statistics()), is_final=False, hit_batches=batches)
    ScriptedWorker(cluster).submit_outcome(unit, outcome)  # The worker of `unit` keeps its lease.


def test_finished_release_is_incomplete_once_while_a_later_campaign_adds_evidence(cluster, worker):
    release = worker.run_clean_campaign()
    later = cluster.start_campaign(Behavior(salt=1))
    unit = worker.take_task(tasks.ExploreTask)
    verdicts = [cluster.admin.get_verdict(release).verdict]
    for index in range(3):
        submit_hit(cluster, unit, b"%d" % index)
        verdicts.append(cluster.admin.get_verdict(release).verdict)
        if index == 1:
            cluster.admin.stop_campaign(later)  # Its unit still runs.
        for task in filter(is_background_check, assigned := worker.poll_tasks(2)):
            worker.complete_check(task)
        for task in assigned:
            if isinstance(task, tasks.ExploreTask):
                worker.complete_unit(task)
        status = cluster.admin.get_campaign(release)
        verdicts.append(status.verdict.verdict)
        assert later in status.verdict.reasons[0].message and not status.is_settled
    worker.complete_unit(unit)
    verdicts.append(cluster.admin.get_verdict(release).verdict)
    assert [verdict for verdict, _ in groupby(verdicts)] == ["clean", "incomplete", "clean"]
    assert cluster.admin.get_campaign(release).is_settled


@pytest.mark.parametrize("is_started_again", [False, True])
def test_revival_ends_the_wait_but_not_the_checks(cluster, worker, is_started_again):
    release = worker.run_clean_campaign()
    cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    submit_hit(cluster, unit := worker.take_task(tasks.ExploreTask), b"first")
    worker.pass_reruns(release)
    [reason] = cluster.admin.get_verdict(release).reasons
    assert reason.command == f"forkhunt campaign revive {release}"
    if is_started_again:
        cluster.start_campaign(scenario_limit=4)
    else:
        cluster.admin.revive_campaign(release)
    assert cluster.admin.get_verdict(release).verdict == "clean"
    submit_hit(cluster, unit, b"second")
    assert cluster.admin.get_verdict(release).verdict == "incomplete"


def test_later_campaign_without_evidence_leaves_a_release_clean(cluster, worker):
    release = worker.run_clean_campaign()
    cluster.start_campaign(Behavior(salt=1))
    outcome = tasks.Explored(ExploreResult(fake_engine.create_statistics(4)))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome)
    status = cluster.admin.get_campaign(release)
    assert (status.verdict.verdict, status.is_settled) == ("clean", True)
