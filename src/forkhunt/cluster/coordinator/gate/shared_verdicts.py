"""Evaluates the gate once for all queries that one read of the log has released."""

import asyncio

from forkhunt.cluster.api import Verdict
from forkhunt.cluster.coordinator.gate import gate
from forkhunt.cluster.coordinator.state.state import CampaignState, CoordinatorState


class SharedVerdicts:
    """Otherwise the queries that a delay has queued would each add to it."""

    def __init__(self) -> None:
        # By campaign and the number of applied records, for one iteration of the event loop.
        self._verdicts: dict[tuple[str, int], Verdict] = {}

    def evaluate_gate(self, state: CoordinatorState, campaign: CampaignState) -> Verdict:
        """As in gate.py. The caller must not change the result."""
        if (key := (campaign.id, sum(state.applied.values()))) not in self._verdicts:
            self._verdicts[key] = gate.evaluate_gate(state, campaign)
            asyncio.get_running_loop().call_soon(self._verdicts.pop, key)
        return self._verdicts[key]
