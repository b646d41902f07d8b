"""Decides whether a known cause explains a divergence: from inside the builds, or else by its trigger."""

from collections.abc import Sequence

from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Scenario
from forkhunt.model.triggers import describe_scenario, match_trigger, remove_rules
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.observers.symptoms import are_related, find_symptom, list_symptoms
from forkhunt.observers.tapes.recording import Tape
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution import find_joining_clients, truncate_scenario
from forkhunt.triage.causes.inspector import Inspector, get_inspector
from forkhunt.triage.causes.matching import CauseMatch, Matcher
from forkhunt.triage.substitution import is_explained


def _needs_trigger(simulator: Simulator, hit: Hit, cause: Cause) -> bool:
    """Test whether the client of `cause` has a related symptom in `hit`, which ends without the trigger."""
    protocol, scenario = simulator.protocol, truncate_scenario(hit.scenario, hit.divergence.height)
    symptoms = list_symptoms(protocol, hit.divergence)
    # A side with fewer clients than that of the cause is the one that differs.
    own = (each for each in symptoms if len(each.side.clients) == len(symptoms[0].side.clients))
    related = (each for each in own if are_related(each.difference, cause.behavior))
    symptom = next((each for each in related if set(each.side.clients) <= set(cause.clients)), None)
    indexes = match_trigger(cause.trigger, describe_scenario(protocol, scenario))
    if symptom is None or indexes is None:
        return False
    # If another client would join the side, another side is wrong. Those present have shown that they do not.
    present = {name for each in symptoms for name in each.side.clients}.union(cause.clients)
    if find_joining_clients(simulator, scenario, hit.divergence.height, symptom.side, present):
        return False
    result = simulator.run(remove_rules(scenario, indexes)) if indexes else None
    return result is None or find_symptom(protocol, result, hit.divergence.height, symptom) is None


def list_trigger_matches(simulator: Simulator, hit: Hit, causes: Sequence[Cause]) -> list[Cause]:
    """Return the `causes` that explain `hit` by what can be seen from outside the builds."""
    protocol, height = simulator.protocol, hit.divergence.height
    is_fork = list_symptoms(protocol, hit.divergence)[0].is_fork
    causes = [cause for cause in causes if cause.is_fork == is_fork]
    if not is_fork:
        return [cause for cause in causes if _needs_trigger(simulator, hit, cause)]
    scenario = truncate_scenario(hit.scenario, height)
    features = describe_scenario(protocol, scenario)
    causes = [cause for cause in causes if match_trigger(cause.trigger, features) is not None]
    if not causes or not protocol.has_comparable_outputs:
        return [cause for cause in causes if is_explained(simulator, scenario, cause)]
    deviations = run_with_shadows(simulator, scenario).deviations
    decisive = [each for each in deviations if each.is_decisive and each.height == height]
    if not decisive:
        plain = (cause for cause in causes if cause.behavior.kind in ("fork", "mixed_fork"))
        return [cause for cause in plain if not cause.clients or is_explained(simulator, scenario, cause)]
    minority = (each for each in decisive if len(each.clients) <= len(each.other_clients))
    behaviors = {((each.client,), each.behavior.clear_restart()) for each in minority}
    return [cause for cause in causes if (cause.clients, cause.behavior.clear_restart()) in behaviors]


class DuplicateFinder:
    """Tests the hits of one work unit against `known_causes`."""

    def __init__(self, simulator: Simulator, known_causes: Sequence[Cause]) -> None:
        self._inspector = inspector = get_inspector(simulator)
        self._matcher = inspector and Matcher(inspector, known_causes)
        # Those of other builds, of native builds, and of a protocol without comparable outputs.
        self._outside_causes = [
            cause for cause in known_causes if not (inspector and inspector.get_evidence(cause))
        ]
        # The divergences of one run share its tapes.
        self._recorded: tuple[Simulator, Scenario, list[Tape]] | None = None
        self._earlier_cause: Cause | None = None

    def _match_differences(
        self, simulator: Simulator, hit: Hit, inspector: Inspector, matcher: Matcher
    ) -> CauseMatch | None:
        if self._recorded is None or self._recorded[:2] != (simulator, hit.scenario):
            self._recorded = simulator, hit.scenario, inspector.record_tapes(simulator, hit.scenario)
            self._earlier_cause = None
        symptoms = list_symptoms(simulator.protocol, hit.divergence)
        differences = inspector.list_differences(simulator, hit, self._recorded[2])
        behaviors = [symptom.difference for symptom in symptoms]
        found = [
            matcher.match_exactly(each) or matcher.match_loosely(each, behaviors) for each in differences
        ]
        matches = [match for match in found if match]
        unmatched = [each for each, match in zip(differences, found, strict=True) if not match]
        if matches and all(each.kind != "execution" for each in unmatched):
            # Next to a known bug that can cause the fork, another difference is usually harmless.
            best = min(matches, key=lambda match: not match.is_ambiguous)
            return CauseMatch(best.cause, best.is_ambiguous or bool(unmatched))
        if (
            not symptoms[0].is_fork
            and self._earlier_cause
            and all(each.kind != "execution" for each in unmatched)
        ):
            # Once a client has diverged, it has no reference, and its nodes can part again.
            return CauseMatch(self._earlier_cause, is_ambiguous=True)
        return matcher.match_entangled(unmatched, behaviors)

    def match_hit(self, simulator: Simulator, hit: Hit) -> CauseMatch | None:
        """Return the cause of `hit`, which `simulator` ran, if it is known."""
        inspector, matcher = self._inspector, self._matcher
        if inspector and matcher and (match := self._match_differences(simulator, hit, inspector, matcher)):
            self._earlier_cause = match.cause
            return match
        causes = list_trigger_matches(simulator, hit, self._outside_causes) if self._outside_causes else []
        # Without comparable outputs, an analysis has no better evidence than this experiment.
        return CauseMatch(causes[0], simulator.protocol.has_comparable_outputs) if causes else None
