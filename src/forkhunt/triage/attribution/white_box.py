"""Attribution from inside the builds: by the interventions that remove a difference between them."""

from collections.abc import Iterator, Sequence
from itertools import islice

from msgspec import structs

from forkhunt.model.evidence import Evidence, Intervention
from forkhunt.model.finding import Cause
from forkhunt.model.identity import hash_keys
from forkhunt.model.scenario import Scenario
from forkhunt.observers.symptoms import is_fork, list_symptoms
from forkhunt.observers.tapes.recording import Tape
from forkhunt.simulator.result import Hit
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.behaviors import (
    derive_outside_cause,
    find_behavior,
    find_broken_rule,
    find_correct_clients,
    list_fork_violations,
)
from forkhunt.triage.attribution.black_box import BlackBoxAttribution
from forkhunt.triage.attribution.interface import Classification
from forkhunt.triage.causes.differences import Difference
from forkhunt.triage.causes.inspector import Diagnosis, Inspector
from forkhunt.triage.causes.matching import Matcher
from forkhunt.triage.minimize.goals import DivergenceGoal
from forkhunt.triage.substitution import list_scenario_clients, substitute_client

# How well cluster runs tie a form to its evidence: not at all, its mask removes the divergence, or its
# imitation alone makes another client fork.
_UNVERIFIED, _NECESSARY, _SUFFICIENT = range(3)


class WhiteBoxAttribution:
    """Implements `Attribution`."""

    def __init__(self, inspector: Inspector, known_causes: Sequence[Cause]) -> None:
        self._inspector, self._matcher = inspector, Matcher(inspector, known_causes)
        # The divergences of one run share its tapes.
        self._recorded: tuple[Simulator, Scenario, list[Tape]] | None = None

    def classify_hit(self, simulator: Simulator, hit: Hit) -> Classification:
        differences = next(self._iterate_differences(simulator, hit), [])
        outside_classes = BlackBoxAttribution().classify_hit(simulator, hit).unexplained
        if not differences:
            return Classification(None, {hash_keys(key): name for key, name in outside_classes.items()})
        symptoms = list_symptoms(simulator.protocol, hit.divergence)
        rules = {item.node: (item.rule, item.variant) for item in list_fork_violations(simulator, hit)}
        cause, unexplained = None, {}
        for difference in differences:
            client = difference.client
            own_symptoms = [item for item in symptoms if client in item.side.clients]
            behaviors = [symptom.difference for symptom in own_symptoms or symptoms]
            for part in self._matcher.split_difference(difference, behaviors):
                cause = cause or part.cause
                # A cause that broke another rule can be harmless here.
                known_rule = part.cause and part.cause.broken_rule
                rule = rules.get(difference.tape.node)
                has_other_rule = rule and known_rule and rule != (known_rule.rule, known_rule.variant)
                if not part.is_certain or has_other_rule:
                    key = part.cause.signature if part.cause else part.difference.get_class()
                    label = "" if part.cause and part.cause.behavior in behaviors else behaviors[0].label
                    unexplained[hash_keys(key, rule or label)] = client
        return Classification(cause, unexplained)

    def create_goal(self, simulator: Simulator, hit: Hit, suspect: str | None) -> DivergenceGoal:
        masks = self._select_masks(simulator, hit, [], self._matcher.list_cluster_masks(hit.scenario))
        original = self._find_difference(simulator, hit, suspect)
        # The simplest inputs often have a frequent bug, which may have no mask.
        forbidden = (
            self._matcher.list_unreached_features(original)
            if original and original.kind == "execution"
            else []
        )

        def has_fault(smaller: Hit) -> bool:
            if masks and not self._is_diverging(simulator, smaller, sum(masks, ())):
                return False
            difference = self._find_difference(simulator, smaller, suspect) if forbidden else None
            return difference is None or not self._inspector.count_executions(difference)[forbidden].any()

        return DivergenceGoal(simulator, hit, suspect, has_fault)

    def diagnose_hit(self, simulator: Simulator, minimal: Hit, suspect: str | None) -> Cause:
        options: list[tuple[int, Difference, Diagnosis]] = []
        parts = self._iterate_causal_parts(simulator, minimal, suspect)
        for difference in islice(parts, tuning.MAX_DIAGNOSIS_COUNT):
            diagnosis = self._inspector.diagnose_difference(simulator, minimal.scenario, difference)
            level = self._verify_evidence(simulator, minimal, diagnosis.evidence)
            options.append((level, difference, diagnosis))
            has_repair = diagnosis.evidence.get_intervention(difference.client) is not None
            # In a tie, an imitation can be the repair of the other side.
            if level != _UNVERIFIED and (
                has_repair or difference.margin > 1 or difference.kind != "execution"
            ):
                break
        if not options:
            return derive_outside_cause(simulator, minimal, suspect)
        level, difference, diagnosis = max(options, key=_rank_option)
        client, is_forking = difference.client, is_fork(simulator.protocol, minimal.divergence)
        masks = self._matcher.list_cluster_masks(minimal.scenario)
        mask_count = 0 if level == _SUFFICIENT else len(self._select_masks(simulator, minimal, [], masks))
        cause = Cause(
            "",
            "",
            difference.list_faulty_clients(),
            find_behavior(simulator, minimal, client),
            is_fork=is_forking,
            evidence=diagnosis.evidence,
            locations=diagnosis.locations,
            broken_rule=find_broken_rule(simulator, minimal, client),
            # Each better form costs its replays, so only twice as many masks make one.
            isolation=(level, mask_count.bit_length()),
        )
        return structs.replace(cause, signature=derive_signature(cause, difference))

    def _iterate_differences(self, simulator: Simulator, hit: Hit) -> Iterator[list[Difference]]:
        if self._recorded is None or self._recorded[:2] != (simulator, hit.scenario):
            self._recorded = simulator, hit.scenario, self._inspector.record_tapes(simulator, hit.scenario)
        nodes = {violation.node for violation in list_fork_violations(simulator, hit)}
        return self._inspector.iterate_differences(simulator, hit, self._recorded[2], nodes)

    def _find_difference(self, simulator: Simulator, hit: Hit, client: str | None) -> Difference | None:
        differences = next(self._iterate_differences(simulator, hit), [])
        return next((difference for difference in differences if difference.client == client), None)

    def _iterate_causal_parts(
        self, simulator: Simulator, minimal: Hit, suspect: str | None
    ) -> Iterator[Difference]:
        """Yield one difference of each class. Those of known causes that are harmless here come last."""
        seen, harmless = set(), []
        is_forking = is_fork(simulator.protocol, minimal.divergence)
        correct = set() if is_forking else find_correct_clients(simulator, minimal)
        # A build without nodes in the form cannot be its cause.
        possible = list_scenario_clients(minimal.scenario) - correct
        for differences in self._iterate_differences(simulator, minimal):
            attributions = (
                item for difference in differences for item in difference.list_attributions(possible)
            )
            for difference in sorted(attributions, key=lambda item: item.client != suspect):
                for part in self._matcher.split_difference(difference):
                    evidence = part.cause and part.cause.evidence
                    key = part.difference.client, part.difference.column, evidence
                    if key in seen:
                        continue
                    seen.add(key)
                    if evidence and evidence.client != difference.client and evidence.client in possible:
                        harmless.append(part.difference.attribute_to(evidence.client))
                    elif evidence and self._verify_evidence(simulator, minimal, evidence) == _UNVERIFIED:
                        harmless.append(part.difference)
                    else:
                        yield part.difference
        yield from harmless

    def _is_diverging(self, simulator: Simulator, hit: Hit, interventions: Sequence[Intervention]) -> bool:
        """Test whether `hit` diverges with `interventions` too: at its height, and as a fork or not."""
        result = self._inspector.run_with_interventions(simulator, hit.scenario, interventions)
        return any(
            divergence.height == hit.divergence.height
            and is_fork(simulator.protocol, divergence) == is_fork(simulator.protocol, hit.divergence)
            for divergence in result.divergences
        )

    def _select_masks(
        self,
        simulator: Simulator,
        hit: Hit,
        selected: list[tuple[Intervention, ...]],
        masks: list[tuple[Intervention, ...]],
    ) -> list[tuple[Intervention, ...]]:
        """Return `selected` and, by bisection, a maximal subset of `masks` under which `hit` diverges."""
        if not masks or self._is_diverging(simulator, hit, sum(selected + masks, ())):
            return selected + masks
        middle = len(masks) // 2
        for half in (masks[:middle], masks[middle:]) if middle else ():
            selected = self._select_masks(simulator, hit, selected, half)
        return selected

    def _verify_evidence(self, simulator: Simulator, minimal: Hit, evidence: Evidence) -> int:
        """Return how well cluster runs tie `minimal` to `evidence`."""
        if not is_fork(simulator.protocol, minimal.divergence):
            mask = evidence.get_mask()
            return _NECESSARY if mask and not self._is_diverging(simulator, minimal, mask) else _UNVERIFIED
        for name in simulator.client_names:
            if name != evidence.client and (imitation := evidence.get_intervention(name)):
                moved = minimal._replace(scenario=substitute_client(minimal.scenario, evidence.client, name))
                if self._is_diverging(simulator, moved, [imitation]) and not self._is_diverging(
                    simulator, moved, []
                ):
                    return _SUFFICIENT
        repair = evidence.get_intervention(evidence.client)
        return _NECESSARY if repair and not self._is_diverging(simulator, minimal, [repair]) else _UNVERIFIED


def _rank_option(option: tuple[int, Difference, Diagnosis]) -> tuple[bool, ...]:
    """Prefer verified evidence, and then a repair. Interventions that failed the test are worse than none."""
    level, difference, (evidence, _) = option
    if level == _UNVERIFIED:
        return False, not evidence.get_intervention(difference.client)
    return True, evidence.get_intervention(difference.client) is not None


def derive_signature(cause: Cause, difference: Difference) -> str:
    """Return the signature of `cause`: its client and function, or without a reliable one, how it differs."""
    if cause.locations and (
        difference.kind == "execution" or (cause.evidence and cause.evidence.interventions)
    ):
        return hash_keys(*cause.clients, cause.locations[0].function)
    if difference.kind == "storage":
        return hash_keys(difference.client, difference.kind, difference.column)
    rule = cause.broken_rule
    return hash_keys(difference.client, difference.kind, (rule.rule, rule.variant) if rule else ())
