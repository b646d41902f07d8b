"""A finding or report that was false stays in the log.

See journal/bugs/false-evidence-of-earlier-releases.md.
"""

import pytest
from cluster_harness import create_spec
from fake_engine import HALT, WEAK_EVIDENCE, Behavior, create_fix, write_builds
from msgspec import structs
from test_blocking_reports import FAILURE, submit_reports
from test_reruns import PASSED

from forkhunt.cluster import api, tasks
from forkhunt.model.fixes import FixReason

pytestmark = pytest.mark.slow


UNREPRODUCED = FixReason("unreproduced")


def waive_reasons(cluster, worker, campaign, recheck_reasons=(UNREPRODUCED,), status="inconclusive"):
    """Complete the tasks of `campaign`, and return how many waivers it then needs."""
    while not cluster.admin.get_campaign(campaign).is_settled:
        for task in worker.poll_tasks():
            if isinstance(task, tasks.ExploreTask):
                worker.complete_unit(task)
            elif isinstance(task, tasks.RecheckTask):
                result = create_fix(*recheck_reasons)
                fix = structs.replace(result.fix, status=status)
                worker.submit_outcome(task, tasks.Rechecked(structs.replace(result, fix=fix)))
            else:
                worker.submit_outcome(
                    task, tasks.Minimized(FAILURE) if isinstance(task, tasks.MinimizeTask) else PASSED
                )
    reasons = cluster.admin.get_verdict(campaign).reasons
    for reason in reasons:
        request = api.DecisionRequest(reason.subject + campaign, "waive", reason.subject, "false", campaign)
        cluster.admin.make_decision(request)
    return len(reasons)


def test_finding_that_no_longer_reproduces_needs_one_waiver(cluster, worker):
    worker.save_finding("false")
    counts = [
        waive_reasons(cluster, worker, cluster.start_campaign(Behavior(salt=salt), scenario_limit=4))
        for salt in (1, 2)
    ]
    assert counts == [1, 0]


def test_waiver_of_an_unreproduced_finding_is_shown_and_covers_no_other_doubt(cluster, worker):
    worker.save_finding("false")
    campaigns = (cluster.start_campaign(Behavior(salt=salt), scenario_limit=4) for salt in range(1, 5))
    assert waive_reasons(cluster, worker, next(campaigns)) == 1
    assert waive_reasons(cluster, worker, later := next(campaigns)) == 0
    assert len(cluster.admin.get_verdict(later).waivers) == 1
    for campaign in campaigns:
        assert waive_reasons(cluster, worker, campaign, (UNREPRODUCED, HALT)) == 1


@pytest.mark.parametrize(("reason", "expected"), [(UNREPRODUCED, [1, 0]), (WEAK_EVIDENCE, [1, 1])])
def test_report_that_its_replaced_builds_no_longer_show_needs_one_waiver(cluster, worker, reason, expected):
    waive_reasons(cluster, worker, submit_reports(cluster, worker, FAILURE))
    campaigns = (cluster.start_campaign(Behavior(salt=salt), scenario_limit=4) for salt in (1, 2))
    assert [waive_reasons(cluster, worker, item, (reason,)) for item in campaigns] == expected


@pytest.mark.parametrize("status", ["reproduces", "inconclusive"])
def test_waiver_of_a_shipped_release_does_not_cover_its_unverified_successor(cluster, worker, status):
    waive_reasons(cluster, worker, submit_reports(cluster, worker, FAILURE))
    builds = write_builds(cluster.directory / "inputs", Behavior())
    builds["beta"] = write_builds(cluster.directory / "inputs", Behavior(salt=1))["alpha"]
    campaign = cluster.admin.start_campaign(create_spec(builds, scenario_limit=4), builds).id
    reasons = FixReason("unchanged_culprit", ("alpha",)), FixReason("unverified_successor", ("beta",))
    assert waive_reasons(cluster, worker, campaign, reasons, status) == 2
    verdict = cluster.admin.get_verdict(campaign)
    assert (verdict.verdict, len(verdict.waivers)) == ("clean", 2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a report follows the digest that it names")
def test_report_that_no_longer_reproduces_needs_one_waiver(cluster, worker):
    first = submit_reports(cluster, worker, FAILURE)
    builds = write_builds(cluster.directory / "inputs", Behavior())
    builds["beta"] = write_builds(cluster.directory / "inputs", Behavior(salt=1))["alpha"]
    counts = [waive_reasons(cluster, worker, first)]
    later = cluster.admin.start_campaign(create_spec(builds, scenario_limit=4), builds).id
    assert [*counts, waive_reasons(cluster, worker, later)] == [1, 0]
