"""Runs generated file operations on the ext4 model and on a real directory, and compares the results."""

import ctypes
import mmap
import os
import stat
from collections.abc import Iterator
from pathlib import Path
from random import Random

from forkhunt.model import abi
from forkhunt.model.revision import CURRENT_REVISION
from forkhunt.runtimes.native.ext4.operations import VOLUME_FILE, decode_operations
from forkhunt.runtimes.native.ext4.power_loss import PowerLoss
from forkhunt.runtimes.native.ext4.tree import PAGE_SIZE, ROOT_NUMBER, Tree, encode_tree, list_pages
from forkhunt.runtimes.native.ext4.volume import Ext4Volume
from forkhunt.runtimes.native.ext4.writeback import Writeback
from forkhunt.runtimes.native.linux.files import Directory, File, HardLink, OpenFile
from forkhunt.runtimes.native.outbox import Outbox

# (name, relative path, further arguments)
Command = tuple
# By relative path: a file's content, or None for a directory.
State = dict[str, bytes | None]

_SYNC_FILE_RANGE_WAIT_BEFORE = 1
_COMMAND_WEIGHTS = {
    "create": 4,
    "mkdir": 1,
    "link": 1,
    "rename": 4,
    "remove": 1,
    "rmdir": 1,
    "write": 10,
    "truncate": 2,
    "allocate": 1,
    "fsync": 2,
    "fdatasync": 3,
    "write_back": 2,
    "dsync_write": 3,
    "sync_write": 1,
    "msync": 2,
}


class ModelDisk:
    """Each command opens and closes its file, as in `run_real_command`."""

    revision = CURRENT_REVISION

    def __init__(self, tree: Tree | None = None, disks: tuple[str, ...] = ()) -> None:
        self._durable_tree = encode_tree(tree or Tree())
        self.volume = Ext4Volume(Outbox())
        for path in disks:
            self.volume.add_disk(path)
        self.volume.recover({VOLUME_FILE: self._durable_tree})
        self._operations = []

    def restart_process(self, initial_files: dict[str, bytes], disks: tuple[str, ...] = ()) -> None:
        """Start a release that has `initial_files`. The unsynced operations stay unsynced."""
        tree = encode_tree(self.lose_power().cached_tree)
        self.volume = Ext4Volume(Outbox())
        for path in disks:
            self.volume.add_disk(path)
        for path, content in initial_files.items():
            self.volume.add_initial_file(path, self.volume.create_disk_file(content))
        self.volume.recover({VOLUME_FILE: tree})

    def list_files(self) -> dict[str, File]:
        return {link.get_path()[1:]: link.file for link in self.volume.root.list_links()}

    def _get_entry(self, path: str) -> tuple[Directory, str]:
        parent, _, name = path.rpartition("/")
        return self.list_files().get(parent, self.volume.root), name

    def _get_link(self, path: str) -> HardLink:
        directory, name = self._get_entry(path)
        return directory.entries[name]

    def run_commands(self, *commands: Command) -> None:
        volume = self.volume
        for name, path, *arguments in commands:
            file = self.list_files().get(path, volume.root)
            match name:
                case "create":
                    volume.create(*self._get_entry(path), volume.create_disk_file())
                case "mkdir":
                    volume.create(*self._get_entry(path), Directory())
                case "link":
                    volume.add_link(*self._get_entry(*arguments), file)
                case "rename":
                    volume.move_link(self._get_link(path), *self._get_entry(*arguments))
                case "remove" | "rmdir":
                    volume.remove_link(self._get_link(path))
                case "write":
                    file.write(*arguments)
                case "dsync_write" | "sync_write":
                    flags = os.O_DSYNC if name == "dsync_write" else os.O_SYNC
                    OpenFile(file, flags, None).write_at(*arguments)
                case "msync":
                    file.sync(True, range(arguments[0], arguments[0] + PAGE_SIZE))
                case "truncate" | "allocate":
                    file.truncate(*arguments)
                case "rewrite":
                    file.truncate(0)
                    file.write(0, *arguments)
                case "fsync" if isinstance(file, Directory):
                    volume.sync_directory(file)
                case "fsync" | "fdatasync":
                    file.sync(is_data_only=name == "fdatasync")
            file.record_close()

    def lose_power(self, time_ms: int = 0) -> PowerLoss:
        records = abi.decode_records(self.volume.outbox.take())
        self._operations += [decode_operations(payload)[0] for _, _, payload in records]
        return PowerLoss(self._durable_tree, self._operations, time_ms, self.revision)

    def can_leave(self, state: State, time_ms: int = 0) -> bool:
        """Test whether some power loss on one disk leaves `state`."""
        loss = self.lose_power(time_ms)
        for end in range(loss.journal.certain_ends[0], len(self._operations) + 1):
            tree, writebacks = loss.replay_journal({0: end})
            numbers = dict(_list_numbers(tree))
            if numbers.keys() == state.keys() and all(
                _can_hold(tree.inodes[number], writebacks.get(number), state[path])
                for path, number in numbers.items()
            ):
                return True
        return False


def _list_numbers(tree: Tree, number: int = ROOT_NUMBER, prefix: str = "") -> Iterator[tuple[str, int]]:
    for name, child in tree.inodes[number].entries.items():
        yield prefix + name.decode(), child
        yield from _list_numbers(tree, child, f"{prefix}{name.decode()}/")


def _can_hold(inode, writeback: Writeback | None, content: bytes | None) -> bool:
    if content is None or stat.S_ISDIR(inode.mode):
        return content is None and stat.S_ISDIR(inode.mode)
    writeback = writeback or Writeback(inode, CURRENT_REVISION)
    for index in list_pages(0, len(content)):
        page = content[index * PAGE_SIZE :][:PAGE_SIZE]
        versions = writeback.versions.get(index, [inode.pages.get(index)])
        if page not in [(version or b"").ljust(PAGE_SIZE, b"\0")[: len(page)] for version in versions]:
            return False
    return len(content) in writeback.sizes


def read_model_state(tree: Tree) -> State:
    inodes = {path: tree.inodes[number] for path, number in _list_numbers(tree)}
    return {
        path: None if stat.S_ISDIR(inode.mode) else inode.read_content().ljust(inode.size, b"\0")
        for path, inode in inodes.items()
    }


def read_real_state(directory: Path) -> State:
    paths = directory.rglob("*")
    return {str(path.relative_to(directory)): None if path.is_dir() else path.read_bytes() for path in paths}


def generate_command(disk: ModelDisk, random: Random) -> Command | None:
    """Return a command that is valid on `disk`, or None. `write_back` stands for the kernel's flusher."""
    entries = disk.list_files()
    directories = [path for path, file in entries.items() if isinstance(file, Directory)]
    new_path = f"{random.choice(['', *directories])}/{random.choice('abcd')}".lstrip("/")
    name = random.choices(list(_COMMAND_WEIGHTS), list(_COMMAND_WEIGHTS.values()))[0]
    if name in ("create", "mkdir") or not entries:
        return None if new_path in entries else ("mkdir" if name == "mkdir" else "create", new_path)
    path, file = random.choice(list(entries.items()))
    if isinstance(file, Directory):
        if name == "rename" and new_path not in entries and not new_path.startswith(f"{path}/"):
            return name, path, new_path
        return (name, path) if name == "fsync" or (name == "rmdir" and not file.entries) else None
    size = file.get_size()
    data = bytes([random.randrange(1, 256)]) * random.choice((10, 700, PAGE_SIZE, 3 * PAGE_SIZE))
    match name:
        case "link" if new_path not in entries:
            return name, path, new_path
        case "rename" if new_path not in directories and entries.get(new_path) is not file:
            return name, path, new_path
        case "write" if size and random.random() < 0.1:
            return "rewrite", path, data
        case "msync" if size:
            return name, path, random.randrange(size) // PAGE_SIZE * PAGE_SIZE
        case "write" | "dsync_write" | "sync_write":
            return name, path, random.choice((0, size, size, random.randrange(size + PAGE_SIZE))), data
        case "truncate":
            return name, path, random.choice((0, random.randrange(size + PAGE_SIZE)))
        case "allocate":
            return name, path, size + len(data)
        case "write_back":
            return name, path, random.randrange(size // PAGE_SIZE + 1) * PAGE_SIZE
        case "remove" | "fsync" | "fdatasync":
            return name, path
    return None


def _wait_for_writeback(descriptor: int, offset: int, length: int) -> None:
    """Emulate stable pages, which the model assumes. This starts no writeback."""
    arguments = descriptor, ctypes.c_int64(offset), ctypes.c_int64(length), _SYNC_FILE_RANGE_WAIT_BEFORE
    assert ctypes.CDLL(None).sync_file_range(*arguments) == 0


def run_real_command(directory: Path, command: Command) -> None:
    name, relative_path, *arguments = command
    path = directory / relative_path
    if name in ("mkdir", "rmdir", "remove", "link", "rename"):
        getattr(os, name)(path, *(directory / target for target in arguments))
        return
    flags = {"create": os.O_CREAT, "rewrite": os.O_TRUNC, "dsync_write": os.O_DSYNC, "sync_write": os.O_SYNC}
    descriptor = os.open(path, os.O_RDONLY if path.is_dir() else os.O_RDWR | flags.get(name, 0))
    match name:
        case "msync":
            with mmap.mmap(descriptor, 1, offset=arguments[0]) as view:
                view.flush()
        case "write" | "dsync_write" | "sync_write":
            _wait_for_writeback(descriptor, arguments[0], len(arguments[1]))
            os.pwrite(descriptor, arguments[1], arguments[0])
        case "rewrite":
            os.write(descriptor, *arguments)
        case "truncate":
            os.ftruncate(descriptor, *arguments)
        case "allocate":
            os.posix_fallocate(descriptor, 0, *arguments)
        case "write_back":
            # This starts the writeback of the range, and does not wait for it.
            os.posix_fadvise(descriptor, *arguments, PAGE_SIZE, os.POSIX_FADV_DONTNEED)
        case "fsync" | "fdatasync":
            getattr(os, name)(descriptor)
    os.close(descriptor)
