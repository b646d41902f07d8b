"""Find the instructions of a build's own code that can be probed.

A site's index in its list is the same for every selection of probes, and changes when the client is rebuilt.
"""

from collections.abc import Callable
from enum import IntEnum
from typing import Final

import msgspec

from forkhunt.model.build import Build
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.binary import Body, Reader, Section, read_bodies
from forkhunt.runtimes.wasm.compiler import load_analysis
from forkhunt.runtimes.wasm.decoder import list_instructions
from forkhunt.runtimes.wasm.go_line_table import is_go_module
from forkhunt.runtimes.wasm.locations import load_source_map
from forkhunt.runtimes.wasm.rewriter import Module

_STRUCTURE: Final = frozenset((code.NOP, code.BLOCK, code.LOOP, code.ELSE, code.END))
_BLOCK_ENDS: Final = frozenset((code.LOOP, code.IF, code.ELSE, code.END, code.BR_IF))
_CONDITIONALS: Final = frozenset((code.IF, code.BR_IF, code.SELECT, code.TYPED_SELECT))
_CONVERSIONS: Final = frozenset((code.I32_WRAP, code.I64_EXTEND_S, code.I64_EXTEND_U, code.LOCAL_TEE))
_CONSTANTS: Final = frozenset((code.I32_CONST, code.I64_CONST))
_CALLS: Final = frozenset((code.CALL, code.CALL_INDIRECT))
_GO_STACK_POINTER: Final = bytes([code.LOCAL_GET, 1])
# Blocks of Go's calling convention: the dispatch, a jump, and the trap after an unexpected unwinding.
_GO_GLUE: Final = (
    [code.LOCAL_GET, code.BR_TABLE],
    [code.I32_CONST, code.LOCAL_SET, code.BR],
    [code.UNREACHABLE],
)


class Operator(IntEnum):
    """A comparison, in the order of WebAssembly's opcodes. S is signed, and U unsigned."""

    EQ = 0
    NE = 1
    LT_S = 2
    LT_U = 3
    GT_S = 4
    GT_U = 5
    LE_S = 6
    LE_U = 7
    GE_S = 8
    GE_U = 9


class Site(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The instructions from `offset` to `end`, in the content of the build's code section."""

    function_index: int
    offset: int
    end: int


class ComparisonSite(Site, frozen=True):
    """An integer comparison. `eqz`, and a branch on a value that is no comparison's result, compare with 0.

    `constants` has the operands that are known at compile time, as unsigned values. For an optimized range
    check, such as `x - 10 <= 3`, it also has the bounds of `x`.
    """

    operator: Operator
    bit_count: int
    constants: tuple[int, ...]


class CallSite(Site, frozen=True):
    """A direct call that returns nothing. In Go, whose results are in memory, any call of client code."""

    callee_index: int


class ProbeSites(msgspec.Struct):
    """Every list is sorted by offset. `blocks` has the basic blocks."""

    blocks: list[Site] = []
    comparisons: list[ComparisonSite] = []
    stores: list[Site] = []
    calls: list[CallSite] = []

    def list_constants(self) -> list[int]:
        """Return the distinct values that the code compares with, unsigned and sorted."""
        return sorted({constant for site in self.comparisons for constant in site.constants})


class _FunctionScanner:
    """The instructions of one function, by index."""

    def __init__(self, module: Module, function_index: int, body: Body, *, is_go: bool) -> None:
        self._module, self._function_index, self._is_go = module, function_index, is_go
        self._section = module.sections[Section.CODE]
        self._offsets = list_instructions(self._section, body.start, body.end)
        self._opcodes = [self._section[offset] for offset in self._offsets]
        self._offsets.append(body.end)

    def _get_range(self, index: int, end_index: int | None = None) -> tuple[int, int, int]:
        return self._function_index, self._offsets[index], self._offsets[end_index or index + 1]

    def _read_immediate(self, index: int) -> Reader:
        return Reader(self._section, self._offsets[index] + 1)

    def _is_go_unwind_check(self, index: int) -> bool:
        return self._is_go and self._opcodes[index - 1] in _CALLS

    def _is_boolean(self, index: int) -> bool:
        """Return whether the instruction at `index` leaves the result of an integer comparison."""
        while self._opcodes[index] in _CONVERSIONS:
            index -= 1
        return code.I32_EQZ <= self._opcodes[index] <= code.I64_GE_U

    def list_blocks(self) -> list[Site]:
        blocks, start = [], None
        for index, opcode in enumerate(self._opcodes):
            if start is None and opcode not in _STRUCTURE:
                start = index
            if opcode == code.BR_IF and self._is_go_unwind_check(index):
                continue
            if start is not None and opcode in _BLOCK_ENDS:
                if not (self._is_go and self._opcodes[start:index] in _GO_GLUE):
                    blocks.append(Site(*self._get_range(start, index + (opcode not in _STRUCTURE))))
                start = None
        return blocks

    def _list_constants(self, index: int, bit_count: int) -> tuple[int, ...]:
        def read_constant(distance: int) -> int | None:
            is_constant = index >= distance and self._opcodes[index - distance] in _CONSTANTS
            return self._read_immediate(index - distance).read_signed() if is_constant else None

        constants = []
        if (right := read_constant(1)) is not None:
            constants.append(right)
            is_sum = self._opcodes[index - 2] in (code.I32_ADD, code.I64_ADD)
            if is_sum and (addend := read_constant(3)) is not None:
                constants += [-addend, right - addend]
        elif self._opcodes[index - 1] == code.LOCAL_GET and (left := read_constant(2)) is not None:
            constants.append(left)
        return tuple(constant % (1 << bit_count) for constant in constants)

    def list_comparisons(self) -> list[ComparisonSite]:
        sites = []
        for index, opcode in enumerate(self._opcodes):
            bit_count = 64 if code.I64_EQZ <= opcode <= code.I64_GE_U else 32
            if opcode in (code.I32_EQZ, code.I64_EQZ) or opcode in _CONDITIONALS:
                if not self._is_boolean(index - 1) and not self._is_go_unwind_check(index):
                    operator = Operator.NE if opcode in _CONDITIONALS else Operator.EQ
                    sites.append(ComparisonSite(*self._get_range(index), operator, bit_count, (0,)))
            # Go computes in 64 bits, except when it checks for stack overflow.
            elif code.I32_EQZ < opcode <= code.I64_GE_U and not (self._is_go and bit_count == 32):
                operator = Operator(opcode - (code.I64_EQ if bit_count == 64 else code.I32_EQ))
                constants = self._list_constants(index, bit_count)
                sites.append(ComparisonSite(*self._get_range(index), operator, bit_count, constants))
        return sites

    def _is_go_spill(self, index: int) -> bool:
        return self._is_go and self._section.startswith(_GO_STACK_POINTER, self._offsets[index - 2])

    def list_stores(self) -> list[Site]:
        return [
            Site(*self._get_range(index))
            for index, opcode in enumerate(self._opcodes)
            if code.I32_STORE <= opcode < code.MEMORY_SIZE and not self._is_go_spill(index)
        ]

    def list_calls(self, is_probed: Callable[[int], bool]) -> list[CallSite]:
        sites = []
        for index, opcode in enumerate(self._opcodes):
            if opcode != code.CALL:
                continue
            callee_index = self._read_immediate(index).read_unsigned()
            callee_type = self._module.function_types[callee_index]
            is_go_function = self._is_go and callee_type == self._module.function_types[self._function_index]
            # A call before `unreachable` does not return.
            if self._opcodes[index + 1] != code.UNREACHABLE and (
                is_probed(callee_index) if is_go_function else not (self._is_go or callee_type.results)
            ):
                sites.append(CallSite(*self._get_range(index), callee_index))
        return sites


def _find_sites(content: bytes, is_probed: Callable[[int], bool]) -> ProbeSites:
    module = Module(content)
    is_go = is_go_module(module)
    sites = ProbeSites()
    for function_index, body in enumerate(read_bodies(module.sections[Section.CODE]), module.import_count):
        if is_probed(function_index):
            scanner = _FunctionScanner(module, function_index, body, is_go=is_go)
            sites.blocks += scanner.list_blocks()
            sites.comparisons += scanner.list_comparisons()
            sites.stores += scanner.list_stores()
            sites.calls += scanner.list_calls(is_probed)
    return sites


def load_probe_sites(build: Build) -> ProbeSites:
    """Return the sites of a WebAssembly `build`, through the cache. It compiles nothing."""
    return load_analysis(
        build, ProbeSites, lambda content: _find_sites(content, load_source_map(build).has_client_code)
    )
