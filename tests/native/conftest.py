"""Builds for the native runtime's tests."""

import hashlib
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from filelock import FileLock
from probe_harness import Probe

from forkhunt.builder.toolchains import run_with_toolchain
from forkhunt.files.cache import get_cache_directory

SOURCE = Path(__file__).with_name("probe.c")


def compile_probe(target: str) -> Path:
    directory = get_cache_directory("tests", hashlib.sha256(SOURCE.read_bytes()).hexdigest())
    with FileLock(directory / f"{target}.lock"):
        if not (directory / target).exists():
            script = f'"$PYTHON" -m ziglang cc -target {target} -O1 -s "$SOURCE" -o {target}.tmp\n'
            script += f"mv {target}.tmp {target}"
            result = run_with_toolchain("zig", script, directory, {"SOURCE": str(SOURCE)}, print)
            assert result.returncode == 0, result.stdout
    return directory / target


@pytest.fixture(scope="session")
def static_probe() -> Path:
    return compile_probe("x86_64-linux-musl")


@pytest.fixture(scope="session")
def dynamic_probe() -> Path:
    """Return the probe, linked against the host's glibc."""
    return compile_probe("x86_64-linux-gnu.2.28")


@pytest.fixture
def start_probe(static_probe: Path) -> Iterator[Callable[..., Probe]]:
    probes = []

    def start(command: str, path: Path = static_probe, **options) -> Probe:
        probes.append(Probe(path, command, **options))
        return probes[-1]

    yield start
    for probe in probes:
        probe.instance.stop()


@pytest.fixture(scope="session")
def native_builds(build_clients: Callable[..., Path]) -> Path:
    """Return a directory with the unpatched daemons and campaign.toml."""
    return build_clients(runtime="native")
