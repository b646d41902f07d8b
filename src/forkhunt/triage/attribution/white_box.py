"""Attribution from inside the builds: by the interventions that remove a difference between them."""

from collections.abc import Iterator, Sequence
from itertools import chain, islice
from typing import NamedTuple

from msgspec import structs

from forkhunt.model.evidence import BrokenRule, CauseLocation, Evidence, describe_violation
from forkhunt.model.finding import Cause
from forkhunt.model.identity import hash_keys
from forkhunt.model.isolation import DEPENDENT_RANK, InspectedRank
from forkhunt.model.scenario import Scenario
from forkhunt.observers.input_traces.recording import InputTrace
from forkhunt.observers.input_traces.replay import OBSERVED, PUBLISHED
from forkhunt.observers.input_traces.variation import NodeVariation
from forkhunt.observers.symptoms import is_fork, list_symptoms
from forkhunt.simulator.releases import group_releases
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import (
    find_behavior,
    find_correct_clients,
    find_violation,
    list_fork_violations,
    list_needed_violations,
    measure_isolation,
)
from forkhunt.triage.attribution.black_box import (
    derive_outside_cause,
    list_outside_classes,
    reduce_broken_rule,
)
from forkhunt.triage.attribution.hit_classes import PartClassifier, has_several_faults, is_aftereffect
from forkhunt.triage.attribution.interface import Classification
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.causes.differences import Difference, find_last_difference
from forkhunt.triage.causes.inspector import Inspector
from forkhunt.triage.causes.masks import MaskedRunner, Verification
from forkhunt.triage.causes.matching import Matcher, Part
from forkhunt.triage.minimize.goals import DivergenceGoal
from forkhunt.triage.substitution import list_scenario_clients


class _Hypothesis(NamedTuple):
    """A difference that can be the cause of a hit, and its diagnosis."""

    difference: Difference
    evidence: Evidence
    locations: tuple[CauseLocation, ...]
    verification: Verification

    @property
    def is_proven(self) -> bool:
        return self.evidence.is_exact and self.verification > Verification.NONE

    @property
    def is_conclusive(self) -> bool:
        """In a tie, an imitation can be the repair of the other side."""
        is_tie = self.difference.margin == 1 and self.difference.kind == "execution"
        return self.verification > Verification.NONE and not (is_tie and self.evidence.get_repair() is None)

    def compute_rank(self) -> tuple[bool, bool]:
        """A repair is best if it removes the divergence, and worst if it does not."""
        is_verified = self.verification > Verification.NONE
        return is_verified, is_verified == (self.evidence.get_repair() is not None)


class WhiteBoxAttribution:
    """Implements `Attribution` for the builds of `inspector`."""

    def __init__(self, inspector: Inspector, known_causes: Sequence[Cause]) -> None:
        self._inspector, self._matcher = inspector, Matcher(inspector, known_causes)
        self._classifier = PartClassifier(known_causes)
        # The divergences of one run share its traces.
        self._recorded: tuple[Simulator, Scenario, list[InputTrace]] | None = None

    def classify_hit(self, simulator: Simulator, hit: Hit) -> Classification:
        # One client's known bug must not explain the violation of another.
        clients = dict.fromkeys(violation.client for violation in list_fork_violations(simulator, hit))
        differences = [
            difference
            for client in clients or [None]
            for difference in next(self._iterate_differences(simulator, hit, client), [])
        ]
        if is_aftereffect(simulator, hit, differences):
            return Classification(None, {hash_keys("after a divergence"): None})
        if not differences:
            classes = list_outside_classes(simulator, hit)
            return Classification(None, {hash_keys(key, "no difference"): classes[key] for key in classes})
        symptoms = [symptom.difference for symptom in list_symptoms(simulator.protocol, hit.divergence)]
        cause, unexplained, is_compound = None, {}, has_several_faults(simulator, hit, differences)
        for difference in differences:
            for part in self._matcher.split_difference(difference, symptoms):
                cause = cause or part.cause
                for hit_class in self._classifier.list_classes(simulator, hit, part, is_compound=is_compound):
                    unexplained[hit_class] = difference.client
        return Classification(cause, unexplained)

    def create_goal(self, simulator: Simulator, hit: Hit, suspect: str | None) -> DivergenceGoal:
        runner = MaskedRunner(self._inspector, simulator)
        interventions = sum(runner.select_masks(hit, self._matcher.list_cluster_masks(hit.scenario)), ())
        isolated = (runner.repeat_hit(hit, interventions) if interventions else None) or hit
        has_known_bug = isolated.result.trace_digest != hit.result.trace_digest
        violators = [violation.client for violation in list_fork_violations(simulator, isolated)]
        if violators and suspect not in violators:
            suspect = violators[0]
        node = self._find_unexplained_node(simulator, hit, suspect) if len(violators) > 1 else None
        differences = [] if violators else next(self._iterate_differences(simulator, hit), [])
        if any(item.kind == "execution" and item.margin == 1 for item in differences):
            correct = find_correct_clients(simulator, hit)
            clients = suspect, *(difference.client for difference in differences)
            suspect = next((client for client in clients if client not in correct), suspect)
        original = next(
            (item for item in differences if (item.client, item.kind) == (suspect, "execution")), None
        )
        # The simplest inputs often have a frequent bug, which may have no mask.
        forbidden = self._matcher.list_unreached_features(original) if original else []

        def is_suspect_wrong(smaller: Hit) -> bool:
            # With two clients left, the symptom alone does not tell which one is wrong.
            return any(
                difference.client == suspect
                and not (forbidden and self._inspector.count_executions(difference)[forbidden].any())
                for difference in next(self._iterate_differences(simulator, smaller), [])
            )

        def isolate_hit(smaller: Hit) -> Hit | None:
            # Another run would discard the checkpoints of a large one.
            if smaller.result.event_count >= tuning.LARGE_EVENT_COUNT and not has_known_bug:
                return smaller
            if original and not is_suspect_wrong(smaller):
                return None
            return runner.repeat_hit(smaller, interventions) if interventions else smaller

        return DivergenceGoal(simulator, hit, suspect, isolate_hit, node)

    def _find_unexplained_node(self, simulator: Simulator, hit: Hit, suspect: str | None) -> int | None:
        for difference in next(self._iterate_differences(simulator, hit, suspect), []):
            if not self._matcher.split_difference(difference)[-1].is_certain:
                return difference.trace.node
        return None

    def diagnose_hit(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
        runner, hypotheses = MaskedRunner(self._inspector, simulator), []
        for part in islice(
            self._iterate_causal_parts(simulator, minimal, suspect), tuning.MAX_DIAGNOSIS_COUNT
        ):
            difference = part.difference
            evidence, locations = part.get_diagnosis() or self._inspector.diagnose_difference(
                simulator, minimal.scenario, difference, self._matcher.list_failed_diagnoses(difference)
            )
            hypotheses.append(
                _Hypothesis(difference, evidence, locations, runner.verify_evidence(minimal, evidence))
            )
            if hypotheses[-1].is_conclusive:
                break
        if not hypotheses:
            return self._add_removing_findings(
                simulator, minimal, derive_outside_cause(simulator, minimal, suspect)
            )
        best = max(hypotheses, key=_Hypothesis.compute_rank)
        cause = self._create_cause(simulator, minimal, best)
        if best.is_proven:
            return cause
        cause = self._add_removing_findings(simulator, minimal, cause)
        if not best.verification and best.evidence.kind == "consensus" and not cause.is_fork:
            # No reference executes a block that it would not have proposed, so `best` is only a side effect.
            for known in self._matcher.list_exact_repairs(best.evidence.client).values():
                if known.signature in cause.removed_by:
                    return structs.replace(known, isolation=())
        return cause

    def _add_removing_findings(self, simulator: Simulator, minimal: Hit, cause: Cause) -> Cause:
        """Return `cause` with the findings of its clients whose repair removes `minimal`."""
        runner = MaskedRunner(self._inspector, simulator)
        repairs = (
            pair for client in cause.clients for pair in self._matcher.list_exact_repairs(client).items()
        )
        removed_by = tuple(
            known.signature
            for repair, known in take_within_work(repairs, tuning.MAX_SEARCH_WORK)
            if known.is_isolated and not runner.repeat_hit(minimal, [repair])
        )
        if not removed_by or cause.signature in removed_by:
            return cause
        # Any form that needs no other finding's bug is better.
        isolation = (DEPENDENT_RANK, *cause.isolation[1:]) if cause.isolation else ()
        return structs.replace(cause, removed_by=removed_by, isolation=isolation)

    def _create_cause(self, simulator: Simulator, minimal: Hit, hypothesis: _Hypothesis) -> Cause:
        difference, evidence, locations, verification = hypothesis
        runner = MaskedRunner(self._inspector, simulator)
        is_forking = is_fork(simulator.protocol, minimal.divergence)
        mask, repairs = evidence.get_mask(), self._matcher.list_proven_repairs()
        is_isolated = bool(mask) and runner.is_only_difference(minimal, mask, repairs)
        # A fork can also need a second bug that only moves a timer, or a round, of the recorded run.
        is_alone = is_isolated and (
            not is_forking or runner.is_only_difference(minimal, mask, repairs, OBSERVED)
        )
        is_proven = hypothesis.is_proven
        fault_count = len(list_fork_violations(simulator, minimal)) + len(set(minimal.scenario.clients)) - 1
        form_rank = measure_isolation(simulator, minimal)
        rank = InspectedRank(
            proof=int(is_proven),
            is_isolated=int(is_isolated),
            client_rank=form_rank.client_rank,
            violation_rank=form_rank.violation_rank,
            is_alone=int(is_alone),
            verification=int(verification),
            size_rank=form_rank.size_rank,
        )
        cause = Cause(
            "",
            "",
            difference.list_faulty_clients(),
            find_behavior(simulator, minimal, difference.client),
            is_fork=is_forking,
            evidence=evidence,
            locations=locations,
            broken_rule=_find_broken_rule(simulator, minimal, difference),
            fault_count=(max(2, fault_count) if is_forking and not is_alone else 1) if is_proven else None,
            isolation=tuple(rank),
        )
        signature = derive_signature(cause, difference)
        if not evidence.interventions and len(minimal.scenario.clients) > tuning.SMALL_NODE_COUNT:
            # Nothing else tells a bug that needs many nodes from a wrong tally with the same effect.
            signature = hash_keys(signature, "large cluster")
        return structs.replace(cause, signature=signature)

    def _iterate_differences(
        self, simulator: Simulator, hit: Hit, violator: str | None = None
    ) -> Iterator[list[Difference]]:
        """In a fork, examine the violations of the client `violator`, or else those that it can need."""
        if self._recorded is None or self._recorded[:2] != (simulator, hit.scenario):
            self._recorded = simulator, hit.scenario, self._inspector.record_traces(simulator, hit.scenario)
        violations = [item for item in list_fork_violations(simulator, hit) if item.client == violator]
        nodes = {violation.node for violation in violations or list_needed_violations(simulator, hit)}
        repairs = self._matcher.list_proven_repairs()
        return self._inspector.iterate_differences(simulator, hit, self._recorded[2], nodes, repairs)

    def _iterate_violating_steps(self, simulator: Simulator, minimal: Hit) -> Iterator[list[Difference]]:
        """Yield the differences in the steps of the needed violations. An earlier one can be harmless."""
        for violation in list_needed_violations(simulator, minimal)[:1]:
            traces = NodeVariation(simulator, minimal.scenario, violation.node, violation.time_ms).traces
            if traces and traces[-1].client in self._inspector.runtimes:
                repairs = self._matcher.list_proven_repairs()
                yield list(
                    filter(None, [find_last_difference(self._inspector.replayers, traces[-1], repairs)])
                )

    def _iterate_causal_parts(
        self, simulator: Simulator, minimal: Hit, suspect: str | None
    ) -> Iterator[Part]:
        """Yield one part of each class. Those of known causes that are harmless here come last."""
        runner, main_builds = MaskedRunner(self._inspector, simulator), group_releases(simulator)
        possible = list_scenario_clients(minimal.scenario)
        if not is_fork(simulator.protocol, minimal.divergence):
            possible -= find_correct_clients(simulator, minimal)

        def rank_difference(difference: Difference) -> tuple[int, ...]:
            rank = difference.client not in main_builds, difference.client != suspect
            # A client's later writes mostly differ because its first did, unless that one usually does.
            is_write = difference.kind == "storage"
            return (
                (self._inspector.is_common_write(difference), *rank, difference.step)
                if is_write
                else (False, *rank)
            )

        seen: set[object] = set()
        harmless, lists = [], self._iterate_differences(simulator, minimal)
        for differences in chain(islice(lists, 1), self._iterate_violating_steps(simulator, minimal), lists):
            attributions = (
                item for difference in differences for item in difference.list_attributions(possible)
            )
            for difference in sorted(attributions, key=rank_difference):
                for part, cause, is_certain in self._matcher.split_difference(difference):
                    evidence = (
                        cause.evidence if cause and cause.evidence and cause.evidence.interventions else None
                    )
                    # A violation needs its own search only if it follows the first difference.
                    step_key = part.trace.node, part.step, part.kind
                    key = step_key if part.column == PUBLISHED else (part.client, part.kind, cause)
                    if key in seen:
                        continue
                    seen |= {key, step_key}
                    if evidence and evidence.client != part.client and evidence.client in possible:
                        harmless.append(Part(part.attribute_to(evidence.client)))
                    elif evidence and runner.verify_evidence(minimal, evidence) == Verification.NONE:
                        # Otherwise the form has another bug, which that finding would hide.
                        if cause and _can_be_form_of(simulator, minimal, cause, evidence):
                            harmless.append(Part(part))
                    else:
                        yield Part(part, cause, is_certain)
        yield from harmless


def _find_broken_rule(simulator: Simulator, minimal: Hit, difference: Difference) -> BrokenRule | None:
    """Return the rule that the node of `difference` breaks, with all of its conditions."""
    if (violation := find_violation(simulator, minimal, difference.client, difference.trace.node)) is None:
        return None
    mechanisms = reduce_broken_rule(simulator, minimal.scenario, violation).mechanisms
    return describe_violation(structs.replace(violation, mechanisms=mechanisms))


def _can_be_form_of(simulator: Simulator, minimal: Hit, cause: Cause, evidence: Evidence) -> bool:
    """Test whether `minimal` can have `cause` although it failed verification: imitations often do."""
    symptoms = list_symptoms(simulator.protocol, minimal.divergence)
    has_symptom = (
        symptoms[0].is_fork
        if cause.is_fork
        else any(cause.behavior.is_related(item.difference) for item in symptoms)
    )
    repair = evidence.get_repair()
    return has_symptom and not (repair and repair.is_exact)


def derive_signature(cause: Cause, difference: Difference) -> str:
    """Return the signature of `cause`: its client and function, or without a reliable one, how it differs."""
    has_interventions = cause.evidence and cause.evidence.interventions
    if cause.locations and (has_interventions or difference.kind == "execution"):
        return hash_keys(*cause.clients, cause.locations[0].function)
    if difference.kind == "storage" or cause.broken_rule is None:
        return hash_keys(*cause.clients, difference.kind, difference.column)
    return hash_keys(*cause.clients, *cause.broken_rule.get_key(), cause.broken_rule.context)
