"""The answers to WASI calls, as spec/abi.md lists them."""

import struct

import pytest
from wasm_harness import INBOX_OFFSET, run_command, run_step

END = 3 * 65536
EBADF, EFAULT, EINVAL, ENOSYS = 8, 21, 28, 52
READ_CLOCKS = """
    (drop (call $clock_time_get (i32.const 0) (i64.const 0) (i32.const 0)))
    (drop (call $clock_time_get (i32.const 1) (i64.const 0) (i32.const 8)))"""


def format_arguments(*arguments: int | str) -> str:
    return " ".join(value if isinstance(value, str) else f"(i32.const {value})" for value in arguments)


@pytest.mark.parametrize(
    ("name", "arguments", "expected_error"),
    [
        ("clock_time_get", (0, "(i64.const 0)", END - 8), 0),
        ("clock_time_get", (0, "(i64.const 0)", END - 7), EFAULT),
        ("clock_time_get", (4, "(i64.const 0)", 8), EINVAL),
        ("clock_res_get", (1, -1), EFAULT),
        ("random_get", (END - 5, 5), 0),
        ("random_get", (END - 5, 6), EFAULT),
        ("random_get", (8, -1), EFAULT),
        ("args_sizes_get", (8, END - 3), EFAULT),
        ("environ_sizes_get", (END - 3, 8), EFAULT),
        ("environ_sizes_get", (8, 12), 0),
        ("fd_write", (3, 8, 1, 8), EBADF),
        ("fd_write", (1, END - 7, 1, 8), EFAULT),
        ("fd_write", (1, 8, 1 << 29, 8), EFAULT),
        ("fd_write", (1, 1000, 1, 8), EFAULT),
        ("fd_write", (1, 8, 1, END - 3), EFAULT),
        ("poll_oneoff", (8, 8, 0, 8), EINVAL),
        ("poll_oneoff", (END - 47, 8, 1, 8), EFAULT),
        ("poll_oneoff", (8, END - 31, 1, 8), EFAULT),
        ("poll_oneoff", (8, 8, 1, END - 3), EFAULT),
        ("fd_read", (0, 8, 1, 8), EBADF),
        ("fd_prestat_get", (3, 8), EBADF),
        ("path_open", (3, 0, 8, 1, 0, "(i64.const -1)", "(i64.const -1)", 0, 8), EBADF),
        ("sock_accept", (3, 0, 8), EBADF),
        ("proc_raise", (9,), ENOSYS),
        ("sched_yield", (), 0),
    ],
)
def test_error_codes(load_client, name, arguments, expected_error):
    runtime = load_client(
        f"(i32.store (i32.const 0) (call ${name} {format_arguments(*arguments)}))",
        r'(data (i32.const 1000) "\ff\ff\02\00\02\00\00\00")',  # An iovec that ends one byte too late.
    )
    assert run_command(runtime.start(1))[0] == expected_error


def test_monotonic_clock_never_goes_back_but_the_wall_clock_can(load_client):
    instance = load_client(READ_CLOCKS).start(1)
    assert run_command(instance, monotonic_ns=500, wall_ns=900)[:2] == (900, 500)
    assert run_command(instance, monotonic_ns=400, wall_ns=100)[:2] == (100, 500)


def encode_subscription(user_data: int, timeout: int, *, clock_id=1, is_absolute=False, tag=0) -> bytes:
    return struct.pack("<QQQQQQ", user_data, tag, clock_id, timeout, 0, is_absolute)


@pytest.mark.parametrize(
    ("subscriptions", "expected_clocks", "expected_event"),
    [
        ([encode_subscription(1, 70), encode_subscription(2, 30)], (9030, 530), (2, 0)),
        ([encode_subscription(3, 9005, clock_id=0, is_absolute=True)], (9005, 505), (3, 0)),
        ([encode_subscription(4, 100, is_absolute=True)], (9000, 500), (4, 0)),
        ([encode_subscription(5, 2**64 - 1)], (2**63 - 1, 2**63 - 1), (5, 0)),
        ([encode_subscription(6, 70), encode_subscription(7, 0, tag=1)], (9000, 500), (7, EBADF | 1 << 16)),
    ],
)
def test_sleep_advances_both_clocks(load_client, subscriptions, expected_clocks, expected_event):
    arguments = format_arguments(INBOX_OFFSET, 32, len(subscriptions), 16)
    instance = load_client(f"(drop (call $poll_oneoff {arguments})) {READ_CLOCKS}").start(1)
    values = struct.unpack("<8q", run_step(instance, b"".join(subscriptions), 500, 9000))
    assert (values[:2], values[2], values[4:6]) == (expected_clocks, 1, expected_event)


def test_random_bytes_depend_only_on_the_seed_and_never_repeat(load_client):
    runtime = load_client("(drop (call $random_get (i32.const 0) (i32.const 61)))")

    def draw_words(seed: int) -> list[int]:
        instance = runtime.start(seed)
        outputs = [run_command(instance) for _ in range(3)]
        instance.stop()
        assert all(0 <= output[7] < 1 << 40 for output in outputs)
        return [word for output in outputs for word in output[:7]]

    seeds = [*range(200), 2**63 - 1]
    words = [word for seed in seeds for word in draw_words(seed)]
    assert len(set(words)) == len(words)
    assert words == [word for seed in seeds for word in draw_words(seed)]


def test_log_keeps_the_latest_bytes(load_client):
    instance = load_client(f"""
        (i32.store (i32.const 100) (i32.const {INBOX_OFFSET})) (i32.store (i32.const 104) (local.get 0))
        (drop (call $fd_write (i32.const 1) (i32.const 100) (i32.const 1) (i32.const 0)))""").start(1)
    text = b"".join(b"%d " % number for number in range(20_000))
    for chunks in ([b"abc", b"de"], [text[:10_000], text[10_000:20_001]], [text], [b"", b"f"]):
        for chunk in chunks:
            assert run_step(instance, chunk)[:4] == struct.pack("<I", len(chunk))
        assert instance.read_log() == b"".join(chunks)[-16384:]
        assert instance.read_log() == b""
