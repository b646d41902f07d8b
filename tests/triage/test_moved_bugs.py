"""A release that only moves the trigger of a bug is no fix, and the true fix of the same bug is one."""

import hashlib
from pathlib import Path
from random import Random

import msgspec
import pytest
from fix_harness import Verification, verify_report
from msgspec import structs
from test_causes import find_candidates, load_witness
from test_fix_evidence import C_CAUSE, GATE_INPUTS, RARE_ID, verify_scenario
from test_report_doubts import find_report

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.engine.local import create_engine
from forkhunt.files.loading import load_scenario
from forkhunt.fuzzer.neighbors import NeighborGenerator
from forkhunt.model.build import Build
from forkhunt.model.finding import Cause
from forkhunt.model.fixes import FixTarget
from forkhunt.model.scenario import Drop, Match, Scenario, Submit
from forkhunt.model.work import RECHECK_EVENT_BUDGET
from forkhunt.protocols.nerova.inputs.genesis import NerovaGenesis
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction

pytestmark = pytest.mark.slow


TENDERMINT_INPUTS = Path(__file__).parents[1] / "tendermint"
QUORUM_PATCH = CLIENTS_DIRECTORY / "tendermint" / "patches" / "malachite-quorum.patch"


def create_transfer_scenario(amount):
    transfer = Submit(transaction=Transaction(steps=(BatchStep(amount=amount),)))
    return structs.replace(RARE_ID, rules=(transfer,))


@pytest.fixture
def load_builds(build_clients, load_engine):
    def load_patched(*patches, **options):
        """Each of `patches` is a path, or the name of one in `GATE_INPUTS`."""
        paths = [GATE_INPUTS / f"{item}.patch" if isinstance(item, str) else item for item in patches]
        return dict(load_engine(build_clients(patches=paths, **options)).simulator.builds)

    return load_patched


@pytest.fixture
def edit_patch(tmp_path_factory):
    def replace_text(name, old_text, new_text):
        content, path = (GATE_INPUTS / f"{name}.patch").read_text(), tmp_path_factory.mktemp("patch") / name
        path.write_text(content.replace(old_text, new_text))
        return path.rename(path.with_suffix(".patch"))

    return replace_text


@pytest.mark.parametrize(
    ("condition", "pause_ms"),
    [("lateness > 1150 && lateness < 1300", 400), ("lateness > 1000", 1200), ("lateness > 500", 4000)],
    ids=["window", "threshold", "distant_threshold"],
)
@pytest.mark.parametrize("stakes", [(10, 10, 10, 10), (1, 1, 1000, 1)], ids=["equal", "sole_proposer"])
def test_longer_timeout_is_no_fix(load_builds, edit_patch, condition, pause_ms, stakes):
    lateness = "node->timers.pause_lateness_ms"
    bug = edit_patch(
        "timer-lateness", f"{lateness} == 1237", condition.replace("lateness", f"(int64_t){lateness}")
    )
    timeout = edit_patch("longer-pause", "{130, 0}", f"{{{pause_ms}, 0}}")
    scenario = structs.replace(load_scenario(GATE_INPUTS / "pause-1337.toml"), stakes=stakes)
    assert not verify_scenario(load_builds(bug), load_builds(bug, timeout), scenario).is_fixed
    assert verify_scenario(load_builds(bug), load_builds(timeout), scenario).is_fixed


def test_fix_of_a_frequent_bug_is_no_fix_of_a_rare_one_in_native_builds(load_builds, edit_patch):
    # Native builds have another timing, and so other block ids.
    bug = edit_patch("parent-id-reward", "0xFC6028", "0x97B4A8")
    old = load_builds(bug, "timestamp-reward", runtime="native")
    result = verify_scenario(old, load_builds(bug, "later-timestamp", runtime="native"))
    assert not result.is_fixed
    fixed = verify_scenario(old, load_builds("later-timestamp", runtime="native"))
    fixed.assert_needs_one_closure("weak_evidence")


@pytest.mark.parametrize(
    "condition",
    ["(block->parent_id.low & 0xFFFFFF) == 0x7572FB", "block->timestamp / 10 == 180000000028"],
    ids=["id", "time_window"],
)
def test_rare_bug_at_height_2_is_not_fixed_with_the_frequent_one(load_builds, edit_patch, condition):
    bug = edit_patch("parent-id-reward", "(block->parent_id.low & 0xFFFFFF) == 0xFC6028", condition)
    old = load_builds(bug, "timestamp-reward", runtime="native")
    new = load_builds(bug, "timestamp-plus-37", runtime="native")
    scenario = structs.replace(RARE_ID, heights=4, clients=("go", "c"), stakes=(9, 10))
    assert not verify_scenario(old, new, scenario).is_fixed


@pytest.mark.parametrize(
    "condition",
    ["block->height % 4 == 0", "(block_id.low & 0xF) == 0x3"],
    ids=["height", "block_id"],
)
def test_fix_that_discards_the_faulty_files_is_fixed(load_builds, edit_patch, condition):
    bug = edit_patch("snapshot-stake", "(block_id.low & 0xFFFFFF) == 0x1B2BE3", condition)
    new, scenario = (
        load_builds("later-timestamp", "other-checksum-key"),
        load_scenario(GATE_INPUTS / "restart-at-4.toml"),
    )
    assert verify_scenario(load_builds(bug), new, scenario).is_fixed


def test_fix_of_one_form_is_no_fix_of_another_bug_in_the_same_finding(load_builds):
    old = load_builds("parent-id-reward", "rare-credit")
    forms = tuple(
        find_candidates(create_engine("nerova", old), scenario)[0]
        for scenario in (create_transfer_scenario(9173), RARE_ID)
    )
    unfixed, fixed = (
        Verification("nerova", old, load_builds(*patches, "later-timestamp"), FixTarget(C_CAUSE, forms))
        for patches in (["parent-id-reward"], [])
    )
    assert not unfixed.is_fixed
    fixed.assert_needs_one_closure("weak_evidence")


@pytest.mark.parametrize(
    ("patches", "is_true_fix"),
    [([], True), ([QUORUM_PATCH, TENDERMINT_INPUTS / "late-precommit.patch"], False)],
    ids=["true_fix", "postponed_vote"],
)
def test_rule_monitor_finds_a_postponed_vote_of_a_script_of_one_seed(load_builds, patches, is_true_fix):
    old, new = (load_builds(*items, protocol="tendermint") for items in ([QUORUM_PATCH], patches))
    scenario = load_scenario(TENDERMINT_INPUTS / "quorum-script.toml")
    result = verify_scenario(old, new, scenario, Cause("", "", ("malachite",), is_fork=True))
    if is_true_fix:
        result.assert_needs_one_closure("weak_evidence")
    else:
        assert result.get_clients("blocking_report") == ("malachite",)


@pytest.mark.parametrize("is_expected_fixed", [True, False], ids=["true_fix", "rebuild_of_the_correct_one"])
@pytest.mark.parametrize(
    ("clients", "violators"),
    [
        (("cometbft", "malachite"), ("malachite", "cometbft")),
        (("cometbft", "malachite"), ("cometbft", "malachite")),
        (("cometbft",), ("cometbft", "malachite")),
    ],
    ids=["faulty_node", "correct_node", "only_the_correct_one_named"],
)
def test_fix_of_one_of_the_alternative_suspects_of_a_violation_is_fixed(
    load_builds, monkeypatch, tmp_path, clients, violators, is_expected_fixed
):
    old, new = (load_builds(*items, protocol="tendermint") for items in ([QUORUM_PATCH], []))
    if not is_expected_fixed:
        (path := tmp_path / "cometbft.wasm").write_bytes(
            content := old["cometbft"].path.read_bytes() + b"\0\2\1x"
        )
        new = old | {"cometbft": Build(hashlib.sha256(content).hexdigest(), "wasm", path)}
    protocol_type = type(create_engine("tendermint", old).simulator.protocol)
    find_violations = protocol_type.find_violations

    def add_suspect(*arguments):
        """Any voter can be at fault, as with the single leader rule of a daemon."""
        violations = find_violations(*arguments)
        return [
            structs.replace(item, client=violators[0], other_suspects=violators[1:]) for item in violations
        ]

    monkeypatch.setattr(protocol_type, "find_violations", add_suspect)
    scenario = Scenario(
        version=1,
        protocol="tendermint",
        heights=1,
        clients=("malachite",) * 2,
        stakes=(1, 1),
        rules=(Drop(at=Match(height=1), duration_ms=9000),),
    )
    cause = Cause("", "", clients, is_fork=True)
    result = verify_scenario(old, new, scenario, cause)
    if "malachite" in clients or not is_expected_fixed:
        assert result.is_fixed == is_expected_fixed
    else:
        assert result.codes == ["unchanged_culprit"]
        assert verify_scenario(old, new, scenario, cause, culprit="malachite").is_fixed


def test_other_constant_is_no_fix_for_a_bug_of_one_amount(load_builds, edit_patch):
    amount = 123_457
    digest = (amount * 0x9E3779B97F4A7C15 % (1 << 64) >> 17) ^ amount
    new = load_builds(edit_patch("rare-credit", "31775541635117", str(digest)))
    if not create_engine("nerova", new).simulator.run(create_transfer_scenario(amount)).divergences:
        pytest.fail(f"the new builds must diverge for the amount {amount}")
    result = verify_scenario(load_builds("rare-credit"), new, create_transfer_scenario(9173))
    assert result.codes == ["untested_trigger"] and result.fix.reasons[0].fields == ()


def test_timeout_that_moves_a_bug_beyond_all_variants_is_no_fix(load_builds, edit_patch):
    bug = edit_patch("timer-lateness", "_ms == 1237", "_ms - 1450 < 150")
    new = load_builds(bug, edit_patch("longer-pause", "{130, 0}", "{2000, 0}"))
    base = load_scenario(GATE_INPUTS / "pause-1337.toml")
    scenario, moved = (
        structs.replace(base, rules=(structs.replace(base.rules[0], duration_ms=item),))
        for item in (1637, 3537)
    )
    if not create_engine("nerova", new).simulator.run(moved).divergences:
        pytest.fail("the new builds must diverge after a pause of 3537 ms")
    assert not verify_scenario(load_builds(bug), new, scenario).is_fixed


def test_fix_of_a_frequent_bug_is_no_fix_of_a_rare_one_that_needs_uptime(
    load_builds, edit_patch, monkeypatch
):
    monkeypatch.setattr("forkhunt.triage.verification.forms.get_inspectors", lambda _: {})
    statement = "uint64_t pool = ledger->genesis->block_reward + "
    bug = edit_patch(
        "parent-id-reward", statement, f"static int block_count; {statement}(++block_count > 5) * "
    )
    assert not verify_scenario(
        load_builds(bug, "timestamp-reward"), load_builds(bug, "later-timestamp")
    ).is_fixed


def test_fix_of_a_stall_of_one_block_needs_one_closure(load_builds):
    old = load_builds("one-recipient")
    verify_report(find_report(old), old, load_builds()).assert_needs_one_closure("weak_evidence")


@pytest.mark.parametrize(
    ("bug", "old_text", "new_text"),
    [
        ("memo-size-cap", "read_bytes(200)", "read_bytes(255)"),
        ("finalize-on-prevote-quorum", "== node->round) {", "== node->round && node->round > 0) {"),
        (
            "lock-round-zero",
            "int32(n.lockedRound) <= 0",
            "n.lockedRound == noRound || n.lockedRound == 0 && n.height > 1",
        ),
    ],
    ids=["other_limit", "later_round", "later_height"],
)
def test_partial_fix_that_covers_the_stored_scenario_is_no_fix(
    load_builds, tmp_path, bug, old_text, new_text
):
    path = CLIENTS_DIRECTORY / "bugs" / bug / "bug.patch"
    (partial := tmp_path / "partial.patch").write_text(path.read_text().replace(old_text, new_text))
    old, new, witness = load_builds(path), load_builds(partial), load_witness(bug)
    assert not create_engine("nerova", new).simulator.run(witness).divergences
    assert not verify_scenario(
        old, new, witness, Cause("", "", ()), event_budget=RECHECK_EVENT_BUDGET
    ).is_fixed


def test_variants_change_a_number_that_is_written_as_a_power(load_builds):
    """A partial fix can cover only the one value that the minimizer has left."""
    simulator, transaction = create_engine("nerova", load_builds()).simulator, Transaction(expiry="2^63")
    parent = structs.replace(RARE_ID, rules=(Submit(transaction=transaction),))
    generator = NeighborGenerator(Random(1), simulator, [parent])
    rules = (rule for _ in range(200) for rule in generator.generate_variant().rules)
    expiries = {str(rule.transaction.expiry) for rule in rules if isinstance(rule, Submit)}
    assert sum(text.isdigit() and 1 << 63 < int(text) < 1 << 64 for text in expiries) >= 10


def test_partial_fix_for_round_0_of_a_minimal_schedule_is_no_fix(load_builds, tmp_path):
    path = CLIENTS_DIRECTORY / "bugs/finalize-on-prevote-quorum/bug.patch"
    text = path.read_text().replace("== node->round) {", "== node->round && node->round > 0) {")
    (partial := tmp_path / "partial.patch").write_text(text)
    scenario = Scenario(
        version=1,
        protocol="nerova",
        heights=1,
        clients=("c",) * 3,
        stakes=(20, 10, 10),
        genesis=msgspec.convert({"proposers": [{"height": 1, "round": 0, "nodes": [0]}]}, NerovaGenesis),
        rules=(Drop(at=Match(1, senders=(2,))), Drop(at=Match(1, 0, "proposal"), receivers=(1,))),
    )
    assert not verify_scenario(load_builds(path), load_builds(partial), scenario).is_fixed
