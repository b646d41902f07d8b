"""Starts a run of described daemons only once the machine's memory can hold it."""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

from forkhunt.files.compilation_listener import progress_listener
from forkhunt.files.memory_reservations import reserve_memory, try_reserving_memory
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.runtimes.descriptions import get_description
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.step_cache import StepCache


def estimate_run_memory(
    runtimes: Mapping[str, Runtime], scenario: Scenario, shadows: Mapping[int, Sequence[str]]
) -> int:
    """Return the bytes of all nodes, twins and `shadows`. A node counts with its largest build."""
    descriptions = {name: get_description(runtime) for name, runtime in runtimes.items()}
    sizes = {name: item.limits.resident_mib << 20 for name, item in descriptions.items() if item is not None}
    if not sizes:
        return 0
    clients = [*scenario.clients, *(scenario.clients[node] for node in scenario.twins)]
    node_sizes = [sizes.get(name, 0) for name in clients]
    for rule in scenario.rules:
        if isinstance(rule, Crash) and rule.client:
            node_sizes = [
                max(size, sizes.get(rule.client, 0) * (node in rule.nodes))
                for node, size in enumerate(node_sizes)
            ]
    return sum(node_sizes) + sum(sizes.get(name, 0) for names in shadows.values() for name in names)


@contextmanager
def admit_run(size: int, scenario: Scenario, cache: StepCache | None) -> Iterator[StepCache | None]:
    """Hold `size` bytes for a run of `scenario`, or raise `HostError`. Yield `cache` if that fits too."""
    if not size:
        yield cache
        return
    progress_listener.get()()
    # The snapshots of one run add about as much as its nodes have.
    cache_size = min(cache.max_size, cache.estimated_size + size) if cache else 0
    with try_reserving_memory(size + cache_size) as is_reserved:
        if is_reserved:
            yield cache
            return
    # No reservation covers the cache of an executor that waits.
    if cache:
        cache.clear()
    with reserve_memory(size, f"a scenario of {len(scenario.clients)} nodes"):
        yield None
