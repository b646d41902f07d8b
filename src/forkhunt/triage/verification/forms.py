"""One minimized scenario of a finding or a report, and whether a run of the old builds shows that item."""

from abc import ABC, abstractmethod
from collections.abc import Collection
from functools import cached_property
from typing import Final

from msgspec import structs

from forkhunt.model.behavior import Deviation
from forkhunt.model.evidence import Mask
from forkhunt.model.failures import LOGGED_FAILURE
from forkhunt.model.finding import Report, Reproduction
from forkhunt.model.fixes import RecordedRun, get_recorded_run
from forkhunt.model.scenario import Scenario
from forkhunt.model.violation import Violation
from forkhunt.observers.symptoms import find_symptom, is_fork, list_symptoms
from forkhunt.simulator.oracle import Divergence, Finalization
from forkhunt.simulator.result import ClientFailure, Hit, RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.code_paths import list_failing_nodes
from forkhunt.triage.attribution.occurrences import Occurrence
from forkhunt.triage.attribution.selection import create_attribution
from forkhunt.triage.budgets import take_within_work
from forkhunt.triage.causes.inspector import get_inspectors
from forkhunt.triage.causes.masks import MaskedRunner
from forkhunt.triage.detection.failure_checks import is_failure_blocking
from forkhunt.triage.detection.reports import (
    STALL_KINDS,
    find_report_evidence,
    identify_failure,
    list_evident_reports,
    list_stall_references,
    run_report_scenario,
)
from forkhunt.triage.detection.stall_trials import vary_timing
from forkhunt.triage.detection.stalls import is_stalled, is_waiting_for_timeouts
from forkhunt.triage.replay.inputs.replay import apply_recorded_inputs
from forkhunt.triage.replay.reproduction import find_divergence
from forkhunt.triage.substitution import find_forking_clients
from forkhunt.triage.verification.exercise import OldHit

# These name builds because they differ from others.
COMPARATIVE_KINDS: Final = ("deviation", "value_difference")


def _identify_failure(hit: OldHit) -> object:
    match hit.evidence:
        case Divergence(height=height, sides=sides):
            return height, [side.value for side in sides]
        case ClientFailure(node=node, time_ms=time_ms) as failure:
            return node, time_ms, identify_failure(failure)
        case Violation() | Finalization() | Deviation():
            return hit.evidence
    return hit.result.trace_digest


class Form(ABC):
    """The recorded `run` on `old_simulator`. `simulator` has its inputs. `culprits` are old names."""

    def __init__(self, old_simulator: Simulator, run: RecordedRun, culprits: Collection[str]) -> None:
        self.run, self.culprits = run, culprits
        self.simulator, self.scenario = apply_recorded_inputs(old_simulator, run)

    @cached_property
    def hit(self) -> OldHit | None:
        """The recorded run, unless the old builds no longer show the item in it."""
        return self._repeat_run()

    @property
    def is_only_logged(self) -> bool:
        """Whether only a pattern of a daemon's description showed the item."""
        return False

    @property
    @abstractmethod
    def has_broken_rule(self) -> bool:
        """Whether a rule that a culprit breaks identifies the item. That is more specific than a symptom."""

    @property
    @abstractmethod
    def is_comparative(self) -> bool:
        """Whether the item shows only beside a build without its bug."""

    @property
    @abstractmethod
    def has_mask(self) -> bool:
        """Whether an intervention in the old builds removes the item, and next to nothing else."""

    @abstractmethod
    def find_hit(self, simulator: Simulator, scenario: Scenario) -> OldHit | None:
        """Run `scenario` on old builds, and return it if it has the item's symptom."""

    @abstractmethod
    def find_variant_hit(self, simulator: Simulator, scenario: Scenario) -> OldHit | None:
        """As `find_hit`, at any height. If the item has a mask, it must remove that symptom."""

    @abstractmethod
    def has_other_cause(self, simulator: Simulator, hit: OldHit) -> bool:
        """Test whether a mask that removes the recorded hit leaves `hit`, a result of `find_hit`."""

    def has_recorded_side(self, hit: OldHit, name: str) -> bool:
        """Test whether the build `name` is on the side of the deviation in `hit` that it was recorded on.

        If a build fails as a shadow, another culprit can give the same symptom without it.
        """
        recorded, actual = self.hit and self.hit.evidence, hit.evidence
        if not (isinstance(recorded, Deviation) and isinstance(actual, Deviation)):
            return True
        pairs = (recorded.clients, actual.clients), (recorded.other_clients, actual.other_clients)
        return all(name in actual_side for side, actual_side in pairs if name in side)

    def is_recorded_failure(self, hit: OldHit) -> bool:
        """Test whether `hit` has the wrong values or the faulty step of the recorded run.

        Nearly any damage to a build gives the same symptom, such as a stall or a divergence.
        """
        return self.hit is not None and _identify_failure(hit) == _identify_failure(self.hit)

    def has_problem(
        self, simulator: Simulator, scenario: Scenario, result: RunResult, roles: Collection[str]
    ) -> bool:
        """Test whether `result`, in which new builds have the old names `roles`, contradicts a fix."""
        identities = (identity for identity, _ in list_evident_reports(result))
        return bool(result.divergences) or any(
            not set(roles).isdisjoint((identity.client, *identity.suspects)) for identity in identities
        )

    def is_shown_by(
        self, simulator: Simulator, scenario: Scenario, variant: Scenario, result: RunResult
    ) -> bool:
        """Test whether `result` has the item in a way that no sink blocks.

        It is that of `scenario` on `simulator`, which is the old `variant` under a binding.
        """
        return False

    @abstractmethod
    def _repeat_run(self) -> OldHit | None: ...


class FindingForm(Form):
    """The form `reproduction` of a finding."""

    def __init__(
        self, old_simulator: Simulator, reproduction: Reproduction, culprits: Collection[str]
    ) -> None:
        super().__init__(old_simulator, get_recorded_run(reproduction), culprits)
        self._reproduction = reproduction

    @cached_property
    def is_comparative(self) -> bool:
        if self.hit is None or len(set(self.scenario.clients)) == 1:
            return False
        if self.hit.result.violations or self.hit.result.contradictions:
            return False
        return not find_forking_clients(self.simulator, self.scenario)

    @property
    def has_broken_rule(self) -> bool:
        return bool(self._index_violations(self._original.result))

    @property
    def has_mask(self) -> bool:
        return bool(self._mask)

    def find_hit(self, simulator: Simulator, scenario: Scenario) -> OldHit | None:
        result, original = simulator.run(scenario), self._original
        symptom = list_symptoms(simulator.protocol, original.divergence)[0]
        divergence = find_symptom(simulator.protocol, result, original.divergence.height, symptom)
        # After an earlier divergence, another bug can explain all later ones.
        if divergence and result.divergences[0].height >= original.result.divergences[0].height:
            return OldHit(scenario, result, divergence)
        # The broken rule is the bug itself, and only some timings turn it into a fork.
        expected, actual = self._index_violations(original.result), self._index_violations(result)
        if expected and expected.keys() <= actual.keys():
            return OldHit(scenario, result, actual[min(expected)])
        return None

    def _index_violations(self, result: RunResult) -> dict[tuple[str, str, str], Violation]:
        """Return the violations of the culprits at the height of the finding, by client, rule and variant."""
        violations = result.list_violations(self._original.divergence.height)
        return {
            (item.client, item.rule, item.variant): item
            for item in violations
            if item.client in self.culprits
        }

    def find_variant_hit(self, simulator: Simulator, scenario: Scenario) -> OldHit | None:
        result, protocol = simulator.run(scenario), simulator.protocol
        for divergence in result.divergences[:1]:
            is_similar = is_fork(protocol, divergence) == is_fork(protocol, self._original.divergence)
            hit = OldHit(scenario, result, divergence)
            if is_similar and not self.has_other_cause(simulator, hit):
                return hit
        return None

    def has_other_cause(self, simulator: Simulator, hit: OldHit) -> bool:
        if not self._mask:
            return False
        if isinstance(hit.evidence, Divergence):
            return not _is_removed(simulator, Hit(hit.scenario, hit.result, hit.evidence), self._mask)
        with get_inspectors(simulator)[self._mask[0].client].apply_interventions(
            simulator, self._mask
        ) as masked:
            return self.find_hit(masked, hit.scenario) is not None

    def _repeat_run(self) -> OldHit | None:
        result, reproduction = self.simulator.run(self.scenario), self._reproduction
        divergence = find_divergence(result, reproduction) or result.get_divergence(reproduction.height)
        return OldHit(self.scenario, result, divergence) if divergence else None

    @property
    def _original(self) -> Hit:
        assert self.hit is not None and isinstance(self.hit.evidence, Divergence)
        return Hit(self.scenario, self.hit.result, self.hit.evidence)

    @cached_property
    def _mask(self) -> Mask:
        """The stored evidence can be that of other builds, so the form gets a diagnosis of its own."""
        simulator, original = self.simulator, self._original
        if not get_inspectors(simulator):
            return ()
        suspect = min(self.culprits) if len(self.culprits) < len(simulator.client_names) else None
        evidence = create_attribution(simulator, ()).diagnose_hit(simulator, original, suspect).evidence
        mask = evidence.get_mask() if evidence and evidence.is_exact else ()
        return mask if mask and _is_removed(simulator, original, mask) else ()


def _is_removed(simulator: Simulator, hit: Hit, mask: Mask) -> bool:
    return MaskedRunner(get_inspectors(simulator)[mask[0].client], simulator).repeat_hit(hit, mask) is None


def _list_first_failures(result: RunResult, report: Report) -> list[ClientFailure]:
    """Return each client's first failure with the symptom of `report`. A retry of one covers the others."""
    failures = [
        item for item in result.failures if identify_failure(item).symptom.label == report.symptom.label
    ]
    return list({item.client: item for item in reversed(failures)}.values())


class ReportForm(Form):
    """The form `run` of `report`."""

    def __init__(
        self, old_simulator: Simulator, run: RecordedRun, report: Report, culprits: Collection[str]
    ) -> None:
        super().__init__(old_simulator, run, culprits)
        self._report = report

    @property
    def is_only_logged(self) -> bool:
        return self._report.kind == "client_failure" and LOGGED_FAILURE in self._report.key

    @property
    def has_broken_rule(self) -> bool:
        return self._report.kind in ("violation", "equivocation")

    @property
    def is_comparative(self) -> bool:
        return self._report.kind in COMPARATIVE_KINDS or self._report.symptom.stall_reason == "specific"

    @cached_property
    def has_mask(self) -> bool:
        # The mask of a failure can be that of an assertion, which hides any bug.
        is_exact = self._report.form.is_exact and self._report.kind != "client_failure"
        occurrence = Occurrence(self.simulator, self._report, self.scenario)
        return (
            is_exact
            and self._find_occurrence(occurrence, self.simulator) is not None
            and occurrence.is_removed_by([self._report.form])
        )

    def find_hit(self, simulator: Simulator, scenario: Scenario) -> OldHit | None:
        hit = self._find_occurrence(Occurrence(simulator, self._report, scenario), simulator)
        # Two stalls have the same symptom only at the same height.
        if hit and self.hit and self._report.kind in STALL_KINDS:
            heights = (min(item.result.finalized_heights.values(), default=0) for item in (hit, self.hit))
            return hit if len(set(heights)) == 1 else None
        return hit

    def find_variant_hit(self, simulator: Simulator, scenario: Scenario) -> OldHit | None:
        occurrence = Occurrence(simulator, self._report, scenario)
        hit = self._find_occurrence(occurrence, simulator)
        return hit if hit and (not self.has_mask or occurrence.is_removed_by([self._report.form])) else None

    def has_other_cause(self, simulator: Simulator, hit: OldHit) -> bool:
        occurrence = Occurrence(simulator, self._report, hit.scenario)
        return self.has_mask and not occurrence.is_removed_by([self._report.form])

    def has_problem(
        self, simulator: Simulator, scenario: Scenario, result: RunResult, roles: Collection[str]
    ) -> bool:
        if super().has_problem(simulator, scenario, result, roles):
            return True
        if self._report.needs_shadows:
            shadowed = run_report_scenario(simulator, scenario, self._report)
            return find_report_evidence(scenario, shadowed, self._report) is not None
        return self.is_shown_by(simulator, scenario, scenario, result)

    def is_shown_by(
        self, simulator: Simulator, scenario: Scenario, variant: Scenario, result: RunResult
    ) -> bool:
        report = self._report
        if report.kind == "nondeterminism":
            return simulator.run(scenario).trace_digest != result.trace_digest
        if report.kind in ("client_failure", "slow_step"):
            # Outside the fault model, a sink reports only the failures of a submitted scenario.
            return any(
                report.kind == "slow_step" or is_failure_blocking(simulator, scenario, result, item)
                for item in _list_first_failures(result, report)
            )
        if report.kind not in STALL_KINDS or not is_stalled(result):
            return False
        # A partial fix can make a stall too rare to attribute. Correct builds stall where references do.
        if report.is_attributed and is_waiting_for_timeouts(simulator, scenario, result):
            return False
        references = self._list_references(variant)
        finishing = [item for item in references if self.simulator.run(item).ending == "finished"]
        if 2 * len(finishing) < len(references):
            return False
        # Those can have passed a stall of the protocol by chance. The others can have the bug.
        references = list(dict.fromkeys(finishing))
        stall_count, reference_count = 1, 0
        trials = range(1, tuning.TIMING_TRIAL_COUNT) if references else ()
        for trial in take_within_work(trials, tuning.STALL_TEST_WORK):
            stall_count += is_stalled(simulator.run(vary_timing(scenario, trial)))
            reference = references[trial // 2 % len(references)]
            reference_count += is_stalled(self.simulator.run(vary_timing(reference, trial)))
        return stall_count > tuning.STALL_RATE_FACTOR * reference_count

    def _list_references(self, scenario: Scenario) -> list[Scenario]:
        """Return the variants of the stalling `scenario` without the culprit."""
        if self._report.kind not in STALL_KINDS or not self._report.is_attributed:
            return []
        client = min(self.culprits) if len(self.culprits) == 1 else None
        return list_stall_references(self.simulator, scenario, structs.replace(self._report, client=client))

    def _repeat_run(self) -> OldHit | None:
        occurrence = Occurrence(self.simulator, self._report, self.scenario)
        evidence = find_report_evidence(self.scenario, occurrence.result, self._report)
        if evidence is not None:
            return OldHit(self.scenario, occurrence.result, evidence)
        return self._find_occurrence(occurrence, self.simulator)

    def _find_occurrence(self, occurrence: Occurrence, simulator: Simulator) -> OldHit | None:
        report, scenario, result = self._report, occurrence.scenario, occurrence.result
        evidence = find_report_evidence(scenario, result, report)
        if report.kind == "nondeterminism":
            is_shown = simulator.run(scenario).trace_digest != simulator.run(scenario).trace_digest
        elif report.kind == "self_contradiction":
            # Unlike a new report, a stored one can have a contradiction that follows a fork.
            is_shown = any(item.client == report.client for item in result.contradictions)
        elif report.kind in STALL_KINDS:
            is_shown = is_stalled(result)
        elif report.kind == "client_failure" and evidence is not None:
            form = report.form
            is_shown = bool(
                list_failing_nodes(report, result, form.failure_frames)
            ) and occurrence.reaches_code(form)
        else:
            is_shown = evidence is not None
        return OldHit(scenario, result, evidence) if is_shown else None
