"""Follows up a run in which a daemon lags. A node that has stopped advancing can already have a wrong state.

It shows no different value until it finalizes again, or until the other nodes depend on it.
"""

from forkhunt.fuzzer import tuning
from forkhunt.fuzzer.generator import Generator
from forkhunt.fuzzer.outages import ROUND_MS
from forkhunt.model.groups import sort_nodes
from forkhunt.model.scenario import Crash, Match, Scenario, add_rules
from forkhunt.simulator.kernel import STALL_TIMEOUT_MS
from forkhunt.simulator.result import RunResult


def extend_lag(generator: Generator, scenario: Scenario, result: RunResult) -> Scenario | None:
    """Return `scenario` with writes and a crash after its faults, if a node only lags in `result`."""
    if result.ending != "lag" or result.divergences or result.failures or result.violations:
        return None
    random, heights = generator.random, result.finalized_heights
    # The timeout began when the last fault ended.
    at = Match(time_ms=max(1, result.duration_ms - STALL_TIMEOUT_MS) + random.randint(0, 2 * ROUND_MS))
    if generator.requests.has_requests and random.random() < tuning.USUAL_PROBABILITY:
        scenario = generator.requests.add_writes(scenario, at)
        at = Match(time_ms=at.time_ms + 2 * ROUND_MS)
    lagging = sort_nodes(node for node, height in heights.items() if height < scenario.heights)
    others = sort_nodes(heights.keys() - lagging)
    nodes = random.choice((lagging, others, (random.choice(others),)))
    return add_rules(
        scenario, [Crash(at=at, nodes=nodes, down_ms=random.choice((1, 3 * ROUND_MS)), disk="cache")]
    )
