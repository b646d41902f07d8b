"""Neither another bug, another build nor an earlier fix makes a kept bug pass."""

import json

import pytest
from fix_harness import verify_report
from test_causes import create_submissions, find_candidates
from test_fix_evidence import rebuild_client, verify_scenario  # noqa: F401
from test_fix_verification import LATE_EXPIRY, LONG_MEMO
from test_moved_bugs import edit_patch, load_builds  # noqa: F401
from test_report_doubts import UPGRADE, create_release_pair, find_report

from forkhunt.cli.main import run_command
from forkhunt.files.bundle import Bundle, write_bundle

pytestmark = pytest.mark.slow


# ruff: noqa: F811

# At the height of the rare bug, for 15 of 16 parent ids, but not for that of the rare bug.
FREQUENT_CONDITION = "block->height == 7 && (block->parent_id.low & 0xF) != 0x8"


@pytest.mark.parametrize(("has_mask", "code"), [(True, "weak_evidence"), (False, "untested_trigger")])
def test_fix_of_a_bug_of_nearly_every_run_is_no_fix_of_a_rare_one(
    load_builds, edit_patch, monkeypatch, has_mask, code
):
    if not has_mask:
        monkeypatch.setattr("forkhunt.triage.verification.forms.get_inspectors", lambda _: {})
    frequent_bug = edit_patch("timestamp-reward", "block->timestamp % 20 == 13", FREQUENT_CONDITION)
    old, new = (load_builds("parent-id-reward", patch) for patch in (frequent_bug, "later-timestamp"))
    assert verify_scenario(old, new).codes == [code]


@pytest.mark.parametrize("bug", ["trap-on-old-format", "reward-on-old-format"])
def test_upgrade_bug_that_returns_without_the_old_release_reopens_its_item(load_builds, rebuild_client, bug):
    faulty, fixed = load_builds(bug), load_builds("second-disk-format")
    old = create_release_pair(load_builds()["c"], faulty)
    if bug == "trap-on-old-format":
        first = verify_report(find_report(old, UPGRADE, "client_failure"), old, fixed)
    else:
        first = verify_scenario(old, fixed, UPGRADE)
    assert first.is_fixed
    assert first.verify_later_release(fixed | {"c": rebuild_client(fixed["c"])}).evidence == ["accepted"]
    reverted = first.verify_later_release(faulty | {"c": rebuild_client(faulty["c"])})
    assert reverted.codes == ["substitution"] and not set(reverted.fix.keys) <= set(first.fix.keys)


@pytest.mark.parametrize(
    ("bug", "patches"),
    [
        ("parent-id-trap", ["parent-id-trap", "longer-pause"]),
        ("parent-id-trap", ["parent-id-trap", "later-timestamp"]),
        ("one-recipient", ["one-recipient", "longer-pause"]),
        ("parent-id-trap", []),
    ],
    ids=["trap_and_pause", "trap_and_timestamp", "stall_and_pause", "true_fix"],
)
@pytest.mark.parametrize("other_patches", [[], ["other-pauses"]], ids=["shown", "unchanged"])
def test_previous_release_hides_no_doubt_on_the_new_build(load_builds, bug, patches, other_patches):
    """An admin can waive the report on the release that has shipped."""
    old = load_builds(bug)
    report = find_report(old)
    new = create_release_pair(old["c"], load_builds(*other_patches) | {"c": load_builds(*patches)["c"]})
    result = verify_report(report, old, new)
    is_reported = any(
        item.kind == report.kind and "c" in item.named_clients for item in result.result.reports
    )
    # Without a named build, the report itself does not apply to these builds, and the gate lists this reason.
    is_held = result.get_clients("unverified_successor") == ("c",) or result.codes == ["weak_evidence"]
    assert not result.is_fixed and (is_reported or is_held) == bool(patches), result


@pytest.mark.parametrize(
    ("bugs", "exit_code", "status"),
    [(["expiry-signed"], 0, "fixed"), (["memo-size-cap"], 1, "reproduces")],
    ids=["other_bug", "own_bug"],
)
def test_replay_agrees_with_the_gate_on_a_divergence_with_other_values(
    build_clients, load_engine, tmp_path, capsys, bugs, exit_code, status
):
    old = load_engine(build_clients(["memo-size-cap", "expiry-signed"]))
    original = find_candidates(old, create_submissions(LONG_MEMO, LATE_EXPIRY))[0]
    analysis = old.analyze(original, ())
    assert analysis.cause.clients == ("rust",)
    bundle = Bundle(
        protocol="nerova",
        protocol_version=old.simulator.protocol.version,
        builds=old.simulator.builds,
        original=original,
        minimized=analysis.minimized,
        cause=analysis.cause,
    )
    write_bundle(path := tmp_path / "finding.bundle", bundle)
    options = ["--builds", str(build_clients(bugs) / "campaign.toml"), "--expect", "fixed", "--json"]
    assert run_command(["replay", str(path), *options, "--jobs", "1"]) == exit_code
    output = json.loads(capsys.readouterr().out)
    assert (output["diverged"], output["fix"]) == (True, status)
