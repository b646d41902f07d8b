"""A loaded build: the stub and the build's files in one sealed memory file that all instances map."""

import errno
import fcntl
import mmap
import os
import weakref
from typing import NamedTuple

from forkhunt.model.errors import InputError
from forkhunt.runtimes.memory_files import MFD_ALLOW_SEALING, MFD_EXEC, create_memory_file
from forkhunt.runtimes.native.archive import EXECUTABLE_PATH, unpack_build
from forkhunt.runtimes.native.elf import ELF_MAGIC, Elf, parse_elf
from forkhunt.runtimes.native.errors import SandboxError
from forkhunt.runtimes.native.processor import replace_instructions
from forkhunt.runtimes.native.stub import PAGE_SIZE, build_stub


class ImageFile(NamedTuple):
    """`offset` locates `content` in the memory file."""

    offset: int
    content: memoryview
    elf: Elf | None


def _create_executable_file() -> int:
    try:
        return create_memory_file("forkhunt-image", MFD_ALLOW_SEALING | MFD_EXEC)
    except PermissionError as error:
        raise SandboxError("native builds cannot run with the sysctl vm.memfd_noexec = 2") from error
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        # Before Linux 6.3 the flag is unknown, and every such file is executable.
        return create_memory_file("forkhunt-image", MFD_ALLOW_SEALING)


class Image:
    """`files` is by path in the client's file system."""

    def __init__(self, build: bytes, name: str) -> None:
        self.name = name
        self.descriptor = _create_executable_file()
        weakref.finalize(self, os.close, self.descriptor)
        entries = {}
        with os.fdopen(self.descriptor, "wb", closefd=False) as file:
            file.write(build_stub())
            for path, content in unpack_build(build, name).items():
                offset = file.tell()
                file.writelines([content, bytes(-len(content) % PAGE_SIZE)])
                elf = None
                if path == EXECUTABLE_PATH or content.startswith(ELF_MAGIC):
                    elf = parse_elf(content, name if path == EXECUTABLE_PATH else f"{path} in {name}")
                    for start, end in elf.code_ranges:
                        file.seek(offset + min(start, len(content)))
                        file.write(replace_instructions(content[start:end]))
                    file.seek(0, os.SEEK_END)
                entries[path] = offset, len(content), elf

        fcntl.fcntl(self.descriptor, fcntl.F_ADD_SEALS, fcntl.F_SEAL_WRITE | fcntl.F_SEAL_SHRINK)
        view = memoryview(mmap.mmap(self.descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ))
        self.files = {
            path: ImageFile(offset, view[offset : offset + size], elf)
            for path, (offset, size, elf) in entries.items()
        }
        interpreter = self.get_program(EXECUTABLE_PATH)[1].interpreter
        if interpreter is not None and (interpreter not in entries or entries[interpreter][2] is None):
            raise InputError(
                f"{name} is dynamically linked and does not contain its loader {interpreter}; "
                "pack it with `forkhunt clients pack`"
            )

    def get_program(self, path: str) -> tuple[int, Elf]:
        """Return the offset and tables of the executable or its interpreter."""
        offset, _, elf = self.files[path]
        if elf is None:
            raise KeyError(path)
        return offset, elf
