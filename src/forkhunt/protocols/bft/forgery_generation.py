"""Generates and mutates single forgeries."""

from random import Random
from typing import Any, Final, get_args

from msgspec import structs

from forkhunt.model.groups import get_honest_nodes, shuffle_nodes, sort_nodes
from forkhunt.model.protocol import Schedules
from forkhunt.model.scenario import Drop, Forge, Match, Nodes, Rule, Scenario, add_rules
from forkhunt.protocols.bft.forgery import (
    PADDINGS,
    BlockChoice,
    Defect,
    ForgedBlocks,
    ForgedProposal,
    ForgedVotes,
    Forgery,
    Padding,
    VoteList,
    VoteType,
)
from forkhunt.protocols.bft.interface import BftInterface

_DEFECTS: Final[tuple[Defect, ...]] = get_args(Defect)[1:]
_VOTE_PADDINGS: Final[tuple[Padding, ...]] = ("none", "repeated", *PADDINGS)
# Rounds that a small table or a narrow integer could confuse with round 0.
_FAR_ROUNDS: Final = (1, 1, 1, 2, 4, 8, 16, 64, 256, 512, 1 << 16)


def generate_vote_list(random: Random) -> VoteList:
    """Return a vote list, usually with padding."""
    return VoteList(random.choice(PADDINGS), random.random() < 0.3) if random.random() < 0.85 else VoteList()


def generate_block(random: Random, round_number: int | None, defect_probability: float) -> BlockChoice:
    """Return a derived block, which has a padded certificate or a defect at `defect_probability`."""
    parent_votes = generate_vote_list(random) if random.random() < defect_probability else None
    defect = random.choice(_DEFECTS) if random.random() < defect_probability / 3 else "none"
    return BlockChoice(round_number, random.choice((1, 2, 2)), parent_votes, defect)


def replace_proposal(protocol: Schedules, scenario: Scenario, height: int, block: BlockChoice) -> Scenario:
    """Make a Byzantine node the first proposer of `height`, and have it propose `block`."""
    at = Match(height, 0, "proposal", scenario.byzantine)
    rules: list[Rule] = [Drop(at=at, duration_ms=500), Forge(at=at, forgery=ForgedProposal(block=block))]
    return add_rules(protocol.choose_leader(scenario, height, 0, scenario.byzantine), rules)


def _choose_receivers(random: Random, scenario: Scenario) -> Nodes:
    """Return a few honest nodes, one of each client, or many."""
    order = shuffle_nodes(random, get_honest_nodes(scenario))
    if random.random() < 0.7:
        return sort_nodes({scenario.clients[node]: node for node in order}.values())
    return sort_nodes(order[: random.randint(1, len(order))])


def _generate_flood(random: Random, block: BlockChoice, offset: int) -> list[Forgery]:
    """Repeat the votes for `block` between others that could reset a tally, or add to it."""
    votes = ForgedVotes(height_offset=offset, block=block)
    other_round = random.choice(_FAR_ROUNDS)
    between = random.choice(
        (
            [structs.replace(votes, block=None)],
            [structs.replace(votes, round=other_round * factor) for factor in (1, 2)],
            [structs.replace(votes, height_offset=offset + step) for step in (-1, 1, 2)],
        )
    )
    return [*between, votes] * 2


def generate_forgery(random: Random, protocol: BftInterface, scenario: Scenario) -> Scenario:
    """Add one self-contained forgery: a proposal, a catch-up batch, or a block with votes."""
    height = random.randint(1, scenario.heights)
    kind = random.random()
    if kind < 0.3:
        return replace_proposal(protocol, scenario, height, generate_block(random, None, 0.8))
    receivers = _choose_receivers(random, scenario)
    block = generate_block(random, 0, 0.15)
    rules: list[Rule] = []
    if kind < 0.7 and "blocks" in protocol.message_types:
        at = Match(height, 0, random.choice(("proposal", "prevote", "precommit")))
        forgery = ForgedBlocks(
            block=block,
            certificate=generate_vote_list(random),
            earlier_count=random.choice((0, 0, 1, 1, 2, 7)),
            later_count=random.choice((0, 0, 0, 1, 2)),
        )
        rules.append(Forge(at=at, receivers=receivers, forgery=forgery))
        if forgery.earlier_count and random.random() < 0.4:
            # The receivers lag, so that they execute the batch's real commits, and its set changes, first.
            missed = range(max(1, height - forgery.earlier_count), height + 1)
            rules += [Drop(at=Match(earlier), receivers=receivers, duration_ms=400) for earlier in missed]
        elif at.type == "precommit" or random.random() < 0.3:
            rules.append(Drop(at=Match(height, 0, "precommit"), receivers=receivers, duration_ms=300))
    else:
        # An offset of 1 sends everything early, through the next-height buffer, and 2 is beyond it.
        offset = min(height - 1, random.choices((0, 1, 2), (13, 6, 1))[0])
        at = Match(height - offset, 0, "precommit" if offset else "proposal")
        proposal = ForgedProposal(height_offset=offset, block=block, impersonates=random.random() < 0.2)
        votes = ForgedVotes(height_offset=offset, block=block, padding=random.choice(_VOTE_PADDINGS))
        flood = _generate_flood(random, block, offset) if random.random() < 0.4 else []
        rules += [Forge(at=at, receivers=receivers, forgery=forgery) for forgery in (proposal, votes, *flood)]
        if random.random() < 0.7:
            scenario = protocol.choose_leader(scenario, height, 0, scenario.byzantine)
    return add_rules(scenario, rules)


def mutate_forgery(random: Random, forgery: Forgery) -> Forgery:
    """Redraw one field."""
    round_number = random.choice((None, 0, 1, 2))
    choices: dict[str, Any] = {
        "round": round_number,
        "height_offset": random.choice((-1, 0, 1)),
        "block": random.choice((BlockChoice(round_number), generate_block(random, round_number, 0.4))),
        "types": random.choice((("prevote",), ("precommit",), ("prevote", "precommit"))),
        "padding": random.choice(PADDINGS),
        "valid_round": round_number,
        "justification": generate_vote_list(random),
        "certificate": generate_vote_list(random),
        "impersonates": random.random() < 0.5,
        "earlier_count": random.randint(0, 7),
        "later_count": random.randint(0, 2),
    }
    name = random.choice(forgery.__struct_fields__)
    return structs.replace(forgery, **{name: choices[name]})


def generate_small_mutation(random: Random, at: Match) -> Forgery:
    """Return the message `at` with its round or height off by one, or with another value."""
    round_number = at.round or 0
    block: BlockChoice | None = BlockChoice(round_number)
    height_offset = 0
    match random.randrange(3):
        case 0:
            round_number = max(0, round_number + random.choice((-1, 1)))
        case 1:
            height_offset = random.choice((-1, 1))
        case _:
            block = random.choice((None, BlockChoice(max(0, round_number - 1)), BlockChoice(round_number, 2)))
    if at.type == "proposal":
        valid_round = random.choice((None, None, max(0, round_number - 1)))
        block = block or BlockChoice(round_number, 2)
        return ForgedProposal(
            round=round_number, height_offset=height_offset, block=block, valid_round=valid_round
        )
    vote_type: VoteType = "prevote" if at.type == "prevote" else "precommit"
    return ForgedVotes(round=round_number, height_offset=height_offset, types=(vote_type,), block=block)
