"""CometBFT panics by design at a quorum for an invalid block, which the fault model excludes."""

from pathlib import Path

import pytest
from fix_harness import verify_report
from msgspec import structs

from forkhunt.files.loading import load_build, load_scenario
from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import RerunRequest
from forkhunt.triage.unit_result import observe_task

pytestmark = pytest.mark.slow


TESTS = Path(__file__).parents[1]


def list_experiment_failures(simulator, scenario):
    with observe_task(simulator) as builder:
        assert simulator.run(scenario).failures
    return [report.client for report, _ in builder.sink.reports if report.kind == "client_failure"]


def test_panic_at_a_byzantine_quorum_blocks_only_in_a_submitted_scenario(build_clients, load_engine):
    engine = load_engine(build_clients(protocol="tendermint"))
    scenario = load_scenario(TESTS / "tendermint/scenarios/quorum-for-invalid-block.json")
    assert list_experiment_failures(engine.simulator, scenario) == []
    request = RerunRequest((encode_scenario(scenario),), engine.simulator.digests)
    assert not any(report.is_blocking for report in engine.rerun(request).reports)
    for result in (
        engine.run_scenarios(request.scenarios, ()),
        engine.rerun(structs.replace(request, has_shadows=True, is_submitted=True)),
    ):
        assert ("client_failure", "cometbft") in {(report.kind, report.client) for report in result.reports}


def test_failure_that_needs_no_byzantine_quorum_blocks_beside_one(build_clients, load_engine, monkeypatch):
    simulator = load_engine(
        build_clients(patches=[TESTS / "triage/patches/trap-at-height-2.patch"])
    ).simulator
    monkeypatch.setattr(type(simulator.protocol), "has_comparable_outputs", False)
    scenario = Scenario(version=1, protocol="nerova", clients=("c", "go"), stakes=(1, 9), byzantine=(1,))
    assert list_experiment_failures(simulator, scenario) == ["c"]


def test_panic_that_only_a_submitted_scenario_reports_is_not_fixed_by_a_rebuild(
    build_clients, load_engine, tmp_path
):
    engine = load_engine(build_clients(protocol="tendermint"))
    scenario, old = (
        load_scenario(TESTS / "tendermint/scenarios/quorum-for-invalid-block.json"),
        engine.simulator.builds,
    )
    reports = engine.run_scenarios([encode_scenario(scenario)], ()).reports
    report = next(item for item in reports if (item.kind, item.client) == ("client_failure", "cometbft"))
    (path := tmp_path / "rebuilt.wasm").write_bytes(old["cometbft"].path.read_bytes() + b"\0\2\1x")
    result = verify_report(report, old, {**old, "cometbft": load_build(path)}, "tendermint")
    assert result.codes == ["same_symptom"]
