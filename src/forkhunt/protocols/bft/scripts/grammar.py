"""The operations on a round-based node, and the sequences of them that scripts start from."""

from enum import IntEnum
from typing import Final

from msgspec import structs

from forkhunt.model.scripts import LOOP, Field, Item, Kind, Sampler
from forkhunt.protocols.bft.scripts.chain import PRECOMMIT, PREVOTE


class Share(IntEnum):
    """How much weight a set of votes has. The coalition is the nodes that lifting makes Byzantine."""

    QUORUM = 0
    BELOW_QUORUM = 1
    COALITION = 2
    THIRD = 3
    BELOW_THIRD = 4
    ALL = 5
    NONE = 6
    # The coalition signs last.
    HONEST_QUORUM = 7


_OFFSET, _FLAG = Field("offset"), Field("choice")
_RARE_OFFSET: Final = Field("offset", weight=0.5)
_EDIT: Final = Field("edit", weight=0.5)
_SHARE: Final = Field("choice", max(Share), 2)
# Blocks are named by height and slot. The first operation that uses a slot defines its block.
_SLOT: Final = Field("index", 2)
_POSITION: Final = {"height": _OFFSET, "round": _OFFSET, "slot": _SLOT}
# A transaction costs far less than a height, so many blocks have many.
_BLOCK_SIZES: Final = (1, 1, 2, 3, 5, 8, 16)
MAX_ROUND_COUNT: Final = 1030

# A plug-in adds the kinds "setup", "block" and "transaction".
ROUND_GRAMMAR: Final = {
    LOOP: Kind({"count": Field("count", 1100)}),
    "wait": Kind({}),
    "sleep": Kind({"duration": Field("count", 1 << 13, 50)}),
    "skew": Kind({"offset": Field("integer", weight=50), "is_backward": Field("choice", weight=20)}),
    "proposal": Kind(
        _POSITION
        | {
            "is_justified": _FLAG,
            "valid_round": _OFFSET,
            "ignores_conflict": Field("choice", weight=0.5),
            "share": _SHARE,
            "signer": _RARE_OFFSET,
            "impersonates": Field("choice", weight=0.3),
            "variants": Field("count", 20),
            "edit": _EDIT,
        },
        {"block": 3, "entries": 2},
    ),
    "votes": Kind(
        _POSITION
        | {
            "step": Field("choice", weight=0),
            "is_nil": _FLAG,
            "share": _SHARE,
            "is_filled": _FLAG,
            "far_round": Field("count", MAX_ROUND_COUNT, 0.3),
            "rounds": Field("count", 600, 0.3),
            "copies": Field("count", 600, 0.5),
            "edit": _EDIT,
        },
        {"entries": 1},
    ),
    "entries": Kind(
        {
            "signers": Field("choice", 2, 8),
            "height": Field("offset", weight=4),
            "round": Field("offset", weight=4),
            "value": Field("choice", 4, 4),
            "flips_step": Field("choice", weight=4),
            "signature": Field("choice", 4, 8),
            "alias": Field("choice", 4, 2),
            "copies": Field("count", 130, 5),
            "is_first": Field("choice", weight=8),
            "edit": Field("edit", weight=1),
        }
    ),
    "next_round": Kind({}),
    "decide": Kind(
        {"slot": _SLOT, "path": Field("choice", 2, 4), "share": Field("choice", max(Share), 0.3)},
        {"block": 3},
    ),
    # Only lifting generates these two.
    "certify": Kind({"slot": _SLOT}),
    "split": Kind({"members": Field("index", 1 << 16)}),
    "catch_up": Kind({"earlier": Field("count", 8, 3), "height": _RARE_OFFSET, "edit": _EDIT}, {"commit": 4}),
    "commit": Kind(
        {
            "slot": Field("index", 2, 4),
            "round": Field("offset", weight=2),
            "share": Field("choice", max(Share), 4),
            "count": Field("count", 9, 3),
            "height": _RARE_OFFSET,
        },
        {"block": 3, "entries": 3},
    ),
    "submit": Kind({"is_gossip": Field("choice", weight=8)}, {"transaction": 4}),
    "status": Kind({"height": Field("offset", weight=50)}),
    "replay": Kind({"age": Field("count", 200, 50), "count": Field("count", 64, 8)}),
    "crash": Kind(
        {
            "disk": Field("choice", 3, 15),
            "output": Field("choice", 4, 8),
            "skip": Field("choice", 4, 15),
            "is_sweeping": Field("choice", weight=0),
            "torn_length": Field("count", 300, 2),
        }
    ),
}


def _create_votes(sampler: Sampler, step: int, slot: int, **fields: int) -> Item:
    return sampler.create_item("votes", step=step, slot=slot, **fields)


def _create_padded(sampler: Sampler, kind: str, **fields: int) -> Item:
    """Return votes that fall short of a quorum, with entries that must add nothing."""
    random = sampler.random
    entries = [
        sampler.mutate_item(sampler.create_item("entries")) for _ in range(random.choice((0, 1, 1, 1, 2)))
    ]
    shares = (
        (Share.NONE, *Share) if kind == "block" else (Share.COALITION, Share.COALITION, Share.BELOW_QUORUM)
    )
    return sampler.create_item(kind, *entries, share=random.choice(shares), **fields)


def generate_round(sampler: Sampler, index: int) -> list[Item]:
    """Return the messages of a round that does not decide. `index` rounds came before it."""
    random, create = sampler.random, sampler.create_item
    slot, draw = random.choice((0, 0, 1, 1, 2) if index else (0, 0, 0, 1)), random.random()
    if index and draw < 0.45:
        fields = {"slot": slot, "is_justified": 1, "valid_round": -random.randrange(index)}
        operations = [
            _create_padded(sampler, "proposal", **fields) if draw < 0.12 else create("proposal", **fields)
        ]
    else:
        operations = [create("proposal", slot=slot) if draw < 0.88 else create("wait")]
    if random.random() < 0.12:
        operations.insert(random.randrange(2), create("proposal", slot=(slot + 1) % 3))
    for step, thresholds in enumerate(((0.55, 0.7, 0.85), (0.0, 0.1, 0.3))):
        draw = random.random()
        if draw < thresholds[0]:
            operations.append(_create_votes(sampler, step, slot))
        elif draw < thresholds[1]:
            operations.append(_create_votes(sampler, step, 0, is_nil=1))
        elif draw < thresholds[2]:
            operations.append(
                _create_padded(sampler, "votes", step=step, slot=slot, is_filled=random.getrandbits(1))
            )
            operations += [create("wait")] * (random.random() < 0.4)
    return operations


def generate_round_change(sampler: Sampler) -> Item:
    """Return a timeout, or votes that make the node skip ahead."""
    random = sampler.random
    if random.random() < 0.8:
        return sampler.create_item("next_round")
    return _create_votes(
        sampler, random.getrandbits(1), 0, is_nil=1, share=Share.THIRD, round=random.choice((1, 1, 2))
    )


def create_step_crash(sampler: Sampler, **fields: int) -> Item:
    """Return a crash within one of the next steps."""
    random = sampler.random
    output, skip = random.choice((1, 2, 3, 3, 4, 4)), random.choice((0, 0, 0, 1, 1, 2, 3))
    return sampler.create_item("crash", output=output, skip=skip, disk=random.randrange(4), **fields)


def generate_interrupted_round(sampler: Sampler, proposal: Item) -> list[Item]:
    """Return a round that would decide `proposal`, with a crash while the node handles one of its steps."""
    slot = proposal.fields.get("slot", 0)
    operations = [proposal, _create_votes(sampler, PREVOTE, slot), _create_votes(sampler, PRECOMMIT, slot)]
    operations.insert(sampler.random.choice((0, 1, 2, 2)), create_step_crash(sampler))
    return [sampler.create_item("wait"), *operations]


def _generate_decision(sampler: Sampler) -> list[Item]:
    random, create = sampler.random, sampler.create_item
    slot, draw = random.choice((0, 0, 1, 2)), random.random()
    if draw < 0.5:
        return [create("decide", slot=slot)]
    if draw < 0.7:
        return [_create_votes(sampler, PRECOMMIT, slot, round=-random.choice((0, 0, 1, 2)))]
    commits = [create("commit", slot=slot)]
    if draw < 0.85:
        commits.insert(random.randrange(2), _create_padded(sampler, "commit", slot=slot))
        del commits[random.randint(1, 2) :]
    return [create("catch_up", *commits)]


def _generate_height(sampler: Sampler) -> list[Item]:
    random = sampler.random
    operations = [sampler.create_item("wait")] * (random.random() < 0.9)
    for index in range(random.choice((1, 1, 2, 2, 2, 3, 3, 4, 4, 5, 7))):
        operations += [generate_round_change(sampler)] if index else []
        operations += generate_round(sampler, index)
    return operations


def _create_full_decision(sampler: Sampler) -> Item:
    if sampler.random.random() < 0.12:
        return sampler.create_item("decide", _create_padded(sampler, "block"))
    transactions = [sampler.create_item("transaction") for _ in range(sampler.random.choice(_BLOCK_SIZES))]
    return sampler.create_item("decide", sampler.create_item("block", *transactions))


def _shift_height(item: Item) -> Item:
    is_message = item.kind in ("proposal", "votes")
    return structs.replace(item, fields=item.fields | {"height": 1}) if is_message else item


def generate_disturbance(sampler: Sampler) -> Item:
    """Return one operation that can come at any moment."""
    random, create = sampler.random, sampler.create_item
    kind = random.choice(
        (
            "submit",
            "submit",
            "wait",
            "wait",
            "sleep",
            "skew",
            "status",
            "replay",
            "proposal",
            "votes",
            "votes",
            "catch_up",
        )
    )
    match kind:
        case "submit":
            return create(kind, create("transaction"))
        case "votes":
            return sampler.mutate_item(_create_votes(sampler, random.getrandbits(1), random.randrange(2)))
        case "catch_up":
            return create(kind, create("commit"))
    return sampler.mutate_item(create(kind))


def generate_operations(sampler: Sampler) -> list[Item]:
    """Return a few heights. The first ones mostly change the ledger, and the last takes several rounds."""
    random, draw = sampler.random, sampler.random.random()
    operations: list[Item] = []
    if draw < 0.45:
        for _ in range(random.choice((1, 2, 3, 4, 6))):
            is_plain = random.random() < 0.25
            operations.append(sampler.create_item("decide") if is_plain else _create_full_decision(sampler))
        operations += [sampler.create_item("decide") for _ in range(random.choice((0, 1, 2, 2)))]
    if draw > 0.3:
        if random.random() < 0.15:
            # The next height's first round arrives early.
            operations += [sampler.create_item("wait"), sampler.create_item("proposal")]
            operations += map(_shift_height, generate_round(sampler, 0))
            operations += [sampler.create_item("decide")]
        elif random.random() < 0.1:
            operations += generate_interrupted_round(sampler, sampler.create_item("proposal"))
            operations += generate_continuation(sampler)
        for _ in range(random.choice((1, 1, 1, 2))):
            operations += _generate_height(sampler)
            operations += _generate_decision(sampler)
    for _ in range(random.choice((0, 0, 0, 1, 1, 1, 2, 2, 3, 5))):
        operations.insert(random.randint(1, len(operations)), sampler.create_item("crash"))
    for _ in range(random.choice((0, 0, 0, 1, 1, 2, 4))):
        operations.insert(random.randint(0, len(operations)), generate_disturbance(sampler))
    return operations


def generate_continuation(sampler: Sampler) -> list[Item]:
    """Return further rounds of the current height."""
    random, operations = sampler.random, []
    for index in range(random.randint(1, 3)):
        operations += [sampler.create_item("crash")] * (random.random() < 0.15)
        operations += [generate_round_change(sampler)] * (index > 0 or random.random() < 0.8)
        operations += generate_round(sampler, index + 3)
    return operations + _generate_decision(sampler)


def generate_loop_body(sampler: Sampler) -> list[Item]:
    """Return operations that add a height, a round, a restart or table entries each time."""
    random, create = sampler.random, sampler.create_item
    draw = random.random()
    if draw < 0.12:
        body = [create("decide")]
    elif draw < 0.22:
        body = [create_step_crash(sampler, is_sweeping=1), _create_full_decision(sampler)]
        body += [create("decide")] * random.randrange(3)
    elif draw < 0.55:
        body = [_create_full_decision(sampler)]
    elif draw < 0.65:
        body = [*generate_round(sampler, random.randrange(3)), generate_round_change(sampler)]
    elif draw < 0.72:
        body = [generate_round_change(sampler)]
    elif draw < 0.8:
        body = _generate_height(sampler) + _generate_decision(sampler) + [create("decide")]
    elif draw < 0.85:
        body = [create("crash")]
    else:
        body = [generate_disturbance(sampler)]
    while random.random() < 0.25:
        extra = create("crash") if random.random() < 0.5 else generate_disturbance(sampler)
        body.insert(random.randint(0, len(body)), extra)
    return body
