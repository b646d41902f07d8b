"""`explain` shows a daemon's run as its description defines it."""

import re
from dataclasses import replace

import pytest
from described_cluster import LOG_PATTERN
from msgspec import structs

from forkhunt.cli.main import run_command
from forkhunt.engine.bundles import create_bundle
from forkhunt.explain.analysis import convert_explanation, explain_bundle, format_explanation
from forkhunt.explain.daemons import get_descriptions
from forkhunt.explain.rules import format_cluster
from forkhunt.files.bundle import write_bundle
from forkhunt.files.plugins import load_protocol
from forkhunt.model.scenario import Crash, Match
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.protocols.daemon.plugin import DaemonGenesis
from forkhunt.triage.replay.opened_bundle import OpenBundle, open_bundle

pytestmark = pytest.mark.slow


VOTES_AND_EVENTS = rf"""{LOG_PATTERN}
log.votes = ['voted for (?P<value>\w+) in round (?P<round>\d+)']
log.events = {{ rare = 'file: node 1 ', common = 'variable: ' }}
"""
VARIANTS = 'variants = [{ mode = "first" }, { mode = "second" }, { mode = "third" }]'


def create_equivocation_bundle(cluster, *rules):
    cluster.write_campaign("-vote", "-chunk=10", daemon=VOTES_AND_EVENTS)
    result = cluster.run(*rules, node_count=4)
    return create_bundle(cluster.simulator, cluster.scenario, result)


def test_the_log_has_the_lines_of_events_and_a_command_stops_at_the_rarest(cluster, tmp_path, capsys):
    path = tmp_path / "report.bundle"
    before_the_vote = Crash(at=Match(event="common"), nodes=(1,), down_ms=10)
    write_bundle(
        path, create_equivocation_bundle(cluster, before_the_vote, Crash(at=Match(time_ms=50), nodes=(1,)))
    )
    text = format_explanation(explain_bundle(open_bundle(path, prefers_minimized=False), path))
    log = text.partition("Log of node 1, votes and events only:\n")[2].partition("\n\n")[0]
    kinds = [re.search(r"file:|voted|$", line)[0] for line in log.splitlines()]
    assert kinds == ["file:", "file:", "voted", "file:", "voted"]
    assert "logs vote0" not in text
    assert re.search(r"inspect: .* --stop-at", text)
    assert run_command(re.search(r"at rare: +forkhunt (.*)", text)[1].split()) == 0
    assert log.splitlines()[-2].strip() in capsys.readouterr().out


@pytest.mark.parametrize(("prefers_minimized", "node"), [(False, 1), (True, 3)])
def test_the_heading_of_a_report_describes_the_replayed_form(cluster, tmp_path, prefers_minimized, node):
    crash = Crash(at=Match(time_ms=50), nodes=(1,))
    bundle = create_equivocation_bundle(cluster, crash)
    minimized = structs.replace(cluster.scenario, rules=(structs.replace(crash, nodes=(3,)),))
    report = structs.replace(bundle.report, minimized_scenario=encode_scenario(minimized))
    write_bundle(tmp_path / "report.bundle", replace(bundle, report=report))
    opened = open_bundle(tmp_path / "report.bundle", prefers_minimized=prefers_minimized)
    output = convert_explanation(opened, explain_bundle(opened, tmp_path))
    assert f"on node {node}," in output["report"]["message"]
    assert output["sections"][0]["title"] == f"Report (equivocation): {output['report']['message']}"


@pytest.mark.parametrize(
    ("protocol", "variants", "expected"),
    [
        ("daemon", "", []),
        ("daemon", VARIANTS, ['variant: { mode = "second" }']),
        ("bft-daemon", "", [f"stakes: {[1 << 46, 3 << 46]}"]),
    ],
)
def test_stakes_and_the_variant_are_those_that_the_daemon_gets(cluster, protocol, variants, expected):
    cluster.write_campaign("-chunk=10", daemon=f"{LOG_PATTERN}\n{variants}")
    cluster.run(heights=1)
    scenario = structs.replace(cluster.scenario, stakes=(1 << 60, 3 << 60), genesis=DaemonGenesis(10))
    formatter = load_protocol(protocol).create_formatter(scenario)
    assert format_cluster(formatter, get_descriptions(cluster.simulator))[1:] == expected


def test_a_stall_after_a_failure_of_every_build_points_to_a_shared_bug(cluster, tmp_path):
    cluster.write_campaign("-chunk=10", daemon=f"{LOG_PATTERN}\nlog.failure = 'file: node 1 '")
    result = cluster.run()
    bundle = create_bundle(cluster.simulator, cluster.scenario, result)
    opened = OpenBundle(bundle, cluster.simulator.protocol, None, cluster.scenario)
    assert "which points to a bug that the builds share." in format_explanation(
        explain_bundle(opened, tmp_path)
    )
