"""A run of isolated nodes whose rules are chosen while it goes on, from what the nodes have sent."""

from collections.abc import Callable, Mapping, Sequence
from copy import copy
from functools import cache, lru_cache
from typing import Final, NamedTuple, Self

from msgspec import structs

from forkhunt.model import abi
from forkhunt.model.scenario import (
    MAX_RULES,
    Crash,
    Expire,
    Inject,
    Isolate,
    Match,
    Network,
    Rule,
    Scenario,
    Skew,
    Submit,
    add_rules,
    replace_rule,
)
from forkhunt.model.scripts import Interpreter
from forkhunt.runtimes.compilation import compile_entry
from forkhunt.runtimes.work_clock import TICKS_ADDRESS, charge_work
from forkhunt.simulator import entries, state
from forkhunt.simulator.checkpoints import Checkpoint
from forkhunt.simulator.faults import fire_row
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.memory import STATES_TYPE, get_address
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.rule_table import compile_rule, is_timed
from forkhunt.simulator.run import NEVER
from forkhunt.simulator.simulator import Simulator, compute_stop_ticks
from forkhunt.simulator.state import KernelStates
from forkhunt.simulator.summary import summarize_run

_NETWORK: Final = Network(latency_ms=1, jitter_ms=0, batch_ms=1)
# A scenario's times end soon after this.
_END_MS: Final = 80_000_000
# Leaves the nodes time to start, and to handle their last input.
_MARGIN_MS: Final = 10
_ACTION_WORK, _MESSAGE_WORK = 22, 4


class SessionEndedError(Exception):
    """Honest nodes finalized different values, a node failed, or the session reached a limit."""


class _Delivery(NamedTuple):
    sender: int
    node: int
    messages: Sequence[bytes]


@lru_cache(maxsize=1024)
def _compile_first_row(rule: Rule, transaction: bytes) -> tuple[int, ...]:
    # The row points into `transaction`, which the cache keeps alive.
    return compile_rule(rule, 0, transaction)


@cache
def _compile_injection(node: int) -> tuple[int, ...]:
    return compile_rule(Inject(sender=0, receivers=(node,), data=""), 0)


@compile_entry(STATES_TYPE)
def _fire_first_row(states: KernelStates) -> None:
    fire_row(states[0], 0, state.NONE)


class Session:
    """Implements `Cluster`. The scenario that it exports repeats it in `Simulator.run`.

    Each rule gets a millisecond in which nothing else happens, and the kernel's first row while it fires.
    A node starts, at time 0, when it is first used.
    """

    def __init__(
        self, simulator: Simulator, scenario: Scenario, shadows: Mapping[int, Sequence[str]]
    ) -> None:
        # Until the export, this rule only reserves the first row.
        isolation = Isolate(at=Match(time_ms=NEVER), nodes=tuple(range(len(scenario.clients))))
        self._simulator = simulator
        self._scenario = structs.replace(scenario, network=_NETWORK, rules=(isolation,))
        self.run = simulator.create_run(self._scenario)
        self._memory = memory = self.run.memory
        self.run.prepare_kernel(shadows)
        memory.nodes["keeps_disk"], memory.nodes["isolated_until"] = True, _END_MS
        memory["stop_event_count"] = memory["stop_height"] = memory["quiet_time"] = NEVER
        memory["stops_when_idle"], memory["ticks_address"] = True, TICKS_ADDRESS
        self._heights, self._rounds = memory.nodes["height"], memory.nodes["round_number"]
        self._deadlines = memory.nodes["timer_deadlines"]
        self.interpreter: Interpreter
        self.time_ms = _MARGIN_MS
        self.select_sender(0)
        self._started: frozenset[int] = frozenset()
        self._actions: list[tuple[int, Rule | _Delivery]] = []
        self._sent: set[bytes] = set()
        self.rule_count = self._read_count = 1

    def limit_work(self, work_limit: int) -> None:
        """End the session once it has taken `work_limit` more."""
        self._memory["stop_ticks"] = compute_stop_ticks(work_limit)

    def get_position(self, node: int) -> tuple[int, int]:
        self._start_node(node)
        return self._heights.item(node), self._rounds.item(node)

    def list_timers(self, node: int) -> list[int]:
        self._start_node(node)
        deadlines = self._deadlines[node].tolist()
        return sorted(
            [timer for timer, deadline in enumerate(deadlines) if deadline], key=deadlines.__getitem__
        )

    def expire_timer(self, node: int, timer: int) -> None:
        if deadline := self._deadlines.item(node, timer):
            self.time_ms = max(self.time_ms, deadline)
            self.apply_rule(Expire(nodes=(node,), timer=timer))

    def select_sender(self, index: int) -> None:
        senders = self._scenario.byzantine or (0,)
        self._sender = senders[index % len(senders)]

    def deliver_messages(self, node: int, messages: Sequence[bytes]) -> None:
        memory = self._memory
        if messages := [data[: abi.PAYLOAD_CAPACITY] for data in messages if data]:
            self._begin_action(node, _Delivery(self._sender, node, messages), len(messages))
            memory.rows[0] = _compile_injection(node)
            for data in messages:
                entries.inject_message(memory.states, 0, self._sender, get_address(data), len(data))
            self._run_kernel()

    def apply_rule(self, rule: Crash | Expire | Skew | Submit, transaction: bytes = b"") -> None:
        run, memory = self.run, self._memory
        self._begin_action(rule.node if isinstance(rule, Submit) else rule.nodes[0], rule, 1)
        if is_timed(rule):
            run.scenario = replace_rule(run.scenario, 0, rule) if isinstance(rule, Crash) else run.scenario
            memory.rows[0] = _compile_first_row(rule, transaction)
            _fire_first_row(memory.states)
            run.serve_requests()
        else:
            row_index = memory["row_count"]
            run.scenario, memory["row_count"] = add_rules(run.scenario, [rule]), row_index + 1
            run.rule_table.rows.append(row := compile_rule(rule, row_index))
            memory.rows[row_index] = row
        self._run_kernel()

    def advance_clock(self, duration_ms: int) -> None:
        self.time_ms += duration_ms

    def save_checkpoint(self) -> Callable[[], "Session"]:
        """Return a function that creates copies of this session, until the simulator starts another run."""
        checkpoint, template = Checkpoint(self.run), self._copy_state()
        scenario = self.run.scenario

        def restore_session() -> Session:
            session = template._copy_state()
            session.run = self._simulator.create_run(scenario)
            checkpoint.restore(session.run)
            return session

        return restore_session

    def create_result(self) -> RunResult:
        """Return the result so far. Only a run of the exported scenario publishes it."""
        return summarize_run(self.run, state.STOPPED)

    def export_scenario(self, heights: int) -> Scenario:
        """Return the scenario. After its last rule, the nodes run freely until they finalize `heights`."""
        rules: list[Rule] = [
            structs.replace(
                self._scenario.rules[0], at=Match(), duration_ms=min(self.time_ms, _END_MS) + _MARGIN_MS
            )
        ]
        for time_ms, action in self._actions:
            if isinstance(action, _Delivery):
                at, receivers = Match(time_ms=time_ms), (action.node,)
                rules += [
                    Inject(at=at, sender=action.sender, receivers=receivers, data=data.hex())
                    for data in action.messages
                ]
            else:
                rules.append(structs.replace(action, at=structs.replace(action.at, time_ms=time_ms)))
        return structs.replace(self._scenario, heights=heights, rules=tuple(rules))

    def _copy_state(self) -> Self:
        other = copy(self)
        other._actions, other._sent = list(self._actions), set(self._sent)
        other.interpreter = self.interpreter.copy_state(other)
        charge_work(len(self._actions))
        return other

    def _start_node(self, node: int) -> None:
        if node not in self._started:
            self._started |= {node}
            self._memory["now"] = 0
            self.run.start_instances((node, *self.run.get_shadows(node)))
            self._run_kernel()

    def _begin_action(self, node: int, action: Rule | _Delivery, rule_count: int) -> None:
        self._start_node(node)
        self.rule_count += rule_count
        if self.rule_count > MAX_RULES or self.time_ms >= _END_MS:
            raise SessionEndedError
        # Isolated nodes do nothing between rules, so the clock can skip that time.
        self._memory["now"] = self.time_ms
        self._actions.append((self.time_ms, action))
        charge_work(_ACTION_WORK + _MESSAGE_WORK * rule_count)

    def _run_kernel(self) -> None:
        """Run until the nodes are idle, and report their new outputs to the interpreter."""
        memory = self._memory
        while (reason := entries.run_kernel(memory.states)) == state.INTERRUPTED:
            self.run.serve_requests()
        self.time_ms = max(self.time_ms, memory["now"] + 1)
        outputs = memory.read_selection(entries.select_outputs(memory.states, self._read_count))
        self._read_count = memory["record_count"]
        for detail, _, payload in outputs:
            node, kind, data = detail >> 8, detail & 0xFF, payload.tobytes()
            if kind == abi.FINALIZE:
                self.interpreter.observe_finalization(*decode_finalization(node, "", data)[2:])
            elif data not in self._sent:
                self._sent.add(data)
                self.interpreter.observe_message(node, data)
        if (
            reason != state.IDLE
            or self.run.state.failures
            or memory["conflict_height"] < state.HEIGHT_CAPACITY
        ):
            raise SessionEndedError
