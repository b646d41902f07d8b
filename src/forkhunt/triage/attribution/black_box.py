"""Attribution from outside the builds: by a broken safety rule, by shadows, or by substituting clients."""

from forkhunt.model.finding import Cause
from forkhunt.model.identity import hash_keys
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution.behaviors import derive_outside_cause, list_fork_violations
from forkhunt.triage.attribution.interface import Classification
from forkhunt.triage.minimize.goals import DivergenceGoal


def list_outside_classes(simulator: Simulator, hit: Hit) -> dict[str, str | None]:
    """Return the suspect by class: one for each client's first violation, or else one for the symptom."""
    if violations := {item.client: item for item in reversed(list_fork_violations(simulator, hit))}:
        return {hash_keys(client, item.rule, item.variant): client for client, item in violations.items()}
    symptom = list_symptoms(simulator.protocol, hit.divergence)[0]
    return {hash_keys(() if symptom.is_fork else symptom.side.clients, symptom.difference.label): None}


class BlackBoxAttribution:
    """Implements `Attribution`. Its evidence explains no hit before minimization."""

    def classify_hit(self, simulator: Simulator, hit: Hit) -> Classification:
        return Classification(None, list_outside_classes(simulator, hit))

    def create_goal(self, simulator: Simulator, hit: Hit, suspect: str | None) -> DivergenceGoal:
        return DivergenceGoal(simulator, hit, suspect)

    def diagnose_hit(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
        return derive_outside_cause(simulator, minimal, suspect)
