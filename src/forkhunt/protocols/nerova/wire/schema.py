"""The layouts of spec section 5, for edits."""

from typing import Final

from forkhunt.protocols.bft.schema import Bytes, Fields, Integer, LayoutError, List
from forkhunt.protocols.nerova.wire import codec

MAX_ROUND: Final = 1023


class _Varint(Integer):
    def find_end(self, data: bytes, offset: int) -> int:
        reader = codec.WireReader(data)
        reader.offset = offset
        try:
            reader.read_varint()
        except codec.MalformedError as error:
            raise LayoutError(str(error)) from None
        return reader.offset

    def decode_value(self, data: bytes) -> int:
        return codec.WireReader(data).read_varint()

    def encode_value(self, value: int) -> bytes:
        return codec.encode_varint(value)


_LENGTH: Final = _Varint(8)
_HEIGHT: Final = Integer(8)
_ROUND: Final = Integer(4, (MAX_ROUND,))
_SIGNER: Final = Integer(1, (64,))
_ID: Final = Integer(len(codec.NIL), is_identifier=True)
_SIGNATURE: Final = Integer(codec.SIGNATURE_SIZE, is_identifier=True)
_HEADER: Final = {"type": Integer(1), "height": _HEIGHT, "round": _ROUND}
_TRANSACTION: Final = Bytes(_LENGTH, codec.MAX_TRANSACTION_SIZE)
_VOTE: Final = Fields({**_HEADER, "signer": _SIGNER, "block_id": _ID, "signature": _SIGNATURE})
_VOTES: Final = List(_LENGTH, _VOTE, codec.MAX_VOTES)
_CERTIFICATE: Final = Fields({"round": _ROUND, "votes": _VOTES})

BLOCK_LAYOUT: Final = Fields(
    {
        "height": _HEIGHT,
        "parent_id": _ID,
        "timestamp": Integer(8, (codec.MAX_TIMESTAMP_STEP_MS,)),
        "proposer": Bytes(_LENGTH, codec.MAX_ADDRESS_SIZE),
        "parent_certificate": _CERTIFICATE,
        "transactions": List(_LENGTH, _TRANSACTION, codec.MAX_BLOCK_TRANSACTIONS),
    }
)
_BLOCK: Final = Bytes(_LENGTH, codec.MAX_BLOCK_SIZE, BLOCK_LAYOUT)
_COMMIT: Final = Fields({"block": _BLOCK, "certificate": _CERTIFICATE})

MESSAGE_LAYOUTS: Final = {
    "proposal": Fields(
        {
            **_HEADER,
            "signer": _SIGNER,
            "valid_round": _ROUND,
            "justification": _VOTES,
            "block": _BLOCK,
            "signature": _SIGNATURE,
        }
    ),
    "prevote": _VOTE,
    "precommit": _VOTE,
    "transaction": Fields({**_HEADER, "transaction": _TRANSACTION}),
    "status": Fields(_HEADER),
    "blocks": Fields({**_HEADER, "commits": List(_LENGTH, _COMMIT, codec.MAX_COMMITS)}),
}
