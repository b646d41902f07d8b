"""A fork between daemons names the build that also forks in a cluster of its own."""

from described_programs import DescribedRun
from msgspec import structs

from forkhunt.simulator.result import Hit
from forkhunt.triage.attribution.black_box import derive_outside_cause


def test_fork_beyond_the_last_height_names_its_build(tmp_path):
    run = DescribedRun(tmp_path, "run_ahead $index")
    scenario = structs.replace(run.scenario, clients=("a", "b", "b"), stakes=(1, 1, 1))
    result = run.simulator.run(scenario)
    [divergence] = result.divergences
    assert (divergence.height, [side.clients for side in divergence.sides]) == (3, [("b",), ("b",)])
    cause = derive_outside_cause(run.simulator, Hit(scenario, result, divergence), None)
    assert (cause.clients, cause.behavior.kind) == (("b",), "fork")
