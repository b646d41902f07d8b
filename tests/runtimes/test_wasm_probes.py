"""The counters and switches of probed builds."""

import itertools
import operator
import struct

import numpy as np
import pytest
from wasm_harness import ALL_PROBES, load_file, run_command, run_step

from forkhunt.runtimes.debug_info.symbols import is_runtime_function
from forkhunt.runtimes.wasm.probes import OPERAND_HISTORY, Operator, Probes, Relation

STORE = "(i32.store (i32.const 0) (i32.const 1))"
BRANCHES = f"""
    (block $done (block $two (block $one (block $zero
        (br_table $zero $one $two $done (local.get $input)))
        (br $done))
        (br $done))
        {STORE})
    (if (i32.eq (local.get $input) (i32.const 4)) (then {STORE}))
    (block (br_if 0 (i32.ne (local.get $input) (i32.const 5))) {STORE})"""


def collect_blocks(runtime, *commands: int) -> frozenset[int]:
    runtime.clear_counters()
    instance = runtime.start(1)
    for command in commands:
        run_command(instance, command)
    instance.stop()
    return frozenset(runtime.tables.block_counts.nonzero()[0])


def load_comparison(load_client, bit_count, name, probes):
    kind = f"i{bit_count}"
    operands = f"({kind}.load (i32.const 65536)) ({kind}.load (i32.const 65544))"
    return load_client(f"(i32.store (i32.const 0) ({kind}.{name} {operands}))", probes=probes)


def compare_values(instance, left, right):
    return run_step(instance, struct.pack("<qq", left, right))[0]


def test_each_path_has_its_own_blocks(load_client):
    runtime = load_client(BRANCHES, probes=Probes.BLOCKS)
    block_sets = [collect_blocks(runtime, command) for command in range(6)]
    assert len(set(block_sets)) == 6
    assert collect_blocks(runtime, 0, 4) == block_sets[0] | block_sets[4]
    assert collect_blocks(runtime) == frozenset()
    assert runtime.boot_blocks.sum() == 1


def test_instances_share_the_count_of_a_loop(load_client):
    code = "(loop (br_if 0 (local.tee $input (i32.sub (local.get $input) (i32.const 1)))))"
    runtime = load_client(code, probes=Probes.BLOCKS)
    first, second = runtime.start(1), runtime.start(2)
    run_command(first, 70_000)
    run_command(runtime.restore(second.save()), 5)
    assert sorted(runtime.tables.block_counts)[-2:] == [2, 70_005]


def test_runtime_functions_have_no_sites(load_client):
    runtime = load_client(
        "(call $runtime.mallocgc (local.get $input))",
        f"(func $runtime.mallocgc (param $input i32) {BRANCHES})",
        probes=ALL_PROBES,
    )
    assert len({collect_blocks(runtime, command) for command in range(6)}) == 1
    assert runtime.sites.comparisons == runtime.sites.stores == []


@pytest.mark.parametrize("bit_count", [32, 64])
@pytest.mark.parametrize("comparison", list(Operator))
def test_switch_inverts_exactly_the_counted_relation(load_client, bit_count, comparison):
    name = comparison.name.lower()
    runtime = load_comparison(load_client, bit_count, name, ALL_PROBES)
    assert [(site.operator, site.bit_count) for site in runtime.sites.comparisons] == [
        (comparison, bit_count)
    ]
    operands = {
        Relation.GREATER: (2, 1),
        Relation.LESS_IF_SIGNED: (-1, 1),
        Relation.LESS_IF_UNSIGNED: (1, -1),
        Relation.LESS: (1, 2),
        Relation.EQUAL: (2, 2),
    }
    instance = runtime.start(1)
    for switch, (relation, pair) in itertools.product(Relation, operands.items()):
        if comparison <= Operator.NE and relation != Relation.EQUAL:
            relation = Relation.GREATER
        runtime.clear_counters()
        runtime.clear_switches()
        runtime.tables.comparison_switches[0, switch] = 1
        values = [value % (1 << bit_count) for value in pair] if name.endswith("_u") else pair
        assert compare_values(instance, *pair) == getattr(operator, name[:2])(*values) ^ (switch == relation)
        assert runtime.tables.comparison_counts[0].tolist() == [other == relation for other in Relation]


@pytest.mark.parametrize("condition", ["(local.get $input)", "(i32.eqz (i32.eqz (local.get $input)))"])
def test_branch_on_a_value_is_one_comparison_with_zero(load_client, condition):
    runtime = load_client(f"(if {condition} (then {STORE}))", probes=Probes.COMPARISONS)
    assert len(runtime.sites.comparisons) == 1
    runtime.tables.comparison_switches[0, Relation.GREATER] = 1
    assert [run_command(runtime.start(1), command)[0] for command in (0, 8)] == [0, 0]
    runtime.tables.comparison_switches[0] = [0, 0, 0, 0, 1]
    assert [run_command(runtime.start(1), command)[0] for command in (0, 8)] == [1, 1]


@pytest.mark.parametrize("bit_count", [32, 64])
def test_operands_are_recorded(load_client, bit_count):
    runtime = load_comparison(load_client, bit_count, "lt_u", Probes.OPERANDS)
    pairs = [(100, 100), (-3, 4), *((index, 1000) for index in range(OPERAND_HISTORY - 2)), (900, 20)]
    instance = runtime.start(1)
    for pair in pairs:
        compare_values(instance, *pair)
    expected = [[value % (1 << bit_count) for value in pair] for pair in [pairs[-1], *pairs[1:-1]]]
    assert runtime.tables.operands[0].tolist() == expected
    assert runtime.tables.operand_counts.tolist() == [len(pairs)]


def test_constants_include_the_bounds_of_a_range_check(load_client):
    code = """(drop (i32.le_u (i32.add (local.get $input) (i32.const -5210)) (i32.const 3)))
        (drop (i32.eq (i32.const -1) (local.get $input)))"""
    assert load_client(code, probes=Probes.BLOCKS).sites.list_constants() == [3, 5210, 5213, 2**32 - 1]


def test_switches_skip_one_store_or_call(load_client):
    runtime = load_client(
        f"{STORE} (call $write (i64.const 2)) (drop (call $get))",
        """(func $write (param i64) (i64.store (i32.const 8) (local.get 0)))
        (func $get (result i32) i32.const 0)""",
        probes=Probes.STORES | Probes.CALLS,
    )
    assert run_command(runtime.start(1))[:2] == (1, 2)
    runtime.tables.store_switches[0] = 1
    assert run_command(runtime.start(1))[:2] == (0, 2)
    runtime.clear_switches()
    runtime.tables.call_switches[0] = 1
    assert run_command(runtime.start(1))[:2] == (1, 0)
    assert (runtime.tables.store_counts.tolist(), runtime.tables.call_counts.tolist()) == ([3, 2], [3])


def test_boot_neither_reads_nor_changes_the_tables(go_probe_path):
    runtime = load_file(go_probe_path, ALL_PROBES)
    expected = run_step(load_file(go_probe_path).start(5))
    runtime.switch_bytes.fill(1)
    instance = runtime.start(5)
    assert runtime.switch_bytes.all() and not np.any(runtime.counter_bytes)
    runtime.clear_switches()
    assert run_step(instance) == expected


@pytest.mark.parametrize("probes", [None, *Probes])
def test_step_within_the_ordinary_fuel_limit_succeeds(load_client, probes):
    # An iteration costs 8 units without probes.
    code = f"(loop {STORE} (br_if 0 (local.tee $input (i32.sub (local.get $input) (i32.const 1)))) )"
    runtime = load_client(f"(block {code})", probes=probes)
    assert run_command(runtime.start(1), 24_900_000) is not None
    if probes is None:
        assert run_command(runtime.start(1), 25_100_000) is None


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
