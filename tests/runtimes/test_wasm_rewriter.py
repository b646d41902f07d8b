"""The rewriter keeps a module's meaning. The references are wasmtime's validator and the original module."""

import random
import struct

import pytest
import wasmtime
from wasm_harness import (
    ALL_PROBES,
    INBOX_OFFSET,
    OUTBOX_LENGTH,
    assemble_client,
    load_file,
    run_step,
    write_build,
)

from forkhunt.model.errors import InputError
from forkhunt.runtimes.wasm.binary import Section, encode_integer, encode_module, encode_sized, read_sections
from forkhunt.runtimes.wasm.compiler import create_engine
from forkhunt.runtimes.wasm.decoder import skip_instruction

pytestmark = pytest.mark.slow


HELPERS = """
    (table funcref (elem $mix))
    (global $state (mut i32) (i32.add (i32.const 11) (i32.const 11)))
    (global $budget (mut i32) (i32.const 300))
    (data $segment "0123456789abcdef")
    (func $mix (param i32) (result i32)
        (global.set $state (i32.add (i32.mul (global.get $state) (i32.const 1664525)) (local.get 0)))
        (i32.shr_u (global.get $state) (i32.const 16)))
    (func $forward (export "forward") (param i32) (result i32)
        (drop (ref.func $forward))
        (return_call_indirect (param i32) (result i32) (local.get 0) (i32.const 0)))
    (func $is_exhausted (result i32)
        (global.set $budget (i32.sub (global.get $budget) (i32.const 1)))
        (i32.lt_s (global.get $budget) (i32.const 0)))"""


def generate_value(generator: random.Random) -> str:
    # 11, 16 and 63 to 65 are also opcodes that the rewriter acts on.
    number = generator.choice([11, 16, 63, 64, 65, generator.randrange(1 << 31)])
    small = f"(i32.and (call $mix (i32.const {number})) (i32.const 15))"
    return generator.choice(
        [
            f"(call $forward (i32.const {number}))",
            f"(call_indirect (param i32) (result i32) (i32.const {number}) (i32.const 0))",
            f"(i32.trunc_sat_f64_s (f64.mul (f64.const {number}.25) (f64.promote_f32 (f32.const 3.0625))))",
            f"(i8x16.extract_lane_u 11 (v128.load8_lane offset=11 11 {small} "
            f"(v128.const i32x4 {number} 16 63 64)))",
            f"(select (result i32) (memory.size) (ref.is_null (ref.null func)) {small})",
            f"(memory.grow (i32.shr_u {small} (i32.const 3)))",
            f"(i32.load8_u offset=16 {small})",
            f"(block (result i32) (memory.copy {small} {small} {small}) (i32.load (i32.const 4)))",
            f"(block (result i32) (memory.fill {small} {small} {small}) (i32.load (i32.const 8)))",
            f"(block (result i32) (memory.init $segment {small} {small} (i32.const 1)) (table.size))",
        ]
    )


def generate_statement(generator: random.Random, labels: list[str], depth: int) -> str:
    """Return a statement that can be one of Go's jumps, or something that only resembles one."""
    condition = f"(i32.and (call $mix {generate_value(generator)}) (i32.const 1))"
    match generator.randrange(6 if depth else 3):
        case 0:
            return f"(drop {condition})"
        case 1 | 2:
            target = generator.choice([-1, 64, *range(7)])
            local = generator.choice(["$index"] * 5 + ["$input"])
            label = generator.choice([labels[-1]] * 3 + labels)
            return f"(if {condition} (then (br_if $exit (call $is_exhausted)) " + (
                f"(local.set {local} (i32.const {target})) (br {label})))"
            )
        case 3:
            branches = [generate_statement(generator, labels, depth - 1) for _ in range(2)]
            return f"(if {condition} (then {branches[0]}) (else {branches[1]}))"
        case 4:
            return f"(block (loop {generate_statement(generator, labels, depth - 1)}))"
        case _:
            return generate_dispatch_loop(generator, labels, depth - 1)


def generate_dispatch_loop(generator: random.Random, outer_labels: list[str], depth: int) -> str:
    labels = [*outer_labels, f"$loop{len(outer_labels)}"]
    block_count = generator.randint(1, 5)
    targets = " ".join(str(generator.randrange(block_count)) for _ in range(generator.randint(1, 8)))
    code = f"(br_table {targets} (local.get $index))"
    for index in range(block_count):
        statements = "".join(generate_statement(generator, labels, depth) for _ in range(2))
        code = (
            f"(block {code}) (drop (call $mix (i32.add (local.get $index) (i32.const {index})))) {statements}"
        )
    return f"(loop {labels[-1]} {code})"


def generate_client(seed: int) -> bytes:
    generator = random.Random(seed)
    loops = "".join(generate_dispatch_loop(generator, ["$exit"], 2) for _ in range(2))
    return assemble_client(
        f"""(drop (call $mix (local.get $input))) (global.set $budget (i32.const 300))
        (block $exit {loops}) (i32.store (i32.const 60) (global.get $state))""",
        HELPERS,
    )


def run_original(content: bytes, inboxes: list[bytes]) -> list[bytes]:
    store = wasmtime.Store()
    module = wasmtime.Module(store.engine, content)
    linker = wasmtime.Linker(store.engine)
    linker.define_unknown_imports_as_traps(module)
    exports = linker.instantiate(store, module).exports(store)
    outboxes = []
    for inbox in inboxes:
        exports["memory"].write(store, inbox, INBOX_OFFSET)
        exports["forkhunt_step"](store, len(inbox))
        outboxes.append(bytes(exports["memory"].read(store, 0, OUTBOX_LENGTH)))
    return outboxes


@pytest.mark.parametrize("probes", [None, ALL_PROBES])
def test_generated_programs_behave_like_the_originals(tmp_path, temporary_cache, probes):
    inboxes = [struct.pack("<I", number) for number in range(5)]
    for seed in range(100):
        content = generate_client(seed)
        instance = load_file(write_build(tmp_path, content).path, probes).start(1)
        assert [run_step(instance, inbox) for inbox in inboxes] == run_original(content, inboxes), (
            f"seed {seed}"
        )


def test_corrupt_modules_are_refused_or_run(tmp_path, temporary_cache):
    loaded_count = 0
    for seed in range(1500):
        generator = random.Random(seed)
        content = bytearray(assemble_client(f"(drop {generate_value(generator)})", HELPERS))
        for _ in range(generator.randint(1, 2)):
            offset = generator.randrange(len(content))
            length = generator.choices([1, 0, 2, len(content)], [20, 1, 1, 1])[0]
            content[offset : offset + length] = [
                generator.choice([0, 1, 2, 0x7F, 0x80, generator.randrange(256)])
            ]
        try:
            runtime = load_file(write_build(tmp_path, bytes(content)).path, ALL_PROBES)
        except InputError as error:
            assert str(error).isprintable(), f"seed {seed}"
            continue
        loaded_count += 1
        instance = runtime.start(1)
        assert (run_step(instance) is None) == bool(instance.get_failure()), f"seed {seed}"
    assert 100 < loaded_count < 1400


def test_decoder_knows_the_length_of_every_instruction_that_validates():
    engine = create_engine(multi_memory=False)
    sections = read_sections(
        bytes(
            wasmtime.wat2wasm("""(module (memory 1) (table 1 funcref) (global (mut i32) (i32.const 0))
            (elem func 0) (data "") (func (data.drop 0)))""")
        )
    )
    # Invalid if an instruction takes the start of it for an immediate.
    trailer = b"\xfd\x0c" + b"\xff" * 16 + b"\x0f\x0b"

    def is_valid(instruction: bytes) -> bool:
        block_end = b"\x0b" if instruction[0] in (2, 3, 4) else b""
        body = b"\1\1\x7f\0" + instruction + trailer + block_end
        try:
            wasmtime.Module.validate(
                engine, encode_module({**sections, Section.CODE: b"\1" + encode_sized(body)})
            )
        except wasmtime.WasmtimeError:
            return False
        return True

    opcodes = [bytes([opcode]) for opcode in range(0xFB)]
    opcodes += [
        bytes([prefix]) + encode_integer(subcode) for prefix in range(0xFB, 0xFF) for subcode in range(320)
    ]
    checked_count = 0
    for opcode in opcodes:
        candidates = (opcode + bytes(length) for length in (0, 1, 2, 3, 4, 8, 16))
        if instruction := next(filter(is_valid, candidates), None):
            checked_count += 1
            assert skip_instruction(instruction + trailer, 0) == len(instruction), instruction.hex()
    assert checked_count > 430
