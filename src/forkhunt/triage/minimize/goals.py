"""What a minimizer must preserve."""

from abc import ABC, abstractmethod
from collections.abc import Collection
from typing import Final, NamedTuple

from forkhunt.model.finding import Cause
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario
from forkhunt.model.triggers import compute_overlap, describe_scenario, match_trigger
from forkhunt.simulator.deviations import RESTART_SUFFIX, Deviation
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution import find_causal_deviation
from forkhunt.triage.symptoms import find_symptom, list_symptoms

# From this many events, checkpoints pay, and shadows cost too much.
LARGE_EVENT_COUNT: Final = 150_000
_CHECKPOINT_DISTANCES: Final = (2, 5, 20)
# A fork depends on timing, which a change to the cluster redraws.
_FORK_SEED_COUNT: Final = 4
# A trigger that diverges less often than this needs a coincidence, which a simplification rarely creates.
_MAX_COINCIDENCE_RATE: Final = 0.2


class Hit(NamedTuple):
    """A scenario, its result, and one of its divergences."""

    scenario: Scenario
    result: RunResult
    divergence: Divergence


def find_same_deviation(result: RunResult, expected: Deviation) -> Deviation | None:
    """Return the first deviation of the same kind, after a restart or not."""
    behavior = expected.behavior.removesuffix(RESTART_SUFFIX)
    for found in result.deviations:
        is_same = found.client == expected.client and found.behavior.removesuffix(RESTART_SUFFIX) == behavior
        if is_same and set(found.other_clients) >= set(expected.other_clients):
            return found
    return None


def _introduces_cause(
    protocol: Protocol, old: Scenario, new: Scenario, divergence: Divergence, known: Collection[Cause]
) -> bool:
    """Test whether `new` may have `divergence` because of a known trigger that `old` mostly lacked."""
    triggers = [
        cause.trigger
        for cause in known
        if not cause.is_fork
        and cause.hit_rate > _MAX_COINCIDENCE_RATE
        and any(set(side.clients) <= set(cause.clients) for side in divergence.sides)
    ]
    if not triggers:
        return False
    old_features, new_features = describe_scenario(protocol, old), describe_scenario(protocol, new)
    return any(
        match_trigger(trigger, new_features) is not None and compute_overlap(trigger, old_features) <= 0.5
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
        return self.result.event_count >= LARGE_EVENT_COUNT

    @abstractmethod
    def adopt_scenario(self, scenario: Scenario) -> bool:
        """Run `scenario`, and keep it if it meets the goal."""


class DivergenceGoal(Goal):
    """The same symptom at the same height. All forks look alike, so one must keep its deviation too."""

    def __init__(self, simulator: Simulator, hit: Hit, known: Collection[Cause] = ()) -> None:
        super().__init__(simulator, hit.scenario, hit.result, hit.divergence.height)
        self.divergence, self._known = hit.divergence, known
        self._symptom = list_symptoms(simulator.protocol, hit.divergence)[0]
        self._deviation: Deviation | None = None
        self._needs_deviation = self._symptom.is_fork
        self.seed_count = _FORK_SEED_COUNT if self._symptom.is_fork else 1
        # The last, and so the smallest, divergence of each other kind that a rejected scenario had.
        self.other_hits: dict[tuple[bool, tuple[str, ...]], Hit] = {}

    def _keep_other_hits(self, scenario: Scenario, result: RunResult) -> None:
        own = self._symptom
        for divergence in result.divergences:
            found = list_symptoms(self.simulator.protocol, divergence)[0]
            has_same_client = not set(found.side.clients).isdisjoint(own.side.clients)
            if found.is_fork != own.is_fork or not (own.is_fork or has_same_client):
                kind = found.is_fork, () if found.is_fork else found.side.clients
                self.other_hits[kind] = Hit(scenario, result, divergence)

    def adopt_scenario(self, scenario: Scenario) -> bool:
        simulator = self.simulator
        if self._needs_deviation and not self.is_large:
            self._needs_deviation = False
            deviation = find_causal_deviation(simulator, self.scenario, self.divergence, self._known)
            if deviation is not None and deviation.is_decisive:
                self._deviation, self.suspect = deviation, deviation.client
        if self.is_large and len(scenario.clients) == len(self.scenario.clients):
            result = simulator.resume(
                scenario, [self.height - distance for distance in _CHECKPOINT_DISTANCES]
            )
        else:
            result = simulator.run(scenario)
        divergence = find_symptom(simulator.protocol, result, self.height, self._symptom)
        if divergence is None:
            self._keep_other_hits(scenario, result)
        if divergence is None or (
            not self._symptom.is_fork
            and _introduces_cause(simulator.protocol, self.scenario, scenario, divergence, self._known)
        ):
            return False
        if self._deviation and not find_same_deviation(
            simulator.run(scenario, has_shadows=True), self._deviation
        ):
            return False
        self.scenario, self.result, self.divergence = scenario, result, divergence
        return True


class ExecutionGoal(Goal):
    """Any difference in execution between the same clients, at any height."""

    def __init__(self, simulator: Simulator, hit: Hit, known: Collection[Cause]) -> None:
        super().__init__(simulator, hit.scenario, hit.result, hit.divergence.height)
        self.divergence, self._known = hit.divergence, known

    def adopt_scenario(self, scenario: Scenario) -> bool:
        protocol, result = self.simulator.protocol, self.simulator.run(scenario)
        for divergence in result.divergences[:1]:
            splits = [{side.clients for side in found.sides} for found in (divergence, self.divergence)]
            if splits[0] == splits[1] and not (
                list_symptoms(protocol, divergence)[0].is_fork
                or _introduces_cause(protocol, self.scenario, scenario, divergence, self._known)
            ):
                self.scenario, self.result, self.divergence = scenario, result, divergence
                return True
        return False


class DeviationGoal(Goal):
    """The same deviation, whether or not it leads to a fork. It needs far less than a fork does."""

    seed_count = _FORK_SEED_COUNT

    def __init__(self, simulator: Simulator, hit: Hit, deviation: Deviation) -> None:
        super().__init__(simulator, hit.scenario, hit.result, hit.divergence.height)
        self.deviation, self.suspect = deviation, deviation.client

    def adopt_scenario(self, scenario: Scenario) -> bool:
        result = self.simulator.run(scenario, has_shadows=True)
        deviation = find_same_deviation(result, self.deviation)
        if deviation is not None:
            self.scenario, self.result, self.deviation = scenario, result, deviation
        return deviation is not None
