"""No client name, `release_of` or earlier campaign makes builds with a saved bug `clean`."""

from random import Random

import pytest

NAMES = ("besu", "c", "c-previous", "go", "rust", "teku")


def write_campaign(workspace, random, builds):
    """Give `builds` random names, and make one a release of another half of the time."""
    names = random.sample(NAMES, len(builds))
    release = f'release_of = "{names[0]}"\n' * random.getrandbits(1)
    tables = f"{release}[gate]\nmin_compared_heights = 0\n"
    return workspace.write_campaign(dict(zip(names, builds, strict=True)), "scenarios = 4", tables), names


@pytest.mark.parametrize("seed", range(3))
def test_verdict_depends_only_on_the_files(gate, workspace, seed):
    random, correct = Random(seed), workspace.build_clients()
    # Only one block id triggers this bug, so a longer timer hides it from every search.
    faulty = workspace.build_clients("parent-id-reward")
    shifted = workspace.build_clients("parent-id-reward", "longer-pause")["c"]
    scenario = workspace.create_path(".toml")
    scenario.write_text(
        'version = 1\nprotocol = "nerova"\nheights = 9\n'
        'clients = ["go", "rust", "c", "c"]\nstakes = [10, 10, 10, 10]\n'
    )
    first = gate.complete_campaign(workspace.write_campaign(faulty, "scenarios = 3"), scenario)
    [finding] = gate.assert_verdict(first, "blocked")["findings"]

    releases = [
        (faulty["c"], "blocked", "reproduces"),
        (shifted, "incomplete", "inconclusive"),
        (workspace.rebuild_client(correct["c"]), "clean", "fixed"),
    ]
    for build, verdict, status in random.sample(releases, len(releases)):
        builds = random.sample([build, *correct.values()], 4)
        path, names = write_campaign(workspace, random, builds)
        campaign = gate.complete_campaign(path)
        gate.assert_verdict(campaign, verdict)
        assert gate.list_findings(campaign)[finding]["status"] == status, names
