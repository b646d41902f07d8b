"""Makes a Go logger return at once for unneeded messages (journal/decisions/log-filter.md).

A jump replaces the function's stack check. Its target, in the stub's page, compares the message with each
prefix, and then returns, or runs that check and jumps back.
"""

import heapq
import re
import struct
from itertools import groupby
from typing import Final, NamedTuple

from forkhunt.files.native.elf import Elf
from forkhunt.model.description import LogFilter
from forkhunt.model.errors import InputError
from forkhunt.runtimes.native import stub
from forkhunt.runtimes.native.functions import FunctionTable

_GO_REGISTERS: Final = ("rax", "rbx", "rcx", "rdi", "rsi", "r8", "r9", "r10", "r11")
_JUMP: Final = struct.Struct("<Bi")
_JUMP_CODE: Final = 0xE9
_ADDRESS: Final = stub.STUB_ADDRESS + stub.LOG_FILTER_OFFSET
_CHUNK_SIZE: Final = 4
# The linker keeps a package together, except for a few generated functions.
_MAX_RANGE_COUNT: Final = 4


class FilterCode(NamedTuple):
    """`jump` belongs at `offset` of the executable's file, and `body` at `stub.LOG_FILTER_OFFSET`."""

    offset: int
    jump: bytes
    body: bytes


def _encode_jump(source: int, target: int) -> bytes:
    return _JUMP.pack(_JUMP_CODE, target - source - _JUMP.size)


def _find_package_ranges(table: FunctionTable, package: str) -> list[range]:
    """Return the longest runs of functions in the packages whose paths end with `package`."""
    pattern = re.compile(rf"([^\[(]*/)?{re.escape(package)}\.[^/\[]*(\[|\Z)")
    groups = groupby(table.functions, lambda function: bool(pattern.match(function.symbol)))
    runs = [list(functions) for is_inside, functions in groups if is_inside]
    return heapq.nlargest(_MAX_RANGE_COUNT, (range(run[0].start, run[-1].end) for run in runs), key=len)


def _assemble_comparisons(log_filter: LogFilter, caller_ranges: list[range]) -> bytes:
    """They change only the flags, which no function takes from its caller."""
    address, length = _GO_REGISTERS[log_filter.message_register :][:2]
    lines = [".intel_syntax noprefix"]
    for item in caller_ranges:
        lines += [
            f"cmp qword ptr [rsp], {item.start}",
            "jb 1f",
            f"cmp qword ptr [rsp], {item.stop}",
            "jb 2f",
            "1:",
        ]
    lines += ["jmp 3f", "2:"] if caller_ranges else []
    for prefix in map(str.encode, log_filter.dropped):
        lines += [f"cmp {length}, {len(prefix)}", "jb 1f"]
        # The last chunk can overlap the previous one.
        for start in sorted({*range(0, len(prefix) - _CHUNK_SIZE, _CHUNK_SIZE), len(prefix) - _CHUNK_SIZE}):
            chunk = int.from_bytes(prefix[start : start + _CHUNK_SIZE], "little")
            lines += [f"cmp dword ptr [{address} + {start}], {chunk}", "jne 1f"]
        lines += ["ret", "1:"]
    return stub.assemble_code("\n".join([*lines, "3:"]))


def compile_log_filter(log_filter: LogFilter, table: FunctionTable, elf: Elf, name: str) -> FilterCode:
    """Return the code for the executable `elf` of the build `name`, or raise InputError."""
    from iced_x86 import BlockEncoder, Decoder

    context = f"{name}: daemon.log.filter"
    if not (functions := table.find_functions(log_filter.function)):
        raise InputError(f"{context}: {table.describe_missing_name(log_filter.function)}")
    if len(functions) > 1:
        names = ", ".join(repr(function.symbol) for function in functions)
        raise InputError(f"{context}: {log_filter.function!r} is ambiguous; the executable has {names}")
    start, body_start = functions[0].start, table.decode_body(functions[0])[0].ip
    if elf.is_relocatable or body_start == start:
        raise InputError(
            f"{context}: expected a Go function with a stack check, in an executable with fixed addresses"
        )
    package = log_filter.caller_package
    caller_ranges = [] if package is None else _find_package_ranges(table, package)
    if package is not None and not caller_ranges:
        raise InputError(f"{context}: the executable has no package {package!r}")
    body, encoder = _assemble_comparisons(log_filter, caller_ranges), BlockEncoder(64)
    encoder.add_many(list(Decoder(64, table.read_code(start, body_start), ip=start)))
    body += encoder.encode(_ADDRESS + len(body))
    body += _encode_jump(_ADDRESS + len(body), body_start)
    offset = elf.find_code_offset(start, body_start)
    assert offset is not None
    return FilterCode(offset, _encode_jump(start, _ADDRESS), body)
