"""The functions of a build's executable by name, and the instructions in them that can have a hook."""

import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from difflib import get_close_matches
from functools import cached_property
from typing import TYPE_CHECKING, Any, Final

import numpy as np

from forkhunt.files.native.elf import Elf, ElfReader, load_address_space
from forkhunt.runtimes.debug_info.go_table import find_go_table
from forkhunt.runtimes.debug_info.source_map import Function, read_or_ignore
from forkhunt.runtimes.native.spin_loops import is_traceable

if TYPE_CHECKING:
    from iced_x86 import Instruction

_SYMBOL: Final = np.dtype(
    [("name", "<u4"), ("info", "u1"), ("other", "u1"), ("section", "<u2"), ("value", "<u8"), ("size", "<u8")]
)
_STT_FUNC: Final = 2
# The hash of a legacy Rust symbol, and the parameters of a C++ one.
_SIGNATURE: Final = re.compile(r"::h[0-9a-f]{16}$|\([^()]*\)( const)?$")
_LAST_PART: Final = re.compile(r"\w*$")
# The first two parts of the main package's path in Go's build information, such as "go.etcd.io/etcd".
_GO_PROJECT: Final = re.compile(rb"\xe6path\t([^/\s]+(?:/[^/\s]+)?)")
# Go compares the stack pointer with this field of the goroutine, within its first instructions.
_STACK_GUARD_OFFSET: Final = 0x10
_STACK_CHECK_LENGTH: Final = 4


def _demangle_symbol(symbol: str) -> str:
    if symbol.startswith(("_Z", "_R")):
        from pycxxfilt import demangle

        with suppress(ValueError):
            return _SIGNATURE.sub("", demangle(symbol.partition(".llvm.")[0]) or symbol)
    return symbol


def _read_functions(content: bytes, elf: Elf) -> Iterator[Function]:
    file: Any = ElfReader(content)
    if file.get_section_by_name(".go.buildinfo") and (
        table := find_go_table(load_address_space(content, elf))
    ):
        for index in range(table.function_count):
            yield Function(table.read_entry(index), table.read_entry(index + 1), table.read_name(index))
    else:
        yield from read_symbols(file, _STT_FUNC)


def read_symbols(file: Any, symbol_type: int) -> Iterator[Function]:
    """Yield the addresses and the name of each symbol of the ElfReader `file` that has `symbol_type`."""
    for section in (*file.iter_sections("SHT_SYMTAB"), *file.iter_sections("SHT_DYNSYM")):
        names, symbols = section.stringtable.data(), np.frombuffer(section.data(), _SYMBOL)
        symbols = symbols[(symbols["info"] & 0xF == symbol_type) & (symbols["size"] > 0)]
        for offset, start, size in symbols[["name", "value", "size"]].tolist():
            name = names[offset : names.index(0, offset)].decode(errors="replace")
            yield Function(start, start + size, _demangle_symbol(name))


def _get_last_part(name: str) -> str:
    return _LAST_PART.findall(name[-64:])[0]  # type: ignore[no-any-return]


class FunctionTable:
    """`functions` is sorted by address. Addresses are those of the file, without the base of a process."""

    def __init__(self, content: memoryview, elf: Elf) -> None:
        self._content, self._elf = content, elf
        functions = read_or_ignore(lambda: set(_read_functions(bytes(content), elf))) or ()
        self.functions = sorted(item for item in functions if elf.find_code_offset(item.start, item.end))
        self._by_last_part: defaultdict[str, list[Function]] = defaultdict(list)
        for function in self.functions:
            self._by_last_part[_get_last_part(function.symbol)].append(function)

    @cached_property
    def _own_prefixes(self) -> tuple[str, ...]:
        if match := _GO_PROJECT.search(self._content):
            return "main.", match[1].decode(errors="replace")
        crates = {item.symbol.partition("::")[0] for item in self._by_last_part["main"]}
        return tuple(f"{start}{crate}::" for crate in sorted(crates - {"main"}) for start in ("", "<")) or (
            "",
        )

    def is_own_function(self, function: Function) -> bool:
        """Test whether `function` is of the project that has `main`. In C, every function counts."""
        return function.symbol.startswith(self._own_prefixes)

    def find_functions(self, name: str) -> list[Function]:
        """Return the functions with that `name`, which can omit leading directories and namespaces."""
        candidates = self._by_last_part.get(_get_last_part(name), ())
        exact = [item for item in candidates if item.symbol == name]
        return exact or [item for item in candidates if item.symbol.endswith((f"/{name}", f"::{name}"))]

    def find_name(self, address: int) -> str:
        """Return the name of the function that contains `address`, or "" for none."""
        index = bisect_right(self.functions, address, key=lambda function: function.start) - 1
        return self.functions[index].symbol if index >= 0 and address < self.functions[index].end else ""

    def list_unnamed_ranges(self) -> Iterator[tuple[int, int]]:
        """Yield the addresses of the code that is in no function, as in a stripped executable."""
        for low, high in self._elf.code_ranges:
            for address, offset, size, _, _ in self._elf.segments:
                if offset <= low < offset + size:
                    start, end = address + low - offset, address + high - offset
                    for function in (item for item in self.functions if start <= item.start < end):
                        yield start, function.start
                        start = function.end
                    yield start, end

    def describe_missing_name(self, name: str) -> str:
        """Return the text of the error for a `name` without functions."""
        if not self.functions:
            return f"the executable has no symbols, so the function {name!r} cannot be found"
        names = {item.symbol.rpartition("/")[2] for item in self.functions}
        similar = ", ".join(map(repr, get_close_matches(name.rpartition("/")[2], sorted(names), cutoff=0.8)))
        advice = f"similar are {similar}" if similar else "the compiler can have inlined it"
        return f"the executable has no function {name!r}; {advice}"

    def read_code(self, start: int, end: int) -> bytes:
        """Return the code between two addresses, without any breakpoint, or b"" if they are not in code."""
        offset = self._elf.find_code_offset(start, end)
        return b"" if offset is None else bytes(self._content[offset : offset + end - start])

    def decode_body(self, function: Function) -> "list[Instruction]":
        """Return the instructions after Go's stack check, which runs again after the stack has grown."""
        from iced_x86 import Decoder, Mnemonic, Register

        instructions = list(Decoder(64, self.read_code(function.start, function.end), ip=function.start))
        for index, item in enumerate(instructions[:_STACK_CHECK_LENGTH]):
            operand = item.mnemonic, item.memory_base, item.memory_displacement
            if operand == (Mnemonic.CMP, Register.R14, _STACK_GUARD_OFFSET):
                return instructions[index + 2 :]
        return instructions


def can_have_hook(instruction: "Instruction") -> bool:
    """Test whether one single step executes `instruction` completely, and unnoticed."""
    return not (instruction.is_invalid or instruction.is_string_instruction) and is_traceable(instruction)
