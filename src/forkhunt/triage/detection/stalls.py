"""A stall or lag, and the variants of its scenario that all experiments on it use."""

from collections.abc import Sequence
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.model.blame import Blame, BlameBasis
from forkhunt.model.liveness import MAX_FAULT_FREE_LATENCY_MS
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import (
    Crash,
    Delay,
    Drop,
    Duplicate,
    Hold,
    Partition,
    Pause,
    Reorder,
    Reset,
    Scenario,
    Submit,
    Suspend,
)
from forkhunt.model.symptom import StallReason
from forkhunt.simulator.kernel import STALL_TIMEOUT_MS
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.substitution import (
    create_uniform_scenario,
)

# Any protocol goes on once these have ended. A wrong clock stays wrong.
TRANSIENT_FAULTS: Final = Drop, Hold, Delay, Reorder, Duplicate, Partition, Crash, Pause, Reset, Suspend


class Stall(NamedTuple):
    """`scenario` stalls, as in `result`. `suspects` and `blame` are as in `Blame`, if there are any."""

    reason: StallReason
    suspects: tuple[str, ...]
    scenario: Scenario
    result: RunResult
    blame: BlameBasis = "undecided"


def create_stall(reason: StallReason, blame: Blame, scenario: Scenario, result: RunResult) -> Stall:
    """Return the stall that names the builds of `blame`."""
    return Stall(reason, blame.clients, scenario, result, blame.basis)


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


def select_rules(scenario: Scenario, *rule_types: type) -> Scenario:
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


def remove_rule_types(scenario: Scenario, *rule_types: type) -> Scenario:
    """Return `scenario` without the rules of `rule_types`."""
    rules = (rule for rule in scenario.rules if not isinstance(rule, rule_types))
    return structs.replace(scenario, rules=tuple(rules))


def extend_timeout(scenario: Scenario, end_ms: int) -> Scenario:
    """Return `scenario` with a fault that cuts no link, so that its stall timeout starts at `end_ms`."""
    nodes = tuple(range(len(scenario.clients) + len(scenario.twins)))
    return structs.replace(scenario, rules=(*scenario.rules, Partition(nodes=nodes, duration_ms=end_ms)))


def has_slow_network(scenario: Scenario) -> bool:
    """Test whether the latency of `scenario` can stall correct builds without any rule."""
    return scenario.network.max_delay_ms > MAX_FAULT_FREE_LATENCY_MS


def list_stalling_alone(simulator: Simulator, scenario: Scenario, names: Sequence[str]) -> list[str]:
    """Return those of the builds `names` that do not finish `scenario` in a cluster of their own."""
    uniform = {name: create_uniform_scenario(scenario, name) for name in names}
    return [name for name in names if simulator.run(uniform[name]).ending != "finished"]


def is_waiting_for_timeouts(simulator: Simulator, scenario: Scenario, result: RunResult) -> bool:
    """Clients' timeouts grow with each round, and so can exceed the simulator's, but not the time so far."""
    start_ms = max(0, result.duration_ms - STALL_TIMEOUT_MS)
    extension_ms = min(start_ms, result.last_round * tuning.ROUND_EXTENSION_MS)
    if (
        not extension_ms
        or simulator.run(extend_timeout(scenario, start_ms + extension_ms)).ending != "finished"
    ):
        return False
    # All builds have such timeouts, so they do not explain a stall that only some have alone.
    return len(list_stalling_alone(simulator, scenario, simulator.client_names)) in (
        0,
        len(simulator.client_names),
    )
