"""Maps the clients of a scenario that ran on earlier builds to the builds of another campaign."""

import math
from collections.abc import Mapping, Sequence
from functools import lru_cache

import msgspec
from msgspec import structs

from forkhunt.files.build_settings import read_settings
from forkhunt.model.build import Build
from forkhunt.model.description import MAX_VARIANTS
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.model.scenario_validation import validate_clients
from forkhunt.model.upgrades import Upgrade, list_intended_upgrades, restrict_upgrades
from forkhunt.simulator.releases import list_declared_upgrades
from forkhunt.simulator.simulator import Simulator

# From an earlier client name, which is a role in a scenario, to a current one.
Binding = dict[str, str]


def complete_binding(partial: Binding, old_names: Sequence[str], new_names: Sequence[str]) -> Binding:
    """Give each unbound name the build with the fewest roles, so that different builds still meet."""
    binding = dict(partial)
    for name in old_names:
        if name not in binding:
            binding[name] = min(new_names, key=list(binding.values()).count)
    return binding


def list_bindings(old_digests: Mapping[str, str], new_digests: Mapping[str, str]) -> list[Binding]:
    """Return every binding under which an earlier scenario has to run again.

    The first follows digests, and the second names. A name does not prove which client a build is, so
    unless the digests are the same, every build also takes every role.
    """
    old_names, new_names = (
        sorted(digests, key=digests.__getitem__) for digests in (old_digests, new_digests)
    )
    names_by_digest = {digest: name for name, digest in new_digests.items()}
    by_digest = {old: names_by_digest[key] for old, key in old_digests.items() if key in names_by_digest}
    by_name = {name: name for name in old_names if name in new_digests}
    bindings = [
        complete_binding(partial, old_names, new_names)
        for partial in (by_name | by_digest, by_digest | by_name)
    ]
    if set(old_digests.values()) != names_by_digest.keys():
        order = list(dict.fromkeys([*map(bindings[0].__getitem__, old_names), *new_names]))
        for offset in range(len(order)):
            first, *others = rotated = order[offset:] + order[:offset]
            if len(rotated) >= len(old_names):
                bindings.append(dict(zip(old_names, rotated, strict=False)))
            else:
                bindings += (
                    complete_binding({old: first}, old_names, others or rotated) for old in old_names
                )
    return [binding for index, binding in enumerate(bindings) if binding not in bindings[:index]]


def apply_binding(scenario: Scenario, binding: Binding) -> Scenario:
    """Return `scenario` with the client names of `binding`. The caller must restrict its upgrades."""
    rules = tuple(
        structs.replace(rule, client=binding[rule.client])
        if isinstance(rule, Crash) and rule.client
        else rule
        for rule in scenario.rules
    )
    return structs.replace(scenario, clients=tuple(binding[name] for name in scenario.clients), rules=rules)


def bind_scenario(
    simulator: Simulator, old_digests: Mapping[str, str], scenario: Scenario, bindings: Sequence[Binding]
) -> dict[Scenario, Binding]:
    """Return the variants of `scenario` under `bindings`, and under those that keep one of its upgrades."""
    validate_clients(scenario, old_digests)
    counterparts = {
        upgrade: _list_counterparts(simulator, old_digests, upgrade)
        for upgrade in sorted(list_intended_upgrades(scenario))
    }
    upgrading = (
        bindings[0] | dict(zip(upgrade, counterpart, strict=True))
        for upgrade in counterparts
        for counterpart in counterparts[upgrade]
    )
    allowed = {pair for pairs in counterparts.values() for pair in pairs}

    def is_same_upgrade(binding: Binding, upgrade: Upgrade) -> bool:
        return (binding[upgrade[0]], binding[upgrade[1]]) in counterparts[upgrade] and all(
            binding[name] == name or simulator.digests[binding[name]] == old_digests[name] for name in upgrade
        )

    variants: dict[Scenario, Binding] = {}
    for binding in (*bindings, *upgrading):
        variant = apply_binding(scenario, binding)
        # With the old names or builds, upgrades without a fixed order run as they did.
        if not all(is_same_upgrade(binding, upgrade) for upgrade in counterparts):
            variant = restrict_upgrades(variant, allowed)
        for configured in _list_configurations(simulator, variant):
            variants.setdefault(configured, binding)
    return variants


def list_allowed_upgrades(
    simulator: Simulator, old_digests: Mapping[str, str], scenario: Scenario
) -> set[Upgrade]:
    """Return the current pairs between which a variant of the old `scenario` may restart a node."""
    return {
        pair
        for item in list_intended_upgrades(scenario)
        for pair in _list_counterparts(simulator, old_digests, item)
    }


@lru_cache(maxsize=256)
def _count_daemon_variants(build: Build) -> int:
    description = read_settings(build).daemon
    return max(1, len(description.variants) if description else 0)


def _list_configurations(simulator: Simulator, scenario: Scenario) -> list[Scenario]:
    """Return `scenario` with each of a described daemon's `variants`: its index is into an older list."""
    count = min(math.lcm(*map(_count_daemon_variants, simulator.builds.values())), MAX_VARIANTS)
    if count == 1:
        return [scenario]
    genesis = scenario.genesis or msgspec.convert({}, simulator.protocol.genesis_type)
    others = (
        structs.replace(genesis, variant=(genesis.variant + offset) % count) for offset in range(1, count)
    )
    return [scenario, *(structs.replace(scenario, genesis=other) for other in others)]


def _list_counterparts(
    simulator: Simulator, old_digests: Mapping[str, str], upgrade: Upgrade
) -> list[Upgrade]:
    """Return the current pairs with the digests or the names of `upgrade`, and those that are declared."""
    digests, (source, target) = simulator.digests, upgrade
    names_by_digest = {digest: name for name, digest in digests.items()}
    pairs = []
    if all(old_digests[name] in names_by_digest for name in upgrade):
        pairs.append((names_by_digest[old_digests[source]], names_by_digest[old_digests[target]]))
    declared = list_declared_upgrades(simulator)
    # A name can have moved to a build that had another role.
    others = set(old_digests.values()) - {old_digests[target]}
    if (
        digests.keys() >= {source, target}
        and all({source, target}.isdisjoint(pair) for pair in declared)
        and digests[source] not in others - {old_digests[source]}
        and digests[target] not in others
    ):
        pairs.append(upgrade)
    return pairs + declared
