"""The stored records. A change that old data cannot be decoded under needs a new `RECORD_VERSION`."""

from typing import Final, Literal

import msgspec

from forkhunt.cluster.api import CampaignSpec, Decision
from forkhunt.cluster.storage.messages import Entry, Lengths, Position
from forkhunt.cluster.tasks import AnalyzeTask, AuditTask, ExploreTask, Failed, ScenarioTask
from forkhunt.model.errors import UnavailableError
from forkhunt.model.finding import Cause, ReportKind
from forkhunt.model.scenario import Record
from forkhunt.model.work import CorpusEntry, Statistics

RECORD_VERSION: Final = 1

CloseReason = Literal["duration", "scenarios", "stopped", "failures"]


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


class BaseRecord(Record, tag=True):
    """The class name is the stored tag."""


class Payload(BaseRecord):
    """MessagePack data that other records refer to by position."""

    data: bytes


class CampaignStarted(BaseRecord):
    """Its builds were saved first. `id` is stored, because a later release may hash `spec` differently."""

    id: str
    build_set: str
    spec: CampaignSpec
    actor: str
    started_at: float


class CampaignClosed(BaseRecord):
    """No more units are to be issued. Those that were issued still run."""

    campaign: str
    reason: CloseReason
    elapsed_s: float


class UnitIssued(BaseRecord):
    """Saved before any worker receives `task`. `elapsed_s` is how long the campaign has had workers.

    `feature_count` is the coverage of the corpus at that time.
    """

    task: ExploreTask
    elapsed_s: float
    feature_count: int = 0


class TaskAdded(BaseRecord):
    """A task whose id is derived from its input, so that adding it again changes nothing."""

    task: ScenarioTask | AnalyzeTask | AuditTask


class TaskCompleted(BaseRecord):
    """Follows, in the same stream, the records of everything that the task found.

    `hits` counts divergences by finding id. `candidates` are the ids of the analyses that it added.
    `rechecked` are the reproductions that a recheck ran.
    """

    build_set: str
    task: str
    worker: str
    cpu_seconds: float
    statistics: Statistics = Statistics()
    hits: dict[str, int] = {}
    candidates: tuple[str, ...] = ()
    rechecked: tuple[Position, ...] = ()


class TaskFailed(BaseRecord):
    """One failed `attempt`."""

    build_set: str
    task: str
    worker: str
    attempt: str
    failure: Failed


class CorpusExtended(BaseRecord):
    """An entry with coverage that the corpus `feed` lacked."""

    feed: str
    entry: CorpusEntry


class OccurrenceAdded(BaseRecord):
    """Starts the confirmation of `occurrence`."""

    occurrence: Occurrence


class OccurrenceRejected(BaseRecord):
    """A replay of `occurrence` gave another outcome."""

    build_set: str
    occurrence: str


class OccurrenceSaved(BaseRecord):
    """Makes `occurrence` a saved finding. `generation` is 0 unless its writer knew an earlier one."""

    occurrence: Occurrence
    confirmed_by: tuple[str, ...]
    generation: int


class DuplicateKept(BaseRecord):
    """Another reproduction of `finding`, which rechecks must run too."""

    finding: str
    reproduction: Position


class TriggerLearned(BaseRecord):
    """Another trigger of a cause that is already saved on `build_set`."""

    build_set: str
    cause: Cause


class CandidateUnreproduced(BaseRecord):
    """The analysis `task` could not repeat its divergence."""

    build_set: str
    task: str
    message: str


class ReportAdded(BaseRecord):
    """`report` is the position of the whole report."""

    id: str
    build_set: str
    kind: ReportKind
    key: str
    client: str | None
    message: str
    report: Position


class DecisionMade(BaseRecord):
    """A merge, split or waiver."""

    decision: Decision


class BackupRestored(BaseRecord):
    """Whatever was saved after the backup of `created_at` is lost."""

    id: str
    created_at: float


LogRecord = (
    Payload
    | CampaignStarted
    | CampaignClosed
    | UnitIssued
    | TaskAdded
    | TaskCompleted
    | TaskFailed
    | CorpusExtended
    | OccurrenceAdded
    | OccurrenceRejected
    | OccurrenceSaved
    | DuplicateKept
    | TriggerLearned
    | CandidateUnreproduced
    | ReportAdded
    | DecisionMade
    | BackupRestored
)


class Envelope(msgspec.Struct, array_like=True):
    """`dependencies` holds the streams that the writer has read further since its previous entry."""

    version: Literal[1]
    dependencies: Lengths
    record: LogRecord


_decoder: Final = msgspec.msgpack.Decoder(Envelope)


def encode_entry(record: LogRecord, dependencies: Lengths) -> bytes:
    """Return the data of a log entry. Raises `ValidationError` for one that no reader could decode."""
    data = msgspec.msgpack.encode(Envelope(RECORD_VERSION, dependencies, record))
    _decoder.decode(data)
    return data


def decode_entry(entry: Entry) -> Envelope:
    """Return the content of `entry`. An unknown record is never skipped: it could forbid `clean`."""
    try:
        return _decoder.decode(entry.data)
    except msgspec.DecodeError as error:
        raise UnavailableError(
            f"entry {entry.index} of stream {entry.stream} needs a later release of forkhunt: {error}"
        ) from None
