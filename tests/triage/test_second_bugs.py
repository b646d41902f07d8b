"""Real builds with two problems, or with one that only a particular way to run them shows."""

from pathlib import Path
from random import Random

import pytest
from fix_harness import verify_report
from msgspec import structs

from forkhunt.cli.main import run_command
from forkhunt.files.bundle import Bundle, write_bundle
from forkhunt.files.loading import load_scenario
from forkhunt.fuzzer.corpus import Corpus
from forkhunt.fuzzer.scripts.execution import Placement, ScriptExecutor
from forkhunt.fuzzer.scripts.search import ScriptSearch
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Inject, Match, Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.scripts import LOOP, Item, Script
from forkhunt.model.work import RerunRequest
from forkhunt.triage.unit_result import observe_task

pytestmark = pytest.mark.slow


DIRECTORY = Path(__file__).parent
TRANSFER = DIRECTORY / "scenarios/transfer-without-c.toml"


@pytest.fixture
def load_patched(build_clients, load_engine):
    return lambda name: load_engine(build_clients(patches=[DIRECTORY / "patches" / f"{name}.patch"]))


def create_injection(time_ms, node, data):
    return Inject(at=Match(time_ms=time_ms), sender=0, receivers=(node,), data=data)


def create_flood(time_ms, node):
    return tuple(create_injection(time_ms, node, f"{index:04x}") for index in range(400))


@pytest.mark.parametrize(
    ("rules", "expected_kind", "expected_node"),
    [((create_injection(100, 2, "deadbeef"),), "client_failure", 2), (create_flood(100, 2), "slow_step", 1)],
    ids=["endless loop", "second slow step"],
)
def test_slow_step_on_one_node_does_not_excuse_another_node(
    load_patched, rules, expected_kind, expected_node
):
    clients = ("go", "c", "c", "c", "rust", "go", "rust", "go")
    rules = create_flood(5, 1) + rules
    scenario = Scenario(
        version=1, protocol="nerova", heights=3, clients=clients, stakes=(1,) * 8, rules=rules
    )
    reports = load_patched("endless-loop").run_scenarios([encode_scenario(scenario)], ()).reports
    assert {(report.kind, report.client) for report in reports} == {(expected_kind, "c")}
    assert f"node {expected_node} " in reports[0].message


def test_submitted_scenario_runs_on_the_sanitized_variant_without_shadows(load_patched, monkeypatch):
    engine = load_patched("heap-overread")
    monkeypatch.setattr(type(engine.simulator.protocol), "has_comparable_outputs", False)
    scenario = structs.replace(load_scenario(TRANSFER), clients=("go", "rust", "c", "go"), sanitized=True)
    reports = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    assert {report.key for report in reports} == {"c: trap: unreachable in move_funds"}


def test_rerun_of_a_hit_finds_the_other_value_of_a_shadow(load_patched):
    engine = load_patched("rare-credit")
    request = RerunRequest((encode_scenario(load_scenario(TRANSFER)),), engine.simulator.digests)
    assert [("c",) in candidate.clients for candidate in engine.rerun(request).candidates] == [True]


@pytest.mark.parametrize("known_causes", [[], [Cause("known", "", ("go",))]], ids=["first bug", "second bug"])
@pytest.mark.parametrize("patch", ["../../search/patches/late-reward", "trap-at-height-2"])
def test_script_that_its_stage_does_not_follow_up_is_stored(load_patched, monkeypatch, patch, known_causes):
    simulator = load_patched(patch).simulator
    script = Script(Item("setup", {}), (Item(LOOP, {"count": 160}, (Item("decide", {}),)),))
    # As if its group had enough reproducers.
    monkeypatch.setattr(ScriptSearch, "_add_observation", lambda *_: None)
    with observe_task(simulator, known_causes) as builder:
        execution = ScriptExecutor(simulator).run_script(script, Placement("go", "rust", "rust"), 10**7)
        ScriptSearch(Random(0), builder, simulator, Corpus(simulator, ())).add_executions([execution])
    if known_causes:
        assert builder.sink.list_kept_scenarios() == [execution.export_scenario()]
    else:
        sides = {side for candidate in builder.hits.candidates for side in candidate.clients}
        assert ("c",) in sides | {report.named_clients for report, _ in builder.sink.reports}


@pytest.mark.parametrize(
    ("new_patches", "expected"), [(["endless-loop"], "fixed"), (["endless-loop", "trap-at-height-2"], "kept")]
)
def test_fix_of_the_bug_behind_a_slow_step_need_not_remove_the_slow_step(
    build_clients, load_engine, tmp_path, new_patches, expected
):
    def load_release(*names):
        return load_engine(build_clients(patches=[DIRECTORY / "patches" / f"{name}.patch" for name in names]))

    old, new = (
        load_release("endless-loop", "trap-at-height-2"),
        load_release(*new_patches, "../../gate/inputs/longer-pause"),
    )
    clients = ("go", "c", "rust", "go", "rust")
    scenario = Scenario(
        version=1, protocol="nerova", heights=3, clients=clients, stakes=(1,) * 5, rules=create_flood(5, 1)
    )
    reports = old.run_scenarios([encode_scenario(scenario)], ()).reports
    [report] = [report for report in reports if "out of fuel" in report.key]
    assert report.is_blocking
    report = structs.replace(report, minimized_scenario=report.scenario)
    result = verify_report(report, old.simulator.builds, new.simulator.builds)
    assert ("fixed" if result.is_fixed else "kept") == expected, result
    # The slow step also occurs in the direct replay.
    builds, version = old.simulator.builds, old.simulator.protocol.version
    bundle = Bundle(protocol="nerova", protocol_version=version, builds=builds, report=report)
    write_bundle(path := tmp_path / "report.bundle", bundle)
    options = [f"--build={name}={build.path}" for name, build in new.simulator.builds.items()]
    exit_code = run_command(["replay", str(path), *options, "--expect", "fixed", "--jobs", "1"])
    assert exit_code == {"fixed": 0, "reproduces": 1, "inconclusive": 125}[result.status]
