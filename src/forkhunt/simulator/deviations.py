"""Finds where builds behaved differently on equal inputs, in a run with shadows.

The comparison ignores timing: an output deviates only if some shadow of its node never produces it.
A harmless early vote then does not mask the later, harmful one.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np

from forkhunt.model import abi
from forkhunt.model.protocol import OTHER_DECISION, Protocol
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import KernelMemory, Table, read_payload
from forkhunt.simulator.state import NONE

FINALIZATION_PREFIX: Final = "finalizes "
RESTART_SUFFIX: Final = " after a restart"
_VALUE_SIZE: Final = 8
_NEVER: Final = 1 << 62


class Deviation(NamedTuple):
    """An output of `node`, which runs `client`, that `clients` produce and `other_clients` do not.

    `behavior` names no node, height, round or value. `is_decisive` marks what can cause a fork: a
    vote for a value, or a decision. `is_consensus` also covers the votes for nothing.
    """

    node: int
    time_ms: int
    height: int
    round: int
    client: str
    clients: tuple[str, ...]
    other_clients: tuple[str, ...]
    behavior: str
    is_decisive: bool
    is_consensus: bool

    @property
    def is_minority(self) -> bool:
        """Whether fewer clients produce the output than do not."""
        return len(self.clients) < len(self.other_clients)


def _describe_finalization(protocol: Protocol, actual: np.void, shadow_outputs: Table) -> tuple[str, bool]:
    payload = read_payload(actual)
    own = decode_finalization(0, "", payload)
    is_counterpart = (shadow_outputs["kind"] == abi.FINALIZE) & (shadow_outputs["height"] == own.height)
    for record in shadow_outputs[is_counterpart][:1]:
        other = decode_finalization(0, "", read_payload(record))
        difference = protocol.describe_value_difference((other.value, other.detail), (own.value, own.detail))
        # A decision at another time rests on other evidence, so it is no counterpart.
        if difference != OTHER_DECISION or record["time"] == actual["time"]:
            return FINALIZATION_PREFIX + difference, difference == OTHER_DECISION
    # A timer or a late proposal only completes a decision that the round's last step made.
    names = {
        code: name for name, code in protocol.message_types.items() if name not in protocol.round_steps[:1]
    }
    default = "".join(protocol.round_steps[-1:]) or "a timer"
    behavior = f"{FINALIZATION_PREFIX}without evidence on {names.get(int(actual['input_type']), default)}"
    return behavior + RESTART_SUFFIX * bool(actual["has_restarted"]), True


def _is_decisive(protocol: Protocol, record: np.void) -> bool:
    layout = protocol.header_layout
    value = read_payload(record)[layout.value_offset : layout.value_offset + _VALUE_SIZE]
    return bool(record["kind"] == abi.FINALIZE or (record["type"] in layout.vote_types and any(value)))


def _describe_send(protocol: Protocol, actual: np.void, shadow_outputs: Table) -> tuple[str, bool]:
    is_counterpart = shadow_outputs["type"] == actual["type"]
    for field in ("height", "round_number"):
        is_counterpart &= shadow_outputs[field] == actual[field]
    message, state = (
        protocol.describe_message(read_payload(actual)),
        protocol.describe_state(int(actual["state_code"])),
    )
    # Whether the others vote for nothing, or not at all, depends on timers and not on the bug.
    has_alternative = any(_is_decisive(protocol, record) for record in shadow_outputs[is_counterpart][:1])
    behavior = f"sends {'a different' if has_alternative else 'an unjustified'} {message} {state}".rstrip()
    return behavior + RESTART_SUFFIX * bool(actual["has_restarted"]), _is_decisive(protocol, actual)


def _find_departure(protocol: Protocol, shadow_outputs: Table, digests: set[int]) -> int:
    """Return the time from which a shadow acts on a vote or decision that its node never makes."""
    for index, digest in enumerate(shadow_outputs["digest"].tolist()):
        if digest not in digests and _is_decisive(protocol, shadow_outputs[index]):
            return int(shadow_outputs["time"][index])
    return _NEVER


def _has_decided(outputs: Table, height: int, time_ms: int) -> bool:
    return bool(
        (
            (outputs["kind"] == abi.FINALIZE) & (outputs["height"] == height) & (outputs["time"] < time_ms)
        ).any()
    )


def _compare_node(
    protocol: Protocol, names: Sequence[str], outputs: Table, shadows: Mapping[str, Table]
) -> Iterator[Deviation]:
    """Yield a node's deviations. A shadow is compared only until one of the two goes its own way."""
    digests = outputs["digest"].tolist()
    produced = {name: set(shadow_outputs["digest"].tolist()) for name, shadow_outputs in shadows.items()}
    leading_types = [protocol.message_types[name] for name in protocol.round_steps[:1]]
    departures: dict[str, int] = {}
    for index, digest in enumerate(digests):
        if all(digest in shadow_digests for shadow_digests in produced.values()):
            continue
        record = outputs[index]
        node, time_ms, height, round_number = record[["node", "time", "height", "round_number"]].tolist()
        departures = departures or {
            name: _find_departure(protocol, shadows[name], set(digests)) for name in shadows
        }
        produced = {name: found for name, found in produced.items() if departures[name] >= time_ms}
        is_send = record["kind"] == abi.SEND
        # A shadow that has already decided this height has nothing more to send for it.
        peers = [name for name in produced if not (is_send and _has_decided(shadows[name], height, time_ms))]
        if not (dissenters := tuple(name for name in peers if digest not in produced[name])):
            continue
        describe = _describe_send if is_send else _describe_finalization
        behavior, is_decisive = describe(
            protocol, record, np.concatenate([shadows[name] for name in dissenters])
        )
        client = names[record["client"]]
        clients = tuple(sorted({client, *peers}.difference(dissenters)))
        kinds = is_decisive, is_decisive or record["type"] in protocol.header_layout.vote_types
        yield Deviation(node, time_ms, height, round_number, client, clients, dissenters, behavior, *kinds)
        for name in dissenters:
            if is_decisive or not is_send or record["type"] in leading_types:
                del produced[name]
            else:
                produced[name].add(digest)


def find_deviations(memory: KernelMemory, protocol: Protocol, names: Sequence[str]) -> tuple[Deviation, ...]:
    """Return the deviations of every node, in time order. `names` are the client names."""
    records = memory.get_records()
    is_output = (records["kind"] == abi.SEND) | (records["kind"] == abi.FINALIZE)
    records = records[is_output & (records["input_type"] != NONE)]
    records = records[np.argsort(records["node"], kind="stable")]
    starts = np.searchsorted(records["node"], range(len(memory.nodes) + 1)).tolist()
    clients = memory.nodes["client"].tolist()
    nodes = memory.nodes[: memory["instance_count"]][["first_shadow", "shadow_count"]].tolist()
    deviations: list[Deviation] = []
    for node, (first_shadow, shadow_count) in enumerate(nodes):
        shadows = {
            names[clients[shadow]]: records[starts[shadow] : starts[shadow + 1]]
            for shadow in sorted(range(first_shadow, first_shadow + shadow_count), key=clients.__getitem__)
        }
        deviations += _compare_node(protocol, names, records[starts[node] : starts[node + 1]], shadows)
    return tuple(sorted(deviations, key=lambda deviation: deviation.time_ms))
