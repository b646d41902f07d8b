"""The file operations of a node, and their encoding as WRITE and SYNC records."""

from typing import Final

import msgspec
from msgspec import Struct

from forkhunt.model import abi

# The ABI file of every operation's record, and of the tree that a starting node reads.
VOLUME_FILE: Final = 0xFFFF
# The event kernel expects an offset at the start of a WRITE record.
_OFFSET: Final = bytes(8)


class BaseOperation(Struct, array_like=True, tag=str.lower, gc=False):
    """An operation on inode `number`, at `time_ms` of the node's monotonic clock. `path` is for people."""

    time_ms: int
    number: int
    path: bytes


class Create(BaseOperation):
    """Links the inode as `name` in `directory`. A new one gets `mode`, and a symbolic link's `content`.

    An empty `name` creates the inode without a link.
    """

    directory: int
    name: bytes
    mode: int
    disk: int
    content: bytes


class Install(Create):
    """Copies an initial file into the tree before its first change. No crash undoes this."""


class Remove(BaseOperation):
    """Removes the entry `name` of `directory`."""

    directory: int
    name: bytes


class Rename(Remove):
    """Moves the entry to `new_name` in `new_directory`."""

    new_directory: int
    new_name: bytes
    new_path: bytes


class Exchange(Rename):
    """Also moves the inode of `new_name` to `name`."""


class Chmod(BaseOperation):
    """Sets the mode."""

    mode: int


class Write(BaseOperation):
    """Puts `data` into the page cache."""

    offset: int
    data: bytes


class Truncate(BaseOperation):
    """Shortens or extends the file."""

    size: int


class Flush(BaseOperation):
    """Starts writeback without waiting for it, as `auto_da_alloc` does for a file that replaces another."""


class Fsync(BaseOperation):
    """Syncs a file or a directory."""

    # The operations just before this one that other threads made during the sync. It does not cover them.
    overlap_count: int = 0


class Fdatasync(BaseOperation):
    """Syncs a regular file's data, and only the metadata that reading it needs."""

    overlap_count: int = 0


class RangeSync(BaseOperation, tag="range_sync"):
    """As `Fsync` or `Fdatasync`, for only the pages that hold `size` bytes at `offset`: `vfs_fsync_range`."""

    offset: int
    size: int
    is_data_only: bool
    overlap_count: int = 0


class Syncfs(BaseOperation):
    """Syncs everything on `disk`."""

    disk: int
    overlap_count: int = 0


Operation = (
    Create
    | Install
    | Remove
    | Rename
    | Exchange
    | Chmod
    | Write
    | Truncate
    | Flush
    | Fsync
    | Fdatasync
    | RangeSync
    | Syncfs
)
ContentOperation = Write | Truncate | Flush | RangeSync
SyncOperation = Fsync | Fdatasync | RangeSync | Syncfs

_ENCODER: Final = msgspec.msgpack.Encoder()
_DECODER: Final = msgspec.msgpack.Decoder(list[Operation])


def _omit_zero_overlap(operation: Operation) -> object:
    """Stored trace digests are of syncs without that last field. `omit_defaults` does not apply to arrays."""
    if isinstance(operation, SyncOperation) and not operation.overlap_count:
        return operation.__struct_config__.tag, *msgspec.structs.astuple(operation)[:-1]
    return operation


def encode_operations(operations: list[Operation]) -> tuple[int, int, bytes]:
    """Return the kind, argument and payload of one record for `operations`."""
    kind = abi.SYNC if isinstance(operations[-1], SyncOperation) else abi.WRITE
    return kind, VOLUME_FILE, _OFFSET + _ENCODER.encode(list(map(_omit_zero_overlap, operations)))


def decode_operations(payload: bytes | memoryview) -> list[Operation]:
    """Return the operations in a payload from `encode_operations`."""
    return _DECODER.decode(payload[len(_OFFSET) :])
