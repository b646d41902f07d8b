"""The messages of spec/tendermint-adapter.md, as the adversary of `protocols/bft` builds them."""

import struct
from collections.abc import Iterator
from typing import Final, get_args

from forkhunt.model.scenario import MAX_UINT64
from forkhunt.protocols.bft.codec import BlockRequest, Commit, Proposal, Vote, VoteCodec
from forkhunt.protocols.bft.forgery import Defect, VoteType

MESSAGE_TYPES: Final = {"proposal": 1, "prevote": 2, "precommit": 3, "status": 4, "votes": 5, "blocks": 6}
# Type, height, round, signer.
HEADER: Final = struct.Struct("<BQIB")
# Proposer, defect, round, nonce. An honest nonce is odd.
BLOCK: Final = struct.Struct("<BBHI")
DEFECTS: Final[tuple[Defect, ...]] = get_args(Defect)
NO_ROUND: Final = 0xFFFFFFFF
# A proposal's signature covers its header, block and valid round, and not its justification.
PROPOSAL_PREFIX: Final = struct.Struct("<BQIB8sI")

_VOTE: Final = struct.Struct("<BQIB8s8x")
# Round, block, vote count.
_COMMIT_HEADER: Final = struct.Struct("<I8sH")
_VOTE_TYPES: Final[dict[int, VoteType]] = {2: "prevote", 3: "precommit"}
_NIL: Final = bytes(BLOCK.size)


class TendermintCodec(VoteCodec):
    """A block is 8 bytes, and its own id."""

    signature_size = 8
    vote_size = _VOTE.size
    vote_prefixes = tuple(bytes([code]) for code in _VOTE_TYPES)
    max_commit_count = 8

    def compute_signature(self, unsigned: bytes, node: int) -> bytes:
        state = node + 1
        for word in struct.unpack("<4Q", unsigned[: PROPOSAL_PREFIX.size].ljust(32, b"\0")):
            state = (state * 0x9E3779B97F4A7C15 ^ word) * 0xBF58476D1CE4E5B9 & MAX_UINT64
            state ^= state >> 32
        return state.to_bytes(8, "little")

    def get_signer(self, message: bytes) -> int | None:
        return message[HEADER.size - 1] if len(message) >= self.vote_size else None

    def encode_vote(self, vote: Vote) -> bytes:
        header = HEADER.pack(MESSAGE_TYPES[vote.type], vote.height, vote.round, vote.signer)
        return header + (vote.block_id or _NIL)

    def decode_vote(self, message: bytes) -> Vote | None:
        if len(message) != self.vote_size or message[0] not in _VOTE_TYPES:
            return None
        code, height, round_number, signer, block = _VOTE.unpack(message)
        return Vote(_VOTE_TYPES[code], height, round_number, signer, None if block == _NIL else block)

    def encode_proposal(self, proposal: Proposal) -> bytes:
        header = (MESSAGE_TYPES["proposal"], proposal.height, proposal.round, proposal.signer)
        valid_round = NO_ROUND if proposal.valid_round is None else proposal.valid_round
        return PROPOSAL_PREFIX.pack(*header, proposal.block, valid_round) + b"".join(proposal.justification)

    def get_proposed_block(self, message: bytes) -> bytes | None:
        is_complete = len(message) >= PROPOSAL_PREFIX.size + self.signature_size
        return message[HEADER.size :][: BLOCK.size] if is_complete else None

    def get_valid_round(self, message: bytes) -> int | None:
        valid_round = (
            PROPOSAL_PREFIX.unpack_from(message)[-1] if self.get_proposed_block(message) else NO_ROUND
        )
        return None if valid_round == NO_ROUND else valid_round

    def compute_block_id(self, block: bytes) -> bytes:
        return block

    def create_block(self, request: BlockRequest) -> bytes:
        choice = request.choice
        nonce = (choice.variant * 1021 + request.height) * 2 & 0xFFFFFFFF
        return BLOCK.pack(request.proposer, DEFECTS.index(choice.defect), (choice.round or 0) & 0xFFFF, nonce)

    def encode_status(self, height: int) -> bytes:
        return HEADER.pack(MESSAGE_TYPES["status"], height, 0, 0)

    def encode_commits(self, first_height: int, commits: tuple[Commit, ...]) -> bytes:
        parts = [HEADER.pack(MESSAGE_TYPES["blocks"], first_height, 0, 0)]
        for commit in commits:
            parts += (_COMMIT_HEADER.pack(commit.round, commit.block, len(commit.votes)), *commit.votes)
        return b"".join(parts)

    def list_implied_votes(self, message: bytes) -> list[bytes]:
        """Clients verify a certificate's entry against the certificate's fields, and not against its own."""
        parts = []
        for code, height, round_number, block, entries in self._list_certificates(message):
            for offset in range(0, len(entries) - _VOTE.size + 1, _VOTE.size):
                entry = entries[offset : offset + _VOTE.size]
                signer, signature = entry[HEADER.size - 1], entry[-self.signature_size :]
                vote = HEADER.pack(code, height & MAX_UINT64, round_number, signer) + block
                if not entry.startswith(vote) and self.compute_signature(vote, signer) == signature:
                    parts.append(vote + signature)
        return parts

    def _list_certificates(self, message: bytes) -> Iterator[tuple[int, int, int, bytes, bytes]]:
        """Yield the vote type, height, round, block and entries of each certificate in `message`."""
        if len(message) < PROPOSAL_PREFIX.size:
            return
        code, height, _, _, block, valid_round = PROPOSAL_PREFIX.unpack_from(message)
        if code == MESSAGE_TYPES["proposal"]:
            yield MESSAGE_TYPES["prevote"], height, valid_round, block, message[PROPOSAL_PREFIX.size :]
        offset = HEADER.size
        while code == MESSAGE_TYPES["blocks"] and (start := offset + _COMMIT_HEADER.size) <= len(message):
            round_number, block, count = _COMMIT_HEADER.unpack_from(message, offset)
            offset = start + count * _VOTE.size
            yield MESSAGE_TYPES["precommit"], height, round_number, block, message[start:offset]
            height += 1
