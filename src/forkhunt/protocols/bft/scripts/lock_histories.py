"""Draws rounds of which the target node sees any part, and then probes its lock.

See journal/decisions/stages.md.
"""

from typing import Final

from forkhunt.model.scripts import Field, Item, Sampler
from forkhunt.protocols.bft.scripts.grammar import (
    PRECOMMIT,
    PREVOTE,
    ROUND_GRAMMAR,
    SLOT_STRIDE,
    Lag,
    RoundEnd,
    Share,
)
from forkhunt.protocols.bft.scripts.operations import (
    ALL_TIMERS,
    SILENT_ROUND_CHANGE,
    create_certificate,
    create_disturbance,
    create_large_block,
    create_padded,
    create_step_crash,
)
from forkhunt.protocols.bft.scripts.rounds import (
    generate_false_decision,
    generate_round_change,
    insert_crashes,
)

_LATE_PRECOMMIT: Final = Item("cast", {"slot": 1, "step": PRECOMMIT, "lag": Lag.ROUNDS})


def _generate_short_votes(sampler: Sampler, slot: int) -> list[Item]:
    """Return votes of both steps without a quorum, which can arrive before the node enters their round."""
    lag = sampler.random.choice((Lag.NONE, Lag.ROUNDS))
    steps = sampler.random.sample((PREVOTE, PRECOMMIT), 2)
    return [create_padded(sampler, "votes", slot=slot, step=step, lag=lag) for step in steps]


def _generate_view(sampler: Sampler, slot: int, *, is_certified: bool) -> list[Item]:
    """Return what the target node sees of a round on `slot`. A certified round needs its precommit."""
    random, create = sampler.random, sampler.create_item
    proposal, quorum = [create("cast", slot=slot)], [create("votes", slot=slot)]
    hidden_quorum = [Item("cast", {"slot": slot, "node": random.choice((1, 2)), "is_quorum": 1})]
    # All nodes vote, since a client may ignore the second vote of a Byzantine one.
    late_quorum = [Item("cast", {"slot": slot, "node": node, "is_quorum": 1}) for node in (1, 2)]
    late_quorum.append(Item("votes", {"slot": slot, "share": Share.ALL}))
    split_votes = Item("votes", {"slot": slot, "share": Share.BELOW_QUORUM, "is_filled": 1})
    nil_prevote = [Item("cast", {"is_nil": 1})]
    nil_precommit = random.choice(
        ([Item("cast", {"is_nil": 1, "step": PRECOMMIT})], [split_votes, ALL_TIMERS])
    )
    if random.random() < (0.1 if is_certified else 0.3):
        nil_quorum = [create("votes", is_nil=1, step=random.getrandbits(1))]
        events = [
            quorum,
            late_quorum,
            nil_prevote,
            nil_precommit,
            nil_quorum,
            _generate_short_votes(sampler, slot),
        ]
        events = [proposal, *random.sample(events, random.randint(1, 3))]
        return [operation for event in random.sample(events, len(events)) for operation in event]
    # Each with its weight in other rounds, and in a certified one.
    views = (
        (proposal + quorum, 7, 6),
        (nil_prevote + late_quorum + proposal, 1, 1),
        (proposal + nil_precommit + late_quorum, 3, 1),
        (hidden_quorum, 6, 0),
        (proposal, 1, 0),
    )
    return random.choices(views, [view[2] if is_certified else view[1] for view in views])[0][0]


def _generate_proposals(sampler: Sampler, round_count: int) -> list[Item]:
    """Return many proposals of new blocks for each of `round_count` rounds, which no node enters yet."""
    variants = ROUND_GRAMMAR["proposal"].fields["variants"].limit if round_count == 1 else 4
    operations = []
    for index in range(round_count):
        slot = 3 + SLOT_STRIDE * variants * index
        operations += [SILENT_ROUND_CHANGE] * (index > 0)
        operations.append(sampler.create_item("proposal", slot=slot, variants=variants, lag=Lag.ROUNDS))
    return operations


def _generate_interruption(sampler: Sampler) -> list[Item]:
    """Return one disturbance, or enough rounds, restarts, timeouts or blocks to pass a limit."""
    random, create = sampler.random, sampler.create_item
    count = sampler.draw_value(Field("count", random.choice((10, 20, 70))))
    match random.randrange(7):
        case 0:
            return [SILENT_ROUND_CHANGE] * count + [Item("next_round")]
        case 1:
            return [create("crash"), *random.choice(([], [ALL_TIMERS], [Item("next_round")]))] * (
                count // 2 + 1
            )
        case 2:
            return _generate_proposals(sampler, random.choice((1, count)))
        case 3:
            return [create_step_crash(sampler)]
        case 4:
            return [ALL_TIMERS] * count
    return [create_disturbance(sampler) for _ in range(random.randint(1, 4))]


def _generate_probe(sampler: Sampler, slot: int, offset: int) -> list[Item]:
    """Return a proposal of the block in `slot`, which may cite the round at `offset` or precede its votes."""
    random, create = sampler.random, sampler.create_item
    votes = _generate_short_votes(sampler, slot) if random.random() < 0.15 else []
    if not offset or random.random() < 0.2:
        return [
            *votes,
            create("proposal", slot=slot),
            *[create("votes", slot=slot, round=offset)] * bool(offset),
        ]
    fields = {"slot": slot, "is_justified": 1, "valid_round": offset + 1}
    is_padded = random.random() < 0.2
    # A correct node drops the proposal with a false round, so the true one can follow it.
    false_claim = create("proposal", claimed_round=random.choice((1, 1, 2, 3)), **fields)
    return [
        *votes,
        *[false_claim] * random.getrandbits(1),
        create_padded(sampler, "proposal", **fields) if is_padded else create("proposal", **fields),
    ]


def _generate_restarts(sampler: Sampler) -> list[Item]:
    random, operations = sampler.random, []
    for _ in range(random.choice((0, 0, 0, 1, 1, 1, 2))):
        operations += [*[ALL_TIMERS] * random.getrandbits(1), sampler.create_item("crash")]
    return operations


def generate_lock_history(sampler: Sampler) -> list[Item]:
    """Return rounds on two blocks, of which one has a hidden certificate, then restarts, and then probes.

    The certificate can instead lack the target node's precommit, which is requested after each probe.
    """
    random = sampler.random
    operations: list[Item] = []
    # Slot 1 has the certificate. The rounds before it mostly alternate, so that each quorum overrides a lock.
    certified_index = random.choice((0, 0, 0, 1, 1, 2, 2, 2, 3, 4))
    slots = [1 + (distance + (random.random() < 0.2)) % 2 for distance in range(certified_index, 0, -1)]
    slots += 1, *random.choices((1, 2), k=random.choice((0, 0, 1, 1, 2)))
    # The rounds on slot 2, each by the number of round changes before it.
    conflicting_rounds = []
    is_incomplete, certified_round = random.random() < 0.25, 0

    def count_rounds() -> int:
        return sum(operation.kind == "next_round" for operation in operations)

    if random.random() < 0.1:
        # The first operation that uses a slot defines its block.
        block = create_large_block(sampler)
        operations.append(Item("votes", {"share": Share.NONE, "slot": random.choice((1, 1, 2))}, (block,)))
    for index, slot in enumerate(slots):
        operations += _generate_interruption(sampler) if random.random() < 0.07 else []
        if index:
            operations += generate_round_change(sampler) if random.random() < 0.2 else [SILENT_ROUND_CHANGE]
        conflicting_rounds += [count_rounds()] * (slot == 2)
        is_certified = index == certified_index and not is_incomplete
        view = _generate_view(sampler, slot, is_certified=is_certified)
        if index == certified_index and is_incomplete:
            certified_round = count_rounds()
            # The two orders of voters give a quorum of prevotes with and without the target node.
            precommit = Item("cast", {"slot": slot, "node": 1, "step": PRECOMMIT})
            view = [precommit.replace_fields(voters=random.getrandbits(1))]
        if random.random() < 0.2:
            insert_crashes(sampler, view)
        operations += view + [create_certificate(sampler).replace_fields(slot=slot)] * is_certified
    operations += _generate_interruption(sampler) if random.random() < 0.25 else []
    operations += _generate_restarts(sampler)
    operations += generate_false_decision(sampler) if random.random() < 0.2 else []
    # A prevote does not change a correct node's lock, so one execution can run several probes.
    for cited in random.sample([*conflicting_rounds, None], len(conflicting_rounds) + 1):
        operations.append(SILENT_ROUND_CHANGE)
        slot, offset = (3, 0) if cited is None else (2, cited - count_rounds())
        operations += _generate_probe(sampler, slot, offset)
        if is_incomplete:
            request = _LATE_PRECOMMIT.replace_fields(round=certified_round - count_rounds())
            operations += *_generate_restarts(sampler), request
    if is_incomplete and random.getrandbits(1):
        # Unless the other nodes end a round, the target node has a precommit in it.
        return [operation.replace_fields(round_end=RoundEnd.OTHER_NODES) for operation in operations]
    return operations
