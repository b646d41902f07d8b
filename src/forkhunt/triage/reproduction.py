"""Records a divergence so that it can be replayed, and checks replays against the record."""

from msgspec import structs

from forkhunt.model.finding import Report, Reproduction
from forkhunt.model.scenario import Scenario, count_atoms
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import AuditSample, Confirmation
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator
from forkhunt.simulator.trace import Step
from forkhunt.triage.inputs.recording import record_inputs
from forkhunt.triage.inputs.replay import use_recorded_inputs

_STEP_DIGEST_SIZE = 2


def _list_values(divergence: Divergence) -> tuple[str, ...]:
    return tuple(side.value.hex() for side in divergence.sides)


def create_reproduction(scenario: Scenario, result: RunResult, divergence: Divergence) -> Reproduction:
    """Return the record of `divergence`, which `scenario` gave in `result`."""
    return Reproduction(
        scenario=encode_scenario(scenario),
        height=divergence.height,
        values=_list_values(divergence),
        clients=tuple(side.clients for side in divergence.sides),
        trace_digest=result.trace_digest,
        atom_count=count_atoms(scenario.rules),
        event_count=result.event_count,
        simulator_version=SIMULATOR_VERSION,
    )


def attach_inputs(simulator: Simulator, reproduction: Reproduction) -> Reproduction:
    """Return `reproduction` with its `inputs`. If they are missing, this runs the scenario once."""
    if reproduction.inputs:
        return reproduction
    scenario = decode_scenario(reproduction.scenario, simulator.protocol)
    return structs.replace(reproduction, inputs=record_inputs(simulator, scenario))


def attach_report_inputs(simulator: Simulator, report: Report) -> Report:
    """Return `report` with the inputs of both scenarios. This runs each one whose inputs are missing."""

    def record_scenario(encoded: bytes | None) -> bytes:
        if encoded is None:
            return b""
        scenario = decode_scenario(encoded, simulator.protocol)
        return record_inputs(simulator, scenario, has_shadows=report.kind == "deviation")

    return structs.replace(
        report,
        inputs=report.inputs or record_scenario(report.scenario),
        minimized_inputs=report.minimized_inputs or record_scenario(report.minimized_scenario),
    )


def find_divergence(result: RunResult, reproduction: Reproduction) -> Divergence | None:
    """Return the divergence with the recorded height and values, if `result` has it."""
    recorded = reproduction.height, reproduction.values
    return next(
        (found for found in result.divergences if (found.height, _list_values(found)) == recorded), None
    )


def is_reproduced(result: RunResult, reproduction: Reproduction) -> bool:
    """Test a replay on the same builds. Trace digests are comparable within one simulator version."""
    is_comparable = reproduction.simulator_version == SIMULATOR_VERSION
    has_equal_trace = not is_comparable or result.trace_digest == reproduction.trace_digest
    return has_equal_trace and find_divergence(result, reproduction) is not None


def _locate_difference(simulator: Simulator, scenario: Scenario, first: bytes, second: bytes) -> Step | None:
    """Return the first step at which two runs' step digests differ."""
    offset = next(
        (offset for offset, (left, right) in enumerate(zip(first, second, strict=False)) if left != right),
        None,
    )
    if offset is None:
        return None
    found: list[Step] = []
    simulator.run(
        scenario,
        on_step=lambda step: found.append(step) if step.step_index == offset // _STEP_DIGEST_SIZE else None,
    )
    return found[0] if found else None


def report_nondeterminism(simulator: Simulator, encoded: bytes, step_digests: bytes | None = None) -> Report:
    """Report a scenario whose replay differed, comparing with `step_digests` or with another replay."""
    scenario = decode_scenario(encoded, simulator.protocol)
    if step_digests is None:
        step_digests = simulator.run(scenario).step_digests
    step = _locate_difference(simulator, scenario, step_digests, simulator.run(scenario).step_digests)
    if step is None:
        names = ", ".join(sorted(set(scenario.clients)))
        message = f"the recorded run of {names} differs from its replay, and no single step was identified"
        return Report("nondeterminism", "unattributed", None, message, encoded, SIMULATOR_VERSION)
    message = (
        f"two runs first differ at event {step.event_count} ({step.time_ms} ms), "
        f"in a step of node {step.node}, which runs {step.client}"
    )
    return Report("nondeterminism", step.client, step.client, message, encoded, SIMULATOR_VERSION)


def confirm_reproduction(simulator: Simulator, reproduction: Reproduction, replay_count: int) -> Confirmation:
    """Replay `reproduction` `replay_count` times, from its recorded inputs if it has them."""
    with use_recorded_inputs(simulator, reproduction.scenario, reproduction.inputs) as scenario:
        results = (simulator.run(scenario) for _ in range(replay_count))
        reproduced_count = sum(is_reproduced(result, reproduction) for result in results)
        if reproduced_count == replay_count:
            return Confirmation(replay_count, reproduced_count)
        report = report_nondeterminism(simulator, reproduction.scenario)
    return Confirmation(replay_count, reproduced_count, structs.replace(report, inputs=reproduction.inputs))


def audit_run(simulator: Simulator, sample: AuditSample) -> Report | None:
    """Repeat another worker's run, and report it if the trace digest differs."""
    result = simulator.run(decode_scenario(sample.scenario, simulator.protocol))
    if result.trace_digest == sample.trace_digest:
        return None
    report = report_nondeterminism(simulator, sample.scenario, sample.step_digests)
    return attach_report_inputs(simulator, report)
