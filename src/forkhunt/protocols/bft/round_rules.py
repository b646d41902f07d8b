"""Writes the rules of one planned height, round by round."""

from collections.abc import Iterable
from random import Random

from forkhunt.model.groups import sort_nodes
from forkhunt.model.scenario import Crash, Drop, Duplicate, Forge, Match, Nodes, Rule
from forkhunt.protocols.bft import tuning
from forkhunt.protocols.bft.forgery import BlockChoice, ForgedVotes, Forgery, VoteType
from forkhunt.protocols.bft.interface import BftInterface


class RoundRules:
    """The rules of `height`. Methods add to the current `round`."""

    def __init__(self, random: Random, protocol: BftInterface, height: int) -> None:
        self._random, self._protocol, self.height = random, protocol, height
        self.round = 0
        self.rules: list[Rule] = []
        # Nodes that may have restarted in this round or the last, and lost their stored messages.
        self._restarted: set[int] = set()
        self._crashed: set[int] = set()

    def get_round_ms(self, round_number: int) -> int:
        """Return the longest duration of a round."""
        return self._protocol.round_ms + self._protocol.round_growth_ms * round_number

    def create_match(self, output_type: str | None, senders: Nodes | None = None, skip: int = 0) -> Match:
        """Select outputs of this round."""
        return Match(self.height, self.round, output_type, senders, skip=skip)

    def create_start_match(self) -> Match:
        """A later round's messages leave early, and wait in their receivers' stores."""
        return (
            Match(self.height, self.round - 1, "precommit") if self.round else self.create_match("proposal")
        )

    def add_forgery(self, at: Match, receivers: Iterable[int], forgery: Forgery, delay_ms: int = 0) -> None:
        """Send `forgery`, unless there are no receivers."""
        if nodes := sort_nodes(receivers):
            self.rules.append(Forge(at=at, receivers=nodes, forgery=forgery, delay_ms=delay_ms))

    def add_lasting_forgery(self, at: Match, receivers: Iterable[int], forgery: Forgery) -> None:
        """Send `forgery`, and again to the receivers that restart."""
        receivers = sort_nodes(receivers)
        self.add_forgery(at, receivers, forgery)
        restarted = self._restarted.intersection(receivers)
        if at.round != self.round:
            at = self.create_match("prevote")
            self.add_forgery(at, restarted, forgery)
        self.add_forgery(at, self._crashed.intersection(receivers), forgery, tuning.REDELIVERY_MS)

    def add_votes(self, vote_type: VoteType, receivers: Iterable[int], block: BlockChoice | None) -> None:
        """Send the Byzantine votes along with the first honest one of their type."""
        votes = ForgedVotes(types=(vote_type,), block=block)
        self.add_lasting_forgery(self.create_match(vote_type), receivers, votes)

    def add_drop(self, message_type: str, receivers: Nodes | None, senders: Nodes | None = None) -> None:
        """Drop messages of this round, and their retransmissions in the next."""
        if receivers != ():
            duration_ms = self.get_round_ms(self.round) + self.get_round_ms(self.round + 1)
            self.rules.append(
                Drop(
                    at=self.create_match(message_type, senders), receivers=receivers, duration_ms=duration_ms
                )
            )

    def add_crash(self, nodes: Nodes, point: str, skip: int, *, needs_redelivery: bool) -> None:
        """Crash `nodes` at an output of this round. Call it before the round's messages are added."""
        random = self._random
        disk = random.choice(tuning.WRITE_CRASH_DISKS if point == "write" else tuning.CRASH_DISKS)
        down_ms = random.choice(tuning.DOWN_TIMES_MS) if point == "precommit" else 1
        self.rules.append(
            Crash(at=self.create_match(point, skip=skip), nodes=nodes, down_ms=down_ms, disk=disk)
        )
        if disk == "cache" and point == "write":
            # Only a power loss can tell an unsynced write from a durable one.
            at = self.create_match("precommit" if skip else "prevote")
            self.rules.append(Crash(at=at, nodes=nodes, down_ms=1))
        self._restarted.update(nodes)
        if needs_redelivery:
            self._crashed.update(nodes)

    def add_crashes(self, nodes: Nodes, *, is_after_votes: bool = False) -> None:
        """Crash `nodes` a few times in this round."""
        random = self._random
        for _ in range(1 if is_after_votes else random.choice(tuning.CRASH_COUNTS)):
            point = "precommit" if is_after_votes else random.choice(tuning.CRASH_POINTS)
            skip = random.choice(tuning.FILE_OPERATION_SKIPS) if point in ("write", "sync") else 0
            self.add_crash(nodes, point, skip, needs_redelivery=point != "precommit")

    def end_round(self) -> None:
        """Deliver the honest messages again to the nodes that crashed during the round, and advance."""
        if self._crashed:
            receivers, duration_ms = sort_nodes(self._crashed), self.get_round_ms(self.round)
            at = self.create_match(None)
            self.rules.append(
                Duplicate(at=at, receivers=receivers, duration_ms=duration_ms, delay_ms=tuning.REDELIVERY_MS)
            )
        rules = (rule for rule in self.rules if isinstance(rule, Crash) and rule.at.round == self.round)
        self._restarted, self._crashed = {node for rule in rules for node in rule.nodes}, set()
        self.round += 1
