"""`cluster init`, `up`, `down`, `status` and `revoke` on directories that are already in use."""

import shutil

import pytest
from cluster_harness import wait_until
from test_commands import call_command  # noqa: F401
from test_revocation import assert_access

from forkhunt.cluster.admin import launcher
from forkhunt.cluster.config import Cluster
from forkhunt.cluster.host import disk

pytestmark = pytest.mark.slow


# ruff: noqa: F811


def read_files(directory):
    return {path: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def test_init_keeps_an_existing_authority_and_its_identities(tmp_path, call_command):
    call_command("cluster", "init", "--cluster", tmp_path)
    call_command("cluster", "revoke", "worker", "--cluster", tmp_path)
    for name in ("cluster.json", "tls/reader.pem"):
        (tmp_path / name).unlink()
    expected = read_files(tmp_path / "tls")
    # An operator who replaces an exposed key must not get the old one without notice.
    assert "ca.key" in call_command("cluster", "init", "--cluster", tmp_path, expected_code=2)["error"]
    assert read_files(tmp_path / "tls") == expected
    launcher.initialize_cluster(tmp_path)  # As `run` and `cluster up` resume an interrupted start.
    assert read_files(tmp_path / "tls").items() > expected.items()


def test_init_refuses_to_replace_the_certificates_of_a_node(tmp_path, call_command):
    call_command("cluster", "init", "--cluster", tmp_path)
    for name in ("cluster.json", "tls/ca.key"):
        (tmp_path / name).unlink()
    expected = read_files(tmp_path / "tls")
    assert "ca.key" in call_command("cluster", "init", "--cluster", tmp_path, expected_code=2)["error"]
    assert read_files(tmp_path / "tls") == expected


@pytest.mark.parametrize("is_issued_again", [False, True])
def test_certificate_whose_file_was_moved_is_revoked(cluster, call_command, is_issued_again):
    options = ["alice", "--cluster", cluster.directory]
    call_command("cluster", "certificate", *options)
    (cluster.directory / "tls/alice.pem").rename(cluster.directory / "tls/moved.pem")
    if is_issued_again:
        call_command("cluster", "certificate", *options)
    call_command("cluster", "revoke", *options)
    assert_access(cluster, ["reader"], ["moved"])


def test_status_works_for_a_reader(cluster, call_command):
    def list_addresses(*options):
        nodes = call_command("cluster", "status", "--cluster", cluster.directory, *options)["nodes"]
        return {item["name"]: item["address"] for item in nodes if item["state"] == "ready"}

    expected = {name: str(address) for name, address in cluster.addresses.items()}
    wait_until(lambda: list_addresses("--identity", "reader") == expected)
    (cluster.directory / "tls/admin.pem").unlink()
    wait_until(lambda: list_addresses() == expected)


def test_automatic_ports_change_only_if_one_is_taken(tmp_path, monkeypatch):
    # No other test listens on this host, so none can take a port in between.
    monkeypatch.setattr(launcher, "LOCAL_HOST", "127.0.0.77")
    monkeypatch.setattr(launcher.LocalCluster, "_start_node", lambda *arguments: None)
    expected = launcher.initialize_cluster(tmp_path).coordinators
    launcher.LocalCluster(tmp_path).start_nodes()
    assert Cluster(tmp_path).coordinators == expected
    with launcher.create_listener(expected[1]):
        launcher.LocalCluster(tmp_path).start_nodes()
    assert expected[1] not in Cluster(tmp_path).coordinators


def test_down_fails_for_a_node_in_another_pid_namespace(tmp_path, call_command, monkeypatch):
    call_command("cluster", "init", "--cluster", tmp_path)
    monkeypatch.setattr(disk, "get_lock_owner", lambda directory: 0)
    assert "PID namespace" in call_command("cluster", "down", "--cluster", tmp_path, expected_code=2)["error"]


def test_copy_of_a_directory_does_not_serve_the_ports_of_the_original(tmp_path, monkeypatch):
    monkeypatch.setattr(launcher, "LOCAL_HOST", "127.0.0.78")
    monkeypatch.setattr(launcher.LocalCluster, "_start_node", lambda *arguments: None)
    original = launcher.initialize_cluster(tmp_path / "original")
    launcher.LocalCluster(shutil.copytree(original.directory, tmp_path / "copy")).start_nodes()
    assert not set(Cluster(tmp_path / "copy").coordinators) & set(original.coordinators)
