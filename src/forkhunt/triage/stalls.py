"""Tells a stall or lag that one build causes from those of the protocol itself.

A stall often depends on timing, which every client draws differently, so one run without the suspect shows
little. The test repeats the scenario with other timing, with the suspect and without it.
"""

from collections.abc import Callable, Sequence
from functools import cache
from itertools import count

from msgspec import structs

from forkhunt.model.scenario import Crash, Scenario
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.substitution import create_uniform_scenario, substitute_client


def is_stalled(result: RunResult) -> bool:
    """Test whether honest nodes stopped, and no fork or client failure in `result` is the reason."""
    has_reason = result.divergences or result.over_budget_forks or result.failures
    return result.ending in ("lag", "stall") and not has_reason


def _vary_timing(scenario: Scenario, trial: int) -> Scenario:
    rules = tuple(
        structs.replace(rule, at=structs.replace(rule.at, skip=trial // 2 % tuning.FILE_OPERATION_COUNT))
        if trial % 2 and isinstance(rule, Crash) and rule.at.type in ("write", "sync")
        else rule
        for rule in scenario.rules
    )
    return structs.replace(scenario, seed=scenario.seed ^ trial, rules=rules)


def _is_specific(
    simulator: Simulator, is_trial_stalled: Callable[[int], bool], references: Sequence[Scenario]
) -> bool:
    """Test whether the trials stall often, while `references` finish with the same timing."""
    stall_count = 0
    for trial in count():
        if (
            stall_count == tuning.REQUIRED_STALL_COUNT
            or trial > tuning.TRIALS_PER_STALL * stall_count + tuning.SPARE_TRIAL_COUNT
        ):
            break
        stall_count += is_trial_stalled(trial)
        # Each reference gets both an even and an odd trial in turn.
        reference = references[trial // 2 % len(references)]
        if simulator.run(_vary_timing(reference, trial)).ending != "finished":
            return False
    return stall_count == tuning.REQUIRED_STALL_COUNT


def list_slowest_clients(scenario: Scenario, result: RunResult) -> list[str]:
    """Return the clients of the nodes with the lowest finalized height."""
    lowest = min(result.finalized_heights.values(), default=0)
    return sorted({scenario.clients[node] for node, h in result.finalized_heights.items() if h == lowest})


def attribute_stall(simulator: Simulator, scenario: Scenario, result: RunResult) -> str | None:
    """Return a client that the stall or lag in `result` is specific to, if experiments show one."""

    @cache
    def is_trial_stalled(trial: int) -> bool:
        return trial == 0 or is_stalled(simulator.run(_vary_timing(scenario, trial)))

    names = simulator.client_names
    uniform = {name: create_uniform_scenario(scenario, name) for name in names}
    finishing = [name for name in names if simulator.run(uniform[name]).ending == "finished"]
    if not finishing or len(names) < 2:
        return None
    # With two builds, replacing either one ends a stall that needs both. The order breaks that tie.
    slowest = list_slowest_clients(scenario, result)
    suspects = sorted(names, key=lambda name: (name in finishing, name not in slowest))
    for suspect in suspects:
        references = [substitute_client(scenario, suspect, name) for name in names if name != suspect]
        if references[0] != scenario and _is_specific(simulator, is_trial_stalled, references):
            return suspect
    # If several builds stall, replacing one of them is not enough.
    if suspects[0] not in finishing and suspects[0] in scenario.clients:
        for name in finishing:
            if _is_specific(simulator, is_trial_stalled, [uniform[name]]):
                return suspects[0]
    return None
