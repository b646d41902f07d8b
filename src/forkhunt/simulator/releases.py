"""Which builds are releases of one client, and which must act alike on equal inputs."""

from collections.abc import Collection

from forkhunt.files.build_settings import read_settings
from forkhunt.model.upgrades import Upgrade
from forkhunt.simulator.simulator import Simulator


def group_releases(simulator: Simulator) -> dict[str, tuple[str, ...]]:
    """Return, by the name of each client's main build, the builds that are a `release_of` it."""
    main_names = {name: read_settings(build).release_of for name, build in simulator.builds.items()}
    names = simulator.client_names
    return {
        name: tuple(other for other in names if main_names.get(other) == name != other)
        for name in names
        if main_names.get(name) == name or main_names.get(name) not in names
    }


def list_declared_upgrades(simulator: Simulator) -> list[Upgrade]:
    """Return the `upgrades` of the campaign file. `release_of` does not say which build reads whose files."""
    return [
        (source, target)
        for target, build in sorted(simulator.builds.items())
        for source in read_settings(build).upgrades_from
        if source in simulator.builds
    ]


def count_clients(simulator: Simulator, names: Collection[str]) -> int:
    """Return how many clients the builds `names` are releases of. Releases of one client share most bugs."""
    return sum(not {main, *others}.isdisjoint(names) for main, others in group_releases(simulator).items())


def list_comparable_groups(simulator: Simulator) -> list[tuple[str, ...]]:
    """Return each sorted group of builds that, if correct, produce equal bytes from equal inputs."""
    if simulator.protocol.has_comparable_outputs:
        return [simulator.client_names]
    # The bytes of a daemon's streams depend on its thread schedule, which any change to its code shifts.
    if simulator.protocol.has_connections:
        return []
    return [tuple(sorted((name, *others))) for name, others in group_releases(simulator).items() if others]


def get_comparable_group(simulator: Simulator, client: str) -> tuple[str, ...]:
    """Return the group of `client`, which has only that build if no other is comparable."""
    return next((group for group in list_comparable_groups(simulator) if client in group), (client,))


def are_all_comparable(simulator: Simulator) -> bool:
    """Test whether one group has every build."""
    return simulator.client_names in list_comparable_groups(simulator)
