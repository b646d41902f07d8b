"""The stored records of checks. No record of a check names a stored build set, so none changes a verdict."""

from forkhunt.cluster.api import BuildSet, CampaignSpec, Reason
from forkhunt.cluster.check_api import CheckItem, CheckSpec, CheckStatus, ItemStatus
from forkhunt.cluster.streams import Position
from forkhunt.cluster.tasks import Failed, FeedSnapshot, KnownCause, Task
from forkhunt.model.finding import Cause
from forkhunt.model.scenario import Record
from forkhunt.model.work import Statistics


class StoredItem(Record):
    """The payload at `form` is a minimized `Reproduction` if the item is a divergence, and else a `Report`.

    `scenario_id` is a digest of its scenario. `symptom` is that of a report. A divergence is confirmed by
    `confirmation_count` tasks, which avoid the worker `finder`.
    """

    item: CheckItem
    form: Position
    scenario_id: str
    cause: Cause | None = None
    symptom: str = ""
    finder: str = ""
    confirmation_count: int = 0
    # Whether its scenario is one of `Observations.undecided_scenarios`.
    is_undecided: bool = False


class BaseCheckRecord(Record, tag=True):
    """The class name is the stored tag."""


class CheckStarted(BaseCheckRecord):
    """Its builds were saved first. `base` is the spec of `spec.base`, and `corpus` that campaign's corpus.

    `sequence_number` exceeds that of every check that its writer knew, which knew `campaign_count` campaigns.
    """

    id: str
    spec: CheckSpec
    actor: str
    started_at: float
    sequence_number: int
    base: CampaignSpec
    base_build_set: str
    corpus: FeedSnapshot
    campaign_count: int


class CheckAdvanced(BaseCheckRecord):
    """New `tasks`, and all that one result adds. The costs count only with the first copy of `completed`.

    `setup_seconds` is as in `Submission`. `statuses` are by item id. `problems` forbid `passed`.
    `replay_end` is the number of earlier scenarios that have got a task. `closed_count`, if not 0, is the
    number of completed tasks with which the writer would pass the check (checks/verdict.py).
    """

    check: str
    tasks: tuple[Task, ...] = ()
    items: tuple[StoredItem, ...] = ()
    statuses: dict[str, ItemStatus] = {}
    known: tuple[KnownCause, ...] = ()
    problems: tuple[Reason, ...] = ()
    completed: str | None = None
    cpu_seconds: float = 0.0
    setup_seconds: float = 0.0
    statistics: Statistics = Statistics()
    replay_end: int = 0
    closed_count: int = 0


class CheckTaskFailed(BaseCheckRecord):
    """One failed `attempt`."""

    check: str
    task: str
    worker: str
    attempt: str
    failure: Failed


class CheckFinished(BaseCheckRecord):
    """Replaces all other records of its check. `items` are the new causes, whose builds must be kept."""

    status: CheckStatus
    build_set: BuildSet
    items: tuple[StoredItem, ...] = ()


CheckRecord = CheckStarted | CheckAdvanced | CheckTaskFailed | CheckFinished
