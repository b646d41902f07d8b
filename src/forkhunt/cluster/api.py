"""The requests and replies of readers and admins (docs/http-api.md)."""

import hashlib
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Final, Literal

import msgspec
from msgspec import Meta, Struct, structs

from forkhunt.cluster.timeline import Bucket
from forkhunt.model.build import Build, RuntimeName
from forkhunt.model.campaign import MAX_DURATION_S, MAX_SEED, CoreHours, GateOptions, Labels
from forkhunt.model.coverage import CodeSet
from forkhunt.model.evidence import CauseLocation
from forkhunt.model.finding import Cause, Report, ReportKind, Reproduction
from forkhunt.model.scenario import Record
from forkhunt.model.work import SearchOptions, Statistics

MAX_BODY_SIZE: Final = 32 << 20
MAX_PAGE_LENGTH: Final = 1000
MAX_URL_LENGTH: Final = 2000

# Without the characters that would end a link in Markdown or HTML.
_HTTP_URL: Final = re.compile(r"https?://(?![/?#:])[\w\-.~:/?#\[\]@!$&()*+,;=%]+", re.ASCII | re.IGNORECASE)

Digest = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]
RequestId = Annotated[str, Meta(pattern=r"^[0-9A-Za-z-]{1,64}\Z")]
Justification = Annotated[str, Meta(pattern=r"\S", max_length=2000)]
VerdictName = Literal["clean", "blocked", "incomplete", "unavailable"]
FindingStatus = Literal["reproduces", "unconfirmed", "pending", "inconclusive", "closed", "fixed"]
DecisionAction = Literal["merge", "split", "waive", "close", "blame", "link"]

EXIT_CODES: Final[dict[VerdictName, int]] = {"clean": 0, "blocked": 1, "incomplete": 3, "unavailable": 4}


def compute_id(prefix: str, *parts: object) -> str:
    """Return an identifier that depends only on `parts`."""
    return f"{prefix}-{hashlib.sha256(msgspec.json.encode(parts, order='sorted')).hexdigest()[:16]}"


def is_report_id(item_id: str) -> bool:
    """Test whether `item_id` is that of a report, and not of a finding."""
    return item_id.startswith("report-")


def is_http_url(text: str) -> bool:
    """Test whether `text` is an HTTP or HTTPS URL of at most `MAX_URL_LENGTH` characters."""
    return len(text) <= MAX_URL_LENGTH and bool(_HTTP_URL.fullmatch(text))


def format_report_title(kind: str, client: str | None) -> str:
    """Return the kind of a report, and the client that it names."""
    return f"{kind} in {client}" if client else kind


def _list_changed_options(options: Record) -> dict[str, object]:
    """Compare by value. `omit_defaults` compares by identity, so it encodes a default that was named."""
    defaults = structs.asdict(type(options)())
    return {name: value for name, value in structs.asdict(options).items() if value != defaults[name]}


class BuildReference(Record):
    """A stored build."""

    digest: Digest
    runtime: RuntimeName


class BuildSet(Record):
    """Builds by client name. `protocol_version` is the version of the plug-in, which bundles pin."""

    protocol: Annotated[str, Meta(max_length=256)]
    protocol_version: Annotated[int, Meta(ge=0, lt=1 << 31)]
    builds: dict[str, BuildReference]

    def get_id(self) -> str:
        """Return the id that tasks use. It depends on the client names, because scenarios do."""
        return compute_id("builds", self)

    def get_digest_key(self) -> str:
        """Return the key that verdicts use. Renaming a client does not change it."""
        return compute_id("digests", self.protocol, sorted({build.digest for build in self.builds.values()}))

    def locate_builds(self, paths: Mapping[str, Path]) -> dict[str, Build]:
        """Return the builds by client name, given their `paths` by digest."""
        return {name: Build(ref.digest, ref.runtime, paths[ref.digest]) for name, ref in self.builds.items()}

    def describe_repeated_build(self) -> str | None:
        """Return a message if two client names have one digest."""
        names: dict[str, str] = {}
        for name, build in sorted(self.builds.items()):
            if (other := names.setdefault(build.digest, name)) != name:
                return f"builds {other} and {name} have the same digest, so comparing them tests nothing"
        return None


class CampaignSpec(Record):
    """Everything that defines a campaign. Without a limit, it runs until it is stopped.

    `labels` are only shown. Starting the campaign again with others replaces them.
    """

    build_set: BuildSet
    duration_s: Annotated[float, Meta(gt=0, le=MAX_DURATION_S)] | None = None
    scenario_limit: Annotated[int, Meta(ge=1, le=MAX_SEED)] | None = None
    seed: Annotated[int, Meta(ge=0, le=MAX_SEED)] = 0
    search: SearchOptions = SearchOptions()
    gate: GateOptions = GateOptions()
    core_hours: CoreHours | None = None
    labels: Labels = Labels()

    def get_id(self) -> str:
        """Return the campaign's id. Starting an equal campaign again therefore resumes it."""
        fields = {
            "build_set": self.build_set,
            "duration_s": self.duration_s and float(self.duration_s),
            "scenario_limit": self.scenario_limit,
            "core_hours": self.core_hours and float(self.core_hours),
            "seed": self.seed,
        }
        options = {"search": _list_changed_options(self.search), "gate": _list_changed_options(self.gate)}
        return compute_id("campaign", {name: value for name, value in fields.items() if value} | options)


class Reason(Struct):
    """One reason why the verdict is not `clean`. An admin can waive it if it has a `subject`.

    If `message` can describe a bug, `summary` has only its ids, clients and counts. `item` is the finding or
    report that it concerns, and `clients` are the suspects. `same_cause_as` is the `item` of another reason
    with the same cause. In a verdict, `owner` has to do `action`, starting with `command`, unless an admin
    runs `waiver_command`. `link` is the view in the dashboard.
    """

    code: str
    message: str
    subject: str | None = None
    summary: str | None = None
    item: str | None = None
    clients: tuple[str, ...] = ()
    command: str | None = None
    owner: str | None = None
    action: str | None = None
    waiver_command: str | None = None
    link: str | None = None
    same_cause_as: str | None = None


class Decision(Struct, frozen=True, omit_defaults=True):
    """An audited merge, split, waiver, closure, blame or link.

    `subject` is the merged finding, the revoked merge, the waived reason, or else the item.
    `target` is the finding merged into, the digest key of a waiver or closure, the name of the culprit, or
    the URL of a ticket. A link without one removes the ticket.
    """

    id: str
    action: DecisionAction
    subject: str
    target: str | None
    reason: str
    actor: str
    created_at: float
    # Of a closure: the clients at fault, and the `FixResult.keys` that it accepts.
    clients: tuple[str, ...] = ()
    keys: tuple[str, ...] = ()
    # Of a blame or a link: it exceeds that of every such decision on `subject` that its writer knew.
    sequence_number: int = 0


class CoverageSummary(Struct):
    """How much of one build a campaign was seen to execute.

    `last_gain_scenario_count` scenarios had run when new code was last executed. `is_growing` says that this
    was in the second half of the campaign so far.
    """

    executed_line_count: int
    line_count: int
    executed_function_count: int
    function_count: int
    last_gain_scenario_count: int
    is_growing: bool


class SearchSummary(Struct):
    """The search of one campaign. Its corpus has `state_count` features, with those of earlier campaigns.

    `late_state_count` of them were new in the last `late_scenario_count` scenarios, which are at least a
    tenth of all. It is None if that was not measured.
    """

    scenario_count: int
    core_hours: float
    state_count: int
    late_scenario_count: int = 0
    late_state_count: int | None = None


class ChangedFunction(Struct):
    """`file` is None without debug information."""

    function: str
    file: str | None


class CodeChanges(Struct):
    """The functions of a build that are new or differ from `base_build` of `base_campaign`.

    `unexecuted` has the first of the `unexecuted_count` that the campaign was never seen to execute.
    With an `unavailable_reason`, the counts mean nothing.
    """

    base_campaign: str | None = None
    base_build: str | None = None
    changed_count: int = 0
    unexecuted_count: int = 0
    unexecuted: list[ChangedFunction] = []
    unavailable_reason: str | None = None


class CoverageDetail(Struct):
    """The code of one build that a campaign was seen to execute."""

    summary: CoverageSummary
    executed: CodeSet


class CampaignCoverage(Struct):
    """`builds` is by client name, with None for a build that has not been measured.

    `unavailable_reasons` says why some of those cannot be.
    """

    scenario_count: int
    builds: dict[str, CoverageDetail | None]
    unavailable_reasons: dict[str, str] = {}
    changes: dict[str, CodeChanges] = {}


class Verdict(Struct):
    """`findings` holds the first ids of the `finding_count` findings that reproduce on the builds.

    `dropped_hit_count` counts the hits, in any campaign of the protocol, that these builds do not rerun.
    """

    verdict: VerdictName
    campaign: str | None = None
    builds: dict[str, str] = {}
    reasons: list[Reason] = []
    findings: list[str] = []
    finding_count: int = 0
    report_counts: dict[str, int] = {}
    waivers: list[Decision] = []
    over_budget_fork_count: int = 0
    dropped_hit_count: int = 0
    # By client name. Neither affects the verdict. A slow build takes that many times the work of the others.
    coverage: dict[str, CoverageSummary] = {}
    slow_builds: dict[str, int] = {}
    # By state of a described daemon: the scenarios of this campaign that reached it.
    state_counts: dict[str, int] = {}
    # `waivers` has the latest of these.
    waiver_count: int = 0
    # The latest of the `closure_count` closures on which the verdict relies.
    closures: list[Decision] = []
    closure_count: int = 0
    # The first reports that forbid `clean`, also if the verdict is `blocked`.
    blocking_reports: list[str] = []
    # By each id in `findings` and `blocking_reports`: its suspected clients.
    owners: dict[str, tuple[str, ...]] = {}
    # By the id of any item that the verdict names: the URL of its ticket, if it has one.
    tickets: dict[str, str] = {}
    labels: Labels = Labels()
    # Neither affects the verdict. `changes` is by client name, and lacks those of a protocol's first release.
    search: SearchSummary | None = None
    changes: dict[str, CodeChanges] = {}
    # If `blocked`: a reason for each id in `findings` and `blocking_reports`.
    blockers: list[Reason] = []


class CampaignStatus(Struct):
    """`task_counts`, `cpu_seconds` (both by kind of task) and `verdict` are those of the builds.

    `is_settled` means that the campaign is closed and that no remaining work can change its verdict.
    `unit_cpu_seconds` counts only its own units. `progress` is the used share of its limit, if it has one,
    and `remaining_s` estimates the rest of its search, rechecks and reruns. `activity` is for display.
    """

    id: str
    spec: CampaignSpec
    started_at: float
    elapsed_s: float
    close_reason: str | None
    is_settled: bool
    statistics: Statistics
    task_counts: dict[str, int]
    cpu_seconds: dict[str, float]
    build_error: str | None
    verdict: Verdict
    unit_cpu_seconds: float = 0.0
    activity: str = ""
    progress: float | None = None
    remaining_s: float | None = None
    # What counts toward `core_hours`: `unit_cpu_seconds` without compilation and submitted scenarios.
    search_cpu_seconds: float = 0.0


class CampaignList(Struct):
    """Campaigns, oldest first. `previous` is the `before` of the page with earlier ones."""

    campaigns: list[CampaignStatus]
    previous: str | None = None


class Finding(Struct):
    """A saved finding.

    `status`, `first_hit_cpu_seconds` and `campaign_hit_count` refer to the builds of the queried campaign.
    """

    id: str
    signature: str
    summary: str
    clients: tuple[str, ...]
    height: int
    hit_count: int
    atom_count: int
    minimized_atom_count: int
    merged_into: str | None
    status: FindingStatus | None
    first_hit_cpu_seconds: float | None
    locations: tuple[CauseLocation, ...] = ()
    stake_share: float | None = None
    campaign_hit_count: int | None = None
    # Why `status` is `inconclusive`. A `blocked` verdict does not list these.
    inconclusive_reasons: tuple[str, ...] = ()
    # At least one of `clients` is at fault, but the evidence does not tell which.
    is_tie: bool = False
    ticket: str | None = None
    # Of the campaign on whose builds the shown forms were saved.
    labels: Labels = Labels()


class FindingPage(Struct):
    """Findings in id order. `next` is the `after` parameter for the next page, if there is one."""

    findings: list[Finding]
    next: str | None


class FindingGroups(Struct):
    """`counts` is by client and status. `findings` is one page of the `match_count` that a query selects.

    In a folded reply, `merged` has the findings that are listed under each of `findings`, by its id.
    """

    reader_client: str | None
    counts: dict[str, dict[FindingStatus, int]]
    match_count: int
    findings: list[Finding]
    merged: dict[str, list[Finding]] = {}


class TimelineReply(Struct):
    """A campaign's buckets, oldest first, and the coverage of its corpus after its last unit."""

    bucket_width_s: int
    buckets: list[Bucket]
    feature_count: int


class FindingDetail(Struct):
    """What a bundle needs, except the content of the builds. It is of one of the saved `occurrences`."""

    finding: Finding
    cause: Cause
    build_set: BuildSet
    original: Reproduction
    minimized: Reproduction
    confirmed_by: tuple[str, ...]
    decisions: list[Decision]
    occurrence: str = ""
    occurrences: list[str] = []


class ReportSummary(Struct):
    """A deduplicated report. `is_blocking` says that it forbids `clean` unless it is waived.

    `merged_into` is the finding, or else the other report, that has the same cause.
    `suspects` is as in `Report`. If a limited reader cannot see that item, `merged_into` is None, and
    `has_hidden_cause` says that the item forbids `clean` itself.
    """

    id: str
    kind: ReportKind
    key: str
    client: str | None
    message: str
    is_blocking: bool = False
    merged_into: str | None = None
    locations: tuple[CauseLocation, ...] = ()
    suspects: tuple[str, ...] = ()
    is_waived: bool = False
    has_hidden_cause: bool = False
    ticket: str | None = None

    @property
    def forbids_clean(self) -> bool:
        """Whether it is blocking and not waived."""
        return self.is_blocking and not self.is_waived


class EarlierReport(Struct):
    """A blocking report of other builds, and the `status` of its fix on the builds of a campaign."""

    id: str
    kind: ReportKind
    clients: tuple[str, ...]
    message: str
    status: FindingStatus
    inconclusive_reasons: tuple[str, ...] = ()
    ticket: str | None = None


class ReportList(Struct):
    """The `reports` on a campaign's builds, and those of other builds whose fix it tests."""

    reports: list[ReportSummary]
    earlier_reports: list[EarlierReport] = []


class ReportDetail(Struct):
    """A report with its scenario and builds."""

    id: str
    report: Report
    build_set: BuildSet
    ticket: str | None = None
    labels: Labels = Labels()


class SubmitRequest(Record):
    """Scenarios in canonical encoding."""

    scenarios: Annotated[tuple[bytes, ...], Meta(min_length=1, max_length=MAX_PAGE_LENGTH)]


class DecisionRequest(Record):
    """The caller chooses a unique `id`, which makes a retry harmless.

    `target` is the finding to merge into, the campaign of a waiver or closure, the name of the culprit, or a
    URL. `created_at` defaults to the coordinator's time. With it, two coordinators record equal decisions.
    """

    id: RequestId
    action: DecisionAction
    subject: str
    reason: Justification
    target: str | None = None
    created_at: Annotated[float, Meta(ge=0, le=1e11)] | None = None


class BuildStatus(Struct):
    """`is_saved`: two storage nodes hold an intact copy, so an upload is not needed."""

    is_saved: bool


class WorkerStatus(Struct):
    """`poll_age_s` is the time since the worker's latest poll of one coordinator."""

    executor_count: int
    poll_age_s: float
    # As in its latest poll.
    campaign: str | None = None
    failed_build_sets: list[str] = []


class PruneRequest(Struct, forbid_unknown_fields=True):
    """Free the data of the builds that retired, and of the checks that finished, at least this long ago."""

    older_than_s: Annotated[float, Meta(ge=0)]


class PruneResult(Struct):
    """The build sets and checks whose data is freed, by this prune or by earlier ones."""

    build_set_count: int
    check_count: int


class NodeStatus(Struct):
    """`build_count` is set for storage nodes, and the counts of workers and executors for coordinators.

    A `degraded` storage node has caught up, but has a problem that needs an admin. `error` names it.
    """

    name: str
    address: str
    state: Literal["ready", "catching_up", "degraded", "unavailable"] = "unavailable"
    error: str | None = None
    record_count: int | None = None
    build_count: int | None = None
    worker_count: int | None = None
    executor_count: int | None = None
    # Whether a storage node is still verifying the older part of its disk, in the background.
    is_verifying: bool = False
    is_pruning: bool = False


class Health(Struct):
    """A coordinator that has just read from a majority. `lengths` is the prefix that it has applied."""

    lengths: dict[int, int]
    worker_count: int
    executor_count: int
    # By name. Only admins and coordinators get it, because every worker also requests this reply.
    workers: dict[str, WorkerStatus] = {}
    # The stored lengths of the streams whose further records depend on ones that a restore has lost.
    orphan_lengths: dict[int, int] = {}
    # With `probes_storage`: the indexes of the storage nodes that give this coordinator no vote in time.
    unreachable_storage: list[int] = []
