"""Names the cause of a divergence from outside the builds: which clients deviate, and how.

Nodes that executed one decision differently are their own evidence. In a fork both sides can be
correct while a third client voted wrongly, so shadow replay finds the faulty client.
"""

from collections.abc import Iterable

from msgspec import structs

from forkhunt.model.behavior import Behavior, Deviation
from forkhunt.model.evidence import BrokenRule, describe_violation
from forkhunt.model.finding import Cause
from forkhunt.model.identity import compute_signature, hash_keys
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Scenario, count_atoms
from forkhunt.model.triggers import Trigger, create_trigger, describe_scenario
from forkhunt.model.violation import Violation
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.symptoms import Symptom, find_symptom, list_symptoms
from forkhunt.simulator.history import MessageHistory
from forkhunt.simulator.oracle import Divergence, Side
from forkhunt.simulator.releases import are_all_comparable
from forkhunt.simulator.result import Hit, RunResult
from forkhunt.simulator.run import Run
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.substitution import (
    find_forking_clients,
    has_exact_shadows,
    is_faulty_client,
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


def is_causal(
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
    simulator: Simulator, scenario: Scenario, divergence: Divergence
) -> Deviation | None:
    """Replay `scenario` with shadows, and return the deviation that substitution shows to matter."""
    scenario = truncate_scenario(scenario, divergence.height)
    symptom = list_symptoms(simulator.protocol, divergence)[0]
    groups = group_deviations(run_with_shadows(simulator, scenario).deviations, divergence.height)
    if symptom.is_fork:
        # Any change to an earlier or harmless output shifts the timing, which makes it look causal.
        groups = [group for group in groups if group[0].is_decisive] or groups
    else:
        groups.sort(key=lambda group: symptom.difference != group[0].behavior)
    if len(groups) > 1:
        for group in groups[: tuning.MAX_DIAGNOSIS_COUNT]:
            if is_causal(simulator, scenario, divergence.height, symptom, group):
                return group[0]
    return groups[0][0] if groups else None


def find_joining_clients(
    simulator: Simulator, scenario: Scenario, height: int, side: Side, excluded: set[str]
) -> set[str]:
    """Return the clients, other than `excluded`, with which the nodes of `side` still form a side."""
    clients = set()
    for name in sorted(set(simulator.client_names) - excluded):
        result = simulator.run(replace_client(scenario, side.nodes, name))
        sides = [other for each in result.divergences if each.height == height for other in each.sides]
        # Another client can propose another block, so the values themselves may have changed.
        if any(set(other.nodes) == set(side.nodes) for other in sides):
            clients.add(name)
    return clients


def find_correct_clients(simulator: Simulator, hit: Hit) -> set[str]:
    """Return the clients whose nodes all have the value that the plug-in's reference model computes."""
    formatter = simulator.protocol.create_formatter(hit.scenario)
    height, sides = hit.divergence.height, hit.divergence.sides
    expected: list[bytes | None] = []

    def observe_expected_value(run: Run, result: RunResult) -> RunResult:
        expected.append(formatter.compute_expected_value(MessageHistory(run.memory), height, sides[0].value))
        return result

    simulator.run(hit.scenario, observers=[observe_expected_value])
    wrong = {client for side in sides if side.value not in expected for client in side.clients}
    return {client for side in sides for client in side.clients} - wrong


def _attribute_execution(simulator: Simulator, hit: Hit) -> tuple[Symptom, set[str]]:
    """Return the side that the most other clients would not join, and the clients that would."""
    scenario, _, divergence = hit
    correct = find_correct_clients(simulator, hit)
    symptoms = [
        item
        for item in list_symptoms(simulator.protocol, divergence)
        if correct.isdisjoint(item.side.clients)
    ]
    # Shadows give the exact answer, since a substituted client can also change the schedule.
    for deviation in run_with_shadows(simulator, scenario).deviations:
        if not deviation.is_minority or deviation.height != divergence.height:
            continue
        for symptom in symptoms:
            is_on_side = deviation.node in symptom.side.nodes
            if is_on_side and deviation.behavior == symptom.difference:
                return symptom, set(deviation.clients)
    options = [(symptom, set(symptom.side.clients)) for symptom in symptoms]
    # A substitute changes the schedule, which can hide a thread race on the other side and leave a tie.
    can_break_tie = len(simulator.client_names) > 2 and not has_exact_shadows(simulator)
    for offset in range(tuning.SUBSTITUTION_SEED_COUNT if can_break_tie else 1):
        variant = structs.replace(scenario, seed=scenario.seed ^ offset)
        for symptom, clients in options:
            clients |= find_joining_clients(simulator, variant, divergence.height, symptom.side, clients)
        best = min(options, key=lambda option: len(option[1]))
        if all(clients == best[1] or len(clients) > len(best[1]) for _, clients in options):
            break
    return best


def create_cause(
    protocol: Protocol, scenario: Scenario, clients: tuple[str, ...], behavior: Behavior, *, is_fork: bool
) -> Cause:
    """Return the cause whose trigger is everything that the minimized `scenario` has."""
    trigger = create_trigger(describe_scenario(protocol, scenario))
    return Cause(
        compute_signature(clients, behavior, trigger, is_fork), "", clients, behavior, trigger, is_fork
    )


def derive_plain_fork_cause(simulator: Simulator, scenario: Scenario) -> Cause:
    """Return the cause of a fork in which shadows show no deviation that matters."""
    # A shadow is not compared after its first differing vote, so one client can still be at fault.
    clients = find_forking_clients(simulator, scenario)
    if (
        are_all_comparable(simulator)
        and has_exact_shadows(simulator)
        and clients in ((), simulator.client_names)
    ):
        # All builds act alike here, so they share the bug, or the protocol itself is unsafe.
        return create_cause(simulator.protocol, scenario, (), Behavior("fork"), is_fork=True)
    behavior = Behavior("fork" if clients else "mixed_fork")
    return create_cause(simulator.protocol, scenario, clients, behavior, is_fork=True)


def list_fork_violations(simulator: Simulator, hit: Hit) -> list[Violation]:
    """Return the violations at the height of `hit`, in time order, if it is a fork."""
    violations = hit.result.list_violations(hit.divergence.height)
    return violations if violations and list_symptoms(simulator.protocol, hit.divergence)[0].is_fork else []


def find_broken_rule(simulator: Simulator, hit: Hit, client: str) -> BrokenRule | None:
    """Return the first rule that `client` breaks in the fork `hit`."""
    violations = (item for item in list_fork_violations(simulator, hit) if item.client == client)
    return next((describe_violation(item) for item in violations), None)


def find_rule_key(simulator: Simulator, hit: Hit, client: str | None) -> tuple[str, str] | None:
    """Return the key of the first rule that `client` breaks in the fork `hit`."""
    broken_rule = find_broken_rule(simulator, hit, client) if client else None
    return broken_rule.get_key() if broken_rule else None


def measure_isolation(simulator: Simulator, minimal: Hit, *evidence_ranks: int) -> tuple[int, ...]:
    """Return a rank that is higher the less likely `minimal` needs a second bug.

    Each better form of a finding costs its replays, so counts are compared by their logarithms.
    """
    scenario, violation_count = minimal.scenario, len(list_fork_violations(simulator, minimal))
    return (
        -len(set(scenario.clients)),
        -violation_count,
        *evidence_ranks,
        -count_atoms(scenario.rules).bit_length(),
    )


def derive_outside_cause(simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
    """Return the cause of `minimal` without evidence from inside the builds.

    A trigger describes the input, and one bug has many. So it is kept only where there is no behavior.
    """
    scenario, _, divergence = minimal
    if violations := list_fork_violations(simulator, minimal):
        first = min(violations, key=lambda violation: violation.client != suspect)
        clients = tuple(sorted({first.client, *first.other_suspects}))
        return Cause(
            hash_keys(*clients, first.rule, first.variant, first.context),
            "",
            clients,
            find_behavior(simulator, minimal, first.client),
            is_fork=True,
            broken_rule=describe_violation(first),
            isolation=measure_isolation(simulator, minimal),
        )
    is_fork = list_symptoms(simulator.protocol, divergence)[0].is_fork
    if not is_fork:
        symptom, names = _attribute_execution(simulator, minimal)
        clients, behavior = tuple(sorted(names)), symptom.difference
    elif (
        (deviation := find_causal_deviation(simulator, scenario, divergence))
        and len(deviation.clients) <= len(deviation.other_clients)
        and is_faulty_client(simulator, scenario, deviation.client)
    ):
        clients, behavior = (deviation.client,), deviation.behavior.clear_restart()
    else:
        return derive_plain_fork_cause(simulator, scenario)
    return Cause(
        compute_signature(clients, behavior, Trigger(), is_fork), "", clients, behavior, is_fork=is_fork
    )


def find_behavior(simulator: Simulator, minimal: Hit, client: str) -> Behavior:
    """Return how `client`, which is at fault in `minimal`, behaves differently."""
    symptoms = list_symptoms(simulator.protocol, minimal.divergence)
    if not symptoms[0].is_fork:
        return next((item for item in symptoms if client in item.side.clients), symptoms[0]).difference
    deviations = (
        run_with_shadows(simulator, minimal.scenario).deviations if has_exact_shadows(simulator) else ()
    )
    votes = (deviation for deviation in deviations if deviation.client == client and deviation.is_consensus)
    groups = group_deviations(votes, minimal.divergence.height)
    return groups[0][0].behavior if groups else Behavior("fork")


def add_stake_share(simulator: Simulator, minimal: Hit, cause: Cause) -> Cause:
    """Return `cause`, if it is a fork's, with the share of the initial stake that its honest nodes hold."""
    if not cause.is_fork or not cause.clients:
        return cause
    scenario = minimal.scenario
    weights = simulator.protocol.get_initial_weights(scenario)
    honest = (node for node in range(len(weights)) if node not in scenario.byzantine)
    stake = sum(weights[node] for node in honest if scenario.clients[node] in cause.clients)
    return structs.replace(cause, stake_share=round(stake / max(1, sum(weights)), 4))
