"""`release_of` makes builds one client, for shadows and for the generator."""

from collections import Counter
from random import Random

import pytest

from forkhunt.files.build_settings import apply_settings, read_settings
from forkhunt.files.bundle import Bundle, read_bundle, write_bundle
from forkhunt.files.host import HostError
from forkhunt.files.loading import load_campaign
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.errors import InputError
from forkhunt.model.finding import Report
from forkhunt.model.settings import BuildSettings, ExecutionOptions
from forkhunt.model.work import SearchOptions
from forkhunt.runtimes.loader import load_runtime
from forkhunt.simulator.releases import group_releases, list_comparable_groups
from forkhunt.simulator.simulator import Simulator
from forkhunt.triage.verification.lineage import Lineage


@pytest.fixture
def load_releases(tmp_path):
    def load_simulator(protocol, **main_names):
        lines = ["version = 1", f'protocol = "{protocol}"']
        for name in ("go", "old", "rust"):
            (tmp_path / name).write_bytes(b"\0asm" + name.encode())
            lines += [f"[builds.{name}]", f'path = "{name}"']
            lines += [f'release_of = "{main_names[name]}"'] if name in main_names else []
        (tmp_path / "campaign.toml").write_text("\n".join(lines))
        _, builds = load_campaign(tmp_path / "campaign.toml")
        return Simulator(load_protocol(protocol), dict.fromkeys(builds), builds)

    return load_simulator


@pytest.mark.parametrize(
    ("protocol", "expected"), [("raft", [("go", "old")]), ("nerova", [("go", "old", "rust")]), ("daemon", [])]
)
def test_comparable_groups(load_releases, protocol, expected):
    assert list_comparable_groups(load_releases(protocol, old="Go")) == expected


@pytest.mark.parametrize("main_names", [{"old": "java"}, {"old": "old"}, {"old": "go", "go": "rust"}])
def test_release_of_must_name_a_main_build(load_releases, main_names):
    with pytest.raises(InputError, match=r"builds\.old\.release_of: expected the name of another build"):
        load_releases("raft", **main_names)


def test_other_releases_have_nodes_in_some_scenarios(load_releases):
    simulator = load_releases("tendermint", old="go")
    releases = group_releases(simulator)
    generator = Generator(Random(0), simulator.protocol, tuple(releases), SearchOptions(), releases)
    counts = Counter(name for _ in range(200) for name in set(generator.generate_scenario(4).clients))
    assert counts["rust"] == 200
    assert 10 < counts["old"] < 100 < counts["go"]


def test_bundle_opens_on_the_machine_that_loaded_the_campaign(load_releases, tmp_path, monkeypatch):
    monkeypatch.setenv("FORKHUNT_CACHE_DIR", str(tmp_path / "cache"))
    builds = load_releases("raft", old="go").builds
    report = Report("stall", "protocol", None, "", b"{}")
    write_bundle(
        tmp_path / "a.bundle", Bundle(protocol="raft", protocol_version=1, builds=builds, report=report)
    )
    assert read_settings(read_bundle(tmp_path / "a.bundle").builds["old"]).release_of == "go"


@pytest.mark.parametrize("load", [read_settings, load_runtime, lambda build: Lineage({"c": build}, {})])
@pytest.mark.parametrize("damage", [lambda data: data[: len(data) // 2], lambda data: data[:-1] + b"t"])
def test_damaged_copy_of_a_compiled_build_is_refused(clean_simulator, tmp_path, load, damage):
    """The machine code is cached by digest, so nothing else reads the file."""
    build = apply_settings(clean_simulator.builds["c"], BuildSettings(ExecutionOptions(fuel=30_000_000)))
    assert load_runtime(build).execution.fuel == 30_000_000
    (tmp_path / "copy").write_bytes(damage(build.path.read_bytes()))
    with pytest.raises(HostError, match=f"SHA-256 is .*, expected {build.digest}"):
        load(build._replace(path=tmp_path / "copy"))
