"""Single-step simplifications of forgeries, for the minimizer."""

from collections.abc import Iterator
from typing import Any, Final

from msgspec import structs

from forkhunt.model.scenario import Record, Scenario, replace_rule
from forkhunt.protocols.bft.editing import is_selector
from forkhunt.protocols.bft.forgery import PADDINGS, BlockChoice, Edit, Edits, list_forge_rules

# Simplifying a position would only move a forgery, and a block is simplified with all its users.
_FIXED_FIELDS: Final = ("round", "types", "block")


def _simplify_number(number: int) -> list[int]:
    """Return values nearer to 0: a binary search for a capacity, which is mostly at a power of two."""
    size, sign = abs(number), -1 if number < 0 else 1
    power = 1 << max(size.bit_length() - 1, 0)
    candidates = dict.fromkeys((0, 1, power // 2, power // 2 + 1, power, power + 1, (power + size) // 2))
    return [candidate * sign for candidate in candidates if candidate < size]


def _simplify_edit(edit: Edit) -> Iterator[Edit]:
    for name in ("copy_count", "value"):
        yield from (structs.replace(edit, **{name: n}) for n in _simplify_number(getattr(edit, name)))
    if edit.operation in ("set", "flip", "borrow"):
        # Often any other value has the same effect, and the neighbor is its normal form.
        yield structs.replace(edit, operation="add", value=1)
    if edit.operation == "add" and edit.value < 0:
        yield structs.replace(edit, value=-edit.value)
    components = edit.path.split(".")
    for index, component in enumerate(components):
        if is_selector(component) and component != "*":
            yield structs.replace(edit, path=".".join((*components[:index], "*", *components[index + 1 :])))


def _simplify_edits(edits: Edits) -> Iterator[Edits]:
    if len(edits) > 1:
        yield ()
    yield from ((*edits[:index], *edits[index + 1 :]) for index in range(len(edits)))
    for index, edit in enumerate(edits):
        yield from ((*edits[:index], simpler, *edits[index + 1 :]) for simpler in _simplify_edit(edit))


def _simplify_record(record: Record) -> Iterator[Any]:
    """Yield variants of a forgery, or of a part of one, with one field nearer to its default."""
    default = type(record)()
    for name in record.__struct_fields__:
        value = getattr(record, name)
        if name in _FIXED_FIELDS or value == getattr(default, name):
            continue
        simpler: list[Any]
        if name == "edits":
            simpler = list(_simplify_edits(value))
        elif isinstance(value, Record):
            simpler = list(_simplify_record(value))
            if name == "parent_votes":
                simpler.insert(0, None)
        else:
            simpler = [getattr(default, name), *([1] if type(value) is int and value > 1 else [])]
            # Several paddings can expose one bug, and the first that does is its normal form.
            simpler += PADDINGS[: PADDINGS.index(value)] if name == "padding" else ()
        yield from (structs.replace(record, **{name: variant}) for variant in simpler)


def simplify_forgeries(scenario: Scenario) -> Iterator[Scenario]:
    """Yield variants with one simpler forgery, or one simpler block in all the forgeries that share it."""
    rules = list_forge_rules(scenario)
    blocks = {index: getattr(rule.forgery, "block", None) for index, rule in rules.items()}
    for block in dict.fromkeys(filter(None, blocks.values())):
        # A padded certificate or a defect is often only a way to get a second block.
        plain = (
            [BlockChoice(block.round, 3)]
            if block.parent_votes or block.edits or block.defect != "none"
            else []
        )
        for simpler in (*plain, *_simplify_record(block)):
            variant = scenario
            for index, rule in rules.items():
                if blocks[index] == block:
                    forgery = structs.replace(rule.forgery, block=simpler)
                    variant = replace_rule(variant, index, structs.replace(rule, forgery=forgery))
            yield variant
    for index, rule in rules.items():
        for forgery in _simplify_record(rule.forgery):
            yield replace_rule(scenario, index, structs.replace(rule, forgery=forgery))
