"""High-water marks of a build's counters, kept as features of the corpus."""

from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from forkhunt.fuzzer.corpus import FEATURE_BIT_COUNT, Corpus, Pool
from forkhunt.model.build import Build

# A feature holds a prefix of the build's digest, a counter's index, and a level.
_LEVEL_BIT_COUNT: Final = 6
_INDEX_BIT_COUNT: Final = 26
_DIGEST_SHIFT: Final = _LEVEL_BIT_COUNT + _INDEX_BIT_COUNT


class HighWaterMarks:
    """`levels` has the highest level, below 64, that each counter has reached in the corpus."""

    def __init__(self, corpus: Corpus, pool: Pool, build: Build, counter_count: int) -> None:
        prefix = int(build.digest[: (FEATURE_BIT_COUNT - _DIGEST_SHIFT) // 4], 16)
        [self._base] = pool.tag_features([prefix << _DIGEST_SHIFT])
        offsets = np.array(list(corpus.features[pool]), np.int64) - self._base
        offsets = offsets[(offsets >= 0) & (offsets < counter_count << _LEVEL_BIT_COUNT)]
        self.levels: NDArray[np.int64] = np.zeros(counter_count, np.int64)
        np.maximum.at(self.levels, offsets >> _LEVEL_BIT_COUNT, offsets % (1 << _LEVEL_BIT_COUNT))

    def raise_levels(self, levels: NDArray[Any]) -> list[int]:
        """Record `levels`, and return a feature for each one that is higher than ever."""
        indexes = np.flatnonzero(levels > self.levels)
        self.levels[indexes] = levels[indexes]
        features: list[int] = (self._base + (indexes << _LEVEL_BIT_COUNT) + self.levels[indexes]).tolist()
        return features
