"""An inconclusive fix needs one decision, which holds for later releases until its bug returns."""

import json
import random
import shlex
from itertools import count

import fake_engine
import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, create_spec, get_codes
from create_fixtures import read_entries, replay_entries
from fake_engine import WEAK_EVIDENCE, Behavior, create_fix, write_builds
from msgspec import structs

from forkhunt.cli.main import run_command
from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.admin.backup import create_backup, restore_backup
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.batches import decompress_items
from forkhunt.cluster.coordinator.gate import grouping
from forkhunt.cluster.coordinator.gate.gate import evaluate_gate
from forkhunt.cluster.entries import decode_entry, encode_entry
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport.certificates import issue_certificate
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.cluster.worker.executor import JobRunner
from forkhunt.cluster.worker.jobs import FeedUpdate, Job
from forkhunt.model import fix_messages
from forkhunt.model.finding import Report
from forkhunt.model.fixes import CodeChange
from forkhunt.model.work import ExploreResult, Statistics

pytestmark = pytest.mark.slow


BUGS = {"finding": {"witnesses": {"fork": "bug"}}, "report": {"traps": ("trap",)}}
NO_EVIDENCE = {"lacks_evidence": True}


class Releases:
    """Runs a campaign on each new build of alpha, with a real worker and the fake engine."""

    def __init__(self, cluster, kind):
        self.cluster, self.kind, self.bug = cluster, kind, BUGS[kind]
        self._salts = count(1)
        self._request_ids = count()
        cluster.start_worker("worker-0", 2)

    def run_release(self, **behavior):
        campaign = self.cluster.start_campaign(Behavior(salt=next(self._salts), **behavior), scenario_limit=4)
        return self.cluster.wait_until_settled(campaign).id

    def save_item(self):
        """Run a release with the bug, and return its campaign and the id of the item."""
        campaign = self.run_release(**self.bug)
        self.cluster.admin.submit_scenarios(campaign, [b"fork", b"trap"])
        verdict = self.cluster.wait_until_settled(campaign).verdict
        [item] = verdict.findings + verdict.blocking_reports
        return campaign, item

    def make_decision(self, action, subject, target):
        request = api.DecisionRequest(f"id-{next(self._request_ids)}", action, subject, "commit 1a2b", target)
        return self.cluster.admin.make_decision(request)

    def get_verdict(self, campaign):
        return self.cluster.wait_until_settled(campaign).verdict

    def get_status(self, campaign, item):
        admin = self.cluster.admin
        items = [*admin.list_findings(campaign), *admin.list_earlier_reports(campaign)]
        return next(other.status for other in items if other.id == item)


@pytest.fixture(params=BUGS)
def releases(cluster, request):
    return Releases(cluster, request.param)


def test_printed_command_closes_the_item_for_this_and_later_releases(releases, capsys, tmp_path):
    _, item = releases.save_item()
    fixed = releases.run_release(**NO_EVIDENCE)
    options = ["--cluster", str(releases.cluster.directory)]
    assert run_command(["gate", fixed, *options, "--details"]) == 3
    _, reason, _, next_step, *_ = capsys.readouterr().out.splitlines()
    assert f"the fix of {item} (alpha) is inconclusive" in reason and "2 of 20 runs" in reason
    command = shlex.split(next_step.removeprefix("    next: forkhunt "))
    assert run_command([*command, "--json"]) == 0
    [closure] = json.loads(capsys.readouterr().out)["closures"]
    assert (closure["action"], closure["subject"], closure["clients"]) == ("close", item, ["alpha"])

    for campaign in (fixed, releases.run_release(**NO_EVIDENCE), releases.run_release(**NO_EVIDENCE)):
        verdict = releases.get_verdict(campaign)
        assert (verdict.verdict, verdict.closure_count) == ("clean", 1)
        assert releases.get_status(campaign, item) == "closed"
    paths = tmp_path / "gate.md", tmp_path / "gate.xml"
    assert (
        run_command(["gate", campaign, *options, "--markdown", str(paths[0]), "--junit", str(paths[1])]) == 0
    )
    assert f"closed by admin: {item} (alpha)" in capsys.readouterr().out
    assert f"| `{item}` | `alpha` | `admin` |" in paths[0].read_text()
    assert f'classname="forkhunt.closures" name="{item}"' in paths[1].read_text()


def test_one_command_closes_the_finding_and_the_report_of_one_cause(cluster, capsys, monkeypatch):
    releases = Releases(cluster, "finding")
    campaign = releases.run_release(witnesses={"fork": "bug"}, traps=("trap",))
    cluster.admin.submit_scenarios(campaign, [b"fork", b"trap"])
    verdict = releases.get_verdict(campaign)
    [finding], [report] = verdict.findings, verdict.blocking_reports
    fixed = releases.run_release(**NO_EVIDENCE)

    def list_commands():
        reasons = (item for item in releases.get_verdict(fixed).reasons if item.code == "inconclusive")
        return sorted({item.command.partition(" --")[0] for item in reasons})

    assert list_commands() == [f"forkhunt findings close {item}" for item in (finding, report)]
    monkeypatch.setattr(grouping, "get_report_links", lambda *_: {report: finding})
    assert list_commands() == [f"forkhunt findings close {finding} {report}"]
    assert [item.same_cause_as for item in releases.get_verdict(fixed).reasons] == [None, finding]
    options = ["--campaign", fixed, "--reason", "commit 1a2b", "--cluster", str(cluster.directory)]
    assert run_command(["findings", "close", finding, "report-0", report, *options]) == 2
    assert f"'report-0' is not the id of a finding or a report; closed {finding}" in capsys.readouterr().err
    verdict = releases.get_verdict(fixed)
    assert (verdict.verdict, verdict.closure_count) == ("clean", 2)


def test_closed_bug_that_returns_blocks_and_its_next_fix_needs_a_decision(releases):
    _, item = releases.save_item()
    releases.make_decision("close", item, fixed := releases.run_release(**NO_EVIDENCE))
    reverted = releases.run_release(**releases.bug, **NO_EVIDENCE)
    verdict = releases.get_verdict(reverted)
    assert get_codes(verdict) == {releases.kind} and not verdict.closures
    with pytest.raises(RequestError, match="reproduces"):
        releases.make_decision("close", item, reverted)
    assert releases.get_verdict(fixed).verdict == "clean"
    later = releases.get_verdict(releases.run_release(**NO_EVIDENCE))
    assert item in {reason.item for reason in later.reasons if reason.code == "inconclusive"}


def test_fix_with_evidence_needs_no_decision_later_and_clears_no_earlier_release(releases):
    _, item = releases.save_item()
    moved, fixed = releases.run_release(**NO_EVIDENCE), releases.run_release()
    later = releases.run_release(**NO_EVIDENCE)
    assert [releases.get_status(key, item) for key in (moved, fixed, later)] == [
        "inconclusive",
        "fixed",
        "fixed",
    ]
    assert [releases.get_verdict(key).verdict for key in (moved, later)] == ["incomplete", "clean"]
    with pytest.raises(RequestError, match=r"needs no closure .*: its status is fixed"):
        releases.make_decision("close", item, later)


@pytest.mark.parametrize("status", ["fixed", "closed"])
def test_fix_that_was_accepted_on_retired_builds_holds_until_the_bug_returns(releases, status):
    buggy, item = releases.save_item()
    fixed = releases.run_release(lacks_evidence=status == "closed")
    if status == "closed":
        releases.make_decision("close", item, fixed)
    for campaign in (buggy, fixed):
        releases.cluster.admin.retire_campaign(campaign)
    later = releases.run_release(**NO_EVIDENCE)
    assert (releases.get_verdict(later).verdict, releases.get_status(later, item)) == ("clean", status)
    reverted = releases.run_release(**releases.bug, **NO_EVIDENCE)
    assert get_codes(releases.get_verdict(reverted)) == {releases.kind}


def test_closure_clears_no_earlier_release(releases):
    _, item = releases.save_item()
    moved, fixed = releases.run_release(**NO_EVIDENCE), releases.run_release(**NO_EVIDENCE)
    releases.make_decision("close", item, fixed)
    assert [releases.get_verdict(key).verdict for key in (moved, fixed)] == ["incomplete", "clean"]


@pytest.mark.parametrize("behavior", [{}, NO_EVIDENCE], ids=["fixed", "closed"])
def test_release_that_precedes_the_bug_is_no_evidence_of_its_fix(releases, behavior):
    old = releases.run_release(**behavior)
    _, item = releases.save_item()
    if releases.get_verdict(old).reasons:
        releases.make_decision("close", item, old)
    assert releases.get_verdict(old).verdict == "clean"
    assert get_codes(releases.get_verdict(releases.run_release(**NO_EVIDENCE))) == {"inconclusive"}


def test_corrected_culprit_reopens_a_closure_and_is_tested_again(releases):
    faulty, item = releases.save_item()
    releases.make_decision("close", item, fixed := releases.run_release(**NO_EVIDENCE))
    with pytest.raises(RequestError, match="its builds are alpha, beta"):
        releases.make_decision("blame", item, "gamma")
    releases.make_decision("blame", item, "beta")
    assert releases.get_verdict(faulty).owners == {item: ("beta",)}
    # The file of beta is unchanged, so a report that names it applies to the later builds too.
    [reason] = releases.get_verdict(fixed).reasons
    assert (reason.item, reason.clients) == (item, ("beta",))
    assert reason.code == {"finding": "inconclusive", "report": "report"}[releases.kind]
    releases.make_decision("blame", item, "alpha")
    assert releases.get_verdict(fixed).verdict == "clean"


def test_closure_survives_a_restore_and_any_order_of_the_records(releases, tmp_path):
    cluster, (_, item) = releases.cluster, releases.save_item()
    moved, fixed = releases.run_release(**NO_EVIDENCE), releases.run_release(**NO_EVIDENCE)
    closure = releases.make_decision("close", item, fixed)
    later = releases.run_release(**NO_EVIDENCE)
    create_backup(cluster.config, "admin", tmp_path / "backup")
    expected = {key: releases.get_verdict(key) for key in (moved, fixed, later)}

    entries = read_entries(tmp_path / "backup")
    # Another coordinator has saved the closure and each result a second time, at any later moment.
    for stream, entry in enumerate(list(entries), 1):
        record = decode_entry(entry).record
        if isinstance(record, records.DecisionMade) or getattr(record, "check", None):
            entries.append(Entry(stream, 0, encode_entry(record, {entry.stream: entry.index + 1})))
    for seed in range(5):
        state = replay_entries(random.Random(seed).sample(entries, len(entries)))
        assert {key: evaluate_gate(state, state.campaigns[key]) for key in expected} == expected

    cluster.stop_nodes("worker-0", *COORDINATORS, *STORAGE_NODES)
    for name in (*COORDINATORS, *STORAGE_NODES):
        cluster.erase_disk(name)
    restore_backup(tmp_path / "backup", cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    verdict = cluster.admin.get_verdict(later)
    assert (get_codes(verdict), verdict.closures) == ({"restored"}, [closure])


def start_recheck(cluster, worker, salt):
    campaign = cluster.admin.stop_campaign(cluster.start_campaign(Behavior(salt=salt))).id
    return campaign, worker.take_task(tasks.RecheckTask)


def close_item(client, item, campaign):
    return client.make_decision(api.DecisionRequest(campaign, "close", item, "commit 1a2b", campaign))


def test_only_an_admin_closes_an_item_whose_test_has_ended(cluster, worker):
    worker.save_finding("bug")
    campaign, task = start_recheck(cluster, worker, 1)
    with pytest.raises(RequestError, match="still running"):
        close_item(cluster.admin, task.item, campaign)
    with pytest.raises(RequestError, match="is not the id of a finding or a report"):
        close_item(cluster.admin, "finding-0", campaign)
    worker.submit_outcome(task, tasks.Rechecked(create_fix(WEAK_EVIDENCE)))
    with pytest.raises(RequestError, match="role reader"):
        close_item(ClusterClient(cluster.config, "reader"), task.item, campaign)
    closure = close_item(cluster.admin, task.item, campaign)
    assert close_item(cluster.connect_client("coordinator-2"), task.item, campaign) == closure

    issue_certificate(cluster.directory / "tls", "beta-team", "reader", "beta")
    [hidden] = ClusterClient(cluster.config, "beta-team").get_verdict(campaign).closures
    assert (hidden.subject, hidden.clients) == ("restricted", ()) and "1a2b" not in hidden.reason


@pytest.mark.parametrize("key", ["a new form", "the file of the culprit"])
def test_key_that_the_closure_lacks_reopens_the_item(cluster, worker, key):
    worker.save_finding("bug")
    campaign, task = start_recheck(cluster, worker, 1)
    worker.submit_outcome(task, tasks.Rechecked(create_fix(WEAK_EVIDENCE)))
    close_item(cluster.admin, task.item, campaign)
    later, task = start_recheck(cluster, worker, 2)
    assert task.accepted_keys == ("alpha",) and task.event_budget > 0
    worker.submit_outcome(task, tasks.Rechecked(create_fix(WEAK_EVIDENCE, keys=("alpha", key))))
    assert "inconclusive" in get_codes(cluster.admin.get_verdict(later))


@pytest.mark.parametrize("has_change", [True, False], ids=["descendant", "branch"])
def test_closure_covers_a_finished_later_test_only_if_its_builds_contain_the_change(
    cluster, worker, has_change
):
    worker.save_finding("bug")
    fixed, task = start_recheck(cluster, worker, 1)
    change = CodeChange("first", ())

    def submit_result(task, **fields):
        result = create_fix(WEAK_EVIDENCE)
        result = structs.replace(result, fix=structs.replace(result.fix, **fields))
        worker.submit_outcome(task, tasks.Rechecked(result))

    submit_result(task, keys=("form-first",), changes=(change,))
    later, task = start_recheck(cluster, worker, 2)
    assert (task.accepted_keys, task.earlier_changes) == ((), (change,))
    equivalents = (("form-second", "form-first"),) * has_change
    submit_result(task, keys=("form-second",), equivalent_keys=equivalents)
    close_item(cluster.admin, task.item, fixed)
    assert ("inconclusive" not in get_codes(cluster.admin.get_verdict(later))) == has_change
    cluster.admin.retire_campaign(fixed)
    _, task = start_recheck(cluster, worker, 3)
    assert (task.accepted_keys, task.earlier_changes) == (("form-first",), (change,))


def test_result_that_relied_on_a_closure_reopens_if_the_bug_returned_before_its_release(cluster, worker):
    worker.save_finding("bug")
    campaign, task = start_recheck(cluster, worker, 1)
    worker.submit_outcome(task, tasks.Rechecked(create_fix(WEAK_EVIDENCE)))
    close_item(cluster.admin, task.item, campaign)
    _, slow_task = start_recheck(cluster, worker, 2)
    later, task = start_recheck(cluster, worker, 3)
    worker.submit_outcome(task, tasks.Rechecked(create_fix()))
    assert "inconclusive" not in get_codes(cluster.admin.get_verdict(later))
    hit = fake_engine.create_reproduction(b"again", "bug")
    worker.submit_outcome(slow_task, tasks.Rechecked(fake_engine.create_recurrence(hit)))
    assert any("the bug returned" in reason.message for reason in cluster.admin.get_verdict(later).reasons)


def test_waiver_survives_other_wording_and_counts(cluster, worker, monkeypatch):
    worker.save_finding("bug")
    campaign, task = start_recheck(cluster, worker, 1)
    worker.submit_outcome(task, tasks.Rechecked(create_fix(WEAK_EVIDENCE)))
    [reason] = (item for item in cluster.admin.get_verdict(campaign).reasons if item.code == "inconclusive")
    cluster.admin.make_decision(api.DecisionRequest("waiver", "waive", reason.subject, "fixed", campaign))
    monkeypatch.setitem(fix_messages._REASONS, "weak_evidence", "another wording")
    recounted = structs.replace(WEAK_EVIDENCE, fields=(("hit_count", 3), ("run_count", 20)))
    worker.submit_outcome(task, tasks.Rechecked(create_fix(recounted)))
    assert "inconclusive" not in get_codes(cluster.admin.get_verdict(campaign))
    worker.submit_outcome(task, tasks.Rechecked(create_fix(fake_engine.HALT)))
    assert "inconclusive" in get_codes(cluster.admin.get_verdict(campaign))


def test_declared_culprit_of_a_tie_decides_which_builds_the_report_follows(cluster, worker):
    tie = Report("client_failure", "key", None, "a trap", b"scenario", suspects=("alpha", "beta"))
    first = cluster.start_campaign(scenario_limit=4)
    outcome = tasks.Explored(ExploreResult(Statistics(), reports=(tie,)))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome)
    worker.submit_outcome(task := worker.take_task(tasks.MinimizeTask), tasks.Minimized(tie))
    cluster.admin.stop_campaign(first)
    builds = write_builds(cluster.directory / "inputs", Behavior(salt=1))
    later = cluster.admin.start_campaign(create_spec(builds, scenario_limit=4), builds).id
    assert not cluster.admin.get_verdict(later).blocking_reports
    cluster.admin.make_decision(api.DecisionRequest("blame", "blame", task.report_id, "see the log", "beta"))
    assert cluster.admin.get_verdict(later).owners == {task.report_id: ("beta",)}
    [summary] = cluster.admin.list_reports(later)
    assert (summary.client, summary.suspects) == ("beta", ())
    assert worker.take_task(tasks.RecheckTask).culprit == "beta"


def test_clean_waits_for_the_minimization_of_a_report_of_other_builds(cluster, worker):
    fixed = worker.run_clean_campaign()
    cluster.start_campaign(Behavior(salt=1), scenario_limit=4)
    report = Report("client_failure", "key", "alpha", "a trap", b"scenario")
    outcome = tasks.Explored(ExploreResult(fake_engine.create_statistics(4), reports=(report,)))
    worker.submit_outcome(worker.take_task(tasks.ExploreTask), outcome)
    for task in worker.poll_tasks(2):
        if isinstance(task, tasks.RerunTask):
            worker.complete_check(task)
    [reason] = cluster.admin.revive_campaign(fixed).verdict.reasons  # It no longer waits for the campaign.
    assert reason.message == "reports of other builds that await minimization: 1"


def test_units_get_the_scenarios_of_earlier_items(cluster, worker, tmp_path, monkeypatch):
    worker.save_finding("bug")
    cluster.start_campaign(Behavior(salt=1))
    result = structs.replace(create_fix(), regressions=(b"earlier",))
    worker.submit_outcome(worker.take_task(tasks.RecheckTask), tasks.Rechecked(result))
    unit = worker.take_task(tasks.ExploreTask)
    body = msgspec.json.encode(tasks.FeedRequest(unit.known, {}, unit.build_set, unit.id))
    page = msgspec.json.decode(
        cluster.send_request("coordinator-0", "worker", "POST", "/v1/work/feeds", body), type=tasks.FeedPage
    )
    update = FeedUpdate(unit.known, {stream: decompress_items(block) for stream, [block] in page.items()})
    requests = []
    monkeypatch.setattr(fake_engine.FakeEngine, "explore", lambda _, request: requests.append(request))
    JobRunner(fake_engine.FACTORY).run_job(
        Job(unit, "fake", write_builds(tmp_path, Behavior()), [], known=update)
    )
    assert [request.regressions for request in requests] == [(b"earlier",)]
