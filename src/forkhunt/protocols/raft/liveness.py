"""Which halts Raft allows after a change of membership (journal/decisions/raft-halts.md).

A node uses the configuration that it has applied, so nodes can differ in who votes. The applied entries
give each node's configuration, and those decide whether any order of the logs can prevent every election.
"""

from collections.abc import Iterator, Mapping
from typing import Final, NamedTuple

from forkhunt.model.protocol import StalledState
from forkhunt.model.scenario import Scenario
from forkhunt.protocols.raft.genesis import get_genesis, get_voters
from forkhunt.protocols.raft.wire import iterate_fields

# A value is the entry's term, its `EntryType` and its data.
_TERM_SIZE: Final = 8
_CHANGE, _JOINT = b"\x01", b"\x02"
# The field numbers of the `ConfChangeType` and the id in a `ConfChange`, and in one part of a `ConfChangeV2`.
_CHANGE_FIELDS, _PART_FIELDS = (2, 3), (1, 2)
_PARTS_FIELD: Final = 2


class _Configuration(NamedTuple):
    """`outgoing` is empty except in a joint configuration, which needs a majority of both sets."""

    voters: frozenset[int]
    outgoing: frozenset[int] = frozenset()

    def can_campaign(self, node: int) -> bool:
        return node in self.voters or node in self.outgoing

    def is_blocked_by(self, refusing: set[int]) -> bool:
        return any(2 * len(group - refusing) <= len(group) for group in self if group)


def _decode_change(data: bytes, field_numbers: tuple[int, int]) -> tuple[int, bool]:
    """Return the node that `data` changes, and whether it becomes a voter."""
    fields = {number: value for number, value, _ in iterate_fields(data)}
    change_type, node_id = (fields.get(number, 0) for number in field_numbers)
    return node_id - 1, change_type == 0


def _iterate_changes(entry_type: bytes, data: bytes) -> Iterator[tuple[int, bool]]:
    if entry_type == _CHANGE:
        yield _decode_change(data, _CHANGE_FIELDS)
        return
    for number, length, end in iterate_fields(data):
        if number == _PARTS_FIELD:
            yield _decode_change(data[end - length : end], _PART_FIELDS)


def _apply_entry(configuration: _Configuration, value: bytes) -> _Configuration:
    entry_type, data = value[_TERM_SIZE : _TERM_SIZE + 1], value[_TERM_SIZE + 1 :]
    if entry_type not in (_CHANGE, _JOINT):
        return configuration
    roles = dict.fromkeys(configuration.voters, True) | dict(changes := [*_iterate_changes(entry_type, data)])
    if not (voters := frozenset(node for node, is_voter in roles.items() if is_voter)):
        return configuration
    return _Configuration(voters, configuration.voters if changes and entry_type == _JOINT else frozenset())


def _compute_configurations(scenario: Scenario, state: StalledState) -> dict[int, _Configuration]:
    by_height = [_Configuration(frozenset(get_voters(scenario)))]
    for height in range(1, max(state.applied_heights.values(), default=0) + 1):
        by_height.append(_apply_entry(by_height[-1], state.values.get(height, b"")))
    return {node: by_height[state.applied_heights.get(node, 0)] for node in state.heights}


def _find_blockable_nodes(configurations: Mapping[int, _Configuration]) -> set[int]:
    """Return the largest set whose logs can be ordered so that none of its nodes wins an election.

    A node refuses every candidate with an older log, so the nodes join in descending order of their logs.
    """
    blocked: set[int] = set()
    while added := {
        node
        for node, configuration in configurations.items()
        if node not in blocked
        and (not configuration.can_campaign(node) or configuration.is_blocked_by(blocked))
    }:
        blocked |= added
    return blocked


def _get_term(state: StalledState, node: int) -> int:
    value = state.values.get(state.applied_heights.get(node, 0), b"")
    return state.rounds[node] + int.from_bytes(value[:_TERM_SIZE], "little")


def can_membership_halt(scenario: Scenario, state: StalledState) -> bool:
    """Test whether correct nodes with the configurations of `state` can fail to elect or follow a leader."""
    configurations = _compute_configurations(scenario, state)
    # A failed node refuses every vote.
    if len(configurations) < len(scenario.clients):
        return True
    blocked = _find_blockable_nodes(configurations)
    electable = configurations.keys() - blocked
    # Each request of a candidate that cannot win resets the election timers of those that can.
    if not electable or sum(configurations[node].can_campaign(node) for node in blocked) > len(electable):
        return True
    # Without either option, a node ignores a leader of a lower term, which never learns of the higher one.
    genesis, term = get_genesis(scenario), max(_get_term(state, node) for node in electable)
    return not (genesis.pre_vote or genesis.check_quorum) and any(
        _get_term(state, node) > term
        and state.heights[node] < scenario.heights <= max(state.heights.values())
        for node in blocked
    )
