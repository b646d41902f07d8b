"""Loads the builds on which an item was saved beside the new ones, and runs both in one cluster."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple, cast

from msgspec import structs

from forkhunt.files.build_settings import read_settings, replace_settings
from forkhunt.model.build import Build
from forkhunt.model.fixes import RecordedRun
from forkhunt.model.scenario import Scenario
from forkhunt.observers.node_outputs import BuildOutputs, read_outputs
from forkhunt.runtimes.interface import Instance, Interventions, Runtime
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.wasm.sanitized import select_sanitized_runtime
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run, derive_seed
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.state import MAX_SHADOWS
from forkhunt.triage import tuning
from forkhunt.triage.replay.inputs.replay import apply_recorded_inputs
from forkhunt.triage.verification.binding import Binding
from forkhunt.triage.verification.forms import Form
from forkhunt.triage.verification.lineage import Lineage
from forkhunt.triage.verification.upgrades import hide_runs


class NodeComparison(NamedTuple):
    """What each `old` and `new` build does on the inputs of one node of the old run, by name."""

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


class BuildComparison:
    """The step from `old_builds` to the builds of `simulator`."""

    def __init__(self, simulator: Simulator, old_builds: Mapping[str, Build]) -> None:
        self.simulator, self.lineage = simulator, Lineage(old_builds, simulator.builds)
        loaded = {digest: simulator.runtimes[name] for name, digest in simulator.digests.items()}
        with exclude_work():
            runtimes = {
                name: loaded.get(build.digest) or load_runtime(build, daemon=simulator.protocol.daemon)
                for name, build in old_builds.items()
            }
        self.old_simulator = Simulator(simulator.protocol, runtimes, old_builds)
        self._retimed_runtimes = _load_with_clock(self.old_simulator, simulator)

    def apply_new_clock(self, old_simulator: Simulator) -> Simulator:
        """Return `old_simulator` with the new clock settings, which can hide a bug from any build."""
        return old_simulator.copy_with_runtimes(self._retimed_runtimes)

    def substitute_builds(self, roles: Binding) -> Simulator:
        """Return a simulator of the old builds, in which the new ones of `roles` replace the others."""
        return self.replace_old_builds(
            {old: self.simulator.builds[name] for old, name in roles.items()},
            {old: self.simulator.runtimes[name] for old, name in roles.items()},
        )

    def replace_old_builds(self, builds: Mapping[str, Build], runtimes: Mapping[str, Runtime]) -> Simulator:
        """Return a simulator of the old builds, in which `builds` and their `runtimes` replace some."""
        all_builds = {**self.old_simulator.builds, **builds}
        return hide_runs(
            Simulator(self.simulator.protocol, {**self._retimed_runtimes, **runtimes}, all_builds)
        )

    def replace_culprit(self, form: Form, culprit: str, build: Build, runtime: Runtime) -> Simulator:
        """Return the simulator of `form`, in which `build` and its `runtime` have the name `culprit`."""
        simulator = self.replace_old_builds({culprit: build}, {culprit: runtime})
        return simulator.copy_with_protocol(form.simulator.protocol)

    def compare_nodes(
        self,
        run: RecordedRun,
        nodes: Sequence[int],
        trial: int,
        *,
        has_rules: bool = True,
        probed_runtimes: Mapping[str, Runtime] | None = None,
    ) -> list[NodeComparison]:
        """Repeat the old `run` with every build as a shadow of `nodes`.

        In `trial` 0, a shadow has the random numbers and clocks of its node. In the others, both differ.
        `probed_runtimes` replace those of new builds, by name.
        """
        simulator, scenario = apply_recorded_inputs(self.old_simulator, run)
        scenario = scenario if has_rules else structs.replace(scenario, rules=())
        new_runtimes = _load_with_clock(self.simulator, self.old_simulator)
        # A successor can have its predecessor's name, so each shadow runs under its digest.
        runtimes = {digest: new_runtimes[name] for name, digest in self.simulator.digests.items()}
        runtimes |= {self.simulator.digests[name]: item for name, item in (probed_runtimes or {}).items()}
        runtimes |= {digest: simulator.runtimes[name] for name, digest in simulator.digests.items()}

        def read_shadows(runtimes: dict[str, Runtime], nodes: Sequence[int]) -> list[dict[str, BuildOutputs]]:
            if trial:
                select = select_sanitized_runtime if scenario.sanitized else lambda runtime: runtime
                runtimes = {
                    digest: cast("Runtime", _ReseededRuntime(select(runtime), trial))
                    for digest, runtime in runtimes.items()
                }
            return _read_shadows(
                simulator.copy_with_runtimes(runtimes), scenario, nodes, list(runtimes), trial
            )

        by_node = read_shadows(runtimes, nodes)
        # A correct build can have a slow step too, so shadows finish it. One node shows whether it ends.
        for node, outputs in zip(nodes, by_node, strict=True):
            if slow := _list_exhausted_runtimes(runtimes, outputs):
                retried = {
                    key: item.load_with_more_fuel(tuning.RETRY_FUEL_FACTOR) for key, item in slow.items()
                }
                looping = _list_exhausted_runtimes(retried, read_shadows(retried, [node])[0])
                if finishing := {digest: retried[digest] for digest in retried if digest not in looping}:
                    by_node = read_shadows(runtimes | finishing, nodes)
                break
        return [
            NodeComparison(
                {name: outputs[digest] for name, digest in simulator.digests.items()},
                {name: outputs[digest] for name, digest in self.simulator.digests.items()},
            )
            for outputs in by_node
        ]


def _list_exhausted_runtimes(
    runtimes: Mapping[str, Runtime], outputs: Mapping[str, BuildOutputs]
) -> dict[str, Interventions]:
    """Return the interventions of those `runtimes` that ran out of fuel in `outputs`."""
    return {
        name: runtime.interventions
        for name, runtime in runtimes.items()
        if runtime.interventions and runtime.interventions.is_out_of_fuel(outputs[name].failure or "")
    }


def _read_shadows(
    simulator: Simulator, scenario: Scenario, nodes: Sequence[int], names: Sequence[str], trial: int
) -> list[dict[str, BuildOutputs]]:
    """Return, for each of `nodes`, the outputs of each runtime in `names` as its shadow."""
    outputs: dict[int, dict[str, BuildOutputs]] = {node: {} for node in nodes}
    remaining = list(names)

    def observe_outputs(run: Run, result: RunResult) -> RunResult:
        for node, by_name in outputs.items():
            by_name.update(zip(remaining, read_outputs(run, node)[1:], strict=False))
        return result

    while remaining:
        simulator.run(
            scenario,
            shadows=dict.fromkeys(nodes, remaining[:MAX_SHADOWS]),
            shadow_skew_ms=trial,
            shadow_rate_exponent=tuning.SHADOW_RATE_EXPONENTS[trial],
            observers=[observe_outputs],
        )
        del remaining[:MAX_SHADOWS]
    return list(outputs.values())
