"""The stored layout of `Cause.isolation`, and the bugs that grouping cannot tell apart."""

import pytest
from msgspec import structs
from test_causes import find_candidates, load_witness
from test_compare_causes import create_inside_cause
from test_fix_evidence import GATE_INPUTS, RARE_ID

from forkhunt.model.grouping import can_share_id
from forkhunt.model.scenario import Submit
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.simulator.result import Hit
from forkhunt.triage.attribution.black_box import BlackBoxAttribution

pytestmark = pytest.mark.slow


def test_isolation_keeps_its_stored_layout(build_clients, load_engine):
    """Stored causes are read by position, so another layout needs a migration in files/migrations.py."""
    engine = load_engine(build_clients(["quorum-two-f-plus-one"]))
    cause = engine.analyze(find_candidates(engine, load_witness("quorum-two-f-plus-one"))[0], ()).cause
    assert cause.isolation == (1, 1, 0, -2, 1, 1, 0)
    rank = cause.inspected_rank
    assert (cause.is_isolated, rank.violation_rank, rank.is_large) == (True, -2, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="switches and lines differ between builds")
def test_new_bug_with_the_function_and_symptom_of_a_fixed_one_gets_another_id():
    fixed, new = create_inside_cause({"go": (1,)}), create_inside_cause({"go": (9,)}, builds_key="new")
    assert not can_share_id(new, fixed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="from outside, only the symptom is known")
def test_two_bugs_with_one_symptom_get_two_signatures_without_interventions(build_clients, load_engine):
    patches = [GATE_INPUTS / f"{name}.patch" for name in ("parent-id-reward", "rare-credit")]
    simulator = load_engine(build_clients(patches=patches)).simulator
    transfer = Submit(transaction=Transaction(steps=(BatchStep(amount=9173),)))
    signatures = set()
    for scenario in RARE_ID, structs.replace(RARE_ID, rules=(transfer,)):
        hit = Hit(scenario, result := simulator.run(scenario), result.divergences[0])
        signatures.add(BlackBoxAttribution().diagnose_hit(simulator, hit, None).signature)
    assert len(signatures) == 2
