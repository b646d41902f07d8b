"""The inputs of one instance in a run. They decide all that it does, so it can run again alone."""

from collections.abc import Iterator
from typing import NamedTuple

from forkhunt.model import abi
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario
from forkhunt.observers.input_traces.recording import InputTrace, TraceRecorder
from forkhunt.runtimes.interface import Instance
from forkhunt.runtimes.stepping import run_step
from forkhunt.simulator.simulator import Simulator
from forkhunt.simulator.trace import TraceStep


class NodeHistory(NamedTuple):
    """`steps` are those of `trace` from its START on. The earlier ones only hand it its files."""

    trace: InputTrace
    steps: list[TraceStep]

    def iterate_steps(self, instance: Instance) -> Iterator[TraceStep]:
        """Give the new `instance` its inputs. Yield each step before it runs, and end after a failed one."""
        steps = [None] * (len(self.trace.steps) - len(self.steps)) + list(self.steps)
        for step, (_, offset, length, *times_ns) in zip(steps, self.trace.steps.tolist(), strict=True):
            if step is not None:
                yield step
            outbox = run_step(instance, self.trace.data[offset : offset + length].tobytes(), *times_ns)
            if outbox is None:
                return
            outputs = abi.decode_records(outbox)
            if step is not None and outputs != [*step.outputs, *step.lost_outputs]:
                raise InputError(
                    f"node {step.node} has other outputs at event {step.event_count} than without the "
                    "debugger; it is not deterministic, or reads its own code at a breakpoint"
                )


def record_history(
    simulator: Simulator, scenario: Scenario, node: int, event_count: int | None
) -> tuple[NodeHistory, TraceStep]:
    """Return the first step of `node` that reaches `event_count`, or else its last, with that instance."""
    instances: list[list[TraceStep]] = []

    def add_step(step: TraceStep) -> None:
        if step.start is not None:
            instances.append([])
        instances[-1].append(step)

    simulator.run(scenario, on_step=add_step, traced_node=node)
    traces = [trace for trace in TraceRecorder().record_run(simulator, scenario)[1] if trace.node == node]
    # A twin has the identity of its node, so its traces are among these.
    histories = [
        NodeHistory(trace, steps)
        for steps in instances
        for trace in traces
        if trace.client == steps[0].client and _has_inputs(trace, steps)
    ]
    candidates = [(history, step) for history in histories for step in history.steps]
    if not candidates:
        raise InputError(f"node {node} takes no step in this scenario, or more than a recording holds")
    reaching = (item for item in candidates if event_count is not None and item[1].event_count >= event_count)
    return next(reaching, candidates[-1])


def _has_inputs(trace: InputTrace, steps: list[TraceStep]) -> bool:
    first_index = len(trace.steps) - len(steps)
    return first_index >= 0 and all(
        trace.read_inputs(index) == step.inputs for index, step in enumerate(steps, first_index)
    )
