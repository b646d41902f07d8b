"""The stored records. A change that old data cannot be decoded under needs a new version in entries.py."""

import hashlib
from typing import Final, Literal

from forkhunt.cluster.api import CampaignSpec, Decision
from forkhunt.cluster.check_records import CheckRecord
from forkhunt.cluster.event_api import EventKind, EventStatus
from forkhunt.cluster.streams import Lengths, Position
from forkhunt.cluster.tasks import (
    AnalyzeTask,
    AuditTask,
    ExploreTask,
    Failed,
    OmittedHits,
    RerunTask,
    ScenarioTask,
)
from forkhunt.cluster.timeline import Timeline
from forkhunt.model.campaign import Labels
from forkhunt.model.code_path import CodePath
from forkhunt.model.coverage import Coverage
from forkhunt.model.finding import Cause, ReportForm, ReportKind
from forkhunt.model.fixes import FixResult
from forkhunt.model.scenario import Record
from forkhunt.model.triggers import Trigger
from forkhunt.model.work import CorpusEntry, Statistics

# Rises whenever a recheck, a rerun or the run of a submitted scenario can find more than it did. Those of an
# earlier `check_version` then run again, as do the reports that did not block
# (coordinator/state/migrations.py).
CHECK_VERSION: Final = 5
# Before this version, reruns tested the fixes of reports and stored their reasons as text, a majority named
# the client of a report, and the waiver of a failure covered other scenarios.
FIRST_CLOSURE_CHECK_VERSION: Final = 5

CloseReason = Literal["duration", "scenarios", "core_hours", "stopped", "failures"]


class Occurrence(Record):
    """A cause on one build set, with the payloads of its original and minimized reproductions."""

    id: str
    finding: str
    build_set: str
    cause: Cause
    original: Position
    minimized: Position
    height: int
    atom_count: int
    minimized_atom_count: int
    finder: str
    # The tasks among which its replays are divided.
    confirmation_count: int = 2


class FixCheck(Record):
    """The `result` of a recheck of the forms of `item` from the build set `origin`.

    `culprit` is as in `FixTarget`. The test required no evidence for `assumed_keys`.
    """

    item: str
    origin: str
    result: FixResult
    culprit: str | None = None
    assumed_keys: tuple[str, ...] = ()

    @property
    def has_recurrence(self) -> bool:
        """Whether the new builds showed the bug, or its symptom in a run that gives no report."""
        reasons = self.result.reasons
        return self.result.status == "reproduces" or any(item.code == "same_symptom" for item in reasons)

    @property
    def required_keys(self) -> frozenset[str]:
        """The keys that a closure or another fix must accept. An inconclusive check has at least one."""
        if self.result.status == "inconclusive" or self.result.has_unverified_successor:
            return frozenset(self.result.keys or [self.origin])
        return frozenset(self.assumed_keys if self.result.status == "fixed" else ())


class BaseRecord(Record, tag=True):
    """The class name is the stored tag."""


class Payload(BaseRecord):
    """MessagePack data that other records refer to by position."""

    data: bytes


class CampaignStarted(BaseRecord):
    """Its builds were saved first. `id` is stored, because a later release may hash `spec` differently.

    `sequence_number` exceeds that of every campaign that its writer knew. A campaign that only registers
    builds which a restore has lost has `restored_sequence_number` instead, so that it supersedes no other.
    `releases` has the highest declared release of each client. `tasks` replay the scenarios of failed checks.
    """

    id: str
    build_set: str
    spec: CampaignSpec
    actor: str
    started_at: float
    request_id: str | None = None
    sequence_number: int = 0
    restored_sequence_number: int = 0
    releases: tuple[tuple[str, tuple[int, ...]], ...] = ()
    tasks: tuple[RerunTask, ...] = ()
    # The digest keys that were `clean`, and the `count_evidence` of its builds (gate/later_campaigns.py).
    clean_keys: tuple[str, ...] = ()
    initial_evidence_count: int = 0
    # The campaign of the release with which its code is compared (gate/evidence.py).
    base: str = ""
    # The id, start and end of each range of a segment that its builds do not owe (gate/skipped_hits.py).
    skipped_hits: tuple[tuple[str, int, int], ...] = ()


class CampaignLabeled(BaseRecord):
    """`sequence_number` exceeds that of every such record of `campaign` that its writer knew."""

    campaign: str
    labels: Labels
    sequence_number: int


class CampaignClosed(BaseRecord):
    """No more units are to be issued. Those that were issued still run. See also `UnitIssued`."""

    campaign: str
    reason: CloseReason
    elapsed_s: float
    resume_count: int = 0
    counts_only_own_work: bool = False


class CampaignResumed(BaseRecord):
    """The campaign was started again. The failures `attempts` no longer count toward quarantine.

    It also revokes the peak fleet, and an early close other than a stop, that have a lower `resume_count`.
    """

    campaign: str
    resume_count: int
    attempts: tuple[str, ...]
    request_id: str | None = None


class CampaignRetired(BaseRecord):
    """Builds whose campaigns are all retired owe no checks, and are never `clean`.

    It has no effect once the campaign has more than `revival_count` revivals.
    """

    campaign: str
    revival_count: int
    actor: str
    retired_at: float


class CampaignRevived(BaseRecord):
    """An admin has asked for the verdict again. `sequence_number` is the highest that the writer knew."""

    campaign: str
    revival_count: int
    sequence_number: int


class UnitIssued(BaseRecord):
    """Saved before any worker receives `task`. `elapsed_s` is how much of its duration the campaign has used.

    `feature_count` is the coverage of the corpus at that time. `peak_fleet` is as in `CampaignState`.
    Without `counts_only_own_work`, the work for other campaigns advanced `elapsed_s` too.
    """

    task: ExploreTask
    elapsed_s: float
    feature_count: int = 0
    peak_fleet: tuple[int, int] = (0, 0)
    counts_only_own_work: bool = False


class TaskAdded(BaseRecord):
    """A task whose id is derived from its input, so that adding it again changes nothing.

    Without `is_kept`, the scenario of an analysis does not join the regression set.
    """

    task: ScenarioTask | AnalyzeTask | AuditTask | RerunTask
    is_kept: bool = True


class TaskCompleted(BaseRecord):
    """Follows, in the same stream, the records of everything that the task found.

    `hits` counts divergences by finding id. `candidates` are the ids of the analyses that it added.
    `rechecked` are the payloads that a recheck ran, and `check` is its result.
    `unkept_hit_count` hits found no room in the regression set.
    `stage_cpu_seconds` has the parts of `cpu_seconds` that the stages of a search took.
    `untested_counts` has, by symptom, the occurrences of reports that were neither tested nor stored.
    Only earlier releases wrote `dropped_hit_count`, `inconclusive_reasons`, `rerun_start` or `rerun_end`.
    """

    build_set: str
    task: str
    worker: str
    cpu_seconds: float
    statistics: Statistics = Statistics()
    hits: dict[str, int] = {}
    candidates: tuple[str, ...] = ()
    rechecked: tuple[Position, ...] = ()
    inconclusive_reasons: tuple[str, ...] | None = None
    rerun_end: int = 0
    dropped_hit_count: int = 0
    work_seconds: float = 0.0
    stage_cpu_seconds: dict[str, float] = {}
    rerun_start: int | None = None
    untested_counts: dict[str, int] = {}
    check_version: int = 0
    check: FixCheck | None = None
    # As in `Submission`.
    setup_seconds: float = 0.0
    unkept_hit_count: int = 0
    # The error of one scenario in `statistics.rejected_scenario_count`.
    rejection: str = ""


class TaskFailed(BaseRecord):
    """One failed `attempt`. Only earlier releases wrote a `rerun_start`."""

    build_set: str
    task: str
    worker: str
    attempt: str
    failure: Failed
    rerun_start: int | None = None
    check_version: int = 0


class CorpusExtended(BaseRecord):
    """An entry with coverage that the corpus `feed` lacked."""

    feed: str
    entry: CorpusEntry


class CoverageExtended(BaseRecord):
    """Code that `campaign` had not executed before the unit that brought it to `scenario_count` scenarios."""

    campaign: str
    scenario_count: int
    coverage: Coverage


class FunctionsHashed(BaseRecord):
    """The encoded `FunctionHashes` of the build `digest`, in the `FUNCTION_HASH_VERSION` of `version`."""

    digest: str
    version: int
    hashes: bytes


class OccurrenceAdded(BaseRecord):
    """Starts the confirmation of `occurrence`."""

    occurrence: Occurrence


class OccurrenceRejected(BaseRecord):
    """A replay of `occurrence` gave another outcome."""

    build_set: str
    occurrence: str


class OccurrenceSaved(BaseRecord):
    """Saves a form of a finding. `generation` is 0 unless its writer knew the finding from other builds."""

    occurrence: Occurrence
    confirmed_by: tuple[str, ...]
    generation: int


class DuplicateKept(BaseRecord):
    """Another reproduction of `finding`, which rechecks must run too."""

    finding: str
    reproduction: Position
    build_set: str = ""


class HitsKept(BaseRecord):
    """A compressed batch of `hit_count` scenarios that diverged on `build_set`. Copies have one `id`.

    `scenario_ids` and `hit_classes` have a value for each, unless an earlier release wrote the record. They
    were counted under `finding`, if any. With a `report_kind`, they are occurrences of a report that blocks
    only through `blocking_reports`. With `is_derived`, they are from the analysis of a rerun's hit, and
    blocked builds do not rerun them.
    """

    build_set: str
    scenarios: Position
    hit_count: int
    id: str | None = None
    scenario_ids: tuple[str, ...] = ()
    report_kind: ReportKind | None = None
    is_derived: bool = False
    finding: str = ""
    hit_classes: tuple[str, ...] = ()


class HitsOmitted(BaseRecord):
    """A build set has left out hits that can be of a second bug. `report_kind` is as in `HitsKept`.

    Earlier releases wrote one for each unit. Now only the first has one, so that a waiver stays valid.
    """

    hits: OmittedHits
    report_kind: ReportKind | None = None


class CauseAdded(BaseRecord, tag="TriggerLearned"):
    """The cause of a form that is not shown, because its finding has a better one on `build_set`."""

    build_set: str
    cause: Cause


class RegressionAdded(BaseRecord):
    """The `scenario` of an item of other builds, in the names of `build_set`, whose units search near it."""

    build_set: str
    scenario: bytes


class CandidateUnreproduced(BaseRecord):
    """The analysis `task` could not repeat its divergence."""

    build_set: str
    task: str
    message: str


class ReportAdded(BaseRecord):
    """`report` is the position of the whole report. With `is_kept`, other builds rerun its scenario.

    `is_blocking` is as in `Report`. Without `extends_feed`, units never learn of the report. `fingerprint`
    identifies its symptom and scenario on any builds, and is empty if an earlier release wrote the record.
    `other_count` is the length of `Report.other_scenarios`.
    """

    id: str
    build_set: str
    kind: ReportKind
    key: str
    client: str | None
    message: str
    report: Position
    is_blocking: bool
    is_kept: bool = True
    suspects: tuple[str, ...] = ()
    is_variant: bool = False
    extends_feed: bool = True
    fingerprint: str = ""
    failure_frames: tuple[str, ...] = ()
    other_count: int = 0
    check_version: int = 0

    @property
    def is_legacy(self) -> bool:
        """Whether it precedes `FIRST_CLOSURE_CHECK_VERSION`. Its waiver keeps the meaning that it had."""
        return self.check_version < FIRST_CLOSURE_CHECK_VERSION


class ReportMinimized(BaseRecord):
    """The payload `report` replaces that of the report `id`. `is_kept` concerns its minimized scenario."""

    id: str
    build_set: str
    report: Position
    is_kept: bool
    trigger: Trigger
    cause: Cause | None = None
    failure_frames: tuple[str, ...] = ()
    extends_feed: bool = True
    minimized_message: str = ""
    backtrace: tuple[str, ...] = ()
    is_exact: bool = False
    is_unexplained: bool = False
    code_path: CodePath | None = None
    # A digest of the symptom and the minimized scenario.
    scenario_id: str = ""

    @property
    def form(self) -> ReportForm:
        return ReportForm(
            self.trigger,
            self.cause,
            self.failure_frames,
            self.backtrace,
            self.is_exact,
            self.is_unexplained,
            self.code_path,
        )


class DecisionMade(BaseRecord):
    """A merge, split, waiver, closure, blame or link."""

    decision: Decision


class EventAdded(BaseRecord):
    """Its writer knew `generation` events on its subject, and the restores of `restore_key`.

    `sequence_number` exceeds that of every event that the writer knew, and `parents` is the cursor of those
    in other streams (coordinator/state/events.py). A verdict without `is_settled` only ends a `clean`.
    """

    kind: EventKind
    status: EventStatus
    campaign: str
    item: str | None
    clients: tuple[str, ...]
    is_settled: bool = True
    created_at: float = 0.0
    generation: int = 0
    restore_key: str = ""
    sequence_number: int = 0
    parents: Lengths = {}

    @property
    def subject(self) -> str:
        """What the event is about: each one replaces the earlier ones on its subject."""
        return self.item or self.campaign


class WebhookAdvanced(BaseRecord):
    """The webhook `name` is owed no event that `cursor` covers."""

    name: str
    cursor: Lengths


class BackupRestored(BaseRecord):
    """Whatever was saved after the backup of `created_at` is lost. It is 0 for a loss without a restore."""

    id: str
    created_at: float


class CampaignTotals(Record):
    """The fields of a `CampaignState` that its bulk records give, under their names there."""

    statistics: Statistics
    timeline: Timeline
    close_reason: CloseReason | None
    elapsed_s: float
    next_part: int
    explored_count: int
    completed_unit_count: int
    repeated_counts: dict[str, int]
    unit_cpu_seconds: float
    work_seconds: float
    search_cpu_seconds: float
    legacy_search_seconds: float
    completed_event_budget: int
    feature_count: int
    hit_count: int
    peak_fleet: tuple[int, int]


class BuildSetTotals(Record):
    """As `CampaignTotals`, for a `BuildState`."""

    cpu_seconds: dict[str, float]
    over_budget_fork_count: int


class BuildSetPruned(BaseRecord):
    """The summary of the bulk records of a retired build set. Its digests then stay retired for ever."""

    build_set: str
    actor: str
    hits: dict[str, int]
    untested_counts: dict[str, int]
    totals: BuildSetTotals
    campaigns: dict[str, CampaignTotals]


class LogPruned(BaseRecord):
    """Storage nodes may free the bulk records and builds of the prefix `lengths`, which has their summaries.

    They keep those of the build sets, campaigns, checks and builds whose `hash_kept_id` is in `kept_hashes`.
    """

    lengths: Lengths
    kept_hashes: tuple[int, ...]
    actor: str


LogRecord = (
    Payload
    | CampaignStarted
    | CampaignLabeled
    | CampaignClosed
    | UnitIssued
    | TaskAdded
    | TaskCompleted
    | TaskFailed
    | CorpusExtended
    | CoverageExtended
    | OccurrenceAdded
    | OccurrenceRejected
    | OccurrenceSaved
    | DuplicateKept
    | CauseAdded
    | CandidateUnreproduced
    | ReportAdded
    | DecisionMade
    | BackupRestored
    | CampaignResumed
    | HitsKept
    | HitsOmitted
    | ReportMinimized
    | RegressionAdded
    | CampaignRetired
    | CampaignRevived
    | BuildSetPruned
    | LogPruned
    | FunctionsHashed
    | EventAdded
    | WebhookAdvanced
    | CheckRecord
)


def hash_kept_id(item_id: str) -> int:
    """Return the hash for `LogPruned`. A collision only keeps more."""
    return int.from_bytes(hashlib.sha256(item_id.encode()).digest()[:7])
