"""The disk shim: rebuilds a node's files after a process crash or a power loss."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import chain
from random import Random
from typing import Final, NamedTuple

from forkhunt.model import abi
from forkhunt.model.protocol import SectorLayout
from forkhunt.model.revision import CURRENT_REVISION, Revision
from forkhunt.model.scenario import Crash
from forkhunt.runtimes.native.ext4.operations import VOLUME_FILE, decode_operations
from forkhunt.runtimes.native.ext4.power_loss import PowerLoss
from forkhunt.runtimes.native.ext4.tree import Tree, encode_tree

# The arena bounds the bytes that clients write, but one short record can extend a file by 256 MiB.
DISK_CAPACITY: Final = 1 << 30
_POSITION_SIZE: Final = 8
_BYTES: Final = SectorLayout()
# (kind, file, payload), as in the ABI.
Operation = tuple[int, int, bytes | memoryview]


class Disk(NamedTuple):
    """A restarted node reads `files`: the `durable_files` with the `unsynced` operations applied."""

    files: Mapping[int, bytes]
    durable_files: Mapping[int, bytes]
    unsynced: tuple[Operation, ...] = ()

    @property
    def size(self) -> int:
        """The bytes that the disk holds in memory."""
        versions = (self.files, self.durable_files) if self.unsynced else (self.files,)
        return sum(len(content) for files in versions for content in files.values())


EMPTY_DISK: Final = Disk({}, {})
_EMPTY_TREE: Final = {VOLUME_FILE: encode_tree(Tree())}
EMPTY_EXT4_DISK: Final = Disk(_EMPTY_TREE, _EMPTY_TREE)


def _get_size(operation: Operation) -> int:
    return len(operation[2]) - _POSITION_SIZE if operation[0] == abi.WRITE else 1


def _read_overlap_count(payload: bytes | memoryview) -> int:
    size = len(abi.SYNC_OVERLAP_PREFIX)
    return int.from_bytes(payload[size:], "little") if payload[:size] == abi.SYNC_OVERLAP_PREFIX else 0


def _tear_operations(operations: list[Operation], length: int, sectors: SectorLayout) -> Iterator[Operation]:
    """Yield the first `length` bytes of `operations`, however the bytes are split into writes."""
    for operation in operations:
        if length <= 0:
            return
        kind, file, payload = operation
        if length < _get_size(operation):
            end = int.from_bytes(payload[:_POSITION_SIZE], "little") + length
            length -= (end - sectors.offset) % sectors.size
            if length <= 0:
                return
        yield kind, file, payload[: _POSITION_SIZE + length]
        length -= _get_size(operation)


def _list_surviving_operations(
    unsynced: Mapping[int, list[Operation]], rule: Crash, seed: int, sectors: SectorLayout
) -> Iterator[Operation]:
    lengths = {torn.file: torn.length for torn in rule.torn_writes}
    for file, operations in unsynced.items():
        if file in lengths:
            yield from _tear_operations(operations, lengths[file], sectors)
        elif rule.disk == "tear":
            # Nothing and everything each survive a quarter of the time.
            share = 2 * Random(seed << 16 | file).random() - 0.5
            yield from _tear_operations(
                operations, int(sum(map(_get_size, operations)) * share + 0.5), sectors
            )
        elif rule.disk == "keep":
            yield from operations


def _apply_operations(
    files: Mapping[int, bytes], operations: Iterable[Operation], get_free_space: Callable[[], int]
) -> dict[int, bytes]:
    contents = defaultdict(bytearray, {file: bytearray(content) for file, content in files.items()})
    zero_count = 0
    for kind, file, payload in operations:
        content, position = contents[file], int.from_bytes(payload[:_POSITION_SIZE], "little")
        if position > len(content):
            zero_count += position - len(content)
            if zero_count > get_free_space():
                raise OverflowError(f"file {file} cannot grow to {position} bytes")
            content.extend(bytes(position - len(content)))
        if kind == abi.TRUNCATE:
            del content[position:]
        else:
            content[position : position + len(payload) - _POSITION_SIZE] = payload[_POSITION_SIZE:]
    return {file: bytes(content) for file, content in sorted(contents.items()) if content}


def crash_disk(
    disk: Disk,
    operations: Iterable[Operation],
    rule: Crash,
    seed: int,
    get_free_space: Callable[[], int],
    sectors: SectorLayout = _BYTES,
) -> Disk:
    """Return what `rule` leaves of `disk` and the later `operations` on it, in the "weak" model.

    Raises OverflowError if the zeros that extend files exceed the free space.
    """
    if rule.disk == "wipe":
        return EMPTY_DISK
    synced: list[Operation] = []
    unsynced: defaultdict[int, list[Operation]] = defaultdict(list)
    for operation in chain(disk.unsynced, operations):
        if operation[0] == abi.SYNC:
            pending = unsynced.pop(operation[1], [])
            covered_count = max(0, len(pending) - _read_overlap_count(operation[2]))
            synced += pending[:covered_count]
            if covered_count < len(pending):
                unsynced[operation[1]] = pending[covered_count:]
        else:
            unsynced[operation[1]].append(operation)
    durable = chain(synced, _list_surviving_operations(unsynced, rule, seed, sectors))
    durable_files = _apply_operations(disk.durable_files, durable, get_free_space)
    if rule.disk != "cache" or not unsynced:
        return Disk(durable_files, durable_files)
    cached = tuple((kind, file, bytes(payload)) for kind, file, payload in chain(*unsynced.values()))
    return Disk(_apply_operations(durable_files, cached, get_free_space), durable_files, cached)


def crash_ext4_disk(
    disk: Disk,
    operations: Iterable[Operation],
    rule: Crash,
    seed: int,
    time_ms: int,
    revision: Revision = CURRENT_REVISION,
) -> Disk:
    """As `crash_disk`, in the "ext4" model. `time_ms` is the node's monotonic clock."""
    if rule.disk == "wipe":
        return EMPTY_EXT4_DISK
    logged = (*disk.unsynced, *((kind, file, bytes(payload)) for kind, file, payload in operations))
    decoded = [operation for _, _, payload in logged for operation in decode_operations(payload)]
    loss = PowerLoss(disk.durable_files[VOLUME_FILE], decoded, time_ms, revision)
    if rule.disk == "tear":
        tree = loss.draw_tree(Random(seed))
    else:
        tree = loss.get_expected_tree() if rule.disk == "lose" else loss.cached_tree
    files = {VOLUME_FILE: encode_tree(tree)}
    return Disk(files, disk.durable_files, logged) if rule.disk == "cache" else Disk(files, files)
