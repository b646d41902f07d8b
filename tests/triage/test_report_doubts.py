"""Each successor of a reported build needs its own evidence of a fix, under any client names."""

from itertools import permutations

import pytest
from msgspec import structs
from test_fix_evidence import (  # noqa: F401
    GATE_INPUTS,
    RARE_ID,
    list_doubts,
    load_builds,
    rebuild_client,
    recheck_scenario,
)
from test_reports import submit_scenarios

from forkhunt.engine.local import create_engine
from forkhunt.files.build_settings import apply_settings
from forkhunt.files.loading import load_scenario
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Crash, Match, Submit
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.settings import BuildSettings
from forkhunt.model.work import RerunRequest
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.simulator.simulator import SIMULATOR_VERSION
from forkhunt.triage import tuning
from forkhunt.triage.verification.succession import Succession
from forkhunt.triage.verification.upgrade_checks import list_failing_upgrade_targets

# ruff: noqa: F811

UPGRADE = structs.replace(
    RARE_ID,
    clients=("go", "rust", "c-previous", "c-previous"),
    rules=(Crash(at=Match(3, type="finalize"), nodes=(2, 3), client="c"),),
)


def find_report(builds, scenario=RARE_ID, kind=None):
    reports = submit_scenarios(create_engine("nerova", builds), scenario)
    [report] = (item for item in reports if item.is_blocking and kind in (None, item.kind))
    return structs.replace(report, minimized_scenario=report.scenario)


@pytest.mark.parametrize(
    ("bug", "patches", "expected"),
    [
        ("parent-id-trap", ["parent-id-trap", "longer-pause"], "run, c still does"),
        ("parent-id-trap", ["parent-id-trap", "later-timestamp"], "other timings rarely"),
        ("one-recipient", ["one-recipient", "longer-pause"], "other timings rarely"),
        ("parent-id-trap", [], None),
    ],
)
@pytest.mark.parametrize("other_patches", [[], ["other-pauses"]], ids=["shown", "unchanged"])
def test_previous_release_hides_no_doubt_on_the_new_build(
    load_builds, monkeypatch, bug, patches, expected, other_patches
):
    monkeypatch.setattr(tuning, "MAX_TIMING_VARIANT_COUNT", 20)
    old = load_builds(bug)
    previous = apply_settings(old["c"], BuildSettings(release_of="c"))
    new = load_builds(*other_patches) | {"c": load_builds(*patches)["c"], "c-previous": previous}
    doubts = [item for item in list_doubts(find_report(old), old, new) if "is unchanged" not in item]
    assert [expected in item for item in doubts] == [True] * bool(expected)


@pytest.mark.parametrize("is_report", [True, False])
def test_stall_is_rerun_on_renamed_rebuilds_in_any_order_of_their_digests(
    load_builds, rebuild_client, is_report
):
    old = load_builds("one-recipient")
    report, digests = find_report(old), {name: build.digest for name, build in old.items()}
    request = RerunRequest(
        (report.scenario,), digests, has_shadows=True, reports=(report,) * is_report, old_builds=old
    )
    by_order = {}
    for letter in range(ord("A"), ord("z")):
        new = {f"{name}-2": rebuild_client(build, bytes([letter])) for name, build in old.items()}
        by_order.setdefault(tuple(sorted(new, key=lambda name: new[name].digest)), new)
    # The rotations of each give all orders.
    for order in list(permutations(sorted(new)))[:2]:
        reports = create_engine("nerova", by_order[order]).rerun(request).reports
        assert any("c-2" in item.named_clients for item in reports if item.is_blocking)


def test_fix_of_a_frequent_trap_does_not_prove_that_of_a_rare_one(load_builds, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_TIMING_VARIANT_COUNT", 200)
    old = load_builds("parent-id-trap", "timestamp-trap")
    [doubt] = list_doubts(find_report(old), old, load_builds("parent-id-trap", "later-timestamp"))
    assert "other timings rarely" in doubt


def test_stall_that_became_too_rare_to_attribute_is_not_fixed(load_builds):
    old = load_builds("halt-on-amount")
    transfer = Submit(transaction=Transaction(steps=(BatchStep(amount=9183),)))
    report = find_report(old, structs.replace(RARE_ID, heights=3, rules=(transfer,)))
    [doubt] = list_doubts(report, old, load_builds("rare-halt-on-amount"), scenarios=())
    assert "c still stalls" in doubt
    assert not list_doubts(report, old, load_builds())


def test_self_contradiction_gets_the_comparison_of_timings(load_builds, monkeypatch):
    old = load_builds("second-value")
    report = find_report(old, structs.replace(RARE_ID, clients=("c",), stakes=(10,)), "self_contradiction")
    assert not list_doubts(report, old, load_builds())
    monkeypatch.setattr(tuning, "MAX_TIMING_VARIANT_COUNT", 5)
    [doubt] = list_doubts(report, old, load_builds())
    assert "other timings rarely" in doubt


@pytest.mark.parametrize("is_fixed", [False, True])
def test_removal_of_the_previous_release_is_no_fix_of_an_upgrade(load_builds, rebuild_client, is_fixed):
    previous = {"c-previous": apply_settings(load_builds()["c"], BuildSettings(release_of="c"))}
    faulty = load_builds("trap-on-old-format")
    report = find_report(faulty | previous, UPGRADE, "client_failure")
    new = (
        load_builds("second-disk-format") | previous
        if is_fixed
        else faulty | {"c": rebuild_client(faulty["c"])}
    )
    doubts = list_doubts(report, faulty | previous, new)
    assert ["have no such pair" in doubt for doubt in doubts] == [True] * (not is_fixed)


def test_upgrade_of_another_client_does_not_test_the_missing_one(load_builds, rebuild_client):
    correct, faulty = load_builds(), load_builds("trap-on-old-format")
    old = faulty | {"c-previous": apply_settings(correct["c"], BuildSettings(release_of="c"))}
    new = faulty | {
        "c": rebuild_client(faulty["c"]),
        "go": apply_settings(correct["go"], BuildSettings(upgrades_from=("go-previous",))),
        "go-previous": apply_settings(rebuild_client(correct["go"]), BuildSettings(release_of="go")),
    }
    [doubt] = list_doubts(find_report(old, UPGRADE, "client_failure"), old, new)
    assert "have no such pair" in doubt


@pytest.mark.parametrize("is_fixed", [True, False], ids=["fixed", "finishing_build_removed"])
def test_fix_of_the_suspect_that_avoided_a_stall_of_the_protocol(
    load_builds, rebuild_client, monkeypatch, is_fixed
):
    monkeypatch.setattr(tuning, "MAX_TIMING_VARIANT_COUNT", 5)
    old, new = load_builds(bugs=["held-out-07"]), load_builds()
    if not is_fixed:
        new = {"c": new["c"], "go": rebuild_client(new["go"])}
    report = find_report(old, load_scenario(GATE_INPUTS / "avoided-stall.toml"), "stall")
    assert (report.client, report.suspects) == (None, ("c", "go", "rust"))
    assert bool(list_doubts(report, old, new)) != is_fixed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither of two clients is a majority")
def test_fix_of_one_of_two_clients_that_avoided_a_stall_is_conclusive(load_builds, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_TIMING_VARIANT_COUNT", 50)
    old, new = load_builds(bugs=["held-out-07"]), load_builds()
    del old["c"], new["c"]
    report = find_report(old, load_scenario(GATE_INPUTS / "avoided-stall.toml"), "stall")
    assert not list_doubts(report, old, new)


def test_fix_of_a_stall_whose_variants_have_other_reasons_is_conclusive(load_builds):
    old = load_builds("two-stalls")
    assert not list_doubts(find_report(old), old, load_builds())


@pytest.mark.parametrize("patch", ["later-timestamp", "other-checksum-key", "trap-on-old-format"])
def test_fix_of_a_stall_is_conclusive_with_other_blocks_or_files(load_builds, patch):
    old = load_builds("two-stalls")
    assert not list_doubts(find_report(old), old, load_builds(patch))


def test_fix_of_a_frequent_stall_does_not_prove_that_of_a_rare_one_without_interventions(load_builds):
    old = load_builds("two-stalls")
    assert list_doubts(find_report(old), old, load_builds("rare-stall", "later-timestamp"))


def create_crash_fields(height):
    return {"rules": (Crash(at=Match(height, type="finalize"), nodes=(2,), down_ms=1),)}


@pytest.mark.parametrize("is_fixed", [False, True])
@pytest.mark.parametrize(
    ("bugs", "rare_bug", "fields", "block_id"),
    [
        ("two-stalls", "rare-stall", create_crash_fields(5), "0xFC6028"),
        ("two-trap-conditions", "rare-trap-condition", create_crash_fields(6), "0xFC6028"),
        ("two-trap-conditions", "rare-trap-condition", {"byzantine": (3,), "twins": (3,)}, "0x09408A"),
    ],
    ids=["crash", "crash_at_the_last_height", "twin"],
)
def test_rare_bug_is_not_fixed_with_the_frequent_one_in_a_scenario_with_faults(
    load_builds, tmp_path, bugs, rare_bug, fields, block_id, is_fixed
):
    for name in (bugs, rare_bug, "later-timestamp"):
        text = (GATE_INPUTS / f"{name}.patch").read_text()
        (tmp_path / f"{name}.patch").write_text(text.replace("0xFC6028", block_id))
    old = load_builds(bugs, directory=tmp_path)
    new = load_builds("later-timestamp", *[rare_bug] * (not is_fixed), directory=tmp_path)
    scenario = structs.replace(RARE_ID, **fields)
    report = next(
        item for item in submit_scenarios(create_engine("nerova", old), scenario) if item.is_blocking
    )
    # The report of a stall omits the rules that it does not need.
    encoded = encode_scenario(scenario)
    doubts = list_doubts(structs.replace(report, scenario=encoded, minimized_scenario=encoded), old, new)
    assert ["still does" in doubt for doubt in doubts] == [True] * (not is_fixed)


@pytest.mark.parametrize("simulator_version", [SIMULATOR_VERSION - 1, SIMULATOR_VERSION])
def test_report_that_another_simulator_version_no_longer_shows_is_a_doubt(load_builds, simulator_version):
    old = load_builds("parent-id-trap")
    # Another seed stands for another version's timing.
    shifted = encode_scenario(structs.replace(RARE_ID, seed=1))
    report = structs.replace(
        find_report(old), scenario=shifted, minimized_scenario=shifted, simulator_version=simulator_version
    )
    doubts = list_doubts(report, old, load_builds("parent-id-trap", "longer-pause"))
    assert ["do not show it" in doubt for doubt in doubts] == [True] * (simulator_version < SIMULATOR_VERSION)


def test_upgrade_of_another_client_does_not_test_that_of_a_finding(load_builds, rebuild_client, monkeypatch):
    monkeypatch.setattr(tuning, "MAX_TIMING_VARIANT_COUNT", 5)
    faulty, new = load_builds("parent-id-reward"), load_builds("later-timestamp")
    old = faulty | {"c-next": apply_settings(rebuild_client(faulty["c"]), BuildSettings(release_of="c"))}
    new["go-previous"] = apply_settings(rebuild_client(new["go"]), BuildSettings(release_of="go"))
    new["go"] = apply_settings(new["go"], BuildSettings(upgrades_from=("go-previous",)))
    scenario = structs.replace(
        RARE_ID, rules=(Crash(at=Match(8, type="finalize"), nodes=(2,), client="c-next"),)
    )
    [reason] = recheck_scenario(old, new, scenario).inconclusive_reasons
    assert "have no such pair" in reason


def create_release_pair(previous, current):
    return current | {"c-previous": apply_settings(previous, BuildSettings(release_of="c"))}


@pytest.mark.parametrize("patch", ["trap-on-old-format", "second-disk-format"])
def test_upgrade_between_rebuilds_of_the_faulty_build_is_no_fix_of_a_trap(load_builds, rebuild_client, patch):
    faulty = load_builds("trap-on-old-format")
    old = create_release_pair(load_builds()["c"], faulty)
    current = load_builds(patch)
    new = create_release_pair(
        rebuild_client(faulty["c"], b"y"), current | {"c": rebuild_client(current["c"])}
    )
    doubts = list_doubts(find_report(old, UPGRADE, "client_failure"), old, new)
    assert ["files of the old" in doubt for doubt in doubts] == [True] * (patch == "trap-on-old-format")


@pytest.mark.parametrize("patch", ["reward-on-old-format", "second-disk-format"])
def test_upgrade_between_rebuilds_of_the_faulty_build_is_no_fix_of_a_finding(
    load_builds, rebuild_client, patch
):
    faulty, current = load_builds("reward-on-old-format"), load_builds(patch)
    old = create_release_pair(load_builds()["c"], faulty)
    new = create_release_pair(
        rebuild_client(faulty["c"], b"y"), current | {"c": rebuild_client(current["c"])}
    )
    reasons = recheck_scenario(old, new, UPGRADE).inconclusive_reasons
    assert ["files of the old" in reason for reason in reasons] == [True] * (patch == "reward-on-old-format")


@pytest.mark.parametrize("has_fixed_successor", [False, True])
def test_search_around_a_report_needs_a_successor_that_does_not_show_it(
    load_builds, rebuild_client, has_fixed_successor
):
    """Every other release would rerun its occurrences, so their number would grow with the square."""
    old = load_builds("parent-id-trap")
    report, digests = find_report(old), {name: build.digest for name, build in old.items()}
    new = old | {"c": rebuild_client(old["c"])}
    new |= {"c-next": load_builds()["c"]} if has_fixed_successor else {}
    request = RerunRequest((report.scenario,), digests, has_shadows=True, reports=(report,), old_builds=old)
    without_search, with_search = (
        create_engine("nerova", new).rerun(structs.replace(request, event_budget=budget))
        for budget in (0, 100_000)
    )
    assert with_search.reports
    is_searched = with_search.statistics.scenario_count > without_search.statistics.scenario_count
    assert is_searched == has_fixed_successor


@pytest.mark.parametrize("is_fixed", [False, True])
def test_fix_of_a_frequent_trap_does_not_prove_that_of_a_rare_one_of_its_assertion(load_builds, is_fixed):
    old = load_builds("two-trap-conditions")
    new = load_builds("later-timestamp", *["rare-trap-condition"] * (not is_fixed))
    report = next(
        item for item in submit_scenarios(create_engine("nerova", old), RARE_ID) if item.is_blocking
    )
    doubts = list_doubts(structs.replace(report, minimized_scenario=report.scenario), old, new)
    assert ["c still does" in doubt for doubt in doubts] == [True] * (not is_fixed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no run gets the new build to the old chain")
def test_rare_stall_is_not_fixed_by_a_release_with_other_blocks_that_refuses_the_old_files(load_builds):
    old = load_builds("two-stalls")
    assert list_doubts(
        find_report(old), old, load_builds("rare-stall", "later-timestamp", "trap-on-old-format")
    )


@pytest.mark.parametrize("has_bug", [True, False])
def test_rollback_to_the_previous_release_needs_evidence_of_a_fix(load_builds, monkeypatch, has_bug):
    monkeypatch.setattr(tuning, "MAX_TIMING_VARIANT_COUNT", 20)
    for bug in ("parent-id-reward", "parent-id-trap"):
        previous = (load_builds(bug, "later-timestamp") if has_bug else load_builds())["c"]
        old, new = create_release_pair(previous, load_builds(bug)), load_builds() | {"c": previous}
        if bug == "parent-id-reward":
            reasons = recheck_scenario(old, new).inconclusive_reasons
        else:
            reasons = list_doubts(find_report(load_builds(bug)), old, new)
        assert bool(reasons) == has_bug


@pytest.mark.parametrize("has_bug", [True, False])
def test_unchanged_release_of_the_suspect_needs_evidence_too(
    load_builds, rebuild_client, monkeypatch, has_bug
):
    monkeypatch.setattr(tuning, "MAX_TIMING_VARIANT_COUNT", 20)
    for bug in ("parent-id-reward", "parent-id-trap"):
        previous = (load_builds(bug, "later-timestamp") if has_bug else load_builds())["c"]
        old = create_release_pair(previous, load_builds(bug))
        new = old | {"c": rebuild_client(load_builds()["c"])}
        if bug == "parent-id-reward":
            reasons = recheck_scenario(old, new).inconclusive_reasons
        else:
            reasons = list_doubts(find_report(load_builds(bug)), old, new)
        assert bool(reasons) == has_bug


def test_undoing_a_format_change_fixes_a_downgrade(load_builds, rebuild_client):
    """The source of a downgrade is the candidate, so no validator has its files."""
    previous = load_builds("trap-on-old-format")
    old = create_release_pair(previous["c"], load_builds())
    new = old | {"c": rebuild_client(previous["c"])}
    rules = (structs.replace(UPGRADE.rules[0], client="c-previous"),)
    assert not list_doubts(
        find_report(old, structs.replace(RARE_ID, rules=rules), "client_failure"), old, new
    )


def test_release_of_does_not_make_an_upgrade_between_rebuilds_a_fix(load_builds, rebuild_client):
    faulty, settings = load_builds("trap-on-old-format")["c"], BuildSettings(release_of="c")
    old = load_builds() | {"c-next": apply_settings(faulty, settings)}
    new = old | {
        "c": rebuild_client(faulty),
        "c-next": apply_settings(rebuild_client(faulty, b"y"), settings),
    }
    scenario = structs.replace(RARE_ID, rules=(structs.replace(UPGRADE.rules[0], client="c-next"),))
    [doubt] = list_doubts(find_report(old, scenario, "client_failure"), old, new)
    assert "files of the old" in doubt


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a release that shares the bug")
def test_rare_bug_is_fixed_beside_a_correct_release_that_leaves_the_old_run(
    load_builds, rebuild_client, monkeypatch
):
    monkeypatch.setattr(tuning, "MAX_TIMING_VARIANT_COUNT", 20)
    old = create_release_pair(load_builds("later-timestamp")["c"], load_builds("parent-id-reward"))
    assert not recheck_scenario(old, old | {"c": rebuild_client(load_builds()["c"])}).inconclusive_reasons


@pytest.mark.parametrize(
    ("clients", "block_id"), [(("go", "rust", "go", "c"), "0xBEB141"), (("c",) * 4, "0x536E10")]
)
def test_rare_trap_of_one_node_or_of_all_is_not_fixed_with_the_frequent_one(
    load_builds, tmp_path, clients, block_id
):
    for name in ("two-trap-conditions", "rare-trap-condition", "later-timestamp"):
        text = (GATE_INPUTS / f"{name}.patch").read_text()
        (tmp_path / f"{name}.patch").write_text(text.replace("0xFC6028", block_id))
    old = load_builds("two-trap-conditions", directory=tmp_path)
    new = load_builds("later-timestamp", "rare-trap-condition", directory=tmp_path)
    reports = submit_scenarios(create_engine("nerova", old), structs.replace(RARE_ID, clients=clients))
    report = next(item for item in reports if item.is_blocking)
    assert list_doubts(structs.replace(report, minimized_scenario=report.scenario), old, new)


@pytest.mark.parametrize(
    "is_declared",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="`release_of` has no order"),
        ),
    ],
)
def test_undoing_a_format_change_fixes_a_downgrade_into_a_rebuild(load_builds, rebuild_client, is_declared):
    previous = load_builds("trap-on-old-format")
    old = create_release_pair(previous["c"], load_builds())
    new = create_release_pair(
        rebuild_client(previous["c"], b"y"), previous | {"c": rebuild_client(previous["c"])}
    )
    old["c"] = apply_settings(old["c"], BuildSettings(upgrades_from=("c-previous",) * is_declared))
    rules = (structs.replace(UPGRADE.rules[0], client="c-previous"),)
    assert not list_doubts(
        find_report(old, structs.replace(RARE_ID, rules=rules), "client_failure"), old, new
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no rerun has a pair that `upgrades` omits")
def test_undoing_a_format_change_fixes_a_downgrade_beside_a_declared_upgrade(load_builds, rebuild_client):
    previous = load_builds("trap-on-old-format")
    old = create_release_pair(previous["c"], load_builds())
    new = create_release_pair(
        rebuild_client(previous["c"], b"y"), previous | {"c": rebuild_client(previous["c"])}
    )
    for builds in (old, new):
        builds["c"] = apply_settings(builds["c"], BuildSettings(upgrades_from=("c-previous",)))
    rules = (structs.replace(UPGRADE.rules[0], client="c-previous"),)
    assert not list_doubts(
        find_report(old, structs.replace(RARE_ID, rules=rules), "client_failure"), old, new
    )


@pytest.mark.parametrize("patch", ["trap-on-old-format", "second-disk-format"])
@pytest.mark.parametrize("keeps_source", [True, False])
def test_upgrade_from_the_skipped_release_is_no_fix_of_one_that_skips_it(
    load_builds, rebuild_client, patch, keeps_source
):
    """`c-middle` is nearly the file of `c-previous`, but writes the format that `c` can read."""

    def declare_sources(build, *sources):
        return apply_settings(build, BuildSettings(upgrades_from=sources))

    first, middle = load_builds()["c"], load_builds("second-disk-format")["c"]
    faulty, current = (
        load_builds(name, "longer-pause", "later-timestamp")["c"] for name in ("trap-on-old-format", patch)
    )
    old = load_builds() | {
        "c-previous": first,
        "c-middle": declare_sources(middle, "c-previous"),
        "c": declare_sources(faulty, "c-middle", "c-previous"),
    }
    new = old | {"c": declare_sources(rebuild_client(current), "c-middle")}
    if not keeps_source:
        del new["c-previous"]
        new["c-middle"] = middle
    doubts = list_doubts(find_report(old, UPGRADE, "client_failure"), old, new)
    assert ["files of the old" in doubt for doubt in doubts] == [True] * (patch == "trap-on-old-format")


@pytest.mark.parametrize("is_target_changed", [True, False])
@pytest.mark.parametrize("clients", [("c",), ("c", "c-previous"), ("c-previous",)])
def test_changed_source_is_a_fix_only_beside_an_unchanged_target_that_is_no_suspect(
    load_builds, rebuild_client, is_target_changed, clients
):
    """Otherwise the source can be a later release that merely lacks the faulty code."""
    faulty = load_builds("trap-on-old-format", "longer-pause", "later-timestamp")
    old = create_release_pair(load_builds()["c"], faulty)
    target = rebuild_client(faulty["c"]) if is_target_changed else faulty["c"]
    new = create_release_pair(load_builds("second-disk-format")["c"], faulty | {"c": target})
    succession = Succession(create_engine("nerova", new).simulator, old)
    targets = list_failing_upgrade_targets(
        succession,
        succession.old_simulator,
        UPGRADE,
        lambda simulator, variant, _: bool(simulator.run(variant).failures),
        clients,
    )
    assert ("c" in targets) == (is_target_changed or "c" in clients)


def test_recheck_of_a_shipped_bug_names_only_the_release_that_keeps_it(load_builds, rebuild_client):
    faulty = load_builds("parent-id-reward")
    old = create_release_pair(rebuild_client(faulty["c"]), faulty)
    scenario = structs.replace(RARE_ID, clients=("go", "rust", "c-previous", "c"))
    new = create_release_pair(faulty["c"], load_builds())
    result = recheck_scenario(old, new, scenario, Cause("", "", ("c", "c-previous")))
    assert result.cause.clients == ("c-previous",)
