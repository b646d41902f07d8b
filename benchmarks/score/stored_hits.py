"""Reads the diverging scenarios that a finished campaign stored."""

import sqlite3
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import msgspec

from forkhunt.cluster import records
from forkhunt.cluster.streams import Entry
from forkhunt.cluster.tasks import AnalyzeTask, decode_batch
from forkhunt.model.finding import Reproduction


class StoredHits(NamedTuple):
    """Encoded scenarios. Each of `candidates` was analyzed."""

    candidates: list[bytes]
    others: list[bytes]


def read_stored_hits(data_directory: Path) -> StoredHits:
    """Read the largest log of the storage nodes in `data_directory`."""
    path = max(data_directory.rglob("log.sqlite"), key=lambda log_path: log_path.stat().st_size)
    hits, payloads = StoredHits([], []), {}
    query = "SELECT stream, entry_index, data FROM entries WHERE stream >= 0 ORDER BY 1, 2"
    with closing(sqlite3.connect(path)) as connection:
        for row in connection.execute(query):
            match records.decode_entry(Entry(*row)).record:
                case records.Payload(data=data):
                    payloads[row[:2]] = data
                case records.HitsKept(scenarios=position):
                    hits.others.extend(decode_batch("hits", payloads[position]))
                case records.TaskAdded(task=AnalyzeTask(candidate=position)):
                    hits.candidates.append(
                        msgspec.msgpack.decode(payloads[position], type=Reproduction).scenario
                    )
    return hits
