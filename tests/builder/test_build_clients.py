import difflib
import importlib.metadata
import secrets
import shutil
import subprocess
import sys
import tomllib
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from packaging.requirements import Requirement
from packaging.utils import canonicalize_name

from forkhunt.builder.build import build_clients
from forkhunt.cli.main import run_command
from forkhunt.files.loading import load_campaign
from forkhunt.model.errors import InputError

pytestmark = pytest.mark.slow


REPOSITORY = Path(__file__).parents[2]
SOURCE_NAME = "clients/go/cmd/wasm/main.go"


def get_digests(directory: Path) -> dict[str, str]:
    return {name: build.digest for name, build in load_campaign(directory / "campaign.toml")[1].items()}


def write_patch(path: Path, old_lines: list[str], new_lines: list[str], name: str = SOURCE_NAME) -> Path:
    path.write_text("".join(difflib.unified_diff(old_lines, new_lines, f"a/{name}", f"b/{name}")))
    return path


@pytest.fixture
def source_lines() -> list[str]:
    return (REPOSITORY / SOURCE_NAME).read_text().splitlines(keepends=True)


@pytest.fixture
def marker() -> str:
    return secrets.token_hex(16)


def test_patches_rebuild_only_their_client(tmp_path, clean_builds, source_lines, marker):
    # The first patch moves the lines that the second one changes. The random marker defeats the cache.
    patches = [
        write_patch(tmp_path / "1.patch", source_lines, ["// one\n", "// two\n", *source_lines]),
        write_patch(
            tmp_path / "2.patch", source_lines, [*source_lines, f'func init() {{ print("{marker}") }}\n']
        ),
    ]
    messages = []
    build_clients(tmp_path, patches=patches, report_progress=messages.append)
    clean, patched = get_digests(clean_builds), get_digests(tmp_path)
    assert [name for name in clean if clean[name] != patched[name]] == ["go"]
    assert [message for message in messages if message.startswith("building")] == ["building go (wasm)"]
    assert marker.encode() in (tmp_path / "go.wasm").read_bytes()


@pytest.mark.parametrize("is_installed", [False, True])
def test_command_prints_the_source_directory_and_each_patch(tmp_path, capsys, monkeypatch, is_installed):
    sources = REPOSITORY / "clients"
    if is_installed:
        monkeypatch.setattr("forkhunt.builder.recipes._PACKAGED_SOURCES", sources)
    patch = sources / "controls/block-size-cap/bug.patch"
    options = ["--output-dir", str(tmp_path), "--bug", "lock-round-zero", "--patch", str(patch)]
    assert run_command(["clients", "build", *options]) == 0
    note = " (installed copy: pass edits in a checkout with --patch)" if is_installed else ""
    assert capsys.readouterr().err.splitlines()[:3] == [
        f"sources: {sources}{note}",
        f"patch: {sources}/bugs/lock-round-zero/bug.patch (go)",
        f"patch: {patch} (c)",
    ]


@pytest.mark.parametrize("bugs", [[], ["expiry-signed"]])
def test_command_mentions_only_the_bugs_that_it_added(tmp_path, capsys, bugs):
    options = [f"--output-dir={tmp_path}", "--client=c", *(f"--bug={bug}" for bug in bugs)]
    assert run_command(["clients", "build", *options]) == 0
    assert capsys.readouterr().out.splitlines()[1:-1] == [f"added by --bug: {bug}" for bug in bugs]


def test_concurrent_builds_of_equal_sources_compile_once(tmp_path, clean_builds, source_lines, marker):
    patch = write_patch(tmp_path / "patch", source_lines, [*source_lines, f"// {marker}\n"])
    messages = []
    with ThreadPoolExecutor(3) as executor:
        futures = [
            executor.submit(build_clients, tmp_path / name, patches=[patch], report_progress=messages.append)
            for name in "abc"
        ]
    assert len({future.result().builds["go"].digest for future in futures}) == 1
    assert messages.count("building go (wasm)") == 1


def test_rebuild_in_another_directory_gives_equal_builds(tmp_path, clean_builds, monkeypatch, marker):
    monkeypatch.setenv("GOFLAGS", "-gcflags=-N")
    monkeypatch.setenv("RUSTFLAGS", "-Copt-level=0")
    # Another toolchain digest defeats the cache of results.
    monkeypatch.setattr("forkhunt.builder.build.compute_toolchain_digest", lambda name: marker)
    messages = []
    build_clients(tmp_path, report_progress=messages.append)
    assert sum(message.startswith("building") for message in messages) == 3
    assert get_digests(tmp_path) == get_digests(clean_builds)


def test_failed_build_quotes_the_compiler_and_writes_nothing(tmp_path, source_lines):
    patch = write_patch(tmp_path / "patch", source_lines, [*source_lines, "var _ = missingName\n"])
    with pytest.raises(InputError, match=r"(?s)client 'go' does not build.*missingName"):
        build_clients(tmp_path / "output", patches=[patch])
    assert not list((tmp_path / "output").iterdir())


def test_failed_c_build_quotes_the_compiler(tmp_path):
    name = "clients/c/wasm/main.c"
    lines = (REPOSITORY / name).read_text().splitlines(keepends=True)
    patch = write_patch(tmp_path / "patch", lines, [*lines, "int value = missing_name;\n"], name)
    with pytest.raises(InputError, match=r"(?s)client 'c' does not build.*main.c:\d+.*missing_name"):
        build_clients(tmp_path / "output", patches=[patch])


@pytest.mark.parametrize(
    ("name", "message"), [(SOURCE_NAME, "does not apply"), ("main.go", "changes no client")]
)
def test_unusable_patch_is_rejected(tmp_path, name, message):
    patch = write_patch(tmp_path / "patch", ["absent line\n"], ["new line\n"], name)
    with pytest.raises(InputError, match=message):
        build_clients(tmp_path, patches=[patch])


def test_patch_that_changes_no_build_is_rejected(tmp_path, source_lines):
    effective = write_patch(
        tmp_path / "effective", source_lines, [*source_lines, "func init() { print(1) }\n"]
    )
    unused = write_patch(tmp_path / "unused", [], ["text\n"], "clients/c/unused.txt")
    with pytest.raises(InputError, match="unused applies, but changes no build"):
        build_clients(tmp_path / "output", patches=[effective, unused])
    with pytest.raises(InputError, match="effective applies, but changes no build"):
        build_clients(tmp_path / "output", patches=[effective], clients=["c"])


def test_patch_can_revert_an_earlier_patch(tmp_path, clean_builds, source_lines):
    changed = [*source_lines, "func init() { print(1) }\n"]
    patches = [
        write_patch(tmp_path / "1", source_lines, changed),
        write_patch(tmp_path / "2", changed, source_lines),
    ]
    build_clients(tmp_path, patches=patches)
    assert get_digests(tmp_path) == get_digests(clean_builds)


@pytest.mark.parametrize(
    ("protocol", "runtime", "clients", "directory"),
    [
        ("cometbft", "native", ["0.38.21", "0.38.11"], "consensus"),
        ("etcd", "native", ["3.6.18", "3.7.5"], "server/etcdmain"),
        ("tendermint", "wasm", ["cometbft"], "clients/tendermint/go/_additions/github.com/go-kit/log/term"),
        ("tendermint", "wasm", ["cometbft"], "clients/tendermint/go/stubs/db"),
    ],
)
def test_patch_reaches_the_fetched_sources_of_one_client(tmp_path, protocol, runtime, clients, directory):
    lines = [f"package {Path(directory).name}\n", 'func init() { print("patched-source") }\n']
    patch = write_patch(tmp_path / "patch", [], lines, f"{directory}/added.go")
    builds = build_clients(
        tmp_path, patches=[f"{clients[0]}={patch}"], clients=clients, protocol=protocol, runtime=runtime
    ).builds
    assert set(builds) == set(clients)
    assert [name for name in builds if b"patched-source" in builds[name].path.read_bytes()] == clients[:1]


@pytest.mark.parametrize(
    "options",
    [{"bugs": ["absent"]}, {"protocol": "absent"}, {"clients": ["absent"]}, {"patches": ["absent=patch"]}],
)
def test_unknown_name_is_rejected(tmp_path, options):
    with pytest.raises(InputError, match="'absent'"):
        build_clients(tmp_path, **options)


def test_rebuild_keeps_an_edited_campaign(tmp_path, clean_builds):
    path = build_clients(tmp_path, bugs=["expiry-signed"]).campaign_path
    edited = path.read_text() + "[gate]\nmin_unique_scenarios = 5000\n"
    path.write_text(edited)
    build_clients(tmp_path)
    assert path.read_text() == edited
    assert get_digests(tmp_path) == get_digests(clean_builds)


@pytest.mark.parametrize("has_checksum", [True, False])
def test_edited_campaign_of_other_builds_is_refused(tmp_path, has_checksum):
    path = build_clients(tmp_path, bugs=["expiry-signed"]).campaign_path
    lines = path.read_text().replace("seed = 0", "seed = 7").splitlines(keepends=True)
    path.write_text("".join(line for line in lines if has_checksum or not line.startswith("#")))
    contents = {item: item.read_bytes() for item in tmp_path.iterdir()}
    with pytest.raises(InputError, match="can have edits"):
        build_clients(tmp_path, clients=["c", "go"] if has_checksum else [])
    assert {item: item.read_bytes() for item in tmp_path.iterdir()} == contents


def test_unedited_campaign_is_replaced(tmp_path):
    path = build_clients(tmp_path).campaign_path
    # As earlier releases wrote it.
    path.write_text(path.read_text().partition("\n")[2])
    build_clients(tmp_path)
    build_clients(tmp_path, clients=["c", "go"])
    assert set(get_digests(tmp_path)) == {"c", "go"}


def test_wheel_builds_the_clients_outside_the_checkout(tmp_path, clean_builds):
    uv = shutil.which("uv", path=Path(sys.executable).parent)
    subprocess.run([uv, "build", "--quiet", "--wheel", "--out-dir", tmp_path, REPOSITORY], check=True)
    with zipfile.ZipFile(next(tmp_path.glob("*.whl"))) as wheel:
        assert not [name for name in wheel.namelist() if "/target/" in name]
        wheel.extractall(tmp_path / "site")
    # `python -m` puts the working directory first on the module search path.
    command = [sys.executable, "-m", "forkhunt", "clients", "build", "--output-dir", tmp_path / "output"]
    subprocess.run(command, cwd=tmp_path / "site", check=True)
    assert get_digests(tmp_path / "output") == get_digests(clean_builds)


def read_pins():
    lines = (REPOSITORY / "requirements.txt").read_text().splitlines()
    return dict(line.partition(" ;")[0].split("==") for line in lines if not line.startswith("#"))


def test_lock_file_is_a_valid_constraint_for_pip():
    """The deployment guide and the Containerfile use pip, which ignores the overrides of uv."""
    pins = read_pins()
    conflicts = [
        f"{distribution.name} needs {requirement}"
        for distribution in importlib.metadata.distributions()
        if canonicalize_name(distribution.name) in pins
        for requirement in map(Requirement, distribution.requires or ())
        if requirement.marker is None or requirement.marker.evaluate({"extra": ""})
        if (pin := pins.get(canonicalize_name(requirement.name)))
        and not requirement.specifier.contains(pin, prereleases=True)
    ]
    assert conflicts == []


def test_lock_file_satisfies_every_dependency():
    project, pins = tomllib.loads((REPOSITORY / "pyproject.toml").read_text())["project"], read_pins()
    for requirement in map(Requirement, project["dependencies"] + project["optional-dependencies"]["dev"]):
        assert requirement.name in pins, "run `make lock`"
        assert pins[requirement.name] in requirement.specifier, "run `make lock`"
