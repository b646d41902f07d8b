"""Finds the stalls that outlast every fault, in a state that the protocol must leave (docs/reports.md)."""

import math

from msgspec import structs

from forkhunt.files.build_settings import read_settings
from forkhunt.model.blame import decide_blame
from forkhunt.model.liveness import has_wrong_clocks, list_synchronized_variants
from forkhunt.model.protocol import Protocol, StalledState
from forkhunt.model.scenario import (
    Corrupt,
    Forge,
    Inject,
    Isolate,
    Network,
    Rule,
    Scenario,
)
from forkhunt.simulator.kernel import STALL_TIMEOUT_MS
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.detection.stall_trials import StallTrials, vary_timing
from forkhunt.triage.detection.stalls import (
    TRANSIENT_FAULTS,
    Stall,
    create_stall,
    extend_timeout,
    has_slow_network,
    is_stalled,
    remove_rule_types,
)
from forkhunt.triage.minimize.node_merging import remove_twins
from forkhunt.triage.substitution import (
    create_uniform_scenario,
)


def _get_forbidden_state(protocol: Protocol, scenario: Scenario, result: RunResult) -> StalledState | None:
    state = result.stalled_state
    return state if state and is_stalled(result) and not protocol.is_stall_allowed(scenario, state) else None


def _get_lowest_position(state: StalledState) -> tuple[int, int]:
    """Return the lowest height in `state`, and the highest round of the nodes that have it."""
    lowest_height = min(state.heights.values())
    rounds = (state.rounds[node] for node, height in state.heights.items() if height == lowest_height)
    return lowest_height, max(rounds)


def _get_start_round(result: RunResult, state: StalledState) -> int:
    """Return a round that the nodes in `state` had reached when the last fault in `result` was over."""
    return max(0, _get_lowest_position(state)[1] - result.quiet_round_count)


def _count_latency_rounds(scenario: Scenario) -> int:
    """Return how many rounds it can take until the clients' timeouts exceed the latency of `scenario`."""
    return scenario.network.max_delay_ms // tuning.LATENCY_PER_ROUND_MS if has_slow_network(scenario) else 0


def _count_failed_rounds(protocol: Protocol, scenario: Scenario, result: RunResult, start_round: int) -> int:
    """Return the rounds since `start_round` that neither latency nor injected votes can have failed.

    A final state that `protocol` allows, such as its last round, excuses none of them.
    """
    if (state := result.stalled_state) is None:
        return 0
    start_round = max(start_round, _count_latency_rounds(scenario))
    start_state = state._replace(rounds=dict.fromkeys(state.rounds, start_round))
    if not _get_forbidden_state(protocol, scenario, result._replace(stalled_state=start_state)):
        return 0
    return _get_lowest_position(state)[1] - start_round - state.injected_round_count


def _compute_required_rounds(scenario: Scenario, state: StalledState) -> float:
    """Return how many failed rounds show that the cluster in `state` does not fail them by chance."""
    if not scenario.twins:
        return tuning.FAILED_ROUND_COUNT
    # Twins need never help, and then only one honest proposer may convince all the others.
    weights = [weight for node, weight in enumerate(state.weights) if weight and node in state.heights]
    share = min(min(weights, default=1) / max(1, sum(state.weights)), 1 / 3)
    return tuning.FAILED_ROUND_COUNT * math.log1p(-1 / 3) / math.log1p(-share)


def _has_split_rounds(result: RunResult) -> bool:
    state = result.stalled_state
    return bool(state and len(set(state.heights.values())) == 1 < len(set(state.rounds.values())))


def _run_past_round_change(simulator: Simulator, scenario: Scenario, end_ms: int = 0) -> RunResult:
    """Run `scenario` until `end_ms`, and longer if only a round change in progress can excuse its state."""
    result = simulator.run(extend_timeout(scenario, end_ms) if end_ms else scenario)
    for delay_ms in tuning.ROUND_CHANGE_DELAYS_MS:
        if not _has_split_rounds(result) or _get_forbidden_state(simulator.protocol, scenario, result):
            break
        end_ms = max(0, result.duration_ms - STALL_TIMEOUT_MS) + delay_ms
        result = simulator.run(extend_timeout(scenario, end_ms))
    return result


def _can_be_forbidden(protocol: Protocol, scenario: Scenario, result: RunResult) -> bool:
    state = result.stalled_state
    return state is not None and (
        _get_forbidden_state(protocol, scenario, result) is not None
        or _count_failed_rounds(protocol, scenario, result, _get_start_round(result, state))
        >= tuning.FAILED_ROUND_COUNT
    )


def _is_stall_forbidden(simulator: Simulator, scenario: Scenario) -> bool:
    """Test whether `scenario` stays in a state that its protocol must leave, however long it waits."""
    protocol, result = simulator.protocol, _run_past_round_change(simulator, scenario)
    if (state := result.stalled_state) is None or not _can_be_forbidden(protocol, scenario, result):
        return False
    start_round, failed_count = _get_start_round(result, state), 0
    # A node's delay before it reconnects can grow with the time for which faults have cut it off.
    first_ms = protocol.recovery_timeout_ms + result.duration_ms
    for timeout_ms in (first_ms, *tuning.FORBIDDEN_STALL_TIMEOUTS_MS, *tuning.EXCUSED_ROUND_TIMEOUTS_MS):
        (height, round_number), fired_rules = _get_lowest_position(state), result.fired_rules
        is_excused = failed_count < tuning.FAILED_ROUND_COUNT <= round_number - start_round
        if timeout_ms in tuning.EXCUSED_ROUND_TIMEOUTS_MS and not is_excused:
            break
        end_ms = result.duration_ms + timeout_ms + round_number * tuning.ROUND_EXTENSION_MS
        result = _run_past_round_change(simulator, scenario, end_ms)
        if result.ending == "stopped":
            break
        if (state := result.stalled_state) is None:
            return False
        later_height, later_round = _get_lowest_position(state)
        is_forbidden = _get_forbidden_state(protocol, scenario, result) is not None
        # A rule that starts during the wait is a new fault.
        if later_height != height or not result.fired_rules <= {*fired_rules, len(scenario.rules)}:
            start_round = _get_start_round(result, state)
        elif is_forbidden and later_round <= round_number:
            return True
        failed_count = _count_failed_rounds(protocol, scenario, result, start_round)
        if failed_count >= _compute_required_rounds(scenario, state):
            return True
        if not is_forbidden and failed_count < tuning.FAILED_ROUND_COUNT:
            break
    # Twins could explain more rounds than a run can reach, but nothing shows that they do.
    return failed_count >= tuning.FAILED_ROUND_COUNT


def _shorten_faults(scenario: Scenario, limit_ms: int) -> Scenario:
    def shorten_rule(rule: Rule) -> Rule:
        names = {"duration_ms", "delay_ms", "down_ms"}.intersection(rule.__struct_fields__)
        return structs.replace(rule, **{name: min(getattr(rule, name), limit_ms) for name in names})

    return structs.replace(scenario, rules=tuple(map(shorten_rule, scenario.rules)))


def _list_variants_without_excuses(
    protocol: Protocol, scenario: Scenario, result: RunResult, state: StalledState
) -> list[Scenario]:
    """Latency, wrong clocks, twins, injected votes or long faults can excuse a stall that outlasts them."""
    variants = [scenario]
    if has_wrong_clocks(scenario) and protocol.is_stall_allowed(scenario, state):
        quiet_ms = max(0, result.duration_ms - STALL_TIMEOUT_MS)
        variants += list_synchronized_variants(scenario, result.fired_rules, quiet_ms)
    if _get_lowest_position(state)[1] >= tuning.FAILED_ROUND_COUNT:
        variants += (_shorten_faults(scenario, limit_ms) for limit_ms in tuning.SHORT_FAULT_LIMITS_MS)
        variants.append(remove_rule_types(scenario, *TRANSIENT_FAULTS, Isolate))
    if scenario.network.max_delay_ms > Network().max_delay_ms:
        variants += [structs.replace(variant, network=Network()) for variant in variants]
    if state.injected_round_count:
        variants += [remove_rule_types(variant, Corrupt, Forge, Inject) for variant in variants]
    if scenario.twins:
        variants += filter(None, [remove_twins(protocol, variant) for variant in variants])
    return [variant for index, variant in enumerate(variants) if variant not in variants[:index]][1:]


def find_forbidden_stall(simulator: Simulator, scenario: Scenario, result: RunResult) -> Stall | None:
    """Return a stall that neither plug-in nor description allows. It names the builds that have it alone."""
    descriptions = (read_settings(build).daemon for build in simulator.builds.values())
    if result.stalled_state is None or any(item and item.allow_stalls for item in descriptions):
        return None
    is_candidate = _can_be_forbidden(simulator.protocol, scenario, result) or _has_split_rounds(result)
    if not (is_candidate and _is_stall_forbidden(simulator, scenario)):
        variants = _list_variants_without_excuses(simulator.protocol, scenario, result, result.stalled_state)
        if not (forbidden := next((item for item in variants if _is_stall_forbidden(simulator, item)), None)):
            return None
        scenario = forbidden
    stalling: dict[str, Scenario] = {}
    for name in simulator.client_names:
        uniform = create_uniform_scenario(scenario, name)
        for variant in (vary_timing(uniform, trial) for trial in range(tuning.UNIFORM_TRIAL_COUNT)):
            if _is_stall_forbidden(simulator, variant):
                stalling[name] = variant
                break
    if 0 < len(stalling) < len(simulator.client_names):
        name = min(stalling, key=lambda name: name not in scenario.clients)
        return Stall("specific", (name,), stalling[name], simulator.run(stalling[name]), "substitution")
    names, result = simulator.client_names, simulator.run(scenario)
    if not stalling and (blame := StallTrials(simulator, scenario, names).blame_run_faults()):
        return create_stall("specific", blame, scenario, result)
    return create_stall("unrecovered", decide_blame({"substitution": stalling}, names), scenario, result)
