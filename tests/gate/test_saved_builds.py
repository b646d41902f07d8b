"""A saved finding keeps its builds while one disk at a time is damaged."""

import shutil

import pytest
from gate_harness import call_json_command, get_witness, wait_until

from forkhunt.cluster.admin.launcher import LocalCluster
from forkhunt.model.build import compute_file_digest

pytestmark = pytest.mark.slow


PAGE_SIZE = 4096
TABLE_LEAF = 13


def damage_disk(directory, digest):
    """Zero one page of the database, and change one byte of the build `digest`."""
    database = bytearray((directory / "log.sqlite").read_bytes())
    starts = [
        start for start in range(2 * PAGE_SIZE, len(database), PAGE_SIZE) if database[start] == TABLE_LEAF
    ]
    database[starts[1] : starts[1] + PAGE_SIZE] = bytes(PAGE_SIZE)
    (directory / "log.sqlite").write_bytes(database)
    build = bytearray((directory / "builds" / digest).read_bytes())
    build[1000] ^= 1
    (directory / "builds" / digest).write_bytes(build)


def test_finding_replays_after_every_disk_was_damaged_or_replaced(gate, workspace):
    builds = workspace.build_clients(bugs=["expiry-signed"])
    campaign = gate.complete_campaign(
        workspace.write_campaign(builds, "scenarios = 40"), get_witness("expiry-signed")
    )
    finding = gate.assert_verdict(campaign, "blocked")["findings"][0]
    digest, local = compute_file_digest(builds["c"]), LocalCluster(gate.directory)

    for node in local.get_nodes()[:2]:
        wait_until((gate.directory / node.name / "builds" / digest).exists)
        local.stop_nodes([node])
        damage_disk(gate.directory / node.name, digest)
        gate.call_json_command("cluster", "up", "--jobs", 1)
        wait_until(
            lambda: (
                {item["state"] for item in gate.call_json_command("cluster", "status")["nodes"]} == {"ready"}
            )
        )
        assert compute_file_digest(gate.directory / node.name / "builds" / digest) == digest
    gate.call_json_command("cluster", "replace", 2)
    gate.call_json_command("cluster", "down")
    for cache in [*gate.directory.glob("coordinator-?"), *gate.directory.glob("worker-?")]:
        shutil.rmtree(cache)

    gate.call_json_command("cluster", "up", "--jobs", 1)
    assert call_json_command("replay", gate.export_bundle(finding))["reproduced_count"] == 1
