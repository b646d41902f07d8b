"""`forkhunt events` gives each new finding, fix and verdict, across faults, and never a stale `clean`."""

import json
import subprocess
import sys

import fake_engine
import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, ScriptedWorker, wait_until
from test_closures import BUGS, NO_EVIDENCE, Releases
from test_restore import store_entry

from forkhunt.cli.main import run_command
from forkhunt.cluster import api, records, tasks
from forkhunt.cluster.admin.backup import create_backup, restore_backup
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.coordinator.gate import gate
from forkhunt.cluster.coordinator.http.notifications.announcer import Announcer
from forkhunt.cluster.coordinator.http.notifications.notifier import Notifier
from forkhunt.cluster.entries import encode_entry
from forkhunt.cluster.event_api import Event
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.transport.certificates import issue_certificate

pytestmark = [pytest.mark.slow, pytest.mark.usefixtures("enable_events")]


class EventFollower:
    """Reads from its cursor. A loaded machine can make two coordinators announce one change."""

    def __init__(self, client: ClusterClient, cursor: str = "start"):
        self.client, self.cursor = client, cursor
        self.events: list[Event] = []

    def read_events(self) -> list[Event]:
        page = self.client.list_events(self.cursor)
        self.cursor = page.cursor
        self.events += page.events
        return page.events

    def list_statuses(self, subject: str) -> list[str]:
        statuses = [event.status for event in self.events if (event.item or event.campaign) == subject]
        return [status for index, status in enumerate(statuses) if statuses[index - 1 : index] != [status]]

    def wait_for_status(self, subject: str, status: str) -> Event:
        wait_until(lambda: self.read_events() is not None and self.list_statuses(subject)[-1:] == [status])
        return next(event for event in reversed(self.events) if (event.item or event.campaign) == subject)


@pytest.fixture
def follower(cluster):
    return EventFollower(cluster.admin)


def disable_passes(cluster):
    cluster.stop_nodes(*COORDINATORS)
    cluster.has_events = False
    cluster.start_nodes(*COORDINATORS)
    cluster.wait_until_ready()


@pytest.mark.parametrize("kind", BUGS)
def test_item_is_announced_when_it_is_new_inconclusive_and_closed(cluster, follower, kind):
    releases = Releases(cluster, kind)
    first, item = releases.save_item()
    event = follower.wait_for_status(item, "new")
    assert (event.kind, event.campaign, event.clients) == (kind, first, ("alpha",))
    follower.wait_for_status(first, "blocked" if kind == "finding" else "incomplete")
    fixed = releases.run_release(**NO_EVIDENCE)
    assert follower.wait_for_status(item, "inconclusive").campaign == fixed
    follower.wait_for_status(fixed, "incomplete")
    releases.make_decision("close", item, fixed)
    assert follower.wait_for_status(item, "closed").kind == "fix"
    follower.wait_for_status(fixed, "clean")
    follower.wait_for_status(releases.run_release(), "clean")
    assert follower.list_statuses(item) == ["new", "inconclusive", "closed"]


def test_finding_is_fixed_only_by_a_later_release_and_can_return(cluster, follower):
    releases = Releases(cluster, "finding")
    earlier = releases.run_release()
    _, item = releases.save_item()
    wait_until(lambda: releases.get_status(earlier, item) == "fixed")
    follower.wait_for_status(item, "new")
    for _ in range(2):
        fixed = releases.run_release()
        assert follower.wait_for_status(item, "fixed").campaign == fixed
        reverted = releases.run_release(**releases.bug)
        assert follower.wait_for_status(item, "returned").campaign == reverted
    assert follower.list_statuses(item) == ["new", "fixed", "returned", "fixed", "returned"]


def test_limited_reader_gets_only_its_events_and_those_of_a_later_blame(cluster, worker):
    followers = {}
    for client in ("alpha", "beta", "gamma"):
        issue_certificate(cluster.directory / "tls", client, "reader", client)
        followers[client] = EventFollower(ClusterClient(cluster.config, client))
    campaign = worker.save_finding("bug")
    [finding] = cluster.list_finding_ids()
    followers["alpha"].wait_for_status(finding, "new")
    followers["beta"].wait_for_status(campaign, "blocked")
    followers["beta"].read_events()
    assert followers["beta"].list_statuses(finding) == []
    cluster.admin.make_decision(api.DecisionRequest("id", "blame", finding, "bisected", "beta"))
    assert followers["beta"].wait_for_status(finding, "reassigned").clients == ("beta",)
    assert followers["gamma"].read_events() == []
    text = msgspec.json.encode(cluster.admin.list_events("start")).decode()
    assert fake_engine.create_cause("bug").summary not in text


def test_clean_is_read_from_the_gate_again_and_then_announced_anew(cluster, worker, follower):
    campaign = worker.run_clean_campaign()
    follower.wait_for_status(campaign, "clean")
    disable_passes(cluster)
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    late_follower = EventFollower(cluster.admin)
    assert {event.status for event in late_follower.read_events()} == {"superseded"}

    worker.complete_unit(worker.take_task(tasks.ScenarioTask))
    cluster.stop_nodes(*COORDINATORS)
    cluster.has_events = True
    cluster.start_nodes(*COORDINATORS)
    late_follower.wait_for_status(campaign, "clean")
    assert "incomplete" in late_follower.list_statuses(campaign)


def test_retirement_ends_clean(cluster, worker, follower):
    campaign = worker.run_clean_campaign()
    follower.wait_for_status(campaign, "clean")
    cluster.admin.retire_campaign(campaign)
    follower.wait_for_status(campaign, "incomplete")


def test_late_event_of_another_coordinator_is_not_the_last(cluster, worker, follower):
    campaign = worker.save_finding("bug")
    follower.wait_for_status(campaign, "blocked")
    late = records.EventAdded("verdict", "incomplete", campaign, None, ("alpha", "beta"))
    store_entry(cluster, Entry(7, 0, encode_entry(late, cluster.admin.get_health().lengths)))
    expected = ["blocked", "incomplete", "blocked"]
    wait_until(lambda: follower.read_events() is not None and follower.list_statuses(campaign) == expected)


def test_store_without_events_gets_those_of_its_state(cluster, worker, follower):
    disable_passes(cluster)
    campaign = worker.save_finding("bug")
    cluster.admin.stop_campaign(campaign)
    cluster.admin.retire_campaign(campaign)
    assert follower.read_events() == []
    cluster.stop_nodes("coordinator-2")
    cluster.has_events = True
    cluster.start_nodes("coordinator-2")
    follower.wait_for_status(campaign, "blocked")
    follower.wait_for_status(cluster.list_finding_ids()[0], "new")


def test_cursor_outlasts_failovers_a_prune_and_a_restart(cluster, worker, follower):
    for name in ("coordinator-1", "coordinator-2"):
        campaign = worker.save_finding(name)
        follower.wait_for_status(campaign, "blocked")
        cluster.stop_nodes(name)
        cluster.admin.stop_campaign(campaign)
        cluster.admin.retire_campaign(campaign)
    assert cluster.admin.prune_data(0).build_set_count == 2
    cluster.stop_nodes("coordinator-0", *STORAGE_NODES)
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    cluster.wait_until_ready()
    follower.wait_for_status(ScriptedWorker(cluster).save_finding("last"), "blocked")
    for finding in cluster.list_finding_ids():
        wait_until(lambda key=finding: follower.read_events() is not None and follower.list_statuses(key))
    cluster.stop_nodes(*COORDINATORS)
    cluster.has_events = False
    cluster.start_nodes(*COORDINATORS)
    wait_until(lambda: follower.read_events() is not None)
    all_events = cluster.admin.list_events("start").events
    assert sorted(event.id for event in follower.events) == sorted(event.id for event in all_events)


def test_restore_that_loses_a_clean_event_ends_it(cluster, worker, follower, tmp_path):
    campaign = worker.run_clean_campaign()
    follower.wait_for_status(campaign, "clean")
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    follower.wait_for_status(campaign, "incomplete")
    create_backup(cluster.config, "admin", tmp_path / "backup")
    worker.complete_unit(worker.take_task(tasks.ScenarioTask))
    follower.wait_for_status(campaign, "clean")
    earlier_ids = {event.id for event in follower.events}
    cluster.stop_nodes(*COORDINATORS, *STORAGE_NODES)
    for name in (*COORDINATORS, *STORAGE_NODES):
        cluster.erase_disk(name)
    restore_backup(tmp_path / "backup", cluster.directory / "storage-0")
    cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
    follower.events.clear()
    follower.wait_for_status(campaign, "incomplete")
    assert earlier_ids.isdisjoint(event.id for event in follower.events)


def test_pass_evaluates_no_retired_campaign(cluster, worker, follower, monkeypatch):
    old = worker.run_clean_campaign()
    follower.wait_for_status(old, "clean")
    cluster.admin.retire_campaign(old)
    follower.wait_for_status(old, "incomplete")
    follower.wait_for_status(worker.save_finding("bug"), "blocked")
    evaluated, evaluate_gate = [], gate.evaluate_gate
    monkeypatch.setattr(
        gate, "evaluate_gate", lambda state, item: evaluated.append(item.id) or evaluate_gate(state, item)
    )
    follower.wait_for_status(current := worker.save_finding("other"), "blocked")
    assert current in evaluated and old not in evaluated


def test_nothing_is_saved_beside_a_coordinator_of_an_earlier_release(stopped_cluster, monkeypatch):
    cluster, pass_counts, run_pass = stopped_cluster, [], Notifier._run_pass
    with monkeypatch.context() as patch:
        patch.setattr(
            Notifier, "get_route", lambda self, get=Notifier.get_route: get(self)._replace(path="/x")
        )
        cluster.has_events = False
        cluster.start_nodes(*STORAGE_NODES, "coordinator-0")
        cluster.wait_until_ready()
    campaign = ScriptedWorker(cluster).save_finding("bug")
    monkeypatch.setattr(Notifier, "_run_pass", lambda *args: pass_counts.append(1) or run_pass(*args))
    cluster.has_events = True
    cluster.start_nodes("coordinator-1")
    wait_until(lambda: len(pass_counts) > 5)
    follower = EventFollower(cluster.admin)
    assert follower.read_events() == []
    cluster.stop_nodes("coordinator-0")
    follower.wait_for_status(campaign, "blocked")


def test_command_prints_pages_and_follows_through_an_outage(cluster, worker, follower, capsys):
    campaign = worker.save_finding("bug")
    follower.wait_for_status(campaign, "blocked")
    options = ["--cluster", str(cluster.directory)]
    assert run_command(["events", *options]) == 0
    *lines, cursor = capsys.readouterr().out.splitlines()
    assert any(line.endswith(f"Z verdict: {campaign} is blocked") for line in lines)
    assert run_command(["events", *options, "--after", "latest", "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["events"] == []
    assert run_command(["events", *options, "--after", cursor[-5:]]) == 2
    page = json.loads(cluster.send_request("coordinator-0", "reader", "GET", "/v1/events?limit=1"))
    assert (len(page["events"]), page["has_more"]) == (1, True)

    arguments = ["events", *options, "--follow", "--json", "--after", cursor.removeprefix("cursor: ")]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    cluster.stop_nodes(*COORDINATORS)
    with subprocess.Popen([sys.executable, "-m", "forkhunt", *arguments], **pipes) as process:
        try:
            assert any("unavailable" in line for line in process.stderr)
            cluster.start_nodes(*COORDINATORS)
            cluster.wait_until_ready()
            later = ScriptedWorker(cluster).save_finding("other")
            events = map(json.loads, process.stdout)
            assert any((event["campaign"], event["status"]) == (later, "blocked") for event in events)
        finally:
            process.kill()


def test_error_of_the_announcer_leaves_the_gate_available(cluster, worker, follower, monkeypatch, caplog):
    with monkeypatch.context() as patch:
        patch.setattr(Announcer, "_find_item_event", lambda *_: 1 / 0)
        campaign = worker.save_finding("bug")
        wait_until(lambda: "ZeroDivisionError" in caplog.text)
        assert cluster.connect_client("coordinator-1").get_verdict(campaign).verdict == "blocked"
    follower.wait_for_status(cluster.list_finding_ids()[0], "new")
