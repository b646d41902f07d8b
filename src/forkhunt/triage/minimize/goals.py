"""What a minimizer must preserve."""

from abc import ABC, abstractmethod
from collections.abc import Callable

from forkhunt.model.behavior import Deviation
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import Violation
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.leaders import observe_leaders
from forkhunt.observers.symptoms import find_symptom, list_symptoms
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import find_causal_deviation, list_fork_violations


def find_same_deviation(result: RunResult, expected: Deviation) -> Deviation | None:
    """Return the first deviation of the same kind, after a restart or not."""
    behavior = expected.behavior.clear_restart()
    for deviation in result.deviations:
        is_same = deviation.client == expected.client and deviation.behavior.clear_restart() == behavior
        if is_same and set(deviation.other_clients) >= set(expected.other_clients):
            return deviation
    return None


def _get_violation_key(violation: Violation) -> tuple[str, str, str]:
    return violation.client, violation.rule, violation.variant


class Goal(ABC):
    """`scenario` is the smallest one that meets the goal so far, and `result` its run."""

    # The client whose behavior the goal is about, once that is known.
    suspect: str | None = None
    # How many seeds a simplification that changes the timing deserves.
    seed_count = 1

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
    """The same symptom at the same height, and the same fault.

    `has_fault` tests that from inside the builds. In a fork, `suspect` must go on breaking the same rule.
    Without a `suspect`, a fork must keep its deviation.
    """

    def __init__(
        self,
        simulator: Simulator,
        hit: Hit,
        suspect: str | None = None,
        has_fault: Callable[[Hit], bool] | None = None,
    ) -> None:
        super().__init__(simulator, hit.scenario, hit.result, hit.divergence.height)
        self.divergence, self._has_fault = hit.divergence, has_fault
        symptoms = list_symptoms(simulator.protocol, hit.divergence)
        # With three sides, the suspect has a symptom against each of the others.
        own = [
            each for each in symptoms if suspect in each.side.clients and each.is_fork == symptoms[0].is_fork
        ]
        self._symptoms = own or symptoms[:1]
        self._symptom = self._symptoms[0]
        violations = (item for item in list_fork_violations(simulator, hit) if item.client == suspect)
        self._violation_key = next(map(_get_violation_key, violations), None)
        self._deviation: Deviation | None = None
        self._needs_deviation = self._symptom.is_fork and suspect is None
        if self._symptom.is_fork:
            self.seed_count, self.suspect = tuning.FORK_SEED_COUNT, suspect
        # The last, and so the smallest, divergence of each other kind that a rejected scenario had.
        self.other_hits: dict[tuple[bool, tuple[str, ...]], Hit] = {}

    def _keep_other_hits(self, scenario: Scenario, result: RunResult) -> None:
        expected = self._symptom
        for divergence in result.divergences:
            symptom = list_symptoms(self.simulator.protocol, divergence)[0]
            has_same_client = not set(symptom.side.clients).isdisjoint(expected.side.clients)
            if symptom.is_fork != expected.is_fork or not (expected.is_fork or has_same_client):
                kind = symptom.is_fork, () if symptom.is_fork else symptom.side.clients
                self.other_hits[kind] = Hit(scenario, result, divergence)

    def _has_same_fault(self, hit: Hit) -> bool:
        violations = list_fork_violations(self.simulator, hit)
        if self._violation_key and self._violation_key not in map(_get_violation_key, violations):
            return False
        # The test runs the scenario again, which would discard the checkpoints of a large one.
        is_tested = hit.result.event_count < tuning.LARGE_EVENT_COUNT
        return not is_tested or self._has_fault is None or self._has_fault(hit)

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
            result = simulator.run(scenario, observers=[observe_leaders])
        found = (find_symptom(simulator.protocol, result, self.height, each) for each in self._symptoms)
        divergence = next(filter(None, found), None)
        if divergence is None:
            self._keep_other_hits(scenario, result)
            return False
        if not self._has_same_fault(Hit(scenario, result, divergence)):
            return False
        if self._deviation and not find_same_deviation(
            run_with_shadows(simulator, scenario), self._deviation
        ):
            return False
        self.scenario, self.result, self.divergence = scenario, result, divergence
        return True
