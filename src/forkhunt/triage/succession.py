"""Runs the builds on which something was saved, and the current ones, on the inputs of the old run.

As shadows, the current builds get the inputs on which the old builds failed, whatever timing they would have
by themselves.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from forkhunt.model.build import Build
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.observers.node_outputs import BuildOutputs, read_outputs
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.simulator.releases import get_comparable_group
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.state import MAX_SHADOWS
from forkhunt.triage.binding import Binding, bind_scenario
from forkhunt.triage.inputs.replay import apply_recorded_inputs
from forkhunt.triage.lineage import Lineage


class NodeComparison(NamedTuple):
    """What a node of the old run did, and what each `old` and `new` build does on its inputs, by name."""

    actual: BuildOutputs
    old: dict[str, BuildOutputs]
    new: dict[str, BuildOutputs]


class Succession:
    """The step from `old_builds` to the builds of `simulator`."""

    def __init__(self, simulator: Simulator, old_builds: Mapping[str, Build]) -> None:
        self.simulator = simulator
        self.old_digests = {name: build.digest for name, build in old_builds.items()}
        self.lineage = Lineage(old_builds, simulator.builds)
        loaded = {digest: simulator.runtimes[name] for name, digest in simulator.digests.items()}
        with exclude_work():
            runtimes = {
                name: loaded.get(build.digest) or load_runtime(build, daemon=simulator.protocol.daemon)
                for name, build in old_builds.items()
            }
        self.old_simulator = Simulator(simulator.protocol, runtimes, old_builds)
        # A successor can have its predecessor's name, so it runs under its digest.
        self._joint_simulator = Simulator(simulator.protocol, runtimes | loaded)
        self._joint_names = {key: key for key in loaded} | {
            key: name for name, key in self.old_digests.items()
        }

    def bind_scenario(self, scenario: Scenario, suspects: Collection[str]) -> dict[Scenario, Binding]:
        """Return the variants of the old `scenario` in which each successor of `suspects` has its role."""
        return bind_scenario(self.simulator, self.old_digests, scenario, self.lineage.list_bindings(suspects))

    def compare_nodes(self, encoded: bytes, inputs: bytes, nodes: Sequence[int]) -> dict[int, NodeComparison]:
        """Repeat an old run with every build as a shadow of `nodes`. Omit the nodes that cannot have any."""
        simulator, scenario = apply_recorded_inputs(self._joint_simulator, encoded, inputs)
        nodes = [node for node in nodes if node < len(scenario.clients)]
        # A run has one clock for all its builds.
        clocks = {
            (item.execution.time_scale, item.execution.timer_slack_ms) for item in simulator.runtimes.values()
        }
        if simulator.protocol.has_connections or len(clocks) > 1 or not nodes:
            return {}
        # By node and digest. The key None has the node itself.
        outputs: dict[int, dict[str | None, BuildOutputs]] = {node: {} for node in nodes}
        remaining = list(self._joint_names)

        def observe_outputs(run: Run, result: RunResult) -> RunResult:
            for node, by_digest in outputs.items():
                by_digest.update(zip((None, *remaining), read_outputs(run, node), strict=False))
            return result

        while remaining:
            names = [self._joint_names[digest] for digest in remaining[:MAX_SHADOWS]]
            simulator.run(scenario, shadows=dict.fromkeys(nodes, names), observers=[observe_outputs])
            del remaining[:MAX_SHADOWS]
        return {node: self._select_comparable(scenario, node, outputs[node]) for node in nodes}

    def _select_comparable(
        self, scenario: Scenario, node: int, outputs: Mapping[str | None, BuildOutputs]
    ) -> NodeComparison:
        """Without comparable outputs, only the builds of the node's own client act alike if correct."""
        old_names, new_names = list(self.old_digests), list(self.simulator.digests)
        if not self.simulator.protocol.has_comparable_outputs:
            restarts = (rule for rule in scenario.rules if isinstance(rule, Crash) and node in rule.nodes)
            clients = scenario.clients[node], *(rule.client for rule in restarts if rule.client)
            old_names = [name for old in clients for name in get_comparable_group(self.old_simulator, old)]
            new_names = [name for old in old_names for name in self.lineage.list_successors(old)]
        return NodeComparison(
            outputs[None],
            {name: outputs[self.old_digests[name]] for name in old_names},
            {name: outputs[self.simulator.digests[name]] for name in new_names},
        )
