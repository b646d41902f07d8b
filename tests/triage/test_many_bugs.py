"""Blame with bugs in every build. The scenarios are minimized forms from campaigns on those builds."""

from pathlib import Path

import pytest
from msgspec import structs
from test_causes import analyze_witness

from forkhunt.builder.patches import ALL_BUGS
from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.files.loading import load_scenario
from forkhunt.simulator.result import Hit
from forkhunt.triage.attribution.selection import create_attribution
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.causes.masks import MaskedRunner

pytestmark = pytest.mark.slow


SET_D = CLIENTS_DIRECTORY.parent / "benchmarks" / "bug_sets" / "d"


@pytest.fixture(scope="module")
def simulator(build_clients, load_engine):
    return load_engine(build_clients(patches=sorted(SET_D.glob("*/bug.patch")))).simulator


def load_hit(simulator, name):
    scenario = load_scenario(Path(__file__).with_name("scenarios") / f"{name}.toml")
    result = simulator.run(scenario)
    return Hit(scenario, result, result.divergences[-1])


def diagnose_form(simulator, name, client, *known_causes):
    return create_attribution(simulator, known_causes).diagnose_hit(
        simulator, load_hit(simulator, name), client
    )


def test_known_bug_of_a_reference_is_no_difference_of_the_suspect(simulator):
    known = diagnose_form(simulator, "resend-in-rust", "rust")
    unaided, cause = (diagnose_form(simulator, "old-lock-in-c", "c", *causes) for causes in ((), (known,)))
    assert unaided.evidence.get_repair() is None
    assert cause.locations[0].function == "does_lock_allow"


def test_each_client_that_breaks_a_rule_gets_a_class(simulator):
    hit = load_hit(simulator, "violations-of-c-and-go")
    assert set(create_attribution(simulator, ()).classify_hit(simulator, hit).unexplained.values()) == {
        "c",
        "go",
    }


def list_classes(simulator, client, **fields):
    """Return the classes of `client` in a fork that needs only the violation of c."""
    hit = load_hit(simulator, "violations-of-c-and-go")
    violations = tuple(structs.replace(violation, **fields) for violation in hit.result.violations)
    hit = hit._replace(result=hit.result._replace(violations=violations))
    suspects = create_attribution(simulator, ()).classify_hit(simulator, hit).unexplained
    return {hit_class for hit_class, suspect in suspects.items() if suspect == client}


def test_violations_that_a_fork_does_not_need_share_one_class(simulator):
    assert list_classes(simulator, "go") == list_classes(simulator, "go", variant="other")
    assert list_classes(simulator, "c") != list_classes(simulator, "c", variant="other")


def test_each_condition_of_a_violation_is_a_class_and_no_combination_is(simulator):
    first, second, both = (list_classes(simulator, "c", context=tuple(text)) for text in ("a", "b", "ab"))
    assert first != second
    assert both == first | second


def test_earlier_harmless_difference_does_not_hide_that_of_the_violation(build_clients, load_engine):
    simulator = load_engine(build_clients([ALL_BUGS])).simulator
    cause = diagnose_form(simulator, "catch-up-after-restart", "go")
    assert (cause.locations[0].function, cause.broken_rule.variant) == ("Node.receiveBlocks", "in catch-up")


def test_known_bug_of_a_reference_leaves_a_form_isolated(build_clients, load_engine):
    engine = load_engine(build_clients([ALL_BUGS]))
    known = analyze_witness(engine, "lock-round-zero").cause
    simulator, name = engine.simulator, "prevote-quorum-in-c"
    cause = diagnose_form(simulator, name, "c", known)
    runner = MaskedRunner(get_inspectors(simulator)["c"], simulator)
    assert not runner.is_only_difference(load_hit(simulator, name), cause.evidence.get_mask())
    assert cause.is_isolated


def test_form_in_which_a_second_bug_changes_only_the_state_ranks_lower(build_clients, load_engine):
    simulator = load_engine(build_clients(patches=sorted(SET_D.with_name("a").glob("*/bug.patch")))).simulator
    alone, aided = (diagnose_form(simulator, f"deep-catch-up-{name}", "c") for name in ("alone", "aided"))
    assert (alone.signature, alone.is_isolated) == (aided.signature, aided.is_isolated)
    assert alone.isolation > aided.isolation
