"""A daemon's finding is fixed only if the new build got the same faults, and reported the same values."""

import subprocess
from pathlib import Path

import pytest
from fix_harness import verify_finding, verify_report
from msgspec import structs

from forkhunt.engine.local import create_engine
from forkhunt.files.build_settings import read_settings, replace_settings, split_build
from forkhunt.files.loading import load_campaign
from forkhunt.files.native.archive import pack_executable
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Crash, Match, Scenario, Skew
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.runtimes.native.errors import UnsupportedError
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.triage import tuning
from forkhunt.triage.verification.exercise import OldHit, list_missed_inputs, observe_run

pytestmark = pytest.mark.slow


SOURCES = Path(__file__).with_name("fixes")
LOG_DESCRIPTION = """\
directories = ["/data"]
log.finalized = 'finalized height=(?P<height>\\d+) value=(?P<value>\\w+)'
"""
DESCRIPTIONS = {
    "torn_state": LOG_DESCRIPTION,
    "chain_bugs": LOG_DESCRIPTION,
    "results_server": """\
query = { port = 8080, path = "/v/$height", field = "result", skip = "pruned", \
results = { port = 8080, path = "/r/$height", field = "result" } }
""",
}
CAMPAIGN = """\
version = 1
protocol = "daemon"
[builds]
old = { path = "old", runtime = "native" }
new = { path = "new", runtime = "native" }
[daemon]
"""
PLAIN = Scenario(
    version=1, protocol="daemon", heights=7, clients=("new", "old"), stakes=(1, 1), crash_model="ext4"
)


@pytest.fixture
def load_daemons(tmp_path_factory):
    def compile_pair(source, old_macros, new_macros, *, is_static=True):
        directory = tmp_path_factory.mktemp(source)
        for name, macros in ("old", f"RELEASE=1 {old_macros}"), ("new", new_macros):
            options = [f"-D{macro}" for macro in macros.split()]
            path, flags = directory / name, ["-O1", "-w", *["-static"] * is_static]
            subprocess.run(["gcc", *flags, *options, SOURCES / f"{source}.c", "-o", path], check=True)
            path.write_bytes(pack_executable(path))
        (directory / "campaign.toml").write_text(CAMPAIGN + DESCRIPTIONS[source])
        return create_engine("daemon", load_campaign(directory / "campaign.toml")[1])

    return compile_pair


def verify_first_hit(old, new, scenarios, clients=("new",), **fields):
    hit = next(item for item in scenarios if old.simulator.run(item).divergences)
    forms = old.run_scenarios([encode_scenario(hit)], ()).candidates
    return verify_finding(old, new, Cause("", "", clients), *forms, **fields)


@pytest.mark.parametrize(("macros", "is_fixed"), [("", False), ("CHECK_STATE", True)], ids=["moved", "fixed"])
def test_faulty_write_at_another_height_is_no_fix(load_daemons, macros, is_fixed):
    old, new = (
        load_daemons("torn_state", "STATE_HEIGHT=4 CHECK_STATE", item)
        for item in ("RELEASE=2 STATE_HEIGHT=4", f"RELEASE=3 STATE_HEIGHT=5 {macros}")
    )
    crash = Crash(at=Match(4, type="write", path="/data/state"), nodes=(0,), disk="tear")
    result = verify_first_hit(
        old, new, (structs.replace(PLAIN, seed=seed, rules=(crash,)) for seed in range(100, 200))
    )
    assert not result.is_fixed
    if is_fixed:
        result.assert_needs_one_closure("missed_rules")


@pytest.mark.parametrize(
    ("macros", "reason_count"), [("WRONG_RESULTS=2 DISCARD_RESULTS", 1), ("", 0)], ids=["pruned", "fixed"]
)
def test_pruned_results_are_no_fix(load_daemons, macros, reason_count):
    old, new = (
        load_daemons("results_server", "", item)
        for item in ("RELEASE=2 WRONG_RESULTS=2", f"RELEASE=3 {macros}")
    )
    assert verify_first_hit(old, new, [PLAIN]).codes == ["missed_values"] * reason_count


@pytest.mark.parametrize("is_fixed", [False, True])
@pytest.mark.parametrize("fault", ["ABORT", "WRONG_VALUE"])
def test_fix_of_a_frequent_bug_is_no_fix_of_a_rare_one(load_daemons, fault, is_fixed):
    rare_bug = f"FAULT={fault} RARE_BUG"
    old = load_daemons("chain_bugs", "", f"RELEASE=2 {rare_bug} FREQUENT_BUG")
    new = load_daemons("chain_bugs", "ID_SHIFT=7", f"RELEASE=3 ID_SHIFT=7 {'' if is_fixed else rare_bug}")
    scenario = structs.replace(PLAIN, heights=5, clients=("new", "old", "old"), stakes=(1,) * 3)
    if fault == "WRONG_VALUE":
        result = verify_first_hit(old, new, [scenario])
    else:
        [report] = old.run_scenarios([encode_scenario(scenario)], ()).reports
        result = verify_report(report, old.simulator.builds, new.simulator.builds, "daemon")
    assert not result.is_fixed
    if is_fixed:
        # The new release has other block ids than the old correct one.
        result.assert_needs_one_closure("substitution")


@pytest.mark.parametrize(
    ("macros", "frequent_bug", "rules_by_form"),
    [
        ("FAULT_HEIGHT=1", "FREQUENT_BUG", [()]),
        ("READS_DAMAGE", "DAMAGING_BUG", [()]),
        ("", "FREQUENT_BUG", [(Skew(nodes=(0, 1, 2), offset_ms=1),), ()]),
        ("", "FREQUENT_BUG", [(Crash(at=Match(2, type="finalize"), nodes=(1,), disk="keep", client="new"),)]),
    ],
    ids=["height_1", "lasting_damage", "second_form", "upgrade"],
)
def test_rare_bug_that_no_restart_shows_is_not_fixed(load_daemons, macros, frequent_bug, rules_by_form):
    rare_bug = f"FAULT=WRONG_VALUE RARE_BUG {macros}"
    old = load_daemons("chain_bugs", "", f"RELEASE=2 {rare_bug} {frequent_bug}")
    new = load_daemons("chain_bugs", "ID_SHIFT=7", f"RELEASE=3 ID_SHIFT=7 {rare_bug}")
    scenario = structs.replace(PLAIN, heights=5, clients=("new", "old", "old"), stakes=(1,) * 3)
    forms = tuple(
        old.run_scenarios([encode_scenario(structs.replace(scenario, rules=rules))], ()).candidates[0]
        for rules in rules_by_form
    )
    assert not verify_finding(old, new, Cause("", "", ("new",)), *forms).is_fixed


def test_halt_that_all_daemons_share_after_a_clock_skew_blocks(load_daemons):
    bug = "FAULT=pause() FREQUENT_BUG"
    engine = load_daemons("chain_bugs", bug, f"RELEASE=2 {bug}")
    scenario = structs.replace(PLAIN, heights=5, rules=(Skew(nodes=(0, 1), offset_ms=1),))
    [report] = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    assert report.is_blocking


@pytest.mark.parametrize("error", [1, 2, 3])
def test_difference_between_two_builds_names_both(load_daemons, error):
    engine = load_daemons("results_server", "", f"RELEASE=2 WRONG_RESULTS={error}")
    [candidate] = engine.run_scenarios([encode_scenario(PLAIN)], ()).candidates
    assert engine.analyze(candidate, ()).cause.clients == ("new", "old")


@pytest.mark.parametrize("is_fixed", [True, False], ids=["fixed", "correct_build_removed"])
def test_finding_that_names_both_builds_needs_a_successor_of_each(load_daemons, is_fixed):
    faulty = "WRONG_RESULTS=1 HAS_NEW_FEATURE"
    old = load_daemons("results_server", "", f"RELEASE=2 {faulty}")
    macros = ("", "RELEASE=3 HAS_NEW_FEATURE") if is_fixed else (faulty, f"RELEASE=3 {faulty}")
    result = verify_first_hit(old, load_daemons("results_server", *macros), [PLAIN], ("new", "old"))
    assert result.codes == ["tie"] * (not is_fixed)


def test_release_after_the_faulty_one_is_no_successor_of_the_removed_one(load_daemons):
    old = load_daemons("results_server", "", "RELEASE=2 WRONG_RESULTS=1")
    rebuilt = load_daemons("results_server", "", "RELEASE=3 WRONG_RESULTS=1").simulator.builds["new"]
    new = create_engine("daemon", {"old": old.simulator.builds["new"], "new": rebuilt})
    assert verify_first_hit(old, new, [PLAIN], ("new", "old")).codes == ["tie"]
    assert not verify_first_hit(old, new, [PLAIN], ("new", "old"), culprit="new").is_fixed


@pytest.mark.parametrize("is_fixed", [True, False], ids=["fixed", "correct_build_removed"])
@pytest.mark.parametrize("error", [1, 3])
def test_tie_of_packed_builds_needs_the_build_that_keeps_its_name(load_daemons, error, is_fixed):
    faulty = f"WRONG_RESULTS={error} HAS_NEW_FEATURE"
    old, new = (
        load_daemons("results_server", "", macros, is_static=False)
        for macros in (f"RELEASE=2 {faulty}", f"RELEASE=3 {'HAS_NEW_FEATURE' if is_fixed else faulty}")
    )
    builds = {"old": old.simulator.builds["old" if is_fixed else "new"], "new": new.simulator.builds["new"]}
    result = verify_first_hit(old, create_engine("daemon", builds), [PLAIN], ("new", "old"))
    assert result.codes == ["tie"] * (not is_fixed)


@pytest.mark.parametrize("is_fixed", [True, False], ids=["fixed", "correct_build_removed"])
def test_tie_of_packed_scripts_needs_the_build_that_keeps_its_name(load_daemons, tmp_path, is_fixed):
    interpreter = load_daemons("results_server", "HAS_SCRIPT", "RELEASE=2").simulator.builds["old"]
    (tmp_path / "interpreter").write_bytes(split_build(interpreter)[0])

    def load_packs(*scripts):
        for name, script in zip(("old", "new"), scripts, strict=True):
            (tmp_path / "script").write_text(script)
            content = pack_executable(tmp_path / "interpreter", data=[(tmp_path / "script", "/script")])
            (tmp_path / name).write_bytes(content)
        (tmp_path / "campaign.toml").write_text(CAMPAIGN + DESCRIPTIONS["results_server"])
        return create_engine("daemon", load_campaign(tmp_path / "campaign.toml")[1])

    first, second, third = (
        "results_error = 0\nrelease = 1\n",
        "results_error = 1\nrelease = 2\nenable_feature()\nlog_feature_use()\n",
        f"results_error = {int(not is_fixed)}\nrelease = 3\nenable_feature()\nlog_feature_use()\n",
    )
    old, new = load_packs(first, second), load_packs(first if is_fixed else second, third)
    result = verify_first_hit(old, new, [PLAIN], ("new", "old"))
    assert result.codes == ["tie"] * (not is_fixed)


def test_faulty_build_that_resembles_the_removed_correct_one_is_no_fix(load_daemons):
    old = load_daemons("results_server", "HAS_NEW_FEATURE", "RELEASE=2 WRONG_RESULTS=1")
    later = load_daemons("results_server", "", "RELEASE=3 WRONG_RESULTS=1 HAS_NEW_FEATURE")
    new = create_engine("daemon", {"old": old.simulator.builds["new"], "new": later.simulator.builds["new"]})
    assert verify_first_hit(old, new, [PLAIN], ("new", "old")).codes == ["tie"]


def test_revert_of_one_of_two_disagreeing_builds_is_fixed(load_daemons):
    old = load_daemons("results_server", "", "RELEASE=2 WRONG_RESULTS=1 HAS_NEW_FEATURE")
    new = load_daemons("results_server", "", "RELEASE=3")
    assert verify_first_hit(old, new, [PLAIN], ("new", "old")).is_fixed


def test_release_after_the_fix_of_one_of_two_disagreeing_builds_is_fixed(load_daemons):
    old = load_daemons("results_server", "", "RELEASE=2 WRONG_RESULTS=2 HAS_NEW_FEATURE")
    fixed, later = (
        load_daemons("results_server", "", f"RELEASE={release} HAS_NEW_FEATURE").simulator.builds["new"]
        for release in (4, 5)
    )
    first = create_engine("daemon", {"old": old.simulator.builds["old"], "new": fixed})
    result = verify_first_hit(old, first, [PLAIN], ("new", "old"))
    assert result.is_fixed
    assert result.verify_later_release({"old": fixed, "new": later}).evidence == ["accepted"]


@pytest.mark.parametrize(
    ("old_shift", "macros"),
    [(0, ""), (7, "RARE_BUG ID_SHIFT=7"), (0, "STEP_US=30000")],
    ids=["true_fix", "other_values", "other_times"],
)
def test_daemon_that_follows_the_old_run_of_a_rare_bug_needs_a_closure(load_daemons, old_shift, macros):
    """The bug needs one wall clock, so no run with other timing shows it."""
    old = load_daemons("chain_bugs", "PLAIN_VALUES", "RELEASE=2 PLAIN_VALUES FAULT=WRONG_VALUE RARE_BUG")
    new = load_daemons(
        "chain_bugs",
        f"PLAIN_VALUES ID_SHIFT={old_shift}",
        f"RELEASE=3 PLAIN_VALUES FAULT=WRONG_VALUE {macros}",
    )
    scenario = structs.replace(PLAIN, heights=5, clients=("new", "old", "old"), stakes=(1,) * 3)
    result = verify_first_hit(old, new, [scenario])
    assert not result.is_fixed
    if not macros:
        result.assert_needs_one_closure("weak_evidence")


@pytest.mark.parametrize("fault", ["ABORT", "WRONG_VALUE"])
@pytest.mark.parametrize(
    ("macros", "codes"),
    [("", []), ("RARE_BUG BOOT_US=1007000", ["ambiguous_hits"])],
    ids=["true_fix", "kept"],
)
def test_fix_of_a_constant_bug_counts_only_with_the_events_of_the_old_run(load_daemons, fault, macros, codes):
    """The constant bug spares only the wall clock of the rare one, and a daemon has no mask."""
    options = f"PLAIN_VALUES FAULT={fault}"
    old = load_daemons("chain_bugs", "PLAIN_VALUES", f"RELEASE=2 {options} RARE_BUG CONSTANT_BUG")
    new = load_daemons("chain_bugs", "PLAIN_VALUES", f"RELEASE=3 {options} {macros}")
    scenario = structs.replace(PLAIN, heights=5, clients=("new", "old", "old"), stakes=(1,) * 3)
    if fault == "WRONG_VALUE":
        result = verify_first_hit(old, new, [scenario])
    else:
        [report] = old.run_scenarios([encode_scenario(scenario)], ()).reports
        result = verify_report(report, old.simulator.builds, new.simulator.builds, "daemon")
    assert result.codes == codes


@pytest.mark.parametrize(
    ("shift", "code"),
    [("HIDDEN_ID_SHIFT=7", "ambiguous_hits"), ("RARE_ID=-7", "untested_guard")],
    ids=["stored", "in_memory"],
)
def test_fix_of_a_constant_bug_is_no_fix_of_a_rare_one_with_hidden_state(
    load_daemons, monkeypatch, shift, code
):
    monkeypatch.setattr(tuning, "MAX_TRIGGER_SEARCH_WORK", tuning.MIN_VARIANT_WORK)
    bug = "PLAIN_VALUES FAULT=WRONG_VALUE RARE_BUG"
    old, new = (
        load_daemons("chain_bugs", "PLAIN_VALUES", f"{bug} {item}")
        for item in ("RELEASE=2 CONSTANT_BUG", f"RELEASE=3 {shift}")
    )
    scenario = structs.replace(PLAIN, heights=5, clients=("new", "old", "old"), stakes=(1,) * 3)
    assert verify_first_hit(old, new, [scenario]).codes == [code]


def load_frequent_bug(load_daemons, bug, macros):
    """Return the old and the new engine, and scenarios of which one shows `bug`."""
    old, new = (
        load_daemons("chain_bugs", "PLAIN_VALUES", f"PLAIN_VALUES FAULT=WRONG_VALUE {item}")
        for item in (f"RELEASE=2 {bug}", f"RELEASE=3 {macros}")
    )
    scenario = structs.replace(PLAIN, heights=5, clients=("new", "old", "old"), stakes=(1,) * 3)
    return old, new, [structs.replace(scenario, rules=(Skew(nodes=(0, 1, 2), offset_ms=1),))]


@pytest.mark.parametrize(
    ("macros", "evidence"),
    [("", ["same_events"]), ("FREQUENT_BUG FAULT_HEIGHT=40", []), ("HIDDEN_ID_SHIFT=7", [])],
    ids=["true_fix", "other_height", "other_writes"],
)
def test_hits_in_one_of_three_runs_count_if_the_release_follows_the_old_run(load_daemons, macros, evidence):
    result = verify_first_hit(*load_frequent_bug(load_daemons, "FREQUENT_BUG", macros))
    assert (result.is_fixed, result.evidence) == (bool(evidence), evidence)


@pytest.mark.parametrize(("run_count", "codes"), [(2, ["work_limit"]), (12, ["weak_evidence"]), (30, [])])
def test_one_budget_bounds_all_runs(load_daemons, monkeypatch, run_count, codes):
    """With the work of `run_count` runs as the budget, these builds stand for expensive ones."""
    old, new, [scenario] = load_frequent_bug(load_daemons, "CONSTANT_BUG", "")
    [form] = old.run_scenarios([encode_scenario(scenario)], ()).candidates
    run_budget = WorkBudget(0)
    old.simulator.run(scenario)
    limit = run_count * (run_work := run_budget.spent)
    monkeypatch.setattr("forkhunt.engine.local.MAX_VERIFICATION_WORK", limit)
    budget = WorkBudget(limit)
    result = verify_finding(old, new, Cause("", "", ("new",)), form)
    assert result.codes == codes and budget.spent < limit + 8 * run_work


def test_dropping_the_faulty_release_for_one_of_the_old_campaign_is_a_fix(load_daemons):
    old = load_daemons("results_server", "", "RELEASE=2 WRONG_RESULTS=1")
    kept = old.simulator.builds["old"]
    copy = replace_settings(kept, structs.replace(read_settings(kept), release_of="old"))
    assert verify_first_hit(old, create_engine("daemon", {"old": kept, "copy": copy}), [PLAIN]).is_fixed


def test_bug_that_returns_in_all_releases_of_a_campaign_reopens_its_finding(load_daemons):
    old = load_daemons("results_server", "", "RELEASE=2 WRONG_RESULTS=1")
    first = verify_first_hit(old, load_daemons("results_server", "", "RELEASE=3"), [PLAIN])
    correct, reverted = (
        first.verify_later_release(
            load_daemons("results_server", macros, f"RELEASE=4 {macros}").simulator.builds
        )
        for macros in ("HAS_NEW_FEATURE", "HAS_NEW_FEATURE WRONG_RESULTS=1")
    )
    assert (first.status, correct.evidence) == ("fixed", ["accepted"])
    assert set(reverted.codes) == {"substitution"} and not set(reverted.fix.keys) <= set(first.fix.keys)


@pytest.mark.parametrize("macros", ["FAULT_HEIGHT=6", "FAULT_HEIGHT=40", "HIDDEN_ID_SHIFT=7"])
def test_daemon_that_follows_the_old_run_with_a_moved_bug_is_not_fixed(load_daemons, macros):
    bug = "PLAIN_VALUES FAULT=WRONG_VALUE RARE_BUG"
    old, new = (
        load_daemons("chain_bugs", "PLAIN_VALUES", f"{bug} {item}")
        for item in ("RELEASE=2", f"RELEASE=3 {macros}")
    )
    scenario = structs.replace(PLAIN, heights=5, clients=("new", "old", "old"), stakes=(1,) * 3)
    assert not verify_first_hit(old, new, [scenario]).is_fixed


def verify_rare_bug(load_daemons, macros):
    """Test the release `macros` for the fix of a bug that needs one wall clock."""
    old, new = (
        load_daemons("chain_bugs", "PLAIN_VALUES", f"PLAIN_VALUES FAULT=WRONG_VALUE {item}")
        for item in ("RELEASE=2 RARE_BUG", f"RELEASE=3 {macros}")
    )
    scenario = structs.replace(PLAIN, heights=5, clients=("new", "old", "old"), stakes=(1,) * 3)
    return verify_first_hit(old, new, [scenario])


@pytest.mark.parametrize("is_portable", [True, False])
def test_variant_with_an_error_holds_the_fix(load_daemons, monkeypatch, is_portable):
    monkeypatch.setattr(UnsupportedError, "is_portable", is_portable)
    result = verify_rare_bug(load_daemons, "FORKS_FOR_OTHER_IDS")
    assert "step_error" in result.codes
    result.assert_needs_one_closure(*result.codes)


def test_branch_that_hides_a_closed_bug_does_not_inherit_the_closure(load_daemons):
    macros = "PLAIN_VALUES FAULT=WRONG_VALUE RELEASE=4 HIDDEN_ID_SHIFT=7"
    branch, later = (
        load_daemons("chain_bugs", "PLAIN_VALUES", item).simulator.builds
        for item in (f"{macros} RARE_BUG", macros)
    )
    accepted = verify_rare_bug(load_daemons, "")
    result = accepted.verify_later_release(branch)
    assert result.status == "inconclusive" and result.get_clients("missing_change") == ("new",)
    assert not set(result.fix.keys) <= set(accepted.fix.keys)
    assert accepted.verify_later_release(later).evidence == ["accepted"]


def test_node_that_skips_the_last_height_of_the_scenario_has_not_missed_a_later_value(load_daemons):
    """A lagging node can install a snapshot, and report its first value beyond `heights`."""
    bug = "RELEASE=2 PLAIN_VALUES FAULT=WRONG_VALUE RARE_BUG"
    simulator = load_daemons("chain_bugs", "PLAIN_VALUES", bug).simulator
    run = observe_run(
        simulator, structs.replace(PLAIN, heights=5, clients=("new", "old", "old"), stakes=(1,) * 3)
    )
    hit = OldHit(structs.replace(run.scenario, heights=3), run.result, run.result.divergences[0])

    def list_codes(*skipped_heights):
        values = {key: item for key, item in run.values.items() if key[0] or key[1] not in skipped_heights}
        reasons = list_missed_inputs(simulator.protocol, hit, run._replace(values=values), (), ())
        return [reason.code for reason in reasons]

    assert (list_codes(3), list_codes(3, 4)) == ([], ["missed_values"])
