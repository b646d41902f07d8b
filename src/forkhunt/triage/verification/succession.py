"""Runs the builds on which something was saved, and the current ones, on the inputs of the old run.

As shadows, the current builds get the inputs on which the old builds failed, whatever timing they would have
by themselves.
"""

from collections.abc import Collection, Mapping, Sequence
from typing import Any, NamedTuple, cast

from msgspec import structs

from forkhunt.files.build_settings import read_settings, replace_settings
from forkhunt.model.build import Build
from forkhunt.model.scenario import MAX_HEIGHTS, Crash, Match, Scenario, Skew, add_rules
from forkhunt.observers.node_outputs import BuildOutputs, read_outputs
from forkhunt.runtimes.interface import Instance, Runtime
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.wasm.sanitized import select_sanitized_runtime
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.simulator.releases import get_comparable_group
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run, derive_seed
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.state import MAX_SHADOWS
from forkhunt.triage import tuning
from forkhunt.triage.replay.inputs.replay import apply_recorded_inputs
from forkhunt.triage.substitution import replace_client
from forkhunt.triage.verification.binding import Binding, bind_scenario
from forkhunt.triage.verification.lineage import Lineage


class NodeComparison(NamedTuple):
    """What a node of the old run did, and what each `old` and `new` build does on its inputs, by name."""

    actual: BuildOutputs
    old: dict[str, BuildOutputs]
    new: dict[str, BuildOutputs]


class _ReseededRuntime:
    """`runtime`, except that its instances draw other random numbers in each `trial`."""

    def __init__(self, runtime: Runtime, trial: int) -> None:
        self._runtime, self._trial = runtime, trial

    def __getattr__(self, name: str) -> Any:
        return getattr(self._runtime, name)

    def start(self, seed: int) -> Instance:
        return self._runtime.start(derive_seed(seed, 0, self._trial))


@exclude_work()
def _load_with_clock(simulator: Simulator, reference: Simulator) -> dict[str, Runtime]:
    """Return the runtimes of `simulator`, with the clock settings of the builds of `reference`."""
    execution, runtimes = next(iter(reference.runtimes.values())).execution, dict(simulator.runtimes)
    clock = {"time_scale": execution.time_scale, "timer_slack_ms": execution.timer_slack_ms}
    for name, build in simulator.builds.items():
        if (options := structs.replace(runtimes[name].execution, **clock)) != runtimes[name].execution:
            variant = replace_settings(build, structs.replace(read_settings(build), execution=options))
            runtimes[name] = load_runtime(variant, daemon=simulator.protocol.daemon)
    return runtimes


def _add_restart(scenario: Scenario, node: int, height: int, client: str) -> Scenario:
    """Return `scenario` in which `node` restarts into `client`, on its files, just before `height`."""
    at = Match(height - 1, type="finalize")
    return add_rules(scenario, [Crash(at=at, nodes=(node,), down_ms=1, disk="keep", client=client)])


def _has_restarted(build: BuildOutputs, height: int, client: str) -> bool:
    """Test whether `client` made all outputs from `height` on. An earlier crash can prevent a restart."""
    return all(item.client == client for item in build.outputs.values() if item.height >= height)


def _run_node(simulator: Simulator, scenario: Scenario, node: int) -> tuple[BuildOutputs, RunResult]:
    """Run `scenario` without shadows, and return the outputs of `node` too."""
    builds: list[BuildOutputs] = []

    def observe_outputs(run: Run, result: RunResult) -> RunResult:
        builds.extend(read_outputs(run, node))
        return result

    # Records have digests only in a run with an entry in `shadows`.
    result = simulator.run(scenario, shadows={node: ()}, observers=[observe_outputs])
    return builds[0], result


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
        # Only comparable outputs let shadows show a fix. Otherwise timing variants can reproduce the bug.
        if simulator.protocol.has_comparable_outputs:
            shadows = _load_with_clock(simulator, self.old_simulator)
            loaded = {digest: shadows[name] for name, digest in simulator.digests.items()}
        # A successor can have its predecessor's name, so it runs under its digest.
        self._joint_simulator = Simulator(simulator.protocol, runtimes | loaded)
        self._joint_names = {key: key for key in loaded} | {
            key: name for name, key in self.old_digests.items()
        }

    def bind_scenario(self, scenario: Scenario, suspects: Collection[str]) -> dict[Scenario, Binding]:
        """Return the variants of the old `scenario` in which each successor of `suspects` has its role."""
        bindings = self.lineage.list_bindings(suspects)
        bindings += self.lineage.list_upgrade_bindings(self.simulator, scenario)
        return bind_scenario(self.simulator, self.old_digests, scenario, bindings)

    def apply_current_clock(self, old_simulator: Simulator) -> Simulator:
        """Return `old_simulator` with the current clock settings, which can hide a bug from any build."""
        return old_simulator.copy_with_runtimes(_load_with_clock(old_simulator, self.simulator))

    def compare_nodes(
        self, encoded: bytes, inputs: bytes, nodes: Sequence[int], trial: int = 0
    ) -> dict[int, NodeComparison]:
        """Repeat an old run with every build as a shadow of `nodes`. Omit the nodes that cannot have any.

        In `trial` 0, a shadow has the random numbers and clocks of its node. In the others, both differ.
        """
        simulator, scenario, names = self._prepare_trial(encoded, inputs, trial)
        outputs = self._read_shadows(simulator, scenario, nodes, names, trial)
        return {node: self._select_comparable(scenario, node, outputs[node]) for node in outputs}

    def compare_restart(
        self, encoded: bytes, inputs: bytes, node: int, height: int, digest: str, trial: int
    ) -> NodeComparison | None:
        """Repeat an old run in which `node` restarts into the build `digest` before `height`.

        That build then has the node's chain, even if it would have proposed other blocks. The old builds
        are its shadows, so they get the same messages, but have their own files.
        """
        simulator, scenario, names = self._prepare_trial(encoded, inputs, trial)
        name = names[digest]
        scenario = _add_restart(scenario, node, height, name)
        old_names = {key: names[key] for key in self.old_digests.values()}
        if not (outputs := self._read_shadows(simulator, scenario, [node], old_names, trial).get(node)):
            return None
        if not _has_restarted(own := outputs[None], height, name):
            return None
        old = {old_name: outputs[key] for old_name, key in self.old_digests.items()}
        new = {new_name: own for new_name, key in self.simulator.digests.items() if key == digest}
        return NodeComparison(own, old, new)

    def run_restarts(
        self, encoded: bytes, inputs: bytes, node: int, height: int, *, is_skewed: bool = False
    ) -> dict[str, BuildOutputs]:
        """Return the outputs of `node` in an old run, by the current build into which it restarts.

        As in `compare_restart`, the restart precedes `height`. No shadow is needed, so any runtime will do.
        If the run `is_skewed`, its blocks have other timestamps and ids.
        """
        simulator, scenario, names = self._prepare_trial(encoded, inputs, 0)
        if not self._can_mix_builds(simulator):
            return {}
        if is_skewed:
            scenario = add_rules(
                scenario, [Skew(nodes=tuple(range(len(scenario.clients))), offset_ms=tuning.CONTROL_SKEW_MS)]
            )
        scenario, builds = structs.replace(scenario, heights=min(height + 1, MAX_HEIGHTS)), {}
        for name, digest in self.simulator.digests.items():
            build, _ = _run_node(simulator, _add_restart(scenario, node, height, names[digest]), node)
            if _has_restarted(build, height, names[digest]):
                builds[name] = build
        return builds

    def run_substitute(
        self, encoded: bytes, inputs: bytes, node: int, name: str
    ) -> tuple[BuildOutputs, RunResult]:
        """Repeat an old run in which only `node` has the current build `name`. Return its outputs too."""
        simulator, scenario, names = self._prepare_trial(encoded, inputs, 0)
        client = names[self.simulator.digests[name]]
        return _run_node(simulator, replace_client(scenario, [node], client), node)

    @staticmethod
    def _can_mix_builds(simulator: Simulator) -> bool:
        """A run has one clock for all its builds, and daemons have neither shadows nor comparable files."""
        clocks = {item.execution.clock for item in simulator.runtimes.values()}
        return len(clocks) == 1 and not simulator.protocol.has_connections

    def _prepare_trial(
        self, encoded: bytes, inputs: bytes, trial: int
    ) -> tuple[Simulator, Scenario, dict[str, str]]:
        """Return the simulator and scenario of an old run, and by digest the names of the trial's builds."""
        simulator, scenario = apply_recorded_inputs(self._joint_simulator, encoded, inputs)
        if not trial:
            return simulator, scenario, self._joint_names
        names, runtimes = {}, {}
        for digest, name in self._joint_names.items():
            runtime = simulator.runtimes[name]
            runtime = select_sanitized_runtime(runtime) if scenario.sanitized else runtime
            names[digest] = f"reseeded {digest}"
            runtimes[names[digest]] = cast("Runtime", _ReseededRuntime(runtime, trial))
        return simulator.copy_with_runtimes(runtimes), scenario, names

    def _read_shadows(
        self,
        simulator: Simulator,
        scenario: Scenario,
        nodes: Sequence[int],
        names: Mapping[str, str],
        trial: int,
    ) -> dict[int, dict[str | None, BuildOutputs]]:
        """Return outputs by node, and by the digests in `names`. The key None has the node itself."""
        nodes = [node for node in nodes if node < len(scenario.clients)]
        if not (nodes and self._can_mix_builds(simulator)):
            return {}
        outputs: dict[int, dict[str | None, BuildOutputs]] = {node: {} for node in nodes}
        remaining = list(names)

        def observe_outputs(run: Run, result: RunResult) -> RunResult:
            for node, by_digest in outputs.items():
                by_digest.update(zip((None, *remaining), read_outputs(run, node), strict=False))
            return result

        while remaining:
            shadows = [names[digest] for digest in remaining[:MAX_SHADOWS]]
            simulator.run(
                scenario,
                shadows=dict.fromkeys(nodes, shadows),
                shadow_skew_ms=trial,
                shadow_rate_exponent=tuning.SHADOW_RATE_EXPONENTS[trial],
                observers=[observe_outputs],
            )
            del remaining[:MAX_SHADOWS]
        return outputs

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
