"""Reports name the build that is broken, and only a broken one."""

import hashlib
import re
from copy import copy
from pathlib import Path

import pytest
from fix_harness import verify_report
from msgspec import structs

from forkhunt.cli.main import run_command
from forkhunt.engine.bundles import create_bundle
from forkhunt.engine.local import create_engine
from forkhunt.explain import wording
from forkhunt.files.bundle import write_bundle
from forkhunt.files.host import HostError
from forkhunt.model.build import Build
from forkhunt.model.finding import KnownReport
from forkhunt.model.scenario import Crash, Drop, Match, Scenario, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import ExploreRequest, RerunRequest, SearchOptions
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.protocols.bft.forgery import BlockChoice
from forkhunt.protocols.bft.forgery_generation import replace_proposal
from forkhunt.protocols.nerova.inputs.genesis import NerovaGenesis
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.protocols.nerova.plugin import Nerova
from forkhunt.triage.detection import stall_attribution, stall_trials
from forkhunt.triage.detection.deviation_checks import confirm_deviation, list_confirmed_deviations
from forkhunt.triage.detection.reports import is_report_reproduced, list_stall_references
from forkhunt.triage.detection.sink import ObservationSink
from forkhunt.triage.substitution import substitute_client

pytestmark = pytest.mark.slow


PATCHES = Path(__file__).parent / "patches"
PLAIN = Scenario(
    version=1, protocol="nerova", heights=4, clients=("go", "c", "rust", "c") * 2, stakes=(10,) * 8
)
WITH_TRANSACTION = structs.replace(PLAIN, rules=(Submit(transaction=Transaction()),))
WRONG_PARENT = replace_proposal(
    Nerova(), structs.replace(PLAIN, byzantine=(0,)), 2, BlockChoice(defect="parent")
)
# The only validator unbonds, and the others miss that decision (spec/protocol.md, section 8.5).
PROTOCOL_STALL = Scenario(
    version=1,
    protocol="nerova",
    seed=6104808917228657016,
    heights=8,
    clients=("go", "rust", "c"),
    stakes=(10, 10, 10),
    genesis=NerovaGenesis(max_validators=1),
    rules=(
        Submit(
            at=Match(4, type="finalize", senders=(0,)),
            transaction=Transaction(sender="node:0", steps=(BatchStep(kind="unbond"),)),
        ),
        Drop(at=Match(time_ms=121), duration_ms=2000),
    ),
)


@pytest.fixture
def load_patched(build_clients, load_engine):
    return lambda name: load_engine(build_clients(patches=[PATCHES / f"{name}.patch"]))


def submit_scenarios(engine, *scenarios):
    return engine.run_scenarios(list(map(encode_scenario, scenarios)), ()).reports


@pytest.mark.parametrize(
    ("patch", "scenario", "kind"),
    [
        ("trap-at-height-2", PLAIN, "client_failure"),
        ("header-type-unset", PLAIN, "stall"),
        ("halt-on-transaction", WITH_TRANSACTION, "stall"),
        ("parent-unchecked", WRONG_PARENT, "deviation"),
    ],
)
def test_broken_build_gets_a_blocking_report_with_a_smaller_scenario(load_patched, patch, scenario, kind):
    engine = load_patched(patch)
    reports = submit_scenarios(engine, scenario)
    # No safety rule forbids a vote for a block with a wrong parent, so only a majority contradicts it.
    expected = ("c", "go", "rust") if kind == "deviation" else ("c",)
    assert {(report.named_clients, report.is_blocking) for report in reports} == {(expected, True)}
    assert {report.symptom.subjects for report in reports} == {("c",)}
    report = engine.minimize_report(next(report for report in reports if report.kind == kind))
    minimized = decode_scenario(report.minimized_scenario, engine.simulator.protocol)
    assert len(minimized.clients) < len(scenario.clients)
    assert is_report_reproduced(engine.simulator, minimized, report)


def test_each_form_of_a_report_has_its_own_message(load_patched):
    engine = load_patched("header-type-unset")
    (report,) = (report for report in submit_scenarios(engine, PLAIN) if report.kind == "stall")
    minimized = engine.minimize_report(report)
    assert re.fullmatch(
        r"c stalls where another build finishes: .* of 4; c is at fault: .*", minimized.message
    )
    assert re.fullmatch(
        r"c stalls where another build finishes: .* of 1; c is at fault: .*", minimized.minimized_message
    )


def test_stall_of_the_protocol_does_not_block(load_engine, clean_builds):
    (report,) = submit_scenarios(load_engine(clean_builds), PROTOCOL_STALL)
    assert (report.client, report.is_blocking) == (None, False)


def test_stall_of_the_protocol_does_not_hide_that_of_a_build(load_patched):
    reports = submit_scenarios(load_patched("halt-on-transaction"), PROTOCOL_STALL, WITH_TRANSACTION)
    assert [report.client for report in reports if report.kind in ("stall", "lag")] == [None, "c"]


@pytest.mark.parametrize(("known_client", "expected"), [("c", []), ("go", ["c"])])
def test_known_stall_hides_only_that_of_its_own_build(load_patched, known_client, expected):
    engine = load_patched("halt-on-transaction")
    simulator, reports = engine.simulator, submit_scenarios(engine, structs.replace(WITH_TRANSACTION, seed=1))
    form = engine.minimize_report(next(report for report in reports if report.kind == "stall")).form
    known = KnownReport("stall", "earlier", known_client, form=form)
    sink = ObservationSink(simulator, [known])
    sink.check_stall(simulator, WITH_TRANSACTION, simulator.run(WITH_TRANSACTION))
    assert [report.client for report, _ in sink.reports] == expected
    assert not sink.report_filter.untested_counts


@pytest.mark.parametrize(("has_stored_hit", "expected"), [(False, (["c"], 0)), (True, ([], 1))])
def test_known_stall_without_a_cause_hides_no_other_of_its_build(load_patched, has_stored_hit, expected):
    simulator = load_patched("halt-on-transaction").simulator
    sink = ObservationSink(simulator, [KnownReport("stall", "earlier", "c")], has_stored_hit=has_stored_hit)
    sink.check_stall(simulator, WITH_TRANSACTION, simulator.run(WITH_TRANSACTION))
    assert (
        [report.client for report, _ in sink.reports],
        sink.report_filter.untested_counts.total(),
    ) == expected


def test_build_that_only_writes_its_disk_differently_is_not_reported(load_patched):
    engine = load_patched("extra-snapshot")
    # After the first restart the build writes one more snapshot, so the second crash falls elsewhere in it.
    scenarios = [
        structs.replace(
            PLAIN,
            heights=12,
            rules=(
                Crash(at=Match(height, type="prevote"), nodes=(1,), disk=disk),
                Crash(at=Match(9, type="sync"), nodes=(1,), down_ms=down_ms, disk=disk),
            ),
        )
        for height in (6, 7, 8)
        for disk in ("lose", "keep")
        for down_ms in (1, 500)
    ]
    results = [run_with_shadows(engine.simulator, scenario) for scenario in scenarios]
    assert any(result.deviations for result in results)
    assert not any(map(list, map(list_confirmed_deviations, scenarios, results)))
    assert submit_scenarios(engine, *scenarios) == ()


def test_rerun_finds_a_deviation_of_a_renamed_and_rebuilt_client(load_patched):
    scenario = structs.replace(WRONG_PARENT, clients=("go", "old-c", "rust", "old-c") * 2)
    digests = {"go": "1", "old-c": "2", "rust": "3"}
    request = RerunRequest((encode_scenario(scenario),), digests, has_shadows=True, is_submitted=True)
    reports = load_patched("parent-unchecked").rerun(request).reports
    assert {(report.kind, *report.symptom.subjects) for report in reports} >= {("deviation", "c")}


def test_rewording_changes_the_message_but_not_the_key(load_patched, monkeypatch):
    monkeypatch.setattr(wording, "format_behavior", lambda _: "reworded")
    report = submit_scenarios(load_patched("parent-unchecked"), WRONG_PARENT)[0]
    assert "reworded" in report.message
    assert report.key == "c: sends an unjustified prevote for a block"


def test_explain_shows_the_first_difference_of_a_deviation_report(load_patched, tmp_path, capsys):
    simulator, path = load_patched("parent-unchecked").simulator, tmp_path / "report.bundle"
    write_bundle(path, create_bundle(simulator, WRONG_PARENT, simulator.run(WRONG_PARENT)))
    assert run_command(["explain", str(path), "--html", str(tmp_path / "page.html")]) == 0
    output = capsys.readouterr().out
    assert re.search(r"First difference, with the inputs of node \d+ \(c\)", output), output
    assert re.search(r"\n +c +sends h2 r0 prevote.*\n +go, rust +sends h2 r0 prevote.*nil", output), output


def test_rerun_counts_a_rejected_scenario_and_runs_the_others(load_patched):
    engine = load_patched("trap-at-height-2")
    rejected = encode_scenario(structs.replace(PLAIN, genesis={"removed_key": 1}))
    request = RerunRequest((rejected, encode_scenario(PLAIN)), engine.simulator.digests)
    result = engine.rerun(request)
    assert result.statistics.rejected_scenario_count == 1
    assert "client_failure" in {report.kind for report in result.reports}
    assert "removed_key" in engine.take_observations().rejections[-1]
    statistics = engine.rerun(structs.replace(request, scenarios=(rejected,))).statistics
    assert (statistics.rejected_scenario_count, statistics.scenario_count) == (1, 0)


def test_deviation_between_two_builds_names_both(load_patched):
    builds = load_patched("parent-unchecked").simulator.builds
    engine = create_engine("nerova", {name: builds[name] for name in ("c", "go")})
    reports = submit_scenarios(engine, substitute_client(WRONG_PARENT, "rust", "go"))
    assert {(report.client, report.suspects) for report in reports} == {(None, ("c", "go"))}
    report = engine.minimize_report(next(report for report in reports if report.kind == "deviation"))
    minimized = decode_scenario(report.minimized_scenario, engine.simulator.protocol)
    assert is_report_reproduced(engine.simulator, minimized, report)


def test_one_of_two_builds_is_named_if_it_halts_without_faults(load_patched):
    builds = load_patched("halt-on-transaction").simulator.builds
    engine = create_engine("nerova", {name: builds[name] for name in ("c", "go")})
    reports = submit_scenarios(engine, substitute_client(WITH_TRANSACTION, "rust", "go"))
    assert [report.client for report in reports if report.kind == "stall"] == ["c"]


@pytest.mark.parametrize("is_fixed", [True, False])
def test_deviation_that_no_rerun_reaches_is_tested_on_its_old_inputs(
    load_patched, load_engine, clean_builds, is_fixed
):
    old = load_patched("parent-unchecked")
    reports = [report for report in submit_scenarios(old, WRONG_PARENT) if report.kind == "deviation"]
    new = load_engine(clean_builds) if is_fixed else old
    assert verify_report(reports[0], old.simulator.builds, new.simulator.builds).is_fixed == is_fixed


def test_build_whose_file_operations_happen_to_avoid_a_lag_names_nobody(load_patched):
    engine = load_patched("deferred-snapshots")
    path = PATCHES.parent / "scenarios" / "lag-after-file-crashes.json"
    (report,) = engine.run_scenarios([path.read_bytes()], ()).reports
    assert (report.kind, report.is_blocking) == ("lag", False)


@pytest.mark.parametrize("patch", ["halt-at-height-5", "halt-on-transaction"])
def test_halt_of_every_build_without_faults_blocks(load_patched, patch):
    build = load_patched(patch).simulator.builds["c"]
    engine = create_engine("nerova", {"c": build, "c-next": build})
    (report,) = submit_scenarios(
        engine, structs.replace(WITH_TRANSACTION, heights=8, clients=("c", "c-next") * 4)
    )
    assert (report.key, report.is_blocking) == ("halt of c", True)
    assert engine.minimize_report(report).minimized_scenario != report.scenario


def test_failure_does_not_hide_a_deviation_in_its_run(build_clients, load_engine):
    patches = [PATCHES / "parent-unchecked.patch", PATCHES.parents[1] / "gate/inputs/two-traps.patch"]
    trap = Submit(at=Match(5), node=2, transaction=Transaction(steps=(BatchStep(amount=9173),)))
    scenario = structs.replace(WRONG_PARENT, heights=8, rules=(*WRONG_PARENT.rules, trap))
    reports = submit_scenarios(load_engine(build_clients(patches=patches)), scenario)
    assert {(report.kind, *report.named_clients) for report in reports} == {
        ("client_failure", "c"),
        ("deviation", "c", "go", "rust"),
    }


def test_two_releases_of_one_client_do_not_outvote_another(load_patched, tmp_path, load_engine):
    builds = load_patched("parent-unchecked").simulator.builds
    (tmp_path / "campaign.toml").write_text(
        f'version = 1\nprotocol = "nerova"\nbuilds.go.path = "{builds["go"].path}"\n'
        f'builds.c.path = "{builds["c"].path}"\n'
        f'builds.c-previous = {{ path = "previous.wasm", release_of = "c" }}\n'
    )
    (tmp_path / "previous.wasm").write_bytes(builds["c"].path.read_bytes() + b"\0\2\1x")
    reports = submit_scenarios(load_engine(tmp_path), substitute_client(WRONG_PARENT, "rust", "go"))
    assert {report.named_clients for report in reports} == {("c", "c-previous", "go")}


def rewrite_build(build, path, rewrite):
    path.write_bytes(content := rewrite(build.path.read_bytes()))
    return Build(hashlib.sha256(content).hexdigest(), "wasm", path)


def test_removal_of_the_other_suspect_is_no_fix(load_patched, tmp_path):
    old = {name: load_patched("parent-unchecked").simulator.builds[name] for name in ("c", "go")}
    reports = submit_scenarios(create_engine("nerova", old), substitute_client(WRONG_PARENT, "rust", "go"))
    report = next(report for report in reports if report.kind == "deviation")
    rebuilt = rewrite_build(old["c"], tmp_path / "c.wasm", lambda content: content + b"\0\2\1x")
    for new in {"c": old["c"], "c-next": rebuilt}, {"go": old["c"], "c": rebuilt}:
        assert not verify_report(report, old, new).is_fixed


def test_revert_to_the_other_suspect_is_a_fix(load_patched, clean_simulator):
    correct = clean_simulator.builds
    old = {"c": load_patched("parent-unchecked").simulator.builds["c"], "go": correct["c"]}
    reports = submit_scenarios(create_engine("nerova", old), substitute_client(WRONG_PARENT, "rust", "go"))
    report = next(report for report in reports if report.kind == "deviation")
    assert verify_report(report, old, correct, culprit="c").is_fixed


def test_removal_of_the_sanitized_variant_is_no_fix(load_patched, clean_simulator, tmp_path):
    engine = load_patched("heap-overread")
    (report,) = submit_scenarios(engine, structs.replace(WITH_TRANSACTION, sanitized=True))
    old = dict(engine.simulator.builds)
    stripped = rewrite_build(
        old["c"], tmp_path / "c.wasm", lambda content: content.replace(b"_sanitized", b"_discarded")
    )
    assert verify_report(report, old, old | {"c": stripped}).codes == ["missing_sanitizer"]
    assert verify_report(report, old, clean_simulator.builds).is_fixed


def test_each_submitted_scenario_gets_its_own_report_of_a_shared_symptom(load_patched):
    scenarios = [
        structs.replace(PLAIN, rules=(Submit(transaction=Transaction(steps=(BatchStep(amount=amount),))),))
        for amount in (9173, 9183)
    ]
    reports = submit_scenarios(load_patched("../../gate/inputs/two-traps"), *scenarios)
    assert len({report.identity for report in reports}) == 1
    assert [report.scenario for report in reports] == list(map(encode_scenario, scenarios))


def test_deviation_of_a_node_that_crashed_within_a_step_is_reported(load_patched):
    crash = Crash(at=Match(1, type="prevote"), nodes=(1, 3, 5, 7), down_ms=1)
    scenario = structs.replace(WRONG_PARENT, rules=(*WRONG_PARENT.rules, crash))
    # As a shadow, the C build would deviate on the nodes that do not crash.
    simulator = load_patched("parent-unchecked").simulator
    (deviation, *_) = run_with_shadows(simulator, scenario, crash.nodes).deviations
    confirmed = confirm_deviation(simulator, scenario, deviation)
    assert confirmed.deviation.client == "c"


def test_fault_that_the_stalled_run_never_reaches_does_not_excuse_its_build(load_patched):
    engine = load_patched("halt-on-transaction")
    rules = (
        *WITH_TRANSACTION.rules,
        PROTOCOL_STALL.rules[0],
        Drop(at=Match(6, type="proposal"), duration_ms=2000),
    )
    scenario = structs.replace(PROTOCOL_STALL, clients=("c", "go", "rust"), rules=rules)
    # The C build halts at height 1. Without it, the cluster reaches the stall of the protocol.
    assert engine.simulator.run(substitute_client(scenario, "c", "go")).ending == "stall"
    reports = submit_scenarios(engine, scenario)
    assert [(report.kind, report.client, report.is_blocking) for report in reports] == [("stall", "c", True)]


def test_references_tell_the_stall_of_a_build_from_that_of_the_protocol(load_patched):
    engine = load_patched("halt-on-transaction")
    (report,) = submit_scenarios(engine, WITH_TRANSACTION)
    for scenario, expected in ((WITH_TRANSACTION, "finished"), (PROTOCOL_STALL, "stall")):
        references = list_stall_references(engine.simulator, scenario, report)
        assert {engine.simulator.run(reference).ending for reference in references} == {expected}


def test_stall_that_any_build_has_with_some_seeds_names_nobody(clean_simulator, monkeypatch):
    finished = clean_simulator.run(PLAIN)
    stalled = finished._replace(ending="stall")

    def run_scenario(scenario):
        """Only the C build stalls with the seed of `PLAIN`, and every build does with every second other."""
        has_stall = "c" in scenario.clients if scenario.seed == PLAIN.seed else scenario.seed % 2
        return stalled if has_stall and scenario.rules else finished

    simulator = copy(clean_simulator)
    simulator.run = run_scenario
    # Otherwise, trials with other latencies follow.
    monkeypatch.setattr(stall_trials, "has_exact_shadows", lambda _: False)
    scenario = structs.replace(PLAIN, rules=(Drop(duration_ms=100),))
    assert stall_attribution.attribute_stall(simulator, scenario, stalled)[:2] == (
        "unrecovered",
        ("c", "go", "rust"),
    )
    # As if a default cluster recovered.
    monkeypatch.setattr(stall_attribution, "_find_missing_recovery", lambda *_: None)
    assert stall_attribution.attribute_stall(simulator, scenario, stalled)[:2] == ("protocol", ())


def test_stall_is_located_by_the_earliest_difference_between_the_builds(load_patched):
    engine = load_patched("halt-on-transaction")
    cause = engine.minimize_report(*submit_scenarios(engine, WITH_TRANSACTION)).cause
    assert (cause.clients, cause.locations[0].function) == (("c",), "execute_transaction")


def test_missing_recovery_of_one_build_names_only_that_build(build_clients, load_engine):
    patch = Path(__file__).parents[2] / "tests/gate/inputs/halt-after-restart.patch"
    simulator = load_engine(build_clients(patches=[patch])).simulator
    crash = Crash(at=Match(1, type="finalize"), nodes=(0, 2, 3), down_ms=1)
    scenario = structs.replace(PLAIN, clients=("rust", "c", "c", "go"), stakes=(1,) * 4, rules=(crash,))
    assert stall_attribution._find_missing_recovery(simulator, scenario)[:2] == ("specific", ("c",))


def test_build_that_reports_no_finalization_has_no_violation(build_clients, load_engine):
    engine = load_engine(
        build_clients(patches=[PATCHES.parents[1] / "history/patches/never-finalizes.patch"])
    )
    options = SearchOptions(node_counts=(4,), node_count_weights=(1,))
    for seed in range(4):
        reports = engine.explore(ExploreRequest(seed, 1 << 40, 5, 1, options)).reports
        assert [report.message for report in reports if report.kind == "violation"] == []


@pytest.mark.parametrize("damage", [Path.unlink, lambda path: path.write_bytes(b"damaged")])
def test_damaged_build_fails_a_rerun_and_is_no_rejected_scenario(load_patched, tmp_path, damage):
    """A sanitized scenario reads the file again, long after the engine has loaded it."""
    builds = dict(load_patched("trap-at-height-2").simulator.builds)
    (path := tmp_path / "c.wasm").write_bytes(builds["c"].path.read_bytes())
    engine = create_engine("nerova", builds | {"c": builds["c"]._replace(path=path)})
    damage(path)
    scenario = encode_scenario(structs.replace(PLAIN, sanitized=True))
    with pytest.raises(HostError, match=re.escape(str(path))):
        engine.rerun(RerunRequest((scenario,), engine.simulator.digests))
