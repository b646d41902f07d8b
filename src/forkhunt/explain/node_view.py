"""What one node saw and did, with equal messages from different senders on one line."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from forkhunt.explain.steps import RecordDecoder
from forkhunt.explain.timeline import Event
from forkhunt.model import abi
from forkhunt.model.formatter import format_nodes


@dataclass
class _Line:
    """`peers` has one entry for each message. `power` is that of all who have sent this vote so far."""

    event: Event
    peers: list[int] = field(default_factory=list)
    power: int | None = None


def format_node_view(events: Iterable[Event], decoder: RecordDecoder, weights: Sequence[int]) -> list[str]:
    """Return a line for each action in one node's `events`, and for each message received between two."""
    lines: list[_Line] = []
    # The lines that a message with equal text joins: those since the node's last other action.
    open_lines: dict[tuple[str, str, bool], _Line] = {}
    # By exact message, since the last start. A repeated one is only counted on its first line.
    first_lines: dict[tuple[str, int, bytes], _Line] = {}
    voters: dict[str, set[int]] = {}
    pending_timer = None
    for event in events:
        identity = event.kind, event.peer, event.payload
        if event.kind == "timer":
            pending_timer = event
        elif event.kind in ("receive", "send") and identity in first_lines:
            first_lines[identity].peers += [event.peer] * (event.kind == "receive")
        else:
            key = event.kind, event.text, event.is_injected
            line = open_lines.get(key)
            if line is None and event.kind != "receive":
                open_lines.clear()
                # Most timers only cause a resend. The others explain the action of their step.
                if pending_timer is not None and pending_timer.event_count == event.event_count:
                    lines.append(_Line(pending_timer))
                pending_timer = None
            if line is None:
                lines.append(line := _Line(event))
            first_lines[identity] = line
            if event.kind in ("receive", "send"):
                open_lines[key] = line
                line.peers.append(event.peer)
            elif event.kind == "restart":
                first_lines.clear()
                # The node's own votes are on its disk, and the others are gone.
                voters = {text: nodes & {event.node} for text, nodes in voters.items()}
            if event.kind in ("receive", "send") and decoder.is_vote(event.payload):
                nodes = voters.setdefault(event.text, set())
                nodes.add(event.peer if event.kind == "receive" else event.node)
                line.power = sum(weight for node, weight in enumerate(weights) if node in nodes)
    return [f"{line.event.time_ms:>6} ms  {_format_line(line, sum(weights))}" for line in lines]


def _format_line(line: _Line, total_weight: int) -> str:
    event = line.event
    if event.kind == "send":
        return f"sends {event.text}" + f" to {format_nodes(line.peers)}" * (abi.BROADCAST not in line.peers)
    if event.kind != "receive":
        return event.text
    text = f"receives {'forged ' * event.is_injected}{event.text} from {format_nodes(line.peers)}"
    text += f", {len(line.peers)} messages" * (len(line.peers) > len(set(line.peers)))
    return text + f" (power so far {line.power}/{total_weight})" * (line.power is not None)
