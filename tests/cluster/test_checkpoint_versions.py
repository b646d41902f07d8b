"""A checkpoint outlasts an upgrade, unless the new release would derive another state from the log."""

import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from create_checkpoint_fixture import CHECKPOINTS, FIXTURES
from create_fixtures import read_entries, replay_entries

from forkhunt.cluster.coordinator.replication import checkpoint

WRITE_CHECKPOINT = (
    "import sys, msgspec; from forkhunt.cluster.coordinator.state import state; "
    "from forkhunt.cluster.coordinator.replication import checkpoint; "
    "sys.stdout.buffer.write(checkpoint.compress_checkpoint(msgspec.msgpack.encode(state.CoordinatorState())))"
)
ADVICE = (
    "the reducer or its state has changed: if a release has this checkpoint.VERSION, raise it; "
    "then run tests/cluster/create_checkpoint_fixture.py"
)


@pytest.mark.parametrize("name", sorted(path.name for path in CHECKPOINTS.glob("*")))
def test_stored_checkpoint_equals_a_replay_of_its_log(name):
    stored = checkpoint.decode_checkpoint((CHECKPOINTS / name).read_bytes())
    assert stored == replay_entries(read_entries(FIXTURES / name)), ADVICE


@pytest.mark.parametrize(
    ("name", "old", "new", "is_accepted"),
    [
        ("coordinator/state/reducer.py", "import bisect", "import bisect, math", True),
        ("coordinator/state/state.py", "    prune_count: int = 0\n", "", True),
        ("coordinator/state/state.py", "    prune_count: int = 0\n", "    later_field: int = 0\n", False),
        (
            "records.py",
            "class LogPruned(BaseRecord):",
            "class LogPruned(BaseRecord):\n    later_field: int",
            False,
        ),
        ("records.py", "\nCHECK_VERSION: Final = ", "\nCHECK_VERSION: Final = 1 + ", False),
        ("coordinator/replication/checkpoint.py", "\nVERSION: Final = ", "\nVERSION: Final = 1 + ", False),
    ],
    ids=["other code", "fewer fields", "later state", "later record", "check version", "version"],
)
def test_checkpoint_of_another_release(tmp_path, name, old, new, is_accepted):
    shutil.copytree(Path(checkpoint.__file__).parents[3], tmp_path / "forkhunt")
    path = tmp_path / "forkhunt/cluster" / name
    text = path.read_text()
    assert old in text
    path.write_text(text.replace(old, new))
    data = subprocess.check_output([sys.executable, "-c", WRITE_CHECKPOINT], cwd=tmp_path)
    assert (checkpoint.decode_checkpoint(data) is not None) == is_accepted
