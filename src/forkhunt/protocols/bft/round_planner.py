"""Plans the rounds of one height at its quorum boundaries.

Quorums mask most voting bugs, unless every tally is one node short of tipping. So each round picks
who gets which proposal, and to whom the Byzantine nodes add their prevotes and precommits, with
groups that reach a quorum exactly or just miss it. Then one deviating node is enough to fork.
"""

from collections.abc import Iterable, Sequence
from random import Random
from typing import Final, Literal, NamedTuple

from forkhunt.model.groups import get_honest_nodes, sort_nodes, take_tightly, take_until
from forkhunt.model.scenario import (
    Crash,
    DiskFault,
    Drop,
    Duplicate,
    Forge,
    Hold,
    Match,
    Nodes,
    Rule,
    Scenario,
)
from forkhunt.protocols.bft.forgery import (
    PADDINGS,
    BlockChoice,
    ForgedBlocks,
    ForgedProposal,
    ForgedVotes,
    Forgery,
    Padding,
    VoteList,
    VoteType,
)
from forkhunt.protocols.bft.forgery_generation import generate_block, generate_vote_list
from forkhunt.protocols.bft.interface import ProposerChoice

RoundKind = Literal["idle", "below_quorum", "commit", "split", "equivocation", "conflicting_proposal"]

_CRASH_POINTS: Final = ("prevote", "precommit", "precommit", "precommit", "sync", "write")
# A node that locks has logged its prevote, the lock and its precommit before it decides (spec section 9).
_VOTE_WRITE_COUNT: Final = 3
# The share of power losses at a vote that follow a process crash.
_PROCESS_CRASH_SHARE: Final = 0.15
# Paddings of real votes, which only a height with several rounds provides.
_OBSERVED_PADDINGS: Final[tuple[Padding, ...]] = ("other_value", "other_round", "other_type")
# The share of heights that treat half of the honest power as the quorum. If every node's threshold is
# too low, two halves are the likeliest groups to reach it both.
_HALVED_SHARE: Final = 0.15
# In a split round, the first side votes, crashes and restarts within this time.
_SPLIT_MS: Final = 220


class _RoundBlock(NamedTuple):
    """A block, and the round in which honest nodes prevote it."""

    block: BlockChoice
    round: int


class RoundPlanner:
    """Collects the rules of one height. `order` lists the honest nodes, those of the quorum first.

    `has_shifted` says that `weights` differ from those of the heights just before.
    """

    def __init__(
        self,
        random: Random,
        scenario: Scenario,
        height: int,
        weights: Sequence[int],
        order: list[int],
        *,
        quorum_weight: int,
        has_shifted: bool,
    ) -> None:
        self._random, self._height, self._byzantine = random, height, scenario.byzantine
        self._weights, self._order = weights, order
        self._honest = sort_nodes(get_honest_nodes(scenario))
        self._needed = quorum_weight - sum(weights[node] for node in scenario.byzantine)
        # A tight group misses by the least weight. A prefix keeps the meaning of the order.
        self._take_group = take_until if random.random() < (0.8 if has_shifted else 0.15) else take_tightly
        if random.random() < _HALVED_SHARE:
            self._needed = (sum(weights[node] for node in self._honest) + 1) // 2
        self.quorum = self._take_quorum(order)
        self.minority = self._get_others(self.quorum)
        self._crash_rate = random.choice((0, 0, 0.5, 0.9, 0.9))
        self._prevoted: list[_RoundBlock] = []
        # What correct nodes do, if every round goes as planned.
        self._locks: dict[int, BlockChoice] = {}
        self._deciders: Nodes = ()
        self._last_block: BlockChoice | None = None
        self._proposer = 0
        self.round = 0
        self.rules: list[Rule] = []
        self.proposers: list[ProposerChoice] = []

    def plan_round(self, kind: RoundKind, proposer: int) -> bool:
        """Plan the next round. Return False if `proposer` cannot lead `kind`, and the round is idle."""
        self._proposer = proposer
        is_byzantine = proposer in self._byzantine
        is_possible = is_byzantine or kind != "conflicting_proposal" or proposer not in self._locks
        if kind == "idle" or not is_possible:
            self._plan_idle()
        elif kind == "below_quorum":
            self._plan_below_quorum()
        elif kind == "conflicting_proposal":
            self._plan_conflicting_proposal()
        elif kind == "commit" or not is_byzantine:
            self._plan_commit()
        elif kind == "split":
            self._plan_split()
        else:
            self._plan_equivocation()
        if kind != "idle" and is_possible:
            is_free = [node for node in self._honest if node not in self._locks or node == proposer]
            self.proposers.append(
                ProposerChoice(self._height, self.round, self._byzantine if is_byzantine else tuple(is_free))
            )
        self.round += 1
        return is_possible

    def _create_match(
        self, output_type: str | None, round_offset: int = 0, senders: Nodes | None = None
    ) -> Match:
        return Match(self._height, self.round + round_offset, output_type, senders)

    def _create_start_match(self) -> Match:
        """A later round's messages leave early, and wait in their receivers' stores."""
        return self._create_match("precommit", -1) if self.round else self._create_match("proposal")

    def _take_quorum(self, order: Iterable[int]) -> list[int]:
        return self._take_group(list(order), self._weights, self._needed)

    def _get_others(self, group: Iterable[int]) -> Nodes:
        return sort_nodes(set(self._honest).difference(group))

    def _choose_subset(self, group: Iterable[int]) -> Nodes:
        share = self._random.choice((0.5, 1.0))
        return sort_nodes(node for node in group if self._random.random() < share)

    def _add_forgery(self, at: Match, receivers: Iterable[int], forgery: Forgery, delay_ms: int = 0) -> None:
        if nodes := sort_nodes(receivers):
            self.rules.append(Forge(at=at, receivers=nodes, forgery=forgery, delay_ms=delay_ms))

    def _add_votes(self, vote_type: VoteType, receivers: Iterable[int], block: BlockChoice | None) -> None:
        padding = self._random.choice(PADDINGS) if block and self._random.random() < 0.03 else "none"
        votes = ForgedVotes(types=(vote_type,), block=block, padding=padding)
        self._add_forgery(self._create_match(vote_type), receivers, votes)

    def _choose_block(self, reuse_rate: float, excluded: BlockChoice | None = None) -> _RoundBlock:
        """Return a block that was prevoted earlier, or a new block with the current round."""
        if self._proposer not in self._byzantine:
            return _RoundBlock(self._locks.get(self._proposer, BlockChoice(self.round)), self.round)
        earlier = [chosen for chosen in self._prevoted if chosen.block != excluded]
        if earlier and self._random.random() < reuse_rate:
            return self._random.choice(earlier)
        return _RoundBlock(generate_block(self._random, self.round, 0.03), self.round)

    def _add_proposal(
        self, chosen: _RoundBlock, receivers: Iterable[int], claims: Sequence[ForgedProposal] = ()
    ) -> None:
        """Let only `receivers` have the block. `claims` go first, and correct nodes drop them."""
        receivers = sort_nodes(receivers)
        if self._proposer not in self._byzantine:
            if others := self._get_others(receivers):
                self.rules.append(Drop(at=self._create_match("proposal"), receivers=others))
            if self._crash_rate:
                self.rules.append(Duplicate(at=self._create_match("proposal"), delay_ms=60))
            return
        is_justified = chosen.round < self.round and self._random.random() < 0.85
        valid_round = chosen.round if is_justified else None
        proposal = ForgedProposal(round=self.round, block=chosen.block, valid_round=valid_round)
        # A restart loses stored proposals, so they are sent again.
        for at in (self._create_start_match(), self._create_match("prevote"))[: 2 if self._crash_rate else 1]:
            for forgery in (*claims, proposal):
                self._add_forgery(at, receivers, forgery)

    def _add_crashes(self, group: Iterable[int]) -> None:
        """Crash parts of `group`, some nodes twice: the second recovery reads what the first left."""
        random, group = self._random, list(group)
        for _ in range(random.choice((1, 1, 2, 3)) if random.random() < self._crash_rate else 0):
            point = random.choice(_CRASH_POINTS)
            skip = random.randint(0, 3) if point in ("sync", "write") else 0
            if nodes := self._choose_subset(group):
                at = Match(self._height, self.round, point, skip=skip)
                down_ms = random.choice((1, 20, 150)) if point == "precommit" else 1
                disk: DiskFault = "tear" if point == "write" or random.random() < 0.5 else "lose"
                if point in ("prevote", "precommit") and random.random() < _PROCESS_CRASH_SHARE:
                    # The vote is logged but not synced, and is first sent by the restarted process.
                    skip = 0 if point == "prevote" else random.randint(1, _VOTE_WRITE_COUNT - 1)
                    write = Match(self._height, self.round, "write", skip=skip)
                    self.rules.append(Crash(at=write, nodes=nodes, down_ms=1, disk="cache"))
                self.rules.append(Crash(at=at, nodes=nodes, down_ms=down_ms, disk=disk))

    def _tear_logs(self) -> None:
        """Interrupt the quorum's first write of the round, so that its later records follow a recovery."""
        if not self._deciders and self._random.random() < self._crash_rate / 3:
            self.rules.append(
                Crash(at=self._create_match("write"), nodes=sort_nodes(self.quorum), down_ms=1, disk="tear")
            )

    def _interrupt_decision(self, group: Sequence[int], block: BlockChoice) -> None:
        """Let `group` decide too, but crash it at one of the file operations that record the decision."""
        random = self._random
        self._add_votes("precommit", group, block)
        at = Match(self._height, self.round, "write", skip=_VOTE_WRITE_COUNT + random.choice((0, 0, 0, 1, 2)))
        disk: DiskFault = random.choice(("keep", "tear", "lose", "cache"))
        self.rules.append(Crash(at=at, nodes=sort_nodes(group), down_ms=1, disk=disk))

    def _end_round(self, prevoted: Iterable[int], precommitted: Iterable[int]) -> None:
        """Give the other nodes nil votes. Some locked nodes miss the precommits, and must skip ahead."""
        random = self._random
        # Without the nil prevotes, the Byzantine nodes can still prevote in this round later.
        if self._deciders or random.random() < 0.5:
            self._add_votes("prevote", self._get_others(prevoted), None)
        lagging_nodes: Nodes = ()
        if random.random() < 0.2:
            lagging_nodes = self._choose_subset(node for node in self._locks if node not in precommitted)
        if lagging_nodes:
            self.rules.append(Drop(at=self._create_match("precommit"), receivers=lagging_nodes))
        self._add_votes("precommit", self._get_others([*precommitted, *lagging_nodes]), None)

    def _record_prevotes(self, block: BlockChoice, lockers: Iterable[int]) -> None:
        self._prevoted.append(_RoundBlock(block, self.round))
        self._locks |= dict.fromkeys(lockers, block)
        self._last_block = block

    def _list_voters(self, block: BlockChoice, order: Iterable[int]) -> list[int]:
        return self._take_quorum(node for node in order if self._locks.get(node, block) == block)

    def _plan_idle(self) -> None:
        self.rules.append(Drop(at=self._create_match("proposal")))
        self._add_crashes(node for node in self._locks if node not in self._deciders)
        self._tear_logs()
        self._end_round((), ())

    def _plan_below_quorum(self) -> None:
        random, chosen = self._random, self._choose_block(0.2)
        minority = self.minority
        lockers = random.choice(((), minority[:1], minority, minority, self._choose_subset(minority)))
        if self._locks and random.random() < 0.6:
            # Earlier locks survive, so that later rounds meet locks of different ages.
            lockers = tuple(node for node in lockers if node not in self._locks)
        has_prevote_quorum = random.random() < 0.75
        voters = self._list_voters(chosen.block, self._order[::-1]) if has_prevote_quorum else minority
        informed = {*voters, *lockers}
        precommitted = informed if random.random() < 0.6 else ()
        self._add_proposal(chosen, informed)
        self._add_votes("prevote", lockers, chosen.block)
        self._add_votes("precommit", precommitted, chosen.block)
        self._add_crashes(lockers)
        self._tear_logs()
        self._record_prevotes(chosen.block, lockers if has_prevote_quorum else ())
        self._end_round(lockers, precommitted)
        if random.random() < 0.3:
            certificate = VoteList(random.choice(("none", *_OBSERVED_PADDINGS)))
            blocks = ForgedBlocks(round=self.round, block=chosen.block, certificate=certificate)
            self._add_forgery(self._create_match("prevote", 1), minority, blocks)

    def _plan_commit(self) -> None:
        # After two prevoted blocks, returning to the first makes its lockers replace a lock by an equal one.
        chosen = (
            self._choose_block(0.8, self._last_block) if len(self._prevoted) > 1 else self._choose_block(0.4)
        )
        # Nodes with an earlier lock come first, so that replacing a lock is on the boundary too.
        lockers = self._take_quorum(sorted(self._order, key=lambda node: node not in self._locks))
        deciders = tuple(lockers[-1:])
        self._add_proposal(
            chosen, {*lockers, *self._list_voters(chosen.block, [*lockers, *self._get_others(lockers)])}
        )
        self._add_votes("prevote", lockers, chosen.block)
        self._add_votes("precommit", deciders, chosen.block)
        if lockers[:-1] and self._random.random() < self._crash_rate / 4:
            self._interrupt_decision(lockers[:-1], chosen.block)
        else:
            self._add_crashes(lockers[:-1])
        self._record_prevotes(chosen.block, lockers)
        self._deciders += deciders
        self._end_round(lockers, deciders)

    def _plan_split(self) -> None:
        """Give the quorum one block and the rest another, which the quorum gets too after a restart."""
        random, quorum, minority = self._random, self.quorum, self.minority
        first, second = BlockChoice(self.round, 1), BlockChoice(self.round, 2)
        point = random.choice(("prevote", "precommit", "sync")) if self._crash_rate else None
        self._add_forgery(self._create_start_match(), quorum, ForgedProposal(round=self.round, block=first))
        self._add_forgery(
            self._create_start_match(), minority, ForgedProposal(round=self.round, block=second)
        )
        if point != "prevote":
            self._add_votes("prevote", quorum, first)
            self._add_votes("precommit", quorum[-1:], first)
        self._add_votes("prevote", minority, second)
        deciders = [node for node in self._order if node in minority][:1] if point == "prevote" else minority
        self._add_votes("precommit", deciders, second)
        if point and minority and (crashed := sort_nodes(quorum[:-1])):
            at = Match(self._height, self.round, point, skip=random.randint(0, 2) if point == "sync" else 0)
            self.rules += (
                Crash(at=at, nodes=crashed, down_ms=70, disk=random.choice(("lose", "tear"))),
                Drop(at=self._create_match(None, 0, crashed), receivers=minority, duration_ms=_SPLIT_MS - 40),
                Hold(at=self._create_match(None, 0, minority), receivers=crashed, duration_ms=_SPLIT_MS),
            )
            for forgery in (ForgedProposal(block=second), ForgedVotes(types=("prevote",), block=second)):
                self._add_forgery(self._create_match("prevote"), crashed, forgery, _SPLIT_MS)
        # The next round offers the block that is not the last one noted.
        for block in (first, second) if point == "prevote" else (second, first):
            self._record_prevotes(block, quorum if block == first else ())
        self._deciders += tuple(deciders if point == "prevote" else quorum[-1:])
        self._end_round(self._honest, [*deciders, *self._deciders])

    def _plan_equivocation(self) -> None:
        random, chosen = self._random, self._choose_block(0.4)
        quorum = self._list_voters(chosen.block, self._order)
        minority = self._get_others(quorum)
        for variant in range(3, 3 + random.choice((1, 1, 1, 2, 4))):
            equivocation = ForgedProposal(round=self.round, block=BlockChoice(self.round, variant))
            self._add_forgery(self._create_start_match(), minority, equivocation)
        self._add_proposal(chosen, quorum)
        late = ForgedProposal(round=self.round + (random.random() < 0.2), block=chosen.block)
        self._add_forgery(self._create_match("prevote"), minority, late, random.choice((0, 0, 200)))
        self._add_forgery(self._create_match("prevote"), self._honest, ForgedVotes(block=chosen.block))

    def _generate_claim(self, block: BlockChoice) -> ForgedProposal:
        """Return a proposal whose valid round lacks a justification."""
        random = self._random
        valid_round = random.choice((self._prevoted[-1].round, random.randint(0, self.round + 1)))
        observed = VoteList(random.choice(("none", *_OBSERVED_PADDINGS)))
        justification = observed if random.random() < 0.5 else generate_vote_list(random)
        return ForgedProposal(
            round=self.round, block=block, valid_round=valid_round, justification=justification
        )

    def _plan_conflicting_proposal(self) -> None:
        random, chosen = self._random, self._choose_block(0.8, self._last_block)
        everyone = (*self._honest, *self._byzantine)
        if chosen.round < self.round and random.random() < 0.4:
            # A quorum of an old round completes only now.
            late_votes = ForgedVotes(round=chosen.round, block=chosen.block)
            self._add_forgery(self._create_start_match(), self._honest, late_votes)
        claim_count = random.choice((0, 1, 1, 2)) if self._prevoted and chosen.round == self.round else 0
        self._add_proposal(chosen, everyone, [self._generate_claim(chosen.block) for _ in range(claim_count)])
        self._add_votes("prevote", everyone, chosen.block)
        self._add_votes("precommit", everyone, chosen.block)
