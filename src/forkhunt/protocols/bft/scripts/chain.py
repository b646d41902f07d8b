"""What the round-based interpreter needs from one protocol."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Any, Final, NamedTuple, Self

from forkhunt.model.scenario import Nodes, Scenario
from forkhunt.model.scripts import Item

PREVOTE, PRECOMMIT = 0, 1
# The block id of a vote for no block.
NIL: Final = b""


class Target(NamedTuple):
    """What a vote says. `step` is PREVOTE or PRECOMMIT."""

    step: int
    height: int
    round: int
    block_id: bytes


class Block(NamedTuple):
    """`content` is for the protocol's own use."""

    id: bytes
    data: bytes
    content: Any


class SentVote(NamedTuple):
    """A vote of an honest node."""

    target: Target


class SentProposal(NamedTuple):
    """A proposal of an honest node."""

    height: int
    round: int
    block: Block


class Commit(NamedTuple):
    """`block` and the entries of its certificate."""

    block: Block
    round: int
    votes: Sequence[bytes]


class Chain(ABC):
    """The encodings and the ledger of one execution. Encoders accept values beyond the protocol's ranges."""

    # The timers whose expiry moves a node to another step or round.
    round_timers: range
    max_batch_size: int
    signature_size: int
    genesis_block: Block

    @abstractmethod
    def is_between_heights(self, state_code: int) -> bool:
        """Test whether a node still waits for its first round of a height."""

    @abstractmethod
    def choose_proposer(self, weights: Nodes, height: int, round_number: int) -> int:
        """Return the node that proposes."""

    @abstractmethod
    def encode_vote(self, target: Target, signer: int, key_owner: int, edit: int = 0) -> bytes:
        """Return a vote that names `signer`, with `edit` applied before `key_owner` signs it."""

    @abstractmethod
    def encode_proposal(
        self,
        proposal: SentProposal,
        signers: tuple[int, int],
        justification: tuple[int, Sequence[bytes]] | None,
        edit: int = 0,
    ) -> bytes:
        """Encode as `encode_vote` does. `signers` is (signer, key owner), `justification` (round, votes)."""

    @abstractmethod
    def encode_batch(self, height: int, commits: Sequence[Commit]) -> bytes:
        """Return the catch-up message that starts at `height`."""

    @abstractmethod
    def encode_status(self, height: int) -> bytes:
        """Return the request for the commits from `height` on."""

    @abstractmethod
    def decode_message(self, data: bytes) -> SentVote | SentProposal | None:
        """Decode what an honest node sent."""

    @abstractmethod
    def create_block(self, item: Item, height: int, variant: int, proposer: int, parent: Commit) -> Block:
        """Return the block that `item` describes. Blocks with different `variant` differ."""

    @abstractmethod
    def create_transactions(self, items: Sequence[Item], parent: Block) -> list[tuple[Any, bytes]]:
        """Return each (transaction of a `Submit` rule, its encoding) that `items` describe."""

    @abstractmethod
    def encode_gossip(self, transaction: bytes) -> bytes:
        """Return the message with which a peer forwards `transaction`."""

    @abstractmethod
    def get_decided_id(self, value: bytes) -> bytes:
        """Return the id of the block in a finalized `value`."""

    @abstractmethod
    def apply_block(self, height: int, block: Block, detail: bytes) -> None:
        """Take note of a build's results for `block`."""

    @abstractmethod
    def create_transplant(self, scenario: Scenario) -> Scenario:
        """Return `scenario` with the transactions of the applied blocks as its rules."""

    @abstractmethod
    def copy_state(self) -> Self:
        """Return an independent copy."""
