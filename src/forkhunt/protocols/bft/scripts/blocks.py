"""The blocks and transactions of one script execution."""

from collections.abc import Sequence
from typing import Any, Final, Self, get_args

from forkhunt.model.scenario import Nodes, Submit
from forkhunt.model.scripts import Item
from forkhunt.protocols.bft.codec import BlockRequest, VoteCodec
from forkhunt.protocols.bft.forgery import BlockChoice, Defect

DEFECTS: Final[tuple[Defect, ...]] = get_args(Defect)


class BlockBuilder:
    """Builds blocks without transactions. A protocol with a ledger overrides every method."""

    def __init__(self, codec: VoteCodec) -> None:
        self.codec = codec

    def create_block(self, item: Item, request: BlockRequest) -> bytes:
        """Return the block that `item` describes. It differs for each `request.choice.variant`."""
        choice = BlockChoice(0, request.choice.variant, defect=DEFECTS[item.fields.get("defect", 0)])
        return self.codec.create_block(request._replace(choice=choice))

    def create_transactions(self, items: Sequence[Item]) -> Sequence[tuple[Any, bytes]]:
        """Return each (transaction of a `Submit` rule, its encoding) that `items` describe."""
        return ()

    def encode_gossip(self, transaction: bytes) -> bytes:
        """Return the message with which a peer forwards `transaction`."""
        return transaction

    def plan_stake_change(self, stakes: Nodes, new_stakes: Nodes) -> tuple[Item, ...]:
        """Return the transactions that give the validators `new_stakes`. Both are in script order."""
        return ()

    def apply_block(self, height: int, block: bytes, detail: bytes) -> None:
        """Record the results that a build reported for `block`."""

    def list_submissions(self, node: int) -> list[Submit]:
        """Return rules that hand `node` the transactions of the applied blocks."""
        return []

    def copy_state(self) -> Self:
        """Return an independent copy."""
        return self
