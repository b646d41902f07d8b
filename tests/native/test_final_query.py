"""A value that a daemon changes after it was queried is compared too."""

import pytest
from described_programs import DescribedRun, format_crash

from forkhunt.cli.main import run_command

QUERY = 'query = { port = 7000, path = "/$height", skip = "pruned" }'


def run_daemon(directory, mode, scenario=""):
    """Node 0 answers height 1 with `mode` from 1.5 seconds on. Both nodes have height 2 after 2 seconds."""
    return DescribedRun(directory, f"rewrite {mode} $index", scenario, QUERY)


@pytest.mark.parametrize("mode", ["other", "restarted", "delayed"])
def test_rewritten_height_diverges(tmp_path, mode):
    result = run_daemon(tmp_path, mode, format_crash() if mode == "restarted" else "").result
    [divergence] = result.divergences
    assert (divergence.height, [side.value for side in divergence.sides]) == (
        1,
        sorted([b"first", mode.encode()]),
    )
    assert [report.node for report in result.contradictions] == [0]


@pytest.mark.parametrize("mode", ["limited", "gap"])
def test_final_query_retries_each_height(tmp_path, mode):
    assert [divergence.height for divergence in run_daemon(tmp_path, mode).result.divergences] == [2]


def test_rewritten_height_diverges_in_a_stall(tmp_path):
    query = QUERY.replace("$height", "${height}0")
    result = DescribedRun(tmp_path, "rewrite other $index", daemon=query).result
    assert (result.ending, [divergence.height for divergence in result.divergences]) == ("stall", [1])


@pytest.mark.parametrize("mode", ["first", "pruned", "absent", "hang"])
def test_equal_or_missing_answer_is_not_reported(tmp_path, mode):
    run = run_daemon(tmp_path, mode)
    assert (run.result.ending, run.result.divergences, run.result.failures) == ("finished", (), ())
    assert run.finalized_values == {0: [b"first", b"second"], 1: [b"first", b"second"]}
    assert run.result.duration_ms < (8000 if mode in ("absent", "hang") else 2200)


def test_rewritten_height_is_saved_and_explained(tmp_path, capsys):
    run, bundle = run_daemon(tmp_path, "restarted", format_crash()), str(tmp_path / "bundle")
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    assert "Divergence at height 1" in capsys.readouterr().out
    assert run_command(["replay", bundle]) == 0
    assert run_command(["explain", bundle, "--html", str(tmp_path / "page.html")]) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an error also means pruning, or no quorum")
def test_lost_height_is_reported(tmp_path):
    result = run_daemon(tmp_path, "absent").result
    assert result.failures or result.contradictions or result.violations
