"""Tells a stall or lag that builds cause from those of the protocol itself.

See journal/decisions/broken-builds.md.
"""

import math
from collections.abc import Sequence

from msgspec import structs

from forkhunt.model import abi
from forkhunt.model.blame import decide_blame
from forkhunt.model.campaign import MIN_DAEMON_NODES, MIN_NODES
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    Crash,
    Rule,
    Scenario,
    Submit,
)
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator, suppress_scenario_errors
from forkhunt.triage import tuning
from forkhunt.triage.detection.forbidden_stalls import find_forbidden_stall
from forkhunt.triage.detection.stall_trials import StallTrials, create_specific_stall, vary_timing
from forkhunt.triage.detection.stalls import (
    TRANSIENT_FAULTS,
    Stall,
    create_stall,
    exceeds_fault_budget,
    extend_timeout,
    has_slow_network,
    is_stalled,
    is_waiting_for_timeouts,
    keep_unsynced_writes,
    list_stalling_alone,
    select_rules,
)
from forkhunt.triage.substitution import (
    create_uniform_scenario,
)


def _remove_unreached_rules(scenario: Scenario, result: RunResult) -> Scenario:
    """A reference gets further than `result`, and the rules there could stall it for their own reasons."""
    height = max((*result.finalized_heights.values(), *result.faulty_finalized_heights.values()), default=0)
    rules = (
        rule
        for index, rule in enumerate(scenario.rules)
        if index in result.fired_rules or isinstance(rule, Submit) or (rule.at.height or 0) <= height + 1
    )
    return structs.replace(scenario, rules=tuple(rules))


def _create_default_scenario(protocol: Protocol, scenario: Scenario, *rules: Rule) -> Scenario:
    """Return a cluster with the default genesis: an odd one can leave a protocol without validators."""
    # A description need not be valid for a cluster twice as large as its campaign's.
    min_node_count = MIN_DAEMON_NODES if protocol.has_connections else MIN_NODES
    clients = scenario.clients * math.ceil(min_node_count / len(scenario.clients))
    return create_scenario(
        protocol, clients, heights=scenario.heights, rules=rules, crash_model=scenario.crash_model
    )


def _is_halted(result: RunResult) -> bool:
    return result.ending == "stall" and is_stalled(result)


def _is_stall_confirmed(simulator: Simulator, scenario: Scenario, result: RunResult) -> bool:
    """Test whether the stall in `result` recurs or lasts. Retries that collide by chance do neither."""
    variants = (vary_timing(scenario, trial) for trial in range(1, 1 + tuning.RECURRING_HALT_COUNT))
    recurs = all(is_stalled(simulator.run(variant)) for variant in variants)
    return recurs or _extend_until_halt(simulator, scenario, result) is not None


def _find_common_halt(simulator: Simulator, scenario: Scenario) -> Stall | None:
    """Return a halt of every build in a default cluster, with at most one transaction of `scenario`."""
    workload = select_rules(scenario, Submit)
    # A protocol can need transactions to advance.
    if not is_stalled(workload_result := simulator.run(workload)):
        return None
    fired = sorted(workload_result.fired_rules)[: tuning.MAX_HALTING_RULE_COUNT]
    for rules in ((), *((workload.rules[index],) for index in fired)):
        default = _create_default_scenario(simulator.protocol, scenario, *rules)
        uniform = (create_uniform_scenario(default, name) for name in simulator.client_names)
        with suppress_scenario_errors():  # The transaction needs its genesis.
            result = simulator.run(default)
            # A build that fails there does not go on either, and has a report of its own.
            if (
                _is_halted(result)
                and all(_is_halted(other) or other.failures for other in map(simulator.run, uniform))
                and _is_stall_confirmed(simulator, default, result)
            ):
                return Stall("halt", (min(default.clients),), default, result, "substitution")
    return None


def _find_incompatibility(simulator: Simulator, scenario: Scenario) -> Stall | None:
    plain, clients = select_rules(scenario), sorted(set(scenario.clients))
    if has_slow_network(plain) or not is_stalled(result := simulator.run(plain)):
        return None
    if list_stalling_alone(simulator, plain, clients) or not _is_stall_confirmed(simulator, plain, result):
        return None
    trials = StallTrials(simulator, plain, clients)
    return create_stall("incompatible", trials.blame_run_faults() or decide_blame({}, clients), plain, result)


def _extend_until_halt(simulator: Simulator, scenario: Scenario, result: RunResult) -> Scenario | None:
    """Return `scenario` with a timeout before which its cluster has stopped advancing, if it ever does.

    A restarted node can take longer than the stall timeout to regain its height, and then meet another fault.
    """
    while True:
        extended = extend_timeout(scenario, 2 * result.duration_ms + simulator.protocol.recovery_timeout_ms)
        later = simulator.run(extended)
        if not is_stalled(later):
            return extended if later.ending == "stopped" else None
        has_new_fault = not later.fired_rules <= {*result.fired_rules, len(scenario.rules)}
        height, later_height = (min(item.finalized_heights.values(), default=0) for item in (result, later))
        if later_height <= height and not has_new_fault:
            return extended
        result = later


def _find_data_loss(simulator: Simulator, scenario: Scenario) -> Stall | None:
    crashes = select_rules(scenario, Crash)
    reference = keep_unsynced_writes(crashes)
    if reference == crashes or not is_stalled(result := simulator.run(crashes)):
        return None
    clients = sorted(set(scenario.clients))
    trials = StallTrials(simulator, crashes, clients)
    if not trials.is_specific([reference], tuning.REQUIRED_DATA_LOSS_COUNT):
        return None
    if not _extend_until_halt(simulator, crashes, result):
        return None
    blame = decide_blame({"substitution": list_stalling_alone(simulator, crashes, clients)[:1]}, clients)
    return create_stall("data_loss", blame, crashes, result)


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
            _create_default_scenario(simulator.protocol, scenario, *select_rules(scenario, *rule_types).rules)
            for rule_types in (workload, (*workload, *TRANSIENT_FAULTS))
        )
        with suppress_scenario_errors():  # A transaction needs its genesis.
            result = simulator.run(faulty)
            if not is_stalled(result):
                continue
            # A protocol can lose its liveness while transactions change its validators.
            if workload and not (needs_workload or _has_constant_weights(simulator, faulty)):
                continue
            if not (extended := _extend_until_halt(simulator, faulty, result)):
                continue
            trials = StallTrials(simulator, extended, simulator.client_names)
            if trials.is_specific([reference], tuning.REQUIRED_DATA_LOSS_COUNT) and list_stalling_alone(
                simulator, extended, simulator.client_names
            ):
                # The full scenario's other rules can have hidden that one build is at fault.
                blame = StallTrials(simulator, faulty, simulator.client_names).find_blame()
                if blame and blame.culprits:
                    return create_specific_stall(simulator, blame, faulty, result)
                # A build that finishes alone with one timing is not shown to be correct.
                return Stall("unrecovered", simulator.client_names, faulty, result)
    return None


def attribute_stall(
    simulator: Simulator, scenario: Scenario, result: RunResult, names: Sequence[str] = ()
) -> Stall:
    """Return the reason for the stall or lag in `result`. `names`, if any, are the only builds to try."""
    if is_waiting_for_timeouts(simulator, scenario, result):
        return Stall("protocol", (), scenario, result)
    reached = _remove_unreached_rules(scenario, result)
    if stall := _find_incompatibility(simulator, reached):
        return stall
    trials = StallTrials(simulator, reached, names or simulator.client_names)
    # Beyond the fault budget, no build owes progress. The other tests have no Byzantine nodes.
    if not exceeds_fault_budget(simulator.protocol, scenario) and (blame := trials.find_blame()):
        return create_specific_stall(simulator, blame, reached, result)
    return (
        _find_common_halt(simulator, reached)
        or _find_data_loss(simulator, reached)
        or _find_missing_recovery(simulator, reached)
        or find_forbidden_stall(simulator, reached, result)
        or Stall("protocol", (), scenario, result)
    )
