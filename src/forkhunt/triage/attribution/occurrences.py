"""The experiments that show an occurrence of a report to have the cause of a minimized form."""

from collections.abc import Sequence
from functools import cached_property

from msgspec import structs

from forkhunt.model.code_path import CodePath
from forkhunt.model.evidence import Mask
from forkhunt.model.failures import get_backtrace
from forkhunt.model.finding import Cause, Report, ReportForm
from forkhunt.model.scenario import Scenario
from forkhunt.observers.input_traces.replay import FAILED
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.attribution.code_paths import create_path_recorder
from forkhunt.triage.attribution.reports import find_client_difference, observe_cause
from forkhunt.triage.causes.differences import Difference
from forkhunt.triage.causes.inspector import Inspector, get_inspectors
from forkhunt.triage.causes.interventions import is_repaired
from forkhunt.triage.causes.matching import Matcher
from forkhunt.triage.detection.reports import STALL_KINDS, is_report_reproduced, run_report_scenario


def _has_equal_switches(inspector: Inspector, form: ReportForm, difference: Difference) -> bool:
    """Two bugs can share the switches on their way to the symptom, so the sets must be equal."""
    clients, missing = (difference.client, *difference.references), form.list_switches()
    for item in form.list_interventions():
        switches = {(item.client, switch) for switch in item.switches}
        if (
            switches & missing
            and item.client in clients
            and is_repaired(inspector.replayers[item.client], difference, item.switches)
        ):
            missing -= switches
    return not missing and not inspector.has_other_repair(difference, form.list_interventions())


def _list_masks(form: ReportForm) -> list[Mask]:
    """Return each independent way to hide the fault of `form`. One that two bugs share would hide both."""
    masks = [form.evidence.get_mask()] if form.evidence else []
    for item in form.list_interventions() if form.evidence and form.evidence.get_repair() else ():
        if all(set(item.switches).isdisjoint(repair.switches) for (repair,) in masks):
            masks.append((item,))
    return masks


def _get_evidence_key(form: ReportForm) -> object:
    return form.list_switches() if form.is_exact else form.backtrace


class Occurrence:
    """What a run of `scenario` shows of `report`."""

    def __init__(self, simulator: Simulator, report: Report, scenario: Scenario) -> None:
        self._simulator, self._report = simulator, report
        self.scenario = scenario
        self._differences: dict[str, Difference | None] = {}
        # By failure frames.
        self._node_paths: dict[tuple[str, ...], list[CodePath]] = {}

    @cached_property
    def result(self) -> RunResult:
        return run_report_scenario(self._simulator, self.scenario, self._report)

    def has_cause(self, form: ReportForm, known_causes: Sequence[Cause] = ()) -> bool:
        """Test whether each switch of `form` removes a difference. Those of `known_causes` can be first."""
        if (inspector := self._get_inspector(form)) is None or form.evidence is None:
            return False
        if not self.reaches_code(form) or (first := self._find_difference(form.evidence.client)) is None:
            return False
        return _has_equal_switches(inspector, form, first) or any(
            _has_equal_switches(inspector, form, part.difference)
            for part in Matcher(inspector, known_causes).split_difference(first)
            if part.difference is not first
        )

    def describe_cause(self, known: Cause) -> Cause:
        """Return the cause of this occurrence, which the evidence of `known` explains."""
        assert known.evidence is not None
        client = known.evidence.client
        cause = observe_cause(self._simulator, self.scenario, self.result, self._report, client)
        cause = structs.replace(
            cause, signature=known.signature, evidence=known.evidence, locations=known.locations
        )
        return cause if self._report.culprits else cause.lower_confidence()

    def reaches_code(self, form: ReportForm) -> bool:
        """Return False if a node fails without a function that the failure of `form` needs."""
        path = form.code_path
        return path is None or all(map(path.is_reached_by, self._get_node_paths(form)))

    def find_covering_form(self, explanation: ReportForm, forms: Sequence[ReportForm]) -> ReportForm | None:
        """Return one of `forms` that has the evidence of `explanation` and, for a failure, all of its code.

        An assertion has one backtrace and one switch for every bug that it detects.
        """
        if self._report.kind != "client_failure":
            return explanation
        for form in forms:
            if (path := form.code_path) and _get_evidence_key(form) == _get_evidence_key(explanation):
                node_paths = self._get_node_paths(form)
                if node_paths and all(map(path.covers, node_paths)):
                    return form
        return None

    def has_other_repair(self, forms: Sequence[ReportForm]) -> bool:
        """Test whether rare code causes this failure, but none of `forms`, which have only a backtrace."""
        evidence = (form.cause.evidence for form in forms if form.cause and form.cause.evidence)
        known = [intervention for item in evidence for intervention in item.interventions]
        difference = self._find_difference(client := self._report.client or "")
        return (
            difference is not None
            and difference.get_digest(client) == FAILED
            and get_inspectors(self._simulator)[client].has_other_repair(difference, known)
        )

    def is_removed_by(self, forms: Sequence[ReportForm]) -> bool:
        """Test whether no node shows the report once the faults of the exact `forms` are masked."""
        inspector = self._get_inspector(forms[0])
        # A build with switches has no sanitizer.
        if inspector is None or (self.scenario.sanitized and not self._is_shown_with_mask(inspector, ())):
            return False
        choices = [_list_masks(form) for form in forms if self._get_inspector(form) is inspector]
        masks = (
            tuple(item for options in choices for item in options[index % len(options)])
            for index in range(len(choices[0]))
        )
        return not any(self._is_shown_with_mask(inspector, mask) for mask in masks)

    def find_explanation(
        self, forms: Sequence[ReportForm], known_forms: Sequence[ReportForm], failure_message: str = ""
    ) -> ReportForm | None:
        """Return one of `forms`, which have its identity and failure frames, if only their causes give it."""
        backtrace, forms = get_backtrace(failure_message), list(filter(self.reaches_code, forms))
        similar = [form for form in forms if backtrace and form.backtrace == backtrace and not form.is_exact]
        if similar and not self.has_other_repair(similar):
            return similar[0]
        causes = [form.cause for form in known_forms if form.cause]
        # Concurrent tasks store many forms of one cause.
        exact = {form.evidence: form for form in forms if form.evidence}.values()
        first = next((form for form in exact if self.has_cause(form, causes)), None)
        if first and (
            self.is_removed_by([first]) or (len(exact) > 1 and self.is_removed_by([first, *exact]))
        ):
            return first
        return None

    def _get_node_paths(self, form: ReportForm) -> list[CodePath]:
        if (frames := form.failure_frames) not in self._node_paths:
            recorder = create_path_recorder(self._simulator, self._report)
            self._node_paths[frames] = (
                recorder.record_node_paths(self.scenario, self.result, frames) if recorder else []
            )
        return self._node_paths[frames]

    def _find_difference(self, client: str) -> Difference | None:
        if client not in self._differences and client in get_inspectors(self._simulator):
            self._differences[client] = find_client_difference(
                self._simulator, self.scenario, self.result, self._report, client
            )
        return self._differences.get(client)

    def _get_inspector(self, form: ReportForm) -> Inspector | None:
        inspector = form.evidence and get_inspectors(self._simulator).get(form.evidence.client)
        return inspector if inspector and form.cause and inspector.get_evidence(form.cause) else None

    def _is_shown_with_mask(self, inspector: Inspector, mask: Mask) -> bool:
        scenario = structs.replace(self.scenario, sanitized=False)
        with inspector.apply_interventions(self._simulator, mask) as masked:
            if self._report.kind in STALL_KINDS:
                return masked.run(scenario).ending in STALL_KINDS
            return is_report_reproduced(masked, scenario, self._report)
