"""The conditions in the source of a WebAssembly build, and which of them another release still has."""

from collections import defaultdict
from collections.abc import Callable, Container, Hashable, Iterable, Iterator, Sequence
from difflib import SequenceMatcher
from functools import lru_cache
from operator import attrgetter
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from forkhunt.model.build import Build
from forkhunt.runtimes.wasm.locations import Location, load_source_map
from forkhunt.runtimes.wasm.probes import ComparisonSite, Operator, Relation, load_probe_sites

# A compiler inverts comparisons freely, so each pair has one operator here.
_NEGATIONS: Final = {
    Operator.NE: Operator.EQ,
    Operator.GE_S: Operator.LT_S,
    Operator.GE_U: Operator.LT_U,
    Operator.GT_S: Operator.LE_S,
    Operator.GT_U: Operator.LE_U,
}
_TRUE_RELATIONS: Final = {
    Operator.EQ: (Relation.EQUAL,),
    Operator.LT_S: (Relation.LESS_IF_SIGNED, Relation.LESS),
    Operator.LT_U: (Relation.LESS_IF_UNSIGNED, Relation.LESS),
    Operator.LE_S: (Relation.LESS_IF_SIGNED, Relation.LESS, Relation.EQUAL),
    Operator.LE_U: (Relation.LESS_IF_UNSIGNED, Relation.LESS, Relation.EQUAL),
}


class Condition(NamedTuple):
    """All copies of one comparison at `location`, the innermost frame of the client's own code."""

    location: Location
    operator: Operator
    constants: tuple[int, ...]


class Outcome(NamedTuple):
    """One of the two results of `condition`."""

    condition: Condition
    is_true: bool


@lru_cache(maxsize=16)
def _list_conditions(build: Build) -> list[Condition]:
    """Return the condition of each comparison site."""
    find_location = load_source_map(build).find_location

    def create_condition(site: ComparisonSite) -> Condition:
        operator = _NEGATIONS.get(site.operator, site.operator)
        return Condition(find_location(site.offset), operator, site.constants)

    return list(map(create_condition, load_probe_sites(build).comparisons))


def collect_outcomes(build: Build, comparison_counts: NDArray[np.uint32]) -> set[Outcome]:
    """Return the outcomes that `comparison_counts`, a table of the probed `build`, has counted."""
    conditions = _list_conditions(build)
    return {
        Outcome(conditions[site], relation in _TRUE_RELATIONS[conditions[site].operator])
        for site, relation in np.argwhere(comparison_counts).tolist()
    }


def invert_outcome(build: Build, outcome: Outcome, comparison_switches: NDArray[np.uint8]) -> None:
    """Set the `comparison_switches` of the probed `build` that turn `outcome` into its opposite."""
    true_relations = _TRUE_RELATIONS[outcome.condition.operator]
    sites = [site for site, condition in enumerate(_list_conditions(build)) if condition == outcome.condition]
    relations = [relation for relation in Relation if (relation in true_relations) == outcome.is_true]
    comparison_switches[np.ix_(sites, relations)] = 1


def _get_file_name(location: Location) -> str | None:
    # Each release can have another source directory.
    return location.file and location.file.rpartition("/")[2]


def _get_function_key(location: Location) -> tuple[str | None, str]:
    return _get_file_name(location), location.function


def _group_conditions(
    build: Build, get_scope: Callable[[Location], Hashable], excluded: Container[Condition]
) -> dict[Hashable, list[Condition]]:
    groups = defaultdict(list)
    for condition in sorted(dict.fromkeys(_list_conditions(build)), key=lambda item: item.location.line or 0):
        if not condition.location.is_library and condition not in excluded:
            groups[get_scope(condition.location)].append(condition)
    return groups


def _align_conditions(
    old: Sequence[Condition], new: Sequence[Condition], keys: Sequence[Callable[[Condition], Hashable]]
) -> Iterator[tuple[Condition, Condition]]:
    """Yield the pairs that a diff by the first of `keys` keeps, and by the next ones in what it replaces."""
    matcher = SequenceMatcher(None, list(map(keys[0], old)), list(map(keys[0], new)), autojunk=False)
    for tag, old_start, old_end, new_start, new_end in matcher.get_opcodes():
        if tag == "equal":
            yield from zip(old[old_start:old_end], new[new_start:new_end], strict=True)
        elif tag == "replace" and keys[1:]:
            yield from _align_conditions(old[old_start:old_end], new[new_start:new_end], keys[1:])


@lru_cache(maxsize=16)
def _map_conditions(build: Build, successor: Build) -> dict[Condition, Condition]:
    keys = attrgetter("operator", "constants"), lambda item: (item.operator, len(item.constants))
    conditions: dict[Condition, Condition] = {}
    # A condition that has left its function can be elsewhere in its file, as after a renaming.
    for get_scope in _get_function_key, _get_file_name:
        new_groups = _group_conditions(successor, get_scope, set(conditions.values()))
        for scope, group in _group_conditions(build, get_scope, conditions).items():
            conditions.update(_align_conditions(group, new_groups.get(scope, ()), keys))
    return conditions


def list_new_conditions(build: Build, successor: Build) -> set[Condition]:
    """Return the client's conditions in `successor` that `build` does not have."""
    kept = set(_map_conditions(build, successor).values())
    return set[Condition]().union(*_group_conditions(successor, _get_file_name, kept).values())


def map_outcomes(build: Build, outcomes: Iterable[Outcome], successor: Build) -> dict[Outcome, Outcome]:
    """Return the counterpart of each of `outcomes` of `build` that `successor` has, with any constants."""
    conditions = _map_conditions(build, successor)
    return {
        item: Outcome(conditions[item.condition], item.is_true)
        for item in outcomes
        if item.condition in conditions
    }
