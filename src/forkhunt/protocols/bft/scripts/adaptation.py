"""Varies a script that shows a difference toward one that forks within the fault budget."""

from collections.abc import Callable, Iterator, Sequence
from typing import Final

from msgspec import structs

from forkhunt.model.scripts import Item, Sampler, Script
from forkhunt.protocols.bft.scripts import grammar
from forkhunt.protocols.bft.scripts.entries import COALITION_SIGNERS
from forkhunt.protocols.bft.scripts.grammar import Share
from forkhunt.protocols.bft.scripts.layouts import Layout

_MINIMAL_LAYOUTS: Final = (Layout.SMALL_SUBJECT, Layout.PIVOTAL_HELPER)
_LAYOUTS: Final = (*Layout, Layout.DRAWN, Layout.SMALL_SUBJECT, Layout.SMALL_SUBJECT, Layout.PIVOTAL_SUBJECT)
_SEED_BIT_COUNT: Final = 30


def _set_fields(item: Item, **fields: int) -> Item:
    values = {name: value for name, value in (item.fields | fields).items() if value}
    return structs.replace(item, fields=values)


def _list_entries(items: Sequence[Item]) -> Iterator[Item]:
    for item in items:
        yield from [item] if item.kind == "entries" else _list_entries(item.children)


def _use_coalition(item: Item) -> Item:
    """Let the coalition sign the extra entries that honest nodes never would."""
    if item.kind == "entries":
        return _set_fields(item, signers=COALITION_SIGNERS)
    return structs.replace(item, children=tuple(map(_use_coalition, item.children)))


def _add_certificates(sampler: Sampler, operations: list[Item]) -> None:
    """Let other nodes follow the subject's votes, without telling it."""
    rate = sampler.random.choice((0.3, 0.6, 1.0))
    for index, operation in reversed(list(enumerate(operations))):
        is_current = operation.kind in ("proposal", "votes") and operation.fields.keys().isdisjoint(
            ("height", "round", "is_nil")
        )
        is_followed = any(each.kind == "certify" for each in operations[index + 1 : index + 2])
        if is_current and not is_followed and sampler.random.random() < rate:
            operations.insert(index + 1, _set_fields(Item("certify"), slot=operation.fields.get("slot", 0)))


def _add_round(sampler: Sampler, operations: list[Item]) -> None:
    random = sampler.random
    index = random.choice((len(operations), random.randint(0, len(operations))))
    later_round = [grammar.generate_round_change(sampler), *grammar.generate_round(sampler, 1)]
    choices = (later_round, later_round, [Item("wait")], [Item("decide")], grammar.generate_round(sampler, 0))
    operations[index:index] = random.choice(choices)


def _add_split(sampler: Sampler, operations: list[Item]) -> None:
    """End with a split, in the state that the last few operations start from."""
    random = sampler.random
    del operations[max(0, len(operations) - random.randrange(4)) :]
    operations.append(_set_fields(Item("split"), members=random.getrandbits(16) * random.getrandbits(1)))


def _move_crash(sampler: Sampler, operations: list[Item]) -> None:
    """Let a crash come while the subject has a lock to lose."""
    if indexes := [index for index, operation in enumerate(operations) if operation.kind == "crash"]:
        index = sampler.random.choice(indexes)
        crash, replacement = operations[index], grammar.generate_interrupted_round(sampler, Item("proposal"))
        if sampler.random.random() < 0.5:
            replacement = [crash if operation.kind == "crash" else operation for operation in replacement]
        operations[index : index + sampler.random.choice((1, 2, 3, len(operations)))] = replacement
    else:
        _add_certificates(sampler, operations)


def _move_entries(sampler: Sampler, operations: list[Item]) -> None:
    """Put the extra entries into another kind of vote list, since one function usually checks them all."""
    random = sampler.random
    if not (entries := tuple(_list_entries(operations))):
        _add_certificates(sampler, operations)
    elif random.random() < 0.5:
        block = Item("block", {"share": random.choice((Share.NONE, Share.COALITION))}, entries)
        operations[-1:] = [Item("decide"), Item("decide", {}, (block,))]
    else:
        commit = Item("commit", {"share": Share.COALITION, "slot": 2}, entries)
        operations[-1:] = [Item("catch_up", {}, (commit,))]


_EDITS: Final[dict[Callable[[Sampler, list[Item]], None], int]] = {
    lambda _sampler, _operations: None: 5,
    _add_certificates: 4,
    _add_round: 4,
    _add_split: 2,
    _move_crash: 3,
    _move_entries: 2,
}


def adapt_script(sampler: Sampler, script: Script, *, is_minimal_stake: bool) -> Script:
    """Implement `Scripting.adapt_script`."""
    random, setup, operations = sampler.random, script.setup, list(script.operations)
    if is_minimal_stake or random.random() < (0.4 if "layout" in setup.fields else 0.9):
        setup = _set_fields(
            setup, layout=random.choice(_MINIMAL_LAYOUTS if is_minimal_stake else _LAYOUTS).value
        )
    for name in ("role_seed", "seed"):
        if random.random() < (0.8 if setup.fields.get("layout") == Layout.SMALL_TOTAL else 0.25):
            setup = _set_fields(setup, **{name: random.getrandbits(_SEED_BIT_COUNT)})
    random.choices([*_EDITS], [*_EDITS.values()])[0](sampler, operations)
    if random.random() < 0.3:
        operations = [_use_coalition(operation) for operation in operations]
    hints = script.hints if random.random() < 0.9 else ()
    # A script that was found with the subject as the proposer seldom needs that.
    if random.random() < 0.7:
        hints = tuple(structs.replace(hint, fields=hint.fields | {"is_subject": 0}) for hint in hints)
    return Script(setup, tuple(operations), hints)
