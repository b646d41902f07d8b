"""The constants that the builds compare with."""

from collections import Counter
from functools import lru_cache
from typing import Final

from forkhunt.fuzzer.single_node.sampling import Dictionary
from forkhunt.model.build import Build
from forkhunt.runtimes.wasm.probe_sites import load_probe_sites

_MIN_CONSTANT: Final = 17


@lru_cache(maxsize=4)
def load_dictionary(builds: tuple[Build, ...]) -> Dictionary:
    """A protocol's constants are in every build, so one that only one build has is the likelier bug."""
    counts = Counter(constant for build in builds for constant in load_probe_sites(build).list_constants())
    constants = sorted(counts)
    # Small values are drawn often enough without help.
    exclusive = (constant for constant in constants if constant >= _MIN_CONSTANT)
    return Dictionary(
        [constant for constant in constants if counts[constant] > 1],
        [constant for constant in exclusive if counts[constant] == 1],
    )
