"""Draws and mutates items from a plug-in's grammar."""

from collections.abc import Collection, Iterator, Sequence
from random import Random
from typing import Final

from msgspec import structs

from forkhunt.model.dictionary import draw_constant
from forkhunt.model.scenario import MAX_UINT64
from forkhunt.model.scripts import Field, Grammar, Item, Script

# The share of the optional fields that a script enables is log-uniform between these.
_DENSITY_RANGE: Final = (0.01, 0.3)
# The shares of its items on which a script sets an enabled field.
_RATES: Final = (0.15, 0.4, 0.4, 1.0)
# A capacity limit is often the product of several counts, so some scripts raise many of them at once.
_BULK_PROBABILITY: Final = 0.1
# A field with this weight is set on at least half of the items.
_COMMON_WEIGHT: Final = 20
_BOUNDARY_BITS: Final = (*range(7, 64, 7), 8, 15, 16, 24, 31, 32, 32, 53, 62, 63, 63, 64, 64)

Path = tuple[int, ...]


class ItemSampler:
    """Implements `Sampler`."""

    def __init__(self, random: Random, grammar: Grammar) -> None:
        self.random, self._grammar = random, grammar
        self.reset_swarm()

    def reset_swarm(self, scale: float = 1.0) -> None:
        """Enable another subset of the fields and children, `scale` times as large as usual."""
        low, high = _DENSITY_RANGE
        self._density: float = scale * low * (high / low) ** self.random.random()
        self._is_bulk = self.random.random() < scale * _BULK_PROBABILITY
        self._enabled: dict[str, tuple[list[tuple[str, Field, float]], list[tuple[str, float]]]] = {}

    def create_item(self, kind: str, *children: Item, **fields: int) -> Item:
        draw = self.random.random
        enabled_fields, enabled_children = self._enabled.get(kind) or self._enable_options(kind)
        values = {name: int(value) for name, value in fields.items() if value}
        for name, field, rate in enabled_fields:
            if draw() < rate and (value := self.draw_value(field)):
                values[name] = value
        for child_kind, rate in enabled_children:
            while draw() < rate:
                children, rate = (*children, self.create_item(child_kind)), min(rate, 0.4)
        return Item(kind, values, children)

    def draw_value(self, field: Field) -> int:
        random = self.random
        match field.domain:
            case "choice" | "index":
                return 1 + int(random.random() * field.limit)
            case "count" if self._is_bulk and random.random() < 0.5:
                return field.limit - random.getrandbits(1)
            case "count":
                return min(self._draw_count(field.limit), field.limit)
            case "offset":
                if random.random() < 0.85:
                    return random.choice((1, 1, 1, 1, -1, -1, -1, 2, 2, -2, 3, -3))
                return (
                    self._draw_integer()
                    if random.random() < 0.5
                    else random.choice((1, -1)) * self._draw_count(1 << 11)
                )
            case "integer":
                return self._draw_integer()
        return random.getrandbits(32)

    def mutate_item(self, item: Item) -> Item:
        """Return `item` with one field redrawn or removed, or one more child."""
        random, (fields, children) = self.random, self._grammar[item.kind]
        if children and (not fields or random.random() < 0.15):
            return structs.replace(
                item, children=(*item.children, self.create_item(random.choice([*children])))
            )
        if not fields:
            return item
        name = random.choice([*(item.fields if item.fields and random.random() < 0.6 else fields)])
        values = {key: value for key, value in item.fields.items() if key != name}
        if name in fields and (name not in item.fields or random.random() < 0.8):
            values[name] = self.draw_value(fields[name])
        return structs.replace(item, fields=values)

    def _enable_options(self, kind: str) -> tuple[list[tuple[str, Field, float]], list[tuple[str, float]]]:
        random, (fields, children) = self.random, self._grammar[kind]

        def is_enabled(weight: float, domain: str = "") -> bool:
            is_raised = self._is_bulk and domain == "count"
            return random.random() < weight * (max(_DENSITY_RANGE) if is_raised else self._density)

        self._enabled[kind] = (
            [
                (name, field, max(random.choice(_RATES), field.weight / (field.weight + _COMMON_WEIGHT)))
                for name, field in fields.items()
                if is_enabled(field.weight, field.domain)
            ],
            [(name, random.choice(_RATES)) for name, weight in children.items() if is_enabled(weight)],
        )
        return self._enabled[kind]

    def _draw_count(self, limit: int) -> int:
        draw = self.random.random()
        if draw < 0.3:
            return self.random.randint(2, 5)
        if draw < 0.45 and (constant := draw_constant(self.random, 2, limit)):
            return constant
        if draw < 0.75:
            return (1 << self.random.randint(2, max(2, limit.bit_length() - 1))) + self.random.randint(-1, 2)
        return int(2 * (limit / 2) ** self.random.random())

    def _draw_integer(self) -> int:
        random = self.random
        draw = random.random()
        if draw < 0.3 and (constant := draw_constant(random, 0, MAX_UINT64)):
            return constant
        if draw < 0.6:
            return random.getrandbits(random.randint(1, 8))
        if draw < 0.8:
            return (1 << random.choice(_BOUNDARY_BITS)) + random.randint(-2, 1) & MAX_UINT64
        if draw < 0.85:
            return MAX_UINT64 - random.getrandbits(random.randint(1, 24))
        return random.getrandbits(random.randint(1, 64))


def list_paths(items: Sequence[Item], prefix: Path = ()) -> Iterator[tuple[Path, Item]]:
    """Yield every item of the trees `items` with its child indexes, parents first."""
    for index, item in enumerate(items):
        yield (*prefix, index), item
        yield from list_paths(item.children, (*prefix, index))


def replace_item(items: tuple[Item, ...], path: Path, *replacements: Item) -> tuple[Item, ...]:
    """Return the trees `items` with `replacements` instead of the item at `path`."""
    index = path[0]
    if len(path) > 1:
        children = replace_item(items[index].children, path[1:], *replacements)
        replacements = (structs.replace(items[index], children=children),)
    return (*items[:index], *replacements, *items[index + 1 :])


def mutate_items(sampler: ItemSampler, items: tuple[Item, ...]) -> tuple[Item, ...]:
    """Return `items` with one item, at any depth, changed, removed, repeated or moved."""
    if not items:
        return items
    random = sampler.random
    path, item = random.choice(list(list_paths(items)))
    draw = random.random()
    if draw < 0.45:
        return replace_item(items, path, sampler.mutate_item(item))
    if draw < 0.6:
        return replace_item(items, path)
    if draw < 0.75:
        return replace_item(items, path, item, sampler.mutate_item(item) if draw < 0.7 else item)
    remaining = list(items)
    moved = remaining.pop(path[0]) if draw < 0.9 else remaining[path[0]]
    remaining.insert(random.randint(0, len(remaining)), moved)
    return tuple(remaining)


def list_parts(grammar: Grammar, script: Script, *, are_fields: bool) -> list[tuple[Path, str]]:
    """Return the (path, field name) of each removable field, or else item. An item has the empty name."""
    # The setup stays, with the fields that only a generator sets.
    fixed = {"", *(name for name, field in grammar[script.setup.kind].fields.items() if not field.weight)}
    return [
        (path, name)
        for path, item in list_paths((script.setup, *script.operations))
        for name in (item.fields if are_fields else ("",))
        if path != (0,) or name not in fixed
    ]


def remove_parts(script: Script, parts: Collection[tuple[Path, str]]) -> Script:
    """Return `script` without `parts`. A count only shrinks, since a lower one often still works."""

    def filter_items(items: Sequence[Item], prefix: Path) -> Iterator[Item]:
        for index, item in enumerate(items):
            if ((path := (*prefix, index)), "") not in parts:
                removed = (name for name in item.fields if (path, name) in parts)
                fields = {name: (item.fields[name] - 1) * 2 // 3 * (name == "count") for name in removed}
                yield Item(
                    item.kind, item.replace_fields(**fields).fields, tuple(filter_items(item.children, path))
                )

    setup, *operations = filter_items((script.setup, *script.operations), ())
    return structs.replace(script, setup=setup, operations=tuple(operations))
