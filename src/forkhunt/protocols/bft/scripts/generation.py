"""The sequences of operations that scripts start from, and the mutations that lift them."""

from typing import Final

from forkhunt.model.scripts import Item, Sampler, Script
from forkhunt.protocols.bft.scripts.grammar import PRECOMMIT, PREVOTE, ROUND_GRAMMAR, Lag, Share
from forkhunt.protocols.bft.scripts.layouts import LAYOUTS

# A transaction costs far less than a height, so many blocks have many.
_BLOCK_SIZES: Final = (1, 1, 2, 3, 5, 8, 16)
_ENTRY_DEFECTS: Final = ("wildcards", "signature", "copies") * 2 + (
    "height",
    "round",
    "value",
    "flips_step",
    "alias",
)
_MESSAGE_KINDS: Final = ("proposal", "votes", "catch_up")
_SILENT_ROUND_CHANGE: Final = Item("next_round", {"lag": Lag.ALL_HEIGHTS})
# This also makes a node send the votes that it has only logged.
_ALL_TIMERS: Final = Item("timer", {"is_all": 1})
_VOTING_KINDS: Final = (*_MESSAGE_KINDS, "cast", "next_round", "decide")


def _create_entries(sampler: Sampler) -> Item:
    """Return entries of a vote list with one or two defects."""
    random, fields = sampler.random, ROUND_GRAMMAR["entries"].fields
    names = random.sample(_ENTRY_DEFECTS, random.choice((1, 1, 1, 2)))
    defects = {name: sampler.draw_value(fields[name]) for name in names}
    return sampler.create_item(
        "entries", signers=random.choice((0, 0, 1, 2)), is_first=random.random() < 0.3, **defects
    )


def _create_padded(sampler: Sampler, kind: str, **fields: int) -> Item:
    """Return votes that fall short of a quorum, with entries that must add nothing."""
    random = sampler.random
    entries = [_create_entries(sampler) for _ in range(random.choice((0, 1, 1, 2, 3, 4)))]
    shares = (
        (Share.NONE, *Share)
        if kind == "block"
        else (Share.COALITION, Share.BELOW_QUORUM, Share.BELOW_QUORUM, Share.ALL)
    )
    return sampler.create_item(kind, *entries, share=random.choice(shares), **fields)


def _create_step_crash(sampler: Sampler, **fields: int) -> Item:
    """Return a crash within one of the next steps."""
    random = sampler.random
    output, skip = random.choice((1, 2, 3, 3, 4, 4, 4)), random.choice((0, 0, 0, 0, 1, 1, 2, 3))
    return sampler.create_item(
        "crash", output=output, skip=skip, disk=random.choice((0, 1, 2, 3, 3)), **fields
    )


def _create_full_decision(sampler: Sampler) -> Item:
    if sampler.random.random() < 0.12:
        return sampler.create_item("decide", _create_padded(sampler, "block"))
    transactions = [sampler.create_item("transaction") for _ in range(sampler.random.choice(_BLOCK_SIZES))]
    return sampler.create_item("decide", sampler.create_item("block", *transactions))


def _create_cast(sampler: Sampler, **fields: int) -> Item:
    """Return a vote of any node, which the target node does not receive."""
    random = sampler.random
    node, step, is_quorum = random.randrange(3), random.getrandbits(1), random.getrandbits(1)
    return sampler.create_item(
        "cast", node=node, step=step, is_quorum=is_quorum, voters=random.randrange(6), **fields
    )


def _create_disturbance(sampler: Sampler) -> Item:
    """Return one operation that can come at any moment."""
    random, create = sampler.random, sampler.create_item
    if random.random() < 0.06:
        # Enough messages to fill a buffer or a table.
        name = random.choice(("copies", "copies", "rounds"))
        fields = {name: ROUND_GRAMMAR["votes"].fields[name].limit, random.choice(("height", "round")): 1}
        return create("votes", share=Share.COALITION, step=random.getrandbits(1), **fields)
    kind = random.choice(
        ("submit", "timer", "timer", "sleep", "skew", "status", "replay", "votes", *_MESSAGE_KINDS)
    )
    if kind in ("submit", "catch_up"):
        return create(kind, create("transaction" if kind == "submit" else "commit"))
    return sampler.mutate_item(create(kind, step=random.getrandbits(1) * (kind == "votes")))


def _create_proposal(sampler: Sampler, index: int, slot: int) -> Item:
    random = sampler.random
    if not index or (draw := random.random()) > 0.5:
        return sampler.create_item("proposal", slot=slot)
    # After a loop, more rounds than `index` have passed.
    valid_round = -random.randrange(index if random.random() < 0.85 else 1 << random.randint(1, 10))
    fields = {"slot": slot * (random.random() < 0.4), "is_justified": 1, "valid_round": valid_round}
    return (
        _create_padded(sampler, "proposal", **fields)
        if draw < 0.17
        else sampler.create_item("proposal", **fields)
    )


def _generate_round(sampler: Sampler, index: int) -> list[Item]:
    """Return the messages of a round that does not decide. `index` rounds came before it."""
    random, create = sampler.random, sampler.create_item
    slot = random.choice((1, 1, 2, 2, 3) if index else (1, 1, 1, 2))
    operations = [
        _create_proposal(sampler, index, slot) if random.random() < 0.9 else create("cast", is_nil=1)
    ]
    if random.random() < 0.15:
        operations.insert(random.randrange(2), _create_proposal(sampler, index, slot % 3 + 1))
    slot = random.choice(operations).fields.get("slot", 0)
    for step, thresholds in enumerate(((0.55, 0.65, 0.8), (0.0, 0.1, 0.25))):
        draw = random.random()
        if draw < thresholds[1]:
            operations.append(create("votes", step=step, slot=slot, is_nil=draw >= thresholds[0]))
        elif draw < thresholds[2]:
            operations.append(
                _create_padded(sampler, "votes", step=step, slot=slot, is_filled=random.getrandbits(1))
            )
            operations += [create("timer")] * (random.random() < 0.4)
    return operations


def _generate_round_change(sampler: Sampler) -> list[Item]:
    """Return a timeout, or votes that make the node skip ahead."""
    random, create = sampler.random, sampler.create_item
    if random.random() < 0.75:
        return [create("next_round", round_end=random.choice((0, 0, 0, 1, 2)))]
    share, step = random.choice((Share.THIRD, Share.ANY_VALUE)), random.choice((PREVOTE, PREVOTE, PRECOMMIT))
    slot = random.randrange(3)
    votes = create(
        "votes",
        lag=Lag.ROUNDS,
        share=share,
        step=step,
        slot=slot,
        is_nil=not slot,
        round_end=random.randrange(3),
    )
    return [*[create("next_round", lag=Lag.ROUNDS)] * random.choice((1, 1, 2)), votes]


def _generate_later_round(sampler: Sampler, index: int) -> list[Item]:
    """Return a round change and a round. Its messages can arrive in any order, and before the change."""
    random, operations = sampler.random, _generate_round(sampler, index)
    if random.random() < 0.15:
        random.shuffle(operations)
    if random.random() < 0.8:
        return _generate_round_change(sampler) + operations
    return [_SILENT_ROUND_CHANGE, *(item.replace_fields(lag=Lag.ROUNDS) for item in operations), Item("cast")]


def _generate_late_votes(sampler: Sampler) -> list[Item]:
    """Return a quorum of an earlier round, perhaps with its proposal."""
    random, offset = sampler.random, -sampler.random.choice((1, 1, 2, 3))
    votes = sampler.create_item(
        "votes", round=offset, step=random.random() < 0.25, is_nil=random.random() < 0.15
    )
    return [*[sampler.create_item("proposal", round=offset)] * random.getrandbits(1), votes]


def _generate_false_decision(sampler: Sampler) -> list[Item]:
    """Return certificates that a correct node ignores, so one execution can try several."""
    random, create, operations = sampler.random, sampler.create_item, []
    for _ in range(random.choice((1, 2, 4))):
        fields = {"round": -random.choice((0, 0, 0, 1, 2)), "slot": random.choice((0, 0, 0, 1, 2, 3))}
        if random.random() < 0.65:
            operations.append(
                create("catch_up", _create_padded(sampler, "commit", **fields), voters=random.randrange(6))
            )
        else:
            operations += (
                create("proposal", **fields),
                _create_padded(sampler, "votes", step=PRECOMMIT, **fields),
            )
    return operations


def _generate_decision(sampler: Sampler) -> list[Item]:
    random, create = sampler.random, sampler.create_item
    slot, draw = random.randrange(4), random.random()
    if draw < 0.5:
        return [create("decide", slot=slot)]
    if draw < 0.7:
        return [create("votes", step=PRECOMMIT, slot=slot, round=-random.choice((0, 0, 1, 2)))]
    commits = [create("commit", slot=slot)]
    if draw < 0.85:
        commits.insert(random.randrange(2), _create_padded(sampler, "commit", slot=slot))
    return [create("catch_up", *commits)]


def _generate_lock_rounds(sampler: Sampler) -> list[Item]:
    """Return rounds whose prevote quorums mostly alternate between two blocks. In each, at most one node
    learns of the quorum and locks.
    """
    random, slot = sampler.random, 1
    operations: list[Item] = []
    for _ in range(round_count := random.choice((2, 3, 3, 3, 4, 5))):
        has_lock, node = random.random() < 0.65, random.choice((0, 0, 0, 1, 2, 3))
        operations += (
            Item("cast").replace_fields(slot=slot, node=node, step=has_lock, is_quorum=not has_lock),
            _SILENT_ROUND_CHANGE,
        )
        slot = 3 - slot if random.random() < 0.85 else slot
    if random.getrandbits(1):
        entries = Item(
            "entries", {"wildcards": sampler.draw_value(ROUND_GRAMMAR["entries"].fields["wildcards"])}
        )
        commits = (
            Item("commit", {"slot": slot, "share": Share.ALL}, (entries,))
            for slot in random.sample((1, 2), 2)
        )
        return [
            *operations[:-1],
            *(Item("catch_up", {}, (commit,)) for commit in commits),
            *_generate_false_decision(sampler),
        ]
    return [
        *operations,
        *random.choice(([Item("cast", {"slot": slot})], _generate_round(sampler, round_count))),
    ]


def _generate_height(sampler: Sampler, *, has_helpers: bool) -> list[Item]:
    """Return rounds without a decision. With `has_helpers`, some go on without the target node."""
    random, operations = sampler.random, []
    if random.random() < 0.3:
        return _generate_lock_rounds(sampler)
    absence_rate = random.choice((0.1, 0.4, 0.8)) * has_helpers
    for index in range(random.choice((1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 4, 4, 6))):
        if random.random() < absence_rate:
            operations += [_SILENT_ROUND_CHANGE] * (index > 0)
            operations.append(_create_cast(sampler, slot=random.choice((1, 2, index % 2 + 1))))
        else:
            operations += _generate_later_round(sampler, index) if index else _generate_round(sampler, 0)
        while has_helpers and random.random() < 0.35:
            operations.append(_create_cast(sampler))
        if index and random.random() < 0.2:
            position = len(operations) - random.getrandbits(1)
            operations[position:position] = _generate_late_votes(sampler)
    return operations + (_generate_false_decision(sampler) if random.random() < 0.5 else [])


def _insert_crashes(sampler: Sampler, operations: list[Item]) -> None:
    """Insert restarts around one operation, and then ask the node again for what it may have forgotten."""
    random, index = sampler.random, sampler.random.randint(0, len(operations))
    series = [_create_step_crash(sampler)] * random.getrandbits(1)
    restart_count = random.choice((0, 1, 1)) if series else random.choice((1, 1, 2))
    series += operations[index : index + 1]
    for _ in range(restart_count):
        series += [_ALL_TIMERS] * (random.random() < 0.8) + [sampler.create_item("crash")]
    if (draw := random.random()) < 0.7:
        other_vote = Item("cast").replace_fields(slot=random.choice((2, 3)), step=draw < 0.1)
        series += [other_vote] if draw < 0.45 else _generate_round(sampler, 1)
    operations[index : index + 1] = series


def _insert_faults(sampler: Sampler, operations: list[Item]) -> list[Item]:
    random = sampler.random
    for _ in range(random.choice((0, 0, 0, 0, 0, 1, 1, 1, 2, 3))):
        _insert_crashes(sampler, operations)
    for _ in range(random.choice((0, 0, 0, 1, 1, 3))):
        operations.insert(random.randint(0, len(operations)), _create_disturbance(sampler))
    return operations


def _generate_early_messages(sampler: Sampler, **fields: int) -> list[Item]:
    """Return messages with `fields`, for a node that has not reached their height."""
    operations = (
        _generate_round(sampler, 0) if sampler.random.random() < 0.4 else _generate_false_decision(sampler)
    )
    return [item.replace_fields(**fields) for item in operations if item.kind in _MESSAGE_KINDS]


def _generate_cluster_operations(sampler: Sampler, height: int) -> list[Item]:
    """Return the decisions below `height`, and rounds at that height."""
    random, operations = sampler.random, []
    if is_lagging := height > 1 and random.random() < 0.6:
        operations = _generate_early_messages(
            sampler, lag=random.choice((Lag.ONE_HEIGHT,) * 3 + (Lag.ROUNDS, Lag.ALL_HEIGHTS))
        )
        operations.append(Item("cast"))
    decisions = [
        Item("decide").replace_fields(node=is_lagging, moves_stake=index == height - 2)
        for index in range(1, height)
    ]
    if not is_lagging or random.getrandbits(1):
        operations += _generate_round_change(sampler) * is_lagging + _generate_height(
            sampler, has_helpers=True
        )
    if random.random() < 0.6:
        # Whatever the target node has locked must survive these.
        operations += [sampler.create_item("crash")] * random.getrandbits(1)
        probe = [*_generate_round_change(sampler), Item("proposal", {"slot": random.choice((2, 3, 3))})]
        operations += probe if random.random() < 0.7 else _generate_later_round(sampler, 3)
    # A fault in an earlier height mostly keeps the script from reaching `height`.
    if random.random() < 0.15:
        return _insert_faults(sampler, decisions + operations)
    return decisions + _insert_faults(sampler, operations)


def generate_operations(sampler: Sampler, script: Script) -> list[Item]:
    """Implement `Scripting.generate_operations`. For a single node, the first heights change the ledger."""
    if script.is_within_budget:
        return _generate_cluster_operations(sampler, script.setup.fields.get("height", 1))
    random, create, draw = sampler.random, sampler.create_item, sampler.random.random()
    operations: list[Item] = []
    if draw < 0.6:
        for _ in range(random.choice((1, 2, 3, 4, 6))):
            operations.append(create("decide") if random.random() < 0.2 else _create_full_decision(sampler))
        operations += [create("decide") for _ in range(random.choice((0, 1, 2, 2)))]
    if draw > 0.5:
        if random.random() < 0.25:
            operations += create("proposal"), *_generate_early_messages(sampler, height=1), create("decide")
        for _ in range(random.choice((1, 1, 1, 2))):
            operations += _generate_height(sampler, has_helpers=False) + _generate_decision(sampler)
    return _insert_faults(sampler, operations)


def generate_loop_body(sampler: Sampler) -> list[Item]:
    """Return operations that add a height, a round, a restart or table entries each time."""
    random, create = sampler.random, sampler.create_item
    draw = random.random()
    if draw < 0.12:
        body = [create("decide")]
    elif draw < 0.22:
        body = [_create_step_crash(sampler, is_sweeping=1), _create_full_decision(sampler)]
        body += [create("decide")] * random.randrange(3)
    elif draw < 0.55:
        body = [_create_full_decision(sampler)]
    elif draw < 0.72:
        body = _generate_round(sampler, random.randrange(3)) * (draw < 0.65) + _generate_round_change(sampler)
    elif draw < 0.8:
        body = [*_generate_height(sampler, has_helpers=False), *_generate_decision(sampler), create("decide")]
    else:
        body = [create("crash") if draw < 0.85 else _create_disturbance(sampler)]
    while random.random() < 0.25:
        extra = create("crash") if random.random() < 0.5 else _create_disturbance(sampler)
        body.insert(random.randint(0, len(body)), extra)
    return body


def generate_setup(sampler: Sampler, *, is_within_budget: bool, can_move_stake: bool) -> Item:
    """Implement `Scripting.generate_setup`."""
    random = sampler.random
    seeds = {"seed": random.getrandbits(30), "role_seed": random.getrandbits(30)}
    if not is_within_budget:
        return sampler.create_item("setup", **seeds)
    height = random.choice((1, 1, 1, 2, 2, 3, 3, 4) if can_move_stake else (1, 1, 1, 2))
    return Item("setup", seeds).replace_fields(
        layout=random.choice(LAYOUTS),
        height=height,
        genesis_seed=random.getrandbits(30) * (height > 2),
        has_honest_proposers=random.random() < 0.2,
    )


def redraw_voters(sampler: Sampler, script: Script) -> Script:
    """Return `script` with other honest nodes asked first in some operations."""
    random, rate = sampler.random, sampler.random.choice((0.3, 1.0))
    operations = (
        item.replace_fields(voters=random.randrange(6), round_end=random.choice((0, 0, 1, 2, 2)))
        if item.kind in _VOTING_KINDS and random.random() < rate
        else item
        for item in script.operations
    )
    return Script(script.setup, tuple(operations), is_within_budget=True)


def mutate_script(sampler: Sampler, script: Script, height: int) -> Script:
    """Implement `Scripting.mutate_script`: change the stakes or the voters, or insert operations."""
    random, setup, operations = sampler.random, script.setup, list(script.operations)
    draw = random.random() if script.is_within_budget else 0.0
    index = max(random.randint(0, len(operations)) for _ in range(2))
    if draw < 0.2:
        setup = setup.replace_fields(layout=random.choice(LAYOUTS), height=height)
        names = [name for name in ("seed", "role_seed", "genesis_seed") if name in setup.fields]
        setup = setup.replace_fields(
            **{name: random.getrandbits(30) for name in names if random.random() < 0.3}
        )
        if not script.is_within_budget and random.getrandbits(1):
            return redraw_voters(sampler, Script(setup, script.operations))
    elif draw < 0.35:
        return redraw_voters(sampler, script)
    elif draw < 0.6:
        operations.insert(
            index,
            _create_cast(
                sampler, round=random.choice((1, 0, 0, 0, -1, -2)), slot=random.choice((0, 0, 1, 2, 3))
            ),
        )
    elif draw < 0.7:
        operations[index:index] = (
            _SILENT_ROUND_CHANGE,
            _create_cast(sampler, slot=random.randint(1, 3)),
        )
        operations[index + 2 : index + 2] = [operations[index]] * random.getrandbits(1)
    elif draw < 0.85:
        operations[index:index] = _generate_round_change(sampler) * (draw < 0.8) + _generate_round(sampler, 2)
    elif draw < 0.92:
        _insert_crashes(sampler, operations)
    else:
        operations[index:index] = random.choice(
            (_generate_late_votes(sampler), [_ALL_TIMERS], [Item("decide")])
        )
    return Script(setup, tuple(operations), is_within_budget=True)
