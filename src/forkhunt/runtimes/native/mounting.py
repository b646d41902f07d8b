"""Assembles the tree that a starting node sees: the build, its initial files, and its disk."""

from collections.abc import Callable, Mapping

from forkhunt.files.native.archive import EXECUTABLE_PATH
from forkhunt.model.daemon import Daemon, Launch
from forkhunt.runtimes.native.ext4.operations import VOLUME_FILE
from forkhunt.runtimes.native.ext4.volume import Ext4Volume
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.linux.files import Device, File, Symlink
from forkhunt.runtimes.native.outbox import Outbox
from forkhunt.runtimes.native.volume import Volume
from forkhunt.runtimes.native.weak_volume import WeakVolume


def create_system_files(image: ExecutableImage, draw_bytes: Callable[[int], bytes]) -> dict[str, File]:
    """Return the devices and the build's files, by path. `draw_bytes` serves /dev/random."""
    files: dict[str, File] = {"/dev/null": Device(lambda _size: b""), "/dev/zero": Device(bytes)}
    files |= dict.fromkeys(("/dev/random", "/dev/urandom"), Device(draw_bytes))
    files["/proc/self/exe"] = Symlink(EXECUTABLE_PATH.encode())
    return files | {path: File(file.content, image_offset=file.offset) for path, file in image.files.items()}


def mount_volume(
    daemon: Daemon,
    launch: Launch,
    system_files: Mapping[str, File],
    saved_files: Mapping[int, bytes | bytearray],
    outbox: Outbox,
) -> Volume:
    """Return the volume on the ABI files `saved_files`. An ext4 disk is never without its one file."""
    volume = Ext4Volume(outbox) if VOLUME_FILE in saved_files else WeakVolume(daemon, outbox)
    volume.revision, volume.sync_latency_ns = launch.revision, 1000 * launch.sync_us
    for path in sorted(launch.disks):
        volume.add_disk(path)
    for path, file in system_files.items():
        volume.add_initial_file(path, file)
    for path in "/tmp", *launch.directories:
        volume.add_initial_directory(path)
    for path, content in launch.files.items():
        volume.add_initial_file(path, volume.create_disk_file(content))
    volume.recover(saved_files)
    return volume
