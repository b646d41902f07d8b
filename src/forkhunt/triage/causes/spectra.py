"""Compares the traced lines of failing and passing runs of daemons (journal/decisions/daemon-causes.md).

A minimization supplies both kinds, as near neighbors of one another.
"""

import posixpath
import zlib
from collections import Counter
from collections.abc import Collection, Sequence
from typing import Final, Literal, NamedTuple
from weakref import WeakKeyDictionary

from forkhunt.model.evidence import CauseLocation, Features
from forkhunt.observers.code_traces import BuildCode, get_step_blocks, load_build_code
from forkhunt.runtimes.debug_info.symbols import Location
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning

_FUNCTION_FEATURE_COUNT: Final = 3
_MAX_FEATURE_COUNT: Final = 300
# Each further function of one step loses this much of its score.
_CALLEE_PENALTY: Final = 20


class LineHit(NamedTuple):
    """The first execution of a line in a run, and all `nodes` that executed it."""

    location: Location
    client: str
    time_ms: int
    nodes: set[int]


# By feature: a hash of a line, whose lowest bit says whether the node had restarted.
Spectrum = dict[int, LineHit]

_LINE_KEYS: WeakKeyDictionary[BuildCode, list[int]] = WeakKeyDictionary()


def _get_function_key(location: Location) -> tuple[str, str]:
    # A directory can have the version of its module.
    return posixpath.basename(location.file or ""), location.function


def _load_line_keys(code: BuildCode) -> list[int]:
    """Lines count from the start of their function, so that releases share the keys of unchanged ones."""
    if code not in _LINE_KEYS:
        locations, first_lines = code.lines.locations, dict[tuple[str | None, str], int]()
        for function, file, line, _ in sorted(locations, key=lambda item: item.line or 0):
            first_lines.setdefault((file, function), line or 0)
        offsets = ((item.line or 0) - first_lines[item.file, item.function] for item in locations)
        names = map(repr, zip(map(_get_function_key, locations), offsets, strict=True))
        _LINE_KEYS[code] = [2 * zlib.crc32(name.encode()) for name in names]
    return _LINE_KEYS[code]


def collect_spectrum(simulator: Simulator, result: RunResult) -> Spectrum:
    """Return the lines in the `code_steps` of `result`."""
    spectrum: Spectrum = {}
    for step in result.code_steps:
        code = load_build_code(simulator, step.client)
        keys, (locations, blocks) = _load_line_keys(code), (code.lines.locations, code.lines.blocks)
        for block in get_step_blocks(step).tolist():
            # The table's order varies between processes.
            for index in sorted(blocks[block], key=keys.__getitem__):
                feature = keys[index] + bool(step.restart_count)
                if feature not in spectrum:
                    spectrum[feature] = LineHit(locations[index], step.client, step.time_ms, set())
                spectrum[feature].nodes.add(step.node)
    return spectrum


def measure_distance(features: Features, spectrum: Spectrum) -> int:
    """Return the percentage of the weight of `features` that `spectrum` lacks."""
    missing_weight = sum(weight for feature, weight in features if feature not in spectrum)
    return 100 * missing_weight // sum(weight for _, weight in features)


class Suspicion:
    """Scores each line of the `minimal` and all `failing` runs, by the `passing` runs that lack it."""

    def __init__(self, minimal: Spectrum, failing: Sequence[Spectrum], passing: Sequence[Spectrum]) -> None:
        self._minimal, shared = minimal, set(minimal).intersection(*failing)
        counts = Counter(feature for spectrum in passing for feature in shared.intersection(spectrum))
        # In percent, and in order of execution. A line that every run has still tells it from another cause.
        self._scores = {
            feature: 100 - 100 * counts[feature] // (len(passing) + 1)
            for feature in minimal
            if feature in shared
        }

    def select_features(self) -> Features:
        """Return the best lines with their weights. A long function counts no more than a short one."""
        counts, features = Counter[tuple[str, str]](), []
        for feature in sorted(self._scores, key=lambda item: (-self._scores[item], item)):
            counts[function := _get_function_key(self._minimal[feature].location)] += 1
            if counts[function] <= _FUNCTION_FEATURE_COUNT:
                features.append((feature, 1 + self._scores[feature] ** 3 // 1000))
        return tuple(sorted(features[:_MAX_FEATURE_COUNT]))

    def list_locations(self, faulty_nodes: Collection[int]) -> tuple[CauseLocation, ...]:
        """Return the best functions. In each step, the first one is where the path left the usual one."""

        def rank_feature(feature: int) -> tuple[int, bool]:
            return -round(self._scores[feature], -1), self._minimal[feature].nodes.isdisjoint(faulty_nodes)

        step_counts, ranked = Counter[int](), dict[tuple[str, str], tuple[int, CauseLocation]]()
        for feature in sorted(self._scores, key=rank_feature):
            (function, file, line, _), client, time_ms, _ = hit = self._minimal[feature]
            if (key := _get_function_key(hit.location)) not in ranked:
                score = self._scores[feature]
                confidence: Literal["medium", "low"] = "medium" if score == 100 else "low"
                location = CauseLocation(client, function, file, line, confidence)
                ranked[key] = rank_feature(feature)[0] + _CALLEE_PENALTY * step_counts[time_ms], location
                step_counts[time_ms] += 1
        best = sorted(ranked.values(), key=lambda item: item[0])[: tuning.MAX_LOCATION_COUNT]
        return tuple(location for _, location in best)
