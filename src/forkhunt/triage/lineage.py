"""Which current builds can descend from an earlier one. Only their content decides, and never a name."""

import hashlib
import re
import zlib
from collections.abc import Collection, Iterable, Iterator, Mapping
from functools import lru_cache
from itertools import chain, permutations, product
from typing import Final, NamedTuple

import msgspec
import numpy as np

from forkhunt.files.build_settings import split_build
from forkhunt.model.build import Build
from forkhunt.model.scenario import Scenario
from forkhunt.model.settings import ExecutionOptions
from forkhunt.model.upgrades import Upgrade, list_upgrades
from forkhunt.triage.binding import Binding, complete_binding, list_bindings

_FRAGMENT: Final = re.compile(rb"[^\0]{8,}")
_SKETCH_LENGTH: Final = 4096
# A build is another client's if it is this many times as similar to that one (journal/test-of-a-fix.md).
_OTHER_CLIENT_FACTOR: Final = 4


class _Content(NamedTuple):
    """`digest` covers the file and its daemon description. `sketch` has its fragments' lowest hashes."""

    digest: str
    execution: ExecutionOptions
    sketch: frozenset[int]


@lru_cache(maxsize=64)
def _read_content(build: Build) -> _Content:
    content, settings = split_build(build)
    digest = hashlib.sha256(content)
    digest.update(msgspec.json.encode(settings.daemon, order="deterministic"))
    hashes = np.fromiter((zlib.crc32(match[0]) for match in _FRAGMENT.finditer(content)), np.uint32)
    sketch = frozenset(np.unique(hashes)[:_SKETCH_LENGTH].tolist())
    return _Content(digest.hexdigest(), settings.execution, sketch)


def _estimate_similarity(left: _Content, right: _Content) -> float:
    """Return the MinHash estimate of the share of their fragments that both builds have."""
    lowest = sorted(left.sketch | right.sketch)[:_SKETCH_LENGTH]
    return len(left.sketch.intersection(right.sketch, lowest)) / max(1, len(lowest))


class Lineage:
    """Relates `old_builds` to `new_builds`. Both are by client name."""

    def __init__(self, old_builds: Mapping[str, Build], new_builds: Mapping[str, Build]) -> None:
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
        self._all_bindings = list_bindings(
            *({name: build.digest for name, build in builds.items()} for builds in (old_builds, new_builds))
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
            all(self._similarities[old_name, new] > self._similarities[other, new] for other in other_names)
            for new in self.list_successors(old_name)
        )

    def is_closer_to(self, new_name: str, old_name: str, other_name: str) -> bool:
        """Test whether the current `new_name` descends from `old_name`, rather than from `other_name`."""
        similarity, other_similarity = (self._similarities[name, new_name] for name in (old_name, other_name))
        return new_name in self.list_copies(old_name) or similarity > other_similarity

    def list_omitted_upgrades(
        self, scenario: Scenario, variants: Iterable[Scenario]
    ) -> Iterator[tuple[Upgrade, Upgrade]]:
        """Yield each upgrade of the old `scenario` that `variants` lack, with each pair that it can now be.

        Content does not show which of two changed builds reads the other's files, so both orders count.
        """
        pairs = set().union(*map(list_upgrades, variants))
        for upgrade in sorted(list_upgrades(scenario)):
            family = set(chain(*map(self.list_successors, upgrade)))
            if not any(map(family.issuperset, pairs)):
                # The old source precedes the old target, and both precede a changed build.
                ranks = dict.fromkeys(family, len(upgrade))
                ranks |= {new: index for index, old in enumerate(upgrade) for new in self.list_copies(old)}
                ordered = (
                    pair for pair in permutations(sorted(family), 2) if ranks[pair[0]] <= ranks[pair[1]]
                )
                yield from ((upgrade, (source, target)) for source, target in ordered)

    def has_untested_upgrade(self, scenario: Scenario, variants: Iterable[Scenario]) -> bool:
        """Test whether an upgrade of the old `scenario` has no pair of its own successors in `variants`."""
        pairs = set().union(*map(list_upgrades, variants))
        for source, target in list_upgrades(scenario):
            targets = self.list_successors(target)
            sources = {*targets, *self.list_successors(source)}
            if not any(old in sources and new in targets for old, new in pairs):
                return True
        return False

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

    def _list_changed_builds(self) -> list[str]:
        old_digests = {content.digest for content in self._old.values()}
        return [name for name, content in self._new.items() if content.digest not in old_digests]
