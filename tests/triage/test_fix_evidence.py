"""A fix needs evidence about the faulty output itself, from every build that can descend from the suspect."""

import hashlib
import json
from pathlib import Path

import pytest
from fix_harness import Verification, verify_report
from msgspec import structs
from test_causes import find_candidates, load_witness
from test_reports import PATCHES, PLAIN, WITH_TRANSACTION, WRONG_PARENT, submit_scenarios

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.engine.local import create_engine
from forkhunt.files.build_settings import apply_settings
from forkhunt.files.loading import load_scenario
from forkhunt.model.build import Build
from forkhunt.model.finding import Cause, KnownReport
from forkhunt.model.fixes import FixTarget
from forkhunt.model.scenario import Crash, Match, Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.settings import BuildSettings, ExecutionOptions
from forkhunt.model.work import RerunRequest
from forkhunt.protocols.nerova.plugin import Nerova
from forkhunt.protocols.raft.genesis import RaftGenesis
from forkhunt.triage.verification.build_comparison import BuildComparison
from forkhunt.triage.verification.trials import TrialRunner

pytestmark = pytest.mark.slow


GATE_INPUTS = Path(__file__).parents[1] / "gate" / "inputs"
# It has the one block id that triggers parent-id-reward.patch.
RARE_ID = Scenario(
    version=1, protocol="nerova", heights=9, clients=("go", "rust", "c", "c"), stakes=(10,) * 4
)
C_CAUSE = Cause("", "", ("c",))


@pytest.fixture
def load_builds(build_clients, load_engine):
    def load_patched(*names, bugs=(), directory=GATE_INPUTS):
        patches = [directory / f"{name}.patch" for name in names]
        return dict(load_engine(build_clients(bugs, patches=patches)).simulator.builds)

    return load_patched


@pytest.fixture
def rebuild_client(tmp_path):
    def append_section(build, name=b"x"):
        content = build.path.read_bytes() + b"\0\2\1" + name
        path = tmp_path / hashlib.sha256(content).hexdigest()
        path.write_bytes(content)
        return Build(path.name, "wasm", path)

    return append_section


def verify_scenario(old_builds, builds, scenario=RARE_ID, cause=C_CAUSE, culprit=None, **fields):
    form = find_candidates(create_engine(scenario.protocol, old_builds), scenario)[0]
    target = FixTarget(cause, (form,), culprit=culprit)
    return Verification(scenario.protocol, old_builds, builds, target, **fields)


def disable_shadows(monkeypatch):
    monkeypatch.setattr(BuildComparison, "compare_nodes", lambda *_: [])


def test_faulty_file_reproduces_as_the_previous_release(load_builds, rebuild_client):
    correct, faulty = load_builds(), load_builds("parent-id-reward")
    previous = BuildSettings(release_of="c")
    old = faulty | {"c-previous": apply_settings(correct["c"], previous)}
    new = correct | {"c": rebuild_client(correct["c"]), "c-previous": apply_settings(faulty["c"], previous)}
    assert verify_scenario(old, new).cause.clients == ("c-previous",)


def test_unrelated_change_to_every_vote_is_no_fix(load_builds):
    result = verify_scenario(
        load_builds("parent-id-reward"), load_builds("parent-id-reward", "later-timestamp")
    )
    assert result.codes == ["weak_evidence"]


@pytest.mark.parametrize("bug", ["expiry-signed", "finalize-on-prevote-quorum"])
def test_fix_beside_an_unrelated_change_to_every_vote_is_fixed(load_builds, bug):
    result = verify_scenario(load_builds(bugs=[bug]), load_builds("later-timestamp"), load_witness(bug))
    assert (result.status, result.result.candidates) == ("fixed", ())


@pytest.mark.parametrize(("faulty_name", "added_name"), [("c-2", "besu"), ("c-2", "teku"), ("besu", "c")])
def test_correct_build_does_not_answer_for_the_successor(load_builds, faulty_name, added_name):
    builds = load_builds()
    correct, shifted = builds.pop("c"), load_builds("parent-id-reward", "longer-pause")["c"]
    result = verify_scenario(
        load_builds("parent-id-reward"), builds | {faulty_name: shifted, added_name: correct}
    )
    assert result.get_clients("repeated_output") == (faulty_name,)


def test_rebuilds_of_the_suspect_under_the_names_of_the_others_are_no_fix(load_builds, rebuild_client):
    old = load_builds("parent-id-reward")
    new = {name: rebuild_client(old["c"], name[:1].encode()) for name in old}
    assert verify_scenario(old, new).get_clients("repeated_output") == ("c", "go", "rust")


def test_finding_that_its_own_builds_no_longer_reproduce_is_inconclusive(load_builds, rebuild_client):
    form = find_candidates(create_engine("nerova", load_builds("parent-id-reward")), RARE_ID)[0]
    old = load_builds()
    new = old | {"c": rebuild_client(old["c"])}
    Verification("nerova", old, new, FixTarget(C_CAUSE, (form,))).assert_needs_one_closure("unreproduced")


def test_timing_shift_is_no_fix_without_comparable_outputs(build_clients, load_engine, rebuild_client):
    patch = CLIENTS_DIRECTORY / "raft" / "releases" / "raft-0.4.2.patch"
    builds = load_engine(build_clients(protocol="raft", patches=[patch])).simulator.builds
    scenario = Scenario(
        version=1,
        protocol="raft",
        heights=6,
        clients=("rust",) * 3,
        stakes=(1,) * 3,
        genesis=RaftGenesis(),
        rules=(Crash(at=Match(time_ms=100), nodes=(0, 1, 2)),),
    )
    slower = BuildSettings(ExecutionOptions(time_scale=2))
    old = {name: apply_settings(build, slower) for name, build in builds.items()}
    new = {name: rebuild_client(build) for name, build in builds.items()}
    assert not create_engine("raft", new).simulator.run(scenario).divergences
    result = verify_scenario(old, new, scenario, Cause("", "", ("rust",), is_fork=True))
    assert (
        result.reproduction or result.result.candidates or result.get_clients("blocking_report") == ("rust",)
    )


@pytest.mark.parametrize(
    "fields",
    [{}, {"known": (C_CAUSE,)}, {"known_reports": (KnownReport("deviation", "go: other", "go"),)}],
    ids=["alone", "beside_a_finding", "beside_a_report"],
)
def test_remaining_deviation_is_seen_whatever_else_blocks(load_builds, rebuild_client, fields):
    old = load_builds("parent-unchecked", directory=PATCHES)
    reports = submit_scenarios(create_engine("nerova", old), WRONG_PARENT)
    report = next(report for report in reports if report.kind == "deviation")
    assert verify_report(report, old, old | {"c": rebuild_client(old["c"])}, **fields).status == "reproduces"


def test_failure_reproduces_on_each_release_that_keeps_it(load_builds, rebuild_client):
    old = load_builds("trap-at-height-2", directory=PATCHES)
    report = submit_scenarios(create_engine("nerova", old), PLAIN)[0]
    rebuilt = old | {"c": rebuild_client(old["c"])}
    assert verify_report(report, old, load_builds()).is_fixed
    assert verify_report(report, old, rebuilt).status == "reproduces"
    previous = load_builds() | {"c-previous": apply_settings(old["c"], BuildSettings(release_of="c"))}
    assert verify_report(report, old, previous).status == "reproduces"


def test_another_wrong_value_is_no_fix(load_builds):
    result = verify_scenario(load_builds("parent-id-reward"), load_builds("wrong-fix", "longer-pause"))
    assert result.get_clients("shadow_dispute") == ("c",)


def test_fix_of_one_of_two_suspects_is_no_fix(load_builds, rebuild_client):
    old = load_builds("parent-id-reward")
    old["zig"] = rebuild_client(old["c"])
    new = old | {"c": load_builds("longer-pause")["c"]}
    assert verify_scenario(old, new, cause=Cause("", "", ("c", "zig"))).cause.clients == ("zig",)


def test_unknown_client_name_rejects_only_its_scenario(load_builds):
    engine = create_engine("nerova", load_builds("parent-id-reward"))
    scenarios = structs.replace(RARE_ID, clients=("Go", "rust", "c", "c")), RARE_ID
    result = engine.rerun(RerunRequest(tuple(map(encode_scenario, scenarios)), engine.simulator.digests))
    assert (result.statistics.rejected_scenario_count, result.candidates[0].height) == (1, 7)


def test_hit_of_another_bug_in_an_experiment_does_not_delay_the_fix(load_builds, monkeypatch):
    replay_run = TrialRunner.replay_run

    def run_experiment(runner, trial):
        result = replay_run(runner, trial)
        if trial.number == runner.count_replays(trial.form_index) - 1:
            assert runner.comparison.simulator.run(load_witness("memo-size-cap")).divergences
        return result

    monkeypatch.setattr(TrialRunner, "replay_run", run_experiment)
    result = verify_scenario(load_builds("parent-id-reward"), load_builds(bugs=["memo-size-cap"]))
    assert (bool(result.result.candidates), result.status) == (True, "fixed")


def test_fixed_proposer_may_decide_another_block_as_a_shadow(load_builds):
    document = {
        "version": 1,
        "protocol": "nerova",
        "heights": 2,
        "clients": ["rust", "go", "c"],
        "stakes": [1, 1, 1000],
        "rules": [
            {
                "action": "submit",
                "at": {"height": 1, "type": "finalize", "senders": [2]},
                "node": 2,
                "transaction": {"fault": {"kind": "trailing"}},
            }
        ],
    }
    scenario = decode_scenario(json.dumps(document).encode(), Nerova())
    result = verify_scenario(load_builds(bugs=["transaction-trailing-bytes"]), load_builds(), scenario)
    assert result.is_fixed


def test_failure_that_became_a_wrong_value_is_no_fix(load_builds):
    old = load_builds("parent-id-trap")
    report = submit_scenarios(create_engine("nerova", old), RARE_ID)[0]
    result = verify_report(report, old, load_builds("parent-id-reward", "longer-pause"))
    assert result.get_clients("shadow_dispute") == ("c",)
    assert verify_report(report, old, load_builds("longer-pause")).is_fixed


@pytest.mark.parametrize(
    ("bug", "patches", "scenario", "is_fixed"),
    [
        ("one-recipient", ["one-recipient", "longer-pause"], RARE_ID, False),
        ("halt-on-transaction", ["longer-pause"], WITH_TRANSACTION, True),
    ],
)
def test_stall_needs_more_than_a_timing_shift(load_builds, bug, patches, scenario, is_fixed):
    old = load_builds(bug)
    [report] = (
        item for item in submit_scenarios(create_engine("nerova", old), scenario) if item.is_attributed
    )
    report = structs.replace(report, minimized_scenario=report.scenario)
    assert verify_report(report, old, load_builds(*patches)).is_fixed == is_fixed


def test_fix_of_a_bug_of_one_block_beside_a_change_to_every_block_needs_one_closure(load_builds):
    result = verify_scenario(load_builds("parent-id-reward"), load_builds("later-timestamp"))
    result.assert_needs_one_closure("weak_evidence")


@pytest.mark.parametrize("names", [("go", "rust"), ("new-go", "new-rust")])
@pytest.mark.parametrize(
    ("bug", "scenario"), [("parent-unchecked", WRONG_PARENT), ("one-recipient", RARE_ID)]
)
def test_report_on_an_unchanged_build_outlasts_the_replacement_of_the_others(
    load_builds, rebuild_client, bug, scenario, names
):
    old, correct = load_builds(bug), load_builds("other-pauses")
    reports = submit_scenarios(create_engine("nerova", old), scenario)
    report = next(item for item in reports if item.kind in ("deviation", "stall") and item.is_blocking)
    report = structs.replace(report, minimized_scenario=report.scenario)
    for others in (correct["go"], correct["rust"]), [rebuild_client(old["c"], name) for name in (b"x", b"y")]:
        new = {"c": old["c"], **dict(zip(names, others, strict=True))}
        assert not verify_report(report, old, new).is_fixed


def test_other_random_numbers_are_no_fix(load_builds):
    old, new = load_builds("jitter-state-root"), load_builds("jitter-state-root", "other-jitter-seed")
    assert not verify_scenario(old, new).is_fixed


@pytest.mark.parametrize(
    ("patches", "has_shadows", "expected"),
    [
        (["block-interval"], True, ["repeated_output"]),
        (["block-interval"], False, ["weak_evidence"]),
        ([], True, []),
    ],
    ids=["shadows", "timings", "true_fix"],
)
def test_other_clock_settings_are_no_fix(
    load_builds, rebuild_client, monkeypatch, patches, has_shadows, expected
):
    if not has_shadows:
        disable_shadows(monkeypatch)
    settings = BuildSettings(ExecutionOptions(timer_slack_ms=100))
    new = {
        name: apply_settings(rebuild_client(build), settings) for name, build in load_builds(*patches).items()
    }
    scenario = structs.replace(RARE_ID, stakes=(9173, 9000, 9000, 9000))
    assert verify_scenario(load_builds("block-interval"), new, scenario).codes == expected


def test_hits_of_another_fixed_bug_do_not_show_a_fix(load_builds):
    old = load_builds("parent-id-reward", "timestamp-reward")
    result = verify_scenario(old, load_builds("parent-id-reward", "later-timestamp"))
    assert result.codes == ["weak_evidence"]


def test_hits_of_its_own_bug_show_a_fix_beside_another_bug(load_builds, monkeypatch):
    disable_shadows(monkeypatch)
    old, witness = load_builds("timestamp-reward", bugs=["expiry-signed"]), load_witness("expiry-signed")
    result = verify_scenario(old, load_builds(), witness)
    assert (result.status, result.result.reports) == ("fixed", ())


@pytest.mark.parametrize(
    ("bug", "changes", "crash_height"),
    [("snapshot-stake", [], 4), ("recovered-reward", ["other-checksum-key"], 6)],
)
def test_other_files_are_no_fix(load_builds, bug, changes, crash_height):
    scenario = load_scenario(GATE_INPUTS / f"restart-at-{crash_height}.toml")
    result = verify_scenario(load_builds(bug), load_builds(bug, "later-timestamp", *changes), scenario)
    assert not result.is_fixed


def test_other_deadlines_are_no_fix(load_builds):
    result = verify_scenario(load_builds("pause-deadline"), load_builds("pause-deadline", "longer-pause"))
    assert result.codes == ["weak_evidence"]


def test_hits_of_another_bug_do_not_show_a_fix_under_a_smaller_slack(load_builds):
    settings, old = (
        BuildSettings(ExecutionOptions(timer_slack_ms=30)),
        load_builds("slack-id-reward", "timestamp-97-reward"),
    )
    old = {name: apply_settings(build, settings) for name, build in old.items()}
    result = verify_scenario(old, load_builds("slack-id-reward", "later-timestamp"))
    assert result.codes == ["weak_evidence"]


def test_fix_of_a_rare_bug_of_random_numbers_needs_one_closure(load_builds):
    verify_scenario(load_builds("jitter-state-root"), load_builds()).assert_needs_one_closure("weak_evidence")


def test_hits_of_another_fixed_bug_do_not_show_a_fix_without_a_mask(load_builds, monkeypatch):
    monkeypatch.setattr("forkhunt.triage.verification.forms.get_inspectors", lambda _: {})
    old = load_builds("parent-id-reward", "timestamp-reward")
    assert not verify_scenario(old, load_builds("parent-id-reward", "later-timestamp")).is_fixed


def test_longer_timeout_is_no_fix_for_a_bug_of_one_lateness(load_builds):
    old, new = load_builds("timer-lateness"), load_builds("timer-lateness", "longer-pause")
    result = verify_scenario(old, new, load_scenario(GATE_INPUTS / "pause-1337.toml"))
    assert not result.is_fixed
