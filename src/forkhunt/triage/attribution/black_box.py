"""Attribution from outside the builds: by a broken safety rule, by shadows, or by substituting clients."""

from forkhunt.model.finding import Cause
from forkhunt.model.identity import hash_keys
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution.behaviors import derive_outside_cause, list_fork_violations
from forkhunt.triage.attribution.interface import Classification
from forkhunt.triage.minimize.goals import DivergenceGoal


class BlackBoxAttribution:
    """Implements `Attribution`. Its evidence explains no hit before minimization."""

    def classify_hit(self, simulator: Simulator, hit: Hit) -> Classification:
        violations = list_fork_violations(simulator, hit)
        classes = {hash_keys(item.client, item.rule, item.variant): item.client for item in violations}
        symptom = list_symptoms(simulator.protocol, hit.divergence)[0]
        symptom_class = hash_keys(() if symptom.is_fork else symptom.side.clients, symptom.difference.label)
        return Classification(None, classes or {symptom_class: None})

    def create_goal(self, simulator: Simulator, hit: Hit, suspect: str | None) -> DivergenceGoal:
        return DivergenceGoal(simulator, hit, suspect)

    def diagnose_hit(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
        return derive_outside_cause(simulator, minimal, suspect)
