"""Blame with other numbers of builds than three, and identity across rebuilds."""

from pathlib import Path

import pytest
from fix_harness import verify_finding
from msgspec import structs
from test_causes import create_submissions, find_candidates, load_witness

from forkhunt.engine.local import create_engine
from forkhunt.model.grouping import compare_causes
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.simulator.result import Hit
from forkhunt.triage.attribution.behaviors import find_causal_deviation, find_correct_clients
from forkhunt.triage.attribution.black_box import derive_outside_cause

pytestmark = pytest.mark.slow


PATCHES = Path(__file__).parent / "patches"


@pytest.fixture
def load_patched_engine(build_clients, load_engine):
    return lambda *names: load_engine(build_clients(patches=[PATCHES / f"{name}.patch" for name in names]))


def analyze_transaction(engine, transaction):
    names = engine.simulator.client_names
    scenario = create_submissions(transaction, node_count=2 * len(names))
    return engine.analyze(find_candidates(engine, structs.replace(scenario, clients=2 * names))[0], ())


@pytest.mark.parametrize("clients", [("go", "go", "go", "rust"), ("go", "rust", "rust", "rust")])
def test_reference_model_decides_between_two_builds(load_patched_engine, clients):
    builds = load_patched_engine("rust-fee").simulator.builds
    engine = create_engine("nerova", {name: builds[name] for name in clients})
    scenario = structs.replace(create_submissions(Transaction(fee="balance"), node_count=4), clients=clients)
    assert engine.analyze(find_candidates(engine, scenario)[0], ()).cause.clients == ("rust",)
    result = engine.simulator.run(scenario)
    assert find_correct_clients(engine.simulator, Hit(scenario, result, result.divergences[0])) == {"go"}


def test_bug_in_two_of_five_builds_names_both_and_its_function(load_patched_engine):
    first = load_patched_engine("rust-fee").simulator.builds
    second = load_patched_engine("rust-fee", "second-build").simulator.builds
    engine = create_engine("nerova", {**first, "go2": second["go"], "rust2": second["rust"]})
    analysis = analyze_transaction(engine, Transaction(fee="balance"))
    assert (analysis.cause.clients, analysis.minimized.atom_count) == (("rust", "rust2"), 1)
    assert "Ledger::execute_transaction" in [location.function for location in analysis.cause.locations[:3]]


def test_new_bug_in_the_function_of_a_fixed_finding_is_another_cause(load_patched_engine):
    old, new = load_patched_engine("go-bond"), load_patched_engine("go-bond-other")
    fixed = analyze_transaction(old, Transaction(steps=(BatchStep("bond", "node:0", 1),)))
    assert verify_finding(old, new, fixed.cause, fixed.minimized).reproduction is None
    other = analyze_transaction(new, Transaction(steps=(BatchStep("bond", "node:0", "balance+1"),)))
    assert compare_causes(fixed.cause, other.cause) == "different"
    form = structs.replace(other.minimized, values=())
    assert verify_finding(old, new, fixed.cause, form).reproduction is None


def run_hit(simulator, scenario):
    result = simulator.run(scenario)
    return Hit(scenario, result, result.divergences[0])


def test_build_without_a_node_is_blamed_if_it_joins_the_wrong_side(build_clients, load_engine):
    simulator = load_engine(build_clients(["self-transfer-overflow"])).simulator
    scenario = structs.replace(load_witness("self-transfer-overflow"), clients=("go", "go", "c"))
    assert derive_outside_cause(simulator, run_hit(simulator, scenario), None).clients == ("go", "rust")


def test_deviation_of_the_side_that_has_the_symptom_is_the_causal_one(load_patched_engine):
    simulator = load_patched_engine("../../gate/inputs/c-4099", "../../gate/inputs/go-7352").simulator
    # Both builds credit a wrong amount in one block, so their deviations are alike.
    transaction = Transaction(
        steps=(BatchStep(target="node:0", amount=4099), BatchStep(target="node:1", amount=7352))
    )
    for majority, minority in (("c", "go"), ("go", "c")):
        clients = majority, majority, "rust", "rust", "rust", minority
        hit = run_hit(
            simulator, structs.replace(create_submissions(transaction, node_count=6), clients=clients)
        )
        assert len(hit.divergence.sides) == 3
        assert find_causal_deviation(simulator, hit.scenario, hit.divergence).client == minority


@pytest.mark.parametrize(("has_exact_shadows", "expected"), [(True, ("c",)), (False, ())])
def test_deviation_from_inexact_shadows_blames_no_client_that_is_safe_alone(
    build_clients, load_engine, monkeypatch, has_exact_shadows, expected
):
    simulator = load_engine(build_clients(["votes-use-previous-powers"])).simulator
    for runtime in simulator.runtimes.values():
        monkeypatch.setattr(runtime, "has_protocol_timers", has_exact_shadows)
    hit = run_hit(simulator, load_witness("votes-use-previous-powers"))
    unmonitored = hit._replace(result=hit.result._replace(violations=()))
    assert derive_outside_cause(simulator, unmonitored, None).clients == expected
