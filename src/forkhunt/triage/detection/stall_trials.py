"""The experiments that tie a stall to a build (journal/decisions/broken-builds.md).

A stall often depends on timing, which every client draws differently, so one run without the suspect shows
little. The trials repeat the scenario with other timing, with the suspect and without it.

A build that finishes is not thereby correct: it can accept a block that the others are right to refuse.
"""

from collections.abc import Sequence
from itertools import count, islice
from random import Random

from msgspec import structs

from forkhunt.model.blame import Blame, decide_blame
from forkhunt.model.scenario import (
    Crash,
    Rule,
    Scenario,
    Submit,
)
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.detection.stalls import (
    Stall,
    create_stall,
    is_stalled,
    select_rules,
)
from forkhunt.triage.faults import group_faults, list_run_faults
from forkhunt.triage.substitution import (
    create_uniform_scenario,
    has_exact_shadows,
    list_scenario_clients,
    substitute_client,
)


def _is_file_crash(rule: Rule) -> bool:
    return isinstance(rule, Crash) and rule.at.type in ("write", "sync")


def _vary_widely(scenario: Scenario, trial: int) -> Scenario:
    random = Random(trial)

    def move_crash(rule: Rule) -> Rule:
        output_type = random.choice(("write", "sync", "finalize"))
        skip = 0 if output_type == "finalize" else random.randrange(tuning.FILE_OPERATION_COUNT)
        # A file operation after a finalization belongs to the next height.
        height = rule.at.height and max(1, rule.at.height - random.randrange(2))
        return structs.replace(rule, at=structs.replace(rule.at, height=height, type=output_type, skip=skip))

    rules = tuple(move_crash(rule) if _is_file_crash(rule) else rule for rule in scenario.rules)
    latency_ms = max(1, round(scenario.network.latency_ms * random.choice(tuning.WIDE_LATENCY_FACTORS)))
    network = structs.replace(scenario.network, latency_ms=latency_ms)
    return structs.replace(scenario, seed=scenario.seed ^ trial, rules=rules, network=network)


def vary_timing(scenario: Scenario, trial: int) -> Scenario:
    """Return `scenario` with another seed, and in odd trials with its crashes at other file operations."""
    rules = tuple(
        structs.replace(rule, at=structs.replace(rule.at, skip=trial // 2 % tuning.FILE_OPERATION_COUNT))
        if trial % 2 and _is_file_crash(rule)
        else rule
        for rule in scenario.rules
    )
    return structs.replace(scenario, seed=scenario.seed ^ trial, rules=rules)


class StallTrials:
    """Experiments with the builds `names` on `scenario`, which has stalled once."""

    def __init__(self, simulator: Simulator, scenario: Scenario, names: Sequence[str]) -> None:
        self._simulator, self._scenario, self._names = simulator, scenario, names
        self._stalled_trials = [True]
        self._budget = WorkBudget(tuning.STALL_TEST_WORK)

    def is_finishing(self, scenario: Scenario) -> bool:
        """Test whether every honest node finalizes all heights of `scenario`."""
        return self._simulator.run(scenario).ending == "finished"

    def _limit_count(self, required_count: int) -> int:
        is_costly = self._budget.spent >= tuning.COSTLY_STALL_TEST_WORK
        return min(required_count, tuning.COSTLY_STALL_COUNT) if is_costly else required_count

    def is_specific(self, references: Sequence[Scenario], required_count: int) -> bool:
        """Test whether `required_count` trials soon stall, while `references` finish with their timing."""
        stall_count = 0
        for trial in count():
            trial_limit = tuning.TRIALS_PER_STALL * stall_count + tuning.SPARE_TRIAL_COUNT
            if stall_count >= self._limit_count(required_count) or trial > trial_limit:
                break
            # Each reference gets both an even and an odd trial in turn.
            if not self.is_finishing(vary_timing(references[trial // 2 % len(references)], trial)):
                return False
            if trial == len(self._stalled_trials):
                result = self._simulator.run(vary_timing(self._scenario, trial))
                self._stalled_trials.append(is_stalled(result))
            stall_count += self._stalled_trials[trial]
        return stall_count >= self._limit_count(required_count)

    def find_blame(self) -> Blame | None:
        """Return the blame for a stall that depends on the builds, or None if it does not."""
        scenario, names = self._scenario, self._names
        results = {name: self._simulator.run(create_uniform_scenario(scenario, name)) for name in names}
        stalling = [name for name in names if results[name].ending != "finished"]
        # To finish by breaking a safety rule does not show that the others should have.
        if len(names) < 2 or all(name in stalling or results[name].violations for name in names):
            return None
        references = [create_uniform_scenario(scenario, name) for name in names if name not in stalling]
        present = [name for name in stalling if name in list_scenario_clients(scenario)]
        # If several builds stall, replacing one of them is not enough.
        if not any(map(self._is_necessary, names)) and not (present and self._is_confirmed(references)):
            return None
        if blame := self.blame_run_faults():
            return blame
        # A reference with a fault of its own can have finished because of it.
        references = [item for item in references if not list_run_faults(self._simulator, item)]
        culprits = (
            name
            for name in present
            if references and self._is_stalling_alone(name, results[name], references)
        )
        return decide_blame({"substitution": list(islice(culprits, 1))}, names)

    def blame_run_faults(self) -> Blame | None:
        """Return a build with an evident fault in the stalled run, if the stall needs such builds."""
        blame = decide_blame(group_faults(faults := list_run_faults(self._simulator, self._scenario)), ())
        faulty = sorted({fault.client for fault in faults})
        for substitute in (name for name in self._names if faulty and name not in faulty):
            reference = self._scenario
            for name in faulty:
                reference = substitute_client(reference, name, substitute)
            if self.is_finishing(reference):
                # The caller goes on without that build, so another one gets a report of its own.
                return blame._replace(clients=blame.clients[:1])
        return None

    def _is_stalling_alone(self, name: str, result: RunResult, references: Sequence[Scenario]) -> bool:
        """Test whether a cluster of `name`, which gave `result`, keeps stalling where `references` finish."""
        protocol, uniform = self._simulator.protocol, create_uniform_scenario(self._scenario, name)
        if not is_stalled(result):
            return False
        # Correct builds with comparable outputs act alike, so either side of an allowed stall can be wrong.
        state = result.stalled_state
        if protocol.has_comparable_outputs and state and protocol.is_stall_allowed(uniform, state):
            return not self.is_finishing(select_rules(uniform, Submit))
        trials = StallTrials(self._simulator, uniform, [name])
        return trials.is_specific(references, tuning.REQUIRED_DATA_LOSS_COUNT)

    def _is_necessary(self, suspect: str) -> bool:
        others = (name for name in self._names if name != suspect)
        references = [substitute_client(self._scenario, suspect, name) for name in others]
        return references[0] != self._scenario and self._is_confirmed(references)

    def _is_confirmed(self, references: Sequence[Scenario]) -> bool:
        simulator = self._simulator
        if not self.is_specific(references, tuning.REQUIRED_STALL_COUNT):
            return False
        if not any(map(_is_file_crash, self._scenario.rules)) and (
            not has_exact_shadows(simulator) or run_with_shadows(simulator, self._scenario).deviations
        ):
            return True
        # A build's file operations and timeouts can just happen to meet a stall of the protocol, which
        # other crash points and latencies then show in the references.
        for trial in range(tuning.WIDE_TRIAL_COUNT):
            if trial >= self._limit_count(tuning.REQUIRED_STALL_COUNT) and self._budget.is_spent:
                break
            if not self.is_finishing(_vary_widely(references[trial % len(references)], trial)):
                return False
        return True


def create_specific_stall(simulator: Simulator, blame: Blame, scenario: Scenario, result: RunResult) -> Stall:
    """A build that stalls alone is reported alone, because the mixed cluster can have a second cause."""
    if blame.basis == "substitution":
        scenario = create_uniform_scenario(scenario, blame.clients[0])
        result = simulator.run(scenario)
    return create_stall("specific", blame, scenario, result)
