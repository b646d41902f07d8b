"""Runs scripted nodes on the simulator's clock, seeds and disks, so that a scenario can repeat the run."""

from collections.abc import Callable, Mapping, Sequence
from copy import copy
from typing import Any, Final, NamedTuple

from msgspec import structs

from forkhunt.fuzzer.single_node.comparison import Difference, cut_like, find_differences, list_new_outputs
from forkhunt.fuzzer.single_node.replica import (
    DEADLINES,
    DELAYS,
    NEVER,
    NEXT_DEADLINE,
    NEXT_TIMER,
    Replica,
    SavedReplica,
)
from forkhunt.model import abi
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Crash, Match, Pause, Rule, Skew, Submit
from forkhunt.model.scripts import Cast, Interpreter
from forkhunt.runtimes.interface import Runtime
from forkhunt.simulator.history import decode_finalization
from forkhunt.simulator.run import derive_seed

# Costs, in about a microsecond each.
_START_COST: Final = 110
_STEP_COST: Final = 9
_MESSAGE_COST: Final = 2
_BYTES_PER_EVENT: Final = 160
_FAILURE_COST: Final = 5000
# A scenario's times end here.
_MAX_TIME_MS: Final = 80_000_000
# A node is paused through a longer wait, in which its periodic timers would cost most of the steps.
_MAX_IDLE_MS: Final = 2500
# Another build's timer can expire later by this fraction, and a replay on it must still find it expired.
_JITTER_DIVISOR: Final = 9
_TIMER_RECORDS: Final = [abi.encode_record(abi.TIMER, timer) for timer in range(abi.TIMER_COUNT)]
_OUTPUT_KINDS: Final = {
    None: (abi.SEND,),
    "finalize": (abi.FINALIZE,),
    "sync": (abi.SYNC,),
    "write": (abi.WRITE, abi.TRUNCATE),
}


class ExecutionEndedError(Exception):
    """The execution forked, left its budget, or has nothing left to compare."""


class Delivery(NamedTuple):
    """`messages` from `sender` arrive at `nodes` at `time_ms`."""

    time_ms: int
    sender: int
    nodes: tuple[int, ...]
    messages: Sequence[bytes]


class Node:
    """One honest node. The first replica is the node itself, and the others get its inputs and timers."""

    def __init__(self, index: int, replicas: list[Replica]) -> None:
        self.index, self.replicas = index, replicas
        self.height = self.round = self.state_code = self.skew_ms = self.crash_count = 0
        # The messages and FINALIZE payloads that it has produced.
        self.seen: set[bytes] = set()
        self.pending_crash: Crash | None = None
        self.skip_count = 0
        self.is_comparable = True


class ScriptHarness:
    """Implements `Harness`. `clients` names the builds of the subject, which are compared.

    With `is_differential`, a build that differs is dropped and the others go on. Otherwise the first of
    `clients` goes on alone, and the execution ends at a fork.
    """

    def __init__(
        self,
        protocol: Protocol,
        runtimes: Mapping[str, Runtime],
        cast: Cast,
        genesis: bytes,
        clients: Sequence[str],
        *,
        is_differential: bool,
    ) -> None:
        self._protocol, self._runtimes, self._genesis, self._clients = protocol, runtimes, genesis, clients
        self.cast, self._is_differential = cast, is_differential
        self.interpreter: Interpreter
        self.now = self.cost = self.fork_height = 0
        # The part of `cost` that starting or restoring the subject took.
        self.start_cost = _START_COST * len(clients)
        self.cost_limit = NEVER
        self.nodes: dict[int, Node] = {}
        self.differences: list[Difference] = []
        # Whether STATE reports have differed, and how many of this execution's operations that took.
        self.has_minor_difference, self.minor_difference_index = False, 0
        self.values: dict[int, bytes] = {}
        self.actions: list[Rule | Delivery] = []
        self._sender = next(iter(cast.scenario.byzantine), (cast.subject + 1) % len(cast.scenario.stakes))

    def get_state(self, node: int) -> Node:
        if (found := self.nodes.get(node)) is None:
            clients = self._clients if node == self.cast.subject else (self.cast.scenario.clients[node],)
            found = self.nodes[node] = Node(node, [Replica(name, self._runtimes[name]) for name in clients])
            self._start_node(found, 0)
        # Nodes are isolated, so each one's timers can be applied when it is next used.
        wake_time = 0
        if (idle_ms := self.now - found.replicas[0].status[NEXT_DEADLINE]) > _MAX_IDLE_MS:
            self.actions.append(
                Pause(at=Match(time_ms=self.now - idle_ms), nodes=(node,), duration_ms=idle_ms)
            )
            wake_time = self.now
        while (deadline := found.replicas[0].status[NEXT_DEADLINE]) <= self.now:
            timer = found.replicas[0].status[NEXT_TIMER]
            for replica in found.replicas:
                replica.status[DEADLINES + timer] = NEVER
            self._step_node(found, _TIMER_RECORDS[timer], max(deadline, wake_time))
        return found

    def deliver_messages(self, nodes: Sequence[int], messages: Sequence[bytes]) -> None:
        if messages := [data[: abi.PAYLOAD_CAPACITY] for data in messages if data]:
            targets = self._begin_action(nodes)
            self.actions.append(Delivery(self.now, self._sender, tuple(nodes), messages))
            records = [abi.encode_record(abi.MESSAGE, self._sender, data) for data in messages]
            for node in targets:
                self._feed_node(node, records)

    def submit_transactions(self, node: int, transactions: Sequence[tuple[Any, bytes]]) -> None:
        (target,) = self._begin_action((node,))
        at = Match(time_ms=self.now - 1)  # A submission takes one millisecond.
        self.actions += [Submit(at=at, node=node, transaction=typed) for typed, _ in transactions]
        self._feed_node(target, [abi.encode_record(abi.SUBMIT, 0, data) for _, data in transactions])

    def wait_for_timer(self, nodes: Sequence[int], timers: range) -> bool:
        end = 0
        for node in nodes:
            status = self.get_state(node).replicas[0].status
            if (deadline := min(status[DEADLINES + timers.start : DEADLINES + timers.stop])) < NEVER:
                timer = status.index(deadline, DEADLINES) - DEADLINES
                end = max(end, deadline + status[DELAYS + timer] // _JITTER_DIVISOR)
        if end:
            self.advance_clock(end - self.now)
            for node in nodes:
                self.get_state(node)
        return end > 0

    def advance_clock(self, duration_ms: int) -> None:
        if self.now + duration_ms > _MAX_TIME_MS:
            raise ExecutionEndedError
        self.now += duration_ms

    def crash_node(self, rule: Crash) -> None:
        (node,) = self._begin_action(rule.nodes)
        rule = structs.replace(rule, at=structs.replace(rule.at, time_ms=self.now), down_ms=1)
        if rule.at.senders is None:
            self._restart_node(node, rule, self.now)
        else:
            node.pending_crash, node.skip_count = rule, rule.at.skip

    def skew_clock(self, node: int, offset_ms: int) -> None:
        self._begin_action((node,))[0].skew_ms += offset_ms
        self.actions.append(Skew(at=Match(time_ms=self.now), nodes=(node,), offset_ms=offset_ms))

    def add_cost(self, event_count: int) -> None:
        self.cost += event_count
        if self.cost > self.cost_limit:
            raise ExecutionEndedError

    def stop_nodes(self) -> None:
        """Release every instance."""
        for node in self.nodes.values():
            for replica in node.replicas:
                replica.stop_instance()

    def save_checkpoint(self) -> Callable[[], "ScriptHarness"]:
        """Return a function that creates independent copies of this harness and its interpreter."""
        saved = {
            index: [replica.save_snapshot() for replica in node.replicas]
            for index, node in self.nodes.items()
        }
        self.cost += 2 * _START_COST * sum(map(len, saved.values()))
        template = self._copy_state()
        return lambda: template._restore_replicas(saved)

    def _copy_state(self) -> "ScriptHarness":
        other = copy(self)
        other.nodes = {index: copy(node) for index, node in self.nodes.items()}
        for node in other.nodes.values():
            node.seen, node.replicas = set(node.seen), []
        other.differences, other.values, other.actions = [], dict(self.values), list(self.actions)
        other.interpreter = self.interpreter.copy_state(other)
        return other

    def _restore_replicas(self, saved: Mapping[int, Sequence[SavedReplica]]) -> "ScriptHarness":
        other = self._copy_state()
        other.cost, other.minor_difference_index = len(self.actions) // 8, 0
        for index, snapshots in saved.items():
            for snapshot in snapshots:
                other.nodes[index].replicas.append(Replica(snapshot.client, self._runtimes[snapshot.client]))
                other.nodes[index].replicas[-1].load_snapshot(snapshot)
                other.cost += _START_COST
        return other

    def _begin_action(self, nodes: Sequence[int]) -> list[Node]:
        """Move to a millisecond in which nothing else happens at `nodes`, so that no order is ambiguous."""
        self.now += 1
        while True:
            targets = [self.get_state(node) for node in nodes]
            self.now += 1
            if all(node.replicas[0].status[NEXT_DEADLINE] > self.now for node in targets):
                return targets

    def _feed_node(self, node: Node, records: Sequence[bytes]) -> None:
        self.add_cost(_MESSAGE_COST * len(records) * len(node.replicas))
        inbox, crash_count = b"".join(records), node.crash_count
        if len(inbox) <= abi.INBOX_CAPACITY:
            self._step_node(node, inbox, self.now)
            return
        middle = len(records) // 2
        self._feed_node(node, records[:middle])
        if node.crash_count == crash_count:
            self._feed_node(node, records[middle:])

    def _start_node(self, node: Node, time_ms: int) -> None:
        seed = derive_seed(self.cast.scenario.seed, node.index, node.crash_count)
        node.round = node.state_code = 0
        for replica in list(node.replicas):
            self.cost += _START_COST
            for record in replica.start_instance(seed):
                self.cost += _STEP_COST + 4 * len(record) // _BYTES_PER_EVENT
                if replica.run_step(record, time_ms, node.skew_ms) is None:
                    self._drop_failed(node, replica)
                    break
        self._step_node(node, abi.encode_record(abi.START, node.index, self._genesis), time_ms)

    def _restart_node(self, node: Node, rule: Crash, time_ms: int) -> None:
        self.actions.append(rule)
        for replica in node.replicas:
            replica.stop_instance()
            self.cost += _STEP_COST + 2 * len(replica.disk_records)
            try:
                replica.crash_disk(rule, self.cast.scenario.seed + time_ms)
            except OverflowError:
                raise ExecutionEndedError from None
        node.crash_count += 1
        self._start_node(node, time_ms + 1)
        self.now = max(self.now, time_ms + 1)

    def _step_node(self, node: Node, inbox: bytes, time_ms: int) -> None:
        replicas, skew_ms = node.replicas, node.skew_ms
        outputs = [replica.run_step(inbox, time_ms, skew_ms) for replica in replicas]
        if None in outputs:
            for replica in [each for each, found in zip(replicas, outputs, strict=True) if found is None]:
                self._drop_failed(node, replica)
        visible = [found for found in outputs if found is not None]
        byte_count = len(inbox) + len(replicas[0].disk_records[-1])
        self.add_cost(len(replicas) * (_STEP_COST + byte_count // _BYTES_PER_EVENT))
        crash = node.pending_crash and self._cut_outputs(node, node.pending_crash, visible)
        first = visible[0]
        if visible.count(first) < len(visible):
            first = self._compare_outputs(node, visible, is_cut=crash is not None)
        self._apply_outputs(node, first)
        if crash is not None:
            node.pending_crash, node.is_comparable = None, False
            self._restart_node(node, crash, time_ms)

    def _cut_outputs(self, node: Node, rule: Crash, visible: list[bytes]) -> Crash | None:
        """Return `rule` if it fires in this step, and then shorten `visible` and the disk records."""
        records = node.replicas[0].read_outbox()
        indexes = [index for index, record in enumerate(records) if record[0] in _OUTPUT_KINDS[rule.at.type]]
        self.cost += len(records)
        if len(indexes) <= node.skip_count:
            node.skip_count -= len(indexes)
            return None
        applied = records[: indexes[node.skip_count] + 1]
        for index, replica in enumerate(node.replicas):
            prefix = cut_like(replica.read_outbox(), applied, node.seen) if index else applied
            visible[index], replica.disk_records[-1] = (
                b"".join(abi.encode_record(*record) for record in prefix if record[0] in kinds)
                for kinds in ((abi.SEND, abi.FINALIZE, abi.STATE), (abi.WRITE, abi.TRUNCATE, abi.SYNC))
            )
        return rule

    def _drop_failed(self, node: Node, replica: Replica) -> None:
        assert replica.instance is not None
        symptom = replica.instance.get_failure().partition("\n")[0]
        others = tuple(each.client for each in node.replicas if each is not replica)
        self.differences.append(Difference("failure", {replica.client: symptom}, others))
        self.cost += _FAILURE_COST
        self._keep_replicas(node, others)

    def _keep_replicas(self, node: Node, clients: Sequence[str]) -> None:
        if len(clients) < 2 if self._is_differential else node.replicas[0].client not in clients:
            raise ExecutionEndedError
        for replica in node.replicas:
            if replica.client not in clients:
                replica.stop_instance()
        node.replicas[:] = [replica for replica in node.replicas if replica.client in clients]

    def _compare_outputs(self, node: Node, visible: Sequence[bytes], *, is_cut: bool) -> bytes:
        """Record the differences, and return the outputs of the replica that is first afterwards."""
        by_client = {replica.client: found for replica, found in zip(node.replicas, visible, strict=True)}
        outputs = {
            name: list_new_outputs(self._protocol, found, node.seen) for name, found in by_client.items()
        }
        self.cost += 2 * _STEP_COST * len(visible)
        differences, agreeing = find_differences(
            self._protocol, outputs, is_comparable=node.is_comparable and not is_cut
        )
        if differences:
            self.differences += differences
            self._keep_replicas(node, agreeing if self._is_differential else [node.replicas[0].client])
        elif not is_cut:
            # A restart repeats finalizations from a height that is the client's choice.
            last_states = {
                next((each for each in reversed(abi.decode_records(found)) if each[0] == abi.STATE), None)
                for found in visible
            }
            self.has_minor_difference |= len(last_states) > 1
        return by_client[node.replicas[0].client]

    def _apply_outputs(self, node: Node, visible: bytes) -> None:
        for kind, _, payload in abi.decode_records(visible):
            if kind == abi.STATE:
                node.height, node.round, node.state_code = abi.STATE_PAYLOAD.unpack(payload)
            elif payload not in node.seen:
                node.seen.add(payload)
                self.cost += _STEP_COST
                if kind == abi.SEND:
                    self.interpreter.observe_message(node.index, payload)
                else:
                    self._apply_finalization(payload)

    def _apply_finalization(self, payload: bytes) -> None:
        _, _, height, value, weights, detail = decode_finalization(0, "", payload)
        if height not in self.values:
            self.values[height] = value
            self.interpreter.observe_finalization(height, value, weights, detail)
        elif self.values[height] != value and not self._is_differential:
            self.fork_height = height
            raise ExecutionEndedError
