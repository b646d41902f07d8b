"""Finds where builds behaved differently on equal inputs, in a run with shadows.

The comparison ignores timing: an output deviates only if some shadow of its node never produces it.
A harmless early vote then does not mask the later, harmful one.
"""

from collections.abc import Callable, Container, Iterable, Iterator, Mapping, Sequence
from itertools import islice
from typing import Final

import numpy as np

from forkhunt.model import abi
from forkhunt.model.behavior import Behavior, BehaviorKind, Deviation
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import MAX_NODES, Crash, Scenario
from forkhunt.observers.symptoms import compare_values
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import Table, read_payload
from forkhunt.simulator.oracle import Finalization
from forkhunt.simulator.releases import get_comparable_group
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import NEVER, Run
from forkhunt.simulator.simulator import Observer, Simulator
from forkhunt.simulator.state import FAILED, NONE
from forkhunt.simulator.trace import TraceStep

ALL_NODES: Final = range(MAX_NODES)
_VALUE_SIZE: Final = 8
# The label of the input that causes a decision in a protocol without `round_steps`.
_TIMER_LABEL: Final = "a timer"


def get_first_deviations(deviations: Iterable[Deviation]) -> dict[int, Deviation]:
    """Return the first of `deviations` by node. A node's later deviations are mostly its effects."""
    return {deviation.node: deviation for deviation in reversed(list(deviations))}


def choose_shadows(simulator: Simulator, client: str) -> tuple[str, ...]:
    """Return the builds that can shadow a node of `client`: the comparable ones, from the next by name."""
    names = get_comparable_group(simulator, client)
    index = names.index(client)
    return names[index + 1 :] + names[:index]


def run_with_shadows(
    simulator: Simulator,
    scenario: Scenario,
    nodes: Container[int] = ALL_NODES,
    *,
    collects_features: bool = False,
    observers: Sequence[Observer] = (),
    on_step: Callable[[TraceStep], None] | None = None,
    traced_node: int | None = None,
    work_limit: int | None = None,
) -> RunResult:
    """Return a result with `deviations`. Each of `nodes` has the shadows that `choose_shadows` gives it."""
    successors = {name: choose_shadows(simulator, name) for name in set(scenario.clients)} if nodes else {}
    clients = enumerate(scenario.clients)
    shadows = {node: successors[name] for node, name in clients if node in nodes and successors[name]}
    if not simulator.protocol.has_comparable_outputs:
        # Two correct releases can sync at different points, and then recover different states.
        losses = [
            rule for rule in scenario.rules if isinstance(rule, Crash) and rule.disk in ("lose", "tear")
        ]
        shadows = {node: shadows[node] for node in shadows if not any(node in rule.nodes for rule in losses)}
    observers = (*observers, observe_deviations) if shadows else observers
    return simulator.run(
        scenario,
        shadows=shadows,
        collects_features=collects_features,
        observers=observers,
        on_step=on_step,
        traced_node=traced_node,
        work_limit=work_limit,
    )


def observe_deviations(run: Run, result: RunResult) -> RunResult:
    """Add the `deviations` of every node to `result`, in time order, and what only shadows did."""
    deviations: list[Deviation] = []
    shadow_deviations: list[Deviation] = []
    for node, (outputs, shadows) in enumerate(_list_node_outputs(run)):
        digests = set(outputs["digest"].tolist())
        if all(set(table["digest"].tolist()) == digests for table in shadows.values()):
            continue
        # A faulty node can receive messages that were forged with its own key, so only its execution counts.
        is_honest = run.memory.nodes["is_honest"][node]
        deviations += (
            deviation
            for deviation in _compare_node(run, node, outputs, shadows)
            if is_honest or (deviation.behavior.is_finalization and not deviation.is_decisive)
        )
        if is_honest:
            shadow_deviations += _compare_shadows(run, node, outputs, shadows)
    deviations.sort(key=lambda deviation: deviation.time_ms)
    return result._replace(
        deviations=tuple(deviations),
        shadow_deviations=tuple(shadow_deviations),
        shadow_failures=tuple(run.state.shadow_failures),
        shadow_crashes=tuple(run.state.crashes),
    )


def _compare_shadows(
    run: Run, node: int, outputs: Table, shadows: Mapping[str, Table]
) -> Iterator[Deviation]:
    """Yield where shadows decide otherwise than `node`, and each one's first decisive output."""
    yield from _list_value_differences(run, outputs, shadows, is_other_decision=True)
    tables = {**shadows, run.client_names[run.memory.nodes["client"][node]]: outputs}
    for name, table in shadows.items():
        peers = {other: tables[other] for other in sorted(tables) if other != name}
        decisive = (item for item in _compare_until_decisive(run, node, table, peers) if item.is_decisive)
        yield from (deviation._replace(node=node) for deviation in islice(decisive, 1))


def list_symmetric_deviations(run: Run, node: int) -> list[Deviation]:
    """Return the deviating proposals, votes and finalizations of `node` and of its shadows."""
    if not (shadows := run.get_shadows(node)):
        return []
    memory, protocol, records = run.memory, run.protocol, run.memory.get_records()
    is_compared = records["kind"] == abi.FINALIZE
    for name in protocol.round_steps:
        is_compared |= records["type"] == protocol.message_types[name]
    records = records[is_compared & (records["input_type"] != NONE)]
    outputs = {
        run.client_names[memory.nodes["client"][index]]: records[records["node"] == index]
        for index in (node, *shadows)
    }
    if len({frozenset(table["digest"].tolist()) for table in outputs.values()}) < 2:
        return []
    return [
        deviation._replace(node=node)
        for client, table in outputs.items()
        for deviation in _compare_node(
            run, node, table, {name: outputs[name] for name in sorted(outputs) if name != client}
        )
    ]


def find_state_difference(run: Run, node: int) -> tuple[str, int, int] | None:
    """Return the first (client, time, height) at which one build of `node` reported a state of its own."""
    rows = run.memory.nodes[["state_difference_ms", "state_difference_height", "client"]]
    shadows = sorted(row for index in run.get_shadows(node) if (row := rows[index].item())[0])
    if not shadows:
        return None
    time_ms, height, client = shadows[0]
    is_node_alone = len(shadows) == len(run.get_shadows(node)) and shadows[-1][0] == time_ms
    return run.client_names[rows["client"][node] if is_node_alone else client], time_ms, height


def _list_node_outputs(run: Run, *, skips_failed: bool = False) -> Iterator[tuple[Table, dict[str, Table]]]:
    """Yield the sends and finalizations of each node, and those of its shadows by client name."""
    memory, records = run.memory, run.memory.get_records()
    is_output = (records["kind"] == abi.SEND) | (records["kind"] == abi.FINALIZE)
    records = records[is_output & (records["input_type"] != NONE)]
    records = records[np.argsort(records["node"], kind="stable")]
    starts = np.searchsorted(records["node"], range(len(memory.nodes) + 1)).tolist()
    clients = memory.nodes["client"].tolist()
    nodes = memory.nodes[: memory["instance_count"]][["first_shadow", "shadow_count"]].tolist()
    for node, (first_shadow, shadow_count) in enumerate(nodes):
        shadows = {
            run.client_names[clients[shadow]]: records[starts[shadow] : starts[shadow + 1]]
            for shadow in sorted(range(first_shadow, first_shadow + shadow_count), key=clients.__getitem__)
            if not (skips_failed and memory.statuses[shadow] == FAILED)
        }
        yield records[starts[node] : starts[node + 1]], shadows


def _find_unmatched_outputs(outputs: Table, shadows: Mapping[str, Table]) -> Iterator[tuple[int, list[str]]]:
    """Yield the index of each of `outputs` that some `shadows` never produce, and the names of those."""
    produced = {name: set(shadow_outputs["digest"].tolist()) for name, shadow_outputs in shadows.items()}
    for index, digest in enumerate(outputs["digest"].tolist()):
        if names := [name for name, digests in produced.items() if digest not in digests]:
            yield index, names


def _read_finalizations(outputs: Table) -> dict[int, Finalization]:
    records = outputs[outputs["kind"] == abi.FINALIZE]
    reports = (decode_finalization(0, "", read_payload(record)) for record in records[::-1])
    return {report.height: report for report in reports}


def _list_value_differences(
    run: Run, outputs: Table, shadows: Mapping[str, Table], *, is_other_decision: bool
) -> Iterator[Deviation]:
    """Yield the finalizations in `outputs` at whose height a shadow first has another value, of that kind."""
    is_finalization = outputs["kind"] == abi.FINALIZE
    finalizations = {name: table[table["kind"] == abi.FINALIZE] for name, table in shadows.items()}
    records, counterparts = outputs[is_finalization], dict[str, dict[int, Finalization]]()
    compared = set(shadows)
    for index, names in _find_unmatched_outputs(records, finalizations):
        if compared.isdisjoint(names):
            continue
        counterparts = counterparts or {name: _read_finalizations(table) for name, table in shadows.items()}
        actual = decode_finalization(0, "", read_payload(records[index]))
        reports = {name: counterparts[name].get(actual.height) for name in shadows if name in compared}
        differing = {
            name: other
            for name in names
            if (other := reports.get(name))
            and other.value != actual.value
            and compare_values(run.protocol, other, actual).is_other_decision == is_other_decision
        }
        if differing:
            compared -= differing.keys()
            peers = [name for name, other in reports.items() if other and other.value == actual.value]
            deviation = _create_deviation(
                run, records[index], peers, {name: shadows[name] for name in differing}
            )
            yield deviation._replace(
                behavior=compare_values(run.protocol, next(iter(differing.values())), actual)
            )


def _compare_node(run: Run, node: int, outputs: Table, shadows: Mapping[str, Table]) -> list[Deviation]:
    """Return a node's deviations. One decision has one value, whatever the builds have sent before."""
    differences = _list_value_differences(run, outputs, shadows, is_other_decision=False)
    executions = {item.height: item for item in differences}
    # Finalizations with equal values can differ in their details.
    deviations = [
        item
        for item in _compare_until_decisive(run, node, outputs, shadows)
        if not item.is_execution or item.height in executions
    ]
    heights = {item.height for item in deviations if item.is_execution}
    return [*deviations, *(item for item in executions.values() if item.height not in heights)]


def _compare_until_decisive(
    run: Run, node: int, outputs: Table, shadows: Mapping[str, Table]
) -> Iterator[Deviation]:
    """A shadow is compared up to a differing proposal, vote or decision, or until it fails."""
    failures = (*run.state.failures, *run.state.shadow_failures, *run.list_error_stops())
    failure_times_ms = {failure.client: failure.time_ms for failure in failures if failure.node == node}
    # A full run has stored only some outputs of its last step.
    full_ms = run.memory["now"] if run.memory["is_exhausted"] else NEVER
    protocol, digests = run.protocol, outputs["digest"].tolist()
    leading_types = [protocol.message_types[name] for name in protocol.round_steps[:1]]
    compared = list(shadows)
    end_times_ms: dict[str, int] = {}
    reported: set[tuple[str, int]] = set()
    for index, names in _find_unmatched_outputs(outputs, shadows):
        names = [name for name in names if name in compared and (name, digests[index]) not in reported]
        if not names:
            continue
        record = outputs[index]
        time_ms, height = record[["time", "height"]].tolist()
        end_times_ms = end_times_ms or {
            name: _find_first_mismatch_time(protocol, shadows[name], set(digests)) for name in shadows
        }
        compared = [
            name
            for name in compared
            if end_times_ms[name] >= time_ms and failure_times_ms.get(name, full_ms) > time_ms
        ]
        is_send = record["kind"] == abi.SEND
        # A shadow that has already decided this height has nothing more to send for it.
        peers = [name for name in compared if not (is_send and _has_decided(shadows[name], height, time_ms))]
        if differing := {name: shadows[name] for name in names if name in peers}:
            yield (deviation := _create_deviation(run, record, peers, differing))
            if deviation.is_decisive or not is_send or record["type"] in leading_types:
                compared = [name for name in compared if name not in differing]
            reported.update((name, digests[index]) for name in differing)


def _create_deviation(
    run: Run, record: np.void, peers: Sequence[str], differing: Mapping[str, Table]
) -> Deviation:
    """Return the deviation of `record`, which all `peers` but the `differing` ones produce too."""
    protocol, client = run.protocol, run.client_names[record["client"]]
    classify = _classify_send if record["kind"] == abi.SEND else _classify_finalization
    behavior, is_decisive = classify(protocol, record, np.concatenate(list(differing.values())))
    node, time_ms, height, round_number = record[["node", "time", "height", "round_number"]].tolist()
    sides = tuple(sorted({client, *peers}.difference(differing))), tuple(differing)
    flags = is_decisive, is_decisive or record["type"] in protocol.header_layout.vote_types
    return Deviation(
        node, time_ms, height, round_number, client, *sides, behavior, *flags, read_payload(record)
    )


def _classify_finalization(
    protocol: Protocol, actual: np.void, shadow_outputs: Table
) -> tuple[Behavior, bool]:
    """Return the behavior of the FINALIZE record `actual`, and whether it is decisive."""
    finalization = decode_finalization(0, "", read_payload(actual))
    counterparts = shadow_outputs[
        (shadow_outputs["kind"] == abi.FINALIZE) & (shadow_outputs["height"] == finalization.height)
    ]
    if len(counterparts):
        difference = compare_values(
            protocol, decode_finalization(0, "", read_payload(counterparts[0])), finalization
        )
        # A decision at another time rests on other evidence, so it is no counterpart.
        if not difference.is_other_decision or counterparts[0]["time"] == actual["time"]:
            return difference, difference.is_other_decision
    # A timer or a late proposal only completes a decision that the round's last step made.
    names = {
        code: name for name, code in protocol.message_types.items() if name not in protocol.round_steps[:1]
    }
    label = names.get(int(actual["input_type"]), (_TIMER_LABEL, *protocol.round_steps)[-1])
    return Behavior("unjustified_value", label, is_after_restart=bool(actual["has_restarted"])), True


def _classify_send(protocol: Protocol, actual: np.void, shadow_outputs: Table) -> tuple[Behavior, bool]:
    """Return the behavior of the SEND record `actual`, and whether it is decisive."""
    is_counterpart = shadow_outputs["type"] == actual["type"]
    for field in ("height", "round_number"):
        is_counterpart &= shadow_outputs[field] == actual[field]
    labels = (
        protocol.describe_message(read_payload(actual)),
        protocol.describe_state(int(actual["state_code"])),
    )
    # Whether the others vote nil, or not at all, depends on timers and not on the bug.
    has_alternative = any(_is_decisive(protocol, record) for record in shadow_outputs[is_counterpart][:1])
    kind: BehaviorKind = "different_message" if has_alternative else "unjustified_message"
    behavior = Behavior(kind, " ".join(labels).rstrip(), is_after_restart=bool(actual["has_restarted"]))
    return behavior, _is_decisive(protocol, actual)


def _is_decisive(protocol: Protocol, record: np.void) -> bool:
    layout = protocol.header_layout
    value = read_payload(record)[layout.value_offset : layout.value_offset + _VALUE_SIZE]
    return bool(record["kind"] == abi.FINALIZE or (record["type"] in layout.vote_types and any(value)))


def _find_first_mismatch_time(protocol: Protocol, shadow_outputs: Table, node_digests: set[int]) -> int:
    """Return the time of the first decisive record of `shadow_outputs` that `node_digests` lacks."""
    for index, digest in enumerate(shadow_outputs["digest"].tolist()):
        if digest not in node_digests and _is_decisive(protocol, shadow_outputs[index]):
            return int(shadow_outputs["time"][index])
    return NEVER


def _has_decided(outputs: Table, height: int, time_ms: int) -> bool:
    is_earlier = (outputs["height"] == height) & (outputs["time"] < time_ms)
    return bool((is_earlier & (outputs["kind"] == abi.FINALIZE)).any())
