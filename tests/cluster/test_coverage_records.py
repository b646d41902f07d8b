"""Coverage in the cluster: merging, growth, access and traffic."""

import itertools
import json

import pytest
from cluster_harness import ScriptedWorker
from fake_engine import COVERAGE

from forkhunt.cluster import records, tasks
from forkhunt.cluster.admin.text import format_verdict
from forkhunt.cluster.coordinator.scheduling.results import ResultRecorder
from forkhunt.cluster.coordinator.state.coverage import apply_coverage
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.model.coverage import BuildCoverage, CodeSet
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


def create_coverage(*lines, clients=("alpha",)):
    return dict.fromkeys(clients, BuildCoverage(CodeSet({"a.c": frozenset(lines)}), 3000, 0))


def test_records_give_one_history_in_every_order():
    gains = [(10, [1, 2]), (10, [3]), (30, [2, 4]), (90, [1, 4])]
    for ordered in itertools.permutations(gains):
        histories = {}
        for scenario_count, lines in ordered:
            apply_coverage(histories, records.CoverageExtended("id", scenario_count, create_coverage(*lines)))
        summary = histories["alpha"].summarize(60)
        assert (summary.executed_line_count, summary.last_gain_scenario_count) == (4, 30)
        assert not summary.is_growing and histories["alpha"].summarize(59).is_growing


def test_only_new_coverage_is_stored_and_a_reader_sees_its_own(cluster):
    campaign, worker = cluster.start_campaign(duration_s=1000), ScriptedWorker(cluster)

    def complete_unit(coverage):
        task = worker.take_task(tasks.ExploreTask)
        before = sum(cluster.connect_client("coordinator-0").get_health().lengths.values())
        result = ExploreResult(Statistics(scenario_count=10), coverage=coverage)
        worker.submit_outcome(task, tasks.Explored(result))
        return sum(cluster.connect_client("coordinator-0").get_health().lengths.values()) - before

    assert cluster.admin.get_coverage(campaign).builds == {"alpha": None, "beta": None}
    record_counts = [complete_unit(create_coverage(*range(2999), clients=("alpha", "beta")))]
    assert "coverage of alpha: 99.9% of 3,000 lines, still reaching new code" in format_verdict(
        cluster.admin.get_verdict(campaign)
    )
    record_counts += [complete_unit(create_coverage(1, 2)), complete_unit(create_coverage(1, 2999))]
    assert record_counts == [2, 1, 2]
    coverage = cluster.admin.get_verdict(campaign).coverage
    assert [(item.executed_line_count, item.is_growing) for item in coverage.values()] == [
        (3000, True),
        (2999, False),
    ]

    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    reader = cluster.connect_client("coordinator-1", "beta-team")
    assert (
        list(reader.get_verdict(campaign).coverage) == list(reader.get_coverage(campaign).builds) == ["beta"]
    )


def test_worker_submits_each_line_once(cluster, monkeypatch):
    submitted = []
    record_submission = ResultRecorder.record_submission

    async def record_coverage(recorder, submission, *arguments):
        if isinstance(submission.task, tasks.ExploreTask):
            submitted.append(submission.outcome.result.coverage)
        await record_submission(recorder, submission, *arguments)

    monkeypatch.setattr(ResultRecorder, "record_submission", record_coverage)
    campaign = cluster.start_campaign(scenario_limit=200)
    cluster.start_worker("worker")
    assert cluster.wait_until_settled(campaign).verdict.coverage["alpha"].executed_line_count == 1
    assert len(submitted) > 2
    assert [coverage for coverage in submitted if coverage] == [COVERAGE]


def test_reply_lists_files_and_functions_in_one_order(cluster, worker):
    campaign, names = cluster.start_campaign(), [f"name{index:02}" for index in range(30)]
    code = CodeSet(functions={file: frozenset(names) for file in ("b.c", "a.c")})
    result = ExploreResult(Statistics(scenario_count=1), coverage={"alpha": BuildCoverage(code, 0, 60)})
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), tasks.Explored(result))
    reply = cluster.send_request("coordinator-0", "reader", "GET", f"/v1/campaigns/{campaign}/coverage")
    functions = json.loads(reply)["builds"]["alpha"]["executed"]["functions"]
    assert list(functions.items()) == [("a.c", names), ("b.c", names)]
