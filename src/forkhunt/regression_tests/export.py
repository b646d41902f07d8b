"""Makes a regression test of a bundle. It keeps only the parts that fail on the faulty build."""

from collections.abc import Callable, Container, Mapping
from pathlib import Path
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.explain.analysis import Explanation, explain_bundle, find_last_event_count
from forkhunt.explain.node_history import record_history
from forkhunt.files.build_settings import read_settings
from forkhunt.model.build import Build
from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Scenario
from forkhunt.model.settings import BuildSettings
from forkhunt.observers.input_traces.recording import MONOTONIC_NS, WALL_NS, InputTrace
from forkhunt.regression_tests.checks import (
    INPUT_KINDS,
    find_difference,
    iterate_outputs,
    judge_difference,
    judge_result,
)
from forkhunt.regression_tests.files import TEST_VERSION, Expectation, Input, RegressionTest, Step
from forkhunt.runtimes.interface import Runtime
from forkhunt.simulator.simulator import Simulator, create_simulator
from forkhunt.triage.detection.reports import STALL_KINDS
from forkhunt.triage.replay.opened_bundle import OpenBundle
from forkhunt.triage.substitution import create_uniform_scenario

_KIND_NAMES: Final = {kind: name for name, kind in INPUT_KINDS.items()}


class Export(NamedTuple):
    """`own_scenario` has the test's client on every node. `omissions` say why the test lacks a part."""

    test: RegressionTest
    own_scenario: Scenario
    omissions: list[str]


def _convert_steps(trace: InputTrace) -> list[Step]:
    def convert_step(index: int) -> Step:
        records = trace.read_inputs(index)
        inputs = (Input(_KIND_NAMES[kind], argument, payload.hex()) for kind, argument, payload in records)  # type: ignore[arg-type]
        return Step(int(trace.steps[index, MONOTONIC_NS]), int(trace.steps[index, WALL_NS]), tuple(inputs))

    return list(map(convert_step, range(len(trace.steps))))


def _record_steps(
    simulator: Simulator, trace: InputTrace, references: Mapping[str, Runtime], faulty_indexes: Container[int]
) -> list[Step] | str:
    """Return the steps up to the first in which the faulty build differs from all `references`, or why not.

    A difference in a vote must be in one of the steps `faulty_indexes`.
    """
    protocol, steps = simulator.protocol, _convert_steps(trace)
    if not references:
        return "it needs a build without the bug, as in --build NAME=FILE"
    results = [list(iterate_outputs(protocol, runtime, trace.seed, steps)) for runtime in references.values()]
    expected_steps = []
    for step, first, *others in zip(steps, *results, strict=False):
        if isinstance(first, str) or any(other != first for other in others):
            break
        expected_steps.append(structs.replace(step, expected=first))
    faulty_runtime = simulator.runtimes[trace.client]
    difference = find_difference(protocol, faulty_runtime, trace.seed, expected_steps)
    names = ", ".join(references)
    if difference is None:
        return f"on this node's inputs and files, {names} and the faulty build do not differ in one step"
    expected_steps = expected_steps[: difference.step_index + 1]
    if judge_difference(difference, expected_steps, faulty_runtime) != "failed":
        return f"{names} and the faulty build first differ only in their timing"
    outputs = (
        () if isinstance(difference.actual, str) else {*difference.actual} ^ {*expected_steps[-1].expected}
    )
    has_wrong_value = not outputs or any(output.kind == "finalize" for output in outputs)
    if difference.step_index not in faulty_indexes and not has_wrong_value:
        return f"{names} and the faulty build already differ before the faulty step"
    return expected_steps


def _export_steps(
    opened: OpenBundle, simulator: Simulator, explanation: Explanation, fixed: Simulator | None
) -> tuple[InputTrace, list[Step] | str]:
    focus = explanation.focus
    event_count = find_last_event_count(focus, explanation.events)
    history, step = record_history(simulator, opened.scenario, focus.node, event_count)
    trace = history.trace
    references = {f"the fixed {trace.client}": fixed.runtimes[trace.client]} if fixed else {}
    # Another client cannot read this one's files, and another daemon has other timers and connections.
    if not (fixed or trace.is_restart) and simulator.runtimes[trace.client].has_protocol_timers:
        faulty_names = {trace.client, *explanation.suspects}
        references = {
            name: runtime
            for name, runtime in simulator.runtimes.items()
            if name not in faulty_names and runtime.has_protocol_timers
        }
    faulty_index = len(trace.steps) - len(history.steps) + history.steps.index(step)
    # A fixed build can have unrelated edits, but no correct client deviates from the others.
    faulty_indexes = [faulty_index] * bool(focus.faulty_step) if fixed else range(len(trace.steps))
    return trace, _record_steps(simulator, trace, references, faulty_indexes)


def export_test(
    opened: OpenBundle,
    path: Path,
    fixed_builds: Mapping[str, Build] | None,
    report_progress: Callable[[str], None],
) -> Export:
    """Return the test of the build that `explain` follows. `fixed_builds` have its fix, if there is one."""
    bundle, simulator = opened.bundle, create_simulator(opened.protocol, opened.bundle.builds)
    fixed = create_simulator(opened.protocol, fixed_builds) if fixed_builds else None
    report_progress("Finding the faulty step.")
    explanation = explain_bundle(opened, path)
    report_progress("Recording the inputs of its node.")
    trace, steps = _export_steps(opened, simulator, explanation, fixed)
    client, omissions = trace.client, list[str]()
    if fixed and fixed.digests[client] == simulator.digests[client]:
        raise InputError(f"the faulty node runs {client!r}, so --build must give another build for that name")
    if isinstance(steps, str):
        omissions.append(f"The test has no recorded steps: {steps}.")
    report_progress(f"Running the scenario with {client} on every node.")
    own_scenario = create_uniform_scenario(opened.scenario, client)
    is_stall = bundle.report is not None and bundle.report.kind in STALL_KINDS
    expectation: Expectation = "completion" if is_stall else "agreement"
    is_detected = judge_result(simulator.run(own_scenario), expectation) == "failed"
    if not is_detected:
        omissions.append(
            f"The test has no scenario: with {client} on every node, this one does not show the bug."
        )
    elif fixed and judge_result(fixed.run(own_scenario), expectation) != "passed":
        omissions.append(f"The test has no scenario: a cluster of only the fixed {client} does not pass it.")
        is_detected = False
    settings = read_settings(bundle.builds[client])
    test = RegressionTest(
        version=TEST_VERSION,
        protocol=bundle.protocol,
        client=client,
        settings=BuildSettings(settings.execution, settings.daemon),
        expect=expectation if is_detected else None,
        seed=trace.seed,
        steps=() if isinstance(steps, str) else steps,
    )
    return Export(test, own_scenario, omissions)
