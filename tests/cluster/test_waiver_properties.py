"""In any order of results and waivers, a waiver covers only its bug, and a few waivers cover all of it."""

from random import Random

import fake_engine
import pytest
from cluster_harness import COORDINATORS, get_codes, is_background_check
from fake_engine import Behavior
from msgspec import structs

from forkhunt.cluster import api, tasks
from forkhunt.cluster.batches import select_scenarios
from forkhunt.cluster.coordinator import tuning
from forkhunt.model.campaign import GateOptions
from forkhunt.model.code_path import CodePath
from forkhunt.model.evidence import Evidence, Intervention
from forkhunt.model.finding import Cause, Report
from forkhunt.model.work import ExploreResult, Observations, Statistics

pytestmark = pytest.mark.slow


GATE = GateOptions(blocking_reports=("lag",))
EVIDENCE_KINDS = ("switches", "backtrace", "none", "blocking_reports", "code_path", "native")


def create_report(evidence_kind, bug, index):
    """All bugs of one `evidence_kind` have one symptom."""
    scenario = b"%d-%d" % (bug, index)
    if evidence_kind == "blocking_reports":
        return Report("lag", "protocol", None, "a node lags", scenario)
    frames = "".join(f"\n  at {name} (a.c:1)" for name in ("check", "mix", "hash", f"caller_{bug}"))
    message = "trap in check" + frames * (evidence_kind == "backtrace")
    if evidence_kind in ("code_path", "native"):
        message += "\n  at check (a.c:1)"
    return Report("client_failure", evidence_kind, "alpha", message, scenario)


def get_bug(report):
    return int(report.scenario.partition(b"-")[0])


class Driver:
    """A worker and an admin of one campaign."""

    def __init__(self, cluster, worker, behavior=None, gate=GATE):
        self._admin, self._worker = cluster.admin, worker
        self.campaign = cluster.start_campaign(behavior, gate=gate)
        self.waiver_count = 0

    def submit_result(self, task_type, *reports, **observations):
        """Run tasks, up to one of `task_type`, which gives `reports`."""
        if task_type is tasks.ScenarioTask:
            self._admin.submit_scenarios(self.campaign, [repr(reports).encode()])
        while not isinstance(task := self._worker.take_task(tasks.BaseTask), task_type):
            self._complete_task(task)
        self._complete_task(task, *reports, **observations)

    def settle_campaign(self):
        self.submit_result(tasks.ExploreTask)
        self._admin.stop_campaign(self.campaign)
        while self._admin.get_campaign(self.campaign).task_counts:
            self._complete_task(self._worker.take_task(tasks.BaseTask))

    def waive_reasons(self, bugs, *, waives_unexplained):
        """Waive until only other reasons remain, and return the verdict."""

        def is_accepted(reason):
            if reason.code == "report":
                return get_bug(self._admin.get_report(reason.subject).report) in bugs
            return reason.code == "unexplained" and waives_unexplained

        while reasons := list(
            filter(is_accepted, (verdict := self._admin.get_verdict(self.campaign)).reasons)
        ):
            self.waiver_count += 1
            request_id = f"{self.campaign}-{self.waiver_count}"
            self._admin.make_decision(
                api.DecisionRequest(request_id, "waive", reasons[0].subject, "known", self.campaign)
            )
        return verdict

    def _complete_task(self, task, *reports, **observations):
        if isinstance(task, tasks.RecheckTask):
            self._worker.complete_check(task, reports=reports)
            return
        if not isinstance(task, tasks.MinimizeTask):
            result = ExploreResult(fake_engine.create_statistics(4), reports=reports)
            self._worker.submit_outcome(
                task, tasks.Explored(result, observations=Observations(**observations))
            )
            return
        report = self._admin.get_report(task.report_id).report
        if report.key == "switches":
            # Switch 100 is on the way from every bug to the symptom.
            repairs = tuple(Intervention("alpha", (switch,), 0) for switch in (100, get_bug(report)))
            evidence = Evidence("builds", "alpha", "consensus", repairs)
            report = structs.replace(report, cause=Cause("", "", ("alpha",), evidence=evidence))
        if report.key in ("switches", "backtrace"):
            report = structs.replace(report, code_path=CodePath(b"\1", ("check",), ("check",), b"\1"))
        if report.key == "code_path":
            sites = bytes([1 << get_bug(report)])
            report = structs.replace(report, code_path=CodePath(sites, (), (), sites))
        self._worker.submit_outcome(task, tasks.Minimized(report))


@pytest.mark.parametrize("seed", range(18))
def test_no_order_of_results_and_waivers_of_other_bugs_gives_clean(cluster, worker, seed):
    random, driver = Random(seed), Driver(cluster, worker)
    kind = EVIDENCE_KINDS[seed % 4 if seed < 12 else 4 + seed % 2]
    accepted = [create_report(kind, random.choice((1, 2)), index) for index in range(random.randint(1, 8))]
    unrelated = Report("deviation", "another symptom", "beta", "a vote differs", b"3-0")
    reports = [hidden := create_report(kind, 0, 0), *accepted, unrelated]
    random.shuffle(reports)
    for index, report in enumerate(reports):
        driver.submit_result(random.choice((tasks.ExploreTask, tasks.ScenarioTask)), report)
        if random.random() < 0.5:
            driver.waive_reasons({1, 2, 3}, waives_unexplained=index < reports.index(hidden))
    driver.settle_campaign()
    verdict = driver.waive_reasons({1, 2, 3}, waives_unexplained=False)
    assert verdict.verdict == "incomplete"
    assert get_codes(verdict) <= ({"report"} if kind == "switches" else {"report", "unexplained"})
    assert all(cluster.connect_client(name).get_verdict(driver.campaign) == verdict for name in COORDINATORS)
    assert driver.waive_reasons({0, 1, 2, 3}, waives_unexplained=True).verdict == "clean"


@pytest.mark.parametrize("task_type", [tasks.ExploreTask, tasks.ScenarioTask])
@pytest.mark.parametrize("kind", EVIDENCE_KINDS)
def test_frequent_bug_needs_few_waivers(cluster, worker, kind, task_type):
    driver = Driver(cluster, worker)
    for index in range(10):
        driver.submit_result(task_type, create_report(kind, 1, index))
    driver.settle_campaign()
    assert driver.waive_reasons({1}, waives_unexplained=True).verdict == "clean"
    # The last waiver is that of the `unexplained` occurrences.
    assert driver.waiver_count == 1 + (
        1 if kind in ("switches", "backtrace", "code_path") else tuning.MAX_SEPARATE_WAIVERS
    )


def test_waiver_of_a_failure_covers_no_other_scenario_with_the_same_evidence(cluster, worker):
    """Two bugs in straight-line code have one backtrace, one intervention and one code path."""
    driver = Driver(cluster, worker)
    for index in range(2):
        driver.submit_result(tasks.ScenarioTask, create_report("switches", 1, index))
    driver.settle_campaign()
    assert get_codes(driver.waive_reasons({1}, waives_unexplained=False)) == {"unexplained"}
    assert driver.waive_reasons({1}, waives_unexplained=True).verdict == "clean"


def test_waiver_of_untested_occurrences_covers_no_later_ones(cluster, worker):
    driver, report = Driver(cluster, worker), create_report("switches", 1, 0)
    driver.submit_result(tasks.ExploreTask, report)
    for _ in range(2):
        driver.submit_result(tasks.ExploreTask, untested_counts=((report.identity, 5),))
        assert get_codes(driver.waive_reasons({1}, waives_unexplained=False)) == {"open", "unexplained"}
        assert get_codes(driver.waive_reasons({1}, waives_unexplained=True)) == {"open"}


def list_rerun_scenarios(cluster, worker, campaign, *reports):
    """Complete the checks that `campaign` owes, each with `reports`, and return the reruns' scenarios."""
    scenarios = set()
    while "rerun" in cluster.admin.get_campaign(campaign).task_counts:
        for task in worker.poll_tasks():
            if isinstance(task, tasks.RerunTask):
                payloads = [cluster.read_payload(task, position) for position in task.batches]
                scenarios.update(select_scenarios(task, payloads))
            if is_background_check(task):
                worker.complete_check(task, reports=reports)
    return scenarios


def test_lag_that_a_lenient_campaign_stored_is_rerun_for_a_strict_one(cluster, worker):
    lag, lenient = create_report("blocking_reports", 1, 0), Driver(cluster, worker, gate=GateOptions())
    lenient.submit_result(tasks.ExploreTask, lag)
    lenient.settle_campaign()
    rebuilt = cluster.start_campaign(Behavior(salt=1))
    assert "rerun" not in cluster.admin.stop_campaign(rebuilt).task_counts
    strict = cluster.start_campaign(Behavior(salt=1), gate=GATE)
    cluster.admin.stop_campaign(strict)
    assert list_rerun_scenarios(cluster, worker, strict) == {lag.scenario}


def test_second_bug_from_the_search_around_a_report_is_rerun_on_later_builds(cluster, worker):
    first, second = (create_report("switches", bug, 0) for bug in (1, 2))
    driver = Driver(cluster, worker)
    driver.submit_result(tasks.ExploreTask, first)
    driver.settle_campaign()
    for salt, reports in ((1, (first, second)), (2, ())):
        campaign = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=salt))).id
        scenarios = list_rerun_scenarios(cluster, worker, campaign, *reports)
    assert scenarios == {first.scenario, second.scenario}


def test_occurrences_that_are_only_counted_are_rerun_on_later_builds(cluster, worker):
    driver, reports = Driver(cluster, worker), [create_report("none", bug, 0) for bug in range(6)]
    for report in reports:
        driver.submit_result(tasks.ExploreTask, report)
    driver.settle_campaign()
    assert "unexplained" in get_codes(driver.waive_reasons(range(6), waives_unexplained=False))
    campaign = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1))).id
    assert list_rerun_scenarios(cluster, worker, campaign) == {report.scenario for report in reports}


def test_further_symptoms_of_a_frequent_bug_need_one_waiver_each(cluster, worker):
    driver = Driver(cluster, worker)
    for index in range(5):
        driver.submit_result(tasks.ExploreTask, *(create_report(symptom, 1, index) for symptom in "abc"))
    driver.settle_campaign()
    assert driver.waive_reasons({1}, waives_unexplained=True).verdict == "clean"
    assert driver.waiver_count == 3 + tuning.MAX_SEPARATE_WAIVERS


def test_every_subject_of_one_verdict_can_be_waived_after_the_others(cluster, worker):
    driver = Driver(cluster, worker)
    for index in range(2):
        driver.submit_result(tasks.ExploreTask, *(create_report(symptom, 1, index) for symptom in "abc"))
    driver.settle_campaign()
    for _ in range(2):
        for reason in cluster.admin.get_verdict(driver.campaign).reasons:
            cluster.admin.make_decision(
                api.DecisionRequest(reason.subject, "waive", reason.subject, "known", driver.campaign)
            )
    assert cluster.admin.get_verdict(driver.campaign).verdict == "clean"


def test_counted_occurrence_from_the_search_around_a_report_is_rerun_on_later_builds(
    cluster, worker, monkeypatch
):
    first, second = (create_report("none", bug, 0) for bug in (1, 2))
    driver = Driver(cluster, worker)
    driver.submit_result(tasks.ExploreTask, first)
    driver.settle_campaign()
    monkeypatch.setattr(tuning, "MAX_SEPARATE_WAIVERS", 0)
    for salt, reports in ((1, (second,)), (2, ())):
        campaign = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=salt))).id
        scenarios = list_rerun_scenarios(cluster, worker, campaign, *reports)
    assert scenarios == {first.scenario, second.scenario}


@pytest.mark.parametrize(
    ("kind", "limit"), [("blocking_reports", None), ("blocking_reports", "MAX_UNMINIMIZED_REPORTS")]
)
def test_every_occurrence_of_the_search_is_rerun_on_later_builds(cluster, worker, monkeypatch, kind, limit):
    if limit:
        monkeypatch.setattr(tuning, limit, 1)
    driver, reports = Driver(cluster, worker), [create_report(kind, bug, 0) for bug in range(6)]
    for report in reports:
        driver.submit_result(tasks.ExploreTask, report)
    driver.settle_campaign()
    campaign = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1))).id
    assert list_rerun_scenarios(cluster, worker, campaign) == {report.scenario for report in reports}


@pytest.mark.parametrize("is_concurrent", [True, False])
def test_waiver_of_an_inconclusive_recheck_covers_only_reports_of_its_cause(cluster, worker, is_concurrent):
    driver = Driver(cluster, worker)
    later = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1))).id
    complete_task = driver._complete_task
    doubt = tasks.Rechecked(fake_engine.create_fix(fake_engine.WEAK_EVIDENCE))

    def submit_reports(*reports):
        cluster.admin.submit_scenarios(driver.campaign, [repr(reports).encode()])
        while any(cluster.admin.get_campaign(key).task_counts for key in (driver.campaign, later)):
            for task in worker.poll_tasks():
                if isinstance(task, tasks.RecheckTask):
                    worker.submit_outcome(task, doubt)
                else:
                    complete_task(task, *reports * isinstance(task, tasks.ScenarioTask))

    def waive_doubts():
        reasons = [item for item in cluster.admin.get_verdict(later).reasons if item.code == "inconclusive"]
        for reason in reasons:
            cluster.admin.make_decision(
                api.DecisionRequest(reason.subject, "waive", reason.subject, "fixed", later)
            )
        return len(reasons)

    cluster.admin.stop_campaign(driver.campaign)
    first, again, second = (create_report("switches", bug, index) for index, bug in enumerate((1, 1, 2)))
    submit_reports(first)
    counts = [] if is_concurrent else [waive_doubts()]
    submit_reports(again)
    submit_reports(second)
    counts += waive_doubts(), waive_doubts()
    assert counts == ([2, 0] if is_concurrent else [1, 1, 0])


@pytest.mark.parametrize("kind", ["switches", "frames"])
def test_each_cause_of_one_symptom_gets_the_test_of_a_fix(cluster, worker, kind):
    """Only a minimized form gets the comparison of timings, and one for each cause is enough."""
    campaign = cluster.start_campaign(scenario_limit=4)
    bugs = (1, 1, 2)
    evidence_kind = "switches" if kind == "switches" else "native"
    reports = [create_report(evidence_kind, bug, index) for index, bug in enumerate(bugs)]
    if kind == "frames":
        reports = [structs.replace(item, message=f"{item.message[:-2]}{get_bug(item)})") for item in reports]
    worker.submit_outcome(
        worker.take_task(tasks.ExploreTask),
        tasks.Explored(ExploreResult(Statistics(), reports=tuple(reports))),
    )
    cluster.admin.stop_campaign(campaign)
    for _ in reports:
        task = worker.take_task(tasks.MinimizeTask)
        report = cluster.admin.get_report(task.report_id).report
        repairs = tuple(Intervention("alpha", (switch,), 0) for switch in (100, get_bug(report)))
        evidence = Evidence("builds", "alpha", "consensus", repairs) if kind == "switches" else None
        cause = Cause("", "", ("alpha",), evidence=evidence, failure="trap in check")
        minimized = structs.replace(report, cause=cause, minimized_scenario=b"minimized %d" % get_bug(report))
        worker.submit_outcome(task, tasks.Minimized(minimized))
    later = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=1)))
    assert later.task_counts == {"rerun": len(reports), "recheck": len(set(bugs))}
