"""Relates the builds of two campaigns by what their campaign files declare (docs/campaigns.md)."""

import hashlib
from collections.abc import Collection, Iterable, Mapping
from functools import lru_cache
from itertools import islice, permutations
from typing import Final, NamedTuple

import msgspec

from forkhunt.files.build_settings import split_build
from forkhunt.model.build import Build
from forkhunt.model.settings import BuildSettings, parse_release
from forkhunt.model.upgrades import Upgrade
from forkhunt.triage.verification.binding import Binding, complete_binding

# All orders of four clients.
_MAX_RENAMING_COUNT: Final = 24


class Release(NamedTuple):
    """A build. `file_digest` covers its file and its daemon description, but no other setting."""

    client: str
    file_digest: str
    settings: BuildSettings


@lru_cache(maxsize=256)
def _read_build(build: Build) -> tuple[str, BuildSettings]:
    content, settings = split_build(build)
    digest = hashlib.sha256(content)
    digest.update(msgspec.json.encode(settings.daemon, order="deterministic"))
    return digest.hexdigest(), settings


def _read_releases(builds: Mapping[str, Build]) -> dict[str, Release]:
    """Return the releases by name. Their order depends only on their files, so no name changes a result."""
    contents = {name: _read_build(build) for name, build in builds.items()}
    releases = {}
    for name in sorted(builds, key=lambda name: contents[name][0]):
        file_digest, settings = contents[name]
        main_name = settings.release_of or name
        main_client = contents[main_name][1].client if main_name in contents else None
        releases[name] = Release(settings.client or main_client or main_name, file_digest, settings)
    return releases


def _list_declared_upgrades(releases: Mapping[str, Release]) -> set[Upgrade]:
    return {(source, name) for name, release in releases.items() for source in release.settings.upgrades_from}


def _merge_groups(groups: Iterable[set[str]]) -> list[set[str]]:
    """Return the unions of the `groups` that overlap."""
    merged: list[set[str]] = []
    for group in groups:
        overlapping = [other for other in merged if other & group]
        merged = [other for other in merged if not other & group] + [group.union(*overlapping)]
    return merged


def is_earlier_release(left: Release, right: Release) -> bool:
    """Test whether both declare their `release`, and that of `left` is the lower."""
    first, second = left.settings.release, right.settings.release
    return first is not None and second is not None and parse_release(first) < parse_release(second)


class Lineage:
    """Relates `old_builds` to `new_builds`. Both are by name, as are `old` and `new`.

    Two clients count as one if they share a file, or if a campaign declares an upgrade between them.
    """

    def __init__(self, old_builds: Mapping[str, Build], new_builds: Mapping[str, Build]) -> None:
        self.old, self.new = _read_releases(old_builds), _read_releases(new_builds)
        self.old_upgrades, self.new_upgrades = map(_list_declared_upgrades, (self.old, self.new))
        self.old_digests = {name: build.digest for name, build in old_builds.items()}
        self.new_digests = {name: build.digest for name, build in new_builds.items()}
        # No client name has a space.
        links = (
            {release.client, f"file {release.file_digest}"}
            | {releases[source].client for source in release.settings.upgrades_from if source in releases}
            for releases in (self.old, self.new)
            for release in releases.values()
        )
        self._families = {key: min(group) for group in _merge_groups(links) for key in group}

    def list_copies(self, old_name: str) -> list[str]:
        """Return the new builds with the file of `old_name`."""
        file_digest = self.old[old_name].file_digest
        return [name for name, release in self.new.items() if release.file_digest == file_digest]

    def list_declared_successors(self, old_name: str) -> list[str]:
        """Return the new builds of the client of `old_name`."""
        family = self._get_family(self.old[old_name])
        return [name for name, release in self.new.items() if self._get_family(release) == family]

    def list_successors(self, old_name: str) -> list[str]:
        """Return the declared successors of `old_name`, and the builds of new clients: it can be renamed."""
        old_families = set(map(self._get_family, self.old.values()))
        added = [name for name, release in self.new.items() if self._get_family(release) not in old_families]
        return self.list_declared_successors(old_name) + added

    def has_independent_clients(self, *, needs_declarations: bool) -> bool:
        """Test whether there were several clients, and each still has a build that can contradict the others.

        With `needs_declarations`, different names do not show that two builds are different clients.
        """
        if needs_declarations and not all(
            release.settings.client or release.settings.release_of for release in self.old.values()
        ):
            return False
        old_families = set(map(self._get_family, self.old.values()))
        return len(old_families) > 1 and all(map(self.list_declared_successors, self.old))

    def is_downgrade(self, upgrade: Upgrade) -> bool:
        """Test whether the old campaign declared the source of `upgrade` to be the later release."""
        source, target = (self.old[name] for name in upgrade)
        if is_earlier_release(source, target) or is_earlier_release(target, source):
            return is_earlier_release(target, source)
        return upgrade[::-1] in self.old_upgrades and upgrade not in self.old_upgrades

    def get_main_binding(self) -> Binding:
        """Return the binding that follows files, and then names and clients."""
        binding: Binding = {}
        for list_candidates in (
            self.list_copies,
            lambda old: [old] if old in self.list_declared_successors(old) else [],
            self.list_successors,
        ):
            for old in self.old:
                candidates = [name for name in list_candidates(old) if name not in binding.values()]
                if candidates:
                    binding.setdefault(old, old if old in candidates else candidates[0])
        for old in self.old:
            if successors := self.list_successors(old):
                binding.setdefault(old, successors[0])
        return complete_binding(binding, list(self.old), list(self.new))

    def list_bindings(self, suspects: Collection[str]) -> list[Binding]:
        """Return the main binding, and others in which each successor of one of `suspects` has its role."""
        main = self.get_main_binding()
        bindings = [main, *(main | {old: new} for old in suspects for new in self.list_successors(old))]
        return [binding for index, binding in enumerate(bindings) if binding not in bindings[:index]]

    def list_renamings(self) -> list[Binding]:
        """Return the bindings in which new clients replace the absent ones, in any order."""
        main, absent = (
            self.get_main_binding(),
            [name for name in self.old if not self.list_declared_successors(name)],
        )
        orders = permutations(self.list_successors(absent[0]), len(absent)) if absent else ()
        return [main | dict(zip(absent, order, strict=True)) for order in islice(orders, _MAX_RENAMING_COUNT)]

    def _get_family(self, release: Release) -> str:
        return self._families[release.client]
