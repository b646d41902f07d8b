"""Seeded sweeps of damage to one node's database, and the recovery of records that no other node holds."""

import errno
import os
import random
import shutil
from contextlib import closing

import pytest
from storage_harness import DirectCluster, flip_bits, read_stored_entries

from forkhunt.cluster.storage import database, log_store, node
from forkhunt.cluster.streams import Entry

pytestmark = pytest.mark.slow


PAGE_SIZE = 4096
INDEX_PAGE_TYPES = (2, 10)
TABLE_PAGE_TYPES = (5, 13)
FLIPS_PER_SEED = 520


def create_entries():
    """Return three interleaved streams. They fill interior pages of both trees, and overflow pages."""
    generator = random.Random(1)
    streams = [generator.getrandbits(53) for _ in range(3)]
    return [
        Entry(stream, index, generator.randbytes(9000 if index == 40 else generator.randrange(20, 60)))
        for index in range(130)
        for stream in streams
    ]


ENTRIES = create_entries()


@pytest.fixture
def nodes(tmp_path, monkeypatch):
    """No test of this file loses power, and thousands of starts would wait for fsync."""
    monkeypatch.setattr(log_store, "get_synchronous_mode", lambda: "OFF")
    monkeypatch.setattr(os, "fsync", lambda descriptor: None)
    monkeypatch.setattr(os, "posix_fadvise", lambda *arguments: None)
    monkeypatch.setattr(node, "SCRUB_STEP_INTERVAL_S", 0)
    with closing(DirectCluster(tmp_path)) as cluster:
        cluster.start_nodes(0, 1, 2)
        assert cluster.run_maintenance(0, 1, 2)
        yield cluster


def find_pages(content, page_types):
    return [offset for offset in range(PAGE_SIZE, len(content), PAGE_SIZE) if content[offset] in page_types]


def choose_index_offset(content, generator):
    """Return an offset in the header, the cell pointers or the cells of an index page."""
    page = generator.choice(find_pages(content, INDEX_PAGE_TYPES))
    cell_count, cell_start = (int.from_bytes(content[page + at : page + at + 2]) for at in (3, 5))
    return page + generator.choice([*range(12 + 2 * cell_count), *range(cell_start, PAGE_SIZE)])


def choose_structure_offset(content, generator):
    """Return an offset that is in no entry's row."""
    offsets = [
        choose_index_offset(content, generator),
        generator.randrange(108),
        generator.randrange(content.index(b"tableentries") - 8, PAGE_SIZE),
        generator.choice(find_pages(content, INDEX_PAGE_TYPES + TABLE_PAGE_TYPES)) + generator.randrange(12),
    ]
    return generator.choices(offsets, [6, 1, 1, 1])[0]


def choose_offset(content, generator):
    is_uniform = generator.random() < 0.2
    return generator.randrange(len(content)) if is_uniform else choose_structure_offset(content, generator)


def reset_directory(directory, files):
    shutil.rmtree(directory)
    directory.mkdir()
    for name, content in files.items():
        (directory / name).write_bytes(content)


def assert_node_recovers(nodes, expected, fault):
    """Node 0 becomes ready, and at that moment serves and stores exactly `expected`. It is then stopped."""
    assert nodes.run_maintenance(0), fault
    status = nodes.get_status(0)
    assert (status.problems, sum(status.lengths.values())) == ([], len(expected)), fault
    assert nodes.read_entries(0) == set(expected), fault
    nodes.stop_nodes(0)
    assert read_stored_entries([nodes.directories[0] / "log.sqlite"]) == set(expected), fault


@pytest.mark.parametrize("seed", range(5))
def test_no_flipped_bit_leaves_a_ready_node_with_a_damaged_entry(nodes, seed):
    nodes.write_entries(ENTRIES, 0, 1, 2)
    nodes.stop_nodes(0)
    path, generator = nodes.directories[0] / "log.sqlite", random.Random(seed)
    content = path.read_bytes()
    for _ in range(FLIPS_PER_SEED):
        fault = choose_offset(content, generator), 1 << generator.randrange(8)
        reset_directory(path.parent, {path.name: content})
        flip_bits(path, *fault)
        nodes.start_nodes(0)
        assert not nodes.get_status(0).is_ready  # A peer can decode the reply of the unrepaired node.
        assert_node_recovers(nodes, ENTRIES, fault)


def test_every_damaged_byte_of_the_file_header_is_repaired(nodes):
    nodes.write_entries(ENTRIES, 0)
    nodes.stop_nodes(0)
    path, generator = nodes.directories[0] / "log.sqlite", random.Random(1)
    content = path.read_bytes()
    for fault in [(18, 4), (63, 3), *((offset, generator.randrange(1, 256)) for offset in range(108))]:
        reset_directory(path.parent, {path.name: content})
        flip_bits(path, *fault)
        nodes.start_nodes(0)
        assert_node_recovers(nodes, ENTRIES, fault)


def test_damaged_structure_loses_no_entry_that_only_this_node_holds(nodes):
    nodes.write_entries(ENTRIES, 0)
    nodes.stop_nodes(0)
    path, generator = nodes.directories[0] / "log.sqlite", random.Random(1)
    content = path.read_bytes()
    faults = [(page, content[page]) for page in find_pages(content, TABLE_PAGE_TYPES)]
    faults += [(choose_structure_offset(content, generator), generator.randrange(1, 256)) for _ in range(200)]
    for fault in faults:
        reset_directory(path.parent, {path.name: content})
        flip_bits(path, *fault)
        nodes.start_nodes(0)
        assert_node_recovers(nodes, ENTRIES, fault)


def test_scrub_finds_damage_in_pages_that_the_node_has_cached(nodes):
    nodes.write_entries(ENTRIES, 0, 1, 2)
    nodes.stop_nodes(0)
    path, generator = nodes.directories[0] / "log.sqlite", random.Random(1)
    content = path.read_bytes()
    faults = [
        (offset, 4) for offset in (0, 18, 63, PAGE_SIZE, 2 * PAGE_SIZE, content.index(ENTRIES[200].data))
    ]
    faults += [(choose_offset(content, generator), generator.randrange(1, 256)) for _ in range(200)]
    for fault in faults:
        reset_directory(path.parent, {path.name: content})
        nodes.start_nodes(0)
        assert nodes.run_maintenance(0)
        flip_bits(path, *fault)
        nodes.run_step(nodes.nodes[0].scrub_data())
        assert_node_recovers(nodes, ENTRIES, fault)


def test_damaged_write_ahead_log_loses_no_later_commit(nodes):
    entries = [entry for entry in ENTRIES if entry.index < 10]
    for entry in entries:
        nodes.write_entries([entry], 0)
    # Each commit repeats the whole page, so after one more, every entry is in two frames.
    nodes.run_step(nodes.nodes[0].choose_incarnation())
    directory, generator = nodes.directories[0], random.Random(1)
    files = {path.name: path.read_bytes() for path in directory.glob("log.sqlite*")}
    nodes.stop_nodes(0)
    offsets = [*range(56), *generator.sample(range(len(files["log.sqlite-wal"])), 50)]
    for fault in [(offset, generator.randrange(1, 256)) for offset in offsets]:
        reset_directory(directory, files)
        flip_bits(directory / "log.sqlite-wal", *fault)
        nodes.start_nodes(0)
        assert_node_recovers(nodes, entries, fault)


def test_data_that_imitates_a_row_is_not_salvaged(nodes):
    nodes.write_entries([Entry(5, 0, b"imitation")], 2)
    nodes.stop_nodes(2)
    table_page = (nodes.directories[2] / "log.sqlite").read_bytes()[PAGE_SIZE : 2 * PAGE_SIZE]
    entries = [Entry(7, 0, table_page[-200:]), Entry(7, 1, table_page[-200:] * 100)]
    assert b"imitation" in entries[0].data
    nodes.write_entries(entries, 0)
    nodes.stop_nodes(0)
    flip_bits(nodes.directories[0] / "log.sqlite", 0, 1)
    nodes.start_nodes(0)
    assert nodes.read_entries(0) == set(entries)


def test_unreadable_first_page_is_repaired(nodes, monkeypatch):
    nodes.write_entries(ENTRIES, 0)
    nodes.stop_nodes(0)
    path, pread = nodes.directories[0] / "log.sqlite", os.pread
    inode = path.stat().st_ino

    def read_unless_first_page(descriptor, size, offset):
        if offset < PAGE_SIZE and os.fstat(descriptor).st_ino == inode:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(descriptor, size, offset)

    monkeypatch.setattr(os, "pread", read_unless_first_page)
    nodes.start_nodes(0)
    assert_node_recovers(nodes, ENTRIES, "EIO")
    assert path.stat().st_ino != inode


@pytest.mark.parametrize("failing_name", ["rebuilt.sqlite", "log.sqlite"])
def test_interrupted_rebuild_is_finished_by_the_next_start(nodes, monkeypatch, failing_name):
    nodes.write_entries(ENTRIES, 0)
    nodes.stop_nodes(0)
    flip_bits(nodes.directories[0] / "log.sqlite", 0, 1)
    commit_file = database.commit_file

    def commit_unless_failing(source, target):
        if target.name == failing_name:
            raise KeyboardInterrupt
        commit_file(source, target)

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(database, "commit_file", commit_unless_failing)
        nodes.start_nodes(0)
    nodes.start_nodes(0)
    assert_node_recovers(nodes, ENTRIES, failing_name)


def damage_only_copy(nodes):
    """Return three entries that only node 0 holds, and of which the second is damaged."""
    entries = [Entry(7, index, f"entry {index}".encode()) for index in range(3)]
    nodes.write_entries(entries, 0)
    nodes.stop_nodes(0)
    path = nodes.directories[0] / "log.sqlite"
    flip_bits(path, path.read_bytes().index(b"entry 1"), 1)
    nodes.start_nodes(0)
    return entries


def test_unsaved_entries_after_a_damaged_one_are_kept_in_quarantine(nodes):
    entries = damage_only_copy(nodes)
    assert_node_recovers(nodes, entries[:1], "entry 1")
    assert read_stored_entries(nodes.directories[0].glob("corrupt-*/log.sqlite")) == {entries[2]}


def test_damaged_entry_is_not_taken_for_unsaved_beside_an_empty_disk(nodes):
    entries = damage_only_copy(nodes)
    nodes.stop_nodes(1)
    shutil.rmtree(nodes.directories[1])
    nodes.start_nodes(1)
    assert not nodes.run_maintenance(0, 1)
    assert nodes.get_status(0).problems == ["records lost: 1"]
    assert nodes.nodes[0].read_entries([(7, 2)]) == entries[2:]
