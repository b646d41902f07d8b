"""The builds with all bugs of a set, and with each bug alone."""

import hashlib
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, NamedTuple

from benchmarks.score.bug_sets import Bug, BugSet
from forkhunt.builder.build import build_clients
from forkhunt.files.loading import load_campaign
from forkhunt.model.build import Build

_MAX_PARALLEL_BUILDS: Final = 6


class SetBuilds(NamedTuple):
    """Each subset of `bug_set` has a subdirectory of `directory`, which other sets share."""

    bug_set: BugSet
    directory: Path

    def get_campaign_path(self, bugs: Sequence[Bug]) -> Path:
        """Return the campaign file of the builds with `bugs`."""
        digest = hashlib.sha256(b"".join(bug.patch.read_bytes() for bug in bugs)).hexdigest()
        return self.directory / f"{self.bug_set.protocol}-{digest[:16]}" / "campaign.toml"

    def build_all(self) -> None:
        """Build the clients with no bug, with each bug, and with all bugs."""

        def build_variant(bugs: Sequence[Bug]) -> None:
            directory, patches = self.get_campaign_path(bugs).parent, [bug.patch for bug in bugs]
            build_clients(directory, patches=patches, protocol=self.bug_set.protocol)

        bugs = self.bug_set.bugs
        with ThreadPoolExecutor(_MAX_PARALLEL_BUILDS) as pool:
            list(pool.map(build_variant, [[], bugs, *([bug] for bug in bugs)]))

    def load_builds(self, bugs: Sequence[Bug]) -> dict[str, Build]:
        """Return the builds with `bugs`, by client name."""
        return dict(load_campaign(self.get_campaign_path(bugs))[1])

    def list_patched_clients(self, bug: Bug) -> set[str]:
        """Return the clients whose build `bug` changes."""
        unpatched = self.load_builds([])
        return {
            name for name, build in self.load_builds([bug]).items() if build.digest != unpatched[name].digest
        }
