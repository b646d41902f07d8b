"""One work unit's view of the corpus: the features seen, and the scenarios that can be parents."""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from enum import IntEnum
from functools import lru_cache
from random import Random
from typing import Final

import numpy as np

from forkhunt.model.scenario import Scenario
from forkhunt.model.scenario_codec import decode_clients, decode_scenario, encode_scenario
from forkhunt.model.work import CorpusEntry
from forkhunt.simulator.simulator import Simulator

FEATURE_BIT_COUNT: Final = 56
# The low bits of a high-water mark, which hold its level.
LEVEL_BIT_COUNT: Final = 6


class Pool(IntEnum):
    """Each kind of search has its own features and parents, so that a cheap kind starves no other.

    The bits of a feature above `FEATURE_BIT_COUNT` hold its pool.
    """

    CLUSTERS = 0
    SMALL_CLUSTERS = 1
    DEEP_STATES = 2
    OPERANDS = 3
    # The bursts that deep scenarios started. Its entries are no parents.
    BURSTS = 4

    def tag_features(self, features: Iterable[int]) -> list[int]:
        """Return `features`, of at most `FEATURE_BIT_COUNT` bits, as features of this pool."""
        tag = self << FEATURE_BIT_COUNT
        return [tag | feature for feature in features]


# Their scenarios are long and repetitive.
_COMPRESSED_POOLS: Final = (Pool.DEEP_STATES, Pool.BURSTS)


def _get_pool(entry: CorpusEntry) -> int:
    return entry.features[0] >> FEATURE_BIT_COUNT if entry.features else Pool.CLUSTERS


def _unpack_scenario(pool: int, data: bytes) -> bytes:
    return zlib.decompress(data) if pool in _COMPRESSED_POOLS else data


# Consecutive work units share nearly all of their corpus.
@lru_cache(maxsize=1 << 15)
def _read_clients(pool: int, data: bytes) -> tuple[frozenset[str], int]:
    clients = decode_clients(_unpack_scenario(pool, data))
    return frozenset(clients), len(clients)


class Corpus:
    """`new_entries` are those that this unit added."""

    def __init__(self, simulator: Simulator, entries: Sequence[CorpusEntry] = ()) -> None:
        self._protocol = simulator.protocol
        # Probes and the dictionary take seconds to prepare, which the first units of a campaign skip.
        self.is_started = bool(entries)
        self.features: set[int] = set()
        self.new_entries: list[CorpusEntry] = []
        self._parents: defaultdict[tuple[int, int | None], list[bytes]] = defaultdict(list)
        self._pool_features: defaultdict[int, list[int]] = defaultdict(list)
        # By entry of a pool: where its features end in `_pool_features`.
        self._feature_ends: defaultdict[int, list[int]] = defaultdict(list)
        names = frozenset(simulator.client_names)
        for entry in (entry for entry in entries if entry.lead is None):
            clients, node_count = _read_clients(pool := _get_pool(entry), entry.scenario)
            # A corpus outlives its campaign, whose clients may have had other names.
            if clients == names:
                self._insert_entry(pool, node_count, entry)

    def _insert_entry(self, pool: int, node_count: int, entry: CorpusEntry) -> None:
        self.features.update(entry.features)
        self._pool_features[pool] += entry.features
        self._feature_ends[pool].append(len(self._pool_features[pool]))
        for key in (node_count, None):
            self._parents[pool, key].append(entry.scenario)

    def list_features(self, pool: Pool) -> Sequence[int]:
        """Return the features of `pool`."""
        return self._pool_features[pool]

    def add_scenario(self, scenario: Scenario, features: Iterable[int]) -> bool:
        """Add `scenario` if some of `features`, which are of one pool, are new. Return whether they are."""
        if new_features := tuple(feature for feature in features if feature not in self.features):
            pool, data = new_features[0] >> FEATURE_BIT_COUNT, encode_scenario(scenario)
            entry = CorpusEntry(zlib.compress(data, 1) if pool in _COMPRESSED_POOLS else data, new_features)
            self.new_entries.append(entry)
            self._insert_entry(pool, len(scenario.clients), entry)
        return bool(new_features)

    def choose_parent(self, random: Random, pool: Pool, node_count: int | None = None) -> Scenario | None:
        """Return a scenario of `pool`, if it has one. The later a feature was first seen, the rarer it is."""
        if not (parents := self._parents[pool, node_count]):
            return None
        return self._decode_parent(pool, parents[max(random.randrange(len(parents)) for _ in range(3))])

    def choose_record_holder(self, random: Random, pool: Pool) -> Scenario | None:
        """Return a scenario that holds a high-water mark of `pool` now."""
        features = np.array(self._pool_features[pool], np.int64)
        if not len(features):
            return None
        order = np.argsort(features, kind="stable")
        counters = features[order] >> LEVEL_BIT_COUNT
        records = order[np.append(counters[1:] != counters[:-1], True)]
        holders = np.searchsorted(self._feature_ends[pool], records, side="right")
        # Most records belong to the one longest run, so each holder counts once.
        return self._decode_parent(
            pool, self._parents[pool, None][random.choice(np.unique(holders).tolist())]
        )

    def _decode_parent(self, pool: Pool, data: bytes) -> Scenario:
        return decode_scenario(_unpack_scenario(pool, data), self._protocol)
