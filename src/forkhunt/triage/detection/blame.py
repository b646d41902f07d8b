"""Decides which builds a report names. The rule for findings is the same (model/blame.py)."""

import math
from functools import cache
from itertools import chain, product

from forkhunt.model.behavior import Deviation, ValueDifference
from forkhunt.model.blame import Blame, decide_blame
from forkhunt.model.finding import Report
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import NO_HEIGHT, Violation
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.result import ClientFailure, SelfDisagreement
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.detection.reports import ReportEvidence
from forkhunt.triage.detection.stalls import Stall
from forkhunt.triage.faults import Fault, group_faults, list_node_faults, list_run_faults
from forkhunt.triage.substitution import create_uniform_scenario, replace_client


def _blame_comparison(
    simulator: Simulator, scenario: Scenario, difference: Deviation | ValueDifference
) -> Blame:
    """Put each build on the node of `difference`, and look for a fault of its own that explains it.

    Faults at that height decide first, and then those at earlier heights. One after the deviation counts
    last, and only as a wrong value or in a build that replaces the node's, which has other timing. If both
    sides have a fault, the smaller is named, because the report is about its output.
    """
    node, sides = difference.node, sorted((difference.clients, difference.other_clients), key=len)
    end_ms = difference.time_ms if isinstance(difference, Deviation) else math.inf

    @cache
    def list_faults(name: str) -> list[Fault]:
        variant = replace_client(scenario, (node,), name)
        return [
            item
            for item in list_node_faults(simulator, variant, node, difference.height)
            if item.client == name
        ]

    def rank_fault(fault: Fault) -> int | None:
        if fault.time_ms <= end_ms:
            return int(fault.height not in (difference.height, NO_HEIGHT))
        return 2 if fault.client != scenario.clients[node] or fault.basis == "reference_model" else None

    for rank, side in product(range(3), sides):
        if faults := [fault for name in side for fault in list_faults(name) if rank_fault(fault) == rank]:
            return decide_blame(group_faults(faults), side)
    return decide_blame({}, chain(*sides))


def assign_blame(simulator: Simulator, scenario: Scenario, evidence: ReportEvidence) -> Blame:
    """Return the blame for `evidence`, which a run of `scenario` shows."""
    match evidence:
        case Violation(client=client, other_suspects=others):
            return decide_blame({} if others else {"broken_rule": [client]}, (client, *others))
        case Finalization():
            return Blame("contradiction", (evidence.client,))
        case ClientFailure():
            return Blame("failure", (evidence.client,))
        case SelfDisagreement():
            return Blame("substitution", (evidence.client,))
        case Stall():
            return Blame(evidence.blame, evidence.suspects)
        case Divergence():
            suspects = (name for side in evidence.sides for name in side.clients)
            return decide_blame(group_faults(list_run_faults(simulator, scenario)), suspects)
        case _:
            return _blame_comparison(simulator, scenario, evidence)


def is_blame_kept(simulator: Simulator, scenario: Scenario, report: Report, evidence: ReportEvidence) -> bool:
    """Test whether `evidence` in `scenario`, which is a reduction, still concerns the builds of `report`."""
    if report.blame is None:
        return True
    if isinstance(evidence, Stall):
        # The full experiments cost too much for every reduction.
        if report.blame == "substitution":
            alone = create_uniform_scenario(scenario, report.culprits[0])
            return simulator.run(alone).ending != "finished"
        faults = list_run_faults(simulator, scenario) if report.culprits else ()
        return not report.culprits or any(fault.client in report.culprits for fault in faults)
    if not isinstance(evidence, Deviation | ValueDifference | Divergence):
        return True
    if not report.culprits and not isinstance(evidence, Divergence):
        return {*evidence.clients, *evidence.other_clients} <= set(report.suspects)
    return not report.culprits or not set(report.culprits).isdisjoint(
        assign_blame(simulator, scenario, evidence).culprits
    )
