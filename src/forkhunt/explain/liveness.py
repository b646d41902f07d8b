"""Evidence on whether a stall or lag is the fault of one client, or follows from the protocol."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

from forkhunt.model import abi
from forkhunt.model.formatter import format_nodes
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage.substitution import create_uniform_scenario


class _Group(NamedTuple):
    """Nodes that finalized `height`. `has_power` is for the height after it."""

    height: int
    has_power: bool


def explain_liveness(simulator: Simulator, scenario: Scenario, result: RunResult) -> list[str]:
    """Describe where the honest nodes stopped, and how `scenario` ends on each build alone."""
    if result.ending not in ("lag", "stall") or result.divergences or not result.finalized_heights:
        return []
    return [*_compare_clients(simulator, scenario), *_locate_nodes(simulator, scenario, result)]


def _compare_clients(simulator: Simulator, scenario: Scenario) -> list[str]:
    finishing, stalling, failing = [], [], []
    for name in simulator.client_names:
        result = simulator.run(create_uniform_scenario(scenario, name))
        if result.ending == "finished" and not result.failures:
            finishing.append(name)
        else:
            stalling.append(name)
        if result.failures:
            failing.append(name)
    if not finishing:
        cause = "the protocol, the scenario, or " * (failing != stalling) + "a bug that the builds share"
        return [
            f"No build ({', '.join(stalling)}) finishes this scenario when every node runs it, "
            f"which points to {cause}."
        ]
    if not stalling:
        return [f"Each build ({', '.join(finishing)}) finishes this scenario when every node runs it."]
    return [
        f"The scenario finishes if every node runs {' or '.join(finishing)}, "
        f"but not if every node runs {' or '.join(stalling)}."
    ]


def _locate_nodes(simulator: Simulator, scenario: Scenario, result: RunResult) -> list[str]:
    # By the height whose finalization chose them.
    weight_changes = {0: tuple(simulator.protocol.get_initial_weights(scenario))}
    last_send_times_ms: dict[int, int] = {}
    values: dict[int, set[bytes]] = {}

    def record_step(step: TraceStep) -> None:
        for kind, _, payload in step.outputs if step.node in result.finalized_heights else ():
            if kind == abi.SEND:
                last_send_times_ms[step.node] = step.time_ms
            elif kind == abi.FINALIZE:
                report = decode_finalization(step.node, step.client, payload)
                values.setdefault(report.height, set()).add(report.value)
                if report.weights:
                    weight_changes[report.height] = report.weights

    def get_next_weights(height: int) -> dict[int, int]:
        return dict(enumerate(weight_changes[max(key for key in weight_changes if key <= height)]))

    simulator.run(scenario, on_step=record_step)
    groups: dict[_Group, list[int]] = {}
    for node, height in sorted(result.finalized_heights.items()):
        groups.setdefault(_Group(height, get_next_weights(height).get(node, 0) > 0), []).append(node)

    lines = []
    lowest = min(groups).height
    ahead = [group for group in groups if group.height > lowest]
    # The run has no divergence, so the oracle has discarded any such height that it did not report.
    split_heights = {height for height, distinct in values.items() if len(distinct) > 1}
    if fork_height := min(split_heights - {report.height for report in result.contradictions}, default=0):
        weights = get_next_weights(fork_height - 1)
        lines.append(
            f"Honest nodes finalized different values at height {fork_height}, after the Byzantine nodes "
            f"exceeded the fault budget (power {_format_power(scenario.byzantine, weights)} at that height). "
            "That is outside the fault model, so it is not a divergence."
        )
    elif ahead and not any(group.has_power for group in ahead):
        lines.append(
            "The nodes that are ahead have no voting power, so none of their votes shows the others "
            "that they are behind."
        )
    for group, nodes in sorted(groups.items()):
        weights = get_next_weights(group.height)
        clients = ", ".join(sorted({scenario.clients[node] for node in nodes}))
        power = _format_power(nodes, weights)
        times_ms = [last_send_times_ms[node] for node in nodes if node in last_send_times_ms]
        activity = f"last sent at {max(times_ms)} ms" if times_ms else "sent nothing"
        lines.append(
            f"{format_nodes(nodes)} ({clients}): finalized height {group.height}; "
            f"power {power} at height {group.height + 1}; {activity}"
        )
    return lines


def _format_power(nodes: Iterable[int], weights: Mapping[int, int]) -> str:
    return f"{sum(weights.get(node, 0) for node in nodes)}/{sum(weights.values())}"
