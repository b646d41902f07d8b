"""Each successor of a reported build needs its own evidence of a fix, under any client names."""

from itertools import permutations

import pytest
from fix_harness import verify_report
from msgspec import structs
from test_fix_evidence import (  # noqa: F401
    GATE_INPUTS,
    RARE_ID,
    load_builds,
    rebuild_client,
    verify_scenario,
)
from test_reports import submit_scenarios

from forkhunt.engine.local import create_engine
from forkhunt.files.build_settings import apply_settings
from forkhunt.files.loading import load_scenario
from forkhunt.model.finding import Cause
from forkhunt.model.fixes import FixTarget
from forkhunt.model.scenario import Crash, Match, Submit
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.settings import BuildSettings
from forkhunt.model.work import RerunRequest
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.simulator.simulator import SIMULATOR_VERSION
from forkhunt.triage.verification.culprits import Roles
from forkhunt.triage.verification.lineage import Lineage

pytestmark = pytest.mark.slow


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
    ("bug", "patches", "is_fixed"),
    [
        ("parent-id-trap", ["parent-id-trap", "longer-pause"], False),
        ("parent-id-trap", ["parent-id-trap", "later-timestamp"], False),
        ("one-recipient", ["one-recipient", "longer-pause"], False),
        ("parent-id-trap", [], True),
    ],
)
@pytest.mark.parametrize("other_patches", [[], ["other-pauses"]], ids=["shown", "unchanged"])
def test_report_is_fixed_only_without_the_faulty_release_and_with_evidence(
    load_builds, bug, patches, is_fixed, other_patches
):
    old = load_builds(bug)
    previous = apply_settings(old["c"], BuildSettings(release_of="c"))
    new = load_builds(*other_patches) | {"c": load_builds(*patches)["c"], "c-previous": previous}
    report = find_report(old)
    assert not verify_report(report, old, new).is_fixed
    del new["c-previous"]
    assert verify_report(report, old, new).is_fixed == is_fixed


@pytest.mark.parametrize("is_report", [True, False])
def test_stall_is_rerun_on_renamed_rebuilds_in_any_order_of_their_digests(
    load_builds, rebuild_client, is_report
):
    old = load_builds("one-recipient")
    report, digests = find_report(old), {name: build.digest for name, build in old.items()}
    request = RerunRequest((report.scenario,), digests, has_shadows=True, old_builds=old)
    by_order = {}
    for letter in range(ord("A"), ord("z")):
        new = {f"{name}-2": rebuild_client(build, bytes([letter])) for name, build in old.items()}
        by_order.setdefault(tuple(sorted(new, key=lambda name: new[name].digest)), new)
    # The rotations of each give all orders.
    for order in list(permutations(sorted(new)))[:2]:
        new = by_order[order]
        result = (
            verify_report(report, old, new).result
            if is_report
            else create_engine("nerova", new).rerun(request)
        )
        reports = result.reports
        assert any("c-2" in item.named_clients for item in reports if item.is_blocking)


def test_fix_of_a_frequent_trap_does_not_prove_that_of_a_rare_one(load_builds):
    old = load_builds("parent-id-trap", "timestamp-trap")
    assert not verify_report(find_report(old), old, load_builds("parent-id-trap", "later-timestamp")).is_fixed


def test_stall_that_became_too_rare_to_attribute_is_not_fixed(load_builds):
    old = load_builds("halt-on-amount")
    transfer = Submit(transaction=Transaction(steps=(BatchStep(amount=9183),)))
    report = find_report(old, structs.replace(RARE_ID, heights=3, rules=(transfer,)))
    assert not verify_report(report, old, load_builds("rare-halt-on-amount")).is_fixed
    assert verify_report(report, old, load_builds()).is_fixed


def test_self_contradiction_needs_evidence_of_a_fix(load_builds):
    old = load_builds("second-value")
    report = find_report(old, structs.replace(RARE_ID, clients=("c",), stakes=(10,)), "self_contradiction")
    assert verify_report(report, old, load_builds()).is_fixed
    assert not verify_report(report, old, load_builds("second-value", "later-timestamp")).is_fixed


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
    assert verify_report(report, faulty | previous, new).codes == ["substitution"] * (not is_fixed)


def test_upgrade_of_another_client_does_not_test_the_missing_one(load_builds, rebuild_client):
    correct, faulty = load_builds(), load_builds("trap-on-old-format")
    old = faulty | {"c-previous": apply_settings(correct["c"], BuildSettings(release_of="c"))}
    new = faulty | {
        "c": rebuild_client(faulty["c"]),
        "go": apply_settings(correct["go"], BuildSettings(upgrades_from=("go-previous",))),
        "go-previous": apply_settings(rebuild_client(correct["go"]), BuildSettings(release_of="go")),
    }
    assert verify_report(find_report(old, UPGRADE, "client_failure"), old, new).codes == ["substitution"]


@pytest.mark.parametrize("is_fixed", [True, False], ids=["fixed", "finishing_build_removed"])
def test_fix_of_the_suspect_that_avoided_a_stall_of_the_protocol(load_builds, rebuild_client, is_fixed):
    old, new = load_builds(bugs=["held-out-07"]), load_builds()
    if not is_fixed:
        new = {"c": new["c"], "go": rebuild_client(new["go"])}
    report = find_report(old, load_scenario(GATE_INPUTS / "avoided-stall.toml"), "stall")
    assert (report.client, report.suspects) == (None, ("c", "go", "rust"))
    assert verify_report(report, old, new).is_fixed == is_fixed


def test_fix_of_one_of_two_clients_that_avoided_a_stall_needs_a_declared_culprit(load_builds):
    old, new = load_builds(bugs=["held-out-07"]), load_builds()
    del old["c"], new["c"]
    report = find_report(old, load_scenario(GATE_INPUTS / "avoided-stall.toml"), "stall")
    assert not verify_report(report, old, new).is_fixed
    assert verify_report(report, old, new, culprit="rust").is_fixed


def test_fix_of_a_rare_stall_beside_a_frequent_one_is_fixed_if_it_follows_the_old_run(load_builds):
    old = load_builds("two-stalls")
    assert verify_report(find_report(old), old, load_builds()).evidence == ["same_events"]


@pytest.mark.parametrize("patches", [["later-timestamp"], ["other-checksum-key"], ["trap-on-old-format"]])
def test_fix_of_a_rare_stall_beside_a_frequent_one_needs_one_closure(load_builds, patches):
    old = load_builds("two-stalls")
    verify_report(find_report(old), old, load_builds(*patches)).assert_needs_one_closure("weak_evidence")


def test_fix_of_a_frequent_stall_does_not_prove_that_of_a_rare_one_without_interventions(load_builds):
    old = load_builds("two-stalls")
    assert not verify_report(find_report(old), old, load_builds("rare-stall", "later-timestamp")).is_fixed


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
    result = verify_report(structs.replace(report, scenario=encoded, minimized_scenario=encoded), old, new)
    assert not result.is_fixed
    if is_fixed:
        result.assert_needs_one_closure("weak_evidence")


@pytest.mark.parametrize("simulator_version", [SIMULATOR_VERSION - 1, SIMULATOR_VERSION])
def test_report_that_another_simulator_version_no_longer_shows_is_inconclusive(
    load_builds, simulator_version
):
    old = load_builds("parent-id-trap")
    # Another seed stands for another version's timing.
    shifted = encode_scenario(structs.replace(RARE_ID, seed=1))
    report = structs.replace(
        find_report(old), scenario=shifted, minimized_scenario=shifted, simulator_version=simulator_version
    )
    assert "unreproduced" in verify_report(report, old, load_builds("parent-id-trap", "longer-pause")).codes


def test_upgrade_of_another_client_does_not_test_that_of_a_finding(load_builds, rebuild_client):
    faulty, new = load_builds("parent-id-reward"), load_builds("later-timestamp")
    old = faulty | {"c-next": apply_settings(rebuild_client(faulty["c"]), BuildSettings(release_of="c"))}
    new["go-previous"] = apply_settings(rebuild_client(new["go"]), BuildSettings(release_of="go"))
    new["go"] = apply_settings(new["go"], BuildSettings(upgrades_from=("go-previous",)))
    scenario = structs.replace(
        RARE_ID, rules=(Crash(at=Match(8, type="finalize"), nodes=(2,), client="c-next"),)
    )
    assert verify_scenario(old, new, scenario).status == "inconclusive"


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
    result = verify_report(find_report(old, UPGRADE, "client_failure"), old, new)
    assert result.codes == ["substitution"] * (patch == "trap-on-old-format")


@pytest.mark.parametrize("patch", ["reward-on-old-format", "second-disk-format"])
def test_upgrade_between_rebuilds_of_the_faulty_build_is_no_fix_of_a_finding(
    load_builds, rebuild_client, patch
):
    faulty, current = load_builds("reward-on-old-format"), load_builds(patch)
    old = create_release_pair(load_builds()["c"], faulty)
    new = create_release_pair(
        rebuild_client(faulty["c"], b"y"), current | {"c": rebuild_client(current["c"])}
    )
    assert verify_scenario(old, new, UPGRADE).codes == ["substitution"] * (patch == "reward-on-old-format")


def test_report_that_reproduces_gets_no_search(load_builds, rebuild_client):
    """Every other release would rerun its occurrences, so their number would grow with the square."""
    old = load_builds("parent-id-trap")
    result = verify_report(find_report(old), old, old | {"c": rebuild_client(old["c"])}, event_budget=100_000)
    assert (result.status, result.fix.variant_count) == ("reproduces", 0)
    assert [report.client for report in result.result.reports] == ["c"]


@pytest.mark.parametrize("is_fixed", [False, True])
def test_fix_of_a_frequent_trap_does_not_prove_that_of_a_rare_one_of_its_assertion(load_builds, is_fixed):
    old = load_builds("two-trap-conditions")
    new = load_builds("later-timestamp", *["rare-trap-condition"] * (not is_fixed))
    report = next(
        item for item in submit_scenarios(create_engine("nerova", old), RARE_ID) if item.is_blocking
    )
    result = verify_report(structs.replace(report, minimized_scenario=report.scenario), old, new)
    assert not result.is_fixed
    if is_fixed:
        result.assert_needs_one_closure("weak_evidence")


def test_rare_stall_is_not_fixed_by_a_release_with_other_blocks_that_refuses_the_old_files(load_builds):
    old = load_builds("two-stalls")
    new = load_builds("rare-stall", "later-timestamp", "trap-on-old-format")
    assert not verify_report(find_report(old), old, new).is_fixed


@pytest.mark.parametrize("has_bug", [True, False])
def test_rollback_to_the_previous_release_needs_evidence_of_a_fix(load_builds, has_bug):
    for bug in ("parent-id-reward", "parent-id-trap"):
        previous = (load_builds(bug, "later-timestamp") if has_bug else load_builds())["c"]
        old, new = create_release_pair(previous, load_builds(bug)), load_builds() | {"c": previous}
        if bug == "parent-id-reward":
            result = verify_scenario(old, new)
        else:
            result = verify_report(find_report(load_builds(bug)), old, new)
        assert result.is_fixed != has_bug


@pytest.mark.parametrize("has_bug", [True, False])
def test_unchanged_release_of_the_suspect_needs_evidence_too(load_builds, rebuild_client, has_bug):
    for bug in ("parent-id-reward", "parent-id-trap"):
        previous = (load_builds(bug, "later-timestamp") if has_bug else load_builds())["c"]
        old = create_release_pair(previous, load_builds(bug))
        new = old | {"c": rebuild_client(load_builds()["c"])}
        if bug == "parent-id-reward":
            result = verify_scenario(old, new)
        else:
            result = verify_report(find_report(load_builds(bug)), old, new)
        assert result.is_fixed != has_bug


@pytest.mark.parametrize("declaration", ["release", "culprit", None])
def test_undoing_a_format_change_fixes_a_downgrade(load_builds, rebuild_client, declaration):
    """The source of a downgrade is the candidate, so no validator has its files."""
    previous = load_builds("trap-on-old-format")
    old = create_release_pair(previous["c"], load_builds())
    if declaration == "release":
        old["c-previous"] = apply_settings(previous["c"], BuildSettings(release_of="c", release="1.9"))
        old["c"] = apply_settings(old["c"], BuildSettings(release="1.10"))
    new = old | {"c": rebuild_client(previous["c"])}
    rules = (structs.replace(UPGRADE.rules[0], client="c-previous"),)
    report = find_report(old, structs.replace(RARE_ID, rules=rules), "client_failure")
    result = verify_report(report, old, new, culprit="c" if declaration == "culprit" else None)
    assert result.codes == ([] if declaration else ["unchanged_culprit", "unverified_successor"])


def test_release_of_does_not_make_an_upgrade_between_rebuilds_a_fix(load_builds, rebuild_client):
    faulty, settings = load_builds("trap-on-old-format")["c"], BuildSettings(release_of="c")
    old = load_builds() | {"c-next": apply_settings(faulty, settings)}
    new = old | {
        "c": rebuild_client(faulty),
        "c-next": apply_settings(rebuild_client(faulty, b"y"), settings),
    }
    scenario = structs.replace(RARE_ID, rules=(structs.replace(UPGRADE.rules[0], client="c-next"),))
    assert verify_report(find_report(old, scenario, "client_failure"), old, new).codes == ["substitution"]


def test_rare_bug_needs_one_closure_beside_a_release_that_leaves_the_old_run(load_builds, rebuild_client):
    old = create_release_pair(load_builds("later-timestamp")["c"], load_builds("parent-id-reward"))
    result = verify_scenario(old, old | {"c": rebuild_client(load_builds()["c"])})
    # The two releases propose different blocks, which is a report of its own.
    assert result.status == "inconclusive" and not result.result.candidates
    assert set(result.verify_later_release().fix.keys) <= set(result.fix.keys)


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
    assert not verify_report(structs.replace(report, minimized_scenario=report.scenario), old, new).is_fixed


@pytest.mark.parametrize("is_declared", [True, False])
def test_undoing_a_format_change_fixes_a_downgrade_into_a_rebuild(load_builds, rebuild_client, is_declared):
    previous = load_builds("trap-on-old-format")
    old = create_release_pair(previous["c"], load_builds())
    new = create_release_pair(
        rebuild_client(previous["c"], b"y"), previous | {"c": rebuild_client(previous["c"])}
    )
    old["c"] = apply_settings(old["c"], BuildSettings(upgrades_from=("c-previous",) * is_declared))
    rules = (structs.replace(UPGRADE.rules[0], client="c-previous"),)
    report = find_report(old, structs.replace(RARE_ID, rules=rules), "client_failure")
    # `release_of` has no order, so without `upgrades` an admin declares the culprit.
    assert verify_report(report, old, new, culprit=None if is_declared else "c").is_fixed


def test_undoing_a_format_change_fixes_a_downgrade_beside_a_declared_upgrade(load_builds, rebuild_client):
    previous = load_builds("trap-on-old-format")
    old = create_release_pair(previous["c"], load_builds())
    new = create_release_pair(
        rebuild_client(previous["c"], b"y"), previous | {"c": rebuild_client(previous["c"])}
    )
    for builds in (old, new):
        builds["c"] = apply_settings(builds["c"], BuildSettings(upgrades_from=("c-previous",)))
    rules = (structs.replace(UPGRADE.rules[0], client="c-previous"),)
    report = find_report(old, structs.replace(RARE_ID, rules=rules), "client_failure")
    assert verify_report(report, old, new).is_fixed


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
    result = verify_report(find_report(old, UPGRADE, "client_failure"), old, new)
    assert ("substitution" in result.codes) == (patch == "trap-on-old-format")
    assert not result.is_fixed or patch == "second-disk-format"


@pytest.mark.parametrize("is_target_changed", [True, False])
@pytest.mark.parametrize("clients", [("c",), ("c", "c-previous"), ("c-previous",)])
def test_changed_source_of_an_upgrade_is_no_fix(load_builds, rebuild_client, is_target_changed, clients):
    """The source can be a later release that merely lacks the faulty code."""
    faulty = load_builds("trap-on-old-format", "longer-pause", "later-timestamp")
    old = create_release_pair(load_builds()["c"], faulty)
    target = rebuild_client(faulty["c"]) if is_target_changed else faulty["c"]
    new = create_release_pair(load_builds("second-disk-format")["c"], faulty | {"c": target})
    report = structs.replace(find_report(old, UPGRADE, "client_failure"), client=None, suspects=clients)
    roles = Roles(Lineage(old, new), FixTarget(report=report), UPGRADE, is_daemon=False)
    assert [list(item) for item in roles.list_substitutions()] == [["c"]]
    assert not verify_report(find_report(old, UPGRADE, "client_failure"), old, new).is_fixed


def test_recheck_of_a_shipped_bug_names_only_the_release_that_keeps_it(load_builds, rebuild_client):
    faulty = load_builds("parent-id-reward")
    old = create_release_pair(rebuild_client(faulty["c"]), faulty)
    scenario = structs.replace(RARE_ID, clients=("go", "rust", "c-previous", "c"))
    new = create_release_pair(faulty["c"], load_builds())
    result = verify_scenario(old, new, scenario, Cause("", "", ("c", "c-previous")))
    assert result.cause.clients == ("c-previous",)
