"""Records the code paths of a failure (journal/bugs/two-bugs-of-one-assertion.md)."""

from collections import defaultdict
from collections.abc import Collection, Iterable

import numpy as np
from msgspec import structs

from forkhunt.model.code_path import CodePath
from forkhunt.model.failures import list_failure_frames
from forkhunt.model.finding import Report
from forkhunt.model.scenario import PLAIN_STAKE, Scenario
from forkhunt.model.scenario_factory import create_scenario
from forkhunt.observers.input_traces.recording import InputTrace
from forkhunt.observers.input_traces.replay import FAILED, OBSERVED
from forkhunt.runtimes.wasm.probes import Relation
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.causes.replays import BuildReplayer

# Enough for every node to lead.
_PLAIN_NODE_COUNT, _PLAIN_HEIGHT_COUNT = 4, 8


def list_failing_nodes(report: Report, result: RunResult, failure_frames: tuple[str, ...]) -> set[int]:
    """Return the nodes of `result` on which the client of `report` fails with `failure_frames`."""
    return {
        failure.node
        for failure in (*result.failures, *result.shadow_failures)
        if failure.client == report.client and list_failure_frames(failure.message) == failure_frames
    }


class CodePathRecorder:
    """Replays the inputs of nodes on the build that `report` names, which must have an inspector."""

    def __init__(self, simulator: Simulator, report: Report, client: str) -> None:
        self._simulator, self._report, self._client = simulator, report, client
        self._inspector = get_inspectors(simulator)[client]

    @property
    def _replayer(self) -> BuildReplayer:
        return self._inspector.replayers[self._client]

    def record_node_paths(
        self, scenario: Scenario, result: RunResult, failure_frames: tuple[str, ...]
    ) -> list[CodePath]:
        """Return the path of each node that has the failure with `failure_frames` in `result`."""
        nodes = list_failing_nodes(self._report, result, failure_frames)
        traces = self._inspector.record_traces(self._simulator, scenario)
        by_node = self._collect_sites(trace for trace in traces if trace.node in nodes)
        return [self._create_path(sites) for sites in by_node.values()]

    def record_form_path(self, scenario: Scenario, result: RunResult) -> CodePath | None:
        """Return the path of the minimized `scenario`, from every node whose inputs make the build fail."""
        replayer, nodes = (
            self._replayer,
            list_failing_nodes(self._report, result, self._report.form.failure_frames),
        )
        traces = self._inspector.record_traces(self._simulator, scenario)
        nodes.update(item.node for item in traces if FAILED in replayer.replay_trace(item)[:, OBSERVED])
        by_node = self._collect_sites(traces)
        if not (failing := [sites for node, sites in by_node.items() if node in nodes]):
            return None
        common = self._list_common_functions()
        # Which of their branches run depends on the size and the timing of the cluster.
        common_sites = {site for site, frames in enumerate(replayer.frames) if frames[0].function in common}
        return structs.replace(
            self._create_path(set().union(*failing)),
            required_functions=tuple(sorted(set.intersection(*map(self._list_functions, failing)) - common)),
            allowed_sites=self._create_mask(common_sites.union(*by_node.values())),
        )

    def _list_common_functions(self) -> set[str]:
        """Return the functions that a cluster without rules runs."""
        clients = (self._client,) * _PLAIN_NODE_COUNT
        plain = create_scenario(self._simulator.protocol, clients, PLAIN_STAKE, heights=_PLAIN_HEIGHT_COUNT)
        by_node = self._collect_sites(self._inspector.record_traces(self._simulator.origin, plain))
        return self._list_functions(set().union(*by_node.values()))

    def _collect_sites(self, traces: Iterable[InputTrace]) -> dict[int, set[int]]:
        """Return, by node, the first switch of each site that it ran. A fault can outlast a restart."""
        replayer, by_node = self._replayer, defaultdict(set)
        comparison_end = len(replayer.probed.sites.comparisons) * len(Relation)
        for trace in traces:
            switches = np.flatnonzero(replayer.count_executions(trace, [len(trace.steps)])[0])
            by_node[trace.node].update(
                (switches - switches % len(Relation) * (switches < comparison_end)).tolist()
            )
        return by_node

    def _list_functions(self, sites: Iterable[int]) -> set[str]:
        return {name for site in sites for name in self._replayer.list_functions(site)}

    def _create_mask(self, sites: Iterable[int]) -> bytes:
        mask = np.zeros(len(self._replayer.sites), np.bool_)
        mask[list(sites)] = True
        return np.packbits(mask, bitorder="little").tobytes()

    def _create_path(self, sites: Collection[int]) -> CodePath:
        return CodePath(self._create_mask(sites), tuple(sorted(self._list_functions(sites))))


def create_path_recorder(simulator: Simulator, report: Report) -> CodePathRecorder | None:
    """Return None unless `report` is a failure of a build with switches."""
    if report.kind == "client_failure" and report.client and report.client in get_inspectors(simulator):
        return CodePathRecorder(simulator, report, report.client)
    return None
