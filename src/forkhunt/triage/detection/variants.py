"""Sorts the occurrences of reports: each is tied to a stored cause, is stored, or is counted as untested.

Reports are identified by their symptom, but a waiver accepts only one cause (docs/reports.md).
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from msgspec import structs

from forkhunt.model.failures import list_failure_frames
from forkhunt.model.finding import KnownReport, Report, ReportForm
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.result import ClientFailure
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.occurrences import Occurrence
from forkhunt.triage.detection.reports import ObservedReport, ReportEvidence
from forkhunt.triage.replay.reproduction import attach_report_inputs


class ReportFilter:
    """Collects the `reports` of one task, and by identity the `untested_counts` of those that it omits."""

    def __init__(self, known_reports: Iterable[KnownReport], *, has_hit: bool = False) -> None:
        """No waiver helps builds that have a hit, so with `has_hit`, stored identities are only counted."""
        self._has_hit = has_hit
        self._minimized: tuple[KnownReport, tuple[str, ...]] | None = None
        self.reports: list[ObservedReport] = []
        self.untested_counts: Counter[KnownReport] = Counter()
        self.confirmed_identities: set[KnownReport] = set()
        # Those of counted occurrences, which later builds must rerun.
        self.omitted_scenarios: list[Scenario] = []
        # That of the report which the task minimizes. The waiver of that report covers it.
        self.reported_scenario: Scenario | None = None
        # A dictionary for its order.
        self._forms: defaultdict[KnownReport, dict[ReportForm, None]] = defaultdict(dict)
        for known in known_reports:
            self.add_form(known.identity, known.form)
        # Checks and tests repeat the run that they follow up.
        self._seen: set[object] = set()
        # By identity and failure frames: the index of the report that takes further occurrences.
        self._open_indexes: dict[tuple[KnownReport, tuple[str, ...]], int] = {}
        self._deferred_size = 0

    def add_form(self, identity: KnownReport, form: ReportForm | None) -> None:
        """Record that a report of `identity` is stored. `form` is None until it is minimized."""
        self._forms[identity].update({form: None} if form else {})

    def list_forms(self, identity: KnownReport | None = None) -> list[ReportForm]:
        """Return the stored forms of `identity`, or else of all identities."""
        return [form for other, forms in self._forms.items() if identity in (None, other) for form in forms]

    def list_identities(self) -> set[KnownReport]:
        """Return the identities of the stored reports, and of those that this task has added."""
        return self._forms.keys() | {report.identity for report, _ in self.reports}

    def find_identity(self, identity: KnownReport) -> KnownReport | None:
        """Return a stored identity with the symptom of `identity`. It can name other builds."""
        similar = (item for item in self._forms if (item.kind, item.key) == (identity.kind, identity.key))
        return identity if identity in self._forms else next(similar, None)

    def is_only_counted(self, identity: KnownReport) -> bool:
        """Test whether further occurrences of `identity` get no check."""
        return identity in self._forms and (self._has_hit or identity.kind == "self_disagreement")

    def needs_check(self, identity: KnownReport, scenario: Scenario) -> bool:
        """Test whether an occurrence of `identity` in `scenario` is to be confirmed. Otherwise count it."""
        if not self.is_only_counted(identity):
            return True
        if self._is_new(identity, "", scenario) and not self._minimized:
            self.count_untested(identity)
        return False

    def count_untested(self, identity: KnownReport) -> None:
        """Record an occurrence of `identity` that is neither tested nor stored."""
        self.untested_counts[identity] += 1

    def add_report(
        self, simulator: Simulator, report: Report, scenario: Scenario, evidence: ReportEvidence
    ) -> None:
        """Take the confirmed `report`, whose decoded scenario is `scenario`."""
        message = evidence.message if isinstance(evidence, ClientFailure) else ""
        self.confirmed_identities.add(report.identity)
        if (
            self.needs_check(report.identity, scenario)
            and self._is_new(report.identity, message, scenario)
            and not self.absorb_occurrence(simulator, report, scenario, message)
        ):
            self._open_indexes[report.identity, list_failure_frames(message)] = len(self.reports)
            self.reports.append(ObservedReport(attach_report_inputs(simulator, report), evidence))

    def absorb_occurrence(
        self, simulator: Simulator, report: Report, scenario: Scenario, failure_message: str = ""
    ) -> bool:
        """Tie an occurrence to a stored form, or add it to a report of this task. Otherwise, False."""
        identity = report.identity
        frames, forms = list_failure_frames(failure_message), self.list_forms(identity)
        similar = [form for form in forms if form.failure_frames == frames]
        is_reduction = self._minimized and identity in self._forms and (similar or not forms)
        if is_reduction and (
            self._minimized == (identity, frames) or not any(form.is_exact for form in similar)
        ):
            return True
        occurrence = Occurrence(simulator, report, scenario)
        if similar and occurrence.find_explanation(similar, self.list_forms(), failure_message):
            # Two bugs can fail after the same code, so a waiver covers only its own scenario. As reports,
            # these occurrences would displace other bugs.
            if identity.kind == "client_failure" and scenario != self.reported_scenario:
                self.count_untested(identity)
                self.omitted_scenarios.append(scenario)
            return True
        if (index := self._open_indexes.get((identity, frames))) is not None:
            max_size = tuning.MAX_UNEXPLAINED_SIZE if similar else tuning.MAX_DEFERRED_SIZE
            self._defer_test(index, report.scenario, scenario, max_size)
        return index is not None

    def ignore_reductions(self, identity: KnownReport, failure_frames: tuple[str, ...]) -> None:
        """Declare that all further occurrences are in the runs of the minimization of this report.

        Its cause has been checked, so only another symptom is new, or one whose stored cause can be tested.
        """
        self._minimized = identity, failure_frames

    def close_reports(self) -> None:
        """Give the next occurrence of each identity a report of its own."""
        self._open_indexes.clear()

    def _defer_test(self, index: int, scenario: bytes, decoded: Scenario, max_size: int) -> None:
        report, evidence = self.reports[index]
        if scenario == report.scenario or not self._is_new(index, scenario):
            return
        # Only a report that blocks by default is minimized, and so gets a cause to test against.
        if report.is_blocking and self._deferred_size + len(scenario) <= max_size:
            self._deferred_size += len(scenario)
            report = structs.replace(report, other_scenarios=(*report.other_scenarios, scenario))
            self.reports[index] = ObservedReport(report, evidence)
        else:
            self.count_untested(report.identity)
            self.omitted_scenarios += [decoded] * report.is_blocking

    def _is_new(self, *key: object) -> bool:
        is_new = key not in self._seen
        self._seen.add(key)
        return is_new
