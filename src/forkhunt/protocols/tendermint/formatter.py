"""Decodes messages and values for `forkhunt explain` and traces."""

from forkhunt.protocols.bft.formatter import BftFormatter
from forkhunt.protocols.tendermint.codec import (
    BLOCK,
    MESSAGE_TYPES,
    TendermintCodec,
)


def format_block(block: bytes | None) -> str:
    """Name `block`, or nil for None."""
    if block is None:
        return "nil"
    return f"{'invalid ' * bool(BLOCK.unpack(block)[1])}block {block.hex()}"


class TendermintFormatter(BftFormatter):
    """Shows the block of each vote and proposal."""

    recovers_received_votes = True

    def format_message(self, sender: int, data: bytes) -> str:
        codec = TendermintCodec()
        if vote := codec.decode_vote(data):
            signer = f", in the name of node {vote.signer}" * (vote.signer != sender)
            return f"{vote.type} for {format_block(vote.block_id)}{signer}"
        if (block := codec.get_proposed_block(data)) and data[0] == MESSAGE_TYPES["proposal"]:
            valid_round = codec.get_valid_round(data)
            suffix = "" if valid_round is None else f", valid round {valid_round}"
            return f"proposal of {format_block(block)}{suffix}"
        return super().format_message(sender, data)
