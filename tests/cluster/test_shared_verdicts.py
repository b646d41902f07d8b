"""Queries share a verdict only while no record has been applied."""

import asyncio

from test_stored_history import create_spec

from benchmarks.memory_cluster import MemoryCluster
from forkhunt.cluster import records
from forkhunt.cluster.coordinator.gate.shared_verdicts import SharedVerdicts


def test_record_or_later_iteration_gets_a_new_verdict():
    async def evaluate_verdicts():
        cluster, verdicts = MemoryCluster(), SharedVerdicts()
        campaign = cluster.state.campaigns[cluster.start_campaign(create_spec(0))]
        first = verdicts.evaluate_gate(cluster.state, campaign)
        assert verdicts.evaluate_gate(cluster.state, campaign) is first
        cluster.save_record(records.CampaignClosed(campaign.id, "stopped", 0.0))
        second = verdicts.evaluate_gate(cluster.state, campaign)
        assert second.reasons != first.reasons
        await asyncio.sleep(0)
        assert verdicts.evaluate_gate(cluster.state, campaign) is not second

    asyncio.run(evaluate_verdicts())
