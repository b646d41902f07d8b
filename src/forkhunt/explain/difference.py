"""The first point where builds behaved differently on equal inputs."""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from itertools import chain
from operator import attrgetter
from typing import NamedTuple

from forkhunt.explain.faulty_step import FaultyStep
from forkhunt.explain.steps import RecordDecoder
from forkhunt.model import abi
from forkhunt.model.behavior import Behavior, Deviation
from forkhunt.model.finding import Report
from forkhunt.model.scenario import Scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.symptoms import is_fork
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import AbiRecord, TraceStep
from forkhunt.triage.attribution.behaviors import find_causal_deviation, truncate_scenario
from forkhunt.triage.detection.reports import find_report_evidence
from forkhunt.triage.detection.stalls import Stall
from forkhunt.triage.substitution import has_exact_shadows


class Comparison(NamedTuple):
    """One input of a node, and each distinct reaction to it, by the names of the clients that have it."""

    time_ms: int
    input: str
    reactions: dict[str, str]


class DecodedDeviation(NamedTuple):
    """`output` compares the step of `deviation`.

    `state` compares the earlier step, if any, from which the builds' reported states differ up to it.
    """

    deviation: Deviation
    state: Comparison | None
    output: Comparison | None


def find_difference(
    simulator: Simulator, decoder: RecordDecoder, divergence: Divergence, suspects: Collection[str]
) -> DecodedDeviation | None:
    """Return the deviation behind `divergence`, at a node that runs one of `suspects` where there is one."""
    scenario = truncate_scenario(decoder.formatter.scenario, divergence.height)
    deviation = find_causal_deviation(simulator, scenario, divergence, suspects)
    if deviation is None:
        return None
    # Inexact shadows also vote differently without a bug, and no vote explains a difference in execution.
    if not (
        has_exact_shadows(simulator) or deviation.is_execution or is_fork(simulator.protocol, divergence)
    ):
        return None
    return compare_builds(simulator, decoder, scenario, deviation)


def move_difference(
    simulator: Simulator, decoder: RecordDecoder, difference: DecodedDeviation, faulty: FaultyStep
) -> DecodedDeviation | None:
    """Return the comparison of the builds in the faulty step, or None if they do not differ in it."""
    deviation, step = difference.deviation, faulty.step
    if faulty.output is None:
        return difference
    scenario, payload = decoder.formatter.scenario, faulty.output[2]
    if (deviation.node, deviation.payload) != (step.node, payload):
        deviations = run_with_shadows(simulator, scenario, {step.node}).deviations
        if (found := next((other for other in deviations if other.payload == payload), None)) is None:
            return None
        deviation = found
    elif deviation.time_ms == step.time_ms:
        return difference
    return compare_builds(simulator, decoder, scenario, deviation._replace(time_ms=step.time_ms))


def find_report_difference(
    simulator: Simulator, decoder: RecordDecoder, report: Report, result: RunResult
) -> DecodedDeviation | None:
    """Return the deviation that `report` is about. `result` is that of `run_report_scenario`."""
    scenario = decoder.formatter.scenario
    evidence = find_report_evidence(scenario, result, report)
    if isinstance(evidence, Stall):
        evidence = _find_stall_deviation(simulator, scenario, report.named_clients)
    return compare_builds(simulator, decoder, scenario, evidence) if isinstance(evidence, Deviation) else None


def _find_stall_deviation(
    simulator: Simulator, scenario: Scenario, suspects: Collection[str]
) -> Deviation | None:
    """Return the first vote or decision that only a suspect makes on its node, or that only it omits.

    Without one, return a message or timer that a suspect omits at its last height, as for catching up.
    """
    nodes = {node for node, client in enumerate(scenario.clients) if client in suspects}
    if not nodes or not has_exact_shadows(simulator):
        return None
    steps: dict[int, list[TraceStep]] = {node: [] for node in nodes}

    def collect_step(step: TraceStep) -> None:
        if step.node in nodes:
            if any(kind == abi.FINALIZE for kind, _, _ in step.outputs):
                steps[step.node].clear()
            steps[step.node].append(step)

    result = run_with_shadows(simulator, scenario, nodes, on_step=collect_step)
    deviations = (
        deviation._replace(client=client)
        for deviation in (*result.deviations, *result.shadow_deviations)
        if deviation.is_consensus
        and ((client := scenario.clients[deviation.node]),) in (deviation.clients, deviation.other_clients)
    )
    omissions = (
        deviation
        for node, height in result.finalized_heights.items()
        if node in nodes and height < scenario.heights
        for deviation in _list_omissions(steps[node], height + 1)
    )
    get_time = attrgetter("time_ms")
    return min(deviations, key=get_time, default=None) or min(omissions, key=get_time, default=None)


def _index_effects(outputs: Iterable[AbiRecord]) -> dict[bytes | int, bytes]:
    """Return the payloads of the sends, and those of the timers by id, since their delays have jitter."""
    return {
        payload if kind == abi.SEND else argument: payload
        for kind, argument, payload in outputs
        if kind in (abi.SEND, abi.SET_TIMER)
    }


def _list_omissions(steps: Sequence[TraceStep], height: int) -> Iterator[Deviation]:
    """Yield each message or timer that all shadows output in one of `steps`, and their node in none."""
    own_effects = _index_effects(record for step in steps for record in step.outputs)
    behavior = Behavior("unjustified_message", "message or timer")
    for step in (step for step in steps if step.shadow_outputs and not step.has_crashed):
        first, *others = map(_index_effects, step.shadow_outputs.values())
        sides = tuple(sorted(step.shadow_outputs)), (step.client,)
        for key, payload in first.items():
            if key not in own_effects and all(key in effects for effects in others):
                yield Deviation(
                    step.node, step.time_ms, height, 0, step.client, *sides, behavior, False, False, payload
                )


def compare_builds(
    simulator: Simulator, decoder: RecordDecoder, scenario: Scenario, deviation: Deviation
) -> DecodedDeviation:
    """Return what each build does in the step of `deviation`, which a run of `scenario` with shadows has."""
    node, time_ms = deviation.node, deviation.time_ms
    steps: list[TraceStep] = []
    # By client: its first finalization at the height of `deviation`, and the time of that.
    finalizations: dict[str, tuple[AbiRecord, int]] = {}

    def collect_step(step: TraceStep) -> None:
        for client, outputs in _get_outputs(step).items():
            for record in outputs:
                kind, _, payload = record
                if kind == abi.FINALIZE and decoder.get_position(kind, payload)[0] == deviation.height:
                    finalizations.setdefault(client, (record, step.time_ms))
        if step.time_ms <= time_ms:
            steps.append(step)

    run_with_shadows(simulator, scenario, {node}, on_step=collect_step, traced_node=node)
    matches = (
        (index, kind)
        for index, step in enumerate(steps)
        if step.time_ms == time_ms
        for kind, _, payload in chain(*_get_outputs(step).values())
        if payload == deviation.payload
    )
    if (match := next(matches, None)) is None:
        return DecodedDeviation(deviation, None, None)
    index, shown_kinds = match[0], (match[1], abi.SEND, abi.FINALIZE)
    reactions = {
        client: "; ".join(
            decoder.format_record(node, record) for record in outputs if record[0] in shown_kinds
        )
        or "sends and finalizes nothing"
        for client, outputs in _get_outputs(steps[index]).items()
    }
    if steps[index].has_crashed:
        reactions = {
            client: f"{reaction} (the node crashes in this step)" for client, reaction in reactions.items()
        }
    if deviation.behavior.kind == "different_value":
        for client, outputs in _get_outputs(steps[index]).items():
            if client in finalizations and finalizations[client][0] not in outputs:
                record, finalized_ms = finalizations[client]
                reactions[client] += f"; at {finalized_ms} ms it {decoder.format_record(node, record)}"
    state = _compare_states(decoder, steps[:index], deviation)
    return DecodedDeviation(deviation, state, _create_comparison(decoder, steps[index], reactions))


def _get_outputs(step: TraceStep) -> dict[str, list[AbiRecord]]:
    # A crash cuts the node's outputs, but not those of its shadows.
    return {step.client: [*step.outputs, *step.lost_outputs], **step.shadow_outputs}


def _compare_states(
    decoder: RecordDecoder, steps: Iterable[TraceStep], deviation: Deviation
) -> Comparison | None:
    states: dict[str, str] = {}
    first = None
    is_omission = deviation.client in deviation.other_clients
    other_clients = deviation.clients if is_omission else deviation.other_clients
    for step in (step for step in steps if not step.has_crashed):
        for client, outputs in _get_outputs(step).items():
            for record in outputs:
                if record[0] == abi.STATE:
                    states[client] = f"is at {decoder.format_content(step.node, record)}"
        state = states.get(step.client)
        # STATE records are optional, so a build without them agrees with any state.
        if state is None or all(states.get(client, state) == state for client in other_clients):
            first = None
        elif first is None:
            first = _create_comparison(decoder, step, states)
    return first


def _create_comparison(decoder: RecordDecoder, step: TraceStep, reactions: Mapping[str, str]) -> Comparison:
    clients_by_reaction: dict[str, list[str]] = {}
    for client, reaction in reactions.items():
        clients_by_reaction.setdefault(reaction, []).append(client)
    # With shadows, a step has one input.
    record = step.inputs[0]
    text = decoder.format_record(step.node, record, is_forged=record in step.forged_inputs)
    return Comparison(
        step.time_ms,
        "restarts" if record[0] == abi.START and step.time_ms else text,
        {", ".join(sorted(clients)): reaction for reaction, clients in clients_by_reaction.items()},
    )
