"""Edge coverage of instrumented builds."""

import numpy as np
import pytest
from wasm_harness import run_command

from forkhunt.runtimes.interface import EDGE_MAP_SIZE
from forkhunt.runtimes.wasm.symbols import is_runtime_function

STORE = "(i32.store (i32.const 0) (i32.const 1))"
BRANCHES = f"""
    (block $done (block $two (block $one (block $zero
        (br_table $zero $one $two $done (local.get $input)))
        (br $done))
        (br $done))
        {STORE})
    (if (i32.eq (local.get $input) (i32.const 4)) (then {STORE}))
    (block (br_if 0 (i32.ne (local.get $input) (i32.const 5))) {STORE})"""


def collect_edges(runtime, *commands: int) -> frozenset[int]:
    instance = runtime.start(1)
    for command in commands:
        run_command(instance, command)
    edge_map = np.zeros(EDGE_MAP_SIZE, np.uint8)
    instance.collect_edges(edge_map)
    instance.stop()
    return frozenset(edge_map.nonzero()[0])


def test_each_path_has_its_own_edges(load_client):
    runtime = load_client(BRANCHES, instrumented=True)
    edge_sets = [collect_edges(runtime, command) for command in range(6)]
    assert len(set(edge_sets)) == 6
    assert collect_edges(runtime, 0, 4) == edge_sets[0] | edge_sets[4]
    assert collect_edges(runtime) == frozenset()


def test_plain_build_has_no_edges(load_client):
    assert collect_edges(load_client(BRANCHES), 1) == frozenset()


def test_collection_keeps_the_bits_of_the_map(load_client):
    instance = load_client(BRANCHES, instrumented=True).start(1)
    run_command(instance)
    edge_map = np.full(EDGE_MAP_SIZE, 2, np.uint8)
    instance.collect_edges(edge_map)
    assert set(edge_map) == {2, 3}


def test_runtime_functions_have_no_edges(load_client):
    runtime = load_client(
        "(call $runtime.mallocgc (local.get $input))",
        f"(func $runtime.mallocgc (param $input i32) {BRANCHES})",
        instrumented=True,
    )
    assert len({collect_edges(runtime, command) for command in range(6)}) == 1


def test_edges_beyond_the_map_wrap_around(load_client):
    runtime = load_client("(if (local.get $input) (then (nop)))" * EDGE_MAP_SIZE, instrumented=True)
    assert len(collect_edges(runtime, 1)) == EDGE_MAP_SIZE


def test_both_builds_run_out_of_fuel_at_the_same_point(load_client):
    # Logs the iteration count at every 256th iteration.
    code = """(loop $repeat
        (local.set $index (i32.add (local.get $index) (i32.const 1)))
        (if (i32.eqz (i32.and (local.get $index) (i32.const 255))) (then
            (i32.store (i32.const 0) (local.get $index))
            (drop (call $fd_write (i32.const 1) (i32.const 100) (i32.const 1) (i32.const 8)))))
        (br $repeat))"""
    logs = []
    for instrumented in (False, True):
        instance = load_client(code, r'(data (i32.const 104) "\04")', instrumented=instrumented).start(1)
        assert run_command(instance) is None
        logs.append(instance.read_log())
    assert logs[0] == logs[1] != b""


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("runtime.mallocgc", True),
        ("internal_runtime_maps.__Map_.Delete", True),
        ("_ZN4core5slice4sort8unstable7ipnsort17h5375b05e4c0b960bE", True),
        ("_RNvMs0_NtCsjS594RgRNR8_8dlmalloc8dlmallocINtB5_8DlmallocNtNtB7_3sys6SystemE6malloc", True),
        ("memcpy", True),
        ("nerova_client_core.__Node_.HandleMessage", False),
        ("github.com_team_client_internal_vote.Add", False),
        ("_ZN11nerova_core4vote7Support8add_vote17h62e3faf077a10158E", False),
        ("_RNvNtCs1abc_11nerova_core4vote3addNtCs3O6bguQwcd4_4core3fmt", False),
        ("free_block", False),
        ("", False),
    ],
)
def test_runtime_functions_are_recognized(name, expected):
    assert is_runtime_function(name) == expected
