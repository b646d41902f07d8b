"""The files of a running node on ext4. Each change is one record, so a crash can follow any of them."""

import stat
from collections import defaultdict
from collections.abc import Mapping
from typing import Any

from forkhunt.model.revision import Revision
from forkhunt.runtimes.native.disk_file import DiskFile
from forkhunt.runtimes.native.ext4 import operations
from forkhunt.runtimes.native.ext4.tree import PAGE_SIZE, ROOT_NUMBER, Inode, Tree, decode_tree
from forkhunt.runtimes.native.linux.files import Directory, File, HardLink, Symlink, decode_path, encode_path
from forkhunt.runtimes.native.volume import Volume


def _move_to_disk(directory: Directory, disk: int) -> None:
    """Put the initial files of `directory` on `disk`, except those on another disk below it."""
    for link in directory.list_links():
        if link.file.disk == directory.disk:
            link.file.disk = disk


class Ext4File(DiskFile):
    """Implements the storage of `DiskFile`."""

    def __init__(self, volume: "Ext4Volume", content: bytes, permissions: int, size: int) -> None:
        super().__init__(volume.outbox, content, permissions)
        self._volume, self.minimum_size = volume, size
        self._flushes_on_close = False

    def _get_revision(self) -> Revision:
        return self._volume.revision

    def _prepare_change(self) -> None:
        self._volume.install_file(self)

    def _store_write(self, offset: int, data: bytes) -> None:
        self._volume.log_operation(operations.Write, self, offset, data)

    def _store_size(self, size: int) -> None:
        if size != self.get_size():
            self._volume.log_operation(operations.Truncate, self, size)
        self.minimum_size = size
        self._flushes_on_close |= not size

    def _store_sync(self, is_data_only: bool, byte_range: range | None) -> None:
        if byte_range is None or self._volume.revision < Revision.RANGE_SYNCS:
            self._volume.log_operation(operations.Fdatasync if is_data_only else operations.Fsync, self)
        else:
            self._volume.log_operation(
                operations.RangeSync, self, byte_range.start, len(byte_range), is_data_only
            )

    def record_close(self) -> None:
        if self._flushes_on_close:
            self._flushes_on_close = False
            self._volume.log_operation(operations.Flush, self)


class Ext4Volume(Volume):
    """Implements the storage of `Volume`."""

    def create_disk_file(self, content: bytes = b"", permissions: int = 0o644) -> DiskFile:
        return Ext4File(self, content, permissions, 0)

    def recover(self, saved_files: Mapping[int, bytes | bytearray]) -> None:
        tree = decode_tree(saved_files[operations.VOLUME_FILE])
        self.is_new = tree.last_number == ROOT_NUMBER
        self._setup_operations: list[operations.Operation] = []
        self._last_number = tree.last_number
        directories = self._match_directories(tree)
        files = {
            number: directories.get(number) or self._load_file(inode) for number, inode in tree.inodes.items()
        }
        for number, inode in tree.inodes.items():
            file = files[number]
            file.number, file.inode, file.mode, file.disk = number, number, inode.mode, inode.disk
            if isinstance(file, Directory):
                for name, child in inode.entries.items():
                    HardLink(files[child], file, decode_path(name)).attach()

    def _match_directories(self, tree: Tree) -> dict[int, Directory]:
        """Return the initial directories by number. Each keeps the initial files that `tree` lacks."""
        directories, numbers = {ROOT_NUMBER: self.root}, [ROOT_NUMBER]
        origins = defaultdict(list)
        for number, parent, name in tree.origins:
            origins[parent].append((name, number))
        for parent in numbers:
            # An earlier release can have created a directory that is an initial one of this release.
            inode = tree.inodes.get(parent) if self.revision >= Revision.MERGED_INITIAL_FILES else None
            created = [
                (name, number)
                for name, number in (inode.entries.items() if inode else ())
                if stat.S_ISDIR(tree.inodes[number].mode)
            ]
            for index, (name, number) in enumerate((*origins[parent], *created)):
                if link := directories[parent].entries.get(decode_path(name)):
                    link.detach()
                    if isinstance(link.file, Directory) and number not in directories:
                        directories[number] = link.file
                        numbers.append(number)
                        if index >= len(origins[parent]):
                            _move_to_disk(link.file, tree.inodes[number].disk)
        return directories

    def _load_file(self, inode: Inode) -> File:
        if stat.S_ISDIR(inode.mode):
            return Directory()
        if stat.S_ISLNK(inode.mode):
            return Symlink(inode.read_content())
        file = Ext4File(self, b"", stat.S_IMODE(inode.mode), inode.size)
        for index, page in inode.pages.items():
            file.content.write(index * PAGE_SIZE, page.ljust(PAGE_SIZE, b"\0"))
        file.content.resize(min(len(file.content), inode.size))
        return file

    def install_file(self, file: File) -> int:
        """Return the inode number of `file`. An initial file gets one, and its place in the tree, first."""
        if file.number is None:
            link = file.links[0]
            self._log_link(operations.Install, link.directory, link.name, file)
        assert file.number is not None
        return file.number

    def log_operation(self, kind: type[operations.Operation], file: File, *fields: Any) -> None:
        """Add the record of an operation on `file`. `fields` are those that `kind` adds to the base class."""
        operation = kind(self.time_ms, self.install_file(file), encode_path(file.get_path()), *fields)
        if isinstance(operation, operations.SyncOperation) and self._sync_start_count is not None:
            operation.overlap_count = self._operation_count - self._sync_start_count
        self._operation_count += 1
        if self._is_in_setup:
            self._setup_operations.append(operation)
        else:
            self.outbox.add_record(*operations.encode_operations([operation]))

    def finish_setup(self) -> None:
        """The whole setup is one record, so that no crash leaves a part of it."""
        super().finish_setup()
        self.outbox.add_record(*operations.encode_operations(self._setup_operations))

    def _log_link(self, kind: type[operations.Create], directory: Directory, name: str, file: File) -> None:
        directory_number, content = self.install_file(directory), b""
        if file.number is None:
            self._last_number += 1
            file.number, content = self._last_number, bytes(file.content)
            file.inode = file.inode or file.number
        self.log_operation(kind, file, directory_number, encode_path(name), file.mode, file.disk, content)

    def _add_link(self, directory: Directory, name: str, file: File) -> None:
        if file.links:
            self.install_file(file)
        HardLink(file, directory, name).attach()
        self._log_link(operations.Create, directory, name, file)
        directory.has_unsynced_records = True

    def _remove_link(self, link: HardLink) -> None:
        directory_number = self.install_file(link.directory)
        self.log_operation(operations.Remove, link.file, directory_number, encode_path(link.name))
        link.detach()
        link.directory.has_unsynced_records = True

    def _move_link(self, link: HardLink, directory: Directory, name: str) -> None:
        if name in directory.entries:
            self.install_file(directory.entries[name].file)
            if isinstance(link.file, DiskFile):
                self.log_operation(operations.Flush, link.file)
        source = self.install_file(link.directory), encode_path(link.name)
        target = self.install_file(directory), encode_path(name)
        new_path = encode_path(f"{directory.get_path()}/{name}")
        self.log_operation(operations.Rename, link.file, *source, *target, new_path)
        link.detach()
        link.directory.has_unsynced_records = directory.has_unsynced_records = True
        HardLink(link.file, directory, name).attach()

    def create_unlinked(self, directory: Directory, file: File) -> None:
        file.disk = directory.disk
        self._log_link(operations.Create, directory, "", file)

    def exchange_links(self, first: HardLink, second: HardLink) -> None:
        self.install_file(second.file)
        source = self.install_file(first.directory), encode_path(first.name)
        target = self.install_file(second.directory), encode_path(second.name)
        self.log_operation(operations.Exchange, first.file, *source, *target, encode_path(second.get_path()))
        for link, other in (first, second), (second, first):
            HardLink(other.file, link.directory, link.name).attach()
            link.directory.has_unsynced_records = True
        self.outbox.add_file_event("rename", second.get_path())

    def _set_mode(self, file: File, mode: int) -> None:
        self.log_operation(operations.Chmod, file, mode)
        file.mode = mode

    def _sync_directory(self, directory: Directory) -> None:
        self.log_operation(operations.Fsync, directory)
        directory.has_unsynced_records = False

    def sync_all(self, disk: int | None = None) -> None:
        for index in range(self.disk_count) if disk is None else (disk,):
            self.log_operation(operations.Syncfs, self.root, index)
