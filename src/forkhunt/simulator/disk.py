"""The disk shim: rebuilds a node's files after a power loss."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from random import Random
from typing import Final

from forkhunt.model import abi
from forkhunt.model.scenario import DiskFault

_POSITION_SIZE: Final = 8
# (kind, file, payload), as in the ABI.
Operation = tuple[int, int, bytes]


def _apply_operation(content: bytearray, kind: int, payload: bytes) -> None:
    position = int.from_bytes(payload[:_POSITION_SIZE], "little")
    content.extend(bytes(max(0, position - len(content))))
    if kind == abi.TRUNCATE:
        del content[position:]
    else:
        content[position : position + len(payload) - _POSITION_SIZE] = payload[_POSITION_SIZE:]


def _tear_operations(operations: list[tuple[int, bytes]], random: Random) -> Iterator[tuple[int, bytes]]:
    """Yield nothing, everything, or a prefix cut at a byte, however the bytes are split into writes."""
    sizes = [len(payload) - _POSITION_SIZE if kind == abi.WRITE else 1 for kind, payload in operations]
    remaining = int(sum(sizes) * (2 * random.random() - 0.5) + 0.5)
    for (kind, payload), size in zip(operations, sizes, strict=True):
        if remaining <= 0:
            return
        yield kind, payload[: _POSITION_SIZE + remaining]
        remaining -= size


def count_implicit_zeros(files: dict[int, bytes], operations: Iterable[Operation]) -> int:
    """Return how many zeros `operations` add by truncating or writing past the end of a file."""
    sizes = defaultdict(int, {file: len(content) for file, content in files.items()})
    zero_count = 0
    for kind, file, payload in operations:
        if kind != abi.SYNC:
            position = int.from_bytes(payload[:_POSITION_SIZE], "little")
            zero_count += max(0, position - sizes[file])
            end = position + len(payload) - _POSITION_SIZE
            sizes[file] = position if kind == abi.TRUNCATE else max(sizes[file], end)
    return zero_count


def recover_files(
    files: dict[int, bytes], operations: Iterable[Operation], fault: DiskFault, seed: int
) -> dict[int, bytes]:
    """Return the files that survive a power loss, given `files` and the later `operations` on them."""
    if fault == "wipe":
        return {}
    contents = defaultdict(bytearray, {file: bytearray(content) for file, content in files.items()})
    unsynced: defaultdict[int, list[tuple[int, bytes]]] = defaultdict(list)
    for kind, file, payload in operations:
        if kind == abi.SYNC:
            for pending in unsynced.pop(file, ()):
                _apply_operation(contents[file], *pending)
        else:
            unsynced[file].append((kind, payload))
    for file, later in unsynced.items() if fault != "lose" else ():
        for pending in _tear_operations(later, Random(seed << 16 | file)) if fault == "tear" else later:
            _apply_operation(contents[file], *pending)
    return {file: bytes(content) for file, content in sorted(contents.items()) if content}
