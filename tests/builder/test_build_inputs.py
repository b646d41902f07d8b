"""A build depends on its patched sources, recipe and toolchain, and on nothing else."""

import pytest

from forkhunt.builder import build
from forkhunt.files.cache import get_cache_directory
from forkhunt.model.errors import InputError

pytestmark = pytest.mark.slow


@pytest.fixture
def private_cache(tmp_path, monkeypatch, clean_builds):
    """Return a directory for the builder's sources and results. Toolchains stay in the shared cache."""

    def create_directory(name):
        (tmp_path / "cache" / name).mkdir(parents=True, exist_ok=True)
        return tmp_path / "cache" / name

    monkeypatch.setattr(build, get_cache_directory.__name__, create_directory)
    return tmp_path / "cache"


@pytest.mark.parametrize("corrupt", [lambda content: b"", lambda content: content[:-1] + b"?"])
def test_corrupt_cache_entry_is_built_again(tmp_path, private_cache, clean_builds, corrupt):
    build.build_clients(tmp_path, clients=["go"])
    [entry] = (path for path in (private_cache / "clients").iterdir() if path.suffix != ".lock")
    entry.write_bytes(corrupt(entry.read_bytes()))
    build.build_clients(tmp_path, clients=["go"])
    assert (tmp_path / "go.wasm").read_bytes() == (clean_builds / "go.wasm").read_bytes()


def test_cargo_configuration_above_the_cache_is_ignored(tmp_path, private_cache, clean_builds):
    (tmp_path / ".cargo").mkdir()
    (tmp_path / ".cargo/config.toml").write_text("[profile.release]\noverflow-checks = true\n")
    build.build_clients(tmp_path, clients=["rust"])
    assert (tmp_path / "rust.wasm").read_bytes() == (clean_builds / "rust.wasm").read_bytes()


@pytest.mark.parametrize("name", ["recipes/nerova.toml", "settings.toml", "etcd/fetch.sh"])
def test_patch_of_a_file_that_is_read_before_patching_is_refused(tmp_path, name):
    (tmp_path / "patch").write_text(
        "--- /dev/null\n+++ b/clients/go/cmd/wasm/added.go\n@@ -0,0 +1,2 @@\n"
        "+package main\n+func init() { print(1) }\n"
        f"--- a/clients/{name}\n+++ b/clients/{name}\n@@ -1,0 +2 @@\n+# changed\n"
    )
    with pytest.raises(InputError, match=f"changes clients/{name}, which is read before patches apply"):
        build.build_clients(tmp_path, patches=[tmp_path / "patch"], clients=["go"])


def test_patch_of_a_go_mod_that_go_ignores_is_refused(tmp_path):
    (tmp_path / "patch").write_text(
        "--- /dev/null\n+++ b/server/etcdmain/added.go\n@@ -0,0 +1,2 @@\n"
        "+package etcdmain\n+func init() { print(1) }\n"
        "--- a/server/go.mod\n+++ b/server/go.mod\n@@ -1,0 +2 @@\n+require go.etcd.io/bbolt v1.5.1\n"
    )
    options = {"protocol": "etcd", "runtime": "native", "clients": ["3.6.18"]}
    with pytest.raises(InputError, match=r"changes an upstream go\.mod, which Go ignores"):
        build.build_clients(tmp_path, patches=[f"3.6.18={tmp_path / 'patch'}"], **options)
