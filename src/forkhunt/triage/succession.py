"""Compares the builds on which something was saved with their successors, on the inputs of the old run.

As shadows, the successors get the inputs on which the old builds failed, whatever timing they would have
by themselves.
"""

from collections.abc import Collection, Mapping

from forkhunt.model.behavior import Deviation
from forkhunt.model.build import Build
from forkhunt.model.finding import Report, Reproduction
from forkhunt.model.inheritance import list_replaced_clients
from forkhunt.model.scenario import Crash
from forkhunt.observers.deviations import list_omitted_outputs
from forkhunt.runtimes.loader import load_runtime
from forkhunt.runtimes.work_clock import exclude_work
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.state import MAX_SHADOWS
from forkhunt.triage.binding import list_bindings
from forkhunt.triage.inputs.replay import apply_recorded_inputs
from forkhunt.triage.reports import find_reported_deviation, run_report_scenario


class Succession:
    """The step from `old_builds` to the builds of `simulator`."""

    def __init__(self, simulator: Simulator, old_builds: Mapping[str, Build]) -> None:
        self._simulator = simulator
        self.old_digests = {name: build.digest for name, build in old_builds.items()}
        self.bindings = list_bindings(self.old_digests, simulator.digests)
        loaded = {digest: simulator.runtimes[name] for name, digest in simulator.digests.items()}
        with exclude_work():
            runtimes = {
                name: loaded.get(build.digest) or load_runtime(build, daemon=simulator.protocol.daemon)
                for name, build in old_builds.items()
            }
        self.old_simulator = Simulator(simulator.protocol, runtimes, old_builds)
        # A successor can have its predecessor's name, so it runs under its digest.
        self._joint_simulator = Simulator(simulator.protocol, runtimes | loaded)

    def is_unchanged(self, old_name: str) -> bool:
        """Test whether the build of `old_name` is one of the current ones, under any name."""
        return self.old_digests.get(old_name) in self._simulator.digests.values()

    def list_removed_clients(self) -> tuple[str, ...]:
        """Return the old clients whose build is gone without a successor under their name."""
        names = self.old_digests.keys() - list_replaced_clients(self.old_digests, self._simulator.digests)
        return tuple(sorted(name for name in names if not self.is_unchanged(name)))

    def find_changed_output(self, reproduction: Reproduction, clients: Collection[str]) -> Deviation | None:
        """Return a vote or decision of one of the old `clients` that its successor omits."""
        successors = {
            old: self._simulator.digests[new]
            for old, new in self.bindings[0].items()
            if old in clients and not self.is_unchanged(old)
        }
        omitted = self._list_omitted_outputs(reproduction.scenario, reproduction.inputs, successors)
        return next((output for output in omitted if output.height <= reproduction.height), None)

    def is_disputed(self, reproduction: Reproduction) -> bool:
        """Test whether the current builds disagree on a vote for a value, or a decision, of the old run."""
        return any(
            (output.is_decisive or output.behavior.is_finalization) and output.height <= reproduction.height
            for output in self._list_disputed_outputs(reproduction.scenario, reproduction.inputs)
        )

    def is_deviation_disputed(self, report: Report) -> bool:
        """Test whether only some of the current builds produce the output that `report` is about."""
        if report.kind != "deviation":
            return False
        encoded, inputs = report.scenario, report.inputs
        if report.minimized_scenario:
            encoded, inputs = report.minimized_scenario, report.minimized_inputs
        simulator, scenario = apply_recorded_inputs(self.old_simulator, encoded, inputs)
        reported = find_reported_deviation(scenario, run_report_scenario(simulator, scenario, report), report)
        return reported is not None and any(
            (output.node, output.payload) == (reported.node, reported.payload)
            for output in self._list_disputed_outputs(encoded, inputs)
        )

    def _list_disputed_outputs(self, encoded: bytes, inputs: bytes) -> list[Deviation]:
        """Return the outputs of the old run that some current builds omit, but not all."""
        omissions: dict[tuple[int, bytes], dict[str, Deviation]] = {}
        digests = set(self._simulator.digests.values())
        for digest in sorted(digests):
            for output in self._list_omitted_outputs(
                encoded, inputs, dict.fromkeys(self.old_digests, digest)
            ):
                omissions.setdefault((output.node, output.payload), {})[digest] = output
        return [
            output for group in omissions.values() if group.keys() != digests for output in group.values()
        ]

    def _list_omitted_outputs(
        self, encoded: bytes, inputs: bytes, successors: Mapping[str, str]
    ) -> tuple[Deviation, ...]:
        """Repeat an old run. `successors` has, by old client name, the digest of its nodes' shadow."""
        if not successors:
            return ()
        simulator, scenario = apply_recorded_inputs(self._joint_simulator, encoded, inputs)
        crashes = [rule for rule in scenario.rules if isinstance(rule, Crash)]
        shadows = {}
        for node, client in enumerate(scenario.clients):
            clients = client, *(rule.client for rule in crashes if rule.client and node in rule.nodes)
            digests = dict.fromkeys(successors[old] for old in clients if old in successors)
            shadows[node] = list(digests)[:MAX_SHADOWS]

        def observe_omissions(run: Run, result: RunResult) -> RunResult:
            return result._replace(deviations=tuple(list_omitted_outputs(run, successors)))

        return simulator.run(scenario, shadows=shadows, observers=[observe_omissions]).deviations
