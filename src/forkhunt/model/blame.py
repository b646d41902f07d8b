"""Which builds an item names, and on what evidence (docs/triage.md)."""

from collections.abc import Collection, Iterable, Mapping
from typing import Final, Literal, NamedTuple

# These are stored. "undecided" means that the evidence does not separate the named builds.
BlameBasis = Literal[
    "broken_rule", "reference_model", "contradiction", "failure", "substitution", "undecided"
]
# The strongest first. A majority is no evidence, because several builds can share a bug.
RANKED_BASES: Final[tuple[BlameBasis, ...]] = (
    "broken_rule", "reference_model", "contradiction", "failure", "substitution",
)  # fmt: skip
# By basis, the builds that it shows to be at fault.
FaultyBuilds = Mapping[BlameBasis, Collection[str]]


class Blame(NamedTuple):
    """Each of `clients` is at fault by `basis`. If that is "undecided", at least one of them is."""

    basis: BlameBasis
    clients: tuple[str, ...]

    @property
    def culprits(self) -> tuple[str, ...]:
        """`clients`, unless the blame is undecided."""
        return () if self.basis == "undecided" else self.clients


def decide_blame(faulty_builds: FaultyBuilds, suspects: Iterable[str]) -> Blame:
    """Return the builds of the strongest basis in `faulty_builds`, or else all `suspects` as undecided."""
    for basis in RANKED_BASES:
        if clients := faulty_builds.get(basis):
            return Blame(basis, tuple(sorted(set(clients))))
    return Blame("undecided", tuple(sorted(set(suspects))))


def format_clients(clients: Iterable[str], basis: BlameBasis | None) -> str:
    """Join the names `clients`, as alternatives if `basis` is undecided."""
    return (" or " if basis == "undecided" else " and ").join(clients)
