"""An encoding that the readers do not know is refused by name, and never misparsed."""

import pytest
import wasmtime
from wasm_harness import ALL_PROBES, load_file, write_build

from forkhunt.model.errors import InputError
from forkhunt.runtimes.wasm import binary
from forkhunt.runtimes.wasm.binary import Section, encode_sized

MODULE = """(module (import "wasi_snapshot_preview1" "sched_yield" (func (result i32)))
    (memory (export "memory") 3)
    (func (export "forkhunt_inbox") (result i32) (i32.const 0))
    (func (export "forkhunt_step") (param i32) (result i64) (i64.const 0)))"""
NULL = b"\xd0\x70"


def encode_items(funcref):
    def declare_function(body):
        return {Section.FUNCTION: b"\0", Section.CODE: encode_sized(body + b"\x41\0\x0b")}

    return {
        "parameter": {Section.TYPE: b"\x60\1" + funcref + b"\0"},
        "result": {Section.TYPE: b"\x60\0\1" + funcref},
        "table": {Section.TABLE: funcref + b"\0\1"},
        "global": {Section.GLOBAL: funcref + b"\0" + NULL + b"\x0b"},
        "local": declare_function(b"\2\1" + funcref + b"\1\x7f"),
        "if": declare_function(b"\0\x41\0\4" + funcref + NULL + b"\5" + NULL + b"\x0b\x1a"),
        "select": declare_function(b"\0" + NULL + NULL + b"\x41\0\x1c\1" + funcref + b"\x1a"),
    }


def load_extended_module(directory, items, probes=None):
    sections = binary.read_sections(bytes(wasmtime.wat2wasm(MODULE)))
    for section, item in items.items():
        sections[section] = binary.extend_vector(sections[section], [item])
    return load_file(write_build(directory, binary.encode_module(sections)).path, probes)


@pytest.mark.parametrize("probes", [None, ALL_PROBES])
@pytest.mark.parametrize("name", encode_items(b""))
def test_long_reference_type_is_refused(tmp_path, temporary_cache, name, probes):
    load_extended_module(tmp_path, encode_items(b"\x70")[name], probes)
    with pytest.raises(InputError, match="reference type in the long form"):
        load_extended_module(tmp_path, encode_items(b"\x63\x70")[name], probes)


def test_compact_imports_are_refused(tmp_path, temporary_cache):
    group = encode_sized(b"wasi_snapshot_preview1") + b"\0\x7f\1" + encode_sized(b"sched_yield") + b"\0\0"
    with pytest.raises(InputError, match="compact imports"):
        load_extended_module(tmp_path, {Section.IMPORT: group})
