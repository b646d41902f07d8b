"""Scripts reach exact thresholds, full tallies, long repetitions, near-equal values and repeated crashes."""

from pathlib import Path
from random import Random

import pytest

from forkhunt.fuzzer.scripts.execution import Placement, ScriptExecutor
from forkhunt.fuzzer.scripts.sampling import ItemSampler
from forkhunt.model.scripts import Item, Script, apply_edit
from forkhunt.protocols.bft.scripts import rounds
from forkhunt.protocols.bft.scripts.grammar import Share
from forkhunt.protocols.bft.scripts.lock_histories import generate_lock_history
from forkhunt.protocols.bft.scripts.operations import (
    SILENT_ROUND_CHANGE,
    _create_entries,
    create_full_decision,
    create_step_crash,
)
from forkhunt.protocols.nerova.inputs.addresses import ADDRESS_STYLES
from forkhunt.runtimes.work_clock import WORK_PER_SECOND

pytestmark = pytest.mark.slow


BENCHMARKS = Path(__file__).parents[2] / "benchmarks"
KINDS, SET_D = BENCHMARKS / "patches/kinds", BENCHMARKS / "bug_sets/d"
HARD = BENCHMARKS / "bug_sets/hard"
PLAIN_SETUP = Item("setup", {"layout": 1})


@pytest.fixture
def sampler(clean_simulator):
    sampler = ItemSampler(Random(1), clean_simulator.protocol.script_grammar)
    sampler.reset_swarm(0.0)
    return sampler


@pytest.fixture
def assert_any_forks(build_clients, load_engine, clean_simulator):
    def assert_any_script_forks(patch, client, scripts, *, is_within_budget=True):
        """`scripts` are (setup, operations) pairs, and `client` has `patch`."""
        executor = ScriptExecutor(simulator := load_engine(build_clients(patches=[patch])).simulator)
        other = "go" if client != "go" else "c"
        executions = (
            executor.run_script(
                Script(setup, tuple(operations), is_within_budget),
                Placement(client, other, other),
                WORK_PER_SECOND,
                completes_fork=True,
            )
            for setup, operations in scripts
        )
        fork = next((execution for execution in executions if execution.result.divergences), None)
        assert fork is not None
        assert simulator.run(fork.export_scenario()).divergences
        assert not clean_simulator.run(fork.export_scenario()).divergences

    return assert_any_script_forks


def generate_setups(protocol, sampler, count):
    return [protocol.generate_setup(sampler, is_within_budget=True) for _ in range(count)]


def test_generated_setups_stay_within_the_fault_budget(clean_simulator, sampler):
    protocol, byzantine_counts = clean_simulator.protocol, set()
    for setup in generate_setups(protocol, sampler, 1000):
        scenario = protocol.create_roles(Script(setup, (), is_within_budget=True)).scenario
        assert 3 * sum(scenario.stakes[node] for node in scenario.byzantine) < sum(scenario.stakes) < 1 << 64
        byzantine_counts.add(len(scenario.byzantine))
    assert max(byzantine_counts) > 32


def test_generated_stakes_expose_a_rounded_threshold(clean_simulator, sampler, assert_any_forks):
    operations = (
        Item("cast", {"node": 1, "step": 1, "voters": 1}),
        SILENT_ROUND_CHANGE,
        Item("cast", {"node": 2, "step": 1, "slot": 2, "is_quorum": 1, "voters": 1}),
        Item("catch_up", {}, (Item("commit", {"share": Share.BELOW_QUORUM, "slot": 1, "round": -1}),)),
    )
    setups = generate_setups(clean_simulator.protocol, sampler, 500)
    patch = SET_D / "quorum-threshold-in-floating-point/bug.patch"
    assert_any_forks(patch, "rust", ((setup, operations) for setup in setups if "scale" in setup.fields))


@pytest.mark.parametrize(
    ("patch", "client"),
    [
        (SET_D / "full-tally-table-merges-values/bug.patch", "go"),
        (KINDS / "tally-slot-keeps-power.patch", "c"),
        (KINDS / "commit-from-two-peers-trusted.patch", "c"),
    ],
    ids=["last slot", "first slot", "peers"],
)
def test_many_byzantine_nodes_overflow_a_tally_or_confirm_a_commit(
    clean_simulator, sampler, assert_any_forks, patch, client
):
    protocol, setup = clean_simulator.protocol, PLAIN_SETUP.replace_fields(node_count=15)
    script = Script(setup, (), is_within_budget=True)
    assert_any_forks(
        patch, client, ((setup, protocol.generate_operations(sampler, script)) for _ in range(300))
    )


@pytest.mark.parametrize("bug", ["duplicate-filter-of-1024-votes", "verification-stops-after-1024-failures"])
def test_votes_are_repeated_beyond_1024(sampler, assert_any_forks, bug):
    scripts = ((PLAIN_SETUP, rounds.generate_false_decision(sampler)) for _ in range(20_000))
    floods = (
        script for script in scripts if any({"rounds", "copies"} & item.fields.keys() for item in script[1])
    )
    assert_any_forks(KINDS / f"{bug}.patch", "c", floods)


def test_lock_history_repeats_timeouts(sampler, assert_any_forks):
    scripts = ((PLAIN_SETUP, generate_lock_history(sampler)) for _ in range(3000))
    long_scripts = (script for script in scripts if sum(item.kind == "timer" for item in script[1]) > 32)
    assert_any_forks(KINDS / "lock-dropped-after-32-resends.patch", "c", long_scripts)


def test_lock_history_fills_the_table_of_blocks(sampler, assert_any_forks):
    scripts = ((PLAIN_SETUP, generate_lock_history(sampler)) for _ in range(10_000))
    long_scripts = (script for script in scripts if sum("variants" in item.fields for item in script[1]) > 8)
    assert_any_forks(KINDS / "lock-dropped-with-33rd-block.patch", "c", long_scripts)


def test_decided_block_can_exceed_32_kib(sampler, assert_any_forks):
    # The crash keeps the truncation of the log, which would otherwise restore the lock.
    crash = Item("crash", {"disk": 2})
    scripts = ((PLAIN_SETUP, (create_full_decision(sampler), crash)) for _ in range(1000))
    assert_any_forks(KINDS / "long-commit-read-as-corrupt.patch", "c", scripts)


def test_second_crash_interrupts_the_recovery(sampler, assert_any_forks):
    def generate_script(seed):
        operations = Item("cast"), create_step_crash(sampler), Item("votes"), Item("cast", {"slot": 2})
        return PLAIN_SETUP.replace_fields(seed=seed), operations

    assert_any_forks(SET_D / "log-repair-rewrites-in-place/bug.patch", "c", map(generate_script, range(1500)))


def test_signature_with_a_wrong_last_byte_is_sent(assert_any_forks):
    entries = Item("entries", {"signature": 5})
    block = Item("block", {"share": Share.NONE}, (entries,))
    operations = Item("decide"), Item("decide", {}, (block,))
    patch = KINDS / "signature-compares-seven-bytes.patch"
    assert_any_forks(patch, "c", [(Item("setup"), operations)], is_within_budget=False)


def test_many_edits_keep_all_but_the_last_byte():
    random, data = Random(1), bytes(100)
    edited = [apply_edit(data, random.getrandbits(32)) for _ in range(1000)]
    assert sum(item != data and item[:-1] == data[:-1] for item in edited) > 100


@pytest.mark.parametrize(
    ("patch", "client"),
    [
        (HARD / "restart-takes-round-from-lock/bug.patch", "rust"),
        (HARD / "justification-round-from-first-vote/bug.patch", "c"),
    ],
    ids=["precommit of an earlier round", "false valid round"],
)
def test_lock_history_probes_the_order_of_rounds(sampler, assert_any_forks, patch, client):
    assert_any_forks(patch, client, ((PLAIN_SETUP, generate_lock_history(sampler)) for _ in range(500)))


def test_previous_height_leaves_a_late_lock_in_the_log(clean_simulator, sampler, assert_any_forks):
    script = Script(setup := PLAIN_SETUP.replace_fields(height=2), (), is_within_budget=True)
    scripts = ((setup, clean_simulator.protocol.generate_operations(sampler, script)) for _ in range(500))
    assert_any_forks(KINDS / "replay-prefers-older-height-lock.patch", "go", scripts)


@pytest.mark.parametrize(
    ("bug", "client"), [("repair-truncates-intact-record", "c"), ("torn-header-drops-intact-record", "go")]
)
def test_interrupted_round_tears_the_record_after_a_vote(sampler, assert_any_forks, bug, client):
    scripts = ((PLAIN_SETUP, rounds.generate_interrupted_round(sampler)) for _ in range(1000))
    assert_any_forks(HARD / bug / "bug.patch", client, scripts)


@pytest.mark.parametrize(
    "patch",
    [KINDS / "cutoff-kept-while-ranking-equal.patch", HARD / "snapshot-misses-replaced-member/bug.patch"],
    ids=["equal ranking", "equal total"],
)
def test_stakes_cross_the_limit_on_validators(clean_simulator, sampler, assert_any_forks, patch):
    # Of four validators, this limit keeps two.
    script = Script(setup := Item("setup", {"max_validators": 62}), ())
    assert clean_simulator.protocol.create_roles(script).scenario.genesis.max_validators == 2
    scripts = ((setup, clean_simulator.protocol.generate_operations(sampler, script)) for _ in range(1000))
    assert_any_forks(patch, "c", scripts, is_within_budget=False)


@pytest.mark.parametrize("bug", ["self-transfer-test-stops-at-zero", "beneficiary-test-ignores-case"])
def test_an_address_style_defeats_a_text_comparison(assert_any_forks, bug):
    transfer_and_close = Item("transaction", {}, (Item("step"), Item("step", {"kind": 3})))
    transfer = Item("transaction", {"sender": 2})
    operations = [Item("decide", {}, (Item("block", {}, (transfer, transfer_and_close)),))]
    scripts = ((Item("setup", {"address_style": index}), operations) for index in range(len(ADDRESS_STYLES)))
    assert_any_forks(HARD / bug / "bug.patch", "c", scripts, is_within_budget=False)


def test_signatures_are_exchanged_between_entries(assert_any_forks):
    block = Item("block", {"share": Share.NONE}, (Item("entries", {"signature": 6}),))
    scripts = [(Item("setup"), (Item("decide"), Item("decide", {}, (block,))))]
    assert_any_forks(HARD / "signatures-verified-by-sum/bug.patch", "c", scripts, is_within_budget=False)


def test_padding_entries_have_at_most_two_defects(sampler):
    for _ in range(200):
        sampler.reset_swarm()
        assert len(_create_entries(sampler).fields.keys() - {"signers", "is_first"}) <= 2
