"""What a run, and the triage of it, can establish."""

import re
from collections.abc import Mapping
from typing import Final, Literal, Self

from msgspec import field, structs

from forkhunt.model.behavior import Behavior
from forkhunt.model.blame import Blame, BlameBasis, format_clients
from forkhunt.model.code_path import CodePath
from forkhunt.model.evidence import BrokenRule, CauseLocation, Evidence, Features, Intervention
from forkhunt.model.failures import get_backtrace, get_failure_label, list_failure_frames
from forkhunt.model.isolation import InspectedRank, RuleRank
from forkhunt.model.scenario import Record
from forkhunt.model.symptom import ReportSymptom, decode_symptom
from forkhunt.model.triggers import Trigger

# The summaries of release 0.1.0 have no such prefix, and their first colon follows the statement.
_SUMMARY_PREFIX: Final = re.compile(r"(every build|\S+( (and|or) \S+)*)(?=: )")

ReportKind = Literal[
    "stall", "lag", "client_failure", "self_contradiction", "self_disagreement", "nondeterminism",
    "deviation", "equivocation", "value_difference", "slow_step", "violation",
]  # fmt: skip


class Reproduction(Record):
    """A scenario, in canonical encoding, and the divergence that it gives on one set of builds.

    `values` are the distinct finalized values at `height`, in hexadecimal and sorted, and `clients`
    the client names that reported each. `inputs` has the bytes that the plug-in made of the scenario in
    that run, or is empty if they were not recorded. `trace_digest` is empty if it depends on the host.
    """

    scenario: bytes
    height: int
    values: tuple[str, ...]
    clients: tuple[tuple[str, ...], ...]
    trace_digest: str
    atom_count: int
    event_count: int
    simulator_version: int
    inputs: bytes = b""


class Cause(Record):
    """Why a divergence happens. Findings with equal `signature` are one finding.

    `clients` are the builds that `blame` names. Earlier releases stored no `blame`, and no `clients` for an
    unattributed fork. `behavior` is how a build behaved differently on equal inputs, and `trigger` lists the
    features of the minimized scenario. In a fork the nodes decided differently, and `clients` held
    `stake_share` of the stake; otherwise they executed one decision differently. One signature can have
    several causes, each with the `evidence` of one analysis. `locations` has the best first. `summary` is
    only for display, and is empty until the engine adds it.

    A finding shows its form with the highest `isolation` from other bugs. If its evidence is verified,
    `fault_count` estimates how many bugs the form can need. Otherwise, `removed_by` has the signatures of
    the findings whose repair removes its divergence. The analyzed hit, which `hit_key` identifies, remained
    in `hit_classes` although this cause was known. The cause of a report can have the message of a client's
    `failure`, without its numbers. That of a daemon has the weighted `traced_lines` that tell its failing
    runs from passing ones (triage/causes/spectra.py).
    """

    signature: str
    summary: str
    clients: tuple[str, ...]
    behavior: Behavior = Behavior("fork")
    trigger: Trigger = field(default=Trigger(), name="conditions")
    is_fork: bool = False
    evidence: Evidence | None = None
    locations: tuple[CauseLocation, ...] = ()
    stake_share: float | None = None
    broken_rule: BrokenRule | None = None
    failure: str = ""
    isolation: tuple[int, ...] = ()
    fault_count: int | None = None
    hit_classes: tuple[str, ...] = ()
    hit_key: str = ""
    removed_by: tuple[str, ...] = ()
    blame: BlameBasis | None = None
    traced_lines: Features = ()

    @property
    def culprits(self) -> tuple[str, ...]:
        """The builds that are shown to be at fault."""
        return () if self.blame == "undecided" else self.clients

    def replace_blame(self, blame: Blame) -> Self:
        """Return this cause with the builds of `blame`."""
        cause = structs.replace(self, clients=blame.clients, blame=blame.basis).rename_clients({})
        return cause if blame.culprits else cause.lower_confidence()

    def lower_confidence(self) -> Self:
        """Return this cause with locations that only say where a build differs, which may be correct."""
        locations = (structs.replace(item, confidence="low") for item in self.locations)
        return structs.replace(self, locations=tuple(locations))

    def rename_clients(self, names: Mapping[str, str]) -> Self:
        """Return this cause with the client names that `names` maps its own to."""
        clients = tuple(sorted({names.get(name, name) for name in self.clients}))
        # A summary starts with the names. That of an earlier release's recheck has those of other builds.
        prefix = _SUMMARY_PREFIX.match(self.summary)
        subject = format_clients(clients, self.blame)
        summary = subject + self.summary[prefix.end() :] if clients and prefix else self.summary
        locations = (
            structs.replace(item, client=names.get(item.client, item.client)) for item in self.locations
        )
        return structs.replace(self, clients=clients, summary=summary, locations=tuple(locations))

    @property
    def is_exact(self) -> bool:
        """Whether an intervention removes the fault and changes next to nothing else."""
        return self.evidence is not None and self.evidence.is_exact

    @property
    def inspected_rank(self) -> InspectedRank | None:
        """The structure of `isolation`, if this cause has `evidence` and a minimized form."""
        return InspectedRank(*self.isolation) if self.evidence and self.isolation else None

    @property
    def rule_rank(self) -> RuleRank | None:
        """The structure of `isolation`, if this cause has only a broken rule."""
        return RuleRank(*self.isolation) if len(self.isolation) == len(RuleRank._fields) else None

    @property
    def is_isolated(self) -> bool:
        """Whether the mask of `evidence` removes every difference between the builds in the form."""
        return (rank := self.inspected_rank) is not None and bool(rank.is_isolated)

    @property
    def is_unverified(self) -> bool:
        """Whether the form is not isolated, and no exact intervention is shown to remove its divergence."""
        return (rank := self.inspected_rank) is not None and rank.proof < 1 and not rank.is_isolated


class ReportForm(Record):
    """What the minimization of a report found. It tells apart bugs that have one symptom.

    `failure_frames` and `backtrace` are as in model/failures.py. With `is_exact`, the exact interventions of
    `cause` are shown to remove the report from its original scenario too. With `is_unexplained`, earlier
    forms were tested on that scenario. Only a client failure of a build with switches has a `code_path`.
    """

    trigger: Trigger
    cause: Cause | None = None
    failure_frames: tuple[str, ...] = ()
    backtrace: tuple[str, ...] = ()
    is_exact: bool = False
    is_unexplained: bool = False
    code_path: CodePath | None = None

    @property
    def evidence(self) -> Evidence | None:
        """That of `cause`, if it `is_exact`."""
        return self.cause.evidence if self.cause and self.is_exact else None

    @property
    def is_testable(self) -> bool:
        """Whether another occurrence can be shown to have this cause."""
        return self.is_exact or bool(self.backtrace)

    def list_interventions(self) -> list[Intervention]:
        """Return the exact repairs. A missing check has only imitations in other builds."""
        if (evidence := self.evidence) is None:
            return []
        exact = [item for item in evidence.interventions if item.is_exact]
        return [item for item in exact if item.client == evidence.client] or exact

    def list_switches(self) -> set[tuple[str, int]]:
        """Return the switches of `list_interventions`, each with its client."""
        return {(item.client, switch) for item in self.list_interventions() for switch in item.switches}


class Report(Record):
    """Anything notable that is not a divergence. Reports with equal `kind` and `key` have one symptom.

    `is_attributed` marks a stall or lag that experiments tied to `client`. `simulator_version` is that of
    the run which gave the report. `inputs` and `minimized_inputs` are as in `Reproduction`. Minimization adds
    a `cause` if it finds evidence inside the build. If `blame` names several builds, `client` is None and
    `suspects` has them all. Earlier releases stored no `blame`. One that `is_variant` was stored after
    another of its symptom.
    `other_scenarios` have the symptom too, and the minimization tests them for its cause. `trigger` and
    `minimized_message` describe `minimized_scenario`. With `is_cause_incidental`, the interventions of
    `cause` are not shown to remove the report. `is_unexplained` and `code_path` are as in `ReportForm`.
    One that `is_shadow_only` did not recur without shadows, or with its build on the node. A
    self-disagreement has the key and the text of the description's `requests` that its scenario sends.
    """

    kind: ReportKind
    key: str
    client: str | None
    message: str
    scenario: bytes
    simulator_version: int = 0  # 0: not recorded
    is_attributed: bool = False
    inputs: bytes = b""
    minimized_scenario: bytes | None = None
    minimized_inputs: bytes = b""
    cause: Cause | None = None
    suspects: tuple[str, ...] = ()
    is_variant: bool = False
    trigger: Trigger = Trigger()
    minimized_message: str = ""
    is_shadow_only: bool = False
    other_scenarios: tuple[bytes, ...] = ()
    is_cause_incidental: bool = False
    is_unexplained: bool = False
    code_path: CodePath | None = None
    blame: BlameBasis | None = None
    requests: tuple[tuple[str, str], ...] = ()

    @property
    def symptom(self) -> ReportSymptom:
        """The structure of `key`, without the hashes that earlier releases kept in that of a failure."""
        symptom = self.identity.symptom
        if self.kind in ("client_failure", "slow_step") and symptom.label is not None:
            return symptom._replace(label=get_failure_label(symptom.label))
        return symptom

    @property
    def culprits(self) -> tuple[str, ...]:
        """The builds that are shown to be at fault."""
        is_undecided = self.blame == "undecided" or (self.blame is None and self.client is None)
        return () if is_undecided else self.named_clients

    @property
    def form(self) -> ReportForm:
        """What the minimization of this report found."""
        return ReportForm(
            self.trigger,
            self.cause,
            list_failure_frames(self.message),
            get_backtrace(self.message),
            self.cause is not None and self.cause.is_exact and not self.is_cause_incidental,
            self.is_unexplained,
            self.code_path,
        )

    @property
    def identity(self) -> "KnownReport":
        """What this report shares with its duplicates."""
        return KnownReport(self.kind, self.key, self.client, self.suspects)

    @property
    def named_clients(self) -> tuple[str, ...]:
        """`client`, or else the `suspects`."""
        return (self.client,) if self.client else self.suspects

    @property
    def needs_shadows(self) -> bool:
        """Whether a plain run of the scenario does not show the report."""
        return self.is_shadow_only or self.kind in ("deviation", "value_difference")

    @property
    def is_blocking(self) -> bool:
        """Whether the report forbids `clean` under default settings. The protocol's own stalls do not."""
        return self.kind not in ("stall", "lag", "slow_step") or self.is_attributed


class KnownReport(Record):
    """A blocking report that is already stored for these builds, so that a unit need not confirm it.

    Without `id` and `form`, it is the identity of a report.
    """

    kind: ReportKind
    key: str
    client: str | None
    suspects: tuple[str, ...] = ()
    id: str = ""
    form: ReportForm | None = None

    @property
    def symptom(self) -> ReportSymptom:
        """The structure of `key`."""
        return decode_symptom(self.key, is_stall=self.kind in ("stall", "lag"))

    @property
    def identity(self) -> "KnownReport":
        """What this report shares with its duplicates."""
        return KnownReport(self.kind, self.key, self.client, self.suspects)
