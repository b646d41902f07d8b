"""Packs scenarios and the items of feeds into compressed batches, and unpacks those of a rerun."""

import hashlib
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import zstandard

from forkhunt.cluster.tasks import MAX_BATCH_LENGTH, UNCLASSIFIED, BatchKind, HitBatch, RerunTask
from forkhunt.files.migrations import decode_stored
from forkhunt.model.finding import Report, Reproduction


def compress_items(items: Iterable[bytes]) -> bytes:
    """Return a block of a feed, or the value of the payload of a batch of hits."""
    # The copy drops the compressor's spare capacity, which is the uncompressed size.
    return bytes(memoryview(zstandard.compress(msgspec.msgpack.encode(list(items)))))


def decompress_items(data: bytes) -> list[bytes]:
    """Invert `compress_items`."""
    return msgspec.msgpack.decode(zstandard.decompress(data), type=list[bytes])


def hash_hit_class(signature: str, hit_class: str) -> str:
    """Return the short name that a class of the cause `signature` has in the regression set."""
    return hashlib.sha256(msgspec.msgpack.encode([signature, hit_class])).hexdigest()[:12]


def create_hit_batches(
    scenarios: Iterable[bytes], signature: str = "", classes: Mapping[bytes, str] | None = None
) -> tuple[HitBatch, ...]:
    """Return the distinct `scenarios` in batches. `classes` has the `hash_hit_class` of each, if any."""
    distinct, classes = list(dict.fromkeys(scenarios)), classes or {}
    slices = (
        distinct[start : start + MAX_BATCH_LENGTH] for start in range(0, len(distinct), MAX_BATCH_LENGTH)
    )
    return tuple(
        HitBatch(compress_items(items), tuple(classes.get(item, UNCLASSIFIED) for item in items), signature)
        for items in slices
    )


def decode_batch(kind: BatchKind, payload: bytes) -> list[bytes]:
    """Return the scenarios in the encoded `payload`."""
    match kind:
        case "hits" | "derived_hits":
            return decompress_items(msgspec.msgpack.decode(payload, type=bytes))
        case "submitted":
            return msgspec.msgpack.decode(payload, type=list[bytes])
        case "reproduction":
            return [msgspec.msgpack.decode(payload, type=Reproduction).scenario]
        case "report" | "outdated_report":
            return [decode_stored(payload, Report).scenario]


def select_scenarios(task: RerunTask, payloads: Sequence[bytes]) -> list[bytes]:
    """Return the distinct scenarios of all parts of `task`, given the encoded payloads of its batches."""
    batches = [decode_batch(task.batch_kind, payload) for payload in payloads]
    batches[-1:] = (batch[: task.stop] for batch in batches[-1:])
    batches[:1] = (batch[task.start :] for batch in batches[:1])
    return list(dict.fromkeys(scenario for batch in batches for scenario in batch))
