"""The mutations that move a script with a symptom toward a fork."""

from typing import Final

from forkhunt.model.scripts import Item, Sampler, Script
from forkhunt.protocols.bft.scripts import rounds
from forkhunt.protocols.bft.scripts.grammar import VOTER_ORDER_COUNT, RoundEnd
from forkhunt.protocols.bft.scripts.layouts import LAYOUTS
from forkhunt.protocols.bft.scripts.operations import (
    ALL_TIMERS,
    MESSAGE_KINDS,
    SILENT_ROUND_CHANGE,
    create_cast,
)

_VOTING_KINDS: Final = (*MESSAGE_KINDS, "cast", "next_round", "decide")


def _redraw_stakes(sampler: Sampler, setup: Item, height: int) -> Item:
    random = sampler.random
    names = [name for name in ("seed", "role_seed", "genesis_seed") if name in setup.fields]
    seeds = {name: random.getrandbits(30) for name in names if random.random() < 0.3}
    return setup.replace_fields(layout=random.choice(LAYOUTS), height=height, **seeds)


def _redraw_voters(sampler: Sampler, operations: list[Item]) -> None:
    random, rate = sampler.random, sampler.random.choice((0.3, 1.0))
    for index, item in enumerate(operations):
        if item.kind in _VOTING_KINDS and random.random() < rate:
            voters, (round_end,) = random.randrange(VOTER_ORDER_COUNT), random.choices([*RoundEnd], (2, 1, 2))
            operations[index] = item.replace_fields(voters=voters, round_end=round_end)


def _generate_insertion(sampler: Sampler) -> list[Item]:
    random, draw = sampler.random, sampler.random.random()
    if draw < 0.43:
        offset, slot = random.choice((1, 0, 0, 0, -1, -2)), random.choice((0, 0, 1, 2, 3))
        return [create_cast(sampler, round=offset, slot=slot)]
    if draw < 0.6:
        vote = create_cast(sampler, slot=random.randint(1, 3))
        return [SILENT_ROUND_CHANGE, vote, SILENT_ROUND_CHANGE][: random.randint(2, 3)]
    if draw < 0.77:
        return rounds.generate_later_round(sampler, 2)
    if draw < 0.86:
        return rounds.generate_round(sampler, 2)
    return random.choice((rounds.generate_late_votes(sampler), [ALL_TIMERS], [Item("decide")]))


def mutate_script(sampler: Sampler, script: Script, height: int) -> Script:
    """Implement `Scripting.mutate_script`: change the stakes or the voters, or insert operations."""
    random, setup, operations = sampler.random, script.setup, list(script.operations)
    draw = random.random()
    if draw < 0.2 or not script.is_within_budget:
        setup = _redraw_stakes(sampler, setup, height)
        if draw > 0.5:
            _redraw_voters(sampler, operations)
    elif draw < 0.35:
        _redraw_voters(sampler, operations)
    elif draw < 0.42:
        rounds.insert_crashes(sampler, operations)
    else:
        # The symptom is at the end.
        index = max(random.randint(0, len(operations)) for _ in range(2))
        operations[index:index] = _generate_insertion(sampler)
    return Script(setup, tuple(operations), is_within_budget=True)
