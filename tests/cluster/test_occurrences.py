"""A finding keeps every saved occurrence, and a campaign shows the one on its own builds."""

from itertools import permutations

import fake_engine
import msgspec
import pytest
from cluster_harness import create_spec, get_codes
from fake_engine import Behavior
from msgspec import structs
from test_grouping import analyze, create_cause  # noqa: F401
from test_reruns import create_state

from forkhunt.cli.main import run_command
from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.cluster.coordinator.state.reducer import apply_record
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.files.bundle import read_bundle
from forkhunt.model.work import Analysis, Confirmation

pytestmark = pytest.mark.slow


def query_groups(cluster, campaign):
    content = cluster.send_request("coordinator-1", "reader", "GET", f"/v1/campaigns/{campaign}/findings")
    return msgspec.json.decode(content, type=api.FindingGroups)


def test_later_campaign_has_its_own_bundle_and_client_names(cluster, worker, tmp_path, monkeypatch):
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path))
    first, second = worker.save_finding("bug"), cluster.start_campaign(Behavior(salt=1))
    recheck = worker.take_task(tasks.RecheckTask)
    # As an earlier release stored it: the summary has the name in the first campaign.
    cause = structs.replace(recheck.cause, clients=("beta",), summary="alpha: forks")
    result = fake_engine.create_recurrence(fake_engine.create_reproduction(b"nearby", "bug"), cause)
    worker.submit_outcome(recheck, tasks.Rechecked(result))
    for _ in range(2):
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))

    # Each team gets the occurrence that names its client.
    for client, summary in (("alpha", "alpha has the bug bug"), ("beta", "beta: forks")):
        issue_certificate(cluster.directory / "tls", client, "reader", client)
        [finding] = cluster.connect_client("coordinator-0", client).list_findings(second)
        assert (finding.clients, finding.summary, finding.status) == ((client,), summary, "reproduces")
    assert query_groups(cluster, second).counts == {"beta": {"reproduces": 1}}
    assert query_groups(cluster, first).counts == {"alpha": {"reproduces": 1}}
    path = tmp_path / "finding.bundle"
    command = ["findings", "export", finding.id, "--output", str(path), "--cluster", str(cluster.directory)]
    for options, scenario in (
        ([], b"nearby"),
        (["--identity", "beta"], b"nearby"),
        (["--campaign", first], b"minimized"),
    ):
        assert run_command([*command, *options]) == 0
        assert read_bundle(path).minimized.scenario == scenario


def test_renamed_builds_list_a_finding_under_their_names_at_once(cluster, worker):
    worker.save_finding("bug")
    builds = fake_engine.write_builds(cluster.directory / "inputs", Behavior(bugs={"bug": 1}))
    swapped = {"alpha": builds["beta"], "beta": builds["alpha"]}
    campaign = cluster.admin.start_campaign(create_spec(swapped), swapped).id
    assert query_groups(cluster, campaign).counts == {"beta": {"reproduces": 1}}


def test_forms_that_a_better_one_has_replaced_can_still_be_read(cluster, analyze):  # noqa: F811
    [finding] = analyze(create_cause("a", 1), 5)
    listed = cluster.admin.get_finding(finding.id)
    analyze(create_cause("a", 1, isolation=1), 7)
    better = cluster.admin.get_finding(finding.id)
    assert (better.minimized.atom_count, set(better.occurrences)) == (
        7,
        {listed.occurrence, better.occurrence},
    )
    replaced = cluster.admin.get_finding(finding.id, occurrence=listed.occurrence)
    assert (replaced.original, replaced.minimized) == (listed.original, listed.minimized)


def test_counts_by_status_follow_each_completed_task(cluster, worker, monkeypatch):
    # A slow scan must not be reused for longer.
    monkeypatch.setattr("time.thread_time", iter(range(0, 10**9, 1000)).__next__)
    worker.save_finding("bug")
    campaign = cluster.start_campaign()
    assert query_groups(cluster, campaign).counts == {"alpha": {"pending": 1}}
    outcome = tasks.Rechecked(fake_engine.create_fix(fake_engine.HALT))
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), outcome)
    assert query_groups(cluster, campaign).counts == {"alpha": {"inconclusive": 1}}


def test_two_bugs_that_concurrently_got_one_id_become_two_findings(cluster, worker, monkeypatch):
    campaign = cluster.start_campaign(scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "x", "y")
    analyses = worker.poll_tasks(8)
    with monkeypatch.context() as patch:
        # Neither writer knows the other's cause.
        patch.setattr(grouping, "assign_signature", lambda state, builds, cause: cause)
        for switch, task in zip((1, 2), analyses, strict=True):
            minimized = fake_engine.create_reproduction(b"%d" % switch, "bug")
            worker.submit_outcome(task, tasks.Analyzed(Analysis(create_cause("a", switch), minimized)))
    while "confirm" in cluster.admin.get_campaign(campaign).task_counts:
        worker.complete_confirmation(worker.take_task(tasks.ConfirmTask))
    scenarios = {cluster.admin.get_finding(key).minimized.scenario for key in cluster.list_finding_ids()}
    assert scenarios == {b"1", b"2"}


def test_concurrently_saved_occurrences_give_one_state_in_any_order(tmp_path):
    causes = create_cause("a", 1, 2), create_cause("a", 2, 1), create_cause("a", 3)
    saved = [
        records.OccurrenceSaved(
            records.Occurrence(f"{index}", "finding", "0", cause, (3, index), (3, index), 1, 1, 1, ""),
            ("a", "b"),
            0,
        )
        for index, cause in enumerate(causes)
    ]
    for order in permutations(saved):
        state = create_state(tmp_path, 2)
        for index, record in enumerate(order):
            apply_record(state, (4, index), record)
        builds, [recheck] = state.builds["0"], state.builds["1"].get_tasks(tasks.RecheckTask).values()
        assert (state.findings["finding"], builds.causes["finding"], recheck.cause) == (
            saved[0],
            causes[0],
            causes[0],
        )
        assert [pending.occurrence.id for pending in builds.find_confirmed_occurrences()] == ["2"]


@pytest.mark.parametrize("failure", ["analysis", "unreproduced", "confirmation", "rejected"])
def test_divergence_that_was_never_saved_forbids_clean_on_later_builds(cluster, worker, failure):
    first = cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    worker.complete_unit(worker.take_task(tasks.ExploreTask), "bug")
    if failure in ("confirmation", "rejected"):
        worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    outcomes = {
        "unreproduced": tasks.Analyzed(Analysis()),
        "rejected": tasks.Confirmed((Confirmation(50, 0),)),
    }
    while cluster.admin.get_campaign(first).task_counts:
        worker.submit_outcome(worker.take_task(tasks.BaseTask), outcomes.get(failure, tasks.Failed("killed")))

    campaign = worker.run_clean_campaign()
    worker.pass_reruns(campaign)
    [reason] = cluster.admin.get_verdict(campaign).reasons
    assert (reason.code, first in reason.message) == ("unsaved", True)
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", campaign))
    assert cluster.admin.get_verdict(campaign).verdict == "clean"
    assert "unsaved" not in get_codes(cluster.admin.get_verdict(cluster.start_campaign(Behavior(salt=2))))


def test_waiver_of_a_quarantined_recheck_covers_no_later_form(cluster, worker):
    blocked = worker.save_finding("bug")
    campaign = cluster.start_campaign(scenario_limit=4)
    for _ in range(3):
        worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Failed("killed"))
    [reason] = (item for item in cluster.admin.get_verdict(campaign).reasons if item.code == "quarantined")
    cluster.admin.make_decision(api.DecisionRequest("1", "waive", reason.subject, "a reason", campaign))
    assert "quarantined" not in get_codes(cluster.admin.get_verdict(campaign))
    cluster.admin.stop_campaign(campaign)
    cluster.admin.submit_scenarios(blocked, [b"another"])
    worker.complete_unit(worker.take_task(tasks.ScenarioTask), "bug")
    worker.complete_analysis(worker.take_task(tasks.AnalyzeTask), "bug")
    assert "quarantined" in get_codes(cluster.admin.get_verdict(campaign))
