"""Random operations on a volume, with crashes of every kind in between."""

from random import Random

import pytest
from probe_harness import LineDaemon

from forkhunt.model import abi
from forkhunt.model.scenario import Crash, Match
from forkhunt.runtimes.native.ext4.volume import Ext4Volume
from forkhunt.runtimes.native.linux.files import Directory
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.weak_volume import WeakVolume
from forkhunt.simulator.disk import EMPTY_DISK, EMPTY_EXT4_DISK, crash_disk, crash_ext4_disk

pytestmark = pytest.mark.slow


def mount_volume(disk, is_ext4):
    outbox = Outbox()
    volume = Ext4Volume(outbox) if is_ext4 else WeakVolume(LineDaemon(), outbox)
    volume.add_initial_file("/data/a/b", volume.create_disk_file(b"initial"))
    volume.recover({number: bytearray(content) for number, content in disk.files.items()})
    return volume, outbox


def read_tree(volume):
    return {
        f"{link.directory.get_path()}/{link.name}": None
        if isinstance(link.file, Directory)
        else link.file.read(0, 99)
        for link in volume.root.list_links()
    }


def apply_random_operation(volume, random):
    links = list(volume.root.list_links())
    directory = random.choice(
        [volume.root, *(link.file for link in links if isinstance(link.file, Directory))]
    )
    name, link = random.choice(["data", "0", "1", "a", "b"]), random.choice(links or [None])
    occupant = directory.entries.get(name)
    operation = random.choice(
        ["create", "mkdir", "link", "move", "move", "remove", "write", "truncate", "sync"]
    )
    if operation in ("create", "mkdir") and occupant is None:
        file = Directory() if operation == "mkdir" else volume.create_disk_file()
        volume.create(directory, name, file)
    elif link is None:
        return
    elif isinstance(link.file, Directory):
        is_inside = f"{directory.get_path()}/".startswith(f"{link.file.get_path()}/")
        if operation == "move" and occupant is None and not is_inside:
            volume.move_link(link, directory, name)
        elif operation == "remove" and not link.file.entries:
            volume.remove_link(link)
        elif operation == "sync":
            volume.sync_directory(link.file)
    elif operation == "link" and occupant is None:
        volume.add_link(directory, name, link.file)
    elif operation == "move":
        if occupant is None or not (isinstance(occupant.file, Directory) or occupant.file is link.file):
            volume.move_link(link, directory, name)
    elif operation == "remove":
        volume.remove_link(link)
    elif operation == "write":
        link.file.write(random.randrange(9), random.randbytes(3))
    elif operation == "truncate":
        link.file.truncate(random.randrange(20))
    elif operation == "sync":
        link.file.sync()


@pytest.mark.parametrize("is_ext4", [False, True])
@pytest.mark.parametrize("first_seed", range(0, 900, 300))
def test_restart_restores_the_tree_unless_unsynced_changes_are_lost(first_seed, is_ext4):
    for seed in range(first_seed, first_seed + 300):
        random, disk = Random(seed), EMPTY_EXT4_DISK if is_ext4 else EMPTY_DISK
        volume, outbox = mount_volume(disk, is_ext4)
        for _ in range(6):
            for _ in range(random.randrange(30)):
                apply_random_operation(volume, random)
            fault, is_synced = random.choice(["cache", "keep", "lose", "tear"]), random.random() < 0.3
            if is_synced:
                volume.sync_all()
            expected = read_tree(volume)
            rule = Crash(at=Match(), nodes=(0,), disk=fault)
            arguments = disk, abi.decode_records(outbox.take()), rule, seed
            disk = crash_ext4_disk(*arguments, 0) if is_ext4 else crash_disk(*arguments, lambda: 1 << 20)
            volume, outbox = mount_volume(disk, is_ext4)
            if is_synced or fault in ("cache", "keep"):
                assert read_tree(volume) == expected, seed
