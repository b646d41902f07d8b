"""Condenses a timeline into the lanes and rows of a message sequence diagram.

A round of 64 nodes has 8,000 deliveries. Nodes with the same role share a lane, and equal messages
that one lane sends at about the same time share a row, so the size does not depend on the node count.
"""

from collections import Counter
from collections.abc import Callable, Hashable, Sequence
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from forkhunt.explain.analysis import Explanation
from forkhunt.explain.faulty_step import FaultyStep
from forkhunt.explain.timeline import TimelineEvent
from forkhunt.model import abi
from forkhunt.model.scenario import Nodes

MAX_LANE_COUNT: Final = 8


class Lane(NamedTuple):
    """`side` indexes the divergence's sides, and is None for nodes that are on none."""

    nodes: Nodes
    clients: tuple[str, ...]
    side: int | None
    is_byzantine: bool


@dataclass
class DiagramRow:
    """An event of `nodes` in lane `lane`. For messages, `event` is the first send or delivery.

    `expected` and `received` count (sender, receiver) pairs by the receiver's lane. A row `is_late` if
    its messages arrived later than the network's latency allows: a rule held them, or they were resent.
    """

    event: TimelineEvent
    lane: int
    is_late: bool = False
    nodes: set[int] = field(default_factory=set)
    expected: Counter[int] = field(default_factory=Counter)
    received: Counter[int] = field(default_factory=Counter)


def is_faulty_event(faulty: FaultyStep | None, event: TimelineEvent) -> bool:
    """Test whether `event` is the faulty output, or else the crash or failure that took its place."""
    if faulty is None or (event.node, event.step_index) != (faulty.step.node, faulty.step.step_index):
        return False
    if faulty.output is None:
        return event.kind == "fail"
    if faulty.is_lost:
        return event.kind == "crash"
    return event.kind in ("send", "log", "finalize") and event.payload == faulty.output[2]


def create_lanes(explanation: Explanation) -> list[Lane]:
    """Group the nodes as finely as `MAX_LANE_COUNT` allows. The focus node always has its own lane."""
    scenario, identities = explanation.decoder.formatter.scenario, explanation.decoder.identities
    sides = explanation.divergence.sides if explanation.divergence else ()
    side_counts = Counter(node for side in sides for node in side.nodes)
    side_indexes = {
        node: index for index, side in enumerate(sides) for node in side.nodes if side_counts[node] == 1
    }
    actions: dict[int, set[str]] = {}
    for event in explanation.events:
        if event.kind == "crash" or (event.kind == "send" and explanation.decoder.is_vote(event.payload)):
            actions.setdefault(event.node, set()).add(event.text)

    def get_role(node: int) -> Hashable:
        return node == explanation.focus.node, identities[node] in scenario.byzantine

    refinements: list[Callable[[int], Hashable]] = [
        side_indexes.get,
        lambda node: None if identities[node] in scenario.byzantine else frozenset(actions.get(node, ())),
        lambda node: None if identities[node] in scenario.byzantine else scenario.clients[identities[node]],
        lambda node: node,
    ]
    keys = [get_role(node) for node in range(len(identities))]
    for refine in refinements:
        refined: list[Hashable] = [(key, refine(node)) for node, key in enumerate(keys)]
        if len(set(refined)) <= MAX_LANE_COUNT:
            keys = refined
    lanes = []
    for key in dict.fromkeys(keys):
        nodes = tuple(node for node, other in enumerate(keys) if other == key)
        clients = tuple(sorted({scenario.clients[identities[node]] for node in nodes}))
        shared_sides = {side_indexes.get(node) for node in nodes}
        side = shared_sides.pop() if len(shared_sides) == 1 else None
        lanes.append(Lane(nodes, clients, side, identities[nodes[0]] in scenario.byzantine))
    return lanes


def create_rows(explanation: Explanation, lanes: Sequence[Lane]) -> list[DiagramRow]:
    """Return the rows in time order, up to the fork and the fault. A resend shows only where it is new."""
    identities, network = explanation.decoder.identities, explanation.decoder.formatter.scenario.network
    max_latency_ms = network.latency_ms + network.jitter_ms + network.batch_ms
    lane_indexes = {node: index for index, lane in enumerate(lanes) for node in lane.nodes}
    faulty = explanation.focus.faulty_step
    faulty_step_index = faulty and faulty.step.step_index
    rows: list[DiagramRow] = []
    latest_rows: dict[Hashable, DiagramRow] = {}
    # By (sender, payload): the time and the row of the first send.
    sends: dict[tuple[int, bytes], tuple[int, DiagramRow]] = {}
    addressed: set[tuple[int, bytes, int]] = set()
    delivered: dict[int, set[tuple[int, bytes]]] = {node: set() for node in lane_indexes}

    def is_faulty(event: TimelineEvent) -> bool:
        return is_faulty_event(faulty, event) or (
            event.kind == "timer" and event.step_index == faulty_step_index
        )

    def join_row(event: TimelineEvent, node: int, *, is_late: bool = False) -> DiagramRow:
        key = lane_indexes[node], event.kind, event.text, event.is_injected, is_faulty(event)
        row = latest_rows.get(key)
        if row is None or event.time_ms - row.event.time_ms > max_latency_ms:
            rows.append(row := DiagramRow(event, lane_indexes[node], is_late))
            latest_rows[key] = row
        row.nodes.add(node)
        return row

    for event in explanation.events:
        if event.kind == "send" and (event.node, event.payload, event.peer) not in addressed:
            addressed.add((event.node, event.payload, event.peer))
            row, sender = join_row(event, event.node), identities[event.node]
            sends[sender, event.payload] = event.time_ms, row
            for node, identity in enumerate(identities):
                if identity == event.peer or (event.peer == abi.BROADCAST and identity != sender):
                    row.expected[lane_indexes[node]] += 1
        elif (
            event.kind == "receive" and (message := (event.peer, event.payload)) not in delivered[event.node]
        ):
            delivered[event.node].add(message)
            is_sent = message in sends and not event.is_injected
            if is_sent and event.time_ms - sends[message][0] <= max_latency_ms:
                row = sends[message][1]
            else:
                row = join_row(event, event.peer, is_late=is_sent)
            row.received[lane_indexes[event.node]] += 1
        elif event.kind in ("submit", "log", "finalize", "crash", "fail", "restart") or is_faulty(event):
            join_row(event, event.node)
            if event.kind == "restart":
                delivered[event.node].clear()
    if explanation.divergence is not None:
        # What follows only lets the other nodes catch up.
        # A fork is between honest nodes, so a Byzantine node counts only for a value that no other has.
        ranked = sorted(enumerate(rows), key=lambda item: (lanes[item[1].lane].is_byzantine, item[0]))
        decisions = {row.event.text: index for index, row in reversed(ranked) if row.event.kind == "finalize"}
        faults = (index for index, row in enumerate(rows) if row.event.step_index == faulty_step_index)
        del rows[max([*(decisions.values() or [len(rows)]), *faults]) + 1 :]
    return rows
