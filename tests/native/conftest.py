"""Builds for the native runtime's tests."""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from probe_harness import Probe
from program_builds import compile_c

SOURCE = Path(__file__).with_name("probe.c")


@pytest.fixture(scope="session")
def static_probe() -> Path:
    return compile_c(SOURCE)


@pytest.fixture(scope="session")
def dynamic_probe() -> Path:
    """Return the probe, linked against the host's glibc."""
    return compile_c(SOURCE, "x86_64-linux-gnu.2.28")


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
