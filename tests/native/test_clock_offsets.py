"""Daemons that seed a generator from a clock get different seeds, as they do on real machines."""

import pytest
from described_programs import DescribedRun
from msgspec import structs
from program_builds import PROGRAMS

from forkhunt.model.scenario import EPOCH_MS, Crash, Match

NODE_COUNT = 7


@pytest.fixture
def read_seeds(tmp_path):
    run = DescribedRun(tmp_path, "", source=PROGRAMS / "clock_seed.c")

    def read_scenario_seeds(**changes):
        """Return the wall clock and monotonic clock in ns, and the microseconds, at each start of a node."""
        scenario = structs.replace(run.scenario, clients=("a",) * NODE_COUNT, stakes=(1,) * NODE_COUNT)
        lines = []
        result = run.simulator.run(
            structs.replace(scenario, **changes), on_step=lambda step: lines.extend(step.log.splitlines())
        )
        assert result.ending == "finished"
        return [tuple(map(int, line.split()[1:])) for line in lines if line.startswith(b"seeds")]

    return read_scenario_seeds


def test_nodes_start_with_different_clocks_within_one_millisecond(read_seeds):
    wall_times, monotonic_times, microseconds = zip(*read_seeds(), strict=True)
    assert [len(set(seeds)) for seeds in (wall_times, monotonic_times, microseconds)] == [NODE_COUNT] * 3
    assert {time_ns // 1_000_000 for time_ns in wall_times} == {EPOCH_MS}


def test_clocks_depend_only_on_the_scenario_seed(read_seeds):
    assert read_seeds(seed=1) == read_seeds(seed=1) != read_seeds(seed=2)


@pytest.mark.parametrize("seed", range(3))
def test_restart_keeps_the_microsecond_offset(read_seeds, seed):
    """A new offset could move the clock back during a short restart."""
    crash = Crash(at=Match(time_ms=150), nodes=(3,), down_ms=1)
    seeds = read_seeds(seed=seed, rules=(crash,))
    assert len(seeds) == NODE_COUNT + 1
    assert abs(seeds[-1][0] % 1_000_000 - seeds[3][0] % 1_000_000) < 1000
