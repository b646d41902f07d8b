"""The example of docs/adding-a-protocol.md works as the guide says, from a separate package."""

import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow


ROOT = Path(__file__).parents[2]
GUIDE = (ROOT / "docs" / "adding-a-protocol.md").read_text()


def run_shell(script, directory):
    search_path = os.pathsep.join([str(Path(sys.executable).parent), *os.get_exec_path()])
    environment = os.environ | {"PATH": search_path, "PYTHONPATH": str(directory)}
    return subprocess.run(
        ["sh", "-ec", script], cwd=directory, env=environment, capture_output=True, text=True
    )


def run_forkhunt(arguments, directory, exit_code):
    result = run_shell(f"forkhunt {arguments} --json", directory)
    assert result.returncode == exit_code, result.stdout + result.stderr
    return json.loads(result.stdout)


@pytest.fixture
def project(tmp_path):
    """Return the guide's directory, with the metadata that installing it would write, and its builds."""
    shutil.copytree(ROOT / "examples" / "sequencer", tmp_path, dirs_exist_ok=True)
    assert re.search(r"```python\n(.*?)```", GUIDE, re.DOTALL)[1] in (tmp_path / "sequencer.py").read_text()
    pyproject = (tmp_path / "pyproject.toml").read_text()
    metadata = tmp_path / "sequencer-0.1.0.dist-info"
    metadata.mkdir()
    (metadata / "METADATA").write_text("Name: sequencer\nVersion: 0.1.0\n")
    [(group, entries)] = tomllib.loads(pyproject)["project"]["entry-points"].items()
    (metadata / "entry_points.txt").write_text(f"[{group}]\nsequencer = {entries['sequencer']}\n")
    result = run_shell("\n".join(re.findall("^python -m ziglang .*", GUIDE, re.MULTILINE)), tmp_path)
    assert result.returncode == 0, result.stderr
    return tmp_path


def test_campaign_finds_the_missing_sync(project):
    report = run_forkhunt("run campaign.toml --data-dir data --jobs 2 --scenarios 200", project, 1)

    [finding] = report["findings"]
    explanation = run_forkhunt(f"explain {finding['bundle']}", project, 0)
    assert explanation["cause"]["summary"] == "next: forks (crash)"


def test_debugging_commands_tell_the_builds_apart(project):
    assert run_forkhunt("simulate campaign.toml scenario.toml", project, 0)["diverged"]
    assert run_forkhunt("clients check stable.wasm --builds campaign.toml", project, 0)["passed"]
    checks = run_forkhunt("clients check next.wasm --builds campaign.toml", project, 1)["checks"]
    assert [check["name"] for check in checks if not check["passed"]] == ["survives a restart"]


def test_transaction_example_submits_payments(project):
    [entry_points] = project.glob("*.dist-info/entry_points.txt")
    entry_points.write_text(entry_points.read_text().replace(":Sequencer", ":Payments"))
    with (project / "scenario.toml").open("a") as file:
        file.write('[[rules]]\naction = "submit"\ntransaction = { amount = 7 }\n')

    assert 1 in run_forkhunt("simulate campaign.toml scenario.toml", project, 0)["fired_rules"]


def test_builds_that_fetch_their_chain_again_after_each_crash_are_clean(project):
    commands = re.findall("^python -m ziglang .*", GUIDE, re.MULTILINE)
    assert run_shell("\n".join(commands).replace(" -DSKIP_SYNC", ""), project).returncode == 0

    report = run_forkhunt("run campaign.toml --data-dir data --jobs 2 --scenarios 500", project, 0)
    assert report["verdict"] == "clean"
