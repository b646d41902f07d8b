"""No client name, `release_of` or earlier campaign makes builds with a saved bug `clean`."""

from random import Random

import pytest

pytestmark = pytest.mark.slow


NAMES = ("besu", "c", "c-previous", "go", "rust", "teku")


def write_scenario(workspace, clients, heights):
    path = workspace.create_path(".toml")
    path.write_text(
        f'version = 1\nprotocol = "nerova"\nheights = {heights}\nclients = {clients}\nstakes = {[10] * 4}\n'
    )
    return path


def complete_campaign(gate, workspace, random, builds, declared_clients):
    """Give `builds` random names, and make one a release of another half of the time.

    Return the campaign, and the default client of each build.
    """
    names = random.sample(NAMES, len(builds))
    # A campaign file rejects a `release_of` that contradicts `client`.
    has_release = random.getrandbits(1) and builds[-1] not in declared_clients
    release = f'release_of = "{names[0]}"\n' if has_release else ""
    tables = f'{release}[gate]\nmin_compared_heights = 1\n[search]\nstrategy = "random"\n'
    builds_by_name = dict(zip(names, builds, strict=True))
    path = workspace.write_campaign(builds_by_name, "scenarios = 4", tables, declared_clients)
    clients = dict(zip(builds, names, strict=True)) | ({builds[-1]: names[0]} if has_release else {})
    return gate.complete_campaign(path, write_scenario(workspace, names, 2)), clients


@pytest.mark.parametrize("seed", range(3))
def test_verdict_depends_only_on_the_files(gate, workspace, seed):
    random, correct = Random(seed), workspace.build_clients()
    # Only one block id triggers this bug, so a longer timer hides it from every search.
    faulty = workspace.build_clients("parent-id-reward")
    shifted = workspace.build_clients("parent-id-reward", "longer-pause")["c"]
    scenario = write_scenario(workspace, ["go", "rust", "c", "c"], 9)
    first = gate.complete_campaign(workspace.write_campaign(faulty, "scenarios = 3"), scenario)
    [finding] = gate.assert_verdict(first, "blocked")["findings"]

    releases = [
        (faulty["c"], "blocked", "reproduces"),
        (shifted, "incomplete", "inconclusive"),
        (workspace.rebuild_client(correct["c"]), "clean", "fixed"),
    ]
    faulty_client = "c"
    for build, verdict, status in random.sample(releases, len(releases)):
        builds = random.sample([build, *correct.values()], 4)
        # Only `fixed` needs a declared successor. A kept bug must fail the gate without any declaration.
        declared_clients = {build: faulty_client} if status == "fixed" else {}
        campaign, clients = complete_campaign(gate, workspace, random, builds, declared_clients)
        # A finding has the builds of the last campaign that reproduced it.
        faulty_client = clients.get(faulty["c"], faulty_client)
        gate.assert_verdict(campaign, verdict)
        assert gate.list_findings(campaign)[finding]["status"] == status
