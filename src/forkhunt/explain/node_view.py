"""What one node saw and did, with equal messages from different senders on one line."""

from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from dataclasses import dataclass, field

from forkhunt.explain.steps import RecordDecoder
from forkhunt.explain.timeline import TimelineEvent
from forkhunt.model import abi
from forkhunt.model.formatter import format_nodes


@dataclass
class _Line:
    """`peers` has one entry for each message. `power` is the node's tally for this vote at `power_time_ms`.

    For a message with a vote list, `list_power` is that of the list's best-supported value.
    """

    event: TimelineEvent
    peers: list[int] = field(default_factory=list)
    power: int | None = None
    power_time_ms: int = 0
    list_power: int | None = None


class _Tallies:
    """The correctly signed votes at `heights` that one node has."""

    def __init__(self, decoder: RecordDecoder, weights: Sequence[int], heights: range) -> None:
        self._decoder, self._weights, self._heights = decoder, weights, heights
        # By position, then by value.
        self._signers: defaultdict[Hashable, defaultdict[Hashable, set[int]]] = defaultdict(
            lambda: defaultdict(set)
        )

    def add_message(self, event: TimelineEvent, line: _Line) -> None:
        """Count the votes in the message of `event`, and set the powers of its `line`."""
        sender = event.peer if event.kind == "receive" else event.node
        votes = [
            vote
            for vote in self._decoder.formatter.list_votes(sender, event.payload)
            if vote.height in self._heights
        ]
        is_single_vote = self._decoder.is_vote(event.payload)
        listed: defaultdict[Hashable, set[int]] = defaultdict(set)
        for vote in votes:
            position = vote.type, vote.height, vote.round
            by_value = self._signers[position]
            # Of a signer's conflicting votes the first counts, but a certificate stands by itself.
            if not is_single_vote or not any(vote.signer in signers for signers in by_value.values()):
                by_value[vote.value].add(vote.signer)
            listed[position, vote.value].add(vote.signer)
            if is_single_vote:
                line.power, line.power_time_ms = self._sum_power(by_value[vote.value]), event.time_ms
        if listed and not is_single_vote:
            line.list_power = max(map(self._sum_power, listed.values()))

    def restart_node(self, node: int) -> None:
        """Keep only what the node has on its disk."""
        if not self._decoder.formatter.recovers_received_votes:
            for by_value in self._signers.values():
                for signers in by_value.values():
                    signers.intersection_update({node})

    def _sum_power(self, signers: set[int]) -> int:
        return sum(weight for node, weight in enumerate(self._weights) if node in signers)


def format_node_view(
    events: Iterable[TimelineEvent],
    decoder: RecordDecoder,
    weights: Sequence[int],
    heights: range,
    faulty_step_index: int | None = None,
) -> list[str]:
    """Return a line for each action in one node's `events`, and for each message received between two."""
    lines: list[_Line] = []
    # The lines that a message with equal text joins: those since the node's last other action.
    open_lines: dict[tuple[str, str, bool], _Line] = {}
    # By exact message, since the last start. A repeated one is only counted on its first line.
    first_lines: dict[tuple[str, int, bytes], _Line] = {}
    tallies = _Tallies(decoder, weights, heights)
    pending_timer = None
    for event in events:
        identity = event.kind, event.peer, event.payload
        # The faulty step has lines of its own, even if it only repeats messages.
        is_faulty = event.step_index == faulty_step_index
        if is_faulty and lines and lines[-1].event.step_index != faulty_step_index:
            open_lines.clear()
        if event.kind == "timer" and not is_faulty:
            pending_timer = event
        elif event.kind in ("receive", "send") and identity in first_lines and not is_faulty:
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
                tallies.add_message(event, line)
            elif event.kind == "restart":
                first_lines.clear()
                tallies.restart_node(event.node)
    return [f"{line.event.time_ms:>6} ms  {_format_line(line, sum(weights))}" for line in lines]


def format_logged_votes(events: Iterable[TimelineEvent]) -> list[str]:
    """Return a line for each distinct vote that daemons logged in `events`."""
    voters: dict[str, list[int]] = {}
    for event in events:
        if event.kind == "log" and event.payload:
            voters.setdefault(event.text, []).append(event.node)
    return [f"{text}: {format_nodes(nodes)}" for text, nodes in voters.items()]


def _format_line(line: _Line, total_weight: int) -> str:
    event = line.event
    if event.kind == "send":
        return f"sends {event.text}" + f" to {format_nodes(line.peers)}" * (abi.BROADCAST not in line.peers)
    if event.kind != "receive":
        return "logs " * (event.kind == "log") + event.text
    text = f"receives {'forged ' * event.is_injected}{event.text} from {format_nodes(line.peers)}"
    text += f", {len(line.peers)} messages" * (len(line.peers) > len(set(line.peers)))
    text += f" (with votes of power {line.list_power}/{total_weight})" * (line.list_power is not None)
    text += f", until {line.power_time_ms} ms" * (line.power_time_ms > event.time_ms)
    return text + f" (power so far {line.power}/{total_weight})" * (line.power is not None)
