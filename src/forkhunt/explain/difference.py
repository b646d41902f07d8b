"""The first point where builds behaved differently on equal inputs."""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from forkhunt.explain.steps import RecordDecoder
from forkhunt.model import abi
from forkhunt.model.behavior import Deviation
from forkhunt.model.scenario import Scenario
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import AbiRecord, TraceStep
from forkhunt.triage.attribution.behaviors import find_causal_deviation, truncate_scenario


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
    return compare_builds(simulator, decoder, scenario, deviation) if deviation else None


def compare_builds(
    simulator: Simulator, decoder: RecordDecoder, scenario: Scenario, deviation: Deviation
) -> DecodedDeviation:
    """Return what each build does in the step of `deviation`, which a run of `scenario` with shadows has."""
    node, time_ms = deviation.node, deviation.time_ms
    steps: list[TraceStep] = []

    def collect_step(step: TraceStep) -> None:
        if step.node == node and step.time_ms <= time_ms:
            steps.append(step)

    run_with_shadows(simulator, scenario, {node}, on_step=collect_step)
    indexes = (
        index
        for index, step in enumerate(steps)
        if step.time_ms == time_ms and any(payload == deviation.payload for _, _, payload in step.outputs)
    )
    if (index := next(indexes, None)) is None:
        return DecodedDeviation(deviation, None, None)
    reactions = {
        client: "; ".join(decoder.format_record(node, record) for record in _select_visible(outputs))
        or "sends and finalizes nothing"
        for client, outputs in _get_outputs(steps[index]).items()
    }
    state = _compare_states(decoder, steps[:index], deviation)
    return DecodedDeviation(deviation, state, _create_comparison(decoder, steps[index], reactions))


def _get_outputs(step: TraceStep) -> dict[str, list[AbiRecord]]:
    return {step.client: step.outputs, **step.shadow_outputs}


def _select_visible(outputs: Iterable[AbiRecord]) -> list[AbiRecord]:
    return [record for record in outputs if record[0] in (abi.SEND, abi.FINALIZE)]


def _compare_states(
    decoder: RecordDecoder, steps: Iterable[TraceStep], deviation: Deviation
) -> Comparison | None:
    states: dict[str, str] = {}
    first = None
    # A crash cuts the node's outputs, but not those of its shadows.
    for step in (step for step in steps if not step.has_crashed):
        for client, outputs in _get_outputs(step).items():
            for record in outputs:
                if record[0] == abi.STATE:
                    states[client] = f"is at {decoder.format_content(step.node, record)}"
        state = states.get(step.client)
        # STATE records are optional, so a build without them agrees with any state.
        if state is None or all(states.get(client, state) == state for client in deviation.other_clients):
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
