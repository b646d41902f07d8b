"""The one rule that groups hits, findings and reports."""

import pytest
from msgspec import structs

from forkhunt.model.behavior import Behavior
from forkhunt.model.evidence import BrokenRule, CauseLocation, Evidence, Intervention
from forkhunt.model.finding import Cause
from forkhunt.model.grouping import can_represent, can_share_id, compare_causes

ISOLATED, UNVERIFIED = (1, 1), (0, 0)
OUTSIDE = Cause("signature", "", ("go",), Behavior("different_value", "accounts"))
OTHER_SYMPTOM = Behavior("different_value", "stakes")


def create_inside_cause(switches, functions="f", builds_key="old", kind="execution", **fields):
    """`switches` is by client, and each letter of `functions` is a location."""
    interventions = tuple(Intervention(client, indexes, 0) for client, indexes in switches.items())
    locations = tuple(CauseLocation("go", function, None, None, "high") for function in functions)
    evidence = Evidence(builds_key, "go", kind, interventions)
    return structs.replace(OUTSIDE, evidence=evidence, locations=locations, **fields)


def create_featured_cause(functions, *switches):
    cause, features = create_inside_cause({}, functions), tuple((switch, 50) for switch in switches)
    return structs.replace(cause, evidence=structs.replace(cause.evidence, features=features))


def create_rule_cause(*rule):
    return Cause("signature", "", ("go",), is_fork=True, broken_rule=BrokenRule(*rule))


def create_fork_cause(
    switches, functions, *mechanisms, rule="precommit_quorum", isolation=UNVERIFIED, **fields
):
    broken_rule = BrokenRule(rule, mechanisms=mechanisms)
    return create_inside_cause(
        switches, functions, is_fork=True, broken_rule=broken_rule, isolation=isolation, **fields
    )


TALLY = create_fork_cause({}, "f", "nil")
INSIDE = create_inside_cause({"go": (1, 2), "c": (7,)})
LOCK = create_rule_cause("lock", "after_restart", ("restart",))
PANIC = Cause("signature", "", ("go",), failure="cannot find validator N")
CASES = {
    "shared repair": (INSIDE, create_inside_cause({"go": (2, 3)}, "g", behavior=OTHER_SYMPTOM), "same"),
    "shared imitation": (INSIDE, create_inside_cause({"c": (7,)}), "same"),
    "two bugs in one function": (INSIDE, create_inside_cause({"go": (3,)}), "different"),
    "equal index in another build": (INSIDE, create_inside_cause({"rust": (1,)}), "different"),
    "equal bug in another client": (INSIDE, create_inside_cause({"c": (7,)}, clients=("rust",)), "different"),
    "one lacks interventions": (
        structs.replace(INSIDE, isolation=ISOLATED),
        create_inside_cause({}),
        "unknown",
    ),
    "both lack interventions": (create_inside_cause({}), create_inside_cause({}, "g"), "unknown"),
    "both lack them, shared function": (create_inside_cause({}), create_inside_cause({}, "gf"), "same"),
    "both lack them, shared rule": (
        create_inside_cause({}, "fhij", broken_rule=LOCK.broken_rule),
        create_inside_cause({}, "gklj", broken_rule=LOCK.broken_rule),
        "similar",
    ),
    "both lack them, shared rule in other code": (
        create_inside_cause({}, "f", broken_rule=LOCK.broken_rule),
        create_inside_cause({}, "g", broken_rule=LOCK.broken_rule),
        "unknown",
    ),
    "shared features": (create_featured_cause("f", 1, 2), create_featured_cause("g", 2, 3), "similar"),
    "other features": (create_featured_cause("f", 1, 2), create_featured_cause("g", 3, 4), "unknown"),
    "shared features, other symptom": (
        create_featured_cause("f", 1, 2),
        structs.replace(create_featured_cause("g", 2, 3), behavior=OTHER_SYMPTOM),
        "unknown",
    ),
    "both lack them, other symptom": (
        create_inside_cause({}),
        create_inside_cause({}, behavior=OTHER_SYMPTOM),
        "unknown",
    ),
    "one of three functions": (create_inside_cause({}, "fgh"), create_inside_cause({}, "ifj"), "same"),
    "the same in a fork": (
        create_fork_cause({}, "fgh", "nil"),
        create_fork_cause({}, "ifj", "old"),
        "unknown",
    ),
    "two of three functions": (create_inside_cause({}, "fgh"), create_inside_cause({}, "igh"), "same"),
    "side effects in consensus": (
        *[create_inside_cause({}, kind="consensus", isolation=UNVERIFIED)] * 2,
        "unknown",
    ),
    "function of an imitation": (
        create_inside_cause({"c": (7,)}, isolation=ISOLATED),
        create_inside_cause({}),
        "similar",
    ),
    "one mechanism, two rules": (TALLY, create_fork_cause({}, "g", "old", "nil", rule="finalize"), "similar"),
    "two mechanisms, one function": (TALLY, create_fork_cause({}, "f", "old"), "unknown"),
    "two mechanisms, one rule": (TALLY, create_fork_cause({}, "g", "old"), "unknown"),
    "one mechanism, one wrong file": (TALLY, create_fork_cause({}, "g", "nil", kind="storage"), "unknown"),
    "one mechanism, one repair": (
        TALLY,
        create_fork_cause({"go": (1,)}, "g", "nil", isolation=ISOLATED),
        "unknown",
    ),
    "unverified intervention, other rule": (
        create_fork_cause({"c": (7,)}, "f", isolation=ISOLATED),
        create_fork_cause({"c": (7,)}, "g", rule="lock"),
        "unknown",
    ),
    "one mechanism, a repair that only removes the fork": (
        TALLY,
        create_fork_cause({"go": (1,)}, "g", "nil", isolation=(1, 0)),
        "unknown",
    ),
    "two imitations of one missing check": (
        create_fork_cause({"c": (7,)}, "f", "nil", isolation=ISOLATED),
        create_fork_cause({"rust": (8,)}, "f", "nil", isolation=ISOLATED),
        "similar",
    ),
    "a mask that disables the code of two bugs": (
        create_fork_cause({"go": (1,)}, "f", isolation=(1, 0)),
        create_inside_cause({"go": (1,)}, isolation=(1, 0)),
        "unknown",
    ),
    "rebuilt": (INSIDE, create_inside_cause({"go": (9,)}, "gf", "new"), "same"),
    "rebuilt, other function": (INSIDE, create_inside_cause({"go": (1,)}, "g", "new"), "different"),
    "rebuilt, other symptom": (
        INSIDE,
        create_inside_cause({}, "f", "new", behavior=OTHER_SYMPTOM),
        "different",
    ),
    "rule in another context": (LOCK, create_rule_cause("lock", "after_restart"), "same"),
    "more conditions": (
        create_rule_cause("lock", "", ("a",)),
        create_rule_cause("lock", "", ("a", "b")),
        "same",
    ),
    "other conditions": (
        create_rule_cause("lock", "", ("a", "b")),
        create_rule_cause("lock", "", ("a", "c")),
        "different",
    ),
    "other variant of the rule": (LOCK, create_rule_cause("lock", "no_justification"), "different"),
    "other rule": (LOCK, create_rule_cause("equivocation", "after_restart"), "different"),
    "equal failure": (PANIC, structs.replace(PANIC, signature="other"), "same"),
    "other failure": (PANIC, structs.replace(PANIC, failure="duplicate entry N"), "different"),
    "two bugs with one failure": (
        create_inside_cause({"go": (1,)}, failure="trap"),
        create_inside_cause({"go": (2,)}, failure="trap"),
        "different",
    ),
    "only the symptom": (INSIDE, OUTSIDE, "unknown"),
    "other symptom": (OUTSIDE, structs.replace(OUTSIDE, behavior=OTHER_SYMPTOM), "different"),
    "fork and execution": (LOCK, OUTSIDE, "different"),
}


@pytest.mark.parametrize(("left", "right", "expected"), CASES.values(), ids=CASES)
def test_relation_is_symmetric_and_follows_the_evidence(left, right, expected):
    assert compare_causes(left, right) == compare_causes(right, left) == expected


def test_a_form_with_the_conditions_of_two_bugs_represents_neither():
    single, combined = create_rule_cause("lock", "", ("a",)), create_rule_cause("lock", "", ("a", "b"))
    assert (can_represent(single, combined), can_represent(combined, single)) == (True, False)


@pytest.mark.parametrize(("isolation", "expected"), [((1, 0), False), (ISOLATED, True)])
def test_forms_that_break_different_rules_share_an_id_only_if_one_is_isolated(isolation, expected):
    first = create_fork_cause({"go": (1,)}, "f", isolation=isolation)
    second = create_fork_cause({"go": (1,)}, "f", rule="lock", isolation=(1, 0))
    assert (compare_causes(first, second), can_share_id(first, second)) == ("same", expected)


@pytest.mark.parametrize(("violation_count", "expected"), [(2, True), (3, False)])
def test_unverified_form_with_many_violations_is_not_merged(violation_count, expected):
    cause = create_fork_cause({}, "g", "nil", isolation=(*UNVERIFIED, 0, -violation_count))
    assert can_represent(TALLY, cause) == expected


@pytest.mark.parametrize(("violation_count", "expected"), [(1, True), (2, False)])
def test_only_a_wrong_tally_is_merged_with_two_violations(violation_count, expected):
    cause = create_fork_cause({}, "f", rule="lock", isolation=(*UNVERIFIED, 0, -violation_count))
    assert can_represent(create_fork_cause({}, "f", rule="lock"), cause) == expected


def test_fork_without_evidence_is_not_merged_by_its_rule_into_one_with_evidence():
    outside = structs.replace(TALLY, evidence=None, locations=())
    assert can_represent(outside, outside)
    assert not can_represent(TALLY, outside)


@pytest.mark.parametrize(("atom_rank", "expected"), [(-4, True), (-5, False)])
def test_unverified_form_with_hundreds_of_atoms_is_not_merged(atom_rank, expected):
    cause = create_inside_cause({}, isolation=(*UNVERIFIED, 0, 0, 0, 0, atom_rank))
    assert can_represent(create_inside_cause({}), cause) == expected
