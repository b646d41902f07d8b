"""One run: sets the kernel up, and serves the requests with which it returns to Python."""

import math
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from copy import copy
from typing import Any, Final, NamedTuple

import numpy as np
from msgspec import Struct, structs

from forkhunt.model.errors import InputError
from forkhunt.model.membership import list_joining_nodes
from forkhunt.model.node_rules import list_edited_instances
from forkhunt.model.protocol import Adversary, Message, Protocol
from forkhunt.model.scenario import MAX_UINT64, Corrupt, Crash, DiskFault, Forge, Inject, Reset, Scenario
from forkhunt.model.scenario_encoding import encode_genesis
from forkhunt.model.segment import decode_revision, encode_exit
from forkhunt.runtimes.interface import Instance, Runtime, StepError
from forkhunt.runtimes.wasm.sanitized import select_sanitized_runtime
from forkhunt.runtimes.work_clock import charge_work, exclude_work
from forkhunt.simulator import entries, state
from forkhunt.simulator.disk import (
    DISK_CAPACITY,
    EMPTY_DISK,
    EMPTY_EXT4_DISK,
    Disk,
    crash_disk,
    crash_ext4_disk,
)
from forkhunt.simulator.disk_log import read_disk_operations
from forkhunt.simulator.history import MessageHistory, read_message
from forkhunt.simulator.memory import KernelMemory, get_address, read_payload
from forkhunt.simulator.result import ClientFailure, NodeCrash
from forkhunt.simulator.rule_table import compile_rules, is_timed

NEVER: Final = 1 << 62
_SEED_MULTIPLIER: Final = 0x9E3779B97F4A7C15
# The work that Python does for a run.
_RUN_WORK: Final = 700
_RULE_WORK: Final = 25
_INJECTION_WORK: Final = 200
_INJECTED_BYTES_PER_WORK: Final = 10
_DISK_OPERATION_WORK: Final = 2
_EXT4_OPERATION_WORK: Final = 15
# A failed client never restarts.
_FAILED_DOWN_MS: Final = 1 << 40
# All nodes and shadows share that capacity.
OVERSIZED_FILES_MESSAGE: Final = "files exceed the capacity of a run"
_FAILURE_MESSAGES: Final = {
    state.MALFORMED_OUTPUT: "malformed outbox record",
    state.OVERSIZED_FILES: OVERSIZED_FILES_MESSAGE,
}


class CrashState(NamedTuple):
    """A node's disk at its last crash. Its later operations start at record `first_record`."""

    disk: Disk
    first_record: int
    crash_count: int


class TracedCrash(NamedTuple):
    """`cached_files` are the ABI files as the node saw them before the crash."""

    time_ms: int
    disk: DiskFault
    cached_files: Mapping[int, bytes]


class AdversaryCall(NamedTuple):
    """The adversary returned `messages` when the history had `record_count` records."""

    forgery: Any
    trigger: Message
    record_count: int
    messages: list[tuple[int, bytes]]


class DeferredError(NamedTuple):
    """`failure` says which instance `error` stopped, and when. It blames no client."""

    failure: ClientFailure
    error: StepError


class RunState(Struct):
    """What a run has accumulated outside the kernel and the instances. The items are immutable."""

    disks: dict[int, CrashState] = {}
    # (index of the next record, node)
    wipes: list[tuple[int, int]] = []
    failures: list[ClientFailure] = []
    shadow_failures: list[ClientFailure] = []
    crashes: list[NodeCrash] = []
    # Only in a traced run. By (sender, message): a bit for each node to which a rule has injected it.
    injection_targets: dict[tuple[int, bytes], int] = {}
    # Only in a traced run.
    last_crashes: dict[int, TracedCrash] = {}
    # By shadow: its node.
    shadowed_nodes: dict[int, int] = {}

    def copy(self) -> "RunState":
        """Return a state that changes independently."""
        return RunState(*map(copy, structs.astuple(self)))


def derive_seed(scenario_seed: int, node: int, crash_count: int) -> int:
    """Return the seed of the instance that `node` starts after `crash_count` crashes."""
    key = (node + 1) << 32 | crash_count
    mixed = (scenario_seed ^ key * _SEED_MULTIPLIER) * _SEED_MULTIPLIER & MAX_UINT64
    return (mixed ^ mixed >> 32) >> 1


def get_faulty_nodes(scenario: Scenario) -> frozenset[int]:
    """Return the nodes that can count against the fault budget: Byzantine ones, and those to be wiped."""
    wiped = (rule.nodes for rule in scenario.rules if isinstance(rule, Crash) and rule.disk == "wipe")
    return frozenset(scenario.byzantine).union(*wiped)


def get_crashing_nodes(scenario: Scenario) -> frozenset[int]:
    """Return the nodes whose disks the run must keep."""
    return frozenset().union(*(rule.nodes for rule in scenario.rules if isinstance(rule, Crash)))


class Run:
    """The Python side of a run. `runtimes` maps client names, in a fixed order, to loaded builds."""

    def __init__(
        self, memory: KernelMemory, protocol: Protocol, runtimes: Mapping[str, Runtime], scenario: Scenario
    ) -> None:
        if scenario.sanitized:
            runtimes = {name: select_sanitized_runtime(runtime) for name, runtime in runtimes.items()}
        self.memory, self.protocol, self.runtimes, self.scenario = memory, protocol, runtimes, scenario
        self.client_names = tuple(runtimes)
        restart_names = (rule.client for rule in scenario.rules if isinstance(rule, Crash) and rule.client)
        if unknown := sorted({*scenario.clients, *restart_names} - runtimes.keys()):
            raise InputError(
                f"the scenario names client {unknown[0]!r}; the builds are {', '.join(runtimes)}"
            )
        self.genesis = encode_genesis(scenario, protocol)
        self.rule_table = compile_rules(scenario, protocol)
        charge_work(_RUN_WORK + _RULE_WORK * len(scenario.rules))
        self.faulty_nodes = get_faulty_nodes(scenario)
        nodes = frozenset(range(len(scenario.clients)))
        # The run lasts until these finish. It must last even if a rule wipes every node later.
        self._awaited_nodes = nodes - self.faulty_nodes or nodes.difference(scenario.byzantine)
        self._has_ext4 = scenario.crash_model == "ext4"
        self.instances: dict[int, Instance] = {}
        self.state = RunState()
        # If it is a list, an error stops only its node or shadow, and is appended here.
        self.deferred_errors: list[DeferredError] | None = None
        self.adversary_calls: list[AdversaryCall] = []
        self._adversary: Adversary | None = None
        # It searches each record once, however many raw messages are checked against it.
        self._raw_history = MessageHistory(memory)

    def start(self, shadows: Mapping[int, Sequence[str]]) -> None:
        """Reset the kernel to time 0, and start every instance. `shadows` is as in `Simulator.run`."""
        self.start_instances(range(self.prepare_kernel(shadows)))

    def start_instances(self, nodes: Iterable[int]) -> None:
        """Start the first instance of each of `nodes`, which can be shadows."""
        clients = self.memory.nodes["client"]
        for node in nodes:
            self._start_instance(node, clients.item(node))

    def prepare_kernel(self, shadows: Mapping[int, Sequence[str]]) -> int:
        """Reset the kernel to time 0. Return the count of nodes, twins and shadows."""
        memory, scenario, layout = self.memory, self.scenario, self.protocol.header_layout
        identities = [*range(len(scenario.clients)), *scenario.twins]
        memory.reset_state()
        memory.update(zip(layout._fields[:-1], layout[:-1], strict=True))
        # The builds of one campaign have equal options. Only a check of a fix can mix campaigns.
        executions = [runtime.execution for runtime in self.runtimes.values()]
        time_scale = max(options.time_scale for options in executions)
        scalars = {
            "seed": scenario.seed,
            # Long timeouts do not make a client's network slower.
            "latency_ms": math.ceil(scenario.network.latency_ms / time_scale),
            "jitter_ms": math.ceil(scenario.network.jitter_ms / time_scale),
            "batch_ms": math.ceil(scenario.network.batch_ms / time_scale),
            "time_scale": time_scale,
            "timer_slack_ms": max(options.timer_slack_ms for options in executions),
            "message_size": min(options.message_size for options in executions),
            "target_height": scenario.heights,
            "instance_count": len(identities),
            "header_size": layout.size,
            "vote_types": sum(1 << code for code in layout.vote_types if code < 63),
            "unfinished_count": len(self._awaited_nodes.difference(list_joining_nodes(scenario))),
            "conflict_height": state.HEIGHT_CAPACITY,
            "any_conflict_height": state.HEIGHT_CAPACITY,
            "arena_address": memory.arena.ctypes.data,
            "scratch_address": memory.scratch.ctypes.data,
            "has_shadows": bool(shadows),
        }
        memory.update(scalars.items())
        node_count = self._create_nodes(identities, shadows)
        self.load_rows()
        entries.start_run(memory.states, get_address(self.genesis), len(self.genesis))
        return node_count

    def load_rows(self) -> None:
        """Write the rule table into the kernel."""
        rows = self.rule_table.rows
        if rows:
            self.memory.rows[: len(rows)] = rows
        self.memory["row_count"] = len(rows)
        self.memory["timed_row_count"] = sum(row[0] == state.TIMED for row in rows)

    def serve_requests(self) -> None:
        """Serve what the kernel asked for. Serving a request can append others."""
        memory = self.memory
        index = 0
        while index < memory["request_count"]:
            kind, argument, detail = memory.requests[index].tolist()
            index += 1
            if kind == state.FAILURE_REQUEST:
                self._report_failure(argument, detail)
                continue
            rule = self.scenario.rules[memory.rows["rule_index"][detail]]
            if isinstance(rule, Corrupt | Forge | Inject | Reset):
                self._inject(rule, detail, argument)
            elif isinstance(rule, Crash):
                if kind == state.CRASH_REQUEST:
                    is_within_step = not (is_timed(rule) or rule.grace_ms)
                    self.state.crashes.append(NodeCrash(argument, memory["now"], is_within_step))
                # Shadows go first, so that they have their files before their node's START.
                for node in (*self.get_shadows(argument), argument):
                    if kind == state.CRASH_REQUEST:
                        self._crash(rule, node)
                    elif memory.statuses[node] == state.DOWN:
                        self._restart(node, rule.client if node == argument else None)
        memory["request_count"] = 0

    def replay_adversary(self, calls: Iterable[AdversaryCall]) -> bool:
        """Repeat `calls` of the run whose records are still stored. Return whether the results are equal.

        An adversary has state, and reads the whole scenario. If a result differs, it is reset.
        """
        for call in calls:
            self.memory["record_count"] = call.record_count
            if self._call_adversary(call.forgery, call.trigger) != call.messages:
                self._adversary, self.adversary_calls = None, []
                return False
        return True

    def add_failure(self, node: int, message: str) -> None:
        """Record a client failure. That of a shadow names the shadowed node."""
        failures = self.state.failures if node < self.memory["instance_count"] else self.state.shadow_failures
        failures.append(self._create_failure(node, message))

    def list_error_stops(self) -> list[ClientFailure]:
        """Return the nodes and shadows that an error has stopped. Their later outputs are unknown."""
        return [item.failure for item in self.deferred_errors or ()]

    def _create_failure(self, node: int, message: str) -> ClientFailure:
        client = self.client_names[self.memory.nodes["client"][node]]
        return ClientFailure(self.state.shadowed_nodes.get(node, node), client, self.memory["now"], message)

    def close(self) -> None:
        """Stop every instance."""
        while self.instances:
            self.instances.popitem()[1].stop()

    def _create_nodes(self, identities: list[int], shadows: Mapping[int, Sequence[str]]) -> int:
        clients = [self.client_names.index(self.scenario.clients[identity]) for identity in identities]
        crashing_nodes = get_crashing_nodes(self.scenario)
        keeps_disk = [node in crashing_nodes for node in range(len(identities))]
        is_honest = [identity in self._awaited_nodes for identity in identities]
        first_shadows, shadow_counts = [], []
        for node in range(len(identities)):
            names = shadows.get(node, ())
            if len(names) > state.MAX_SHADOWS:
                raise ValueError(f"node {node} has {len(names)} shadows; the limit is {state.MAX_SHADOWS}")
            first_shadows.append(len(clients))
            shadow_counts.append(len(names))
            self.state.shadowed_nodes |= dict.fromkeys(range(len(clients), len(clients) + len(names)), node)
            clients += map(self.client_names.index, names)
            keeps_disk += [keeps_disk[node]] * len(names)
        nodes = self.memory.nodes[: len(clients)]
        nodes.view(np.uint8)[:] = 0
        nodes["client"], nodes["keeps_disk"] = clients, keeps_disk
        nodes = nodes[: len(identities)]
        nodes["identity"], nodes["is_honest"], nodes["first_shadow"] = identities, is_honest, first_shadows
        nodes["shadow_count"] = shadow_counts
        for node in list_joining_nodes(self.scenario):
            nodes["is_absent"][node] = 1
        return len(clients)

    def get_shadows(self, node: int) -> range:
        """Return the indexes of the shadows of `node` in the kernel's node table."""
        first_shadow = self.memory.nodes["first_shadow"][node]
        return range(first_shadow, first_shadow + self.memory.nodes["shadow_count"][node])

    def _start_instance(self, node: int, client: int) -> None:
        instance = self.instances[node] = self.runtimes[self.client_names[client]].start(
            self._get_instance_seed(node)
        )
        entries.start_node(
            self.memory.states, node, instance.context, instance.inbox_address, instance.step_address
        )
        for file, content in self.get_crash_state(node).disk.files.items():
            if not entries.load_file(self.memory.states, node, file, get_address(content), len(content)):
                return

    def _crash(self, rule: Crash, node: int) -> None:
        if node not in self.instances:
            return  # A shadow whose files exceeded the capacity at an earlier crash.
        memory = self.memory
        self.instances.pop(node).stop()
        memory.statuses[node] = state.DOWN
        if rule.disk == "wipe":
            self.state.wipes.append((memory["record_count"], node))
        if rule.disk == "cache":
            self._announce_exit(node, rule.down_ms)
        try:
            disk = self._read_disk(node, rule)
        except OverflowError:
            entries.fail_node(memory.states, node, state.OVERSIZED_FILES)
            return
        if memory["is_single_stepping"]:
            self._trace_crash(node, rule, disk)
        self.state.disks[node] = CrashState(
            disk, memory["record_count"], self.get_crash_state(node).crash_count + 1
        )

    def _trace_crash(self, node: int, rule: Crash, disk: Disk) -> None:
        # Tracing must not change the run, even if the discarded writes exceed the capacity.
        with exclude_work(), suppress(OverflowError):
            disk = self._read_disk(node, Crash(nodes=(), disk="keep"))
        self.state.last_crashes[node] = TracedCrash(self.memory["now"], rule.disk, disk.files)

    def get_crash_state(self, node: int) -> CrashState:
        return self.state.disks.get(node) or CrashState(
            EMPTY_EXT4_DISK if self._has_ext4 else EMPTY_DISK, 0, 0
        )

    def _get_instance_seed(self, node: int) -> int:
        # A shadow draws the random numbers of its node.
        seed_node = self.state.shadowed_nodes.get(node, node)
        return derive_seed(self.scenario.seed, seed_node, self.get_crash_state(node).crash_count)

    def _read_disk(self, node: int, rule: Crash) -> Disk:
        """Return what `rule` would leave now of the disk of `node`, whose operations the run must keep."""
        memory, previous = self.memory, self.get_crash_state(node)
        operations = read_disk_operations(
            memory, previous.first_record, node, merges_writes=not self._has_ext4
        )
        # Equal for a node and its shadows, so that their files tear alike.
        seed = self.scenario.seed + memory["now"]
        if self._has_ext4:
            charge_work(_EXT4_OPERATION_WORK * (len(previous.disk.unsynced) + len(operations)))
            time_ms, revision = memory["now"] * memory["time_scale"], decode_revision(self.genesis)
            return crash_ext4_disk(previous.disk, operations, rule, seed, time_ms, revision)
        charge_work(_DISK_OPERATION_WORK * len(operations))
        return crash_disk(
            previous.disk, operations, rule, seed, self._get_free_disk_space, self.protocol.sector_layout
        )

    def _announce_exit(self, node: int, down_ms: int) -> None:
        """Close the connections of a dead process, and refuse new ones for `down_ms`, as its kernel does."""
        memory = self.memory
        if self._has_ext4 and self.protocol.has_connections and node < memory["instance_count"]:
            height = min(int(memory.nodes["finalized_height"][node]) + 1, self.scenario.heights)
            restart_ms = (memory["now"] + down_ms) * memory["time_scale"]
            data = encode_exit(height, self._get_instance_seed(node), restart_ms)
            entries.broadcast_message(memory.states, node, get_address(data), len(data))

    def _get_free_disk_space(self) -> int:
        return DISK_CAPACITY - sum(crash.disk.size for crash in self.state.disks.values())

    def _restart(self, node: int, new_client: str | None) -> None:
        row = self.memory.nodes[node]
        row["has_restarted"] = 1
        if new_client is not None:
            row["client"] = self.client_names.index(new_client)
        self._start_instance(node, row["client"])

    def _inject(self, rule: Corrupt | Forge | Inject | Reset, row_index: int, record_index: int) -> None:
        if isinstance(rule, Forge):
            messages = self._call_adversary(rule.forgery, read_message(self.memory.records[record_index]))
        elif isinstance(rule, Reset):
            # A host resets its connections to the sender of any invalid segment.
            messages = [(int(self.memory.records[record_index]["node"]), b"")]
        else:
            messages = [self._create_raw_message(rule, record_index)]
        # The work of its rule covers an `Inject`, which builds nothing.
        charge_work(0 if isinstance(rule, Inject) else _INJECTION_WORK)
        charge_work(sum(len(data) for _, data in messages) / _INJECTED_BYTES_PER_WORK)
        for sender, whole in messages:
            data = whole[: self.memory["message_size"]]
            # The adversary has checked its own messages, but not their prefixes.
            is_unchecked = isinstance(rule, Corrupt | Inject) or len(data) < len(whole)
            history = self._raw_history
            if not (is_unchecked and self.protocol.has_forged_signature(self.scenario, history, data)):
                entries.inject_message(self.memory.states, row_index, sender, get_address(data), len(data))
                if self.memory["is_single_stepping"]:
                    row, known = (
                        self.memory.rows[row_index],
                        self.state.injection_targets.get((sender, data), 0),
                    )
                    low, high = (int(row[name]) & MAX_UINT64 for name in ("targets_low", "targets_high"))
                    self.state.injection_targets[sender, data] = known | low | high << 64

    def _create_raw_message(self, rule: Corrupt | Inject, record_index: int) -> tuple[int, bytes]:
        if isinstance(rule, Inject):
            return rule.sender, bytes.fromhex(rule.data)
        record = self.memory.records[record_index]
        data = read_payload(record)
        offset = rule.offset % (len(data) + 1)
        return int(record["node"]), data[:offset] + bytes.fromhex(rule.insert) + data[
            offset + rule.delete_count :
        ]

    def _call_adversary(self, forgery: Any, trigger: Message) -> list[tuple[int, bytes]]:
        if self._adversary is None:
            self._adversary = self.protocol.create_adversary(self.scenario, MessageHistory(self.memory))
        messages = self._adversary(forgery, trigger)
        self.adversary_calls.append(AdversaryCall(forgery, trigger, self.memory["record_count"], messages))
        return messages

    def _report_failure(self, node: int, reason: int) -> None:
        if reason == state.STEP_FAILURE and node not in self.instances:
            return  # A shadow whose node crashed during the step, possibly before the point of failure.
        try:
            if reason == state.OVERSIZED_FILES and self.protocol.has_connections:
                raise StepError(f"{OVERSIZED_FILES_MESSAGE}, which is {DISK_CAPACITY} bytes")
            message = _FAILURE_MESSAGES.get(reason) or self.instances[node].get_failure()
            # A daemon need not survive that it has sent something else than it meant to.
            if node not in list_edited_instances(self.scenario):
                self.add_failure(node, message)
        except StepError as error:
            if self.deferred_errors is None:
                raise
            self.deferred_errors.append(DeferredError(self._create_failure(node, str(error)), error))
        if node < self.memory["instance_count"]:
            self._announce_exit(node, _FAILED_DOWN_MS)
