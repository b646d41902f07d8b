"""The disk shim: rebuilds a node's files after a power loss."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from random import Random
from typing import Final

from forkhunt.model import abi
from forkhunt.model.scenario import DiskFault

_POSITION_SIZE: Final = 8
# (kind, file, payload), as in the ABI.
Operation = tuple[int, int, bytes | memoryview]


def _tear_operations(operations: list[Operation], random: Random) -> Iterator[Operation]:
    """Yield nothing, everything, or a prefix cut at a byte, however the bytes are split into writes."""
    sizes = [len(payload) - _POSITION_SIZE if kind == abi.WRITE else 1 for kind, _, payload in operations]
    remaining = int(sum(sizes) * (2 * random.random() - 0.5) + 0.5)
    for (kind, file, payload), size in zip(operations, sizes, strict=True):
        if remaining <= 0:
            return
        yield kind, file, payload[: _POSITION_SIZE + remaining]
        remaining -= size


def _list_durable_operations(operations: Iterable[Operation], fault: DiskFault, seed: int) -> list[Operation]:
    durable: list[Operation] = []
    unsynced: defaultdict[int, list[Operation]] = defaultdict(list)
    for operation in operations:
        if operation[0] == abi.SYNC:
            durable += unsynced.pop(operation[1], ())
        else:
            unsynced[operation[1]].append(operation)
    if fault == "lose":
        return durable
    for file, later in unsynced.items():
        durable += _tear_operations(later, Random(seed << 16 | file)) if fault == "tear" else later
    return durable


def recover_files(
    files: dict[int, bytes],
    operations: Iterable[Operation],
    fault: DiskFault,
    seed: int,
    get_free_space: Callable[[], int],
) -> dict[int, bytes]:
    """Return the files that survive a power loss, given `files` and the later `operations` on them.

    Raises OverflowError if the zeros that extend files exceed the free space.
    """
    if fault == "wipe":
        return {}
    contents = defaultdict(bytearray, {file: bytearray(content) for file, content in files.items()})
    zero_count = 0
    for kind, file, payload in _list_durable_operations(operations, fault, seed):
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
