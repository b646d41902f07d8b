"""Each value that a daemon logs or answers is compared exactly."""

import pytest
from described_programs import LOG_PATTERN, DescribedRun
from msgspec import structs
from program_builds import PROGRAMS

from forkhunt.cli.main import run_command
from forkhunt.model.errors import InputError
from forkhunt.runtimes.native.errors import UnsupportedError
from forkhunt.simulator.oracle import Finalization
from forkhunt.simulator.summary import _fill_pruned_results

pytestmark = pytest.mark.slow


QUERY = 'query = { port = 7000, path = "/$height", field = "result" }'


@pytest.mark.parametrize("failure", ["exit", "abort", "log", "loop"])
def test_value_in_the_step_of_a_failure_is_compared(tmp_path, monkeypatch, failure):
    if failure == "loop":
        monkeypatch.setattr("forkhunt.runtimes.native.sandbox.STEP_CPU_SECONDS", 1.0)
    daemon = f'{LOG_PATTERN}\nlog.failure = "FATAL"'
    run = DescribedRun(tmp_path, f"finalize_and_fail {failure}", daemon=daemon)
    assert [failure.node for failure in run.result.failures] == [1]
    [divergence] = run.result.divergences
    assert [(side.value, side.nodes) for side in divergence.sides] == [(b"build0", (0,)), (b"build1", (1,))]
    assert run.finalized_values[1] == [b"build1"]


@pytest.mark.parametrize("error", ["fork", "empty"])
def test_error_is_raised_only_by_a_run_without_a_divergence(tmp_path, error):
    run = DescribedRun(tmp_path, f"finalize_and_fail {error}", daemon=LOG_PATTERN.replace("w+", "w*"))
    assert ([divergence.height for divergence in run.result.divergences], run.result.failures) == ([1], ())
    assert run.result.ending == "finished"
    with pytest.raises(InputError, match=error):
        run.simulator.run(structs.replace(run.scenario, clients=("b", "b")))


def test_divergence_in_the_step_of_a_failure_is_saved_and_explained(tmp_path, capsys):
    run, bundle = DescribedRun(tmp_path, "finalize_and_fail exit"), str(tmp_path / "bundle")
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    assert "Divergence at height 1" in capsys.readouterr().out
    assert run_command(["replay", bundle]) == 0
    assert run_command(["explain", bundle, "--html", str(tmp_path / "page.html")]) == 0


@pytest.mark.parametrize(
    ("first", "second", "is_equal"),
    [
        ("1000000000.00000001", "1000000000.00000002", False),
        ("1.0", f"1.{'0' * 60}1", False),
        ("1e400", "2e400", False),
        ("1e-400", "0.0", False),
        ("1000000000.000000010", "1.00000000000000001e9", True),
        ("1.50", "15e-1", True),
        ("1001", "1001.0", True),
        ("1001", "1.001e3", True),
        ("0", "-0.0", True),
        (f"1{'0' * 30}", "1e30", True),
        (f"1{'0' * 308}", "1e308", True),
    ],
)
def test_json_numbers_are_compared_without_rounding(tmp_path, first, second, is_equal):
    bodies = " ".join(f'{{"result":[{number}]}}' for number in (first, second))
    run = DescribedRun(tmp_path, f"respond Server:test {bodies} $index", daemon=QUERY)
    assert (run.result.failures, len(run.finalized_values)) == ((), 2)
    assert bool(run.result.divergences) != is_equal


@pytest.mark.parametrize(
    ("block_id", "other_id", "expected_rules"),
    [
        ("bafy2bzace3c6ef372", "bafy2bzacedeadbeef", ["equivocation"]),
        ("bafy2bzace3c6ef372", "bafy2bzace3c", []),
        ("0x" + "ab" * 32, "0x" + "ab" * 32, []),
    ],
)
def test_logged_votes_are_compared_by_all_their_common_characters(
    tmp_path, block_id, other_id, expected_rules
):
    vote = r"(?P<height>\d+) (?P<round>\d+) (?P<value>\w+)"
    daemon = f"{LOG_PATTERN}\nlog.prevote = 'prevote {vote}'\nlog.precommit = 'precommit {vote}'"
    run = DescribedRun(tmp_path, f"vote {block_id} {other_id}", daemon=daemon, protocol="bft-daemon")
    assert run.result.finalized_heights == {0: 1, 1: 1}
    assert [violation.rule for violation in run.result.violations] == expected_rules


@pytest.mark.parametrize(("second", "expected_heights"), [("block", []), ("other", [1])])
def test_decision_is_compared_if_only_its_results_are_pruned(tmp_path, second, expected_heights):
    query = 'query = { port = 7000, path = "/$height", skip = "pruned", results = %s }'
    results = '{ port = 7000, path = "/results/$height" }'
    result = DescribedRun(
        tmp_path, f"respond Server:test block {second} $index", daemon=query % results
    ).result
    assert [divergence.height for divergence in result.divergences] == expected_heights
    assert (result.ending, result.contradictions) == ("finished", ())


@pytest.mark.parametrize(
    ("mode", "skip", "expected_count"), [("compaction", "", 1), ("pruned", 'skip = "pruned", ', 0)]
)
def test_height_whose_results_are_pruned_does_not_count_as_compared(tmp_path, mode, skip, expected_count):
    results = 'results = { port = 7000, path = "/r/$height" }'
    query = f'query = {{ port = 7000, path = "/v/$height", {skip}{results} }}'
    run = DescribedRun(tmp_path, f"history {mode}", daemon=query)
    result = run.simulator.run(structs.replace(run.scenario, heights=1))
    assert (result.ending, result.failures) == ("finished", ())
    assert result.compared_counts == {"a": expected_count, "b": expected_count}


def test_node_without_results_is_on_no_side_of_their_divergence():
    values = [b"block with results 1", b"block with results 2", b"block with results "]
    reports = [(node, Finalization(node, "a", 1, value, (), b"")) for node, value in enumerate(values)]
    assert _fill_pruned_results(reports) == reports[:2]


def test_response_with_an_impossible_length_is_no_answer(tmp_path):
    run = DescribedRun(tmp_path, f"respond Content-Length:{2**64 - 1} 1 1 $index", daemon=QUERY)
    assert (run.result.ending, run.logs[0][-1]) == ("stall", "forkhunt: query: no response")


def test_finding_that_has_a_whole_number_as_a_fraction_still_replays(tmp_path, capsys):
    # Commit b9eb912 saved this divergence of 1002.0 and 666.0.
    stored, minimized = str(PROGRAMS.parent / "whole-numbers.bundle"), str(tmp_path / "bundle")
    assert run_command(["replay", stored]) == 0
    assert "'1002.0'" in capsys.readouterr().out
    assert run_command(["minimize", stored, "--output", minimized]) == 0
    assert [run_command(["replay", minimized, *options]) for options in ([], ["--minimized"])] == [0, 0]


def test_new_finding_replays_with_whole_numbers_as_integers(tmp_path, capsys):
    daemon = f'{QUERY}\n[builds.c]\npath = "build"\nruntime = "native"\n'
    daemon += """daemon.arguments = ["respond", "Server:test", '{"result":2.0}', "0"]"""
    run, bundle = (
        DescribedRun(tmp_path, 'respond Server:test {"result":1.0} 0', daemon=daemon),
        str(tmp_path / "bundle"),
    )
    run.scenario_path.write_text(run.scenario_path.read_text().replace('"b"', '"c"'))
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    capsys.readouterr()
    assert run_command(["replay", bundle]) == 0
    assert "'1'" in capsys.readouterr().out


def test_error_of_the_host_keeps_an_earlier_divergence(tmp_path, capsys):
    run, bundle = DescribedRun(tmp_path, "finalize_and_fail instruction"), str(tmp_path / "bundle")
    assert ([item.height for item in run.result.divergences], run.result.failures) == ([1], ())
    with pytest.raises(UnsupportedError, match="femms"):
        run.simulator.run(structs.replace(run.scenario, clients=("b", "b")))
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    assert [run_command([command, bundle]) for command in ("replay", "explain")] == [0, 0]
    assert run_command(["minimize", bundle, "--output", str(tmp_path / "minimized")]) == 0


@pytest.mark.parametrize("text", ["1", "true", "[]", "1" * 80])
def test_string_differs_from_another_type_with_its_text(tmp_path, capsys, text):
    run = DescribedRun(
        tmp_path, f'respond Server:test {{"result":"{text}"}} {{"result":{text}}} $index', daemon=QUERY
    )
    [divergence] = run.result.divergences
    other, string = divergence.sides
    assert (divergence.height, string.nodes, string.value) == (1, (0,), other.value + b" as a string")
    bundle = str(tmp_path / "bundle")
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    assert run_command(["replay", bundle]) == 0
    assert run_command(["explain", bundle, "--html", str(tmp_path / "page.html")]) == 0


def test_types_of_execution_results_are_compared(tmp_path):
    query = QUERY.replace(" }", ', results = { port = 7000, path = "/$height", field = "code" } }')
    bodies = '{"result":"block","code":"0"} {"result":"block","code":0}'
    [divergence] = DescribedRun(
        tmp_path, f"respond Server:test {bodies} $index", daemon=query
    ).result.divergences
    assert [side.value.startswith(b"block with results ") for side in divergence.sides] == [True, True]


@pytest.mark.parametrize("selection", ['field = "id"', """field = "result", pattern = '(?P<value>.+)'"""])
def test_type_is_ignored_for_a_build_that_selects_its_value_differently(tmp_path, selection):
    daemon = f"""{QUERY}
        [builds.c]
        path = "build"
        runtime = "native"
        daemon.arguments = ["respond", "Server:test", '{{"result":1,"id":1}}', "0"]
        daemon.query = {{ port = 7000, path = "/$height", {selection} }}"""
    run = DescribedRun(tmp_path, 'respond Server:test {"result":"1"} {"result":1} $index', daemon=daemon)
    assert run.simulator.run(structs.replace(run.scenario, clients=("a", "c"))).divergences == ()
    result = run.simulator.run(structs.replace(run.scenario, clients=("a", "b", "c"), stakes=(1, 1, 1)))
    assert [side.clients for side in result.divergences[0].sides] == [("b",), ("a",)]


def test_type_of_the_decision_is_compared_if_only_the_results_have_another_field(tmp_path):
    query = QUERY.replace(" }", ', results = { port = 7000, path = "/$height", field = "%s" } }')
    daemon = f'{query % "code"}\n[builds.c]\npath = "build"\nruntime = "native"\ndaemon.{query % "status"}'
    bodies = '{"result":"1","code":0} {"result":1,"code":0,"status":0}'
    run = DescribedRun(tmp_path, f"respond Server:test {bodies} $index", daemon=daemon)
    assert run.simulator.run(structs.replace(run.scenario, clients=("a", "c"))).divergences


def test_change_of_the_type_is_a_fix(tmp_path, capsys):
    daemon = f"""{QUERY}
        [builds.c]
        path = "build"
        runtime = "native"
        daemon.arguments = ["respond", "Server:test", '{{"result":"1"}}', "0"]"""
    run, bundle = (
        DescribedRun(tmp_path, 'respond Server:test {"result":1} 0', daemon=daemon),
        str(tmp_path / "f"),
    )
    run.scenario_path.write_text(run.scenario_path.read_text().replace('"b"', '"c"'))
    assert run_command(["simulate", str(run.campaign_path), str(run.scenario_path), "--output", bundle]) == 0
    run.campaign_path.write_text(run.campaign_path.read_text().replace('"1"}', "1}"))
    capsys.readouterr()
    run_command(["replay", bundle, "--builds", str(run.campaign_path)])
    assert "Fixed" in capsys.readouterr().out


def test_finding_that_ignored_types_still_replays(tmp_path, capsys):
    # Commit 091e11e saved this divergence of 2 from both "1" and 1.
    stored, minimized = str(PROGRAMS.parent / "untyped-values.bundle"), str(tmp_path / "bundle")
    assert run_command(["replay", stored]) == 0
    assert "as a string" not in capsys.readouterr().out
    assert run_command(["minimize", stored, "--output", minimized]) == 0
    assert [run_command(["replay", minimized, *options]) for options in ([], ["--minimized"])] == [0, 0]


def test_finding_that_has_a_rounded_decimal_still_replays(capsys):
    # Commit b9eb912 saved this divergence, in which one build answers 1002.123456789012345678.
    assert run_command(["replay", str(PROGRAMS.parent / "long-decimals.bundle")]) == 0
    assert "'1002.1234567890124'" in capsys.readouterr().out
