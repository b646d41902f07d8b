"""Tells a step that is too slow from one that only has much to do, and looks at what follows either.

A correct client's work grows with its state and its inbox, so a scenario can exhaust any fixed fuel limit.
"""

from collections.abc import Callable, Collection, Container, Iterator
from typing import Any, cast

from msgspec import structs

from forkhunt.model.scenario import Crash, Scenario
from forkhunt.runtimes.interface import Instance, Runtime
from forkhunt.simulator.releases import get_comparable_group
from forkhunt.simulator.result import ClientFailure, RunResult
from forkhunt.simulator.run import derive_seed
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage import tuning
from forkhunt.triage.substitution import replace_client


class _RetryRuntime:
    """`runtime`, except that the instances with `seeds` get more fuel."""

    def __init__(self, runtime: Runtime, seeds: Container[int]) -> None:
        self._runtime, self._seeds = runtime, seeds

    def __getattr__(self, name: str) -> Any:
        return getattr(self._runtime, name)

    def start(self, seed: int) -> Instance:
        runtime = self._runtime
        if seed in self._seeds and runtime.interventions is not None:
            runtime = runtime.interventions.load_with_more_fuel(tuning.RETRY_FUEL_FACTOR)
        return runtime.start(seed)


def is_out_of_fuel(simulator: Simulator, failure: ClientFailure) -> bool:
    """Test whether `failure` is a step that exceeded the fuel of its build."""
    interventions = simulator.runtimes[failure.client].interventions
    return interventions is not None and interventions.is_out_of_fuel(failure.message)


def _retry_with_fuel(
    simulator: Simulator,
    scenario: Scenario,
    failures: Collection[ClientFailure],
    on_step: Callable[[TraceStep], None] | None,
) -> RunResult:
    """Run `scenario` with much more fuel on the node of each of `failures`."""
    crash_counts = range(sum(isinstance(rule, Crash) for rule in scenario.rules) + 1)
    seeds = {derive_seed(scenario.seed, item.node, count) for item in failures for count in crash_counts}
    runtimes = {
        name: cast("Runtime", _RetryRuntime(simulator.runtimes[name], seeds))
        for name in {failure.client for failure in failures}
    }
    return simulator.copy_with_runtimes(runtimes).run(scenario, on_step=on_step)


def generate_fuel_retries(
    simulator: Simulator,
    scenario: Scenario,
    result: RunResult,
    failure: ClientFailure,
    on_step: Callable[[TraceStep], None] | None = None,
) -> Iterator[tuple[dict[int, ClientFailure], RunResult]]:
    """Yield runs with more fuel on more and more nodes, each with the failures of those nodes.

    The first has only the node of `failure`, which `is_out_of_fuel`. That bounds the cost of an endless loop.
    """
    # Another build that is out of fuel in `result` gets retries of its own.
    other_clients = {item.client for item in result.failures if is_out_of_fuel(simulator, item)}
    other_clients.discard(failure.client)
    retried: dict[int, ClientFailure] = {}
    further = {failure.node: failure}
    while further and further.keys().isdisjoint(retried):
        retried = retried | further
        retry = _retry_with_fuel(simulator, scenario, retried.values(), on_step)
        yield retried, retry
        further = {
            item.node: item
            for item in retry.failures
            if is_out_of_fuel(simulator, item) and item.client not in other_clients
        }


def is_deep_run(scenario: Scenario, result: RunResult) -> bool:
    """Test whether the nodes of `result` can have enough state for a slow step."""
    node_count = len(scenario.clients)
    return (
        result.output_size >= tuning.DEEP_NODE_OUTPUT_SIZE * node_count
        or result.event_count >= tuning.DEEP_NODE_EVENT_COUNT * node_count
    )


def _list_problems(simulator: Simulator, result: RunResult) -> set[tuple[str, ...]]:
    """Return the client and the kind of each problem in `result`, other than running out of fuel."""
    failures = (failure for failure in result.failures if not is_out_of_fuel(simulator, failure))
    return {
        *((failure.client, failure.message) for failure in failures),
        *((violation.client, *violation.get_key()) for violation in result.violations),
        *((finalization.client,) for finalization in result.contradictions),
    }


def find_blocking_failure(
    simulator: Simulator, scenario: Scenario, result: RunResult, failure: ClientFailure
) -> ClientFailure | None:
    """Return `failure` or another of `result` with its first line, unless all of those are slow steps.

    A slow step has much work and, with more fuel, ends and uncovers no problem.
    """
    if not is_out_of_fuel(simulator, failure):
        return failure
    large_steps: set[tuple[int, int]] = set()

    def record_step(step: TraceStep) -> None:
        # With this many inputs, a retry has no more than the ordinary limit for each.
        if len(step.inputs) >= tuning.RETRY_FUEL_FACTOR:
            large_steps.add((step.node, step.time_ms))

    is_deep = is_deep_run(scenario, result)
    retries = generate_fuel_retries(simulator, scenario, result, failure, None if is_deep else record_step)
    for retried, retry in retries:
        nodes = {item.node for item in retry.failures if item.node in retried}
        if not is_deep:
            nodes.update(node for node, item in retried.items() if (node, item.time_ms) not in large_steps)
        if nodes or _list_problems(simulator, retry) - _list_problems(simulator, result):
            similar = (
                item
                for item in result.failures
                if item.node in nodes and item.client == failure.client and is_out_of_fuel(simulator, item)
            )
            return next(similar, failure)
    return None


def needs_byzantine_quorum(simulator: Simulator, scenario: Scenario, failure: ClientFailure) -> bool:
    """Test whether `failure` needs Byzantine nodes that are a quorum, at which a correct client may stop.

    It may not if its outputs are prescribed, or if another release of it goes on.
    """
    protocol = simulator.protocol
    weights = protocol.get_initial_weights(scenario)

    def is_quorum(nodes: Collection[int]) -> bool:
        other_weight = sum(weight for node, weight in enumerate(weights) if node not in nodes)
        return bool(nodes) and other_weight <= protocol.get_fault_limit(sum(weights))

    if protocol.has_comparable_outputs or not is_quorum(scenario.byzantine):
        return False

    def is_failing(variant: Scenario) -> bool:
        return any(other.node == failure.node for other in simulator.run(variant).failures)

    stakes = tuple(1 if node in scenario.byzantine else 4 * len(weights) for node in range(len(weights)))
    variants = [structs.replace(scenario, stakes=stakes)]
    # A failure can need the stakes, and so can its proposers. Then only the set of Byzantine nodes shrinks.
    nodes = set(scenario.twins)
    for node in sorted(scenario.byzantine, key=weights.__getitem__):
        if not is_quorum({*nodes, node}):
            nodes.add(node)
    if not is_quorum(nodes):
        variants.append(structs.replace(scenario, byzantine=tuple(sorted(nodes))))
    releases = set(get_comparable_group(simulator, failure.client)) - {failure.client}
    return not any(map(is_failing, variants)) and all(
        is_failing(replace_client(scenario, (failure.node,), name)) for name in sorted(releases)
    )


def is_failure_blocking(
    simulator: Simulator, scenario: Scenario, result: RunResult, failure: ClientFailure
) -> bool:
    """Test whether `find_blocking_failure` finds any."""
    return find_blocking_failure(simulator, scenario, result, failure) is not None
