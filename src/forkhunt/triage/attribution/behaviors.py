"""What every attribution needs to know of a hit: which clients deviate or break a rule, and how.

Nodes that executed one decision differently are their own evidence. In a fork both sides can be
correct while a third client voted wrongly, so shadow replay finds the faulty client.
"""

from collections.abc import Collection, Iterable

from msgspec import structs

from forkhunt.model.behavior import Behavior, Deviation
from forkhunt.model.finding import Cause
from forkhunt.model.formatter import Formatter
from forkhunt.model.isolation import RuleRank, compute_size_rank
from forkhunt.model.scenario import Scenario, count_atoms
from forkhunt.model.violation import FINALIZE_QUORUM, Violation
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.symptoms import Symptom, find_symptom, is_fork, list_symptoms
from forkhunt.simulator.history import MessageHistory
from forkhunt.simulator.oracle import Divergence, Side
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.substitution import (
    has_exact_shadows,
    replace_client,
)


def truncate_scenario(scenario: Scenario, height: int) -> Scenario:
    """End the run soon after `height`. One more height keeps catch-up working as it did."""
    return structs.replace(scenario, heights=min(scenario.heights, height + 1))


def group_deviations(deviations: Iterable[Deviation], height: int) -> list[list[Deviation]]:
    """Group equal behaviors of equal clients up to `height`, the likeliest cause of a fork first."""

    def compute_rank(deviation: Deviation) -> tuple[int, ...]:
        # With several buggy builds, a shadow can be the wrong one, so trust the widest margin.
        margin = len(deviation.other_clients) - len(deviation.clients)
        return not deviation.is_consensus, -margin, deviation.height != height, not deviation.is_decisive

    groups: dict[tuple[str, Behavior], list[Deviation]] = {}
    for deviation in sorted(deviations, key=compute_rank):
        if deviation.height <= height:
            groups.setdefault((deviation.client, deviation.behavior), []).append(deviation)
    return list(groups.values())


def _is_causal(
    simulator: Simulator, scenario: Scenario, height: int, symptom: Symptom, group: list[Deviation]
) -> bool:
    """Test whether the symptom disappears once the deviating nodes run one of the other clients."""
    nodes = {deviation.node for deviation in group}
    variants = (replace_client(scenario, nodes, client) for client in group[0].other_clients)
    return any(
        find_symptom(simulator.protocol, simulator.run(variant), height, symptom) is None
        for variant in variants
    )


def find_causal_deviation(
    simulator: Simulator, scenario: Scenario, divergence: Divergence, suspects: Collection[str] = ()
) -> Deviation | None:
    """Replay `scenario` with shadows, and return the deviation that substitution shows to matter.

    It is at a node of one of `suspects`, if any deviates. A summary and `explain` both describe this one.
    """
    scenario = truncate_scenario(scenario, divergence.height)
    symptom = list_symptoms(simulator.protocol, divergence)[0]
    groups = group_deviations(run_with_shadows(simulator, scenario).deviations, divergence.height)
    groups = [group for group in groups if group[0].client in suspects] or groups
    if symptom.is_fork:
        # Any change to an earlier or harmless output shifts the timing, which makes it look causal.
        groups = [group for group in groups if group[0].is_decisive] or groups
    else:
        groups.sort(key=lambda group: symptom.difference != group[0].behavior)
    if len(groups) > 1:
        for group in groups[: tuning.MAX_DIAGNOSIS_COUNT]:
            if _is_causal(simulator, scenario, divergence.height, symptom, group):
                return group[0]
    return groups[0][0] if groups else None


def _compute_expected_values(simulator: Simulator, hit: Hit) -> dict[Side, bytes | None]:
    """Return what the plug-in's reference model computes for the decision of each side."""
    formatter, expected = simulator.protocol.create_formatter(hit.scenario), {}
    if type(formatter).compute_expected_value is Formatter.compute_expected_value:
        return dict.fromkeys(hit.divergence.sides)

    def observe_expected_values(run: Run, result: RunResult) -> RunResult:
        history = MessageHistory(run.memory)
        for side in hit.divergence.sides:
            expected[side] = formatter.compute_expected_value(history, hit.divergence.height, side.value)
        return result

    simulator.run(hit.scenario, observers=[observe_expected_values])
    return expected


def list_wrong_sides(simulator: Simulator, hit: Hit) -> list[Side]:
    """Return the sides whose value the plug-in's reference model contradicts."""
    expected = _compute_expected_values(simulator, hit)
    return [side for side, value in expected.items() if value not in (None, side.value)]


def find_correct_clients(simulator: Simulator, hit: Hit) -> set[str]:
    """Return the clients whose nodes all have the value that the plug-in's reference model computes."""
    expected = _compute_expected_values(simulator, hit)
    wrong = {client for side, value in expected.items() if value != side.value for client in side.clients}
    return {client for side in expected for client in side.clients} - wrong


def list_fork_violations(simulator: Simulator, hit: Hit) -> list[Violation]:
    """Return the violations at the height of `hit`, in time order, if it is a fork."""
    violations = hit.result.list_violations(hit.divergence.height)
    return violations if violations and list_symptoms(simulator.protocol, hit.divergence)[0].is_fork else []


def list_needed_violations(simulator: Simulator, hit: Hit) -> list[Violation]:
    """Return the violations that the fork `hit` can need, in time order.

    A side on which no node had a quorum needs its first finalization, whatever the votes were. If each side
    had a quorum, a wrong finalization only came early, and the fault is a vote for a finalized value.
    """
    violations, sides = list_fork_violations(simulator, hit), hit.divergence.sides
    finalizations = [violation for violation in violations if violation.rule == FINALIZE_QUORUM]
    first_finalizations = []
    for side in sides:
        unsupported = [
            violation
            for violation in finalizations
            if violation.client in side.clients and set(side.nodes) <= set(violation.violating_nodes)
        ]
        first_finalizations += unsupported[:1]
    votes = [violation for violation in violations if violation not in finalizations]
    return (
        [violation for violation in finalizations if violation in first_finalizations]
        or [vote for vote in votes if any(side.value.startswith(vote.value) for side in sides)]
        or votes
        or violations
    )


def find_violation(
    simulator: Simulator, hit: Hit, client: str | None, node: int | None = None
) -> Violation | None:
    """Return the first violation of `client` in the fork `hit`, preferably at `node`, and a needed one."""
    violations = (*list_needed_violations(simulator, hit), *list_fork_violations(simulator, hit))
    own = (item for item in violations if item.client == client)
    return min(own, key=lambda item: item.node != node, default=None)


def measure_isolation(simulator: Simulator, minimal: Hit, condition_count: int = 0) -> RuleRank:
    """Return the rank of `minimal`, whose broken rule has `condition_count` conditions."""
    # A client that executes unlike itself needs a restart or some timing, which other bugs can shift.
    plain_client_count = 1 if is_fork(simulator.protocol, minimal.divergence) else 2
    return RuleRank(
        client_rank=-abs(len(set(minimal.scenario.clients)) - plain_client_count),
        violation_rank=-len(list_fork_violations(simulator, minimal)),
        condition_rank=-condition_count,
        size_rank=compute_size_rank(count_atoms(minimal.scenario.rules)),
    )


def has_isolated_form(cause: Cause) -> bool:
    """Test whether `measure_isolation` found one client and one violation in the form of `cause`."""
    return (rank := cause.rule_rank) is not None and (rank.client_rank, rank.violation_rank) == (0, -1)


def find_behavior(simulator: Simulator, minimal: Hit, client: str) -> Behavior:
    """Return how `client`, which is at fault in `minimal`, behaves differently."""
    symptoms = list_symptoms(simulator.protocol, minimal.divergence)
    if not symptoms[0].is_fork:
        return next((item for item in symptoms if client in item.side.clients), symptoms[0]).difference
    if has_exact_shadows(simulator):
        deviation = find_causal_deviation(simulator, minimal.scenario, minimal.divergence, [client])
        if deviation and deviation.client == client and deviation.is_consensus:
            return deviation.behavior
    return Behavior("fork")
