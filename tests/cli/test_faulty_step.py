"""The rule, the comparison, the node's view, the diagram and the suggested command present one step."""

import re
from html import unescape
from pathlib import Path

import pytest
from test_explained_fault import explain_report, explain_saved

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.cli.main import run_command
from forkhunt.engine.bundles import create_bundle
from forkhunt.explain.page import render_page
from forkhunt.files.loading import load_scenario
from forkhunt.model.scenario import Drop, Match, Scenario
from forkhunt.triage.detection.reports import create_identity, create_report, identify_violation

pytestmark = pytest.mark.slow


INPUTS = Path(__file__).with_name("faulty_steps")
BUGS = (
    *("catch-up-tip-unchecked", "certificate-repeated-signer", "closed-account-revived", "expiry-signed"),
    *("finalize-on-prevote-quorum", "reward-remainder-tie", "rollback-keeps-account"),
)


@pytest.fixture(scope="module")
def simulator(build_clients, load_engine):
    return load_engine(build_clients(BUGS)).simulator


def explain_scenario(simulator, scenario, directory):
    return explain_saved(create_bundle(simulator, scenario, simulator.run(scenario)), directory)


def get_section(explanation, pattern):
    [section] = [section for section in explanation.sections if re.search(pattern, section.title)]
    return section


def find_marked_row(explanation):
    pattern = r'<tr class="marked[^>]*><td class="time">(\d+).*?<span>(.*?)</span>'
    [(time_ms, text)] = re.findall(pattern, render_page(explanation))
    return int(time_ms), unescape(text)


def check_faulty_step(explanation, directory, capsys, node, time_ms, expected):
    marked_ms, marked_text = find_marked_row(explanation)
    assert marked_ms == time_ms
    assert expected in marked_text
    view = get_section(explanation, f"What node {node} saw").lines
    assert view[-1].split()[0] == str(time_ms)
    assert any(line.split()[0] == str(time_ms) and expected in line for line in view)
    stop_count = re.search(r"--stop-at (\d+)", get_section(explanation, "Next").lines[0])[1]
    capsys.readouterr()
    run_command(["replay", str(directory / "bundle"), "--log", str(node), "--stop-at", stop_count])
    assert expected in capsys.readouterr().out.partition(f"At {time_ms} ms, node {node} ")[2]


def test_vote_that_a_crash_delayed_is_shown_where_it_was_computed(
    build_clients, load_engine, tmp_path, capsys
):
    simulator = load_engine(build_clients(patches=[INPUTS / "valid-round.patch"])).simulator
    explanation = explain_scenario(simulator, load_scenario(INPUTS / "vote-before-a-crash.toml"), tmp_path)
    check_faulty_step(
        explanation, tmp_path, capsys, 2, 2911, "crashes before it sends h1 r2 prevote for block"
    )
    assert "at 3956 ms, after its restart" in get_section(explanation, "broke this rule").lines[0]
    assert (
        "At 2911 ms it handles timer PRECOMMIT. Then:" in get_section(explanation, "First difference").lines
    )


@pytest.mark.parametrize(
    ("name", "node", "time_ms"),
    [("catch-up-below-the-quorum", 3, 4228), ("catch-up-before-a-crash", 0, 21310)],
)
def test_vote_that_was_never_cast_is_not_accused(simulator, tmp_path, capsys, name, node, time_ms):
    scenario = load_scenario(INPUTS / f"{name}.toml")
    violation = next(item for item in simulator.run(scenario).violations if item.rule != "finalize_quorum")
    assert "which the node never sent" in violation.detail
    explanation = explain_report(simulator, create_report(identify_violation(violation), scenario), tmp_path)
    check_faulty_step(explanation, tmp_path, capsys, node, time_ms, "finalizes block")
    assert "finalizes a block only with a quorum" in get_section(explanation, "broke this rule").title


def test_comparison_is_of_the_node_that_broke_the_rule(simulator, tmp_path, capsys):
    explanation = explain_scenario(simulator, load_scenario(INPUTS / "two-faulty-nodes.toml"), tmp_path)
    check_faulty_step(explanation, tmp_path, capsys, 3, 400, "finalizes block")
    assert get_section(explanation, "First difference.* node 3 ").lines[-3].startswith("At 400 ms")


def test_report_of_different_values_is_shown_at_their_height(simulator, tmp_path):
    scenario = load_scenario(INPUTS / "different-execution.toml")
    report = create_report(create_identity("value_difference", "key", ("rust",)), scenario)
    explanation = explain_report(simulator, report, tmp_path)
    assert "Messages at height 4<" in render_page(explanation)
    assert "reference ledger agrees with c, go" in get_section(explanation, "executed differently").lines[-1]


def test_failure_is_shown_with_its_fatal_input(build_clients, load_engine, tmp_path, capsys):
    simulator = load_engine(build_clients(patches=[INPUTS / "trap.patch"])).simulator
    rules = tuple(Drop(at=Match(height=2, round=number, type="proposal")) for number in range(3))
    clients = ("c", "go", "rust", "go")
    scenario = Scenario(
        version=1, protocol="nerova", clients=clients, stakes=(1,) * 4, heights=3, rules=rules
    )
    [failure] = simulator.run(scenario).failures
    explanation = explain_scenario(simulator, scenario, tmp_path)
    check_faulty_step(explanation, tmp_path, capsys, 0, failure.time_ms, "fails")
    assert get_section(explanation, "What node 0 saw").lines[-2].endswith("handles timer PRECOMMIT")


@pytest.mark.parametrize(
    "bug", ["catch-up-tip-unchecked", "lock-lost-on-restart", "lock-round-zero", "second-vote-after-restart"]
)
def test_witness_of_a_fork_has_one_faulty_step(build_clients, load_engine, tmp_path, capsys, bug):
    simulator = load_engine(build_clients([bug])).simulator
    explanation = explain_scenario(
        simulator, load_scenario(CLIENTS_DIRECTORY / "bugs" / bug / "witness.toml"), tmp_path
    )
    time_ms, text = find_marked_row(explanation)
    check_faulty_step(explanation, tmp_path, capsys, explanation.focus.node, time_ms, text)
    assert f" node {explanation.focus.node} " in get_section(explanation, "First difference").title
