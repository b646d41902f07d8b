"""The builds that the load tests, as a directory that can be copied to other machines."""

import hashlib
import itertools
from collections.abc import Sequence
from pathlib import Path

import msgspec
from cluster import fake_engine
from msgspec.structs import replace

from forkhunt.cluster import api
from forkhunt.cluster.worker.executor import derive_seed
from forkhunt.model.build import Build
from forkhunt.model.work import SearchOptions
from history.events import compute_builds_key

MANIFEST_NAME = "releases.json"
BUGS_DIRECTORY = Path(__file__).parents[2] / "clients" / "bugs"

# Small clusters make units short, so that many are in flight when a fault begins.
SEARCH = SearchOptions(node_counts=(4, 7, 16), node_count_weights=(4, 4, 1))
PATCHES_DIRECTORY = Path(__file__).with_name("patches")
HOT_BUG_PATCH = PATCHES_DIRECTORY / "hot-bug.patch"
# An empty custom section, which changes the digest of a WebAssembly module and not its behavior.
CUSTOM_SECTION = b"\0\2\1x"
# The scenarios of the campaign with a release's `hit_seed`.
HIT_SCENARIO_LIMIT = 2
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
    """`witness` is a scenario on which the builds diverge or fail.

    Without one, hits on the first buggy release show the bug of a hidden release. With the fake engine, those
    are the hits of the campaign with `hit_seed`.
    """

    spec: api.CampaignSpec
    paths: dict[str, str]
    witness: bytes = b""
    hit_seed: int = 0

    @property
    def is_fake(self) -> bool:
        return self.spec.build_set.protocol == "fake"

    def load_fake_behavior(self) -> fake_engine.Behavior:
        content = Path(self.paths["alpha"]).read_bytes().removeprefix(fake_engine.MAGIC)
        return msgspec.json.decode(content, type=fake_engine.Behavior)

    def get_builds_key(self) -> str:
        return compute_builds_key(build.digest for build in self.spec.build_set.builds.values())

    def get_builds(self) -> dict[str, Build]:
        builds = self.spec.build_set.builds
        return {
            name: Build(item.digest, item.runtime, Path(self.paths[name])) for name, item in builds.items()
        }


class Releases(msgspec.Struct):
    """Each `buggy` release has the hot bug and one more rare bug. A short search misses a `latent` bug.

    It also misses the bug of a `hidden` release, which only scenarios that ran on other builds show. The
    two `failing` releases share a build that traps on the first one's witness.
    """

    correct: Release
    buggy: list[Release]
    latent: list[Release]
    hidden: list[Release]
    failing: list[Release]
    # The second workload adds these as it runs.
    added: list[Release] = []

    def list_releases(self) -> list[Release]:
        return [self.correct, *self.buggy, *self.latent, *self.hidden, *self.failing, *self.added]


def load_releases(directory: Path) -> Releases:
    releases = msgspec.json.decode((directory / MANIFEST_NAME).read_bytes(), type=Releases)
    for release in releases.list_releases():
        release.paths = {name: str(directory / path) for name, path in release.paths.items()}
    return releases


def write_fake_release(directory: Path, behavior: fake_engine.Behavior) -> Release:
    """Its paths are relative to `directory`."""
    builds = fake_engine.write_builds(directory, behavior)
    return _create_release(directory, api.CampaignSpec(api.BuildSet("fake", 1, {})), builds)


def write_fake_releases(directory: Path, count: int) -> None:
    def write_release(bugs: dict[str, int], **fields: object) -> Release:
        return write_fake_release(directory, fake_engine.Behavior(bugs=bugs, scenario_seconds=0.01, **fields))

    buggy = [{**{f"rare-{i}": 100 for i in range(index + 1)}, "hot": 3} for index in range(count)]
    # Only its witness shows a latent bug, so no rerun can block those builds before they are `clean`.
    latent_bugs = [f"latent-{index}" for index in range(count)]
    latent = [replace(write_release({}, witnesses={bug: bug}), witness=bug.encode()) for bug in latent_bugs]
    # The second hit of a unit is not its sample, so only a cluster that keeps every hit has it.
    engine = fake_engine.FakeEngine(fake_engine.Behavior(bugs=buggy[0]))
    hit_seed = next(
        seed
        for seed in itertools.count()
        if all(
            engine._find_bug(b"%d-%d" % (derive_seed(seed, 0), i)) == "hot" for i in range(HIT_SCENARIO_LIMIT)
        )
    )
    hidden = [
        replace(write_release({}, witnesses={"submitted": "hidden-0"}), witness=b"submitted"),
        replace(
            write_release({}, witnesses={f"{derive_seed(hit_seed, 0)}-1": "hidden-1"}), hit_seed=hit_seed
        ),
    ]
    failing = replace(write_release({}, traps=("trap",)), witness=b"trap")
    failing_pair = [failing, _rebuild_client(directory, failing, "beta", b" ")]
    releases = Releases(write_release({}), list(map(write_release, buggy)), latent, hidden, failing_pair)
    _write_manifest(directory, releases)


def write_real_releases(directory: Path, count: int) -> None:
    # These imports load the simulator, which takes seconds.
    from forkhunt.builder.build import build_clients
    from forkhunt.cluster.admin.campaigns import load_spec
    from forkhunt.files.loading import load_scenario
    from forkhunt.model.scenario_codec import encode_scenario

    def write_release(name: str, *bugs: str, patches: Sequence[Path] = ()) -> Release:
        result = build_clients(directory / name, bugs=bugs, patches=patches)
        spec, builds = load_spec(result.campaign_path, scenario_count=1)
        return _create_release(directory, replace(spec, search=SEARCH), builds)

    buggy = [
        write_release(bug, *RARE_BUGS[: index + 1], patches=[HOT_BUG_PATCH])
        for index, bug in enumerate(RARE_BUGS[:count])
    ]
    latent = [write_release(bug, bug) for bug in LATENT_BUGS[:count]]
    for bug, release in zip(LATENT_BUGS, latent, strict=False):
        release.witness = encode_scenario(load_scenario(BUGS_DIRECTORY / bug / "witness.toml"))
    rare, partial_fix, failing = (
        write_release(name, patches=[PATCHES_DIRECTORY / f"{name}.patch"])
        for name in ("rare-amount", "partial-fix", "trap-on-amount")
    )
    rare.witness = encode_scenario(load_scenario(PATCHES_DIRECTORY / "rare-amount.toml"))
    failing.witness = encode_scenario(load_scenario(PATCHES_DIRECTORY / "trap-on-amount.toml"))
    failing_pair = [failing, _rebuild_client(directory, failing, "go", CUSTOM_SECTION)]
    releases = Releases(write_release("correct"), buggy, latent, [rare, partial_fix], failing_pair)
    _write_manifest(directory, releases)


def _rebuild_client(directory: Path, release: Release, name: str, suffix: bytes) -> Release:
    """Return `release` with another digest, and the same behavior, for the client `name`."""
    builds = {
        key: Build(build.digest, build.runtime, directory / build.path)
        for key, build in release.get_builds().items()
    }
    content = builds[name].path.read_bytes() + suffix
    digest = hashlib.sha256(content).hexdigest()
    builds[name] = Build(digest, builds[name].runtime, directory / f"{digest}.wasm")
    builds[name].path.write_bytes(content)
    return _create_release(directory, release.spec, builds)


def _create_release(directory: Path, spec: api.CampaignSpec, builds: dict[str, Build]) -> Release:
    paths = {
        name: str(build.path.resolve().relative_to(directory.resolve())) for name, build in builds.items()
    }
    references = {name: api.BuildReference(item.digest, item.runtime) for name, item in builds.items()}
    return Release(replace(spec, build_set=replace(spec.build_set, builds=references)), paths)


def _write_manifest(directory: Path, releases: Releases) -> None:
    (directory / MANIFEST_NAME).write_bytes(msgspec.json.encode(releases))
