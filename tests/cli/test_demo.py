import json

import pytest
from msgspec import structs

from forkhunt.builder.patches import select_bugs
from forkhunt.builder.recipes import Demo, load_recipe
from forkhunt.cli import demo
from forkhunt.cli.main import run_command

pytestmark = pytest.mark.slow


RECIPE = load_recipe("nerova")


def run_small_demo(directory, monkeypatch, capsys, bugs, scenario_count) -> tuple[int, dict]:
    recipe = structs.replace(RECIPE, demo=Demo(bugs, scenario_count, fixed_scenarios=10))
    monkeypatch.setattr(demo, "load_recipe", lambda protocol: recipe)
    exit_code = run_command(["demo", "--data-dir", str(directory), "--jobs", "2", "--json"])
    return exit_code, json.loads(capsys.readouterr().out)


def test_listed_bugs_exist():
    assert len(select_bugs(RECIPE.demo.bugs, RECIPE)) >= 5


def test_seeded_bug_is_blocked_replayed_and_fixed(tmp_path, monkeypatch, capsys):
    exit_code, result = run_small_demo(tmp_path, monkeypatch, capsys, ("rollback-keeps-account",), 120)
    assert (result["seeded"]["verdict"], result["fixed"]["verdict"], exit_code) == ("blocked", "clean", 0)
    assert result["replay"]["reproduced_count"] == 100
    assert {finding["status"] for finding in result["fixed"]["findings"]} == {"fixed"}


def test_demo_that_finds_nothing_fails(tmp_path, monkeypatch, capsys):
    exit_code, result = run_small_demo(tmp_path, monkeypatch, capsys, (), 10)
    assert (result["passed"], exit_code) == (False, 3)
