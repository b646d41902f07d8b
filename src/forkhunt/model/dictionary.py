"""Draws values and sizes near the constants that the builds compare with. Any generator can use it."""

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from random import Random
from typing import Final

# A comparison can be strict or not, and a compiler can move its constant by one.
_OFFSETS: Final = (-1, 0, 0, 0, 1)
# A size is drawn with a probability proportional to its inverse at this power. At 1, every octave would
# get equal CPU time. A lower value favors large sizes, which also pass every smaller threshold.
_SIZE_PENALTY: Final = 0.6


class DictionaryRandom(Random):
    """A random source with a dictionary. `constants` are sorted, and a repeated one is drawn more often."""

    def __init__(self, seed: int | str, constants: Sequence[int] = ()) -> None:
        super().__init__(seed)
        self.constants = constants


def draw_constant(random: Random, low: int, high: int) -> int | None:
    """Return a value from `low` to `high` at or next to a constant of the dictionary, if it has one."""
    constants = random.constants if isinstance(random, DictionaryRandom) else ()
    start, end = bisect_left(constants, low), bisect_right(constants, high)
    if start == end:
        return None
    return min(max(constants[random.randrange(start, end)] + random.choice(_OFFSETS), low), high)


def draw_size(random: Random, low: int, high: int) -> int:
    """Return a size from `low` (at least 1) to `high`: often at or just above a likely capacity limit."""
    if high <= low:
        return high
    while True:
        size = int(low * ((high + 1) / low) ** random.random())
        if random.random() < 0.6:
            limit = draw_constant(random, low, high) if random.random() < 0.4 else None
            size = (limit or 1 << size.bit_length()) + random.choice((-1, 0, 1, 1, 2, 3, 5, 9))
        if low <= size <= high and random.random() < (low / size) ** _SIZE_PENALTY:
            return size
