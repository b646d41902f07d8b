"""Turns a divergence into a minimized scenario and a cause (docs/triage.md)."""

from collections.abc import Callable, Sequence

from msgspec import structs

from forkhunt.model.behavior import Behavior
from forkhunt.model.evidence import Evidence
from forkhunt.model.finding import Cause, Report
from forkhunt.model.grouping import assign_signature, derive_signature, is_same_cause, measure_similarity
from forkhunt.model.identity import hash_keys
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
from forkhunt.triage.substitution import substitute_client


class _Investigation:
    """The analysis of one hit on builds that an inspector can look into."""

    def __init__(self, simulator: Simulator, inspector: Inspector, known_causes: Sequence[Cause]) -> None:
        self._simulator, self._inspector, self._known_causes = simulator, inspector, known_causes
        self._matcher = Matcher(inspector, known_causes)
        self.other_hits: list[Hit] = []
        self.has_minimized = False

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
        # A build with a known bug in this hit is no reference.
        faulty = {client for cause in causes for client in cause.clients}
        for index, each in enumerate(remainders):
            references = tuple(name for name in each.references if name not in faulty)
            remainders[index] = each._replace(references=references or each.references)
        return remainders, causes

    def _select_necessary(self, minimal: Hit, differences: Sequence[Difference]) -> list[Difference]:
        """Return `differences`, but for a fork without those of a client that any other can replace in it."""
        simulator, (scenario, _, divergence) = self._simulator, minimal
        if not list_symptoms(simulator.protocol, divergence)[0].is_fork:
            return list(differences)

        def is_necessary(client: str) -> bool:
            variants = (
                substitute_client(scenario, client, name) for name in simulator.client_names if name != client
            )
            return any(simulator.run(each).get_divergence(divergence.height) is None for each in variants)

        necessary = set(filter(is_necessary, dict.fromkeys(each.client for each in differences)))
        return [each for each in differences if each.client in necessary]

    def _minimize(self, hit: Hit, suspect: str | None, has_fault: Callable[[Hit], bool] | None) -> Hit:
        goal = DivergenceGoal(self._simulator, hit, has_fault, suspect)
        Minimizer(goal).minimize()
        self.has_minimized = True
        self.other_hits += goal.other_hits.values()
        return Hit(goal.scenario, goal.result, goal.divergence)

    def _create_fault_test(self, kept: Difference) -> Callable[[Hit], bool]:
        """Return a test of whether the client of `kept` still differs, and not by a known cause."""
        matcher = self._matcher
        # The simplest inputs often have a frequent bug, with the same client and symptom.
        shares = matcher.measure_reached_shares(kept) if kept.kind == "execution" else {}
        if max(shares.values(), default=0) >= tuning.MIN_CONTAINED_SHARE:
            shares = {}

        def is_unknown(difference: Difference) -> bool:
            reached = matcher.measure_reached_shares(difference) if shares else {}
            gains = (share - shares.get(cause, 1) for cause, share in reached.items())
            return max(gains, default=0) <= tuning.MAX_GAINED_SHARE and not matcher.match_exactly(difference)

        def has_fault(smaller: Hit) -> bool:
            differences = self._inspector.list_differences(self._simulator, smaller)
            return any(is_unknown(each) for each in differences if each.client == kept.client)

        return has_fault

    def _diagnose_guarded(self, guarded: Hit, minimal: Hit, suspect: str) -> Cause | None:
        """Return the cause of `guarded`, if it is not just a form of the bug that `minimal` slipped to."""
        remainders, causes = self._split_differences(guarded)
        own = self._select_necessary(guarded, [each for each in remainders if each.client == suspect])
        if list_symptoms(self._simulator.protocol, guarded.divergence)[0].is_fork:
            # Next to another difference, the one that a fork kept can be harmless.
            return (
                self._diagnose(guarded, own) if own and len(own) == len(remainders) and not causes else None
            )
        if not own:
            return None
        # Within one client, only an exact intervention tells a rare bug from a rare form of a frequent one.
        slipped = self._inspector.list_differences(self._simulator, minimal)
        has_known_part = any(suspect in cause.clients for cause in causes) or any(
            each.client == suspect and not self._matcher.match_exactly(each) for each in slipped
        )
        cause = self._diagnose(guarded, own)
        return cause if cause.is_exact or not has_known_part else None

    def find_cause(self, hit: Hit) -> tuple[Hit | None, Cause]:
        """Return the minimized `hit` and its cause, or None and the known cause that explains it."""
        remainders, causes = self._split_differences(hit)
        if causes and not remainders:
            return None, causes[0]
        suspect = remainders[0].client if remainders else None
        # Testing each step for the fault is costly, so that is done only if this slips to another one.
        minimal = self._minimize(hit, suspect, None)
        if remainders and not (has_fault := self._create_fault_test(remainders[0]))(minimal):
            guarded = self._minimize(hit, suspect, has_fault)
            if cause := self._diagnose_guarded(guarded, minimal, remainders[0].client):
                self.other_hits.append(minimal)
                return guarded, cause
        remainders, causes = self._split_differences(minimal)
        remainders = self._select_necessary(minimal, remainders) or ([] if causes else remainders)
        if causes and not remainders:
            return None, causes[0]
        if not remainders:
            return minimal, derive_outside_cause(self._simulator, minimal)
        return minimal, self._diagnose(minimal, remainders)

    def _diagnose(self, minimal: Hit, differences: Sequence[Difference]) -> Cause:
        """Return the cause of the first difference. In a tie, prefer a known bug, and then a repair."""
        first = differences[0]
        tied = first.list_readings() if first.kind == "execution" else [first]
        if first.kind != "execution" and first.margin == 1:
            # A build can cause a fork only on its own nodes.
            tied += {
                each.client: each for each in reversed(differences) if each.client != first.client
            }.values()
        readings = [(each, find_behavior(self._simulator, minimal, each.client)) for each in tied]
        known = {(cause.clients, cause.behavior) for cause in self._known_causes}
        causes: list[Cause] = []
        for reading, behavior in sorted(readings, key=lambda pair: ((pair[0].client,), pair[1]) not in known):
            causes.append(cause := self._diagnose_difference(minimal, reading, behavior, is_first=not causes))
            if cause.has_own_repair or any(is_same_cause(cause, other) for other in self._known_causes):
                return cause
        return causes[0]

    def _diagnose_difference(
        self, minimal: Hit, difference: Difference, behavior: Behavior, *, is_first: bool
    ) -> Cause:
        simulator, inspector = self._simulator, self._inspector
        is_fork = list_symptoms(simulator.protocol, minimal.divergence)[0].is_fork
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
        # The references cost most, and have already been searched for a hit like this one.
        is_familiar = not is_first or self._matcher.match_loosely(difference, [behavior]) is not None
        evidence, locations = inspector.diagnose(difference, evidence, searches_references=not is_familiar)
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


def _add_analysis(simulator: Simulator, hit: Hit, cause: Cause, evidence: Evidence) -> Cause:
    """Return `cause` as the result of analyzing `hit`. Fewer hits are sampled the more of these there are."""
    symptoms = list_symptoms(simulator.protocol, hit.divergence)
    behaviors = tuple(dict.fromkeys(each.difference for each in symptoms))
    hit_key = hash_keys(hit.result.trace_digest, hit.divergence.height)
    return structs.replace(cause, evidence=structs.replace(evidence, hit_key=hit_key, symptoms=behaviors))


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
        minimal, cause = investigation.find_cause(hit)
        other_hits = investigation.other_hits
        if cause.evidence and investigation.has_minimized:
            cause = _add_analysis(simulator, hit, cause, cause.evidence)
    else:
        goal = DivergenceGoal(simulator, hit)
        Minimizer(goal).minimize()
        minimal, other_hits = Hit(goal.scenario, goal.result, goal.divergence), list(goal.other_hits.values())
        cause = derive_outside_cause(simulator, minimal)
    if minimal is not None:
        cause = _adopt_signature(simulator, minimal, add_stake_share(simulator, minimal, cause), known_causes)
    # Each of these can lead to more, so those from a known bug must be much smaller than `hit`.
    is_new = all(other.signature != cause.signature for other in known_causes)
    finder = DuplicateFinder(simulator, [*known_causes, cause])
    candidates = tuple(
        attach_inputs(simulator, create_reproduction(*other))
        for other in {each.scenario: each for each in other_hits}.values()
        if (is_new or other.result.event_count < hit.result.event_count // 2)
        and finder.match_hit(simulator, other) is None
    )
    minimized = minimal and attach_inputs(simulator, create_reproduction(*minimal))
    return Analysis(cause, minimized, None, candidates, cause not in known_causes)
