"""Compares the traced lines of failing and passing runs of daemons (journal/decisions/daemon-causes.md).

A minimization supplies both kinds, as near neighbors of one another.
"""

import posixpath
import zlib
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from operator import attrgetter
from typing import Final, Literal, NamedTuple
from weakref import WeakKeyDictionary

from forkhunt.model.evidence import CauseLocation, Features
from forkhunt.observers.code_traces import BuildCode, get_step_blocks, load_build_code
from forkhunt.runtimes.debug_info.symbols import Location
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning

# Hits of one bug mostly lack less than this percentage of its lines.
CLOSE_DISTANCE: Final = 4
_FUNCTION_FEATURE_COUNT: Final = 3
_MAX_FEATURE_COUNT: Final = 300
# A cause whose best line has less weight, or a score under 80, can share all its lines with other bugs.
_SPECIFIC_WEIGHT: Final = 500
_MAX_UNSPECIFIC_DISTANCE: Final = 25
# In points of a score. For each doubling of a function's size: a small one is mostly a helper.
_SIZE_BONUS: Final = 5
_OTHER_NODE_PENALTY: Final = 10
# For each better function of the same step, which often only calls this one or is called by it.
_SAME_STEP_PENALTY: Final = 10


class _Line(NamedTuple):
    """`key` is an even hash of `location`, whose function has `line_count` lines with code."""

    key: int
    line_count: int
    location: Location


class LineHit(NamedTuple):
    """The first execution of a line in a run, and all `nodes` that executed it."""

    line: _Line
    client: str
    time_ms: int
    nodes: set[int]


# By feature: a hash of a line, whose lowest bit says whether the node had restarted.
Spectrum = dict[int, LineHit]

_LINES: WeakKeyDictionary[BuildCode, list[_Line]] = WeakKeyDictionary()


def _get_function_key(location: Location) -> tuple[str, str]:
    # A directory can have the version of its module.
    return posixpath.basename(location.file or ""), location.function


def _load_lines(code: BuildCode) -> list[_Line]:
    """Lines count from the start of their function, so that releases share the keys of unchanged ones."""
    if code not in _LINES:
        numbers = defaultdict(list)
        for function, file, line, _ in code.lines.locations:
            numbers[file, function].append(line or 0)
        starts = {key: min(items) for key, items in numbers.items()}
        _LINES[code] = lines = []
        for item in code.lines.locations:
            name = _get_function_key(item), (item.line or 0) - starts[item.file, item.function]
            lines.append(
                _Line(2 * zlib.crc32(repr(name).encode()), len(numbers[item.file, item.function]), item)
            )
    return _LINES[code]


def collect_spectrum(simulator: Simulator, result: RunResult) -> Spectrum:
    """Return the lines in the `code_steps` of `result`."""
    spectrum: Spectrum = {}
    for step in result.code_steps:
        code = load_build_code(simulator, step.client)
        lines, blocks = _load_lines(code), code.lines.blocks
        for block in get_step_blocks(step).tolist():
            # The table's order varies between processes.
            for line in sorted(map(lines.__getitem__, blocks[block]), key=attrgetter("key")):
                if (feature := line.key + bool(step.restart_count)) not in spectrum:
                    spectrum[feature] = LineHit(line, step.client, step.time_ms, set())
                spectrum[feature].nodes.add(step.node)
    return spectrum


def measure_distance(features: Features, spectrum: Spectrum) -> int:
    """Return the percentage of `features`, by weight, that `spectrum` lacks, or more if unspecific."""
    missing_weight = sum(weight for feature, weight in features if feature not in spectrum)
    weights = [weight for _, weight in features]
    min_distance = _MAX_UNSPECIFIC_DISTANCE * (_SPECIFIC_WEIGHT - max(weights)) // _SPECIFIC_WEIGHT
    return max(min_distance, 100 * missing_weight // sum(weights))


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
            counts[function := _get_function_key(self._minimal[feature].line.location)] += 1
            if counts[function] <= _FUNCTION_FEATURE_COUNT:
                features.append((feature, 1 + self._scores[feature] ** 3 // 1000))
        return tuple(sorted(features[:_MAX_FEATURE_COUNT]))

    def list_locations(self, faulty_nodes: Collection[int]) -> tuple[CauseLocation, ...]:
        """Return the best functions, the earliest of equal ones first."""

        def compute_priority(feature: int) -> int:
            hit = self._minimal[feature]
            return (
                self._scores[feature]
                + _SIZE_BONUS * hit.line.line_count.bit_length()
                - _OTHER_NODE_PENALTY * hit.nodes.isdisjoint(faulty_nodes)
            )

        step_counts, ranked = Counter[int](), dict[tuple[str, str], tuple[int, CauseLocation]]()
        for feature in sorted(self._scores, key=compute_priority, reverse=True):
            (_, _, location), client, time_ms, _ = self._minimal[feature]
            if (key := _get_function_key(location)) not in ranked:
                confidence: Literal["medium", "low"] = "medium" if self._scores[feature] == 100 else "low"
                priority = compute_priority(feature) - _SAME_STEP_PENALTY * step_counts[time_ms]
                ranked[key] = priority, CauseLocation(client, *location[:3], confidence)
                step_counts[time_ms] += 1
        best = sorted(ranked.values(), key=lambda item: -item[0])[: tuning.MAX_LOCATION_COUNT]
        return tuple(location for _, location in best)
