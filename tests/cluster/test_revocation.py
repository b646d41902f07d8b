"""Renewing and revoking certificates, and replacing the authority."""

import shutil

import pytest
from cluster_harness import wait_until

from forkhunt.cli.main import run_command
from forkhunt.cluster.transport.certificates import create_certificates
from forkhunt.model.errors import UnavailableError

pytestmark = pytest.mark.slow


def run_cluster_command(cluster, *arguments: str) -> int:
    return run_command(["cluster", *arguments, "--cluster", str(cluster.directory)])


def assert_access(cluster, accepted: list[str], rejected: list[str]) -> None:
    cluster.stop_nodes("coordinator-0")
    cluster.start_nodes("coordinator-0")
    for identity in accepted:
        wait_until(cluster.connect_client("coordinator-0", identity).get_health)
    for identity in rejected:
        with pytest.raises(UnavailableError):
            cluster.connect_client("coordinator-0", identity).get_health()


def test_previous_certificate_works_until_it_is_revoked(cluster):
    tls = cluster.directory / "tls"
    shutil.copy(tls / "reader.pem", tls / "old.pem")
    assert run_cluster_command(cluster, "renew", "reader") == 0
    assert_access(cluster, ["reader", "old"], [])
    assert run_cluster_command(cluster, "revoke", "reader", "--previous") == 0
    assert_access(cluster, ["reader"], ["old"])
    assert run_cluster_command(cluster, "revoke", "worker") == 0
    assert_access(cluster, ["reader"], ["old", "worker"])


def test_client_rejects_a_revoked_server(cluster):
    assert run_cluster_command(cluster, "revoke", "storage-1") == 0
    with pytest.raises(UnavailableError, match="revoked"):
        cluster.inspect_storage("storage-1")


def test_renewal_keeps_the_limit_to_one_client(cluster, worker):
    worker.save_finding("bug")
    assert run_cluster_command(cluster, "certificate", "team", "--client", "beta") == 0
    assert run_cluster_command(cluster, "renew", "team") == 0
    assert list(cluster.connect_client("coordinator-0", "team").list_findings()) == []


def test_two_authorities_keep_their_own_lists(cluster, tmp_path):
    tls = cluster.directory / "tls"
    create_certificates(tmp_path / "new")
    shutil.copy(tmp_path / "new" / "reader.pem", tls / "new.pem")
    (tls / "ca.pem").write_text((tls / "ca.pem").read_text() + (tmp_path / "new" / "ca.pem").read_text())
    assert run_cluster_command(cluster, "revoke", "reader") == 0
    assert run_cluster_command(cluster, "revoke", "new") == 2
    assert_access(cluster, ["admin", "new"], ["reader"])


@pytest.mark.parametrize("arguments", [["ca"], ["unknown"], ["../tls/reader"], ["reader", "--previous"]])
def test_invalid_revocation_changes_nothing(stopped_cluster, arguments):
    path = stopped_cluster.config.get_identity_path("ca")
    content = path.read_bytes()
    assert run_cluster_command(stopped_cluster, "revoke", *arguments) == 2
    assert path.read_bytes() == content
