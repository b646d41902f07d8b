"""The bugs of the set, and the three builds of each."""

from pathlib import Path
from typing import Final, Literal, NamedTuple, get_args

import msgspec

from benchmarks.score.bug_sets import get_set_directory
from forkhunt.builder.build import build_clients

REAL_SET_NAME: Final = "real"

Kind = Literal["fork", "failure"]
# "patched" is the affected release with the fix of one bug.
Role = Literal["affected", "patched", "fixed"]


class BugFile(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A `bug.toml`. `affected` and `fixed` are releases, and `functions` are those that the fix changed."""

    summary: str
    url: str
    kind: Kind
    protocol: str
    affected: str
    fixed: str
    functions: tuple[str, ...]


class RealBug(NamedTuple):
    """`directory` has `bug.toml`, and `fix.patch` for the affected release."""

    directory: Path
    details: BugFile

    @property
    def name(self) -> str:
        """The name of `directory`."""
        return self.directory.name

    def get_campaign_path(self, builds_directory: Path, role: Role) -> Path:
        """Return the campaign file whose nodes all run the build with `role`."""
        return builds_directory / self.name / role / "campaign.toml"

    def build_releases(self, builds_directory: Path) -> None:
        """Build each role as a user does, with the bundled description.

        ZooKeeper takes no patch. A bug without `fix.patch` has the fixed release as its "patched" build.
        """
        patch = self.directory / "fix.patch"
        for role in get_args(Role):
            is_patched = role == "patched" and patch.exists()
            build_clients(
                self.get_campaign_path(builds_directory, role).parent,
                protocol=self.details.protocol,
                runtime="native",
                releases=[self.details.affected if role == "affected" or is_patched else self.details.fixed],
                patches=[patch] * is_patched,
            )


def find_real_bugs(set_name: str) -> list[RealBug]:
    """Return the bugs of the set or directory `set_name`. A planted set has none."""
    return [
        RealBug(path.parent, msgspec.toml.decode(path.read_bytes(), type=BugFile))
        for path in sorted(get_set_directory(set_name).glob("*/bug.toml"))
        if not path.with_name("bug.patch").exists()
    ]
