"""Draws edits from a layout alone."""

from collections.abc import Collection
from random import Random

from msgspec import structs

from forkhunt.protocols.bft import tuning
from forkhunt.protocols.bft.editing import is_selector
from forkhunt.protocols.bft.forgery import Edit
from forkhunt.protocols.bft.schema import Bytes, Fields, Integer, Layout, List


def _draw_boundary(random: Random, limits: Collection[int]) -> int:
    return random.choice(list(limits)) + random.choice((-1, 0, 0, 1, 1))


def _draw_size(random: Random, limit: int) -> int:
    """Return a size at the protocol's `limit`, or at a smaller one that an implementation may have."""
    if random.random() < tuning.PROTOCOL_LIMIT_PROBABILITY:
        return _draw_boundary(random, (limit,))
    return _draw_boundary(random, [1, *(size for size in tuning.CAPACITIES if size < limit)])


def _draw_borrowing(random: Random) -> Edit:
    return Edit(operation="borrow", value=random.randrange(random.choice(tuning.BORROW_INDEX_LIMITS)))


def _draw_integer_edit(random: Random, layout: Integer) -> Edit:
    bit_count = 8 * layout.size
    if layout.is_identifier:
        # A comparison of a prefix misses the last bit, and one of a suffix the first.
        flip = Edit(operation="flip", value=random.choice((0, -1, random.randrange(bit_count))))
        return random.choice((flip, _draw_borrowing(random), Edit(operation="set")))
    kind = random.choices(list(tuning.INTEGER_EDIT_WEIGHTS), list(tuning.INTEGER_EDIT_WEIGHTS.values()))[0]
    if kind == "neighbor":
        return Edit(operation="add", value=random.choice((-2, -1, -1, 1, 1, 1, 2)))
    if kind == "alias":
        return Edit(
            operation="add", value=1 << random.choice([n for n in tuning.ALIAS_BITS if n < bit_count])
        )
    if kind == "borrow":
        return _draw_borrowing(random)
    if kind == "limit" and layout.limits:
        return Edit(operation=random.choice(("set", "add")), value=_draw_boundary(random, layout.limits))
    return Edit(operation="set", value=_draw_boundary(random, (0, 0, 1 << min(bit_count, 64) - 1)))


def _draw_operation(random: Random, layout: Layout) -> Edit:
    """Return an edit of a whole value, without its path."""
    match layout:
        case Integer():
            return _draw_integer_edit(random, layout)
        case Bytes():
            options = [
                Edit(operation="resize", value=_draw_size(random, layout.max_size)),
                Edit(operation="add", value=random.choice((-1, 1))),
                Edit(operation="flip", value=random.choice((-1, random.randrange(8 * layout.max_size)))),
            ]
        case List():
            options = [Edit(operation="resize", value=_draw_size(random, layout.max_count))] * 2
            options.append(Edit(operation="reverse"))
        case _:
            options = []
    return random.choice([*options, _draw_borrowing(random)])


def _draw_item_edit(random: Random, layout: Layout, max_count: int, excluded: Collection[str]) -> Edit:
    """Return an edit of some items of a list. Its path starts at the selector."""
    is_signed = isinstance(layout, Fields) and layout.is_signed
    selector = random.choice(tuning.SIGNED_ITEM_SELECTORS if is_signed else tuning.ITEM_SELECTORS)
    if random.random() < tuning.WHOLE_ITEM_PROBABILITY:
        options = (Edit(operation="drop"), Edit(operation="swap", value=random.choice((1, -1, 2))))
        edit = random.choice((*options, Edit(copy_count=1), Edit(copy_count=1), _draw_borrowing(random)))
    else:
        edit = _draw_value_edit(random, layout, excluded)
    has_inner_list = any(map(is_selector, edit.path.split(".")))
    can_copy = not has_inner_list and edit.operation not in ("drop", "swap")
    if can_copy and (edit.copy_count or random.random() < tuning.COPY_PROBABILITY):
        copy_count = 1
        if random.random() < tuning.MANY_COPIES_PROBABILITY:
            selector, copy_count = random.choice(("0", "-1")), max(1, _draw_size(random, max_count))
        edit = structs.replace(edit, copy_count=copy_count)
    return _prefix_path(selector, edit)


def _prefix_path(component: str, edit: Edit) -> Edit:
    return structs.replace(edit, path=f"{component}.{edit.path}" if edit.path else component)


def _draw_value_edit(random: Random, layout: Layout, excluded: Collection[str]) -> Edit:
    if isinstance(layout, Fields):
        names = [name for name in layout.fields if name not in excluded]
        # A part with more layouts below it has more ways to be wrong.
        weights = [len(layout.fields[name].descendants) for name in names]
        name = random.choices(names, weights)[0]
        return _prefix_path(name, _draw_value_edit(random, layout.fields[name], excluded))
    if random.random() >= tuning.WHOLE_CONTAINER_PROBABILITY:
        if isinstance(layout, List):
            return _draw_item_edit(random, layout.item, layout.max_count, excluded)
        if isinstance(layout, Bytes) and layout.content is not None:
            return _draw_value_edit(random, layout.content, excluded)
    return _draw_operation(random, layout)


def generate_edits(
    random: Random, layout: Layout | None, probability: float, excluded: Collection[str] = ()
) -> tuple[Edit, ...]:
    """Return, with `probability`, a few edits of one value. They avoid the fields named in `excluded`."""
    if layout is None or random.random() >= probability:
        return ()
    return tuple(_draw_value_edit(random, layout, excluded) for _ in range(random.choice(tuning.EDIT_COUNTS)))


def generate_stream_edits(random: Random, layout: Layout | None, probability: float) -> tuple[Edit, ...]:
    """Return, with `probability`, an edit that can also drop, reorder or multiply a forgery's messages."""
    if layout is None or random.random() >= probability:
        return ()
    return (_draw_item_edit(random, layout, tuning.CAPACITIES[-1], ()),)
