"""The team of a daemon that contradicts itself sees the finding, and the team of a correct one does not."""

import subprocess

import pytest
from gate_harness import INPUTS

CAMPAIGN = """\
version = 1
protocol = "daemon"
scenarios = 1
search = { node_counts = [3], node_count_weights = [1] }
builds.good = { path = "good", runtime = "native" }
builds.first = { path = "first", runtime = "native" }
builds.second = { path = "second", runtime = "native" }
[daemon]
directories = ["/data"]
log.finalized = 'finalized height=(?P<height>\\d+) value=(?P<value>\\w+)'
"""
SCENARIO = """\
version = 1
protocol = "daemon"
heights = 4
clients = ["good", "first", "second"]
stakes = [1, 1, 1]
rules = [{{ action = "crash", at = {{ time_ms = 250 }}, nodes = [{node}], down_ms = 1 }}]
"""


@pytest.mark.slow
def test_contradiction_that_two_of_three_builds_share_is_visible_only_to_their_readers(gate, tmp_path):
    for release, name in enumerate(("good", "first", "second")):
        macros = [f"-DRELEASE={release}", *["-DCONTRADICTS"] * (name != "good")]
        source = INPUTS / "replaying_daemon.c"
        subprocess.run(["gcc", "-static", *macros, source, "-o", tmp_path / name], check=True)
    (path := tmp_path / "campaign.toml").write_text(CAMPAIGN)
    scenarios = [tmp_path / f"crash-{node}.toml" for node in range(3)]
    for node, scenario in enumerate(scenarios):
        scenario.write_text(SCENARIO.format(node=node))
    campaign = gate.complete_campaign(path, *scenarios)
    gate.assert_verdict(campaign, "blocked")

    def list_items(client):
        assert (
            gate.call_command("cluster", "certificate", f"{client}-team", "--client", client).exit_code == 0
        )
        reply = gate.call_json_command(
            "findings", "list", "--campaign", campaign, "--identity", f"{client}-team"
        )
        return reply["findings"], reply["reports"]

    findings = gate.list_findings(campaign).values()
    assert {client for finding in findings for client in finding["clients"]} == {"first", "second"}
    assert list_items("good") == ([], [])
    for client in "first", "second":
        visible, _ = list_items(client)
        assert visible
        assert all(client in finding["clients"] for finding in visible)
