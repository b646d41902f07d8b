"""A value that a daemon changes after it was queried is compared too."""

import pytest
from described_programs import DescribedRun, format_crash
from msgspec import structs
from program_builds import PROGRAMS

from forkhunt.cli.main import run_command
from forkhunt.runtimes.native.lost_heights import LostHeights
from forkhunt.triage.detection.sink import collect_reports

pytestmark = pytest.mark.slow


QUERY = 'query = { port = 7000, path = "/$height", skip = "pruned" }'
QUERY_WITHOUT_SKIP = 'query = { port = 7000, path = "/$height" }'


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


@pytest.mark.parametrize("mode", ["first", "pruned"])
def test_equal_or_pruned_answer_is_not_reported(tmp_path, mode):
    run = run_daemon(tmp_path, mode)
    assert (run.result.ending, run.result.divergences, run.result.failures) == ("finished", (), ())
    assert run.finalized_values == {0: [b"first", b"second"], 1: [b"first", b"second"]}
    assert run.result.duration_ms < 2200


def test_rewritten_height_is_saved_and_explained(tmp_path, capsys):
    run, bundle = run_daemon(tmp_path, "restarted", format_crash()), str(tmp_path / "bundle")
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    assert "Divergence at height 1" in capsys.readouterr().out
    assert run_command(["replay", bundle]) == 0
    assert run_command(["explain", bundle, "--html", str(tmp_path / "page.html")]) == 0


def test_lost_height_is_reported(tmp_path, capsys):
    run, bundle = run_daemon(tmp_path, "absent"), str(tmp_path / "bundle")
    assert [(item.node, item.message[:12]) for item in run.result.failures] == [(0, "lost height:")]
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    assert run_command(["replay", bundle]) == 0


@pytest.mark.parametrize(("mode", "failure_count"), [("compaction", 0), ("decision", 2), ("results", 2)])
def test_gap_is_a_lost_height_unless_the_earlier_heights_are_gone_too(tmp_path, mode, failure_count):
    query = 'query = { port = 7000, path = "/v/$height", results = { port = 7000, path = "/r/$height" } }'
    run = DescribedRun(tmp_path, f"history {mode}", daemon=query)
    result = run.simulator.run(structs.replace(run.scenario, heights=4))
    assert [failure.message[:12] for failure in result.failures] == ["lost height:"] * failure_count
    assert result.divergences == ()


def test_lost_decision_is_reported_if_all_results_are_pruned(tmp_path):
    query = QUERY.replace('"/$height"', '"/v/$height", results = { port = 7000, path = "/r/$height" }')
    run = DescribedRun(tmp_path, "history pruned", daemon=query)
    result = run.simulator.run(structs.replace(run.scenario, heights=4))
    assert [failure.node for failure in result.failures] == [0, 1]


def test_finding_from_before_the_check_of_lost_heights_still_replays():
    # Commit 091e11e saved this divergence, in which a build rewrites height 3 and has lost height 2.
    assert run_command(["replay", str(PROGRAMS.parent / "skipped-height.bundle")]) == 0


def test_height_whose_request_hangs_is_a_lag(tmp_path):
    result = run_daemon(tmp_path, "hang").result
    assert (result.ending, result.finalized_heights, result.failures) == ("lag", {0: 0, 1: 2}, ())


def test_slow_answer_is_no_lost_height(tmp_path):
    result = run_daemon(tmp_path, "archived").result
    assert (result.ending, result.failures, result.divergences) == ("finished", (), ())


def test_two_outages_are_no_lost_height(tmp_path):
    result = run_daemon(tmp_path, "flapping").result
    assert (result.failures, result.divergences, result.duration_ms >= 12_000) == ((), (), True)


def test_height_that_returns_after_an_outage_is_compared(tmp_path):
    result = run_daemon(tmp_path, "outage").result
    assert (result.failures, [divergence.height for divergence in result.divergences]) == ((), [1])


@pytest.mark.parametrize(
    ("answers", "expected_height"), [("+-+", 2), ("-+", None), ("++-", None), ("-+-+", 3)]
)
def test_only_a_gap_is_suspected_without_skip(answers, expected_height):
    heights = LostHeights(recognizes_pruning=False)
    for height, answer in enumerate(answers, 1):
        heights.add_answer(height) if answer == "+" else heights.add_error(height)
    probe = heights.select_probe()
    assert (probe and probe.height) == expected_height


def test_lost_first_height_is_a_lag_without_skip(tmp_path):
    # It can also be pruned, so it is no client failure.
    run = DescribedRun(tmp_path, "rewrite absent $index", daemon=QUERY_WITHOUT_SKIP)
    assert (run.result.ending, run.result.finalized_heights, run.result.failures) == ("lag", {0: 0, 1: 2}, ())
    assert "forkhunt: query: height 1 was finalized, and has no answer now" in run.logs[0]


def run_forgetful_daemon(directory, mode, rules=""):
    """Build `a` has both heights at once, and then loses them as `mode` says. Build `b` is slow."""
    return DescribedRun(directory, mode, rules, QUERY, PROGRAMS / "unanswered.c")


@pytest.mark.parametrize(
    ("mode", "rules", "expected_height"),
    [("last", "", 1), ("closed", "", 0), ("restart", format_crash(), 0)],
    ids=["last_height", "closed_port", "after_restart"],
)
def test_build_that_stops_answering_gets_a_blocking_report(tmp_path, mode, rules, expected_height):
    run = run_forgetful_daemon(tmp_path, mode, rules)
    assert (run.result.ending, run.result.finalized_heights) == ("lag", {0: expected_height, 1: 2})
    reports = [item.report for item in collect_reports(run.simulator, run.scenario, run.result)]
    assert any(report.is_blocking and "a" in report.named_clients for report in reports), reports


def test_run_waits_for_a_restarted_node_that_recovers(tmp_path):
    run = run_forgetful_daemon(tmp_path, "recovery", format_crash())
    assert (run.result.ending, run.result.duration_ms >= 7000) == ("finished", True)
    assert run.finalized_values[0] == [b"value"] * 4


def test_value_after_a_slow_recovery_is_compared(tmp_path):
    result = run_forgetful_daemon(tmp_path, "changed", format_crash()).result
    assert result.divergences[0].height == 1


def test_run_waits_for_an_answer_until_after_the_last_fault(tmp_path):
    partition = '{ action = "partition", at = { time_ms = 1 }, nodes = [0], duration_ms = 20000 }'
    assert run_forgetful_daemon(tmp_path, "late", format_crash()).result.ending == "lag"
    rules = format_crash().replace("[{", f"[{partition}, {{")
    assert run_forgetful_daemon(tmp_path, "late", rules).result.ending == "finished"
