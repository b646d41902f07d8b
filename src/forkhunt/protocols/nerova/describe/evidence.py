"""Classifies messages and finalized values for signatures and reports."""

from collections.abc import Sequence
from typing import Final

from forkhunt.model.protocol import INSTEAD_OF, OTHER_DECISION
from forkhunt.protocols.nerova.ledger.model import Result
from forkhunt.protocols.nerova.wire import codec

MESSAGE_TYPES: Final = {
    "proposal": codec.PROPOSAL,
    "prevote": codec.PREVOTE,
    "precommit": codec.PRECOMMIT,
    "transaction": codec.TRANSACTION,
    "status": codec.STATUS,
    "blocks": codec.BLOCKS,
}
_TYPE_NAMES: Final = {bytes([code]): name for name, code in MESSAGE_TYPES.items()}
_RESULT_NAMES: Final = {result.value: result.name for result in Result}
_ID_SIZE: Final = len(codec.NIL)
# Each section's position among the digests. A difference in one usually spreads to those after it.
_SECTIONS: Final = {"stake queue": 3, "stakes": 2, "validator set": 4, "accounts": 0}
_RESULTS_OFFSET: Final = 5 * _ID_SIZE + 1


def describe_value_difference(expected: tuple[bytes, bytes], actual: tuple[bytes, bytes]) -> str:
    """Name the first part in which two (finalized value, detail) pairs differ."""
    (expected_value, expected_detail), (actual_value, actual_detail) = expected, actual
    if expected_value[:_ID_SIZE] != actual_value[:_ID_SIZE]:
        return OTHER_DECISION
    for codes in zip(actual_detail[_RESULTS_OFFSET:], expected_detail[_RESULTS_OFFSET:], strict=False):
        if codes[0] != codes[1]:
            return INSTEAD_OF.join(f"result {_RESULT_NAMES.get(code, 'unknown')}" for code in codes)
    if len(actual_detail) != len(expected_detail):
        return "another number of results"
    for name, position in _SECTIONS.items():
        digest = slice(position * _ID_SIZE, (position + 1) * _ID_SIZE)
        if expected_detail[digest] != actual_detail[digest]:
            return f"different {name}"
    return "a different state root"


def get_result_codes(detail: bytes) -> bytes:
    """Return the result code of each transaction in the `detail` of a finalization."""
    return detail[_RESULTS_OFFSET:]


def list_differing_parts(details: Sequence[bytes]) -> list[str]:
    """Name every part of the state whose digest differs between the `details` of one block."""
    parts = _SECTIONS | {"results": 1}
    digests = {
        name: {detail[index * _ID_SIZE :][:_ID_SIZE] for detail in details} for name, index in parts.items()
    }
    return [name for name, distinct in digests.items() if len(distinct) > 1]


def get_result_name(detail: bytes, index: int) -> str:
    """Name the result of transaction `index` in the `detail` of a finalization."""
    codes = get_result_codes(detail)
    return _RESULT_NAMES.get(codes[index], "unknown") if index < len(codes) else "no result"


def get_type_name(data: bytes) -> str:
    """Name a message's type."""
    return _TYPE_NAMES.get(data[:1], "junk")


def describe_message(data: bytes) -> str:
    """Name a message's type and, for a vote, whether it is nil."""
    name = get_type_name(data)
    if name in ("prevote", "precommit") and len(data) == codec.VOTE_SIZE:
        return f"{name} for {'nil' if codec.decode_vote(data).block_id == codec.NIL else 'a block'}"
    return name
