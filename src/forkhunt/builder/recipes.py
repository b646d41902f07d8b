"""The bundled client sources, and the recipe files beside them."""

import re
from collections.abc import Collection, Iterable
from itertools import pairwise
from pathlib import Path
from typing import Final

import msgspec

from forkhunt.model.errors import InputError
from forkhunt.model.scenario import Record

# A wheel has the sources inside this package, and a checkout has them at its root.
_PACKAGED_SOURCES: Final = Path(__file__).parent / "clients"
CLIENTS_DIRECTORY: Final = (
    _PACKAGED_SOURCES if _PACKAGED_SOURCES.is_dir() else Path(__file__).parents[3] / "clients"
)
_VERSION: Final = re.compile(
    r"v?(?P<version>(?P<numbers>\d{1,9}(?:\.\d{1,9}){2})(?:-[a-z0-9.-]{1,40})?)", re.A
)


class Toolchain(Record):
    """`packages` come from conda-forge; `python_packages` are installed together with forkhunt."""

    packages: tuple[str, ...] = ()
    constraints: tuple[str, ...] = ()
    python_packages: tuple[str, ...] = ()
    environment: dict[str, str] = {}


class ClientRecipe(Record):
    """`directory` is relative to the repository root. `commands` has one shell script for each runtime.

    An optional `fetch` script adds third-party sources to the directory, so that patches can change them.
    `upstream_directory`, relative to `directory`, is where a diff of their own repository applies.
    """

    directory: str
    toolchain: str
    commands: dict[str, str]
    upstream_directory: str | None = None
    # Only for a release: the value of $RELEASE in `commands`.
    version: str | None = None
    # The keys of the build's own `daemon` table.
    daemon: str = ""


class ReleaseRecipe(Record):
    """How to build any release of one daemon: as a `ClientRecipe` in `directory`/vVERSION.

    `defaults` are built if the user names no release. Where a release renamed an option, `daemon_before`
    has, by that version, TOML that overrides the description for earlier releases. The lowest match applies.
    """

    directory: str
    toolchain: str
    commands: dict[str, str]
    defaults: tuple[str, ...]
    upstream_directory: str | None = None
    daemon_before: dict[str, str] = {}


class Demo(Record):
    """The seeded `bugs` of `forkhunt demo`, and the scenario counts of its two campaigns."""

    bugs: tuple[str, ...] = ("all",)
    seeded_scenarios: int = 1000
    fixed_scenarios: int = 200


class Recipe(Record):
    """The clients of one protocol, by client name. A recipe file has either `clients` or `release`.

    `campaign` has further tables for the campaign file, which has `duration`. `protocol` is its plug-in, if
    not the recipe's name.
    """

    clients: dict[str, ClientRecipe] = {}
    release: ReleaseRecipe | None = None
    protocol: str | None = None
    campaign: str = ""
    duration: str = "2m"
    demo: Demo = Demo()


class Settings(Record):
    """The contents of `settings.toml`."""

    default_protocol: str
    toolchains: dict[str, Toolchain]


def load_settings() -> Settings:
    """Return what the recipes of all protocols share."""
    return msgspec.toml.decode((CLIENTS_DIRECTORY / "settings.toml").read_bytes(), type=Settings)


def describe_sources() -> str:
    """Return the directory that clients are built from, and whether it is an installed copy."""
    if CLIENTS_DIRECTORY == _PACKAGED_SOURCES:
        return f"{CLIENTS_DIRECTORY} (installed copy: pass edits in a checkout with --patch)"
    return str(CLIENTS_DIRECTORY)


def list_protocols() -> list[str]:
    """Return the protocols that have bundled clients."""
    return sorted(path.stem for path in (CLIENTS_DIRECTORY / "recipes").glob("*.toml"))


def resolve_protocol_name(name: str | None) -> str:
    """Return the canonical name of a protocol that has bundled clients. None means the default."""
    protocol = (name or load_settings().default_protocol).lower()
    if protocol not in list_protocols():
        raise InputError(f"protocol {name!r} has no bundled clients; expected {', '.join(list_protocols())}")
    return protocol


def select_clients(recipe: Recipe, names: Collection[str]) -> dict[str, ClientRecipe]:
    """Return the clients `names` in the recipe's order, or all if `names` is empty."""
    if unknown := set(names) - set(recipe.clients):
        raise InputError(f"unknown client {min(unknown)!r}; expected {', '.join(recipe.clients)}")
    return {name: client for name, client in recipe.clients.items() if not names or name in names}


def load_recipe(protocol: str, releases: Iterable[str] = ()) -> Recipe:
    """Return the recipe of `protocol`, one of `list_protocols()`, with a client for each of `releases`."""
    path = CLIENTS_DIRECTORY / "recipes" / f"{protocol}.toml"
    recipe = msgspec.toml.decode(path.read_bytes(), type=Recipe)
    releases = list(releases)
    if recipe.release is None:
        if releases:
            raise InputError(f"protocol {protocol!r} has a fixed set of clients, so it takes no --release")
        return recipe
    versions = [_match_version(release)["version"] for release in releases or recipe.release.defaults]
    clients = {version: _create_release_client(recipe.release, version) for version in versions}
    return msgspec.structs.replace(recipe, clients=clients)


def _match_version(release: str) -> re.Match[str]:
    if (match := _VERSION.fullmatch(release.strip().lower())) is None:
        raise InputError(f"release {release!r} is not a version; expected three numbers, such as 1.2.3")
    return match


def _parse_version(release: str) -> tuple[int, ...]:
    return tuple(map(int, _match_version(release)["numbers"].split(".")))


def list_supported_upgrades(versions: Iterable[str]) -> list[tuple[str, str]]:
    """Return each of `versions` with the next, unless it skips a minor release, as few daemons allow."""
    ordered = sorted((_parse_version(version), version) for version in versions)
    return [
        (old_name, new_name)
        for (old, old_name), (new, new_name) in pairwise(ordered)
        if old < new <= (old[0], old[1] + 1, new[2])
    ]


def _create_release_client(release: ReleaseRecipe, version: str) -> ClientRecipe:
    later_versions = [key for key in release.daemon_before if _parse_version(version) < _parse_version(key)]
    return ClientRecipe(
        directory=f"{release.directory}/v{version}",
        toolchain=release.toolchain,
        commands=release.commands,
        upstream_directory=release.upstream_directory,
        version=version,
        daemon=release.daemon_before[min(later_versions, key=_parse_version)] if later_versions else "",
    )
