"""The stalls that a round-based protocol allows if its nodes resend their votes and catch up."""

from forkhunt.model.protocol import StalledState
from forkhunt.model.scenario import Scenario
from forkhunt.simulator.run import get_faulty_nodes


def can_stay_stalled(scenario: Scenario, state: StalledState, max_round: int) -> bool:
    """Implement `is_stall_allowed` (journal/bugs/shared-halt-after-a-fault.md)."""
    highest_height = max(state.heights.values())
    rounds = {
        state.rounds[node]
        for node, weight in enumerate(state.weights)
        if weight and state.heights.get(node) == highest_height
    }
    # Only the messages of a validator tell the other nodes that they lag.
    if min(state.heights.values()) < highest_height:
        return not rounds
    # Faulty votes can move some nodes past a round in which the others then lack a quorum.
    is_split = len(rounds) > 1 and bool(get_faulty_nodes(scenario))
    return is_split or max(rounds, default=max_round) >= max_round
