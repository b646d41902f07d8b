"""Tells a stall or lag that builds cause from those of the protocol itself (journal/broken-builds.md).

A stall often depends on timing, which every client draws differently, so one run without the suspect shows
little. The tests repeat the scenario with other timing, with the suspect and without it.

A build that finishes is not thereby correct: it can accept a block that the others are right to refuse.
"""

import math
from collections.abc import Sequence
from contextlib import suppress
from itertools import count
from random import Random
from typing import Final, Literal, NamedTuple

from msgspec import structs

from forkhunt.model import abi
from forkhunt.model.campaign import MIN_NODES
from forkhunt.model.errors import InputError
from forkhunt.model.protocol import Protocol, StalledState
from forkhunt.model.scenario import (
    Corrupt,
    Crash,
    Delay,
    Drop,
    Duplicate,
    Forge,
    Hold,
    Inject,
    Isolate,
    Network,
    Partition,
    Pause,
    Reorder,
    Reset,
    Rule,
    Scenario,
    Submit,
)
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.runtimes.work_clock import WorkBudget
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.kernel import STALL_TIMEOUT_MS
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.releases import count_clients
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.minimize.node_merging import remove_twins
from forkhunt.triage.substitution import create_uniform_scenario, has_exact_shadows, substitute_client

# "specific": the scenario finishes without the suspects. "incompatible": without any rule, they halt together
# but not alone. "data_loss": they never recover from a power loss, unless unsynced writes survive it.
# "halt": every build halts, also alone and without any fault. "unrecovered": they do after faults end.
StallReason = Literal["protocol", "specific", "halt", "incompatible", "data_loss", "unrecovered"]
# Any protocol goes on once these have ended. A wrong clock stays wrong.
_TRANSIENT_FAULTS: Final = Drop, Hold, Delay, Reorder, Duplicate, Partition, Crash, Pause, Reset


class Stall(NamedTuple):
    """`scenario` stalls, as in `result`. At least one of `suspects`, if there are any, is at fault."""

    reason: StallReason
    suspects: tuple[str, ...]
    scenario: Scenario
    result: RunResult


def is_stalled(result: RunResult) -> bool:
    """Test whether honest nodes stopped, and no fork or client failure in `result` is the reason."""
    has_reason = result.divergences or result.over_budget_forks or result.failures
    return result.ending in ("lag", "stall") and not has_reason


def exceeds_fault_budget(protocol: Protocol, scenario: Scenario) -> bool:
    """Test whether the Byzantine nodes start with more weight than `protocol` tolerates."""
    weights = protocol.get_initial_weights(scenario)
    byzantine_weight = sum(weight for node, weight in enumerate(weights) if node in scenario.byzantine)
    return byzantine_weight > max(0, protocol.get_fault_limit(sum(weights)))


def keep_unsynced_writes(scenario: Scenario) -> Scenario:
    """Return `scenario` with crashes that lose nothing."""
    rules = (
        structs.replace(rule, disk="keep", torn_writes=()) if isinstance(rule, Crash) else rule
        for rule in scenario.rules
    )
    return structs.replace(scenario, rules=tuple(rules))


def _select_rules(scenario: Scenario, *rule_types: type) -> Scenario:
    """Return `scenario` without faulty nodes, and with only the rules of `rule_types`."""
    node_count = len(scenario.clients)
    rules = []
    for rule in scenario.rules:
        nodes = rule.nodes if isinstance(rule, Crash) else (rule.node,) if isinstance(rule, Submit) else ()
        has_twin = any(node >= node_count for node in (*nodes, *(rule.at.senders or ())))
        is_wipe = isinstance(rule, Crash) and rule.disk == "wipe"
        if isinstance(rule, rule_types) and not has_twin and not is_wipe:
            rules.append(rule)
    return structs.replace(scenario, rules=tuple(rules), byzantine=(), twins=())


def _remove_rules(scenario: Scenario, *rule_types: type) -> Scenario:
    rules = (rule for rule in scenario.rules if not isinstance(rule, rule_types))
    return structs.replace(scenario, rules=tuple(rules))


def _remove_unreached_rules(scenario: Scenario, result: RunResult) -> Scenario:
    """A reference gets further than `result`, and the rules there could stall it for their own reasons."""
    height = max((*result.finalized_heights.values(), *result.faulty_finalized_heights.values()), default=0)
    rules = (
        rule
        for index, rule in enumerate(scenario.rules)
        if index in result.fired_rules or isinstance(rule, Submit) or (rule.at.height or 0) <= height + 1
    )
    return structs.replace(scenario, rules=tuple(rules))


def _extend_timeout(scenario: Scenario, end_ms: int) -> Scenario:
    """Return `scenario` with a fault that cuts no link, so that its stall timeout starts at `end_ms`."""
    nodes = tuple(range(len(scenario.clients) + len(scenario.twins)))
    return structs.replace(scenario, rules=(*scenario.rules, Partition(nodes=nodes, duration_ms=end_ms)))


def _has_slow_network(scenario: Scenario) -> bool:
    return scenario.network.max_delay_ms > tuning.MAX_FAULT_FREE_LATENCY_MS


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


def _vary_timing(scenario: Scenario, trial: int) -> Scenario:
    rules = tuple(
        structs.replace(rule, at=structs.replace(rule.at, skip=trial // 2 % tuning.FILE_OPERATION_COUNT))
        if trial % 2 and _is_file_crash(rule)
        else rule
        for rule in scenario.rules
    )
    return structs.replace(scenario, seed=scenario.seed ^ trial, rules=rules)


class _StallTest:
    """Experiments with the builds `names` on `scenario`, which has stalled once."""

    def __init__(self, simulator: Simulator, scenario: Scenario, names: Sequence[str]) -> None:
        self._simulator, self._scenario, self._names = simulator, scenario, names
        self._stalled_trials = [True]
        self._budget = WorkBudget(tuning.STALL_TEST_WORK)

    def is_finishing(self, scenario: Scenario) -> bool:
        return self._simulator.run(scenario).ending == "finished"

    def is_specific(self, references: Sequence[Scenario], required_count: int) -> bool:
        """Test whether `required_count` trials soon stall, while `references` finish with their timing."""
        stall_count = 0
        for trial in count():
            trial_limit = tuning.TRIALS_PER_STALL * stall_count + tuning.SPARE_TRIAL_COUNT
            if stall_count >= required_count or trial > trial_limit:
                break
            # Each reference gets both an even and an odd trial in turn.
            if not self.is_finishing(_vary_timing(references[trial // 2 % len(references)], trial)):
                return False
            if trial == len(self._stalled_trials):
                result = self._simulator.run(_vary_timing(self._scenario, trial))
                self._stalled_trials.append(is_stalled(result))
            stall_count += self._stalled_trials[trial]
        return stall_count >= required_count

    def list_stalling_alone(self, scenario: Scenario) -> list[str]:
        return [
            name for name in self._names if not self.is_finishing(create_uniform_scenario(scenario, name))
        ]

    def find_suspects(self) -> tuple[str, ...]:
        """Return the build without which the scenario finishes, or all that the evidence cannot separate."""
        scenario, names = self._scenario, self._names
        results = {name: self._simulator.run(create_uniform_scenario(scenario, name)) for name in names}
        stalling = [name for name in names if results[name].ending != "finished"]
        # To finish by breaking a safety rule does not show that the others should have.
        if len(names) < 2 or all(name in stalling or results[name].violations for name in names):
            return ()
        suspects = [name for name in names if self._is_necessary(name)]
        finishing = [name for name in names if name not in stalling]
        if len(suspects) == 1 and count_clients(self._simulator, set(names).difference(suspects)) > 1:
            return tuple(suspects)
        # If several builds stall, replacing one of them is not enough.
        if not suspects and not (
            set(stalling) & set(scenario.clients)
            and self._is_confirmed([create_uniform_scenario(scenario, name) for name in finishing])
        ):
            return ()
        is_minority = count_clients(self._simulator, stalling) < count_clients(self._simulator, finishing)
        if stalling and (is_minority or self._are_stalling_without_faults(stalling)):
            return (min(stalling, key=lambda name: name not in scenario.clients),)
        return tuple(suspects if len(suspects) > 1 else names)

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
            if trial >= tuning.REQUIRED_STALL_COUNT and self._budget.is_spent:
                break
            if not self.is_finishing(_vary_widely(references[trial % len(references)], trial)):
                return False
        return True

    def _are_stalling_without_faults(self, names: list[str]) -> bool:
        """No protocol lets a cluster halt without faults, so this needs no majority."""
        return self.list_stalling_alone(_select_rules(self._scenario, Submit)) == names


def _create_default_scenario(protocol: Protocol, scenario: Scenario, *rules: Rule) -> Scenario:
    """Return a cluster with the default genesis: an odd one can leave a protocol without validators."""
    clients = scenario.clients * math.ceil(MIN_NODES / len(scenario.clients))
    return create_scenario(
        protocol, clients, heights=scenario.heights, rules=rules, crash_model=scenario.crash_model
    )


def _is_halted(result: RunResult) -> bool:
    return result.ending == "stall" and is_stalled(result)


def _find_common_halt(simulator: Simulator, scenario: Scenario) -> Stall | None:
    """Return a halt of every build in a default cluster, with at most one transaction of `scenario`."""
    workload = _select_rules(scenario, Submit)
    # A protocol can need transactions to advance.
    if not is_stalled(workload_result := simulator.run(workload)):
        return None
    fired = sorted(workload_result.fired_rules)[: tuning.MAX_HALTING_RULE_COUNT]
    for rules in ((), *((workload.rules[index],) for index in fired)):
        default = _create_default_scenario(simulator.protocol, scenario, *rules)
        uniform = (create_uniform_scenario(default, name) for name in simulator.client_names)
        with suppress(InputError):  # The transaction needs its genesis.
            result = simulator.run(default)
            # A build that fails there does not go on either, and has a report of its own.
            if _is_halted(result) and all(
                _is_halted(other) or other.failures for other in map(simulator.run, uniform)
            ):
                return Stall("halt", (min(default.clients),), default, result)
    return None


def _find_incompatibility(simulator: Simulator, scenario: Scenario) -> Stall | None:
    plain, clients = _select_rules(scenario), sorted(set(scenario.clients))
    if _has_slow_network(plain) or not is_stalled(result := simulator.run(plain)):
        return None
    test = _StallTest(simulator, plain, clients)
    if test.list_stalling_alone(plain):
        return None
    suspects = test.find_suspects() if len(clients) > 2 else ()
    return Stall("incompatible", suspects or tuple(clients), plain, result)


def _extend_until_halt(simulator: Simulator, scenario: Scenario, result: RunResult) -> Scenario | None:
    """Return `scenario` with a timeout before which its cluster has stopped advancing, if it ever does.

    A restarted node can take longer than the stall timeout to regain its height, and then meet another fault.
    """
    while True:
        extended = _extend_timeout(scenario, 2 * result.duration_ms + tuning.RECOVERY_TIMEOUT_MS)
        later = simulator.run(extended)
        if not is_stalled(later):
            return extended if later.ending == "stopped" else None
        has_new_fault = not later.fired_rules <= {*result.fired_rules, len(scenario.rules)}
        height, later_height = (min(item.finalized_heights.values(), default=0) for item in (result, later))
        if later_height <= height and not has_new_fault:
            return extended
        result = later


def _find_data_loss(simulator: Simulator, scenario: Scenario) -> Stall | None:
    crashes = _select_rules(scenario, Crash)
    reference = keep_unsynced_writes(crashes)
    if reference == crashes or not is_stalled(result := simulator.run(crashes)):
        return None
    clients = sorted(set(scenario.clients))
    test = _StallTest(simulator, crashes, clients)
    if not test.is_specific([reference], tuning.REQUIRED_DATA_LOSS_COUNT):
        return None
    if not _extend_until_halt(simulator, crashes, result):
        return None
    return Stall("data_loss", tuple(test.list_stalling_alone(crashes)[:1] or clients), crashes, result)


def _has_constant_weights(simulator: Simulator, scenario: Scenario) -> bool:
    """Test whether the nodes report weights, and only the initial ones."""
    weights: set[tuple[int, ...]] = set()

    def observe_weights(run: Run, result: RunResult) -> RunResult:
        records = run.memory.get_records()
        payloads = map(read_payload, records[records["kind"] == abi.FINALIZE])
        weights.update(filter(None, (decode_finalization(0, "", payload).weights for payload in payloads)))
        return result

    simulator.run(scenario, observers=[observe_weights])
    return weights == {tuple(simulator.protocol.get_initial_weights(scenario))}


def _find_missing_recovery(simulator: Simulator, scenario: Scenario) -> Stall | None:
    """Return a halt of every build after the transient faults of `scenario`, in a default cluster."""
    needs_workload = (
        simulator.run(_create_default_scenario(simulator.protocol, scenario)).ending != "finished"
    )
    for workload in [(Submit,)] if needs_workload else [(), (Submit,)]:
        reference, faulty = (
            _create_default_scenario(
                simulator.protocol, scenario, *_select_rules(scenario, *rule_types).rules
            )
            for rule_types in (workload, (*workload, *_TRANSIENT_FAULTS))
        )
        with suppress(InputError):  # A transaction needs its genesis.
            result = simulator.run(faulty)
            if not is_stalled(result):
                continue
            # A protocol can lose its liveness while transactions change its validators.
            if workload and not (needs_workload or _has_constant_weights(simulator, faulty)):
                continue
            if not (extended := _extend_until_halt(simulator, faulty, result)):
                continue
            test = _StallTest(simulator, extended, simulator.client_names)
            if test.is_specific([reference], tuning.REQUIRED_DATA_LOSS_COUNT) and test.list_stalling_alone(
                extended
            ):
                # The full scenario's other rules can have hidden that one build is at fault.
                suspects = _StallTest(simulator, faulty, simulator.client_names).find_suspects()
                if len(suspects) == 1:
                    return Stall("specific", suspects, faulty, result)
                # A build that finishes alone with one timing is not shown to be correct.
                return Stall("unrecovered", simulator.client_names, faulty, result)
    return None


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
    return scenario.network.max_delay_ms // tuning.LATENCY_PER_ROUND_MS if _has_slow_network(scenario) else 0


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
    result = simulator.run(_extend_timeout(scenario, end_ms) if end_ms else scenario)
    for delay_ms in tuning.ROUND_CHANGE_DELAYS_MS:
        if not _has_split_rounds(result) or _get_forbidden_state(simulator.protocol, scenario, result):
            break
        end_ms = max(0, result.duration_ms - STALL_TIMEOUT_MS) + delay_ms
        result = simulator.run(_extend_timeout(scenario, end_ms))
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
    is_too_slow = _count_latency_rounds(scenario) > tuning.MAX_LATENCY_ROUND_COUNT
    for timeout_ms in tuning.FORBIDDEN_STALL_TIMEOUTS_MS[: -1 if is_too_slow else None]:
        (height, round_number), fired_rules = _get_lowest_position(state), result.fired_rules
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
    protocol: Protocol, scenario: Scenario, state: StalledState
) -> list[Scenario]:
    """Latency, a twin, injected votes or long faults can excuse a stall that needs none of them."""
    variants = [scenario]
    if _get_lowest_position(state)[1] >= tuning.FAILED_ROUND_COUNT:
        variants += (_shorten_faults(scenario, limit_ms) for limit_ms in tuning.SHORT_FAULT_LIMITS_MS)
        variants.append(_remove_rules(scenario, *_TRANSIENT_FAULTS, Isolate))
    if scenario.network.max_delay_ms > Network().max_delay_ms:
        variants += [structs.replace(variant, network=Network()) for variant in variants]
    if state.injected_round_count:
        variants += [_remove_rules(variant, Corrupt, Forge, Inject) for variant in variants]
    if scenario.twins:
        variants += filter(None, [remove_twins(protocol, variant) for variant in variants])
    return [variant for index, variant in enumerate(variants) if variant not in variants[:index]][1:]


def _list_necessary_clients(simulator: Simulator, scenario: Scenario, result: RunResult) -> tuple[str, ...]:
    """Return the builds whose replacement by any other ends the forbidden stall in `result`.

    Any replacement also changes the timing. So of several, those whose nodes stopped first are preferred.
    """
    names, heights = simulator.client_names, result.finalized_heights
    lowest_height = min(heights.values())
    lagging = {name for node, name in enumerate(scenario.clients) if heights.get(node) == lowest_height}
    necessary = tuple(
        name
        for name in names
        if not any(
            _is_stall_forbidden(simulator, substitute_client(scenario, name, other))
            for other in names
            if other != name
        )
    )
    return tuple(name for name in necessary if name in lagging) or necessary


def _find_forbidden_stall(simulator: Simulator, scenario: Scenario, result: RunResult) -> Stall | None:
    """Return a stall that the plug-in rules out. It names a build that has it alone, or that it needs."""
    if result.stalled_state is None:
        return None
    is_candidate = _can_be_forbidden(simulator.protocol, scenario, result) or _has_split_rounds(result)
    if not (is_candidate and _is_stall_forbidden(simulator, scenario)):
        variants = _list_variants_without_excuses(simulator.protocol, scenario, result.stalled_state)
        if not (forbidden := next((item for item in variants if _is_stall_forbidden(simulator, item)), None)):
            return None
        scenario = forbidden
    stalling: dict[str, Scenario] = {}
    for name in simulator.client_names:
        uniform = create_uniform_scenario(scenario, name)
        for variant in (_vary_timing(uniform, trial) for trial in range(tuning.UNIFORM_TRIAL_COUNT)):
            if _is_stall_forbidden(simulator, variant):
                stalling[name] = variant
                break
    if 0 < len(stalling) < len(simulator.client_names):
        name = min(stalling, key=lambda name: name not in scenario.clients)
        return Stall("specific", (name,), stalling[name], simulator.run(stalling[name]))
    result = simulator.run(scenario)
    suspects = (
        not stalling and _list_necessary_clients(simulator, scenario, result)
    ) or simulator.client_names
    reason: StallReason = "specific" if len(suspects) == 1 < len(simulator.client_names) else "unrecovered"
    return Stall(reason, suspects, scenario, result)


def is_waiting_for_timeouts(simulator: Simulator, scenario: Scenario, result: RunResult) -> bool:
    """Clients' timeouts grow with each round, and so can exceed the simulator's, but not the time so far."""
    start_ms = max(0, result.duration_ms - STALL_TIMEOUT_MS)
    extension_ms = min(start_ms, result.last_round * tuning.ROUND_EXTENSION_MS)
    test = _StallTest(simulator, scenario, simulator.client_names)
    if not extension_ms or not test.is_finishing(_extend_timeout(scenario, start_ms + extension_ms)):
        return False
    # All builds have such timeouts, so they do not explain a stall that only some have alone.
    return len(test.list_stalling_alone(scenario)) in (0, len(simulator.client_names))


def attribute_stall(
    simulator: Simulator, scenario: Scenario, result: RunResult, names: Sequence[str] = ()
) -> Stall:
    """Return the reason for the stall or lag in `result`. `names`, if any, are the only builds to try."""
    if is_waiting_for_timeouts(simulator, scenario, result):
        return Stall("protocol", (), scenario, result)
    reached = _remove_unreached_rules(scenario, result)
    if stall := _find_incompatibility(simulator, reached):
        return stall
    test = _StallTest(simulator, reached, names or simulator.client_names)
    # Beyond the fault budget, no build owes progress. The other tests have no Byzantine nodes.
    if not exceeds_fault_budget(simulator.protocol, scenario) and (suspects := test.find_suspects()):
        return Stall("specific", suspects, reached, result)
    return (
        _find_common_halt(simulator, reached)
        or _find_data_loss(simulator, reached)
        or _find_missing_recovery(simulator, reached)
        or _find_forbidden_stall(simulator, reached, result)
        or Stall("protocol", (), scenario, result)
    )
