"""The scenarios that first ran some code of a daemon, and how rare each block is among them.

See journal/decisions/daemon-feedback.md.
"""

import math
import zlib
from collections import defaultdict
from functools import lru_cache
from random import Random
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from forkhunt.fuzzer.corpus import Corpus
from forkhunt.model.events import CodeStep
from forkhunt.model.scenario import Record, Scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import SearchOptions
from forkhunt.observers.code_traces import get_step_blocks, load_build_code
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator

# Twice the index of a block, plus one on a node that has restarted, whose state comes from its files.
Features = NDArray[np.uint32]

# A larger parent makes costly runs, whose hits are costly to minimize.
MAX_PARENT_RULE_COUNT: Final = 60


class CodeParent(Record):
    """`features` are compressed, by `BuildCode.key`. The run of `scenario` had `event_count` events."""

    scenario: bytes
    features: tuple[tuple[str, bytes], ...]
    event_count: int


class Target(NamedTuple):
    """A `feature` of the builds with the `BuildCode.key` `key`."""

    key: str
    feature: int


def _weigh_counts(counts: NDArray[np.int32]) -> NDArray[np.int64]:
    """Return the inverse roots of `counts`, as integers, whose sums are equal on every host."""
    return ((1 << 16) / np.sqrt(np.maximum(1, counts))).astype(np.int64)


def _encode_features(features: Features) -> bytes:
    return zlib.compress(np.diff(features, prepend=0).astype("<u4").tobytes())


@lru_cache(maxsize=1 << 12)
def _decode_features(data: bytes) -> Features:
    return np.frombuffer(zlib.decompress(data), "<u4").cumsum(dtype=np.uint32)


def _list_step_features(step: CodeStep) -> Features:
    return (2 * get_step_blocks(step) + bool(step.restart_count)).astype(np.uint32)


def is_extensible(result: RunResult) -> bool:
    """Test whether `result` is worth further faults. After a stall, failure or fork, they would repeat it."""
    return result.ending == "finished" and not (result.divergences or result.failures or result.violations)


class CodeCorpus:
    """One unit's view of the parents in `corpus` that fit the builds of `simulator` and `options`."""

    def __init__(self, simulator: Simulator, corpus: Corpus, options: SearchOptions) -> None:
        self._simulator, self._corpus = simulator, corpus
        self._scope = sorted(simulator.digests.items()), options.node_counts, options.upgrades
        # By `BuildCode.key` and feature: the parents that have it.
        self._counts: defaultdict[str, NDArray[np.int32]] = defaultdict(lambda: np.zeros(0, np.int32))
        self.parents: list[CodeParent] = []
        for parent in corpus.list_records(CodeParent, self._scope):
            self._insert_parent(parent)

    def _get_counts(self, key: str, features: Features) -> NDArray[np.int32]:
        if (size := int(features.max()) + 1) > len(counts := self._counts[key]):
            counts = self._counts[key] = np.pad(counts, (0, size - len(counts)))
        return counts

    def _insert_parent(self, parent: CodeParent) -> None:
        self.parents.append(parent)
        for key, data in parent.features:
            features = _decode_features(data)
            self._get_counts(key, features)[features] += 1

    def add_run(self, scenario: Scenario, result: RunResult) -> bool:
        """Keep `scenario` if its `result` has a new feature, and return whether it has."""
        if not is_extensible(result) or len(scenario.rules) > MAX_PARENT_RULE_COUNT:
            return False
        by_key = defaultdict(list)
        for step in result.code_steps:
            by_key[load_build_code(self._simulator, step.client).key].append(_list_step_features(step))
        features = {key: np.unique(np.concatenate(items)) for key, items in sorted(by_key.items())}
        new_features = [
            (key, feature)
            for key, items in features.items()
            for feature in items[self._get_counts(key, items)[items] == 0][:1].tolist()
        ]
        if new_features:
            encoded = tuple((key, _encode_features(items)) for key, items in features.items())
            parent = CodeParent(encode_scenario(scenario), encoded, result.event_count)
            # Concurrent units mostly find the same features.
            self._corpus.add_record(self._scope, new_features, parent)
            self._insert_parent(parent)
        return bool(new_features)

    def choose_target(self, random: Random) -> tuple[Scenario, Target]:
        """Return a feature, and one of the `parents` that have it.

        An operation with much code gets more attempts than one rare branch. The newest parents have all the
        faults of their ancestors, so a simple one is preferred.
        """
        key = random.choice(sorted({key for parent in self.parents for key, _ in parent.features}))
        features = np.flatnonzero(self._counts[key])
        [feature] = random.choices(features.tolist(), _weigh_counts(self._counts[key][features]).tolist())
        parents = [
            parent
            for parent in self.parents
            if any(item == key and feature in _decode_features(data) for item, data in parent.features)
        ]
        weights = [1 / math.sqrt(1 + parent.event_count) / len(parent.scenario) ** 2 for parent in parents]
        [parent] = random.choices(parents, weights)
        return decode_scenario(parent.scenario, self._simulator.protocol), Target(key, feature)

    def has_target(self, step: CodeStep, target: Target) -> bool:
        """Test whether `step` has the feature of `target`."""
        is_same_code = load_build_code(self._simulator, step.client).key == target.key
        return is_same_code and target.feature in _list_step_features(step)

    def _weigh_features(self, step: CodeStep) -> NDArray[np.int64]:
        key, features = load_build_code(self._simulator, step.client).key, _list_step_features(step)
        return _weigh_counts(self._get_counts(key, features)[features])

    def choose_locations(self, random: Random, step: CodeStep, count: int) -> list[tuple[str, int]]:
        """Return up to `count` functions and instructions that `step` first ran. Rare ones are likelier."""
        blocks = random.choices(get_step_blocks(step).tolist(), self._weigh_features(step).tolist(), k=count)
        locations = map(load_build_code(self._simulator, step.client).locate_block, dict.fromkeys(blocks))
        return list(filter(None, locations))

    def weigh_step(self, step: CodeStep) -> float:
        """Return how rare the code of `step` is. The root keeps a long path from outweighing all others."""
        return math.sqrt(int((self._weigh_features(step) ** 2).sum()))
