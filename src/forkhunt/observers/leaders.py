"""Observes which node opens each round."""

from typing import Final

from forkhunt.model import abi
from forkhunt.simulator.result import RunResult
from forkhunt.simulator.run import Run

_MAX_ROUND: Final = (1 << 31) - 1


def observe_leaders(run: Run, result: RunResult) -> RunResult:
    """Add `leaders` to `result`: the first sender of the first of the protocol's `round_steps`."""
    leaders: dict[int, dict[int, int]] = {}
    if run.protocol.round_steps:
        identities = [*range(len(run.scenario.clients)), *run.scenario.twins]
        records = run.memory.get_records()
        records = records[records["type"] == run.protocol.message_types[run.protocol.round_steps[0]]]
        for kind, node, height, round_number in records[["kind", "node", "height", "round_number"]].tolist():
            # A node can relay a forged proposal for a round that no scenario can name.
            if kind == abi.SEND and node < len(identities) and 0 <= round_number <= _MAX_ROUND:
                leaders.setdefault(height, {}).setdefault(round_number, identities[node])
    return result._replace(leaders=leaders)
