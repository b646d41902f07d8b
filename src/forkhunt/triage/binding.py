"""Maps the clients of a scenario that ran on earlier builds to the builds of another campaign."""

from collections.abc import Mapping

from msgspec import structs

from forkhunt.model.scenario import Crash, Scenario

# From an earlier client name to a current one.
Binding = dict[str, str]


def _complete_binding(partial: Binding, old_names: list[str], new_names: list[str]) -> Binding:
    """Give each unbound name the build with the fewest roles, so that different builds still meet."""
    binding = dict(partial)
    for name in old_names:
        if name not in binding:
            binding[name] = min(new_names, key=list(binding.values()).count)
    return binding


def list_bindings(old_digests: Mapping[str, str], new_digests: Mapping[str, str]) -> list[Binding]:
    """Return every binding under which an earlier scenario has to run again.

    The first follows digests, so that a build keeps its role under any name, and the second follows names.
    A build with a new name and a new digest can be the successor of any client, so it takes each role.
    """
    old_names, new_names = sorted(old_digests), sorted(new_digests)
    names_by_digest = {digest: name for name, digest in new_digests.items()}
    by_digest = {old: names_by_digest[key] for old, key in old_digests.items() if key in names_by_digest}
    by_name = {name: name for name in old_names if name in new_digests}
    bindings = [
        _complete_binding(partial, old_names, new_names)
        for partial in (by_name | by_digest, by_digest | by_name)
    ]
    base = bindings[0]
    for new_name in new_names:
        if new_name not in by_name and new_name not in by_digest.values():
            for old_name in old_names:
                displaced = {other: base[old_name] for other in old_names if base[other] == new_name}
                bindings.append(base | displaced | {old_name: new_name})
    return [binding for index, binding in enumerate(bindings) if binding not in bindings[:index]]


def bind_scenario(scenario: Scenario, binding: Binding) -> Scenario:
    """Return `scenario` with the current client names."""
    rules = tuple(
        structs.replace(rule, client=binding[rule.client])
        if isinstance(rule, Crash) and rule.client
        else rule
        for rule in scenario.rules
    )
    return structs.replace(scenario, clients=tuple(binding[name] for name in scenario.clients), rules=rules)
