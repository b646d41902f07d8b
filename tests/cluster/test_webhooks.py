"""Webhooks get every event at least once, whichever coordinator or receiver fails."""

import os
import re
import signal
import time
from contextlib import ExitStack, closing

import fake_engine
import pytest
from cluster_harness import COORDINATORS, wait_until
from fake_engine import Behavior
from prometheus_client.parser import text_string_to_metric_families
from test_alerts import RULES
from test_commands import ENGINE_OPTIONS, write_campaign
from webhook_receiver import Receiver, write_webhook_file, write_webhooks

from forkhunt.cli.main import run_command
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.admin.launcher import LocalCluster
from forkhunt.cluster.webhook_file import read_webhooks
from forkhunt.model.errors import InputError

SECRET = "MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"
TABLE = f'[[webhooks]]\nname = "ci"\nurl = "https://example.org/private"\nsecret = "{SECRET}"\n'


@pytest.fixture
def create_receiver():
    with ExitStack() as stack:
        yield lambda name, **options: stack.enter_context(closing(Receiver(name, **options)))


def read_metric(cluster, name, coordinator="coordinator-1"):
    text = cluster.send_request(coordinator, "reader", "GET", "/metrics").decode()
    [family] = [item for item in text_string_to_metric_families(text) if item.name == name]
    return {"".join(sample.labels.values()): sample.value for sample in family.samples}


def add_webhooks(cluster, *receivers):
    write_webhooks(cluster.directory, *receivers)
    for name in COORDINATORS:
        wait_until(
            lambda name=name: (
                len(read_metric(cluster, "forkhunt_webhook_failure_seconds", name)) == len(receivers)
            )
        )


@pytest.mark.slow
def test_each_receiver_gets_its_events_while_others_fail(
    enable_events, cluster, worker, create_receiver, caplog
):
    hanging, failing, dead = map(create_receiver, ("hanging", "failing", "dead"))
    all_events, beta = create_receiver("all"), create_receiver("beta", client="Beta")
    findings = create_receiver("findings", client="alpha", kinds=["finding"])
    hanging.is_responsive.clear()
    failing.status = 307
    dead.url = dead.url.replace("http:", "https:")
    add_webhooks(cluster, hanging, failing, dead, all_events, beta, findings)
    campaign = worker.save_finding("bug")
    [finding] = cluster.list_finding_ids()
    expected = {(finding, "new"), (campaign, "blocked")}
    wait_until(lambda: all_events.list_subjects() == expected and beta.events and findings.events)
    wait_until(lambda: hanging.attempts and len(failing.attempts) > 3)
    assert (beta.list_subjects(), findings.list_subjects()) == ({(campaign, "blocked")}, {(finding, "new")})
    assert fake_engine.create_cause("bug").summary not in str(all_events.events)
    wait_until(lambda: read_metric(cluster, "forkhunt_webhook_failure_seconds")["dead"])

    hanging.is_responsive.set()
    failing.status = 200
    wait_until(lambda: hanging.list_subjects() == failing.list_subjects() == expected)
    wait_until(lambda: not read_metric(cluster, "forkhunt_webhook_failure_seconds")["failing"])
    assert "webhook failing: HTTP status 307" in caplog.text and "webhook dead: " in caplog.text
    paths = [path for path in cluster.directory.glob("storage-*/log.sqlite*") if path.is_file()]
    data = caplog.text.encode() + b"".join(path.read_bytes() for path in paths)
    assert b"WebhookAdvanced" in data
    for receiver in (failing, dead, all_events):
        assert receiver.secret.encode() not in data and receiver.url[-16:].encode() not in data


@pytest.mark.slow
def test_retry_of_a_clean_event_asks_the_gate_again(enable_events, cluster, worker, create_receiver):
    receiver = create_receiver("ci")
    receiver.status = 500
    add_webhooks(cluster, receiver)
    campaign = worker.run_clean_campaign()
    wait_until(lambda: any(event["status"] == "clean" for event in receiver.attempts))
    cluster.stop_nodes(*COORDINATORS)
    cluster.has_events = False
    cluster.start_nodes("coordinator-0")
    wait_until(lambda: cluster.admin.submit_scenarios(campaign, [b"scenario"]))
    receiver.status, cluster.has_events = 200, True
    cluster.start_nodes("coordinator-1")
    wait_until(lambda: (campaign, "incomplete") in receiver.list_subjects())
    assert receiver.list_subjects() == {(campaign, "superseded"), (campaign, "incomplete")}


@pytest.mark.slow
def test_new_webhook_starts_at_the_end_and_an_invalid_file_changes_nothing(
    enable_events, cluster, worker, create_receiver
):
    first, second = create_receiver("first"), create_receiver("second")
    add_webhooks(cluster, first)
    worker.save_finding("bug")
    [finding] = cluster.list_finding_ids()
    wait_until(lambda: (finding, "new") in first.list_subjects())
    add_webhooks(cluster, first, second)
    write_webhook_file(cluster.directory, "[[webhooks")
    wait_until(lambda: read_metric(cluster, "forkhunt_webhook_file_invalid")[""])
    campaign = worker.save_finding("other")
    wait_until(lambda: (campaign, "blocked") in second.list_subjects())
    assert (finding, "new") not in second.list_subjects()


@pytest.mark.slow
def test_alert_fires_for_a_new_finding(enable_events, cluster, worker):
    name, age_s = re.search(r"time\(\) - max by \(kind\) \((\w+)\) < (\d+)", RULES.read_text()).groups()
    worker.run_clean_campaign()
    wait_until(lambda: cluster.admin.list_events("start").events)
    assert read_metric(cluster, name) == {}
    worker.save_finding("bug")
    assert 0 <= -wait_until(lambda: read_metric(cluster, name))["finding"] + time.time() < int(age_s)


@pytest.mark.slow
def test_delivery_continues_after_the_scheduler_and_the_sender_are_killed(tmp_path, create_receiver, capsys):
    directory, receiver = tmp_path / "cluster", create_receiver("ci")
    options = ["--cluster", str(directory)]
    receiver.is_responsive.clear()
    assert run_command(["cluster", "init", *options]) == 0
    write_webhooks(directory, receiver)
    try:
        assert run_command(["cluster", "up", *options, *ENGINE_OPTIONS]) == 0
        path = write_campaign(tmp_path / "input", Behavior(bugs={"first": 2, "second": 3}))
        capsys.readouterr()
        assert run_command(["campaign", "start", str(path), *options]) == 0
        campaign, local = capsys.readouterr().out.strip(), LocalCluster(directory)
        wait_until(lambda: receiver.attempts)
        for node in local.get_nodes():
            if node.name in COORDINATORS[:2]:
                os.kill(local.get_process_id(node), signal.SIGKILL)
        receiver.is_responsive.set()
        client = ClusterClient(local.cluster, "reader")
        wait_until(lambda: client.get_campaign(campaign).is_settled)
        expected = {(campaign, "blocked"), *((finding.id, "new") for finding in client.list_findings())}
        assert len(expected) == 3
        wait_until(lambda: receiver.list_subjects() == expected)
        assert receiver.attempts[0]["id"] in {event["id"] for event in receiver.events}
    finally:
        run_command(["cluster", "down", *options])


def test_file_as_users_save_it(tmp_path):
    text = "\ufeff" + TABLE.replace("\n", "\r\n") + 'client = "Go"\r\n'
    [webhook] = read_webhooks(write_webhook_file(tmp_path, text))
    assert (webhook.client, len(webhook.decode_secret()), repr(webhook)) == ("go", 24, "Webhook('ci')")
    assert read_webhooks(tmp_path / "missing.toml") == []


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (TABLE.replace(f'{SECRET}"', SECRET), "line 4"),
        (TABLE.replace(SECRET, SECRET[:-4]), "at least 24 bytes"),
        (TABLE.replace("https://", ""), "must begin with https://"),
        (TABLE + "clients = []", "unknown field `clients`"),
        (TABLE + 'kinds = ["findings"]', "findings"),
        (TABLE * 2, "several webhooks have the name 'ci'"),
    ],
    ids=["syntax", "secret", "url", "key", "kind", "name"],
)
def test_error_names_the_cause_and_no_secret(tmp_path, text, message):
    with pytest.raises(InputError, match=message) as error:
        read_webhooks(write_webhook_file(tmp_path, text))
    assert SECRET[:8] not in str(error.value) and "private" not in str(error.value)


def test_cluster_up_refuses_a_file_that_others_can_read(tmp_path, capsys):
    write_webhook_file(tmp_path, TABLE).chmod(0o644)
    assert run_command(["cluster", "up", "--cluster", str(tmp_path)]) == 2
    assert "chmod o=" in capsys.readouterr().err
