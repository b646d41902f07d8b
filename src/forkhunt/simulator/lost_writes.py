"""Finds acknowledged writes that a node no longer has, in the notes of a run (docs/daemon-requests.md).

A node has caught up once it shows a marker: a write that started after the others had been acknowledged.
It must then have each of them, or a request that can have replaced it. Without a marker, a write is lost
if every node still lacks it when the cluster must have recovered from its last fault.
"""

from collections.abc import Callable, Collection, Iterator, Mapping
from fnmatch import fnmatchcase
from typing import Final, NamedTuple

import msgspec
import numpy as np
from msgspec import structs

from forkhunt.model import abi
from forkhunt.model.events import EVENT_HEADER, NOTE_EVENT
from forkhunt.model.request_records import (
    Acknowledged,
    Checked,
    Rejected,
    RequestNote,
    Sent,
    decode_read_back,
    encode_read_back,
)
from forkhunt.model.violation import LOST_WRITE, Violation
from forkhunt.simulator.memory import KernelMemory, read_payload
from forkhunt.simulator.run import Run
from forkhunt.simulator.state import DUPLICATE, NONE

_NOTE_DECODER: Final = msgspec.json.Decoder(RequestNote)


class _Note(NamedTuple):
    """Record indexes order the notes of all nodes in time."""

    record_index: int
    node: int
    note: RequestNote


class SentRequest(NamedTuple):
    """The indexes are those of the records. `end_index` is None until it is acknowledged."""

    sent: Sent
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
            writes[note.request_id] = SentRequest(note, node, index)
        elif isinstance(note, Rejected):
            del writes[note.request_id]
        elif isinstance(note, Acknowledged):
            writes[note.request_id] = writes[note.request_id]._replace(end_index=index, acknowledgment=note)
    return writes


def _is_glob(key: str) -> bool:
    return any(character in key for character in "*?[")


def _can_overlap(left: str, right: str) -> bool:
    """Two globs are taken to share a key."""
    has_two_globs = _is_glob(left) and _is_glob(right)
    return left == right or has_two_globs or fnmatchcase(left, right) or fnmatchcase(right, left)


def can_replace(other: SentRequest, write: SentRequest) -> bool:
    """Test whether `other` can undo `write`. Unless it was acknowledged, it can take effect at any time."""
    is_earlier = other.end_index is not None and other.end_index < write.start_index
    pairs = ((left, right) for left in other.sent.keys for right in write.sent.keys)
    return other != write and not is_earlier and any(_can_overlap(*pair) for pair in pairs)


def _get_read_back(request: SentRequest) -> bytes:
    return (request.acknowledgment or request.sent).read_back


def _create_check(write: SentRequest, requests: Collection[SentRequest]) -> bytes | None:
    """Return the input that reads `write` back, or None if another request can have removed it unseen."""
    assert write.end_index is not None
    others, keys = [other for other in requests if can_replace(other, write)], write.sent.keys
    if others and (len(keys) > 1 or _is_glob(keys[0])):
        return None
    for other in others:
        # The check of a later write that was acknowledged covers this one.
        is_later = other.acknowledgment is not None and other.start_index > write.end_index
        if is_later or other.sent.keys != keys or not _get_read_back(other):
            return None
    alternatives = tuple(decode_read_back(_get_read_back(other)) for other in others)
    read_back = structs.replace(decode_read_back(_get_read_back(write)), alternatives=alternatives)
    return payload if len(payload := encode_read_back(read_back)) <= abi.PAYLOAD_CAPACITY else None


def _must_last(run: Run, write: SentRequest) -> bool:
    """Test whether an honest node has acknowledged `write`, and the faulty ones are within the limit."""
    weights = run.protocol.get_initial_weights(run.scenario)
    faulty_weight = sum(weight for node, weight in enumerate(weights) if node in run.faulty_nodes)
    is_tolerated = faulty_weight <= max(0, run.protocol.get_fault_limit(sum(weights)))
    return is_tolerated and write.acknowledgment is not None and write.node not in run.faulty_nodes


def create_checks(run: Run) -> dict[str, bytes]:
    """Return the input that reads back each write that every node must have, by its id."""
    requests = read_sent_requests(run.memory)
    return {
        request_id: payload
        for request_id, write in requests.items()
        if _get_read_back(write) and _must_last(run, write)
        if (payload := _create_check(write, requests.values()))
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


def get_quiet_time(memory: KernelMemory) -> int:
    """Return the time at which the last rule that has fired ends, with any message that it delays."""
    rows = memory.rows[: memory["row_count"]]
    rows = rows[rows["end_time"] != NONE]
    return int((rows["end_time"] + rows["amount"] * (rows["action"] <= DUPLICATE)).max(initial=0))


def get_recovery_deadline(run: Run) -> int:
    """Return the time by which the cluster must have recovered. Delays before a reconnection grow."""
    return 2 * get_quiet_time(run.memory) + run.protocol.recovery_timeout_ms


def _group_missing_notes(memory: KernelMemory) -> dict[str, dict[int, _Note]]:
    """Return, by write and node, the last reads that found a write missing without a marker."""
    missing: dict[str, dict[int, _Note]] = {}
    for item in _read_notes(memory):
        if not isinstance(note := item.note, Checked):
            continue
        if note.outcome == "missing":
            missing.setdefault(note.request_id, {})[item.node] = item
        else:
            missing.get(note.request_id, {}).pop(item.node, None)
    return missing


def list_missing_writes(run: Run, *, is_on_all_nodes: bool) -> list[str]:
    """Return the ids of the writes that some node lacks, or every honest member, without a marker."""
    members = select_members(run)
    missing = _group_missing_notes(run.memory)
    return [key for key, notes in missing.items() if notes and (not is_on_all_nodes or members <= {*notes})]


def select_members(run: Run) -> set[int]:
    """Return the honest nodes that have not left the cluster."""
    return {node for node in list_honest_nodes(run) if not run.memory.nodes["is_absent"][node]}


def _list_losses(run: Run, must_recover: Callable[[Run], bool]) -> Iterator[_Note]:
    memory = run.memory
    checks = [(item, item.note) for item in _read_notes(memory) if isinstance(item.note, Checked)]
    yield from (item for item, note in checks if note.outcome == "lost")
    if not any(note.outcome == "missing" for _, note in checks) or not must_recover(run):
        return
    deadline, missing = get_recovery_deadline(run), _group_missing_notes(memory)
    # A node that does not show a later marker is lagging.
    last_unknown = max((item.record_index for item, note in checks if note.outcome == "unknown"), default=0)
    for request_id in list_missing_writes(run, is_on_all_nodes=True):
        first = min(missing[request_id].values(), key=lambda item: item.record_index)
        if memory.records[first.record_index]["time"] >= deadline and first.record_index > last_unknown:
            yield first


def _is_replaceable(requests: Mapping[str, SentRequest], index: int, note: Checked) -> bool:
    """Test whether a request that the check `note`, at record `index`, did not read can explain it."""
    return any(
        other.start_index < index and can_replace(other, requests[note.request_id])
        for request_id, other in requests.items()
        if request_id not in note.alternative_ids
    )


def find_lost_write(run: Run, must_recover: Callable[[Run], bool]) -> list[Violation]:
    """Return the first loss of an acknowledged write. Any node can be at fault."""
    memory = run.memory
    for index, node, note in _list_losses(run, must_recover):
        assert isinstance(note, Checked)
        # Rules can have fired while the nodes were reading.
        write = (requests := read_sent_requests(memory))[note.request_id]
        if _is_replaceable(requests, index, note) or not _must_last(run, write):
            continue
        assert write.acknowledgment and write.end_index is not None
        record, acknowledged = memory.records[index], memory.records[write.end_index]
        client, steps = run.client_names[record["client"]], memory.steps[: memory["logged_step_count"]]
        request = f"{write.acknowledgment.request} {write.acknowledgment.summary}"
        evidence = (
            "This node has a later write, but reading that one back"
            if note.outcome == "lost"
            else f"Every node lacks it {record['time'] - get_quiet_time(memory)} ms after the last fault. "
            "Reading it back"
        )
        violation = Violation(
            node=node,
            client=client,
            rule=LOST_WRITE,
            height=int(acknowledged["height"]),
            round=0,
            step_index=int(np.searchsorted(steps["record_end"], index, side="right")),
            time_ms=int(record["time"]),
            detail=f"node {write.node} acknowledged {request} at {acknowledged['time']} ms. "
            f"{evidence} gave {note.reply}",
            other_suspects=tuple(sorted(set(run.scenario.clients) - {client})),
        )
        return [violation]
    return []
