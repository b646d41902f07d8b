"""Raises the generators' limits as a campaign goes on (journal/decisions/counter-solver.md)."""

import math
from typing import Final

from forkhunt.runtimes.work_clock import WORK_PER_SECOND

# The limits double at this much work, and again at each fourfold work.
_FIRST_DOUBLING_WORK: Final = 300 * WORK_PER_SECOND
# With this, the longest loops have as many rules as a scenario can.
_MAX_DOUBLING_COUNT: Final = 6
# The longest loop that `single_node` draws before any doubling.
BASE_LOOP_WORK: Final = 1_500_000
# A loop is followed by its continuations, and by as much work again in the large stages.
_UNIT_WORK_PER_LOOP: Final = 3


def compute_max_loop_work(remaining_work: int | None) -> float:
    """Return the work of the longest loop with which a unit still takes about `remaining_work` at most."""
    return math.inf if remaining_work is None else max(BASE_LOOP_WORK, remaining_work / _UNIT_WORK_PER_LOOP)


def list_limit_scales(earlier_work: int, max_loop_work: float = math.inf) -> list[int]:
    """Return the factors above 1 by which a unit may raise limits after `earlier_work` of its campaign."""
    exponents = range(_MAX_DOUBLING_COUNT)
    scales = (2 << exponent for exponent in exponents if earlier_work >= _FIRST_DOUBLING_WORK * 4**exponent)
    return [scale for scale in scales if scale * BASE_LOOP_WORK <= max_loop_work]
