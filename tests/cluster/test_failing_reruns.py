"""A stored scenario that cannot run costs only itself."""

import pytest
from cluster_harness import get_codes
from fake_engine import Behavior
from test_reruns import run_campaign

from forkhunt.cluster import api, tasks
from forkhunt.model.work import ExploreResult, Observations, Statistics


def keep_hits(worker, unit, *scenarios):
    observations = Observations(hit_scenarios=scenarios)
    worker.submit_outcome(unit, tasks.Explored(ExploreResult(Statistics()), observations=observations))


@pytest.mark.parametrize("is_submitted", [True, False])
def test_scenarios_beside_one_that_ends_the_executor_still_block(cluster, worker, is_submitted):
    first = cluster.start_campaign(scenario_limit=4)
    scenarios = b"before", b"fatal", b"after"
    if is_submitted:
        cluster.admin.submit_scenarios(first, scenarios)
    else:
        keep_hits(worker, worker.take_task(tasks.ExploreTask), *scenarios)
    status = run_campaign(cluster, Behavior(witnesses={"before": "a", "after": "b"}, exits=("fatal",)))
    assert (status.verdict.verdict, status.verdict.finding_count) == ("blocked", 2)


def test_waiver_of_a_quarantined_rerun_covers_no_hit_that_joins_its_chunk(cluster, worker):
    clean = worker.run_clean_campaign()
    other = cluster.start_campaign(Behavior(salt=1))
    unit = worker.take_task(tasks.ExploreTask)
    cluster.admin.stop_campaign(other)
    keep_hits(worker, unit, b"first")
    for _ in range(3):
        worker.submit_outcome(worker.take_task(tasks.RerunTask), tasks.Failed("out of memory"))
    [reason] = cluster.admin.get_verdict(clean).reasons
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", clean))
    assert cluster.admin.get_verdict(clean).verdict == "clean"
    keep_hits(worker, unit, b"second")
    assert get_codes(cluster.admin.get_verdict(clean)) == {"quarantined"}
