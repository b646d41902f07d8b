"""Tells a divergence from a description whose values differ between equal, undisturbed nodes."""

from msgspec import structs

from forkhunt.model.scenario import Submit
from forkhunt.simulator.result import Hit, SelfDisagreement
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.substitution import create_uniform_scenario


def find_self_disagreement(simulator: Simulator, hit: Hit) -> SelfDisagreement | None:
    """Repeat the workload of `hit` without faults, on each build of its smallest side alone.

    Only a description can choose a value that is no function of the height. A plug-in's values are fixed.
    """
    if not simulator.protocol.has_connections:
        return None
    workload = tuple(rule for rule in hit.scenario.rules if isinstance(rule, Submit))
    faultless = structs.replace(hit.scenario, rules=workload, byzantine=(), twins=())
    for client in min(hit.divergence.sides, key=lambda side: len(side.nodes)).clients:
        scenario = create_uniform_scenario(faultless, client)
        if divergences := simulator.run(scenario).divergences:
            return SelfDisagreement(client, scenario, divergences)
    return None
