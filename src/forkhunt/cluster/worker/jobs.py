"""What an agent and its executors exchange over pipes: MessagePack values after a length prefix."""

import struct
from typing import Final

import msgspec

from forkhunt.cluster.tasks import Snapshot, Task
from forkhunt.model.build import RuntimeName

DEFAULT_ENGINE: Final = "forkhunt.triage.engine:create_engine"
FRAME_HEADER: Final = struct.Struct("<I")


class FeedUpdate(msgspec.Struct):
    """The items, by stream, that an executor still needs for `snapshot`. Another feed replaces its last."""

    snapshot: Snapshot
    items: dict[int, list[bytes]]


class Job(msgspec.Struct):
    """One engine call. `builds` gives (digest, runtime, path) by client name."""

    task: Task
    protocol: str
    builds: dict[str, tuple[str, RuntimeName, str]]
    payloads: list[bytes]
    part: int = 0
    corpus: FeedUpdate | None = None
    known: FeedUpdate | None = None


def encode_frame(value: object) -> bytes:
    """Return `value` with its length prefix."""
    data = msgspec.msgpack.encode(value)
    return FRAME_HEADER.pack(len(data)) + data
