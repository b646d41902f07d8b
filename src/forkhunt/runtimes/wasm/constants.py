"""Reads and replaces the integer constants in a WebAssembly build's own code."""

from array import array
from collections.abc import Mapping
from typing import Final

from forkhunt.model.build import Build
from forkhunt.runtimes.constant_pairs import Code, Constant
from forkhunt.runtimes.wasm import binary, layout
from forkhunt.runtimes.wasm import templates as code
from forkhunt.runtimes.wasm.binary import Reader, Section
from forkhunt.runtimes.wasm.compiler import read_build
from forkhunt.runtimes.wasm.decoder import list_instructions
from forkhunt.runtimes.wasm.go_line_table import is_go_module
from forkhunt.runtimes.wasm.locations import load_source_map
from forkhunt.runtimes.wasm.rewriter import Module

# An addition or subtraction of such a value mostly locates a field or a stack slot.
_OFFSET_OPCODES: Final = (code.I32_ADD, code.I32_SUB, code.I64_ADD)
_ALIGNED_OFFSETS: Final = range(-(1 << 16), 1 << 16, 4)


def _find_static_addresses(module: Module) -> range:
    """Return the addresses from the first data segment to the end of the initial memory."""
    reader = Reader(module.sections[Section.DATA] or b"\0")
    # The segment count, the kind of an active segment, and its offset expression.
    if not reader.read_unsigned() or reader.read_unsigned() or reader.read_byte() != code.I32_CONST:
        return range(0)
    page_count, _ = binary.read_vector(module.sections[Section.MEMORY], Reader.read_limits)[0]
    return range(reader.read_signed(), page_count * layout.WASM_PAGE_SIZE)


def find_return_addresses(module: Module) -> range:
    """Go stores the address at which a call returns: a function index from 4,096, and 16 bits of a block."""
    return range(1 << 28, (1 << 28) + (len(module.function_types) << 16) * is_go_module(module))


def read_code(build: Build) -> Code:
    """Return the code of `build`, without addresses and offsets. It is located in its code section."""
    module, source_map = Module(read_build(build)), load_source_map(build)
    section, addresses = module.sections[Section.CODE], _find_static_addresses(module)
    return_addresses = find_return_addresses(module)
    opcodes, constants = array("H"), []
    for index, body in enumerate(binary.read_bodies(section), module.import_count):
        for offset in (
            list_instructions(section, body.start, body.end) if source_map.has_client_code(index) else ()
        ):
            opcode = section[offset]
            if opcode in (code.I32_CONST, code.I64_CONST):
                reader = Reader(section, offset + 1)
                value = reader.read_signed()
                is_offset = section[reader.offset] in _OFFSET_OPCODES and value in _ALIGNED_OFFSETS
                if not is_offset and value not in addresses and value not in return_addresses:
                    constants.append(Constant(len(opcodes), value, offset + 1, reader.offset - offset - 1))
            if not code.LOCAL_GET <= opcode <= code.LOCAL_TEE:
                opcodes.append(opcode)
    return Code(opcodes, constants)


def replace_constants(content: bytes, values: Mapping[Constant, int]) -> bytes:
    """Return the module `content` with other `values` for some constants of `read_code`."""
    pending = sorted(values, key=lambda constant: -constant.offset)

    def rewrite_body(reader: Reader) -> bytes:
        size = len(reader.read_sized())
        parts: list[bytes] = []
        start = reader.offset - size
        while pending and pending[-1].offset < reader.offset:
            constant = pending.pop()
            limit = 1 << (31 if reader.data[constant.offset - 1] == code.I32_CONST else 63)
            value = (values[constant] + limit) % (2 * limit) - limit
            parts += reader.data[start : constant.offset], binary.encode_integer(value)
            start = constant.offset + constant.size
        return binary.encode_sized(b"".join([*parts, reader.data[start : reader.offset]]))

    parts = [binary.HEADER]
    for section_id, _, section in binary.iterate_sections(content):
        if section_id == Section.CODE:
            section = binary.extend_vector(b"", binary.read_vector(section, rewrite_body))
        parts += bytes([section_id]), binary.encode_sized(section)
    return b"".join(parts)
