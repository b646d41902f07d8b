"""How unlikely the form of a finding is to need a second bug. A higher rank is better.

`Cause.isolation` stores the fields of one of these in order, so no field may move. Each count is negated.
"""

from typing import Final, NamedTuple

# The first field of either rank, for a form that the repair of another finding removes.
DEPENDENT_RANK: Final = -1
_LARGE_ATOM_COUNT: Final = 512


class InspectedRank(NamedTuple):
    """The rank of a cause with evidence from inside the builds.

    `proof` is 1 if an exact intervention is shown to remove the divergence. With `is_isolated`, its mask
    removes every difference between the builds' outputs, and with `is_alone` also those in their timers.
    `client_rank` counts the clients beyond or below those that the divergence needs.
    """

    proof: int = 0
    is_isolated: int = 0
    client_rank: int = 0
    violation_rank: int = 0
    is_alone: int = 0
    verification: int = 0
    size_rank: int = 0

    @property
    def is_large(self) -> bool:
        """Whether the form kept so many atoms that it reaches most rare code."""
        return self.size_rank <= compute_size_rank(_LARGE_ATOM_COUNT)


class RuleRank(NamedTuple):
    """The rank of a cause that has only a broken rule. `condition_rank` counts the rule's conditions."""

    client_rank: int
    violation_rank: int
    condition_rank: int
    size_rank: int


def compute_size_rank(atom_count: int) -> int:
    """Return a logarithm, because each better form of a finding costs its replays."""
    return -(atom_count.bit_length() // 2)
