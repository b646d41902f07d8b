"""What a run, and the triage of it, can establish."""

from typing import Final, Literal

from msgspec import field, structs

from forkhunt.model.behavior import Behavior
from forkhunt.model.identity import decode_behavior, decode_trigger
from forkhunt.model.scenario import Record
from forkhunt.model.triggers import Trigger

ReportKind = Literal[
    "stall", "lag", "client_failure", "self_contradiction", "nondeterminism", "deviation", "equivocation"
]
# A trigger that needs no coincidence can still miss some probes, which also vary its payloads.
SUFFICIENT_HIT_RATE: Final = 0.7


class Reproduction(Record):
    """A scenario, in canonical encoding, and the divergence that it gives on one set of builds.

    `values` are the distinct finalized values at `height`, in hexadecimal and sorted, and `clients`
    the client names that reported each. `inputs` has the bytes that the plug-in made of the scenario in
    that run, or is empty if they were not recorded.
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

    `clients` are the suspected client names (empty: unattributed), `behavior` is how they first
    behaved differently on equal inputs, and `trigger` lists the scenario features that it needs.
    In a fork the nodes decided differently; otherwise they executed one decision differently.
    `hit_rate` is the share of varied contexts in which the trigger diverges. One signature can have
    several triggers. `summary` is only for display, and is empty until the engine adds it.
    """

    signature: str
    summary: str
    clients: tuple[str, ...]
    behavior: Behavior = Behavior("fork")
    trigger: Trigger = field(default=Trigger(), name="conditions")
    is_fork: bool = False
    hit_rate: float = 0.0
    # How version 1 stored `behavior` and `trigger`. Both are None after construction.
    behavior_key: str | None = field(default=None, name="deviation")
    trigger_keys: tuple[str, ...] | None = field(default=None, name="trigger")

    def __post_init__(self) -> None:
        if self.behavior_key is not None:
            behavior = decode_behavior(self.behavior_key, is_execution=not self.is_fork)
            structs.force_setattr(self, "behavior", behavior)
            structs.force_setattr(self, "trigger", decode_trigger(self.trigger_keys or ()))
        structs.force_setattr(self, "behavior_key", None)
        structs.force_setattr(self, "trigger_keys", None)

    @property
    def is_sufficient(self) -> bool:
        """Whether the trigger alone makes the clients execute differently, with no coincidence."""
        return not self.is_fork and self.hit_rate > SUFFICIENT_HIT_RATE


class Report(Record):
    """Anything notable that is not a divergence. Reports with equal `kind` and `key` are duplicates.

    `is_attributed` marks a stall or lag that experiments tied to `client`. `simulator_version` is that of
    the run which gave the report. `inputs` and `minimized_inputs` are as in `Reproduction`.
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

    @property
    def is_blocking(self) -> bool:
        """Whether the report forbids `clean` under default settings. The protocol's own stalls do not."""
        return self.kind not in ("stall", "lag") or self.is_attributed


class KnownReport(Record):
    """A blocking report that is already stored for these builds, so that a unit need not confirm it."""

    kind: ReportKind
    key: str
    client: str | None
