"""Raises the generators' limits as a campaign goes on (journal/decisions/counter-solver.md)."""

from typing import Final

from forkhunt.runtimes.work_clock import WORK_PER_SECOND

# The limits double at this much work, and again at each fourfold work.
_FIRST_DOUBLING_WORK: Final = 300 * WORK_PER_SECOND
# With this, the longest loops have as many rules as a scenario can.
_MAX_DOUBLING_COUNT: Final = 6


def list_limit_scales(earlier_work: int) -> list[int]:
    """Return the factors above 1 by which a unit may raise limits after `earlier_work` of its campaign."""
    exponents = range(_MAX_DOUBLING_COUNT)
    return [2 << exponent for exponent in exponents if earlier_work >= _FIRST_DOUBLING_WORK * 4**exponent]
