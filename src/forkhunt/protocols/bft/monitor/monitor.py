"""The monitor's entry points: one for signed votes that clients exchange, one for votes that daemons log."""

import ctypes
import threading
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import cache
from typing import Final, NamedTuple, cast

import numpy as np
from msgspec import structs

from forkhunt.model import abi
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import MAX_UINT64, Scenario
from forkhunt.model.violation import EQUIVOCATION, StepLog, Violation
from forkhunt.protocols.bft.codec import Vote, VoteCodec
from forkhunt.protocols.bft.monitor.context import CastVote, FailedCheck, describe_violation
from forkhunt.protocols.bft.monitor.state import MONITOR_STATE, RULE_NAMES
from forkhunt.protocols.bft.monitor.steps import check_steps
from forkhunt.protocols.bft.monitor.vote_reader import VoteReader
from forkhunt.runtimes.work_clock import charge_work
from forkhunt.simulator.memory import Table, create_argument_view, get_address, read_payload, reserve_memory
from forkhunt.simulator.state import NONE
from forkhunt.simulator.step_log import KernelStepLog

ALL_RULES: Final = frozenset(RULE_NAMES)
_MAX_CACHED_SIZE: Final = 1 << 20
_LOGGED_VALUE_SIZE: Final = 8
_END_OF_IMPLIED_VOTES: Final = NONE.to_bytes(8, "little", signed=True)
# The work of a run, of an injected vote, and of a step in the context of a violation.
_RUN_WORK, _VOTE_WORK, _STEP_WORK = 80, 3, 20


class MonitorOptions(NamedTuple):
    """`rules` are some of `ALL_RULES`. All but equivocation need the types `prevote` and `precommit`.

    With `unlocks_on_any_quorum`, a quorum of prevotes for nil or for any other block releases a lock.
    With `has_changing_weights`, votes are weighed only at heights whose powers some node has reported.
    With `has_late_logs`, a daemon can log a vote after it has sent it.
    """

    rules: Collection[str] = frozenset({EQUIVOCATION})
    unlocks_on_any_quorum: bool = False
    has_changing_weights: bool = False
    has_late_logs: bool = False


class _VoteLayout(NamedTuple):
    vote_size: int
    signer_offset: int
    nil_value: bytes
    type_codes: Mapping[str, int]


class _MonitorMemory(threading.local):
    """One state for each thread, reused by every run."""

    _reader: VoteReader

    def __init__(self) -> None:
        fields = np.frombuffer(reserve_memory(MONITOR_STATE.itemsize), MONITOR_STATE)
        self.states, self.state = create_argument_view(fields), fields[0]
        self.state["initial_weights_address"] = self.state["initial_weights"].ctypes.data
        self._header: tuple[Protocol, Scenario] | None = None

    def select_reader(self, protocol: Protocol, scenario: Scenario, codec: VoteCodec) -> VoteReader:
        """Keep the last reader if only the rules differ: scripts and variants inject the same votes again."""
        header = protocol, structs.replace(scenario, rules=())
        if header != self._header or self._reader.cached_size > _MAX_CACHED_SIZE:
            self._header, self._reader = header, VoteReader(codec, len(scenario.clients))
        return self._reader


_memory: Final = _MonitorMemory()


def check_signed_votes(
    protocol: Protocol, scenario: Scenario, log: StepLog, options: MonitorOptions, codec: VoteCodec
) -> list[Violation]:
    """Return the violations in `log`. Each node is judged by the votes that it has received."""
    kernel_log, reader = cast("KernelStepLog", log), _memory.select_reader(protocol, scenario, codec)
    first, second = (codec.encode_vote(Vote("prevote", 1, 0, signer, None)) for signer in (0, 1))
    signer_offset = next(offset for offset, byte in enumerate(first) if byte != second[offset])
    value_offset, value_size = protocol.header_layout.value_offset, len(codec.compute_block_id(bytes(8)))
    layout = _VoteLayout(
        codec.vote_size, signer_offset, first[value_offset:][:value_size], protocol.message_types
    )
    vote_lists = map(reader.join_signed_votes, kernel_log.list_injected_messages())
    injected = b"".join(len(votes).to_bytes(8, "little") + votes for votes in vote_lists)
    charge_work(_VOTE_WORK * len(injected) // codec.vote_size)
    _memory.state["injected_address"] = get_address(injected)
    _memory.state["implied_address"] = get_address(_END_OF_IMPLIED_VOTES)
    checks = _run_checks(protocol, scenario, kernel_log, options, layout)
    # Decoding every certificate is slow, so only a run with a failed check pays for it.
    if checks and (implied := _encode_implied_votes(kernel_log, codec)):
        implied += _END_OF_IMPLIED_VOTES
        _memory.state["injected_address"] = get_address(injected)
        _memory.state["implied_address"] = get_address(implied)
        checks = _run_checks(protocol, scenario, kernel_log, options, layout)
    return [describe_violation(protocol, check, reader, _format_block_id) for check in checks]


def _encode_implied_votes(log: KernelStepLog, codec: VoteCodec) -> bytes:
    """Return the votes that the nodes' own messages imply, each after the index of its record."""
    if type(codec).list_implied_votes is VoteCodec.list_implied_votes:
        return b""
    records, list_votes = log.memory.get_records(), cache(codec.list_implied_votes)
    is_sent = (records["kind"] == abi.SEND) & (records["input_type"] != NONE)
    is_list = (records["header"] >> 32 > codec.vote_size) & (records["node"] < log.memory["instance_count"])
    return b"".join(
        index.to_bytes(8, "little") + vote
        for index in np.flatnonzero(is_sent & is_list).tolist()
        for vote in list_votes(read_payload(records[index]))
    )


def check_logged_votes(
    protocol: Protocol,
    scenario: Scenario,
    log: StepLog,
    options: MonitorOptions,
    type_codes: Mapping[str, int],
    format_value: Callable[[bytes], str],
) -> list[Violation]:
    """Return the violations in `log`, whose deliveries are opaque, so a node may know any vote of a peer.

    A vote is a sent message of the header layout's `vote_types`, which `type_codes` names. `format_value`
    gets such a message. A node that logs no vote of a type counts as a signer of all of them.
    A vote can be logged before it is durable, so a crash voids those of the last two steps. The steps in
    which a thread is suspended, or the daemon shuts down, count as one.
    """

    def format_vote(vote: CastVote) -> str:
        return format_value(vote.message) if vote.message else _format_block_id(vote)

    layout = _VoteLayout(0, 0, bytes(_LOGGED_VALUE_SIZE), type_codes)
    checks = _run_checks(protocol, scenario, cast("KernelStepLog", log), options, layout)
    return [describe_violation(protocol, check, None, format_vote) for check in checks]


def find_early_output(
    protocol: Protocol,
    scenario: Scenario,
    log: StepLog,
    options: MonitorOptions,
    type_codes: Mapping[str, int],
) -> FailedCheck | None:
    """Return the first check that fails if each vote counts only from its line, as in a prompt log."""
    layout = _VoteLayout(0, 0, bytes(_LOGGED_VALUE_SIZE), type_codes)
    strict_options = options._replace(has_late_logs=False)
    checks = _run_checks(protocol, scenario, cast("KernelStepLog", log), strict_options, layout)
    return next((check for check in checks if check.other_vote is None), None)


def _format_block_id(vote: CastVote) -> str:
    return "nil" if vote.block_id is None else vote.block_id.hex()


def _run_checks(
    protocol: Protocol, scenario: Scenario, log: KernelStepLog, options: MonitorOptions, layout: _VoteLayout
) -> list[FailedCheck]:
    if not protocol.header_layout.vote_types:
        return []
    state, weights = _memory.state, protocol.get_initial_weights(scenario)
    state["node_count"], state["initial_weights"][: len(weights)] = len(weights), weights
    state["honest_nodes"] = ctypes.c_int64(sum(1 << node for node in log.honest_nodes)).value
    state["vote_size"], state["signer_offset"] = layout.vote_size, layout.signer_offset
    state["value_size"], state["unlocks_on_any_quorum"] = len(layout.nil_value), options.unlocks_on_any_quorum
    state["has_changing_weights"] = options.has_changing_weights
    state["has_late_logs"] = options.has_late_logs and not layout.vote_size
    has_round_rules = any(rule != EQUIVOCATION for rule in options.rules)
    for name in ("prevote", "precommit"):
        state[f"{name}_type"] = layout.type_codes[name] if has_round_rules else NONE
    check_count = check_steps(log.memory.states, _memory.states, get_address(layout.nil_value))
    charge_work(_RUN_WORK)
    rows = state["checks"][1:check_count]
    if not rows["has_failed"].any():
        return []
    failed_rows = rows[rows["has_failed"] != 0]
    return [
        _read_check(log, layout, row, failed_rows)
        for row in log.select_violations(failed_rows)
        if RULE_NAMES[row["rule"]] in options.rules
    ]


def _read_check(log: KernelStepLog, layout: _VoteLayout, row: np.void, failed_rows: Table) -> FailedCheck:
    state = _memory.state
    step_index, node, rule_code, height, _, checked_tally, evidence, _ = row.tolist()
    votes, tally_index = {}, int(state["heights"][height]["first_tally"])
    while tally_index:
        votes[tally_index] = _read_vote(log, layout, node, tally_index)
        tally_index = int(state["tallies"][tally_index]["next_tally"])
    view = _get_view(height, node)
    # A node can buffer the messages of a height during the one before.
    first_step = int(_get_view(height - 1, node)["first_step"]) if height > 1 else 0
    weights: Sequence[int] = (ctypes.c_uint64 * view["weight_count"]).from_address(
        int(view["weights_address"])
    )[:]
    rule = RULE_NAMES[rule_code]
    has_other_vote = rule in (EQUIVOCATION, "round_order")
    steps = log.read_steps(node, min(first_step, step_index), step_index + 1)
    charge_work(_STEP_WORK * len(steps))
    is_alike = (failed_rows["rule"] == rule_code) & (failed_rows["height"] == height)
    return FailedCheck(
        rule=rule,
        vote=votes[checked_tally],
        other_vote=votes[evidence] if has_other_vote else None,
        signers=0 if has_other_vote else evidence & MAX_UINT64,
        weights=weights,
        cast_votes=[vote for vote in votes.values() if NONE < vote.step_index <= step_index],
        height_step=int(view["first_step"]),
        steps=steps,
        violating_nodes=tuple(sorted(set(failed_rows["node"][is_alike].tolist()))),
    )


def _get_view(height: int, node: int) -> np.void:
    first_view = _memory.state["heights"][height]["first_view"]
    view: np.void = _memory.state["views"][first_view and first_view + node]
    return view


def _read_vote(log: KernelStepLog, layout: _VoteLayout, node: int, tally_index: int) -> CastVote:
    state = _memory.state
    tally, vote = state["tallies"][tally_index], state["votes"][tally_index * state["node_count"] + node]
    value = ctypes.string_at(int(tally["value_address"]), len(layout.nil_value))
    message = read_payload(log.memory.records[vote["record"]]) if vote["is_cast"] and vote["record"] else b""
    names = (name for name, code in layout.type_codes.items() if code == tally["type"])
    return CastVote(
        type=next(names, "vote"),
        height=int(tally["height"]),
        round=int(tally["round_number"]),
        block_id=None if value == layout.nil_value else value,
        step_index=int(vote["step_index"]) if vote["is_cast"] else NONE,
        message=message,
    )
