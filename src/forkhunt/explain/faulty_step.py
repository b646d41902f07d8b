"""Finds the one step that every part of an explanation presents as the fault."""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from forkhunt.explain.steps import RecordDecoder
from forkhunt.model import abi
from forkhunt.model.behavior import Deviation
from forkhunt.model.violation import FINALIZE_QUORUM, LOST_WRITE, Violation
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.oracle import Finalization
from forkhunt.simulator.result import ClientFailure
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import AbiRecord, TraceStep

Evidence = Violation | Finalization | Deviation | ClientFailure


class FaultyStep(NamedTuple):
    """`output` is what the node must not have produced in `step`. It is None for a failure or an omission.

    If a crash kept `output` from being sent, `resend_time_ms` is when the restarted node sent it.
    The output `replaces_vote` if the violation accuses a vote that the node never produced.
    """

    step: TraceStep
    output: AbiRecord | None = None
    resend_time_ms: int | None = None
    replaces_vote: bool = False

    @property
    def is_lost(self) -> bool:
        """Whether the step's crash came before `output`."""
        return self.output is not None and self.output not in self.step.outputs


def find_faulty_step(simulator: Simulator, decoder: RecordDecoder, evidence: Evidence) -> FaultyStep | None:
    """Return the step in which a node computed `evidence`, which can precede the step that shows it."""
    steps: list[TraceStep] = []
    simulator.run(decoder.formatter.scenario, on_step=steps.append, traced_node=evidence.node)
    match evidence:
        case ClientFailure():
            return next((FaultyStep(step) for step in steps if step.has_failed), None)
        case Violation(rule=rule) if rule == LOST_WRITE:
            return None  # No single step shows where a write was lost.
        case Violation():
            earlier_steps = [step for step in steps if step.step_index <= evidence.step_index]
            return _locate_violation(decoder, earlier_steps, evidence) if earlier_steps else None
        case Finalization():
            return next(_list_outputs(steps, lambda record: _is_finalization_of(evidence, record)), None)
        case Deviation():
            return _locate_deviation([step for step in steps if step.time_ms <= evidence.time_ms], evidence)


def _list_outputs(
    steps: Sequence[TraceStep], is_selected: Callable[[AbiRecord], bool]
) -> Iterator[FaultyStep]:
    """Yield the selected sends and finalizations of `steps`, also those that a crash cut off."""
    for step in steps:
        for record in (*step.outputs, *step.lost_outputs):
            if record[0] in (abi.SEND, abi.FINALIZE) and is_selected(record):
                yield FaultyStep(step, record)


def _is_finalization_of(expected: Finalization, record: AbiRecord) -> bool:
    kind, _, payload = record
    return kind == abi.FINALIZE and decode_finalization(expected.node, expected.client, payload) == expected


def _find_origin(steps: Sequence[TraceStep], shown: FaultyStep) -> FaultyStep:
    """A step that logs nothing before an output can only repeat what the node logged before a crash."""
    step, output = shown.step, shown.output
    if output not in step.outputs or any(
        kind == abi.WRITE for kind, _, _ in step.outputs[: step.outputs.index(output)]
    ):
        return shown
    earlier_steps = [other for other in steps if other.step_index < step.step_index]
    origins = list(_list_outputs(earlier_steps, lambda record: record[2] == output[2]))
    return origins[-1]._replace(resend_time_ms=step.time_ms) if origins and origins[-1].is_lost else shown


def _locate_deviation(steps: Sequence[TraceStep], deviation: Deviation) -> FaultyStep | None:
    last_steps = [step for step in steps if step.time_ms == deviation.time_ms]
    if shown := next(_list_outputs(last_steps, lambda record: record[2] == deviation.payload), None):
        return _find_origin(steps, shown)
    return FaultyStep(last_steps[-1]) if last_steps else None


def _locate_violation(decoder: RecordDecoder, steps: Sequence[TraceStep], violation: Violation) -> FaultyStep:
    """The last of `steps` is the one in which the rule monitor saw `violation`."""

    def is_at_height(record: AbiRecord) -> bool:
        return decoder.get_position(record[0], record[2])[0] == violation.height

    def is_vote(record: AbiRecord) -> bool:
        return record[0] == abi.SEND and decoder.is_vote(record[2]) and is_at_height(record)

    def is_accused(record: AbiRecord) -> bool:
        kind, _, payload = record
        if violation.value not in payload:
            return False
        if violation.rule == FINALIZE_QUORUM:
            return kind == abi.FINALIZE and is_at_height(record)
        return not violation.vote_type or (
            is_vote(record)
            and decoder.get_position(kind, payload)[1] == violation.round
            and violation.vote_type in decoder.format_content(violation.node, record)
        )

    if shown := next(_list_outputs(steps[-1:], is_accused), None):
        return _find_origin(steps, shown)
    if violation.needs_unsent_vote and not any(vote.is_lost for vote in _list_outputs(steps, is_vote)):
        # No crash cut off a vote, so the fault is the output whose quorum needed that vote.
        outputs = _list_outputs(steps[-1:], lambda item: is_vote(item) or item[0] == abi.FINALIZE)
        if last := [output for output in outputs if output.output and is_at_height(output.output)][-1:]:
            return last[0]._replace(replaces_vote=True)
    return next(_list_outputs(steps, is_accused), FaultyStep(steps[-1]))
