"""Shrinks a script while it keeps a property, and names what the result needs."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import Final

from msgspec import structs

from forkhunt.fuzzer.single_node.sampling import Path, list_paths, replace_item
from forkhunt.model.scripts import LOOP, Grammar, Item, Script

LOOP_FEATURE: Final = f"{LOOP} x1"
# The setup, then the operations.
_Trees = tuple[Item, ...]


class _Minimizer:
    def __init__(self, grammar: Grammar, script: Script, has_property: Callable[[Script], bool]) -> None:
        self._grammar, self._has_property = grammar, has_property
        self.script = script

    def _get_trees(self) -> _Trees:
        return self.script.setup, *self.script.operations

    def _try_trees(self, trees: _Trees) -> bool:
        candidate = structs.replace(self.script, setup=trees[0], operations=trees[1:])
        if is_kept := self._has_property(candidate):
            self.script = candidate
        return is_kept

    def _try_items(self, path: Path, *items: Item) -> bool:
        return self._try_trees(replace_item(self._get_trees(), path, *items))

    def remove_operations(self) -> None:
        """Remove ever shorter runs of operations, the last ones first."""
        size = len(self.script.operations) // 2
        while size > 1:
            for start in reversed(range(1, len(self.script.operations) + 1, size)):
                trees = self._get_trees()
                self._try_trees(trees[:start] + trees[start + size :])
            size //= 2

    def shrink_loops(self) -> None:
        """Lower the counts of loops, which makes every later execution cheaper."""
        for path, item in reversed(list(list_paths(self._get_trees()))):
            if item.kind == LOOP and not self._try_items(path):
                item = self._get_item(path)
                if not self._try_items(path, *item.children):
                    self._lower_count(path, "count")

    def remove_items(self) -> None:
        """Remove single items at any depth. A removal does not move the paths that come before it."""
        for path, _ in reversed(list(list_paths(self._get_trees()))[1:]):
            self._try_items(path)

    def remove_fields(self) -> None:
        """Remove fields, and lower the counts that remain."""
        for path, item in list(list_paths(self._get_trees())):
            if len(item.fields) > 1 and self._try_items(
                path, Item(item.kind, {}, self._get_item(path).children)
            ):
                continue
            for name in item.fields:
                current = self._get_item(path)
                fields = {key: value for key, value in current.fields.items() if key != name}
                is_count = self._grammar[item.kind].fields[name].domain == "count"
                if not self._try_items(path, structs.replace(current, fields=fields)) and is_count:
                    self._lower_count(path, name)

    def _get_item(self, path: Path) -> Item:
        item = self._get_trees()[path[0]]
        for index in path[1:]:
            item = item.children[index]
        return item

    def _lower_count(self, path: Path, name: str) -> None:
        """Bisect to within an eighth, after trying the small counts that most often suffice."""
        item = self._get_item(path)
        low, high = 1, item.fields.get(name, 1)
        while high - low > max(1, high // 8):
            middle = min((low + high) // 2, 4 * low)
            if self._try_items(path, structs.replace(item, fields=item.fields | {name: middle})):
                high = middle
            else:
                low = middle


def minimize_script(grammar: Grammar, script: Script, has_property: Callable[[Script], bool]) -> Script:
    """Return a smaller script that `has_property`, which `script` has."""
    minimizer = _Minimizer(grammar, script, has_property)
    minimizer.shrink_loops()
    minimizer.remove_operations()
    minimizer.remove_items()
    minimizer.remove_fields()
    if minimizer.script != script:
        minimizer.remove_items()
    return minimizer.script


def _describe_item(grammar: Grammar, item: Item) -> Iterator[str]:
    kind = grammar[item.kind]
    yield from (f"{item.kind}.{child.kind}" for child in item.children if child.kind in kind.children)
    for name, value in item.fields.items():
        option = f"{item.kind}.{name}"
        match kind.fields[name].domain:
            case "choice":
                yield f"{option} = {value}"
            case "count":
                yield from (f"{option} >= {1 << bits}" for bits in range(1, value.bit_length(), 2))
            case "integer":
                yield f"{option} of {(value.bit_length() + 15) // 16} half-words"
            case "offset":
                yield f"{option} {'<' if value < 0 else '>'} 0"
            case "edit":
                yield option


def describe_script(grammar: Grammar, script: Script) -> frozenset[str]:
    """Return the features of `script`. A script has those of the scripts that minimizing it can give.

    A feature starts with a kind, or with the KIND.NAME of an option, followed by a space or the end.
    """
    items = [item for _, item in list_paths((script.setup, *script.operations))]
    features = {feature for item in items for feature in _describe_item(grammar, item)}
    counts = Counter(item.kind for item in items[1:])
    features.update(
        f"{kind} x{1 << bits}" for kind, count in counts.items() for bits in range(min(2, count.bit_length()))
    )
    return frozenset(features)
