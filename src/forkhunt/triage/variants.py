"""Chooses the occurrences of a stored report that are stored too, because they can be another bug's.

Reports are identified by their symptom, but a waiver accepts only one cause (journal/observation-sink.md).
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from random import Random
from typing import Literal

from forkhunt.model.failures import list_failure_frames
from forkhunt.model.finding import KnownReport, Report, ReportForm
from forkhunt.model.scenario import Scenario
from forkhunt.runtimes.work_clock import read_work
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage import tuning
from forkhunt.triage.attribution.reports import match_report

# "none": a task stores only reports of new identities. "sampled": also a falling share of the occurrences
# that no stored form explains. "unexplained": each such one, within a budget.
VariantPolicy = Literal["none", "sampled", "unexplained"]


class ReportFilter:
    """Decides which observations of one task are worth a check, and which reports a place in its result."""

    def __init__(self, known_reports: Iterable[KnownReport], policy: VariantPolicy) -> None:
        self._policy = policy
        # By identity and report id. A form is None until its report is minimized.
        self._forms: defaultdict[KnownReport, dict[str, ReportForm | None]] = defaultdict(dict)
        for known in known_reports:
            forms = self._forms[known.identity]
            forms[known.id] = known.form or forms.get(known.id)
        self._added: set[KnownReport] = set()
        self._added_counts: Counter[KnownReport] = Counter()
        self._variant_work = 0

    def list_identities(self) -> set[KnownReport]:
        """Return the identities of the stored reports, and of those that this task has added."""
        return self._forms.keys() | self._added

    def is_stored(self, identity: KnownReport) -> bool:
        """Test whether another report of `identity` would be a variant."""
        return identity in self._forms

    def needs_check(self, identity: KnownReport, scenario: Scenario) -> bool:
        """Test whether an occurrence of `identity` in `scenario` could be added. This runs nothing."""
        if identity in self._added or not self.is_stored(identity):
            return identity not in self._added
        if self._policy == "none" or self._variant_work >= tuning.VARIANT_TEST_WORK:
            return False
        forms = self._forms[identity].values()
        rate = (tuning.VARIANT_SCALE / len(forms)) ** 2
        return self._policy == "unexplained" or (None not in forms and Random(scenario.seed).random() < rate)

    @contextmanager
    def charge_check(self, identity: KnownReport) -> Iterator[None]:
        """Count the work of the block against the budget for variants, if `identity` is stored."""
        start = read_work()
        yield
        self._variant_work += (read_work() - start) * self.is_stored(identity)

    def is_explained(self, simulator: Simulator, report: Report, failure_message: str = "") -> bool:
        """Test whether evidence ties `report` to the cause of a stored form."""
        frames = list_failure_frames(failure_message)
        forms = filter(None, self._forms.get(report.identity, {}).values())
        causes = [form.cause for form in forms if form.cause and form.failure_frames == frames]
        is_match = match_report(simulator, report, causes) if causes else False
        # From outside a build, the frames or the broken rule are the whole cause.
        return (bool(frames) or any(cause.broken_rule for cause in causes)) if is_match is None else is_match

    def add_identity(self, identity: KnownReport) -> None:
        """Record that the task's result has a report of `identity`."""
        self._added.add(identity)
        self._added_counts[identity] += 1

    def allow_repetitions(self) -> None:
        """Let each identity be added once more, up to a limit."""
        self._variant_work = 0
        self._added = {
            item for item in self._added if self._added_counts[item] >= tuning.MAX_TASK_VARIANT_COUNT
        }
