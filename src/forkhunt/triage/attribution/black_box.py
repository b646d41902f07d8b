"""Attribution from outside the builds: by a broken safety rule, by shadows, or by substituting clients."""

from collections.abc import Sequence

from msgspec import structs

from forkhunt.model.behavior import Behavior
from forkhunt.model.blame import Blame
from forkhunt.model.evidence import BrokenRule, describe_violation
from forkhunt.model.finding import Cause
from forkhunt.model.identity import compute_signature, hash_keys
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import MAX_HEIGHTS, Scenario
from forkhunt.model.triggers import Trigger, create_trigger, describe_scenario
from forkhunt.model.violation import Violation
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.input_traces.variation import NodeVariation
from forkhunt.observers.symptoms import Symptom, list_symptoms
from forkhunt.simulator.oracle import Side
from forkhunt.simulator.releases import are_all_comparable
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import (
    find_behavior,
    find_causal_deviation,
    find_correct_clients,
    has_isolated_form,
    list_fork_violations,
    list_needed_violations,
    measure_isolation,
)
from forkhunt.triage.attribution.interface import Classification
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.minimize.goals import DivergenceGoal
from forkhunt.triage.substitution import (
    find_forking_clients,
    has_exact_shadows,
    is_faulty_client,
    replace_client,
)


def list_outside_classes(simulator: Simulator, hit: Hit) -> dict[str, str | None]:
    """Return the suspect by class: one for each client's first violation, or else one for the symptom."""
    if violations := {item.client: item for item in reversed(list_fork_violations(simulator, hit))}:
        return {hash_keys(client, item.rule, item.variant): client for client, item in violations.items()}
    symptom = list_symptoms(simulator.protocol, hit.divergence)[0]
    return {hash_keys(() if symptom.is_fork else symptom.side.clients, symptom.difference.label): None}


def reduce_broken_rule(simulator: Simulator, scenario: Scenario, violation: Violation) -> BrokenRule:
    """Return the rule of `violation`, without the conditions that experiments on its node rule out."""
    variation = NodeVariation(simulator, scenario, violation.node, violation.time_ms)
    return describe_violation(simulator.protocol.reduce_violation(scenario, violation, variation.replay_node))


def find_reduced_rule(simulator: Simulator, hit: Hit, client: str | None) -> BrokenRule | None:
    """Return `reduce_broken_rule` of the first violation of `client` that the fork `hit` can need."""
    violations = (item for item in list_needed_violations(simulator, hit) if item.client == client)
    return next((reduce_broken_rule(simulator, hit.scenario, violation) for violation in violations), None)


class BlackBoxAttribution:
    """Implements `Attribution`. Its evidence explains no hit before minimization."""

    def __init__(self, known_causes: Sequence[Cause] = ()) -> None:
        self._known_causes = known_causes

    def classify_hit(self, simulator: Simulator, hit: Hit) -> Classification:
        violations, needed = list_fork_violations(simulator, hit), list_needed_violations(simulator, hit)
        classes: dict[str, str | None] = {}
        for client, violation in {item.client: item for item in reversed(needed)}.items():
            rule = self._find_covering_rule(client, reduce_broken_rule(simulator, hit.scenario, violation))
            # A hit with one violation is the likeliest to need no second bug.
            classes[hash_keys(client, *rule.get_key(), rule.context, len(violations) == 1)] = client
        return Classification(None, classes or list_outside_classes(simulator, hit))

    def create_goal(self, simulator: Simulator, hit: Hit, suspect: str | None) -> DivergenceGoal:
        if (expected := find_reduced_rule(simulator, hit, suspect)) is None:
            return DivergenceGoal(simulator, hit, suspect)
        violation_count = len(list_fork_violations(simulator, hit))

        def check_hit(smaller: Hit) -> Hit | None:
            if len(list_fork_violations(simulator, smaller)) > violation_count:
                return None
            needed = tuple(list_needed_violations(simulator, smaller))
            isolated = smaller._replace(result=smaller.result._replace(violations=needed))
            # Another run would discard the checkpoints of a large one.
            if smaller.result.event_count >= tuning.LARGE_EVENT_COUNT:
                return isolated
            actual = find_reduced_rule(simulator, smaller, suspect)
            return isolated if actual and actual.covers(expected) else None

        return DivergenceGoal(simulator, hit, suspect, check_hit)

    def _find_covering_rule(self, client: str, rule: BrokenRule) -> BrokenRule:
        """Return the rule with the fewest conditions that covers `rule`: a known one, or else itself."""
        known = (cause.broken_rule for cause in self._known_causes if client in cause.clients)
        covering = (other for other in (*known, rule) if other and other.covers(rule))
        return min(covering, key=lambda other: (len(other.context), other.context, other.get_key()))

    def diagnose_hit(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
        if violation := self._choose_violation(simulator, minimal, suspect):
            return create_rule_cause(simulator, minimal, violation)
        return derive_outside_cause(simulator, minimal, suspect)

    def _choose_violation(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Violation | None:
        """Of several needed violations, blame one whose bug is known to fork alone. All give reports."""
        violations = sorted(
            list_needed_violations(simulator, minimal), key=lambda item: item.client != suspect
        )
        sufficient = [cause for cause in self._known_causes if has_isolated_form(cause)]
        for violation in violations if len(violations) > 1 and sufficient else ():
            rule = reduce_broken_rule(simulator, minimal.scenario, violation)
            known_rules = (cause.broken_rule for cause in sufficient if violation.client in cause.clients)
            if any(known and known.covers(rule) for known in known_rules):
                return violation
        return next(iter(violations), None)


def _find_joining_clients(
    simulator: Simulator, scenario: Scenario, height: int, side: Side, excluded: set[str]
) -> set[str]:
    """Return the clients, other than `excluded`, with which the nodes of `side` still form a side."""
    clients = set()
    for name in sorted(set(simulator.client_names) - excluded):
        result = simulator.run(replace_client(scenario, side.nodes, name))
        sides = [other for item in result.divergences if item.height == height for other in item.sides]
        # Another client can propose another block, so the values themselves may have changed.
        if any(set(other.nodes) == set(side.nodes) for other in sides):
            clients.add(name)
    return clients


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
    offsets = range(tuning.SUBSTITUTION_SEED_COUNT if can_break_tie else 1)
    for offset in take_within_work(offsets, tuning.MAX_MINIMIZATION_WORK):
        variant = structs.replace(scenario, seed=scenario.seed ^ offset)
        for symptom, clients in options:
            clients |= _find_joining_clients(simulator, variant, divergence.height, symptom.side, clients)
        best = min(options, key=lambda option: len(option[1]))
        if all(clients == best[1] or len(clients) > len(best[1]) for _, clients in options):
            break
    if not simulator.protocol.has_connections:
        return best
    # A daemon has no reference model, so nothing tells sides with equally many builds apart.
    return best[0], set().union(*(clients for _, clients in options if len(clients) == len(best[1])))


def _create_trigger_cause(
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
    forking = find_forking_clients(simulator, scenario)
    # If all builds act alike here, they share the bug, or the protocol itself is unsafe.
    is_shared = (
        are_all_comparable(simulator)
        and has_exact_shadows(simulator)
        and forking in ((), simulator.client_names)
    )
    behavior = Behavior("fork" if forking or is_shared else "mixed_fork")
    cause = _create_trigger_cause(
        simulator.protocol, scenario, () if is_shared else forking, behavior, is_fork=True
    )
    return cause.replace_blame(Blame("substitution", forking)) if forking else cause


def create_rule_cause(simulator: Simulator, minimal: Hit, violation: Violation) -> Cause:
    """Return the cause of the fork `minimal`, for which `violation` is to blame."""
    clients = tuple(sorted({violation.client, *violation.other_suspects}))
    rule = reduce_broken_rule(simulator, minimal.scenario, violation)
    return Cause(
        hash_keys(*clients, *rule.get_key(), rule.context),
        "",
        clients,
        find_behavior(simulator, minimal, violation.client),
        is_fork=True,
        broken_rule=rule,
        isolation=tuple(measure_isolation(simulator, minimal, len(rule.context))),
    )


def derive_outside_cause(simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
    """Return the cause of `minimal` without evidence from inside the builds.

    A trigger describes the input, and one bug has many. So it is kept only where there is no behavior.
    """
    scenario, _, divergence = minimal
    # Nodes go on while another lags. In a cluster of one build, the run could end before that height.
    scenario = structs.replace(scenario, heights=min(max(scenario.heights, divergence.height), MAX_HEIGHTS))
    if violations := list_fork_violations(simulator, minimal):
        return create_rule_cause(simulator, minimal, min(violations, key=lambda item: item.client != suspect))
    is_fork = list_symptoms(simulator.protocol, divergence)[0].is_fork
    if not is_fork:
        symptom, names = _attribute_execution(simulator, minimal._replace(scenario=scenario))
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
