"""`bisect` and `regression-test` on builds of a daemon that hang, fail otherwise, or have another timing."""

import json
import subprocess

import pytest

from forkhunt.cli.main import run_command

pytestmark = pytest.mark.slow


SOURCE = """
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
    int is_first = atoi(getenv("INDEX")) == 0;
    for (int height = 1;; height++) {
        int value = height;
        usleep(100000);
        STATEMENT;
        printf("finalized %d %d\\n", height, value);
        fflush(stdout);
    }
}
"""
FORK = "value += is_first && height == 3"
STATEMENTS = {
    "plain": "",
    "slow": "usleep(7000)",
    "late": "usleep(height == 3 ? 7000 : 0)",
    "fork": FORK,
    "hang": f"pause(); {FORK}",
    "value": "value += height == 3",
    "early-value": "value += height == 1 || height == 3",
    "crash": "if (height == 3) abort()",
    "early-exit": "if (height == 1) exit(3); if (height == 3) abort()",
}
CAMPAIGN = """\
version = 1
protocol = "daemon"
daemon.log.finalized = 'finalized (?P<height>\\d+) (?P<value>\\S+)'
daemon.environment.INDEX = "$index"
builds.old = { path = "plain", runtime = "native" }
builds.new = { path = "STATE", runtime = "native" }
"""
SCENARIO = (
    'version = 1\nprotocol = "daemon"\nheights = 4\nclients = ["new", "old", "old"]\nstakes = [1, 1, 1]\n'
)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    """Has a build for each of STATEMENTS, and the bundles of three of them."""
    directory = tmp_path_factory.mktemp("builds")
    (directory / "main.c").write_text(SOURCE)
    for state, statement in STATEMENTS.items():
        command = "cc", "-static", "-w", f"-DSTATEMENT={statement}", "main.c", "-o", state
        subprocess.run(command, cwd=directory, check=True)
    (directory / "scenario.toml").write_text(SCENARIO)
    for state in "fork", "value", "crash":
        (directory / "campaign.toml").write_text(CAMPAIGN.replace("STATE", state))
        paths = [str(directory / name) for name in ("campaign.toml", "scenario.toml", f"{state}.bundle")]
        assert run_command(["simulate", *paths[:2], "--output", paths[2]]) == 0
    return directory


@pytest.fixture
def run(capsys):
    def run_with_json(*arguments):
        capsys.readouterr()
        return run_command([*map(str, arguments), "--json"]), json.loads(capsys.readouterr().out)

    return run_with_json


@pytest.mark.parametrize(
    ("hiding_state", "bug"), [("hang", "fork"), ("early-value", "value"), ("early-exit", "crash")]
)
def test_bisect_takes_no_commit_for_good_whose_run_ends_before_the_bug(
    run, directory, tmp_path, hiding_state, bug
):
    def run_git(*arguments):
        command = "git", "-c", "user.name=test", "-c", "user.email=test@example.com", *arguments
        return subprocess.run(command, cwd=tmp_path, check=True, capture_output=True, text=True).stdout

    run_git("init")
    for state in "plain", hiding_state, bug:
        (tmp_path / "state").write_text(state)
        run_git("add", "state")
        run_git("commit", "-m", state)
    exit_code, result = run(
        *("bisect", directory / f"{bug}.bundle", "--client", "new", "--good", "HEAD~2", "--bad", "HEAD"),
        *("--repository", tmp_path, "--jobs", 1, "--command", f'cp "{directory}/$(cat state)" "$OUTPUT"'),
    )
    assert (exit_code, result["unbuilt_commits"]) == (125, run_git("rev-parse", "HEAD~").split())


@pytest.mark.parametrize(
    ("state", "scenario_status", "steps_status"),
    [
        ("plain", "passed", "passed"),
        ("fork", "failed", "failed"),
        ("hang", "inconclusive", "inconclusive"),
        ("late", "passed", "inconclusive"),
    ],
)
def test_only_a_wrong_value_fails_and_only_progress_passes(
    run, directory, tmp_path, state, scenario_status, steps_status
):
    export = "regression-test", "export", directory / "fork.bundle", "--output-dir", tmp_path
    assert run(*export, "--build", f"new={directory / 'plain'}")[0] == 0
    output = run("regression-test", "run", tmp_path, "--build", directory / state)[1]
    assert output["parts"] == {"scenario": scenario_status, "steps": steps_status}


@pytest.mark.parametrize("state", ["slow", "late"])
def test_other_timing_of_the_fixed_build_is_no_test(run, directory, tmp_path, state):
    export = "regression-test", "export", directory / "fork.bundle", "--output-dir", tmp_path
    exit_code, output = run(*export, "--build", f"new={directory / state}")
    assert (exit_code, output["expect"], output["step_count"]) == (0, "agreement", 0)
