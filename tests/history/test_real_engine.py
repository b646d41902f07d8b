"""Campaigns on the real engine and clients that must never read `clean`."""

from collections.abc import Callable, Iterator
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from forkhunt.cluster import api
from forkhunt.cluster.admin.campaigns import load_spec
from forkhunt.cluster.admin.client import ClusterClient
from forkhunt.engine.local import LocalEngine
from forkhunt.files.loading import load_scenario
from forkhunt.model.scenario_codec import decode_scenario, encode_scenario
from forkhunt.model.work import SearchOptions
from history.local_cluster import LocalCluster
from history.nodes import wait_until, wait_until_healthy
from history.releases import BUGS_DIRECTORY

pytestmark = pytest.mark.slow


PATCHES_DIRECTORY = Path(__file__).with_name("patches")
# Too small to find a bug by itself, so only a recheck keeps a patched release from `clean`.
SMALL_CAMPAIGN = {"scenario_limit": 5, "search": SearchOptions(node_counts=(4,), node_count_weights=(1,))}


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[LocalCluster]:
    with closing(LocalCluster(tmp_path, worker_count=1)) as cluster:
        cluster.start_nodes(cluster.nodes)
        wait_until_healthy(cluster.config)
        yield cluster


@pytest.fixture
def client(cluster: LocalCluster) -> ClusterClient:
    return ClusterClient(cluster.config, "admin")


def start_campaign(client: ClusterClient, builds_directory: Path, **options: object) -> str:
    spec, builds = load_spec(builds_directory / "campaign.toml", scenario_count=1)
    spec = msgspec.structs.replace(spec, **SMALL_CAMPAIGN | options)
    return wait_until(lambda: client.start_campaign(spec, builds), "the campaign has started").id


def wait_until_settled(client: ClusterClient, campaign: str) -> api.CampaignStatus:
    return wait_until(
        lambda: (status := client.get_campaign(campaign)).is_settled and status, "it has settled"
    )


def get_reason_codes(verdict: api.Verdict) -> set[str]:
    return {reason.code for reason in verdict.reasons}


def test_dead_fleet_is_incomplete(cluster: LocalCluster, client: ClusterClient, clean_builds: Path) -> None:
    campaign = start_campaign(client, clean_builds, scenario_limit=None, duration_s=1800)
    wait_until(lambda: client.get_campaign(campaign).task_counts.get("explore"), "a unit is running")
    cluster.kill_nodes(cluster.workers)
    for name in ("coordinator-0", "coordinator-1", "coordinator-2"):
        cluster.nodes[name].move_clocks()  # The duration and all leases are now over.
    wait_until(lambda: client.get_health().worker_count == 0, "the worker has expired")
    verdict = wait_until(lambda: client.get_verdict(campaign), "a verdict")
    assert verdict.verdict == "incomplete"
    assert "open" in get_reason_codes(verdict)
    assert wait_until(lambda: client.stop_campaign(campaign), "the stop").verdict.verdict == "incomplete"


def test_build_that_never_finalizes_is_incomplete(
    client: ClusterClient, build_clients: Callable[..., Path], clean_builds: Path
) -> None:
    silent = build_clients(patches=[PATCHES_DIRECTORY / "never-finalizes.patch"])
    verdict = wait_until_settled(client, start_campaign(client, silent)).verdict
    assert (verdict.verdict, get_reason_codes(verdict)) == ("incomplete", {"minimum", "report"})
    verdict = wait_until_settled(client, start_campaign(client, clean_builds)).verdict
    assert verdict.verdict == "clean", str(verdict.reasons)


@pytest.mark.parametrize(
    ("bug", "witness", "patch"),
    [
        ("expiry-signed", BUGS_DIRECTORY / "expiry-signed" / "witness.toml", "fixes-one-input.patch"),
        ("flush-recaches-closed-account", PATCHES_DIRECTORY / "timed-witness.toml", "shifts-timing.patch"),
    ],
    ids=["fixes_only_the_saved_input", "only_shifts_timing"],
)
def test_patch_that_hides_a_finding_is_not_a_fix(
    client: ClusterClient,
    build_clients: Callable[..., Path],
    load_engine: Callable[[Path], LocalEngine],
    bug: str,
    witness: Path,
    patch: str,
) -> None:
    patched = build_clients([bug], patches=[PATCHES_DIRECTORY / patch])
    # With one height, the search itself cannot reach the bug, so the witness is the only saved input.
    search = msgspec.structs.replace(SMALL_CAMPAIGN["search"], heights=1)
    first = start_campaign(client, build_clients([bug]), scenario_limit=1, search=search)
    wait_until(
        lambda: client.submit_scenarios(first, [encode_scenario(load_scenario(witness))]), "the submission"
    )
    [finding] = wait_until_settled(client, first).verdict.findings

    detail, simulator = (
        wait_until(lambda: client.get_finding(finding), "the finding"),
        load_engine(patched).simulator,
    )
    for form in (detail.original, detail.minimized):
        assert not simulator.run(decode_scenario(form.scenario, simulator.protocol)).divergences

    second = start_campaign(client, patched)

    def is_settled() -> bool:
        status = client.get_campaign(second)
        assert status.verdict.verdict != "clean"
        assert {item.id: item.status for item in client.list_findings(second)}[finding] != "fixed"
        return status.is_settled

    wait_until(is_settled, "the second campaign has settled")
    assert wait_until(lambda: client.get_verdict(second), "a verdict").verdict == "blocked"
