"""A loaded build: the stub and the build's files in one sealed memory file that all instances map."""

import errno
import fcntl
import mmap
import os
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import cached_property
from typing import Final, NamedTuple

from forkhunt.files.native.archive import EXECUTABLE_PATH, unpack_build
from forkhunt.files.native.elf import Elf, is_loadable, parse_elf
from forkhunt.model.description import LogFilter
from forkhunt.model.errors import InputError
from forkhunt.runtimes.memory_files import MFD_ALLOW_SEALING, MFD_EXEC, create_memory_file
from forkhunt.runtimes.native.breakpoints import Breakpoints
from forkhunt.runtimes.native.errors import SandboxError
from forkhunt.runtimes.native.functions import FunctionTable
from forkhunt.runtimes.native.log_filter import compile_log_filter
from forkhunt.runtimes.native.processor import replace_instructions
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.scheduler import ThreadScheduler
from forkhunt.runtimes.native.stub import LOG_FILTER_OFFSET, PAGE_SIZE, build_stub

# A Python that was built against an old glibc has no names for seals.
_ADD_SEALS: Final = 1033
_SEAL_SHRINK: Final = 0x2
# F_SEAL_WRITE fails with EBUSY if the kernel still refers to a page after 150 ms (`memfd_wait_for_pins`).
_SEAL_FUTURE_WRITE: Final = 0x10
_GO_MAGIC: Final = b"\xff Go buildinf:"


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


class ExecutableImage:
    """`files` is by path in the client's file system."""

    def __init__(self, build: bytes, name: str) -> None:
        self.name = name
        # The paths of the programs that are written in Go.
        self.go_programs: set[str] = set()
        # Shared by the `SpinDetector` of each process.
        self.spin_addresses: set[int] = set()
        self.breakpoints: Breakpoints | None = None
        # By offset in the executable's file: the bytes that the log filter has written.
        self._patched_bytes: dict[int, int] = {}
        # A debugger's callback for each process that has loaded the executable.
        self.on_start: Callable[[Sandbox, ThreadScheduler], None] | None = None
        # Whether a daemon has had executable memory that is not from a file of the build.
        self.has_generated_code = False
        # Whether a step has failed far beyond its CPU time. Later steps are not given that much.
        self.has_endless_step = False
        self.descriptor = _create_executable_file()
        weakref.finalize(self, os.close, self.descriptor)
        entries = {}
        with os.fdopen(self.descriptor, "wb", closefd=False) as file:
            file.write(build_stub())
            for path, content in unpack_build(build, name).items():
                offset = file.tell()
                file.writelines([content, bytes(-len(content) % PAGE_SIZE)])
                elf = None
                if path == EXECUTABLE_PATH or is_loadable(content):
                    elf = parse_elf(content, name if path == EXECUTABLE_PATH else f"{path} in {name}")
                    for start, end in elf.code_ranges:
                        file.seek(offset + min(start, len(content)))
                        file.write(replace_instructions(content[start:end]))
                    file.seek(0, os.SEEK_END)
                    if _GO_MAGIC in content:
                        self.go_programs.add(path)
                entries[path] = offset, len(content), elf

        # The seal leaves this mapping writable, and no client can obtain another.
        self._writable_memory = mmap.mmap(self.descriptor, 0)
        fcntl.fcntl(self.descriptor, _ADD_SEALS, _SEAL_FUTURE_WRITE | _SEAL_SHRINK)
        self._private_memory = mmap.mmap(self.descriptor, 0, mmap.MAP_PRIVATE)
        view = memoryview(self._private_memory).toreadonly()
        self.files = {
            path: ImageFile(offset, view[offset : offset + size], elf)
            for path, (offset, size, elf) in entries.items()
        }
        self.get_program(EXECUTABLE_PATH)

    @property
    def is_interpreter(self) -> bool:
        """Whether the executable has shown that it compiles the daemon's code at run time, as the JVM does.

        In a Go program, generated code is that of a library, such as one for signatures.
        """
        return self.has_generated_code and EXECUTABLE_PATH not in self.go_programs

    @cached_property
    def function_table(self) -> FunctionTable:
        """The functions of the build's executable."""
        return FunctionTable(self.files[EXECUTABLE_PATH].content, self.get_program(EXECUTABLE_PATH)[1])

    def apply_log_filter(self, log_filter: LogFilter) -> None:
        """Change the code that all processes map. Reading the executable's file does not show that."""
        start, elf = self.get_program(EXECUTABLE_PATH)
        code = compile_log_filter(log_filter, self.function_table, elf, self.name)
        assert LOG_FILTER_OFFSET + len(code.body) <= PAGE_SIZE
        for offset, data in (LOG_FILTER_OFFSET, code.body), (start + code.offset, code.jump):
            end = offset + len(data)
            self._private_memory[offset:end] = self._private_memory[offset:end]
            self._writable_memory[offset:end] = data
        self._patched_bytes.update(enumerate(code.jump, code.offset))

    def read_mapped_byte(self, address: int) -> int:
        """Return the code that processes run at `address` of the executable, without any breakpoint."""
        offset = self.get_program(EXECUTABLE_PATH)[1].find_code_offset(address, address + 1)
        assert offset is not None
        return self._patched_bytes.get(offset, self.files[EXECUTABLE_PATH].content[offset])

    def create_breakpoints(self, addresses: Sequence[int], offsets: Sequence[int]) -> Breakpoints:
        """`offsets` locate the `addresses` in the executable's file."""
        start = self.files[EXECUTABLE_PATH].offset
        offsets = [start + offset for offset in offsets]
        # A store copies the page, so that reading the file never shows a breakpoint. Go's protobuf library,
        # for one, derives its formatting from a hash of the executable.
        for page in {offset & -PAGE_SIZE for offset in offsets}:
            self._private_memory[page] = self._private_memory[page]
        return Breakpoints(self._writable_memory, addresses, offsets)

    @contextmanager
    def insert_breakpoints(self, breakpoints: Breakpoints) -> Iterator[None]:
        """No process that starts within the block may outlive it: it can have its own copy of a page."""
        self.breakpoints = breakpoints
        try:
            breakpoints.insert()
            yield
        finally:
            breakpoints.remove()
            self.breakpoints = None

    def get_program(self, path: str) -> tuple[int, Elf]:
        """Return the offset and tables of an executable or its interpreter."""
        file = self.files.get(path)
        if file is None or file.elf is None:
            raise InputError(
                f"{self.name} has no executable {path}; add it with `forkhunt clients pack --data`"
            )
        interpreter = file.elf.interpreter
        if interpreter is not None and (interpreter not in self.files or self.files[interpreter].elf is None):
            name = self.name if path == EXECUTABLE_PATH else f"{path} in {self.name}"
            raise InputError(
                f"{name} is dynamically linked and does not contain its loader {interpreter}; "
                "pack it with `forkhunt clients pack`"
            )
        return file.offset, file.elf
