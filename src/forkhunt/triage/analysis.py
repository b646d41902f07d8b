"""Turns a divergence into a minimized scenario and a cause (docs/triage.md)."""

from collections.abc import Sequence

from msgspec import structs

from forkhunt.model.behavior import Behavior
from forkhunt.model.finding import Cause, Report
from forkhunt.model.grouping import assign_signature, derive_signature, measure_similarity
from forkhunt.model.scenario_codec import decode_scenario
from forkhunt.model.work import Analysis
from forkhunt.observers.symptoms import list_symptoms
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution import add_stake_share, create_cause, derive_outside_cause, find_behavior
from forkhunt.triage.causes.differences import Difference, find_first_difference
from forkhunt.triage.causes.inspector import Inspector, get_inspector
from forkhunt.triage.causes.matching import Matcher
from forkhunt.triage.duplicates import DuplicateFinder, list_trigger_matches
from forkhunt.triage.minimize.goals import DivergenceGoal
from forkhunt.triage.minimize.minimizer import Minimizer
from forkhunt.triage.reports import find_reported_deviation, run_report_scenario
from forkhunt.triage.reproduction import attach_inputs, create_reproduction


class _Investigation:
    """The analysis of one hit on builds that an inspector can look into."""

    def __init__(self, simulator: Simulator, inspector: Inspector, known_causes: Sequence[Cause]) -> None:
        self._simulator, self._inspector, self._known_causes = simulator, inspector, known_causes
        self._matcher = Matcher(inspector, known_causes)
        self.other_hits: list[Hit] = []

    def _split_differences(self, hit: Hit) -> tuple[list[Difference], list[Cause]]:
        """Return the differences of `hit` without their known parts, and the causes of those parts."""
        remainders, causes = [], []
        for difference in self._inspector.list_differences(self._simulator, hit):
            if match := self._matcher.match_exactly(difference):
                causes.append(match.cause)
                continue
            remainder, cause = self._matcher.remove_known_part(difference)
            remainders.append(remainder or difference)
            causes += [cause] if cause else []
        return remainders, causes

    def _minimize(self, hit: Hit, kept: Difference | None) -> Hit:
        """Return the smallest hit in which the client of `kept` still differs, and not by a known cause."""
        suspect, matcher = kept.client if kept else None, self._matcher
        # The simplest inputs often have a frequent bug, with the same client and symptom.
        shares = matcher.measure_reached_shares(kept) if kept and kept.kind == "execution" else {}
        limits = {
            cause: share + tuning.MAX_GAINED_SHARE
            for cause, share in shares.items()
            if max(shares.values()) < tuning.MIN_CONTAINED_SHARE
        }

        def is_unknown(difference: Difference) -> bool:
            reached = matcher.measure_reached_shares(difference) if limits else {}
            is_gained = any(share > limits.get(cause, 1) for cause, share in reached.items())
            return not is_gained and not matcher.match_exactly(difference)

        def has_difference(smaller: Hit) -> bool:
            differences = self._inspector.list_differences(self._simulator, smaller)
            return any(is_unknown(each) for each in differences if each.client == suspect)

        goal = DivergenceGoal(self._simulator, hit, has_difference if suspect else None, suspect)
        Minimizer(goal).minimize()
        self.other_hits += goal.other_hits.values()
        return Hit(goal.scenario, goal.result, goal.divergence)

    def minimize_hit(self, hit: Hit) -> Hit | Cause:
        """Return `hit` minimized to a bug without a known exact intervention, or else its known cause."""
        remainders, causes = self._split_differences(hit)
        if causes and not remainders:
            return causes[0]
        return self._minimize(hit, remainders[0] if remainders else None)

    def find_cause(self, minimal: Hit) -> tuple[Hit | None, Cause]:
        """Return the final form of `minimal` and its cause, or None and the known cause that explains it."""
        remainders, causes = self._split_differences(minimal)
        is_fork = list_symptoms(self._simulator.protocol, minimal.divergence)[0].is_fork
        if causes or len({each.client for each in remainders}) > 1:
            if remainders and not is_fork and (cause := self.diagnose(minimal, remainders)).is_exact:
                return minimal, cause
            # The difference that was kept can be harmless, or an effect of an imperfect repair.
            minimal = self._minimize(minimal, None)
            remainders, causes = self._split_differences(minimal)
        if causes and (is_fork or not remainders):
            return None, causes[0]
        return minimal, self.diagnose(minimal, remainders) if remainders else derive_outside_cause(
            self._simulator, minimal
        )

    def diagnose(self, minimal: Hit, differences: Sequence[Difference]) -> Cause:
        """Return the cause of the first of `differences`. In a tie, an exact intervention decides."""
        causes = []
        for reading in differences[0].list_readings():
            causes.append(self._diagnose_difference(minimal, reading))
            if causes[-1].locations[:1] and causes[-1].locations[0].confidence == "high":
                return causes[-1]
        return causes[0]

    def _diagnose_difference(self, minimal: Hit, difference: Difference) -> Cause:
        simulator, inspector = self._simulator, self._inspector
        is_fork = list_symptoms(simulator.protocol, minimal.divergence)[0].is_fork
        behavior: Behavior = find_behavior(simulator, minimal, difference.client)
        cause = create_cause(
            simulator.protocol, minimal.scenario, (difference.client,), behavior, is_fork=is_fork
        )
        evidence = inspector.collect_features(simulator, minimal.scenario, difference)
        for known in self._known_causes:
            found = inspector.get_evidence(known)
            if (
                found
                and not found.is_exact
                and (found.client, found.kind, known.behavior) == (evidence.client, "execution", behavior)
                and measure_similarity(evidence, found, of_heavier=True) >= tuning.MIN_UNSEARCHED_SIMILARITY
            ):
                # A search on so similar a hit has already failed.
                return structs.replace(
                    cause, signature=known.signature, evidence=evidence, locations=known.locations
                )
        evidence, locations = inspector.diagnose(difference, evidence)
        cause = structs.replace(cause, evidence=evidence, locations=locations)
        return structs.replace(cause, signature=derive_signature(cause))


def localize_cause(simulator: Simulator, hit: Hit, cause: Cause) -> Cause:
    """Return `cause`, which `hit` shows on these builds, with their evidence and locations."""
    inspector = get_inspector(simulator)
    differences = inspector.list_differences(simulator, hit) if inspector else []
    own = [
        reading for each in differences for reading in each.list_readings() if reading.client in cause.clients
    ]
    if inspector is None or not own:
        return structs.replace(cause, evidence=None)
    evidence, locations = inspector.diagnose(
        own[0], inspector.collect_features(simulator, hit.scenario, own[0])
    )
    return structs.replace(cause, evidence=evidence, locations=locations)


def diagnose_report(simulator: Simulator, report: Report) -> Cause | None:
    """Return the cause of the minimized `report`, if its client differs from the others in that run."""
    inspector = get_inspector(simulator)
    if inspector is None or report.client is None or report.kind == "nondeterminism":
        return None
    scenario = decode_scenario(report.minimized_scenario or report.scenario, simulator.protocol)
    deviation = None
    if report.kind == "deviation":
        deviation = find_reported_deviation(
            scenario, run_report_scenario(simulator, scenario, report), report
        )
    tapes = [tape for tape in inspector.record_tapes(simulator, scenario) if tape.client == report.client]
    tapes = [tape for tape in tapes if deviation is None or tape.node == deviation.node]
    difference = find_first_difference(inspector.replayers, tapes, deviation.height if deviation else None)
    if difference is None:
        return None
    evidence, locations = inspector.diagnose(
        difference, inspector.collect_features(simulator, scenario, difference)
    )
    behavior = deviation.behavior if deviation else Behavior("fork")
    cause = Cause("", "", (report.client,), behavior, is_fork=True, evidence=evidence, locations=locations)
    return structs.replace(cause, signature=derive_signature(cause))


def _adopt_signature(
    simulator: Simulator, minimal: Hit, cause: Cause, known_causes: Sequence[Cause]
) -> Cause:
    """Return `cause` with the signature of the known cause that is the same bug, if there is one."""
    assigned = assign_signature(cause, known_causes)
    if all(other.signature != assigned.signature for other in known_causes):
        unlocated = [other for other in known_causes if other.evidence is None]
        for other in list_trigger_matches(simulator, minimal, unlocated)[:1]:
            if other.clients != cause.clients:
                return localize_cause(simulator, minimal, other)
            return structs.replace(cause, signature=other.signature, summary=other.summary)
    return assigned


def analyze_hit(simulator: Simulator, hit: Hit, known_causes: Sequence[Cause]) -> Analysis:
    """Attribute `hit` to a known cause, or minimize it. A new cause has no summary yet."""
    minimal: Hit | None
    if inspector := get_inspector(simulator):
        investigation = _Investigation(simulator, inspector, known_causes)
        outcome = investigation.minimize_hit(hit)
        minimal, cause = (None, outcome) if isinstance(outcome, Cause) else investigation.find_cause(outcome)
        other_hits = investigation.other_hits
    else:
        goal = DivergenceGoal(simulator, hit)
        Minimizer(goal).minimize()
        minimal, other_hits = Hit(goal.scenario, goal.result, goal.divergence), list(goal.other_hits.values())
        cause = derive_outside_cause(simulator, minimal)
    if minimal is not None:
        cause = _adopt_signature(simulator, minimal, add_stake_share(simulator, minimal, cause), known_causes)
        if inspector and cause.is_exact:
            # The hit can hold a second bug, or have slipped to this one.
            outcome = _Investigation(simulator, inspector, [*known_causes, cause]).minimize_hit(hit)
            other_hits += [outcome] if isinstance(outcome, Hit) and outcome.scenario != hit.scenario else []
    finder = DuplicateFinder(simulator, [*known_causes, cause])
    candidates = tuple(
        attach_inputs(simulator, create_reproduction(*other))
        for other in other_hits
        if finder.match_hit(simulator, other) is None
    )
    minimized = minimal and attach_inputs(simulator, create_reproduction(*minimal))
    return Analysis(cause, minimized, None, candidates, minimal is not None and cause not in known_causes)
