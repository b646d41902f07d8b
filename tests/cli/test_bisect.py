"""`forkhunt bisect` on a git history of the C client, whose commits can shift timing or fail to build."""

import json
import subprocess

import pytest

from forkhunt.cli.main import run_command
from forkhunt.files.loading import load_campaign

pytestmark = pytest.mark.slow


# The bug needs a block whose timestamp is a multiple of 8, which one timing in eight gives.
BUG = """\
--- a/clients/c/core/chain.c
+++ b/clients/c/core/chain.c
@@ -39,2 +39,3 @@
     node->last_block_id = block_id;
+    block->timestamp % 8 ? (void)0 : (void)(*(uint8_t *)&execution.state_root ^= 1);
     node->last_block_timestamp = block->timestamp;
"""
TIMING = """\
--- a/clients/c/core/chain.c
+++ b/clients/c/core/chain.c
@@ -17,3 +17,3 @@
 static uint64_t choose_timestamp(Node *node) {
-    uint64_t now = host_read_wall_clock(node->host);
+    uint64_t now = host_read_wall_clock(node->host) + 1;
     uint64_t earliest = node->last_block_timestamp + 1;
"""
TRAP = TIMING.replace("+ 1;\n", "; __builtin_trap();\n", 1)
SCENARIO = """\
version = 1
protocol = "nerova"
heights = 1
clients = ["c", "go", "rust", "go"]
stakes = [1, 1, 1, 1]
genesis = { proposers = [{ height = 1, round = 0, nodes = [0] }] }

[[rules]]
action = "skew"
nodes = [0]
offset_ms = OFFSET
"""


@pytest.fixture(scope="module")
def directory(tmp_path_factory, build_clients):
    """Has a build of the C client for each state of its source, and the bundle of its bug."""
    directory = tmp_path_factory.mktemp("bisect")
    states = {"plain": [], "bug": [BUG], "shifted": [TIMING], "hidden": [BUG, TIMING], "trap": [TRAP]}
    scenario, bundle = directory / "scenario.toml", directory / "bug.bundle"
    for state, texts in states.items():
        patches = [directory / f"{state}-{index}.patch" for index in range(len(texts))]
        for path, text in zip(patches, texts, strict=True):
            path.write_text(text)
        campaign = build_clients(patches=patches) / "campaign.toml"
        (directory / state).symlink_to(load_campaign(campaign)[1]["c"].path)
        for offset_ms in range(8) if state == "bug" else ():
            scenario.write_text(SCENARIO.replace("OFFSET", str(offset_ms)))
            assert run_command(["simulate", str(campaign), str(scenario), "--output", str(bundle)]) == 0
            if bundle.exists():
                break
    (directory / "garbage").write_text("not a build")
    return directory


class History:
    """A commit's file `state` names the build that its source would give."""

    def __init__(self, directory, path, capsys):
        self._directory, self.path, self._capsys = directory, path, capsys
        path.mkdir()
        self.run_git("init", "--initial-branch=main")
        self.commits = []

    def run_git(self, *arguments):
        identity = "-c", "user.name=test", "-c", "user.email=test@example.com"
        command = ["git", "-C", self.path, *identity, *arguments]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()

    def add_commits(self, *states):
        for state in states:
            (self.path / "state").write_text(state)
            self.run_git("add", "state")
            self.run_git("commit", "--allow-empty", "-m", f"Change {len(self.commits)}")
            self.commits.append(self.run_git("rev-parse", "HEAD"))

    def bisect(self, *options, good=None, bad="HEAD", jobs=1):
        command = f'cp "{self._directory}/$(cat state)" "$OUTPUT"'
        arguments = ["bisect", str(self._directory / "bug.bundle"), "--client", "C", "--command", command]
        arguments += ["--good", good or self.commits[0], "--bad", bad, "--repository", str(self.path)]
        self._capsys.readouterr()
        exit_code = run_command([*arguments, "--jobs", str(jobs), "--json", *options])
        return exit_code, json.loads(self._capsys.readouterr().out)


@pytest.fixture
def history(directory, tmp_path, capsys):
    return History(directory, tmp_path / "client", capsys)


def test_the_other_timing_hides_the_bug_from_the_stored_scenario(directory, capsys):
    arguments = [
        "replay",
        str(directory / "bug.bundle"),
        "--build",
        f"c={directory / 'hidden'}",
        "--timeout",
        "1s",
    ]
    run_command(arguments)
    assert "No divergence" in capsys.readouterr().out


@pytest.mark.parametrize("jobs", [1, 2])
def test_names_the_commit_among_30_that_shift_timing_or_do_not_build(history, counted_runs, jobs):
    history.add_commits(*["plain"] * 4, "missing", *["shifted"] * 6)
    history.add_commits(*["hidden"] * 3, "missing", "garbage", "trap", *["hidden"] * 5, *["bug"] * 8)
    (history.path / "state").write_text("an uncommitted edit")
    exit_code, result = history.bisect(jobs=jobs)
    assert (exit_code, result["commit"], result["unbuilt_commits"]) == (0, history.commits[11], [])
    assert result["hit_count"] == 10 < result["run_count"] <= result["good_run_count"]
    assert result["build_count"] < 16
    assert len(counted_runs) >= result["run_count"] + result["good_run_count"]
    assert history.run_git("status", "--short", "--branch") == "## main\n M state"


def test_lists_the_commits_without_a_build_that_can_have_brought_it(history):
    history.add_commits("plain", "plain", "missing", "trap", "bug", "bug")
    exit_code, result = history.bisect()
    assert (exit_code, result["commit"], result["is_conclusive"]) == (125, history.commits[4], False)
    assert set(result["unbuilt_commits"]) == set(history.commits[2:4])


def test_finds_the_commit_on_a_merged_branch(history):
    history.add_commits("plain", "plain")
    history.run_git("switch", "-c", "feature")
    history.add_commits("plain", "bug", "bug")
    history.run_git("switch", "main")
    history.add_commits("plain", "plain", "plain")
    history.run_git("merge", "--no-ff", "feature", "-m", "Merge")
    exit_code, result = history.bisect()
    assert (exit_code, result["commit"]) == (0, history.commits[3])


def test_goes_on_when_a_provisionally_good_commit_shows_the_bug(history, monkeypatch):
    # Without variants, the provisional test takes every commit with the other timing for a good one.
    monkeypatch.setattr("forkhunt.bisection.bisector._PROVISIONAL_DIVISOR", 1 << 30)
    history.add_commits("plain", "plain", *["hidden"] * 6, "bug", "bug")
    exit_code, result = history.bisect()
    assert (exit_code, result["commit"]) == (0, history.commits[2])


def test_too_few_hits_are_inconclusive(history):
    history.add_commits("plain", "bug")
    exit_code, result = history.bisect("--timeout", "0.001s")
    assert (exit_code, result["commit"], result["is_conclusive"]) == (125, history.commits[1], False)


@pytest.mark.parametrize(
    ("states", "options", "message"),
    [
        (["hidden", "bug"], {}, "Change 0 shows the bug too; choose an earlier --good"),
        (["plain", "shifted"], {}, "Change 1 does not show the bug"),
        (["missing", "bug"], {}, "Change 0 has no usable build: the command exited with status 1\ncp: "),
        (["plain", "bug"], {"good": "HEAD", "bad": "HEAD~"}, "--good must be an ancestor of --bad"),
        (["plain", "bug"], {"good": "v9"}, "'v9' names no commit"),
    ],
)
def test_wrong_range_is_an_error(history, states, options, message):
    history.add_commits(*states)
    exit_code, result = history.bisect("--timeout", "2s", **options)
    assert exit_code == 2
    assert message in result["error"]
