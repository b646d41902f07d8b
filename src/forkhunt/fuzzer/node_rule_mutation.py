"""Mutates the rules that act inside a daemon. An `Edit` keeps its nodes, which must be Byzantine."""

from random import Random

from msgspec import structs

from forkhunt.fuzzer.edit_generation import draw_edit_value
from forkhunt.model.scenario import Edit, Suspend


def mutate_node_rule(random: Random, rule: Edit | Suspend) -> Edit | Suspend:
    """Return `rule` with another number. A partial fix can only move a limit, or shorten a race."""
    if isinstance(rule, Suspend):
        if rule.function is not None and random.getrandbits(1):
            return structs.replace(rule, instruction=max(0, rule.instruction + random.randint(-16, 16)))
        return structs.replace(rule, pass_count=random.randint(0, min(2 * rule.pass_count + 2, 10_000)))
    if rule.operation in ("keep", "drop", "clear") or not random.randrange(4):
        return structs.replace(rule, copy_count=random.choice((0, 1, 2)))
    return structs.replace(rule, value=random.choice((draw_edit_value(random), rule.value // 2, ~rule.value)))
