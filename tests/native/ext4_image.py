"""Compares the crash model with a real ext4 file system in a loop image. It needs root and mkfs.ext4.

Usage: unshare --mount python tests/native/ext4_image.py SEQUENCE_COUNT
"""

import fcntl
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random

from ext4_harness import ModelDisk, generate_command, read_model_state, read_real_state, run_real_command

# EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH stops all writes without a commit or a flush.
_SHUTDOWN_REQUEST, _NO_LOG_FLUSH = 0x8004587D, 2
_IMAGE_SIZE = "256M"


@contextmanager
def mount_image(image_path: Path) -> Iterator[Path]:
    mount_point = image_path.with_name("mount")
    mount_point.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", mount_point], check=True)


def create_image(directory: Path) -> Path:
    path = directory / "ext4.img"
    options = "-q -T default -b 4096 -E lazy_itable_init=0,lazy_journal_init=0"
    subprocess.run(["mkfs.ext4", *options.split(), path, _IMAGE_SIZE], check=True, stdout=subprocess.DEVNULL)
    return path


def _cut_power(mount_point: Path) -> None:
    if not mount_point.is_mount():
        raise RuntimeError(f"{mount_point} is no mount point, so the shutdown would stop the host's disk")
    descriptor = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(descriptor, _SHUTDOWN_REQUEST, struct.pack("I", _NO_LOG_FLUSH))
    os.close(descriptor)


def classify_sequence(image_path: Path, seed: int) -> str:
    """Return whether the real state is the model's `expected` one, a `possible` one, or `impossible`.

    Sequences with an odd `seed` have background activity: partial writeback, and commits by another process.
    """
    random, disk, has_background = Random(seed), ModelDisk(), seed % 2
    with mount_image(image_path) as mount_point:
        directory = mount_point / str(seed)
        directory.mkdir()
        run_real_command(mount_point, ("fsync", ""))
        for _ in range(random.randint(5, 60)):
            command = generate_command(disk, random)
            if command and (has_background or command[0] != "write_back"):
                disk.run_commands(command)
                run_real_command(directory, command)
            if has_background and random.random() < 0.1:
                time.sleep(random.choice((0, 0.005)))
                run_real_command(mount_point, ("fsync", ""))
        _cut_power(mount_point)
    with mount_image(image_path):
        state = read_real_state(directory)
        shutil.rmtree(directory)
    if state == read_model_state(disk.lose_power().get_expected_tree()):
        return "expected"
    return "possible" if disk.can_leave(state) else "impossible"


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        image, counts = create_image(Path(name)), Counter()
        for index in range(int(sys.argv[1])):
            counts["background" if index % 2 else "quiet", result := classify_sequence(image, index)] += 1
            if result == "impossible":
                print(f"the model cannot give the state of seed {index}")
    for key, count in sorted(counts.items()):
        print(*key, count)
    sys.exit(any(result == "impossible" for _, result in counts))
