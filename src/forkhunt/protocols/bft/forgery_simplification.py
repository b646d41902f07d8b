"""Single-step simplifications of forgeries, for the minimizer."""

from collections.abc import Iterator
from typing import Any, Final

from msgspec import structs

from forkhunt.model.scenario import Record, Scenario, replace_rule
from forkhunt.protocols.bft.forgery import PADDINGS, BlockChoice, list_forge_rules

# Simplifying a position would only move a forgery, and a block is simplified with all its users.
_FIXED_FIELDS: Final = ("round", "types", "block")


def _simplify_record(record: Record) -> Iterator[Any]:
    """Yield variants of a forgery, or of a part of one, with one field nearer to its default."""
    default = type(record)()
    for name in record.__struct_fields__:
        value = getattr(record, name)
        if name in _FIXED_FIELDS or value == getattr(default, name):
            continue
        if isinstance(value, Record):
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
    for block in dict.fromkeys(rule.forgery.block for rule in rules.values() if rule.forgery.block):
        # A padded certificate or a defect is often only a way to get a second block.
        plain = [BlockChoice(block.round, 3)] if block.parent_votes or block.defect != "none" else []
        for simpler in (*plain, *_simplify_record(block)):
            variant = scenario
            for index, rule in rules.items():
                if rule.forgery.block == block:
                    forgery = structs.replace(rule.forgery, block=simpler)
                    variant = replace_rule(variant, index, structs.replace(rule, forgery=forgery))
            yield variant
    for index, rule in rules.items():
        for forgery in _simplify_record(rule.forgery):
            yield replace_rule(scenario, index, structs.replace(rule, forgery=forgery))
