"""Refusal of unsupported modules, and the cache of compiled code."""

import subprocess
import sys
from pathlib import Path

import pytest
import wasmtime
from wasm_harness import assemble_client, run_command, write_build

from forkhunt.files.host import HostError
from forkhunt.model.errors import InputError
from forkhunt.runtimes.loader import load_runtime

pytestmark = pytest.mark.slow


MEMORY = '(memory (export "memory") 3)'
INBOX = '(func (export "forkhunt_inbox") (result i32) (i32.const 0))'
STEP = '(func (export "forkhunt_step") (param i32) (result i64) (i64.const 0))'
VALID = MEMORY + INBOX + STEP
WASI = '(import "wasi_snapshot_preview1"'
ANSWER = assemble_client("(i32.store (i32.const 0) (i32.const 42))")


@pytest.mark.parametrize(
    ("fields", "expected_cause"),
    [
        (INBOX + STEP, "does not export the memory"),
        (MEMORY + STEP, "does not export the function 'forkhunt_inbox'"),
        (
            MEMORY + INBOX + '(func (export "forkhunt_step"))',
            r"type \(\) -> \(\), expected \(i32\) -> \(i64\)",
        ),
        (VALID + '(func (export "_initialize") (param i32))', "export '_initialize' has type"),
        ('(import "env" "open\\1b" (func))' + VALID, r"import 'env.open\\x1b' is not a function of wasi"),
        (f'{WASI} "random_get" (global i32))' + VALID, "is not a function"),
        (f'{WASI} "random_get" (func (result i32)))' + VALID, "random_get' has type"),
        (f'{WASI} "other" (func (result funcref)))' + VALID, "other' has type"),
        ('(memory (export "memory") 4097)' + INBOX + STEP, "initial memory of 268500992 bytes"),
        ('(memory (export "memory") 3 3 shared)' + INBOX + STEP, "threads"),
        ('(memory (export "memory") i64 3)' + INBOX + STEP, "memory64"),
        (VALID + "(memory 1)", "multiple memories"),
        (VALID + "(func (drop (i32.load 1 (i32.const 0))))", "corrupt or unsupported"),
        (VALID + "(func (param v128) (drop (i32x4.relaxed_trunc_f32x4_s (local.get 0))))", "relaxed SIMD"),
        (VALID + "(tag)", "exceptions"),
        (VALID + "(table 2000000 funcref)", "2000000 elements"),
        (
            VALID + "(table 1 funcref) (func $f (table.set (i32.const 0) (ref.null func)))",
            "'f' modifies a table",
        ),
        (
            VALID + "(table 1 funcref) (func (drop (table.grow (ref.null func) (i32.const 1))))",
            "modifies a table",
        ),
        (VALID + "(global (mut funcref) (ref.null func))", "mutable reference"),
        (VALID + "(global (mut i32) (i32.const 0))" * 1025, "more than 1024 mutable globals"),
        (VALID + '(data (i32.const 196607) "ab")', "segment is out of bounds"),
        (VALID + '(data (i32.mul (i32.const -3) (i32.const -65536)) "a")', "segment is out of bounds"),
        (VALID + '(data (i32.const -1) "ab")', "segment is out of bounds"),
        (VALID + "(table 1 funcref) (elem (i32.const 1) 0)", "segment is out of bounds"),
    ],
    ids=lambda value: value[-40:],
)
def test_unsupported_module_is_refused_with_its_cause(tmp_path, temporary_cache, fields, expected_cause):
    build = write_build(tmp_path, bytes(wasmtime.wat2wasm(f"(module {fields})")))
    with pytest.raises(InputError, match=f"{build.path}.*{expected_cause}"):
        load_runtime(build)


def test_unusable_file_is_refused_with_its_cause(tmp_path, temporary_cache):
    with pytest.raises(InputError, match="header"):
        load_runtime(write_build(tmp_path, f"(module {VALID})".encode()))
    with pytest.raises(InputError, match="unexpected end"):
        load_runtime(write_build(tmp_path, ANSWER[:-3]))
    build = write_build(tmp_path, ANSWER)
    with pytest.raises(HostError, match="SHA-256"):
        load_runtime(build._replace(digest="0" * 64))
    with pytest.raises(HostError, match="No such file"):
        load_runtime(build._replace(path=tmp_path / "absent.wasm"))


def test_declared_maximum_limits_growth(tmp_path, temporary_cache):
    content = wasmtime.wat2wasm(f"""(module (memory (export "memory") 3 5) {INBOX}
        (func (export "forkhunt_step") (param i32) (result i64)
            (i64.store (i32.const 0) (i64.extend_i32_s (memory.grow (i32.load (i32.const 0)))))
            (i64.const 64)))""")
    instance = load_runtime(write_build(tmp_path, bytes(content))).start(1)
    assert [run_command(instance, count)[0] for count in (3, 2**32 - 1, 2, 1, 0)] == [-1, -1, 3, -1, 5]


@pytest.mark.parametrize("pattern", ["*.cwasm", "*.json"])
@pytest.mark.parametrize("damage", ["delete", "truncate", "flip"])
def test_damaged_cache_entry_is_compiled_again(tmp_path, temporary_cache, pattern, damage):
    build = write_build(tmp_path, ANSWER)
    load_runtime(build)
    (path,) = temporary_cache.glob(pattern)
    content = path.read_bytes()
    path.unlink()
    if damage != "delete":
        path.write_bytes(
            content[:50] if damage == "truncate" else content[:-2] + bytes([content[-2] ^ 1, content[-1]])
        )
    assert run_command(load_runtime(build).start(1))[0] == 42
    assert path.read_bytes() == content


def test_one_of_many_processes_compiles(tmp_path, temporary_cache, go_probe_path):
    script = """
import sys
from pathlib import Path
from wasm_harness import load_file, run_step
from forkhunt.runtimes.wasm import compiler
rewrite_module = compiler.rewrite_module
compiler.rewrite_module = lambda *args, **options: print("compiling") or rewrite_module(*args, **options)
print(flush=True)
sys.stdin.read()
print(run_step(load_file(Path(sys.argv[1])).start(1)))
"""
    command = [sys.executable, "-c", script, go_probe_path]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    processes = [subprocess.Popen(command, cwd=Path(__file__).parent, text=True, **pipes) for _ in range(6)]
    for process in processes:
        process.stdout.readline()
    for process in processes:
        process.stdin.close()
    lines = [line for process in processes for line in process.stdout.read().splitlines()]
    assert [process.wait() for process in processes] == [0] * 6
    assert (lines.count("compiling"), len(lines), len(set(lines))) == (1, 7, 2)
