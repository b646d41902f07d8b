"""How the values of a divergence differ, judged from the finalizations alone."""

from itertools import permutations
from typing import NamedTuple

from forkhunt.model.behavior import Behavior
from forkhunt.model.protocol import INSTEAD_OF, Protocol
from forkhunt.simulator.oracle import Divergence, Finalization, Side
from forkhunt.simulator.result import RunResult


class Symptom(NamedTuple):
    """How the value of `side` differs from that of another side."""

    side: Side
    difference: Behavior

    @property
    def is_fork(self) -> bool:
        """Whether the sides decided differently. Otherwise they executed one decision differently."""
        return self.difference.is_other_decision


def compare_values(
    protocol: Protocol, expected: Side | Finalization, actual: Side | Finalization
) -> Behavior:
    """Return how `actual` differs. The plug-in returns one label, or two that `INSTEAD_OF` joins."""
    labels = protocol.describe_value_difference(
        (expected.value, expected.detail), (actual.value, actual.detail)
    )
    label, _, expected_label = labels.partition(INSTEAD_OF)
    return Behavior("different_value", label, expected_label)


def list_symptoms(protocol: Protocol, divergence: Divergence) -> list[Symptom]:
    """Compare each side with each other. Forks come first, and then the smallest sides."""
    pairs = permutations(divergence.sides, 2)
    symptoms = (Symptom(side, compare_values(protocol, other, side)) for side, other in pairs)
    return sorted(symptoms, key=lambda item: (not item.is_fork, len(item.side.clients), len(item.side.nodes)))


def is_fork(protocol: Protocol, divergence: Divergence) -> bool:
    """Test whether two sides of `divergence` decided differently."""
    return list_symptoms(protocol, divergence)[0].is_fork


def find_similar_divergence(protocol: Protocol, result: RunResult, expected: Divergence) -> Divergence | None:
    """Return a divergence at the height of `expected` that, like it, is or is not a fork."""
    for divergence in result.divergences:
        if divergence.height == expected.height and is_fork(protocol, divergence) == is_fork(
            protocol, expected
        ):
            return divergence
    return None


def find_symptom(protocol: Protocol, result: RunResult, height: int, symptom: Symptom) -> Divergence | None:
    """Return a divergence at `height` that is also a fork, or has a related difference and client."""
    for divergence in result.divergences:
        if divergence.height != height:
            continue
        for other in list_symptoms(protocol, divergence):
            has_client = other.is_fork or not set(other.side.clients).isdisjoint(symptom.side.clients)
            if has_client and other.difference.is_related(symptom.difference):
                return divergence
    return None
