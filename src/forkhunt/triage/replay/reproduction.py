"""Records a divergence so that it can be replayed, and checks replays against the record."""

from functools import partial

from msgspec import structs

from forkhunt.model.finding import Report, Reproduction
from forkhunt.model.scenario import Scenario, count_atoms
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.runtimes.cpu_limit import CPU_LIMIT
from forkhunt.simulator.oracle import Divergence
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import SIMULATOR_VERSION, Simulator
from forkhunt.simulator.trace import TraceStep
from forkhunt.triage.replay.inputs.recording import record_inputs

_STEP_DIGEST_SIZE = 2
# Later changes of the runtime are conditional on the recorded `Revision`, so digests stay comparable.
_FIRST_COMPARABLE_VERSION = 2


def _list_values(divergence: Divergence) -> tuple[str, ...]:
    return tuple(side.value.hex() for side in divergence.sides)


def create_reproduction(scenario: Scenario, result: RunResult, divergence: Divergence) -> Reproduction:
    """Return the record of `divergence`, which `scenario` gave in `result`."""
    return Reproduction(
        scenario=encode_scenario(scenario),
        height=divergence.height,
        values=_list_values(divergence),
        clients=tuple(side.clients for side in divergence.sides),
        trace_digest="" if result.depends_on_host else result.trace_digest,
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
        return record_inputs(simulator, scenario, has_shadows=report.needs_shadows)

    return structs.replace(
        report,
        inputs=report.inputs or record_scenario(report.scenario),
        minimized_inputs=report.minimized_inputs or record_scenario(report.minimized_scenario),
    )


def find_divergence(result: RunResult, reproduction: Reproduction) -> Divergence | None:
    """Return the divergence with the recorded height and values, if `result` has it."""
    recorded = reproduction.height, reproduction.values
    for divergence in result.divergences:
        if (divergence.height, _list_values(divergence)) == recorded:
            return divergence
    return None


def is_reproduced(result: RunResult, reproduction: Reproduction) -> bool:
    """Test a replay on the same builds.

    Trace digests are comparable since simulator version 2, unless a host's limit changed either run.
    """
    is_portable = bool(reproduction.trace_digest) and not result.depends_on_host
    is_comparable = is_portable and reproduction.simulator_version >= _FIRST_COMPARABLE_VERSION
    has_equal_trace = not is_comparable or result.trace_digest == reproduction.trace_digest
    return has_equal_trace and find_divergence(result, reproduction) is not None


def count_confirmed_replays(
    simulator: Simulator, scenario: Scenario, reproduction: Reproduction, replay_count: int
) -> int:
    """Return how many replays reproduce. The first does not if a faster host would avoid its busy loop."""
    run, is_equal = partial(simulator.run, scenario), partial(is_reproduced, reproduction=reproduction)
    return sum(
        is_equal(CPU_LIMIT.run_with_margin(run, is_equal if index else lambda _: False))
        for index in range(replay_count)
    )


def find_nondeterministic_step(
    simulator: Simulator, scenario: Scenario, step_digests: bytes | None = None
) -> TraceStep | None:
    """Return the first step at which a replay differs from `step_digests`, or else from another replay."""
    if step_digests is None:
        step_digests = simulator.run(scenario).step_digests
    pairs = enumerate(zip(step_digests, simulator.run(scenario).step_digests, strict=False))
    index = next((offset // _STEP_DIGEST_SIZE for offset, (left, right) in pairs if left != right), None)
    steps: list[TraceStep] = []
    if index is not None:
        simulator.run(scenario, on_step=lambda step: steps.append(step) if step.step_index == index else None)
    return steps[0] if steps else None
