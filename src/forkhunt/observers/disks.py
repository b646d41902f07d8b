"""A node's files by path: what a crash discarded, and copies on the host."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np

from forkhunt.model import abi
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Crash
from forkhunt.runtimes.native.linux.files import Directory, File, HardLink, Symlink, decode_path
from forkhunt.runtimes.native.mounting import mount_volume
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.simulator.disk import DISK_CAPACITY, Disk, crash_disk, crash_ext4_disk
from forkhunt.simulator.trace import AbiRecord, NodeStart, TraceStep


class Discard(NamedTuple):
    """One change at `path` that a crash undid. A file whose rename is undone has `restored_path` again.

    `size` and `restored_size` are a file's sizes before and after the crash, and `changed_byte_count`
    compares the bytes below both.
    """

    kind: Literal["rename", "replacement", "creation", "removal", "write"]
    path: str
    restored_path: str = ""
    size: int = 0
    restored_size: int = 0
    changed_byte_count: int = 0


def _list_links(start: NodeStart, files: Mapping[int, bytes]) -> list[HardLink]:
    """Return the tree on the ABI files `files`. A WebAssembly client's files have their numbers as names."""
    if start.daemon is None:
        return [HardLink(File(content), Directory(), str(number)) for number, content in files.items()]
    launch = start.daemon.create_launch(start.identity, start.genesis)
    return mount_volume(start.daemon, launch, {}, files, Outbox()).root.list_links()


def list_discards(start: NodeStart) -> list[Discard]:
    """Compare the files with which a node restarts with those that it saw before its crash."""
    if start.crash is None:
        return []
    before, after = (
        {
            (link.file.number or link.get_path(), link.get_path()): link.file
            for link in _list_links(start, files)
        }
        for files in (start.crash.cached_files, start.files)
    )
    # By path: the identity of each file that has a link again.
    restored = {path: identity for identity, path in after if (identity, path) not in before}
    after_files = {identity: file for (identity, _), file in after.items()}
    discards, writes = [], []
    for (identity, path), file in before.items():
        if (identity, path) not in after:
            if old_path := next((name for name, other in restored.items() if other == identity), None):
                del restored[old_path]
            discards.append(Discard("rename", path, old_path) if old_path else Discard("creation", path))
        if identity in after_files and (write := _compare_contents(path, file, after_files[identity])):
            writes.append(write)
    before_paths = {path for _, path in before}
    discards = [discard for discard in discards if discard.kind == "rename" or discard.path not in restored]
    discards += [Discard("replacement" if path in before_paths else "removal", path) for path in restored]
    return discards + writes


def _compare_contents(path: str, before: File, after: File) -> Discard | None:
    if isinstance(before, Directory):
        return None
    size = min(before.get_size(), after.get_size(), max(len(before.content), len(after.content)))
    old_bytes, new_bytes = (np.frombuffer(file.read(0, size), np.uint8) for file in (before, after))
    count = int(np.count_nonzero(old_bytes != new_bytes))
    is_equal = not count and before.get_size() == after.get_size()
    return None if is_equal else Discard("write", path, "", before.get_size(), after.get_size(), count)


class DiskExporter:
    """Writes the files of `node` to `directory`: at each restart to `restart-N`, and at last to `end`."""

    def __init__(self, node: int, directory: Path, has_ext4: bool) -> None:
        # An existing entry could be a symbolic link from an earlier export.
        if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
            raise InputError(f"--export-disk: {directory} exists, and is not an empty directory")
        self._node, self._directory, self._has_ext4 = node, directory, has_ext4
        self._start: NodeStart | None = None
        self._operations: list[AbiRecord] = []
        self._restart_count = 0

    def record_step(self, step: TraceStep) -> None:
        """Take the next step of the run."""
        if step.node != self._node:
            return
        if step.start is not None:
            self._start, self._operations = step.start, []
            if step.start.crash is not None:
                self._restart_count += 1
                self._export_tree(f"restart-{self._restart_count}", _list_links(step.start, step.start.files))
        self._operations += [record for record in step.outputs if abi.WRITE <= record[0] <= abi.SYNC]

    def export_end(self) -> None:
        """Write the files as the node saw them after its last step."""
        if self._start is None:
            return
        arguments = (
            Disk(self._start.files, self._start.files),
            self._operations,
            Crash(nodes=(), disk="keep"),
            0,
        )
        disk = (
            crash_ext4_disk(*arguments, 0)
            if self._has_ext4
            else crash_disk(*arguments, lambda: DISK_CAPACITY)
        )
        self._export_tree("end", _list_links(self._start, disk.files))

    def _export_tree(self, name: str, links: list[HardLink]) -> None:
        (root := self._directory / name).mkdir(parents=True)
        for link in links:
            path, file = root / link.get_path().lstrip("/"), link.file
            if isinstance(file, Directory):
                path.mkdir()
            elif isinstance(file, Symlink):
                path.symlink_to(decode_path(bytes(file.content)))
            else:
                path.write_bytes(bytes(file.content))
                os.truncate(path, file.get_size())
