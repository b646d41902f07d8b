"""Leads: minimized differences, and the lifting spent on each. Work units share them through the corpus."""

import hashlib
from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache
from typing import Final

import msgspec

from forkhunt.fuzzer.single_node.comparison import Difference
from forkhunt.fuzzer.single_node.minimization import LOOP_FEATURE
from forkhunt.model.scenario import Record
from forkhunt.model.scripts import Script
from forkhunt.model.work import CorpusEntry

MAX_ATTEMPT_COUNT: Final = 64
_VARIANT_COUNT: Final = 3
_MAX_UNLIFTED_COUNT: Final = 16
# Keeps these features apart from those of every `Pool`.
_FEATURE_FLAG: Final = 1 << 62


class Lead(Record):
    """`features` and `cost` are those of `script`. A deviation that a cluster run showed has no script."""

    difference: Difference
    features: tuple[str, ...] = ()
    script: Script | None = None
    cost: int = 0
    # The build whose timers drove `script`.
    primary: str = ""


class _StoredLead(Record):
    """A corpus outlives its builds and its plug-in's grammar, so `scope` identifies both."""

    scope: bytes
    lead: msgspec.Raw


def _compute_feature(*parts: object) -> int:
    return int.from_bytes(hashlib.sha256(msgspec.msgpack.encode(parts)).digest()[:7]) | _FEATURE_FLAG


def _compute_key(scope: bytes, lead: Lead) -> int:
    # Of the scripts with equal features, only some may fork, so a few are kept.
    variant = _compute_feature(lead.script and lead.script.operations) % _VARIANT_COUNT
    return _compute_feature(scope, sorted(lead.difference.symptoms.items()), lead.features, variant)


@lru_cache(maxsize=1 << 14)
def _decode_lead(data: bytes, scope: bytes) -> tuple[int, Lead] | None:
    stored = msgspec.msgpack.decode(data, type=_StoredLead)
    if stored.scope != scope:
        return None
    lead = msgspec.msgpack.decode(stored.lead, type=Lead)
    return _compute_key(scope, lead), lead


class LeadStore:
    """`leads` and `attempt_counts` are by key. A lead is retired once a known cause is shown to explain it.

    The feature `key + N` records attempt N, `key - 1` a fork, and `key - 2` the retirement.
    """

    def __init__(self, digests: Mapping[str, str], grammar: object, corpus: Iterable[CorpusEntry]) -> None:
        self._scope = hashlib.sha256(repr((sorted(digests.items()), grammar)).encode()).digest()[:8]
        self.new_entries: list[CorpusEntry] = []
        self.leads: dict[int, Lead] = {}
        self.attempt_counts: dict[int, int] = {}
        # The KIND.NAME of each option that a lead needs.
        self.needed_options: set[str] = set()
        self._feature_sets: dict[tuple[str, str], dict[int, frozenset[str]]] = {}
        self.lifted_keys: set[int] = set()
        self.retired_keys: set[int] = set()
        entries = [entry for entry in corpus if entry.lead is not None]
        features = {feature for entry in entries for feature in entry.features}
        for entry in entries:
            if entry.lead and (decoded := _decode_lead(entry.lead, self._scope)):
                key, lead = decoded
                self._register_lead(key, lead)
                self.lifted_keys |= {key} if key - 1 in features else set()
                self.retired_keys |= {key} if key - 2 in features else set()
                while key + self.attempt_counts[key] + 1 in features:
                    self.attempt_counts[key] += 1

    def add_lead(self, lead: Lead) -> int | None:
        """Keep `lead`, unless one with its symptoms and features is known. Return its key if it is new."""
        if (key := _compute_key(self._scope, lead)) in self.leads:
            return None
        self._register_lead(key, lead)
        stored = _StoredLead(self._scope, msgspec.Raw(msgspec.msgpack.encode(lead)))
        self.new_entries.append(CorpusEntry(b"", (key,), msgspec.msgpack.encode(stored)))
        return key

    def add_attempts(self, key: int, count: int, *, has_forked: bool = False) -> None:
        """Record `count` more attempts to lift a lead."""
        if has_forked and key not in self.lifted_keys:
            self.lifted_keys.add(key)
            self.new_entries.append(CorpusEntry(b"", (key - 1,), b""))
        start = self.attempt_counts[key]
        self.attempt_counts[key] = end = min(start + count, MAX_ATTEMPT_COUNT)
        if start < end:
            self.new_entries.append(CorpusEntry(b"", tuple(range(key + start + 1, key + end + 1)), b""))

    def retire_lead(self, key: int) -> None:
        """Record that a lead shows no difference once the known causes are switched off."""
        if key not in self.retired_keys:
            self.retired_keys.add(key)
            self.new_entries.append(CorpusEntry(b"", (key - 2,), b""))

    def count_leads(self, difference: Difference) -> int:
        """Return how many scripts, other than retired ones, are known for a symptom of `difference`."""
        return max(
            len(self._feature_sets.get(pair, {}).keys() - self.retired_keys)
            for pair in difference.symptoms.items()
        )

    def list_explanations(
        self, difference: Difference, features: frozenset[str], *, needs_depth: bool
    ) -> Iterator[int]:
        """Yield the key of each lead with this symptom that needs no more than a script's `features`.

        A lead without a loop does not explain a script that `needs_depth`. Nor does one that failed to
        lift, since many scripts exceed the fault budget, until the symptom has many leads.
        """
        has_many_leads = self.count_leads(difference) >= _MAX_UNLIFTED_COUNT
        for pair in difference.symptoms.items():
            for key, needed in self._feature_sets.get(pair, {}).items():
                is_failed = self.attempt_counts[key] and key not in self.lifted_keys
                if (
                    needed <= features
                    and (not needs_depth or LOOP_FEATURE in needed)
                    and (has_many_leads or not is_failed)
                ):
                    yield key

    def _register_lead(self, key: int, lead: Lead) -> None:
        self.leads[key], self.attempt_counts[key] = lead, 0
        if lead.script is not None:
            self.needed_options.update(feature.partition(" ")[0] for feature in lead.features)
            for pair in lead.difference.symptoms.items():
                self._feature_sets.setdefault(pair, {})[key] = frozenset(lead.features)
