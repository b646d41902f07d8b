"""Tells a vote before its quorum from a late log of that quorum (journal/bugs/votes-before-their-quorum.md).

Both give the same lines. If the missing voters get no input, a correct node waits for them, and a faulty one
votes so long before their lines that the monitor reports it.
"""

from typing import Final

from forkhunt.model.scenario import Delay, Match, Rule, Scenario
from forkhunt.protocols.bft.monitor.context import FailedCheck
from forkhunt.protocols.bft.monitor.late_logs import MAX_LOG_DELAY_MS

_DELAY_MS: Final = 3 * MAX_LOG_DELAY_MS


def list_voter_delays(scenario: Scenario, check: FailedCheck) -> list[Rule]:
    """Return alternative rules that delay the inputs of the nodes whose votes `check` lacks."""
    step, identities = check.steps[-1], (*range(len(scenario.clients)), *scenario.twins)
    signers = check.signers | 1 << step.node
    receivers = tuple(node for node, identity in enumerate(identities) if not signers >> identity & 1)
    # The first keeps the run up to the vote. The second is for voters that had all their inputs by then.
    starts = Match(time_ms=max(0, step.time_ms - scenario.network.max_delay_ms)), Match(check.vote.height)
    return [Delay(at=at, receivers=receivers, delay_ms=_DELAY_MS, duration_ms=_DELAY_MS) for at in starts]
