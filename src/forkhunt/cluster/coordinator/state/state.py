"""The result of applying the log's records with `reducer.py`. A checkpoint is a copy of it."""

import math
from collections.abc import Iterable
from functools import cached_property
from itertools import pairwise
from typing import Any, Final

from msgspec import Struct, field, msgpack

from forkhunt.cluster.api import BuildSet, CampaignSpec, Decision, compute_id
from forkhunt.cluster.batches import compress_items
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.state.activity import ActivityIndex, CampaignIndex
from forkhunt.cluster.coordinator.state.checks import CheckTable
from forkhunt.cluster.coordinator.state.coverage import CoverageHistory
from forkhunt.cluster.coordinator.state.events import EventLog
from forkhunt.cluster.coordinator.state.fix_state import FixIndex, LegacyRecheck, Recheck
from forkhunt.cluster.coordinator.state.hints import SchedulingHints
from forkhunt.cluster.coordinator.state.seeds import IntervalSet, ScenarioCounter
from forkhunt.cluster.coordinator.state.segments import RegressionSet
from forkhunt.cluster.records import (
    BackupRestored,
    CampaignRetired,
    CloseReason,
    DuplicateKept,
    FunctionsHashed,
    Occurrence,
    OccurrenceSaved,
    ReportAdded,
    TaskFailed,
)
from forkhunt.cluster.streams import Lengths, Position
from forkhunt.cluster.tasks import FeedSnapshot, Task, get_kind
from forkhunt.cluster.timeline import Timeline
from forkhunt.cluster.transport.errors import RequestError
from forkhunt.model.campaign import Labels
from forkhunt.model.coverage import FUNCTION_HASH_VERSION
from forkhunt.model.finding import Cause, ReportForm, ReportKind
from forkhunt.model.work import Statistics

_INDEX_BLOCK_LENGTH: Final = 1024
# No client name has a space.
FIRED_FAULTS_KEY: Final = "fired faults"


class PackedIndexes(Struct):
    """An append-only list of ascending indexes. A full block holds their differences, about a byte each."""

    blocks: list[bytes] = []
    tail: list[int] = []

    def __len__(self) -> int:
        return len(self.blocks) * _INDEX_BLOCK_LENGTH + len(self.tail)

    def append_index(self, index: int) -> None:
        """Add `index` at the end."""
        self.tail.append(index)
        if len(self.tail) == _INDEX_BLOCK_LENGTH:
            differences = [right - left for left, right in pairwise([0, *self.tail])]
            # The copy drops the spare capacity of the encoder's buffer.
            self.blocks.append(bytes(memoryview(msgpack.encode(differences))))
            self.tail = []

    def get_index(self, number: int) -> int:
        """Return the index that was appended after `number` others."""
        block, offset = divmod(number, _INDEX_BLOCK_LENGTH)
        if block == len(self.blocks):
            return self.tail[offset]
        return sum(msgpack.decode(self.blocks[block], type=list[int])[: offset + 1])


class CampaignState(Struct):
    """`reserved_count` is the sum of the scenario limits of the `open_unit_count` unfinished units."""

    id: str
    spec: CampaignSpec
    build_set: str
    started_at: float
    sequence_number: int = 0
    # As in `CampaignStarted`.
    restored_sequence_number: int = 0
    releases: dict[str, tuple[int, ...]] = {}
    elapsed_s: float = 0.0
    close_reason: CloseReason | None = None
    statistics: Statistics = Statistics()
    next_part: int = 0
    explored_count: int = 0
    reserved_count: int = 0
    open_unit_count: int = 0
    completed_unit_count: int = 0
    quarantined_unit_count: int = 0
    # These give `explored_count` and `statistics.unique_scenario_count`.
    explored_scenarios: ScenarioCounter = field(default_factory=ScenarioCounter)
    unique_scenarios: ScenarioCounter = field(default_factory=ScenarioCounter)
    # By client, or `FIRED_FAULTS_KEY`: the compared heights or faults in `statistics` of repeated parts.
    repeated_counts: dict[str, int] = {}
    distinct_counters: dict[str, ScenarioCounter] = {}
    timeline: Timeline = field(default_factory=Timeline)
    unit_cpu_seconds: float = 0.0
    # Of the completed units: their CPU time without compilation, and the sum of their parts' budgets.
    search_cpu_seconds: float = 0.0
    completed_event_budget: int = 0
    # The coverage of the corpus after the campaign's last unit. Later campaigns extend that corpus.
    feature_count: int = 0
    hit_count: int = 0
    resume_count: int = 0
    # Of the requests that started or resumed it.
    request_ids: set[str] = set()
    # The highest `resume_count` at which it was closed for each reason.
    closes: dict[CloseReason, int] = {}
    # A `resume_count`, and the most executors that the campaign has had at once since then.
    peak_fleet: tuple[int, int] = (0, 0)
    # By client name.
    coverage: dict[str, CoverageHistory] = {}
    # The sum of `Submission.work_seconds` over its units and their audits.
    work_seconds: float = 0.0
    # By stream: the range of `CoordinatorState.work_seconds` that an earlier release counted as its own.
    counted_work: dict[int, tuple[float, float]] = {}
    # The highest `elapsed_s` and `peak_fleet` that such a release saved.
    legacy_elapsed_s: float = 0.0
    legacy_peak_fleet: tuple[int, int] = (0, 0)
    # The work of the units that were issued up to `legacy_elapsed_s`, or beyond the duration.
    legacy_search_seconds: float = 0.0
    retirement: CampaignRetired | None = None
    # The highest of any `CampaignRevived`.
    revival_count: int = 0
    revival_sequence_number: int = 0
    # The number of campaigns before its start, and at its last close or revival. Both depend on the order of
    # the records, so only the default retirement reads them.
    start_index: int = 0
    active_until: int = 0
    # As in `CampaignStarted`.
    clean_keys: set[str] = set()
    initial_evidence_count: int = 0
    base: str = ""
    # Of the `CampaignLabeled` that gave `spec.labels`.
    label_sequence_number: int = 0

    @property
    def is_retired(self) -> bool:
        """Whether no revival has revoked its `retirement`. Verdicts use `BuildState.is_retired`."""
        return self.retirement is not None and self.retirement.revival_count >= self.revival_count

    def get_start_order(self) -> tuple[int, float, str]:
        """Return a key that sorts campaigns oldest first. Only earlier releases need the wall clock."""
        return self.sequence_number, self.started_at, self.id

    def compute_missing_work_s(self) -> float:
        """Return the search that is missing because an earlier release counted other work instead."""
        planned_s = (self.spec.duration_s or 0.0) * max(1, self.legacy_peak_fleet[1]) * tuning.FULL_RATE_SHARE
        counted_s = min(planned_s, math.fsum(end - start for start, end in self.counted_work.values()))
        return max(0.0, tuning.FULL_RATE_SHARE * counted_s - self.legacy_search_seconds)

    def is_below_limit(self) -> bool:
        """Return whether the campaign has a limit that it has yet to reach."""
        if self.spec.core_hours is not None:
            return self.search_cpu_seconds < 3600 * self.spec.core_hours
        if self.spec.duration_s is not None:
            return self.elapsed_s < self.spec.duration_s or self.compute_missing_work_s() > 0
        return self.explored_count < (self.spec.scenario_limit or 0)

    def get_corpus_name(self) -> str:
        """Return the corpus's name. It leaves out the digests, so that later releases inherit it."""
        build_set = self.spec.build_set
        return compute_id("corpus", build_set.protocol, sorted(build_set.builds), self.spec.search)


class PendingOccurrence(Struct):
    """`confirmed_by` gives the worker of each confirmation that has passed, by task id."""

    occurrence: Occurrence
    confirmed_by: dict[str, str] = {}


class BuildState(Struct):
    """Everything about one build set, from all its campaigns. Keys are ids of findings unless noted."""

    id: str
    build_set: BuildSet
    digest_key: str
    # Unfinished tasks by kind and id. A quarantined task is in `quarantined` instead.
    tasks: dict[str, dict[str, Task]] = {}
    quarantined: dict[str, Task] = {}
    failures: dict[str, list[TaskFailed]] = {}
    pending_occurrences: dict[str, PendingOccurrence] = {}
    saved: set[str] = set()
    # The causes of the saved findings, in the client names of this set.
    causes: dict[str, Cause] = {}
    # Every saved occurrence. The first is the one that is shown, and that `causes` has.
    occurrences: dict[str, list[OccurrenceSaved]] = {}
    hits: dict[str, int] = {}
    # The most hits that any completion of a task had, by a key from `reducer._count_hits`.
    task_hits: dict[str, dict[str, int]] = {}
    # The sum of `Submission.work_seconds` over the tasks of `TRIAGE_TASK_TYPES`.
    triage_work_seconds: float = 0.0
    first_hit_cpu_seconds: dict[str, float] = {}
    # By the id of a finding or a report of other builds.
    rechecks: dict[str, Recheck] = {}
    # By that id and `check_version`.
    legacy_rechecks: dict[str, dict[int, LegacyRecheck]] = {}
    # Messages by the id of the analysis.
    unreproduced: dict[str, str] = {}
    reports: dict[str, ReportAdded] = {}
    # By symptom: the ids of its reports, and the occurrences that were neither tested nor stored.
    symptom_reports: dict[str, set[str]] = {}
    untested_counts: dict[str, int] = {}
    # The kind, payload and id of each report whose fix is tested once a campaign blocks on its kind.
    untested_reports: set[tuple[ReportKind, Position, str]] = set()
    # By `AnalyzeTask.split`: the number of consecutive analyses that found no new cause.
    consecutive_duplicate_counts: dict[str, int] = {}
    cpu_seconds: dict[str, float] = {}
    # By report id: the payload that replaces the first.
    minimized_reports: dict[str, Position] = {}
    report_forms: dict[str, ReportForm] = {}
    minimized_messages: dict[str, str] = {}
    # The `scenario_id` of each minimized form that other builds rerun.
    kept_form_ids: set[str] = set()
    # Without those of variants.
    report_causes: dict[str, Cause] = {}
    # What it has added to the regression set: scenarios by report kind or batch kind, and hits by class.
    kept_counts: dict[str, int] = {}
    class_counts: dict[str, int] = {}
    # By `HitsOmitted.report_kind`, or "": the hits of those records.
    omitted_counts: dict[str, int] = {}
    # By segment id: the scenarios of the regression set that it has run. They are `rerun_scenario_count`.
    rerun_cursor: dict[str, IntervalSet] = {}
    rerun_scenario_count: int = 0
    # By segment id: the scenarios of `CampaignStarted.skipped_hits`.
    skipped_hits: dict[str, IntervalSet] = {}
    skipped_hit_count: int = 0
    # In parts.
    completed_rerun_count: int = 0
    # By the id of the analysis: the origin of each divergence in a rerun that has no cause yet.
    unexplained_reruns: dict[str, str] = {}
    # The id and end of each rerun that skipped scenarios which the plug-in rejects.
    incomplete_reruns: set[tuple[str, int]] = set()
    # The error of one of those scenarios.
    rejection: str = ""
    retried_attempts: set[str] = set()
    over_budget_fork_count: int = 0
    dropped_hit_count: int = 0
    # Whether all campaigns on its digests are retired.
    is_retired: bool = False
    # Whether all those campaigns are closed, and an admin has stopped the last and not revived it.
    is_stopped: bool = False
    # The bulky fields of a retired set and its campaigns, which are then empty (retirement.py).
    packed: bytes | None = None
    # Set once it is pruned: a digest of the evidence in its summary (pruning.py).
    summary_key: str | None = None

    def has_evidence(self) -> bool:
        """Return whether it has anything, besides kept scenarios, that can affect the verdict of others."""
        lists = self.omitted_counts, self.saved, self.hits, self.unreproduced, self.quarantined
        return any(lists) or self.dropped_hit_count > 0

    def get_tasks(self, task_type: type[Task]) -> dict[str, Task]:
        """Return the runnable tasks of one type, oldest first."""
        return self.tasks.setdefault(get_kind(task_type), {})

    def add_task(self, task: Task) -> None:
        """Make `task` runnable."""
        self.get_tasks(type(task))[task.id] = task

    def remove_task(self, task_id: str) -> None:
        """Forget the task `task_id` and its failures, even if it is quarantined."""
        for tasks in (*self.tasks.values(), self.quarantined):
            tasks.pop(task_id, None)
        self.failures.pop(task_id, None)

    def find_task(self, task_id: str) -> Task | None:
        """Return the unfinished task `task_id`, even if it is quarantined. See also `reruns.find_task`."""
        for tasks in (*self.tasks.values(), self.quarantined):
            if task_id in tasks:
                return tasks[task_id]
        return None

    def find_confirmed_occurrences(self) -> list[PendingOccurrence]:
        """Return the occurrences that have passed every replay and are yet to be saved."""
        return [
            pending
            for pending in self.pending_occurrences.values()
            if len(pending.confirmed_by) >= pending.occurrence.confirmation_count
        ]


class Feed(Struct):
    """By stream: the `indexes` of the items' records, their full `blocks`, and the encoded rest in `tails`.

    `size` is uncompressed. `features` is the coverage of a corpus. `is_evicted` leaves only `indexes`.
    """

    blocks: dict[int, list[bytes]] = {}
    tails: dict[int, list[bytes]] = {}
    indexes: dict[int, PackedIndexes] = {}
    is_evicted: bool = False
    size: int = 0
    features: set[int] = set()

    def append_item(self, position: Position, item: object, features: Iterable[int] = ()) -> None:
        """Add the `item` of the record at `position`."""
        stream, index = position
        self.indexes.setdefault(stream, PackedIndexes()).append_index(index)
        if self.is_evicted:
            return
        self.features.update(features)
        tail = self.tails.setdefault(stream, [])
        tail.append(msgpack.encode(item))
        self.size += len(tail[-1])
        if len(tail) == tuning.FEED_BLOCK_LENGTH:
            self.blocks.setdefault(stream, []).append(compress_items(self.tails.pop(stream)))


class CoordinatorState(Struct, dict=True):
    """`findings` holds the first saved occurrence of each finding, and `finding_ids` its sorted keys."""

    applied: Lengths = field(default_factory=dict)
    # The streams on whose last applied record no other depends. A log with those has all of `applied`.
    frontier: set[int] = set()
    campaigns: dict[str, CampaignState] = {}
    builds: dict[str, BuildState] = {}
    findings: dict[str, OccurrenceSaved] = {}
    finding_ids: list[str] = []
    hit_counts: dict[str, int] = {}
    # By finding or report id, and the build set on which they were saved: the payloads that a recheck runs.
    reproductions: dict[str, dict[str, list[Position]]] = {}
    fixes: FixIndex = field(default_factory=FixIndex)
    checks: CheckTable = field(default_factory=CheckTable)
    # By protocol.
    regression_sets: dict[str, RegressionSet] = {}
    # By stream: the records that wait for the completion that gives their build set (migrations.py).
    unassigned_duplicates: dict[int, list[DuplicateKept]] = {}
    feeds: dict[str, Feed] = {}
    # By the keys of decision_records.py.
    decisions: dict[str, Decision] = {}
    # By finding id: the keys of its merges that no split has revoked.
    merges: dict[str, set[str]] = {}
    # By the id of a merge: its key, and those of its splits.
    merge_keys: dict[str, set[str]] = {}
    # The findings that an admin has split from another.
    split_finding_ids: set[str] = set()
    # By digest key: one waiver of each subject, and the keys of all.
    waivers: dict[str, dict[str, Decision]] = {}
    waiver_keys: dict[str, set[str]] = {}
    restores: dict[str, BackupRestored] = {}
    # The number of `LogPruned` records.
    prune_count: int = 0
    # The shortest prefix of the log that holds their records.
    restore_lengths: Lengths = field(default_factory=dict)
    # Tasks and occurrences that were ever added, other than units, audits, samples and rechecks.
    added_ids: set[str] = set()
    # The stored ids of campaigns, by the id that this release derives from their specs.
    stored_campaign_ids: dict[str, str] = {}
    # By stream: the sum of `TaskCompleted.work_seconds` without reruns and audits (migrations.py).
    work_seconds: dict[int, float] = {}
    events: EventLog = field(default_factory=EventLog)
    # By the id of a finding or a report: its latest link.
    tickets: dict[str, Decision] = {}
    # By the digest of a build. A later release is compared with them, so a prune keeps them.
    function_hashes: dict[str, FunctionsHashed] = {}

    @cached_property
    def hints(self) -> SchedulingHints:
        """No verdict reads it, and no checkpoint has it."""
        return SchedulingHints()

    @cached_property
    def report_cache(self) -> dict[object, Any]:
        """What was derived from the reports since one was last added. No checkpoint has it."""
        return {}

    @cached_property
    def change_cache(self) -> tuple[int, dict[object, Any]]:
        """The number of campaigns, and what gate/evidence.py has derived at that number."""
        return 0, {}

    @cached_property
    def campaign_index(self) -> CampaignIndex:
        """Keeps the cost of a poll independent of the closed campaigns. No checkpoint has it."""
        return CampaignIndex(self)

    @cached_property
    def _activity(self) -> ActivityIndex:
        return ActivityIndex(self)

    @cached_property
    def _generations(self) -> tuple[int, dict[str, list[str]]]:
        """The number of feeds, which only grows, and the results of `list_generations` at that number."""
        return 0, {}

    @cached_property
    def distilled_generations(self) -> dict[str, str]:
        """By full generation of a corpus: the next one, which this process has begun to write (corpus.py)."""
        return {}

    def get_activity(self) -> ActivityIndex:
        """Return the current index of the build sets."""
        self._activity.apply_changes()
        return self._activity

    def mark_changed(self, builds: BuildState) -> None:
        """Call this for a change of the tasks or the evidence of `builds`."""
        self._activity.mark_changed(builds)

    def mark_segment_changed(self, protocol: str, segment_id: str) -> None:
        """Call this when the build sets of `protocol` owe more of a segment."""
        self._activity.mark_segment_changed(protocol, segment_id)

    def replace_content(self, other: "CoordinatorState") -> None:
        """Take over the fields of `other`. No record has been applied yet, and the log shares two fields."""
        self.applied.update(other.applied)
        self.frontier.update(other.frontier)
        for name in set(self.__struct_fields__) - {"applied", "frontier"}:
            setattr(self, name, getattr(other, name))
        self.__dict__.clear()

    def resolve_campaign_id(self, campaign_id: str) -> str:
        """Return the id under which the campaign is stored, if it is."""
        if campaign_id in self.campaigns:
            return campaign_id
        return self.stored_campaign_ids.get(campaign_id, campaign_id)

    def get_campaign(self, campaign_id: str) -> CampaignState:
        """Return a campaign, or raise `RequestError`."""
        if (campaign_id := self.resolve_campaign_id(campaign_id)) not in self.campaigns:
            raise RequestError(404, f"campaign {campaign_id!r} does not exist")
        return self.campaigns[campaign_id]

    def get_function_hashes(self, digest: str) -> bytes | None:
        """Return the encoded `FunctionHashes` of a build, if this release has computed them or could have."""
        record = self.function_hashes.get(digest)
        return record.hashes if record and record.version == FUNCTION_HASH_VERSION else None

    def get_ticket(self, item: str) -> str | None:
        """Return the URL of the ticket of a finding or a report."""
        return self.tickets[item].target if item in self.tickets else None

    def get_labels(self, build_set: str) -> Labels:
        """Return the labels of the latest campaign on `build_set` that has any."""
        campaigns = [
            item for item in self.campaign_index.list_campaigns(build_set) if item.label_sequence_number
        ]
        return max(campaigns, key=CampaignState.get_start_order).spec.labels if campaigns else Labels()

    def get_equivalent_builds(self, build_set: str) -> list[BuildState]:
        """Return the build sets with the digests of `build_set`, under any client names."""
        return self.get_activity().by_digest_key[self.builds[build_set].digest_key]

    def list_generations(self, corpus_name: str) -> list[str]:
        """Return the feeds of a corpus, oldest first (corpus.py)."""
        feed_count, generations = self._generations
        if feed_count != len(self.feeds):
            self._generations = len(self.feeds), (generations := {})
        if corpus_name not in generations:
            generations[corpus_name] = sorted(name for name in self.feeds if name.startswith(corpus_name))
        return generations[corpus_name]

    def get_corpus_feed(self, campaign: CampaignState) -> str:
        """Return the current generation of the corpus that `campaign` uses."""
        corpus_name = campaign.get_corpus_name()
        return max(self.list_generations(corpus_name), default=corpus_name)

    def count_features(self, campaign: CampaignState) -> int:
        """Return the coverage of the corpus that `campaign` uses."""
        feed = self.feeds.get(self.get_corpus_feed(campaign))
        return len(feed.features) if feed else 0

    def get_snapshot(self, feed: str) -> FeedSnapshot:
        """Return the current version of `feed`. That of known causes is named after its build set."""
        indexes = self.feeds[feed].indexes if feed in self.feeds else {}
        return FeedSnapshot(feed, {stream: len(part) for stream, part in indexes.items()})
