"""Many campaigns on different builds delay no request. Each status takes time for every build set."""

import pytest
from fake_engine import Behavior

from forkhunt.cluster.admin import client
from forkhunt.cluster.coordinator import tuning
from forkhunt.cluster.coordinator.gate import gate
from forkhunt.cluster.coordinator.replication.log import ReplicatedLog

pytestmark = pytest.mark.slow


CAMPAIGN_COUNT = 5


@pytest.fixture
def campaigns(cluster):
    # A hedged request would be evaluated twice.
    cluster.stop_nodes("coordinator-1", "coordinator-2")
    return [cluster.start_campaign(Behavior(salt=salt)) for salt in range(CAMPAIGN_COUNT)]


@pytest.fixture
def steps(campaigns, monkeypatch):
    """The campaigns whose gates were evaluated, by round of the log."""
    steps = [[]]
    evaluate_gate, run_round = gate.evaluate_gate, ReplicatedLog._run_round

    def record_evaluation(state, campaign):
        steps[-1].append(campaign.id)
        return evaluate_gate(state, campaign)

    async def record_round(log, **options):
        await run_round(log, **options)
        steps.append([])

    monkeypatch.setattr(gate, "evaluate_gate", record_evaluation)
    monkeypatch.setattr(ReplicatedLog, "_run_round", record_round)
    return steps


@pytest.mark.parametrize("path", ["/v1/campaigns", "/metrics"])
def test_other_requests_are_served_between_the_steps_of_a_list(cluster, campaigns, steps, monkeypatch, path):
    monkeypatch.setattr(tuning, "BUILD_SET_VISITS_PER_STEP", 2 * CAMPAIGN_COUNT, raising=False)
    reply = cluster.send_request("coordinator-0", "reader", "GET", path)
    assert all(campaign.encode() in reply for campaign in campaigns)
    assert max(map(len, steps)) == 2


@pytest.mark.parametrize("page_length", [1, 2, CAMPAIGN_COUNT])
def test_client_reads_each_campaign_once_in_pages(cluster, campaigns, steps, monkeypatch, page_length):
    monkeypatch.setattr(client, "CAMPAIGN_PAGE_LENGTH", page_length, raising=False)
    assert [status.id for status in cluster.admin.list_campaigns()] == campaigns
    assert max(map(len, steps)) == page_length


def test_filter_evaluates_only_the_campaigns_of_its_builds(cluster, campaigns, steps):
    key = cluster.admin.get_campaign(campaigns[1]).spec.build_set.get_digest_key()
    assert [status.id for status in cluster.admin.list_campaigns(key)] == [campaigns[1]]
    assert {campaign for step in steps for campaign in step} == {campaigns[1]}
