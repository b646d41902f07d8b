"""The hits of one run do not grow with its length."""

from search_units import SHORT_RUNS, create_unit

from forkhunt.simulator.oracle import Divergence, Side


def test_run_that_diverges_at_every_height_gives_few_hits_but_one_of_each_symptom(clean_simulator):
    unit = create_unit(clean_simulator)
    scenario = unit.create_generator("large", SHORT_RUNS).generate_scenario(7)
    majority = Side(b"a", b"", (0, 1, 2), ("c", "go", "rust"))
    divergences = tuple(
        Divergence(height, (majority, Side(b"b", b"", (3,), ("go" if height == 500 else "c",))))
        for height in range(1, 501)
    )
    result = clean_simulator.run(scenario)._replace(divergences=divergences)
    assert unit.counter.add_run(scenario, result, is_unique=True) == [None] * 500
    assert [hit.divergence.height for hit in unit.counter.new_hits] == [1, 2, 4, 8, 16, 32, 64, 128, 256, 500]
