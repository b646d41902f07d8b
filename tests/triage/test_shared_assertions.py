"""A bug in a transfer and a bug in a bond fail one assertion."""

from pathlib import Path

import pytest
from msgspec import structs

from forkhunt.engine.local import create_engine
from forkhunt.model.scenario import Scenario, Submit
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import RerunRequest
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction
from forkhunt.triage.substitution import create_uniform_scenario

pytestmark = pytest.mark.slow


PATCHES = Path(__file__).parent / "patches"
FAULTY_TRANSFER, FAULTY_BOND = BatchStep(amount=15360), BatchStep(kind="bond", target="node:0", amount=15360)


def encode_step(*steps):
    rules, clients = (Submit(transaction=Transaction(steps=steps)),), ("go", "rust", "c", "rust")
    return encode_scenario(
        Scenario(version=1, protocol="nerova", heights=3, clients=clients, stakes=(1,) * 4, rules=rules)
    )


def minimize_steps(engine, *steps):
    return engine.minimize_report(*engine.run_scenarios([encode_step(*steps)], ()).reports)


def rerun_steps(engine, first, *steps):
    """Return the scenarios that are reported or counted although the minimized report `first` is known."""
    engine.take_observations()
    known = structs.replace(first.identity, id="first", form=first.form)
    result = engine.rerun(
        RerunRequest((encode_step(*steps),), engine.simulator.digests, known_reports=(known,))
    )
    observations = engine.take_observations()
    counted = observations.hit_scenarios if observations.untested_counts else ()
    return {*(report.scenario for report in result.reports), *counted}


@pytest.mark.parametrize(
    ("patch", "bond_amount"),
    [
        ("one-assertion", 9183),
        ("one-switch", 9183),
        ("no-own-switch", 15360),
    ],
)
def test_cause_of_the_first_bug_explains_only_its_occurrences(build_clients, load_engine, patch, bond_amount):
    engine = load_engine(build_clients(patches=[PATCHES / f"{patch}.patch"]))
    first = engine.minimize_report(*engine.run_scenarios([encode_step(BatchStep(amount=15360))], ()).reports)
    known = structs.replace(first.identity, id="first", form=first.form)
    again, other = (
        encode_step(BatchStep(amount=15361)),
        encode_step(BatchStep(kind="bond", target="node:0", amount=bond_amount)),
    )
    (expected,) = engine.run_scenarios([other], ()).reports
    result = engine.rerun(RerunRequest((again, other), engine.simulator.digests, known_reports=(known,)))
    assert [report.scenario for report in result.reports] == [expected.scenario]


@pytest.fixture
def engine(build_clients, load_engine):
    return load_engine(build_clients(patches=[PATCHES / "no-own-switch.patch"]))


def test_second_bug_beside_a_harmless_run_of_the_first_ones_code_is_not_explained(engine):
    first, steps = minimize_steps(engine, FAULTY_TRANSFER), (BatchStep(amount=1), FAULTY_BOND)
    assert encode_step(*steps) in rerun_steps(engine, first, *steps)


@pytest.mark.parametrize("steps", [[FAULTY_BOND], [BatchStep(amount=1), FAULTY_BOND]])
def test_minimization_does_not_turn_the_second_bug_into_the_first(engine, steps):
    transfer, bond = minimize_steps(engine, FAULTY_TRANSFER), minimize_steps(engine, *steps)
    assert "execute_bond" in bond.code_path.required_functions
    assert not transfer.code_path.covers(bond.code_path)


def test_equal_backtrace_of_a_build_without_switches_explains_nothing(engine):
    alone = create_engine("nerova", {"c": engine.simulator.builds["c"]})
    scenarios = [
        encode_scenario(
            create_uniform_scenario(decode_scenario(encode_step(step), alone.simulator.protocol), "c")
        )
        for step in (FAULTY_TRANSFER, FAULTY_BOND)
    ]
    first = alone.minimize_report(*alone.run_scenarios(scenarios[:1], ()).reports)
    alone.take_observations()
    known = structs.replace(first.identity, id="first", form=first.form)
    alone.rerun(RerunRequest((scenarios[1],), alone.simulator.digests, known_reports=(known,)))
    observations = alone.take_observations()
    assert (
        first.form.backtrace and observations.untested_counts and scenarios[1] in observations.hit_scenarios
    )


def test_later_builds_rerun_a_failure_that_a_waiver_covers(build_clients, load_engine):
    engine = load_engine(build_clients(patches=[PATCHES / "same-code.patch"]))
    first, second_bug = minimize_steps(engine, FAULTY_TRANSFER), encode_step(BatchStep(amount=3 << 16))
    known = structs.replace(first.identity, id="first", form=first.form)
    engine.take_observations()
    engine.rerun(RerunRequest((second_bug,), engine.simulator.digests, known_reports=(known,)))
    assert second_bug in engine.take_observations().hit_scenarios


def test_second_bug_in_the_same_straight_line_code_is_not_explained(build_clients, load_engine):
    engine = load_engine(build_clients(patches=[PATCHES / "same-code.patch"]))
    assert rerun_steps(engine, minimize_steps(engine, FAULTY_TRANSFER), BatchStep(amount=3 << 16))
