"""Checks the Promela models in models/ with Spin. Pass `-rP` to see state counts and counterexamples."""

import os
import re
import shutil
import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

pytestmark = pytest.mark.slow


MODEL_DIRECTORY = Path(__file__).parents[1] / "models"
MEMORY_LIMIT_MIB = 2048

# (model, configuration)
COMPLETE_MODELS = [
    ("storage", "MAX_FAULTS=3"),
    ("storage", "SCRIPTED_FAULTS=4"),
    ("storage", "SCRIPTED_FAULTS=6"),
    ("storage", "FULL_DISK=1"),
    ("storage", "FULL_DISK=1 SCRIPTED_FAULTS=4"),
    ("storage", "FULL_DISK=2 SCRIPTED_FAULTS=4"),
    ("storage", "RESTORE=0 MAX_FAULTS=0"),
    ("storage", "RESTORE=1 MAX_FAULTS=0"),
    ("storage", "RESTORE=2 MAX_FAULTS=0"),
    ("storage", "EXCLUSIONS=1 MAX_FAULTS=1 FIRST_HOLDER=0"),
    ("storage", "EXCLUSIONS=1 MAX_FAULTS=1 FIRST_HOLDER=1"),
    ("storage", "EXCLUSIONS=1 MAX_FAULTS=1 FIRST_HOLDER=2"),
    ("storage", "EXCLUSIONS=2 MAX_FAULTS=0"),
    ("gate", "RESTORE"),
    ("gate", "REPEATED_SUBMISSION"),
]

# The search order decides which property of each pair fails first.
LOST_RECORD = {"saved_record_survives", "list_only_grows"}
STALE_VERDICT = {"clean_is_not_stale", "blocked_is_final"}

# (model, switch, configuration, expected violations). The comments number the rules of models/README.md.
REQUIRED_RULES = [
    ("storage", "NO_FSYNC", "", LOST_RECORD),  # 1
    ("storage", "NO_STARTUP_FSYNC", "SCRIPTED_FAULTS=6", LOST_RECORD),
    ("storage", "NO_CATCH_UP", "MAX_FAULTS=1", LOST_RECORD),  # 2
    ("storage", "NO_READY_CHECK", "MAX_FAULTS=1", LOST_RECORD),
    ("storage", "NO_SECOND_PEER", "MAX_FAULTS=1", LOST_RECORD),
    ("storage", "NO_PULL_DURING_CATCH_UP", "", {"catch_up_terminates"}),
    ("storage", "NO_INCARNATION_FROM_PEERS", "MAX_FAULTS=1", LOST_RECORD),  # 3
    ("storage", "NO_INCARNATION_ANNOUNCEMENT", "MAX_FAULTS=1", LOST_RECORD),
    ("storage", "NO_VECTOR_FSYNC", "SCRIPTED_FAULTS=4", LOST_RECORD),
    ("storage", "NO_MAJORITY", "MAX_FAULTS=0", LOST_RECORD),  # 4
    ("storage", "NO_CRASH_VECTORS", "MAX_FAULTS=1", LOST_RECORD),  # 5
    ("storage", "NO_WRITE_BACK", "MAX_FAULTS=0", LOST_RECORD),  # 6
    ("storage", "NO_WAIT_FOR_WRITE_BACK", "MAX_FAULTS=0", {"list_only_grows"}),
    ("gate", "NO_COMPLETION_LAST", "", {"clean_is_not_stale"}),  # 7
    ("gate", "NO_DEPENDENCIES", "REPEATED_SUBMISSION PROMISES_ONLY", {"clean_is_not_stale"}),
    ("gate", "NO_SAVE_BEFORE_HAND_OUT", "", {"clean_is_not_stale"}),  # 8
    ("gate", "NO_UNITS_AFTER_CLOSE", "PROMISES_ONLY", {"clean_is_not_stale"}),
    ("gate", "NO_READ", "PROMISES_ONLY", STALE_VERDICT),  # 9
    ("gate", "NO_NEW_ROUND", "PROMISES_ONLY", STALE_VERDICT),
    ("gate", "NO_SECOND_READ", "", {"clean_covers_close"}),
    ("gate", "NO_RESTORE_RECORD", "RESTORE PROMISES_ONLY", {"clean_is_not_stale"}),  # 10
    ("storage", "NO_EXCLUSION", "EXCLUSIONS=1 MAX_FAULTS=1", LOST_RECORD),  # 11
    ("storage", "NO_REVOCATION_IN_VOTES", "EXCLUSIONS=1 MAX_FAULTS=1", LOST_RECORD),
    ("storage", "NO_REVOCATION_AT_PARTNER", "EXCLUSIONS=1 MAX_FAULTS=1", LOST_RECORD),
    ("storage", "NO_READY_PARTNER", "EXCLUSIONS=1 MAX_FAULTS=2", LOST_RECORD),
    ("storage", "NO_EXCLUSION_EXPIRY", "EXCLUSIONS=1 MAX_FAULTS=1", LOST_RECORD),
    ("storage", "NO_EXCLUDED_PULLER_CHECK", "EXCLUSIONS=1 MAX_FAULTS=1", LOST_RECORD),
    ("storage", "NO_DISK_LOSS_LIMIT", "", LOST_RECORD),  # The assumption of one unrepaired disk.
]

# (model, flag, configuration)
REACHABLE_STATES = [
    ("storage", "reply_superseded", "MAX_FAULTS=1"),
    ("storage", "write_back_needed", "MAX_FAULTS=0"),
    ("storage", "shown_after_two_disk_losses", ""),
    ("storage", "all_ready_after_two_restarts", ""),
    ("storage", "ready_from_one_peer_after_disk_loss", "EXCLUSIONS=1 MAX_FAULTS=1"),
    ("gate", "clean_after_unit", ""),
    ("gate", "clean_before_late_unit", ""),
    ("gate", "blocked", ""),
    ("gate", "dependency_awaited", ""),
    ("gate", "refused_after_restore", "RESTORE"),
]

ModelChecker = Callable[..., str | None]


def run_command(directory: Path, *arguments: str) -> str:
    result = subprocess.run(arguments, cwd=directory, capture_output=True, text=True)
    assert result.returncode == 0, f"{' '.join(arguments)} failed:\n{result.stdout}{result.stderr}"
    return result.stdout


@pytest.fixture(scope="module")
def require_spin() -> None:
    # PyPI and conda-forge have an unrelated program of the same name.
    has_spin = shutil.which("spin") and subprocess.run(["spin", "-V"], capture_output=True).stdout.startswith(
        b"Spin Version"
    )
    if not (has_spin and shutil.which("gcc")):
        message = "the model check needs Spin and gcc; on Debian: apt-get install spin gcc libc6-dev"
        (pytest.fail if os.environ.get("CI") else pytest.skip)(message)


@pytest.fixture
def find_violation(require_spin: None, tmp_path: Path) -> ModelChecker:
    """Return a function that gives the violated assertion, or None after an exhaustive search."""

    def check_model(model: str, definitions: str, optimization: str = "-O1") -> str | None:
        name = f"{model}.pml"
        shutil.copy(MODEL_DIRECTORY / name, tmp_path)
        flags = [f"-D{definition}" for definition in definitions.split()]
        run_command(tmp_path, "spin", *flags, "-a", name)
        # Every step uses global variables, so partial-order reduction would gain nothing.
        options = ["-w", optimization, "-DSAFETY", "-DNOREDUCE", f"-DMEMLIM={MEMORY_LIMIT_MIB}"]
        run_command(tmp_path, "gcc", *options, "-o", "pan", "pan.c")
        output = run_command(tmp_path, "./pan", "-n", "-w23")
        print(output)
        if violation := re.search(r"assertion violated\s+(.+) \(at depth", output):
            print(run_command(tmp_path, "spin", *flags, "-t", "-T", "-B", name))
            return violation[1]
        assert "errors: 0" in output
        # The verifier also reports no errors if it stops at its memory or depth limit.
        assert "Search not completed" not in output
        assert "too small" not in output
        return None

    return check_model


@pytest.mark.parametrize(("model", "configuration"), COMPLETE_MODELS)
def test_complete_model_has_no_violation(find_violation, model, configuration):
    assert find_violation(model, configuration, optimization="-O2") is None


@pytest.mark.parametrize(
    ("model", "switch", "configuration", "expected"), REQUIRED_RULES, ids=[row[1] for row in REQUIRED_RULES]
)
def test_removed_rule_gives_a_counterexample(find_violation, model, switch, configuration, expected):
    assert find_violation(model, f"{switch} {configuration}") in expected


def test_promises_need_neither_the_second_read_nor_the_refusal(find_violation):
    """The second read gives a stronger guarantee, and the refusal detects faults beyond the assumptions."""
    assert find_violation("gate", "NO_SECOND_READ NO_REFUSAL PROMISES_ONLY") is None


@pytest.mark.parametrize(("model", "flag", "configuration"), REACHABLE_STATES)
def test_state_is_reachable(find_violation, model, flag, configuration):
    assert find_violation(model, f"REACH={flag} {configuration}") == f"!({flag})"


def test_every_switch_is_tested():
    text = "".join(path.read_text() for path in MODEL_DIRECTORY.glob("*.pml"))
    assert set(re.findall(r"\bNO_[A-Z_]+", text)) == {"NO_REFUSAL", *(row[1] for row in REQUIRED_RULES)}
