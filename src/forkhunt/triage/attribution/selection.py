"""Chooses the source of evidence for a set of builds."""

from collections.abc import Mapping, Sequence

from msgspec import structs

from forkhunt.model.finding import Cause
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution.black_box import BlackBoxAttribution, find_reduced_rule
from forkhunt.triage.attribution.interface import Attribution
from forkhunt.triage.attribution.white_box import WhiteBoxAttribution
from forkhunt.triage.causes.inspector import get_inspectors


class _ReleaseAttribution(BlackBoxAttribution):
    """Only releases of one client are comparable, so outside evidence must name that client first."""

    def __init__(self, attributions: Mapping[str, Attribution], known_causes: Sequence[Cause]) -> None:
        super().__init__(known_causes)
        self._attributions = attributions

    def diagnose_hit(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
        client = suspect or list_symptoms(simulator.protocol, minimal.divergence)[0].side.clients[0]
        cause = self._attributions.get(client, BlackBoxAttribution()).diagnose_hit(
            simulator, minimal, suspect
        )
        if cause.evidence is None:
            return cause
        return structs.replace(
            cause, broken_rule=find_reduced_rule(simulator, minimal, cause.evidence.client)
        )


def create_attribution(simulator: Simulator, known_causes: Sequence[Cause]) -> Attribution:
    """Return the best source of evidence that the builds of `simulator` allow."""
    inspectors = get_inspectors(simulator)
    first = inspectors.get(simulator.client_names[0])
    if first and len(first.runtimes) == len(simulator.runtimes):
        return WhiteBoxAttribution(first, known_causes)
    return _ReleaseAttribution(
        {client: WhiteBoxAttribution(inspector, known_causes) for client, inspector in inspectors.items()},
        known_causes,
    )
