"""A verdict says how much was searched, and which changed functions never ran."""

import pytest
from fake_engine import Behavior, create_statistics

from forkhunt.cli.main import run_command
from forkhunt.cluster import api, tasks
from forkhunt.cluster.admin.evidence_text import format_search
from forkhunt.cluster.coordinator.gate.evidence import summarize_search
from forkhunt.cluster.coordinator.state.state import CampaignState
from forkhunt.cluster.timeline import Bucket, Timeline
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.model.coverage import BuildCoverage, CodeSet, encode_function_hashes
from forkhunt.model.work import ExploreResult, Statistics

OLD_HASHES = {"v1/a.c": {"same": 1, "edited": 2, "edited_and_run": 3, "removed": 4}}
NEW_HASHES = {"v2/a.c": {"same": 1, "edited": 5, "edited_and_run": 6}, "": {"added": 7}}


def run_release(cluster, worker, salt, hashes, **coverage):
    """Run a campaign of one unit, in which alpha has `hashes` and executes `edited_and_run`."""
    campaign = cluster.start_campaign(Behavior(salt=salt), scenario_limit=4)
    executed = BuildCoverage(CodeSet(functions={"v2/a.c": frozenset(["edited_and_run"])}), 0, 4)
    result = ExploreResult(
        create_statistics(4),
        coverage={"alpha": executed, **coverage},
        function_hashes={"alpha": encode_function_hashes(hashes)} if hashes else {},
    )
    while not isinstance(task := worker.take_task(tasks.BaseTask), tasks.ExploreTask):
        worker.complete_check(task)
    worker.submit_outcome(task, tasks.Explored(result), cpu_seconds=90.0)
    worker.poll_tasks(0)
    return campaign


@pytest.mark.slow
def test_changes_since_the_last_clean_release_are_in_every_output(cluster, worker, capsys, tmp_path):
    release = run_release(cluster, worker, 1, OLD_HASHES)
    assert cluster.admin.get_verdict(release).changes == {}
    candidate = cluster.start_campaign(Behavior(salt=2), scenario_limit=4)
    cluster.admin.stop_campaign(candidate)
    cluster.admin.retire_campaign(release)
    cluster.admin.prune_data(0)
    campaign = run_release(cluster, worker, 3, NEW_HASHES)
    unexecuted = [api.ChangedFunction("added", None), api.ChangedFunction("edited", "v2/a.c")]
    assert cluster.admin.get_verdict(campaign).changes == {
        "alpha": api.CodeChanges(release, "alpha", 3, 2, unexecuted),
        "beta": api.CodeChanges(release, "beta"),
    }
    assert cluster.admin.get_coverage(campaign).changes["alpha"].unexecuted == unexecuted

    paths = tmp_path / "gate.md", tmp_path / "gate.xml"
    options = "--cluster", cluster.directory, "--markdown", paths[0], "--junit", paths[1]
    assert run_command(["gate", campaign, *map(str, options)]) == 0
    for text in (capsys.readouterr().out, *(path.read_text() for path in paths)):
        assert "4 scenarios in 0.025 core-hours" in text
        assert f"3 functions since alpha of {release}; never ran: added, edited" in text
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    executed = BuildCoverage(CodeSet(functions={"v2/a.c": frozenset(["edited"])}), 0, 4)
    result = ExploreResult(Statistics(), coverage={"alpha": executed})
    worker.submit_outcome(worker.take_task(tasks.ScenarioTask), tasks.Explored(result))
    assert cluster.admin.get_verdict(campaign).changes["alpha"].unexecuted == unexecuted[:1]
    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    reader = cluster.connect_client("coordinator-1", "beta-team")
    assert (
        list(reader.get_verdict(campaign).changes) == list(reader.get_coverage(campaign).changes) == ["beta"]
    )


def test_build_without_coverage_or_an_earlier_table_says_so(cluster, worker):
    run_release(cluster, worker, 1, None)
    campaign = run_release(cluster, worker, 2, NEW_HASHES, beta=BuildCoverage(CodeSet(), 0, 0, "it is a JVM"))
    changes = cluster.admin.get_verdict(campaign).changes
    assert [item.unavailable_reason for item in changes.values()] == [
        "the functions of the earlier build were not recorded",
        "no coverage; it is a JVM",
    ]


@pytest.mark.parametrize(
    ("feature_counts", "expected"),
    [
        ([100] * 17 + [150, 160, 170], "still reaching new states: 20 of 170 in the last 20 scenarios"),
        ([100] * 17 + [150, 150, 150], "no new state in the last 20 scenarios"),
        ([100] * 19 + [30], "still reaching new states: 30 of 30 in the last 20 scenarios"),
        ([100], "too short"),
        ([0] * 20, "without guidance"),
    ],
    ids=["growing", "saturated", "new generation", "one bucket", "no corpus"],
)
def test_states_of_the_last_tenth(feature_counts, expected):
    buckets = [item for count in feature_counts for item in (Bucket(0, 10, 0, count), Bucket())]
    campaign = CampaignState("id", api.CampaignSpec(api.BuildSet("fake", 1, {})), "builds", 0.0)
    campaign.timeline, campaign.statistics = Timeline(buckets=buckets), Statistics(10 * len(feature_counts))
    assert expected in format_search(summarize_search(campaign))
