"""The requests and replies of workers. Tasks are also stored, inside records."""

from collections.abc import Iterable, Sequence
from importlib.metadata import version
from typing import Annotated, Any, Final, Literal

from msgspec import Meta, Struct, structs

from forkhunt.cluster.api import MAX_BODY_SIZE, BuildSet
from forkhunt.cluster.streams import Lengths, Position
from forkhunt.model.finding import Cause, KnownReport, Report
from forkhunt.model.fixes import CodeChange
from forkhunt.model.scenario import Record
from forkhunt.model.work import (
    Analysis,
    Confirmation,
    ExploreResult,
    Observations,
    SearchOptions,
    Statistics,
    VerifyResult,
)

# A worker and its coordinator must agree on it. It is read at once, because an upgrade replaces the files.
RELEASE: Final = version("forkhunt")
MAX_EXECUTORS: Final = 4096
MAX_LISTED_BUILDS: Final = 64
MAX_SOURCE_WAIT_S: Final = 10.0
# The scenarios in a batch of hits, and in a part of a rerun. Such a part takes about as long as a unit.
MAX_BATCH_LENGTH: Final = 32
# The part of a result that cannot be split has two scenarios, each as large as the request that submitted it.
MAX_SUBMISSION_SIZE: Final = 3 * MAX_BODY_SIZE

WorkerName = Annotated[str, Meta(min_length=1, max_length=320)]
BuildDigests = Annotated[
    list[Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]], Meta(max_length=MAX_LISTED_BUILDS)
]
CpuSeconds = Annotated[float, Meta(ge=0, le=1e12)]
# The payload of a batch of kept scenarios: see `decode_batch`.
BatchKind = Literal[
    "hits",
    "reproduction",
    "submitted",
    "report",
    "outdated_report",
    "derived_hits",
]
HIT_KINDS: Final[tuple[BatchKind, ...]] = ("hits", "reproduction", "outdated_report", "derived_hits")
# The class of the hits that had no triage.
UNCLASSIFIED: Final = ""


class FeedSnapshot(Record):
    """A version of a feed: a list that grows in one part per stream, and that workers cache."""

    feed: str
    lengths: Lengths = {}


class KnownCause(Record):
    """An item of a build set's feed. With no other field, it retracts that `occurrence`."""

    occurrence: str
    cause: Cause | None = None
    report: KnownReport | None = None
    regression: bytes | None = None


class BaseTask(Record, tag_field="kind", kw_only=True):
    """`avoided_workers` should not run the task while any other worker can."""

    id: str
    build_set: str
    avoided_workers: tuple[str, ...] = ()


class ExploreTask(BaseTask, tag="explore", kw_only=True):
    """A work unit: `part_count` searches, each with these limits and a seed from its part number."""

    campaign: str
    seed: int
    first_part: int
    part_count: int
    event_budget: int
    scenario_limit: int | None
    options: SearchOptions
    corpus: FeedSnapshot
    known: FeedSnapshot
    # As in `ExploreRequest`.
    remaining_work: int | None = None


class OmittedHits(Record):
    """`hit_count` hits of `unit` that are not stored. Only earlier releases wrote any digest."""

    unit: ExploreTask
    digests: dict[int, bytes]
    hit_count: int
    report_digests: tuple[bytes, ...] = ()


class ScenarioTask(BaseTask, tag="submitted", kw_only=True):
    """Runs the submitted scenarios in the payload at `scenarios`."""

    campaign: str
    scenarios: Position


class AnalyzeTask(BaseTask, tag="analyze", kw_only=True):
    """A stored candidate. `split` identifies which clients disagreed with which.

    With `rerun_of`, the scenario is one that the build set of that id already keeps. With `is_sample`, it
    is a duplicate that was already counted, and `split` is its class. One that `is_from_search` needs no
    minimization if its class has had several analyses meanwhile.
    """

    candidate: Position
    split: str
    finder: str
    cpu_seconds_before: float
    rerun_of: str | None = None
    is_sample: bool = False
    is_from_search: bool = False


class ConfirmTask(BaseTask, tag="confirm", kw_only=True):
    """Replays each of an occurrence's `forms` `replay_count` times, in a fresh process."""

    occurrence: str
    finding: str
    forms: tuple[Position, ...]
    replay_count: int


class RecheckTask(BaseTask, tag="recheck", kw_only=True):
    """Tests the fix of a finding or a report, the `item`, that was saved on the build set `origin`.

    The payloads at `reproductions` are those of a finding with `cause`, or else one report. Of those, `forms`
    need evidence. `culprit` is as in `FixTarget`. The scheduler adds the current `accepted_keys` and
    `earlier_changes`.
    """

    origin: str
    item: str
    cause: Cause | None
    reproductions: tuple[Position, ...]
    forms: tuple[Position, ...]
    event_budget: int
    culprit: str | None = None
    accepted_keys: tuple[str, ...] = ()
    earlier_changes: tuple[CodeChange, ...] = ()


class AuditTask(BaseTask, tag="audit", kw_only=True):
    """Repeats the run in the payload at `sample`. With a `campaign`, that run is from its search."""

    sample: Position
    campaign: str | None = None


class RerunTask(BaseTask, tag="rerun", kw_only=True):
    """Runs the scenarios in `batches`, which first ran on the build set `origin`.

    They begin at the index `start` of the first batch, and end before the index `stop` of the last.
    """

    origin: str
    batch_kind: BatchKind
    batches: tuple[Position, ...]
    start: int = 0
    stop: int | None = None
    part_count: int = 1
    # Unused. The tasks that earlier releases stored have these keys.
    series: str = ""
    chunk: int = 0
    event_budget: int = 0
    # If `origin` is no other stored build set: the builds whose client names the scenarios have.
    origin_builds: BuildSet | None = None


class MinimizeTask(BaseTask, tag="minimize", kw_only=True):
    """Minimizes the scenario of the blocking report `report_id`, whose payload is at `report`."""

    report_id: str
    report: Position


Task = (
    ExploreTask
    | ScenarioTask
    | AnalyzeTask
    | ConfirmTask
    | RecheckTask
    | AuditTask
    | RerunTask
    | MinimizeTask
)
# Every worker runs these, and every campaign waits for them, whichever builds they are for.
TRIAGE_TASK_TYPES: Final[tuple[type[Task], ...]] = (AnalyzeTask, ConfirmTask, MinimizeTask)


class PollRequest(Struct):
    """A heartbeat that renews the leases on `held`, and asks for work for `free_count` executors.

    `worker` is HOST/SUFFIX. With a `campaign`, the worker does only triage and what that verdict needs.
    """

    worker: WorkerName
    executor_count: Annotated[int, Meta(ge=1, le=MAX_EXECUTORS)]
    free_count: Annotated[int, Meta(ge=0, le=MAX_EXECUTORS)]
    held: Annotated[list[str], Meta(max_length=2 * MAX_EXECUTORS)]
    unreported_cpu_seconds: CpuSeconds = 0.0
    campaign: str | None = None
    # The `interval_s` of the worker's previous reply. It waits no longer than that for work.
    interval_s: Annotated[float, Meta(ge=0, le=600)] = 1.0
    # The build sets whose last task on this worker met a full disk. No task of theirs waits for it.
    failed_build_sets: list[str] = []
    # The worker prefers another coordinator, which may still serve the rest of the fleet.
    is_fallback: bool = False
    release: str = RELEASE


class Departure(Struct):
    """`worker` has abandoned all its tasks, and polls no more."""

    worker: WorkerName


class ResultLimits(Record):
    """What a worker leaves out of a search's result. `corpus_size` is in bytes of scenarios for each part.

    It omits all hits with `omits_hits`, and else those whose `hash_hit_class` is in `full_classes`.
    """

    omits_hits: bool = False
    thins_samples: bool = False
    corpus_size: int | None = None
    has_audit: bool = True
    full_classes: tuple[str, ...] = ()


class Assignment(Struct):
    """`known` is the version of the known causes to use. `origin` is that of a recheck or a rerun."""

    task: Task
    build_set: BuildSet
    known: FeedSnapshot
    origin: BuildSet | None = None
    limits: ResultLimits = ResultLimits()
    # Proves to any coordinator that an admin had started a campaign on `build_set`.
    signature: str = ""
    # Of a check: the builds with which the task compares what it finds.
    base: BuildSet | None = None


class PollReply(Struct):
    """The worker must poll again within `interval_s`. An idle one downloads `upcoming_builds` meanwhile.

    `lengths` is the prefix of the log on which `assignments` rely. For `no_task_s`, the coordinator held the
    poll because it had no task.
    """

    assignments: list[Assignment]
    interval_s: float
    upcoming_builds: list[BuildSet] = []
    lengths: Lengths = {}
    no_task_s: float = 0.0


class PayloadRequest(Struct):
    """Asks for the payload at `position`, which must be an input of the unfinished `task` of `build_set`."""

    build_set: str
    task: str
    position: Position


class FeedRequest(Struct):
    """Asks for one page of the items from `start` up to `snapshot`, which the unfinished `task` needs."""

    snapshot: FeedSnapshot
    start: Lengths
    build_set: str = ""
    task: str = ""


# By stream: consecutive blocks, each from `compress_items`.
FeedPage = dict[int, list[bytes]]


class SourceRequest(Struct):
    """Offers `held` on `port`, ends `finished_lease`, and asks for a source of one in `needed`."""

    worker: WorkerName
    port: Annotated[int, Meta(ge=1, le=65535)] | None
    held: BuildDigests
    needed: BuildDigests
    accepts_peers: bool = True
    finished_lease: str = ""
    has_failed: bool = False
    # No task of the worker waits for builds, so other requests precede this one.
    is_prefetch: bool = False


class PeerEndpoint(Struct, frozen=True):
    """A worker that serves builds, and the name in its certificate."""

    host: str
    port: int
    server_name: str


class SourceLease(Struct):
    """Permits one download of `digest` from `peer`, or from any coordinator if that is None."""

    id: str
    digest: str
    peer: PeerEndpoint | None


class Completed(Record, tag=True, kw_only=True):
    """Every task that ran returns what its runs showed besides its result."""

    observations: Observations = Observations()


class HitBatch(Record):
    """Hits of the cause `signature`, if any, from `compress_items`. `hit_classes` has the class of each."""

    data: bytes
    hit_classes: tuple[str, ...]
    signature: str = ""


class Explored(Completed):
    """Only the final result of a unit completes it and is counted. Any task can send the others.

    An agent moves the scenarios of hits to `hit_batches`, and counts those that `ResultLimits` omit.
    `unsampled_counts` has, by signature, the hit counts of the duplicates that it removed from `result`.
    """

    result: ExploreResult
    is_final: bool = True
    stage_cpu_seconds: dict[str, float] = {}
    hit_batches: tuple[HitBatch, ...] = ()
    omitted_count: int = 0
    unsampled_counts: dict[str, int] = {}


class Analyzed(Completed):
    """The outcome of an `AnalyzeTask`."""

    analysis: Analysis


class Confirmed(Completed):
    """One confirmation for each form."""

    confirmations: tuple[Confirmation, ...]


class Rechecked(Completed):
    """The outcome of a `RecheckTask`."""

    result: VerifyResult


class Audited(Completed):
    """The outcome of an `AuditTask`."""

    report: Report | None


class Minimized(Completed):
    """The outcome of a `MinimizeTask`."""

    report: Report


class Failed(Record, tag=True):
    """The engine raised an exception or its process died. `is_build_error`: it cannot load the builds.

    With `full_directory`, that directory's disk is full. Such a failure is never submitted.
    `observations` are those of the task before it failed. `is_worker_lost`: any task there can be at fault.
    With `is_host_error`, the machine cannot run the task, and `message` describes no bug.
    """

    message: str
    is_build_error: bool = False
    full_directory: str | None = None
    observations: Observations = Observations()
    is_worker_lost: bool = False
    is_host_error: bool = False


Outcome = Explored | Analyzed | Confirmed | Rechecked | Audited | Minimized | Failed


class Submission(Struct):
    """`attempt` is unique to this run of `task`, so that a repeated request counts once.

    `work_seconds` is the executor time that can count toward the duration of a campaign.
    `required_lengths` is the prefix of the log that holds what this run knew, and its earlier submissions.
    """

    worker: WorkerName
    attempt: str
    task: Task
    outcome: Outcome
    cpu_seconds: CpuSeconds = 0.0
    unreported_cpu_seconds: CpuSeconds = 0.0
    work_seconds: CpuSeconds = 0.0
    required_lengths: Lengths = {}
    # As in the `Assignment`. A restore can have lost them.
    build_set: BuildSet | None = None
    signature: str = ""
    release: str = RELEASE
    # The part of `cpu_seconds` in which executors started, and loaded or compiled builds.
    setup_seconds: CpuSeconds = 0.0


def get_inputs(task: Task) -> Sequence[Position]:
    """Return the positions of the payloads that `task` needs."""
    match task:
        case ExploreTask():
            return []
        case ScenarioTask():
            return [task.scenarios]
        case AnalyzeTask():
            return [task.candidate]
        case ConfirmTask():
            return task.forms
        case RecheckTask():
            return task.reproductions
        case AuditTask():
            return [task.sample]
        case RerunTask():
            return task.batches
        case MinimizeTask():
            return [task.report]


def get_kind(task: Task | type[Task]) -> str:
    """Return the `kind` key of `task`."""
    return str(task.__struct_config__.tag)


def count_parts(task: Task) -> int:
    """Return the number of executors that `task` occupies."""
    return task.part_count if isinstance(task, ExploreTask | RerunTask) else 1


def get_host(worker: str) -> str:
    """Return the machine of `worker`."""
    return worker.partition("/")[0]


def add_statistics(all_statistics: Iterable[Statistics]) -> Statistics:
    """Return the sum of each counter."""
    total: dict[str, Any] = structs.asdict(Statistics())
    for statistics in all_statistics:
        for name, value in structs.asdict(statistics).items():
            if isinstance(value, dict):
                for key, count in value.items():
                    total[name][key] = total[name].get(key, 0) + count
            else:
                total[name] += value
    return Statistics(**total)
