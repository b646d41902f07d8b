"""Writes the checkpoints that test_checkpoint_versions.py compares with a replay of their logs."""

from pathlib import Path

import msgspec
from create_fixtures import read_entries, replay_entries

from forkhunt.cluster.coordinator.replication import checkpoint

FIXTURES = Path(__file__).with_name("fixtures")
CHECKPOINTS = FIXTURES / "checkpoints"

if __name__ == "__main__":
    CHECKPOINTS.mkdir(exist_ok=True)
    for directory in (path.parent for path in FIXTURES.glob("*/log.sqlite")):
        state = replay_entries(read_entries(directory))
        (CHECKPOINTS / directory.name).write_bytes(
            checkpoint.compress_checkpoint(msgspec.msgpack.encode(state))
        )
