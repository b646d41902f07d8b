"""The builds that the load tests, as a directory that can be copied to other machines."""

import itertools
from collections.abc import Sequence
from pathlib import Path

import msgspec
from cluster import fake_engine

from forkhunt.cluster import api
from forkhunt.model.build import Build
from forkhunt.model.work import SearchOptions
from history.events import compute_builds_key

MANIFEST_NAME = "releases.json"
BUGS_DIRECTORY = Path(__file__).parents[2] / "clients" / "bugs"

# Small clusters make units short, so that many are in flight when a fault begins.
SEARCH = SearchOptions(node_counts=(4, 7, 16), node_count_weights=(4, 4, 1))
HOT_BUG_PATCH = Path(__file__).with_name("patches") / "hot-bug.patch"
RARE_BUGS = (
    "transaction-trailing-bytes",
    "lock-round-zero",
    "rollback-keeps-account",
    "self-transfer-overflow",
    "memo-size-cap",
    "certificate-repeated-signer",
    "closed-account-revived",
    "quorum-two-f-plus-one",
)
# They need more nodes or heights than `SEARCH` has.
LATENT_BUGS = ("compaction-drops-reopened-account", "vote-bitmap-32-bits")


class Release(msgspec.Struct):
    """`witness` is a scenario on which the builds diverge."""

    spec: api.CampaignSpec
    paths: dict[str, str]
    witness: bytes = b""

    def get_builds_key(self) -> str:
        return compute_builds_key(build.digest for build in self.spec.build_set.builds.values())

    def get_builds(self) -> dict[str, Build]:
        builds = self.spec.build_set.builds
        return {
            name: Build(item.digest, item.runtime, Path(self.paths[name])) for name, item in builds.items()
        }


class Releases(msgspec.Struct):
    """Each `buggy` release has the hot bug and one more rare bug. A short search misses a `latent` bug."""

    correct: Release
    buggy: list[Release]
    latent: list[Release]


def load_releases(directory: Path) -> Releases:
    releases = msgspec.json.decode((directory / MANIFEST_NAME).read_bytes(), type=Releases)
    for release in (releases.correct, *releases.buggy, *releases.latent):
        release.paths = {name: str(directory / path) for name, path in release.paths.items()}
    return releases


def write_fake_releases(directory: Path, count: int) -> None:
    def write_release(bugs: dict[str, int], has_witness: bool = False) -> Release:
        behavior = fake_engine.Behavior(bugs=bugs, scenario_seconds=0.01)
        builds = fake_engine.write_builds(directory, behavior)
        references = {name: api.BuildReference(item.digest, item.runtime) for name, item in builds.items()}
        release = _create_release(directory, api.CampaignSpec(api.BuildSet("fake", 1, references)), builds)
        if has_witness:
            engine = fake_engine.FakeEngine(behavior)
            release.witness = next(filter(engine._find_bug, (b"%d" % index for index in itertools.count())))
        return release

    buggy = [{**{f"rare-{i}": 100 for i in range(index + 1)}, "hot": 3} for index in range(count)]
    latent = [write_release({f"latent-{index}": 100_000}, has_witness=True) for index in range(count)]
    _write_manifest(directory, Releases(write_release({}), list(map(write_release, buggy)), latent))


def write_real_releases(directory: Path, count: int) -> None:
    # These imports load the simulator, which takes seconds.
    from forkhunt.builder.build import build_clients
    from forkhunt.cli.campaign_spec import load_spec
    from forkhunt.cli.files import load_scenario
    from forkhunt.model.scenario_codec import encode_scenario

    def write_release(name: str, *bugs: str, patches: Sequence[Path] = ()) -> Release:
        result = build_clients(directory / name, bugs=bugs, patches=patches)
        spec, builds = load_spec(result.campaign_path, scenario_count=1)
        return _create_release(directory, msgspec.structs.replace(spec, search=SEARCH), builds)

    buggy = [
        write_release(bug, *RARE_BUGS[: index + 1], patches=[HOT_BUG_PATCH])
        for index, bug in enumerate(RARE_BUGS[:count])
    ]
    latent = [write_release(bug, bug) for bug in LATENT_BUGS[:count]]
    for bug, release in zip(LATENT_BUGS, latent, strict=False):
        release.witness = encode_scenario(load_scenario(BUGS_DIRECTORY / bug / "witness.toml"))
    _write_manifest(directory, Releases(write_release("correct"), buggy, latent))


def _create_release(directory: Path, spec: api.CampaignSpec, builds: dict[str, Build]) -> Release:
    paths = {
        name: str(build.path.resolve().relative_to(directory.resolve())) for name, build in builds.items()
    }
    return Release(spec, paths)


def _write_manifest(directory: Path, releases: Releases) -> None:
    (directory / MANIFEST_NAME).write_bytes(msgspec.json.encode(releases))
