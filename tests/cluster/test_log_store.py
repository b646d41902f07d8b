"""One node's database."""

import errno
import random
import shutil
from contextlib import closing

import pytest

from forkhunt.cluster.storage import log_store
from forkhunt.cluster.storage.log_store import CorruptDatabaseError, LogStore
from forkhunt.cluster.storage.messages import PAGE_SIZE
from forkhunt.cluster.streams import Entry
from forkhunt.model.errors import InputError

pytestmark = pytest.mark.slow


def test_only_a_contiguous_prefix_is_stored_and_never_overwritten(tmp_path):
    with closing(LogStore(tmp_path)) as store:
        store.append_entries([Entry(1, 0, b"a"), Entry(1, 2, b"gap"), Entry(2, 1, b"gap")])
        store.append_entries([Entry(1, 0, b"other"), Entry(1, 1, b"b")])
        store.merge_crash_vector((3, 1, 2))
        store.merge_crash_vector((1, 4, 2))
    with closing(LogStore(tmp_path)) as store:
        assert store.read_page({}) == [Entry(1, 0, b"a"), Entry(1, 1, b"b")]
        assert (store.lengths, store.crash_vector) == ({1: 2}, (3, 4, 2))


def test_every_commit_calls_fsync(tmp_path):
    with closing(LogStore(tmp_path)) as store:
        assert store._connection.execute("PRAGMA synchronous").fetchone() == (2,)


def test_commits_of_a_killed_process_are_synced_before_they_are_served(tmp_path, monkeypatch):
    """Otherwise a repeated announcement of an incarnation is answered without any fsync."""
    running, killed = tmp_path / "running", tmp_path / "killed"
    running.mkdir()
    with closing(LogStore(running)) as store:
        store.merge_crash_vector((2, 1, 1))
        # Like a kill before the fsync, this leaves the commit only in the page cache.
        shutil.copytree(running, killed)
    synced_paths = []
    monkeypatch.setattr(log_store, "sync_path", synced_paths.append)
    with closing(LogStore(killed)) as store:
        assert store.crash_vector == (2, 1, 1)
        assert killed / "log.sqlite-wal" in synced_paths


def test_page_is_bounded_and_includes_every_stream(tmp_path):
    with closing(LogStore(tmp_path)) as store:
        store.append_entries(Entry(1, index, bytes(PAGE_SIZE // 2)) for index in range(3))
        store.append_entries([Entry(2, 0, b"small")])
        assert [(entry.stream, entry.index) for entry in store.read_page({})] == [(1, 0), (2, 0)]


def test_full_disk_stores_nothing(tmp_path):
    with closing(LogStore(tmp_path)) as store:
        store._connection.execute("PRAGMA max_page_count = 8")
        with pytest.raises(OSError, match="full") as error:
            store.append_entries([Entry(1, 0, b"small"), Entry(1, 1, bytes(100_000))])
        assert (error.value.errno, store.lengths, store.read_page({})) == (errno.ENOSPC, {}, [])


def test_flipped_bits_never_give_wrong_data(tmp_path):
    generator = random.Random(1)
    entries = [Entry(stream, index, generator.randbytes(20)) for stream in (1, 2) for index in range(100)]
    path = tmp_path / "log.sqlite"
    with closing(LogStore(tmp_path)) as store:
        store.append_entries(entries)
    original, detected_count = path.read_bytes(), 0
    for _ in range(1000):
        content = bytearray(original)
        content[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
        path.write_bytes(content)
        try:
            with closing(LogStore(tmp_path)) as store:
                assert set(store.read_page({})) <= set(entries)
                detected_count += bool(store.damaged)
        except (CorruptDatabaseError, InputError):
            detected_count += 1
    assert detected_count > 100


def test_page_does_not_depend_on_the_order_in_which_streams_arrived(tmp_path):
    entries = [Entry(1, 0, b"a"), Entry(2, 0, b"b")]
    with closing(LogStore(tmp_path)) as store:
        store.append_entries(reversed(entries))
        assert store.read_page({}) == entries
