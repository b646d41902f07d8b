"""The first point where builds behaved differently on equal inputs."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from forkhunt.explain.steps import Record, RecordDecoder
from forkhunt.model import abi
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.deviations import FINALIZATION_PREFIX, Deviation
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import Step
from forkhunt.triage.attribution import find_causal_deviation, truncate_scenario


class Comparison(NamedTuple):
    """One input of a node, and each distinct reaction to it, by the names of the clients that have it."""

    time_ms: int
    input: str
    reactions: dict[str, str]


class Difference(NamedTuple):
    """`output` compares the step of `deviation`.

    `state` compares the earlier step, if any, from which the builds' reported states differ up to it.
    """

    deviation: Deviation
    state: Comparison | None
    output: Comparison | None
    # Of the deviating output.
    payload: bytes = b""


def find_difference(
    simulator: Simulator, decoder: RecordDecoder, divergence: Divergence, suspects: Collection[str]
) -> Difference | None:
    """Return the deviation behind `divergence`, at a node that runs one of `suspects` where there is one."""
    scenario = truncate_scenario(decoder.formatter.scenario, divergence.height)
    deviation = find_causal_deviation(simulator, scenario, divergence)
    if deviation is None:
        return None
    if deviation.client not in suspects:
        deviation = _mirror_deviation(simulator, scenario, deviation, suspects)
    node, time_ms = deviation.node, deviation.time_ms
    steps: list[Step] = []
    simulator.run(
        scenario,
        has_shadows=True,
        shadowed_nodes={node},
        on_step=lambda step: steps.append(step) if step.node == node and step.time_ms <= time_ms else None,
    )
    found = _find_deviating_output(decoder, steps, deviation)
    if found is None:
        return Difference(deviation, None, None)
    index, payload = found
    reactions = {
        client: "; ".join(decoder.format_record(node, record) for record in _select_visible(outputs))
        or "sends and finalizes nothing"
        for client, outputs in _get_outputs(steps[index]).items()
    }
    state = _compare_states(decoder, steps[:index], deviation)
    return Difference(deviation, state, _create_comparison(decoder, steps[index], reactions), payload)


def _mirror_deviation(
    simulator: Simulator, scenario: Scenario, deviation: Deviation, suspects: Collection[str]
) -> Deviation:
    """Return the same disagreement as a suspect's node shows it. Each side deviates from the other."""
    mirrored = (
        other
        for other in simulator.run(scenario, has_shadows=True).deviations
        if other.client in suspects
        and other.client in deviation.other_clients
        and other.height == deviation.height
    )
    return next((other for other in mirrored if other.is_decisive == deviation.is_decisive), deviation)


def _get_outputs(step: Step) -> dict[str, list[Record]]:
    return {step.client: step.outputs, **step.shadow_outputs}


def _select_visible(outputs: Iterable[Record]) -> list[Record]:
    return [record for record in outputs if record[0] in (abi.SEND, abi.FINALIZE)]


def _find_deviating_output(
    decoder: RecordDecoder, steps: Sequence[Step], deviation: Deviation
) -> tuple[int, bytes] | None:
    """Return the step index and the payload of the output of `deviation`."""
    kind = abi.FINALIZE if deviation.behavior.startswith(FINALIZATION_PREFIX) else abi.SEND
    position = deviation.height, deviation.round if kind == abi.SEND else 0
    for index, step in enumerate(steps):
        others = step.shadow_outputs.get(deviation.other_clients[0], ())
        for record in step.outputs if step.time_ms == deviation.time_ms else ():
            if (
                record[0] == kind
                and record not in others
                and decoder.get_position(kind, record[2]) == position
            ):
                return index, record[2]
    return None


def _compare_states(decoder: RecordDecoder, steps: Iterable[Step], deviation: Deviation) -> Comparison | None:
    states: dict[str, str] = {}
    first = None
    # A crash cuts the node's outputs, but not those of its shadows.
    for step in (step for step in steps if not step.has_crashed):
        for client, outputs in _get_outputs(step).items():
            for record in outputs:
                if record[0] == abi.STATE:
                    states[client] = f"is at {decoder.format_content(step.node, record)}"
        own = states.get(step.client)
        # STATE records are optional, so a build without them agrees with any state.
        if own is None or all(states.get(client, own) == own for client in deviation.other_clients):
            first = None
        elif first is None:
            first = _create_comparison(decoder, step, states)
    return first


def _create_comparison(decoder: RecordDecoder, step: Step, reactions: Mapping[str, str]) -> Comparison:
    clients_by_reaction: dict[str, list[str]] = {}
    for client, reaction in reactions.items():
        clients_by_reaction.setdefault(reaction, []).append(client)
    # With shadows, a step has one input.
    kind = step.inputs[0][0]
    text = (
        "restarts" if kind == abi.START and step.time_ms else decoder.format_record(step.node, step.inputs[0])
    )
    return Comparison(
        step.time_ms,
        text,
        {", ".join(sorted(clients)): reaction for reaction, clients in clients_by_reaction.items()},
    )
