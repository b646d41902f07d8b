"""The tables of a probed build, and the instructions that update them."""

import math
from collections.abc import Iterator
from enum import Flag, IntEnum, auto
from typing import Final, NamedTuple

import numpy as np

from forkhunt.runtimes.wasm import binary, layout
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.binary import FunctionType, Section, encode_integer
from forkhunt.runtimes.wasm.probe_sites import ComparisonSite, Operator, ProbeSites, Site
from forkhunt.runtimes.wasm.rewriter import Instrumentation, Module

OPERAND_HISTORY: Final = 8

_I32_LOAD8_U, _I64_STORE = 0x2D, 0x37
_I32_AND, _I32_OR, _I32_XOR, _I32_SHL = 0x71, 0x72, 0x73, 0x74
# The type of the value of each store instruction, from i32.store on.
_STORED_TYPES: Final = (binary.I32, binary.I64, binary.F32, binary.F64, *[binary.I32] * 2, *[binary.I64] * 3)
# A Go function pops its return address from the stack that global 0 points to, and returns 0.
_GO_RETURN: Final = bytes(
    [code.GLOBAL_GET, 0, code.I32_CONST, 8, code.I32_ADD, code.GLOBAL_SET, 0, code.I32_CONST, 0]
)


class Probes(Flag):
    """The kinds of probe. Combine them with `|`; each one costs time (docs/coverage.md)."""

    BLOCKS = auto()
    COMPARISONS = auto()
    OPERANDS = auto()
    STORES = auto()
    CALLS = auto()


class Relation(IntEnum):
    """How the left operand compares with the right one. EQ and NE report all unequal operands as GREATER."""

    GREATER = 0
    LESS_IF_SIGNED = 1
    LESS_IF_UNSIGNED = 2
    LESS = 3
    EQUAL = 4


class Table(NamedTuple):
    """An array at `offset` bytes after `layout.PROBE_TABLES`."""

    offset: int
    shape: tuple[int, ...]
    item_type: type[np.unsignedinteger]

    def get_row_size(self) -> int:
        return math.prod(self.shape[1:]) * np.dtype(self.item_type).itemsize

    def get_end(self) -> int:
        return self.offset + self.shape[0] * self.get_row_size()

    def get_address(self, row: int) -> int:
        return layout.PROBE_TABLES + self.offset + row * self.get_row_size()


def arrange_tables(sites: ProbeSites, probes: Probes) -> dict[str, Table]:
    """Return the tables in the order of their offsets: counters, switches, then operands."""
    comparison_count = len(sites.comparisons)
    tables, offset = {}, 0
    for name, kind, (row_count, *row_shape), item_type in (
        ("block_counts", Probes.BLOCKS, (len(sites.blocks),), np.uint32),
        ("comparison_counts", Probes.COMPARISONS, (comparison_count, len(Relation)), np.uint32),
        ("operand_counts", Probes.OPERANDS, (comparison_count,), np.uint32),
        ("store_counts", Probes.STORES, (len(sites.stores),), np.uint32),
        ("call_counts", Probes.CALLS, (len(sites.calls),), np.uint32),
        ("comparison_switches", Probes.COMPARISONS, (comparison_count, len(Relation)), np.uint8),
        ("store_switches", Probes.STORES, (len(sites.stores),), np.uint8),
        ("call_switches", Probes.CALLS, (len(sites.calls),), np.uint8),
        ("operands", Probes.OPERANDS, (comparison_count, OPERAND_HISTORY, 2), np.uint64),
    ):
        tables[name] = Table(offset, (row_count if kind in probes else 0, *row_shape), item_type)
        offset = -(-tables[name].get_end() // layout.LINE_SIZE) * layout.LINE_SIZE
    return tables


def measure_tables(tables: dict[str, Table]) -> int:
    """Return the size of the memory for `tables`: at least one whole page."""
    return (max(map(Table.get_end, tables.values())) // layout.WASM_PAGE_SIZE + 1) * layout.WASM_PAGE_SIZE


def _encode(*parts: int | bytes) -> bytes:
    return b"".join(part if isinstance(part, bytes) else bytes([part]) for part in parts)


def _encode_access(opcode: int, address: int) -> bytes:
    return _encode(opcode, *code.IN_CONTROL_MEMORY, encode_integer(address))


_ZERO: Final = _encode(code.I32_CONST, 0)


def _encode_increment(address: int, displacement: bytes = _ZERO) -> bytes:
    load, store = _encode_access(code.I32_LOAD, address), _encode_access(code.I32_STORE, address)
    return _encode(displacement, displacement, load, code.I32_CONST, 1, code.I32_ADD, store)


class _Local(NamedTuple):
    get: bytes
    set: bytes
    tee: bytes


def _define_local(index: int) -> _Local:
    opcodes = (code.LOCAL_GET, code.LOCAL_SET, code.LOCAL_TEE)
    return _Local(*(_encode(opcode, encode_integer(index)) for opcode in opcodes))


class _ComparisonEncoder:
    """Encodes the probes of one comparison, whose operands are in two locals."""

    def __init__(self, site: ComparisonSite, first_local: int) -> None:
        self._site, self._is_wide = site, site.bit_count == 64
        self._index = _define_local(first_local)
        first_operand = first_local + (3 if self._is_wide else 1)
        self.left, self.right = _define_local(first_operand), _define_local(first_operand + 1)

    def encode_comparison(self, operator: Operator) -> bytes:
        opcode = (code.I64_EQ if self._is_wide else code.I32_EQ) + operator
        return _encode(self.left.get, self.right.get, opcode)

    def encode_operands(self, count_address: int, address: int) -> bytes:
        index, widen = self._index, b"" if self._is_wide else bytes([code.I64_EXTEND_U])
        return _encode(
            *(_ZERO, _encode_access(code.I32_LOAD, count_address), code.I32_CONST, OPERAND_HISTORY - 1),
            *(_I32_AND, code.I32_CONST, 4, _I32_SHL, index.tee),
            *(self.left.get, widen, _encode_access(_I64_STORE, address)),
            *(index.get, self.right.get, widen, _encode_access(_I64_STORE, address + 8)),
            _encode_increment(count_address),
        )

    def encode_switch(self, count_address: int, switch_address: int) -> bytes:
        """Count the relation, and invert the result on the stack if its switch is set."""
        relation = _encode(self.encode_comparison(Operator.EQ), code.I32_CONST, 2, _I32_SHL)
        if self._site.operator > Operator.NE:
            relation += _encode(
                *(self.encode_comparison(Operator.LT_S), _I32_OR, self.encode_comparison(Operator.LT_U)),
                *(code.I32_CONST, 1, _I32_SHL, _I32_OR),
            )
        index = self._index
        return _encode(
            *(relation, index.tee, _encode_access(_I32_LOAD8_U, switch_address), _I32_XOR),
            *(index.get, code.I32_CONST, 2, _I32_SHL, index.set, _encode_increment(count_address, index.get)),
        )


class _Planner:
    def __init__(self, content: bytes, sites: ProbeSites, probes: Probes) -> None:
        self._module = Module(content)
        self._section = self._module.sections[Section.CODE]
        self._bodies = binary.read_bodies(self._section)
        self._sites, self._probes = sites, probes
        self.tables = arrange_tables(sites, probes)
        self.types: dict[FunctionType, int] = {}

    def _get_address(self, table: str, row: int) -> int:
        return self.tables[table].get_address(row)

    def _plan_comparison(self, row: int, site: ComparisonSite) -> tuple[bytes, bytes]:
        body = self._bodies[site.function_index - self._module.import_count]
        local_count = len(self._module.function_types[site.function_index].parameters) + body.local_count
        encoder = _ComparisonEncoder(site, local_count + code.ADDED_LOCAL_COUNT)
        opcode = self._section[site.offset]
        is_branch = not code.I32_EQZ <= opcode <= code.I64_GE_U
        is_unary = is_branch or opcode in (code.I32_EQZ, code.I64_EQZ)
        zero = _encode(code.I64_CONST if site.bit_count == 64 else code.I32_CONST, 0)
        before, after = _encode(zero * is_unary, encoder.right.set, encoder.left.set), b""
        if Probes.OPERANDS in self._probes:
            before += encoder.encode_operands(
                self._get_address("operand_counts", row), self._get_address("operands", row)
            )
        if Probes.COMPARISONS in self._probes:
            after = encoder.encode_switch(
                self._get_address("comparison_counts", row), self._get_address("comparison_switches", row)
            )
        if is_branch:
            return before + encoder.encode_comparison(Operator.NE) + after, b""
        return before + encoder.left.get + encoder.right.get * (not is_unary), after

    def _plan_skip(self, kind: str, row: int, skipped_type: FunctionType) -> tuple[bytes, bytes]:
        type_index = self.types.setdefault(skipped_type, len(self._module.types) + len(self.types))
        before = _encode(
            _encode_increment(self._get_address(f"{kind}_counts", row)),
            *(_ZERO, _encode_access(_I32_LOAD8_U, self._get_address(f"{kind}_switches", row))),
            *(code.IF, encode_integer(type_index), bytes([code.DROP]) * len(skipped_type.parameters)),
            *(_GO_RETURN if skipped_type.results else b"", code.ELSE),
        )
        return before, _encode(code.END)

    def plan_probes(self) -> Iterator[tuple[Site, tuple[bytes, bytes]]]:
        """Yield each probe's site, and the code before and after it."""
        sites, probes = self._sites, self._probes
        if Probes.BLOCKS in probes:
            for row, block in enumerate(sites.blocks):
                yield block, (_encode_increment(self._get_address("block_counts", row)), b"")
        if probes & (Probes.COMPARISONS | Probes.OPERANDS):
            for row, comparison in enumerate(sites.comparisons):
                yield comparison, self._plan_comparison(row, comparison)
        if Probes.STORES in probes:
            for row, store in enumerate(sites.stores):
                parameters = bytes([binary.I32, _STORED_TYPES[self._section[store.offset] - code.I32_STORE]])
                yield store, self._plan_skip("store", row, FunctionType(parameters, b""))
        if Probes.CALLS in probes:
            for row, call in enumerate(sites.calls):
                yield call, self._plan_skip("call", row, self._module.function_types[call.callee_index])


def plan_instrumentation(content: bytes, sites: ProbeSites, probes: Probes) -> Instrumentation:
    """Return what the rewriter must add to the module `content` for `probes`."""
    planner = _Planner(content, sites, probes)
    plans = list(planner.plan_probes())
    # At one offset, the code after the previous instruction comes first. The sort is stable.
    insertions = [(site.end, after) for site, (_, after) in plans if after]
    insertions += [(site.offset, before) for site, (before, _) in plans]
    insertions.sort(key=lambda insertion: insertion[0])
    control_size = layout.PROBE_TABLES + measure_tables(planner.tables)
    return Instrumentation(insertions, list(planner.types), control_size)
