"""Selects the part of a full corpus that starts its next generation.

See journal/decisions/corpus-distillation.md.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import Final

from forkhunt.model.work import CorpusEntry

# The bits of a scenario's feature above these hold its pool (fuzzer/corpus.py).
FEATURE_BIT_COUNT: Final = 56
_FEATURE_SIZE: Final = 9
# The framing of an entry.
_ENTRY_SIZE: Final = 30
# Bounds one log record.
_FEATURES_PER_ENTRY: Final = 4096


def _measure_entry(entry: CorpusEntry) -> int:
    return _ENTRY_SIZE + len(entry.scenario) + len(entry.record or b"") + _FEATURE_SIZE * len(entry.features)


def _select_within(entries: Sequence[CorpusEntry], indexes: Iterable[int], size_limit: int) -> set[int]:
    """Return the first of `indexes` whose entries together have at most `size_limit` bytes."""
    selected = set()
    for index in indexes:
        if (size_limit := size_limit - _measure_entry(entries[index])) < 0:
            break
        selected.add(index)
    return selected


def _rank_scenarios(entries: Sequence[CorpusEntry]) -> list[int]:
    """Return the indexes of the scenarios, by how often the search mutates each for one byte."""
    pools = defaultdict(list)
    for index, entry in enumerate(entries):
        if entry.scenario:
            pools[entry.features[0] >> FEATURE_BIT_COUNT].append(index)
    # The density of `Corpus.choose_parent`.
    values = {
        index: (rank / len(indexes)) ** 2 / len(indexes) / _measure_entry(entries[index])
        for indexes in pools.values()
        for rank, index in enumerate(indexes, 1)
    }
    return sorted(values, key=values.__getitem__, reverse=True)


def distill_corpus(entries: Sequence[CorpusEntry], size_limit: int) -> list[CorpusEntry]:
    """Return entries of about `size_limit` bytes at most, in the order of `entries`, which is their age.

    Half of that is for the latest records, and a quarter for the best scenarios. The rest keeps the latest
    features of the other scenarios, without which the search would add scenarios like them again at once.
    """
    records = [index for index, entry in enumerate(entries) if entry.record is not None]
    kept = _select_within(entries, reversed(records), size_limit // 2)
    kept |= _select_within(entries, _rank_scenarios(entries), size_limit // 4)
    dropped = (entry for index, entry in enumerate(entries) if index not in kept and entry.record is None)
    features = [feature for entry in dropped for feature in entry.features]
    starts = range(
        max(0, len(features) - size_limit // 4 // _FEATURE_SIZE), len(features), _FEATURES_PER_ENTRY
    )
    summaries = [CorpusEntry(b"", tuple(features[start : start + _FEATURES_PER_ENTRY])) for start in starts]
    return summaries + [entries[index] for index in sorted(kept)]
