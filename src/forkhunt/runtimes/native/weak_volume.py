"""The `weak` crash model: each file and directory is a numbered file of the ABI, and loses changes by itself.

Each directory has a log file. A record says where one link is now, so a rename is one record and is
atomic. A restart replays the surviving records of all logs, in their original order, over the initial
files. Syncing a new file copies the record of its creation to the journal, which is always synced.
"""

import stat
import struct
from collections.abc import Callable, Iterator, Mapping
from typing import Final, NamedTuple

from forkhunt.model import abi
from forkhunt.model.daemon import Daemon
from forkhunt.model.revision import Revision
from forkhunt.runtimes.native.disk_file import DiskFile
from forkhunt.runtimes.native.errors import DeniedCallError
from forkhunt.runtimes.native.linux.files import Directory, File, HardLink, Symlink, decode_path, encode_path
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.sparse_bytes import SparseBytes
from forkhunt.runtimes.native.volume import Volume

# ABI files below this number hold only their content, so a WebAssembly build can read them.
_FIXED_NUMBER_LIMIT: Final = 4096
# The others start with a minimum size, so that preallocated zeros take no space. It has two slots,
# and the last byte selects one: a torn write of the header leaves the old size.
_FILE_HEADER: Final = struct.Struct("<QQ?")
# Numbers are never reused, because a power loss can bring back the link of a deleted file.
_JOURNAL_NUMBER: Final = _FIXED_NUMBER_LIMIT
_ROOT_NUMBER: Final = _JOURNAL_NUMBER + 1
_FIRST_FILE_NUMBER: Final = 3 * _FIXED_NUMBER_LIMIT
_NUMBER_LIMIT: Final = 1 << 16
# The fields of `_Record`, with the lengths of the name and the target, which follow.
_RECORD_HEADER: Final = struct.Struct("<IIHHHBH")


class _Record(NamedTuple):
    sequence: int
    link_id: int
    number: int
    directory_number: int  # 0 removes the link.
    mode: int
    name: bytes
    target: bytes

    def encode(self) -> bytes:
        return _RECORD_HEADER.pack(*self[:5], len(self.name), len(self.target)) + self.name + self.target


def _decode_records(log: bytes) -> Iterator[_Record]:
    """Yield the complete records. A power loss can have torn the last one."""
    offset = 0
    while (start := offset + _RECORD_HEADER.size) <= len(log):
        *fields, name_size, target_size = _RECORD_HEADER.unpack_from(log, offset)
        offset = start + name_size + target_size
        if offset <= len(log):
            yield _Record._make([*fields, log[start : start + name_size], log[start + name_size : offset]])


class _WeakFile(DiskFile):
    """Implements the storage of `DiskFile`."""

    def __init__(self, volume: "WeakVolume", content: bytes, permissions: int) -> None:
        super().__init__(volume.outbox, content, permissions)
        self._volume = volume
        self._minimum_sizes = [0, 0]
        self._slot = False

    def _get_number(self) -> int:
        assert self.number is not None
        return self.number

    def _get_header_size(self) -> int:
        return 0 if self._get_number() < _FIXED_NUMBER_LIMIT else _FILE_HEADER.size

    def _get_capacity(self) -> int:
        return abi.FILE_CAPACITY - self._get_header_size()

    def _can_omit_zeros(self) -> bool:
        return bool(self._get_header_size())

    def load_content(self, number: int, stored: bytes | bytearray) -> None:
        """Take the content of the ABI file `number`."""
        self.number = number
        header, self.content = (
            stored[: self._get_header_size()],
            SparseBytes(stored[self._get_header_size() :]),
        )
        *self._minimum_sizes, self._slot = _FILE_HEADER.unpack(header.ljust(_FILE_HEADER.size, b"\0"))
        self.minimum_size = self._minimum_sizes[self._slot]

    def store_content(self, number: int) -> None:
        """Copy the content of an initial file to the ABI file `number`, durably."""
        if self.content:
            self._outbox.write_file(number, _FILE_HEADER.size, bytes(self.content))
            self._outbox.add_record(abi.SYNC, number)

    def _get_revision(self) -> Revision:
        return self._volume.revision

    def _prepare_change(self) -> None:
        if self.number is None:
            self._volume.persist_link(self)

    def _store_write(self, offset: int, data: bytes) -> None:
        self._outbox.write_file(self._get_number(), self._get_header_size() + offset, data)

    def _store_size(self, size: int) -> None:
        number, header_size = self._get_number(), self._get_header_size()
        if not header_size:
            self._extend_content(size)
            if not size:
                self._volume.persist_link(self)  # The ABI does not tell an empty file from a missing one.
        elif size > len(self.content) or self.minimum_size:
            self._slot = not self._slot
            self._minimum_sizes[self._slot] = self.minimum_size = size
            self._outbox.write_file(number, 0, _FILE_HEADER.pack(*self._minimum_sizes, self._slot))
        if size < len(self.content) or not header_size:
            self._outbox.add_record(abi.TRUNCATE, number, (header_size + size).to_bytes(8, "little"))

    def _store_sync(self, is_data_only: bool, byte_range: range | None) -> None:
        """A file keeps a prefix of its changes, so a sync of `byte_range` includes all earlier ones."""
        self._volume.commit_creation(self)
        self._outbox.sync_file(self._get_number(), self._volume.count_overlap(self._get_number()))


class WeakVolume(Volume):
    """Implements the storage of `Volume`."""

    def __init__(self, daemon: Daemon, outbox: Outbox) -> None:
        super().__init__(outbox)
        self._daemon = daemon
        self._journal = Directory()
        self.root.number = self.root.inode = _ROOT_NUMBER
        self._journal.number = _JOURNAL_NUMBER
        # Every numbered file, with those that no path leads to.
        self._files: dict[int, File] = {_ROOT_NUMBER: self.root, _JOURNAL_NUMBER: self._journal}
        self._directory_numbers = iter(range(_ROOT_NUMBER + 1, _FIRST_FILE_NUMBER))
        self._file_numbers = iter(range(_FIRST_FILE_NUMBER, _NUMBER_LIMIT))
        self._sequence = 0
        self._has_moved_links = False

    def create_disk_file(self, content: bytes = b"", permissions: int = 0o644) -> _WeakFile:
        return _WeakFile(self, content, permissions)

    def recover(self, saved_files: Mapping[int, bytes | bytearray]) -> None:
        self.is_new = not saved_files
        logs = {
            number: list(_decode_records(bytes(content)))
            for number, content in saved_files.items()
            if _JOURNAL_NUMBER <= number < _FIRST_FILE_NUMBER
        }
        records = sorted({record for log in logs.values() for record in log})
        recorded_numbers = {record.number for record in records}
        for number in sorted({*saved_files, *(self._daemon.implied_files if saved_files else ())}):
            if number >= _FIRST_FILE_NUMBER or number < _FIXED_NUMBER_LIMIT:
                file = self._files[number] = self.create_disk_file()
                file.load_content(number, saved_files.get(number, b""))
                if number < _FIXED_NUMBER_LIMIT and number not in recorded_numbers:
                    self.add_initial_file(self._daemon.get_file_path(number), file)
        links: dict[int, HardLink] = {}
        for record in records:
            self._replay(record, links)
        for record in logs.get(_JOURNAL_NUMBER, ()):
            if record.link_id in links:
                links[record.link_id].creation = None
        for number, log in logs.items():
            directory = self._get_directory(number)
            directory.log_size = sum(len(record.encode()) for record in log)
            # After a process crash, any of the records can still be unsynced.
            directory.has_unsynced_records = True
            if directory.log_size < len(saved_files[number]):
                self.outbox.add_record(abi.TRUNCATE, number, directory.log_size.to_bytes(8, "little"))
        self._sync_log(self._journal)

    def _get_directory(self, number: int) -> Directory:
        directory = self._files.setdefault(number, Directory())
        assert isinstance(directory, Directory)
        directory.number = number
        return directory

    def _replay(self, record: _Record, links: dict[int, HardLink]) -> None:
        self._sequence = record.sequence
        self._has_moved_links |= record.sequence != record.link_id
        name = decode_path(record.name)
        if (old_link := links.pop(record.link_id, None)) is not None:
            old_link.detach()
            old_link.directory.vacated_names.add(old_link.name)
        if stat.S_ISDIR(record.mode):
            self._get_directory(record.number)
        elif record.number not in self._files:
            is_symlink = stat.S_ISLNK(record.mode)
            self._files[record.number] = Symlink(record.target) if is_symlink else self.create_disk_file()
        file = self._files[record.number]
        file.number, file.inode, file.mode = record.number, record.number, record.mode
        if not record.directory_number:
            return
        directory = self._get_directory(record.directory_number)
        replaced = directory.entries[name].file if name in directory.entries else None
        if isinstance(file, Directory) and isinstance(replaced, Directory) and replaced.number is None:
            for child in list(replaced.entries.values()):  # The record adopts an initial directory.
                child.detach()
                child.directory = file
                child.attach()
        creation = old_link.creation if old_link else (directory, name, record.encode())
        links[record.link_id] = HardLink(file, directory, name, record.link_id, creation)
        links[record.link_id].attach()

    def _allocate_number(self, file: File) -> int:
        is_directory = isinstance(file, Directory)
        for number in self._directory_numbers if is_directory else self._file_numbers:
            if self._files.setdefault(number, file) is file:
                return number
        raise DeniedCallError(
            f"too many {'directories' if is_directory else 'files'} were created on one disk"
        )

    def _encode_record(self, link: HardLink, is_removed: bool = False) -> bytes:
        self._sequence += 1
        link.id = link.id or self._sequence
        file, directory_number = link.file, 0 if is_removed else link.directory.number
        assert file.number is not None
        assert directory_number is not None
        target = bytes(file.content) if isinstance(file, Symlink) else b""
        name = encode_path(link.name)
        return _Record(
            self._sequence, link.id, file.number, directory_number, file.mode, name, target
        ).encode()

    def _append_record(self, directory: Directory, record: bytes) -> None:
        assert directory.number is not None
        self.outbox.write_file(directory.number, directory.log_size, record)
        directory.log_size += len(record)
        directory.has_unsynced_records = True

    def _sync_log(self, directory: Directory) -> None:
        if directory.has_unsynced_records and directory.number is not None:
            self.outbox.add_record(abi.SYNC, directory.number)
        directory.has_unsynced_records = False
        directory.vacated_names.clear()

    def _journal_link(self, file: File) -> None:
        if not file.links or file.links[0].id:
            return
        link = file.links[0]
        self._journal_link(link.directory)
        self._copy_creation(link.directory)
        if file.number is None:
            number = self._allocate_number(file)
            if isinstance(file, _WeakFile):
                file.store_content(number)
            file.number = number
        self._append_record(self._journal, self._encode_record(link))

    def persist_link(self, file: File) -> None:
        """Give an initial or fixed file a number and a durable record, unless its number implies it."""
        if file.number not in self._daemon.implied_files:
            self._journal_link(file)
            self._sync_log(self._journal)

    def _persist_links(self, *files: File) -> None:
        for file in files:
            self._journal_link(file)
        self._sync_log(self._journal)

    def _copy_creation(self, file: File) -> None:
        for link in file.links:
            if link.creation is not None:
                (directory, name, record), link.creation = link.creation, None
                self._copy_creation(directory)
                if name in directory.vacated_names:
                    # By itself, the record would replace a file whose rename is not durable.
                    self._sync_log(directory)
                else:
                    self._append_record(self._journal, record)
            self._copy_creation(link.directory)

    def commit_creation(self, file: File) -> None:
        """Make the creation of `file` and of the directories above it durable."""
        self._copy_creation(file)
        self._sync_log(self._journal)

    def start_sync(self, sync: Callable[[], None]) -> Callable[[], int]:
        self._operation_count = len(self.outbox.changed_files)
        return super().start_sync(sync)

    def count_overlap(self, number: int) -> int:
        """Return how many records the ABI file `number` has got since the start of the ending sync."""
        if self._sync_start_count is None or self.revision < Revision.EXACT_WEAK_SYNCS:
            return 0
        return self.outbox.changed_files[self._sync_start_count :].count(number)

    def _sync_directory(self, directory: Directory) -> None:
        self.commit_creation(directory)
        number = directory.number
        if number is not None and directory.has_unsynced_records and (count := self.count_overlap(number)):
            self.outbox.sync_file(number, count)
            return
        self._sync_log(directory)
        for link in directory.entries.values():
            link.creation = None

    def sync_all(self, disk: int | None = None) -> None:
        for file in list(self._files.values()):
            if isinstance(file, Directory):
                self.sync_directory(file)
            elif file.links:
                file.sync()

    def create(self, directory: Directory, name: str, file: File) -> None:
        number = None
        if isinstance(file, DiskFile):
            number = self._daemon.get_file_number(f"{directory.get_path()}/{name}")
        is_fixed = number is not None and number < _FIXED_NUMBER_LIMIT and number not in self._files
        file.number = file.inode = number if is_fixed and number is not None else self._allocate_number(file)
        self._files[file.inode] = file
        if file.number in self._daemon.implied_files and not self._has_moved_links:
            # Its number implies its path, so the client's records equal those of a WebAssembly build.
            HardLink(file, directory, name).attach()
        else:
            super().create(directory, name, file)

    def _add_link(self, directory: Directory, name: str, file: File) -> None:
        self._persist_links(directory, file)
        link = HardLink(file, directory, name)
        link.creation = directory, name, self._encode_record(link)
        self._append_record(directory, link.creation[2])
        link.attach()

    def _detach(self, link: HardLink) -> None:
        self._has_moved_links = True
        link.directory.vacated_names.add(link.name)
        link.detach()

    def _remove_link(self, link: HardLink) -> None:
        self._persist_links(link.file)
        self._append_record(link.directory, self._encode_record(link, is_removed=True))
        self._detach(link)

    def _move_link(self, link: HardLink, directory: Directory, name: str) -> None:
        """A sync of either directory makes the rename durable."""
        source, replaced = link.directory, directory.entries.get(name)
        self._persist_links(link.file, directory, *([replaced.file] if replaced else []))
        if source is not directory:
            # The record can survive in the source's log alone, and must not lose a file then.
            self.commit_creation(directory)
            if name in directory.vacated_names:
                self._sync_log(directory)
        self._detach(link)
        link.directory, link.name = directory, name
        link.attach()
        record = self._encode_record(link)
        self._append_record(directory, record)
        if source is not directory:
            self._append_record(source, record)
            if isinstance(link.file, Directory):
                self._sync_log(directory)  # A subset of such moves could form a cycle.

    def _set_mode(self, file: File, mode: int) -> None:
        """Like a rename, the change is durable after a sync of the directory."""
        self._persist_links(file)
        file.mode = mode
        for link in file.links[:1]:
            self._append_record(link.directory, self._encode_record(link))
