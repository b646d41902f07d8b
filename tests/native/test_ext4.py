"""What a power loss leaves in the ext4 crash model."""

import shutil
import subprocess
import sys
from pathlib import Path
from random import Random

import pytest
from ext4_harness import ModelDisk, generate_command, read_model_state

from forkhunt.model.revision import CURRENT_REVISION, Revision
from forkhunt.runtimes.native.ext4.journal import MAX_DATA_AGE_MS, MAX_METADATA_AGE_MS
from forkhunt.runtimes.native.ext4.tree import PAGE_SIZE

pytestmark = pytest.mark.slow


OLD, NEW = b"o" * PAGE_SIZE, b"n" * PAGE_SIZE
RENAME = ("rename", "a", "b")


def create_disk(*commands, disks=(), log_path="log"):
    """Return a disk on which `commands` follow the synced files `a` and `log_path`."""
    disk = ModelDisk(disks=disks)
    for path, content in ("a", b"1"), (log_path, OLD * 2):
        disk.run_commands(("create", path), ("write", path, 0, content), ("fsync", path))
    disk.volume.time_ms = 100
    disk.run_commands(*commands)
    return disk


def list_states(disk, time_ms=100):
    loss = disk.lose_power(time_ms)
    trees = [loss.get_expected_tree(), *(loss.draw_tree(Random(seed)) for seed in range(400))]
    return list(map(read_model_state, trees))


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ([], {False, True}),
        ([("fsync", "log")], {False, True}),
        ([("write", "log", 0, NEW), ("fdatasync", "log")], {False, True}),
        ([("write", "log", 0, NEW), ("fsync", "log")], {True}),
        ([("write", "log", 2 * PAGE_SIZE, NEW), ("fdatasync", "log")], {True}),
        ([("fsync", "b")], {True}),
        ([("mkdir", "other"), ("fsync", "other")], {True}),
    ],
)
def test_sync_commits_earlier_changes_only_if_its_inode_needs_the_journal(commands, expected):
    states = list_states(create_disk(RENAME, *commands))
    assert {"b" in state for state in states} == expected
    assert ("b" in states[0]) == min(expected)


def test_directory_changes_survive_in_order():
    disk = create_disk(("mkdir", "d"), ("rename", "a", "d/a"), ("remove", "log"))
    names = {" ".join(sorted(state)) for state in list_states(disk)}
    assert names == {"a log", "a d log", "d d/a log", "d d/a"}


def test_sync_on_another_disk_commits_nothing():
    commands = RENAME, ("write", "wal/log", 0, NEW), ("fsync", "wal/log"), ("fsync", "wal")
    states = list_states(create_disk(*commands, disks=("/wal",), log_path="wal/log"))
    assert {("b" in state, state["wal/log"]) for state in states} == {(False, NEW + OLD), (True, NEW + OLD)}


def test_any_subset_of_overwritten_pages_survives_and_a_page_tears_between_sectors():
    disk = create_disk(("write", "log", 0, NEW), ("write", "log", PAGE_SIZE, NEW))
    contents = {state["log"] for state in list_states(disk)}
    assert contents > {OLD + OLD, OLD + NEW, NEW + OLD, NEW + NEW}
    assert all(content.count(b"n") % 512 == 0 for content in contents)


def test_appended_write_is_usually_whole():
    states = list_states(create_disk(("create", "new"), ("fsync", ""), ("write", "new", 0, NEW * 4)))
    contents = [state["new"] for state in states]
    assert {len(content) for content in contents} == set(range(0, 5 * PAGE_SIZE, PAGE_SIZE))
    assert contents.count(NEW * 4) > 2 * sum(content not in (b"", NEW * 4) for content in contents)


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ([("write", "a", 1, b"2"), ("fsync", "")], [b"1\0", b"12"]),
        ([("rewrite", "a", b"23")], [b"1", b"", b"\0\0", b"23"]),
        ([("create", "t"), ("write", "t", 0, b"23"), ("rename", "t", "a"), ("fsync", "")], [b"23", b"\0\0"]),
    ],
)
def test_size_can_be_committed_before_the_data(commands, expected):
    contents = [state["a"] for state in list_states(create_disk(*commands))]
    assert (contents[0], set(contents)) == (expected[0], set(expected))


LONG_APPEND = ("write", "a", 1, NEW * 3), ("fsync", "")
SECOND_TRUNCATION = (
    *(("truncate", "a", 0), ("fsync", ""), ("write", "a", 0, b"2")),
    *(("mkdir", "d"), ("truncate", "a", 0), ("fdatasync", "a")),
)


@pytest.mark.parametrize(("commands", "content"), [(LONG_APPEND, b"1"), (SECOND_TRUNCATION, b"")])
@pytest.mark.parametrize("revision", [Revision.MERGED_INITIAL_FILES, CURRENT_REVISION])
def test_rare_state_of_a_real_image_is_possible_except_in_an_earlier_recording(commands, content, revision):
    """Linux left both states, the first if the page was not in the cache before the append."""
    disk = create_disk(*commands)
    disk.revision = revision
    assert ({"a": content, "log": OLD * 2} in list_states(disk)) == (revision == CURRENT_REVISION)


def test_old_changes_are_durable_without_a_sync():
    disk = create_disk(RENAME, ("write", "b", 0, b"2"))
    assert {state["b"] for state in list_states(disk, 101 + MAX_METADATA_AGE_MS)} == {b"1", b"2"}
    assert {state["b"] for state in list_states(disk, 101 + MAX_DATA_AGE_MS)} == {b"2"}


def test_comparison_rejects_the_loss_of_synced_data():
    for seed in range(30):
        random, disk = Random(seed), create_disk()
        old_state = read_model_state(disk.lose_power().cached_tree)
        for _ in range(30):
            disk.run_commands(*filter(None, [generate_command(disk, random)]))
        disk.volume.sync_all()
        assert disk.can_leave(read_model_state(disk.lose_power().cached_tree))
        assert not disk.can_leave(old_state)


def test_model_can_give_every_state_of_a_real_image():
    # Another process's copy of a shared mount namespace would keep the stopped file system mounted.
    command = ["unshare", "--mount"]
    if not shutil.which("mkfs.ext4") or subprocess.run([*command, "losetup", "--find"]).returncode:
        pytest.skip("needs mkfs.ext4 and the permission to mount a loop image")
    script = Path(__file__).with_name("ext4_image.py")
    subprocess.run([*command, sys.executable, script, "200"], check=True)


@pytest.mark.parametrize("disks", [(), ("/data",), ("/data/etc",)])
def test_upgrade_adds_its_initial_files_to_a_created_directory(disks):
    disk, initial_files = ModelDisk(), {"data/etc/first": b"1", "data/etc/second": b"2", "data/log": b"3"}
    disk.run_commands(("mkdir", "data"), ("mkdir", "data/etc"), ("create", "data/log"))
    disk.restart_process(initial_files, disks)
    files = disk.list_files()
    assert {path: files[path].read(0, 9) for path in initial_files} == initial_files | {"data/log": b""}
    assert {file.disk for file in files.values()} == {0}
    disk.run_commands(("remove", "data/etc/first"), ("write", "data/etc/second", 0, b"4"))
    disk.restart_process(initial_files, disks)
    files = disk.list_files()
    assert ("data/etc/first" in files, files["data/etc/second"].read(0, 9)) == (False, b"4")
    # A power loss can still undo the creation of the directories.
    assert {} in list_states(disk)
