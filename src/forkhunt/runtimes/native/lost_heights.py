"""Tells a height that a daemon has lost from an outage or pruning, in the final query."""

from collections import deque
from typing import NamedTuple

from forkhunt.runtimes.native.errors import ClientError


class Probe(NamedTuple):
    """One more query of `height`. If the suspected height is lost, it has an answer only if `is_answered`."""

    height: int
    retries: bool
    is_answered: bool


class LostHeights:
    """A height is lost if it keeps getting errors, also just before and after an answer for a later one.

    Unless the description `recognizes_pruning`, errors for the first heights can mean that they are pruned.
    An earlier height must then still have an answer after the last error.
    """

    def __init__(self, recognizes_pruning: bool) -> None:
        self._recognizes_pruning = recognizes_pruning
        self._first_answered_height: int | None = None
        self._failed_heights: list[int] = []
        # Each failed height, with a later one that had an answer.
        self._suspects: deque[tuple[int, int]] = deque()
        self._probes: deque[Probe] = deque()
        # The last height and whether it was answered, unless it was pruned or got no response.
        self._outcome: tuple[int, bool] | None = None

    def add_answer(self, height: int) -> None:
        """Note an answer for `height`."""
        self._outcome = height, True
        if not self._probes:
            self._suspects += ((failed, height) for failed in self._failed_heights)
            self._failed_heights = []
            self._first_answered_height = self._first_answered_height or height

    def add_error(self, height: int) -> None:
        """Note that `height`, which once had a value, got errors until its timeout."""
        self._outcome = height, False
        if (self._recognizes_pruning or self._first_answered_height) and not self._probes:
            self._failed_heights.append(height)

    def select_probe(self) -> Probe | None:
        """After the last height or probe, return the next probe. Raise ClientError for a lost height."""
        if self._probes:
            probe = self._probes.popleft()
            if self._outcome != (probe.height, probe.is_answered):
                self._probes.clear()
            elif not self._probes:
                raise ClientError(
                    "lost height: the query has a later value, and `skip` does not match its error"
                )
        self._outcome = None
        if not self._probes and self._suspects:
            height, later_height = self._suspects.popleft()
            self._probes += (
                Probe(height, retries=True, is_answered=False),
                Probe(later_height, retries=False, is_answered=True),
                Probe(height, retries=False, is_answered=False),
            )
            if not self._recognizes_pruning and self._first_answered_height:
                self._probes.append(Probe(self._first_answered_height, retries=False, is_answered=True))
        return self._probes[0] if self._probes else None
