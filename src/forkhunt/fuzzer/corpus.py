"""One work unit's view of the corpus: the features seen, the parent scenarios, and the stages' records."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Sequence
from enum import IntEnum
from functools import lru_cache
from random import Random
from typing import Any, TypeVar

import msgspec
from msgspec import structs

from forkhunt.model.corpus_distillation import FEATURE_BIT_COUNT
from forkhunt.model.scenario import Record, Scenario
from forkhunt.model.scenario_codec import decode_clients, decode_scenario, encode_scenario
from forkhunt.model.work import CorpusEntry
from forkhunt.simulator.simulator import Simulator

RecordT = TypeVar("RecordT", bound=Record)


class Pool(IntEnum):
    """Each kind of search has its own features and parents, so that a cheap kind starves no other.

    The bits of a feature above `FEATURE_BIT_COUNT` hold its pool.
    """

    CLUSTERS = 0
    SMALL_CLUSTERS = 1
    OPERANDS = 3

    def tag_features(self, features: Iterable[int]) -> list[int]:
        """Return `features`, of at most `FEATURE_BIT_COUNT` bits, as features of this pool."""
        tag = self << FEATURE_BIT_COUNT
        return [tag | feature for feature in features]


class _StoredRecord(Record):
    """The content of `CorpusEntry.record`. `scope` is a hash of the record's type and scope."""

    scope: bytes
    record: msgspec.Raw = msgspec.field(name="lead")


def _hash_value(value: object) -> bytes:
    return hashlib.sha256(repr(value).encode()).digest()[:8]


# Consecutive work units share nearly all of their corpus, so entries are decoded once.
@lru_cache(maxsize=1 << 15)
def _read_clients(data: bytes) -> tuple[frozenset[str], int]:
    clients = decode_clients(data)
    return frozenset(clients), len(clients)


@lru_cache(maxsize=1 << 16)
def _decode_record(data: bytes, record_type: Any, scope: bytes) -> Any:
    stored = msgspec.msgpack.decode(data, type=_StoredRecord)
    return msgspec.msgpack.decode(stored.record, type=record_type) if stored.scope == scope else None


class Corpus:
    """`new_entries` are those that this unit added."""

    def __init__(self, simulator: Simulator, entries: Sequence[CorpusEntry] = ()) -> None:
        self._protocol = simulator.protocol
        # Probes and the dictionary take seconds to prepare, which the first units of a campaign skip.
        self.is_started = bool(entries)
        self.features: dict[int, set[int]] = {pool: set() for pool in Pool}
        self.new_entries: list[CorpusEntry] = []
        self._parents: defaultdict[tuple[int, int | None], list[bytes]] = defaultdict(list)
        self._records = [entry.record for entry in entries if entry.record]
        names = frozenset(simulator.client_names)
        for entry in entries:
            if entry.scenario and entry.features[0] >> FEATURE_BIT_COUNT in self.features:
                clients, node_count = _read_clients(entry.scenario)
                # A corpus outlives its campaign, whose clients may have had other names.
                if clients == names:
                    self._insert_entry(node_count, entry)
            elif not entry.scenario and entry.record is None:
                for feature in entry.features:
                    self.features.get(feature >> FEATURE_BIT_COUNT, set()).add(feature)

    def _insert_entry(self, node_count: int, entry: CorpusEntry) -> None:
        pool = entry.features[0] >> FEATURE_BIT_COUNT
        self.features[pool].update(entry.features)
        for key in (node_count, None):
            self._parents[pool, key].append(entry.scenario)

    def mark_started(self) -> None:
        """Make `is_started` true for later units, even if this one adds nothing else."""
        if not self.is_started:
            self.add_record((), "started", Record())

    def add_scenario(self, scenario: Scenario, features: Iterable[int]) -> bool:
        """Add `scenario` if some of `features`, which are of one pool, are new. Return whether they are."""
        new_features = tuple(
            feature for feature in features if feature not in self.features[feature >> FEATURE_BIT_COUNT]
        )
        if new_features:
            self.new_entries.append(CorpusEntry(encode_scenario(scenario), new_features))
            self._insert_entry(len(scenario.clients), self.new_entries[-1])
        return bool(new_features)

    def choose_parent(self, random: Random, pool: Pool, node_count: int | None = None) -> Scenario | None:
        """Return a scenario of `pool`, if it has one. The later a feature was first seen, the rarer it is."""
        if not (parents := self._parents[pool, node_count]):
            return None
        index = max(random.randrange(len(parents)) for _ in range(3))
        parent = decode_scenario(parents[index], self._protocol)
        # A stored parent can have the weak model, under which its mutants would accuse correct software.
        return structs.replace(parent, crash_model="ext4") if parent.crash_model else parent

    def list_records(self, record_type: type[RecordT], scope: object) -> list[RecordT]:
        """Return the records of `record_type` that earlier units added with an equal `repr(scope)`.

        A corpus outlives its builds and the record's format, so `scope` must identify what those depend on.
        """
        digest = _hash_value((record_type.__name__, scope))
        return [record for data in self._records if (record := _decode_record(data, record_type, digest))]

    def add_record(self, scope: object, key: object, record: Record) -> None:
        """Pass `record` on to later units. The corpus drops it if it has one with an equal `repr(key)`."""
        digest, encode = _hash_value((type(record).__name__, scope)), msgspec.msgpack.encode
        feature = int.from_bytes(_hash_value((digest, key))) >> 1
        stored = _StoredRecord(digest, msgspec.Raw(encode(record)))
        self.new_entries.append(CorpusEntry(b"", (feature,), encode(stored)))
