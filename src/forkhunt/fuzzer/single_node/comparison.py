"""Compares what the builds of one node did in one step."""

from collections.abc import Container, Iterable, Mapping, Sequence
from typing import Final, Literal

from forkhunt.model import abi
from forkhunt.model.protocol import OTHER_DECISION, Protocol
from forkhunt.model.scenario import Record
from forkhunt.simulator.history import decode_finalization

OutputRecord = tuple[int, int, bytes]
# "execution": another value for the same decision. "proposal": another message that opens a round.
# "abstention": no decision, or no vote for a value, which cannot cause a fork by itself.
DifferenceKind = Literal["failure", "execution", "decision", "vote", "proposal", "abstention"]
_POSITION_SIZE: Final = 8
_VALUE_SIZE: Final = 8


class Difference(Record):
    """A build behaved alone. `symptoms` is by suspect, of which there are several only if no two agreed.

    A symptom names no height, round or value. After a crash within a step, correct builds can recover
    different states, so the inputs are no longer `is_comparable`.
    """

    kind: DifferenceKind
    symptoms: dict[str, str]
    # The builds that behaved otherwise, if they agreed.
    references: tuple[str, ...] = ()
    is_comparable: bool = True

    def is_like(self, other: "Difference") -> bool:
        """Test whether both could be one build's, with one symptom."""
        return not self.symptoms.items().isdisjoint(other.symptoms.items())


def list_new_outputs(protocol: Protocol, visible: bytes, seen: Container[bytes]) -> frozenset[OutputRecord]:
    """Return the finalizations and round messages that are not in `seen`. Repeats are a client's choice."""
    types = [protocol.message_types[name] for name in protocol.round_steps or protocol.message_types]
    offset = protocol.header_layout.type_offset
    return frozenset(
        (kind, 0, payload)
        for kind, _, payload in abi.decode_records(visible)
        if payload not in seen
        and (
            kind == abi.FINALIZE or (kind == abi.SEND and len(payload) > offset and payload[offset] in types)
        )
    )


def classify_difference(
    protocol: Protocol, own: frozenset[OutputRecord], other: frozenset[OutputRecord]
) -> tuple[DifferenceKind, str]:
    """Return the kind and symptom of producing `own` instead of `other`."""
    extra, missing = sorted(own - other), sorted(other - own)
    actual, expected = (
        {
            found.height: found
            for kind, _, payload in records
            if kind == abi.FINALIZE and (found := decode_finalization(0, "", payload))
        }
        for records in (extra, missing)
    )
    if actual or expected:
        height = min(actual.keys() | expected.keys())
        if height not in actual or height not in expected:
            return ("decision", "decides") if height in actual else ("abstention", "does not decide")
        label = protocol.describe_value_difference(
            (expected[height].value, expected[height].detail), (actual[height].value, actual[height].detail)
        )
        return "decision" if label == OTHER_DECISION else "execution", label
    labels = [
        protocol.describe_message(records[0][2]) if records else "nothing" for records in (extra, missing)
    ]
    layout = protocol.header_layout
    is_vote = all(payload[layout.type_offset] in layout.vote_types for _, _, payload in extra + missing)
    has_value = any(any(payload[layout.value_offset :][:_VALUE_SIZE]) for _, _, payload in extra)
    return ("vote" if has_value else "abstention") if is_vote else "proposal", " / ".join(labels)


def find_differences(
    protocol: Protocol, outputs: Mapping[str, frozenset[OutputRecord]], *, is_comparable: bool
) -> tuple[list[Difference], list[str]]:
    """Return the differences between the clients' `outputs`, and the clients that still agree."""
    groups: dict[frozenset[OutputRecord], list[str]] = {}
    for client, records in outputs.items():
        groups.setdefault(records, []).append(client)
    (common, agreeing), *others = sorted(groups.items(), key=lambda group: -len(group[1]))
    if others and len(agreeing) == len(others[0][1]):
        classes = {
            client: classify_difference(protocol, records, others[0][0] if records == common else common)
            for client, records in sorted(outputs.items())
        }
        symptoms = {client: symptom for client, (_, symptom) in classes.items()}
        kind = min((kind for kind, _ in classes.values()), key="abstention".__eq__)
        return [Difference(kind, symptoms, (), is_comparable)], []
    differences = []
    for records, clients in others:
        kind, symptom = classify_difference(protocol, records, common)
        differences.append(Difference(kind, dict.fromkeys(clients, symptom), tuple(agreeing), is_comparable))
    return differences, agreeing


def _list_progress(records: Iterable[OutputRecord], seen: Container[bytes]) -> Iterable[tuple[int, int, int]]:
    """Yield, after each record, the counts of sends and new finalizations, later syncs and later bytes."""
    output_count = sync_count = byte_count = 0
    for kind, _, payload in records:
        if kind == abi.SEND or (kind == abi.FINALIZE and payload not in seen):
            output_count, sync_count, byte_count = output_count + 1, 0, 0
        elif kind == abi.SYNC:
            sync_count, byte_count = sync_count + 1, 0
        elif kind == abi.WRITE:
            byte_count += len(payload) - _POSITION_SIZE
        yield output_count, sync_count, byte_count


def cut_like(
    records: Sequence[OutputRecord], applied: Sequence[OutputRecord], seen: Container[bytes]
) -> list[OutputRecord]:
    """Return the prefix of one build's `records` that corresponds to another build's `applied` records."""
    limit, prefix = max(_list_progress(applied, seen)), []
    for (kind, argument, payload), progress in zip(records, _list_progress(records, seen), strict=True):
        if progress > limit:
            if kind == abi.WRITE and progress[:2] == limit[:2]:
                prefix.append((kind, argument, payload[: limit[2] - progress[2]]))
            break
        prefix.append((kind, argument, payload))
    return prefix
