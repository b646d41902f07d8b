"""Later builds rerun every occurrence of a report that no experiment has tied to a stored cause."""

from unittest.mock import Mock

import fake_engine
import pytest
from cluster_harness import get_codes
from fake_engine import Behavior, create_cause, create_reproduction
from msgspec import structs
from test_regression_set import list_records
from test_waiver_properties import GATE, Driver, create_report, list_rerun_scenarios

from forkhunt.cluster import records, tasks
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.worker.executor import _call_engine, derive_seed
from forkhunt.cluster.worker.jobs import Job
from forkhunt.cluster.worker.results import split_outcome
from forkhunt.model.campaign import GateOptions
from forkhunt.model.finding import Cause
from forkhunt.model.work import Analysis, ExploreResult, Observations, Statistics

pytestmark = pytest.mark.slow


SCENARIO_COUNT = 300


def run_frequent_report(cluster, monkeypatch, kind, part_count=1):
    """Run a campaign in which every scenario gives a report, and return its last scenario."""
    monkeypatch.setattr(tuning, "MAX_UNMINIMIZED_REPORTS", 1)
    monkeypatch.setattr(tuning, "EXECUTORS_PER_BASE_BUDGET", 2 // part_count)
    cluster.start_worker("worker-0", 2)
    campaign = cluster.start_campaign(Behavior(constant_report=kind), scenario_limit=SCENARIO_COUNT)
    cluster.wait_until_settled(campaign)
    units = [record.task for record in list_records(cluster, records.UnitIssued)]
    # Depending on the order of the results, the last unit has no second scenario.
    unit = max((item for item in units if item.scenario_limit > 1), key=lambda item: item.first_part)
    return f"{derive_seed(unit.seed, unit.first_part + unit.part_count - 1)}-1"


def complete_campaign(cluster, behavior, **options):
    campaign = cluster.start_campaign(behavior, seed=1, scenario_limit=4, **options)
    return cluster.wait_until_settled(campaign).verdict


@pytest.mark.parametrize("part_count", [1, 2])
@pytest.mark.parametrize("kind", ["client_failure", "lag"])
def test_bug_that_only_a_counted_occurrence_shows_blocks_later_builds(cluster, monkeypatch, kind, part_count):
    last = run_frequent_report(cluster, monkeypatch, kind, part_count)
    assert get_codes(complete_campaign(cluster, Behavior(traps=(last,)), gate=GATE)) == {"report"}
    assert complete_campaign(cluster, Behavior(), gate=GATE).verdict == "clean"


@pytest.mark.parametrize("kind", ["client_failure", "lag"])
def test_occurrences_beyond_the_limit_are_omitted_and_forbid_clean(cluster, monkeypatch, kind):
    monkeypatch.setattr(tuning, "MAX_HITS_PER_CLASS", 40)
    monkeypatch.setattr(tuning, "MAX_KEPT_HITS", 40)
    run_frequent_report(cluster, monkeypatch, kind)
    assert (
        40 <= sum(record.hit_count for record in list_records(cluster, records.HitsKept)) < SCENARIO_COUNT / 2
    )
    assert get_codes(complete_campaign(cluster, Behavior(), gate=GATE)) == {"omitted_hits"}


def test_counted_lags_are_rerun_only_once_a_campaign_blocks_on_them(cluster, worker, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_UNMINIMIZED_REPORTS", 1)
    lenient = Driver(cluster, worker, gate=GateOptions())
    reports = [create_report("blocking_reports", bug, 0) for bug in range(4)]
    for report in reports:
        lenient.submit_result(tasks.ExploreTask, report)
    lenient.settle_campaign()
    assert "rerun" not in cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1))).task_counts
    strict = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1), gate=GATE)).id
    assert list_rerun_scenarios(cluster, worker, strict) == {report.scenario for report in reports}


def test_occurrences_of_a_report_whose_minimization_fails_are_rerun(cluster, worker):
    driver = Driver(cluster, worker)
    report = structs.replace(create_report("none", 1, 0), other_scenarios=(b"2-0", b"3-0"))
    driver.submit_result(tasks.ExploreTask, report)
    cluster.admin.stop_campaign(driver.campaign)
    for _ in range(tuning.MAX_ATTEMPTS):
        worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Failed("out of memory"))
    later = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1))).id
    assert list_rerun_scenarios(cluster, worker, later) == {b"1-0", b"2-0", b"3-0"}
    # Only a minimized form gets the comparison of timings.
    assert "unsaved" in get_codes(cluster.admin.get_verdict(later))


def test_all_occurrences_from_the_search_around_a_report_are_rerun(cluster, worker, monkeypatch):
    driver = Driver(cluster, worker)
    driver.submit_result(tasks.ExploreTask, create_report("none", 1, 0))
    driver.settle_campaign()
    monkeypatch.setattr(tuning, "MAX_SEPARATE_WAIVERS", 0)
    nearby = structs.replace(create_report("none", 1, 1), other_scenarios=(b"2-0",))
    for salt, reports in ((1, (nearby,)), (2, ())):
        campaign = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=salt))).id
        scenarios = list_rerun_scenarios(cluster, worker, campaign, *reports)
    assert scenarios == {b"1-0", b"1-1", b"2-0"}


def test_hits_are_not_rerun_as_submitted_scenarios():
    """Only a submitted scenario counts a failure that needs a Byzantine quorum."""
    task = tasks.RerunTask(id="", build_set="", origin="", batch_kind="hits", batches=())
    engine = Mock()
    _call_engine(engine, Job(task, "nerova", {}, []), (), ())
    assert not engine.rerun.call_args.args[0].has_shadows


def test_occurrences_that_a_failed_search_around_a_report_saw_are_rerun(cluster, worker):
    driver = Driver(cluster, worker)
    driver.submit_result(tasks.ExploreTask, create_report("none", 1, 0))
    driver.settle_campaign()
    second = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1))).id
    failure = tasks.Failed("an exception", observations=Observations(hit_scenarios=(b"2-0",)))
    task = worker.take_task(tasks.RecheckTask)
    for outcome in split_outcome(failure):
        worker.submit_outcome(task, outcome)
    list_rerun_scenarios(cluster, worker, second)
    third = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=2))).id
    assert list_rerun_scenarios(cluster, worker, third) == {b"1-0", b"2-0"}


def test_occurrences_in_the_analysis_of_a_rerun_hit_are_rerun(cluster, worker):
    first = worker.run_clean_campaign()
    second = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1))).id
    cluster.admin.submit_scenarios(first, [b"scenario"])
    for task in worker.poll_tasks(2):
        hits = (create_reproduction(b"scenario", "bug"),) * isinstance(task, tasks.RerunTask)
        worker.submit_outcome(task, tasks.Explored(ExploreResult(Statistics(), candidates=hits)))
    counts = ((create_report("none", 1, 0).identity, 1),)
    observations = Observations(hit_scenarios=(b"1-0",), untested_counts=counts)
    outcome = tasks.Analyzed(Analysis(create_cause("bug")), observations=observations)
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), outcome)
    assert not cluster.admin.get_campaign(second).task_counts
    assert list_rerun_scenarios(cluster, worker, first) == {b"1-0"}


def test_blocked_builds_do_not_rerun_what_the_analysis_of_a_rerun_hit_saw(cluster, worker):
    """Their hits would give further analyses, and those further scenarios, for ever."""
    blocked = worker.save_finding("bug")
    later = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1))).id
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Rechecked(fake_engine.create_fix()))
    hits = (create_reproduction(b"scenario", "bug"),)
    for task in worker.poll_tasks(8):
        worker.submit_outcome(task, tasks.Explored(ExploreResult(Statistics(), candidates=hits)))
    outcome = tasks.Analyzed(
        Analysis(create_cause("bug")), observations=Observations(hit_scenarios=(b"1-0",))
    )
    worker.submit_outcome(worker.take_task(tasks.AnalyzeTask), outcome)
    assert not any(cluster.admin.get_campaign(item).task_counts for item in (blocked, later))
    third = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=2))).id
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Rechecked(fake_engine.create_fix()))
    assert b"1-0" in list_rerun_scenarios(cluster, worker, third)


def test_occurrence_that_each_recheck_of_a_report_returns_is_kept_once(cluster, worker):
    driver = Driver(cluster, worker)
    driver.submit_result(tasks.ExploreTask, create_report("none", 1, 0))
    driver.settle_campaign()
    for salt in (1, 2, 3):
        campaign = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=salt))).id
        observations = Observations(hit_scenarios=(b"1-1",))
        outcome = tasks.Rechecked(fake_engine.create_fix(), observations=observations)
        worker.submit_outcome(worker.take_task(tasks.RecheckTask), outcome)
        worker.pass_reruns(campaign)
    assert sum(record.hit_count for record in list_records(cluster, records.HitsKept)) == 1


def test_each_minimized_failure_without_a_code_path_gets_a_test_of_its_fix(cluster, worker):
    """Two bugs of one assertion can have one backtrace and one kind of trigger."""
    campaign = cluster.start_campaign(scenario_limit=4)
    reports = tuple(create_report("native", bug, 0) for bug in (1, 2))
    outcome = tasks.Explored(ExploreResult(Statistics(), reports=reports))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome)
    cluster.admin.stop_campaign(campaign)
    for _ in reports:
        task = worker.take_task(tasks.MinimizeTask)
        report = cluster.admin.get_report(task.report_id).report
        cause = Cause("", "", ("alpha",), failure="trap in check")
        minimized = structs.replace(report, cause=cause, minimized_scenario=b"minimized " + report.scenario)
        worker.submit_outcome(task, tasks.Minimized(minimized))
    assert [record.is_kept for record in list_records(cluster, records.ReportMinimized)] == [True, True]
