"""The coordinator gives one bug one id, merges findings that evidence ties later, and links reports."""

from unittest.mock import AsyncMock, Mock

import fake_engine
import pytest
from cluster_harness import COORDINATORS, wait_until
from msgspec import structs

from forkhunt.cluster import api, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.model.behavior import Behavior
from forkhunt.model.evidence import CauseLocation, Evidence, Intervention
from forkhunt.model.finding import Report
from forkhunt.model.work import Analysis, ExploreResult, Statistics

pytestmark = pytest.mark.slow


def create_cause(signature, *switches, isolation=0):
    interventions = tuple(Intervention("alpha", (switch,), 0) for switch in switches)
    evidence = Evidence("builds", "alpha", "execution", interventions)
    location = CauseLocation("alpha", f"function_{switches[0]}", "ledger.c", switches[0], "high")
    return structs.replace(
        fake_engine.create_cause(signature), evidence=evidence, locations=(location,), isolation=(isolation,)
    )


@pytest.fixture
def analyze(cluster, worker):
    """Return a function that completes the analysis of a new candidate, by a worker that knows no cause."""
    campaign = worker.run_clean_campaign()

    def complete_analysis(cause, atom_count=2, *, confirms=True, original=None):
        cluster.admin.submit_scenarios(campaign, [repr(cause).encode()])
        worker.complete_unit(worker.take_task(tasks.ScenarioTask), "bug")
        minimized = fake_engine.create_reproduction(b"minimized", "bug", atom_count)
        analysis = Analysis(cause, minimized, original=original)
        worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), tasks.Analyzed(analysis))
        while confirms and "confirm" in cluster.admin.get_campaign(campaign).task_counts:
            worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
        return list(cluster.admin.list_findings(campaign))

    complete_analysis.campaign = campaign
    return complete_analysis


def test_concurrent_analyses_of_one_bug_share_an_id(analyze):
    analyze(create_cause("a", 1, 2))
    (finding,) = analyze(create_cause("a", 2, 3))
    assert (finding.signature, finding.hit_count, finding.locations[0].function) == ("a", 2, "function_1")


def test_identical_evidence_with_another_first_function_gets_no_other_id(analyze):
    analyze(create_cause("a", 1, 2))
    assert [finding.signature for finding in analyze(create_cause("b", 1, 2))] == ["a"]


def test_second_bug_with_the_same_signature_gets_its_own_id(analyze):
    analyze(create_cause("a", 1))
    assert [finding.merged_into for finding in analyze(create_cause("a", 2))] == [None, None]


def list_groups(findings):
    signatures = {finding.id: finding.signature for finding in findings}
    return {finding.signature: signatures[finding.merged_into or finding.id] for finding in findings}


def test_later_evidence_merges_findings_until_an_admin_splits_them(cluster, analyze):
    analyze(create_cause("a", 1))
    analyze(create_cause("b", 2))
    findings = analyze(create_cause("a", 1, 2, isolation=1))
    assert list_groups(findings) == {"a": "a", "b": "a"}
    (merge,) = cluster.admin.get_finding(findings[0].id, None).decisions
    assert merge.actor == "forkhunt"

    cluster.admin.make_decision(api.DecisionRequest("split-1", "split", merge.id, "two bugs"))
    assert list_groups(analyze(create_cause("b", 2, 1, isolation=2))) == {"a": "a", "b": "b"}


def test_better_form_revokes_a_merge(analyze):
    analyze(create_cause("a", 1, isolation=1))
    assert list_groups(analyze(create_cause("b", 2, 1))) == {"a": "a", "b": "a"}
    assert list_groups(analyze(create_cause("b", 2, isolation=1))) == {"a": "a", "b": "b"}


@pytest.mark.parametrize("order", ["abc", "cab", "bca"])
def test_form_with_two_bugs_joins_no_groups_in_any_order(analyze, order):
    causes = create_cause("a", 1, isolation=2), create_cause("b", 2, isolation=1), create_cause("c", 1, 2)
    for signature in order:
        findings = analyze(causes["abc".index(signature)])
    assert list_groups(findings) == {"a": "a", "b": "b", "c": "a"}


def test_finding_shows_its_most_isolated_form_once_that_is_replayed(cluster, worker, analyze):
    analyze(create_cause("a", 1), 5)
    (finding,) = analyze(create_cause("a", 1, isolation=2), 7, confirms=False)
    assert finding.minimized_atom_count == 5
    for _ in range(2):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    (finding,) = analyze(create_cause("a", 1, isolation=1), 3)
    assert (finding.minimized_atom_count, finding.hit_count) == (7, 3)
    assert cluster.admin.get_finding(finding.id, None).minimized.atom_count == 7


def test_report_is_linked_to_the_finding_of_its_bug(cluster, worker, analyze):
    inexact = structs.replace(create_cause("c", 3), evidence=Evidence("builds", "alpha", "consensus"))
    for key, cause in (
        ("same bug", create_cause("a", 1)),
        ("other bug", create_cause("b", 2)),
        ("inexact", inexact),
    ):
        report = Report("deviation", key, "alpha", key, key.encode())
        cluster.admin.submit_scenarios(analyze.campaign, [key.encode()])
        result = ExploreResult(Statistics(), reports=(report,))
        worker.submit_outcome(worker.take_task(tasks.ScenarioTask), tasks.Explored(result))
        minimized = structs.replace(report, cause=cause)
        worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(minimized))

    (finding,) = analyze(structs.replace(create_cause("a", 1), is_fork=True))

    links = {report.key: report.merged_into for report in cluster.admin.list_reports(analyze.campaign)}
    assert links == {"same bug": finding.id, "other bug": None, "inexact": finding.id}


def test_tied_report_is_linked_to_the_finding_of_its_other_suspect(cluster, worker, analyze):
    cause = create_cause("b", 1)
    cause = structs.replace(cause, clients=("beta",), evidence=structs.replace(cause.evidence, client="beta"))
    report = Report("deviation", "tie", None, "tie", b"tie", suspects=("alpha", "beta"))
    cluster.admin.submit_scenarios(analyze.campaign, [b"tie"])
    result = ExploreResult(Statistics(), reports=(report,))
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), tasks.Explored(result))
    worker.submit_outcome(
        worker.take_task(tasks.MinimizeTask), tasks.Minimized(structs.replace(report, cause=cause))
    )
    (finding,) = analyze(create_cause("a", 1))
    assert [item.merged_into for item in cluster.admin.list_reports(analyze.campaign)] == [finding.id]


def test_only_the_first_form_of_a_cause_saves_a_long_original(cluster, analyze):
    event_count = tuning.MAX_FURTHER_ORIGINAL_EVENT_COUNT + 1
    original = structs.replace(fake_engine.create_reproduction(b"long", "bug"), event_count=event_count)
    for cause in (create_cause("a", 1), create_cause("b", 2), create_cause("c", 1, 3)):
        findings = analyze(cause, original=original)
    originals = {item.signature: cluster.admin.get_finding(item.id, None).original for item in findings}
    assert {key: item.scenario for key, item in originals.items()} == {
        "a": b"long",
        "b": b"long",
        "c": b"minimized",
    }


def test_new_bug_in_the_same_function_does_not_take_over_a_finding_of_other_builds(analyze):
    old = create_cause("a", 1)
    analyze(structs.replace(old, evidence=structs.replace(old.evidence, builds_key="old builds")))
    assert len(analyze(old)) == 1
    assert len(analyze(structs.replace(old, behavior=Behavior("different_value", "overflow")))) == 2


def test_finding_that_a_scheduling_pass_saves_is_merged_too(analyze, cluster, worker, monkeypatch):
    analyze(create_cause("a", 1, 2, isolation=1))
    # As if the coordinator failed right after it stored the last confirmation.
    monkeypatch.setattr(
        "forkhunt.cluster.coordinator.scheduling.results.save_confirmed_occurrences", AsyncMock()
    )
    analyze(create_cause("b", 2, 3))
    worker.poll_tasks()
    wait_until(lambda: list_groups(list(cluster.admin.list_findings())) == {"a": "a", "b": "a"})


def test_reports_are_linked_again_only_after_a_change(cluster, worker, analyze, monkeypatch):
    report = Report("deviation", "key", "alpha", "message", b"scenario")
    cluster.admin.submit_scenarios(analyze.campaign, [b"scenario"])
    result = ExploreResult(Statistics(), reports=(report,))
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), tasks.Explored(result))
    minimized = structs.replace(report, cause=create_cause("a", 1))
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(minimized))
    link_reports = Mock(wraps=grouping.link_reports)
    monkeypatch.setattr(grouping, "link_reports", link_reports)

    def get_link():
        return cluster.admin.list_reports(analyze.campaign)[0].merged_into

    assert {get_link() for _ in range(10)} == {None}
    assert link_reports.call_count <= len(COORDINATORS)
    (finding,) = analyze(create_cause("a", 1))
    assert get_link() == finding.id
    (other,) = (item for item in analyze(create_cause("b", 2)) if item.id != finding.id)
    assert get_link() == finding.id
    cluster.admin.make_decision(api.DecisionRequest("merge", "merge", finding.id, "one bug", other.id))
    assert get_link() == other.id
