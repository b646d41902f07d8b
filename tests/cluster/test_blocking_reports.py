"""A report against a build forbids `clean` wherever that build is, and is tried on later builds."""

import fake_engine
import msgspec
import pytest
from cluster_harness import ThreadCluster, create_spec, get_codes
from fake_engine import Behavior

from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin import text as cluster_text
from forkhunt.cluster.admin.export import open_exporter
from forkhunt.cluster.coordinator.gate import reports as coordinator_reports
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.worker.executor import JobRunner
from forkhunt.cluster.worker.jobs import FeedUpdate, Job
from forkhunt.files.bundle import read_bundle
from forkhunt.model.evidence import Evidence, Intervention
from forkhunt.model.finding import Cause, KnownReport, Report
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


FAILURE = Report("client_failure", "key", "alpha", "a trap\n  at main", b"scenario")


def submit_reports(cluster: ThreadCluster, worker, *reports: Report) -> str:
    campaign = cluster.start_campaign(scenario_limit=4)
    result = ExploreResult(fake_engine.create_statistics(4), reports=reports)
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))
    worker.poll_tasks(0)
    return campaign


@pytest.mark.parametrize("kind", ["client_failure", "deviation", "stall", "lag"])
def test_report_blocks_at_once_and_the_campaign_settles_after_its_minimization(cluster, worker, kind):
    report = Report(kind, "key", "alpha", "a message", b"scenario", is_attributed=kind in ("stall", "lag"))
    # The protocol's own stall has the same key, and comes first.
    campaign = submit_reports(cluster, worker, Report("stall", "key", "alpha", "harmless", b"other"), report)
    status = cluster.admin.get_campaign(campaign)
    messages = [reason.message for reason in status.verdict.reasons if reason.code == "report"]
    assert (messages, status.is_settled) == ([f"{kind} in alpha: a message"], False)

    minimized = msgspec.structs.replace(report, minimized_scenario=b"small")
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(minimized))
    status = cluster.admin.get_campaign(campaign)
    assert (get_codes(status.verdict), status.is_settled) == ({"report"}, True)
    [summary] = [item for item in cluster.admin.list_reports(campaign) if item.is_blocking]
    assert f"({kind} in alpha, blocking)" in cluster_text.format_report(summary)
    assert cluster.admin.get_report(summary.id).report == minimized


@pytest.mark.parametrize(
    ("name", "expected"), [("alpha", ["client_failure in renamed: a trap"]), ("beta", [])]
)
def test_report_follows_the_digest_under_any_name(cluster, worker, name, expected):
    builds = fake_engine.write_builds(cluster.directory / "inputs", Behavior())
    other = fake_engine.write_builds(cluster.directory / "inputs", Behavior(salt=1))["alpha"]
    submit_reports(cluster, worker, FAILURE)
    mixed = {"renamed": builds[name], "alpha": other}
    status = cluster.admin.start_campaign(create_spec(mixed), mixed)
    assert [reason.message for reason in status.verdict.reasons if reason.code == "report"] == expected
    assert [item.client for item in cluster.admin.list_reports(status.id)] == ["renamed"] * len(expected)


def test_lists_have_the_message_of_the_minimized_form(cluster, worker):
    campaign = submit_reports(cluster, worker, FAILURE)
    minimized = msgspec.structs.replace(
        FAILURE, minimized_scenario=b"small", minimized_message="an earlier trap\n  at main"
    )
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(minimized))
    [reason] = cluster.admin.get_campaign(campaign).verdict.reasons
    [summary] = cluster.admin.list_reports(campaign)
    assert reason.message == "client_failure in alpha: an earlier trap"
    assert summary.message == minimized.minimized_message
    assert cluster_text.format_report(summary).endswith("): an earlier trap")


def test_report_that_recurs_is_listed_once_and_keeps_its_waiver(cluster, worker):
    first = submit_reports(cluster, worker, FAILURE)
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(FAILURE))
    builds = fake_engine.write_builds(cluster.directory / "inputs", Behavior())
    builds["beta"] = fake_engine.write_builds(cluster.directory / "inputs", Behavior(salt=1))["alpha"]
    status = cluster.admin.start_campaign(create_spec(builds, scenario_limit=4), builds)
    [subject] = [reason.subject for reason in status.verdict.reasons if reason.code == "report"]
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", subject, "a reason", status.id))

    outcome = tasks.Explored(ExploreResult(Statistics(), reports=(FAILURE,)))
    worker.submit_outcome(worker.take_task(tasks.RerunTask), outcome)
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(FAILURE))
    assert cluster.admin.get_campaign(first).task_counts == {}  # The scenario does not come back.
    worker.complete_unit(worker.take_task(tasks.ExploreTask))
    worker.poll_tasks(0)
    verdict = cluster.admin.get_verdict(status.id)
    assert (verdict.verdict, verdict.report_counts) == ("clean", {"client_failure": 1})
    assert get_codes(cluster.admin.get_verdict(first)) == {"report"}


def test_both_scenarios_of_a_report_are_tried_on_rebuilt_clients(cluster, tmp_path, monkeypatch):
    def run_campaign(behavior: Behavior) -> api.CampaignStatus:
        return cluster.wait_until_settled(cluster.start_campaign(behavior, scenario_limit=4))

    campaign = cluster.start_campaign(Behavior(traps=("long scenario",)))
    cluster.admin.stop_campaign(campaign)
    cluster.admin.submit_scenarios(campaign, [b"long scenario"])
    cluster.start_worker("worker-0")
    cluster.wait_until_settled(campaign)
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path))
    with open_exporter(cluster.admin) as exporter:
        exporter.export_bundle(cluster.admin.list_reports(campaign)[0].id, tmp_path / "report.bundle")
    assert read_bundle(tmp_path / "report.bundle").report.minimized_scenario == b"long"

    assert get_codes(run_campaign(Behavior(traps=("long",))).verdict) == {"report"}
    assert run_campaign(Behavior()).verdict.verdict == "clean"


def test_rerun_of_a_report_gets_shadows_a_budget_and_what_its_builds_already_know(
    cluster, worker, tmp_path, monkeypatch
):
    submit_reports(cluster, worker, FAILURE)
    worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(FAILURE))
    cluster.start_campaign(seed=1)
    unit = worker.take_task(tasks.ExploreTask)
    assert sum(unit.known.lengths.values()) == 2  # The report, and its minimized form.
    cluster.start_campaign(Behavior(salt=1))
    recheck, rerun = worker.take_task(tasks.RecheckTask), worker.take_task(tasks.RerunTask)

    requests = []
    for method in ("explore", "rerun", "verify"):
        monkeypatch.setattr(fake_engine.FakeEngine, method, lambda _, request, *old: requests.append(request))
    known = KnownReport("client_failure", "key", "alpha")
    item = msgspec.msgpack.encode(tasks.KnownCause("report-1", report=known))
    update = FeedUpdate(unit.known, {stream: [item] for stream in unit.known.lengths})
    builds = fake_engine.write_builds(tmp_path, Behavior())
    for task in (unit, rerun, recheck):
        job = Job(
            task, "fake", builds, [msgspec.msgpack.encode(FAILURE)], known=update, old_digests={"a": "1"}
        )
        JobRunner(fake_engine.FACTORY).run_job(job)
    assert [(request.known, request.known_reports) for request in requests] == [((), (known,))] * 3
    request = requests[1]
    assert (request.scenarios, request.digests, request.has_shadows) == ((b"scenario",), {"a": "1"}, True)
    assert requests[2].target.report == FAILURE and requests[2].event_budget > 0


def test_search_does_not_wait_for_the_reruns(cluster, worker):
    reports = [msgspec.structs.replace(FAILURE, key=str(index)) for index in range(8)]
    submit_reports(cluster, worker, *reports)
    for _ in reports:
        worker.submit_outcome(worker.take_task(tasks.MinimizeTask), tasks.Minimized(FAILURE))
    cluster.start_campaign(Behavior(salt=1))
    assert sorted(map(tasks.get_kind, worker.poll_tasks(8))) == ["explore"] * 4 + ["recheck"] * 4


def test_verdict_counts_forks_beyond_the_fault_budget(cluster, worker):
    campaign = cluster.start_campaign(scenario_limit=4)
    outcome = tasks.Explored(ExploreResult(Statistics(over_budget_fork_count=2)))
    unit = worker.take_task(tasks.ExploreTask)
    for _ in range(2):
        worker.submit_outcome(unit, outcome)
    assert "fault budget, which are no findings: 2" in cluster_text.format_verdict(
        cluster.admin.get_verdict(campaign)
    )


def test_a_self_disagreement_cannot_be_waived(cluster, worker):
    campaign = submit_reports(cluster, worker, Report("self_disagreement", "alpha", "alpha", "", b"scenario"))
    (subject,) = (reason.subject for reason in cluster.admin.get_verdict(campaign).reasons if reason.subject)
    with pytest.raises(RequestError, match="cannot be waived"):
        cluster.admin.make_decision(api.DecisionRequest("request", "waive", subject, "a reason", campaign))


def test_verdicts_share_one_scan_of_the_reports_until_another_is_added(cluster, worker, monkeypatch):
    campaign = submit_reports(cluster, worker, Report("stall", "key", None, "harmless", b"scenario"))
    scans, collect_reports = [], coordinator_reports._collect_reports

    def record_scan(state, *arguments):
        scans.append(id(state))
        return collect_reports(state, *arguments)

    monkeypatch.setattr(coordinator_reports, "_collect_reports", record_scan)
    assert {cluster.admin.get_verdict(campaign).verdict for _ in range(10)} == {"clean"}
    assert len(scans) == len(set(scans))

    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    result = ExploreResult(Statistics(), reports=(FAILURE,))
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), tasks.Explored(result))
    verdict = cluster.admin.get_verdict(campaign)
    assert get_codes(verdict) == {"report", "work"}  # The work is its minimization.
    assert verdict.report_counts == {"stall": 1, "client_failure": 1}


@pytest.mark.parametrize(
    ("second_repairs", "expected_count"), [((1, 2), 0), ((1, 2, 3), 1), ((1,), 1), ((1, 3), 1)]
)
def test_waiver_does_not_cover_a_bug_that_shares_only_one_of_its_repairs(
    cluster, worker, second_repairs, expected_count
):
    first = Report("deviation", "key", "alpha", "a message", b"first")
    second = msgspec.structs.replace(first, scenario=b"second", is_variant=True)
    campaign = submit_reports(cluster, worker, first, second)
    repairs = {first.scenario: (1, 2), second.scenario: second_repairs}
    for _ in repairs:
        task = worker.take_task(tasks.MinimizeTask)
        report = cluster.admin.get_report(task.report_id).report
        interventions = tuple(Intervention("alpha", (switch,), 0) for switch in repairs[report.scenario])
        cause = Cause("", "", ("alpha",), evidence=Evidence("builds", "alpha", "consensus", interventions))
        worker.submit_outcome(task, tasks.Minimized(msgspec.structs.replace(report, cause=cause)))

    def list_subjects():
        return [item.subject for item in cluster.admin.get_verdict(campaign).reasons if item.code == "report"]

    [subject] = list_subjects()
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", subject, "a reason", campaign))
    assert len(list_subjects()) == expected_count


def test_verdict_lists_its_latest_waivers_and_counts_all(cluster, worker, monkeypatch):
    monkeypatch.setattr("forkhunt.cluster.coordinator.gate.gate.MAX_LISTED_ITEMS", 2)
    reports = (Report("client_failure", key, "alpha", "a trap", b"scenario") for key in "abc")
    campaign = submit_reports(cluster, worker, *reports)
    subjects = sorted(report.id for report in cluster.admin.list_reports(campaign))
    for subject in subjects:
        cluster.admin.make_decision(api.DecisionRequest(subject, "waive", subject, "accepted", campaign))
    verdict = cluster.admin.get_verdict(campaign)
    assert [waiver.subject for waiver in verdict.waivers] == subjects[1:]
    assert verdict.waiver_count == 3
