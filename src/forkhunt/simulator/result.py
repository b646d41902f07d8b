"""The outcome of one run."""

from collections.abc import Mapping
from types import MappingProxyType
from typing import Literal, NamedTuple

from forkhunt.model.behavior import Deviation
from forkhunt.model.events import CodeStep, DaemonEvent
from forkhunt.model.protocol import StalledState
from forkhunt.model.scenario import Rule, Scenario
from forkhunt.model.violation import NO_HEIGHT, Violation
from forkhunt.simulator.oracle import Divergence, Finalization

# "lag": some honest nodes finalized every height, and others had not when the run timed out.
# "stall": none had. "stopped": the caller's event limit, or the simulator's capacity, ended the run.
# "rejection": an honest node rejected an accepted block, which ends a run before its last height.
Ending = Literal["finished", "lag", "stall", "stopped", "rejection"]


class ClientFailure(NamedTuple):
    """The first line of `message` is equal for equal causes."""

    node: int
    client: str
    time_ms: int
    message: str


class NodeCrash(NamedTuple):
    """A crash that an output triggers `is_within_step`, and cuts each build's writes at another point."""

    node: int
    time_ms: int
    is_within_step: bool


class RunResult(NamedTuple):
    """`finalized_heights` has the last height of each honest node that did not fail, by node."""

    ending: Ending
    divergences: tuple[Divergence, ...]
    contradictions: tuple[Finalization, ...]
    failures: tuple[ClientFailure, ...]
    finalized_heights: dict[int, int]
    trace_digest: str
    event_count: int
    delivery_count: int
    duration_ms: int
    # Indexes into `Scenario.rules`.
    fired_rules: frozenset[int]
    # By client: heights at which its value was compared with another client's.
    compared_counts: dict[str, int]
    # Two bytes for each of the first steps.
    step_digests: bytes
    # The run's coverage, if it was collected.
    features: tuple[int, ...]
    # Different values that faulty nodes can explain. They are counted, and are no findings.
    over_budget_forks: tuple[Divergence, ...] = ()
    # As `finalized_heights`, for the Byzantine and wiped nodes, which a run does not wait for.
    faulty_finalized_heights: Mapping[int, int] = MappingProxyType({})
    # In time order: the first of each client and rule, and also their first at each height with a fork.
    violations: tuple[Violation, ...] = ()
    # The bytes of all nodes' outputs.
    output_size: int = 0
    # The run was too long for the rule monitor to read all its steps, or for the simulator to finish it.
    is_truncated: bool = False
    # A limit of this host stopped a node. On another host, the run can continue differently from there.
    depends_on_host: bool = False
    # What ran instead, with the same rule indexes, if a counted loop waited for a suspended thread.
    shortened_scenario: Scenario | None = None
    # Alternative faults, with which a run can show a violation that this one only suggests.
    confirming_faults: tuple[Rule, ...] = ()
    # Only after a stall or lag: the highest round of an honest node's messages since the last finalization.
    last_round: int = 0
    # Only after a stall or lag: by how much that round rose in the final timeout, which has no fault.
    quiet_round_count: int = 0
    # Only after a stall or lag without different values, if the fault budget held at every height.
    stalled_state: StalledState | None = None
    # An honest node had finalized the last height, and was still down or stopping when the run ended.
    has_pending_restart: bool = False
    # The named log lines and the file operations of described daemons.
    events: tuple[DaemonEvent, ...] = ()
    # Only for described daemons: when each of `fired_rules` started.
    rule_start_times: Mapping[int, int] = MappingProxyType({})
    # Only for described daemons: the nodes that accepted a transaction.
    accepting_nodes: frozenset[int] = frozenset()
    # Only in a run with traced breakpoints (observers/code_traces.py).
    code_steps: tuple[CodeStep, ...] = ()
    # Only observers (forkhunt.observers) set the fields below. `leaders` is by height, then by round.
    deviations: tuple[Deviation, ...] = ()
    # What only shadows voted for or decided. It had no effect on the run.
    shadow_deviations: tuple[Deviation, ...] = ()
    # Each names the node whose inputs the shadow got.
    shadow_failures: tuple[ClientFailure, ...] = ()
    # The crashes of the run that had the shadows.
    shadow_crashes: tuple[NodeCrash, ...] = ()
    leaders: Mapping[int, Mapping[int, int]] | None = None

    def add_deviations(self, shadowed: "RunResult") -> "RunResult":
        """Return this result with the deviations of `shadowed`, which ran its scenario with shadows."""
        is_cut_short = shadowed.is_truncated and shadowed.ending == "stopped"
        return self._replace(
            deviations=shadowed.deviations,
            shadow_crashes=shadowed.shadow_crashes,
            is_truncated=self.is_truncated or is_cut_short,
        )

    def get_divergence(self, height: int) -> Divergence | None:
        """Return the first divergence at `height`, if there is one."""
        return next((divergence for divergence in self.divergences if divergence.height == height), None)

    def list_violations(self, height: int) -> list[Violation]:
        """Return the violations that can have caused a fork at `height`."""
        return [violation for violation in self.violations if violation.height in (height, NO_HEIGHT)]


class SelfDisagreement(NamedTuple):
    """`scenario` has only nodes of `client` and no fault, and still has `divergences`."""

    client: str
    scenario: Scenario
    divergences: tuple[Divergence, ...]


class Hit(NamedTuple):
    """A scenario, its result, and one of its divergences."""

    scenario: Scenario
    result: RunResult
    divergence: Divergence
