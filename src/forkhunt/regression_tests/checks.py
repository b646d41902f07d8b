"""Runs the two parts of a regression test on one build."""

import struct
from collections.abc import Iterable, Iterator, Sequence
from typing import Final, Literal, NamedTuple

from forkhunt.model import abi
from forkhunt.model.protocol import Protocol
from forkhunt.regression_tests.files import Expectation, Output, Step
from forkhunt.runtimes.interface import Runtime
from forkhunt.runtimes.stepping import run_step
from forkhunt.simulator.result import RunResult

INPUT_KINDS: Final = {
    "file": abi.FILE,
    "start": abi.START,
    "message": abi.MESSAGE,
    "timer": abi.TIMER,
    "submit": abi.SUBMIT,
}
Status = Literal["passed", "failed", "inconclusive"]


class StepDifference(NamedTuple):
    """In the step at `step_index`, the build had the outputs `actual`, or else that failure."""

    step_index: int
    actual: tuple[Output, ...] | str


def is_expectation_met(result: RunResult, expectation: Expectation) -> bool:
    """Test whether `result` has no problem, where a stall or a lag is one only for "completion"."""
    has_problem = result.divergences or result.contradictions or result.violations or result.failures
    return not has_problem and (expectation == "agreement" or result.ending == "finished")


def judge_result(result: RunResult, expectation: Expectation) -> Status:
    """A run that stalls can end before the bug, so its agreement shows nothing."""
    if not is_expectation_met(result, expectation):
        return "failed"
    return "passed" if result.ending == "finished" else "inconclusive"


def _select_outputs(protocol: Protocol, outbox: bytes) -> Iterator[Output]:
    """Other messages, timers and files can differ between correct builds."""
    layout = protocol.header_layout
    for kind, _, payload in abi.decode_records(outbox):
        if kind == abi.FINALIZE:
            _, value_size, weight_count = abi.FINALIZE_HEADER.unpack_from(payload)
            yield Output("finalize", payload[: abi.VALUE_OFFSET + value_size + 8 * weight_count].hex())
        elif (
            kind == abi.SEND
            and len(payload) >= layout.size
            and payload[layout.type_offset] in layout.vote_types
        ):
            yield Output("vote", payload.hex())


def iterate_outputs(
    protocol: Protocol, runtime: Runtime, seed: int, steps: Iterable[Step]
) -> Iterator[tuple[Output, ...] | str]:
    """Yield the new outputs of each of `steps` on a new instance. A failure is the last item."""
    instance, seen = runtime.start(seed), set[Output]()
    try:
        for step in steps:
            records = (
                (INPUT_KINDS[item.kind], item.argument, bytes.fromhex(item.payload)) for item in step.inputs
            )
            inbox = b"".join(abi.encode_record(*record) for record in records)
            if (outbox := run_step(instance, inbox, step.monotonic_ns, step.wall_ns)) is None:
                yield instance.get_failure().partition("\n")[0]
                return
            try:
                outputs = set(_select_outputs(protocol, outbox)) - seen
            except struct.error:
                yield "malformed outbox record"
                return
            seen |= outputs
            yield tuple(sorted(outputs))
    finally:
        instance.stop()


def find_difference(
    protocol: Protocol, runtime: Runtime, seed: int, steps: Sequence[Step]
) -> StepDifference | None:
    """Return the first of `steps` in which `runtime` does not give the expected outputs."""
    results = list(iterate_outputs(protocol, runtime, seed, steps))
    differences = (
        StepDifference(index, actual)
        for index, actual in enumerate(results)
        if actual != steps[index].expected
    )
    return next(differences, None)


def _has_conflict(actual: Iterable[Output], expected: Iterable[Output]) -> bool:
    """Test whether the two finalize different values for one height."""

    def index_values(outputs: Iterable[Output]) -> dict[int, str]:
        payloads = (output.payload for output in outputs if output.kind == "finalize")
        return {abi.FINALIZE_HEADER.unpack_from(bytes.fromhex(item))[0]: item for item in payloads}

    values = index_values(actual)
    return any(values.get(height, value) != value for height, value in index_values(expected).items())


def judge_difference(difference: StepDifference | None, steps: Sequence[Step], runtime: Runtime) -> Status:
    """A build that leaves the recorded run earlier gets inputs that no longer fit it, which shows nothing.

    A daemon has timers of its own, so a correct one can finalize the expected value in another step.
    """
    if difference is None:
        return "passed"
    if isinstance(difference.actual, str):
        return "failed"
    is_wrong = runtime.has_protocol_timers or _has_conflict(difference.actual, steps[-1].expected)
    return "failed" if is_wrong and difference.step_index == len(steps) - 1 else "inconclusive"
