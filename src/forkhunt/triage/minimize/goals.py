"""What a minimizer must preserve."""

import math
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable

from forkhunt.model.behavior import Deviation
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import Violation
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.leaders import observe_leaders
from forkhunt.observers.symptoms import find_similar_divergence, find_symptom, list_symptoms
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import (
    find_causal_deviation,
    find_violation,
    list_fork_violations,
    list_needed_violations,
)


def find_same_deviation(result: RunResult, expected: Deviation) -> Deviation | None:
    """Return the first deviation of the same kind, after a restart or not."""
    behavior = expected.behavior.clear_restart()
    for deviation in result.deviations:
        is_same = deviation.client == expected.client and deviation.behavior.clear_restart() == behavior
        if is_same and set(deviation.other_clients) >= set(expected.other_clients):
            return deviation
    return None


class Goal(ABC):
    """`scenario` is the smallest one that meets the goal so far, and `result` its run."""

    # The client whose behavior the goal is about, once that is known.
    suspect: str | None = None
    # How many seeds a simplification that changes the timing deserves.
    seed_count = 1
    # The limit of the budget, unless that is only a few runs.
    max_work = 2 * tuning.MIN_MINIMIZATION_WORK
    # Whether `height` is constant. A daemon's heights count its writes, so no earlier write can then go.
    keeps_height = False

    def __init__(self, simulator: Simulator, scenario: Scenario, result: RunResult, height: int) -> None:
        self.simulator, self.scenario, self.result, self.height = simulator, scenario, result, height

    @property
    def is_large(self) -> bool:
        """Whether runs are so long that each one counts."""
        return self.result.event_count >= tuning.LARGE_EVENT_COUNT

    @abstractmethod
    def adopt_scenario(self, scenario: Scenario) -> bool:
        """Run `scenario`, and keep it if it meets the goal."""


class DivergenceGoal(Goal):
    """The same symptom and fault, and with `keeps_height` the same height.

    `isolate_hit` gives a hit as it is without the known bugs, and that must have the symptom. In a fork,
    `suspect` must break the same rule, preferably that of `node`. Once the fork needs that violation, it must
    go on needing it. Without a `suspect`, a fork must keep its deviation.
    """

    max_work = tuning.MAX_MINIMIZATION_WORK
    keeps_height = True

    def __init__(
        self,
        simulator: Simulator,
        hit: Hit,
        suspect: str | None = None,
        isolate_hit: Callable[[Hit], Hit | None] = lambda hit: hit,
        node: int | None = None,
    ) -> None:
        super().__init__(simulator, hit.scenario, hit.result, hit.divergence.height)
        self.divergence, self._isolate_hit = hit.divergence, isolate_hit
        isolated = isolate_hit(hit) or hit
        symptoms = list_symptoms(simulator.protocol, isolated.divergence)
        # With three sides, the suspect has a symptom against each of the others.
        self._symptoms = [
            item for item in symptoms if suspect in item.side.clients and item.is_fork == symptoms[0].is_fork
        ] or symptoms[:1]
        self._symptom = self._symptoms[0]
        self._violation = find_violation(simulator, isolated, suspect, node)
        self._is_violation_needed = self._has_violation(list_needed_violations(simulator, isolated))
        self._deviation: Deviation | None = None
        self._needs_deviation = self._symptom.is_fork and suspect is None
        if self._symptom.is_fork:
            self.seed_count, self.suspect = tuning.SEED_COUNT, suspect
        # The last condition for a smaller hit, so one that it accepts is adopted.
        self.accept_hit: Callable[[Hit], bool] = lambda _: True
        # The last, and so the smallest, divergence of each other kind that a rejected scenario had.
        self.other_hits: dict[tuple[bool, tuple[str, ...]], Hit] = {}

    def get_hit(self) -> Hit:
        """Return the smallest hit so far."""
        return Hit(self.scenario, self.result, self.divergence)

    def find_divergence(self, result: RunResult) -> Divergence | None:
        """Return the first divergence in `result` that is like the goal's, at a height that it allows."""
        heights = [self.height] if self.keeps_height else sorted(item.height for item in result.divergences)
        similar = (
            find_similar_divergence(self.simulator.protocol, result, self.divergence._replace(height=height))
            for height in heights
        )
        return next(filter(None, similar), None)

    def _keep_other_hits(self, scenario: Scenario, result: RunResult, *, has_other_fault: bool) -> None:
        expected = self._symptom
        for divergence in result.divergences:
            symptom = list_symptoms(self.simulator.protocol, divergence)[0]
            has_same_client = not set(symptom.side.clients).isdisjoint(expected.side.clients)
            if (
                has_other_fault
                or symptom.is_fork != expected.is_fork
                or not (expected.is_fork or has_same_client)
            ):
                kind = symptom.is_fork, () if symptom.is_fork else symptom.side.clients
                self.other_hits[kind] = Hit(scenario, result, divergence)

    def _has_violation(self, violations: Iterable[Violation]) -> bool:
        expected = self._violation
        return expected is None or any(
            (item.client, item.get_key()) == (expected.client, expected.get_key()) for item in violations
        )

    def _has_same_fault(self, isolated: Hit, height: int) -> bool:
        simulator = self.simulator
        list_violations = list_needed_violations if self._is_violation_needed else list_fork_violations
        if not self._has_violation(list_violations(simulator, isolated)):
            return False
        return any(find_symptom(simulator.protocol, isolated.result, height, item) for item in self._symptoms)

    def _run_scenario(self, scenario: Scenario) -> RunResult:
        """A daemon's variant that lags runs until its timeout, so one without a divergence ends early."""
        if self.simulator.protocol.has_connections:
            limit = math.ceil(tuning.DAEMON_EVENT_FACTOR * self.result.event_count)
            result = self.simulator.run(scenario, observers=[observe_leaders], stop_event_count=limit)
            if result.ending != "stopped" or not result.divergences:
                return result
        return self.simulator.run(scenario, observers=[observe_leaders])

    def adopt_scenario(self, scenario: Scenario) -> bool:
        simulator = self.simulator
        if self._needs_deviation and not self.is_large:
            self._needs_deviation = False
            deviation = find_causal_deviation(simulator, self.scenario, self.divergence)
            if deviation is not None and deviation.is_decisive:
                self._deviation, self.suspect = deviation, deviation.client
        if self.is_large and len(scenario.clients) == len(self.scenario.clients):
            heights = [self.height - distance for distance in tuning.CHECKPOINT_DISTANCES]
            result = simulator.resume(scenario, heights, observers=[observe_leaders])
        else:
            result = self._run_scenario(scenario)
        divergence = self.find_divergence(result)
        isolated = self._isolate_hit(Hit(scenario, result, divergence)) if divergence else None
        if divergence is None or isolated is None or not self._has_same_fault(isolated, divergence.height):
            self._keep_other_hits(scenario, result, has_other_fault=divergence is not None)
            return False
        if self._deviation and not find_same_deviation(
            run_with_shadows(simulator, scenario), self._deviation
        ):
            return False
        if not self.accept_hit(Hit(scenario, result, divergence)):
            return False
        self.scenario, self.result, self.divergence = scenario, result, divergence
        self.height = divergence.height
        self._is_violation_needed = self._has_violation(list_needed_violations(simulator, isolated))
        return True
