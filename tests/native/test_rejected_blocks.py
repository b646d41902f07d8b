"""The report that an honest node rejects as invalid a block that another accepts."""

from pathlib import Path

import pytest
from described_programs import LOG_PATTERN, DescribedRun
from msgspec import structs
from program_builds import PROGRAMS

from forkhunt.cli.main import run_command
from forkhunt.engine.local import LocalEngine
from forkhunt.model import segment
from forkhunt.model.errors import InputError
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.violation import BLOCK_VALIDITY
from forkhunt.protocols.daemon.plugin import DescribedBftProtocol
from forkhunt.simulator.simulator import Simulator

PATTERNS = rf"""{LOG_PATTERN}
log.accepted = 'imported (?P<value>\w+).*'
log.rejected = 'invalid (?P<value>\w+).*'
"""


def run_daemon(directory: Path, arguments: str, patterns: str = PATTERNS) -> DescribedRun:
    return DescribedRun(directory, arguments, "", patterns, PROGRAMS / "blocks.c", "bft-daemon")


@pytest.mark.parametrize("acceptance_second", [1, 3])
def test_the_rejection_of_an_accepted_block_ends_the_run(tmp_path, acceptance_second):
    run = run_daemon(tmp_path, f"{acceptance_second} 0xaa")
    [violation] = run.result.violations
    assert (violation.rule, violation.node, violation.client) == ("rejected_block", 1, "b")
    assert violation.other_suspects == ("a",)
    assert violation.detail == (
        'it logged "invalid 0xaa: root 1, expected 2", but node 0 (a) logged "imported 0xaa in slot 7"'
    )
    assert (run.result.ending, run.result.divergences) == ("rejection", ())
    assert run.result.duration_ms < 1000 * max(2, acceptance_second) + 1500
    assert run.simulator.run(run.scenario) == run.result


def test_a_block_that_no_node_accepts_can_be_rejected(tmp_path):
    result = run_daemon(tmp_path, "1 0xbb").result
    assert (result.ending, result.violations) == ("finished", ())


@pytest.mark.parametrize("byzantine_node", [0, 1])
def test_a_byzantine_node_can_accept_and_reject_anything(tmp_path, byzantine_node):
    run = run_daemon(tmp_path, "1 0xaa")
    result = run.simulator.run(structs.replace(run.scenario, byzantine=(byzantine_node,)))
    assert (result.ending, result.violations) == ("finished", ())


def test_a_callers_event_limit_still_stops_the_run(tmp_path):
    run = run_daemon(tmp_path, "1 0xbb")
    result = run.simulator.run(run.scenario, stop_event_count=512)
    assert (result.ending, result.event_count) == ("stopped", 512)


def test_the_only_report_blocks_and_names_both_builds(tmp_path):
    run = run_daemon(tmp_path, "1 0xaa")
    [report] = LocalEngine(run.simulator).run_scenarios([encode_scenario(run.scenario)], ()).reports
    assert report.is_blocking
    assert {report.client, *report.suspects} - {None} == {"a", "b"}


def test_the_report_replays_and_is_minimized(tmp_path, capsys):
    run, bundle = run_daemon(tmp_path, "1 0xaa"), str(tmp_path / "report.bundle")
    run.scenario_path.write_text(
        run.scenario_path.read_text().replace('"b"]', '"b", "a", "b"]').replace("1, 1]", "1, 1, 1, 1]")
    )
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    assert run_command(["minimize", bundle, "--output", minimized := f"{bundle}.min"]) == 0
    assert run_command(["replay", minimized]) == 0
    capsys.readouterr()
    assert run_command(["explain", minimized]) == 0
    explanation = capsys.readouterr().out
    assert "root 1, expected 2" in explanation
    assert "slot 7" in explanation


class ReferenceProtocol(DescribedBftProtocol):
    """Its model finds the block valid, so the node that rejects it is at fault."""

    def judge_blocks(self, log, rejections):
        records = log.list_sends(segment.EVIDENCE_TYPE)
        assert [(step.node, data[segment.BODY_OFFSET :]) for step, data in records] == [(0, b"0a0b")]
        assert [item.value for item in rejections] == [segment.compute_block_id(b"0xaa")]
        return [structs.replace(item, rule=BLOCK_VALIDITY, other_suspects=()) for item in rejections]


def test_a_reference_model_gets_the_evidence_and_names_one_build(tmp_path):
    run = run_daemon(tmp_path, "1 0xaa", PATTERNS + "log.evidence = 'contents (?P<value>.+)'")
    engine = LocalEngine(Simulator(ReferenceProtocol(), run.simulator.runtimes, run.simulator.builds))
    [report] = engine.run_scenarios([encode_scenario(run.scenario)], ()).reports
    assert (report.is_blocking, report.client, report.suspects) == (True, "b", ())
    assert report.message.startswith("b disagrees with the reference model about a block on node 1")


def test_a_pattern_needs_the_id_of_the_block(tmp_path):
    with pytest.raises(InputError, match=r"log\.rejected: the pattern needs the named group \(\?P<value>"):
        run_daemon(tmp_path, "1 0xaa", f"{LOG_PATTERN}\nlog.rejected = 'invalid'")
