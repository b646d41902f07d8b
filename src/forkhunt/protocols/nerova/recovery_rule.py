"""A node that starts must load its newest snapshot (spec/protocol.md, section 9).

One that cannot read its own snapshot executes the whole chain instead, and ends in the right state. That
hides the defect until some snapshot happens to decode as another ledger.
"""

import struct
from collections.abc import Iterator
from typing import Final

from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import StepLog, Violation
from forkhunt.protocols.nerova.wire.hashing import compute_hash64

_SNAPSHOT_FILES: Final = (2, 3)
_CHECKSUM_KEY: Final = 7
# A frame's length and checksum.
_FRAME_HEADER: Final = struct.Struct("<IQ")


def _is_intact(frame: bytes) -> bool:
    length, checksum = _FRAME_HEADER.unpack_from(frame)
    payload = frame[_FRAME_HEADER.size :][:length]
    return (len(payload), compute_hash64(_CHECKSUM_KEY, payload)) == (length, checksum)


def find_ignored_snapshots(scenario: Scenario, log: StepLog) -> Iterator[Violation]:
    """Yield a violation for each recovery that executed a block of which it had an intact snapshot."""
    for step, files in log.list_recoveries():
        # From a fork on, a node's ledger can be invalid for another reason.
        heights = {height for height, _ in step.finalized if all(height < fork for fork in log.fork_heights)}
        for file in _SNAPSHOT_FILES:
            frame = files.get(file, b"")
            height = int.from_bytes(frame[_FRAME_HEADER.size : _FRAME_HEADER.size + 8], "little")
            if height in heights and _is_intact(frame):
                yield Violation(
                    node=step.node,
                    client=step.client,
                    rule="recovery",
                    height=height,
                    round=0,
                    step_index=step.step_index,
                    time_ms=step.time_ms,
                    detail=f"it executed the block again, although file {file} has an intact snapshot of it",
                    other_suspects=log.list_earlier_clients(step.step_index),
                )
                break
