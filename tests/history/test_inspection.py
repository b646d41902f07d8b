"""The inspector sees damage that a running node has not noticed."""

import sqlite3
import zlib
from contextlib import closing
from pathlib import Path

import pytest

from forkhunt.cluster.storage.log_store import LogStore
from forkhunt.cluster.streams import Entry
from history.disks import DATABASE_NAME, PAGE_SIZE
from history.inspection import count_missing_records

RECORDS = [b"first", b"second", b"third"]
CHECKSUMS = {7: [zlib.crc32(data) for data in RECORDS]}


@pytest.fixture
def database_path(tmp_path: Path) -> Path:
    with closing(LogStore(tmp_path)) as log:
        log.append_entries(Entry(7, index, data) for index, data in enumerate(RECORDS))
    assert count_missing_records(tmp_path / DATABASE_NAME, CHECKSUMS) == 0
    return tmp_path / DATABASE_NAME


@pytest.mark.parametrize("statement", ["DELETE FROM entries", "UPDATE entries SET data = x'00'"])
def test_damaged_record_is_counted(database_path: Path, statement: str) -> None:
    with closing(sqlite3.connect(database_path)) as connection, connection:
        connection.execute(f"{statement} WHERE entry_index = 1")
    assert count_missing_records(database_path, CHECKSUMS) == 1


def test_records_of_a_zeroed_page_are_counted(database_path: Path) -> None:
    content = bytearray(database_path.read_bytes())
    offset = content.index(RECORDS[0]) // PAGE_SIZE * PAGE_SIZE
    content[offset : offset + PAGE_SIZE] = bytes(PAGE_SIZE)
    database_path.write_bytes(content)
    assert count_missing_records(database_path, CHECKSUMS) == len(RECORDS)
