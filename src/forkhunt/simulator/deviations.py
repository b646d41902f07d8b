"""Finds where builds behaved differently on equal inputs, in a run with shadows.

The comparison ignores timing: an output deviates only if some shadow of its node never produces it.
A harmless early vote then does not mask the later, harmful one.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from forkhunt.model import abi
from forkhunt.model.protocol import Protocol
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import KernelMemory, Table, read_payload
from forkhunt.simulator.state import INPUT_TYPE_BASE

_INPUT_NAMES: Final = {
    INPUT_TYPE_BASE + abi.START: "start",
    INPUT_TYPE_BASE + abi.TIMER: "timer",
    INPUT_TYPE_BASE + abi.SUBMIT: "submit",
}
_MAX_DEVIATIONS_PER_NODE: Final = 4
RESTART_SUFFIX: Final = " after a restart"
_NO_EVIDENCE: Final = "finalizes without evidence"


class Deviation(NamedTuple):
    """An output of `node` that `clients` produce and `other_clients` do not.

    `behavior` names no node, height, round or value. `is_decisive` marks votes and finalizations.
    """

    node: int
    time_ms: int
    height: int
    round: int
    clients: tuple[str, ...]
    other_clients: tuple[str, ...]
    behavior: str
    is_decisive: bool

    @property
    def is_value_difference(self) -> bool:
        """Whether the other clients finalized at the same input, but another value."""
        return self.behavior.startswith("finalizes ") and not self.behavior.startswith(_NO_EVIDENCE)


def describe_value_behavior(
    protocol: Protocol, expected: tuple[bytes, bytes], actual: tuple[bytes, bytes]
) -> str:
    """Return the `Deviation.behavior` of finalizing the (value, detail) `actual`, not `expected`."""
    return f"finalizes {protocol.describe_value_difference(expected, actual)}"


def _describe_behavior(protocol: Protocol, actual: np.void, shadow_outputs: Table) -> str:
    is_counterpart = shadow_outputs["type"] == actual["type"]
    # A finalization at another time rests on other evidence, so it is no counterpart.
    for field in ("height", "round" if actual["kind"] == abi.SEND else "time"):
        is_counterpart &= shadow_outputs[field] == actual[field]
    expected = read_payload(shadow_outputs[is_counterpart][0]) if is_counterpart.any() else None
    if actual["kind"] == abi.SEND:
        alternative = "none" if expected is None else protocol.describe_message(expected)
        behavior = f"sends {protocol.describe_message(read_payload(actual))} instead of {alternative}"
        return behavior + RESTART_SUFFIX * bool(actual["has_restarted"])
    if expected is None:
        input_names = _INPUT_NAMES | {code: name for name, code in protocol.message_types.items()}
        return f"{_NO_EVIDENCE} on {input_names.get(int(actual['input_type']), 'junk')}"
    left, right = (decode_finalization(0, "", payload) for payload in (expected, read_payload(actual)))
    return describe_value_behavior(protocol, (left.value, left.detail), (right.value, right.detail))


def find_deviations(memory: KernelMemory, protocol: Protocol, names: Sequence[str]) -> tuple[Deviation, ...]:
    """Return the first few deviations of each node, in time order. `names` are the client names."""
    records = memory.get_records()
    records = records[(records["kind"] == abi.SEND) | (records["kind"] == abi.FINALIZE)]
    owners, digests = records["node"].copy(), records["digest"].copy()
    nodes = memory.nodes[: memory["instance_count"]][["first_shadow", "shadow_count"]].tolist()
    deviations = []
    for node, (first_shadow, shadow_count) in enumerate(nodes):
        shadows = range(first_shadow, first_shadow + shadow_count)
        produced = {shadow: set(digests[owners == shadow].tolist()) for shadow in shadows}
        found: dict[int, Deviation] = {}
        for index in np.flatnonzero(owners == node).tolist() if shadow_count else ():
            digest = int(digests[index])
            dissenters = [shadow for shadow in shadows if digest not in produced[shadow]]
            if not dissenters or digest in found:
                continue
            record = records[index]
            shadow_names = {shadow: names[memory.nodes["client"][shadow]] for shadow in shadows}
            other_clients = {shadow_names[shadow] for shadow in dissenters}
            found[digest] = Deviation(
                node,
                *record[["time", "height", "round"]].tolist(),
                tuple(sorted({names[record["client"]], *shadow_names.values()} - other_clients)),
                tuple(sorted(other_clients)),
                _describe_behavior(protocol, record, records[owners == dissenters[0]]),
                record["kind"] == abi.FINALIZE or record["type"] in protocol.header_layout.vote_types,
            )
            if sum(deviation.is_decisive for deviation in found.values()) == _MAX_DEVIATIONS_PER_NODE:
                break
        deviations += found.values()
    return tuple(sorted(deviations, key=lambda deviation: deviation.time_ms))
