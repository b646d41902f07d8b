"""Clients remember the log that they have seen, so old copies of all directories give no stale `clean`."""

import base64
import configparser
import os
import pwd
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest
from cluster_harness import COORDINATORS, STORAGE_NODES, get_codes
from test_backup_commands import assert_clean_after_one_waiver, call, start_servers  # noqa: F401
from test_commands import call_command  # noqa: F401
from test_restore import restore_alone, stop_after_repair

from forkhunt.cluster.admin.backup import create_backup
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.cluster.coordinator.replication.high_water_mark import Mark
from forkhunt.cluster.transport import read_tokens
from forkhunt.cluster.transport.certificates import renew_certificate
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.model.errors import InputError

pytestmark = pytest.mark.slow


# ruff: noqa: F811


def save_copy(cluster, path):
    stop_after_repair(cluster)
    shutil.copytree(cluster.directory, path)
    start_servers(cluster)


def restore_copy(cluster, path):
    """The harness's own client forgets what it has seen."""
    stop_after_repair(cluster)
    shutil.rmtree(cluster.directory)
    shutil.copytree(path, cluster.directory)
    cluster.admin = ClusterClient(cluster.config, "admin")
    start_servers(cluster)


def get_loss_subject(verdict):
    [subject] = [reason["subject"] for reason in verdict["reasons"] if reason["code"] == "restored"]
    return subject


@pytest.mark.parametrize("is_ci_job", [False, True])
def test_command_remembers_what_an_earlier_command_has_seen(
    cluster, worker, call, tmp_path, monkeypatch, is_ci_job
):
    campaign = worker.run_clean_campaign()
    save_copy(cluster, tmp_path / "copy")
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    if is_ci_job:
        monkeypatch.setenv(read_tokens.PATH_VARIABLE, str(tmp_path / "token"))
    call("gate", campaign, "--identity", "reader", expected_code=3)
    restore_copy(cluster, tmp_path / "copy")
    assert cluster.admin.get_verdict(campaign).verdict == "clean"
    if is_ci_job:  # The next job has only the file, which a Windows runner has saved.
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "other-home"))
        (tmp_path / "token").write_text((tmp_path / "token").read_text(), "utf-8-sig", newline="\r\n")

    subject = get_loss_subject(call("gate", campaign, "--identity", "reader", expected_code=3))
    assert get_codes(cluster.admin.get_verdict(campaign)) == {"restored"}
    assert_clean_after_one_waiver(call, campaign, subject)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="old copies of all directories leave no trace")
def test_client_without_a_token_gets_no_stale_clean_from_old_copies(cluster, worker, tmp_path):
    campaign = worker.run_clean_campaign()
    save_copy(cluster, tmp_path / "copy")
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    restore_copy(cluster, tmp_path / "copy")
    assert cluster.admin.get_verdict(campaign).verdict != "clean"


def test_token_from_before_a_deliberate_restore_adds_no_second_reason(cluster, worker, call, tmp_path):
    campaign = worker.run_clean_campaign()
    create_backup(cluster.config, "admin", tmp_path / "backup")
    cluster.admin.submit_scenarios(campaign, [b"scenario"])
    call("gate", campaign, expected_code=3)
    restore_alone(cluster, tmp_path / "backup")
    assert_clean_after_one_waiver(call, campaign, get_loss_subject(call("gate", campaign, expected_code=3)))


def test_job_that_repeats_its_token_needs_one_waiver(cluster, worker, call, tmp_path, monkeypatch):
    """The token knows a restore that the old copy lacks."""
    monkeypatch.setenv(read_tokens.PATH_VARIABLE, str(path := tmp_path / "token"))
    campaign = worker.run_clean_campaign()
    save_copy(cluster, tmp_path / "copy")
    create_backup(cluster.config, "admin", tmp_path / "backup")
    restore_alone(cluster, tmp_path / "backup")
    call("gate", campaign, expected_code=3)
    token = path.read_text()
    restore_copy(cluster, tmp_path / "copy")
    assert_clean_after_one_waiver(call, campaign, get_loss_subject(call("gate", campaign, expected_code=3)))
    path.write_text(token)
    assert call("gate", campaign)["verdict"] == "clean"


def test_unsigned_token_refuses_only_its_own_request(cluster, worker, tmp_path):
    campaign, path = worker.run_clean_campaign(), tmp_path / "token"
    path.write_bytes(base64.urlsafe_b64encode(msgspec.msgpack.encode(Mark({7: 1}))) + b".00")
    with pytest.raises(RequestError, match="records that the cluster lacks"):
        ClusterClient(cluster.config, "reader", path).get_verdict(campaign)
    path.write_text("AAAA.00")
    with pytest.raises(RequestError, match="invalid Forkhunt-Token"):
        ClusterClient(cluster.config, "reader", path).get_verdict(campaign)
    path.write_text("duration = 72h")
    with pytest.raises(InputError, match="is not a file of forkhunt tokens"):
        ClusterClient(cluster.config, "reader", path)
    assert cluster.admin.get_verdict(campaign).verdict == "clean"


def test_token_stays_short_and_valid_over_restarts_and_a_renewal(cluster, worker, tmp_path):
    campaign, path = worker.run_clean_campaign(), tmp_path / "token"
    for seed in range(4):
        assert ClusterClient(cluster.config, "reader", path).get_verdict(campaign).campaign == campaign
        cluster.stop_nodes(*COORDINATORS)
        renew_certificate(cluster.directory / "tls", "coordinator")
        cluster.start_nodes(COORDINATORS[0])
        cluster.wait_until_ready()
        cluster.start_campaign(seed=seed + 1)
        cluster.start_nodes(*COORDINATORS[1:])
        cluster.wait_until_ready()
    [token] = path.read_text().split()
    mark = msgspec.msgpack.decode(base64.urlsafe_b64decode(token.partition(".")[0]), type=Mark)
    assert len(mark.applied) == 1 < len(cluster.inspect_storage(STORAGE_NODES[0]).lengths)


def test_concurrent_replies_keep_each_other_s_tokens(tmp_path):
    first, second = (read_tokens.TokenStore(tmp_path / "token") for _ in range(2))
    first.replace_tokens([], "a.0")
    second.replace_tokens([], "b.0")
    assert read_tokens.TokenStore(tmp_path / "token").get_tokens() == ["a.0", "b.0"]
    first.replace_tokens(["a.0"], "c.0")
    assert read_tokens.TokenStore(tmp_path / "token").get_tokens() == ["b.0", "c.0"]


def test_unwritable_token_file_is_named_and_costs_no_reply(tmp_path, caplog):
    (tmp_path / "file").touch()
    store = read_tokens.TokenStore(tmp_path / "file/token")
    store.replace_tokens([], "a.0")
    assert store.get_tokens() == ["a.0"]
    assert read_tokens.PATH_VARIABLE in caplog.text


def test_running_client_sends_the_tokens_that_another_process_has_stored(tmp_path):
    first, second = (read_tokens.TokenStore(tmp_path / "token") for _ in range(2))
    first.replace_tokens([], "a.0")
    assert second.get_tokens() == ["a.0"]


def test_token_is_written_to_the_target_of_a_symbolic_link(tmp_path):
    """A CI job links the file into its cache, and the next job has only that cache."""
    (tmp_path / "link").symlink_to(tmp_path / "cache/token")
    read_tokens.TokenStore(tmp_path / "link").replace_tokens([], "a.0")
    assert read_tokens.TokenStore(tmp_path / "cache/token").get_tokens() == ["a.0"]


def test_special_file_is_refused_and_not_replaced(tmp_path):
    """The rename of a new token file would replace a device such as /dev/null."""
    os.mkfifo(path := tmp_path / "token")
    with pytest.raises(InputError, match="is not a regular file"):
        read_tokens.TokenStore(path)


def test_inaccessible_home_directory_costs_no_reply(tmp_path):
    (tmp_path / "home").mkdir(0)
    code = (
        "import pathlib, sys; from forkhunt.cluster.transport.read_tokens import TokenStore; "
        "TokenStore(pathlib.Path(sys.argv[1])).replace_tokens([], 'a.0')"
    )
    # With these capabilities, root ignores the mode.
    prefix = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    command = [*prefix, sys.executable, "-c", code, tmp_path / "home/token"]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    (tmp_path / "home").chmod(0o700)
    assert (result.returncode, "cannot write" in result.stderr) == (0, True), result.stderr


def test_user_without_a_home_directory_gets_a_warning_and_a_reply(cluster, worker, call, monkeypatch, caplog):
    campaign = worker.run_clean_campaign()
    monkeypatch.delenv("XDG_STATE_HOME")
    monkeypatch.delenv("HOME", raising=False)
    monkeypatch.setattr(pwd, "getpwuid", {}.__getitem__)
    assert call("gate", campaign)["verdict"] == "clean"
    assert read_tokens.PATH_VARIABLE in caplog.text


def test_systemd_keeps_the_high_water_mark_as_state():
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(Path(__file__).parents[2] / "deploy/forkhunt-coordinator@.service")
    service = unit["Service"]
    assert f"--data-dir /var/lib/{service['StateDirectory']}/" in service["ExecStart"]
