"""Check a validated module against the ABI, and rewrite it so that its instances can be pooled.

The rewritten module has a memory of fixed size, whose logical size is in the control memory; it counts its
stack in units that are equal on every host; and it exports functions that save and load its globals.
Everything is appended, so the client's indexes and names stay valid.
"""

import operator
from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from forkhunt.model.errors import InputError
from forkhunt.runtimes.debug_info.symbols import is_runtime_function
from forkhunt.runtimes.wasm import binary, layout, wasi
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.binary import FunctionType, Reader, Section, encode_integer, encode_sized
from forkhunt.runtimes.wasm.bodies import LONG_TYPE_MESSAGE, REF_NULL_TYPE, TableWriteError, rewrite_bodies
from forkhunt.runtimes.wasm.decoder import skip_instruction

_TABLE_ELEMENT_LIMIT: Final = 1 << 20
# `Module.validate` accepts these in place of an import's kind, even if the feature is disabled.
_COMPACT_IMPORT_MARKERS: Final = (0x7E, 0x7F)
_PASSIVE_SEGMENT: Final = 1
_SEGMENT_WITH_MEMORY_INDEX: Final = 2
# A constant expression can also read an imported global, but the ABI allows none.
_CONSTANT_OPERATORS: Final = {
    code.I32_ADD: operator.add,
    code.I32_SUB: operator.sub,
    code.I32_MUL: operator.mul,
}
_I32: Final = bytes([binary.I32])
_PROCEDURE: Final = FunctionType(b"", b"")
_INBOX_TYPE: Final = FunctionType(b"", _I32)
_STEP_TYPE: Final = FunctionType(_I32, bytes([binary.I64]))
_GROW_TYPE: Final = FunctionType(_I32, _I32)
_TYPE_NAMES: Final = {binary.I32: "i32", binary.I64: "i64", binary.F32: "f32", binary.F64: "f64"}
_LOADS_AND_STORES: Final = {
    binary.I32: (b"\x28", b"\x36"),
    binary.I64: (b"\x29", b"\x37"),
    binary.F32: (b"\x2a", b"\x38"),
    binary.F64: (b"\x2b", b"\x39"),
    binary.V128: (b"\xfd\x00", b"\xfd\x0b"),
}


class ModuleInfo(NamedTuple):
    """What the host needs to know of a rewritten module. The sizes are the original's limits, in bytes."""

    initial_memory_size: int
    maximum_memory_size: int
    mutable_global_count: int


class Instrumentation(NamedTuple):
    """Additions to a module. `insertions` is sorted, by offset in the content of the code section."""

    insertions: Sequence[tuple[int, bytes]] = ()
    # They follow the module's own types.
    types: Sequence[FunctionType] = ()
    control_size: int = layout.CONTROL_SIZE


NO_INSTRUMENTATION: Final = Instrumentation()


class RewrittenModule(NamedTuple):
    """Each row of `offset_map` has the offset of an instruction in `content`, and in the original's code."""

    content: bytes
    info: ModuleInfo
    offset_map: NDArray[np.int64]


class _Global(NamedTuple):
    value_type: int
    is_mutable: bool


def _format_type(function_type: FunctionType) -> str:
    return " -> ".join(
        f"({', '.join(_TYPE_NAMES.get(value, hex(value)) for value in values)})" for values in function_type
    )


def _check_type(description: str, actual: FunctionType, expected: FunctionType) -> None:
    if actual != expected:
        raise InputError(f"{description} has type {_format_type(actual)}, expected {_format_type(expected)}")


def _read_import(reader: Reader, types: list[FunctionType]) -> FunctionType:
    module_name, name, kind = reader.read_name(), reader.read_name(), reader.read_byte()
    if kind in _COMPACT_IMPORT_MARKERS:
        raise InputError("it uses compact imports, which are not supported")
    description = f"import {f'{module_name}.{name}'!r}"
    if module_name != wasi.MODULE_NAME or kind != binary.FUNCTION_KIND:
        raise InputError(f"{description} is not a function of {wasi.MODULE_NAME}")
    function_type = types[reader.read_unsigned()]
    _check_type(description, function_type, wasi.get_expected_type(name, function_type))
    return function_type


def _read_value_type(reader: Reader) -> int:
    if (value_type := reader.read_byte()) == REF_NULL_TYPE:
        raise InputError(LONG_TYPE_MESSAGE)
    return value_type


def _read_function_type(reader: Reader) -> FunctionType:
    lookahead = Reader(reader.data, reader.offset + 1)
    if any(REF_NULL_TYPE in lookahead.read_sized() for _ in ("parameters", "results")):
        raise InputError(LONG_TYPE_MESSAGE)
    return reader.read_function_type()


def _check_local_types(reader: Reader) -> None:
    body = Reader(reader.read_sized())
    for _ in range(body.read_unsigned()):
        body.read_unsigned()
        _read_value_type(body)


def _read_global(reader: Reader) -> _Global:
    result = _Global(_read_value_type(reader), bool(reader.read_byte()))
    while reader.data[reader.offset] != code.END:
        reader.offset = skip_instruction(reader.data, reader.offset)
    reader.read_byte()
    return result


def read_data_segment(reader: Reader) -> tuple[int, bytes]:
    """Return the address and content of a data segment. A passive one is empty."""
    mode = reader.read_unsigned()
    if mode == _PASSIVE_SEGMENT:
        reader.read_sized()
        return 0, b""
    if mode == _SEGMENT_WITH_MEMORY_INDEX:
        reader.read_unsigned()
    stack = []
    while (opcode := reader.read_byte()) != code.END:
        if opcode == code.I32_CONST:
            stack.append(reader.read_signed())
        else:
            right = stack.pop()
            stack[-1] = _CONSTANT_OPERATORS[opcode](stack[-1], right) % (1 << 32)
    return stack[0] % (1 << 32), reader.read_sized()


def _read_memory_limits(section: bytes) -> tuple[int, int]:
    initial_page_count, maximum_page_count = binary.read_vector(section, Reader.read_limits)[0]
    initial_size = initial_page_count * layout.WASM_PAGE_SIZE
    if initial_size > layout.MEMORY_LIMIT:
        raise InputError(
            f"its initial memory of {initial_size} bytes exceeds the limit of {layout.MEMORY_LIMIT}"
        )
    if maximum_page_count is None:
        return initial_size, layout.MEMORY_LIMIT
    return initial_size, min(maximum_page_count * layout.WASM_PAGE_SIZE, layout.MEMORY_LIMIT)


def _count_tables(section: bytes) -> int:
    tables = binary.read_vector(section, lambda reader: (_read_value_type(reader), reader.read_limits()))
    element_count = sum(size for _, (size, _) in tables)
    if element_count > _TABLE_ELEMENT_LIMIT:
        raise InputError(f"its tables have {element_count} elements; the limit is {_TABLE_ELEMENT_LIMIT}")
    return len(tables)


def _encode_instruction(opcode: int, immediate: int) -> bytes:
    return bytes([opcode]) + encode_integer(immediate)


def _encode_fixed_limits(size: int) -> bytes:
    return b"\1" + 2 * encode_integer(size)


def _encode_export(name: str, kind: int, index: int) -> bytes:
    return encode_sized(name.encode()) + _encode_instruction(kind, index)


def _encode_global_copies(globals_: list[_Global]) -> tuple[list[bytes], list[bytes]]:
    """Return, for each mutable global, the code that saves it to the control memory and that loads it."""
    saves: list[bytes] = []
    loads: list[bytes] = []
    for index, (value_type, is_mutable) in enumerate(globals_):
        if not is_mutable:
            continue
        if value_type not in _LOADS_AND_STORES:
            raise InputError(f"global {index} is a mutable reference, which is not supported")
        if len(saves) == layout.GLOBAL_LIMIT:
            raise InputError(f"it has more than {layout.GLOBAL_LIMIT} mutable globals")
        address = _encode_instruction(code.I32_CONST, layout.GLOBALS + len(saves) * layout.GLOBAL_SIZE)
        load, store = (
            opcode + bytes([*code.IN_CONTROL_MEMORY, 0]) for opcode in _LOADS_AND_STORES[value_type]
        )
        saves.append(address + _encode_instruction(code.GLOBAL_GET, index) + store)
        loads.append(address + load + _encode_instruction(code.GLOBAL_SET, index))
    return saves, loads


class Module:
    """The sections of a module, and what the rewriter needs from them."""

    def __init__(self, content: bytes) -> None:
        self.sections = sections = binary.read_sections(content)
        self.types = binary.read_vector(sections[Section.TYPE], _read_function_type)
        binary.read_vector(sections[Section.CODE], _check_local_types)
        imports = binary.read_vector(
            sections[Section.IMPORT], lambda reader: _read_import(reader, self.types)
        )
        type_indexes = binary.read_vector(sections[Section.FUNCTION], Reader.read_unsigned)
        self.import_count = len(imports)
        self.function_types = imports + [self.types[index] for index in type_indexes]
        self.function_names = binary.read_function_names(sections[Section.NAMES])
        self.globals = binary.read_vector(sections[Section.GLOBAL], _read_global)
        self.exports = dict(
            binary.read_vector(
                sections[Section.EXPORT],
                lambda reader: ((reader.read_name(), reader.read_byte()), reader.read_unsigned()),
            )
        )

    def find_function(self, name: str, expected_type: FunctionType) -> int:
        index = self.exports.get((name, binary.FUNCTION_KIND))
        if index is None:
            raise InputError(f"it does not export the function {name!r}")
        _check_type(f"export {name!r}", self.function_types[index], expected_type)
        return index

    def append(self, section: Section, *items: bytes) -> None:
        self.sections[section] = binary.extend_vector(self.sections[section], items)

    def add_type(self, function_type: FunctionType) -> int:
        self.append(Section.TYPE, b"\x60" + b"".join(map(encode_sized, function_type)))
        self.types.append(function_type)
        return len(self.types) - 1

    def export_function(self, name: str, function_type: FunctionType, instructions: list[bytes]) -> None:
        self.append(Section.FUNCTION, encode_integer(self.add_type(function_type)))
        self.append(Section.CODE, encode_sized(b"".join([b"\0", *instructions, bytes([code.END])])))
        self.append(Section.EXPORT, _encode_export(name, binary.FUNCTION_KIND, len(self.function_types)))
        self.function_types.append(function_type)


def _list_boot_functions(module: Module) -> list[int]:
    start_section = module.sections[Section.START]
    indexes = [Reader(start_section).read_unsigned()] if start_section else []
    if ("_initialize", binary.FUNCTION_KIND) in module.exports:
        indexes.append(module.find_function("_initialize", _PROCEDURE))
    return [*indexes, module.find_function("forkhunt_inbox", _INBOX_TYPE)]


def _rewrite_code(
    module: Module, operands: dict[int, int], instrumentation: Instrumentation, *, maps_offsets: bool
) -> NDArray[np.int64]:
    """Return the offset map, relative to the content of the code section."""
    names = module.function_names
    indexes = range(module.import_count, len(module.function_types))
    try:
        module.sections[Section.CODE], offset_map = rewrite_bodies(
            module.sections[Section.CODE] or b"\0",
            [len(module.function_types[index].parameters) for index in indexes],
            [not is_runtime_function(names.get(index, "")) for index in indexes],
            operands,
            instrumentation.insertions,
            maps_offsets=maps_offsets,
        )
    except TableWriteError as error:
        index = indexes[error.args[0]]
        raise InputError(
            f"function {names.get(index, index)!r} modifies a table, which is not supported"
        ) from None
    return offset_map


def rewrite_module(
    content: bytes, instrumentation: Instrumentation = NO_INSTRUMENTATION, *, maps_offsets: bool = False
) -> RewrittenModule:
    """Rewrite the validated module `content`. Raise InputError if it does not follow the ABI."""
    module = Module(content)
    if ("memory", binary.MEMORY_KIND) not in module.exports:
        raise InputError("it does not export the memory 'memory'")
    step_function = module.find_function("forkhunt_step", _STEP_TYPE)
    boot_functions = _list_boot_functions(module)
    initial_size, maximum_size = _read_memory_limits(module.sections[Section.MEMORY])
    # wasmtime would check the segments against the fixed size only.
    segments = binary.read_vector(module.sections[Section.DATA], read_data_segment)
    if any(address + len(data) > initial_size for address, data in segments):
        raise InputError(f"a data segment is out of bounds of the initial {initial_size} bytes of memory")
    saves, loads = _encode_global_copies(module.globals)
    stack_global = len(module.globals)
    grow_table = _count_tables(module.sections[Section.TABLE])
    for function_type in instrumentation.types:
        module.add_type(function_type)
    operands = {
        code.STACK_GLOBAL: stack_global,
        code.GROW_TABLE: grow_table,
        code.GROW_TYPE: module.add_type(_GROW_TYPE),
    }
    offset_map = _rewrite_code(module, operands, instrumentation, maps_offsets=maps_offsets)
    offset_map[:, 0] -= binary.measure_vector_header(module.sections[Section.CODE])

    for section in (Section.START, Section.MEMORY, Section.EXPORT):
        module.sections[section] = b""
    for size in (maximum_size, instrumentation.control_size):
        module.append(Section.MEMORY, _encode_fixed_limits(size // layout.WASM_PAGE_SIZE))
    module.append(Section.GLOBAL, bytes([binary.I32, 1, code.I32_CONST, 0, code.END]))
    module.append(Section.TABLE, bytes([binary.FUNCREF]) + _encode_fixed_limits(1))
    # `ref.func` is valid only for a declared function, and the original exports were declarations.
    exported = [index for (_, kind), index in module.exports.items() if kind == binary.FUNCTION_KIND]
    module.append(Section.ELEMENT, b"\3\0" + binary.extend_vector(b"", list(map(encode_integer, exported))))
    module.append(
        Section.EXPORT,
        _encode_export(layout.MEMORY_EXPORT, binary.MEMORY_KIND, 0),
        _encode_export(layout.CONTROL_EXPORT, binary.MEMORY_KIND, 1),
        _encode_export(layout.GROW_TABLE_EXPORT, binary.TABLE_KIND, grow_table),
    )

    def encode_entry(function_index: int) -> bytes:
        return (
            _encode_instruction(code.I32_CONST, layout.STACK_LIMIT)
            + _encode_instruction(code.GLOBAL_SET, stack_global)
            + _encode_instruction(code.CALL, function_index)
        )

    module.export_function("step", _STEP_TYPE, [bytes([code.LOCAL_GET, 0]), encode_entry(step_function)])
    module.export_function("boot", _INBOX_TYPE, list(map(encode_entry, boot_functions)))
    module.export_function("save_globals", _PROCEDURE, saves)
    module.export_function("load_globals", _PROCEDURE, loads)
    rewritten = binary.encode_module(module.sections)
    code_start = next(start for kind, start, _ in binary.iterate_sections(rewritten) if kind == Section.CODE)
    offset_map[:, 0] += code_start + binary.measure_vector_header(module.sections[Section.CODE])
    return RewrittenModule(rewritten, ModuleInfo(initial_size, maximum_size, len(saves)), offset_map)
