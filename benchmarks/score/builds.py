"""The builds with all bugs of a set, and with each bug alone."""

import hashlib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, NamedTuple

from benchmarks.score.bug_sets import Bug, BugSet
from forkhunt.builder.build import UNPATCHED_SUFFIX, build_clients
from forkhunt.files.loading import load_campaign
from forkhunt.model.build import Build

_MAX_PARALLEL_BUILDS: Final = 6


class Variant(NamedTuple):
    """The builds with one bug, as (client name, build) pairs."""

    protocol: str
    builds: tuple[tuple[str, Build], ...]


class SetBuilds(NamedTuple):
    """Each subset of `bug_set` has a subdirectory of `directory`, which other sets share.

    With `keeps_unpatched`, the campaign also has each patched client's unpatched release.
    """

    bug_set: BugSet
    directory: Path
    keeps_unpatched: bool = False

    def get_campaign_path(self, bugs: Sequence[Bug]) -> Path:
        """Return the campaign file of the builds with `bugs`."""
        digest = hashlib.sha256(b"".join(bug.patch.read_bytes() for bug in bugs)).hexdigest()
        suffix = UNPATCHED_SUFFIX if self._has_unpatched(bugs) else ""
        return self.directory / f"{self.bug_set.protocol}-{digest[:16]}{suffix}" / "campaign.toml"

    def _has_unpatched(self, bugs: Sequence[Bug]) -> bool:
        return self.keeps_unpatched and bugs == self.bug_set.bugs

    def build_all(self) -> None:
        """Build the clients with no bug, with each bug, and with all bugs."""

        def build_variant(bugs: Sequence[Bug]) -> None:
            directory, patches = self.get_campaign_path(bugs).parent, [bug.patch for bug in bugs]
            build_clients(
                directory,
                patches=patches,
                protocol=self.bug_set.protocol,
                keeps_unpatched=self._has_unpatched(bugs),
            )

        bugs = self.bug_set.bugs
        with ThreadPoolExecutor(_MAX_PARALLEL_BUILDS) as pool:
            list(pool.map(build_variant, [[], bugs, *([bug] for bug in bugs)]))

    def load_builds(self, bugs: Sequence[Bug]) -> dict[str, Build]:
        """Return the builds with `bugs`, by client name."""
        return dict(load_campaign(self.get_campaign_path(bugs))[1])

    def load_variant(self, bug: Bug) -> Variant:
        """Return a build for each client name of the campaign, with only `bug` planted."""
        builds = self.load_builds([bug])
        if self.keeps_unpatched:
            builds |= {name + UNPATCHED_SUFFIX: build for name, build in self.load_builds([]).items()}
        return Variant(self.bug_set.protocol, tuple(builds.items()))

    def list_patched_clients(self, bug: Bug) -> set[str]:
        """Return the clients whose build `bug` changes."""
        unpatched = self.load_builds([])
        return {
            name for name, build in self.load_builds([bug]).items() if build.digest != unpatched[name].digest
        }
