"""What readers see of reports, their links and their waivers."""

from unittest.mock import Mock

import pytest
from test_blocking_reports import FAILURE, submit_reports
from test_grouping import analyze, create_cause  # noqa: F401

from forkhunt.cluster import api, tasks
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.cluster.coordinator.state.state import BuildState, CoordinatorState
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.model.evidence import BrokenRule
from forkhunt.model.finding import Cause, Report
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


def connect_reader(cluster, client):
    issue_certificate(cluster.directory / "tls", "team", "reader", client)
    return cluster.connect_client("coordinator-0", "team")


@pytest.mark.parametrize(("client", "has_details"), [("alpha", True), ("beta", False)])
def test_limited_reader_sees_each_waiver_and_the_details_of_its_own(cluster, worker, client, has_details):
    campaign = submit_reports(cluster, worker, FAILURE)
    task = worker.take_task(tasks.MinimizeTask)
    worker.submit_outcome(task, tasks.Minimized(FAILURE))
    waiver = cluster.admin.make_decision(
        api.DecisionRequest("secret", "waive", task.report_id, "secret", campaign)
    )
    verdict = connect_reader(cluster, client).get_verdict(campaign)
    [shown] = verdict.waivers
    assert (verdict.verdict, shown.actor, shown == waiver) == ("clean", "admin", has_details)
    assert ("secret" in repr(shown), task.report_id in repr(shown)) == (has_details, has_details)


def test_limited_reader_gets_no_link_to_a_hidden_finding(cluster, worker, analyze):  # noqa: F811
    [finding] = analyze(cause := create_cause("a", 1))
    report = Report(
        "deviation", "key", None, "alpha or beta", b"votes", suspects=("alpha", "beta"), cause=cause
    )
    cluster.admin.submit_scenarios(analyze.campaign, [b"votes"])
    outcome = tasks.Explored(ExploreResult(Statistics(), reports=(report,)))
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), outcome)
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(report))
    summaries = [
        reader.list_reports(analyze.campaign)[0]
        for reader in (cluster.admin, connect_reader(cluster, "beta"))
    ]
    assert [(item.merged_into, item.has_hidden_cause) for item in summaries] == [
        (finding.id, False),
        (None, True),
    ]


def test_comparisons_of_causes_grow_linearly_with_the_reports(monkeypatch):
    monkeypatch.setattr(grouping, "compare_causes", compare_causes := Mock(wraps=grouping.compare_causes))
    call_counts = []
    for cause_count in (100, 200):
        builds = BuildState("builds", api.BuildSet("fake", 1, {}), "key")
        for index in range(cause_count):
            for prefix in "ab":
                builds.report_causes[f"{prefix}{index}"] = Cause(
                    f"{prefix}{index}", "", ("alpha",), failure=f"error {index}"
                )
        compare_causes.reset_mock()
        links = grouping.link_reports(CoordinatorState(), builds)
        assert links == {f"b{index}": f"a{index}" for index in range(cause_count)}
        call_counts.append(compare_causes.call_count)
    assert call_counts[1] < 2.5 * call_counts[0]


def test_violation_is_not_linked_to_an_unrelated_failure():
    builds = BuildState("builds", api.BuildSet("fake", 1, {}), "key")
    builds.report_causes["a"] = Cause("a", "", ("alpha",), is_fork=True, failure="panic: a stale lock")
    builds.report_causes["b"] = Cause("b", "", ("alpha",), is_fork=True, broken_rule=BrokenRule("lock"))
    assert grouping.link_reports(CoordinatorState(), builds) == {}
