"""A bug in a transfer and a bug in a bond fail one assertion."""

from pathlib import Path

import pytest
from msgspec import structs

from forkhunt.model.scenario import Scenario, Submit
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import RerunRequest
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction

INDISTINGUISHABLE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="neither bug has a switch or a frame that the other lacks"
)


def encode_step(step):
    rules, clients = (Submit(transaction=Transaction(steps=(step,))),), ("go", "rust", "c", "rust")
    return encode_scenario(
        Scenario(version=1, protocol="nerova", heights=3, clients=clients, stakes=(1,) * 4, rules=rules)
    )


@pytest.mark.parametrize(
    ("patch", "bond_amount"),
    [
        ("one-assertion", 9183),
        ("one-switch", 9183),
        pytest.param("no-own-switch", 15360, marks=INDISTINGUISHABLE),
    ],
)
def test_cause_of_the_first_bug_explains_only_its_occurrences(build_clients, load_engine, patch, bond_amount):
    engine = load_engine(build_clients(patches=[Path(__file__).parent / "patches" / f"{patch}.patch"]))
    first = engine.minimize_report(*engine.run_scenarios([encode_step(BatchStep(amount=15360))], ()).reports)
    known = structs.replace(first.identity, id="first", form=first.form)
    again, other = (
        encode_step(BatchStep(amount=15361)),
        encode_step(BatchStep(kind="bond", target="node:0", amount=bond_amount)),
    )
    (expected,) = engine.run_scenarios([other], ()).reports
    result = engine.rerun(RerunRequest((again, other), engine.simulator.digests, known_reports=(known,)))
    assert [report.scenario for report in result.reports] == [expected.scenario]
