"""A node's fork choice as the sidecar logs it, and the blocks in it."""

import struct
from typing import Final, NamedTuple

from forkhunt.protocols.ethereum.reference import Checkpoint, Checkpoints
from forkhunt.protocols.ethereum.slots import SLOTS_PER_EPOCH

# As in clients/ethereum/sidecar/store.go.
_HEADER: Final = struct.Struct("<QQ32sQ32sQ32s")
_WEIGHT: Final = struct.Struct("<32sQ")


class Store(NamedTuple):
    """A node's fork choice in `slot`. Its process has run since `start_slot`. `weights` is by block root."""

    slot: int
    start_slot: int
    head: bytes
    justified: Checkpoint
    finalized: Checkpoint
    weights: dict[bytes, int]


class Block(NamedTuple):
    """`realized` are the checkpoints in its state, and `unrealized` those at the end of its epoch."""

    slot: int
    parent_root: bytes
    realized: Checkpoints
    unrealized: Checkpoints

    def get_checkpoints(self, slot: int) -> Checkpoints:
        """Return those that count for a store in `slot`."""
        return self.unrealized if self.slot // SLOTS_PER_EPOCH < slot // SLOTS_PER_EPOCH else self.realized


def decode_store(data: bytes) -> Store | None:
    """Return None if `data` is malformed."""
    try:
        slot, start_slot, head, *checkpoints = _HEADER.unpack_from(data)
        weights = dict(_WEIGHT.iter_unpack(data[_HEADER.size :]))
    except struct.error:
        return None
    return Store(slot, start_slot, head, Checkpoint(*checkpoints[:2]), Checkpoint(*checkpoints[2:]), weights)
