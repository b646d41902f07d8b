"""Tells a fix from a build on which the scenario merely no longer provokes the bug."""

from collections.abc import Mapping
from typing import Final, NamedTuple

from msgspec import structs

from forkhunt.cli.bundles import OpenBundle
from forkhunt.cli.steps import Record, RecordDecoder
from forkhunt.model import abi
from forkhunt.model.build import Build
from forkhunt.model.formatter import format_indexes, format_nodes
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import create_simulator
from forkhunt.simulator.trace import Step

# A node's first shadow is the next client by name, and a space sorts before any character of a name.
_OLD_SUFFIX: Final = " (old)"
_UNFINISHED: Final = ("lag", "stall")
_MAX_SEED_COUNT: Final = 64
_SEED_EVENT_BUDGET: Final = 2_000_000


class FixCheck(NamedTuple):
    """`evidence` is a vote or decision that a replaced build would still make in the new run.

    With `diverging_seed` as its seed, the scenario still diverges at the recorded height.
    """

    reached_state: bool
    evidence: str | None
    diverging_seed: int | None
    missed_rules: list[int]
    missed_nodes: list[int]


def check_fix(
    opened: OpenBundle, builds: Mapping[str, Build], result: RunResult
) -> tuple[FixCheck, list[str]]:
    """Judge `result`, which `builds` gave without reproducing the bundle. Also returns lines that say why."""
    own = create_simulator(opened.protocol, opened.bundle.builds).run(opened.scenario)
    missed_rules = sorted(own.fired_rules - result.fired_rules)
    divergence = own.get_divergence(opened.reproduction.height) if opened.reproduction else None
    if divergence is not None:
        required = {node: divergence.height for side in divergence.sides for node in side.nodes}
    else:
        required = dict.fromkeys((failure.node for failure in own.failures), 1) | own.finalized_heights
    missed_nodes = sorted(
        node
        for node, height in required.items()
        if result.finalized_heights.get(node, 0) < height and node not in opened.scenario.byzantine
    )
    has_shadows = divergence is not None and opened.protocol.has_comparable_outputs
    evidence = _find_old_behavior(opened, builds, divergence.height) if divergence and has_shadows else None
    seed = _find_diverging_seed(opened, builds, divergence.height) if divergence else None

    problems = []
    if seed is not None:
        problems.append(
            f"with seed = {seed}, which changes the timing, these builds still diverge at that height"
        )
    if own.ending in _UNFINISHED and result.ending in _UNFINISHED and divergence is None:
        problems.append(f"the run does not finish on these builds either ({result.ending})")
    if missed_nodes:
        problems.append(f"the run no longer gets as far on {format_nodes(missed_nodes)}")
    if has_shadows and evidence is None:
        problems.append("on this run's inputs the bundle's builds vote and finalize as the new ones do")
    # A fix changes what follows the bug, and so which later rules fire.
    if missed_rules and evidence is None:
        problems.append(f"rules {format_indexes(missed_rules)} fire only on the bundle's builds")
    if problems:
        lines = [f"Inconclusive: {problem}." for problem in problems]
    elif evidence is not None:
        lines = [f"The scenario reached the state that mattered: {evidence}"]
    else:
        lines = ["The scenario got at least as far as on the bundle's builds, and the same rules fired."]
    if result.divergences:
        lines.append(f"These builds diverge at another height: {result.divergences[0].height}.")
    return FixCheck(not problems, evidence, seed, missed_rules, missed_nodes), lines


def _find_diverging_seed(opened: OpenBundle, builds: Mapping[str, Build], height: int) -> int | None:
    """Try other seeds: a build that only moves a race handles the recorded timing like a fixed one."""
    simulator = create_simulator(opened.protocol, builds)
    for seed in range(_MAX_SEED_COUNT):
        if simulator.run(structs.replace(opened.scenario, seed=seed)).get_divergence(height):
            return seed
        if simulator.executed_event_count > _SEED_EVENT_BUDGET:
            break
    return None


def _find_old_behavior(opened: OpenBundle, builds: Mapping[str, Build], height: int) -> str | None:
    """Run `builds` with the replaced builds as shadows, and describe the first vote or decision to differ.

    The shadow gets the inputs of the new run, so a difference shows that this run still has the trigger.
    """
    protocol, scenario = opened.protocol, opened.scenario
    old_builds = {
        name + _OLD_SUFFIX: build
        for name, build in opened.bundle.builds.items()
        if name in builds and build.digest != builds[name].digest
    }
    decoder = RecordDecoder(protocol, scenario)
    new_times: dict[tuple[int, Record], int] = {}
    old_outputs: dict[tuple[int, Record], tuple[int, str]] = {}

    def select_decisive(outputs: list[Record]) -> list[Record]:
        return [
            (kind, 0, payload)
            for kind, _, payload in outputs
            if (kind == abi.FINALIZE or (kind == abi.SEND and decoder.is_vote(payload)))
            and decoder.get_position(kind, payload)[0] <= height
        ]

    def collect_outputs(step: Step) -> None:
        for record in select_decisive(step.outputs):
            new_times.setdefault((step.node, record), step.time_ms)
        # A crash cuts the node's outputs, but not those of its shadows.
        for record in (
            []
            if step.has_crashed
            else select_decisive(step.shadow_outputs.get(step.client + _OLD_SUFFIX, []))
        ):
            old_outputs.setdefault((step.node, record), (step.time_ms, step.client))

    simulator = create_simulator(protocol, {**builds, **old_builds})
    simulator.run(scenario, has_shadows=True, on_step=collect_outputs)
    for (node, record), (time_ms, client) in old_outputs.items():
        new_time_ms = new_times.get((node, record))
        # A premature decision is wrong even if the same value is decided later.
        if new_time_ms is None or (record[0] == abi.FINALIZE and time_ms < new_time_ms):
            action = decoder.format_record(node, record)
            return f"at {time_ms} ms on node {node}, the bundle's {client} {action}; the new build does not."
    return None
