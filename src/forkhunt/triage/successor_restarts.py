"""Gives a current build the chain on which an old one stalled or failed, by restarting its nodes into it.

A change to every block keeps the current builds from ever reaching that chain by themselves, and timing
variants cannot show the fix of a rare bug that has the symptom of a frequent one.
"""

from collections.abc import Iterable, Mapping
from itertools import islice
from typing import Final

from forkhunt.model.finding import Report
from forkhunt.model.scenario import Crash, Match, Scenario, add_rules
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run, get_crashing_nodes
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.reports import STALL_KINDS, list_stall_references
from forkhunt.triage.stalls import is_stalled
from forkhunt.triage.succession import Succession
from forkhunt.triage.timing_variants import TimingVariants

_CONTROL_COUNT: Final = 8


def list_affected_successors(
    succession: Succession, report: Report, old_simulator: Simulator, scenario: Scenario
) -> set[str]:
    """Return the current builds that also stall or fail from the last heights of the old `scenario` on."""
    # A successor also fails on a faulty file of the old build. Only shadows can show the fix of such a bug.
    if not old_simulator.protocol.has_comparable_outputs:
        return set()
    runtimes, named = succession.simulator.runtimes, report.named_clients
    reached = _list_last_heights(old_simulator, scenario)
    heights = {node: reached[node] for node, name in enumerate(scenario.clients) if name in named}
    clocks = {item.execution.clock for item in (*runtimes.values(), *old_simulator.runtimes.values())}
    # After a crash, the fault can be in a file that the old build wrote. No twin may keep an old build.
    if (
        get_crashing_nodes(scenario)
        or scenario.twins
        or not min(heights.values(), default=0)
        or len(clocks) > 1
    ):
        return set()

    def add_restarts(variant: Scenario, targets: Mapping[str, str]) -> Scenario:
        rules = (
            Crash(
                at=Match(height, type="finalize"),
                nodes=(node,),
                down_ms=1,
                disk="keep",
                client=targets.get(scenario.clients[node]),
            )
            for node, height in heights.items()
        )
        return add_rules(variant, rules)

    # The task has no builds of these names, so its sink ignores the runs: a build need not read these files.
    aliases = {name: f"successor {name}" for name in runtimes}
    simulator = old_simulator.copy_with_runtimes({aliases[name]: runtimes[name] for name in runtimes})
    affected: set[str] = set()
    for binding in succession.lineage.list_bindings(named):
        if any(binding[old] not in succession.lineage.list_successors(old) for old in named):
            continue
        targets = {old: aliases[binding[old]] for old in named}
        restarted = simulator.run(add_restarts(scenario, targets))
        names = {
            name for name in runtimes if any(item.client == aliases[name] for item in restarted.failures)
        }
        if report.kind in STALL_KINDS:
            references = list_stall_references(simulator, add_restarts(scenario, {}), report)
            is_affected = is_stalled(restarted) and _has_passing_run(simulator, references)
            names = {binding[old] for old in named if is_affected}
        # A build that cannot read the old files stops on any chain.
        controls = islice(TimingVariants(scenario, lambda _: False, 0), _CONTROL_COUNT)
        if names and _has_passing_run(simulator, (add_restarts(item, targets) for item in controls)):
            affected |= names
    return affected


def _list_last_heights(simulator: Simulator, scenario: Scenario) -> list[int]:
    """Return the finalized height of each node. A result omits those of the nodes that failed."""
    heights: list[int] = []

    def observe_heights(run: Run, result: RunResult) -> RunResult:
        heights.extend(run.memory.nodes["finalized_height"][: len(scenario.clients)].tolist())
        return result

    simulator.run(scenario, observers=[observe_heights])
    return heights


def _has_passing_run(simulator: Simulator, scenarios: Iterable[Scenario]) -> bool:
    return any(item.ending == "finished" and not item.failures for item in map(simulator.run, scenarios))
