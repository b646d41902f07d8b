"""If any run of a campaign had different finalized values, the verdict is not `clean`.

FORKHUNT_TEST_MUTANTS sets the number of random mutants.
"""

import os
from pathlib import Path
from random import Random

import pytest
import watching_engine
from cluster_harness import COORDINATORS, STORAGE_NODES, NodeThread, ThreadCluster

from benchmarks.mutants.drawing import draw_mutants
from forkhunt.cluster import api
from forkhunt.cluster.worker.agent import serve_worker
from forkhunt.cluster.worker.pool import ExecutorPool
from forkhunt.files.loading import load_campaign, load_scenario
from forkhunt.files.plugins import load_protocol
from forkhunt.fuzzer.generator import Generator
from forkhunt.model.errors import InputError
from forkhunt.model.scenario_codec import encode_scenario
from forkhunt.model.work import SearchOptions

pytestmark = pytest.mark.slow


TRIAGE = Path(__file__).parents[1] / "triage"
MUTANT_COUNT = int(os.environ.get("FORKHUNT_TEST_MUTANTS", "3"))
# More than ever fail to compile in a row.
CANDIDATES_PER_MUTANT = 6


@pytest.fixture
def run_campaign(tmp_path, monkeypatch):
    """Return a function that gives a campaign's verdict, and whether any run had different values."""
    marker = tmp_path / "difference"
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent), prepend=":")
    monkeypatch.setenv(watching_engine.PATH_VARIABLE, str(marker))
    monkeypatch.setattr("cluster_harness.TIMEOUT_S", 900)
    cluster = ThreadCluster(tmp_path / "cluster")

    def run_builds(directory, scenarios):
        cluster.start_nodes(*STORAGE_NODES, *COORDINATORS)
        cluster.wait_until_ready()
        pool = ExecutorPool(1, watching_engine.FACTORY)
        cluster.nodes["worker"] = NodeThread(
            serve_worker(cluster.config, tmp_path / "worker", pool, "worker")
        )
        _, builds = load_campaign(directory / "campaign.toml")
        references = {name: api.BuildReference(build.digest, build.runtime) for name, build in builds.items()}
        spec = api.CampaignSpec(
            api.BuildSet("nerova", load_protocol("nerova").version, references), scenario_limit=4
        )
        campaign = cluster.admin.start_campaign(spec, builds).id
        cluster.admin.submit_scenarios(campaign, list(map(encode_scenario, scenarios)))
        return cluster.wait_until_settled(campaign).verdict.verdict, marker.exists()

    yield run_builds
    cluster.close()


def generate_scenarios_without_c(seed):
    """In these, only a shadow runs the C build."""
    generator = Generator(Random(seed), load_protocol("nerova"), ("go", "rust"), SearchOptions())
    return [generator.generate_scenario(4) for _ in range(30)]


@pytest.mark.parametrize("index", range(MUTANT_COUNT))
def test_random_mutant_that_finalized_another_value_is_not_clean(
    run_campaign, build_clients, tmp_path, record_property, index
):
    patch, directory = tmp_path / "mutant.patch", None
    for mutant in draw_mutants("c", 1)[index * CANDIDATES_PER_MUTANT :]:
        patch.write_text(mutant.format_patch())
        try:
            directory = build_clients(patches=[patch])
            break
        except InputError:
            continue
    verdict, has_difference = run_campaign(directory, generate_scenarios_without_c(index))
    record_property("outcome", f"{verdict} {has_difference}")
    assert not (has_difference and verdict == "clean"), mutant


@pytest.mark.parametrize(
    ("patch", "scenario"), [("rare-credit", "transfer-without-c"), ("slow-and-wrong", "transfer")]
)
def test_value_that_only_a_check_sees_is_not_clean(run_campaign, build_clients, patch, scenario):
    directory = build_clients(patches=[TRIAGE / "patches" / f"{patch}.patch"])
    verdict, has_difference = run_campaign(
        directory, [load_scenario(TRIAGE / "scenarios" / f"{scenario}.toml")]
    )
    assert has_difference
    assert verdict != "clean"


def test_correct_builds_have_no_difference_and_are_clean(run_campaign, clean_builds):
    assert run_campaign(clean_builds, generate_scenarios_without_c(0)) == ("clean", False)
