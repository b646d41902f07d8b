"""Runs the trials of one test of a fix within its budget, and collects their problems."""

from collections.abc import Callable, Iterable, Iterator

from forkhunt.model.fixes import FixReason
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.triage.verification.trials import Trial, TrialResult

# Yields the results in order, and may run trials ahead of the caller. The trials can be endless.
TrialMap = Callable[[Iterable[Trial]], Iterator[TrialResult]]


class TrialSeries:
    """Counts all work of this process from its construction, and that of the trials in any process.

    `problems` are those of the new builds, which contradict a fix.
    """

    def __init__(self, map_trials: TrialMap, work_limit: int) -> None:
        self._map_trials, self._budget = map_trials, WorkBudget(work_limit)
        self._remote_work = self._max_trial_work = 0
        self.problems: list[FixReason] = []

    def has_work_left(self, share: float = 1) -> bool:
        """Test whether the most expensive trial so far would still end within `share` of the budget."""
        return self._budget.spent + self._remote_work + self._max_trial_work <= share * self._budget.limit

    def map_trials(self, trials: Iterable[Trial], share: float = 1) -> Iterator[TrialResult]:
        """Yield the results of `trials`, while `has_work_left`."""
        results = self._map_trials(trials)
        while self.has_work_left(share):
            local = WorkBudget(0)
            if (result := next(results, None)) is None:
                return
            self._remote_work += result.work - local.spent
            self._max_trial_work = max(self._max_trial_work, result.work)
            yield result

    def run_trials(self, trials: Iterable[Trial], share: float = 1) -> Iterator[TrialResult]:
        """As `map_trials`, until a result has a problem."""
        for result in () if self.problems else self.map_trials(trials, share):
            self.problems += result.problems
            if self.problems:
                return
            yield result
