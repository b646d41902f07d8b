"""The faults that one run proves of a build, whatever the other builds do. Blame rests on these."""

from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

from forkhunt.model import abi
from forkhunt.model.blame import BlameBasis, FaultyBuilds
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import NO_HEIGHT, Violation
from forkhunt.simulator.history import MessageHistory, decode_finalization
from forkhunt.simulator.memory import read_payload
from forkhunt.simulator.oracle import Finalization
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.step_log import KernelStepLog


class Fault(NamedTuple):
    """`basis` shows that `client` is at fault on `node`. `time_ms` is 0 if the time is unknown.

    `height` is that of a broken rule or a wrong value.
    """

    basis: BlameBasis
    client: str
    node: int
    time_ms: int = 0
    height: int = NO_HEIGHT


def group_faults(faults: Iterable[Fault]) -> FaultyBuilds:
    """Return the builds of `faults` by basis."""
    builds: dict[BlameBasis, set[str]] = {}
    for fault in faults:
        builds.setdefault(fault.basis, set()).add(fault.client)
    return builds


def _list_last_finalizations(run: Run, height: int) -> Iterator[tuple[Finalization, int]]:
    """Yield each node's last finalization up to `height`, and its time. A wrong state stays wrong."""
    records = run.memory.get_records()
    is_selected = (records["kind"] == abi.FINALIZE) & (records["node"] < len(run.scenario.clients))
    records = records[is_selected & (records["height"] <= height)]
    for node, index in {node: index for index, node in enumerate(records["node"].tolist())}.items():
        record = records[index]
        report = decode_finalization(node, run.client_names[record["client"]], read_payload(record))
        yield report, int(record["time"])


def _list_wrong_values(run: Run, height: int, nodes: Collection[int]) -> Iterator[Fault]:
    formatter, history = run.protocol.create_formatter(run.scenario), MessageHistory(run.memory)
    expected_values: dict[tuple[int, bytes], bytes | None] = {}
    for report, time_ms in _list_last_finalizations(run, height):
        if report.node not in nodes:
            continue
        if (key := (report.height, report.value)) not in expected_values:
            expected_values[key] = formatter.compute_expected_value(history, *key)
        if expected_values[key] not in (None, report.value):
            yield Fault("reference_model", report.client, report.node, time_ms, report.height)


def _list_broken_rules(violations: Iterable[Violation], node: int | None) -> Iterator[Fault]:
    for violation in violations:
        # With other suspects, the fault can be that of a build which ran on the node before.
        if not violation.other_suspects and node in (None, violation.node, *violation.violating_nodes):
            # Of several violating nodes, this is the time of the first.
            faulty_node = violation.node if node is None else node
            yield Fault("broken_rule", violation.client, faulty_node, violation.time_ms, violation.height)


def _list_evident_faults(result: RunResult) -> Iterator[Fault]:
    # After a fork, a correct node that restarts can follow the other branch.
    fork_heights = [fork.height for fork in (*result.divergences, *result.over_budget_forks)]
    for report in result.contradictions:
        if all(report.height < height for height in fork_heights):
            yield Fault("contradiction", report.client, report.node)
    yield from (
        Fault("failure", failure.client, failure.node, failure.time_ms) for failure in result.failures
    )


def list_run_faults(simulator: Simulator, scenario: Scenario) -> list[Fault]:
    """Run `scenario`, and return the faults of all its nodes."""
    faults: list[Fault] = []

    def observe_values(run: Run, result: RunResult) -> RunResult:
        faults.extend(_list_wrong_values(run, scenario.heights, range(len(scenario.clients))))
        return result

    result = simulator.run(scenario, observers=[observe_values])
    return [*_list_broken_rules(result.violations, None), *faults, *_list_evident_faults(result)]


def list_node_faults(simulator: Simulator, scenario: Scenario, node: int, height: int) -> list[Fault]:
    """Run `scenario`, and return the faults of `node` that can explain its outputs at `height`."""
    faults: list[Fault] = []

    def observe_node(run: Run, result: RunResult) -> RunResult:
        # `result` has only the first violation of each client and rule, unless its height has a fork.
        violations = run.protocol.find_violations(scenario, KernelStepLog(run, range(height + 1)))
        relevant = (item for item in violations if item.height <= height or item.height == NO_HEIGHT)
        faults.extend((*_list_broken_rules(relevant, node), *_list_wrong_values(run, height, [node])))
        # A node that has gone past `height` failed too late to explain it.
        has_passed = run.memory.nodes["finalized_height"][node] > height
        for fault in _list_evident_faults(result):
            if fault.node == node and not (has_passed and fault.basis == "failure"):
                faults.append(fault)
        return result

    simulator.run(scenario, observers=[observe_node])
    return faults
