"""Figures that the simulated and the real fleet share."""

import bisect
import statistics
from collections.abc import Iterable, Sequence
from itertools import accumulate
from typing import Protocol


class Search(Protocol):
    start: float
    end: float
    corpus_length: int


def format_latencies(latencies_s: Sequence[float]) -> str:
    cuts = statistics.quantiles(latencies_s, n=100, method="inclusive")
    figures = {"p50": cuts[49], "p99": cuts[98], "max": max(latencies_s)}
    text = ", ".join(f"{name} {1000 * value:.1f} ms" for name, value in figures.items())
    return f"{text} of {len(latencies_s)}"


def compute_overlap_s(item: Search, start: float, end: float) -> float:
    return max(0.0, min(item.end, end) - max(item.start, start))


def format_coverage_delay(searches: Iterable[Search], start: float, end: float) -> str:
    """Time each corpus version from its first use to the end of the last search that lacks it.

    An entry was found at most one search's duration before its first use.
    """
    ordered = sorted((item for item in searches if item.start < end), key=lambda item: item.start)
    longest = list(accumulate((item.corpus_length for item in ordered), max))
    delays = [
        item.end - ordered[index].start
        for item in ordered
        if (index := bisect.bisect_right(longest, item.corpus_length)) < len(ordered) and item.end > start
    ]
    duration_s = max(item.end - item.start for item in ordered if item.end > start)
    delay_s = max(delays, default=0.0)
    return f"at most {delay_s:.1f} s after its first use, and {delay_s + duration_s:.1f} s after it was found"
