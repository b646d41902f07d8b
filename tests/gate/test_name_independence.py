"""No client name, `release_of` or earlier campaign makes builds with a saved bug `clean`."""

from random import Random

import pytest

NAMES = ("besu", "c", "c-previous", "go", "rust", "teku")


def write_scenario(workspace, clients, heights):
    path = workspace.create_path(".toml")
    path.write_text(
        f'version = 1\nprotocol = "nerova"\nheights = {heights}\nclients = {clients}\nstakes = {[10] * 4}\n'
    )
    return path


def complete_campaign(gate, workspace, random, builds):
    """Give `builds` random names, and make one a release of another half of the time."""
    names = random.sample(NAMES, len(builds))
    release = f'release_of = "{names[0]}"\n' * random.getrandbits(1)
    tables = f'{release}[gate]\nmin_compared_heights = 1\n[search]\nstrategy = "random"\n'
    path = workspace.write_campaign(dict(zip(names, builds, strict=True)), "scenarios = 4", tables)
    return gate.complete_campaign(path, write_scenario(workspace, names, 2))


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
    for build, verdict, status in random.sample(releases, len(releases)):
        builds = random.sample([build, *correct.values()], 4)
        campaign = complete_campaign(gate, workspace, random, builds)
        gate.assert_verdict(campaign, verdict)
        assert gate.list_findings(campaign)[finding]["status"] == status
