"""The scorer on released etcd, with the bug https://github.com/etcd-io/etcd/issues/18667."""

import psutil
import pytest
from msgspec import structs

from benchmarks.score.real.attribution import attribute_form
from benchmarks.score.real.bugs import RealBug, find_real_bugs
from benchmarks.score.real.trial import TrialSettings, run_trial
from forkhunt.files.loading import load_scenario
from forkhunt.model.scenario_codec import encode_scenario

pytestmark = pytest.mark.slow

SCENARIO = """
version = 1
protocol = "daemon"
heights = 14
clients = ["3.6.18", "3.6.18", "3.6.18-copy"]
stakes = [1, 1, 1]
crash_model = "ext4"

[[rules]]
action = "submit"
at = { height = 10 }
node = 1
transaction = { request = "read_and_write", variables = { past_revision = -8 } }
"""
UNRELATED_PATCH = (
    "--- /dev/null\n+++ b/server/added.go\n@@ -0,0 +1,2 @@\n+package main\n+func init() { print(1) }\n"
)


@pytest.fixture(scope="module")
def bug():
    """Other tests build the default releases too."""
    (found,) = (item for item in find_real_bugs("real") if item.name == "etcd-18667")
    return RealBug(found.directory, structs.replace(found.details, fixed="3.7.5"))


def attribute_known_scenario(bug, directory):
    bug.build_releases(directory)
    (directory / "scenario.toml").write_text(SCENARIO)
    return attribute_form(bug, directory, encode_scenario(load_scenario(directory / "scenario.toml")))


def test_scenario_of_the_bug_counts(bug, tmp_path):
    assert attribute_known_scenario(bug, tmp_path) == "saved"


def test_scenario_does_not_count_for_another_bug_of_the_same_releases(bug, tmp_path):
    (tmp_path / "fix.patch").write_text(UNRELATED_PATCH)
    assert attribute_known_scenario(RealBug(tmp_path, bug.details), tmp_path) == "other bug"


def test_trial_ends_at_its_budget_and_leaves_no_process(bug, tmp_path):
    bug.build_releases(tmp_path)
    trial = run_trial(bug, 1, tmp_path / "data", TrialSettings(tmp_path, budget_s=10, job_count=1))
    assert (trial.get_saved_form(), trial.cpu_seconds > 10) == (None, True)
    commands = [" ".join(process.info["cmdline"] or ()) for process in psutil.process_iter(["cmdline"])]
    assert [command for command in commands if str(tmp_path) in command] == []
