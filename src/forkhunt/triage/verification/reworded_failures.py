"""Finds a daemon's failure line in a release that logs it in a form which `log.failure` does not match."""

import re
from collections.abc import Iterable, Iterator
from typing import Final

from msgspec import structs

from forkhunt.model.daemon import Daemon
from forkhunt.model.failures import LOGGED_FAILURE
from forkhunt.model.scenario import MAX_HEIGHTS, Crash, Match, Scenario
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.simulator.result import ClientFailure
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage.substitution import create_uniform_scenario
from forkhunt.triage.verification.succession import Succession

_WORD: Final = re.compile(r"\b[a-z_]{3,}\b")
# Words are compared by this many letters, so that most endings do not matter.
_STEM_LENGTH: Final = 6
_MIN_WORD_SHARE: Final = 2 / 3
# A shorter match of `log.failure` is only a label, so the words of its whole line are tried too.
_MIN_MESSAGE_WORD_COUNT: Final = 3
# A fix can log the same condition at a lower level, and recover. A line's first match is its level, which
# CometBFT and glog give as the first letter.
_LEVEL: Final = re.compile(
    r"(?P<low>^[wid](?:\[|\d{4} )|\b(?:warn|warning|wrn|notice|info|inf|debug|dbg|trace|trc)\b)"
    r"|^[ef](?:\[|\d{4} )|\b(?:fatal|ftl|panic|crit|critical|error|err)\b"
)
# Without its negation, the failure's text describes a success.
_NEGATION: Final = re.compile(r"\b(?:cannot|no|not|unable|fail\w*|\w+n't)\b", re.IGNORECASE)


def _find_words(text: str) -> frozenset[str]:
    return frozenset(word[:_STEM_LENGTH] for word in _WORD.findall(text.lower()))


def _has_low_level(text: str) -> bool:
    return bool((match := _LEVEL.search(text.lower())) and match["low"])


class RewordedFailure:
    """The `failure` that a build of `old_simulator` logged. Other failures have no rewording."""

    def __init__(self, succession: Succession, old_simulator: Simulator, failure: ClientFailure) -> None:
        self._succession, self._old_simulator, self._client = succession, old_simulator, failure.client
        cause, _, line = failure.message.partition("\nlog: ")
        prefix, _, text = cause.partition(": ")
        daemon: Daemon | None = getattr(old_simulator.runtimes[failure.client], "daemon", None)
        pattern = daemon.log_patterns.failure if daemon and prefix == LOGGED_FAILURE else None
        self._pattern = None if pattern is None else re.compile(pattern.encode())
        words = _find_words(text)
        is_label = len(words) < _MIN_MESSAGE_WORD_COUNT
        self._word_sets = list(filter(None, (words, _find_words(line) if is_label else words)))
        self._has_low_level, self._is_negated = _has_low_level(line), bool(_NEGATION.search(line))
        self._has_restart_lines = False
        # The words of the failure in each similar line that is an ordinary one of the old builds.
        self._ordinary_words: set[frozenset[str]] = set()

    # These runs must not reduce the number of timing variants.
    @exclude_work()
    def list_logging_clients(self, scenarios: Iterable[Scenario]) -> set[str]:
        """Return the successors that log a new line like the failure's in one of the old `scenarios`."""
        if self._pattern is None or not self._word_sets:
            return set()
        succession = self._succession
        successors = succession.lineage.list_successors(self._client)
        for scenario in scenarios:
            lines = {
                (client, words)
                for variant in succession.bind_scenario(scenario, [self._client])
                for client, words in self._list_similar_lines(succession.simulator, variant)
                if client in successors and not self._is_ordinary(words)
            }
            if lines:
                self._add_ordinary_lines(scenario)
            if clients := {client for client, words in lines if not self._is_ordinary(words)}:
                return clients
        return set()

    def _add_ordinary_lines(self, scenario: Scenario) -> None:
        """Add those of `scenario`, whose only restart can be the failing one, and of a harmless restart."""
        scenarios = [scenario]
        if not self._has_restart_lines:
            height, self._has_restart_lines = min(scenario.heights, MAX_HEIGHTS - 1), True
            restart = Crash(at=Match(height, type="finalize"), nodes=(0,), disk="keep")
            control = structs.replace(scenario, heights=height + 1, rules=(restart,))
            scenarios += (create_uniform_scenario(control, name) for name in self._succession.old_digests)
        for item in scenarios:
            lines = self._list_similar_lines(self._old_simulator, item)
            self._ordinary_words.update(words for _, words in lines)

    def _is_ordinary(self, words: frozenset[str]) -> bool:
        return any(words <= ordinary for ordinary in self._ordinary_words)

    def _list_similar_lines(
        self, simulator: Simulator, scenario: Scenario
    ) -> set[tuple[str, frozenset[str]]]:
        """Return the client of each similar line in a run, and which words of the failure it has."""
        lines: set[tuple[str, frozenset[str]]] = set()

        def add_lines(step: TraceStep) -> None:
            lines.update((step.client, words) for words in self._match_lines(step.log))

        simulator.run(scenario, on_step=add_lines)
        return lines

    def _match_lines(self, log: bytes) -> Iterator[frozenset[str]]:
        assert self._pattern is not None
        for line in log.splitlines():
            text = line.decode(errors="replace")
            # A line that the old pattern matches is a failure, unless the user has excluded it since.
            if self._pattern.search(line) or (_has_low_level(text) and not self._has_low_level):
                continue
            if self._is_negated and not (_NEGATION.search(text) or _LEVEL.search(text.lower())):
                continue
            line_words = _find_words(text)
            for words in self._word_sets:
                if len(words & line_words) / len(words) >= _MIN_WORD_SHARE:
                    yield words & line_words
