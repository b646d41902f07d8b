"""The disk shim: rebuilds a node's files after a power loss."""

from collections import defaultdict
from collections.abc import Iterable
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
    for file, kept in unsynced.items() if fault != "lose" else ():
        if fault == "tear":
            random = Random(seed << 16 | file)
            del kept[int(random.random() * (len(kept) + 1)) :]
            if kept and kept[-1][0] == abi.WRITE and random.random() < 0.5:
                payload = kept[-1][1]
                length = _POSITION_SIZE + int(random.random() * (len(payload) - _POSITION_SIZE))
                kept[-1] = abi.WRITE, payload[:length]
        for pending in kept:
            _apply_operation(contents[file], *pending)
    return {file: bytes(content) for file, content in sorted(contents.items()) if content}
