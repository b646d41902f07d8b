"""Which current builds can descend from an earlier one. Only their content decides, and never a name."""

import hashlib
import re
import zlib
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from itertools import chain, islice, permutations, product
from typing import Final, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from forkhunt.files.build_settings import split_build
from forkhunt.model.build import Build
from forkhunt.model.scenario import Crash, Scenario
from forkhunt.model.scenario_validation import validate_clients
from forkhunt.model.settings import ExecutionOptions
from forkhunt.model.upgrades import (
    Upgrade,
    list_first_clients,
    list_intended_upgrades,
    list_upgrades,
    restrict_upgrades,
)
from forkhunt.runtimes.native.archive import unpack_build
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.verification.binding import (
    Binding,
    apply_binding,
    complete_binding,
    list_allowed_upgrades,
    list_bindings,
)

_FRAGMENT: Final = re.compile(rb"[^\0\n]{8,}")
_SKETCH_LENGTH: Final = 4096
# A build is another client's if it is this many times as similar to that one (journal/test-of-a-fix.md).
_OTHER_CLIENT_FACTOR: Final = 4
# For one scenario. If it has more, it counts as unchecked.
MAX_UPGRADE_BINDING_COUNT: Final = 256


class _Content(NamedTuple):
    """`digest` covers the file and its daemon description. `sketch` has its fragments' lowest hashes."""

    digest: str
    execution: ExecutionOptions
    sketch: frozenset[int]
    release_of: str | None
    upgrades_from: tuple[str, ...]


@lru_cache(maxsize=8)
def _read_fragments(build: Build) -> NDArray[np.uint32]:
    """Return the sorted, distinct hashes of the fragments of `build`. Compressed files would share none."""
    content = split_build(build)[0]
    files = unpack_build(content, f"build {build.path}").values() if content.startswith(b"PK") else [content]
    matches = chain.from_iterable(map(_FRAGMENT.finditer, files))
    return np.unique(np.fromiter((zlib.crc32(match[0]) for match in matches), np.uint32))


@lru_cache(maxsize=1024)
def _count_shared_fragments(left: Build, right: Build) -> int:
    return len(np.intersect1d(_read_fragments(left), _read_fragments(right), assume_unique=True))


@lru_cache(maxsize=64)
def _read_content(build: Build) -> _Content:
    content, settings = split_build(build)
    digest = hashlib.sha256(content)
    digest.update(msgspec.json.encode(settings.daemon, order="deterministic"))
    sketch = frozenset(_read_fragments(build)[:_SKETCH_LENGTH].tolist())
    return _Content(
        digest.hexdigest(), settings.execution, sketch, settings.release_of, settings.upgrades_from
    )


def _estimate_similarity(left: _Content, right: _Content) -> float:
    """Return the MinHash estimate of the share of their fragments that both builds have."""
    lowest = sorted(left.sketch | right.sketch)[:_SKETCH_LENGTH]
    return len(left.sketch.intersection(right.sketch, lowest)) / max(1, len(lowest))


def _combine_pairs(choices: Mapping[Upgrade, Sequence[Upgrade]]) -> Iterator[Binding]:
    """Yield partial bindings with one of the `choices` for each old upgrade, or else for one at a time."""

    def extend_binding(binding: Binding, upgrades: Sequence[Upgrade]) -> Iterator[Binding]:
        if not upgrades:
            yield binding
            return
        for pair in choices[upgrades[0]]:
            extended = binding | dict(zip(upgrades[0], pair, strict=True))
            if binding.items() <= extended.items() and len(set(extended.values())) == len(extended):
                yield from extend_binding(extended, upgrades[1:])

    upgrades = [upgrade for upgrade in choices if choices[upgrade]]
    is_possible = any(extend_binding({}, upgrades))
    for group in [upgrades] if is_possible else [[upgrade] for upgrade in upgrades]:
        yield from extend_binding({}, group)


class Lineage:
    """Relates `old_builds` to `new_builds`. Both are by client name."""

    def __init__(self, old_builds: Mapping[str, Build], new_builds: Mapping[str, Build]) -> None:
        self._old_builds, self._new_builds = old_builds, new_builds
        self._old, self._new = (
            {
                name: _read_content(builds[name])
                for name in sorted(builds, key=lambda name: _read_content(builds[name]).digest)
            }
            for builds in (old_builds, new_builds)
        )
        self._similarities = {
            (old, new): _estimate_similarity(self._old[old], self._new[new])
            for old, new in product(self._old, self._new)
        }
        self._old_digests, new_digests = (
            {name: build.digest for name, build in builds.items()} for builds in (old_builds, new_builds)
        )
        self._all_bindings = list_bindings(self._old_digests, new_digests)
        self._old_links = [
            {name, content.release_of or name, *content.upgrades_from} for name, content in self._old.items()
        ]
        self._old_upgrades, self._new_upgrades = (
            {(source, name) for name, content in contents.items() for source in content.upgrades_from}
            for contents in (self._old, self._new)
        )

    def list_copies(self, old_name: str, *, has_equal_execution: bool = False) -> list[str]:
        """Return the current builds with the file of `old_name`. A `release_of` changes only the digest."""
        old = self._old[old_name]
        return [
            name
            for name, new in self._new.items()
            if new.digest == old.digest and (new.execution == old.execution or not has_equal_execution)
        ]

    def list_successors(self, old_name: str) -> list[str]:
        """Return the builds that can descend from `old_name`, or else its client's remaining releases."""
        return self._list_descendants(old_name) or self.list_unchanged_releases(old_name)

    def list_unchanged_releases(self, old_name: str) -> list[str]:
        """Return the current builds with the file of an old release of the client of `old_name`."""
        changed = self._list_changed_builds()
        return [
            new
            for new in self._new
            if new not in changed
            if _OTHER_CLIENT_FACTOR * self._similarities[old_name, new] >= 1
            or any(new in self.list_copies(other) for other in self._list_linked_builds([old_name]))
        ]

    def _list_descendants(self, old_name: str) -> list[str]:
        """Return the copies of `old_name`, and each changed build that is not evidently another client's."""
        return self.list_copies(old_name) + [
            new
            for new in self._list_changed_builds()
            if _OTHER_CLIENT_FACTOR * self._similarities[old_name, new]
            >= max(self._similarities[other, new] for other in self._old)
        ]

    def is_represented(self, old_name: str, other_names: Collection[str]) -> bool:
        """Test whether a current build descends from `old_name`, rather than from one of `other_names`."""
        return bool(self.list_copies(old_name)) or any(
            all(self.is_closer_to(new, old_name, other) for other in other_names)
            for new in self._list_descendants(old_name)
        )

    def is_declared_downgrade(self, upgrade: Upgrade) -> bool:
        """Test whether the `upgrades` of the old campaign had only the reverse of `upgrade`."""
        return upgrade[::-1] in self._old_upgrades and upgrade not in self._old_upgrades

    def is_downgrade(self, upgrade: Upgrade) -> bool:
        """Test whether the old campaign had the source of `upgrade` as the later release."""
        is_declared, is_reverse_declared = (pair in self._old_upgrades for pair in (upgrade, upgrade[::-1]))
        if is_declared != is_reverse_declared:
            return is_reverse_declared
        return self._old[upgrade[1]].release_of == upgrade[0]

    def is_closer_to(self, new_name: str, old_name: str, other_name: str) -> bool:
        """Test whether the current `new_name` descends from `old_name`, rather than from `other_name`."""
        if new_name in self.list_copies(old_name):
            return True
        similarity, other_similarity = (self._similarities[name, new_name] for name in (old_name, other_name))
        if similarity > _OTHER_CLIENT_FACTOR * other_similarity:
            return True
        # Releases can differ by less than the estimate's error, and a share would favor the smaller one.
        count, other_count = (
            _count_shared_fragments(self._old_builds[name], self._new_builds[new_name])
            for name in (old_name, other_name)
        )
        return count > other_count

    def list_upgrade_bindings(self, simulator: Simulator, scenario: Scenario) -> list[Binding]:
        """Return the bindings in which all upgrades of the old `scenario` have allowed pairs of their own."""
        if not list_upgrades(scenario):
            return []
        validate_clients(scenario, self._old_digests)
        choices = self._list_allowed_pairs(simulator, scenario)
        partials = islice(_combine_pairs(choices), MAX_UPGRADE_BINDING_COUNT)
        return [self.list_bindings(())[0] | partial for partial in partials]

    def generate_upgrade_variants(self, simulator: Simulator, scenario: Scenario) -> Iterator[Scenario]:
        """Yield the old `scenario` with its upgrades between all builds that they can now be meant for.

        Unless a pair is allowed, content does not show which of two changed builds reads the other's files.
        """
        choices = self._list_allowed_pairs(simulator, scenario)
        for upgrade in (upgrade for upgrade in choices if not choices[upgrade]):
            # The old source precedes the old target, and both precede a changed build.
            ranks = dict.fromkeys(chain(*map(self.list_successors, upgrade)), len(upgrade))
            releases = self._list_releases(upgrade)
            if self._is_undeclared(upgrade) and any(map(releases.issuperset, self._new_upgrades)):
                choices[upgrade] = self._list_undeclared_pairs(upgrade)
                continue
            if upgrade[::-1] not in choices and not self._is_undeclared(upgrade):
                ranks |= {new: index for index, old in enumerate(upgrade) for new in self.list_copies(old)}
            choices[upgrade] = [(old, new) for old, new in permutations(ranks, 2) if ranks[old] <= ranks[new]]
        for partial in _combine_pairs(choices):
            pairs = {
                (partial[old], partial[new])
                for old, new in list_upgrades(scenario)
                if old in partial and new in partial
                if (old, new) not in choices or (partial[old], partial[new]) in choices[old, new]
            }
            variant = restrict_upgrades(apply_binding(scenario, self.list_bindings(())[0] | partial), pairs)
            if list_upgrades(variant):
                yield variant

    def has_untested_upgrade(self, scenario: Scenario, variants: Iterable[Scenario]) -> bool:
        """Test whether none of `variants` has every upgrade of the old `scenario`, into its own successor."""
        upgrades = list_intended_upgrades(scenario)

        def has_all_upgrades(variant: Scenario) -> bool:
            names = [*zip(list_first_clients(scenario), list_first_clients(variant), strict=True)]
            names += (
                (old.client, new.client or "")
                for old, new in zip(scenario.rules, variant.rules, strict=True)
                if isinstance(old, Crash) and isinstance(new, Crash) and old.client
            )
            binding = dict(names)
            return all(new for _, new in names) and all(
                binding[source] != binding[target]
                and binding[source] in self._list_releases((source, target))
                and binding[target] in self.list_successors(target)
                and self._can_replace((source, target), (binding[source], binding[target]))
                for source, target in upgrades
            )

        return bool(upgrades) and not any(map(has_all_upgrades, variants))

    def list_bindings(self, suspects: Collection[str]) -> list[Binding]:
        """Return the likeliest binding, and others in which each successor of a suspect has its role."""
        likeliest: Binding = {}
        for old, new in sorted(
            self._similarities,
            key=lambda pair: (pair[1] not in self.list_copies(pair[0]), -self._similarities[pair]),
        ):
            if old not in likeliest and new not in likeliest.values():
                likeliest[old] = new
        likeliest = complete_binding(likeliest, list(self._old), list(self._new))
        successors = {old: names for old in suspects if (names := self.list_successors(old))}
        for old, names in successors.items():
            if likeliest[old] not in names:
                likeliest[old] = names[0]
        bindings = [likeliest]
        # A scenario can have nodes of only one of the suspects.
        shared = [] if set(suspects) == self._old.keys() else list(chain(*successors.values()))
        bindings += (likeliest | {old: new} for old in suspects for new in shared or successors.get(old, []))
        bindings += (
            binding
            for binding in self._all_bindings
            if all(binding[old] in successors[old] for old in successors)
        )
        return [binding for index, binding in enumerate(bindings) if binding not in bindings[:index]]

    def _list_allowed_pairs(self, simulator: Simulator, scenario: Scenario) -> dict[Upgrade, list[Upgrade]]:
        """Return, by upgrade of the old `scenario`, the allowed pairs of current builds of its client."""
        allowed = sorted(list_allowed_upgrades(simulator, self._old_digests, scenario))
        return {
            upgrade: [
                pair
                for pair in filter(self._list_releases(upgrade).issuperset, allowed)
                if self._can_replace(upgrade, pair)
            ]
            for upgrade in sorted(list_intended_upgrades(scenario))
        }

    def _is_undeclared(self, upgrade: Upgrade) -> bool:
        """Test whether `upgrade` was a downgrade, or the old campaign had other `upgrades` for its builds."""
        # `release_of` has no order, so the names must show the reversal too.
        is_reversed = self.is_downgrade(upgrade) and upgrade[::-1] in self._new_upgrades
        has_others = not set(upgrade).isdisjoint(chain(*self._old_upgrades))
        return upgrade not in self._old_upgrades and (has_others or is_reversed)

    def _can_replace(self, upgrade: Upgrade, pair: Upgrade) -> bool:
        """A declared pair tests a downgrade or a skipped release only if it has that one's names or files."""
        return (
            not self._is_undeclared(upgrade)
            or pair not in self._new_upgrades
            or pair[::-1] in self._new_upgrades
            or (pair == upgrade and self._old_upgrades <= self._new_upgrades)
            or all(new in self.list_copies(old) for old, new in zip(upgrade, pair, strict=True))
        )

    def _list_undeclared_pairs(self, upgrade: Upgrade) -> list[Upgrade]:
        """Return the current pairs that reverse a declared one, or skip a release, as `upgrade` did."""
        old_pairs, new_pairs = self._old_upgrades, self._new_upgrades
        if not self.is_downgrade(upgrade):
            old_pairs, new_pairs = (
                {(first, last) for (first, middle), (other, last) in product(pairs, pairs) if middle == other}
                for pairs in (old_pairs, new_pairs)
            )
        pairs = new_pairs if upgrade in old_pairs else {(target, source) for source, target in new_pairs}
        releases = self._list_releases(upgrade)
        return sorted(pair for pair in pairs if pair[0] != pair[1] and releases.issuperset(pair))

    def _list_releases(self, old_names: Iterable[str]) -> set[str]:
        """Return the successors of `old_names`, and of the old builds that their campaign linked to them."""
        return {new for old in self._list_linked_builds(old_names) for new in self.list_successors(old)}

    def _list_linked_builds(self, old_names: Iterable[str]) -> set[str]:
        names = set(old_names)
        for _ in self._old:
            names.update(*(link for link in self._old_links if link & names))
        return names & self._old.keys()

    def _list_changed_builds(self) -> list[str]:
        old_digests = {content.digest for content in self._old.values()}
        return [name for name, content in self._new.items() if content.digest not in old_digests]
