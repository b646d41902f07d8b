"""The events of a history, and its files. Times are Unix seconds."""

import gzip
import hashlib
import math
import threading
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, TypeVar

import msgspec

T = TypeVar("T")

# The route of a client that knows all coordinators. Any other route is the name of one coordinator.
FAILOVER = "failover"
COORDINATORS = ("coordinator-0", "coordinator-1", "coordinator-2")
STORAGE_NODES = ("storage-0", "storage-1", "storage-2")
WRITES = ("start", "stop", "submit", "submit_foreign", "decide", "waive")
# Only the second workload (retention_load.py) sends these.
RETENTION_WRITES = ("retire", "revive", "prune", "close", "start_check")

# These clocks are not the ones that node_main.py makes jump.
_CLOCK_OFFSET_S = time.clock_gettime(time.CLOCK_REALTIME) - time.clock_gettime(time.CLOCK_MONOTONIC)


def get_time() -> float:
    """Return the Unix time, unaffected by changes to the wall clock after this process started."""
    return _CLOCK_OFFSET_S + time.clock_gettime(time.CLOCK_MONOTONIC)


def compute_builds_key(digests: Iterable[str]) -> str:
    """Return the name that a set of build digests has in a history."""
    return hashlib.sha256(",".join(sorted(set(digests))).encode()).hexdigest()[:12]


class Event(msgspec.Struct, frozen=True, tag=True, omit_defaults=True, gc=False):
    pass


class ListedFinding(msgspec.Struct, frozen=True, array_like=True, gc=False):
    id: str
    signature: str
    merged_into: str | None = None
    status: str | None = None


class ListedCampaign(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """`reasons` has the code and subject of each reason of `verdict`."""

    id: str
    is_closed: bool
    unique_scenario_count: int = 0
    scenario_count: int = 0
    verdict: str | None = None
    reasons: tuple[tuple[str, str], ...] = ()


class ListedReason(msgspec.Struct, frozen=True, array_like=True, gc=False):
    code: str
    subject: str | None = None


class CorrectBuilds(Event):
    """Builds that have no bug."""

    builds: str


class Request(Event):
    """A request and its reply. A refused write can still take effect.

    `subject` is a finding or decision id, and `content` identifies the immutable data returned for it. The
    `subject` of a waiver is the code of its only item of `reasons`. A scenario of "submit" diverges on the
    campaign's builds, and one of "submit_foreign" need not. No two submitted scenarios show the same bug.
    """

    operation: Literal[
        "gate", "list", "campaigns", "status", "finding", "check", "check_items", *WRITES, *RETENTION_WRITES
    ]
    start: float
    end: float
    route: str = FAILOVER
    outcome: Literal["ok", "refused", "not_found", "rejected"] = "ok"
    error: str | None = None
    campaign: str | None = None
    builds: str | None = None
    subject: str | None = None
    content: str | None = None
    verdict: str | None = None
    blocking_findings: tuple[str, ...] = ()
    findings: tuple[ListedFinding, ...] = ()
    campaigns: tuple[ListedCampaign, ...] = ()
    reasons: tuple[ListedReason, ...] = ()
    waivers: tuple[str, ...] = ()
    scenario_limit: int | None = None
    # The ids of the closures on which the verdict relies.
    closures: tuple[str, ...] = ()


class UnitStarted(Event):
    """An executor began a search, a rerun or submitted scenarios. Repeated runs have the same `unit`.

    The repeat of a rerun can have further scenarios, so `scenario_keys` identifies each with its settings.
    """

    unit: str
    builds: str
    time: float
    scenario_keys: tuple[str, ...] = ()


class UnitFinished(Event):
    """An executor finished a unit, and has not yet sent its result. It counts unique scenarios.

    `unlisted_hit_count` counts the hits whose scenario the result lacks, which no check can run again.
    """

    unit: str
    time: float
    scenario_count: int = 0
    divergence_count: int = 0
    blocking_report_count: int = 0
    unlisted_hit_count: int = 0
    # Scenarios of the search that `scenario_count` omits: they keep the seed of their parent.
    mutant_count: int = 0
    # The kind and key of each blocking report.
    symptoms: tuple[tuple[str, str], ...] = ()


class KnownScenarios(Event):
    """By `time`, the cluster had acknowledged these scenarios, on any builds."""

    source: Literal["hit", "report", "submitted"]
    time: float
    scenarios: tuple[bytes, ...]


class Rerun(Event):
    """The checker ran `scenario_count` known scenarios on `builds`. A client failed in those of `failing`."""

    builds: str
    scenario_count: int
    diverging: tuple[bytes, ...] = ()
    failing: tuple[bytes, ...] = ()


class Recheck(Event):
    """An executor finished a recheck in which the finding did not reproduce.

    It `is_conclusive` only by its own evidence, without keys that the coordinator had declared accepted.
    """

    builds: str
    signature: str
    time: float
    is_conclusive: bool = True


class Diagnosis(Event):
    """An executor showed that `builds` have the bug `signature`, and has not yet sent its result."""

    builds: str
    signature: str
    time: float


class Fault(Event):
    """A fault that began no earlier than `start`, and was undone by `end`.

    `is_single` means that one coordinator or storage node failed in a healthy cluster.
    """

    kind: str
    nodes: tuple[str, ...]
    start: float
    end: float
    is_single: bool = False


class Isolation(Event):
    """From `start` to `end`, each of `coordinators` reached at most one storage node."""

    coordinators: tuple[str, ...]
    start: float
    end: float


class Repair(Event):
    """`node` lost its disk at `start`. At `end` it was ready, with all records and builds of its peers."""

    node: str
    start: float
    end: float


class Inspection(Event):
    """The saved builds and records that were missing or corrupt on `node` when it first read `ready`."""

    node: str
    time: float
    missing_build_count: int = 0
    missing_record_count: int = 0


class Crash(Event):
    """A node exited without an injected fault. A negative `exit_code` is a signal."""

    node: str
    exit_code: int | None = None


class Replay(Event):
    """The result of `forkhunt replay`. `outcome` is the height and the trace digest."""

    finding: str
    is_minimized: bool
    host: str
    replay_count: int
    reproduced_count: int
    outcome: str


class UnfinishedCycle(Event):
    """The load's cycle `name` had not run to its end once when the run ended."""

    name: str


class Audit(Event):
    """After `start`, with all faults undone, the load read everything back."""

    start: float


AnyEvent = (
    CorrectBuilds
    | Request
    | UnitStarted
    | UnitFinished
    | KnownScenarios
    | Rerun
    | Recheck
    | Diagnosis
    | Fault
    | Isolation
    | Repair
    | Inspection
    | Crash
    | Replay
    | UnfinishedCycle
    | Audit
)


class Recorder:
    """Appends events to `path`. With the suffix .gz, the file is readable only after `close`."""

    def __init__(self, path: Path):
        self.path = path
        path.parent.mkdir(parents=True, exist_ok=True)
        self._file = gzip.GzipFile(path, "ab", 3) if path.suffix == ".gz" else path.open("ab", buffering=0)
        self._lock = threading.Lock()

    def record_event(self, event: Event) -> None:
        with self._lock:
            self._file.write(msgspec.json.encode(event) + b"\n")

    def close(self) -> None:
        self._file.close()


def select_events(events: Iterable[Event], event_type: type[T]) -> list[T]:
    return [event for event in events if isinstance(event, event_type)]


def get_earliest_times(pairs: Iterable[tuple[T, float]]) -> dict[T, float]:
    """Return the lowest time of each key. A missing key has the time infinity."""
    times: dict[T, float] = defaultdict(lambda: math.inf)
    for key, event_time in pairs:
        times[key] = min(times[key], event_time)
    return times


def load_history(*directories: Path) -> list[Event]:
    """Return the events of all history files under `directories`, in no particular order."""
    decoder = msgspec.json.Decoder(AnyEvent)
    events: list[Event] = []
    for path in sorted(path for directory in directories for path in directory.rglob("*.jsonl*")):
        with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as file:
            events += map(decoder.decode, file)
    return events
