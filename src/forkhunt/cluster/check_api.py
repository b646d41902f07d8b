"""The requests and replies of checks, which compare a pull request with a campaign (docs/checks.md)."""

from typing import Annotated, Final, Literal

from msgspec import Meta, Struct

from forkhunt.cluster.api import BuildReference, BuildSet, Reason
from forkhunt.model.campaign import MAX_BUILDS, MAX_DURATION_S
from forkhunt.model.evidence import CauseLocation
from forkhunt.model.finding import Cause, Report, ReportKind, Reproduction
from forkhunt.model.scenario import Record

CHECK_PREFIX: Final = "check-"
CHECK_ID_PATTERN: Final = rf"{CHECK_PREFIX}[0-9a-f]{{16}}"
MAX_CHANGE_LENGTH: Final = 256

CheckVerdict = Literal["passed", "failed", "incomplete", "unavailable"]
ItemKind = Literal["divergence"] | ReportKind
# `base`: it reproduces on the base. `new`: it does not, and has passed its replays, if it is a divergence.
# `undecided`: the base has a similar cause, and too few timings of its scenario show it to tell them apart.
ItemStatus = Literal["pending", "base", "new", "undecided"]

CHECK_EXIT_CODES: Final[dict[CheckVerdict, int]] = {
    "passed": 0,
    "failed": 1,
    "incomplete": 3,
    "unavailable": 4,
}


def is_check_id(text: str) -> bool:
    """Test whether `text` is the id of a check, or of one of its tasks."""
    return text.startswith(CHECK_PREFIX)


def get_check_id(task_id: str) -> str:
    """Return the id of the check that has the task `task_id`, which begins with it."""
    return "-".join(task_id.split("-", 2)[:2])


class CheckSpec(Record):
    """`builds` replace those of the campaign `base` that have their names. `budget_s` is CPU time.

    A check cancels the earlier ones of its identity that have the same `change` and replace the same names.
    """

    base: Annotated[str, Meta(max_length=64)]
    builds: Annotated[dict[str, BuildReference], Meta(min_length=1, max_length=MAX_BUILDS)]
    budget_s: Annotated[float, Meta(gt=0, le=MAX_DURATION_S)]
    fails_fast: bool = False
    change: Annotated[str, Meta(pattern=r"\S", max_length=MAX_CHANGE_LENGTH)] | None = None


class CheckItem(Struct, frozen=True):
    """A cause that a check has found. `clients` are its suspects."""

    id: str
    kind: ItemKind
    clients: tuple[str, ...]
    summary: str
    locations: tuple[CauseLocation, ...] = ()
    status: ItemStatus = "pending"


class CheckStatus(Struct):
    """`verdict` is `incomplete` until `finished_at`, and final from then on.

    `budget_cpu_seconds` is the used part of the budget. `cpu_seconds` adds triage and compilation.
    `replayed_count` of the scenarios are those of earlier findings and reports.
    """

    id: str
    spec: CheckSpec
    actor: str = ""
    started_at: float = 0.0
    finished_at: float | None = None
    verdict: CheckVerdict = "incomplete"
    reasons: list[Reason] = []
    items: list[CheckItem] = []
    budget_cpu_seconds: float = 0.0
    cpu_seconds: float = 0.0
    scenario_count: int = 0
    replayed_count: int = 0
    task_counts: dict[str, int] = {}
    # The name that the base had when the check started.
    base_name: str | None = None


class CheckList(Struct):
    """The running checks and the latest finished ones, oldest first."""

    checks: list[CheckStatus]


class CheckItemDetail(Struct):
    """What a bundle needs, except the content of the builds: a `report`, or a `cause` and its form."""

    build_set: BuildSet
    cause: Cause | None = None
    minimized: Reproduction | None = None
    report: Report | None = None
