"""The dictionary: the constants that the code of the builds compares with."""

from collections import Counter
from functools import lru_cache

from forkhunt.runtimes.interface import Coverage, select_coverage
from forkhunt.simulator.simulator import Simulator


def load_dictionary(simulator: Simulator) -> tuple[int, ...]:
    """Return the constants for a `DictionaryRandom`. One that few builds have is repeated."""
    return _merge_constants(tuple(select_coverage(simulator.runtimes).values()))


@lru_cache(maxsize=16)
def _merge_constants(builds: tuple[Coverage, ...]) -> tuple[int, ...]:
    counts = Counter(constant for build in builds for constant in build.list_constants())
    return tuple(constant for constant in sorted(counts) for _ in range(len(builds) // counts[constant]))
