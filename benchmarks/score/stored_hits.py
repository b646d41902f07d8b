"""Reads the diverging scenarios that a finished campaign stored."""

from contextlib import ExitStack, closing
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec

from forkhunt.cluster import records
from forkhunt.cluster.batches import decode_batch
from forkhunt.cluster.entries import decode_entry
from forkhunt.cluster.storage.log_store import DATABASE_NAME, LogStore
from forkhunt.cluster.tasks import AnalyzeTask
from forkhunt.model.finding import Reproduction


class StoredHits(NamedTuple):
    """Encoded scenarios. Each of `candidates` was analyzed."""

    candidates: list[bytes]
    others: list[bytes]


def read_stored_hits(data_directory: Path) -> StoredHits:
    """Read the largest log of the storage nodes in `data_directory`."""
    hits, payloads = StoredHits([], []), {}
    with ExitStack() as stack:
        paths = data_directory.rglob(DATABASE_NAME)
        stores = [stack.enter_context(closing(LogStore(path.parent))) for path in paths]
        store = max(stores, key=lambda item: sum(item.lengths.values()))
        for entry in chain(*(store.read_intact_entries(stream, 0) for stream in sorted(store.lengths))):
            match decode_entry(entry).record:
                case records.Payload(data=data):
                    payloads[entry.stream, entry.index] = data
                case records.HitsKept(scenarios=position):
                    hits.others.extend(decode_batch("hits", payloads[position]))
                case records.TaskAdded(task=AnalyzeTask(candidate=position)):
                    hits.candidates.append(
                        msgspec.msgpack.decode(payloads[position], type=Reproduction).scenario
                    )
    return hits
