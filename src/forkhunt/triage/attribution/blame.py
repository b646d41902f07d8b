"""Decides which builds a finding names. The rule for reports is the same (model/blame.py).

A diagnosis starts from the build that differs from most others. That only selects where to look.
"""

from collections.abc import Collection, Iterator
from typing import NamedTuple

from msgspec import structs

from forkhunt.model.behavior import Behavior
from forkhunt.model.blame import Blame, BlameBasis, decide_blame
from forkhunt.model.finding import Cause
from forkhunt.model.identity import compute_signature
from forkhunt.model.scenario import Crash
from forkhunt.observers.symptoms import find_similar_divergence, is_fork
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import (
    find_behavior,
    list_fork_violations,
    list_needed_violations,
    list_wrong_sides,
)
from forkhunt.triage.attribution.black_box import create_rule_cause
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.substitution import is_diverging_alone, list_scenario_clients, substitute_client


class _Faults(NamedTuple):
    """`basis` shows a fault in each of `groups`. Several builds in one group are alternatives."""

    basis: BlameBasis
    groups: list[set[str]]

    @property
    def culprits(self) -> set[str]:
        return {name for group in self.groups if len(group) == 1 for name in group}


def _list_node_builds(hit: Hit, node: int) -> set[str]:
    """Return the builds that `node` ran. An earlier one can have written wrong files for a later one."""
    rules = (hit.scenario.rules[index] for index in hit.result.fired_rules)
    upgrades = {
        rule.client for rule in rules if isinstance(rule, Crash) and rule.client and node in rule.nodes
    }
    return {hit.scenario.clients[node], *upgrades}


def _list_contradictions(simulator: Simulator, hit: Hit) -> Iterator[set[str]]:
    result, (height, sides) = hit.result, hit.divergence
    nodes = {item.node for item in result.contradictions if item.height <= height}
    nodes &= {node for side in sides for node in side.nodes}
    # If the other nodes diverge too, a correct node that restarts can have followed the other branch.
    forks = (item for item in (*result.divergences, *result.over_budget_forks) if item.height <= height)
    if all(sum(not nodes.issuperset(side.nodes) for side in fork.sides) <= 1 for fork in forks):
        yield from (_list_node_builds(hit, node) for node in sorted(nodes))
    if not is_fork(simulator.protocol, hit.divergence):
        # One decision has one value, so two nodes of one build contradict each other as well.
        builds = [[_list_node_builds(hit, node) for node in side.nodes] for side in sides]
        for name in simulator.client_names:
            if sum({name} in side for side in builds) > 1:
                yield {name}


def _find_faults(simulator: Simulator, hit: Hit) -> _Faults | None:
    """Return the strongest evidence in the run of `hit` itself."""
    if violations := list_fork_violations(simulator, hit):
        return _Faults("broken_rule", [{item.client, *item.other_suspects} for item in violations])
    if sides := list_wrong_sides(simulator, hit):
        return _Faults(
            "reference_model", [_list_node_builds(hit, node) for side in sides for node in side.nodes]
        )
    groups = list(_list_contradictions(simulator, hit))
    return _Faults("contradiction", groups) if groups else None


def _select_culprits(hit: Hit, cause: Cause, faults: _Faults) -> Blame:
    """Of several faults, return the one that `cause` describes, if there is one."""
    named = set(cause.clients)
    # A diagnosis compares the builds on the node's own files, which separates its alternatives.
    inspected = {cause.evidence.client} & set().union(*faults.groups) if cause.evidence else set()
    if convicted := named & faults.culprits or inspected:
        # A diagnosis names a build outside the run only if it acts as the culprit does.
        return Blame(faults.basis, tuple(sorted(convicted | (named - list_scenario_clients(hit.scenario)))))
    if named in faults.groups:
        return decide_blame({}, named)
    return decide_blame({faults.basis: faults.culprits}, set().union(*faults.groups))


def _run_substitutions(simulator: Simulator, hit: Hit, cause: Cause) -> Blame:
    """Return the builds of `cause` that diverge in a cluster of their own."""
    suspects = list_scenario_clients(hit.scenario)
    if cause.blame == "substitution":
        return Blame(cause.blame, cause.clients)
    if len(suspects) == 1:
        return decide_blame({"substitution": suspects}, suspects)
    # Most differences in execution are deterministic, and no seed shows those within one build.
    seed_count = tuning.SUBSTITUTION_SEED_COUNT if cause.is_fork else tuning.SEED_COUNT
    culprits = [
        name for name in cause.clients if is_diverging_alone(simulator, hit.scenario, name, seed_count)
    ]
    return decide_blame({"substitution": culprits}, suspects.union(cause.clients))


def add_blame(simulator: Simulator, hit: Hit, cause: Cause) -> Cause:
    """Return `cause`, which is the diagnosis of `hit`, with the builds that the evidence names."""
    faults = _find_faults(simulator, hit)
    blame = _select_culprits(hit, cause, faults) if faults else _run_substitutions(simulator, hit, cause)
    if blame.culprits and cause.behavior.kind == "mixed_fork":
        cause = structs.replace(cause, behavior=Behavior("fork"))
    if cause.clients and set(cause.clients).isdisjoint(blame.clients):
        return _derive_cause(simulator, hit, cause, blame)
    return cause.replace_blame(blame)


def _derive_cause(simulator: Simulator, hit: Hit, refuted: Cause, blame: Blame) -> Cause:
    """Return the cause of `hit` without the diagnosis `refuted`, which is of a build outside `blame`."""
    if violations := list_needed_violations(simulator, hit):
        cause = create_rule_cause(simulator, hit, violations[0])
        return cause.replace_blame(Blame("undecided" if cause.clients[1:] else "broken_rule", cause.clients))
    behavior, trigger = find_behavior(simulator, hit, blame.clients[0]), refuted.trigger
    signature = compute_signature(blame.clients, behavior, trigger, refuted.is_fork)
    return Cause(signature, "", blame.clients, behavior, trigger, refuted.is_fork, blame=blame.basis)


def _has_same_fault(simulator: Simulator, hit: Hit, culprit: str, name: str) -> bool:
    """Test whether the build `name` is at fault in `hit` if it replaces `culprit`."""
    scenario = substitute_client(hit.scenario, culprit, name)
    variants = (structs.replace(scenario, seed=scenario.seed ^ offset) for offset in range(tuning.SEED_COUNT))
    for variant in take_within_work(variants, tuning.MIN_MINIMIZATION_WORK):
        result = simulator.run(variant)
        if divergence := find_similar_divergence(simulator.protocol, result, hit.divergence):
            faults = _find_faults(simulator, Hit(variant, result, divergence))
            if name in (faults.culprits if faults else ()) or list_scenario_clients(variant) == {name}:
                return True
    return False


def extend_blame(simulator: Simulator, hit: Hit, blame: Blame, candidates: Collection[str]) -> Blame:
    """Return `blame` with those of `candidates` that have the fault of `hit` too. They need no node in it."""
    others = [name for name in candidates if name in simulator.client_names and name not in blame.clients]
    if blame.culprits:
        others = [name for name in others if _has_same_fault(simulator, hit, blame.culprits[0], name)]
    return blame._replace(clients=tuple(sorted({*blame.clients, *others})))
