"""What an agent and its executors exchange over pipes: MessagePack values after a length prefix."""

import os
import resource
import struct
import time
from collections.abc import Callable
from pathlib import Path
from typing import Final

import msgspec

from forkhunt.cluster.tasks import ConfirmTask, Failed, FeedSnapshot, Task
from forkhunt.files.atomic_file import is_disk_full
from forkhunt.model.build import Build

DEFAULT_ENGINE: Final = "forkhunt.engine.local:create_engine"
FRAME_HEADER: Final = struct.Struct("<I")


class FeedUpdate(msgspec.Struct):
    """The items, by stream, that an executor still needs for `snapshot`. Another feed replaces its last."""

    snapshot: FeedSnapshot
    items: dict[int, list[bytes]]


class Job(msgspec.Struct, tag=True):
    """One engine call. A recheck or a rerun needs the `old_builds` of its origin, and their `old_digests`."""

    task: Task
    protocol: str
    builds: dict[str, Build]
    payloads: list[bytes]
    part: int = 0
    corpus: FeedUpdate | None = None
    known: FeedUpdate | None = None
    old_builds: dict[str, Build] = {}
    old_digests: dict[str, str] = {}
    # Those of `Assignment.base`.
    base_builds: dict[str, Build] = {}


class Preparation(msgspec.Struct, tag=True):
    """Loads and compiles `builds` before their first task. The reply is an empty `Audited`."""

    protocol: str
    builds: dict[str, Build]


def needs_fresh_process(job: Job | Preparation) -> bool:
    """A confirmation must not inherit anything from the runs before it, so it gets a fork."""
    return isinstance(job, Job) and isinstance(job.task, ConfirmTask)


def _get_cpu_seconds() -> float:
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


class Progress(msgspec.Struct, tag=True):
    """An executor sends it when it starts a job or a run of daemons, and around each compilation."""

    is_compiling: bool
    # Of the executor and its reaped children, since its start.
    cpu_seconds: float = msgspec.field(default_factory=_get_cpu_seconds)


def find_full_disk(error: BaseException | None, get_directory: Callable[[], Path]) -> Failed | None:
    """Return the failure if a full disk caused `error`. `get_directory` is for one without a path."""
    while error is not None:
        if is_disk_full(error):
            path = Path(error.filename).parent if isinstance(error.filename, str | Path) else get_directory()
            return Failed(f"the disk of {path} is full: {error.strerror}", full_directory=str(path))
        error = error.__cause__ or error.__context__
    return None


def encode_frame(value: object) -> bytes:
    """Return `value` with its length prefix."""
    data = msgspec.msgpack.encode(value, enc_hook=os.fspath)
    return FRAME_HEADER.pack(len(data)) + data
