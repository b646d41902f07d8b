"""What execve does: maps the executable and its interpreter, and builds the initial stack."""

import struct
from collections.abc import Mapping, Sequence
from itertools import accumulate, chain
from typing import Final

from forkhunt.files.native.archive import LIBRARY_DIRECTORY
from forkhunt.files.native.elf import Elf
from forkhunt.runtimes.native.image import ExecutableImage
from forkhunt.runtimes.native.linux.memory import READ_WRITE, Memory, round_up
from forkhunt.runtimes.native.linux.system import STACK_SIZE, USER_ID
from forkhunt.runtimes.native.processor import BASE_FEATURES
from forkhunt.runtimes.native.sandbox import Sandbox
from forkhunt.runtimes.native.stub import CLIENT_END, FLAGS, PAGE_SIZE, RIP, RSP, STUB_ADDRESS

_ENVIRONMENT: Final = {"LD_LIBRARY_PATH": LIBRARY_DIRECTORY}
_INITIAL_FLAGS: Final = 0x202
# Inaccessible, so that an overflow of the main stack faults.
_STACK_GUARD_SIZE: Final = 1 << 20


def _map_segments(sandbox: Sandbox, memory: Memory, image_offset: int, elf: Elf) -> int:
    """Return the offset between the file's addresses and the process's."""
    base = 0
    if elf.is_relocatable:
        base = memory.find_free_range(round_up(max(part.address + part.memory_size for part in elf.segments)))
    for segment in elf.segments:
        start = base + segment.address & -PAGE_SIZE
        file_end = base + segment.address + segment.file_size
        end = round_up(base + segment.address + segment.memory_size)
        if segment.file_size:
            memory.map_range(
                start, round_up(file_end), segment.protection, image_offset + segment.offset & -PAGE_SIZE
            )
            start = round_up(file_end)
            if segment.memory_size > segment.file_size:
                sandbox.flush_host_calls()
                sandbox.write_unchecked(file_end, bytes(start - file_end))
        if end > start:
            memory.map_range(start, end, segment.protection)
    return base


def load_program(
    sandbox: Sandbox,
    memory: Memory,
    image: ExecutableImage,
    command: Sequence[str],
    environment: Mapping[str, str],
    entropy: bytes,
) -> int:
    """Prepare the main thread of the executable `command[0]`, and return the base at which it is loaded.

    `entropy` is the 16 bytes of AT_RANDOM.
    """
    memory.map_range(CLIENT_END - STACK_SIZE, CLIENT_END, READ_WRITE)
    memory.map_range(CLIENT_END - STACK_SIZE - _STACK_GUARD_SIZE, CLIENT_END - STACK_SIZE, 0)
    image_offset, elf = image.get_program(command[0])
    base = _map_segments(sandbox, memory, image_offset, elf)
    entry = base + elf.entry
    interpreter_base = 0
    if elf.interpreter is not None:
        image_offset, interpreter = image.get_program(elf.interpreter)
        interpreter_base = _map_segments(sandbox, memory, image_offset, interpreter)
        entry = interpreter_base + interpreter.entry

    variables = [f"{name}={value}" for name, value in {**_ENVIRONMENT, **environment}.items()]
    strings = [text.encode(errors="surrogateescape") + b"\0" for text in (*command, *variables)]
    data = entropy + b"".join(strings)
    data_address = CLIENT_END - len(data) & -16
    addresses = list(accumulate(map(len, strings[:-1]), initial=data_address + len(entropy)))
    first = elf.segments[0]
    auxiliary = {
        3: base + first.address - first.offset + elf.header_offset,  # AT_PHDR
        4: 56,  # AT_PHENT
        5: elf.header_count,  # AT_PHNUM
        6: PAGE_SIZE,  # AT_PAGESZ
        7: interpreter_base,  # AT_BASE
        9: base + elf.entry,  # AT_ENTRY
        **dict.fromkeys((11, 12, 13, 14), USER_ID),  # AT_UID to AT_EGID
        16: BASE_FEATURES,  # AT_HWCAP
        17: 100,  # AT_CLKTCK
        23: 0,  # AT_SECURE
        25: data_address,  # AT_RANDOM
        31: addresses[0],  # AT_EXECFN
        33: STUB_ADDRESS,  # AT_SYSINFO_EHDR
        0: 0,
    }
    count = len(command)
    words = [count, *addresses[:count], 0, *addresses[count:], 0, *chain.from_iterable(auxiliary.items())]
    words += [0] * (len(words) % 2)
    stack_address = data_address - 8 * len(words)
    sandbox.flush_host_calls()
    sandbox.write(
        stack_address, struct.pack(f"<{len(words)}Q", *(word & (1 << 64) - 1 for word in words)) + data
    )

    registers = sandbox.registers
    for index in range(len(registers)):
        registers[index] = 0
    registers[RIP], registers[RSP], registers[FLAGS] = entry & (1 << 63) - 1, stack_address, _INITIAL_FLAGS
    return base
