"""The stored layout of `Cause.isolation`, and the bugs that grouping cannot tell apart."""

import pytest
from test_causes import find_candidates, load_witness
from test_compare_causes import create_inside_cause

from forkhunt.model.grouping import can_share_id


def test_isolation_keeps_its_stored_layout(build_clients, load_engine):
    """Stored causes are read by position, so another layout needs a migration in files/migrations.py."""
    engine = load_engine(build_clients(["quorum-two-f-plus-one"]))
    cause = engine.analyze(find_candidates(engine, load_witness("quorum-two-f-plus-one"))[0], ()).cause
    assert cause.isolation == (1, 1, 0, -2, 1, 1, 0)
    assert (cause.is_isolated, cause.violation_count, cause.is_large) == (True, 2, False)


@pytest.mark.xfail(strict=True, reason="switches and lines cannot be compared between builds")
def test_new_bug_with_the_function_and_symptom_of_a_fixed_one_gets_another_id():
    fixed, new = create_inside_cause({"go": (1,)}), create_inside_cause({"go": (9,)}, builds_key="new")
    assert not can_share_id(new, fixed)


@pytest.mark.xfail(strict=True, reason="without an intervention, only function and symptom are known")
def test_two_bugs_without_an_intervention_in_one_function_get_two_ids():
    first, second = (create_inside_cause({}, hit_key=key) for key in "ab")
    assert not can_share_id(first, second)
