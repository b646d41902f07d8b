"""What a round-based BFT protocol tells the planner and the adversary (docs/adding-a-protocol.md)."""

from abc import abstractmethod
from collections.abc import Container, Iterable, Mapping, Sequence
from random import Random

from forkhunt.model import abi
from forkhunt.model.protocol import Protocol
from forkhunt.model.scenario import Count, Nodes, Record, Scenario
from forkhunt.protocols.bft.codec import VoteCodec
from forkhunt.protocols.bft.schema import Layout


class ProposerChoice(Record, frozen=True):
    """Asks that the proposer of (`height`, `round`) be one of `nodes`."""

    height: Count
    round: Count
    nodes: Nodes


def shift_proposer_rounds(choices: Iterable[ProposerChoice], round_offset: int) -> tuple[ProposerChoice, ...]:
    """Return `choices`, each for the round that is `round_offset` later."""
    return tuple(ProposerChoice(item.height, item.round + round_offset, item.nodes) for item in choices)


class BftInterface(Protocol):
    """`message_types` has `proposal`, `prevote` and `precommit`, and `blocks` for any catch-up replies."""

    # An upper bound on a round without a decision: `round_ms`, plus `round_growth_ms` for each earlier one.
    round_ms: int = 1000
    round_growth_ms: int = 400
    # The ids of the timers that end a step or a round, and of one that delays the first round of a height.
    round_timers: Container[int] = range(abi.TIMER_COUNT)
    start_timer: int | None = None
    # By message type. Edits apply only to what has a layout.
    message_layouts: Mapping[str, Layout] = {}
    block_layout: Layout | None = None

    @abstractmethod
    def create_codec(self, scenario: Scenario) -> VoteCodec:
        """Return the codec for the keys and the genesis of `scenario`."""

    @abstractmethod
    def get_proposer(self, scenario: Scenario, weights: Sequence[int], height: int, round_number: int) -> int:
        """Return the node that proposes in that round, if `weights` are the powers at `height`."""

    def predict_weights(self, scenario: Scenario, height: int) -> Sequence[int]:
        """Return each node's power at `height`. The default suits a fixed validator set."""
        return self.get_initial_weights(scenario)

    def steer_proposers(
        self, scenario: Scenario, weights: Sequence[int], choices: Sequence[ProposerChoice]
    ) -> Scenario:
        """Return `scenario` with a genesis that meets as many of the first `choices` as it can.

        With a fixed rotation, the planner waits for a suitable proposer instead.
        """
        return scenario

    def add_stake_shift(self, random: Random, scenario: Scenario, height: int) -> Scenario:
        """Return `scenario` with transactions at `height` that change the powers soon after."""
        return scenario
