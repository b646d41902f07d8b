"""The wheel has every file that an installation outside the checkout needs, and no build output."""

import configparser
import subprocess
import zipfile
from pathlib import Path

import pytest
from hatchling.builders.wheel import WheelBuilder

ROOT = Path(__file__).parents[2]
PACKAGED_PREFIXES = {"src/": "", "clients/": "forkhunt/builder/clients/"}


@pytest.fixture(scope="module")
def wheel(tmp_path_factory):
    [path] = WheelBuilder(str(ROOT)).build(
        directory=str(tmp_path_factory.mktemp("dist")), versions=["standard"]
    )
    with zipfile.ZipFile(path) as archive:
        yield archive


@pytest.mark.skipif(not (ROOT / ".git").exists(), reason="only git knows which files are sources")
def test_wheel_has_exactly_the_package_and_the_client_sources(wheel):
    command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", *PACKAGED_PREFIXES]
    names = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout.splitlines()
    expected = {
        target + name.removeprefix(source)
        for name in names
        for source, target in PACKAGED_PREFIXES.items()
        if name.startswith(source) and (ROOT / name).is_file()
    }
    assert {name for name in wheel.namelist() if ".dist-info/" not in name} == expected


def test_wheel_needs_no_compiler_and_registers_the_command_and_plugins(wheel):
    assert wheel.filename.endswith("-py3-none-any.whl")
    [name] = [name for name in wheel.namelist() if name.endswith(".dist-info/entry_points.txt")]
    entry_points = configparser.ConfigParser()
    entry_points.read_string(wheel.read(name).decode())
    assert list(entry_points["console_scripts"]) == ["forkhunt"]
    assert list(entry_points["forkhunt.protocols"]) == [
        "bft-daemon",
        "cometbft",
        "daemon",
        "ethereum",
        "nerova",
        "raft",
        "tendermint",
    ]
