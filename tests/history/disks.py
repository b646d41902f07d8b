"""Disk faults. The node must be stopped or paused."""

import random
import shutil
import sqlite3
import subprocess
import sys
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path

DATABASE_NAME = "log.sqlite"
BUILDS_NAME = "builds"
SEGMENTS_NAME = "segments"
PAGE_SIZE = 4096
MAX_CORRUPT_PAGES = 4


def compile_fsync_library(directory: Path) -> Path:
    library = directory / "synced_files.so"
    source = Path(__file__).with_name("synced_files.c")
    subprocess.run(
        [sys.executable, "-m", "ziglang", "cc", "-O1", "-shared", source, "-o", library], check=True
    )
    return library


class Disk:
    """`synced_directory` is maintained by synced_files.c, if the node has loaded it."""

    def __init__(self, directory: Path):
        self.directory = directory
        self.synced_directory = directory.with_name(f"{directory.name}.synced")
        self._backup = directory.with_name(f"{directory.name}.backup")
        self.synced_directory.mkdir(parents=True, exist_ok=True)

    def erase_files(self) -> None:
        shutil.rmtree(self.directory)
        self._mark_synced()

    def save_backup(self) -> None:
        """Copy the files, unless an older copy has not been restored yet."""
        if not self._backup.exists():
            shutil.copytree(self.directory, self._backup)

    def restore_backup(self) -> None:
        shutil.rmtree(self.directory)
        self._backup.rename(self.directory)
        self._mark_synced()

    def corrupt_files(self, generator: random.Random) -> None:
        """Flip a few bits in every file."""
        for path in self._list_files():
            content = bytearray(path.read_bytes())
            for _ in range(3 if content else 0):
                content[generator.randrange(len(content))] ^= 1 << generator.randrange(8)
            path.write_bytes(content)
        self._mark_synced()

    def corrupt_database(self, generator: random.Random) -> None:
        """Zero or garble a few pages, each whole or in part."""
        path = self.directory / DATABASE_NAME
        # The write-ahead log would hide damage to the pages that it holds.
        with closing(sqlite3.connect(path)) as connection, suppress(sqlite3.DatabaseError):
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        page_count = path.stat().st_size // PAGE_SIZE
        with path.open("r+b") as file:
            for index in range(generator.randint(1, MAX_CORRUPT_PAGES)):
                size = generator.choice([PAGE_SIZE, generator.randint(1, PAGE_SIZE)]) if index else PAGE_SIZE
                file.seek(
                    generator.randrange(page_count) * PAGE_SIZE + generator.randint(0, PAGE_SIZE - size)
                )
                file.write(generator.choice([bytes, generator.randbytes])(size))
        self._mark_synced()

    def corrupt_builds(self, digests: Iterable[str], generator: random.Random) -> None:
        """Change one byte of each build, or truncate it."""
        for path in filter(Path.exists, (self.directory / BUILDS_NAME / digest for digest in digests)):
            if content := bytearray(path.read_bytes()):
                offset = generator.randrange(len(content))
                content[offset] ^= generator.randint(1, 255)
                path.write_bytes(generator.choice([content, content, content[:offset], b""]))
        self._mark_synced()

    def drop_unsynced_writes(self) -> None:
        """Give each file the content of its last fsync. Directory entries are all kept."""
        for path in self._list_files():
            copy = self.synced_directory / str(path.stat().st_ino)
            path.write_bytes(copy.read_bytes() if copy.exists() else b"")

    def _list_files(self) -> list[Path]:
        return sorted(path for path in self.directory.rglob("*") if path.is_file())

    def _mark_synced(self) -> None:
        shutil.rmtree(self.synced_directory)
        self.synced_directory.mkdir()
        for path in self._list_files():
            copy = self.synced_directory / str(path.stat().st_ino)
            shutil.copyfile(path, copy)
            copy.with_suffix(".link").hardlink_to(path)
