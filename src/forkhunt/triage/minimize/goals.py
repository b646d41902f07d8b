"""What a minimizer must preserve."""

from abc import ABC, abstractmethod
from collections.abc import Collection

from forkhunt.model.behavior import Deviation
from forkhunt.model.finding import Cause
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario
from forkhunt.model.triggers import compute_overlap, describe_scenario, match_trigger
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.leaders import observe_leaders
from forkhunt.observers.symptoms import find_symptom, list_symptoms
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution import find_causal_deviation


def find_same_deviation(result: RunResult, expected: Deviation) -> Deviation | None:
    """Return the first deviation of the same kind, after a restart or not."""
    behavior = expected.behavior.clear_restart()
    for deviation in result.deviations:
        is_same = deviation.client == expected.client and deviation.behavior.clear_restart() == behavior
        if is_same and set(deviation.other_clients) >= set(expected.other_clients):
            return deviation
    return None


def _introduces_cause(
    protocol: Protocol, old: Scenario, new: Scenario, divergence: Divergence, known_causes: Collection[Cause]
) -> bool:
    """Test whether `new` may have `divergence` because of a known trigger that `old` mostly lacked."""
    triggers = [
        cause.trigger
        for cause in known_causes
        if not cause.is_fork
        and cause.hit_rate > tuning.MAX_COINCIDENCE_RATE
        and any(set(side.clients) <= set(cause.clients) for side in divergence.sides)
    ]
    if not triggers:
        return False
    old_features, new_features = describe_scenario(protocol, old), describe_scenario(protocol, new)
    return any(
        match_trigger(trigger, new_features) is not None
        and compute_overlap(trigger, old_features) <= tuning.MAX_UNRELATED_OVERLAP
        for trigger in triggers
    )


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
    """The same symptom at the same height. All forks look alike, so one must keep its deviation too."""

    def __init__(self, simulator: Simulator, hit: Hit, known_causes: Collection[Cause] = ()) -> None:
        super().__init__(simulator, hit.scenario, hit.result, hit.divergence.height)
        self.divergence, self._known_causes = hit.divergence, known_causes
        self._symptom = list_symptoms(simulator.protocol, hit.divergence)[0]
        self._deviation: Deviation | None = None
        self._needs_deviation = self._symptom.is_fork
        self.seed_count = tuning.FORK_SEED_COUNT if self._symptom.is_fork else 1
        # The last, and so the smallest, divergence of each other kind that a rejected scenario had.
        self.other_hits: dict[tuple[bool, tuple[str, ...]], Hit] = {}

    def _keep_other_hits(self, scenario: Scenario, result: RunResult) -> None:
        own = self._symptom
        for divergence in result.divergences:
            symptom = list_symptoms(self.simulator.protocol, divergence)[0]
            has_same_client = not set(symptom.side.clients).isdisjoint(own.side.clients)
            if symptom.is_fork != own.is_fork or not (own.is_fork or has_same_client):
                kind = symptom.is_fork, () if symptom.is_fork else symptom.side.clients
                self.other_hits[kind] = Hit(scenario, result, divergence)

    def adopt_scenario(self, scenario: Scenario) -> bool:
        simulator = self.simulator
        if self._needs_deviation and not self.is_large:
            self._needs_deviation = False
            deviation = find_causal_deviation(simulator, self.scenario, self.divergence, self._known_causes)
            if deviation is not None and deviation.is_decisive:
                self._deviation, self.suspect = deviation, deviation.client
        if self.is_large and len(scenario.clients) == len(self.scenario.clients):
            heights = [self.height - distance for distance in tuning.CHECKPOINT_DISTANCES]
            result = simulator.resume(scenario, heights, observers=[observe_leaders])
        else:
            result = simulator.run(scenario, observers=[observe_leaders])
        divergence = find_symptom(simulator.protocol, result, self.height, self._symptom)
        if divergence is None:
            self._keep_other_hits(scenario, result)
        if divergence is None or (
            not self._symptom.is_fork
            and _introduces_cause(simulator.protocol, self.scenario, scenario, divergence, self._known_causes)
        ):
            return False
        if self._deviation and not find_same_deviation(
            run_with_shadows(simulator, scenario), self._deviation
        ):
            return False
        self.scenario, self.result, self.divergence = scenario, result, divergence
        return True


class ExecutionGoal(Goal):
    """Any difference in execution between the same clients, at any height."""

    def __init__(self, simulator: Simulator, hit: Hit, known_causes: Collection[Cause]) -> None:
        super().__init__(simulator, hit.scenario, hit.result, hit.divergence.height)
        self.divergence, self._known_causes = hit.divergence, known_causes

    def adopt_scenario(self, scenario: Scenario) -> bool:
        protocol, result = self.simulator.protocol, self.simulator.run(scenario, observers=[observe_leaders])
        for divergence in result.divergences[:1]:
            splits = [{side.clients for side in each.sides} for each in (divergence, self.divergence)]
            if splits[0] == splits[1] and not (
                list_symptoms(protocol, divergence)[0].is_fork
                or _introduces_cause(protocol, self.scenario, scenario, divergence, self._known_causes)
            ):
                self.scenario, self.result, self.divergence = scenario, result, divergence
                return True
        return False


class DeviationGoal(Goal):
    """The same deviation, whether or not it leads to a fork. It needs far less than a fork does."""

    seed_count = tuning.FORK_SEED_COUNT

    def __init__(self, simulator: Simulator, hit: Hit, deviation: Deviation) -> None:
        super().__init__(simulator, hit.scenario, hit.result, hit.divergence.height)
        self.deviation, self.suspect = deviation, deviation.client

    def adopt_scenario(self, scenario: Scenario) -> bool:
        result = run_with_shadows(self.simulator, scenario, observers=[observe_leaders])
        deviation = find_same_deviation(result, self.deviation)
        if deviation is not None:
            self.scenario, self.result, self.deviation = scenario, result, deviation
        return deviation is not None
