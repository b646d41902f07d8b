"""Gives a current build the chain on which an old one went wrong, by restarting its nodes into it.

A change to every block keeps the current builds from ever reaching that chain by themselves, and timing
variants cannot show the fix of a rare bug that has the symptom of a frequent one.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from itertools import islice
from typing import Final

from forkhunt.model.finding import Report
from forkhunt.model.scenario import MAX_HEIGHTS, Crash, Match, Scenario, add_rules
from forkhunt.model.upgrades import list_first_clients, list_upgrades
from forkhunt.runtimes.interface import StepError
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.run import Run, get_crashing_nodes
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.detection.reports import STALL_KINDS, list_stall_references
from forkhunt.triage.detection.stalls import is_stalled
from forkhunt.triage.verification.succession import Succession
from forkhunt.triage.verification.timing_variants import TimingVariants

_CONTROL_COUNT: Final = 8
# If the stored run is one more hit of their bug, it alone fails after the restart at most once in 55 times.
_CONTROL_HIT_COUNT: Final = 20

# The name of a current build, by that of the old one.
_Targets = Mapping[str, str]


def _get_alias(name: str) -> str:
    """The task has no build of this name, so its sink ignores the runs: a build need not read these files."""
    return f"successor {name}"


def _is_passing(result: RunResult) -> bool:
    return result.ending == "finished" and not result.failures


class _Restarts:
    """Restarts the nodes of the builds `old_names` of `old_simulator` into their successors."""

    def __init__(self, succession: Succession, old_simulator: Simulator, old_names: Collection[str]) -> None:
        self._lineage, self._old_simulator, self._old_names = succession.lineage, old_simulator, old_names
        runtimes = succession.simulator.runtimes
        self.simulator = old_simulator.copy_with_runtimes(
            {_get_alias(key): runtimes[key] for key in runtimes}
        )

    def list_targets(self, scenario: Scenario) -> list[_Targets]:
        """Return each choice of successors. A run has one clock, and an upgrade would undo a restart."""
        lineage, names = self._lineage, self._old_names
        if (
            list_upgrades(scenario)
            or len({item.execution.clock for item in self.simulator.runtimes.values()}) > 1
        ):
            return []
        choices = dict.fromkeys(
            tuple(binding[old] for old in names)
            for binding in lineage.list_bindings(names)
            if all(binding[old] in lineage.list_successors(old) for old in names)
        )
        return [dict(zip(names, choice, strict=True)) for choice in choices]

    def find_heights(self, scenario: Scenario, limit: int = MAX_HEIGHTS) -> dict[int, int]:
        """Return, by node, the last height up to `limit` that it finalizes. If one has none, return none."""
        clients, heights = list_first_clients(scenario), dict[int, int]()

        # A result omits the heights of the nodes that failed.
        def observe_heights(run: Run, result: RunResult) -> RunResult:
            for node, name in enumerate(clients):
                if name in self._old_names:
                    heights[node] = min(int(run.memory.nodes["finalized_height"][node]), limit)
            return result

        self._old_simulator.run(scenario, observers=[observe_heights])
        return heights if all(heights.values()) else {}

    def run_restarts(
        self, scenario: Scenario, heights: Mapping[int, int], targets: _Targets
    ) -> tuple[RunResult, bool]:
        """Return the result, and whether no node kept an old build. Another crash can take the trigger."""
        names: set[str] = set()

        def observe_clients(run: Run, result: RunResult) -> RunResult:
            names.update(run.client_names[run.memory.nodes["client"][node]] for node in heights)
            return result

        result = self.simulator.run(_add_restarts(scenario, heights, targets), observers=[observe_clients])
        return result, names.isdisjoint(self._old_names)

    def passes_other_hits(
        self, scenario: Scenario, targets: _Targets, find_height_limit: Callable[[Scenario], int | None]
    ) -> bool:
        """Test whether the restart mends each timing variant of `scenario` that has a height limit: a hit.

        The old build can have done its damage before the restart, as with a faulty file, and a fixed
        successor then fails too. But it does so on other hits of that bug as well.
        """
        passed_count = 0
        for variant in TimingVariants(scenario, lambda _: False, 0):
            if (limit := find_height_limit(variant)) and (heights := self.find_heights(variant, limit)):
                result, is_complete = self.run_restarts(variant, heights, targets)
                if not is_complete:
                    continue
                if result.divergences or not _is_passing(result):
                    return False
                if (passed_count := passed_count + 1) == _CONTROL_HIT_COUNT:
                    break
        return passed_count >= tuning.CONCLUSIVE_HIT_COUNT


def _add_restarts(scenario: Scenario, heights: Mapping[int, int], targets: _Targets) -> Scenario:
    """Return `scenario` in which each node restarts at its height, into any of `targets` for its build."""
    clients, aliases = list_first_clients(scenario), {old: _get_alias(new) for old, new in targets.items()}
    rules = (
        Crash(
            at=Match(height, type="finalize"),
            nodes=(node,),
            down_ms=1,
            disk="keep",
            client=aliases.get(clients[node]),
        )
        for node, height in heights.items()
    )
    return add_rules(scenario, rules)


def list_affected_successors(
    succession: Succession,
    report: Report,
    old_simulator: Simulator,
    scenario: Scenario,
    is_old_hit: Callable[[Scenario], bool],
) -> set[str]:
    """Return the current builds that also stall or fail from the last heights of the old `scenario` on."""
    restarts = _Restarts(succession, old_simulator, report.named_clients)
    simulator, heights, affected = restarts.simulator, restarts.find_heights(scenario), set[str]()
    # Otherwise no fault is in a file of the old build, or shadows have already shown its fix.
    needs_hits = (
        get_crashing_nodes(scenario)
        or scenario.twins
        or not simulator.protocol.has_comparable_outputs
        # A restart keeps the vote or block with which the old build broke a rule.
        or old_simulator.run(scenario).violations
    )

    def passes_controls(targets: _Targets) -> bool:
        if needs_hits:
            return restarts.passes_other_hits(
                scenario, targets, lambda variant: MAX_HEIGHTS if is_old_hit(variant) else None
            )
        # A build that cannot read the old files stops on any chain.
        controls = islice(TimingVariants(scenario, lambda _: False, 0), _CONTROL_COUNT)
        return _has_passing_run(simulator, (_add_restarts(item, heights, targets) for item in controls))

    for targets in restarts.list_targets(scenario) if heights else ():
        # A daemon's recovery can need an unsupported system call, also in a campaign without crashes.
        with suppress(StepError):
            restarted, is_complete = restarts.run_restarts(scenario, heights, targets)
            failing = {item.client for item in restarted.failures}
            names = {name for name in targets.values() if _get_alias(name) in failing}
            if report.kind in STALL_KINDS:
                references = list_stall_references(simulator, _add_restarts(scenario, heights, {}), report)
                is_own_stall = is_stalled(restarted) and (is_complete or not needs_hits)
                is_affected = is_own_stall and _has_passing_run(simulator, references)
                names = set(targets.values() if is_affected else ())
            if names and passes_controls(targets):
                affected |= names
    return affected


def list_diverging_successors(
    succession: Succession,
    suspects: Collection[str],
    old_simulator: Simulator,
    hit: Hit,
    find_old_hit: Callable[[Scenario], Hit | None],
) -> tuple[str, ...]:
    """Return successors of `suspects` that diverge too, if they take over just before the height of `hit`."""
    restarts, height = _Restarts(succession, old_simulator, suspects), hit.divergence.height
    heights = restarts.find_heights(hit.scenario, height - 1)

    def find_height_limit(variant: Scenario) -> int | None:
        other = find_old_hit(variant)
        return other.divergence.height - 1 if other else None

    for targets in restarts.list_targets(hit.scenario) if heights else ():
        with suppress(StepError):
            restarted, is_complete = restarts.run_restarts(hit.scenario, heights, targets)
            is_affected = is_complete and restarted.get_divergence(height)
            if is_affected and restarts.passes_other_hits(hit.scenario, targets, find_height_limit):
                return tuple(sorted(set(targets.values())))
    return ()


def _has_passing_run(simulator: Simulator, scenarios: Iterable[Scenario]) -> bool:
    return any(map(_is_passing, map(simulator.run, scenarios)))
