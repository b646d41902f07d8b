"""The inputs and the result of the test of a fix (docs/fixing.md). `fix_messages.py` has their wording."""

from typing import Final, Literal

from forkhunt.model.finding import Cause, Report, Reproduction
from forkhunt.model.scenario import Record

FixStatus = Literal["fixed", "reproduces", "inconclusive"]
# These are stored, so a code never changes its meaning.
FixReasonCode = Literal[
    "same_cause", "divergence", "blocking_report", "rejected", "unreproduced", "unchanged_culprit",
    "no_successor", "shadow_dispute", "substitution", "missing_sanitizer", "missed_nodes", "tie",
    "missed_rules", "missed_transactions", "missed_votes", "missed_values", "log_failure", "weak_evidence",
    "timeout", "repeated_output", "same_symptom", "missed_request", "unverified_successor",
    "ambiguous_hits", "untested_trigger", "step_error", "missing_change", "untested_constant", "work_limit",
    "untested_guard",
]  # fmt: skip
EvidenceKind = Literal["shadows", "timing_independent", "masked_hits", "same_events", "accepted"]
# These fields of a reason quote the code or the output of a build.
DETAIL_FIELDS: Final = ("location", "error")


class RecordedRun(Record):
    """An encoded `scenario`, with the `inputs` that the plug-in made of it under `simulator_version`."""

    scenario: bytes
    inputs: bytes
    simulator_version: int


class FixTarget(Record):
    """A finding or a `report`, as it was saved on the old builds.

    A finding has its `cause`, its `minimized` forms and its other reproductions, the `originals`. Each
    minimized form needs evidence, and the originals are only replayed. `culprit` is the name of the old build
    that an admin has declared faulty. It replaces the names in `cause` or `report`.
    """

    cause: Cause | None = None
    minimized: tuple[Reproduction, ...] = ()
    originals: tuple[Reproduction, ...] = ()
    report: Report | None = None
    culprit: str | None = None


class FixReason(Record):
    """Why an item is not `fixed`. `code` and `clients` identify the reason, and `fields` are for display."""

    code: FixReasonCode
    clients: tuple[str, ...] = ()
    fields: tuple[tuple[str, int | str | tuple[int, ...]], ...] = ()


class FixEvidence(Record):
    """Why one minimized form counts as fixed: `hit_count` of `run_count` runs of the old builds showed it.

    Shadows showed it on the inputs of `node`, in the step at `time_ms`.
    """

    kind: EvidenceKind
    hit_count: int = 0
    run_count: int = 0
    node: int = 0
    time_ms: int = 0


class FunctionChange(Record, array_like=True):
    """Samples of the features that a release has `removed` and `added`, as 32-bit hashes."""

    name_hash: int
    removed: bytes
    added: bytes
    is_in_both: bool


class Succession(Record):
    """How one new build differs from the old one whose file has the digest prefix `culprit`."""

    culprit: str
    functions: tuple[FunctionChange, ...]


class CodeChange(Record):
    """What a release has changed in the culprits of an item. Its fix is somewhere in that."""

    id: str
    successions: tuple[Succession, ...]


class FixResult(Record):
    """The outcome of the test of a fix. `reasons` is empty exactly if `status` is "fixed".

    `clients` are the declared clients of the culprits. `replay_count` stored scenarios and `variant_count`
    variants of them ran on the new builds.

    A fix or a closure accepts the `keys` of its result. There is one for each minimized form and culprit, and
    one for each observation that contradicts a fix, such as an unchanged culprit. A test needs no evidence
    for accepted keys, so only a new form, another culprit or a new observation reopens the item.

    The key of a form holds only for builds that contain one change. That is one of `changes`, or one that was
    accepted earlier. `equivalent_keys` pairs a key with that of each earlier change that the builds contain.
    """

    status: FixStatus
    reasons: tuple[FixReason, ...] = ()
    evidence: tuple[FixEvidence, ...] = ()
    clients: tuple[str, ...] = ()
    keys: tuple[str, ...] = ()
    replay_count: int = 0
    variant_count: int = 0
    changes: tuple[CodeChange, ...] = ()
    equivalent_keys: tuple[tuple[str, str], ...] = ()

    @property
    def has_unverified_successor(self) -> bool:
        """Whether a build can have the bug of a report, beside those that a waiver of it would cover."""
        return any(reason.code == "unverified_successor" for reason in self.reasons)


def get_recorded_run(reproduction: Reproduction) -> RecordedRun:
    """Return the run of `reproduction`."""
    return RecordedRun(reproduction.scenario, reproduction.inputs, reproduction.simulator_version)


def list_recorded_runs(report: Report) -> list[RecordedRun]:
    """Return the minimized run of `report`, if it has one, and then the original unless that is equal."""
    # Version 1 did not record itself.
    version = report.simulator_version or 1
    runs = [RecordedRun(report.scenario, report.inputs, version)]
    if report.minimized_scenario and report.minimized_scenario != report.scenario:
        runs.insert(0, RecordedRun(report.minimized_scenario, report.minimized_inputs, version))
    return runs
