"""Fixtures that all test directories share."""

import secrets
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from pathlib import Path

import pytest

from forkhunt.builder import build
from forkhunt.engine.local import LocalEngine, create_engine
from forkhunt.files.compilation_listener import run_listener
from forkhunt.files.loading import load_campaign
from forkhunt.simulator.simulator import Simulator


@pytest.fixture(autouse=True)
def isolate_state_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Keep the tokens of the commands out of the user's directory, and those of one test from another."""
    path = tmp_path_factory.getbasetemp() / "state" / secrets.token_hex(8)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(path))
        yield


@pytest.fixture
def counted_runs():
    """A list with one item for each run that a line of progress would count."""
    runs = []
    token = run_listener.set(lambda: runs.append(None))
    yield runs
    run_listener.reset(token)


@pytest.fixture(scope="session")
def build_clients(tmp_path_factory: pytest.TempPathFactory) -> Callable[..., Path]:
    """Return a function from seeded bug names to a new directory with the builds and campaign.toml.

    Keyword arguments go to `forkhunt.builder.build.build_clients`. Its cache is locked per build, so
    pytest-xdist workers compile each build once between them.
    """

    def build_into_new_directory(bugs: Iterable[str] = (), **options: object) -> Path:
        directory = tmp_path_factory.mktemp("builds")
        build.build_clients(directory, bugs=bugs, **options)
        return directory

    return build_into_new_directory


@pytest.fixture(scope="session")
def clean_builds(build_clients: Callable[..., Path]) -> Path:
    """Return a directory with the unpatched builds and campaign.toml. Tests must not modify it."""
    return build_clients()


@pytest.fixture(scope="session")
def load_engine() -> Callable[[Path], LocalEngine]:
    """Return a function from a directory of builds to its engine, which it creates once."""

    @cache
    def load_directory(directory: Path) -> LocalEngine:
        campaign, builds = load_campaign(directory / "campaign.toml")
        return create_engine(campaign.protocol, builds)

    return load_directory


@pytest.fixture(scope="session")
def clean_simulator(load_engine: Callable[[Path], LocalEngine], clean_builds: Path) -> Simulator:
    return load_engine(clean_builds).simulator
