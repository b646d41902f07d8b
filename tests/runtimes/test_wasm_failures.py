"""A misbehaving client fails its step, with a stable cause, and harms nothing else."""

from pathlib import Path

import pytest
import wasmtime
from wasm_harness import ALL_PROBES, load_file, run_command, run_step, write_build

from forkhunt.model.abi import OUTBOX_CAPACITY
from forkhunt.runtimes.loader import load_runtime

END = 3 * 65536
OUT_OF_BOUNDS = "trap: memory out of bounds in step"
OUT_OF_FUEL = "out of fuel: a step used more than 200000000 units"
INVALID_OUTBOX = f"invalid outbox: it is outside the memory or exceeds {OUTBOX_CAPACITY} bytes"
GROW = "(drop (memory.grow (i32.const 1000)))"
DECLARATIONS = """
    (data $segment "abcd")
    (func $recurse (call $recurse))
    (func $tail (return_call $tail))
    (func $free (unreachable))
    (func $caller (call $free))"""


def format_call(name: str, *arguments: int) -> str:
    return f"({name} {' '.join(f'(i32.const {value})' for value in arguments)})"


def format_loop(body: str) -> str:
    return f"(loop $repeat {body} (br $repeat))"


FAILURES = {
    "unreachable": ("(unreachable)", "trap: unreachable in step"),
    "runtime frame": ("(call $caller)", "trap: unreachable in caller"),
    "division": (f"(drop {format_call('i32.div_u', 1, 0)})", "trap: integer division by zero in step"),
    "exit": (format_call("call $proc_exit", 0), "exit with code 0 in step"),
    "store": (format_call("i32.store", END - 3, 1), OUT_OF_BOUNDS),
    "load": (f"(drop {format_call('i32.load8_u', END)})", OUT_OF_BOUNDS),
    "fill": (format_call("memory.fill", END - 99_999, 1, 100_000), OUT_OF_BOUNDS),
    "empty fill": (format_call("memory.fill", END + 1, 1, 0), OUT_OF_BOUNDS),
    "wrapping fill": (format_call("memory.fill", -8, 1, 16), OUT_OF_BOUNDS),
    "copy target": (format_call("memory.copy", END - 999, 0, 1000), OUT_OF_BOUNDS),
    "copy source": (format_call("memory.copy", 0, END - 999, 1000), OUT_OF_BOUNDS),
    "init": (format_call("memory.init $segment", END - 3, 0, 4), OUT_OF_BOUNDS),
    "loop": (format_loop(""), OUT_OF_FUEL),
    "tail calls": ("(call $tail)", OUT_OF_FUEL),
    "fill loop": (GROW + format_loop(format_call("memory.fill", 0, 1, 60_000_000)), OUT_OF_FUEL),
    "copy loop": (GROW + format_loop(format_call("memory.copy", 0, 9, 60_000_000)), OUT_OF_FUEL),
    "grow loop": (format_loop(GROW), OUT_OF_FUEL),
    "yield loop": (format_loop("(drop (call $sched_yield))"), OUT_OF_FUEL),
    "random loop": (
        GROW + format_loop(f"(drop {format_call('call $random_get', 0, 60_000_000)})"),
        OUT_OF_FUEL,
    ),
    "write loop": (
        GROW + format_loop(f"(drop {format_call('call $fd_write', 1, 1024, 7_000_000, 0)})"),
        OUT_OF_FUEL,
    ),
    "recursion": ("(call $recurse)", "call stack exhausted"),
    "allocation": (
        "(loop $grow (br_if $grow (i32.ge_s (memory.grow (i32.const 1)) (i32.const 0)))) (unreachable)",
        "out of memory: the limit is 268435456 bytes",
    ),
    "outbox range": (f"(return (i64.const {(END - 4) << 32 | 8}))", INVALID_OUTBOX),
    "outbox wrap": ("(return (i64.const 0xfffffff800000010))", INVALID_OUTBOX),
    "outbox size": (f"{GROW} (return (i64.const {OUTBOX_CAPACITY + 8}))", INVALID_OUTBOX),
}


@pytest.mark.parametrize(("code", "expected_line"), FAILURES.values(), ids=FAILURES)
def test_failure_has_a_stable_cause_and_leaves_the_slot_usable(load_client, code, expected_line):
    runtime = load_client(f"(if (local.get $input) (then {code}))", DECLARATIONS)
    for _ in range(2):
        instance = runtime.start(1)
        assert run_command(instance, 0) == (0,) * 8
        assert run_command(instance, 1) is None
        assert run_command(instance, 0) is None
        assert instance.get_failure().splitlines()[0] == expected_line
        instance.stop()


def test_bulk_operations_reach_the_last_byte(load_client):
    runtime = load_client(
        format_call("memory.fill", END - 1000, 7, 1000)
        + format_call("memory.init $segment", END - 4, 0, 4)
        + format_call("memory.copy", END, END, 0)
        + format_call("memory.copy", 0, END - 8, 8),
        DECLARATIONS,
    )
    assert run_step(runtime.start(1))[:8] == b"\7\7\7\7abcd"


def test_failure_shows_the_last_log_line_and_backtrace_as_text(load_client):
    runtime = load_client(
        f"(drop {format_call('call $fd_write', 2, 100, 1, 0)}) (call $caller)",
        DECLARATIONS + r'(data (i32.const 100) "\6c\00\00\00\10\00\00\00first\nsecond\1b[m\n")',
    )
    instance = runtime.start(1)
    assert run_step(instance) is None
    assert instance.read_log() == b"first\nsecond\x1b[m\n"
    assert instance.get_failure().splitlines()[1:5] == [
        "log: second?[m",
        "  at free",
        "  at caller",
        "  at step",
    ]


def test_rust_names_are_demangled_without_their_hashes(load_client):
    runtime = load_client(
        "(call $_ZN4node4vote17h0123456789abcdefE)",
        """(func $_ZN4node4vote17h0123456789abcdefE (call $_RNvNtCs3O6bguQwcd4_4core9panicking5panic))
        (func $_RNvNtCs3O6bguQwcd4_4core9panicking5panic (unreachable))""",
    )
    instance = runtime.start(1)
    assert run_step(instance) is None
    expected = ["trap: unreachable in node::vote", "  at core::panicking::panic", "  at node::vote"]
    assert instance.get_failure().splitlines()[:3] == expected


@pytest.mark.parametrize(
    "declaration", ['(func $boot (export "_initialize") {})', "(func $boot {}) (start $boot)"]
)
def test_failed_initialization_fails_the_first_step(load_client, declaration):
    runtime = load_client("", declaration.format("(unreachable)"))
    for instance in (runtime.start(1), runtime.restore(runtime.start(2).save())):
        assert run_step(instance, bytes(131072)) is None
        assert instance.get_failure().startswith("trap: unreachable in boot\n")


@pytest.mark.parametrize("page_count", [0, 2])
def test_inbox_outside_the_memory_fails_the_first_step(tmp_path, temporary_cache, page_count):
    content = wasmtime.wat2wasm(f"""(module (memory (export "memory") {page_count} {page_count})
        (func (export "forkhunt_inbox") (result i32) (i32.const 1))
        (func (export "forkhunt_step") (param i32) (result i64) (i64.const 0)))""")
    instance = load_runtime(write_build(tmp_path, bytes(content))).start(1)
    assert run_step(instance, bytes(131072)) is None
    assert instance.get_failure().startswith("invalid inbox")


@pytest.mark.parametrize("probes", [None, ALL_PROBES])
def test_recursion_limit_is_the_logical_one(load_client, probes):
    # $descend is charged 64 bytes, 8 for its parameter and 1 for its 15 bytes of code.
    runtime = load_client(
        "(call $descend (local.get $input))",
        """(func $descend (param i32)
            (br_if 0 (i32.eqz (local.get 0))) (call $descend (i32.sub (local.get 0) (i32.const 1))))""",
        probes=probes,
    )
    deepest = (2 << 20) // 73 - 3
    assert run_command(runtime.start(1), deepest) is not None
    assert run_command(runtime.start(1), deepest + 2) is None


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        (b"panic", "in main.indexPastEnd\nlog: panic: runtime error: index out of range [5] with length 1\n"),
        (b"recurse", "call stack exhausted\n"),
        (b"allocate", "out of "),
        (b"spin", OUT_OF_FUEL),
        (b"deadlock", "log: fatal error: all goroutines are asleep"),
    ],
)
def test_go_failures(go_probe_path: Path, command, expected_text):
    runtime = load_file(go_probe_path)
    instance = runtime.start(1)
    expected_outbox = run_step(runtime.start(1))
    assert run_step(instance, command) is None
    assert expected_text in instance.get_failure()
    instance.stop()
    assert expected_outbox is not None
    assert run_step(runtime.start(1)) == expected_outbox


@pytest.mark.parametrize(
    "message",
    [
        "thread '<unnamed>' panicked at 'no quorum', src/lib.rs:3:5",
        "thread 'main' panicked at src/lib.rs:3:5:\nno quorum",
        "thread '<unnamed>' (1) panicked at src/lib.rs:3:5:\nno quorum",
    ],
)
def test_failure_shows_the_message_of_the_default_rust_panic_hook(load_client, message):
    log = f"started\n{message}\nnote: run with `RUST_BACKTRACE=1`\n".encode()
    data = (108).to_bytes(4, "little") + len(log).to_bytes(4, "little") + log
    escaped = "".join(f"\\{byte:02x}" for byte in data)
    runtime = load_client(
        f"(drop {format_call('call $fd_write', 2, 100, 1, 0)}) (unreachable)",
        f'(data (i32.const 100) "{escaped}")',
    )
    instance = runtime.start(1)
    assert run_step(instance) is None
    assert instance.get_failure().splitlines()[1] == "log: " + message.replace("\n", " ")


def test_backtrace_has_the_innermost_20_frames(load_client):
    instance = load_client("(call $recurse)", DECLARATIONS).start(1)
    assert run_step(instance) is None
    assert instance.get_failure().splitlines()[1:] == ["  at recurse"] * 20
