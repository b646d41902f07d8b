"""Generates schedules that hold one height at its quorum boundaries for several rounds.

Quorums mask most voting bugs, unless every tally is one node short of tipping. So each round picks
who gets which proposal, and to whom the Byzantine nodes add their prevotes and precommits, with
groups that reach a quorum exactly or miss it by one node. Then one deviating node is enough to fork.
"""

from random import Random
from typing import Final, NamedTuple

from forkhunt.model.groups import get_honest_nodes, shuffle_nodes, sort_nodes, take_until
from forkhunt.model.scenario import Crash, Drop, Forge, Match, Nodes, Rule, Scenario, Submit
from forkhunt.protocols.nerova.forgery import (
    BlockChoice,
    ForgedProposal,
    ForgedVotes,
    Forgery,
    VoteList,
    VoteType,
)
from forkhunt.protocols.nerova.forgery_search import PADDINGS, add_rules, generate_block, generate_vote_list
from forkhunt.protocols.nerova.genesis import ProposerChoice, get_genesis, get_initial_weights

# A failed round lasts about this long, plus the same for each earlier round (spec section 8.2).
_ROUND_MS: Final = 1000
_ROUND_GROWTH_MS: Final = 400
_CRASH_POINTS: Final = ("prevote", "precommit", "precommit", "sync", "write")


class _Wave(NamedTuple):
    """One block, and the honest nodes that get its proposal, Byzantine prevotes and precommits."""

    block: BlockChoice
    informed: Nodes
    prevoted: Nodes
    precommitted: Nodes


class _Planner:
    def __init__(self, random: Random, scenario: Scenario, height: int) -> None:
        self.random, self.height, self.byzantine = random, height, scenario.byzantine
        self.weights = get_initial_weights(scenario)
        self.honest = sort_nodes(get_honest_nodes(scenario))
        self.order = shuffle_nodes(random, self.honest)
        if random.random() < 0.6:
            # One client's nodes come first, so that the deciding groups are mostly that client.
            first_client = scenario.clients[self.order[0]]
            self.order.sort(key=lambda node: scenario.clients[node] != first_client)
        self.needed = 2 * sum(self.weights) // 3 + 1 - sum(self.weights[node] for node in self.byzantine)
        self.rules: list[Rule] = []
        self.proposers: list[ProposerChoice] = []
        self.waves: list[_Wave] = []

    def choose_group(self, order: list[int], shares: tuple[int, int, int, int, int]) -> Nodes:
        """Return a prefix of `order`: none, one node, one short of a quorum, an exact quorum, or all."""
        exact = len(take_until(order, self.weights, self.needed))
        sizes = (0, 1, max(exact - 1, 1), exact, len(order))
        return sort_nodes(order[: self.random.choices(sizes, shares)[0]])

    def get_others(self, group: Nodes) -> Nodes:
        return sort_nodes(set(self.honest).difference(group))

    def add_forgery(self, at: Match, receivers: Nodes, forgery: Forgery, delay_ms: int = 0) -> None:
        if receivers:
            self.rules.append(Forge(at=at, receivers=receivers, forgery=forgery, delay_ms=delay_ms))

    def plan_round(self, round_number: int, *, is_last: bool) -> None:
        """Plan one round. Early ones commit or lock a few nodes; the last pushes the rest elsewhere."""
        random = self.random
        order = self.order if not self.waves or random.random() < 0.3 else self.order[::-1]
        if is_last and self.waves and random.random() < 0.8:
            informed = prevoted = precommitted = self.honest
        else:
            informed = self.choose_group(order, (1, 1, 3, 10, 3))
            prevoted = informed if random.random() < 0.65 else self.choose_group(order, (2, 4, 2, 1, 1))
            precommitted = self.choose_group(order, (3, 10, 2, 1, 0))
        is_byzantine = random.random() < (0.75 if is_last else 0.5)
        block = self.choose_block(round_number) if is_byzantine else BlockChoice(round_number)
        waves = [_Wave(block, informed, prevoted, precommitted)]
        crash_delay_ms = self.plan_crash(round_number, informed) if random.random() < 0.2 else 0
        if is_byzantine:
            self.proposers.append(ProposerChoice(self.height, round_number, self.byzantine))
            if not self.waves and (is_last or random.random() < 0.4):
                waves.append(self.choose_second_wave(waves[0], round_number))
            for index, wave in enumerate(waves):
                self.plan_proposal(wave, round_number, crash_delay_ms * index)
        else:
            uninformed = self.get_others(self.waves[-1].informed) if self.waves else ()
            self.proposers.append(
                ProposerChoice(self.height, round_number, uninformed or informed or self.honest)
            )
            if others := self.get_others(informed):
                self.rules.append(Drop(at=Match(self.height, round_number, "proposal"), receivers=others))
        self.plan_votes(waves, round_number, crash_delay_ms)
        self.waves += waves

    def choose_block(self, round_number: int) -> BlockChoice:
        if self.waves and self.random.random() < 0.35:
            return self.random.choice(self.waves).block
        return generate_block(self.random, round_number, 0.05)

    def choose_second_wave(self, first: _Wave, round_number: int) -> _Wave:
        """Equivocate: the other nodes, or all, get another block in the same round."""
        others = self.get_others(first.informed)
        informed = others if self.random.random() < 0.5 else self.honest
        block = BlockChoice(round_number, first.block.variant % 2 + 1)
        return _Wave(block, informed, self.get_others(first.prevoted), self.get_others(first.precommitted))

    def plan_crash(self, round_number: int, informed: Nodes) -> int:
        """Crash the informed nodes during the round. Return a delay that outlasts their restart."""
        random = self.random
        point = random.choice(_CRASH_POINTS)
        at = Match(
            self.height, round_number, point, skip=random.randint(0, 3) if point in ("sync", "write") else 0
        )
        # The first node is the likely first finalizer, which must keep its votes.
        if nodes := sort_nodes(set(informed) - set(self.order[:1])):
            down_ms = random.choice((1, 1, 20, 150))
            self.rules.append(
                Crash(at=at, nodes=nodes, down_ms=down_ms, disk=random.choice(("lose", "tear")))
            )
            return down_ms + random.choice((100, 250))
        return 0

    def plan_proposal(self, wave: _Wave, round_number: int, delay_ms: int) -> None:
        random = self.random
        valid_round, justification = None, VoteList()
        if round_number and random.random() < 0.6:
            valid_round = random.randrange(round_number + (random.random() < 0.1))
            is_reproposal = any(wave.block == earlier.block for earlier in self.waves)
            if not is_reproposal or random.random() < 0.3:
                justification = generate_vote_list(random)
                if random.random() < 0.4:
                    justification = VoteList("other_value")
        # A later round's proposal leaves early, and waits in its receivers' stores.
        at = (
            Match(self.height, round_number - 1, "precommit")
            if round_number
            else Match(self.height, 0, "proposal")
        )
        if any(isinstance(rule, Crash) for rule in self.rules) and round_number:
            delay_ms += 300
        forgery = ForgedProposal(
            round=round_number, block=wave.block, valid_round=valid_round, justification=justification
        )
        self.add_forgery(at, wave.informed, forgery, delay_ms)

    def plan_votes(self, waves: list[_Wave], round_number: int, crash_delay_ms: int) -> None:
        """Support each wave's groups, and give the rest the nil votes that let their round end."""
        vote_type: VoteType
        for vote_type in ("prevote", "precommit"):
            at = Match(self.height, round_number, vote_type)
            groups = [wave.prevoted if vote_type == "prevote" else wave.precommitted for wave in waves]
            for index, (wave, group) in enumerate(zip(waves, groups, strict=True)):
                padding = self.random.choice(PADDINGS) if self.random.random() < 0.04 else "none"
                votes = ForgedVotes(types=(vote_type,), block=wave.block, padding=padding)
                self.add_forgery(at, group, votes, crash_delay_ms * index)
            rest = self.get_others(sort_nodes(node for group in groups for node in group))
            self.add_forgery(at, rest, ForgedVotes(types=(vote_type,)), crash_delay_ms)


def _choose_height(random: Random, scenario: Scenario) -> int:
    """Prefer heights soon after a transaction, which may have changed the validator set."""
    submitted = [rule.at.height or 0 for rule in scenario.rules if isinstance(rule, Submit)]
    if submitted and random.random() < 0.5:
        return min(random.choice(submitted) + random.randint(1, 4), scenario.heights)
    return random.randint(1, scenario.heights)


def generate_schedule(random: Random, scenario: Scenario) -> Scenario:
    """Add a schedule at one height. `scenario` has Byzantine nodes."""
    height = _choose_height(random, scenario)
    if any(choice.height == height for choice in get_genesis(scenario).proposers):
        return scenario
    planner = _Planner(random, scenario, height)
    round_count = random.choices((1, 2, 3, 4), (2, 10, 5, 1))[0]
    for round_number in range(round_count):
        planner.plan_round(round_number, is_last=round_number == round_count - 1)
    duration_ms = sum(_ROUND_MS + _ROUND_GROWTH_MS * earlier for earlier in range(round_count))
    isolation: list[Rule] = [
        Drop(at=Match(height, senders=scenario.byzantine), duration_ms=duration_ms),
        Drop(at=Match(height, type="blocks"), duration_ms=duration_ms - _ROUND_MS // 2),
    ]
    return add_rules(scenario, isolation + planner.rules, planner.proposers)
