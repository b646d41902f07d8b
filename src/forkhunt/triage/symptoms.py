"""How the values of a divergence differ, judged from the finalizations alone."""

from itertools import permutations
from typing import NamedTuple

from forkhunt.model.protocol import INSTEAD_OF, OTHER_DECISION, Protocol
from forkhunt.simulator.oracle import Divergence, Side
from forkhunt.simulator.result import RunResult


class Symptom(NamedTuple):
    """How the value of `side` differs from that of another side."""

    side: Side
    difference: str

    @property
    def is_fork(self) -> bool:
        """Whether the sides decided differently. Otherwise they executed one decision differently."""
        return self.difference == OTHER_DECISION


def list_symptoms(protocol: Protocol, divergence: Divergence) -> list[Symptom]:
    """Compare each side with each other. Forks come first, and then the smallest sides."""
    symptoms = [
        Symptom(
            side, protocol.describe_value_difference((other.value, other.detail), (side.value, side.detail))
        )
        for side, other in permutations(divergence.sides, 2)
    ]
    return sorted(
        symptoms, key=lambda found: (not found.is_fork, len(found.side.clients), len(found.side.nodes))
    )


def are_related(left: str, right: str) -> bool:
    """Test whether two differences share their actual or their expected part."""
    return any(
        parts[0] == parts[1] for parts in zip(left.split(INSTEAD_OF), right.split(INSTEAD_OF), strict=False)
    )


def find_symptom(protocol: Protocol, result: RunResult, height: int, symptom: Symptom) -> Divergence | None:
    """Return a divergence at `height` that is also a fork, or has a related difference and client."""
    for divergence in result.divergences:
        if divergence.height != height:
            continue
        for found in list_symptoms(protocol, divergence):
            has_client = found.is_fork or not set(found.side.clients).isdisjoint(symptom.side.clients)
            if has_client and are_related(found.difference, symptom.difference):
                return divergence
    return None
