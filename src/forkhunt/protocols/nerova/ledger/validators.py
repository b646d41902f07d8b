"""Validator sets and the proposer schedule (spec section 4)."""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate

from forkhunt.protocols.nerova.wire.hashing import draw_proposer_ticket


def rank_nodes(addresses: Sequence[bytes], stakes: Sequence[int]) -> list[int]:
    """Return the indexes of the nodes with stake, by descending stake, then ascending address."""
    by_address = sorted(range(len(addresses)), key=addresses.__getitem__)
    ranking = sorted(by_address, key=stakes.__getitem__, reverse=True)
    return ranking[: len(ranking) - stakes.count(0)]


def choose_powers(addresses: Sequence[bytes], stakes: Sequence[int], max_validators: int) -> tuple[int, ...]:
    """Return each node's power in the set that `stakes` give."""
    powers = list(stakes)
    if max_validators < len(stakes):
        for node in rank_nodes(addresses, stakes)[max_validators:]:
            powers[node] = 0
    return tuple(powers)


def choose_proposer(proposer_seed: int, powers: Sequence[int], height: int, round_number: int) -> int:
    """Return the node index of the proposer."""
    power_sums = list(accumulate(powers))
    return bisect_right(
        power_sums, draw_proposer_ticket(proposer_seed, height, round_number) % power_sums[-1]
    )


def has_third(powers: Sequence[int], nodes: Sequence[int]) -> bool:
    """Tell whether `nodes` hold one third of the power or more, which leaves the fault model."""
    return 3 * sum(powers[node] for node in nodes) >= sum(powers)
