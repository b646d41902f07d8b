"""Steers the search away from known causes, so that a frequent bug neither hides nor starves others."""

from collections import Counter
from collections.abc import Callable, Sequence
from random import Random
from typing import Final

from forkhunt.model.finding import Cause
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario
from forkhunt.model.triggers import describe_scenario, match_trigger, remove_rules

# The weight of a sufficient cause's own `hit_rate` in the estimate, in runs.
_PRIOR_RUN_COUNT: Final = 2
# A trigger is removed only while it yields more hits than this: a broad one would block other bugs.
_TOLERATED_HIT_RATE: Final = 0.08
# A trigger without a rule can be in nearly every scenario, so drawing again must end.
_MAX_ATTEMPTS: Final = 8
# Below 1, so that the retries of one scenario with many triggers end early.
_RETRY_PROBABILITY: Final = 0.7


class Steering:
    """Learns, within one work unit, how often each known trigger leads to its divergence."""

    def __init__(self, random: Random, protocol: Protocol, known_causes: Sequence[Cause]) -> None:
        self._random, self._protocol = random, protocol
        self._known_causes = [cause for cause in known_causes if cause.trigger]
        self._run_counts: Counter[Cause] = Counter()
        self._hit_counts: Counter[Cause] = Counter()

    def record_hit(self, cause: Cause) -> None:
        """Count a duplicate of `cause`."""
        self._hit_counts[cause] += 1

    def choose_retry(self, scenario: Scenario, cause: Cause | None, height: int) -> Scenario | None:
        """Usually return `scenario` without the rules that triggered the execution `cause` at `height`.

        The client that diverged was not compared at later heights, so a second bug may be hidden there.
        """
        if cause is None or cause.is_fork or self._random.random() >= _RETRY_PROBABILITY:
            return None
        indexes = match_trigger(cause.trigger, describe_scenario(self._protocol, scenario)) or []
        indexes = [index for index in indexes if (scenario.rules[index].at.height or 0) <= height]
        return remove_rules(scenario, indexes) if indexes else None

    def choose_scenario(self, draw_scenario: Callable[[], Scenario]) -> Scenario:
        """Return the first drawn scenario that can be steered, or else the last."""
        for _ in range(_MAX_ATTEMPTS):
            scenario = draw_scenario()
            if (steered := self._steer_scenario(scenario)) is not None:
                return steered
        return scenario

    def _steer_scenario(self, scenario: Scenario) -> Scenario | None:
        """Return `scenario` without most known triggers, or None if one has no rule to remove."""
        if not self._known_causes:
            return scenario
        features = describe_scenario(self._protocol, scenario)
        removed: list[int] = []
        for cause in self._known_causes:
            indexes = match_trigger(cause.trigger, features)
            if indexes is None:
                continue
            hit_count, run_count = self._hit_counts[cause], self._run_counts[cause]
            # Probes near a minimal scenario overrate a cause that needs a coincidence, so it gets no prior.
            prior_hit_count = _PRIOR_RUN_COUNT * cause.hit_rate if cause.is_sufficient else 0
            hit_rate = (hit_count + prior_hit_count) / (run_count + _PRIOR_RUN_COUNT)
            if self._random.random() * hit_rate < _TOLERATED_HIT_RATE:
                self._run_counts[cause] += 1
            elif indexes:
                removed += indexes
            else:
                return None
        return remove_rules(scenario, removed) if removed else scenario
