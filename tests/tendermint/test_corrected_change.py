"""A deviation between a change and its unpatched release is a tie, unless one of them breaks a rule."""

from random import Random

import pytest
from fix_harness import verify_report

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.work import SearchOptions
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.triage.detection.deviation_checks import list_confirmed_deviations
from forkhunt.triage.detection.reports import create_report, identify_deviation
from forkhunt.triage.substitution import replace_client

pytestmark = pytest.mark.slow


LOCK_PATCH = CLIENTS_DIRECTORY / "tendermint" / "patches" / "cometbft-lock.patch"
OPTIONS = SearchOptions(node_counts=(4,), node_count_weights=(1,), heights=2)


def find_deviation(simulator, node_client):
    """Return the report of a deviation on a node of `node_client`, in whose step the change breaks a rule."""
    generator = Generator(Random(0), simulator.protocol, ("cometbft", "malachite"), OPTIONS)
    for scenario in (generator.generate_scenario(4) for _ in range(2000)):
        result = run_with_shadows(simulator, scenario)
        for deviation in list_confirmed_deviations(scenario, result):
            steps = [(item.node, item.time_ms) for item in result.violations]
            if (deviation.node, deviation.time_ms) in steps:
                variant = replace_client(scenario, [deviation.node], node_client)
                for item in list_confirmed_deviations(variant, run_with_shadows(simulator, variant)):
                    if (item.node, item.time_ms) == (deviation.node, deviation.time_ms):
                        return create_report(identify_deviation(item), variant)
            break
    raise LookupError("no scenario has such a deviation")


@pytest.fixture
def verify_deviation(build_clients, load_engine):
    old = load_engine(build_clients(protocol="tendermint", patches=[LOCK_PATCH], keeps_unpatched=True))

    def verify_kept_client(kept_client, node_client):
        """Test the fix of the report once only `kept_client` remains of the two releases."""
        report, builds = find_deviation(old.simulator, node_client), old.simulator.builds
        assert report.suspects == ("cometbft", "cometbft-unpatched")
        patches = [LOCK_PATCH] if kept_client == "cometbft" else []
        new = load_engine(build_clients(protocol="tendermint", patches=patches)).simulator.builds
        return verify_report(report, builds, new, "tendermint")

    return verify_kept_client


@pytest.mark.parametrize("node_client", ["cometbft", "cometbft-unpatched"])
def test_revert_of_the_release_that_breaks_a_rule_is_a_fix(verify_deviation, node_client):
    assert verify_deviation("cometbft-unpatched", node_client).is_fixed


@pytest.mark.parametrize("node_client", ["cometbft", "cometbft-unpatched"])
def test_removal_of_the_release_that_follows_the_rules_is_no_fix(verify_deviation, node_client):
    assert not verify_deviation("cometbft", node_client).is_fixed
