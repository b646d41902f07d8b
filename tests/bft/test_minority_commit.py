"""A block that only a minority precommits makes a client that counts wrongly fork, at any stake share."""

from pathlib import Path
from random import Random

import pytest
from msgspec import structs

from forkhunt.model.scenario import SCENARIO_VERSION, Scenario, Submit
from forkhunt.protocols.nerova.inputs.transaction_types import BatchStep, Transaction

pytestmark = pytest.mark.slow


PATCH = Path(__file__).parents[2] / "benchmarks/bug_sets/b/rust-catch-up-batch-stale-validators/bug.patch"
CLUSTER = Scenario(
    version=SCENARIO_VERSION,
    protocol="nerova",
    heights=3,
    clients=("rust", *("go",) * 12),
    stakes=(1, *(100,) * 11, 1),
    byzantine=(1, 2, 3),
)


def test_light_observer_forks_on_a_batch_that_it_checks_with_earlier_powers(
    build_clients, load_engine, clean_simulator
):
    simulator, random = load_engine(build_clients(patches=[PATCH])).simulator, Random(1)
    # From height 3 on, three nodes have most of the power.
    bonds = tuple(BatchStep("bond", f"node:{node}", 1000) for node in (4, 5, 6))
    shifted = structs.replace(CLUSTER, rules=(Submit(node=4, transaction=Transaction(steps=bonds)),))
    scenarios = (simulator.protocol.generate_schedule(random, shifted) for _ in range(500))
    scenario = next(scenario for scenario in scenarios if simulator.run(scenario).divergences)
    result = clean_simulator.run(scenario)
    assert (result.ending, result.divergences, result.violations) == ("finished", (), ())
