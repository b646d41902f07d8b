"""Names what each build did wrong in a session."""

from collections.abc import Iterator
from typing import Literal, NamedTuple

from forkhunt.model.behavior import Deviation
from forkhunt.model.identity import encode_behavior
from forkhunt.model.scenario import Record
from forkhunt.observers.deviations import find_state_difference
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.state import NONE

SymptomKind = Literal[
    "failure",
    "execution",  # Another value for the same block.
    "violation",
    "vote",  # A vote for a block, or a decision, that the other builds omit.
    "state",  # Another STATE report, which often causes such a vote within a few rounds.
    "minor",  # Any other difference, which cannot cause a fork by itself.
]


class ScriptSymptom(Record):
    """How `client` misbehaves. `label` names no node, height, round or value."""

    client: str
    kind: SymptomKind
    label: str = ""


class SymptomEvent(NamedTuple):
    """`node`, or one of its shadows, showed `symptom`."""

    time_ms: int
    node: int
    height: int
    symptom: ScriptSymptom


def _classify_deviation(deviation: Deviation) -> ScriptSymptom:
    if len(deviation.clients) > len(deviation.other_clients):
        # The faulty build omits this output.
        return ScriptSymptom(deviation.other_clients[0], "minor")
    if not deviation.is_decisive and not deviation.is_execution:
        return ScriptSymptom(deviation.client, "minor")
    label = encode_behavior(deviation.behavior.clear_restart())
    return ScriptSymptom(deviation.client, "execution" if deviation.is_execution else "vote", label)


def list_occurrences(
    run: Run, result: RunResult, target_node: int, *, is_within_budget: bool
) -> Iterator[SymptomEvent]:
    """Yield the symptoms in `result`, which has the deviations of `target_node`."""
    if difference := find_state_difference(run, target_node):
        client, time_ms, height = difference
        yield SymptomEvent(time_ms, target_node, height, ScriptSymptom(client, "state"))
    for deviation in result.deviations:
        yield SymptomEvent(deviation.time_ms, target_node, deviation.height, _classify_deviation(deviation))
    for violation in result.violations:
        symptom = ScriptSymptom(violation.client, "violation", f"{violation.rule} {violation.variant}")
        yield SymptomEvent(violation.time_ms, violation.node, violation.height, symptom)
    failures = [*result.failures, *run.state.shadow_failures]
    # Beyond the fault budget, a correct client may stop. It is a fault only if another build goes on.
    if is_within_budget or len(failures) <= len(run.get_shadows(target_node)):
        for failure in failures:
            symptom = ScriptSymptom(failure.client, "failure", failure.message.partition("\n")[0])
            yield SymptomEvent(failure.time_ms, failure.node, 0, symptom)
    if (
        result.divergences
        and not result.violations
        and not any(item.is_execution for item in result.deviations)
    ):
        # No build is to blame, but the fork must not be lost.
        yield SymptomEvent(result.duration_ms, NONE, result.divergences[0].height, ScriptSymptom("", "vote"))
