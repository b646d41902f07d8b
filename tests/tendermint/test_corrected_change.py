"""A deviation between a change and its unpatched release is a tie, unless one of them breaks a rule."""

from random import Random

import pytest

from forkhunt.builder.recipes import CLIENTS_DIRECTORY
from forkhunt.engine.local import create_engine
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.work import RerunRequest, SearchOptions
from forkhunt.observers.deviations import run_with_shadows
from forkhunt.triage.detection.deviation_checks import list_confirmed_deviations
from forkhunt.triage.detection.reports import create_report, identify_deviation
from forkhunt.triage.substitution import replace_client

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
def list_reasons(build_clients, load_engine):
    old = load_engine(build_clients(protocol="tendermint", patches=[LOCK_PATCH], keeps_unpatched=True))

    def rerun_deviation(kept_client, node_client):
        """Return why the report still blocks once only `kept_client` remains of the two releases."""
        report, builds = find_deviation(old.simulator, node_client), old.simulator.builds
        assert report.suspects == ("cometbft", "cometbft-unpatched")
        patches = [LOCK_PATCH] if kept_client == "cometbft" else []
        engine = create_engine(
            "tendermint", load_engine(build_clients(protocol="tendermint", patches=patches)).simulator.builds
        )
        request = RerunRequest((), old.simulator.digests, reports=(report,), old_builds=builds)
        engine.rerun(request)
        return engine.take_observations().inconclusive_reasons

    return rerun_deviation


@pytest.mark.parametrize("node_client", ["cometbft", "cometbft-unpatched"])
def test_revert_of_the_release_that_breaks_a_rule_is_a_fix(list_reasons, node_client):
    assert list_reasons("cometbft-unpatched", node_client) == ()


@pytest.mark.parametrize("node_client", ["cometbft", "cometbft-unpatched"])
def test_removal_of_the_release_that_follows_the_rules_is_no_fix(list_reasons, node_client):
    assert "removed instead of fixed" in " ".join(list_reasons("cometbft", node_client))
