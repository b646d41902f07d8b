"""Finds acknowledged writes that a node no longer has, in the notes of a run (docs/daemon-requests.md).

A node has caught up once it shows a marker: a write that started after the others had been acknowledged.
It must then have each of them, unless another request can have changed its keys since.
"""

from collections.abc import Iterator
from fnmatch import fnmatchcase
from typing import Final, NamedTuple

import msgspec
import numpy as np

from forkhunt.model import abi
from forkhunt.model.events import EVENT_HEADER, NOTE_EVENT
from forkhunt.model.request_records import (
    Acknowledged,
    Checked,
    Rejected,
    RequestNote,
    Sent,
)
from forkhunt.model.violation import LOST_WRITE, Violation
from forkhunt.simulator.memory import KernelMemory, read_payload
from forkhunt.simulator.run import Run

_NOTE_DECODER: Final = msgspec.json.Decoder(RequestNote)


class _Note(NamedTuple):
    """Record indexes order the notes of all nodes in time."""

    record_index: int
    node: int
    note: RequestNote


class SentRequest(NamedTuple):
    """The indexes are those of the records. `end_index` is None until it is acknowledged."""

    keys: list[str]
    node: int
    start_index: int
    end_index: int | None = None
    acknowledgment: Acknowledged | None = None


def _read_notes(memory: KernelMemory) -> Iterator[_Note]:
    """Yield the notes of the run in `memory`, in time order."""
    records = memory.get_records()
    is_note = (records["kind"] == abi.EVENT) & (records["header"] >> 16 & 0xFFFF == NOTE_EVENT)
    for index in np.flatnonzero(is_note).tolist():
        note = _NOTE_DECODER.decode(read_payload(records[index])[EVENT_HEADER.size :])
        yield _Note(index, int(records[index]["node"]), note)


def read_sent_requests(memory: KernelMemory) -> dict[str, SentRequest]:
    writes: dict[str, SentRequest] = {}
    for index, node, note in _read_notes(memory):
        if isinstance(note, Sent):
            writes[note.request_id] = SentRequest(note.keys, node, index)
        elif isinstance(note, Rejected):
            del writes[note.request_id]
        elif isinstance(note, Acknowledged):
            writes[note.request_id] = writes[note.request_id]._replace(end_index=index, acknowledgment=note)
    return writes


def _can_overlap(left: str, right: str) -> bool:
    """Two globs are taken to share a key."""
    has_two_globs = all(any(character in glob for character in "*?[") for glob in (left, right))
    return left == right or has_two_globs or fnmatchcase(left, right) or fnmatchcase(right, left)


def can_replace(other: SentRequest, write: SentRequest) -> bool:
    """Test whether `other` can undo `write`. Unless it was acknowledged, it can take effect at any time."""
    is_earlier = other.end_index is not None and other.end_index < write.start_index
    pairs = ((left, right) for left in other.keys for right in write.keys)
    return other is not write and not is_earlier and any(_can_overlap(*pair) for pair in pairs)


def list_lasting_writes(run: Run) -> dict[str, SentRequest]:
    """Return the writes that every node must have: those with a check that no request can have undone."""
    weights = run.protocol.get_initial_weights(run.scenario)
    faulty_weight = sum(weight for node, weight in enumerate(weights) if node in run.faulty_nodes)
    if faulty_weight > max(0, run.protocol.get_fault_limit(sum(weights))):
        return {}
    writes, honest_nodes = read_sent_requests(run.memory), list_honest_nodes(run)
    return {
        request_id: write
        for request_id, write in writes.items()
        if write.acknowledgment is not None and write.acknowledgment.read_back and write.node in honest_nodes
        if not any(can_replace(other, write) for other in writes.values())
    }


def list_honest_nodes(run: Run) -> list[int]:
    return [node for node in range(len(run.scenario.clients)) if node not in run.faulty_nodes]


def list_checks(memory: KernelMemory) -> list[tuple[str, Checked]]:
    """Return each time that a node read a write back, with the template of that write."""
    requests = read_sent_requests(memory)
    return [
        (acknowledgment.request, note)
        for _, _, note in _read_notes(memory)
        if isinstance(note, Checked) and (acknowledgment := requests[note.request_id].acknowledgment)
    ]


def find_lost_write(run: Run) -> list[Violation]:
    """Return the first loss of an acknowledged write. Any node can be at fault."""
    memory = run.memory
    losses = [
        item for item in _read_notes(memory) if isinstance(item.note, Checked) and item.note.outcome == "lost"
    ]
    # Rules can have fired while the nodes were reading.
    writes = list_lasting_writes(run) if losses else {}
    for index, node, note in losses:
        assert isinstance(note, Checked)
        if (write := writes.get(note.request_id)) and write.acknowledgment and write.end_index is not None:
            record, acknowledged = memory.records[index], memory.records[write.end_index]
            client, steps = run.client_names[record["client"]], memory.steps[: memory["logged_step_count"]]
            request = f"{write.acknowledgment.request} {write.acknowledgment.summary}"
            detail = (
                f"node {write.node} acknowledged {request} at {acknowledged['time']} ms. "
                f"This node has a later write, but reading that one back gave {note.reply}"
            )
            violation = Violation(
                node=node,
                client=client,
                rule=LOST_WRITE,
                height=int(acknowledged["height"]),
                round=0,
                step_index=int(np.searchsorted(steps["record_end"], index, side="right")),
                time_ms=int(record["time"]),
                detail=detail,
                other_suspects=tuple(sorted(set(run.scenario.clients) - {client})),
            )
            return [violation]
    return []
